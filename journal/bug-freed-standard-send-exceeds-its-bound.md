# A freed standard send is copied beyond `send_buffer` (partly open)

**Found by** an independent, model-run test of the clients.

**Symptom.** A rank freed 60 `MPI_Isend` of one 32 MiB field, whose receiver started 3 s later. It grew by about 1,740 MiB, with a `send_buffer` of 64 MiB (3 of 3 runs).
It grew by 31 MiB with `MPI_Waitall` instead, and by 47 MiB with `compression = false`.

**Cause.** `MPI_Request_free` copies, without a charge, all bytes below the last one that the endpoint has read. Compression samples the buffer up to its last part when the send is posted.

**Fix.** Compression calls `SendBuffer::read_sample`, which does not count as a read: the receiver gets no byte of a sample. The same program now grows by 64 to 110 MiB (3 runs).

**Open.** A freed send still copies each byte that it transmits, without a charge, and keeps it until the message is delivered. A resend needs that copy, because the program may reuse
its buffer once the message has been received. No fix was tried.

**Tests.** `freed_standard_sends_are_not_copied_before_their_transmission`, which failed without the fix, and `known_issue_freed_send_keeps_a_copy_of_its_transmitted_part`.
