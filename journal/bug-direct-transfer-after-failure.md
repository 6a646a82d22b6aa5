# The native library could write a buffer whose receive had returned an error

**Finder.** A model-run code review raised it as a lead when direct transfers were restored. The test below then showed it.

**Symptom.** The sender of a long message was paused beyond `failure_timeout`. The receive returned an error, and the program reused the buffer for its checkpoint.
The sender resumed within `abort_grace_period`, and the library wrote the payload into that buffer.

**Cause.** MPI cannot end a matched transfer. The [native channel](native-channel.md) polled the library for 100 ms before it returned the error, which covers neither a peer that resumes nor a slow library.

**Fix.** The library gets a program's buffer only if the communicator's errors are fatal when the operation starts, so that no failed call returns it. Other messages take packets, which are Farlink's own memory.
If the program changes the handler while such a transfer is pending, and the peer then fails, the operation still ends the job.

| Rejected | Reason |
| --- | --- |
| Poll for longer | A paused peer has no bound |
| Never return from a receive whose transfer is pending | A program that handles errors would lose its checkpoint |
| Receive into a private buffer, and copy | The sender's buffer has the same problem, and two copies are what packets cost |

**Cost.** With `MPI_ERRORS_RETURN`, which mpi4py sets, 1 MiB takes 176 to 262 µs instead of 80 to 90, and 64 KiB 15 to 23 µs instead of 9 to 11. Those are three runs on a busy machine, with
Open MPI's shared memory as the interconnect.

**Tests.** In `native_channel`: `sender_that_resumes_after_its_exclusion_cannot_write_a_returned_buffer`, `late_error_handler_returns_no_buffer_that_the_library_still_writes` and
`library_gets_no_buffer_that_an_error_would_return`. `messages_complete_on_a_network` requires direct bytes from every rank.
The second at first forbade any error, and failed in 1 of 10 loaded runs: there, fragments can replace the direct transfer, and an error is then right. It now checks the buffer.
