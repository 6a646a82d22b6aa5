# The failure of one of two networks between nodes ended the job

**Found by** an independent, model-run test of the lifecycle of jobs.

**Symptom.** Two nodes had a management network beside the cluster's. When the one that their ranks used failed, each rank was declared unreachable from the other.

**Cause.** After one handshake a rank dialed only that address, so that a refusal there would prove an exit without waiting for addresses that never answer.

**Fix.** Every dial tries all addresses, the confirmed one first. A refusal at the confirmed address still proves the exit at once. One at another address only
ends the attempts there.

**Cost.** During a cut, a rank has attempts open for each address of a peer, as at the first connection. A reconnection may choose another network, and
stays there. `FARLINK_LOCAL_INTERFACE` prevents both.

**Test.** `failure_of_one_of_two_networks` in `tests/deployment/cases.sh`.
