//! Payload stalls that a gap separates do not add up.

mod seeds;

use self::seeds::{run_seeds, simulate_text};

/// The messages are short, so only the full-size probes can show a gap.
#[test]
fn full_size_probes_find_the_shortest_gap_at_the_default_timeout() {
    let text = r#"failure_timeout = "10m"
        site = [{ name = "ocean", ranks = 1, relays = 1 }, { name = "atmosphere", ranks = 1, relays = 1 }]
        link = { rate = "100 Mbps", round_trip = "10ms" }
        operations = { messages = 4, duration = "30m", max_length = "64 B" }

        [[fault]]
        action = "drop_large_packets"
        max_packet_size = 1400
        at = "1s"
        duration = "599s 990ms"
        repeat = 3
        period = "600s 600ms""#;
    run_seeds(6, |seed| _ = simulate_text(seed, text));
}

#[test]
fn single_stall_of_almost_twice_the_timeout_only_delays() {
    let text = r#"failure_timeout = "20s"
        expect = "survives"
        site = [{ name = "ocean", ranks = 2, relays = 2 }, { name = "atmosphere", ranks = 2, relays = 2 }]
        link = { rate = "100 Mbps", round_trip = "45ms" }
        operations = { messages = 40, duration = "4s", max_length = "200 kB" }
        fault = [{ action = "drop_large_packets", max_packet_size = 1400, at = "1s", duration = "39s 990ms" }]"#;
    run_seeds(20, |seed| _ = simulate_text(seed, text));
}

/// Correct: the stall only delays. It begins up to 17 s after the last full-size probe.
#[test]
fn known_issue_stall_is_timed_from_the_last_probe() {
    let text = r#"failure_timeout = "60s"
        expect = "survives"
        site = [{ name = "ocean", ranks = 2 }, { name = "atmosphere", ranks = 2 }]
        link = { rate = "100 Mbps" }
        operations = { messages = 100, duration = "60s", max_length = "64 KiB" }
        fault = [{ action = "drop_large_packets", max_packet_size = 1500, at = "10s", random_delay = "20s", duration = "119s" }]"#;
    let has_early_error = |seed| {
        let scenario = farlink_scenario::Scenario { seed, ..farlink_scenario::Scenario::parse(text).unwrap() };
        let report = farlink_sim::simulate_scenario(&scenario).unwrap();
        format!("{:?}", report.check.find_first_violation()).contains("no full-size packet")
    };
    assert!((1..=40).any(has_early_error));
}
