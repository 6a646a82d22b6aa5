//! Small messages between thousands of pairs, and hundreds of ranks that wait in turn for one link.

mod seeds;

use std::time::Duration;

use farlink_scenario::Report;
use rayon::prelude::*;

use self::seeds::{run_seeds, simulate_text};

/// Simulates one exchange in which each rank sends `message_count` messages of 64 bytes to each rank of the other site.
fn simulate_all_pairs(seed: u64, rank_count: u32, message_count: u32, rate: &str, settings: &str) -> Report {
    let pair_count = rank_count * rank_count;
    let text = format!(
        r#"{settings}
        site = [{{ name = "ocean", ranks = {rank_count} }}, {{ name = "atmosphere", ranks = {rank_count} }}]
        link = {{ rate = "{rate}" }}
        [workload]
        exchanges = 1
        shape = "equal"
        pairs = {pair_count}
        messages_per_pair = {message_count}
        bytes = {}
        control_messages = 0"#,
        pair_count * message_count * 64
    );
    simulate_text(seed, &text)
}

fn compute_resent_fraction(report: &Report) -> f64 {
    let counters = &report.measurements.counters;
    counters["rank.resent_bytes"] as f64 / counters["rank.sent_bytes"] as f64
}

#[test]
fn flood_of_small_messages_does_not_fill_a_slow_link_with_resends() {
    run_seeds(2, |seed| {
        let fraction =
            compute_resent_fraction(&simulate_all_pairs(seed, 32, 20, "5 Mbps", r#"failure_timeout = "1s""#));
        assert!(fraction < 0.25, "seed {seed} resent {fraction} of its bytes");
    });
}

#[test]
fn one_message_between_all_pairs_of_hundreds_of_ranks_needs_few_resends() {
    run_seeds(2, |seed| {
        let fraction =
            compute_resent_fraction(&simulate_all_pairs(seed, 120, 1, "50 Mbps", r#"failure_timeout = "1s""#));
        assert!(fraction < 0.1, "seed {seed} resent {fraction} of its bytes");
    });
}

#[test]
fn all_pairs_recover_from_a_lost_relay_and_a_cut_without_a_flood_of_resends() {
    let settings = r#"failure_timeout = "3s"
        fault = [
            { action = "kill", relay = "ocean-1", exchange = 1, progress = 0.2 },
            { action = "cut", exchange = 1, progress = 0.5, duration = "2s" },
        ]"#;
    run_seeds(2, |seed| {
        let report = simulate_all_pairs(seed, 64, 4, "100 Mbps", settings);
        let fraction = compute_resent_fraction(&report);
        assert!(fraction < 1.0, "seed {seed} resent {fraction} of its bytes");
        assert!(report.duration < Duration::from_secs(8), "seed {seed} took {:?}", report.duration);
    });
}

/// Two short cuts make the link slow, and the third begins before it is fast again.
#[test]
fn small_messages_arrive_soon_after_a_cut_of_a_slow_link_has_healed() {
    let text = r#"failure_timeout = "10m"
        site = [{ name = "ocean", ranks = 24 }, { name = "atmosphere", ranks = 24 }]
        link = { rate = "100 Mbps" }
        operations = { messages = 10000, duration = "10s", max_length = "64 B", pairs = 3000 }
        fault = [
            { action = "cut", at = "2s", duration = "1200ms", repeat = 2, period = "2s" },
            { action = "cut", at = "5500ms", duration = "4s" },
        ]"#;
    run_seeds(4, |seed| {
        let duration = simulate_text(seed, text).duration;
        assert!(duration < Duration::from_secs(15), "seed {seed} took {duration:?}");
    });
}

#[test]
fn ranks_that_wait_in_turn_for_a_slow_link_are_not_stalled() {
    let text = r#"failure_timeout = "1s"
        site = [{ name = "ocean", ranks = 100 }, { name = "atmosphere", ranks = 100 }]
        link = { rate = "1 Mbps" }
        workload = { exchanges = 1, shape = "equal", pairs = 100, messages_per_pair = 1, bytes = 500000, control_messages = 0 }"#;
    run_seeds(2, |seed| {
        let duration = simulate_text(seed, text).duration;
        assert!(duration > Duration::from_secs(12), "seed {seed} took {duration:?}, too little for a stall");
    });
}

/// Pairs that wait for their turn must not take each other's resends for progress.
#[test]
fn stall_of_all_pairs_is_an_error_in_time() {
    let settings = r#"failure_timeout = "1s"
        expect = "fails"
        fault = [{ action = "corrupt", relay = "all", probability = 1.0, exchange = 1, progress = 0.1 }]"#;
    run_seeds(2, |seed| {
        let report = simulate_all_pairs(seed, 24, 8, "10 Mbps", settings);
        assert!(report.measurements.counters["failure.unreachable"] > 0, "seed {seed}");
    });
}

/// Single seeds vary widely, so two of them do not show a rise of the mean.
#[test]
fn flood_of_small_messages_has_few_resends_on_average() {
    let measure_fraction =
        |seed| compute_resent_fraction(&simulate_all_pairs(seed, 32, 20, "5 Mbps", r#"failure_timeout = "1s""#));
    let mean_fraction = (1..61).into_par_iter().map(measure_fraction).sum::<f64>() / 60.0;
    assert!(mean_fraction < 0.17, "the seeds resent {mean_fraction} of their bytes");
}

/// Simulates `workload` between two sites of `rank_count` ranks, on a link that the relays have measured.
fn simulate_workload(seed: u64, rank_count: u32, rate: &str, workload: &str) -> Report {
    let workload = workload.replace('\n', " ");
    let text = format!(
        r#"site = [
            {{ name = "ocean", ranks = {rank_count}, start_delay = "4s" }},
            {{ name = "atmosphere", ranks = {rank_count}, start_delay = "4s" }},
        ]
        link = {{ rate = "{rate}" }}
        workload = {{ {workload} }}"#
    );
    simulate_text(seed, &text)
}

fn compute_p99_latency(report: &Report) -> Duration {
    let mut latencies = Vec::from_iter(report.measurements.control_latencies.iter().map(|sample| sample.latency));
    latencies.sort();
    latencies[latencies.len() * 99 / 100]
}

#[test]
fn small_fields_do_not_delay_control_messages() {
    let workload = r#"exchanges = 2, bytes = "200 MB", pairs = 16, shape = "small-fields", control_messages = 500"#;
    run_seeds(4, |seed| {
        let latency = compute_p99_latency(&simulate_workload(seed, 8, "1 Gbps", workload));
        assert!(latency < Duration::from_millis(45), "seed {seed} has a 99th percentile of {latency:?}");
    });
}

#[test]
fn flood_of_one_pair_exceeds_the_control_window_and_delays_no_other_tag() {
    let workload = r#"exchanges = 1, bytes = "6400 kB", return_bytes = 0, shape = "one-pair", messages_per_pair = 100000,
        control_messages = 100"#;
    let report = simulate_workload(1, 2, "1 Gbps", workload);
    let (duration, latency) = (report.measurements.exchanges[0].duration.unwrap(), compute_p99_latency(&report));
    assert!(duration < Duration::from_millis(250) && latency < Duration::from_millis(100), "{duration:?}, {latency:?}");
}

#[test]
fn one_rank_reaches_hundreds_of_peers_in_one_crossing() {
    let workload = r#"exchanges = 2, idle = "200ms", bytes = 12800, shape = "one-to-many", pairs = 200,
        messages_per_pair = 1, control_messages = 0"#;
    // The first exchange includes the end of the join.
    let duration = simulate_workload(1, 200, "10 Gbps", workload).measurements.exchanges[1].duration.unwrap();
    assert!(duration < Duration::from_millis(40), "{duration:?}");
}
