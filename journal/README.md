# Journal

Each entry records one design decision or one bug: the problem, the options with their numbers, and what failed. An entry describes the
project when it was written. The [manual](../docs/README.md) describes it now, and only the [known issues](../docs/known-issues.md) say what is still open.

Earlier entries say *verdict* for a declared failure, *receipt* for an acknowledgment, *ledger* for the run log, *auditor* for a monitor rank, and *witness* for a
signal observer or a quorum peer.

The [trade-offs of the relay design](relay-design.md) underlie all entries.

## Rate control and transports

Decisions:

- [TCP or UDP for the bulk lane](bulk-transport.md)
- [Feedback on a lossy link](lossy-link-feedback.md)
- [Rate control](rate-control.md)
- [A link that becomes very slow](slow-link.md)
- [Windows that follow the link](windows-that-follow-the-link.md)
- [A model-based rate controller](rate-controller-model.md)
- [Short queues, and queues that other flows fill](short-and-shared-queues.md)
- [The long tail of a large exchange](long-tail.md)

Bugs:

- [The windows of idle relays limited a busy pair](bug-busy-pair-limited-by-idle-relays.md)
- [A slewing clock was taken for a queue](bug-clock-slew-as-queue.md)
- [Competing traffic on a slow link gives neither progress nor an error](bug-competing-traffic-on-slow-link.md)
- [Behind a forwarded port, a long link never came up](bug-forwarded-port-round-trip.md)
- [A gateway without its LAN kept its share of `max_rate`](bug-gateway-without-lan-keeps-share.md)
- [`check` exceeds `max_rate` beside drained relays](bug-padding-of-drained-relays.md)
- [Relays with separate peers exceeded `max_rate`](bug-separate-peers-exceed-max-rate.md)
- [A relay behind a slow gateway competed with its own queue](bug-slow-gateway-competes.md)
- [A slow gateway can cost more than its share](bug-slow-gateway-costs-more.md)
- [The startup overflowed the queue, and a drain then resent data](bug-startup-overflows-the-queue.md)
- [A test of control latency under loss passed only with its seeds](bug-lossy-control-test-depends-on-its-seeds.md)
- [A link that had recovered stayed slow](bug-slow-state-with-jitter.md)
- [Small messages beside fields exceeded `max_rate`](bug-small-messages-exceed-max-rate.md)
- [A node that loses large packets delays healthy nodes](bug-stalled-node-takes-the-grants.md)
- [The default transport stayed on QUIC behind a firewall that limits UDP](bug-auto-stays-on-throttled-udp.md)
- [Under QUIC, a busy relay exceeded `relay_memory`](bug-quic-exceeds-relay-memory.md)

## The cost of bulk data

Decisions:

- [The parts of the rank engine](rank-engine-parts.md)
- [The bytes in a rank](rank-bytes.md)
- [What a payload costs its sender and its receiver](payload-cost.md)
- [Where the MPI exchange spends its processor time](mpi-exchange-profile.md)
- [The CPU cost of forwarding](relay-cpu.md)
- [A relay's processor time for each byte](forwarding-cost.md)
- [Long frames, and what limits 100 Gbps on one machine](long-frames.md)
- [The cost of each byte on AMD processors, and the state of each target](cost-of-each-byte.md)
- [What a relay spends on each heartbeat](relay-fixed-costs.md)
- [Shared memory between a rank and its forwarder](forwarder-arena.md)
- [Where the time goes](where-the-time-goes.md)
- [The aims for speed on one machine](speed-aims.md)

Bugs:

- [A refused `splice` closed bulk connections](bug-refused-splice.md)

## Small messages, the control lane and resends

Decisions:

- [The processor cost of a small message](small-message-cost.md)
- [A queue for bursts of posts](post-queue.md)
- [Posting on busy cores](posting-on-busy-cores.md)
- [Control messages that wait for processors](processor-waits.md)
- [Short messages overtake a backlog](overtaking.md)
- [Bursts on the control lane](control-lane-bursts.md)
- [The tail of control latency](control-latency.md)
- [A million short messages through eight relays](short-frames.md)
- [The resend timer](resend-timer.md)

Bugs:

- [A control message above 128 bytes, or in a burst, waited for a whole exchange](bug-control-message-behind-fields.md)
- [Control messages of up to 8 KiB leave the queues of bulk data](control-queues.md)
- [A stream of inline payloads exceeded its pair's control window](bug-inline-backlog.md)
- [A stream of inline payloads keeps overflowing a link that has slowed](bug-inline-stream-on-a-slowed-link.md)
- [A relay stayed at a low rate when all its ranks answered grants late](bug-low-rate-with-late-ranks.md)
- [A wildcard receive stopped site-local traffic for a whole outage](bug-wildcard-waits-for-overtaken-messages.md)
- [A wildcard receive waited through an outage for a remote payload](bug-wildcard-waits-for-payload.md)
- [A wildcard receive waited for room behind a cut-off site or a stream](bug-wildcard-waits-for-room.md)
- [A wildcard loop over two tags never took a long message beside a stream](bug-wildcard-starves-over-two-tags.md)
- [A control message waited for a field that a wildcard receive selects](bug-control-waits-behind-wildcard.md)
- [A double-buffered wildcard server stops its site-local traffic for an outage (open)](bug-early-match-stops-local-traffic.md)
- [A blocking wildcard probe of a control message waits for a field (open)](bug-probe-waits-behind-wildcard.md)
- [A cut-off site keeps another site's message behind the envelope limit (open)](bug-held-message-stops-demands.md)
- [A repeated demand let any number of envelopes pass the limit](bug-repeated-demand-passes-limit.md)
- [`MPI_Mrecv` completed before an earlier receive of its channel](bug-matched-receive-order.md)
- [A failed scope waited for a whole outage](bug-scope-waits-for-matched-receive.md)
- [A blocking probe slept forever after a matched message had used the last credit](bug-probe-sleeps-at-last-credit.md)
- [Small messages between many pairs flooded links and relays](bug-control-lane-flood.md)
- [A flood of small messages on a slow link had needless resends](bug-flood-resends.md)
- [Small messages toward a slow LAN end a healthy job](bug-flood-toward-slow-lan.md)
- [Small messages waited for minutes after the link had healed](bug-late-resend.md)
- [A large message starved behind small ones](bug-starved-large-message.md)
- [The control window delayed pairs on an idle link](bug-window-delays-running-pairs.md)

## Outages, stalls and failure detection

Decisions:

- [Evidence for failure verdicts](failure-evidence.md)
- [Liveness probes](liveness-probes.md)
- [The gap between two outages](outage-gaps.md)
- [Overlapping outages, and stale reports](overlapping-outages.md)
- [Failure detection in a rank](rank-failure-detection.md)
- [Small segments on a path that drops large packets](small-segments.md)
- [Behind a forwarder, a black hole and a following cut added up](bug-black-hole-before-a-cut.md)
- [Two endpoint tests under CPU starvation](starved-processes.md)

Bugs:

- [Carrier losses at the interval of ARP requests add up](bug-carrier-loss-in-phase-with-arp.md)
- [Pairs on a congested link were declared unreachable](bug-congested-pairs-unreachable.md)
- [On a slow link, a cut between two relay subsets ended a job that had a route](bug-cut-between-relay-subsets-on-a-slow-link.md)
- [Two hosts that shared no relay declared each other silent](bug-hosts-share-no-relay.md)
- [Listing the interfaces could stop a rank's heartbeats](bug-interface-list-stops-heartbeats.md)
- [Lasting corruption gives a late error with a long timeout](bug-late-error-of-lasting-corruption.md)
- [The stall of one pair beside progress can be reported late](bug-late-stall-beside-progress.md)
- [A link that was heard during an outage of the LAN ended that outage](bug-link-heard-within-lan-outage.md)
- [Links that shared a slow gateway displaced each other's probes](bug-links-displace-probes.md)
- [The long copy of a send stopped its rank's heartbeats](bug-long-copy-of-a-send-stops-heartbeats.md)
- [Many matches at once ended a healthy job on a slow link](bug-long-notice-frames-on-slow-link.md)
- [A LAN that drops large packets delays the errors of many pairs](bug-long-status-in-lan-stall.md)
- [Repeated outages end a pair that waits in turn for a slow link](bug-outages-beside-turns.md)
- [Three more overlaps restarted the timeout](bug-overlaps-timed-apart.md)
- [A cut between two relay subsets ended a job that had a route](bug-partial-cut-between-relay-subsets.md)
- [A receiver kept two relays that passed it no payload](bug-receiver-keeps-faulty-relays.md)
- [A node with two uplinks was cut off when one lost its carrier](bug-redundant-uplink.md)
- [The retried copy of a blocking send stopped its rank's heartbeats](bug-retried-copy-stops-heartbeats.md)
- [A gateway that regains its LAN restarts the timeout at a later cut](bug-returning-gateway-restarts-the-timeout.md)
- [An unrelated timeout counts as the start of a stall](bug-stall-timed-from-an-earlier-timeout.md)
- [A payload stall just below twice the timeout ended a job](bug-stall-timed-from-the-last-probe.md)
- [Separate payload stalls added up](bug-stalls-add-up.md)
- [A suspended gateway renewed a dead rank](bug-suspended-gateway-renews-dead-rank.md)
- [Valgrind reported a comparison in the failure detector](bug-valgrind-reports-none.md)
- [A rank's own loss of its relays became a false verdict](bug-verdicts-after-own-outage.md)
- [Ranks that waited in turn for a slow link were declared unreachable](bug-waiting-for-a-turn.md)
- [Four ways in which a usable link ended a job](bug-false-link-failures.md)
- [A link that slowed and kept its buffer was declared cut](bug-long-queue-taken-for-a-cut.md)
- [The evidence of a long queue can be lost or false (open)](bug-queue-evidence-lost-or-false.md)
- [A one-way cut beside a slowed direction gives a late error (open)](bug-one-way-cut-beside-a-slowed-direction.md)
- [Short cuts beside paused relays added up to a payload stall](bug-paused-relay-takes-full-size-probes.md)
- [A payload stall beside many named runs counted as a cut](bug-long-probes-in-a-payload-stall.md)
- [Pairs did not find the only gateways that passed payload](bug-search-among-stalled-gateways.md)
- [A rank suspended its only route to the other site](bug-suspension-of-the-only-route.md)
- [A rank suspends its only working route beside a stalled gateway (open)](bug-suspension-beside-a-stalled-gateway.md)
- [Tests of the segment size displaced the probes between two outages](bug-segment-tests-displace-probes.md)
- [Rounded heard times could bring an error forward](bug-rounded-times-bring-an-error-forward.md)
- [Payload stalls added up for a rank that was cut off during their gap](bug-stalls-add-up-across-a-missed-gap.md)

## Buffer budgets

Decisions:

- [Sharing `receive_buffer` between paths and peers](receive-budget-sharing.md)
- [A relay's memory with starved ranks](relay-memory.md)
- [Control messages behind unreceived fields](unreceived-messages.md)

Bugs:

- [A blocking send that found `send_buffer` occupied was never copied](bug-blocking-send-not-copied-later.md)
- [Blocking sends that fit the budgets waited for their receives](bug-blocking-sends-within-the-budgets.md)
- [`MPI_Buffer_iflush` completes while the attached buffer is charged](bug-buffer-flush-ignores-copies.md)
- [Cached fields of another site left no room for a short site-local message](bug-cache-blocks-local-messages.md)
- [A deferred payload that fitted waited behind an older one that did not](bug-deferred-payload-behind-a-longer-one.md)
- [A receiver that computed was declared unreachable](bug-deferred-stream.md)
- [Messages stopped if the job files differed in `receive_buffer`](bug-differing-receive-buffers.md)
- [Unmatched envelopes exceeded their limit](bug-envelope-limit-across-peers.md)
- [A freed buffered send read its buffer after a detach](bug-freed-buffered-send.md)
- [A freed buffered send is copied beyond its bound](bug-freed-buffered-send-exceeds-its-bound.md)
- [A freed standard send is copied beyond `send_buffer`](bug-freed-standard-send-exceeds-its-bound.md)
- [The frames of stalled ranks are outside a relay's budget](bug-grants-of-stalled-ranks.md)
- [Idle peers kept the envelope limit](bug-idle-envelope-credit.md)
- [A later deferred payload takes the room of an older one](bug-later-payload-takes-the-room.md)
- [Site-local buffered sends took quadratic time](bug-local-buffered-sends-take-quadratic-time.md)
- [150,000 posted receives deadlocked at the envelope limit](bug-many-posted-receives.md)
- [Short site-local sends need a rendezvous beside unreceived fields](bug-no-push-credit-beside-fields.md)
- [Each path had its own `receive_buffer`, and a local message could use only 2/3 of it](bug-one-receive-buffer.md)
- [Copies for another site make a site-local send wait during an outage](bug-outage-fills-send-buffer.md)
- [Each cancellation of a long send kept an envelope at its receiver](bug-cancellation-leaks-an-envelope.md)
- [A scan kept one operand for each round](bug-scan-keeps-an-operand-for-each-round.md)
- [Probes and posted receives behind the envelope limit were slow](bug-slow-probes-at-envelope-limit.md)
- [A probe or a cancellation missed a message that a native one had overtaken](bug-native-message-overtakes.md)
- [A probe of another thread made `MPI_Iprobe` miss an overtaken message](bug-thread-clears-native-record.md)
- [A relay exceeded a small `relay_memory`](bug-small-relay-memory.md)
- [Many bulk threads exceeded a small `relay_memory`](bug-threads-exceed-relay-memory.md)
- [A relay exceeded the least `relay_memory`](bug-four-threads-exceed-the-least-relay-memory.md)
- [`farlink run` waited for relays that had refused their `relay_memory`](bug-run-waits-for-refused-relays.md)
- [A receive into a write-protected buffer killed the rank](bug-tracked-receive-buffer.md)
- [Unmatched payload took twice its charge](bug-unmatched-payload-memory.md)
- [150,000 unreceived sends within a site deadlocked](bug-unreceived-local-sends.md)

## The local path

Decisions:

- [The local path](local-path.md)
- [A failure detector with bounded work](bounded-failure-detector.md)
- [One slow host stalled a large job for good](bug-collapse-of-a-slow-host.md)
- [A slow host received its payload several times](bug-resends-to-a-slow-host.md)
- [Early failures whose fix needs more dials](early-failures-that-need-more-dials.md)
- [A dial without a free descriptor excluded a healthy peer](bug-dial-without-a-descriptor.md)
- [The root of a gather kept 1 MiB for each peer](bug-buffers-of-idle-streams.md)
- [Ranks that had returned were excluded with lost ones](bug-returned-ranks-in-a-silent-range.md)
- [Idle pairs sent keepalives for the rest of the run](bug-keepalives-of-idle-pairs.md)
- [The native channel](native-channel.md)

Bugs:

- [A rank that started while its host had no address was reported as exited](bug-address-absent-at-start.md)
- [A saturated LAN still gave false verdicts, and congestion postponed true ones without bound](bug-congestion-without-backlog.md)
- [A backlog of requested site-local sends made their sender unreachable](bug-copy-timer-searches-requested-sends.md)
- [A host that is cut off just after its welcome gets late site-local errors](bug-cut-just-after-the-welcome.md)
- [The local path's simulation showed an unreported loss](bug-exclusion-taken-for-exit.md)
- [A failed `mmap` was taken for the exit of a peer](bug-failed-mapping-taken-for-exit.md)
- [A failed `epoll_ctl` was taken for the exit of a peer](bug-failed-registration-taken-for-exit.md)
- [Two ranks of a host that stalled in turn added up their stalls](bug-stalls-in-a-handshake-add-up.md)
- [A firewall's TCP resets looked like a rank's exit](bug-firewall-resets.md)
- [A late site-local receive unpacked its whole message under the lock](bug-late-local-receive-unpacks-under-the-lock.md)
- [Two cuts with a gap of 0.6 s added up on the local path](bug-local-cuts-add-up.md)
- [A payload stall and an adjacent cut added up on the local path](bug-local-stall-and-cut.md)
- [A long site-local message starved behind shorter ones](bug-local-starvation.md)
- [A long `receive_vector` made its own rank unreachable](bug-long-receive-vector.md)
- [The loss of all nine observers restarts a silent rank's timeout](bug-loss-of-all-observers.md)
- [After a network failed within a handshake, a rank dialed only that one](bug-network-fails-within-handshake.md)
- [After a short LAN cut, probes overload a site whose ranks share processors](bug-probe-overload.md)
- [After a revoke, a firewall's resets looked like an exit](bug-resets-after-a-revoke.md)
- [A host that returned from a cut excluded a healthy rank](bug-returning-host-excludes-others.md)
- [An exchange that saturated a LAN ended a healthy job](bug-saturated-lan-unreachable.md)
- [Under MPICH 5 and MVAPICH, a site of several hosts leaked its payload and never left `MPI_Finalize`](bug-native-channel-wildcard-receives.md)
- [Under libfabric, a receive lasted as long as its sender computed](bug-first-native-send-blocks.md)
- [The native library could write a buffer whose receive had returned an error](bug-direct-transfer-after-failure.md)
- [`MPI_Recv` succeeded with a half-written buffer when its sender died](bug-direct-receive-from-a-dead-sender.md)
- [Under MPICH 5 with libfabric, a burst of packets blocked the program's native barrier](bug-packets-block-native-messages.md)
- [A fault that stopped only the native library hung the job](bug-native-library-stalls.md)
- [A direct transfer behind a long native message ended a healthy job](bug-direct-transfer-behind-native-message.md)
- [A lost direct transfer had no timeout beside a native wait or rare polls](bug-direct-transfer-without-timeout.md)
- [The backoff of resends delays a failover](bug-resend-backoff-delays-a-failover.md)
- [A call of the channel never returned after a reset](bug-channel-call-never-returns.md)
- [A pending direct receive hid a deadlock](bug-direct-receive-hides-a-deadlock.md)
- [`deadlock_timeout` failed two correct programs](bug-false-deadlock-in-callbacks-and-alarms.md)
- [Under `MPI_THREAD_MULTIPLE`, a wildcard waited forever after all other ranks had finalized](bug-threaded-wildcard-after-finalize.md)
- [The failure of one of two networks between nodes ended the job](bug-second-network-not-dialed.md)
- [Messages over shared memory do not end a rank's silence](bug-shared-memory-input-ends-no-silence.md)
- [A slow or lossy LAN gave a false verdict while payload flowed](bug-slow-lan-unreachable.md)
- [A host that lost large packets excluded healthy ranks](bug-stalled-host-excludes-others.md)
- [Ranks redialed only the network that lost their large packets](bug-stalled-network-redialed.md)

## Compression

Decisions:

- [The compression codec](compression-codec.md)
- [Compression in the engine](compression-engine.md)

Bugs:

- [Released compression history stayed resident](bug-resident-history.md)

## Joins, submissions and labels

Decisions:

- [Attachment, join and status at 122,880 ranks](attachment.md)
- [Reporting a start that never became a run](failed-starts.md)
- [Which submissions form a run](run-labels.md)
- [Diagnosing a job that does not start](startup-diagnosis.md)
- [Restarting all sites together](campaigns.md)
- [Several runs on one set of relays](named-runs.md)
- [Ranks that write a checkpoint after their attempt](late-writers.md)
- [Which checkpoints an attempt may give up](checkpoint-rules.md)
- [`launch` reported `finished` without a join, or after a signal](bug-finished-without-evidence.md)
- [A late writer was trusted if another site wrote checkpoints more often](bug-late-writer-beside-a-shorter-interval.md)
- [A skipped discard mixed files, or prevented all progress](bug-skipped-discard.md)
- [The sites of two campaigns were coupled](bug-crossed-campaigns.md)
- [A late writer without a visible lock coupled two attempts](bug-late-writer-without-a-visible-lock.md)
- [The partial files of two attempts formed one checkpoint](bug-partial-files-without-a-discard.md)
- [A late writer coupled two attempts after a rollback](bug-late-writer-after-a-rollback.md)
- [The skipped range grows with each failure](bug-skipped-range-grows.md)
- [Files that the scripts saw late coupled two attempts](bug-files-that-are-seen-late.md)
- [A failed listing ended the wait for late files](bug-failed-listing-ends-the-wait.md)
- [An upgrade forgot a late writer, and a restart coupled two attempts](bug-upgrade-forgets-a-late-writer.md)
- [A rank that had lost its lock in an earlier silence counted as ended](bug-lock-lost-in-an-earlier-silence.md)
- [A run that the relays had forgotten counted as no join](bug-forgotten-run-counts-as-no-join.md)
- [A late writer's checkpoint counted as supplied](bug-late-write-counts-as-supplied.md)
- [A short outage after the join ended the campaign](bug-attempts-without-backoff.md)
- [`launch` killed the checkpoint of a model that handles errors](bug-launch-kills-a-checkpoint.md)
- [The loss of a batch host ended the example's chain](bug-lost-batch-host-ends-the-chain.md)
- [After a rollback, `launch` did not test the lock of a late writer](bug-rollback-skips-a-lock.md)
- [An attempt's own start checkpoint became unusable](bug-start-checkpoint-becomes-unusable.md)
- [`launch` killed the checkpoint of a site that heard all others](bug-launch-kills-a-checkpoint-beside-a-cut.md)
- [A job that was requeued before its first attempt exited with 0](bug-requeue-before-the-first-attempt.md)
- [A job that was requeued during its first discard idled](bug-requeue-during-the-first-discard.md)
- [The example's model ran before anything watched its batch host](bug-batch-host-dies-before-its-watcher.md)
- [A cancelled or finished job submitted a successor](bug-ended-job-submits-a-successor.md)
- [A preemption with a short grace time ended the chain](bug-short-grace-time-ends-the-chain.md)
- [The example's chain ended if Slurm gave up a running batch host](bug-live-batch-host-is-given-up.md)
- [A cut between the finish and the deadline leaves one site with status 75](bug-cut-between-finish-and-deadline.md)
- [The example gave up healthy nodes after a restart of Slurm's controller](bug-refused-step-counts-as-a-dead-node.md)
- [The first launch after an upgrade discarded a supplied checkpoint](bug-upgrade-discards-a-supplied-checkpoint.md)
- [`status` showed a success after launches that had stopped with status 6](bug-status-after-a-launch-without-a-checkpoint.md)
- [`status` showed a success after launches that had failed without ranks](bug-status-after-a-launch-without-ranks.md)
- [A launch that returned from a hang discarded checkpoints, overwrote the record and ended its successor](bug-superseded-launch.md)
- [An outage of Slurm's controller ended the chain](bug-successor-without-a-controller.md)
- [The watcher of a requeued job cancelled its next run](bug-watcher-outlives-a-requeue.md)
- [A cancelled campaign submitted its successors](bug-cancellation-taken-for-a-deadline.md)
- [A preemption ends the chain if the model checkpoints on SIGTERM (open)](bug-preempted-model-handles-sigterm.md)
- [`drain` refused every relay beside a waiting launch, before the other site had relays](bug-drain-without-remote-relays.md)
- [`check --wait-for` succeeded for a launch that had finished](bug-check-believes-a-resumed-relay.md)
- [The timeout of a stray launch failed another job's waiting ranks](bug-launch-timeout-fails-another-job.md)
- [`check` and `drain` did not see a waiting launch](bug-waiting-launch-is-invisible.md)
- [No test of the routes includes the host of a launch](bug-routes-of-a-launch-are-not-tested.md)
- [An interrupted discard stopped the next launch](bug-interrupted-discard-stops-a-launch.md)
- [A refused launch stopped a running campaign](bug-refused-launch-stops-a-campaign.md)
- [A short listing, or a supplied checkpoint, led to a discard](bug-short-listing-discards.md)
- [The next launch deleted the final checkpoint after a silent rank](bug-discard-after-a-silent-rank.md)
- [Chains of jobs ran without progress](bug-chain-without-progress.md)
- [Allocations idled when an attempt failed before its join](bug-allocation-idles-before-the-join.md)
- [Ranks behind `timeout` outlived their launch](bug-ranks-outlive-launch.md)
- [The example's chain broke on ordinary events of Slurm](bug-campaign-example-under-slurm.md)
- [A rank's death ended the campaign as an abort](bug-death-taken-for-abort.md)
- [`launch` missed a failed run, a late leftover, and a lost site](bug-launch-misses-an-earlier-run.md)

Bugs:

- [`status` said "not started" for a run that was cancelled just after its commit](bug-cancelled-run-not-started.md)
- [One MPICH launch counted as two if only some ranks ran in a container](bug-container-hides-launch-id.md)
- [A duplicate submission ended a job that was briefly paused](bug-duplicate-takes-rank-numbers.md)
- [Duplicates joined through restarted relays, and ended a paused job](bug-duplicates-join-through-restarted-relays.md)
- [The verdicts of ended runs loaded idle relays](bug-ended-runs-load-relays.md)
- [Ranks of a failed run ended the waiting resubmission](bug-failed-run-evicts-resubmission.md)
- [`status` says `FAILED` for a paused job after a relay's restart](bug-failed-start-at-a-restarted-relay.md)
- [`status` said `FAILED` for a paused job after a duplicate's failed start](bug-failed-start-beside-a-paused-run.md)
- [`status` said `FAILED` for a running job beside a mistyped `exec`](bug-failed-start-beside-a-run.md)
- [`status` lost a failed start beside the survivors of a failed run](bug-failed-start-beside-survivors.md)
- [A job that has died silently hides the next failed start](bug-failed-start-hidden-by-a-silent-run.md)
- [A paused first rank failed a site that started after a failed start](bug-paused-leader-fails-a-later-site.md)
- [A submission with a dead rank replaced a healthy one](bug-incomplete-submission-replaces-healthy.md)
- [A first join was said to wait for an earlier run](bug-join-blames-an-earlier-run.md)
- [A job that was killed during a pause blocked the next run](bug-killed-run-blocks-next.md)
- [One run took ranks from two submissions of a site](bug-mixed-submissions.md)
- [A rank of the next run was refused by the previous run's first rank](bug-next-run-excluded.md)
- [A start with another job file left the success of the previous run](bug-refused-start-shows-success.md)
- [A rank that rejected its own settings left the success of the previous run](bug-rejected-settings-show-success.md)
- [A relay refused the members of the next run](bug-relay-reserves-finished-run.md)
- [A resubmission with a late rank ended together with the first submission](bug-resubmission-with-start-skew.md)
- [The failed start of a script's second program was not reported](bug-second-program-of-a-script.md)
- [Two jobs on one node used one forwarder](bug-shared-forwarder.md)
- [Two simultaneous submissions both failed](bug-simultaneous-submissions-both-fail.md)
- [A start that `exec` itself ended showed `HEALTHY`](bug-start-ended-by-exec.md)

## `exec`, signals and exit statuses

Decisions:

- [Shipping the MPI library inside the executable](exec-packaging.md)
- [A launch fails unless its ranks have finalized](launch-outcome.md)
- [Delivering each signal to a rank once](signal-delivery.md)

Bugs:

- [An abort request during the native finalize crashed Intel MPI's launcher](bug-abort-request-during-native-finalize.md)
- [`exec` told a Rust program that it had entered `MPI_Init`](bug-advice-for-rust-ranks.md)
- [A blocked standard error hid an exit, and kept an MPI site from ending](bug-blocked-standard-error.md)
- [The first launch on a node wrote the library once for each rank](bug-concurrent-extraction.md)
- [Under Hydra, a crash before `MPI_Init` hung the site](bug-crash-before-initialization-hangs-hydra.md)
- [`exec` ended a checkpoint after `failure_timeout`](bug-exec-ends-a-checkpoint-early.md)
- [`exec` gave a wrong cause under `mpiexec -pmi-port`](bug-exec-under-pmi-port.md)
- [`_exit` after a late `MPI_Session_finalize` ended a healthy site](bug-exit-after-late-session.md)
- [A rank whose collective failed after `MPI_Abort` still exited with its own status](bug-exit-before-the-verdict-of-an-abort.md)
- [A crash behind a script that goes on is reported late](bug-exit-behind-running-script.md)
- [A rank that died as the join committed was only a silence](bug-exit-during-commit.md)
- [`exec` did not report an exit in a rank's second session](bug-exit-in-second-session.md)
- [`exec` did not report an exit at the address that its rank used](bug-exit-report-misses-address.md)
- [After `MPI_Abort`, a site that ignores errors exited with 0](bug-exit-status-after-abort.md)
- [Several exits during the join's commit took `failure_timeout` within their site](bug-exits-during-commit.md)
- [The join of a rank that was cut off succeeded after `failure_timeout`](bug-late-success-of-a-join.md)
- [`exit` after an abort lost buffered output while a thread read a stream](bug-flush-after-abort-waits-for-a-reader.md)
- [Another user could replace the preloaded library](bug-foreign-library-directory.md)
- [An unmapped owner counted as root](bug-unmapped-owner.md)
- [A forked child hid the death of its rank](bug-forked-child-hides-exit.md)
- [A forked child kept its rank's connections to relays](bug-forked-child-keeps-relay-connections.md)
- [A signal handler inside a cross-site send silenced its rank](bug-handler-inside-send.md)
- [Under Hydra, the ranks beside a crashed one were only silent](bug-hydra-kills-the-site.md)
- [Under Hydra, another site lost the code of `MPI_Abort`](bug-hydra-replaces-abort-code.md)
- [MPICH's `mpiexec` exited with 0 after a signal](bug-hydra-status-after-a-signal.md)
- [A redirection, or a kill of `exec`, still lost the status after a signal](bug-hydra-status-behind-a-redirection.md)
- [After a signal, Hydra's kill could lose an exit report](bug-kill-during-the-exit-report.md)
- [A name server outage hid an exit](bug-lost-exit-report.md)
- [A rank behind a script outlived its `exec`](bug-rank-outlives-exec.md)
- [SIGTERM for `exec` left a rank behind a script alive](bug-rank-outlives-terminated-script.md)
- [A `TMPDIR` with a read-only access control list was refused](bug-read-only-acl-refused.md)
- [Open MPI's `mpirun --enable-recovery` exits with 0 after a failed run](bug-recovery-hides-the-status.md)
- [A program without the preload and the guard runs within its site](bug-run-without-the-guard.md)
- [`status` discarded the failure of one rank's script](bug-script-failure-discarded.md)
- [Postponed real-time signals run out of order](bug-real-time-signals-out-of-order.md)
- [A backlog of real-time signals stalled a rank](bug-signal-backlog.md)
- [A failed site kept its nodes for `checkpoint_timeout` after a restart of its relays](bug-wait-after-a-relay-restart.md)
- [A signal by name was lost just after the start of `exec`](bug-signal-by-name-at-start.md)
- [A signal for the session missed a rank under `setsid`](bug-signal-for-session.md)
- [A signal handler ran on a thread of the native library](bug-signal-on-native-thread.md)
- [A rank in its own process group got a signal twice](bug-signal-twice-in-own-group.md)
- [A rank did not inherit an ignored SIGPIPE](bug-sigpipe-not-inherited.md)
- [Ctrl-Z and `fg` left the rank stopped](bug-suspension-stops-rank-again.md)
- [`MPI_Wait` for a finalized rank hung if the program blocked a signal](bug-wait-with-blocked-signal.md)

## Finalize

Decisions:

- [Ranks prepare before they settle](finalize-preparation.md)
- [A long message that nobody receives fails the run](lost-messages.md)

Bugs:

- [A death inside the native finalize failed no survivor](bug-death-in-native-finalize.md)
- [A Rust finalize succeeded across a cut that had begun earlier](bug-finalize-across-an-earlier-cut.md)
- [Finalize succeeded after a cut inside a site](bug-finalize-after-local-cut.md)
- [Finalize failed at one site and succeeded at the others](bug-finalize-at-one-site.md)
- [A receive from a finalizing rank of another site hung at the envelope limit](bug-finalize-at-the-envelope-limit.md)
- [A paused site's finalize succeeded before it could know the verdict](bug-finalize-before-a-missing-verdict.md)
- [`MPI_Finalize` ended the process instead of returning an error](bug-finalize-error-ends-process.md)
- [Sends were lost when MPICH's finalize returned early](bug-incomplete-native-finalize.md)
- [Finalize was late with many relays on a slow link](bug-late-finalize-on-slow-link.md)
- [A one-way cut just before the last call of finalize splits the outcome](bug-one-way-cut-before-the-last-finalize.md)
- [A rank that stopped in `MPI_Finalize` hung its site](bug-pause-in-finalize.md)
- [A rank that was paused in finalize succeeded alone](bug-paused-rank-finalizes-alone.md)
- [A rank that paused in `MPI_Finalize` outlived its site under MPICH](bug-paused-rank-outlives-site.md)
- [A paused, settled rank lets its site finalize alone](bug-paused-settled-rank-splits-finalize.md)
- [Failed sends went unreported](bug-send-limit.md)

## MPI calls after a failure

Decisions:

- [One deadline after a failure, and the tracking of calls](checkpoint-timeout.md)
- [Telling a native transfer from a deadlock](native-transfer-time.md)
- [Postponing signal handlers](postponed-signals.md)

Bugs:

- [The deadlock detector ended a site during its checkpoint](bug-checkpoint-taken-for-deadlock.md)
- [After a verdict, `MPI_Finalize` waited for a rank in a site-local collective](bug-deadlock-after-verdict.md)
- [One `MPI_Ireduce` disabled the deadlock detector](bug-deadlock-hidden-by-reduce.md)
- [One call of a second thread hid a deadlock after a verdict](bug-deadlock-hidden-by-thread.md)
- [`MPI_Comm_disconnect` hung on a freed site-local request after a verdict](bug-disconnect-after-a-verdict.md)
- [`MPI_Comm_disconnect` of the result of a failed `MPI_Comm_idup` crashed](bug-disconnect-of-a-failed-duplicate.md)
- [After an unrelated verdict, a shift with `MPI_Sendrecv` has no flow control](bug-exchange-loses-flow-control.md)
- [An exchange whose send a verdict fails could return `MPI_SUCCESS`](bug-exchange-succeeds-at-a-verdict.md)
- [`MPI_Sendrecv` waited for its send after a verdict](bug-exchange-waits-after-verdict.md)
- [A failed `MPI_Comm_disconnect` left freed requests active](bug-failed-disconnect-leaves-requests.md)
- [A failed `MPI_Waitall` left stale requests under Open MPI's Fortran bindings](bug-failed-waitall-in-fortran.md)
- [Freeing a communicator of a failed `MPI_Comm_idup` crashed](bug-free-after-a-failed-duplication.md)
- [`MPI_Comm_create_group` hung after a verdict](bug-group-creation-after-verdict.md)
- [`MPI_Intercomm_create` hung after a verdict](bug-intercommunicator-after-verdict.md)
- [A site hung if the local leader omitted `MPI_Intercomm_create`](bug-leader-omits-intercommunicator.md)
- [The deadlock detector ended long calls, and missed hangs](bug-long-call-taken-for-deadlock.md)
- [Mismatched site-local collectives hid a deadlock](bug-mismatched-collectives-hide-a-deadlock.md)
- [Collectives of two threads were taken for a deadlock](bug-threaded-collectives-taken-for-a-mismatch.md)
- [An `MPI_Comm_idup` that a member omits after a verdict blocks site-local constructors](bug-omitted-duplication-blocks-constructors.md)
- [A checkpoint in a one-shot signal handler was taken for a deadlock](bug-one-shot-handler-taken-for-deadlock.md)
- [A plain send still waits after a verdict](bug-sends-wait-after-verdict.md)
- [Several failed `MPI_Comm_idup` calls block site-local constructors](bug-several-failed-duplications.md)
- [A wait for a healthy third site was taken for a deadlock](bug-third-site-taken-for-deadlock.md)
- [A long cross-site transfer was taken for a deadlock](bug-transfer-taken-for-deadlock.md)
- [An unrelated `MPI_Comm_free` runs the delete callbacks of a deferred parent](bug-unrelated-free-runs-a-delete-callback.md)
- [A site that only polled after a failure kept its nodes](bug-waiting-site-has-no-limit.md)
- [A rank that worked between polls was killed `failure_timeout` after another had finalized](bug-polling-rank-taken-for-passive.md)
- [A rank that wrote a file between its polls counted as waiting](bug-file-writes-taken-for-polling.md)
- [A rank that polled for one-sided requests counted as waiting](bug-one-sided-requests-taken-for-polling.md)
- [Some native waits held a failed site without a limit](bug-untracked-waits-hold-a-site.md)

## Collectives and datatypes

Decisions:

- [Collectives as dataflow over packed copies](collectives.md)
- [Comparing datatype formats between sites](datatype-formats.md)
- [Constructors in one crossing](constructors.md)
- [Pacing and pooling the pieces of a collective](collective-pieces.md)
- [Long collectives: buffers in place, and many pieces](long-collectives.md)

Bugs:

- [Sites got different results from one allreduce](bug-allreduce-bits.md)
- [A broadcast with different lengths returned `Ok`](bug-broadcast-lengths.md)
- [Wrong values and lost sends that remain](unchecked-values.md)
- [A failed collective in place overwrote a part of its operand](bug-failed-collective-overwrites-its-operand.md)
- [Two collectives that were 2^20 calls apart exchanged their results](bug-collective-tags-wrap.md)
- [`MPI_Waitall` hung on a collective write beside one of Farlink's requests](bug-collective-write-in-waitall.md)
- [A grant could give an empty chunk of packed structs](bug-empty-chunk-of-packed-structs.md)
- [A struct with an empty member sent other elements than natively](bug-empty-member-stride.md)
- [The first reduction with a user operation hung beside `MPI_Comm_idup`](bug-first-user-operation-beside-idup.md)
- [Under Intel Fortran, `MPI_LOR` of `.false.` values was `.true.`](bug-intel-fortran-logical.md)
- [`MPI_Allgather` on a large intercommunicator panicked](bug-intercommunicator-allgather.md)
- [A large `Element` overflowed the stack of a library thread](bug-large-element.md)
- [A `LOGICAL` changed its bits within a site](bug-local-logical-converted.md)
- [A deeply nested datatype overflowed the stack](bug-nested-datatype.md)
- [`MPI_PROC_NULL` as a neighbor in a distributed graph aborted the job](bug-null-neighbor.md)
- [A reduction that one site's library rejected mixed with the next collective](bug-operation-rejected-at-one-site.md)
- [A user reduction on `MPI_BOTTOM` allocated the distance between its variables](bug-sparse-reduction-allocates-its-span.md)
- [A hand-written element arrived with a wrong value](bug-split-element.md)
- [A datatype was sent with the layout of a freed one](bug-stale-datatype.md)
- [`MPI_Cart_sub` without dimensions gave a null communicator under MPICH 5](bug-subgrid-without-dimensions.md)
- [Messages of a wide struct type ended a healthy job on a slow link](bug-uncharged-layouts.md)
- [A user operation overflowed the heap](bug-user-operation-extent.md)
- [A user operation ran on Farlink's thread](bug-user-operation-thread.md)

## Communicators, requests and wildcards

Decisions:

- [Waiting in the MPI layer](mpi-waiting.md)
- [Native libraries, their Fortran bindings and their tools](native-libraries.md)
- [Open MPI's private structures](open-mpi-private-structures.md)
- [Receives from `MPI_ANY_SOURCE`](wildcard-arbitration.md)

Bugs:

- [`MPI_Comm_idup` and the `_init` functions exchanged data with blocking calls](bug-agreement-in-another-order.md)
- [A wait failed although another thread was about to cancel it](bug-cancelled-wait.md)
- [A blocking constructor hung beside a pending `MPI_Comm_idup`](bug-constructor-beside-pending-idup.md)
- [Constructors in different orders deadlock under Open MPI](bug-constructors-in-different-orders.md)
- [A constructor failed at one site and succeeded at the other](bug-creation-fails-at-one-site.md)
- [A mixed request array dropped `MPI_ERR_TRUNCATE`](bug-dropped-native-truncation.md)
- [The error of a pending receive aborted the job after `MPI_Comm_free`](bug-error-of-freed-communicator.md)
- [A failing delete callback of `MPI_COMM_SELF` hung the job under Open MPI](bug-failing-self-callback.md)
- [A native error in `MPI_Comm_split` aborted the job](bug-fatal-error-in-split.md)
- [An MPI call from a callback crashed under MPICH](bug-forced-thread-level.md)
- [`MPI_Finalize` cancelled a receive whose request was freed](bug-freed-receive.md)
- [A freed receive into GPU memory kept its old value](bug-freed-staged-receive.md)
- [Each `MPI_Comm_group` of a spanning communicator creates an object](bug-group-query-creates-objects.md)
- [A group operation with a spawned member aborted the job](bug-group-with-spawned-member.md)
- [`MPI_Intercomm_create` consumed a message of the program](bug-intercommunicator-tag.md)
- [`MPI_Intercomm_create` hung if only one group had a spawned member](bug-intercommunicator-with-spawned-member.md)
- [A late delete callback saw one site](bug-late-delete-callback.md)
- [A listener thread's wildcard probe failed before the rank's own message](bug-listener-probe.md)
- [`MPI_Comm_free` ran no delete callback while a wildcard receive existed](bug-missing-delete-callback.md)
- [Completed requests exhausted the request objects of MPICH](bug-native-request-exhaustion.md)
- [Freeing an intercommunicator destroyed a communicator in use](bug-open-mpi-crashes-in-concurrent-constructors.md)
- [A panic in `pack_element` sent freed memory](bug-panic-in-send.md)
- [A blocking Rust probe hung after a short cut](bug-probe-after-a-cut.md)
- [`MPI_Waitall` took quadratic time in its native requests](bug-quadratic-waitall.md)
- [A repeated `MPI_Testall` aborted on a completed file request](bug-repeated-file-test.md)
- [A persistent receive wrote to the buffer of an earlier one](bug-reused-persistent-receive.md)
- [A delete callback of the world used a destroyed `MPI_COMM_SELF`](bug-self-destroyed-before-world-callback.md)
- [`MPI_Init` aborted after `MPI_Session_init`](bug-session-before-init.md)
- [Concurrent splits with one native tag hung](bug-shared-creation-tag.md)
- [A `RequestSet` failed a wildcard before one that had matched](bug-stalled-set-overtakes-own-message.md)
- [The errors of stalled wildcards in a `RequestSet` took quadratic time](bug-stalled-set-quadratic.md)
- [A truncated receive aborted the job despite `MPI_ERRORS_RETURN`](bug-truncation-handler.md)
- [A wildcard receive completed before an earlier one of its channel](bug-wildcard-completion-order.md)
- [A wildcard receive succeeded without writing its buffer](bug-wildcard-data-loss.md)
- [A blocking send to a wildcard receive never returned](bug-wildcard-deadlock.md)
- [A wildcard missed the rank's own message, and a wildcard probe never returned](bug-wildcard-own-message.md)
- [A Rust wildcard probe on a second thread never returned](bug-wildcard-rule-by-thread.md)
- [A delete callback of the world ran twice under Open MPI 4](bug-world-callback-runs-twice.md)
- [A delete callback of the world could not communicate under Open MPI 4](bug-world-delete-callback.md)

## Loading MPI, and private stubs

Decisions:

- [Private MPI stubs: hide the exports, and let the dynamic linker bind](hidden-exports.md)
- [Interposing on the site's own MPI](mpi-interposition.md)

Bugs:

- [Allocations under the lock of `dl_iterate_phdr` deadlocked with heap profilers](bug-allocation-under-the-loader-lock.md)
- [An MPI call in a module's constructor deadlocked](bug-call-in-module-constructor.md)
- [A constructor's `dlopen` of an MPI without `_init` escaped the refusal](bug-constructor-loads-library-without-init.md)
- [Under gprof, a constructor's function from `dlsym` computed within one site](bug-constructor-under-gprof.md)
- [The export of `dlclose` could crash or hang ordinary programs](bug-dlclose-export.md)
- [`dlclose` calls a preloaded tool's `dl_iterate_phdr` from within its `dlclose`](bug-dlclose-reenters-a-tool.md)
- [Without a redirection, a function from `dlsym` still computed within one site](bug-failed-redirection.md)
- [The first call of an MPI function waited for another thread's constructor](bug-first-call-waits-for-constructor.md)
- [A Fortran plugin with `RTLD_DEEPBIND` got its site's attributes](bug-fortran-plugin-with-deep-binding.md)
- [A function from `dlsym` computed within one site](bug-function-from-library-handle.md)
- [The check for lost stubs in each MPI call hung ordinary programs](bug-hangs-in-check-of-each-call.md)
- [`MPI_Initialized` ended a process that had not yet loaded MPI](bug-initialized-without-library.md)
- [A lazy call was bound to a private stub too early](bug-lazy-call-bound-to-stub.md)
- [The first lazy call of a private stub set `dlerror`, and waits for constructors](bug-lazy-call-uses-dlsym.md)
- [Lazy references beyond the limit reached the real MPI without an error](bug-lazy-references-beyond-the-limit.md)
- [The load hook crashed beside an I/O tracer, and on an object with a high link address](bug-load-hook-crashes.md)
- [The load hook took minutes for 200 libraries](bug-load-hook-with-many-libraries.md)
- [Farlink's threads waited for the dynamic linker's lock in a constructor](bug-loader-lock-in-constructor.md)
- [A private stub replaced a Fortran binding](bug-private-stub-replaces-fortran-binding.md)
- [A private stub of `MPI_Comm_rank` was taken for a profiling tool](bug-private-stub-taken-for-tool.md)
- [After failed loads, the hook missed a new MPI library](bug-redirection-after-failed-loads.md)
- [Reloads of one library exhaust the lazy references](bug-reloaded-library-exhausts-lazy-references.md)
- [A caller missed the stubs that only its parent links](bug-stubs-linked-by-parent.md)
- [A library without `_init` lost its private stubs silently](bug-stubs-without-init-function.md)
- [An unused MPI library was taken for the program's](bug-unused-second-library.md)

## Relay processes, sensors and addresses

Decisions:

- [Payload that relays do not decrypt](end-to-end-encryption.md)
- [Operational switches that are off by default](operational-defaults.md)
- [Sensor readings that cannot be true](sensor-plausibility.md)

Bugs:

- [A sensor program on a hung file system blocked the other sensors and the exit](bug-blocked-sensor-start.md)
- [Dead addresses of a relay's name prolonged an outage](bug-dead-addresses.md)
- [The old and the new relay of a replaced gateway evicted each other](bug-gateway-replacement.md)
- [A relay that inherited an ignored SIGCHLD could not read `command` sensors](bug-ignored-sigchld.md)
- [A rank had its two connections at two processes of one relay](bug-lanes-at-two-relay-processes.md)
- [A log at `ulimit -f` killed the relay](bug-log-at-file-size-limit.md)
- [A relay behind NAT did not listen on IPv4](bug-nat-beside-an-ipv6-address.md)
- [A relay's restart and exit depended on its statistics file](bug-relay-depends-on-statistics-file.md)
- [A gateway replacement never completed at a site that cannot dial](bug-replacement-without-dialing.md)
- [A gateway replacement without a drain ended a job](bug-replacement-without-drain.md)
- [Two gateway replacements left ranks at a relay that the other site did not use](bug-replaced-relay-keeps-its-ranks.md)
- [A supervised relay that crashed during a name server outage never returned](bug-restart-during-name-server-outage.md)
- [A supervised restart loaded the next run's files](bug-restart-with-changed-files.md)
- [A sensor script lost its exported Bash functions](bug-sensor-loses-exported-functions.md)
- [A sensor's command outlived a killed relay, and could keep its ports](bug-sensor-outlives-killed-relay.md)
- [A sensor's command outlived its relay](bug-sensor-outlives-relay.md)
- [A sensor with `=` in its path still lost exported Bash functions](bug-sensor-path-with-equals-sign.md)
- [Failed reads did not interrupt a sensor's three readings in a row](bug-failed-read-between-sensor-readings.md)
- [The supervisor failed under a blocked SIGCHLD, and in a directory named `~run`](bug-supervisor-inherits-settings.md)
- [The supervisor exited when it could not spawn the next relay](bug-supervisor-spawn-failure.md)
- [The memory limit of a co-mounted control group was missed](bug-co-mounted-control-group.md)
- [Unauthenticated QUIC handshakes took a relay to 940 MiB](bug-quic-handshake-flood.md)
- [An extreme reading started no drain](bug-extreme-reading-starts-no-drain.md)
- [A relay accepted a `relay_memory` that it could not keep](bug-relay-memory-below-the-process.md)
- [Whoever could write the job file could run commands as the relay's user](bug-writable-job-file-runs-commands.md)

## Operator commands, metrics and alerts

Decisions:

- [The route table](route-table.md)
- [Where the summary of a run comes from](run-summary.md)
- [Who waits for whom](waits.md)

Bugs:

- [`status` gave the previous run's success after a refused submission](bug-status-after-a-refused-submission.md)
- [The documented replacement of a gateway ended a named run](bug-status-ignores-named-runs.md)
- [`status` approved the replacement of a gateway without a test of its ranks](bug-status-healthy-without-a-test.md)
- [`status` said `HEALTHY` beside a stalled named run](bug-status-healthy-beside-a-stalled-named-run.md)
- [The replacement of a gateway can leave a waiting run without a relay](bug-replacement-strands-a-waiting-run.md)
- [`status --run` gave the previous success for members that were refused together](bug-status-after-several-refused-members.md)
- [A relay that had missed a whole run reported the refusal before it](bug-refusal-outlasts-a-missed-run.md)
- [`status` says `HEALTHY` beside a new relay that no rank has reached](bug-healthy-beside-an-unused-relay.md)
- [`check --offline` accepted a `relay_memory` that relays refuse](bug-offline-check-accepts-a-small-relay-memory.md)
- [Two runs proceeded under one name](bug-two-runs-under-one-name.md)
- [A duplicate with other rank counts failed the waiting submission](bug-duplicate-with-other-rank-counts.md)
- [`drain` and `check` approved a relay that could not carry the job's chunks](bug-route-test-uses-short-frames.md)
- [`drain` exceeded its `--timeout`](bug-drain-exceeds-its-timeout.md)
- [A gateway that corrupted payload was invisible](bug-corruption-is-invisible.md)
- [Two alerts missed named runs](bug-metrics-of-named-runs.md)
- [Late ranks made the relays send gigabits of statuses](bug-statuses-of-late-ranks.md)
- [Thousands of ranks were said not to have called `MPI_Init`](bug-late-reports-of-initialization.md)
- [`verify` passed samples and histories that lacked a part](bug-verify-accepts-incomplete-records.md)
- [`check` passed a gateway that lost all large outbound packets](bug-blocked-path-on-slow-link.md)
- [`check` hung on a sensor file that blocks](bug-check-hangs-on-sensor-file.md)
- [`check --program` takes another path of the system's interpreter for another interpreter](bug-check-misses-an-alias-of-the-interpreter.md)
- [`check --program` passes an executable that the loader refuses](bug-check-passes-an-unloadable-program.md)
- [`check` passed what `exec` could not start](bug-check-passes-what-exec-refuses.md)
- [`check --program` refused a program that finds MPI with `dlsym`](bug-check-refuses-dlsym.md)
- [`check` passes a drained gateway that loses large inbound packets](bug-check-skips-a-drained-relay.md)
- [Concurrent `check` runs on a slow link (not reproduced)](bug-concurrent-checks-on-a-slow-link.md)
- [The countdown of `status` ended early in a payload stall](bug-countdown-in-payload-stall.md)
- [`drain` accepted any relay of the other site as the end of a route](bug-drain-accepts-any-peer.md)
- [`drain` approved a stop while the relay's ranks reconnected](bug-drain-approves-during-release.md)
- [`drain` approved a stop although no payload could pass the sibling](bug-drain-approves-idle-route.md)
- [`drain` approved the stop of the only working relay](bug-drain-approves-only-route.md)
- [`drain` approved a stop without evidence of another route](bug-drain-approves-unproven-route.md)
- [A drain ended a job whose other relay had no streams](bug-drain-beside-sibling-without-streams.md)
- [`drain` took short frames as proof that large packets pass](bug-drain-counts-short-frames.md)
- [`drain` approves the stop of a paused rank's only relay](bug-drain-ignores-a-paused-rank.md)
- [`drain` accepted a route that reached only some ranks of the other site](bug-drain-ignores-ranks-of-peers.md)
- [`drain` ignored a blocked path that `status` named](bug-drain-ignores-reports-of-hidden-peers.md)
- [`drain` approves the stop of another node's only route for payload](bug-drain-misses-another-node.md)
- [`drain` takes the ranks of relays that do not answer for paused](bug-drain-refuses-beside-a-hidden-subset.md)
- [`drain` refuses a safe stop if a required path gets no padding](bug-drain-refuses-untested-paths.md)
- [With relay subsets, a drain can cause resends](bug-drain-resends-with-relay-subsets.md)
- [`drain` tested only the outbound direction where it could not ask the other site](bug-drain-tests-one-direction.md)
- [`drain` trusted a rank's attachment that had just failed](bug-drain-trusts-stale-attachment.md)
- [Drained relays exceeded `max_rate`](bug-drained-relays-exceed-max-rate.md)
- [A successful run was shown as failed](bug-false-exit-verdict.md)
- [Commands failed while the first of two name servers was down](bug-first-name-server-down.md)
- [`init` shifted the ports of an equal LAN host name](bug-init-shifts-port-of-equal-names.md)
- [`init` shifted the port of an equal private address](bug-init-shifts-private-port.md)
- [Commands ignored their timeouts during a name server outage](bug-lookup-ignores-timeout.md)
- [No alert fires while a LAN loses large packets](bug-no-alert-for-lost-large-packets-on-a-lan.md)
- [No metric showed a cut between two nodes of a site](bug-no-metric-for-a-local-cut.md)
- [One unanswered full-size probe counted as a stall](bug-one-lost-probe-counts-as-a-stall.md)
- [Commands panicked on a full standard output](bug-panic-on-full-output.md)
- [`status` said HEALTHY during a payload stall](bug-payload-stall-without-a-blocked-path.md)
- [A probe's report hid waiting ranks](bug-probe-hides-waiting-ranks.md)
- [A relay that knows no run disables `FarlinkRanksSilent`](bug-relay-without-a-run-disables-an-alert.md)
- [The commands took a second name server's NXDOMAIN](bug-second-name-server-overrides-the-first.md)
- [Reports between a site's relays hid a missing route](bug-sibling-reports-hide-missing-routes.md)
- [The TCP streams of a slow period hid a blocked UDP port](bug-slow-period-hides-blocked-udp.md)
- [A slow or lost retry of a full-size probe counts as a stall](bug-slow-probe-retry-counts-as-a-stall.md)
- [`status` said STALLED although no message waited](bug-stall-report-after-a-needless-resend.md)
- [`FarlinkStartFailed` fired when one gateway lost its LAN](bug-start-alert-without-lan.md)
- [`status` said `HEALTHY` after it had refused ranks](bug-status-hides-refused-ranks.md)
- [`status` exited 0 during a total payload stall](bug-status-misses-a-total-payload-stall.md)
- [`status` missed a gateway without its LAN](bug-status-misses-gateway-without-lan.md)
- [`status` said `HEALTHY` during stalls that the relays which it asked did not see](bug-status-misses-remote-stalls.md)
- [`status` showed the run before the latest one](bug-status-shows-run-before.md)
- [`status` said `STALLED` at the end of a healthy join](bug-status-stalled-at-join.md)
- [`status` said `STALLED` at the end of a large job's join](bug-status-stalled-at-a-large-join.md)
- [`status` blamed the other site's ranks at the start of a partition](bug-status-blames-ranks-for-a-partition.md)
- [`status` exited 0 while two ranks had no common route](bug-status-without-common-route.md)
- [`status` counted a stopped relay as a route for large packets](bug-stopped-relay-counts-as-a-lan-route.md)
- [One stopped relay hid ranks without a common route](bug-stopped-relay-hides-missing-routes.md)
- [`check` and `status` missed lost large packets on a LAN or at one gateway](bug-tools-miss-large-packets.md)
- [The summary of a run omitted ranks](bug-totals-with-subsets.md)
- [Commands failed with two name servers that answer in 1 to 2 s](bug-two-slow-name-servers.md)
- [With UDP, the tools pass a gateway that gets no full-size probe](bug-udp-hides-lost-probes.md)
- [`status` takes a relay that does not answer for a stopped one](bug-unanswering-relay-taken-for-stopped.md)
- [`check --wait-for` counted the ranks of a failed run](bug-wait-for-counts-failed-run.md)

## Tests, testbed and benchmarks

Decisions:

- [Baseline](baseline.md)
- [Measuring 960 ranks on one machine](benchmark-method.md)
- [CI time](ci-time.md)
- [What the correctness fixes cost the main job](cost-of-the-fixes.md)
- [A 100 Gbps link on one machine: the delay line](delay-line.md)
- [Differential testing of the MPI layer](differential-testing.md)
- [Final measurements](final-measurements.md)
- [Earlier measurements](earlier-measurements.md)
- [The link emulator and the testbed's isolation](link-emulator.md)
- [Runs on separate machines, and long runs](real-machines.md)
- [Scenario families, and what the checker requires](scenario-families.md)
- [The target's size on separate machines](target-size.md)
- [What the simulator found](simulator-findings.md)
- [Tests and promises that had become weaker](test-strength.md)
- [An independent review of changed tests](test-strength-review.md)
- [Tests of fast paths that passed without them](fast-path-mutations.md)

Bugs:

- [An audit seed once timed out at 1 Gbps (not reproduced)](bug-audit-seed-timed-out.md)
- [A coupler's relay kill missed its traffic in CI](bug-coupler-kill-misses-traffic.md)
- [Jobs on the emulated link timed out on a virtual machine with a busy host](bug-emulated-jobs-time-out-on-a-busy-host.md)
- [`run` and `verify` failed runs that kept every promise](bug-false-verdicts-of-run-and-verify.md)
- [A test of private stubs failed now and then](bug-merged-lines-of-the-stub-test.md)
- [`run` said PASSED for a program that never started](bug-passed-without-a-start.md)
- [`run --launcher` reports a pause that it has not applied](bug-pause-before-a-launcher-starts.md)
- [The proxy delivered nothing for seconds on a slow link](bug-proxy-on-slow-link.md)
- [The proxy kept sending for connections that had been reset](bug-proxy-sends-after-reset.md)
- [`farlink run` asked relays over a LAN that it had cut](bug-run-asks-over-a-cut-lan.md)
- [`run` passes a program that never joins, after a fault from the launch](bug-run-passes-without-a-join.md)
- [`farlink run` passed a scenario whose faults never occurred](bug-run-without-join.md)
- [`verify` passed histories of two runs, or of another workload](bug-verify-accepts-other-run.md)
- [`verify` ignores a damaged statistics file](bug-verify-ignores-a-damaged-statistics-file.md)
- [`verify` accepted a statistics file of zeros, or without newlines](bug-verify-accepts-a-zeroed-statistics-file.md)
- [`verify` ignores the statistics of relays with their own names](bug-verify-ignores-named-relays.md)
- [A test of exit statuses met a race in MPICH's launcher](bug-hydra-placeholder-status.md)
- [The differential test met a race in Open MPI's buffered sends](bug-native-threaded-bsend.md)
- [The differential test met a race in Open MPI's send requests](bug-native-threaded-send.md)
- [The differential test met four races between Open MPI's threads](bug-native-races-between-threads.md)
- [Tests shared Open MPI's session directory](bug-shared-session-directory.md)
- [A test's model saw its own signal one step late](bug-late-handler-in-signal-test.md)
- [`scenarios::slow_receiver` failed on a busy machine](bug-slow-receiver-test.md)
- [The test of wildcard receives from threads timed out in CI](bug-wildcard-threads-timeout.md)
