//! Open bugs of the local path. Each test passes only while its bug shows.

use super::checker::{Rule, check_results};
use super::scenario::{ERROR_MARGIN, Effect, Message, Scenario};
use super::{create_message, run_scenario};

const FAULT_TIME: u64 = 2000;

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

/// Correct: the receive fails within `failure_timeout` + 3 s of its source's pause, although the ranks around it resume.
#[test]
fn known_issue_return_of_its_neighbors_restarts_the_timeout_of_a_silent_rank() {
    const TIMEOUT: u64 = 10_000;
    const RESUME_TIME: u64 = FAULT_TIME + 7000;
    let (source, paused_ranks) = (29, 4..68);
    let create_pause = |rank| {
        let end_time = if rank == source { u64::MAX } else { RESUME_TIME };
        (Effect::Pause { rank, stops_clock: false }, FAULT_TIME..end_time)
    };
    let scenario = Scenario {
        failure_timeout: TIMEOUT,
        hosts: (0..72).map(|rank| usize::from(paused_ranks.contains(&rank))).collect(),
        faults: paused_ranks.clone().map(create_pause).collect(),
        messages: vec![Message { source, destination: 0, ..create_message(0, 8, 2 * FAULT_TIME, RESUME_TIME) }],
        finalize_times: vec![3 * TIMEOUT; 72],
        exclusion_times: [(source, FAULT_TIME + TIMEOUT)].into(),
        loss_times: [(source, FAULT_TIME)].into(),
        ..Scenario::default()
    };
    let programs = run_scenario(&scenario);
    let (time, result) = programs[0].0.operations[0].outcome.as_ref().expect("the receive completes");
    let late_times = FAULT_TIME + TIMEOUT + ERROR_MARGIN + 1..RESUME_TIME + TIMEOUT + ERROR_MARGIN;
    assert!(result.is_err() && late_times.contains(time), "{result:?} at {time} ms");
}
