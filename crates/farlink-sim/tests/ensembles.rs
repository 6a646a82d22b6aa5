//! Several runs on one set of relays.

mod seeds;

use std::time::Duration;

use farlink_proto::MAX_NAMED_RUN_COUNT;
use farlink_scenario::Report;
use farlink_sim::{Family, Serialization, simulate_with_serialization};

use self::seeds::{run_seeds, simulate_text};

fn get_count(report: &Report, run: &str, name: &str) -> u64 {
    report.measurements.counters.get(&format!("neighbor.{run}.{name}")).copied().unwrap_or(0)
}

fn simulate_family(name: &str, seed: u64) -> Report {
    let scenario = Family::find_by_name(name).unwrap().create_scenario(seed, None);
    let report = simulate_with_serialization(&scenario, Serialization::CorruptedFrames).unwrap();
    assert_eq!(report.check.find_first_violation(), None, "{}", scenario.name);
    for neighbor in &scenario.neighbors {
        assert_eq!(get_count(&report, neighbor.name.as_str(), "hung_ranks"), 0, "{}", scenario.name);
    }
    report
}

/// Requires that exactly the runs with a fault of their own have errors.
#[track_caller]
fn assert_isolation(report: &Report) {
    assert_eq!(report.check.failed_operation_count, 0, "{}", report.scenario.name);
    for neighbor in &report.scenario.neighbors {
        let counts = ["finished_ranks", "failed_ranks"].map(|name| get_count(report, neighbor.name.as_str(), name));
        let has_expected_outcome = match neighbor.fault {
            None => counts == [neighbor.ranks.iter().sum::<u32>().into(), 0],
            Some(_) => counts[1] >= neighbor.ranks[0].into(),
        };
        assert!(has_expected_outcome, "{counts:?} for {neighbor:?} in {}", report.scenario.name);
    }
}

#[test]
fn failure_or_flood_of_one_run_fails_no_other_through_outages_and_relay_restarts() {
    for name in ["ensemble", "ensemble-outage", "ensemble-restarts"] {
        run_seeds(21, |seed| assert_isolation(&simulate_family(name, seed)));
    }
}

#[test]
fn run_keeps_its_promises_beside_others_under_generated_faults() {
    run_seeds(40, |seed| _ = simulate_family("ensemble-faults", seed));
}

/// Each sends 48 MiB in each direction. Grants in proportion to the ranks would end the large run after half the time.
#[test]
fn runs_share_the_link_equally_whatever_their_rank_counts() {
    let text = r#"link = { rate = "200 Mbps" }
        operations = { messages = 0 }
        neighbor = [
            { name = "small", ranks = [1, 1], start = "4s", messages = 48, length = "1 MiB", window = 8 },
            { name = "large", ranks = [24, 24], start = "4s", messages = 2, length = "1 MiB", window = 2 },
        ]"#;
    run_seeds(3, |seed| {
        let report = simulate_text(seed, text);
        assert_isolation(&report);
        let durations = ["small", "large"].map(|run| get_count(&report, run, "last_receive_milliseconds") - 4000);
        let floor = report.scenario.link.compute_floor(96 << 20).as_millis() as u64;
        assert!(durations.iter().all(|duration| (floor * 9 / 10..floor * 5 / 4).contains(duration)), "{durations:?}");
    });
}

/// Returns the milliseconds of 40 round trips of one run, while `flood_count` others send 64,000 short messages over `link`.
fn measure_round_trips(seed: u64, link: &str, flood_count: u32) -> u64 {
    let format_flood = |index| {
        let count = 2000 / flood_count;
        format!(
            ", {{ name = 'flood-{index}', ranks = [16, 16], start = '4s', messages = {count}, length = 128, window = 256 }}"
        )
    };
    let text = format!(
        r#"link = {link}
        operations = {{ messages = 0 }}
        neighbor = [{{ name = "quiet", ranks = [1, 1], start = "4500ms", messages = 40, length = 8, window = 1 }}{}]"#,
        String::from_iter((0..flood_count).map(format_flood))
    );
    let report = simulate_text(seed, &text);
    assert_isolation(&report);
    get_count(&report, "quiet", "last_receive_milliseconds") - 4500
}

/// Each flooding run sizes its windows for the whole link, so twelve of them fill the control lane's queue.
#[test]
fn floods_of_short_messages_hardly_delay_the_round_trips_of_another_run() {
    let link = r#"{ rate = "100 Mbps", max_rate = "10 Mbps" }"#;
    run_seeds(2, |seed| {
        let durations = [0, 1, 12].map(|flood_count| measure_round_trips(seed, link, flood_count));
        assert!(durations[1] < durations[0] * 5 / 4 && durations[2] < durations[0] * 2, "{durations:?}");
    });
}

/// Correct: less than a quarter longer, as in the previous test, where only `max_rate` is 10 Mbps.
#[test]
fn known_issue_flood_of_one_run_delays_the_round_trips_of_another_at_10_mbps() {
    let has_delay = |seed| {
        let durations = [0, 1].map(|flood_count| measure_round_trips(seed, r#"{ rate = "10 Mbps" }"#, flood_count));
        println!("seed {seed}: {durations:?} ms");
        durations[1] > durations[0] * 3 / 2
    };
    assert!((0..8).any(has_delay), "no seed has round trips that take half as long again");
}

/// The paused receivers of three runs are sent far more than the relays' memory, whose bound the checker verifies.
#[test]
fn paused_runs_leave_memory_for_another() {
    let paused = (0..3).map(|index| {
        format!("{{ name = 'paused-{index}', ranks = [8, 8], start = '4s', messages = 6, length = '1 MiB', window = 6, fault = 'pause' }}")
    });
    let text = format!(
        r#"link = {{ rate = "2 Gbps" }}
        relay_memory = "16 MiB"
        failure_timeout = "3s"
        operations = {{ messages = 0 }}
        neighbor = [{}, {{ name = "healthy", ranks = [2, 2], start = "4s", messages = 80, length = "1 MiB", window = 4 }}]"#,
        Vec::from_iter(paused).join(", ")
    );
    run_seeds(2, |seed| {
        let report = simulate_text(seed, &text);
        assert_isolation(&report);
        assert!(report.measurements.counters["relay.dropped_frames"] > 0, "no queue of a paused rank was full");
    });
}

#[test]
fn run_beyond_the_limit_is_refused_and_ended_runs_make_room() {
    let format_neighbor = |name: String, start: Duration, fault: &str| {
        format!(
            "{{ name = '{name}', ranks = [1, 1], start = '{start:?}', messages = 8, length = 8, window = 1{fault} }}"
        )
    };
    // A paused run keeps its slot until it fails, after 10 s. Four more groups then need the slots of ended runs.
    let paused = (0..MAX_NAMED_RUN_COUNT)
        .map(|index| format_neighbor(format!("paused-{index}"), Duration::ZERO, ", fault = 'pause'"));
    let later = (0..4 * MAX_NAMED_RUN_COUNT).map(|index| {
        format_neighbor(
            format!("later-{index}"),
            Duration::from_secs(16 + 3 * (index / MAX_NAMED_RUN_COUNT) as u64),
            "",
        )
    });
    let neighbors =
        Vec::from_iter(paused.chain(later).chain([format_neighbor("excess".into(), Duration::from_secs(3), "")]));
    let text = format!(
        "failure_timeout = '10s'\nlink = {{ rate = '20 Mbps' }}\noperations = {{ messages = 10 }}\nneighbor = [{}]",
        neighbors.join(", ")
    );
    run_seeds(1, |seed| {
        let mut report = simulate_text(seed, &text);
        assert_eq!(get_count(&report, "excess", "unjoined_ranks"), 2);
        report.scenario.neighbors.pop();
        assert_isolation(&report);
    });
}

#[test]
fn one_name_with_other_rank_counts_is_refused_only_while_its_run_lasts() {
    let text = r#"operations = { messages = 0 }
        link = { rate = "20 Mbps" }
        neighbor = [
            { name = "member", ranks = [1, 1], messages = 100, length = 8, window = 1 },
            { name = "member", ranks = [2, 3], start = "2s", messages = 1, length = 8, window = 1 },
            { name = "member", ranks = [4, 4], start = "12s", messages = 1, length = 8, window = 1 },
        ]"#;
    run_seeds(2, |seed| {
        let report = simulate_text(seed, text);
        assert_eq!(["finished_ranks", "unjoined_ranks"].map(|name| get_count(&report, "member", name)), [10, 5]);
    });
}
