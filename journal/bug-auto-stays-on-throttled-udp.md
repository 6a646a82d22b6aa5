# The default transport stayed on QUIC behind a firewall that limits UDP

**Found by** an independent, model-run test from the outside.

**Symptom.** A link of 200 Mbps with 0.5% loss used QUIC. Once a firewall limited UDP to 10 Mbps, or dropped 40% of it, a step took 3 to 19 s instead of 1.0 over TCP. The relay changed its transport 23 times in 45 s.

**Cause.** QUIC was given up only if it delivered less than a recent rate of TCP. But the warm-up finds the loss before the first transfer, so TCP never had a rate, and nothing ever measured it. The changes were those
into and out of the slow state: QUIC's collapse made the link slow, TCP restored it, and the link was lossy again. Each change also discarded the samples. A slow start over QUIC ignored the comparison altogether.

**Fix.** Without a recent rate, TCP gets a *trial* of at most three rates, 2.7 s of backlog:

- when QUIC delivers less than 0.65 of the link's best rate. A loss of over 20% of QUIC's packets in four periods without a queue counts as such a rate;
- after 11 s of backlog over QUIC, and then at four times the interval, up to 12 minutes, for a limit that was there from the start.

A slower QUIC is not used at all, also not for a slow start. It is tried again after 1 minute, and then at twice the interval, up to 16 minutes.

**What failed.** The first version had only the rates. It passed 11 of 12 simulated cases, and took 1.35 times TCP's time in the last. The rate is that of the whole site, so once one relay had changed to TCP,
its sibling saw a good rate, and kept delaying frames on QUIC. A relay's own loss does not have that fault.

| Simulated, 21 exchanges, sum of time ÷ floor | TCP | Before | Rates only | With the loss |
| --- | --- | --- | --- | --- |
| CUBIC's idle restart, 40% of UDP lost from the start | 22.9 | 38.3 | 30.9 | 22.7 |
| 0.2% loss, and 40% of UDP lost from the third exchange | 23.9 | Not run | 27.2 | 24.8 |
| 0.2% loss, and 10% of UDP lost from the start | 24.1 | Not run | 28.8 | 28.8 |

On real processes, the step in which the limit begins took 5.8 and 3.6 s, and the next seven 0.96 to 1.48 s (one run of each firewall, on a busy machine).

An independent, model-run test of this fix found two regressions:

- The fall into the slow state had counted as a rate of QUIC too, which made those first steps 2.2 and 2.8 s. But a slowdown of the whole link causes it as well, and short transfers then stayed on TCP
  for the whole minute of a trial: 62 floors instead of 39 for 30 simulated exchanges. That trigger is gone.
- With a small `relay_memory`, [QUIC's smaller window](bug-quic-exceeds-relay-memory.md) made a lossy link 2.5 times as slow as TCP, and trials did not correct that, because each relay tries alone. A link now stays on TCP
  while that delivers more than QUIC's window permits.

**Cost.** A link on which QUIC is better carries 2.7 s of each trial over TCP: five times in the first half hour of backlog, and then once in 12 minutes.

**Limit.** The simulator has random loss of UDP, but no policer of UDP alone. Transfers of up to about ten round trips yield no rate, so only a loss of over 20% moves those to TCP: with 12 to 15%, they took 1.8 to 2.8 times TCP's time.
That is open. A rate from the bytes and the busy time of whole transfers would cover them.

**Tests.** `link_that_loses_only_udp_packets_keeps_near_the_better_transport`, `brief_slowdown_of_the_link_leaves_short_transfers_on_udp`,
`lossy_link_stays_on_tcp_if_the_quic_window_is_too_small`, `known_issue_short_transfers_stay_on_udp_that_loses_less_than_a_fifth`, `drop_of_the_udp_rate_starts_a_trial_of_tcp`, `trials_of_the_slower_protocol_become_rare`.
