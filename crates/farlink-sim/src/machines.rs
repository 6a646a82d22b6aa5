//! Machines of limited and unequal speed.
//!
//! A machine's processors serve every packet that it sends or receives, so it has one queue for all of them.

use std::time::Duration;

use farlink_scenario::Scenario;
use farlink_scenario::workload::{MessageKind, WorkloadError};
use rand::Rng;

use crate::{RandomStream, create_random};

/// The mean rate of a machine, for both directions together. A gateway forwards half of it.
const MEAN_BITS_PER_SECOND: f64 = 4.4e9;
/// One gateway and one node in this many are slow. Their rates are divided by `SLOW_RATE_DIVISOR`.
const SLOW_GATEWAY_INTERVAL: u32 = 7;
const SLOW_NODE_INTERVAL: u32 = 10;
const SLOW_RATE_DIVISOR: u64 = 2;

/// The speed of a gateway or a node.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    /// The rate of all that it sends and receives together.
    pub bits_per_second: u64,
    /// The time for which each packet of its LAN waits for a processor, beyond the queue.
    pub delay: Duration,
}

/// The machines of a simulation. Those without an entry have no limit.
#[derive(Clone, Debug, Default)]
pub struct Machines {
    /// Indexed by relay.
    pub gateways: Vec<Machine>,
    /// Indexed by node.
    pub nodes: Vec<Machine>,
}

impl Machines {
    /// Draws machines like those of journal/target-size.md from the seed of `scenario`: their rates differ by a factor of
    /// two, and some are far slower.
    pub fn draw_machines(scenario: &Scenario) -> Self {
        let mut random = create_random(scenario.seed, RandomStream::Machines);
        let mut draw_machine = |is_node: bool| {
            let bits_per_second = (MEAN_BITS_PER_SECOND * random.random_range(2.0..4.0) / 3.0) as u64;
            let (divisor, milliseconds) = match is_node {
                false if random.random_ratio(1, SLOW_GATEWAY_INTERVAL) => (SLOW_RATE_DIVISOR, 40..=80),
                false => (1, 0..=0),
                true if random.random_ratio(1, SLOW_NODE_INTERVAL) => (SLOW_RATE_DIVISOR, 20..=50),
                true => (1, 1..=8),
            };
            let delay = Duration::from_millis(random.random_range(milliseconds));
            Machine { bits_per_second: bits_per_second / divisor, delay }
        };
        Self {
            gateways: scenario.list_relay_sites().iter().map(|_| draw_machine(false)).collect(),
            nodes: scenario.list_node_ranks().iter().map(|_| draw_machine(true)).collect(),
        }
    }

    /// Returns the least time of an exchange of `scenario`: that of the link, of the busiest node, or of all gateways of a
    /// site together, with any choice of routes.
    pub fn compute_floor(&self, scenario: &Scenario) -> Result<Duration, WorkloadError> {
        let (mut rank_bytes, plan) = (vec![0; scenario.get_world_size() as usize], scenario.create_plan()?);
        for message in plan.get_messages().iter().filter(|message| message.kind == MessageKind::Bulk) {
            [message.source, message.destination].iter().for_each(|rank| rank_bytes[*rank as usize] += message.length);
        }
        let sum_bits = |ranks: std::ops::Range<u32>| 8 * ranks.map(|rank| rank_bytes[rank as usize]).sum::<u64>();
        let nodes = scenario.list_node_ranks().into_iter().zip(&self.nodes);
        let node_loads = nodes.map(|(ranks, node)| (sum_bits(ranks), node.bits_per_second));
        let site_loads = scenario.list_site_ranks().into_iter().enumerate().map(|(site, ranks)| {
            let gateways = self.gateways.iter().zip(scenario.list_relay_sites()).filter(|entry| entry.1 == site);
            (2 * sum_bits(ranks), gateways.map(|(gateway, _)| gateway.bits_per_second).sum())
        });
        let loads = node_loads.chain(site_loads).filter(|(_, rate)| *rate > 0);
        let seconds = loads.map(|(bit_count, rate)| bit_count as f64 / rate as f64).fold(0.0, f64::max);
        Ok(scenario.get_link_floor().max(Duration::from_secs_f64(seconds) + scenario.link.round_trip / 2))
    }
}
