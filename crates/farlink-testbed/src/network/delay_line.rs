//! The emulator for fast links, which never copies a payload.
//!
//! Every host has a veth pair to a router's namespace. There each forwarded packet, of up to 512 KiB, waits in a
//! netfilter queue. A thread reads its headers, asks the link model for its delivery time, and releases it then.
//! Connections are sharded over several threads, because a release runs the receiver's TCP stack. Each thread has one
//! queue for each link direction, so delivery times ascend within a queue, and one verdict releases all that are due.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use super::link::PacketTrain;
use super::moderation::ReadModeration;
use super::namespace::Namespace;
use super::netfilter::{self, QueueSocket, QueuedPacket};
use super::netlink;
use super::topology::Topology;
use crate::priority::request_link_priority;

/// There is one thread for each multiple of this rate, in bits per second. Each more costs its own wake-ups.
const RATE_PER_THREAD: u64 = 8_000_000_000;
/// Under load, reading and releasing each add up to this much delay. Half of it costs 10 to 20% more processor time.
const READ_INTERVAL: Duration = Duration::from_micros(400);
/// A thread alternates between reading and releasing after this many packets.
const BATCH_LENGTH: usize = 64;
/// An idle thread notices within this time that the delay line was dropped.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);
/// Below a round trip of 2 to this power, in microseconds, TCP sends the largest offloaded packets. With the default of 9,
/// a packet has 1 ms of its stream's rate, and bare TCP costs the delay line ten times as much (journal/delay-line.md).
const TSO_ROUND_TRIP_EXPONENT: &str = "20";

/// Its threads end once it is dropped.
pub struct DelayLine {
    topology: Arc<Topology>,
    router: Arc<Namespace>,
}

impl DelayLine {
    /// Needs root, and a kernel with nftables and the `NFQUEUE` target.
    pub fn start(topology: Arc<Topology>) -> io::Result<Self> {
        let rate = topology.directions[0].bottleneck.lock().settings.rate;
        let max_thread_count = thread::available_parallelism()?.get().div_ceil(2);
        let shard_count = (rate.div_ceil(RATE_PER_THREAD) as usize).min(max_thread_count);
        let router = Arc::new(Namespace::new()?);
        router.run_action(|| {
            fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
            // The router would otherwise answer for a lost host with an ICMP error.
            netlink::set_link_up("lo", true)?;
            netlink::add_black_hole_route()?;
            netfilter::create_forward_chain(shard_count)?;
            (0..shard_count).try_for_each(|shard_index| start_shard(&topology, shard_index, Arc::downgrade(&router)))
        })?;
        Ok(Self { topology, router })
    }

    /// Gives the host with `namespace` the interface `interface_name`. Deleting that interface detaches the host, and
    /// drops the packets that are in flight to and from it.
    pub fn attach_host(&self, host_index: usize, namespace: &Namespace, interface_name: &str) -> io::Result<()> {
        let (port_name, site) = (format!("wan{host_index}"), self.topology.hosts[host_index].site);
        namespace.run_action(|| fs::write("/proc/sys/net/ipv4/tcp_tso_rtt_log", TSO_ROUND_TRIP_EXPONENT))?;
        self.router.run_action(|| {
            let mtu = self.topology.mtu as u32;
            netlink::create_router_port(&port_name, site as u32, mtu, interface_name, namespace.get_descriptor())?;
            netlink::add_host_route(&port_name, self.topology.get_wan_address(host_index))
        })
    }
}

fn start_shard(topology: &Arc<Topology>, shard_index: usize, router: Weak<Namespace>) -> io::Result<()> {
    let (socket, direction_count) = (QueueSocket::open()?, topology.get_site_directions().len());
    let mut queues = Vec::new();
    for direction_index in 0..direction_count {
        let number = u16::try_from(shard_index * direction_count + direction_index).map_err(io::Error::other)?;
        socket.bind_queue(number)?;
        let sites = [direction_index / topology.site_count, direction_index % topology.site_count];
        netfilter::append_queue_rule(shard_index, sites, number)?;
        queues.push(Queue { number, packets: VecDeque::new() });
    }
    let shard = Shard { topology: topology.clone(), socket, queues };
    thread::Builder::new().name("link-delay".into()).spawn(move || shard.run_until_dropped(&router)).map(drop)
}

struct ScheduledPacket {
    id: u32,
    destination: usize,
    train: PacketTrain,
    delivery: Instant,
}

struct Queue {
    number: u16,
    packets: VecDeque<ScheduledPacket>,
}

/// The state of one thread.
struct Shard {
    topology: Arc<Topology>,
    socket: QueueSocket,
    /// Indexed like [`Topology::get_site_directions`].
    queues: Vec<Queue>,
}

impl Shard {
    fn run_until_dropped(mut self, router: &Weak<Namespace>) {
        request_link_priority();
        let mut moderation = ReadModeration::new(READ_INTERVAL);
        while router.strong_count() > 0 {
            let read_count = (0..BATCH_LENGTH).map_while(|_| self.schedule_next_packet()).count();
            moderation.has_read_packet |= read_count > 0;
            let release_counts = (0..self.queues.len()).map(|index| self.release_due_packets(index));
            if release_counts.fold(read_count, usize::max) < BATCH_LENGTH {
                let deliveries = self.queues.iter().filter_map(|queue| Some(queue.packets.front()?.delivery));
                let timeout = deliveries.min().map(|delivery| delivery.saturating_duration_since(Instant::now()));
                moderation.wait_for_packets(&self.socket, Some(timeout.unwrap_or(IDLE_TIMEOUT)));
            }
        }
    }

    /// Returns `None` if no packet is waiting.
    fn schedule_next_packet(&mut self) -> Option<()> {
        let (packet, topology) = (self.socket.receive_packet()?, &self.topology);
        let direction_index = usize::from(packet.queue_number) % self.queues.len();
        let queue = &mut self.queues[direction_index];
        let find_host = |offset: usize| {
            let octets: [u8; 4] = *packet.headers[offset..].first_chunk()?;
            topology.find_host_index(Ipv4Addr::from(octets))
        };
        let scheduled = find_host(12).zip(find_host(16)).and_then(|(source, destination)| {
            let train = derive_train(&packet, topology.mtu);
            let bottleneck = topology.is_running(source).then_some(&topology.directions[direction_index].bottleneck)?;
            let delivery = bottleneck.lock().offer_train(Instant::now(), train)?;
            Some(ScheduledPacket { id: packet.id, destination, train, delivery })
        });
        match scheduled {
            Some(scheduled) => queue.packets.push_back(scheduled),
            None => self.socket.drop_packet(queue.number, packet.id),
        }
        Some(())
    }

    /// Returns how many packets left the queue of `direction_index`.
    fn release_due_packets(&mut self, direction_index: usize) -> usize {
        let (queue, topology) = (&mut self.queues[direction_index], &self.topology);
        let now = Instant::now();
        let due_count = queue.packets.iter().take(BATCH_LENGTH).take_while(|packet| packet.delivery <= now).count();
        let mut last_id = None;
        for ScheduledPacket { id, destination, train, delivery } in queue.packets.drain(..due_count) {
            topology.directions[direction_index].record_lateness(now - delivery, train.packet_count);
            if topology.is_running(destination) {
                topology.hosts[destination].received_bytes.fetch_add(train.offloaded_size as u64, Ordering::Relaxed);
                last_id = Some(id);
            } else {
                self.socket.drop_packet(queue.number, id);
            }
        }
        last_id.into_iter().for_each(|id| self.socket.accept_packets(queue.number, id));
        due_count
    }
}

/// The kernel does not tell an offloaded packet's segment size, so every segment but the last is taken to fill `mtu`.
fn derive_train(packet: &QueuedPacket, mtu: usize) -> PacketTrain {
    let ip_header_size = usize::from(packet.headers[0] & 0xf) * 4;
    let transport_header_size = match packet.headers.get(ip_header_size + 12) {
        Some(data_offset) if i32::from(packet.headers[9]) == libc::IPPROTO_TCP => usize::from(data_offset >> 4) * 4,
        _ => 8,
    };
    let header_size = ip_header_size + transport_header_size;
    let segment_payload_size = mtu.saturating_sub(header_size).max(1);
    PacketTrain {
        packet_count: packet.length.saturating_sub(header_size).div_ceil(segment_payload_size).max(1),
        offloaded_size: packet.length,
        header_size,
        max_packet_size: packet.length.min(mtu),
    }
}
