//! Control messages beside an exchange wait in no queue of its bulk data.

mod seeds;

use std::time::Duration;

use farlink_scenario::Report;

use self::seeds::{run_seeds, simulate_text};

/// One and a half crossings. The relay's queue of bulk frames alone takes 40 ms.
const MAX_LATENCY: Duration = Duration::from_millis(34);

fn simulate_exchange(seed: u64, rank_count: u32, settings: &str, workload: &str) -> Report {
    let site = format!(r#"ranks = {rank_count}, start_delay = "4s""#);
    let text = format!(
        r#"{settings}
        site = [{{ name = "a", {site} }}, {{ name = "b", {site} }}]
        workload = {{ exchanges = 1, {workload} }}"#
    );
    simulate_text(seed, &text)
}

fn expect_latency(report: &Report, percentile: usize, limit: Duration) {
    let mut latencies = Vec::from_iter(report.measurements.control_latencies.iter().map(|sample| sample.latency));
    latencies.sort();
    let latency = latencies[latencies.len() * percentile / 100];
    assert!(latency < limit, "percentile {percentile} of the control latencies is {latency:?}");
}

#[test]
fn payloads_that_are_never_inline_pass_the_queue_of_the_relay() {
    let workload = r#"bytes = "200 MB", pairs = 64, control_messages = 100, control_bytes = "12 KiB""#;
    run_seeds(2, |seed| {
        expect_latency(&simulate_exchange(seed, 32, r#"link.rate = "1 Gbps""#, workload), 90, MAX_LATENCY);
    });
}

/// They need about ten initial congestion windows in each round trip.
#[test]
fn inline_payloads_wait_neither_for_fields_nor_for_the_slow_start_of_a_control_connection() {
    let workload =
        r#"bytes = "200 MB", pairs = 64, shape = "surface-fields", control_messages = 700, control_bytes = "4 KiB""#;
    run_seeds(2, |seed| {
        let report = simulate_exchange(seed, 16, r#"link = { rate = "4 Gbps", mtu = 1500 }"#, workload);
        expect_latency(&report, 90, MAX_LATENCY);
    });
}

/// Each burst would otherwise need several turns of its pair among 32 with long messages.
#[test]
fn bursts_beside_long_messages_do_not_wait_for_the_rotation_of_the_pairs() {
    let workload = r#"bytes = "300 MB", pairs = 1024, shape = "equal", messages_per_pair = 1, control_messages = 300,
        control_bytes = "12 KiB", max_control_burst = 40"#;
    run_seeds(2, |seed| {
        let report = simulate_exchange(seed, 32, r#"link.rate = "1 Gbps""#, &workload.replace('\n', " "));
        expect_latency(&report, 99, 3 * MAX_LATENCY);
    });
}

#[test]
fn small_fields_of_many_ranks_do_not_overflow_the_control_lane() {
    let settings = "relay_memory = \"64 MiB\"\nlink.rate = \"2 Gbps\"";
    let workload = r#"bytes = "300 MB", pairs = 400, shape = "surface-fields", control_messages = 0"#;
    run_seeds(2, |seed| {
        let counters = simulate_exchange(seed, 400, settings, workload).measurements.counters;
        assert_eq!((counters["relay.dropped_frames"], counters["rank.resent_bytes"]), (0, 0), "seed {seed}");
    });
}

/// The stream of 2.5 MB/s is within the inline budget. The pair's control window carries half of it at a round trip of
/// 200 ms, and a twentieth after the round trip has risen to that value.
#[test]
fn stream_beyond_the_control_window_of_its_pair_takes_the_bulk_lane() {
    let workload = r#"bytes = "1 GB", pairs = 1, control_messages = 2500, control_bytes = "8 KiB""#;
    let long_round_trip = r#"link = { rate = "1 Gbps", round_trip = "200ms" }"#;
    let rising_round_trip = r#"link.rate = "1 Gbps"
        fault = [{ action = "delay", delay = "100ms", exchange = 1, progress = 0.2 }]"#;
    for settings in [long_round_trip, rising_round_trip] {
        run_seeds(2, |seed| {
            expect_latency(&simulate_exchange(seed, 1, settings, workload), 90, Duration::from_secs(1))
        });
    }
}

/// Correct: nine messages in ten take about one crossing, which is 123 ms. The 90th percentile is 0.5 to 0.6 s.
#[test]
fn known_issue_stream_waits_for_its_control_window_after_the_round_trip_has_risen() {
    let workload = r#"bytes = "1 GB", pairs = 1, control_messages = 2500, control_bytes = "8 KiB""#;
    let settings = r#"link.rate = "1 Gbps"
        fault = [{ action = "delay", delay = "100ms", exchange = 1, progress = 0.2 }]"#;
    let samples = simulate_exchange(2, 1, settings, workload).measurements.control_latencies;
    let late_count = samples.iter().filter(|sample| sample.latency > Duration::from_millis(250)).count();
    assert!(late_count > samples.len() / 10, "{late_count} of {} messages are late", samples.len());
}

/// The stream of 9.3 Mbps fits the slowed link, but not together with the redundant copies of its inline payloads.
///
/// Correct: under 300 kB are resent.
#[test]
fn known_issue_inline_stream_keeps_overflowing_a_link_that_has_slowed() {
    let text = r#"compression = false
        site = [{ name = "a", ranks = 1 }, { name = "b", ranks = 1 }]
        link = { rate = "200 Mbps", mtu = 1500 }
        operations = { messages = 9500, pairs = 1, duration = "40s", max_length = "8 KiB", fields = true, communicators = 2 }
        fault = [{ action = "slow", rate = "15 Mbps", at = "8s" }]"#;
    assert!((1..8).any(|seed| simulate_text(seed, text).measurements.counters["rank.resent_bytes"] >= 300_000));
}
