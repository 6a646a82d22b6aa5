# A freed standard send is copied beyond `send_buffer` (open)

**Found by** an independent, model-run test of the clients.

**Symptom.** A rank freed 60 `MPI_Isend` of one 32 MiB field, whose receiver started 3 s later. It grew by about 1,740 MiB, with a `send_buffer` of 64 MiB (3 of 3 runs).
It grew by 31 MiB with `MPI_Waitall` instead, and by 47 MiB with `compression = false`.

**Cause.** `MPI_Request_free` copies, without a charge, all bytes below the last one that the endpoint has read. Compression samples the buffer up to its last part when the send is posted.

**Open.** No fix was tried.

**Test.** `known_issue_freed_standard_sends_are_copied_beyond_send_buffer`.
