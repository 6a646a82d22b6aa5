# A freed buffered send read its buffer after a detach

**Found by** an independent, model-run test of [the attempt at buffer flushes](bug-buffer-flush-ignores-copies.md).

**Symptom.** A program called `MPI_Ibsend`, `MPI_Request_free` and `MPI_Buffer_detach`, and then reused its data. The receiver got the new bytes, and every rank exited with 0.

**Cause.** A buffered send whose copy fits no budget continues as a standard one, and the detach does not wait for it.

**Fix.** `MPI_Request_free` copies such a message, whatever the budgets. That call may not wait, and waiting in the detach is what failed before.

**Cost.** [An open bug](bug-freed-buffered-send-exceeds-its-bound.md): these copies are outside `send_buffer` and the attached buffer, until the message is delivered. A freed send already had a copy of its transmitted part.

**Test.** `requests::freed_buffered_send_keeps_its_data_after_a_detach`.
