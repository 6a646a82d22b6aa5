//! Outages that are just far enough apart count separately, also if the link between them is impaired.

mod cases;

use farlink_scenario::Scenario;
use farlink_sim::{Serialization, run_campaign};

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
