# A test of control latency under loss passed only with its seeds

**Found by** a change of the probes' timing, after which seed 1 of `loss_does_not_delay_control_messages_by_a_congestion_window` had 31 late messages of 2,000. It allowed 19 in each of three seeds.

**Cause.** The limit never held for every seed. Of seeds 1 to 20, six exceeded it before that change, with up to 118, and six after it, with up to 66. So any change of a trace failed the test two times in three.

**Change.** Over 63 seeds, the median must be below 0.85%, the mean below 1.4%, and each run below 10%. An independent, model-run check confirmed that the old limit was false in 27 of 93 seeds, rejected a first replacement
as weaker, and proposed these limits. By resampling, they detect twice as many late messages in 99% of the cases (the old test: 91%), and 1.5 times as many in 74% (83%), with 0.8% of false alarms (63%). A single run may thus be worse than before.

**Open.** The late messages come in a few bursts of 0.1 to 0.4 s, mostly in the first 1.5 s of the traced run. Their cause was not traced: `known_issue_loss_delays_over_one_percent_of_the_control_messages_in_some_runs`.
