# A cut-off site keeps another site's message behind the envelope limit (open)

**Found by** an independent, model-run test of [wildcards that wait for payloads](bug-wildcard-waits-for-payload.md).

**Symptom.** A wildcard receive selects a message that an outage of 10 s has cut off. A healthy site's message for it, behind 300,000 unreceived ones, took 14.0 s, and 2.5 to 3.1 s without the cut-off message.

**Cause.** A receive that selects a held message of any source makes no demand. By the code, a blocking probe that waits for a payload makes none either.

**Attempt.** In commit 6cf0e8cb, the credit timer demanded the message from each sender without credit of which the receive or probe selected no message. The healthy sender's message then passed the limit during the outage.

**Why it was undone.** The timer also demanded while the held payload advanced. Without any fault, a backlog of 1.5 million messages then grew the receiver by 272 MiB beyond its budget instead of 7 MiB, for a message that the receive did not take.
That is one of the commit's [four regressions](bug-early-match-stops-local-traffic.md), and no time was left for an independent test of another attempt.

**Untested suggestion.** Demand only if no held payload has advanced since the previous run of the timer.

**Test.** `known_issue_held_message_keeps_another_source_behind_the_envelope_limit`.
