//! How soon traffic avoids a gateway that has lost only its LAN.

mod seeds;

use self::seeds::{run_seeds, simulate_text};

/// What is sent to the gateway is resent. It is one of two, and so carries half of each direction.
#[test]
fn ranks_behind_a_forwarder_avoid_a_gateway_without_a_lan_within_half_a_second() {
    run_seeds(8, |seed| {
        let report = simulate_text(
            seed,
            &format!(
                r#"failure_timeout = "3s"
            attachment = "shared"
            site = [
                {{ name = "ocean", ranks = 8, ranks_per_node = 8 }},
                {{ name = "atmosphere", ranks = 8, ranks_per_node = 8 }},
            ]
            link = {{ rate = "400 Mbps", round_trip = "45ms" }}
            workload = {{ exchanges = 1, bytes = "100 MB", pairs = 24, control_messages = 1000 }}
            fault = [{{ action = "cut_lan", gateway = "ocean-1", exchange = 1, progress = 0.{} }}]"#,
                2 + seed % 6
            ),
        );
        let seconds = report.measurements.counters["rank.resent_bytes"] as f64 * 8.0 / 400e6;
        assert!(seconds > 0.0 && seconds <= 0.5, "seed {seed} lost the gateway's share of {seconds:.3} s");
    });
}

/// The pauses raise the pair's overload allowance to seconds, which also applies to the frames that the gateway holds.
///
/// Correct: no exchange after the pauses takes 1.5 s, as in a run without them.
#[test]
fn known_issue_earlier_pauses_of_a_rank_delay_the_resends_after_the_loss_of_a_lan() {
    let pauses = r#"{ action = "pause", rank = 1, exchange = 10, duration = "3s", repeat = 3, period = "3100ms" },"#;
    let measure_max_milliseconds = |seed: u64, earlier_faults: &str| {
        let text = format!(
            r#"failure_timeout = "10m"
            site = [{{ name = "ocean", ranks = 1, relays = 2 }}, {{ name = "atmosphere", ranks = 1, relays = 2 }}]
            link = {{ rate = "1 Gbps" }}
            workload = {{ exchanges = 70, bytes = "1 MB", pairs = 1, messages_per_pair = 1, control_messages = 0, idle = "20ms" }}
            fault = [
                {earlier_faults}
                {{ action = "cut_lan", gateway = "atmosphere-{}", exchange = 60, random_delay = "100ms", duration = "20s" }},
            ]"#,
            1 + seed % 2
        );
        let exchanges = simulate_text(seed, &text).measurements.exchanges;
        exchanges[50..].iter().map(|exchange| exchange.duration.unwrap().as_millis()).max().unwrap()
    };
    assert!(
        (1..=8).any(|seed| measure_max_milliseconds(seed, pauses) >= 1500 && measure_max_milliseconds(seed, "") < 1500)
    );
}
