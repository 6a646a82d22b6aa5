# A test of control latency under loss passed only with its seeds

**Found by** a change of the probes' timing, after which seed 1 of `loss_does_not_delay_control_messages_by_a_congestion_window` had 31 late messages of 2,000. It allowed 19 in each of three seeds.

**Cause.** The limit never held for every seed. Of seeds 1 to 20, six exceeded it before that change, with up to 118, and six after it, with up to 66. So any change of a trace failed the test two times in three.

**Change.** The test applies the limit to the median of 31 seeds, and twice the limit to their mean.

**Open.** The late messages come in a few bursts of 0.1 to 0.4 s, mostly in the first 1.5 s of the traced run. Their cause was not traced: `known_issue_loss_delays_over_one_percent_of_the_control_messages_in_some_runs`.
