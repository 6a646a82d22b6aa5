//! Open bugs of the local path. Each test passes only while its bug shows.

use farlink_proto::{Cause, Error};

use super::checker::{Rule, check_results};
use super::scenario::{ERROR_MARGIN, Effect, Message, Scenario};
use super::{create_message, run_scenario};

const FAULT_TIME: u64 = 2000;

/// Cuts the host of ranks 4 and 5 from three others for `duration`. Later, rank 0 sends to rank 6, on another host.
/// Returns the error of that receive.
fn find_error_after_host_cut(failure_timeout: u64, duration: u64) -> Option<Error> {
    let send_time = FAULT_TIME + failure_timeout + 2 * ERROR_MARGIN;
    let create_cut = |host| (Effect::Cut { hosts: [2, host] }, FAULT_TIME..FAULT_TIME + duration);
    let scenario = Scenario {
        failure_timeout,
        hosts: vec![0, 0, 1, 1, 2, 2, 3, 3],
        faults: [0, 1, 3].map(create_cut).into(),
        messages: vec![Message { destination: 6, ..create_message(0, 8, send_time, 0) }],
        finalize_times: vec![send_time; 8],
        ..Scenario::default()
    };
    run_scenario(&scenario)[6].0.operations[0].outcome.clone().expect("the receive completes").1.err()
}

/// Correct: no `duration` fails the message, because no fault separates ranks 0 and 6.
#[test]
fn known_issue_host_that_returns_from_a_cut_excludes_a_rank_of_another_host() {
    const TIMEOUT: u64 = 3000;
    for duration in [TIMEOUT, TIMEOUT + ERROR_MARGIN] {
        assert_eq!(find_error_after_host_cut(TIMEOUT, duration), None, "duration {duration}");
    }
    let durations = (TIMEOUT..TIMEOUT + ERROR_MARGIN).step_by(10);
    let errors = Vec::from_iter(durations.filter_map(|duration| find_error_after_host_cut(TIMEOUT, duration)));
    let is_exclusion_by_cut_host = |error: &Error| matches!(error, Error::Failed(cause) if matches!(**cause, Cause::Unreachable { source: 4 | 5, .. }));
    assert!(errors.iter().all(is_exclusion_by_cut_host), "{errors:?}");
    assert!(!errors.is_empty(), "no duration failed the message");
}

/// Correct: the receive fails within `failure_timeout` + 3 s of its source's pause, whichever ranks die meanwhile.
#[test]
fn known_issue_loss_of_all_observers_restarts_the_timeout_of_a_silent_rank() {
    const TIMEOUT: u64 = 60_000;
    const RANK_COUNT: usize = 24;
    const KILL_TIME: u64 = FAULT_TIME + TIMEOUT - 5000;
    let (source, destination) = (12, 14);
    let create_scenario = |survivors: &[usize]| {
        let killed_ranks = (0..RANK_COUNT).filter(|rank| *rank != source && !survivors.contains(rank));
        let kills = killed_ranks.map(|rank| (Effect::Kill { rank }, KILL_TIME..u64::MAX));
        let pause = (Effect::Pause { rank: source, stops_clock: false }, FAULT_TIME..u64::MAX);
        Scenario {
            failure_timeout: TIMEOUT,
            hosts: (0..RANK_COUNT).collect(),
            faults: kills.chain([pause]).collect(),
            messages: vec![Message { source, destination, ..create_message(0, 8, 2 * FAULT_TIME, 0) }],
            finalize_times: vec![3 * TIMEOUT; RANK_COUNT],
            exclusion_times: [(source, FAULT_TIME + TIMEOUT)].into(),
            loss_times: [(source, FAULT_TIME)].into(),
            ..Scenario::default()
        }
    };
    let with_observer = create_scenario(&[source - 1, destination]);
    assert_eq!(check_results(&with_observer, &run_scenario(&with_observer)), Ok(()));

    let scenario = create_scenario(&[destination]);
    let programs = run_scenario(&scenario);
    assert_eq!(check_results(&scenario, &programs).map_err(|(rule, _)| rule), Err(Rule::ErrorInTime));
    let (time, result) = programs[destination].0.operations[0].outcome.as_ref().expect("the receive completes");
    let restarted_deadlines = KILL_TIME + TIMEOUT..KILL_TIME + TIMEOUT + ERROR_MARGIN;
    assert!(result.is_err() && restarted_deadlines.contains(time), "{result:?} at {time} ms");
}
