//! The route test of the relays. With two ranks a site, the engines 4 to 7 are the relays 0 to 3.

use std::time::Duration;

use farlink_config::Job;
use farlink_proto::{
    Engine, Network, OperatorRequest, PathState, RankSet, RelayEvent, RouteRow, encode_operator_request,
};

use crate::cluster::{Cluster, FrameFilter};
use crate::known_issues_failures::{create_cluster, join_ranks, post_message, take_receive_results};

const SECOND: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The payload lengths of a test frame toward a rank and toward a peer, if the segment size is unknown.
const PADDING_LENGTHS: [usize; 2] = [9216, farlink_proto::MIN_SEALED_LENGTH];

/// Repeats a request to `relay`, as a command does, and returns the rows once it has all that are due.
pub fn test_routes(cluster: &mut Cluster, relay: usize) -> Vec<RouteRow> {
    let test_id = (cluster.now.0 >> 20) as u32;
    for _ in 0..600 {
        let (now, engine) = (cluster.now, &mut cluster.relays[relay]);
        let request = encode_operator_request(&cluster.job, relay, OperatorRequest::TestRoutes { test_id });
        let connection = engine.handle_accepted(now, Network::Lan, None);
        engine.handle_input(now, connection, request.get_length(), vec![request]);
        let mut report = engine.get_status(now).routes;
        report.rows.retain(|row| row.test_ids.contains(&test_id));
        let due_relays = Vec::from_iter(report.rows.iter().flat_map(|row| row.neighbors.clone()).chain([relay]));
        if due_relays.iter().all(|due| report.rows.iter().any(|row| row.relay == *due)) {
            return report.rows;
        }
        cluster.run_for(POLL_INTERVAL);
    }
    panic!("relay {relay} lacks rows after a minute");
}

fn start_cluster() -> Cluster {
    let mut cluster = create_cluster(2);
    join_ranks(&mut cluster, 0..4);
    cluster.run_for(8 * SECOND);
    cluster
}

/// Returns the source and the destination of each path between two sites that is not `Passed`.
fn list_failed_paths(rows: &[RouteRow]) -> Vec<[usize; 2]> {
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.relay)), [0, 1, 2, 3]);
    let paths = (0..4).flat_map(|relay| (0..4).map(move |peer| [relay, peer]));
    let is_failed = |&[relay, peer]: &[usize; 2]| rows[relay].get_path_state(peer) != Some(PathState::Passed);
    paths.filter(|[relay, peer]| relay / 2 != peer / 2).filter(is_failed).collect()
}

#[test]
fn idle_routes_pass_within_half_a_second_and_one_relay_has_all_rows() {
    let mut cluster = start_cluster();
    let start_time = cluster.now;
    let rows = test_routes(&mut cluster, 3);
    assert!(cluster.now - start_time <= SECOND / 2);
    assert_eq!(list_failed_paths(&rows), [[0; 2]; 0]);
    let passed_ranks = Vec::from_iter(rows.into_iter().map(|row| row.passed_ranks));
    assert_eq!(passed_ranks, [0..2, 0..2, 2..4, 2..4].map(RankSet::from));
}

#[test]
fn each_direction_of_a_path_to_a_drained_relay_is_tested() {
    let inbound: FrameFilter =
        |source, destination, frame| (source, destination) == (6, 4) && frame.get_length() > 1000;
    let outbound: FrameFilter =
        |source, destination, frame| (source, destination) == (4, 7) && frame.get_length() > 1000;
    for (is_dropped, expected) in [(inbound, [2, 0]), (outbound, [0, 3])] {
        let mut cluster = start_cluster();
        cluster.relays[0].set_drain_reasons(cluster.now, vec!["operator request".to_owned()]);
        cluster.run_for(SECOND);
        cluster.is_dropped = is_dropped;
        let rows = test_routes(&mut cluster, 1);
        assert_eq!((list_failed_paths(&rows), rows[0].is_draining), (vec![expected], true));
        let peers = cluster.relays[expected[0]].get_status(cluster.now).peers;
        assert!(peers[expected[1] % 2].blocked_duration > Some(8 * SECOND), "{peers:?}");
        cluster.is_dropped = |_, _, _| false;
        assert_eq!(list_failed_paths(&test_routes(&mut cluster, 1)), [[0; 2]; 0]);
    }
}

#[test]
fn drained_peer_that_alone_has_ranks_passes() {
    let mut cluster = create_cluster(2);
    cluster.is_dropped = |source, destination, _| matches!((source, destination), (2..4, 7) | (7, 2..4));
    join_ranks(&mut cluster, 0..4);
    for relay in [0, 2] {
        cluster.relays[relay].set_drain_reasons(cluster.now, vec!["operator request".to_owned()]);
    }
    cluster.run_for(10 * SECOND);
    let rows = test_routes(&mut cluster, 1);
    assert_eq!(list_failed_paths(&rows), [[0; 2]; 0]);
    assert_eq!([2, 3].map(|relay| rows[relay].passed_ranks.count_ranks()), [2, 0]);
}

#[test]
fn rank_is_lost_if_either_direction_of_its_lan_loses_large_frames() {
    let inbound: FrameFilter =
        |source, destination, frame| (source, destination) == (1, 5) && frame.get_length() > 1000;
    let outbound: FrameFilter =
        |source, destination, frame| (source, destination) == (5, 1) && frame.get_length() > 1000;
    for is_dropped in [inbound, outbound] {
        let mut cluster = start_cluster();
        cluster.is_dropped = is_dropped;
        let rows = test_routes(&mut cluster, 2);
        assert_eq!([&rows[0].passed_ranks, &rows[1].passed_ranks], [&(0..2).into(), &0.into()]);
        assert_eq!(rows[1].lost_ranks, 1.into());
    }
}

#[test]
fn paused_rank_and_paused_relay_give_no_evidence_although_an_earlier_test_has_passed() {
    let mut cluster = start_cluster();
    test_routes(&mut cluster, 0);
    cluster.paused.extend([1, 7]);
    cluster.run_for(SECOND);
    let rows = test_routes(&mut cluster, 0);
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.relay)), [0, 1, 2]);
    for row in &rows[..2] {
        assert_eq!((&row.passed_ranks, row.has_paused_ranks), (&0.into(), true));
        assert_eq!(row.peers, [(2, PathState::Passed)]);
    }
}

#[test]
fn rows_pass_around_a_partial_cut() {
    let mut cluster = start_cluster();
    cluster.is_dropped =
        |source, destination, _| matches!((source.min(destination), source.max(destination)), (4, 7) | (5, 6));
    cluster.run_for(4 * SECOND);
    assert_eq!(list_failed_paths(&test_routes(&mut cluster, 0)), [[0, 3], [1, 2], [2, 1], [3, 0]]);
}

fn start_slow_cluster(bytes_per_second: f64) -> Cluster {
    let mut job = Job::new("routes", "unused");
    job.compression = false;
    let mut cluster = Cluster::from_sites(job, "50 Mbps", [(2, 2); 2]);
    cluster.gateway_rate = Some(bytes_per_second);
    cluster.run_for(60 * SECOND);
    join_ranks(&mut cluster, 0..4);
    cluster
}

/// The chunks of a link of 800 kbps are shorter than a jumbo packet.
#[test]
fn slow_link_that_loses_only_jumbo_packets_fails() {
    let mut cluster = start_slow_cluster(100e3);
    cluster.is_dropped =
        |source, destination, frame| matches!((source, destination), (5, 6..) | (6.., 5)) && frame.get_length() > 8000;
    let rows = test_routes(&mut cluster, 1);
    assert!([2, 3].iter().all(|peer| !rows[1].has_path(*peer) && !rows[*peer].has_path(1)), "{rows:?}");
    assert!([2, 3].iter().all(|peer| rows[0].has_path(*peer) && rows[*peer].has_path(0)), "{rows:?}");
}

#[test]
fn busy_link_of_64_kbps_passes_and_delivers_its_messages() {
    let mut cluster = start_slow_cluster(8e3);
    while cluster.relays[0].poll_event().is_some() {}
    (0..3).for_each(|_| post_message(&mut cluster, 0, 2));
    for _ in 0..3 {
        assert_eq!(list_failed_paths(&test_routes(&mut cluster, 0)), [[0; 2]; 0]);
    }
    cluster.run_for(60 * SECOND);
    assert_eq!(take_receive_results(&mut cluster, 2..3), [Ok(()), Ok(()), Ok(())]);
    assert_eq!((cluster.ranks[0].get_statistics().resent_bytes, cluster.relays[0].poll_event()), (0, None));
}

#[test]
fn tests_cause_no_resend_and_no_event_in_a_running_job() {
    let mut cluster = start_cluster();
    cluster.relays.iter_mut().for_each(|relay| while relay.poll_event().is_some() {});
    for _ in 0..10 {
        (0..50).for_each(|_| post_message(&mut cluster, 0, 2));
        assert_eq!(list_failed_paths(&test_routes(&mut cluster, 0)), [[0; 2]; 0]);
    }
    cluster.run_for(4 * SECOND);
    assert_eq!(take_receive_results(&mut cluster, 2..3), vec![Ok(()); 500]);
    assert_eq!(cluster.ranks[0].get_statistics().resent_bytes, 0);
    let events: Vec<RelayEvent> = cluster.relays.iter_mut().filter_map(|relay| relay.poll_event()).collect();
    assert_eq!(events, []);
}

#[test]
fn monitored_relay_tests_every_ten_seconds_for_five_minutes() {
    let mut cluster = start_cluster();
    let count_tests = |cluster: &mut Cluster, seconds: u32| {
        let mut frame_count = 0;
        let end_time = cluster.now + seconds * SECOND;
        while cluster.now < end_time {
            cluster.run_step(|frame| frame_count += u32::from(PADDING_LENGTHS.contains(&frame.payload.len())));
        }
        frame_count
    };
    let probe_count = count_tests(&mut cluster, 60);
    cluster.relays[0].monitor_routes(cluster.now);
    // Each test has a frame in each direction of 8 paths to ranks and 4 paths between relays.
    let test_count = (count_tests(&mut cluster, 60) - probe_count + 12) / 24;
    assert!((5..=6).contains(&test_count), "{test_count}");
    cluster.run_for(250 * SECOND);
    assert!(count_tests(&mut cluster, 60) < probe_count + 12);
}
