# The startup overflowed the queue, and a drain then resent data

**Found by** a [review of the tests' strength](test-strength-review.md): `drains_resend_nothing_and_a_slow_link_almost_nothing` passed only with its six seeds, so any change of the timing could fail it.

**Symptom.** `sensor-power-loss` resent data in 5 of 200 simulated seeds. Its control p99 was 107 ms on average, and up to 298 ms.

**Cause.** The startup sends at twice the delivery rate. The link's queue shows in the feedback about 90 ms after the rate has passed the capacity, and by then it holds 44 ms (calculated). The cautious gain of the next
window added 10 ms, so a queue of 45 ms overflowed in most seeds. That dropped heartbeats too, in one trace for 300 ms, while the scenario's drain was under way.

**Fix.** Until the first measurement of the capacity, and while the gain is high, a relay has at most 1.4 rounds of its share of the capacity unconfirmed. That hardly limits a growing delivery rate, and bounds the queue once it stops growing.

| Attempt, with 400 simulated seeds | Seeds that resend | Worst control p99 (ms) | First exchange of new relays at 1 Gbps, × floor |
| --- | --- | --- | --- |
| None | 11 | 310 | 1.065 |
| A rate that is 1.25 times lower at the first delay | 5 | 141 | 1.066 |
| 1.6 times lower | 3 | 250 | 1.066 |
| The first, and a gain of 1.8 | 0 | 124 | 1.063 |
| A window of 1.4 rounds, kept | 0 | 62 | 1.072 |
| A window of 1.25 rounds | 0 | 63 | 1.089 |

The window also applied to every later startup at first. Streams that repair a slowdown's losses then filled it, and short transfers took 74 floors instead of 39.

**Cost.** Simulated, the first exchange of relays that have just started takes 1.19 times the floor instead of 1.15 at 10 Gbps, and 1.25 instead of 1.20 at 1 Gbps with 0.1% loss. At 150 ms it gains: 1.08 instead of 1.16.

**Test.** `startup_does_not_overflow_a_queue_of_one_round_trip`.
