//! Runs the local path's protocol under seeded faults in virtual time. `tests.rs` covers the real sockets and threads.
//!
//! `FARLINK_LOCAL_SEEDS=A..B` replaces the seeds of each family.

mod checker;
mod known_issues;
mod native;
mod native_tests;
mod network;
mod overload;
mod partitions;
mod processor;
mod program;
mod rank_timeout;
mod scenario;
mod site;
mod wide_area;

use std::ops::Range;

use self::checker::{Rule, check_results};
use self::program::Program;
use self::scenario::{Family, Message, Scenario};
use self::site::{RECEIVE_BUFFER, Site};

fn run_scenario(scenario: &Scenario) -> Vec<(Program, bool)> {
    Site::new(scenario, scenario.failure_timeout).run_ranks()
}

fn read_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("FARLINK_LOCAL_SEEDS") else { return 0..100 };
    let (start, end) = text.split_once("..").expect("FARLINK_LOCAL_SEEDS has the form A..B");
    start.parse().unwrap()..end.parse().unwrap()
}

fn check_family(family: Family) {
    let find_violation = |seed| {
        let scenario = Scenario::generate(family, seed);
        let (rule, text) = check_results(&scenario, &run_scenario(&scenario)).err()?;
        Some(format!("seed {seed} violates {rule:?}: {text}\n{scenario:?}"))
    };
    let violations = Vec::from_iter(read_seeds().filter_map(find_violation));
    assert!(
        violations.is_empty(),
        "{} seeds fail; {}",
        violations.len(),
        violations[..violations.len().min(3)].join("\n")
    );
}

#[test]
fn ranks_that_finalize_at_any_time_lose_nothing() {
    check_family(Family::FinalizeRace);
}

#[test]
fn outages_of_up_to_the_timeout_cause_no_error() {
    check_family(Family::Transient);
}

#[test]
fn lost_ranks_fail_their_operations_in_time_and_no_others() {
    check_family(Family::Loss);
}

#[test]
fn each_of_successive_losses_fails_within_its_own_timeout() {
    check_family(Family::SuccessiveLosses);
}

#[test]
fn repeated_stalls_postpone_an_error_by_a_bounded_time() {
    check_family(Family::RepeatedStalls);
}

#[test]
fn cut_between_two_hosts_fails_their_pairs_in_time() {
    check_family(Family::PairCut);
}

#[test]
fn outage_near_the_timeout_leaves_no_rank_waiting() {
    check_family(Family::NearTimeout);
}

#[test]
fn last_survivors_of_a_site_reach_each_other_without_relays() {
    check_family(Family::MassDeath);
}

/// Rank 14 is none of the nine observers of rank 12, which all die shortly before its timeout.
#[test]
fn rank_detects_the_pause_of_a_rank_of_its_host_without_other_hosts() {
    let (source, destination, pause_time, failure_timeout) = (12, 14, 2000, 60_000);
    let killed_ranks = (0..24).filter(|rank| ![source, destination].contains(rank));
    let kills = killed_ranks.map(|rank| (scenario::Effect::Kill { rank }, failure_timeout..u64::MAX));
    let scenario = Scenario {
        failure_timeout,
        hosts: (0..24).map(|rank| if rank == destination { source } else { rank }).collect(),
        faults: kills
            .chain([(scenario::Effect::Pause { rank: source, stops_clock: false }, pause_time..u64::MAX)])
            .collect(),
        messages: vec![Message { source, destination, ..create_message(0, 8, 2 * pause_time, 0) }],
        finalize_times: vec![3 * failure_timeout; 24],
        exclusion_times: [(source, pause_time + failure_timeout)].into(),
        loss_times: [(source, pause_time)].into(),
        ..Scenario::default()
    };
    assert_eq!(check_results(&scenario, &run_scenario(&scenario)), Ok(()));
}

/// In these seeds, half of the site is lost, and a quorum peer of the other half fails during the quorum check.
#[test]
fn failure_of_a_quorum_peer_delays_no_other_failure() {
    for seed in [500, 902, 930] {
        let scenario = Scenario::generate(Family::SuccessiveLosses, seed);
        assert_eq!(check_results(&scenario, &run_scenario(&scenario)), Ok(()), "seed {seed}");
    }
}

/// In this seed, a rank settles and then pauses for good, and summaries fill a connection to it.
#[test]
fn finalize_does_not_wait_for_a_settled_rank_to_read() {
    let scenario = Scenario::generate(Family::RepeatedStalls, 1461);
    assert_eq!(check_results(&scenario, &run_scenario(&scenario)), Ok(()));
}

/// In these seeds, a settled sender sees the excluded receiver close its sockets before the notice of the timeout arrives.
#[test]
fn loss_is_reported_to_a_sender_that_takes_an_exclusion_for_an_exit() {
    for seed in [111, 939, 1218, 1770, 2078, 3856] {
        let scenario = Scenario::generate(Family::PairCut, seed);
        assert_eq!(check_results(&scenario, &run_scenario(&scenario)), Ok(()), "seed {seed}");
    }
}

/// Checks that `run` violates `rule` under some seed, and no other rule before that.
#[track_caller]
fn expect_violation(family: Family, rule: Rule, run: impl Fn(&mut Scenario) -> Vec<(Program, bool)>) {
    let find_rule = |seed| {
        let mut scenario = Scenario::generate(family, seed);
        let programs = run(&mut scenario);
        Some(check_results(&scenario, &programs).err()?.0)
    };
    assert_eq!((0..100).find_map(find_rule), Some(rule));
}

#[test]
fn checker_finds_early_and_late_failures() {
    expect_violation(Family::Transient, Rule::NoSpuriousError, |scenario| {
        Site::new(scenario, scenario.failure_timeout - 1000).run_ranks()
    });
    expect_violation(Family::Loss, Rule::ErrorInTime, |scenario| {
        Site::new(scenario, scenario.failure_timeout + 1500).run_ranks()
    });
}

#[test]
fn checker_finds_damaged_reordered_and_lost_messages() {
    expect_violation(Family::FinalizeRace, Rule::Delivery, |scenario| {
        let mut programs = run_scenario(scenario);
        let mut operations = programs.iter_mut().flat_map(|(program, _)| &mut program.operations);
        let outcome = operations.find(|operation| !operation.is_send).and_then(|operation| operation.outcome.as_mut());
        outcome.unwrap().1.as_mut().unwrap().iter_mut().take(1).for_each(|byte| *byte ^= 1);
        programs
    });
    expect_violation(Family::FinalizeRace, Rule::Order, |scenario| {
        scenario.messages.iter_mut().for_each(|message| message.send_time = 10_000 - message.send_time);
        run_scenario(scenario)
    });
    expect_violation(Family::FinalizeRace, Rule::NoHang, |scenario| {
        let hosts = [0, 1];
        scenario.faults.push((scenario::Effect::Cut { hosts }, 1000..u64::MAX));
        Site::new(scenario, 100 * (scenario.failure_timeout + 60_000)).run_ranks()
    });
}

fn create_message(tag: u32, length: usize, send_time: u64, receive_time: u64) -> Message {
    let (source, destination, is_synchronous, has_wildcard_receive) = (0, 1, false, false);
    Message { source, destination, tag, length, is_synchronous, has_wildcard_receive, send_time, receive_time }
}

/// Runs `messages` between two hosts, and returns the longest time that a send with tag 1 takes.
fn measure_control_delay(messages: Vec<Message>) -> u64 {
    let scenario = Scenario {
        failure_timeout: 3000,
        hosts: vec![0, 1],
        messages,
        finalize_times: vec![0; 2],
        ..Scenario::default()
    };
    let programs = run_scenario(&scenario);
    assert_eq!(check_results(&scenario, &programs), Ok(()));
    let sends = programs[0].0.operations.iter().filter(|send| scenario.messages[send.message_index].tag == 1);
    sends.map(|send| send.outcome.as_ref().unwrap().0 - send.post_time).max().unwrap()
}

#[test]
fn short_messages_pass_unreceived_fields_of_any_length() {
    for field_length in [256, 4096, 16 << 10, 64 << 10, 200_000] {
        // The second series fills the space that the first one leaves.
        let create_fields = |length| vec![create_message(0, length, 0, 50_000); 2 * RECEIVE_BUFFER as usize / length];
        let controls = (0..5).map(|index| create_message(1, 8, 5000 + index, 40_000));
        let delay =
            measure_control_delay([field_length, 256].into_iter().flat_map(create_fields).chain(controls).collect());
        assert!(delay < 10, "a send waits {delay} ms behind fields of {field_length} bytes");
    }
}

#[test]
fn requested_short_message_passes_a_long_transfer() {
    let control = Message { is_synchronous: true, ..create_message(1, 8, 20, 0) };
    let delay = measure_control_delay(vec![create_message(0, 20 << 20, 0, 0), control]);
    assert!(delay < 10, "a send waits {delay} ms");
}
