//! A site with limited processor time returns to its earlier load once a fault has ended.

use std::ops::Range;

use super::checker::check_results;
use super::scenario::{Effect, Message, Scenario};
use super::{Site, create_message};

const HOST_COUNT: usize = 12;
const HOST_SIZE: usize = 12;
const RANK_COUNT: usize = HOST_COUNT * HOST_SIZE;
const FAULT_TIMES: Range<u64> = 30_000..33_000;
/// The handshakes of one search at each rank take up to 7 s of these processors, and their sockets then linger for 2 s.
const RECOVERY_TIME: u64 = FAULT_TIMES.end + 10_000;

fn check_recovery(get_host: fn(usize) -> usize, faults: Vec<(Effect, Range<u64>)>) {
    let end_time = RECOVERY_TIME + 5000;
    let scenario = Scenario {
        failure_timeout: 60_000,
        hosts: (0..RANK_COUNT).map(get_host).collect(),
        faults,
        messages: vec![Message { destination: RANK_COUNT / 2, ..create_message(0, 8, end_time, end_time) }],
        finalize_times: vec![end_time; RANK_COUNT],
        ..Scenario::default()
    };
    let (programs, load) = Site::new(&scenario, scenario.failure_timeout).run_with_limited_processors();
    let [earlier, later] = [FAULT_TIMES.start - 5000, RECOVERY_TIME].map(|time| time as usize / 1000);
    let sum_busy_time = |second: usize| load.busy_durations[second..second + 4].iter().sum::<u64>();
    let percentages = Vec::from_iter(load.busy_durations.iter().map(|duration| duration / 10_000 / HOST_COUNT as u64));
    let text = format!("busy percentages {percentages:?}, socket counts {:?}", load.socket_counts);
    assert!(percentages[earlier] < 60, "{text}");
    assert!(2 * sum_busy_time(later) <= 3 * sum_busy_time(earlier), "{text}");
    assert!(2 * load.socket_counts[later] <= 3 * load.socket_counts[earlier], "{text}");
    assert_eq!(check_results(&scenario, &programs), Ok(()));
}

fn check_both_placements(faults: Vec<(Effect, Range<u64>)>) {
    check_recovery(|rank| rank / HOST_SIZE, faults.clone());
    check_recovery(|rank| rank % HOST_COUNT, faults);
}

#[test]
fn site_recovers_from_a_cut_of_a_third_of_its_hosts() {
    let pairs = (0..HOST_COUNT / 3).flat_map(|host| (host + 1..HOST_COUNT).map(move |other| [host, other]));
    check_both_placements(pairs.map(|hosts| (Effect::Cut { hosts }, FAULT_TIMES)).collect());
}

#[test]
fn site_recovers_from_late_answers_of_all_ranks() {
    let create_pause = |rank: usize, start: u64| {
        let start = start + 97 * rank as u64 % 700;
        (Effect::Pause { rank, stops_clock: false }, start..FAULT_TIMES.end.min(start + 900))
    };
    let starts = || FAULT_TIMES.step_by(1000);
    check_both_placements(
        (0..RANK_COUNT).flat_map(|rank| starts().map(move |start| create_pause(rank, start))).collect(),
    );
}

/// The ranks of one host each run for a tenth of every second, for a minute. Their probes and answers are all late.
#[test]
fn slow_host_gets_no_further_sockets_under_a_long_timeout() {
    let (slow_times, end_time) = (FAULT_TIMES.start..FAULT_TIMES.start + 60_000, FAULT_TIMES.start + 70_000);
    for get_host in [|rank: usize| rank / HOST_SIZE, |rank: usize| rank % HOST_COUNT] {
        let create_pause = |rank: usize, start: u64| {
            let start = start + 397 * rank as u64 % 1000;
            (Effect::Pause { rank, stops_clock: false }, start..start + 900)
        };
        let slow_ranks = (0..RANK_COUNT).filter(|rank| get_host(*rank) == 3);
        let list_pauses = |rank| slow_times.clone().step_by(1000).map(move |start| create_pause(rank, start));
        let scenario = Scenario {
            failure_timeout: 600_000,
            hosts: (0..RANK_COUNT).map(get_host).collect(),
            faults: slow_ranks.flat_map(list_pauses).collect(),
            messages: vec![Message { destination: RANK_COUNT / 2, ..create_message(0, 8, end_time, end_time) }],
            finalize_times: vec![end_time; RANK_COUNT],
            ..Scenario::default()
        };
        let (programs, load) = Site::new(&scenario, scenario.failure_timeout).run_with_limited_processors();
        let (earlier_count, later_counts) = (load.socket_counts[25], &load.socket_counts[50..90]);
        let max_count = earlier_count + 6 * HOST_SIZE;
        assert!(later_counts.iter().all(|count| *count <= max_count), "socket counts {:?}", load.socket_counts);
        assert_eq!(check_results(&scenario, &programs), Ok(()));
    }
}

/// Cuts a third of the hosts twice for 8 s, with a `failure_timeout` of 10 s. Returns the number of ranks whose finalize fails.
fn count_failed_ranks_after_two_cuts(gap_duration: u64, has_limited_processors: bool) -> usize {
    let starts = [FAULT_TIMES.start, FAULT_TIMES.start + 8000 + gap_duration];
    let pairs = (0..HOST_COUNT / 3).flat_map(|host| (host + 1..HOST_COUNT).map(move |other| [host, other]));
    let scenario = Scenario {
        failure_timeout: 10_000,
        hosts: (0..RANK_COUNT).map(|rank| rank / HOST_SIZE).collect(),
        faults: pairs.flat_map(|hosts| starts.map(|start| (Effect::Cut { hosts }, start..start + 8000))).collect(),
        finalize_times: vec![starts[1] + 15_000; RANK_COUNT],
        ..Scenario::default()
    };
    let site = Site::new(&scenario, scenario.failure_timeout);
    let programs = if has_limited_processors { site.run_with_limited_processors().0 } else { site.run_ranks() };
    programs.iter().filter(|(program, _)| program.report.as_ref().is_none_or(|report| report.error.is_some())).count()
}

/// Correct: the cuts are separate with limited processors too.
#[test]
fn known_issue_overloaded_hosts_miss_a_short_gap_between_two_cuts() {
    assert_eq!(count_failed_ranks_after_two_cuts(800, false), 0);
    assert_eq!(count_failed_ranks_after_two_cuts(800, true), RANK_COUNT);
}
