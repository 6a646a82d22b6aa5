# A failure detector with bounded work

**Problem.** Independent, model-run tests found that a late answer made each rank dial four times as many successors every 100 ms. With 480 ranks on six cores, a cut of 3 s took the site from 2,200 sockets to 140,000,
and 1,200 ranks collapsed in their join. A [backoff](bug-probe-overload.md#the-backoff) had ended that, but could shift an error by a quarter of the timeout in either direction.

**The limit.** For the first seconds, "every answer is late" and "every other rank is lost" look the same. A timeout must start within 1.5 s of the fault, and bounded work cannot probe 15,360 ranks in that time.
So any design infers something about ranks that it has not probed. The choice is where.

| Option | Result |
| --- | --- |
| A few fixed observers probe each rank all the time | Not built. Four of them about triple an idle site's packets, by calculation. A rank that is lost with all of them has no timeout, so an isolated host, or the survivors of a lost rack, still need a search |
| Probes over UDP | Not built. One socket, but the packets still grow with the site, and firewalls need a new rule |
| Timeouts only from real probes, through a window | Not built. The errors of one lost host of 128 ranks would be late |
| **One timeout for a range, and probes that only shorten it** | Chosen |

## The design

An overdue probe starts a *silent range*, from its rank around the site. Its timeout is 0.3 s after the probe's. That costs no packet, so the deadline never depends on a budget. Any answer or data from a rank ends the range there.
Probes beyond that rank keep their own timeouts and the ranges behind them, so a host that resumes does not restart the timeout of a lost one behind it.

The first round probes the next rank, the next host and the next rank of the own host. That settles the silence of one rank, of one host, and of all other hosts under a cyclic placement. Further rounds locate the end,
and then visit each host and each rank, with 16 probes outstanding. They take tokens from a bucket of 48 that gains two a second, and while answers are late at most two a second. After half of the timeout, a range that
has not been visited gets 80 probes a second.

A rank's own silence may begin up to 1.5 s after its range's, because the failure has that slack. So an early failure needs a rank that no probe has reached by then, whose preceding ranks are all lost for the whole timeout, and which
then stops for almost as long. Under MPI, that job has failed anyway. The released detector had that case only beyond its 512 dials in 0.1 s:
`known_issue_rank_that_pauses_among_many_lost_ones_is_excluded_with_them`.

## Steps, and wrong guesses

**A slow network.** 120 ranks of 8 hosts in one process, on a loopback of 5 Mbps with a queue of 0.2 s, are cut for 3 s. Each row is one run on a busy machine, and adds to the row above, except the second.

| Change | Connection attempts a second | Idle after |
| --- | --- | --- |
| The bounded search, and retries every 0.3 s | 3,000 to 4,500 | Never, in 50 s |
| Retries wait for four round trips (not kept) | 700 | Never |
| One handshake at a time while the round trip exceeds 0.1 s | 500 | Never |
| No keepalives on idle sockets | 500 | Never |
| While answers are late and the kernel's round trip exceeds 0.1 s, a search starts after 4 s | | 14 s |

The wrong guess was that dials or keepalives sustained the queue. The messages to the eight observers and their probes did, on open sockets. The kernel's round trip separates that case from late scheduling,
and congestion could already postpone an error. A socket's estimate stays high after one packet has waited for ARP, so it counts only together with late answers.

**Late scheduling.** 1,200 real ranks on six busy cores still collapsed in their join with the first version, at 72,000 sockets. They joined with 5,300 after three changes, which were not measured apart: the bucket starts empty,
the sockets of answered probes stay open while answers are late, and the test gave its relays a higher priority, in place of cores of their own.

**The simulation** now has a processor for each host, with costs that stand for 240 ranks a core. The released detector saturates it from the start, with 6,000 to 13,000 sockets instead of 430, and never recovers. The model also
found a leak in the new one: each backup observer's first round was free, which kept a cyclic placement saturated with 875 handshakes a second. With tokens for that round, both placements are idle 5 to 9 s after the fault.

**Exits.** With the first version, the reported exits of all 64 ranks of a host took 7.5 s to become known: each dial waited for 1 s of refusals, and the next had no token. Returning tokens gave 5 to 7 s.
Now the failure of a range's first rank fills the window without tokens, and only the first exit on a host waits. That takes 1.8 s.

**On six cores of a busy machine,** one run each, with the relays on the same cores at a higher priority:

| Case | Before the fault | After a cut of ten of 30 hosts for 3 s |
| --- | --- | --- |
| 480 ranks | 2,270 sockets, 1.3 cores | 2,244 sockets and 1.7 cores in the first 4 s |
| 1,200 ranks | 5,400 sockets, 3.7 cores | 5,314 sockets and 3.9 cores in the first 6 s |

Three further runs, at load averages of up to 1,000, printed nothing within their time limits. One had joined 1,200 ranks and stopped at the cut. Their cause was not traced; the script's `ip` commands wait for a lock of the whole kernel.

## What it costs

- The observers are told outside the budget, because they must start their timeouts in time. A rank whose answers all take 0.6 s therefore sends 3.5 times its usual probes; at 1 s it is 3.6 times, at 3 s 2.1 times, and up to 0.5 s nothing more.
- After late answers, and in a run's first 18 s, the observers learn of a silence after 0.5 s instead of 0.1 s. They date their timeouts as if they had not, because an observer without a quorum had only 45 ms left of its 3 s.
- An answer ends a range for the ranks behind it that have no probe. If one of those stays silent, its predecessor times it anew. An independent, model-run test measured 19 s at a timeout of 10 s,
  as with the released detector: `known_issue_return_of_its_neighbors_restarts_the_timeout_of_a_silent_rank`.
- Dials that have no answer are repeated every 0.3 s instead of 0.1 s, if a rank has more than four.

**Tests.** `site_recovers_from_a_cut_of_a_third_of_its_hosts`, `site_recovers_from_late_answers_of_all_ranks`, `bounded_probes_find_the_end_of_any_loss`, `live_host_or_rank_among_lost_ones_is_not_excluded`,
`hosts_that_stop_at_different_times_have_their_own_timeouts`, `pause_of_exactly_the_timeout_behind_a_lost_rank_is_no_failure_after_an_overload`, `isolated_ranks_dial_a_bounded_number_of_peers`,
`reported_exits_of_a_whole_host_become_known_together` and
`site_on_a_slow_network_stops_dialing_after_a_short_cut`.
