# What a relay spends on each heartbeat

## Problem

At the target's size, with 30 + 30 gateways, a relay's control thread took 0.35 of a core and its bulk threads 0.23. The gateways' processors limit that exchange.

## The profile

`farlink bench --case kilometer --relays 20 --ranks 40 --attachment shared --ranks-per-node 2 --rate 20Gbps --bytes 3GB --return-bytes 1.3GB`, on 12 cores of a busy EPYC (Zen 5).
`update_estimate`, which runs for each heartbeat of any peer, had a third of the control threads' user time. No other function had a fifteenth.

The guess was its sums over all pairs of relays, which grow with the square of their number. `perf annotate` gave those about a tenth. **Seven tenths were cache misses in the
visit of every stream to every peer**, which only served to leave out the bytes of stalled streams.

## The change

A peer's heartbeat visits that peer's streams in any case, and now records their earliest progress. While that is recent, no stream can have stalled, and the peer's total is
the result. The rate of each sibling is also summed once instead of twice. The feedback is the same as before.

| Alternately, with `--ranks 20 --pairs 200 --bytes 2GB --return-bytes 0.9GB` | Before | After |
| --- | --- | --- |
| Those functions, in % of the samples of the relays' control threads | 20.5, 18.2 | 2.4, 2.2 |

Forty relays overload those cores, and equal runs differed by a third, so **no gain in time was shown**. The runs on separate machines did not measure this change by itself.

## What remains

A third to two fifths of the control thread is in the kernel, mostly for short writes and reads. Each pair of relays has heartbeats of its own, 25 a second during a transfer. Fewer would need
feedback that does not come from every peer.

The thread `farlink-sample` took 12% of that profile, and 2% with four relays a site. It queries every socket for the statistics file, which a benchmark requests, and is part of the relays' reported time.
