//! Every file of `scenarios/` on real processes. The checker tests the promises; these tests add that each fault
//! really had its effect.

use std::fs;
use std::time::Duration;

use farlink_scenario::{ExpectedOutcome, LinkKind, Promise, Report, Scenario};

use crate::{create_run_command, expect_report, get_checked_count, get_scenario_directory, get_scenario_path};

fn run_scenario(name: &str) -> Report {
    let report = expect_report(&mut create_run_command(&[], &get_scenario_path(name)), 0);
    assert_eq!(report.link_kind, LinkKind::Emulator);
    assert_eq!(report.pending_faults, [""; 0]);
    assert!(get_checked_count(&report, Promise::BoundedMemory) > 0);
    if report.scenario.expect == ExpectedOutcome::Survives {
        let message_count = report.scenario.create_plan().unwrap().get_messages().len() as u64;
        assert_eq!(report.check.verified_message_count, message_count * u64::from(report.scenario.workload.exchanges));
    }
    if report.scenario.faults.first().is_some_and(|entry| entry.progress.is_some()) {
        assert_eq!(report.faults[0].hit_traffic, Some(true), "{:?}", report.faults[0]);
    }
    report
}

/// Returns the bytes that `relay` sent to the wide area from `time` on.
fn get_forwarded_bytes(report: &Report, relay: usize, time: Duration) -> u64 {
    let samples = &report.measurements.relays[relay].samples;
    let first = samples.iter().find(|sample| sample.time >= time);
    first.map_or(0, |first| samples.last().unwrap().forwarded_bytes - first.forwarded_bytes)
}

fn get_resent_bytes(report: &Report) -> u64 {
    report.measurements.resends.last().map_or(0, |sample| sample.resent_bytes)
}

fn assert_resent(report: &Report) {
    assert!(get_resent_bytes(report) > 0);
}

fn assert_nothing_resent(report: &Report) {
    assert_eq!(get_resent_bytes(report), 0);
}

/// What is sent to a half-connected gateway is resent. It is one of two, and so carries half of each direction.
fn assert_gateway_avoided(report: &Report) {
    const AVOIDANCE_SECONDS: f64 = 0.5;
    let seconds = get_resent_bytes(report) as f64 * 8.0 / report.scenario.link.rate.get_bits_per_second() as f64;
    assert!(seconds > 0.0 && seconds <= AVOIDANCE_SECONDS, "the gateway lost its share of {seconds:.3} s of the link");
}

fn assert_relay_returned(report: &Report, relay: usize) {
    assert!(get_forwarded_bytes(report, relay, report.faults[0].end.unwrap()) > 0);
}

/// Requires that all site-local messages of all exchanges were checked, including those after the errors.
fn assert_local_traffic_continued(report: &Report) {
    let workload = &report.scenario.workload;
    let message_count = u64::from(workload.local_messages * workload.exchanges) * report.scenario.sites.len() as u64;
    assert!(message_count > 0 && get_checked_count(report, Promise::LocalTraffic) >= message_count);
}

/// Defines one test for each scenario, named after its file, with optional further checks of its report.
macro_rules! define_scenario_tests {
    ($($name:ident $(: $check:expr)?;)*) => {
        const TESTED_NAMES: &[&str] = &[$(stringify!($name)),*];
        $(
            #[test]
            fn $name() {
                let checks: &[fn(&Report)] = &[$($check)?];
                let report = run_scenario(&stringify!($name).replace('_', "-"));
                checks.iter().for_each(|check| check(&report));
            }
        )*
    };
}

define_scenario_tests! {
    all_relays_dead: assert_local_traffic_continued;
    all_relays_restart: assert_resent;
    cut_at_timeout;
    cut_heals: |report| assert!(report.measurements.exchanges[0].duration.unwrap() > Duration::from_millis(2800));
    cut_on_slowest_link;
    cut_one_gateway: assert_resent;
    cut_one_site_pair;
    cut_one_way;
    cut_permanent: assert_local_traffic_continued;
    degraded_link: |report| assert!(report.measurements.counters["link_lost_packets"] > 0);
    firewall_restart: |report| assert!(report.measurements.counters["relay_replaced_connections"] > 0);
    flapping_link;
    forwarder_pause: |report| assert!(report.measurements.counters["bypassed_forwarders"] > 0);
    gateway_pause: |report| assert_relay_returned(report, 3);
    gateway_power_loss: |report| assert_relay_returned(report, 0);
    gateway_without_lan: assert_gateway_avoided;
    gateway_without_wan: assert_gateway_avoided;
    half_open_restart: assert_resent;
    late_start;
    long_transfer: |report| assert!(get_resent_bytes(report) < report.check.verified_bytes / 20);
    mtu_black_hole: |report| assert!(report.measurements.counters["link_lost_packets"] > 0);
    no_faults: assert_local_traffic_continued;
    node_pause;
    node_pause_near_timeout;
    node_pause_while_idle;
    node_power_loss;
    operator_drain: |report| assert_relay_returned(report, 2);
    payload_stall: |report| assert!(report.measurements.counters["link_lost_packets"] > 0);
    random_faults;
    rank_kill;
    rank_pause;
    rank_pause_past_timeout: |report| assert!(report.faults[0].end.is_some());
    rank_pause_permanent;
    relay_corruption: |report| assert!(report.measurements.counters["corrupt_frames"] > 0);
    relay_kill: assert_resent;
    relay_pause: assert_resent;
    relay_restart: |report| assert_relay_returned(report, 0);
    repeated_carrier_loss;
    sensor_false_alarm: |report| assert_relay_returned(report, 0);
    sensor_power_loss: assert_nothing_resent;
    slow_gateway: |report| {
        let [slow, fast] = [0, 1].map(|relay| get_forwarded_bytes(report, relay, report.measurements.exchanges[1].start));
        assert!(slow < fast / 2, "the slow relay forwarded {slow} bytes, the other {fast}");
    };
    slow_link;
    slow_receiver: |report| assert!(report.measurements.counters["deferred_messages"] > 0);
    subset_relays_dead: |report| assert!(get_forwarded_bytes(report, 0, report.measurements.exchanges[1].start) > 0);
    terminate_under_load: assert_nothing_resent;
    terminate_with_paused_rank;
    three_sites: |report| {
        assert_eq!(report.pair_exchanges.len(), 6);
        assert!(report.pair_exchanges.iter().all(|pair| pair.durations[0] > pair.floor), "{:?}", report.pair_exchanges);
    };
    transport_change: |report| assert!(report.measurements.counters["link_lost_packets"] > 0);
    two_relays_killed: assert_resent;
    udp_relay_restart: |report| assert_relay_returned(report, 0);
}

fn list_scenario_names(subdirectory: &str) -> Vec<String> {
    let paths = fs::read_dir(get_scenario_directory().join(subdirectory)).unwrap().map(|entry| entry.unwrap().path());
    let files = paths.filter(|path| path.extension().is_some_and(|extension| extension == "toml"));
    files.map(|path| path.file_stem().unwrap().to_str().unwrap().to_owned()).collect()
}

#[test]
fn every_scenario_has_a_test() {
    for name in list_scenario_names("") {
        assert!(TESTED_NAMES.contains(&name.replace('-', "_").as_str()), "scenarios/{name}.toml has no test");
    }
}

#[test]
fn full_size_scenarios_are_valid() {
    let names = list_scenario_names("full");
    assert!(!names.is_empty());
    for name in names {
        assert_eq!(Scenario::load(&get_scenario_path(&format!("full/{name}"))).unwrap().name, name);
    }
}
