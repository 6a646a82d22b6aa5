# A lost direct transfer had no timeout beside a native wait or rare polls

**Finder.** An independent, model-run test of the MPI clients, with an MTU black hole on a site's LAN.

**Symptom.** The job hung if the sender had gone on to a site-local barrier, or if the receiver called `MPI_Test` every 5 ms.

**Cause.** The timer counted a second only if both ranks had polled the channel twice within one sampled tick of 2 ms.

**Fix.** The [new rule](bug-direct-transfer-behind-native-message.md) counts every tick with a poll, and those in which the peer is in a blocking call that only waits for other ranks. Three simpler rules were rejected, because each would end healthy jobs:

| Rule | Counterexample |
| --- | --- |
| A native wait counts at both ranks | The transfer has completed, and only a poll would show that. So the deciding rank must poll |
| One poll counts as a second throughout | A long transfer may need thousands of polls. So a poll is 2 ms until the timeout starts |
| The peer's native wait always counts | It has replaced the payload by fragments, which are queued behind others on TCP |

**Still open.** A peer does not count while it only polls natively, or is in a call that may access a file or run a function of the program. Farlink cannot tell there whether the library advances.
`known_issue_lost_direct_payload_has_no_timeout_while_the_peer_only_polls_natively` shows it.

**Tests.** `native_channel::lost_direct_transfer_fails_the_job_while_its_sender_waits_natively` and `…_while_its_receiver_polls_rarely` hang without the fix.
`lost_direct_payload_fails_a_rank_whose_peer_waits_natively` and `rare_polls_postpone_the_timeout_of_a_direct_transfer` simulate the first two counterexamples. The third has no test.

## Undone

The fix above, commit 27534d7d, is undone, with its tests. An independent, model-run test of it found:

- Counting rare polls [ended healthy jobs](bug-direct-transfer-behind-native-message.md#undone).
- The sizes of requests that `MPI_Test` had completed added up without a limit, so a lost transfer gave no error in 120 s (2 of 2).

A false failure without a fault is worse than a hang that a native run has too. The expected-failure tests are `known_issue_lost_direct_transfer_hangs_the_job_while_its_sender_waits_natively` and `…_while_its_receiver_polls_rarely`.
