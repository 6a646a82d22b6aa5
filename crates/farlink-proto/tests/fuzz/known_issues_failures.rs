//! Open bugs of declared failures. Each test passes only while its bug shows.

use std::iter::from_fn;
use std::ops::Range;
use std::time::Duration;

use farlink_codec::Layout;
use farlink_config::Job;
use farlink_proto::{Cause, Error, Pattern, RankEvent, ReceiveRequest, SendMode, SendRequest};

use crate::cluster::Cluster;
use crate::overlaps::{count_link_errors, run_node_outage_and_cut};

pub const TIMEOUT: Duration = Duration::from_secs(8);
pub const ERROR_DEADLINE: Duration = TIMEOUT.saturating_add(Duration::from_secs(3));
pub const STALL_DEADLINE: Duration = TIMEOUT.saturating_mul(2).saturating_add(Duration::from_secs(10));
pub const JOIN_DURATION: Duration = Duration::from_secs(2);
/// The rank count of each site in the tests of a payload stall.
pub const SITE_SIZE: usize = 16;

/// Returns two sites, each with `rank_count` ranks and two relays.
pub fn create_cluster(rank_count: usize) -> Cluster {
    let mut job = Job::new("failures", "unused");
    (job.failure_timeout, job.compression) = (TIMEOUT, false);
    Cluster::from_sites(job, "50 Mbps", [(rank_count as u32, 2); 2])
}

#[track_caller]
pub fn join_ranks(cluster: &mut Cluster, ranks: impl IntoIterator<Item = usize>) {
    cluster.run_for(JOIN_DURATION);
    for rank in ranks {
        let mut events = from_fn(|| cluster.ranks[rank].poll_event());
        assert!(events.any(|event| matches!(event, RankEvent::Joined { .. })), "rank {rank} has not joined");
    }
}

pub fn post_receive(cluster: &mut Cluster, source: usize, destination: usize) {
    let pattern = Pattern { source: Some(source as u32), context: 0, tag: Some(0) };
    let request = ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::new()) };
    cluster.ranks[destination].post_receive(cluster.now, request);
}

/// Posts the send and the receive of 20 kB.
pub fn post_message(cluster: &mut Cluster, source: usize, destination: usize) {
    post_receive(cluster, source, destination);
    let (layout, mode, buffer) = (Layout::BYTES, SendMode::Standard, Box::new(vec![1; 20_000]));
    let request = SendRequest { destination: destination as u32, context: 0, tag: 0, layout, mode, buffer };
    cluster.ranks[source].post_send(cluster.now, request);
}

/// Returns the results of the receives that `ranks` have completed since the last call.
pub fn take_receive_results(cluster: &mut Cluster, ranks: Range<usize>) -> Vec<Result<(), Cause>> {
    let events = cluster.ranks[ranks].iter_mut().flat_map(|rank| from_fn(|| rank.poll_event()));
    let get_result = |event| match event {
        RankEvent::ReceiveCompleted { result: Ok(_), .. } => Some(Ok(())),
        RankEvent::ReceiveCompleted { result: Err(Error::Failed(cause)), .. } => Some(Err(Cause::clone(&cause))),
        RankEvent::ReceiveCompleted { result: Err(error), .. } => panic!("a receive failed without a failure: {error}"),
        _ => None,
    };
    events.filter_map(get_result).collect()
}

/// Each rank of the first site sends to `peer_count` ranks of the second, which get no frame above 1,400 bytes.
pub fn start_lan_stall(peer_count: usize) -> Cluster {
    let mut cluster = create_cluster(SITE_SIZE);
    join_ranks(&mut cluster, 0..2 * SITE_SIZE);
    cluster.is_dropped =
        |_, destination, frame| (SITE_SIZE..2 * SITE_SIZE).contains(&destination) && frame.get_length() > 1400;
    for (source, offset) in (0..SITE_SIZE).flat_map(|source| (0..peer_count).map(move |offset| (source, offset))) {
        post_message(&mut cluster, source, SITE_SIZE + (source + offset) % SITE_SIZE);
    }
    cluster
}

/// Correct: every receive fails within 2 `failure_timeout` + 10 s, however many pairs are stalled.
#[test]
fn known_issue_stall_of_many_pairs_on_a_lan_is_reported_late() {
    let receivers = SITE_SIZE..2 * SITE_SIZE;
    let mut control = start_lan_stall(1);
    control.run_for(STALL_DEADLINE);
    let results = take_receive_results(&mut control, receivers.clone());
    assert!(results.len() == SITE_SIZE && results.iter().all(Result::is_err), "{results:?}");

    let mut cluster = start_lan_stall(SITE_SIZE);
    cluster.run_for(STALL_DEADLINE);
    let timely_results = take_receive_results(&mut cluster, receivers.clone());
    cluster.run_for(ERROR_DEADLINE);
    let late_results = take_receive_results(&mut cluster, receivers);
    let error_count = timely_results.iter().chain(&late_results).filter(|result| result.is_err()).count();
    assert_eq!(error_count, SITE_SIZE * SITE_SIZE);
    assert!(!late_results.is_empty(), "every error was in time");
}

/// Correct: the two faults are one outage, so rank 0 has its error in time too.
#[test]
fn known_issue_cut_in_the_last_second_of_an_outage_of_a_node_is_timed_apart() {
    let mut cluster = run_node_outage_and_cut(Duration::from_millis(200));
    assert_eq!(count_link_errors(&mut cluster, 0), 0);
    cluster.run_for(TIMEOUT);
    assert_eq!(count_link_errors(&mut cluster, 0), 1);
}

/// The first site's relays die, just after the second site's have not run for `starvation`. The link never fails.
///
/// Correct: rank 0 names the loss of its relays in both cases.
#[test]
fn known_issue_starved_relays_make_a_rank_blame_the_link_for_the_loss_of_its_own() {
    let run_relay_loss = |starvation| {
        let mut cluster = create_cluster(1);
        join_ranks(&mut cluster, 0..2);
        post_receive(&mut cluster, 1, 0);
        let (own_relays, other_relays) = (2..4, 4..6);
        cluster.paused.extend(other_relays);
        cluster.run_for(starvation);
        cluster.paused.clear();
        own_relays.for_each(|index| cluster.kill_engine(index));
        cluster.run_for(ERROR_DEADLINE);
        take_receive_results(&mut cluster, 0..1)
    };
    let results = run_relay_loss(Duration::ZERO);
    assert!(matches!(results[..], [Err(Cause::Isolated { .. })]), "{results:?}");
    let results = run_relay_loss(Duration::from_millis(1500));
    assert!(matches!(results[..], [Err(Cause::LinkDown { .. })]), "{results:?}");
}
