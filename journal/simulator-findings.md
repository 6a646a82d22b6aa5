# What the simulator found

The engines had never run when the simulator first did. 30 of the first 5,000 generated seeds violated a promise. None
of them, and no later seed, lost, duplicated, reordered or changed a message: every finding was a spurious verdict, a
late error or a hang. Every figure here is simulated.

A seed number belongs to the generator and the engines of its time; it reproduces at the parent of the commit that cites
it. Rates such as "36/200" are failures of the shrunk scenario under other seeds, before and after the fix. The fixes for
seeds 1632, 2164 and 21194 were measured together, each on its own scenario.

## Protocol bugs

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 555, 704, 942, 4261 | Hang behind a relay that corrupts every frame | Corrupt headers made routes flap, and each restored route restarted the unreachability timer | Only a receipt resets it |
| 3110 | A finalize reported its error a whole timeout late | It lingered for a settled rank that had died | Lingering ends when the remaining ranks have been silent for a verdict's length |
| 1772 | "Ended without finalizing" for a rank that had finalized | The rank exited before any relay had its confirmation (inferred from the code, not traced) | It waits up to 200 ms for the echo |
| 690, 1910 | Link verdict after a firewall forgot the connections | One side kept 16 half-open streams, and probes found one every 250 ms | Close streams that the peer no longer lists: 6/200 and 36/200 to 0 |
| 7505 | The same, when both sides kept the streams | | Replace all streams of a peer when none makes progress: 1/150 to 0 |
| 1453 | A peer was unreachable on a healthy link, after a relay pause | Each buffered heartbeat counted as a round-trip sample; the resend timeout grew past the verdict's slack | A burst counts once, and a failing control lane retries each second |
| 6418, 7330 | Verdict with one corrupting and one healthy relay | Resends and receipts kept taking the corrupting one | Avoid it for 2 s after a corrupt frame: 13/150 to 0 and 54/150 to 25/150. A relay that serves alone sends copies to two peers: 25/150 to 0 |
| 1632, 5956, 6943, 8200, 23815 | Verdict when one of two gateways drops large packets | Heartbeats passed, so the gateway stayed preferred, and its grants won every resend | Avoid a peer until a probe reaches it, and change relay after two timeouts: 101/500 to 5/500 |
| 2164, 16208 | Verdict just after a short cut | A timeout long before, whose content the other lane had delivered, dated the outage | An idle lane forgets its timeouts |
| 21194, 10047 | Link verdict after an outage just under the timeout, at 100 ms round trip | Dialing the streams again takes several round trips more than reports about ranks do | 0.4 s more of the slack for link evidence: 34/100 to 0 |
| 26426 | Verdict after a node pause just under the timeout | The relay's TCP had backed off, and stall detection took 2.5 s | 0.3 s instead of 1.5 s just after a pause: 13/100 to 5/100 |
| 84684 | The same, made by the resumed rank itself | Its control connection waited out the backoff for the whole recovery period | Replace it after 0.9 s just after a pause: 33/100 to 0 |
| 64177 | A rank that was never paused lost its peer | Another rank's long pause and the peer's short one added up, and the verdict covered the whole site | A resumed rank's verdict covers only itself: 27/100 to 0 |
| 39631, 52716, 8200 | Verdict while several relays corrupt frames | The quarantine expired between sparse resends, and a large control frame took one path | Repeated corruption extends it, and failing control frames are copied: 15/300 to 2/300 |
| 81100 | Verdict with a corrupting relay while all relays drain | Both had the same rating | A draining relay rates higher: 10/100 to 0 |
| 19754 | Verdict 4 s after an outage had ended | The pair was silent meanwhile; probably a resend timeout that a stale delay estimate had inflated | Cap it from the first timeout on: 1/100 to 0 |
| 563, 826, 1577, 580 and others | Verdicts on links of 2 to 10 Mbps | Congestion collapse; see below | |

## Slow links

Bulk streams kept a short queue full, the queue dropped the heartbeats that would have reported it, and the relays
disconnected and started again at the same rate. Ten shrunk scenarios, 100 seeds each, with the changes applied in order:

| Change | Failures of 1,000 |
| --- | --- |
| None | 175 |
| Keep a silent control connection 1 s longer while bulk bytes arrive | 121 |
| One probe for each site instead of each pair of relays (295 kbps each) | 90 |
| Cap the congestion threshold at 10 ms; at 10 Mbps it had been 100 ms, above the whole queue | 74 |
| Resend small payloads on the paced lane | 59 |
| A least window of 32 KiB instead of 128 KiB; absent again in the last row | 54 |
| Halve the rate in each round in which bulk bytes pass and heartbeats do not | 7 |
| The same, but only after a whole round, so that the end of a cut does not trigger it | 17 |

After the rate controller was reworked, 4,000 generated seeds with a slowdown were the measure:

| Change | Failures of 4,000 |
| --- | --- |
| None | 18 |
| Replace the busy streams during a lasting overflow | 16 |
| Two control frames in flight while receipts are late (seed 580: 17/100 to 0) | 13 |
| Divide the rate by 16 when the overflow repeats, with the 32 KiB window. The division was later removed: after an overshoot at 400 Mbps it left the rate near 30 Mbps for 2 s | 13 |
| Probe at half the rate while earlier bytes are unconfirmed | 11 |
| Chunks of 2 KiB on slow links; not kept | 10 |

Each of these steps is within the noise. The wrong guess was that one more would reach zero. The seeds that remained had
links as slow as 200 kbps, which heartbeats and probes alone fill, or a queue shorter than one jumbo packet and a
timeout of a few seconds. With `failure_timeout` raised to 20 s, 1 of 3,000 such seeds failed instead of 20. So the
guarantee now states a least rate, 0.5 Mbps for each pair of relays or 2.5 Mbps with a timeout under 20 s, and the
checker permits errors below it. **This loosened the checker**, until [slow-link.md](slow-link.md) fixed the system.

## Mistakes in the checker and the simulator

| Seed | Mistake |
| --- | --- |
| 4709 | A rank whose site's first rank is paused never joins, so it is unreachable without a fault of its own |
| 1772 | After a revoke, a peer may see the exit before the revoke |
| 1308 | The generated program deadlocked by itself: after a wildcard receive failed, two ranks waited for sends that neither would receive |
| 15253 | A slow transfer that only resent was cut off as a hang |
| 48576 | A rank that was restarted twice counted as dead from the first kill |
| 28706 | Alternating pauses of two relays counted as one certain cut, but the kernel of a paused process accepts bytes, so they did cross |
| 72375, 81399 | A restart during the join can leave the sites in different runs; the ranks that never join are then unreachable. This hid a protocol bug; see below |
| 9658 | Outages 0.8 s apart counted as separate, although restarted relays need longer to carry data. The gap went from 0.5 s to 1 s plus six round trips, which also loosened the checker, and was later undone |

## The first campaigns

| Commit | Seeds | Violations |
| --- | --- | --- |
| c64a9cf | 0..100000 | 9 |
| d211ab6 | 0..120000 | 6 |
| e13dd76 | 0..180000 | 5: seeds 19754 (fixed since), 107718, 123776, 131897 and 170803 |

The last one verified 85.5 million messages under 715,468 faults, of which 541,934 hit traffic in flight, and reached all
32 coverage counters, the rarest in 1,239 seeds. It ran at about 460 seeds a second on 24 threads of a busy 32-core
machine. One million seeds have not been run.

## Restoring the checker

The gap went back to 0.5 s plus six round trips, and the exemption for a broken join to the death of the site's own first
rank. The generator gained gaps just above that limit, timeouts up to 12 s, and links up to 10 Gbps.

**Method.** A failure in 36,000 seeds is too rare to work on. Two temporary generators raised the rate: chains of outages
just under the timeout, and restarts around the commit of the join. The engines also ran with a timeout 0.3 to 0.7 s
shorter than the checker's, which shows the recoveries that only just succeed. Their seeds are marked *chain* and *join*.
Files are in `crates/farlink-sim/tests/regressions`.

| Seeds | Cause | Fix | Failures of the shrunk scenario |
| --- | --- | --- | --- |
| 107718 | After a pause the control connections were in TCP's backoff, and arriving probes and handshakes passed for congestion, which added 1 s | Dial beside a silent connection, and replace it when the new one authenticates | 137/1000 to 0/2000 |
| 131897, 170803 | Backoff left three attempts before the verdict, two corrupting relays could alternate, and receipts never changed path | A fixed retry interval, every path in turn, and copies of control frames and their receipts through every relay | 23/1000 and 43/1000 to 0 |
| 123776 | Corrupt headers closed a rank's connection, which came back after 250 ms. Its first frame then overtook the report of its route, so the receipt was discarded each time | Keep receipts until a route exists (42/1000 to 11/2000). Redial after 40 ms, and let a bulk receipt count for the control lane | 32/1000 to 0/2000 |
| chain 2185, 7028 | A pair's timeout ran on through a later outage, which has a timeout of its own | Exclude the longest such outage | |
| chain 9915 | After a black hole every stream was in backoff, and the stall timeout had doubled three times | Free one stream at a time for probes | |
| chain 2809, 3530 | A rank blamed itself for a short loss of its relays, or its neighbors for a long one | Isolation needs the whole timeout, and a contact counts after 0.4 s | |
| chain 1949, 8201, 11886, 7940; 10561 | Dead connections were noticed too late for the gap: between relays, from a rank, and on a node's trunk | Dial beside them in all three, and dial a stream together with the control connection | |
| 20454; 30 of 3,000 *join* | A restart after the echo made a leader forget the run that another site had committed to | Remember eight echoes, and learn the commit from the relays | 0 of 12,000 *join* |
| 4559, 8243, 16894 and five more | Hang: connections that corruption closed counted as an overloaded link, which excused the failure for good | Only timeouts count | 21/100 to 0 |
| chain 9915 | Hang: a grant said to expect 25 s, from a collapsed estimate | At most a quarter of the timeout | 22/100 to 0 |
| chain 7888 | An outage within 3 s of connecting passed for a collapse, and probes then came every 2.8 s | A link that had confirmed bytes for 0.3 s has had an outage | 58/100 to 0 |
| 64 kbps test | A stale delivery rate kept 125 connection attempts a second | Reset it in a collapse | 5/60 to 0/100 |
| 7 relays on 2 Mbps | Their probes took 60% of the link | Share the probe rate, and count a timeout as at least 4 s | 11/100 to 0 |
| 20156 | Receipts waited behind 14 KB frames, and were dropped with them | Receipts pass them | 8/200 to 0/300 |
| 2088 and eight more | Errors up to 0.1 s late, after the link's slack grew by 0.2 s: its first evidence was dated 0.5 s after the commit | Date it at the commit | |
| 170803, later | After lost receipts a sender resent megabytes of a complete message, and finalize waited | A receipt for a resend says that the message is complete | 3/3000 to 0/1500 |
| 23207, join 11457 | A rank with summarized statuses lingered for a settled rank that had died | A neighbor enters it as confirmed | |
| 742 | A summary listed a dead rank as heard, and the auditor's verdict could not arrive | Evidence is exact up to 16 ranges | |
| 15184 | Hang: each restored route opened the window, the burst overloaded the link, and that excused the failure | One frame in flight after six timeouts, and no excuse after 20 | |
| 27228 | Padding on other links overloaded a slowed gateway during a reconnection | Pause it while a link is stalled. **Not enough** | 9/200 to 5/300 |

**Open at that time**, with the generator of this commit: 27228; 302579 and 303900 (forgotten connections every second or two, with
a timeout near 1 s); and 300763, an error 1.3 s late after a pause of every gateway and a one-way cut. Ignoring late
confirmations of bytes that had waited in a paused relay's socket did not change 300763.

Seeds 0..40000 at fa758f9 took 99 s on 16 threads, and one failed: in 22556 two ranks behind a corrupting relay get no
welcome within `failure_timeout` plus 2 s, and their join fails. Its cause is in the next section.

Seed 6576 (14/100) was the simulator's mistake: traffic that competed on one link slowed a gateway's queue for all of its
links. A slowed gateway is now a queue in series, as in the emulator.

**Rejected.** A least number of attempts before a verdict would separate total corruption from 20% more reliably, but
breaks the deadline for short timeouts. Restarting a pair's timeout at each outage would let one stall in ten minutes
hide a failure for good.

## The long tail

**Method.** One seed in 12,000 failed (4 of 50,000 at 9e30810), nearly each for another reason. Seeds are cheap to
generate and costly to run, so temporary filters picked those with four or more faults (*many*), with two outages just
far enough apart (*chain*), with two corrupting faults (*corrupt*), or with two that hit ranks (*ranks*). Another added a gateway of 2 Mbps to jobs with
three or four sites and a timeout under 1.8 s (*gateway*). Rates are failures of the shrunk scenario.

| Seeds | Symptom | Cause | Fix | Rate |
| --- | --- | --- | --- | --- |
| 22556 | Join failure | The first rank revoked the job, finalized and exited while a welcome was lost | It lingers until each rank of its site has been heard in the run. An overdue request is repeated every 100 ms | |
| 90895 | Join timeout | The same during an outage, while another site's first rank had not learned of the commit. The checker had hidden it | It lingers for those ranks too | 51/100 to 0/300 |
| 300763, 1019213 | Late error | Bytes from a paused relay's socket were confirmed during a one-way cut. The earlier attempt had probably failed because the resumed relay can send a heartbeat before it reads | A heartbeat echoes the last one from the other side, and progress is dated no later than the echo | 194/300 to 0 |
| 1043189 | Late error | The echoed heartbeat had waited in that socket too | An echo from before the end of a silence counts up to its beginning | 143/200 to 0/600 |
| *chain* 4114; *gateway* | Link verdict | **The last two fixes:** they discarded a confirmation whose echo was old | A later echo dates it | 28/100 to 0/200; 27 to 9 of 3,000 |
| 303900, 1021444 | Link verdict | A dialer made no attempt for 1.3 s while it awaited an answer that a firewall had dropped | Dial beside it | 19/300 to 0/200 |
| 117855, 11003368 | Link verdict | After a false collapse, silent connections were not replaced for up to 6 s, and a slow link had no dialing beside them | Dial beside them whenever the link needs evidence | 52/200 to 0/600 |
| *many* 138556 | Link verdict | A relay's own pause counted as the duration of its handshake, and delayed the next attempt | Abandon attempts after a pause | 31/100 to 0/300 |
| *chain* 8273 | Link verdict | Dropped large packets lowered the capacity estimate, which stretched the replacement of streams to seconds | A short interval while progress is overdue and the link has no queue | 4/200 to 0/200 |
| 1041254 | Rank verdict | A rank was heard between two outages, but the summary did not change, so no status was pushed | Push, at a bounded rate, whenever more ranks are heard | 6/200 to 0/600 |
| *ranks* 4752 | A rank excluded itself | Between its pause and one of its relay, its statuses were too far apart to show 0.4 s of contact | A resumed rank asks again after 0.4 s | 3/100 to 0/400 |
| *many* 1050572 | Rank verdict | One frame from the relay ended the suspicion of a trunk whose other direction was in TCP's backoff | The silence restarts while a channel waits | 78/100 to 0/200 |
| 10743748 | Rank verdict | The same on a rank's own connection, through an unsolicited status | Only the answer to a heartbeat ends the dialing | 9/200 to 0/2000 |
| A regression scenario | Late finalize | After a verdict, two steps each waited 500 ms for a heartbeat, for the same reason | The same for the ledger; a finalizing rank renews its subscription at once | 6/600 to 0/400 |
| *many* 117666 | Late finalize | A dead, settled rank kept the summary from showing that all others were confirmed | Subscribe also to the ranks that are still heard | 1/100 to 0/400 |
| *many* 348803 | **Hang** | Neighbors had entered a paused rank as confirmed, so it made no verdict when it resumed | A rank goes by its own phase | 5/100 to 0 |
| 2416811 | **Hang** | After two timeouts a rank preferred a relay that passed no large packet, and waited for its grant | After 1 s any relay may grant | 18/100 to 0/300 |
| *many* 725772 | **Hang** | Behind total corruption a route returned several times within each resend timeout, and each return kept that timeout from counting | Only the first return after a timeout does | 3/100 to 0/200 |
| 10630333 | **Hang** | A gateway dropped large packets beside a drained one. It replaced its streams before they could time out, so both sites kept preferring it, and it kept its window closed | A replaced probe or a closed window lowers a path's rating | 165/300; 51 with the first, 0/400 with both |
| 2102393, 2104641 | Join beyond `join_timeout` | A rank with its welcome waited for a relay without a limit | The program starts at `join_timeout` | 100/100 to 0/10 |
| *many* 318653 | Join failure | Both relays of a subset corrupted the welcome | Add relays while it is overdue | 4/100 to 0/300 |
| *many* 324468 | Unreachable peer | With three and two relays, resends cycled through three of the six paths | Each source relay takes the next peer in each round | |
| *corrupt* 7431, 8757 | Unreachable peer | Between two outages a control frame passed, but no bulk frame | That receipt restarts the bulk timeout, once | 1/400 to 0/600 |
| *many* 113328, 121272 | Unreachable peer | Frames waited in the sender's own relay for several timeouts | A relay that still holds a frame of the pair excuses the timeout | 7/200 and 10/200 to 0/400 |

| Seeds | Mistake in the checker or the simulator |
| --- | --- |
| *many* 20622 | Values seemed to differ. Both ranks had restarted and formed a second run, and the history mixed the two runs |
| *many* 9848, 37014 | After an outage beyond the timeout, a rank without its welcome reported another run. The error now names the first rank, and the checker accepts that as it does for any operation |
| None | The checker accepted every expired `join_timeout`: the failed join counted as the death that justified it |
| 403298 | A finalize seemed late. A terminated relay had drained for 2.5 s, and the checker dated its loss at the signal. It now counts the exit, as it does a kill. The trace also showed a rank that lingered for a second timeout although all of its peers would fail; that now ends after 2 s |
| 11041073 | An error seemed to be missing. One pause began in the nanosecond in which another ended, and the simulator ran the rank between them |
| *many* 336611 | A burst of 64 kB from a fast link was retransmitted whole, and filled a queue of 20 ms for 2.6 s. It is now cut again |

**A slow gateway with several links** (27228) is rarer, and not solved. Relays of other sites keep their estimates, and
their probes, heartbeats and retransmissions fill the gateway. Failures of 3,000 *gateway* seeds with a timeout 0.5 s
shorter than the checker's, each change alone:

| Change | Failures |
| --- | --- |
| None | 82 |
| Discard the streams' backlog without waiting for an overflow | 58 |
| No padding while any link's progress is late | 64 |
| Other links carry only probes while one starves | 58; after the dating of confirmations was fixed, 11 instead of 9 at the full timeout |
| Linear retransmission timeouts for probes | 69 |
| Replace a stalled stream sooner | 85 |
| All five | 32 |
| Divide the budget for heartbeats and probes by the number of links | 47 instead of 38, of 4,000 at the full timeout |

Counting late heartbeats as progress would halve the failures too, but delays the verdict on dropped large packets.

With every gateway slowed, 28 of 800 such seeds failed at the full timeout, which separates the changes better:

| Change | Failures of 800 |
| --- | --- |
| Other links carry only probes while one is within 3 s of the timeout | 11 |
| Idle heartbeats up to 60 ms apart instead of 25 ms | 18 |
| No probe while the progress is younger than 0.5 s; not kept, because it takes that much of the slack | 18 |
| 60 ms between the probes of different links; not kept | 26 |
| As kept: the first, only for links that are congested themselves, and the second with 50 ms | 20 of 1,600 |

Later, of 2,000 such seeds, 24 failed; 14 if a restricted link also replaces its backlogged streams; 26 if a yielding link
only spaces its heartbeats and probes as for 800 kbps; and 11 with both, which were kept. Seed *many* 723937's scenario
went from 8 to 3, 5 and 0 of 1,000.

**Below the least rate** (*many* 320739, 739065; 500 kbps) probes and heartbeats fill the link, and a job crawls until the
runner ends it as a hang. A relay that only probes measures nothing, and kept the pace of a fast link. It now halves its
estimate while a sibling's is far lower, and probes quickly only after 2 s without a queue: 15/150 to 1/100, and 6/150 to
3/150. Half as many probes gained little more. Doing the same at a delay of 200 ms gained nothing there, but took seed
18599, whose relay has no sibling left, from 13/100 to 7/100.

**Open at that time** besides those two, and continued in [outage-gaps.md](outage-gaps.md): a gap between two outages at 1 Mbps (2005406, 8/200), whose handshakes and probes take
most of the 0.5 s; and a gap in which a relay corrupts a tenth of the frames (2001382). Under total corruption, timeouts
that a relay excuses just after a pause can make a finalize 0.2 s late (*many* 1020900: 4/200 before the excuse for held
frames, and 12/200 with it). Not analyzed: connections forgotten every 833 ms (*many* 1452822, 10/100), and a gap behind a
gateway that drops large packets (*many* 1438024, 4/100).

The crawling jobs are no permanent hangs. With the runner's margin raised from 10 s to 120 s for a trial, all of 300 runs of
44701, 18599 and 320739 ended, and the violations fell from 29, 7 and 3 of 100 to 3, 6 and 0. Counting the
arrival of duplicates as progress (1935d0d) did nearly the same, and was reverted: such a stall is the system's fault. Probes took most of the link
while payload waited, so on a slow link a probe now begins with the queued frames that fit in it: 8, 8 and 0 of 100. None of
the three is a regression test, because each still fails under some seed, 320739 with a late finalize.

## A million seeds

| Commit | Seeds | Failures |
| --- | --- | --- |
| 50a5991 | 0..1000000 | 64980, 392628, 403298, 851213, 877418, 899749, 903210 |
| 552e19f | 0..1000000 | 447738, 575928, 769984 |

Each engine change moves most traces, so a fix does not leave the other seeds as they were. The causes are above, in
[slow-link.md](slow-link.md) and in [outage-gaps.md](outage-gaps.md). These are open:

| Seed | What is known |
| --- | --- |
| 447738 | At 200 kbps one way, a sender repeated complete messages for 15 s: the first receipt had reset its failure count, so no later one said that they were complete. Saying so for every duplicate (in 89f75bc) took the scenario from 100 to 62 of 400. It was reverted, because two simulator tests then failed |
| 575928 | Five faults in 2.6 s, and an early link verdict. No other of 200 seeds fails its scenario |
| 769984 | An early link verdict, for a cut 1.3 s after seven short ones: 2/200, and 0/200 at 50a5991 |

## New seeds and families at 76d0ae7f

The rate control after an outage and the ranks' dials had changed since be13269d, so the engines of both commits ran the families, each with its own `failure_timeout`.

| Campaign | be13269d | 76d0ae7f |
| --- | --- | --- |
| Generated seeds 91000000..91020000: 9.3 million messages under 96,702 faults | Not run | No violation in 20,000 |
| The 59 families other than `100gbps*`, seeds 0..12 | No violation in 708 | No violation in 708 |
| The first 43 of them, up to `scattered-silent-ranks`, seeds 12..36 | No violation in 1,032 | No violation in 1,032 |
| [19 shortest gaps at 20% loss](liveness-probes.md#open), seeds 0..200 | 22 spurious errors | 23 spurious errors |

At `6fa6d8b7`, seeds 92000000..92060000 had two violations: a finalize that was 88 ms late after a carrier loss (92000849), and suspensions that added up (92059957).
Their shrunk scenarios fail as often at `be13269d`, in 33 of 300 seeds and in 2 of 200, and are known issues now. Their causes were not traced.

So few seeds of a family show only a large regression: 36 without a
violation bound its rate by 8%, and 12 by 22%, with 95% confidence.

## Tests that count resent bytes

They failed now and then on a busy machine. With a load of 250, one of three runs of `slow-receiver`, which has no fault,
resent 6.4 MB, all of it duplicates: a process that stalls for a second is a pause, and a resend is the right answer. The
real-process tests now count only resent bytes that had not arrived. The exact counts are required in virtual time, and of
real processes on an idle machine. That was weaker, so the real-process tests count every resent byte again, and run alone.

`long-transfer` also resends in virtual time, 0.2 to 2.8 MB of 50 under twelve seeds. Its queue holds six packets, a probe of
the rate overflows it, and the lost heartbeats looked like a failed relay. On a link below 20 Mbps that has just had a
queue, only a lost connection now shortens the resend timers: 0 to 0.6 MB. Discarding the streams' backlog two rounds later
halved the mean again, and was not kept, because slower links depend on that.

## The cost of a seed

A seed cost 85 ms of processor time on a loaded machine, 28% of it in copies and allocation. Three changes, measured
together, brought it to 38 ms: frames travel by reference, an acknowledgment is an event only while a window is full, and
the event heap holds one integer for each event. The profile is now flat: no function has more than 4%. A seed at 1 Gbps
costs 1.6 times one at 10 Mbps instead of 4 times, so three seeds in ten now have 100 Mbps or more instead of one.

Serializing every frame doubles the cost (31 to 60 ms for each of 150 seeds), so only a campaign can skip it, with
`--no-serialize`. Padding of the warm-up is ten to three hundred times a seed's payload. With another allocator the profile
stayed flat, and no further change was worth its code.
