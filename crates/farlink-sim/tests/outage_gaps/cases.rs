//! Scenarios with two outages just under `failure_timeout`, the shortest gap that separates them, and an impairment.

use std::time::Duration;

use farlink_scenario::Scenario;
use farlink_sim::generate_scenario;
use rand::{Rng, SeedableRng};

/// Each has a name, and the keys of its fault without the times.
pub const OUTAGES: [(&str, &str); 9] = [
    ("cut", r#"action = "cut""#),
    ("outbound-cut", r#"action = "cut", from = "ocean", to = "atmosphere""#),
    ("inbound-cut", r#"action = "cut", from = "atmosphere", to = "ocean""#),
    ("relay-kill", r#"action = "kill", relay = "ocean""#),
    ("gateway-kill", r#"action = "kill", gateway = "atmosphere""#),
    ("relay-pause", r#"action = "pause", relay = "atmosphere""#),
    ("gateway-pause", r#"action = "pause", gateway = "ocean""#),
    ("large-packets", r#"action = "drop_large_packets", max_packet_size = 1400"#),
    ("corruption", r#"action = "corrupt", relay = "ocean", probability = 1.0"#),
];

/// The same for faults that are no outage. The last two need a second relay.
pub const IMPAIRMENTS: [(&str, &str); 7] = [
    ("none", r#"action = "loss", probability = 0.0"#),
    ("1-mbps", r#"action = "slow", rate = "1 Mbps""#),
    ("2-mbps", r#"action = "slow", rate = "2 Mbps""#),
    ("loss", r#"action = "loss", probability = 0.03"#),
    ("some-corruption", r#"action = "corrupt", relay = "atmosphere", probability = 0.1"#),
    ("corrupting-relay", r#"action = "corrupt", relay = "atmosphere-2", probability = 1.0"#),
    ("black-holed-gateway", r#"action = "drop_large_packets", gateway = "atmosphere-2", max_packet_size = 1400"#),
];

/// Returns the indexes of the impairment and of both outages. Consecutive seeds go through every combination.
pub fn select_faults(seed: u64) -> [usize; 3] {
    let outage_index = seed as usize / IMPAIRMENTS.len();
    [seed as usize % IMPAIRMENTS.len(), outage_index % OUTAGES.len(), outage_index / OUTAGES.len() % OUTAGES.len()]
}

/// Returns the first two sites, the link and the operations of the generated scenario, with other `faults`.
fn create_scenario(seed: u64, timeout: u64, duration: u64, faults: &[String]) -> Scenario {
    let mut scenario = generate_scenario(seed);
    scenario.sites.truncate(2);
    scenario.failure_timeout = Duration::from_millis(timeout);
    let operations = scenario.operations.as_mut().unwrap();
    (operations.duration, operations.revoke_at) = (Duration::from_millis(duration), None);
    scenario.faults = Scenario::parse(&format!("fault = [{}]", faults.join(", "))).unwrap().faults;
    if faults.iter().any(|fault| fault.contains("atmosphere-2")) {
        scenario.sites[1].relays = scenario.sites[1].relays.max(2);
    }
    scenario
}

/// Returns the shortest gap between two separate outages, in milliseconds.
fn compute_min_gap(seed: u64) -> u64 {
    let link = generate_scenario(seed).link;
    501 + 6 * (link.round_trip + 2 * link.jitter).as_millis() as u64
}

fn format_fault(keys: &str, start: u64, duration: u64) -> String {
    format!(r#"{{ {keys}, at = "{start}ms", duration = "{duration}ms" }}"#)
}

pub fn create_gap_scenario(seed: u64) -> Scenario {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let [impairment, first, second] = select_faults(seed);
    let max_timeout = if random.random_bool(0.2) { 12_000 } else { 4000 };
    let timeout = random.random_range(2500..max_timeout);
    let first_start = random.random_range(0..3000);
    let first_end = first_start + timeout - 10;
    let second_start = first_end + compute_min_gap(seed);
    let (impairment_start, end) = (random.random_range(0..first_end), second_start + timeout);
    let faults = [
        format_fault(IMPAIRMENTS[impairment].1, impairment_start, end + 3000 - impairment_start),
        format_fault(OUTAGES[first].1, first_start, timeout - 10),
        format_fault(OUTAGES[second].1, second_start, timeout - 10),
    ];
    create_scenario(seed, timeout, end, &faults)
}

/// A firewall forgets every connection ten times, at intervals just above the shortest gap.
pub fn create_firewall_scenario(seed: u64) -> Scenario {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let (start, period) = (random.random_range(0..2000), compute_min_gap(seed) + random.random_range(0..300));
    let fault = format!(r#"{{ action = "forget_connections", at = "{start}ms", repeat = 10, period = "{period}ms" }}"#);
    create_scenario(seed, random.random_range(1000..2000), start + 10 * period, &[fault])
}

/// Three outages of random kinds and durations, also with large packets dropped in one direction only.
pub fn create_chain_scenario(seed: u64) -> Scenario {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let one_way = r#"action = "drop_large_packets", from = "ocean", to = "atmosphere", max_packet_size = 1400"#;
    let (timeout, mut time) = (random.random_range(1500..5000), random.random_range(0..2000));
    let mut faults = Vec::new();
    for _ in 0..3 {
        let keys = OUTAGES.get(random.random_range(0..OUTAGES.len() + 2)).map_or(one_way, |(_, keys)| keys);
        let duration = random.random_range(0..2 * timeout).min(timeout - 10);
        faults.push(format_fault(keys, time, duration));
        time += duration + compute_min_gap(seed);
    }
    faults.push(format_fault(IMPAIRMENTS[select_faults(seed)[0]].1, random.random_range(0..timeout), time));
    create_scenario(seed, timeout, time, &faults)
}
