# After a short LAN cut, probes overload a site whose ranks share processors (open)

**Found by** an independent, model-run test of the core.

**Symptom.** 240 idle ranks on 8 hosts shared 4 processors, with a `failure_timeout` of 15 s. After a cut of 3 s between the hosts, the processors stayed fully busy,
heartbeats starved, and the job failed. With 45 s, the overload ended after 12 s. Near that size, a join alone can start it.

**Cause.** Positive feedback. An answer that is 100 ms late quadruples the probed ranks and adds eight backup observers. Each probe of another host needs a TCP handshake, which delays further answers.

**Attempts.** None was kept. Each row ran that job in the `dev` profile, on a machine whose other processors were loaded. The ranks exchange messages once more after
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

**Test.** `known_issue_late_answers_multiply_the_probes_without_a_backoff` shows the amplification in one monitor: 337 probes instead of 40, with answers after 500 ms. It does not run the overload.
