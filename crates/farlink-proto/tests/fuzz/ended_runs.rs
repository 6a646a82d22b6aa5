//! What relays keep of runs that have ended or are paused, and how that affects the next submission.

use std::iter::from_fn;
use std::ops::Range;
use std::time::Duration;

use farlink_codec::ByteOrder;
use farlink_config::Job;
use farlink_proto::{
    Cause, Engine, JoinError, Network, OperatorRequest, RankEngine, RankEvent, RankLaunch, RankOptions,
    encode_operator_request,
};

use crate::cluster::Cluster;
use crate::known_issues_failures::{
    ERROR_DEADLINE, JOIN_DURATION, SITE_SIZE, STALL_DEADLINE, create_cluster, join_ranks, post_receive,
    start_lan_stall, take_receive_results,
};

/// The engines of the second submissions of both sites, and the engine of the first relay.
const RESUBMISSION: Range<usize> = 4..8;
const FIRST_RELAY: usize = 8;
/// The relays close the connections of a rank that is silent for this long.
const PAUSE_DURATION: Duration = Duration::from_secs(4);

/// Returns the bytes that the relays exchange in a second, long after the ranks of a stalled run have ended.
fn measure_idle_traffic(peer_count: usize) -> usize {
    let mut cluster = start_lan_stall(peer_count);
    cluster.run_for(STALL_DEADLINE + ERROR_DEADLINE);
    let results = take_receive_results(&mut cluster, SITE_SIZE..2 * SITE_SIZE);
    assert_eq!(results.iter().filter(|result| result.is_err()).count(), SITE_SIZE * peer_count);
    (0..2 * SITE_SIZE).for_each(|rank| cluster.kill_engine(rank));
    cluster.run_for(2 * ERROR_DEADLINE);
    let (end_time, mut byte_count) = (cluster.now + Duration::from_secs(1), 0);
    while cluster.now < end_time {
        cluster.run_step(|frame| byte_count += frame.get_length());
    }
    byte_count
}

#[test]
fn traffic_of_idle_relays_does_not_depend_on_the_failures_of_an_earlier_run() {
    let [few_pairs_bytes, all_pairs_bytes] = [1, SITE_SIZE].map(measure_idle_traffic);
    assert!(few_pairs_bytes > 0);
    assert!(all_pairs_bytes < few_pairs_bytes * 11 / 10, "{all_pairs_bytes} bytes against {few_pairs_bytes}");
}

/// Kills `rank`, and reports its exit to the relays of its site as `farlink exec` does.
pub fn kill_supervised_rank(cluster: &mut Cluster, rank: u32) {
    cluster.kill_engine(rank as usize);
    for relay in cluster.job.sites[cluster.job.find_site_of_rank(rank)].relays.clone() {
        let request = OperatorRequest::ReportExit { rank, supervisor: rank.into(), status: "signal 9".to_owned() };
        let frame = encode_operator_request(&cluster.job, relay, request);
        let connection = cluster.relays[relay].handle_accepted(cluster.now, Network::Lan, None);
        cluster.relays[relay].handle_input(cluster.now, connection, frame.get_length(), vec![frame]);
    }
}

/// Kills `rank` of the first site at each step of a join. If the other site has a run, it must learn of the exit at once.
#[test]
fn exit_at_any_step_of_the_join_is_reported_at_once() {
    for rank in [0, 1] {
        let mut outcomes = Vec::new();
        for step_count in 0..40 {
            let mut cluster = create_cluster(2);
            cluster.paused = [3].into();
            cluster.run_for(JOIN_DURATION);
            cluster.paused.clear();
            (0..step_count).for_each(|_| cluster.run_step(|_| {}));
            kill_supervised_rank(&mut cluster, rank);
            cluster.run_for(JOIN_DURATION);
            let has_joined =
                from_fn(|| cluster.ranks[2].poll_event()).any(|event| matches!(event, RankEvent::Joined { .. }));
            if has_joined {
                post_receive(&mut cluster, rank as usize, 2);
                let results = take_receive_results(&mut cluster, 2..3);
                let is_reported = matches!(results[..], [Err(Cause::Exited { rank: exited, .. })] if exited == rank);
                assert!(is_reported, "rank {rank}, step {step_count}: {results:?}");
            }
            outcomes.push(has_joined);
        }
        assert!(!outcomes[0] && outcomes[39], "the steps do not span the commit: {outcomes:?}");
    }
}

#[test]
fn exit_between_the_commit_and_a_delayed_welcome_is_reported_at_once() {
    let mut cluster = create_cluster(2);
    cluster.paused = [3].into();
    cluster.run_for(JOIN_DURATION);
    cluster.paused = [1].into();
    join_ranks(&mut cluster, [0, 2, 3]);
    post_receive(&mut cluster, 1, 2);
    kill_supervised_rank(&mut cluster, 1);
    cluster.run_for(Duration::from_secs(1));
    let results = take_receive_results(&mut cluster, 2..3);
    assert!(matches!(results[..], [Err(Cause::Exited { rank: 1, .. })]), "{results:?}");
    // The leader does not wait to repeat the welcome.
    [0, 2, 3].into_iter().for_each(|rank| cluster.ranks[rank].begin_finalize(cluster.now));
    cluster.run_for(JOIN_DURATION);
    assert!(from_fn(|| cluster.ranks[0].poll_event()).any(|event| matches!(event, RankEvent::Finalized(_))));
}

#[test]
fn exit_before_the_welcome_to_a_failed_run_is_no_failed_start() {
    let mut cluster = create_cluster(2);
    cluster.paused = [3].into();
    cluster.run_for(JOIN_DURATION);
    cluster.paused = [1].into();
    cluster.run_for(Duration::from_millis(200));
    assert_eq!(cluster.relays[0].get_status(cluster.now).runs.len(), 1);
    [0, 2, 3].into_iter().for_each(|rank| kill_supervised_rank(&mut cluster, rank));
    cluster.run_for(Duration::from_millis(100));
    kill_supervised_rank(&mut cluster, 1);
    cluster.run_for(PAUSE_DURATION);
    let list_failed_starts =
        |cluster: &Cluster| Vec::from_iter(cluster.relays[0].get_status(cluster.now).startup.early_exits.into_keys());
    assert_eq!(list_failed_starts(&cluster), []);

    let (supervisor, byte_order) = (Some(1), ByteOrder::Little);
    let options = RankOptions {
        rank: 1,
        incarnation: 101,
        submission: 1,
        supervisor,
        byte_order,
        contact: vec![],
        launch: Default::default(),
    };
    cluster.ranks[1] = RankEngine::new(cluster.now, cluster.job.clone(), options);
    cluster.paused.remove(&1);
    cluster.run_for(JOIN_DURATION);
    kill_supervised_rank(&mut cluster, 1);
    cluster.run_for(JOIN_DURATION);
    assert_eq!(list_failed_starts(&cluster), [1]);
}

/// Returns the engine of a second process of `rank`.
fn create_second_process(cluster: &Cluster, rank: u32, submission: u64) -> RankEngine {
    let (incarnation, byte_order) = (100 + u64::from(rank), ByteOrder::Little);
    let options = RankOptions {
        rank,
        incarnation,
        submission,
        supervisor: None,
        byte_order,
        contact: vec![],
        launch: Default::default(),
    };
    RankEngine::new(cluster.now, cluster.job.clone(), options)
}

#[test]
fn exit_before_the_join_is_no_failure_on_the_restarted_rank() {
    let create_process = |cluster: &Cluster, rank: u32, incarnation| {
        let (supervisor, byte_order) = (Some(rank.into()), ByteOrder::Little);
        let launch = RankLaunch { label: "1".parse().ok(), start_time: None };
        let options = RankOptions { rank, incarnation, submission: 0, supervisor, byte_order, contact: vec![], launch };
        RankEngine::new(cluster.now, cluster.job.clone(), options)
    };
    let mut cluster = create_cluster(2);
    cluster.ranks = (0..4).map(|rank| create_process(&cluster, rank, rank.into())).collect();
    cluster.paused = [3].into();
    cluster.run_for(JOIN_DURATION);
    kill_supervised_rank(&mut cluster, 1);
    cluster.run_for(Duration::from_millis(100));
    cluster.ranks[1] = create_process(&cluster, 1, 101);
    cluster.paused = [3].into();
    cluster.run_for(JOIN_DURATION);
    cluster.paused.clear();
    join_ranks(&mut cluster, 0..4);
    assert_eq!(count_failures(&cluster, 0), 0);
}

fn count_failures(cluster: &Cluster, relay: usize) -> usize {
    cluster.relays[relay].get_status(cluster.now).runs.iter().map(|run| run.run_log.failures.len()).sum()
}

/// Returns a running job of two ranks and `relay_count` relays a site. The engines of `RESUBMISSION` are paused.
fn start_job(relay_count: usize) -> Cluster {
    let mut cluster = Cluster::from_sites(Job::new("resubmission", "unused"), "50 Mbps", [(2, relay_count); 2]);
    for rank in 0..4 {
        cluster.ranks.push(create_second_process(&cluster, rank, 1));
    }
    cluster.paused.extend(RESUBMISSION);
    join_ranks(&mut cluster, 0..4);
    cluster
}

fn resume_engines(cluster: &mut Cluster, engines: Range<usize>) {
    cluster.paused.retain(|engine| !engines.contains(engine));
}

/// Returns the outcomes of the joins that the engines of `RESUBMISSION` have completed.
fn take_join_results(cluster: &mut Cluster) -> Vec<Result<(), JoinError>> {
    let events = cluster.ranks[RESUBMISSION].iter_mut().flat_map(|rank| from_fn(|| rank.poll_event()));
    let get_result = |event| match event {
        RankEvent::Joined { .. } => Some(Ok(())),
        RankEvent::JoinFailed(error) => Some(Err(error)),
        _ => None,
    };
    events.filter_map(get_result).collect()
}

/// Submits both sites again beside the paused job, and then resumes that.
#[track_caller]
fn check_paused_job_survives(cluster: &mut Cluster) {
    resume_engines(cluster, RESUBMISSION);
    cluster.run_for(3 * PAUSE_DURATION);
    assert_eq!(take_join_results(cluster), []);
    resume_engines(cluster, 0..4);
    cluster.run_for(2 * PAUSE_DURATION);
    let results = take_join_results(cluster);
    assert!(matches!(results[..], [Err(JoinError::RunInProgress { .. }), _, _, _]), "{results:?}");
    let runs = cluster.relays[0].get_status(cluster.now).runs;
    assert!(runs.len() == 1 && runs[0].heard == (0..4).into() && runs[0].run_log.failures.is_empty(), "{runs:?}");
}

#[test]
fn paused_job_keeps_its_numbers_while_any_relay_has_not_restarted() {
    for (relay_count, restarted_relays) in [(2, &[0, 2][..]), (2, &[0, 1, 3]), (1, &[1])] {
        let mut cluster = start_job(relay_count);
        cluster.paused.extend(0..4);
        cluster.run_for(PAUSE_DURATION);
        restarted_relays.iter().for_each(|relay| cluster.restart_relay(*relay));
        check_paused_job_survives(&mut cluster);
    }
}

/// The second site's ranks close their connections to a paused relay, which resumes after they are paused.
#[test]
fn connections_that_closed_during_a_pause_of_the_relay_end_no_reservation() {
    for relay_count in [1, 2] {
        let mut cluster = start_job(relay_count);
        cluster.paused.insert(FIRST_RELAY + relay_count);
        cluster.run_for(2 * PAUSE_DURATION);
        cluster.paused = (0..FIRST_RELAY).collect();
        cluster.run_for(PAUSE_DURATION);
        check_paused_job_survives(&mut cluster);
    }
}

/// Pauses the ranks of `paused_ranks`, kills the job without any exit report, and returns whether the next run joins.
fn join_after_killed_job(relay_count: usize, paused_ranks: Range<usize>) -> bool {
    let mut cluster = start_job(relay_count);
    cluster.paused.extend(paused_ranks);
    cluster.run_for(PAUSE_DURATION);
    (0..4).for_each(|rank| cluster.kill_engine(rank));
    resume_engines(&mut cluster, RESUBMISSION);
    cluster.run_for(2 * PAUSE_DURATION);
    let results = take_join_results(&mut cluster);
    assert!(results.is_empty() || results == vec![Ok(()); 4], "{results:?}");
    !results.is_empty()
}

#[test]
fn job_that_was_killed_during_a_pause_of_one_site_does_not_delay_the_next_run() {
    assert!(join_after_killed_job(1, 0..2) && join_after_killed_job(2, 0..2) && join_after_killed_job(2, 3..4));
}

/// The next run should join. But no relay can tell this job from one that is still paused.
#[test]
fn known_issue_reservation_outlasts_a_job_that_was_killed_during_a_pause_of_every_site() {
    assert!(!join_after_killed_job(2, 0..4));
}

/// Resumes the first site's ranks while its next submission waits. They must end at once, and the next run must join.
#[track_caller]
fn check_resumed_ranks_end(end_other_site: fn(&mut Cluster)) {
    let mut cluster = start_job(2);
    post_receive(&mut cluster, 2, 0);
    post_receive(&mut cluster, 3, 1);
    cluster.paused.extend(0..2);
    cluster.run_for(PAUSE_DURATION);
    end_other_site(&mut cluster);
    // The run becomes idle, so the other site's reports no longer have all declared failures.
    cluster.run_for(2 * PAUSE_DURATION);
    resume_engines(&mut cluster, 4..6);
    cluster.run_for(JOIN_DURATION);
    resume_engines(&mut cluster, 0..2);
    cluster.run_for(JOIN_DURATION);
    let results = take_receive_results(&mut cluster, 0..2);
    assert!(matches!(results[..], [Err(_), Err(_)]), "{results:?}");
    // They write a checkpoint, which outlasts the grace period of a duplicate.
    cluster.run_for(2 * PAUSE_DURATION);
    (0..2).for_each(|rank| cluster.ranks[rank].begin_finalize(cluster.now));
    cluster.run_for(PAUSE_DURATION);
    for rank in 0..2 {
        assert!(from_fn(|| cluster.ranks[rank].poll_event()).any(|event| matches!(event, RankEvent::Finalized(_))));
        cluster.kill_engine(rank);
    }
    resume_engines(&mut cluster, RESUBMISSION);
    cluster.run_for(JOIN_DURATION);
    assert_eq!(take_join_results(&mut cluster), vec![Ok(()); 4]);
}

#[test]
fn resumed_ranks_of_a_cancelled_job_end_at_once_beside_a_resubmission() {
    check_resumed_ranks_end(|cluster| (2..4).for_each(|rank| kill_supervised_rank(cluster, rank)));
}

#[test]
fn resumed_ranks_of_an_aborted_job_end_at_once_beside_a_resubmission() {
    check_resumed_ranks_end(|cluster| {
        cluster.ranks[2].abort_job(cluster.now, 3);
        cluster.run_for(Duration::from_secs(1));
        (2..4).for_each(|rank| cluster.kill_engine(rank));
    });
}

/// The first relay is cut off while the run finishes, and the others restart.
#[test]
fn relay_that_has_missed_the_end_of_a_run_does_not_delay_the_next() {
    let mut cluster = start_job(2);
    cluster.is_dropped = |source, destination, _| source == FIRST_RELAY || destination == FIRST_RELAY;
    cluster.run_for(PAUSE_DURATION);
    (0..4).for_each(|rank| cluster.ranks[rank].begin_finalize(cluster.now));
    cluster.run_for(JOIN_DURATION);
    (0..4).for_each(|rank| cluster.kill_engine(rank));
    (1..4).for_each(|relay| cluster.restart_relay(relay));
    cluster.is_dropped = |_, _, _| false;
    cluster.run_for(PAUSE_DURATION);
    resume_engines(&mut cluster, RESUBMISSION);
    cluster.run_for(PAUSE_DURATION);
    assert_eq!(take_join_results(&mut cluster), vec![Ok(()); 4]);
}

#[test]
fn rank_that_returns_to_a_restarted_relay_gets_every_failure_of_an_idle_run() {
    let mut cluster = start_job(1);
    post_receive(&mut cluster, 3, 0);
    cluster.paused.extend(0..2);
    (2..4).for_each(|rank| kill_supervised_rank(&mut cluster, rank));
    cluster.run_for(2 * PAUSE_DURATION);
    cluster.restart_relay(0);
    cluster.run_for(JOIN_DURATION);
    resume_engines(&mut cluster, 0..2);
    cluster.run_for(JOIN_DURATION);
    let results = take_receive_results(&mut cluster, 0..1);
    assert!(matches!(results[..], [Err(Cause::Exited { rank: 3, .. })]), "{results:?}");
}

/// The receive should fail at once. The restarted relay does not know to which run the process belonged.
#[test]
fn known_issue_exit_during_a_restart_of_the_relays_is_only_a_silence() {
    for is_restarted in [false, true] {
        let mut cluster = start_job(1);
        post_receive(&mut cluster, 0, 2);
        cluster.kill_engine(0);
        if is_restarted {
            cluster.restart_relay(0);
        }
        kill_supervised_rank(&mut cluster, 0);
        cluster.run_for(PAUSE_DURATION);
        assert_eq!(take_receive_results(&mut cluster, 2..3).is_empty(), is_restarted);
    }
}

#[test]
fn delayed_first_join_is_not_attributed_to_an_earlier_run() {
    let mut cluster = Cluster::new();
    cluster.paused = [3].into();
    cluster.run_for(Duration::from_secs(11));
    // The last rank connects while its leader is paused.
    cluster.paused = [2].into();
    cluster.run_for(Duration::from_secs(1));
    let obstacles = from_fn(|| cluster.ranks[0].poll_event()).filter_map(|event| match event {
        RankEvent::JoinWaiting { obstacle } => Some(obstacle),
        _ => None,
    });
    let obstacle = obstacles.last().unwrap();
    assert!(obstacle.starts_with("every rank is connected, but they have not yet agreed on a run"), "{obstacle}");
}

/// Reports to the first relay that another process of rank 0 has exited before it joined.
fn report_failed_start(cluster: &mut Cluster) {
    let request =
        OperatorRequest::ReportEarlyExit { rank: 0, status: "exit status: 1".to_owned(), launch: Default::default() };
    let frame = encode_operator_request(&cluster.job, 0, request);
    let connection = cluster.relays[0].handle_accepted(cluster.now, Network::Lan, None);
    cluster.relays[0].handle_input(cluster.now, connection, frame.get_length(), vec![frame]);
}

/// Returns how many relays report a failed start.
fn count_failed_start_reports(cluster: &Cluster) -> usize {
    cluster.relays.iter().filter(|relay| !relay.get_status(cluster.now).startup.early_exits.is_empty()).count()
}

#[test]
fn failed_start_is_reported_beside_a_killed_job_but_not_beside_a_paused_one() {
    for killed_count in [0, 2, 4] {
        let mut cluster = start_job(1);
        (0..killed_count).for_each(|rank| cluster.kill_engine(rank));
        cluster.paused.extend(0..4);
        cluster.run_for(PAUSE_DURATION);
        report_failed_start(&mut cluster);
        cluster.run_for(PAUSE_DURATION);
        let exit_counts = [0, 1].map(|relay| cluster.relays[relay].get_status(cluster.now).startup.early_exits.len());
        assert_eq!(exit_counts, [usize::from(killed_count > 0); 2], "killed_count is {killed_count}");
    }
}

/// No relay can tell silent ranks from paused ones, so each reports the failed start beside the run until that has expired.
#[test]
fn failed_start_is_reported_after_a_job_has_died_silently() {
    for (is_silent, expected_counts) in [(false, [[4, 0], [4, 0]]), (true, [[0, 4], [4, 0]])] {
        let mut cluster = create_cluster(2);
        join_ranks(&mut cluster, 0..4);
        if is_silent {
            cluster.paused.extend(0..4);
        } else {
            (0..4).for_each(|rank| cluster.kill_engine(rank));
        }
        cluster.run_for(PAUSE_DURATION);
        report_failed_start(&mut cluster);
        // The samples are 1 s before and 2 s after the end of `failure_timeout`.
        let report_counts = [Duration::from_secs(3); 2].map(|duration| {
            cluster.run_for(duration);
            let startups = cluster.relays.iter().map(|relay| relay.get_status(cluster.now).startup);
            [count_failed_start_reports(&cluster), startups.map(|startup| startup.exits_beside_run.len()).sum()]
        });
        assert_eq!(report_counts, expected_counts, "is_silent is {is_silent}");
    }
}

#[test]
fn failed_duplicate_leaves_a_paused_job_alive_after_a_relay_restart_or_a_cut() {
    let count_reports = |relay_count, inject_fault: fn(&mut Cluster)| {
        let mut cluster = start_job(relay_count);
        cluster.paused.extend(0..4);
        cluster.run_for(PAUSE_DURATION);
        inject_fault(&mut cluster);
        cluster.run_for(Duration::from_secs(1));
        report_failed_start(&mut cluster);
        cluster.run_for(PAUSE_DURATION);
        let report_count = count_failed_start_reports(&cluster);
        cluster.is_dropped = |_, _, _| false;
        resume_engines(&mut cluster, 0..4);
        cluster.run_for(3 * PAUSE_DURATION);
        assert_eq!(cluster.relays[0].get_status(cluster.now).runs[0].heard, (0..4).into());
        assert_eq!((count_failures(&cluster, 0), count_failed_start_reports(&cluster)), (0, 0));
        report_count
    };
    assert_eq!(count_reports(2, |_| {}), 0);
    assert_eq!(count_reports(2, |cluster| cluster.restart_relay(0)), 0);
    assert_eq!(count_reports(1, |cluster| cluster.restart_relay(0)), 0);
    let cut_link =
        |cluster: &mut Cluster| cluster.is_dropped = |source, destination, _| source.min(destination) >= FIRST_RELAY;
    assert_eq!(count_reports(1, cut_link), 0);
}
