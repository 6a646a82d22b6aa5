# Whoever could write the job file could run commands as the relay's user

**Found by** a review of the documents against the code.

**Symptom.** A relay and `check --name` ran the `command` of a sensor from a job file with mode 0666.

**Cause.** Only the secret file's permissions were checked.

**Fix.** `Job::load_for_relay` refuses a file with a command for that relay if another user owns it or can write it. The documents had required that already. Files without such a command, and ranks and operators, are not affected,
and a private group under a umask of 002 passes. The metadata comes from the descriptor that was read, so a shared directory needs no check: a replacement has another owner.

**Limit.** The program that a command names is not checked, since a shell's arguments can name any.

**Test.** `sensor_commands_of_a_job_file_that_others_can_write_are_never_run`.
