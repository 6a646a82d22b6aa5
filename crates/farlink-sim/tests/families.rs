//! The scenario families. `farlink sim --family all` runs them with more seeds and longer timeouts.

mod seeds;

use std::time::Duration;

use farlink_scenario::compute_stall_deadline;
use farlink_sim::{Campaign, FAMILIES, Family, Serialization, run_campaign, simulate_scenario};
use rayon::prelude::*;

use self::seeds::{run_seeds, simulate_text};

fn run_family(family: &Family, seed_count: u64, timeout: Option<Duration>) -> Campaign {
    let create_scenario = |seed| family.create_scenario(seed, timeout);
    run_campaign(0..seed_count, Serialization::CorruptedFrames, create_scenario, |_| {}).unwrap()
}

fn assert_no_errors(name: &str, seed_count: u64) {
    let campaign = run_family(Family::find_by_name(name).unwrap(), seed_count, None);
    assert_eq!((campaign.failures, campaign.error_seed_count), (Vec::new(), 0));
}

/// The seeds go through every combination of seven impairments and two of nine interruptions.
#[test]
fn shortest_gap_separates_any_two_outages_under_any_impairment() {
    assert_no_errors("two-outages-impaired", 7 * 9 * 9);
}

#[test]
fn three_outages_do_not_add_up() {
    assert_no_errors("three-outages", 100);
}

#[test]
fn two_stalls_of_almost_twice_the_timeout_only_delay() {
    assert_no_errors("stall-twice", 56);
}

#[test]
fn firewall_that_keeps_forgetting_connections_only_delays() {
    assert_no_errors("repeated-forgetting", 100);
}

#[test]
fn relay_that_keeps_restarting_is_no_stall() {
    assert_no_errors("repeated-restarts", 40);
}

#[test]
fn every_family_is_valid_from_the_shortest_timeout_to_a_day() {
    for (family, seed) in FAMILIES.iter().flat_map(|family| (0..20).map(move |seed| (family, seed))) {
        for timeout in [1, 600, 86_400].map(Duration::from_secs) {
            let scenario = family.create_scenario(seed, Some(timeout));
            assert_eq!(scenario.failure_timeout, timeout, "{}", scenario.name);
            assert!(scenario.validate().is_ok() && !scenario.faults.is_empty(), "{}", scenario.name);
        }
    }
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
            fault = [{{ action = "drop_large_packets", from = "{from}", to = "{to}", max_packet_size = 1000, at = "1s", from_launch = true }}]"#
        );
        run_seeds(4, |seed| {
            let report = simulate_text(seed, &text);
            assert!(report.measurements.counters["failure.link_stalled"] > 0, "seed {seed} of {text}");
            let deadline = Duration::from_secs(1) + compute_stall_deadline(Duration::from_secs(3));
            assert!(report.duration <= deadline, "the job ended at {:?}: seed {seed} of {text}", report.duration);
        });
    }
}

#[test]
fn overlapping_outages_of_a_lan_and_the_link_count_as_one() {
    let campaign = run_family(Family::find_by_name("lan-overlap").unwrap(), 300, None);
    assert_eq!(campaign.failures, []);
    assert!(campaign.error_seed_count > 270, "{} of 300 seeds had errors", campaign.error_seed_count);
}

/// The seeds go through every pair of twelve outages.
#[test]
fn shortest_gap_separates_outages_of_a_lan_a_node_and_the_link() {
    assert_no_errors("lan-gap", 2 * 12 * 12);
}

#[test]
fn suspended_gateway_does_not_renew_a_dead_rank() {
    assert_eq!(run_family(Family::find_by_name("death-before-suspension").unwrap(), 200, None).failures, []);
}

#[test]
fn machine_that_loses_its_carrier_every_second_uses_the_gaps() {
    assert_no_errors("repeated-carrier-loss", 100);
}

/// The seeds go through the seven kinds of outage.
#[test]
fn thousands_of_pairs_and_floods_survive_an_outage() {
    for name in ["many-pairs", "many-pairs-outage", "flood", "flood-outage"] {
        assert_no_errors(name, 7);
    }
}

#[test]
fn thousands_of_pairs_and_floods_keep_the_promises_under_generated_faults() {
    for name in ["many-pairs-faults", "flood-faults"] {
        let campaign = run_family(Family::find_by_name(name).unwrap(), 16, None);
        assert_eq!(campaign.failures, []);
        assert!(campaign.error_seed_count > 0, "no seed of {name} had a fault that causes errors");
    }
}

/// Seeds 78 and 920,173 have a `shared` attachment. They had a late and a false error while a rank's reports held its
/// heartbeats. A change of the protocol can move such an error to another seed.
#[test]
fn reports_of_stalls_change_no_error_behind_a_forwarder() {
    for (name, seeds, timeout_seconds) in
        [("stall-corruption", 8..108, 240), ("black-hole-impaired", 920_173..920_174, 20)]
    {
        let family = Family::find_by_name(name).unwrap();
        seeds.into_par_iter().for_each(|seed| {
            let scenario = family.create_scenario(seed, Some(Duration::from_secs(timeout_seconds)));
            assert_eq!(simulate_scenario(&scenario).unwrap().check.find_first_violation(), None, "{name}, seed {seed}");
        });
    }
}

#[test]
fn lasting_corruption_is_reported_in_time_behind_a_forwarder() {
    let text = r#"failure_timeout = "20s"
        attachment = "shared"
        expect = "either"
        site = [{ name = "ocean", ranks = 4, relays = 2 }, { name = "atmosphere", ranks = 3, relays = 1 }]
        link = { rate = "50 Mbps", round_trip = "10ms" }
        operations = { messages = 60, duration = "3s", max_length = "512 KiB", pairs = 2, burst = 0.9, wildcard = 1.0, collectives = 10 }
        fault = [{ action = "corrupt", relay = "ocean", probability = 1.0, at = "666ms" }]"#;
    run_seeds(16, |seed| assert_eq!(simulate_text(seed, text).check.find_first_violation(), None, "seed {seed}"));
}
