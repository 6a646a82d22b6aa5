//! Outages that are just far enough apart count separately, also if the link between them is impaired.

mod cases;

use std::time::Duration;

use farlink_scenario::Scenario;
use farlink_sim::{Serialization, run_campaign, simulate_scenario};

use self::cases::{IMPAIRMENTS, OUTAGES, create_chain_scenario, create_firewall_scenario, create_gap_scenario};

fn assert_no_errors(seed_count: usize, create_scenario: fn(u64) -> Scenario) {
    let campaign = run_campaign(0..seed_count as u64, Serialization::CorruptedFrames, create_scenario, |_| {}).unwrap();
    assert_eq!((campaign.failures, campaign.error_seed_count), (Vec::new(), 0));
}

#[test]
fn shortest_gap_separates_any_two_outages_under_any_impairment() {
    assert_no_errors(IMPAIRMENTS.len() * OUTAGES.len().pow(2), create_gap_scenario);
}

#[test]
fn three_outages_do_not_add_up() {
    assert_no_errors(100, create_chain_scenario);
}

#[test]
fn firewall_that_keeps_forgetting_connections_only_delays() {
    assert_no_errors(100, create_firewall_scenario);
}

/// New streams keep connecting, and the probes of the other direction arrive. Neither may count as a gap.
#[test]
fn large_packets_dropped_in_one_direction_end_both_sites_in_time() {
    for (mtu, [from, to]) in [(1500, ["ocean", "atmosphere"]), (9000, ["atmosphere", "ocean"])] {
        let text = format!(
            r#"failure_timeout = "3s"
            expect = "fails"
            link = {{ rate = "50 Mbps", mtu = {mtu} }}
            operations = {{ messages = 60, duration = "2s" }}
            fault = [{{ action = "drop_large_packets", from = "{from}", to = "{to}", max_packet_size = 1400, at = "1s", from_launch = true }}]"#
        );
        let report = simulate_scenario(&Scenario::parse(&text).unwrap()).unwrap();
        assert_eq!(report.check.find_first_violation(), None, "{text}");
        assert!(report.measurements.counters["verdict.link_down"] > 0, "{text}");
        assert!(report.duration <= Duration::from_secs(7), "the job ended at {:?}: {text}", report.duration);
    }
}
