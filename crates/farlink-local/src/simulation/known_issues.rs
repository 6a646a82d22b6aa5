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

/// Returns how long after the cut of two hosts a receive between them fails. It is posted at `receive_time`, after an
/// earlier message. Most ranks are on the source's host, and the destination's neighbors are on a third one.
fn measure_error_delay_of_a_cut(seed: u64, timeout: u64, receive_time: u64) -> u64 {
    let (source, destination, end_time) = (3, 9, 5 * timeout);
    let messages = [(0, 0, 0), (1, end_time, receive_time)].map(|(tag, send_time, receive_time)| Message {
        source,
        destination,
        ..create_message(tag, 8, send_time, receive_time)
    });
    let scenario = Scenario {
        seed,
        failure_timeout: timeout,
        hosts: vec![0, 0, 0, 0, 0, 0, 0, 0, 2, 1, 2],
        faults: vec![(Effect::Cut { hosts: [0, 1] }, FAULT_TIME..u64::MAX)],
        messages: messages.into(),
        finalize_times: vec![end_time; 11],
        ..Scenario::default()
    };
    let programs = run_scenario(&scenario);
    let (time, result) = programs[destination].0.operations[1].outcome.as_ref().expect("the receive completes");
    assert!(result.is_err(), "{result:?}");
    time - FAULT_TIME
}

/// Correct: the receive fails within `failure_timeout` + 3 s of the cut.
#[test]
fn known_issue_error_is_late_after_a_cut_from_the_host_with_most_ranks() {
    const TIMEOUT: u64 = 10_000;
    let max_delay = (0..40).map(|seed| measure_error_delay_of_a_cut(seed, TIMEOUT, 1000)).max().unwrap();
    assert!((TIMEOUT + ERROR_MARGIN + 1..TIMEOUT + ERROR_MARGIN + 400).contains(&max_delay), "{max_delay} ms");
}

/// Correct: the receive fails at once, because the cut is older than `failure_timeout` + 3 s.
#[test]
fn known_issue_cut_of_an_idle_pair_is_timed_only_from_its_next_operation() {
    const TIMEOUT: u64 = 10_000;
    let delay = measure_error_delay_of_a_cut(0, TIMEOUT, FAULT_TIME + 2 * TIMEOUT);
    assert!((3 * TIMEOUT..3 * TIMEOUT + ERROR_MARGIN).contains(&delay), "{delay} ms");
}
