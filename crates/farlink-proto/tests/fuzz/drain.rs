//! A drained relay as the last resort, and a replaced one.

use std::time::Duration;

use farlink_config::{Attachment, Job};
use farlink_proto::{Action, Engine, Lane, Network, RelayEngine};

use crate::cluster::{Cluster, FrameFilter};
use crate::known_issues_failures::{
    STALL_DEADLINE, TIMEOUT, create_cluster, join_ranks, post_message, take_receive_results,
};

/// Relay 0 drains, and relay 1 has its control connections and no stream. Ranks 0 and 1 are at their site.
fn assert_delivery_through_drained_relay(source: usize, destination: usize) {
    for attachment in [Attachment::Direct, Attachment::Subset] {
        let mut job = Job::new("drain", "unused");
        (job.failure_timeout, job.compression, job.attachment) = (TIMEOUT, false, Some(attachment));
        let mut cluster = Cluster::from_sites(job, "50 Mbps", [(2, 2); 2]);
        join_ranks(&mut cluster, 0..4);
        cluster.run_for(TIMEOUT);
        cluster.relays[0].set_drain_reasons(cluster.now, vec!["sensor alarm".to_owned()]);
        cluster.block_streams(1);
        cluster.run_for(Duration::from_secs(1));
        for duration in [STALL_DEADLINE, Duration::from_secs(4), Duration::from_secs(4)] {
            (0..100).for_each(|_| post_message(&mut cluster, source, destination));
            cluster.run_for(duration);
            let results = take_receive_results(&mut cluster, destination..destination + 1);
            assert_eq!((results.len(), results.iter().find(|result| result.is_err())), (100, None), "{attachment:?}");
        }
    }
}

#[test]
fn drained_relay_sends_beside_a_sibling_without_streams() {
    assert_delivery_through_drained_relay(1, 3);
}

#[test]
fn drained_relay_receives_beside_a_sibling_without_streams() {
    assert_delivery_through_drained_relay(3, 1);
}

/// Returns the number of consecutive messages that arrive in 20 s. Relay 0 drains, and the engine 5 is its sibling.
fn count_deliveries(is_dropped: FrameFilter) -> usize {
    let mut cluster = create_cluster(2);
    join_ranks(&mut cluster, 0..4);
    cluster.run_for(TIMEOUT);
    cluster.relays[0].set_drain_reasons(cluster.now, vec!["sensor alarm".to_owned()]);
    cluster.is_dropped = is_dropped;
    post_message(&mut cluster, 1, 3);
    let mut count = 0;
    for _ in 0..200 {
        cluster.run_for(Duration::from_millis(100));
        for result in take_receive_results(&mut cluster, 3..4) {
            assert_eq!(result, Ok(()));
            count += 1;
            post_message(&mut cluster, 1, 3);
        }
    }
    count
}

/// Correct: after a few timeouts, traffic stays on the drained relay, which alone passes large packets.
#[test]
fn known_issue_traffic_keeps_leaving_a_drained_relay_for_a_sibling_that_loses_large_packets() {
    assert_eq!(count_deliveries(|_, _, _| false), 200);
    let lan_count =
        count_deliveries(|source, destination, frame| source < 2 && destination == 5 && frame.get_length() > 1400);
    let wan_count =
        count_deliveries(|source, destination, frame| source == 5 && destination > 5 && frame.get_length() > 1400);
    assert!([lan_count, wan_count].iter().all(|count| (1..50).contains(count)), "{lan_count}, {wan_count}");
}

/// Returns whether rank 0 closes its control connection, after the dials of its lanes have reached the `incarnations` of relay 0.
fn is_control_connection_closed(incarnations: [u64; 2]) -> bool {
    let mut cluster = Cluster::from_sites(Job::new("lanes", "unused"), "50 Mbps", [(2, 1); 2]);
    let (now, rank) = (cluster.now, &mut cluster.ranks[0]);
    let mut connections = Vec::new();
    for (expected_lane, incarnation) in [Lane::Control, Lane::Bulk].into_iter().zip(incarnations) {
        rank.handle_timeout(now);
        let find_dial = |action| match action {
            Action::Connect { connection, lane, .. } if lane == expected_lane => Some(connection),
            _ => None,
        };
        let connection = std::iter::from_fn(|| rank.poll_action()).find_map(find_dial).unwrap();
        rank.handle_connected(now, connection, None);
        let hello = rank.poll_frame(now, connection).unwrap();
        let mut relay = RelayEngine::new(now, cluster.job.clone(), 0, incarnation);
        let accepted = relay.handle_accepted(now, Network::Lan, None);
        relay.handle_input(now, accepted, hello.get_length(), vec![hello]);
        let answer = relay.poll_frame(now, accepted).unwrap();
        rank.handle_input(now, connection, answer.get_length(), vec![answer]);
        connections.push(connection);
    }
    std::iter::from_fn(|| rank.poll_action()).any(|action| action == Action::Close(connections[0]))
}

#[test]
fn rank_dials_again_if_its_lanes_reach_two_processes_of_a_relay() {
    assert_eq!([[7, 7], [7, 8]].map(is_control_connection_closed), [false, true]);
}
