//! What keeps the busiest pairs of an exchange from finishing long after the others.

mod seeds;

use std::time::Duration;

use farlink_scenario::{Report, Scenario};
use farlink_sim::{Machine, Machines, Serialization, simulate_on_machines};

use self::seeds::{run_seeds, simulate_text};

/// One pair, which has 3 of the 16 sending relays and 2 of the 4 receiving ones.
const ONE_PAIR: &str = r#"attachment = "shared"
    compression = false
    site = [
        { name = "ocean", ranks = 64, relays = 16, ranks_per_node = 8, start_delay = "8s" },
        { name = "atmosphere", ranks = 64, relays = 4, ranks_per_node = 8, start_delay = "8s" },
    ]
    link = { rate = "2 Gbps" }
    workload = { exchanges = 1, bytes = "500 MB", return_bytes = 0, pairs = 1, control_messages = 0 }"#;

/// Returns the time of the last exchange, divided by the link's floor.
fn measure_floor_ratio(scenario: &Scenario, machines: &Machines) -> f64 {
    let report = simulate_on_machines(scenario, machines, Serialization::CorruptedFrames).unwrap();
    assert_eq!(report.check.find_first_violation(), None, "seed {}", scenario.seed);
    let exchange = report.measurements.exchanges.last().unwrap();
    exchange.duration.unwrap().div_duration_f64(exchange.floor)
}

/// The busiest pair has a fifth of the bytes, and its sender answers a grant after 80 ms.
#[test]
fn busy_rank_on_a_slow_node_finishes_with_the_others() {
    let text = r#"compression = false
        site = [{ name = "ocean", ranks = 128, start_delay = "4s" }, { name = "atmosphere", ranks = 8 }]
        link = { rate = "1 Gbps" }
        workload = { exchanges = 1, bytes = "400 MB", return_bytes = 0, pairs = 64, shape = "zipf", control_messages = 0 }"#;
    run_seeds(2, |seed| {
        let scenario = Scenario { seed, ..Scenario::parse(text).unwrap() };
        let busy_rank = scenario.create_plan().unwrap().get_messages()[0].source;
        let create_node = |rank| Machine {
            bits_per_second: 100_000_000_000,
            delay: Duration::from_millis(if rank == busy_rank { 40 } else { 0 }),
        };
        let machines = Machines { nodes: (0..128).map(create_node).collect(), ..Machines::default() };
        let floor_ratio = measure_floor_ratio(&scenario, &machines);
        assert!(floor_ratio < 1.12, "seed {seed}: {floor_ratio}");
    });
}

/// Each receiver has one gateway whose delay limits its connection to the node to a tenth of the link.
#[test]
fn pair_avoids_the_relay_at_which_its_frames_wait_for_the_receiver() {
    let create_gateway = |relay| Machine {
        bits_per_second: 100_000_000_000,
        delay: Duration::from_millis(if [16, 18].contains(&relay) { 80 } else { 0 }),
    };
    let machines = Machines { gateways: (0..20).map(create_gateway).collect(), ..Machines::default() };
    run_seeds(2, |seed| {
        let floor_ratio = measure_floor_ratio(&Scenario { seed, ..Scenario::parse(ONE_PAIR).unwrap() }, &machines);
        assert!(floor_ratio < 1.8, "seed {seed}: {floor_ratio}");
    });
}

/// The sender answers a grant after 80 ms, so it uses half of any rate of its relays. Their equal parts are 3/16 of the link.
#[test]
fn relays_of_a_slow_sender_get_the_parts_of_idle_ones() {
    let node = Machine { bits_per_second: 100_000_000_000, delay: Duration::from_millis(40) };
    let machines = Machines { nodes: vec![node; 8], ..Machines::default() };
    run_seeds(2, |seed| {
        let floor_ratio = measure_floor_ratio(&Scenario { seed, ..Scenario::parse(ONE_PAIR).unwrap() }, &machines);
        assert!(floor_ratio < 4.0, "seed {seed}: {floor_ratio}");
    });
}

/// Simulates two sites with eight relays each.
fn simulate_subsets(seed: u64, faults: &str) -> Report {
    let text = format!(
        r#"attachment = "shared"
        site = [
            {{ name = "ocean", ranks = 64, relays = 8, ranks_per_node = 8 }},
            {{ name = "atmosphere", ranks = 64, relays = 8, ranks_per_node = 8 }},
        ]
        link = {{ rate = "400 Mbps" }}
        workload = {{ exchanges = 1, bytes = "60 MB", return_bytes = 0, pairs = 256, control_messages = 20 }}
        fault = [{faults}]"#
    );
    simulate_text(seed, &text)
}

#[test]
fn pair_sends_through_three_of_many_relays() {
    run_seeds(2, |seed| {
        let relays = simulate_text(seed, ONE_PAIR).measurements.relays;
        let byte_counts = Vec::from_iter(relays.iter().map(|relay| relay.samples.last().unwrap().forwarded_bytes));
        assert_eq!(byte_counts.iter().filter(|count| **count > 1_000_000).count(), 3, "seed {seed}: {byte_counts:?}");
    });
}

/// The first ranks of each site use its relays 1 to 3.
#[test]
fn ranks_survive_the_loss_of_all_three_gateways_of_their_subset() {
    let kill_gateway = |name| format!(r#"{{ action = "kill", gateway = "{name}", exchange = 1, progress = 0.4 }},"#);
    let faults = ["ocean-1", "ocean-2", "ocean-3", "atmosphere-1", "atmosphere-2", "atmosphere-3"].map(kill_gateway);
    run_seeds(4, |seed| {
        let report = simulate_subsets(seed, &faults.concat());
        assert!(report.measurements.counters["rank.resent_bytes"] > 0, "seed {seed}: the faults missed the exchange");
    });
}

/// Every sender answers a grant after 90 ms, so an exchange takes 2.4 times the floor without any fault.
///
/// Correct: the last exchange takes under 3 times the floor.
#[test]
fn known_issue_rate_stays_low_after_a_slow_period_if_all_ranks_answer_grants_late() {
    let text = r#"compression = false
        site = [{ name = "ocean", ranks = 16, start_delay = "4s" }, { name = "atmosphere", ranks = 16 }]
        link = { rate = "400 Mbps" }
        workload = { exchanges = 3, bytes = "60 MB", return_bytes = 0, pairs = 64, shape = "equal", control_messages = 0 }
        fault = [{ action = "slow", rate = "60 Mbps", exchange = 1, until_exchange = 2 }]"#;
    let node = Machine { bits_per_second: 100_000_000_000, delay: Duration::from_millis(45) };
    let machines = Machines { nodes: vec![node; 16], ..Machines::default() };
    let scenario = Scenario::parse(text).unwrap();
    assert!((1..4).any(|seed| measure_floor_ratio(&Scenario { seed, ..scenario.clone() }, &machines) > 5.0));
}
