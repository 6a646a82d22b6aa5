# After a short LAN cut, probes overload a site whose ranks share processors

**Found by** an independent, model-run test of the core.

**Symptom.** 240 idle ranks on 8 hosts shared 4 processors, with a `failure_timeout` of 15 s. After a cut of 3 s between the hosts, the processors stayed fully busy,
heartbeats starved, and the job failed. With 45 s, the overload ended after 12 s. Near that size, a join alone can start it.

**Cause.** Positive feedback. An answer that is 100 ms late quadruples the probed ranks and adds eight backup observers. Each probe of another host needs a TCP handshake, which delays further answers.

**First attempts.** None was kept. Each row ran that job in the `dev` profile, on a machine whose other processors were loaded. The ranks exchange messages once more after
the time in the second column, so at 16 s they do that during the overload.

| Change | Next messages | Jobs that passed | Full load |
| --- | --- | --- | --- |
| None | 16 s, 26 s | 0 of 1, 0 of 1 | Until the end |
| A: read answers before the timers run, and keep the sockets of finished probes open for 3 s | 16 s | 0 of 1 | Until the end |
| B: keep those sockets for 3 or 10 s, and read no `TCP_INFO` of them; with or without the earlier read | 26 or 32 s | 6 of 6 | 10 to 14 s |
| B for 3 s in its final form, which keeps a socket that is needed again and still acknowledges input | 16 s | 1 of 3 | Until the end |
| C: the earlier read, and delay the first expansion by four times the recent latency, at most 0.7 s | 16 s | 1 of 1 | Until the end |
| A and C | 26 s | 1 of 1 | 8 s |
| C, at most 8 s | 26 s | 1 of 1 | 8 s |

B changes no timer, and passed the runtime's tests. It looked like a fix until the original workload ran: it makes a probe cheaper, and leaves the feedback.

C weakens the feedback, but the deadlines have no room for it, by calculation. A rank's timeout starts with its first probe, so an error within `failure_timeout` + 3 s needs that probe within 1.5 s
of the fault. The quorum check leaves only 150 ms between the verdicts of a cut's two sides, so a longer delay could let the smaller side exclude healthy ranks.
A fix probably needs probes of hosts instead of ranks.

On separate machines, the same feedback [stalled real processes](target-size.md). There the limit was at times the network's packet rate, with processors 30% idle.

## The backoff

The [bounded search](bounded-failure-detector.md) has replaced it within a site, with most of the tests below.

A rank cannot tell "every answer is late" from "every other rank is lost", and a timeout needs a probe within 1.5 s of the fault. So no backoff keeps every deadline
for every combination of faults. This one changes nothing while answers are timely, and keeps the deadline of a single fault at all times.

- The expansion waits while none of the eight backup observers has answered, for at most a quarter of the timeout.
- It also waits for the *backoff*. That is 0.2 s after one false alarm and quadruples with each further one, and it is at least four times a silence of all observers. Timely answers halve it in 11 s.
- Timeouts that start after a wait are backdated by it. If a nearer rank answers, they count from their own probes again.
- During a backoff, a rank repeats two connection attempts in 0.3 s, and two more for each attempt that gets an answer. In the last 3 s of any timeout, it repeats all of them as before.
- Dials to backup observers end once the successors have answered.

One monitor with answers after 0.15 to 7 s now sends at most 30 more probes in a minute than the 240 of a timely site. With answers after 0.5 s, it had sent 337 instead of 40 in 10 s.

For the network's limit, 120 ranks of 8 hosts ran in one process, on a loopback of 5 Mbps with a queue of 0.2 s, and were cut for 3 s. Each row is one run on four busy cores, and adds to the row above.

| Change | Connection attempts a second | Idle after |
| --- | --- | --- |
| The waits, backdating, and three repeated attempts in 0.1 s | 2,800 | Never, in 50 s |
| Two in 0.3 s | 1,400, falling slowly | 48 s |
| Dials to observers end | 1,500 | Never, in 50 s |
| A silence raises the backoff | 1,170, 460, 210 | 6 s |

**Wrong guess:** that only expansions which end in a late answer need to count. After a cut, the first lucky answer of an observer resumed the expansion with a backoff of zero.

480 real processes on four contended cores joined in 13.6 s with these changes, and not within 45 s without them, in one run each.

## Two more storms at 17,280 processes

With 128 ranks on each machine of four cores, 5 of 120 machines still stayed at 12,000 connection attempts a second.

- Their ranks bypassed the forwarder, added all 32 relays, and dialed each four times a second. A rank with more than four relays in use now keeps that rate only for the two that answered last.
  The others get their first attempt at once, and then one in 8 s, until half of `failure_timeout` has passed. With 16 relays, that is about 10 attempts a second instead of 64.
- The backup observers of those ranks had no late answers, and so no backoff. A rank with more than 16 outages now limits its repeated attempts too.

## What it costs

These need a backoff, and a second fault within it. Each error is bounded by a quarter of the timeout.

- The observers learn of a silent rank later, so its error is late if its predecessor fails too.
- A rank behind a paused one is timed late if that one returns.
- A rank that pauses behind a lost one can be excluded together with it, although its own pause was shorter than the timeout. Under MPI, that job has failed anyway.

A gap of 0.5 s between two cuts can also be missed, if only a rank or a relay whose attempts back off is reachable in it: `known_issue_backoff_makes_no_attempt_in_a_gap_between_two_cuts`.

**Tests.** `rank_without_any_answer_dials_all_relays_sparingly_until_half_of_the_timeout`, `late_answers_do_not_multiply_the_probes`, `site_on_a_slow_network_stops_dialing_after_a_short_cut`, `lost_hosts_fail_within_three_seconds_of_the_timeout_during_a_backoff`,
`overlapping_pauses_of_exactly_the_timeout_are_no_failure_during_a_backoff` and `known_issue_backdated_timeout_excludes_a_paused_rank_together_with_a_lost_one`.
