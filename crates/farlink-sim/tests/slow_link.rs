//! A link that suddenly becomes hundreds of times slower is no failure.

use farlink_scenario::Scenario;
use farlink_sim::simulate_scenario;

#[test]
fn job_survives_the_slowest_links_that_the_guarantees_cover() {
    for (rate, timeout_seconds) in [("1 Mbps", 3), ("310 kbps", 10), ("64 kbps", 60)] {
        for (seed, mtu) in [(1, 1500), (2, 9000)] {
            let text = format!(
                r#"failure_timeout = "{timeout_seconds}s"
                seed = {seed}
                link = {{ rate = "100 Mbps", mtu = {mtu} }}
                workload = {{ exchanges = 2, bytes = "6 MB", pairs = 12, control_messages = 200 }}
                fault = [{{ action = "slow", rate = "{rate}", exchange = 1, progress = 0.4, duration = "{}s" }}]"#,
                3 * timeout_seconds + 10
            );
            let report = simulate_scenario(&Scenario::parse(&text).unwrap()).unwrap();
            assert_eq!(report.check.find_first_violation(), None, "{text}");
        }
    }
}

#[test]
fn loss_of_a_drained_relay_is_not_taken_for_a_collapse_of_the_link() {
    let mut scenario =
        Scenario::load(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/sensor-power-loss.toml").as_ref())
            .unwrap();
    for seed in 1..=6 {
        scenario.seed = seed;
        let report = simulate_scenario(&scenario).unwrap();
        let resent_bytes = report.measurements.resends.last().map_or(0, |sample| sample.resent_bytes);
        assert!(report.check.has_passed() && resent_bytes == 0, "seed {seed} resent {resent_bytes} bytes");
    }
}
