# A later deferred payload takes the room of an older one (open)

**Found by** an independent, model-run test of [the fix that lets a payload pass](bug-deferred-payload-behind-a-longer-one.md).

**Symptom.** A program that relied on the buffering of its oldest deferred message ran before that fix, and now waits (2 of 2 runs).

In the test, a rank sends 30, 60, 100 and 70 parts of a `receive_buffer` of 128. Its peer receives the 60, and later the 30. The send of the 100 then completes only if the 70 was never sent.

**Cause.** The 70 fitted first, and a stored payload is never given back.

**No documented promise is broken.** A payload "waits at its sender until it fits or a receive matches", in no stated order, and the first release promised only the match.
MPI calls a program unsafe if it relies on the buffering of standard sends. It is listed because such a program now hangs.

**Open.** Either order makes one of the two programs wait. Serving both would need the sender to keep a payload that the receiver has stored.

**Test.** `known_issue_later_payload_takes_the_room_of_an_older_one`.
