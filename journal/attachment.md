# Attachment, join and status at 122,880 ranks

**Problem.** Every rank had two connections to every relay, got its site's whole contact table, and got every rank set in
every status. The simulator showed the square law (3 GB each way, 4 pairs a rank, 4 messages a pair):

| Ranks in all | Join and control bytes on the LANs | Heartbeat and status bytes on the LANs | Simulator memory | Its wall time |
| --- | --- | --- | --- | --- |
| 960 | 20 MB | 29 MB | 1.4 GB | 85 s |
| 3,840 | 167 MB | 239 MB | 3.9 GB | 286 s |
| 7,680 | 644 MB | 1,147 MB | 7.0 GB | 527 s |
| 15,360 | 2,503 MB | 4,246 MB | 13.8 GB | 1,757 s |
| 15,360, with short contact lists, summaries and forwarders | 148 MB | 234 MB | 5.6 GB | 228 s |

Simulated contacts have 4 bytes and real ones about 26. The last wall time also includes a faster simulator. The three
changes were not timed separately; with `direct` instead of forwarders the byte counts were about the same.

## What grew

| With | What | Now |
| --- | --- | --- |
| N² | The contact table in each welcome, sent through every relay and again for each repeated request | 2 log₂ N contacts, through one relay; the local path searches the rest |
| N² | Reachable, heard, closed, settled and confirmed ranks in each status, fragmented whenever ranks change state in random order | Summaries, and 32 auditors with exact sets |
| N² | The leader's pass over its table for each repeated request | Only for a new or expired entry |
| N² | The answer to each exit report, which combined the totals of all ranks | An answer without runs |
| N² | One verdict for each exited or isolated rank, in every later status | Sent once on a connection; batched after 64 |
| N² | The checker's test of each finalize against each rank; the simulator's barrier | By fault class; a search that resumes |
| N | A push of a status to all ranks under the relay's lock | 512 a millisecond |
| N | Connections and heartbeats of a relay | Forwarders and subsets |
| N | Inline payloads, at least 16 KiB/s for each rank, unpaced | A share of the link |
| N² (open) | Each rank's two finalize notices go to every rank on the local path; verdicts of ranks that were paused, or of pairs | Unchanged |

## The two designs

**Subsets** divide the ranks among the relays. Ranks of one site then share no relay, although they judge each other and
finalize together during a cut, so the relays of a site had to exchange reports.

**A forwarder** multiplexes a node's connections. It is transparent: a wrapper gives the relay's engine a connection for
each channel, so no promise depends on it. It runs in a rank because no launcher starts a process for each node. The
hard case is a paused rank that still holds the socket's name. The others must tell that from a silent relay, or every
relay pause would send all ranks to direct connections, so the forwarder says every 100 ms that it is waiting.

With real relays at 7,680 ranks, the forwarder joined in 0.27 s against 2.26 s for subsets, which make 128 times the
TLS handshakes, and its exchanges took 1.08–1.14 × the floor against 1.16–1.21. docs/scale.md has the table. It is the
default above 4,096 ranks a site; that threshold keeps a relay under 10,000 descriptors and is not a measured optimum.

## Wrong guesses

- **That a forwarder alone is enough.** The simulator has no CPU, and passed at 122,880 ranks with two relays a site.
  Real relays could not answer 123,000 heartbeats a second: 3 GB of them piled up in socket buffers and join failed.
  `shared` now uses subsets too, and a forwarder holds a rank's next heartbeat until the last has its answer.
- **That the leader can be an auditor.** Its thread was saturated during join, with exact sets from eight relays in a
  tree of 60,000 ranges, and half of the ranks had no welcome after 10 s. Evidence is now a sorted array that merges in
  linear time, the leader is no auditor, and its heartbeats pass its queued welcomes.
- **That exact statuses for all are a safe fallback.** Generated seed 3940 paused a site's only auditor while a rank
  died, and the verdict was late. Exact statuses for all after a silence of the auditors fixed that, but auditors also
  fall silent under overload, and the next real join never completed, with six relay threads busy in what looked like the
  encoding of rank sets. The fallback now has a budget. Generated seeds no
  longer summarize evidence: with five ranks they have one auditor, where a real summary implies sixteen.
- **That adding relays is a safe reaction.** Ranks added one for each impaired or slow relay, and for each 3 s of a
  stalled join. Under a cut or an overload that multiplies the load. They now move only to a relay that is better, and
  join's intervals grow with the site.

None of this has yet made 122,880 engines complete an exchange against real relays. One attempt joined in about 4 s and
then lost its heartbeats in the exchange, on a saturated machine. Later ones, beside other work, did not join, so the
gains of the last three corrections are unmeasured.

## Not built

A forwarder that answers heartbeats itself would cut a relay's load by the ranks of a node, and two relays a site might
then do. It would have to date evidence and compare byte counts for each rank. Many relays have a cost of their own:
heartbeats between them grow with the square of their number.
