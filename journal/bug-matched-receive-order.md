# `MPI_Mrecv` completed before an earlier receive of its channel

**Found by** an independent, model-run code review.

**Symptom.** After an `MPI_Irecv` of 8 MiB, `MPI_Mprobe` and `MPI_Mrecv` took the next, short message of that source and tag. They returned while the first receive was incomplete.
MPI permits that, but Farlink promises that the receives of a channel complete in send order.

**Cause.** Both paths left a claimed message out of its channel's completion order, because its receive may never be posted.

**Fix.** It enters that order when its receive is posted, at the position of its sequence number. Every entry then has a receive, so none can wait forever.
A claimed message without a receive still delays no later one.

**Tests.** `claimed_message_completes_after_the_earlier_receive_of_its_channel` and `claimed_messages_of_a_channel_complete_in_send_order`.
