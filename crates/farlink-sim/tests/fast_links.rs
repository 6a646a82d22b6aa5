//! Default settings at 100 Gbps, and the reports of what else limits a link.

mod seeds;

use std::time::Duration;

use farlink_scenario::Report;
use farlink_sim::{Family, Serialization, simulate_with_serialization};

use self::seeds::{run_seeds, simulate_text};

/// Requires that the exchange of each of the family's seeds takes at most `max_milliseconds` longer than its floor of 508.
fn assert_excess(name: &str, seed_count: u64, max_milliseconds: u64) {
    run_seeds(seed_count, |seed| {
        let scenario = Family::find_by_name(name).unwrap().create_scenario(seed, None);
        let report = simulate_with_serialization(&scenario, Serialization::CorruptedFrames).unwrap();
        assert_eq!(report.check.find_first_violation(), None, "seed {seed}");
        let exchange = &report.measurements.exchanges[0];
        let excess = exchange.duration.unwrap().saturating_sub(exchange.floor);
        assert!(excess <= Duration::from_millis(max_milliseconds), "seed {seed} exceeds its floor by {excess:?}");
    });
}

#[test]
fn default_settings_fill_100_gbps() {
    assert_excess("100gbps", 2, 50);
}

#[test]
fn rare_loss_costs_little_at_100_gbps() {
    assert_excess("100gbps-rare-loss", 1, 240);
}

#[test]
fn three_relays_keep_100_gbps_after_a_kill() {
    assert_excess("100gbps-kill", 2, 150);
}

#[test]
fn three_relays_keep_100_gbps_after_a_silent_gateway_loss() {
    assert_excess("100gbps-gateway-loss", 2, 300);
}

#[test]
fn three_relays_keep_100_gbps_after_a_drain() {
    assert_excess("100gbps-drain", 2, 70);
}

/// Simulates a one-way transfer at 2 Gbps, with the further top-level `settings`, `link` keys and `faults`.
fn simulate_transfer(seed: u64, settings: &str, link: &str, faults: &str) -> Report {
    let text = format!(
        r#"{settings}
        compression = false
        site = [{{ name = "a", ranks = 1, start_delay = "3s" }}, {{ name = "b", ranks = 1, start_delay = "3s" }}]
        link = {{ rate = "2 Gbps", {link} }}
        workload = {{ exchanges = 1, bytes = "600 MB", return_bytes = 0, pairs = 1, control_messages = 0 }}
        fault = [{faults}]"#
    );
    simulate_text(seed, &text)
}

fn list_limits(report: &Report) -> Vec<&str> {
    report.measurements.counters.keys().filter_map(|name| name.strip_prefix("limit.")).collect()
}

#[test]
fn relays_name_the_limit_of_their_rate() {
    let repeat_pauses = |rank| {
        format!(
            r#"{{ action = "pause", rank = {rank}, exchange = 1, duration = "90ms", repeat = 60, period = "91ms" }}"#
        )
    };
    let cases = [
        ("", "", String::new(), None),
        ("", r#"max_rate = "1 Gbps""#, String::new(), Some("MaxRate")),
        (r#"relay_memory = "8 MiB""#, "", String::new(), Some("RelayMemory")),
        (r#"relay_memory = "8 MiB""#, r#"round_trip = "150ms""#, String::new(), Some("RelayMemory")),
        (r#"bulk_transport = "tcp""#, "mtu = 1500, loss = 0.01", String::new(), Some("Streams")),
        ("", "", repeat_pauses(0), Some("Senders")),
    ];
    for (settings, link, faults, limit) in cases {
        run_seeds(2, |seed| {
            let report = simulate_transfer(seed, settings, link, &faults);
            assert_eq!(list_limits(&report), Vec::from_iter(limit), "seed {seed} of {settings} {link} {faults}");
        });
    }
}

/// The receiving rank runs once in 10 ms, and so reads 6.7 of the link's 10 Gbps. That takes 3 s.
#[test]
fn sender_follows_a_slow_receiver_without_a_drop() {
    let text = r#"
        relay_memory = "1 GiB"
        compression = false
        site = [{ name = "a", ranks = 1, start_delay = "4s" }, { name = "b", ranks = 1, start_delay = "4s" }]
        workload = { exchanges = 1, bytes = "2500 MB", return_bytes = 0, pairs = 1, control_messages = 0 }
        fault = [{ action = "pause", rank = 1, exchange = 1, duration = "10ms", repeat = 500, period = "10010us" }]"#;
    run_seeds(2, |seed| {
        let report = simulate_text(seed, text);
        let (counters, exchange) = (&report.measurements.counters, &report.measurements.exchanges[0]);
        assert!(exchange.duration.unwrap() < Duration::from_millis(3100), "seed {seed}: {exchange:?}");
        assert_eq!(counters["rank.resent_bytes"], 0, "seed {seed}");
        assert_eq!(list_limits(&report), ["Receivers"], "seed {seed}");
    });
}
