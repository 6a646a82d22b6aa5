//! Pairs that wait for their turn are neither hidden nor delayed by the others.

use std::iter::from_fn;
use std::ops::Range;
use std::time::Duration;

use farlink_codec::Layout;
use farlink_config::Job;
use farlink_proto::{Cause, Error, Pattern, RankEvent, ReceiveRequest, SendMode, SendRequest};

use crate::cluster::{Cluster, FrameFilter};

/// Returns two sites of `rank_counts` ranks, each with two relays, whose ranks have joined.
fn join_cluster(failure_timeout: Duration, max_rate: &str, rank_counts: [u32; 2]) -> Cluster {
    join_job(Job::new("turns", "unused"), failure_timeout, max_rate, rank_counts)
}

/// The same with the other settings of `job`.
fn join_job(mut job: Job, failure_timeout: Duration, max_rate: &str, rank_counts: [u32; 2]) -> Cluster {
    (job.failure_timeout, job.compression) = (failure_timeout, false);
    let mut cluster = Cluster::from_sites(job, max_rate, rank_counts.map(|rank_count| (rank_count, 2)));
    cluster.run_for(Duration::from_secs(4));
    for rank in &mut cluster.ranks {
        assert!(from_fn(|| rank.poll_event()).any(|event| matches!(event, RankEvent::Joined { .. })));
    }
    cluster
}

/// Posts the send and the receive of `length` bytes.
fn post_message(cluster: &mut Cluster, source: usize, destination: usize, length: usize) {
    let pattern = Pattern { source: Some(source as u32), context: 0, tag: Some(0) };
    let request = ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::new()) };
    cluster.ranks[destination].post_receive(cluster.now, request);
    let (layout, mode, buffer) = (Layout::BYTES, SendMode::Standard, Box::new(vec![1; length]));
    let request = SendRequest { destination: destination as u32, context: 0, tag: 0, layout, mode, buffer };
    cluster.ranks[source].post_send(cluster.now, request);
}

/// Returns how many receives of `ranks` have succeeded since the last call, and how many have failed as unreachable.
fn take_receive_counts(cluster: &mut Cluster, ranks: Range<usize>) -> (usize, usize) {
    take_receive_counts_by_cause(cluster, ranks, |cause| matches!(cause, Cause::Unreachable { .. }))
}

/// Like `take_receive_counts`, for the failures whose cause `is_expected`.
fn take_receive_counts_by_cause(
    cluster: &mut Cluster,
    ranks: Range<usize>,
    is_expected: fn(&Cause) -> bool,
) -> (usize, usize) {
    let (mut success_count, mut error_count) = (0, 0);
    for event in cluster.ranks[ranks].iter_mut().flat_map(|rank| from_fn(|| rank.poll_event())) {
        let RankEvent::ReceiveCompleted { result, .. } = event else { continue };
        match result {
            Ok(_) => success_count += 1,
            Err(Error::Failed(cause)) if is_expected(&cause) => error_count += 1,
            Err(error) => panic!("a receive failed for another cause: {error}"),
        }
    }
    (success_count, error_count)
}

const STALLED_PEERS: Range<usize> = 3..35;

/// The LAN drops the frames of rank 0 above 1,400 bytes, and it sends to each of `STALLED_PEERS`. If `has_progress`,
/// rank 1 keeps sending to rank 2. From the interval `first_batch_index` on, rank 0 sends a batch of small messages in
/// each, which stalls its control connections. Returns the errors by the deadline of a stall, and by twice that time.
fn count_stall_errors(has_progress: bool, first_batch_index: u32) -> [usize; 2] {
    let (failure_timeout, interval) = (Duration::from_secs(3), Duration::from_millis(500));
    let deadline = 2 * failure_timeout + Duration::from_secs(10);
    let mut cluster = join_cluster(failure_timeout, "10 Mbps", [2, 1 + STALLED_PEERS.len() as u32]);
    cluster.is_dropped = |source, _, frame| source == 0 && frame.get_length() > 1400;
    STALLED_PEERS.for_each(|peer| post_message(&mut cluster, 0, peer, 1_000_000));
    let (mut error_count, mut interval_indexes) = (0, 0..);
    [(); 2].map(|()| {
        for index in interval_indexes.by_ref().take(deadline.div_duration_f64(interval) as usize) {
            if index >= first_batch_index {
                for _ in 0..40 {
                    let (layout, mode, buffer) = (Layout::BYTES, SendMode::Standard, Box::new(vec![1; 64]));
                    let destination = STALLED_PEERS.start as u32 + index % STALLED_PEERS.len() as u32;
                    let request = SendRequest { destination, context: 0, tag: 1, layout, mode, buffer };
                    cluster.ranks[0].post_send(cluster.now, request);
                }
            }
            if has_progress {
                post_message(&mut cluster, 1, 2, 200_000);
            }
            cluster.run_for(interval);
        }
        assert!(matches!(take_receive_counts(&mut cluster, 2..3), (count, 0) if (count > 0) == has_progress));
        error_count += take_receive_counts(&mut cluster, STALLED_PEERS).1;
        error_count
    })
}

#[test]
fn stall_of_a_node_is_reported_in_time_beside_progress_of_its_site() {
    for has_progress in [false, true] {
        assert_eq!(count_stall_errors(has_progress, u32::MAX), [STALLED_PEERS.len(); 2]);
    }
}

#[test]
fn stall_of_a_node_is_reported_in_time_although_its_control_connections_stall_too() {
    let counts = [0, 4, 16].map(|first_batch_index| count_stall_errors(true, first_batch_index));
    assert_eq!(counts, [[STALLED_PEERS.len(); 2]; 3]);
}

/// Each of 16 ranks sends 200 small messages to each of 16 others, whose connections from their relays carry
/// `delivery_rate` bytes per second. Returns how many receives have succeeded after a minute, and how many have failed.
fn flood_slow_lan(delivery_rate: f64) -> (usize, usize) {
    let mut cluster = join_cluster(Duration::from_secs(3), "400 Mbps", [16, 16]);
    cluster.delivery_rate = Some(delivery_rate);
    for (source, destination) in (0..16).flat_map(|source| (16..32).map(move |destination| (source, destination))) {
        (0..200).for_each(|_| post_message(&mut cluster, source, destination, 100));
    }
    cluster.run_for(Duration::from_secs(60));
    // The resends delay the acknowledgments, or the relays' statuses.
    take_receive_counts_by_cause(&mut cluster, 16..32, |cause| {
        matches!(cause, Cause::Unreachable { .. } | Cause::Silent { .. })
    })
}

/// An open bug. Correct: every receive succeeds at the lower rate too, because the LAN carries messages throughout.
#[test]
fn known_issue_flood_toward_a_slow_lan_makes_ranks_unreachable() {
    assert_eq!(flood_slow_lan(40e3), (16 * 16 * 200, 0));
    assert!([10e3, 9e3, 11e3, 15e3].into_iter().any(|rate| flood_slow_lan(rate).1 > 0));
}

/// Rank 0 sends eight short messages to each of 32 peers, then `message_count` to rank 16. Returns whether those arrive in 0.9 s.
fn are_messages_timely(are_peers_paused: bool, message_count: usize) -> bool {
    let (mut cluster, peers) = (join_cluster(Duration::from_secs(60), "2 Mbps", [16, 64]), 17..49);
    cluster.paused.extend(peers.clone().filter(|_| are_peers_paused));
    peers.flat_map(|peer| [peer; 8]).for_each(|peer| post_message(&mut cluster, 0, peer, 128));
    cluster.run_for(Duration::from_millis(10));
    (0..message_count).for_each(|_| post_message(&mut cluster, 0, 16, 64));
    let [timely_count, late_count] = [900, 10_000].map(|milliseconds| {
        cluster.run_for(Duration::from_millis(milliseconds));
        take_receive_counts(&mut cluster, 16..17).0
    });
    assert_eq!(timely_count + late_count, message_count);
    timely_count == message_count
}

#[test]
fn paused_peers_do_not_delay_a_small_message_to_a_running_rank() {
    assert!(are_messages_timely(false, 1));
    assert!(are_messages_timely(true, 1));
}

/// An open bug. Correct: the batch is timely too, whether or not the sender's other peers are paused.
#[test]
fn known_issue_paused_peers_delay_a_batch_to_a_running_rank() {
    assert!(are_messages_timely(false, 2));
    assert!(!are_messages_timely(true, 2));
}

/// Each of the ranks 0 to 95 sends 2 MiB. Returns how long 16 MiB then take from rank 96 to another receiver.
fn measure_transfer_duration(relay_memory: u64, is_dropped: FrameFilter) -> Duration {
    let job = Job { relay_memory: Some(relay_memory), ..Job::new("turns", "unused") };
    let mut cluster = join_job(job, Duration::from_secs(3), "10 Gbps", [97, 2]);
    cluster.is_dropped = is_dropped;
    (0..96).for_each(|source| post_message(&mut cluster, source, 97, 2 << 20));
    cluster.run_for(Duration::from_millis(500));
    let start_time = cluster.now;
    post_message(&mut cluster, 96, 98, 16 << 20);
    while take_receive_counts(&mut cluster, 98..99) != (1, 0) {
        assert!(cluster.now - start_time < Duration::from_secs(30), "the receive of rank 98 has not succeeded");
        cluster.run_for(Duration::from_millis(10));
    }
    cluster.now - start_time
}

/// An open bug. Correct: the ranks that lose their large frames do not delay rank 96 at 32 MiB either.
#[test]
fn known_issue_node_that_loses_large_packets_delays_other_nodes_with_a_small_relay_memory() {
    let is_dropped: FrameFilter = |source, _, frame| source < 96 && frame.get_length() > 1400;
    assert!(measure_transfer_duration(32 << 20, |_, _, _| false) < Duration::from_secs(1));
    assert!(measure_transfer_duration(256 << 20, is_dropped) < Duration::from_secs(1));
    let duration = measure_transfer_duration(32 << 20, is_dropped);
    assert!(duration > Duration::from_secs(2), "{duration:?}");
}
