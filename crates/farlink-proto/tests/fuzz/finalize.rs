//! Operations with and beside ranks that have begun to finalize.

use std::iter::from_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use farlink_proto::{
    Cause, Claim, Envelope, Error, Failure, MatchGate, Pattern, RankEngine, RankEvent, RankSet, ReceiveRequest,
    SendMode,
};

use crate::cluster::{Cluster, FrameFilter};
use crate::known_issues_failures::{ERROR_DEADLINE, TIMEOUT, create_cluster, join_ranks};

#[test]
fn send_to_a_finalizing_rank_reports_its_rejection() {
    for length in [0, 8, 2000, 100_000, 8 << 20] {
        let mut cluster = Cluster::join_with_budgets(4 << 20);
        cluster.ranks[2].begin_finalize(cluster.now);
        cluster.post_send((0, 0), SendMode::Standard, vec![1; length]);
        [0, 1, 3].into_iter().for_each(|rank| cluster.ranks[rank].begin_finalize(cluster.now));
        cluster.run_for(Duration::from_secs(1));
        let errors = from_fn(|| cluster.ranks[0].poll_event()).filter_map(|event| match event {
            RankEvent::SendCompleted { result, .. } => result.err(),
            RankEvent::Finalized(report) => report.error,
            _ => None,
        });
        assert_eq!(errors.collect::<Vec<_>>(), [Error::PeerFinalized { rank: 2 }], "length {length}");
    }
}

#[test]
fn failure_between_two_other_ranks_fails_finalize() {
    let mut cluster = Cluster::join_with_budgets(4 << 20);
    let (sites, timeout) = (["ocean", "ocean"].map(String::from), Duration::from_secs(1));
    let cause = Cause::Unreachable { source: 0, destination: 1, sites, timeout };
    cluster.ranks[0].report_failure(cluster.now, Failure { first: 0.into(), second: 1.into(), cause: cause.clone() });
    (0..4).for_each(|rank| cluster.ranks[rank].begin_finalize(cluster.now));
    cluster.run_for(Duration::from_secs(3));
    for rank in &mut cluster.ranks {
        let get_error = |event| if let RankEvent::Finalized(report) = event { Some(report.error) } else { None };
        assert_eq!(from_fn(|| rank.poll_event()).find_map(get_error), Some(Some(Error::Failed(cause.clone().into()))));
    }
}

/// Rank 0 has taken the exclusion of rank 1 for a regular exit. Rank 1 then loses its message, and finalizes much later.
#[test]
fn failure_of_a_local_finalize_fails_a_rank_whose_own_has_succeeded() {
    let mut cluster = Cluster::join_with_budgets(4 << 20);
    for rank in [0, 2, 3] {
        cluster.ranks[rank].begin_finalize_with_site(cluster.now, false);
        cluster.ranks[rank].record_site_outcome(cluster.now, None);
    }
    cluster.run_for(Duration::from_secs(5));
    cluster.ranks[1].begin_finalize_with_site(cluster.now, false);
    cluster.run_for(Duration::from_secs(1));
    let (sites, timeout) = (["ocean", "ocean"].map(String::from), Duration::from_secs(1));
    let cause = Cause::Unreachable { source: 0, destination: 1, sites, timeout };
    cluster.ranks[1]
        .record_site_outcome(cluster.now, Some(Failure { first: 0.into(), second: 1.into(), cause: cause.clone() }));
    cluster.run_for(Duration::from_secs(5));
    for rank in &mut cluster.ranks {
        let get_error = |event| if let RankEvent::Finalized(report) = event { Some(report.error) } else { None };
        assert_eq!(from_fn(|| rank.poll_event()).find_map(get_error), Some(Some(Error::Failed(cause.clone().into()))));
    }
}

/// Rank 0 waits in finalize, and is paused for `pause_duration` from 1 s before rank 1 calls it. With `do_relays_end`, its
/// relays are killed as it resumes. Returns whether each rank's finalize has failed, if it has ended.
fn pause_rank_in_finalize(pause_duration: Duration, do_relays_end: bool) -> [Option<bool>; 2] {
    let mut cluster = create_cluster(1);
    join_ranks(&mut cluster, 0..2);
    cluster.ranks[0].begin_finalize_with_site(cluster.now, false);
    cluster.run_for(Duration::from_secs(2));
    cluster.paused.insert(0);
    let resume_time = cluster.now + pause_duration;
    cluster.run_for(Duration::from_secs(1));
    cluster.ranks[1].begin_finalize_with_site(cluster.now, false);
    cluster.run_for(Duration::from_secs(1));
    assert!(cluster.ranks[1].is_job_closed());
    cluster.ranks[1].record_site_outcome(cluster.now, None);
    cluster.run_for(resume_time - cluster.now);
    // The runtime does this at the first status of the backlog, which says that the job is closed.
    cluster.ranks[0].record_site_outcome(cluster.now, None);
    cluster.paused.clear();
    (2..4).filter(|_| do_relays_end).for_each(|index| cluster.kill_engine(index));
    cluster.run_for(Duration::from_secs(3));
    let has_failed = |event| if let RankEvent::Finalized(report) = event { Some(report.error.is_some()) } else { None };
    [0, 1].map(|rank| from_fn(|| cluster.ranks[rank].poll_event()).find_map(has_failed))
}

#[test]
fn rank_that_is_paused_in_finalize_has_the_outcome_of_the_others() {
    assert_eq!(pause_rank_in_finalize(TIMEOUT, false), [Some(false); 2]);
    for pause_duration in [ERROR_DEADLINE, 2 * ERROR_DEADLINE] {
        let outcomes = [false, true].map(|do_relays_end| pause_rank_in_finalize(pause_duration, do_relays_end));
        assert_eq!(outcomes, [[Some(true); 2]; 2], "pause_duration is {pause_duration:?}");
    }
}

/// Rank 0 is paused before rank 1 calls finalize. Its relays restart without the declared failure, and echo its own stale run log.
#[test]
fn rank_that_is_paused_in_finalize_fails_with_the_others_at_restarted_relays() {
    let mut cluster = create_cluster(1);
    join_ranks(&mut cluster, 0..2);
    cluster.ranks[0].begin_finalize_with_site(cluster.now, false);
    cluster.run_for(Duration::from_secs(2));
    cluster.paused.insert(0);
    cluster.run_for(Duration::from_secs(1));
    cluster.ranks[1].begin_finalize_with_site(cluster.now, false);
    cluster.ranks[1].record_site_outcome(cluster.now, None);
    cluster.run_for(Duration::from_secs(1));
    (2..4).for_each(|index| cluster.kill_engine(index));
    cluster.run_for(2 * ERROR_DEADLINE);
    (4..2 + cluster.relays.len()).for_each(|index| cluster.kill_engine(index));
    (0..2).for_each(|relay| cluster.restart_relay(relay));
    cluster.run_for(Duration::from_secs(2));
    cluster.ranks[0].record_site_outcome(cluster.now, None);
    cluster.paused.remove(&0);
    cluster.run_for(Duration::from_secs(5));
    let has_failed = |event| if let RankEvent::Finalized(report) = event { Some(report.error.is_some()) } else { None };
    let outcomes = [0, 1].map(|rank| from_fn(|| cluster.ranks[rank].poll_event()).find_map(has_failed));
    assert_eq!(outcomes, [Some(true); 2]);
}

fn poll_finalize_failure(rank: &mut RankEngine) -> Option<bool> {
    let has_failed = |event| if let RankEvent::Finalized(report) = event { Some(report.error.is_some()) } else { None };
    from_fn(|| rank.poll_event()).find_map(has_failed)
}

/// Rank 0 resumes at the declared failure of rank 1, whose relays hold that back for `link_delay`.
#[test]
fn rank_that_is_paused_in_finalize_fails_by_a_failure_that_still_crosses_the_link() {
    for link_delay in [20, 300, 1000].map(Duration::from_millis) {
        let mut cluster = create_cluster(1);
        join_ranks(&mut cluster, 0..2);
        cluster.ranks[0].begin_finalize_with_site(cluster.now, false);
        cluster.run_for(Duration::from_secs(2));
        cluster.paused.insert(0);
        cluster.run_for(Duration::from_secs(1));
        cluster.ranks[1].begin_finalize(cluster.now);
        run_until_failure(&mut cluster);
        cluster.ranks[0].record_site_outcome(cluster.now, None);
        cluster.paused = (4..6).collect();
        cluster.run_for(link_delay);
        cluster.paused.clear();
        cluster.run_for(Duration::from_secs(3));
        let outcomes = [0, 1].map(|rank| poll_finalize_failure(&mut cluster.ranks[rank]));
        assert_eq!(outcomes, [Some(true); 2], "link_delay is {link_delay:?}");
    }
}

/// Pauses rank 0 once it is prepared, during the native finalize of rank 1. Returns 1 s into the pause.
fn pause_prepared_rank() -> Cluster {
    let mut cluster = create_cluster(1);
    join_ranks(&mut cluster, 0..2);
    cluster.ranks[0].begin_finalize(cluster.now);
    cluster.ranks[1].begin_finalize_with_site(cluster.now, false);
    cluster.run_for(Duration::from_secs(1));
    cluster.paused.insert(0);
    cluster.ranks[1].record_site_outcome(cluster.now, None);
    cluster.run_for(Duration::from_secs(1));
    cluster
}

/// Runs `cluster` until rank 1 declares a failure on a pause that began 1 s ago.
fn run_until_failure(cluster: &mut Cluster) {
    let deadline = cluster.now + ERROR_DEADLINE - Duration::from_secs(1);
    while !from_fn(|| cluster.ranks[1].poll_event()).any(|event| matches!(event, RankEvent::Failure(_))) {
        assert!(cluster.now < deadline, "rank 1 has made no failure");
        cluster.run_step(|_| {});
    }
}

#[test]
fn paused_prepared_rank_fails_by_a_failure_that_still_crosses_the_link() {
    for link_delay in [20, 300, 1000].map(Duration::from_millis) {
        let mut cluster = pause_prepared_rank();
        run_until_failure(&mut cluster);
        cluster.paused = (4..6).collect();
        cluster.run_for(link_delay);
        cluster.paused.clear();
        cluster.run_for(Duration::from_secs(3));
        let outcomes = [0, 1].map(|rank| poll_finalize_failure(&mut cluster.ranks[rank]));
        assert_eq!(outcomes, [Some(true); 2], "link_delay is {link_delay:?}");
    }
}

/// Rank 0 is prepared early in the pause of rank 1, whose return takes 0.2 s to reach the other site. Returns which ranks fail.
fn finalize_with_one_paused_rank(pause_duration: Duration) -> Vec<Option<bool>> {
    let mut cluster = begin_finalize_beside_a_paused_rank();
    cluster.run_for(pause_duration - Duration::from_secs(1));
    cluster.ranks[1].record_site_outcome(cluster.now, None);
    cluster.paused = (6..8).collect();
    cluster.run_for(Duration::from_millis(200));
    cluster.paused.clear();
    cluster.run_for(ERROR_DEADLINE);
    cluster.ranks.iter_mut().map(poll_finalize_failure).collect()
}

/// Returns as the last rank calls finalize, 1 s into the pause of rank 1.
fn begin_finalize_beside_a_paused_rank() -> Cluster {
    let mut cluster = create_cluster(2);
    join_ranks(&mut cluster, 0..4);
    [0, 2].into_iter().for_each(|rank| cluster.ranks[rank].begin_finalize(cluster.now));
    cluster.ranks[1].begin_finalize_with_site(cluster.now, false);
    cluster.run_for(Duration::from_secs(2));
    cluster.paused.insert(1);
    cluster.run_for(Duration::from_secs(1));
    cluster.ranks[3].begin_finalize(cluster.now);
    cluster
}

#[test]
fn site_with_one_paused_rank_has_the_outcome_of_the_other_site() {
    let pause_durations =
        (-20..60).map(|index| Duration::from_secs_f64(TIMEOUT.as_secs_f64() + 0.05 * f64::from(index)));
    let mut outcomes = Vec::from_iter(pause_durations.map(finalize_with_one_paused_rank));
    assert_eq!(outcomes[20], [Some(false); 4], "a pause of failure_timeout has failed finalize");
    outcomes.dedup();
    assert_eq!(outcomes, [[Some(false); 4], [Some(true); 4]]);
}

/// Rank 0 is paused too after the last call, and resumes 50 ms after rank 1.
#[test]
fn site_with_two_paused_ranks_has_the_outcome_of_the_other_site() {
    let list_failures = |pause_duration| {
        let mut cluster = begin_finalize_beside_a_paused_rank();
        cluster.run_for(Duration::from_secs(1));
        cluster.paused.insert(0);
        cluster.run_for(pause_duration - Duration::from_secs(2));
        cluster.ranks[1].record_site_outcome(cluster.now, None);
        cluster.paused = [0, 6, 7].into();
        cluster.run_for(Duration::from_millis(50));
        cluster.paused.remove(&0);
        cluster.run_for(Duration::from_millis(150));
        cluster.paused.clear();
        cluster.run_for(ERROR_DEADLINE);
        Vec::from_iter(cluster.ranks.iter_mut().map(poll_finalize_failure))
    };
    let mut outcomes =
        Vec::from_iter((30..60).map(|index| TIMEOUT + index * Duration::from_millis(50)).map(list_failures));
    outcomes.dedup();
    assert_eq!(outcomes, [[Some(false); 4], [Some(true); 4]]);
}

/// Rank 0 waits in finalize, and `is_dropped` applies from 0.1 s before rank 1 calls it. Returns which ranks fail.
fn finalize_after_cut(is_dropped: FrameFilter) -> [Option<bool>; 2] {
    let mut cluster = create_cluster(1);
    join_ranks(&mut cluster, 0..2);
    cluster.ranks[0].begin_finalize_with_site(cluster.now, false);
    cluster.run_for(Duration::from_secs(2));
    cluster.is_dropped = is_dropped;
    cluster.run_for(Duration::from_millis(100));
    cluster.ranks[1].begin_finalize_with_site(cluster.now, false);
    let (deadline, mut pending_ranks) = (cluster.now + 2 * ERROR_DEADLINE, vec![0, 1]);
    while cluster.now < deadline {
        cluster.run_step(|_| {});
        // Like the runtime, a rank passes on its site's success once the job is closed.
        for rank in Vec::from_iter(pending_ranks.extract_if(.., |rank| cluster.ranks[*rank].is_job_closed())) {
            cluster.ranks[rank].record_site_outcome(cluster.now, None);
        }
    }
    [0, 1].map(|rank| poll_finalize_failure(&mut cluster.ranks[rank]))
}

/// The engines 2 and 3 are the relays of rank 0.
#[test]
fn cut_of_any_direction_just_before_the_last_finalize_fails_both_sites() {
    let is_wide_area: FrameFilter = |source, destination, _| matches!((source, destination), (2..4, 4..) | (4.., 2..4));
    let is_outbound: FrameFilter = |source, destination, _| matches!((source, destination), (2..4, 4..));
    let is_inbound: FrameFilter = |source, destination, _| matches!((source, destination), (4.., 2..4));
    assert_eq!([is_wide_area, is_outbound, is_inbound].map(finalize_after_cut), [[Some(true); 2]; 3]);
}

/// Every rank has seen a long silence, so none can rely on the confirmation of another. A second outage follows.
#[test]
fn finalize_succeeds_after_outages_that_end_within_the_timeout() {
    for gap_duration in [1, 2, 3, 4].map(Duration::from_secs) {
        let mut cluster = create_cluster(2);
        join_ranks(&mut cluster, 0..4);
        (0..4).for_each(|rank| cluster.ranks[rank].begin_finalize_with_site(cluster.now, false));
        cluster.run_for(Duration::from_secs(1));
        cluster.paused = (0..4).collect();
        cluster.run_for(TIMEOUT);
        (0..4).for_each(|rank| cluster.ranks[rank].record_site_outcome(cluster.now, None));
        cluster.paused.clear();
        cluster.run_for(gap_duration);
        (4..8).for_each(|index| cluster.kill_engine(index));
        cluster.run_for(TIMEOUT);
        (0..4).for_each(|relay| cluster.restart_relay(relay));
        cluster.run_for(Duration::from_secs(3));
        let outcomes = Vec::from_iter(cluster.ranks.iter_mut().map(poll_finalize_failure));
        assert_eq!(outcomes, [Some(false); 4], "gap_duration is {gap_duration:?}");
    }
}

/// Counts how often any receive is checked for open sources.
struct CountingGate {
    check_count: Arc<AtomicUsize>,
}

impl MatchGate for CountingGate {
    fn claim_receive(&self, _envelope: &Envelope) -> Claim {
        Claim::Granted
    }

    fn report_exhausted(&self) -> bool {
        self.check_count.fetch_add(1, Relaxed);
        false
    }
}

#[test]
fn wildcard_match_does_not_check_the_other_receives() {
    const RECEIVE_COUNT: usize = 100;
    let mut cluster = Cluster::join_with_budgets(4 << 20);
    cluster.ranks[1].begin_finalize(cluster.now);
    cluster.run_for(Duration::from_secs(1));
    let check_count = Arc::new(AtomicUsize::new(0));
    // The receives of context 0 match. Those of context 1 have only the finalizing rank as a remote source.
    for (context, group) in [(0, 0..4), (1, 1..4)] {
        for _ in 0..RECEIVE_COUNT {
            let gate = Arc::new(CountingGate { check_count: check_count.clone() });
            let (pattern, group) = (Pattern { source: None, context, tag: None }, RankSet::from(group.clone()).into());
            let request =
                ReceiveRequest { pattern, group: Some(group), gate: Some(gate), buffer: Box::new(Vec::new()) };
            cluster.ranks[2].post_receive(cluster.now, request);
        }
    }
    for _ in 0..RECEIVE_COUNT {
        cluster.post_send((0, 0), SendMode::Standard, vec![1]);
        cluster.run_for(Duration::from_millis(20));
    }
    let is_received = |event: &RankEvent| matches!(event, RankEvent::ReceiveCompleted { result: Ok(_), .. });
    assert_eq!(from_fn(|| cluster.ranks[2].poll_event()).filter(is_received).count(), RECEIVE_COUNT);
    assert_eq!(check_count.load(Relaxed), RECEIVE_COUNT);
}
