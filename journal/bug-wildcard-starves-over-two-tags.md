# A wildcard loop over two tags never took a long message beside a stream

**Found by** an independent, model-run test of [the previous fix](bug-wildcard-waits-for-room.md).

**Symptom.** A rank alternated `MPI_Recv(MPI_ANY_SOURCE)` between two tags. While one remote rank streamed records, another's two 40 MB results never arrived.

**Cause.** The start of a wait for room was stored for each source. The two results replaced each other's entry at each call, so some record always counted as older.

**Fix.** It is stored for each message, until that leaves matching.

**Test.** `stream_does_not_starve_messages_without_room_in_a_wildcard_loop_over_two_tags`.
