# A supervised restart loaded the next run's files

**Found by** a second independent, model-run test of the operator's tools.

**Symptom.** After the job file had been edited or moved, or a new executable installed, one crash of a site's relays ended the running job.

**Cause.** The supervisor repeated its command line, so the new process read whatever was on disk.

**Fix.** The supervisor reads the job file and the secret once, passes them through a pipe, and starts `/proc/self/exe`. A relay that systemd
restarts still reads the files on disk.

**Cost.** A change of the files needs a restart of the supervisor, and not only of its child.

**Test.** `connections::supervisor_restarts_with_the_files_of_its_first_start` in `tests/relay`.

## A restart that cannot open its resources

A supervised restart is repeated if it cannot resolve or bind its addresses. One that cannot open `--metrics` or `--statistics-file` logs that, and runs without it.
