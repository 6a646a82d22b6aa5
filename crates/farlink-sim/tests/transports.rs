//! The choice between TCP and QUIC, and the number of streams, in virtual time.

mod seeds;

use farlink_config::BulkTransport;
use farlink_scenario::{Report, Scenario};
use farlink_sim::{FAMILIES, Family, Serialization, run_campaign};
use rayon::prelude::*;

use self::seeds::{run_seeds, simulate_text};

const FIREWALL: &str = r#"{ action = "remove_window_scaling", from_launch = true }"#;
const NO_UDP: &str = r#"{ action = "drop_udp", from_launch = true }"#;

/// Simulates four exchanges of 1.3 s each on a link of 400 Mbps. `settings` are top-level keys.
fn simulate_exchanges(seed: u64, settings: &str, link: &str, faults: &str) -> Report {
    let idle = if settings.contains("slow_start_after_idle") { "2s" } else { "0s" };
    let text = format!(
        r#"{settings}
        site = [{{ name = "a", ranks = 4, start_delay = "5s" }}, {{ name = "b", ranks = 4, start_delay = "5s" }}]
        link = {{ rate = "400 Mbps", mtu = 1500, {link} }}
        workload = {{ exchanges = 4, bytes = "60 MB", pairs = 12, control_messages = 0, idle = "{idle}" }}
        fault = [{faults}]"#
    );
    simulate_text(seed, &text)
}

fn list_floor_ratios(report: &Report) -> Vec<f64> {
    let exchanges = report.measurements.exchanges.iter();
    exchanges.map(|exchange| exchange.duration.unwrap().div_duration_f64(exchange.floor)).collect()
}

/// Returns the part of the bulk bytes that QUIC has carried.
fn compute_udp_fraction(report: &Report) -> f64 {
    let counters = &report.measurements.counters;
    counters["traffic.wan_udp_bytes"] as f64 / counters["traffic.wan_bulk_bytes"] as f64
}

/// Requires that the exchanges after the first stay below `max_ratio`, and that nothing is resent.
fn assert_outcome(settings: &str, link: &str, faults: &str, max_ratio: f64, udp_range: std::ops::RangeInclusive<f64>) {
    run_seeds(3, |seed| {
        let report = simulate_exchanges(seed, settings, link, faults);
        let (ratios, udp_fraction) = (list_floor_ratios(&report), compute_udp_fraction(&report));
        println!("{settings} {link} {faults}, seed {seed}: {ratios:.3?}, {udp_fraction:.3} by UDP");
        assert!(ratios[1..].iter().all(|ratio| *ratio < max_ratio), "seed {seed}: {ratios:?}");
        assert!(udp_range.contains(&udp_fraction), "seed {seed}: {udp_fraction}");
    });
}

#[test]
fn clean_link_stays_on_tcp() {
    assert_outcome("", "", "", 1.06, 0.0..=0.0);
}

#[test]
fn overflow_of_a_shallow_queue_is_no_reason_for_udp() {
    assert_outcome("", r#"queue = "5ms""#, "", 2.0, 0.0..=0.0);
}

#[test]
fn lossy_link_changes_to_udp() {
    assert_outcome("", "loss = 0.001", "", 1.15, 0.6..=1.0);
    assert_outcome("", "loss = 0.01", "", 1.25, 0.6..=1.0);
}

#[test]
fn lossy_link_with_one_relay_stays_near_its_capacity() {
    let text = r#"site = [
            { name = "ocean", ranks = 4, relays = 1, start_delay = "4s" },
            { name = "atmosphere", ranks = 4, relays = 1, start_delay = "4s" },
        ]
        link = { rate = "1 Gbps", loss = 0.01, jitter = "2ms" }
        workload = { exchanges = 2, bytes = "100 MB", pairs = 8, control_messages = 0 }"#;
    run_seeds(21, |seed| {
        let ratios = list_floor_ratios(&simulate_text(seed, text));
        assert!(ratios[1] < 2.0, "seed {seed}: {ratios:?}");
    });
}

#[test]
fn configured_transport_is_kept() {
    assert_outcome(r#"bulk_transport = "tcp""#, "loss = 0.0001", "", 2.0, 0.0..=0.0);
    assert_outcome(r#"bulk_transport = "udp""#, "", "", 1.06, 0.99..=1.0);
}

#[test]
fn firewall_without_window_scaling_is_bypassed_by_udp() {
    assert_outcome("", "", FIREWALL, 1.06, 0.9..=1.0);
}

#[test]
fn firewall_without_window_scaling_and_udp_gets_more_streams() {
    assert_outcome("", "", &format!("{FIREWALL}, {NO_UDP}"), 1.2, 0.0..=0.0);
}

#[test]
fn lossy_link_without_udp_gets_more_streams() {
    assert_outcome("", "loss = 0.001", NO_UDP, 1.6, 0.0..=0.0);
}

#[test]
fn policer_of_each_flow_gets_more_streams() {
    let policer = r#"{ action = "police_flows", rate = "10 Mbps", from_launch = true }"#;
    assert_outcome("", "", policer, 2.0, 0.0..=1.0);
    assert_outcome("", "", &format!("{policer}, {NO_UDP}"), 2.0, 0.0..=0.0);
}

#[test]
fn udp_covers_only_the_slow_start_after_an_idle_period() {
    assert_outcome("slow_start_after_idle = true", "", "", 1.06, 0.01..=0.35);
}

#[test]
fn message_after_an_idle_period_needs_no_slow_start() {
    let text = r#"site = [{ name = "a", ranks = 1, start_delay = "5s" }, { name = "b", ranks = 1, start_delay = "5s" }]
        link = { rate = "1 Gbps", mtu = 1500 }
        workload = { exchanges = 3, shape = "one-pair", bytes = "1 MiB", messages_per_pair = 1, control_messages = 0, idle = "5s" }"#;
    run_seeds(3, |seed| {
        let measure_ratio = |settings| list_floor_ratios(&simulate_text(seed, &format!("{settings}\n{text}")))[2];
        let ratios = ["", "slow_start_after_idle = true", "slow_start_after_idle = true\nbulk_transport = 'tcp'"]
            .map(measure_ratio);
        assert!(ratios[1] < 1.1 * ratios[0] && ratios[2] > 2.0 * ratios[0], "seed {seed}: {ratios:?}");
    });
}

#[test]
fn link_changes_to_udp_and_back_without_a_resend() {
    let text = r#"site = [{ name = "a", ranks = 4, start_delay = "5s" }, { name = "b", ranks = 4, start_delay = "5s" }]
        link = { rate = "200 Mbps", mtu = 1500 }
        workload = { exchanges = 16, bytes = "30 MB", pairs = 12, control_messages = 0 }
        fault = [{ action = "loss", probability = 0.002, exchange = 2, progress = 0.5, until_exchange = 5 }]"#;
    run_seeds(3, |seed| {
        let report = simulate_text(seed, text);
        let (ratios, udp_fraction) = (list_floor_ratios(&report), compute_udp_fraction(&report));
        println!("{ratios:.3?} {udp_fraction}");
        assert!((0.1..0.55).contains(&udp_fraction) && ratios[3] < 1.2, "seed {seed}: {ratios:?}, {udp_fraction}");
        assert_eq!(report.measurements.counters["rank.resent_bytes"], 0, "seed {seed}");
    });
}

#[test]
fn link_falls_back_to_tcp_when_udp_stops_passing() {
    let faults = r#"{ action = "drop_udp", exchange = 2, progress = 0.3 }"#;
    run_seeds(3, |seed| {
        let report = simulate_exchanges(seed, "", "", &format!("{FIREWALL}, {faults}"));
        let ratios = list_floor_ratios(&report);
        println!("{ratios:.3?}");
        assert!(ratios[1] < 3.0 && ratios[3] < 1.2, "seed {seed}: {ratios:?}");
    });
}

/// Returns the time of the exchanges from the fourth on, in a run of about 40 s.
fn sum_later_exchanges(seed: u64, settings: &str, link: &str, fault: &str) -> f64 {
    let text = format!(
        r#"{settings}
        site = [{{ name = "a", ranks = 2, start_delay = "5s" }}, {{ name = "b", ranks = 2, start_delay = "5s" }}]
        link = {{ rate = "200 Mbps", mtu = 1500, {link} }}
        workload = {{ exchanges = 24, bytes = "40 MB", pairs = 4, control_messages = 0, idle = "1s" }}
        fault = [{{ action = "drop_udp", {fault} }}]"#
    );
    list_floor_ratios(&simulate_text(seed, &text))[3..].iter().sum()
}

#[test]
fn link_that_loses_only_udp_packets_keeps_near_the_better_transport() {
    let links = [("", "loss = 0.002"), ("slow_start_after_idle = true", "")];
    let faults = [0.1, 0.4, 0.8].map(|probability| {
        ["from_launch = true", "exchange = 3, progress = 0.3"]
            .map(|start| format!("probability = {probability}, {start}"))
    });
    let cases = Vec::from_iter(links.iter().flat_map(|link| faults.iter().flatten().map(move |fault| (link, fault))));
    run_seeds(cases.len() as u64, |seed| {
        let ((settings, link), fault) = cases[seed as usize % cases.len()];
        let [auto_sum, tcp_sum] = ["auto", "tcp"]
            .map(|name| sum_later_exchanges(seed, &format!("{settings}\nbulk_transport = '{name}'"), link, fault));
        println!("{settings} {link} {fault}: {auto_sum:.1} and {tcp_sum:.1}");
        assert!(
            auto_sum < 1.25 * tcp_sum,
            "{settings} {link} {fault}: {auto_sum:.1} floors, and {tcp_sum:.1} over TCP"
        );
    });
}

#[test]
fn lossy_link_stays_on_tcp_if_the_quic_window_is_too_small() {
    let text = r#"relay_memory = "16 MiB"
        site = [{ name = "a", ranks = 4, start_delay = "4s" }, { name = "b", ranks = 4, start_delay = "4s" }]
        link = { rate = "1 Gbps", round_trip = "100ms", loss = 0.002 }
        workload = { exchanges = 4, bytes = "150 MB", pairs = 8, control_messages = 0 }"#;
    run_seeds(3, |seed| {
        let [auto_sum, tcp_sum] = ["auto", "tcp"].map(|name| {
            list_floor_ratios(&simulate_text(seed, &format!("bulk_transport = '{name}'\n{text}"))).iter().sum::<f64>()
        });
        assert!(auto_sum < 1.25 * tcp_sum, "seed {seed}: {auto_sum:.1} floors, and {tcp_sum:.1} over TCP");
    });
}

/// Returns the time of the last 30 of 50 exchanges, each of which is shorter than five round trips.
fn sum_short_exchanges(seed: u64, setting: &str, (size, loss): (&str, f64), fault: &str) -> f64 {
    let text = format!(
        r#"bulk_transport = "{setting}"
        site = [{{ name = "a", ranks = 1, start_delay = "5s" }}, {{ name = "b", ranks = 1, start_delay = "5s" }}]
        link = {{ rate = "200 Mbps", mtu = 1500, loss = {loss} }}
        workload = {{ exchanges = 50, bytes = "{size}", pairs = 1, control_messages = 0, idle = "300ms" }}
        fault = [{fault}]"#
    );
    list_floor_ratios(&simulate_text(seed, &text))[20..].iter().sum()
}

#[test]
fn brief_slowdown_of_the_link_leaves_short_transfers_on_udp() {
    run_seeds(3, |seed| {
        let sums = [r#"{ action = "slow", rate = "2 Mbps", exchange = 5, duration = "3s" }"#, ""]
            .map(|fault| sum_short_exchanges(seed, "auto", ("3 MB", 0.005), fault));
        assert!(sums[0] < 1.15 * sums[1], "seed {seed}: {sums:?}");
    });
}

/// Correct: the default takes at most 1.25 times as long as TCP.
#[test]
fn known_issue_short_transfers_stay_on_udp_that_loses_less_than_a_fifth() {
    let fault = r#"{ action = "drop_udp", probability = 0.12, from_launch = true }"#;
    let sum_seeds =
        |setting| (1..=3).map(|seed| sum_short_exchanges(seed, setting, ("1 MB", 0.0003), fault)).sum::<f64>();
    let [auto_sum, tcp_sum] = ["auto", "tcp"].map(sum_seeds);
    assert!(auto_sum > 1.25 * tcp_sum, "{auto_sum:.1} floors, and {tcp_sum:.1} over TCP");
}

#[test]
fn link_returns_to_udp_when_it_passes_again() {
    let text = include_str!("../../../scenarios/transport-change.toml");
    run_seeds(3, |seed| {
        let [healed_fraction, blocked_fraction] = [text, &text.replace("until_exchange = 3", "")]
            .map(|text| compute_udp_fraction(&simulate_text(seed, text)));
        // Two of the six exchanges.
        assert!(healed_fraction > blocked_fraction + 0.33, "seed {seed}: {healed_fraction}, {blocked_fraction}");
    });
}

/// A link on which the relays add QUIC control connections.
const FAST_LOSSY_LINK: &str = r#"
    site = [{ name = "a", ranks = 8, start_delay = "4s" }, { name = "b", ranks = 8, start_delay = "4s" }]
    link = { rate = "1 Gbps", mtu = 1500, loss = 0.01 }
    workload = { exchanges = 2, bytes = "150 MB", pairs = 20, control_messages = 500 }"#;

#[test]
fn job_survives_the_loss_of_its_udp_control_connections() {
    let text = format!("{FAST_LOSSY_LINK}\nfault = [{{ action = 'drop_udp', exchange = 2, progress = 0.8 }}]");
    run_seeds(2, |seed| assert!(simulate_text(seed, &text).measurements.counters["rank.resent_bytes"] > 0));
}

/// Returns the fraction of the control messages that take more than a round trip on `FAST_LOSSY_LINK`.
fn measure_late_fraction(seed: u64) -> f64 {
    let latencies = simulate_text(seed, FAST_LOSSY_LINK).measurements.control_latencies;
    latencies.iter().filter(|sample| sample.latency.as_millis() > 45).count() as f64 / latencies.len() as f64
}

#[test]
fn loss_does_not_delay_control_messages_by_a_congestion_window() {
    let mut fractions: Vec<_> = (1..64).into_par_iter().map(measure_late_fraction).collect();
    fractions.sort_by(f64::total_cmp);
    assert!(fractions[fractions.len() / 2] < 0.0085 && fractions[fractions.len() - 1] < 0.1, "{fractions:?}");
    assert!(fractions.iter().sum::<f64>() < 0.014 * fractions.len() as f64, "{fractions:?}");
}

/// Correct: under 1% are late in every run. Three seeds in ten have more.
#[test]
fn known_issue_loss_delays_over_one_percent_of_the_control_messages_in_some_runs() {
    assert!((1..32).any(|seed| measure_late_fraction(seed) >= 0.01));
}

#[test]
fn changes_of_the_transport_only_delay_beside_an_outage() {
    let family = Family::find_by_name("transport-change-outage").unwrap();
    let create_scenario = |seed| family.create_scenario(seed, None);
    let campaign = run_campaign(0..100, Serialization::CorruptedFrames, create_scenario, |_| {}).unwrap();
    assert_eq!((campaign.failures, campaign.error_seed_count), (Vec::new(), 0));
}

/// The other tests of the families have no reason to use QUIC, unless they lose packets.
#[test]
fn every_small_family_keeps_its_promises_with_udp() {
    let families = Vec::from_iter(
        FAMILIES
            .iter()
            .filter(|family| !["many-pairs", "flood", "scattered"].iter().any(|name| family.name.starts_with(name))),
    );
    let seed_count = std::env::var("FARLINK_SEED_COUNT").map_or(4, |text| text.parse().unwrap());
    let create_scenario = |index: u64| {
        let (family, seed) = (families[index as usize % families.len()], index / families.len() as u64);
        let is_configured = seed % 2 == 1 && !family.name.starts_with("transport-change");
        let bulk_transport = if is_configured { BulkTransport::Udp } else { BulkTransport::Auto };
        Scenario { bulk_transport, slow_start_after_idle: true, ..family.create_scenario(seed, None) }
    };
    let indexes = 0..seed_count * families.len() as u64;
    // The scenarios of the fastest links take gigabytes each, and 32 threads took 75 GB together.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(rayon::current_num_threads().min(12)).build().unwrap();
    let campaign = pool.install(|| run_campaign(indexes, Serialization::CorruptedFrames, create_scenario, |_| {}));
    assert_eq!(campaign.unwrap().failures, []);
}
