//! The production engines in virtual time.

mod known_issues;
mod seeds;

use std::path::Path;

use farlink_scenario::{Promise, Report, Scenario};
use farlink_sim::{
    Serialization, generate_scenario, run_campaign, shrink_scenario, simulate_scenario, simulate_with_serialization,
};

use self::seeds::{run_seeds, simulate_text};

const SEED_COUNT: u64 = 2000;
const REGRESSION_SEED_COUNT: u64 = 60;
/// Counters of recovery paths. Each must be nonzero in some seed.
const RECOVERY_COUNTERS: [&str; 27] = [
    "collective.failed_calls",
    "collective.failure_notices",
    "collective.verified_calls",
    "network.half_open_segments",
    "network.retransmission_timeouts",
    "rank.corrupt_frames",
    "rank.credit_waits",
    "rank.deferred_messages",
    "rank.dropped_frames",
    "rank.duplicate_bytes",
    "rank.lost_connections",
    "rank.resent_bytes",
    "rank.saved_bytes",
    "relay.completed_drains",
    "relay.converted_bytes",
    "relay.corrupt_frames",
    "relay.expired_grants",
    "relay.replaced_connections",
    "scenario.at_least_1_gbps",
    "scenario.three_or_more_sites",
    "failure.exited",
    "failure.isolated",
    "failure.link_down",
    "failure.link_stalled",
    "failure.revoked",
    "failure.silent",
    "failure.unreachable",
];

fn load_scenarios(directory: &str) -> Vec<Scenario> {
    let entries = std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(directory)).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file());
    let scenarios: Vec<_> = paths.map(|path| Scenario::load(&path).unwrap()).collect();
    assert!(!scenarios.is_empty(), "{directory} has no scenario");
    scenarios
}

#[track_caller]
fn assert_passes(scenario: &Scenario) -> Report {
    let report = simulate_scenario(scenario).unwrap();
    assert_eq!(report.check.find_first_violation(), None, "{}", scenario.to_toml().unwrap());
    report
}

/// Returns a scenario in which `fault` begins while messages are in flight, and some are sent after it has ended.
fn create_outage(timeout_milliseconds: u64, fault: &str, duration_milliseconds: u64, expect: &str) -> Scenario {
    let text = format!(
        r#"failure_timeout = "{timeout_milliseconds}ms"
        expect = "{expect}"
        link = {{ rate = "100 Mbps" }}
        operations = {{ messages = 200, duration = "{}ms" }}
        fault = [{{ {fault}, at = "500ms", random_delay = "1s", duration = "{duration_milliseconds}ms" }}]"#,
        timeout_milliseconds + 6000
    );
    Scenario::parse(&text).unwrap()
}

#[test]
fn generated_seeds_keep_every_promise_and_reach_every_recovery_path() {
    let campaign = run_campaign(0..SEED_COUNT, Serialization::EveryFrame, generate_scenario, |_| {}).unwrap();
    assert_eq!((campaign.seed_count, campaign.failures), (SEED_COUNT, Vec::new()));
    for name in RECOVERY_COUNTERS {
        assert!(campaign.coverage.get(name).is_some_and(|seed_count| *seed_count > 0), "no seed reached {name}");
    }
}

#[test]
fn outage_survives_below_the_timeout_and_fails_beyond_its_slack() {
    let faults = [
        r#"action = "cut""#,
        r#"action = "cut", from = "ocean", to = "atmosphere""#,
        r#"action = "kill", gateway = "ocean""#,
        r#"action = "pause", relay = "all""#,
        r#"action = "pause", rank = 0"#,
        r#"action = "pause", node = 5"#,
    ];
    for (fault, seed) in faults.into_iter().flat_map(|fault| (0..3).map(move |seed| (fault, seed))) {
        assert_passes(&Scenario { seed, ..create_outage(3000, fault, 2999, "survives") });
        assert_passes(&Scenario { seed, ..create_outage(3000, fault, 6001, "fails") });
    }
}

#[test]
fn cut_has_the_same_thresholds_at_the_default_timeout_of_ten_minutes() {
    run_seeds(2, |seed| {
        assert_passes(&Scenario { seed, ..create_outage(600_000, r#"action = "cut""#, 599_999, "survives") });
        assert_passes(&Scenario { seed, ..create_outage(600_000, r#"action = "cut""#, 603_001, "fails") });
    });
}

#[test]
fn bytes_in_the_socket_of_a_paused_relay_do_not_delay_the_error_for_dropped_large_packets() {
    let text = r#"
        expect = "fails"
        failure_timeout = "30s"
        site = [{ name = "ocean", ranks = 2, relays = 2 }, { name = "atmosphere", ranks = 2, relays = 2 }]
        link = { rate = "100 Mbps" }
        operations = { messages = 400, duration = "40s", max_length = "64 KiB" }
        fault = [
            { action = "drop_large_packets", max_packet_size = 1000, from = "ocean", to = "atmosphere", at = "2s" },
            { action = "pause", relay = "atmosphere-1", at = "1s", random_delay = "500ms", duration = "27s" },
        ]"#;
    run_seeds(8, |seed| _ = simulate_text(seed, text));
}

#[test]
fn scenario_files_pass_in_virtual_time() {
    for scenario in load_scenarios("../../scenarios") {
        run_seeds(3, |seed| _ = assert_passes(&Scenario { seed: scenario.seed + seed - 1, ..scenario.clone() }));
    }
}

/// A busy machine adds pauses of its own to a real run, so only virtual time can require these counts exactly.
#[test]
fn drains_resend_nothing_and_a_slow_link_almost_nothing() {
    let names = [
        "sensor-power-loss",
        "sensor-false-alarm",
        "terminate-under-load",
        "operator-drain",
        "long-transfer",
        "slow-receiver",
    ];
    let scenarios: Vec<_> =
        load_scenarios("../../scenarios").into_iter().filter(|scenario| names.contains(&&*scenario.name)).collect();
    assert_eq!(scenarios.len(), names.len());
    for (scenario, seed) in scenarios.iter().flat_map(|scenario| (1..=6).map(move |seed| (scenario, seed))) {
        let report = assert_passes(&Scenario { seed, ..scenario.clone() });
        let (counters, name) = (&report.measurements.counters, &scenario.name);
        // At 10 Mbps the queue holds six packets, so a probe of the rate can overflow it.
        let limit = if name == "long-transfer" { report.check.verified_bytes / 50 } else { 0 };
        assert!(counters["rank.resent_bytes"] <= limit, "{name} with seed {seed}: {counters:?}");
        // Under other seeds, the late receives may be those of the shortest messages.
        assert!(counters["rank.deferred_messages"] > 0 || (&*scenario.name, seed) != ("slow-receiver", scenario.seed));
    }
}

/// The restart meets each stage of the join. Only the even seeds have a label.
#[test]
fn restart_of_a_rank_during_the_join_fails_the_other_site_only_without_a_label() {
    let text = r#"expect = "either"
        failure_timeout = "3s"
        join_timeout = "20s"
        site = [{ name = "a", ranks = 3 }, { name = "b", ranks = 3 }]
        link.rate = "100 Mbps"
        operations = { messages = 20, duration = "1s" }
        fault = [{ action = "restart", rank = 1, from_launch = true, random_delay = "500ms" }]"#;
    let has_failed_start = |seed: &u64| {
        let error = simulate_text(*seed, text).check.first_error;
        error.is_some_and(|error| error.contains("waited for one that has failed"))
    };
    let seeds = Vec::from_iter((1..=100).filter(has_failed_start));
    assert!(!seeds.is_empty() && seeds.iter().all(|seed| seed % 2 == 1), "{seeds:?}");
}

/// The rate probes of the first seconds cause resends too, so only those from the stop on count.
#[test]
fn stop_of_a_drained_relay_resends_nothing_with_relay_subsets() {
    let text = r#"failure_timeout = "10s"
        attachment = "subset"
        site = [{ name = "ocean", ranks = 3, relays = 3 }, { name = "atmosphere", ranks = 3, relays = 3 }]
        link = { rate = "50 Mbps", round_trip = "45ms" }
        workload = { exchanges = 200, shape = "equal", pairs = 3, messages_per_pair = 1, bytes = 120000, control_messages = 0, delay = "0s" }
        fault = [{ action = "terminate", relay = "ocean-2", at = "7s" }]"#;
    run_seeds(12, |seed| {
        let report = simulate_text(seed, text);
        let samples = report.measurements.resends.iter().filter(|sample| (7..10).contains(&sample.time.as_secs()));
        let byte_counts = std::collections::BTreeSet::from_iter(samples.map(|sample| sample.resent_bytes));
        assert_eq!(byte_counts.len(), 1, "seed {seed}: {byte_counts:?}");
    });
}

#[test]
fn saved_scenario_replays_the_same_trace_and_other_seeds_do_not() {
    let mut hashes = std::collections::BTreeSet::new();
    for seed in 0..20 {
        let scenario = generate_scenario(seed);
        let report = simulate_scenario(&scenario).unwrap();
        assert_eq!(simulate_scenario(&Scenario::parse(&scenario.to_toml().unwrap()).unwrap()).unwrap(), report);
        assert_eq!(simulate_with_serialization(&scenario, Serialization::CorruptedFrames).unwrap(), report);
        assert!(hashes.insert(report.trace_hash.unwrap()));
    }
}

#[test]
fn shrinking_keeps_only_the_fault_that_causes_the_failure() {
    let text = r#"failure_timeout = "1s"
        link = { rate = "100 Mbps" }
        operations = { messages = 64, wildcard = 0.5 }
        fault = [{ action = "pause", relay = "ocean-1" }, { action = "cut" }, { action = "loss", probability = 0.01 }]"#;
    let scenario = Scenario::parse(text).unwrap();
    let shrunk = shrink_scenario(&scenario, Promise::ExpectedOutcome);
    assert!(!simulate_scenario(&shrunk).unwrap().check.has_passed());
    assert_eq!((&shrunk.faults[..], shrunk.get_world_size()), (&scenario.faults[1..2], 2));
}

/// Each file is a shrunk scenario that once violated a promise under some of these seeds.
#[test]
fn regression_scenarios_pass_under_many_seeds() {
    for scenario in load_scenarios("tests/regressions") {
        let create_scenario = |seed| Scenario { seed, ..scenario.clone() };
        let campaign = run_campaign(0..REGRESSION_SEED_COUNT, Serialization::EveryFrame, create_scenario, |_| {});
        assert_eq!(campaign.unwrap().failures, [], "{}", scenario.name);
    }
}
