//! The LANs: which machines are off them, and the ARP entries of machines that have lost their carrier.
//!
//! Linux evicts a machine's ARP entries when its interface loses the carrier. The next packet to a neighbor sends a
//! request. If that is lost, packets wait for its repetition a second later, even if the carrier returns at once.

use std::collections::BTreeSet;
use std::time::Duration;

use farlink_scenario::{Fault, LanEffect, Target};
use rustc_hash::FxHashMap;

use crate::link::Host;

/// Linux's defaults: `retrans_time_ms` and `mcast_solicit`.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REQUEST_COUNT: u32 = 3;

/// A gateway by its relay index, or a node by its index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Machine {
    Gateway(usize),
    Node(usize),
    Neighbor(usize),
}

/// An ARP entry.
#[derive(Clone, Copy)]
enum Neighbor {
    Resolved,
    /// The first of the unanswered requests was sent at this time.
    Incomplete(Duration),
}

pub struct Lans {
    rank_nodes: Vec<usize>,
    disconnected: BTreeSet<Machine>,
    /// Those of them that have no carrier.
    without_carrier: BTreeSet<Machine>,
    /// The machines with a low MTU, each with the largest packet that it receives.
    max_packet_sizes: Vec<(Machine, u32)>,
    /// When each machine last returned to its LAN.
    return_times: FxHashMap<Machine, Duration>,
    /// The entries of each machine that has ever lost its carrier. Every other machine knows all of its neighbors.
    neighbors: FxHashMap<Machine, FxHashMap<Machine, Neighbor>>,
}

impl Lans {
    pub fn new(rank_nodes: Vec<usize>) -> Self {
        Self {
            rank_nodes,
            disconnected: BTreeSet::new(),
            without_carrier: BTreeSet::new(),
            max_packet_sizes: Vec::new(),
            return_times: FxHashMap::default(),
            neighbors: FxHashMap::default(),
        }
    }

    pub fn find_machine(&self, host: Host) -> Machine {
        match host {
            Host::Relay(relay) => Machine::Gateway(relay),
            Host::Rank(rank) | Host::Supervisor(rank) => Machine::Node(self.rank_nodes[rank as usize]),
            Host::Forwarder(node) => Machine::Node(node),
            Host::Neighbor(index) => Machine::Neighbor(index),
        }
    }

    fn find_target(&self, target: &Target) -> Machine {
        self.find_machine(target.get_relay().map_or(Host::Rank(target.get_ranks().start), Host::Relay))
    }

    /// Replaces the set of active faults.
    pub fn apply_faults(&mut self, now: Duration, faults: &[&Fault]) {
        let find_machines = |effects: &[LanEffect]| -> BTreeSet<_> {
            let find_machine = |fault: &&Fault| match fault {
                Fault::Lan { target, effect } if effects.contains(effect) => Some(self.find_target(target)),
                _ => None,
            };
            faults.iter().filter_map(find_machine).collect()
        };
        let disconnected = find_machines(&[LanEffect::Cut, LanEffect::CarrierLoss]);
        self.without_carrier = find_machines(&[LanEffect::CarrierLoss]);
        self.return_times.extend(self.disconnected.difference(&disconnected).map(|machine| (*machine, now)));
        self.disconnected = disconnected;
        let find_limit = |fault: &&Fault| match fault {
            Fault::LanMtu { target, max_packet_size } => Some((self.find_target(target), *max_packet_size)),
            _ => None,
        };
        self.max_packet_sizes = faults.iter().filter_map(find_limit).collect();
    }

    /// Returns whether a packet of `packet_size` bytes from another machine is too large for that of `destination`.
    pub fn exceeds_mtu(&self, source: Host, destination: Host, packet_size: usize) -> bool {
        self.max_packet_sizes.iter().any(|(machine, max_packet_size)| {
            packet_size > *max_packet_size as usize
                && *machine == self.find_machine(destination)
                && *machine != self.find_machine(source)
        })
    }

    pub fn has_carrier(&self, host: Host) -> bool {
        !self.without_carrier.contains(&self.find_machine(host))
    }

    pub fn evict_neighbors(&mut self, target: &Target) {
        self.neighbors.insert(self.find_target(target), FxHashMap::default());
    }

    /// Returns the time of the next ARP request, if a packet that was just sent with a carrier waits for its answer.
    pub fn find_request_time(&self, now: Duration, source: Host, destination: Host) -> Option<Duration> {
        let entries = self.neighbors.get(&self.find_machine(source)).filter(|_| self.has_carrier(source))?;
        let Neighbor::Incomplete(first_request) = *entries.get(&self.find_machine(destination))? else { return None };
        let mut times = (1..MAX_REQUEST_COUNT).map(|index| first_request + REQUEST_INTERVAL * index);
        times.find(|time| *time > now)
    }

    /// Returns whether `host` has been on its LAN since `time`.
    pub fn has_stayed_connected(&self, host: Host, time: Duration) -> bool {
        let machine = self.find_machine(host);
        !self.disconnected.contains(&machine) && self.return_times.get(&machine).is_none_or(|last| *last <= time)
    }

    /// Sends a packet, and returns whether it arrives without waiting for an ARP entry.
    pub fn transmit_packet(&mut self, now: Duration, source: Host, destination: Host) -> bool {
        if self.disconnected.is_empty() && self.neighbors.is_empty() {
            return true;
        }
        let machines = [source, destination].map(|host| self.find_machine(host));
        if machines[0] == machines[1] {
            return true;
        }
        let is_connected = !machines.iter().any(|machine| self.disconnected.contains(machine));
        let Some(entries) = self.neighbors.get_mut(&machines[0]) else { return is_connected };
        let return_time = machines.iter().filter_map(|machine| self.return_times.get(machine)).max();
        let entry = entries.entry(machines[1]).or_insert(Neighbor::Incomplete(now));
        if let Neighbor::Incomplete(first_request) = *entry {
            // After its last request has timed out, the entry starts again with this packet.
            let first_request =
                if now - first_request < REQUEST_INTERVAL * MAX_REQUEST_COUNT { first_request } else { now };
            let last_request =
                first_request + REQUEST_INTERVAL * (now - first_request).div_duration_f64(REQUEST_INTERVAL) as u32;
            let is_answered = is_connected && return_time.is_none_or(|time| *time <= last_request);
            *entry = if is_answered { Neighbor::Resolved } else { Neighbor::Incomplete(first_request) };
        }
        is_connected && matches!(entry, Neighbor::Resolved)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns when packets pass again, after a carrier loss from 0 to 350 ms with one packet at `send_time`.
    fn find_recovery_time(send_time: u64) -> u64 {
        let (mut lans, target) = (Lans::new(vec![0]), Target::Node(0..1));
        lans.apply_faults(Duration::ZERO, &[&Fault::Lan { target: target.clone(), effect: LanEffect::CarrierLoss }]);
        lans.evict_neighbors(&target);
        let send_packet =
            |lans: &mut Lans, time| lans.transmit_packet(Duration::from_millis(time), Host::Rank(0), Host::Relay(0));
        assert!(send_time >= 350 || !send_packet(&mut lans, send_time));
        lans.apply_faults(Duration::from_millis(350), &[]);
        (send_time.max(350)..).find(|time| send_packet(&mut lans, *time)).unwrap()
    }

    #[test]
    fn packet_without_carrier_blocks_its_neighbor_for_a_second() {
        assert_eq!([100, 349, 400].map(find_recovery_time), [1100, 1349, 400]);
    }
}
