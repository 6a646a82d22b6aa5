# The route table

**Problem.** `drain`, `check`, `status` and the alerts inferred the health of a path from heartbeats, which are small. Each fault that
this missed had got a detector of its own: an echo from the command's machine, a count of padding bytes in `drain`, a second round of
padding in `check`, a series of stream stalls, a wait that 256 read bytes ended, stalls that peers reported, and the age of the full-size
probes. Each covered the paths that its author had in mind. Twelve expected-failure tests showed a false pass, and five a false alarm.
None looked at the path between a rank and a relay, which is where one wrong MTU among 960 nodes would be.

**Design.** Each relay tests its own paths, and publishes one row: the ranks with which a full-size frame has passed in both
directions, and the peers to which one has. A route is three entries. All four tools read the union of the rows, and what no row shows
is no route. So the reasons for which evidence can be missing need no cases: a paused rank, a relay without an answer and a drained
peer are all absent entries.

| Question | Option | Result |
| --- | --- | --- |
| When to test | Always, in the background | Not built. It puts padding into every job and every seed of the simulator, and a test of a blocked path resets a connection that short messages could still use |
| | Ranks report their routes; nothing is sent | Not built. An idle route has no evidence, and a drain is requested between two exchanges |
| | **On request; a scrape or `--watch` renews a lease of 5 minutes** | An unobserved job sends nothing |
| How to show that a row is new | Its age | A row that waited in a socket during an outage looks new, and a maximum age that is passed on grows at each hop, so the requests never end |
| | **A random id of the request, listed in the row** | No clock. The id also ends the flooding of the request. Concurrent commands share tests |
| How rows reach a relay behind a partial cut | Each relay forwards every row | Quadratic in the relay count on the wide area |
| | **A row lists the relays that got it, and others forward it only to the rest** | Nothing is forwarded in a healthy job |
| What to test at a large site | Each rank | 7,680 frames in each direction for each relay |
| | **Each TCP connection; the ranks of a forwarder share one** | 241 frames |

**Cost**, simulated, with 1,920 + 15,360 ranks, four relays a site, 10 Gbps, during exchanges and with the interval forced to 1 s:

| Site | Connections tested by each relay | Duration of a test | Row |
| --- | --- | --- | --- |
| 15,360 ranks behind forwarders | 241 | 61 to 83 ms | 84 to 107 bytes |
| 1,920 ranks, connected directly | 1,920 | 595 to 617 ms, paced | 71 to 86 bytes |

Eleven tests of the simulator's fault families also passed with that interval. They were not run to their end for the other two.

**A link of 64 kbps**, with two relays a site, in the engine tests. Ten messages of 20 kB had 90 s, and four tests ran back to back.

| Padding | Duration of a test | Effect on the job |
| --- | --- | --- |
| 9,216 bytes | 22 to 29 s | One frame takes 1.15 s, so the link went down, 7,712 bytes were resent, nine messages arrived, and working paths were reported as lost |
| **One segment, and at most what takes 0.2 s** | 2.2 to 2.5 s | No resend, all messages, all paths passed. In 2 of 32 tests the link was briefly down |

My first guess was that the frame is harmless because the padded probes were then as long. But those were rare, and one relay sent them for all. A limit of 0.4 s still delayed the probes.
So below about 400 kbps a test has no jumbo packet. The job's chunks fill none there either, and a path that loses only those is redialed with small segments.

**Slow is not lost.** A path fails after 8 s. That alone would fail a busy or slow path, on which a frame waits behind megabytes. Both
ends already replace a connection that stalls, so a connection that has outlived its test frame is making progress, and gets 30 s.
Toward a rank, a long frame of the job that is already in flight replaces the padding.

The request for a rank's padding was at first sent once for each connection. It travels on the control connection, so it can overtake the answer to the
hello of the bulk connection, and the rank then ignores it. A path that had just been redialed then took the 30 s. The request is now repeated.

**The wait for payload** was the lesser of a rank's wait for a receipt and the time in which the peers had read fewer than 256 bytes. A single
segment ended it, and a LAN fault never started it. It is now the rank's wait, limited by the time since any rank of the relay got a
receipt, which only delivered payload causes.

**False alarms.** On real processes and a loaded machine, 169 consecutive calls of `status` during six runs, with their joins and ends, all said
`HEALTHY`. The median call took 159 ms, and the longest 2.1 s.

A job behind a rule that drops packets above 1,400 bytes looked almost stalled while `status` said `DEGRADED`: 8 MB in 23 s. Virtual interfaces pass
several small segments as one packet, which the rule dropped. With `gso_max_segs 1` the same job sent 134 MB in 8 s.

**What remains outside the table.** `check --site` still sends a long echo, because it runs on a node that has no rank yet. Only the
ranks can test their local path, so the rows carry their reports.

## Which routes a drain accepts

Another route counts if payload has passed each of its paths in both directions, neither relay has delivered a corrupt frame within 10 s, and its relay at this site is not draining.
A peer that drains counts only if that relay has a path to every peer of this one.

## The tests of routes, and their duration

`status`, `check`, `drain` and the metrics judge routes by payload, not by heartbeats. On their request, every relay tests its path to each of its ranks and
peers, in both directions and also while it is drained. Toward a rank, a long frame of the job counts, and an idle path gets one frame of padding. A peer always gets [a frame that it verifies](bug-route-test-uses-short-frames.md). The relays
exchange the results, so any machine that reaches one relay sees all routes. A path without a result is no route, as that of a paused rank.

| Case | Duration of a test |
| --- | --- |
| All paths work | A few round trips; 0.3 s more for each 1,000 ranks without a forwarder; about 2 s at 64 kbps |
| A path passes heartbeats but no payload | About 8 s; up to 30 s on a slow link. A command first waits for a test in progress, so it takes about 16 s while the relays are scraped |

While a relay is scraped or `status --watch` runs, and for 5 minutes after that, the relays repeat the test every 10 s, or less often on a slow link.
Otherwise they send nothing. Below about 400 kbps, a test has no jumbo packet.
