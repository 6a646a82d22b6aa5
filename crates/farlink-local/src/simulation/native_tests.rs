//! The site's promises with a native channel, and the path that its bytes take.

use std::time::Duration;

use farlink_config::Job;

use super::checker::check_results;
use super::native::{NativeScenario, Phase};
use super::program::Program;
use super::scenario::{Effect, Family, Message, Scenario};
use super::site::Site;
use super::{create_message, read_seeds, run_scenario};
use crate::native::Activity;

const FOREVER: u64 = 1 << 40;
const POLLING: Phase = (FOREVER, None);

fn check_family(family: Family) {
    // The channel's timer runs throughout a pause, so a long `failure_timeout` would only add ticks.
    let scenarios = read_seeds().map(|seed| Scenario::generate(family, seed));
    for mut scenario in scenarios.filter(|scenario| family == Family::FinalizeRace || scenario.failure_timeout <= 3000)
    {
        scenario.native = Some(NativeScenario::generate(scenario.hosts.len(), scenario.seed));
        assert_eq!(check_results(&scenario, &run_scenario(&scenario)), Ok(()), "{scenario:?}");
    }
}

#[test]
fn messages_arrive_once_and_in_order_whenever_ranks_poll() {
    check_family(Family::FinalizeRace);
}

#[test]
fn outages_of_up_to_the_timeout_cause_no_error() {
    check_family(Family::Transient);
}

#[test]
fn lost_ranks_fail_their_operations_in_time() {
    check_family(Family::Loss);
}

#[test]
fn cut_between_two_hosts_fails_their_pairs_although_the_channel_works() {
    check_family(Family::PairCut);
}

/// Has `messages` after an exchange that grants credit. Each rank polls until 200 ms, and then has its `phases`.
fn create_pair_scenario(phases: [&[Phase]; 2], messages: &[Message], loses_payloads: bool) -> Scenario {
    let greeting = create_message(9, 8, 0, 0);
    let greetings = [Message { source: 1, destination: 0, ..greeting.clone() }, greeting];
    let phases = phases.map(|phases| [&[(200, None)], phases].concat()).into();
    Scenario {
        failure_timeout: 3000,
        hosts: vec![0, 1],
        messages: [&greetings, messages].concat(),
        finalize_times: vec![5000; 2],
        native: Some(NativeScenario { phases, max_delay: 1, loses_payloads, payload_delay: 0, traffic_end_time: 0 }),
        ..Scenario::default()
    }
}

fn run_pair(phases: [&[Phase]; 2], messages: &[Message]) -> [Program; 2] {
    let scenario = create_pair_scenario(phases, messages, false);
    let programs = run_scenario(&scenario);
    assert_eq!(check_results(&scenario, &programs), Ok(()));
    let mut programs = programs.into_iter().map(|(program, _)| program);
    [(); 2].map(|()| programs.next().unwrap())
}

fn find_completion_time(program: &Program) -> u64 {
    program.operations.iter().map(|operation| operation.outcome.as_ref().unwrap().0).max().unwrap()
}

#[test]
fn rank_that_computes_gets_no_payload_by_tcp() {
    let computing = [(900, Some(Activity::Computing)), POLLING];
    for receive_time in [100, 1200] {
        let halos = [8, 4000, 40_000, 200_000].map(|length| create_message(0, length, 300, receive_time));
        let answers = halos.clone().map(|halo| Message { source: 1, destination: 0, ..halo });
        let programs = run_pair([&[POLLING], &computing], &[halos, answers].concat());
        assert_eq!(programs.map(|program| program.tcp_payload_byte_count), [0, 0], "receives at {receive_time} ms");
    }
}

#[test]
fn long_computation_moves_only_overdue_messages_to_tcp() {
    let messages = [create_message(0, 100, 300, 100), create_message(0, 4000, 2000, 100)];
    let [_, receiver] = run_pair([&[POLLING], &[(2000, Some(Activity::Computing)), POLLING]], &messages);
    assert_eq!(receiver.tcp_payload_byte_count, 100);
}

#[test]
fn send_to_a_rank_that_never_polls_completes() {
    for (activity, max_delay) in
        [(Activity::Blocked, 30), (Activity::Calling, 40), (Activity::Forwarding, 30), (Activity::Computing, 1030)]
    {
        for length in [8, 40_000] {
            let message = Message { is_synchronous: true, ..create_message(0, length, 300, 100) };
            let [sender, _] = run_pair([&[POLLING], &[(FOREVER, Some(activity))]], &[message]);
            let delay = find_completion_time(&sender) - 300;
            assert!(delay <= max_delay, "{length} bytes take {delay} ms during {activity:?}");
        }
    }
}

#[test]
fn waiting_receiver_gets_the_payload_of_a_sender_that_computes() {
    let [_, receiver] =
        run_pair([&[(FOREVER, Some(Activity::Computing))], &[POLLING]], &[create_message(0, 40_000, 300, 100)]);
    assert!(find_completion_time(&receiver) <= 330, "{} ms", find_completion_time(&receiver));
}

#[test]
fn short_sends_beyond_the_credit_do_not_wait_for_a_receiver_that_computes() {
    let messages = vec![create_message(0, 1000, 300, 4000); 100];
    let [sender, _] = run_pair([&[POLLING], &[(3000, Some(Activity::Computing)), POLLING]], &messages);
    assert!(find_completion_time(&sender) <= 400, "{} ms", find_completion_time(&sender));
}

#[test]
fn lost_direct_payload_fails_both_ranks_but_not_while_one_computes() {
    for computing_duration in [0, 20_000] {
        let phases = [(200, None), (computing_duration, Some(Activity::Computing)), POLLING];
        let scenario = create_pair_scenario([&[POLLING], &phases], &[create_message(0, 40_000, 300, 100)], true);
        for (program, _) in run_scenario(&scenario) {
            let outcomes = program.operations.iter().map(|operation| operation.outcome.as_ref().unwrap());
            let error_times = Vec::from_iter(outcomes.filter(|outcome| outcome.1.is_err()).map(|outcome| outcome.0));
            let expected_times = computing_duration + 6000..computing_duration + 16_000;
            assert!(matches!(error_times[..], [time] if expected_times.contains(&time)), "{error_times:?}");
        }
    }
}

#[test]
fn timeout_of_a_direct_transfer_starts_when_the_other_traffic_of_its_library_ends() {
    let mut scenario = create_pair_scenario([&[POLLING]; 2], &[create_message(0, 40_000, 300, 100)], true);
    scenario.native.as_mut().unwrap().traffic_end_time = 30_000;
    for (program, _) in run_scenario(&scenario) {
        let error_time = find_completion_time(&program);
        assert!((36_000..40_000).contains(&error_time), "{error_time} ms");
    }
}

#[test]
fn rank_timeout_does_not_apply_to_a_direct_transfer() {
    let scenario = create_pair_scenario([&[POLLING]; 2], &[create_message(0, 40_000, 300, 100)], true);
    let (failure_timeout, rank_timeout) = (Duration::from_secs(30), Some(Duration::from_secs(3)));
    let job = Job { failure_timeout, rank_timeout, ..Job::new("test", "job.secret") };
    for (program, _) in Site::from_job(&scenario, job).run_ranks() {
        let error_time = find_completion_time(&program);
        assert!((33_000..37_000).contains(&error_time), "{error_time} ms");
    }
}

#[test]
fn direct_transfer_outlasts_the_backoff_of_its_library_after_repeated_cuts() {
    const LAST_CUT_END: u64 = 20_400;
    let mut scenario = create_pair_scenario([&[POLLING]; 2], &[create_message(0, 40_000, 300, 100)], true);
    let create_cut = |index: u64| (Effect::Cut { hosts: [0, 1] }, 400 + index * 3500..2900 + index * 3500);
    (scenario.faults, scenario.finalize_times) = ((0..6).map(create_cut).collect(), vec![60_000; 2]);
    for (program, _) in run_scenario(&scenario) {
        let error_time = find_completion_time(&program);
        assert!((2 * LAST_CUT_END..4 * LAST_CUT_END).contains(&error_time), "{error_time} ms");
    }
}

/// Returns whether an operation fails if a direct transfer takes ten times `failure_timeout`.
fn fails_slow_direct_transfer(traffic_end_time: u64) -> bool {
    let mut scenario = create_pair_scenario([&[POLLING]; 2], &[create_message(0, 40_000, 300, 100)], false);
    let native = scenario.native.as_mut().unwrap();
    (native.payload_delay, native.traffic_end_time) = (30_000, traffic_end_time);
    let mut operations = run_scenario(&scenario).into_iter().flat_map(|(program, _)| program.operations);
    operations.any(|operation| operation.outcome.unwrap().1.is_err())
}

#[test]
fn direct_transfer_waits_behind_the_other_traffic_of_its_library() {
    assert!(!fails_slow_direct_transfer(30_000));
}

/// The transfer should succeed, as it does if the library's sockets show the traffic.
#[test]
fn known_issue_direct_transfer_behind_traffic_without_tcp_sockets_fails_its_pair() {
    assert!(fails_slow_direct_transfer(0));
}

/// TCP works, so the message should only be delayed.
#[test]
fn known_issue_lost_direct_payload_is_not_repeated_on_tcp() {
    let scenario = create_pair_scenario([&[POLLING]; 2], &[create_message(0, 40_000, 300, 100)], true);
    let (receiver, _) = &run_scenario(&scenario)[1];
    assert!(receiver.operations.iter().any(|operation| matches!(operation.outcome, Some((_, Err(_))))));
}
