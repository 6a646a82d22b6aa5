//! Decides when a packet arrives, or that it is lost.

use std::time::Duration;

use farlink_scenario::{Fault, Link, LinkEffect, LinkScope, PACKET_OVERHEAD_BYTES, Scenario, compute_available_rate};
use rand::Rng;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::lan::{self, Lans};
use crate::machines::{Machine, Machines};
use crate::{Random, RandomStream, create_random};

/// `TCP_MAXSEG` includes these bytes of each packet.
const TIMESTAMP_OPTION_LENGTH: u32 = 12;

/// The owner of sockets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Host {
    Rank(u32),
    Relay(usize),
    /// The `farlink exec` process of a rank, on the same machine.
    Supervisor(u32),
    /// The forwarder of the node with this index, a part of the process of one of its ranks.
    Forwarder(usize),
    /// A rank of another run, on a machine of its own.
    Neighbor(usize),
}

/// The current state of one direction between two relays.
#[derive(Clone, Default)]
struct Path {
    is_cut: bool,
    bits_per_second: u64,
    /// Index into `Links::queue_ends`.
    queue_index: usize,
    /// The queue index and the rate of the destination's and of the source's gateway, if a fault slows it.
    access_links: [Option<(usize, u64)>; 2],
    delay: Duration,
    jitter: Duration,
    loss: f64,
    max_packet_size: u32,
    middlebox: Middlebox,
}

/// What the firewalls and policers of a path do to single flows.
#[derive(Clone, Copy, Default)]
pub struct Middlebox {
    pub drops_udp: bool,
    pub udp_loss: f64,
    pub removes_window_scaling: bool,
    /// In bits per second.
    pub flow_rate: Option<u64>,
}

/// What a path has done to a burst of packets.
#[derive(Default)]
pub struct Transmission {
    /// Absent if the sender must retransmit the burst.
    pub arrival_time: Option<Duration>,
    pub lost_packet_count: usize,
    /// The part of `arrival_time` that only the repair of the lost packets takes.
    pub repair_duration: Duration,
}

impl Path {
    /// Returns the index and the rate of each queue on the path.
    fn iter_queues(&self) -> impl Iterator<Item = (usize, u64)> {
        self.access_links.into_iter().flatten().chain([(self.queue_index, self.bits_per_second)])
    }
}

/// The LAN of each site, and the wide-area links.
pub struct Links {
    settings: Link,
    /// Indexed like the first part of `queue_ends`.
    site_links: Vec<Link>,
    site_count: usize,
    relay_sites: Vec<usize>,
    /// The node index of each world rank.
    pub rank_nodes: Vec<usize>,
    /// By source relay, then destination relay.
    paths: Vec<Vec<Path>>,
    /// When each queue becomes empty: one for each ordered pair of sites, then two for each gateway.
    queue_ends: Vec<Duration>,
    /// Each gateway and each node of limited speed, and when its queue becomes empty.
    machine_queues: FxHashMap<lan::Machine, (Machine, Duration)>,
    /// The hosts whose machine is off or paused.
    silent_hosts: FxHashSet<Host>,
    pub lans: Lans,
    lan_delay: Duration,
    random: Random,
}

impl Links {
    pub fn new(scenario: &Scenario) -> Self {
        let mut random = create_random(scenario.seed, RandomStream::Link);
        let (site_count, relay_sites) = (scenario.sites.len(), scenario.list_relay_sites());
        let nodes = scenario.list_node_ranks().into_iter().enumerate();
        let rank_nodes: Vec<_> = nodes.flat_map(|(node, ranks)| ranks.map(move |_| node)).collect();
        let mut links = Self {
            settings: scenario.link.clone(),
            site_links: (0..site_count * site_count)
                .map(|index| scenario.find_link(index / site_count, index % site_count))
                .collect(),
            queue_ends: vec![Duration::ZERO; site_count * site_count + 2 * relay_sites.len()],
            site_count,
            relay_sites,
            lans: Lans::new(rank_nodes.clone()),
            rank_nodes,
            paths: Vec::new(),
            machine_queues: FxHashMap::default(),
            silent_hosts: FxHashSet::default(),
            lan_delay: Duration::from_micros(random.random_range(20..200)),
            random,
        };
        links.apply_faults(Duration::ZERO, &[]);
        links
    }

    pub fn set_machines(&mut self, machines: &Machines) {
        let gateways = (0..).map(lan::Machine::Gateway).zip(&machines.gateways);
        let entries = gateways.chain((0..).map(lan::Machine::Node).zip(&machines.nodes));
        self.machine_queues = entries.map(|(id, machine)| (id, (*machine, Duration::ZERO))).collect();
    }

    /// Returns the machines of both `hosts`, unless they are the same or no machine has a limit.
    fn iter_machines(&self, hosts: [Host; 2]) -> impl Iterator<Item = lan::Machine> + use<> {
        let machines = (!self.machine_queues.is_empty()).then(|| hosts.map(|host| self.lans.find_machine(host)));
        machines.filter(|[source, destination]| source != destination).into_iter().flatten()
    }

    /// Queues `bit_count` bits at the machines of both `hosts`, and returns when they have passed.
    fn pass_machines(&mut self, now: Duration, hosts: [Host; 2], bit_count: u64) -> Duration {
        let (mut end_time, is_lan) = (now, self.find_path(hosts[0], hosts[1]).is_none());
        for id in self.iter_machines(hosts) {
            let Some((machine, queue_end)) = self.machine_queues.get_mut(&id) else { continue };
            *queue_end =
                now.max(*queue_end) + Duration::from_nanos(bit_count * 1_000_000_000 / machine.bits_per_second);
            end_time = end_time.max(*queue_end + machine.delay * u32::from(is_lan));
        }
        end_time
    }

    /// Replaces the set of active faults.
    pub fn apply_faults(&mut self, now: Duration, faults: &[&Fault]) {
        self.lans.apply_faults(now, faults);
        let relays = 0..self.relay_sites.len();
        let derive_paths =
            |source| relays.clone().map(|destination| self.derive_path(faults, source, destination)).collect();
        self.paths = relays.clone().map(derive_paths).collect();
        self.silent_hosts.clear();
        for fault in faults {
            if let Fault::Kill(target) | Fault::Pause(target) = fault
                && target.is_machine()
            {
                self.silent_hosts.extend(target.get_relay().map(Host::Relay));
                self.silent_hosts.extend(target.get_ranks().flat_map(|rank| {
                    [Host::Rank(rank), Host::Supervisor(rank), Host::Forwarder(self.rank_nodes[rank as usize])]
                }));
            }
        }
    }

    fn derive_path(&self, faults: &[&Fault], source: usize, destination: usize) -> Path {
        let queue_index = self.relay_sites[source] * self.site_count + self.relay_sites[destination];
        let link = &self.site_links[queue_index];
        let mut path = Path {
            is_cut: false,
            bits_per_second: link.rate.get_bits_per_second(),
            queue_index,
            access_links: [None; 2],
            delay: link.round_trip / 2,
            jitter: link.jitter,
            loss: link.loss,
            max_packet_size: link.mtu,
            middlebox: Middlebox::default(),
        };
        let mut competing_rate = 0;
        for fault in faults {
            let Fault::Link { scope, effect } = **fault else { continue };
            match effect {
                _ if !self.is_in_scope(scope, Host::Relay(source), Host::Relay(destination)) => {}
                LinkEffect::Cut => path.is_cut = true,
                LinkEffect::Slow(rate) => {
                    let limit = if let LinkScope::Gateway(relay) = scope {
                        let end = usize::from(relay == source);
                        let queue_index = self.site_count * self.site_count + 2 * relay + end;
                        &mut path.access_links[end].get_or_insert((queue_index, u64::MAX)).1
                    } else {
                        &mut path.bits_per_second
                    };
                    *limit = rate.get_bits_per_second().min(*limit);
                }
                LinkEffect::Delay(delay) => path.delay += delay,
                LinkEffect::Jitter(jitter) => path.jitter += jitter,
                LinkEffect::Loss(probability) => path.loss = path.loss.max(probability),
                LinkEffect::CompetingTraffic(rate) => competing_rate += rate.get_bits_per_second(),
                LinkEffect::DropLargePackets(size) => path.max_packet_size = path.max_packet_size.min(size),
                LinkEffect::DropUdp => path.middlebox.drops_udp = true,
                LinkEffect::UdpLoss(probability) => path.middlebox.udp_loss = path.middlebox.udp_loss.max(probability),
                LinkEffect::RemoveWindowScaling => path.middlebox.removes_window_scaling = true,
                LinkEffect::PoliceFlows(rate) => {
                    path.middlebox.flow_rate =
                        Some(path.middlebox.flow_rate.unwrap_or(u64::MAX).min(rate.get_bits_per_second()));
                }
                LinkEffect::ForgetConnections => {}
            }
        }
        path.bits_per_second = compute_available_rate(path.bits_per_second, competing_rate);
        path
    }

    pub fn is_in_scope(&self, scope: LinkScope, source: Host, destination: Host) -> bool {
        matches!((source, destination), (Host::Relay(source), Host::Relay(destination))
            if scope.contains_path(&self.relay_sites, source, destination))
    }

    fn find_path(&self, source: Host, destination: Host) -> Option<&Path> {
        let (Host::Relay(source), Host::Relay(destination)) = (source, destination) else { return None };
        (self.relay_sites[source] != self.relay_sites[destination]).then(|| &self.paths[source][destination])
    }

    pub fn get_middlebox(&self, source: Host, destination: Host) -> Middlebox {
        self.find_path(source, destination).map_or_else(Middlebox::default, |path| path.middlebox)
    }

    pub fn get_segment_size(&self, max_segment_size: Option<u32>) -> usize {
        let limit = max_segment_size.map_or(u32::MAX, |size| size - TIMESTAMP_OPTION_LENGTH);
        self.settings.get_segment_size().min(limit) as usize
    }

    pub fn get_round_trip(&self, source: Host, destination: Host) -> Duration {
        let get_delay = |from, to| self.find_path(from, to).map_or(self.lan_delay, |path| path.delay + path.jitter);
        get_delay(source, destination) + get_delay(destination, source)
    }

    /// Returns how many bytes may travel as one event: up to a millisecond of the link, in whole packets.
    pub fn get_burst_size(&self, source: Host, destination: Host, segment_size: usize) -> usize {
        const MAX_BURST_BYTES: u64 = 64 << 10;
        let rate = self.find_path(source, destination).and_then(|path| path.iter_queues().map(|(_, rate)| rate).min());
        let bytes = rate.map_or(MAX_BURST_BYTES, |rate| rate / 8000);
        (bytes.min(MAX_BURST_BYTES) as usize / segment_size).max(1) * segment_size
    }

    /// Transmits `length` bytes of payload as one burst. TCP loses the burst with any of its packets. With `uses_udp`, random
    /// loss only delays it by the retransmissions, as long as a part of the burst arrives and so reveals the loss.
    pub fn transmit_bytes(
        &mut self,
        now: Duration,
        source: Host,
        destination: Host,
        length: usize,
        segment_size: usize,
        uses_udp: bool,
    ) -> Transmission {
        let packet_count = length.div_ceil(segment_size).max(1);
        let total_loss = Transmission { lost_packet_count: packet_count, ..Transmission::default() };
        if self.silent_hosts.contains(&source) || self.silent_hosts.contains(&destination) {
            return total_loss;
        }
        let packet_size = (self.settings.mtu - self.settings.get_segment_size()) as usize + length.min(segment_size);
        let Some(path) = self.find_path(source, destination).cloned() else {
            let has_passed = self.lans.transmit_packet(now, source, destination)
                && !self.lans.exceeds_mtu(source, destination, packet_size);
            let bit_count = 8 * (length + packet_count * PACKET_OVERHEAD_BYTES as usize) as u64;
            return Transmission {
                arrival_time: has_passed
                    .then(|| self.pass_machines(now, [source, destination], bit_count) + self.lan_delay),
                ..Transmission::default()
            };
        };
        let link = &self.site_links[path.queue_index];
        let is_queue_full =
            path.iter_queues().any(|(index, rate)| self.queue_ends[index] > now + link.compute_queue_duration(rate));
        let is_blocked = path.is_cut || (uses_udp && path.middlebox.drops_udp);
        if is_blocked || is_queue_full || packet_size > path.max_packet_size as usize {
            return total_loss;
        }
        let loss = if uses_udp { path.loss.max(path.middlebox.udp_loss) } else { path.loss };
        let mut count_losses =
            |count, limit| (0..count).filter(|_| loss > 0.0 && self.random.random_bool(loss)).take(limit).count();
        let (mut lost_packet_count, mut repair_count) = (0, 0);
        let mut missing_count = count_losses(packet_count, if uses_udp { packet_count } else { 1 });
        while uses_udp && (1..packet_count).contains(&missing_count) {
            (lost_packet_count, repair_count) = (lost_packet_count + missing_count, repair_count + 1);
            missing_count = count_losses(missing_count, missing_count);
        }
        let wire_length = length + packet_count * PACKET_OVERHEAD_BYTES as usize;
        let bit_count = 8 * (wire_length + lost_packet_count * wire_length / packet_count) as u64;
        let mut transmit_end = self.pass_machines(now, [source, destination], bit_count);
        for (index, rate) in path.iter_queues() {
            self.queue_ends[index] =
                now.max(self.queue_ends[index]) + Duration::from_nanos(bit_count * 1_000_000_000 / rate);
            transmit_end = transmit_end.max(self.queue_ends[index]);
        }
        if missing_count > 0 {
            return Transmission { lost_packet_count: missing_count, ..Transmission::default() };
        }
        let jitter =
            if path.jitter.is_zero() { path.jitter } else { self.random.random_range(Duration::ZERO..path.jitter) };
        let repair_duration = repair_count * self.get_round_trip(source, destination);
        Transmission {
            arrival_time: Some(transmit_end + path.delay + jitter + repair_duration),
            lost_packet_count,
            repair_duration,
        }
    }
}
