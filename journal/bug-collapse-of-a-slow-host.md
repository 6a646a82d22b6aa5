# One slow host stalled a large job for good

**Found by** a run of 1,920 + 15,360 MPI ranks on 244 virtual machines, with default settings and no fault. The hypervisor withheld 50% to 70% of one machine with 4 cores and 128 ranks. At the start of the second exchange,
it went from 7,000 to 26,000 sockets in 6 s, and it never had an idle moment again. The job was stopped after 8 minutes.

**Cause.** Each bound of [the failure detector](bounded-failure-detector.md) and of the relay connections held for one rank, but the ranks of a host are all late together, and the timeouts were those of a `failure_timeout` of seconds.

| Reaction | After | On that host |
| --- | --- | --- |
| A rank adds all relays | 1.2 s without a status | 16 times the connections and heartbeats. By calculation that is 16,000 Unix sockets, which fits the first jump: it came with only 400 TCP attempts a second |
| A rank names its successor to eight observers, and each searches | 0.1 to 0.5 s | Four of them are on the same four other hosts for all 128 ranks. Those hosts made 6,000 attempts a second each, which is 128 ranks × 16 dials ÷ 0.3 s. The slow host had 253,000 half-open connections |
| A rank bypasses its forwarder, or replaces a connection | 0.4 to 4 s; the least after its own stall of 0.5 s | TLS handshakes that were abandoned before they ended |
| A relay closes a rank's connections | 2.5 s without a heartbeat | The same, and the rank adds another relay for each |

**Fix.** Each rank and each site-local monitor keeps an *overload allowance*, and a relay one for each rank: eight times a recent delay of a timer, an answer or a heartbeat, up to `failure_timeout` ÷ 64. It halves in 30 s.
Delays that overlap count once, and each raises it to at most four times its value and 0.5 s, so one pause or cut does not slow the next recovery. An answer counts only if no other relay has answered promptly meanwhile. The allowance is the least timeout of each reaction above, except a standby dial.
It is no part of any timeout that declares a failure, and a rank ignores it after half of `failure_timeout` without a status.

Three limits need no earlier delay, because an overload can begin at once:

- A rank without a status doubles its relays every `failure_timeout` ÷ 150, if that is at least 1 s.
- After its first round, a backup observer makes one probe in `failure_timeout` ÷ 64, until half of the timeout. The predecessor searches the same ranks.
- The unanswered dials of a rank's probes to one host take turns, with one attempt in 0.3 s. That still finds a gap between two cuts.

**Measured** with 64 + 640 ranks of `farlink rank` in network namespaces, with 2 + 16 relays and shared attachment, on 12 cores of a very busy machine. Exchanges of 100 MB each way follow each other after 1 s.
After the second one, one host's 128 ranks move to one core, of which a real-time process takes a part in bursts of 50 ms. Progress is the growth of the ranks' histories, which is 0.4 MB a second on a whole core.
Each cell is one run, unless it says otherwise. The new build also has subsets of three relays instead of two. The changes were not measured apart.

| Withheld | Before | After |
| --- | --- | --- |
| 50% for 40 s | Stalls after 15 s, with 24,000 sockets instead of 3,300, and 1,400 to 2,500 attempts a second in the job | 0.25 MB a second throughout; 3,870 sockets instead of 3,810, and at most 5 attempts a second |
| 65% for 40 s | Stalls after 15 s. With the whole core back for 15 s, it still has 28,000 sockets and no progress | Two runs: 0.04 to 0.05 MB a second, with at most 4,050 sockets and 63 attempts a second. The full rate within 5 s of the end |
| 80% for 45 s | 31,000 sockets, and 900 attempts a second | No exchange ends; 8,100 sockets, and 200 attempts a second. The full rate within 7 s of the end, with 4,600 sockets |

Those are runs of the first version. The final one, in a build with debug assertions, had one run each: at 50%, 0.21 MB a second with at most 3,900 sockets; at 65%, 0.07 MB a second with at most 4,500 sockets and 320 attempts a second.

In the simulator, 16 ranks that run for 0.1 s in every 3 s lost 460 connections in four such periods and 1,950 in twelve. Now they lose 536 and 540.

**Wrong guesses.** A first version left the relay's 2.5 s alone; that timeout is the only one that the rank cannot extend. A paused *node* in the simulator is no model of a slow one: its kernel stops too, TCP backs off, and new connections are then right.
Telling the observers late with a backdated timeout would keep their deadline, but a stale request could then declare a failure early. It was not built.

An independent, model-run test of recovery found two bugs in the first version:

| Symptom | Cause and fix | Test |
| --- | --- | --- |
| After three short pauses of one relay, a paused forwarder stopped its node for 18 s instead of 1.4 s | One relay's delays counted as the host's. And the equal timeouts replaced the connection through the same forwarder just before the bypass, which then waited again. The replacement now follows 0.5 s later | `one_late_relay_does_not_delay_the_bypass_of_a_paused_forwarder`, `paused_forwarder_is_bypassed_after_one_overload_allowance` |
| After three short cuts, two cuts with a gap of 0.8 s counted as one, and failed the job | The allowance also delayed standby dials and lengthened the interval of dials, at ranks and forwarders. Only those find such a gap, so they ignore it again | `rank_with_late_timers_finds_the_gap_between_two_cuts` |

**What it costs.**

- After late answers, the backup observers start their timeouts up to one allowance later. That shows only if the predecessor is lost too: `known_issue_backup_observers_start_their_timeouts_late_after_an_overload`.
- Slower searches leave ranks behind two or more lost ones without a probe for longer, which widens `known_issue_rank_that_pauses_among_many_lost_ones_is_excluded_with_them`.
- A host that has been late needs up to one allowance, 9.4 s by default, to bypass a paused forwarder or to replace a silent relay. Its traffic still leaves a silent relay after 0.25 s, and an exit is seen at once.
- A rank whose first five relays are all silent reaches the others after 5 to 13 s instead of 1.2 s. That time counts as part of an outage that begins within it.

**What remains.**

- At 65%, the host received about three times the bytes for its progress. Resends are the likely cause, which was not traced: after two timeouts, a pair repeats a frame about four times a second, without a backoff.
- The periodic work of those 128 ranks, in the local monitor and the sampler of waits alone, took 0.12 core. At 80% little more than that was left.
- The allowance needs three delays to reach its limit, so an abrupt and deep overload still bypasses forwarders once. Those direct connections stay.

**Tests.** `ranks_of_a_slow_node_stop_replacing_their_connections`, `slow_host_gets_no_further_sockets_under_a_long_timeout`, `rank_without_any_status_doubles_its_relays_under_a_long_timeout`,
`rank_with_late_timers_waits_before_it_adds_relays_or_bypasses_its_forwarder`, `backup_observer_adds_few_probes_to_those_of_the_predecessor`, `lasting_late_answers_add_at_most_a_tenth_to_the_probes_under_a_long_timeout`,
`host_that_is_lost_after_an_overload_fails_within_three_seconds_of_a_long_timeout` and `probes_of_a_silent_host_share_their_attempts_and_end_after_the_cut`.
