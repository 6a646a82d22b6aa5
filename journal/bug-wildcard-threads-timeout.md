# The test of wildcard receives from threads timed out in CI

**Found by** CI, in which `threads_receive_every_wildcard_message_in_order` exceeded its 60 s under six MPI libraries at once. The previous release had needed 20 to 25 s there.

**Suspects.** A hang, a lost wake-up in the changed post queue, or a collapse of the rate.

**Measurement.** The program ran with the release be13269d and with the later code, on three cores of a busy machine. A copy of it printed the time of every 50th of its 400 rounds.

| Load on the three cores | Release | Later code | CPU-seconds for each job |
| --- | --- | --- | --- |
| One job, MPICH 5 and Open MPI 5, two runs each | 5.4 to 10.8 s | 5.2 to 9.1 s | 14 to 31 |
| One job and six busy processes, one run each | 19.4 and 20.0 s | 17.9 and 18.7 s | 22 to 35 |
| Six jobs, as in CI | 104 s | 103 s | 52 |

**Cause.** It is no hang, and no commit made it worse: with six jobs, every 50 rounds took 4 to 14 s in both builds. The test had a slot of one core, but its 12 threads spin, and it sends 77,000 messages between the sites.
The six libraries' cases are neighbors in the order of the tests, so they ran together, beside the differential test and two builds.

The cost of a message also triples on such cores. The relays' and ranks' control threads and the emulator have 58% of that profile, and the program's threads 30%. The likely reason, not isolated, is that a
preempted thread posts less often than the [batcher's](small-message-cost.md) tokens return, so each message has frames of its own. That cost is bounded, and the job progresses evenly.

**Fix.** The test reserves eight slots, and [builds no longer run beside it](ci-time.md#timed-stages-wait-for-the-others). Its program and timeout are unchanged, and so is the batcher.

**Wrong guess.** That each yield of a waiting thread gives a time slice to a busy neighbor. Three busy processes in the job's own session changed its time by less than the noise.
