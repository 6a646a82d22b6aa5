# A link that becomes very slow

**Problem.** "A slow link that makes progress is no failure", but a drop from 100 Mbps to 1 Mbps ended the job, also
with a `failure_timeout` of 60 s. Generated seeds had hidden this: they slow the link to 2 Mbps at the least, from at
most 50 Mbps. The checker had been given an exemption below 0.5 Mbps for each pair of relays, or 2.5 Mbps with a
timeout under 20 s.

**Method.** Simulated: 4 + 4 ranks, 2 + 2 relays, 100 Mbps, slowed at 40% of an exchange for three times the timeout
and 10 s; 6 to 10 seeds for each of MTU 1500 and 9000. The table gives the runs that failed.

| Rate, timeout | Before | Steps 1 to 4 | And step 5 |
| --- | --- | --- | --- |
| 1 Mbps, 3 s | 19 of 20 | 0 of 12 | |
| 1 Mbps, 60 s | 3 of 20 | 0 of 12 | |
| 250 kbps, 10 s | 20 of 20 | 2 of 12 | 0 of 16 |
| 250 kbps, 60 s | 20 of 20 | 0 of 12 | 0 of 16 |
| 128 kbps, 20 s | | | 1 of 16 |
| 64 kbps, 20 s | | | 7 of 16 |
| 64 kbps, 60 s | 20 of 20 | 4 of 12 | 0 of 16 |

Steps 1 to 4 remove separate causes of one collapse, and were not run separately.

1. **Liveness traffic had a fixed rate**, about 1.1 Mbps for four pairs of relays. Heartbeats and probes now take about
   a tenth of the measured capacity each, and the timeouts that wait for them stretch alike.
2. **The estimate never fell.** Spread over 32 streams, a slow link completes no TLS record, so it looks like a cut.
   The relays reconnected at the old rate, for ever. The first reconnection still does, because that is right after a
   real cut. If it times out within seconds, the rate starts again from 400 kbps or less.
3. **Control frames were not paced**, and each had four copies, ahead of the heartbeats. They now have a rate limit and
   a short queue, and lose their copies when they have to wait.
4. **Ranks blamed the peer** for frames that the relay had discarded, or for resends that waited for a grant. Relays now
   report when they discard frames on a slow link, and waiting is not counted.
5. A replaced connection on a slow link counts as such a discard.

**Rejected without being built.** A window that collapses after every timeout, as TCP's does, needs no second
attempt. But it would add six round trips to every healed cut, which is the common case.

**Real sockets do worse.** The simulator's handshake messages are one byte. Real TLS handshakes of overlapping attempts can
fill a link of 1 Mbps or less, so that none completes.

**The remaining limit.** A link must carry 500 kB in `failure_timeout` + 3 s, and 64 kbps. Below that, the two
reconnections and a jumbo-size probe do not fit. With the default timeout only the 64 kbps matter.
