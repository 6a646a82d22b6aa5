# A receive into a write-protected buffer killed the rank

**Found by** an independent, model-run test of the change that put site-local messages on Farlink's local path.

**Symptom.** A program that tracks writes with a SIGSEGV handler died in a site-local receive on the world communicator, which had worked before that
change.

**Cause.** Farlink's threads write the buffer, and blocked every signal. The kernel kills a process whose thread has a blocked fault.

**Fix.** They leave SIGSEGV and SIGBUS unblocked, which also covers messages from other sites.

**Cost.** A program's crash handler may now run on one of Farlink's threads.

**Test.** `libraries::handler_of_the_program_serves_a_fault_in_a_receive_buffer`.
