# Late ranks made the relays send gigabits of statuses

**Found by** an independent, model-run test of 1,920 + 15,360 MPI ranks on separate machines.

**Symptom.** While the large site's ranks were late, the gateways of the small site sent 5 to 29 Gbps to its ranks, with no payload in flight.

**Cause.** Every status was followed by the exact heard times, about 4 bytes for each range of ranks, so up to 60 kB. A rank got one from each of eight relays with each heartbeat, and with each push.
A push follows whenever more ranks are heard, which late ranks cause all the time.

**Fix.** A failure is due by the *oldest* heard time, so only that must be current.

- Beyond 32 ranges, a status has four ranges for each site, each with the least time of its ranks. These are lower bounds, so no error is late. Their minimum is exact, so none is early.
- The exact times only decide which ranks an error names. They take at most 0.1 Gbps for a site and a run, the ranks in turn. A rank gets them at least four times in a `failure_timeout` from each relay, whatever that costs.
- Pushes are spaced by the ranks' connections instead of the ranks. Those above 1 KiB, as to monitor ranks, share 0.05 Gbps; a skipped one arrives with the next heartbeat's answer.

| Option | Result |
| --- | --- |
| Round recent times, so that ranges merge | Not built. It shortens the outage that a job survives, and ranks that are seconds late still do not merge |
| Only changes, from one relay | Not built. One bit a rank from every relay already exceeds the budget, and a single relay may be the one that has lost the link |
| `attachment = "shared"`, now the default at this size | It removes the copies within a node, but each rank still merges every version, and `direct` remains a setting |
| Rounds that advance by the elapsed time ÷ the frame's cost | 416 Mbps. A rank that became due while the frame was short got the next one, however long |
| **Intervals from the frame's present length** | 103 Mbps |

The figures are from one relay engine of eight, with 1,920 direct ranks, and a scattered tenth of 15,360 others in each report. With the exact times after every status it was 41 Gbps.
In the simulator, 512 + 1,536 direct ranks with 768 pauses and two silent ranks met every deadline, and their heartbeat bytes on the LANs fell from 899 to 377 MB (one seed).
The full size did not finish there within 400 s on a busy core, and has not run on separate machines since.

**Cost and limits.** While the frames exceed their budget, a rank's time for a healthy neighbor of a late rank can be old, by up to a quarter of `failure_timeout`. That delays the count of a stall toward that neighbor. It
[could bring an error forward](bug-rounded-times-bring-an-error-forward.md) by as much.
With a short `failure_timeout` the four frames exceed the budget: at this size, below 5 minutes, and up to 1 Gbps at 30 s.
A rank with over 1,024 peers still gets exact rank sets in each answer (`known_issue_statuses_to_ranks_with_many_peers_grow_with_fragmented_sets`).

**Tests.** `statuses_beside_late_ranks_stay_below_half_a_gigabit_and_have_the_first_deadline`, `rank_tells_a_silent_rank_from_its_late_neighbors_before_the_failure_timeout`.
