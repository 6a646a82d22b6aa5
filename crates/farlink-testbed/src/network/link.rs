//! The model of one direction of a link: a drop-tail queue in front of a serializer, then propagation delay.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use farlink_scenario::Policer;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;

use super::packet::{Flow, Packet};

/// Preamble, Ethernet header, frame check sequence and interpacket gap.
const ETHERNET_OVERHEAD: usize = 38;
/// The resolution of the lateness histogram. Its last bucket has no upper bound.
const BUCKET_WIDTH: Duration = Duration::from_micros(100);
const BUCKET_COUNT: usize = 1000;
/// Packets from this bucket on, 2 ms after their scheduled time, count as late.
const FIRST_LATE_BUCKET: usize = 20;
/// Shorter sleeps would cost a context switch for nearly every packet.
const MINIMUM_SLEEP: Duration = Duration::from_micros(200);

/// The properties of one direction of a link. All can change while it carries traffic.
#[derive(Clone, Debug, PartialEq)]
pub struct LinkSettings {
    /// Bits per second, packet headers included. Must be positive.
    pub rate: u64,
    /// One-way propagation delay.
    pub delay: Duration,
    /// Upper bound of a uniformly distributed extra delay. Packets are not reordered.
    pub jitter: Duration,
    /// Capacity of the drop-tail queue, as transmission time at `rate`.
    pub queue: Duration,
    /// Probability of losing each packet, from 0 to 1.
    pub loss: f64,
    /// Whether every packet is dropped.
    pub is_cut: bool,
    /// IP packets above this size are dropped without an ICMP error.
    pub max_packet_size: Option<usize>,
    /// Whether every UDP packet is dropped. Only the packet emulator applies this setting and the next three.
    pub drops_udp: bool,
    /// The probability with which a UDP packet is dropped.
    pub udp_loss: f64,
    /// Whether each SYN loses its window scale option.
    pub removes_window_scaling: bool,
    /// Each flow loses the packets that exceed this many bits per second.
    pub flow_rate: Option<u64>,
}

impl Default for LinkSettings {
    /// The reference link: 10 Gbps, a 45 ms round trip and a 45 ms queue.
    fn default() -> Self {
        Self {
            rate: 10_000_000_000,
            delay: Duration::from_micros(22_500),
            jitter: Duration::ZERO,
            queue: Duration::from_millis(45),
            loss: 0.0,
            is_cut: false,
            max_packet_size: None,
            drops_udp: false,
            udp_loss: 0.0,
            removes_window_scaling: false,
            flow_rate: None,
        }
    }
}

/// Counters of one or several link directions since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkStatistics {
    /// Bytes transmitted, packet headers included.
    pub wire_bytes: u64,
    /// Packets that reached their delivery time.
    pub delivered_packets: u64,
    /// Packets that the emulator delivered more than 2 ms after their scheduled time.
    pub late_packets: u64,
    /// The 99th percentile of lateness, rounded up to 0.1 ms; of several directions, the largest.
    pub p99_lateness: Duration,
    /// The longest time by which a packet missed its scheduled delivery.
    pub max_lateness: Duration,
    /// Packets dropped because the queue was full.
    pub overflow_packets: u64,
    /// Packets dropped by random loss, a cut, a firewall, a policer or the size limit.
    pub lost_packets: u64,
}

impl LinkStatistics {
    /// Returns the fraction of packets that were late. Above 0.01, the emulator limited the run.
    pub fn get_late_fraction(&self) -> f64 {
        self.late_packets as f64 / self.delivered_packets.max(1) as f64
    }

    pub(super) fn merge_counts(self, other: Self) -> Self {
        Self {
            wire_bytes: self.wire_bytes + other.wire_bytes,
            delivered_packets: self.delivered_packets + other.delivered_packets,
            late_packets: self.late_packets + other.late_packets,
            p99_lateness: self.p99_lateness.max(other.p99_lateness),
            max_lateness: self.max_lateness.max(other.max_lateness),
            overflow_packets: self.overflow_packets + other.overflow_packets,
            lost_packets: self.lost_packets + other.lost_packets,
        }
    }
}

/// Consecutive IP packets of one flow, which the kernel holds as one offloaded packet.
#[derive(Clone, Copy)]
pub(super) struct PacketTrain {
    pub packet_count: usize,
    /// The payloads, and the headers once.
    pub offloaded_size: usize,
    /// The IP and transport headers, which every packet repeats.
    pub header_size: usize,
    pub max_packet_size: usize,
}

impl PacketTrain {
    fn from_packet(size: usize) -> Self {
        Self { packet_count: 1, offloaded_size: size, header_size: 0, max_packet_size: size }
    }
}

/// The queue and serializer. It reads no clock.
pub(super) struct Bottleneck {
    pub settings: LinkSettings,
    busy_until: Instant,
    last_delivery: Instant,
    random: ChaCha8Rng,
    statistics: LinkStatistics,
    start_time: Instant,
    policers: FxHashMap<Flow, Policer>,
}

impl Bottleneck {
    fn new(settings: LinkSettings, seed: u64, now: Instant) -> Self {
        let random = ChaCha8Rng::seed_from_u64(seed);
        let (statistics, policers) = Default::default();
        Self { settings, busy_until: now, last_delivery: now, random, statistics, start_time: now, policers }
    }

    /// Returns how long a packet offered at `now` would wait before its transmission.
    pub fn get_backlog(&self, now: Instant) -> Duration {
        self.busy_until.saturating_duration_since(now)
    }

    /// Returns whether a cut or the size limit drops every IP packet of `size` bytes.
    pub fn is_blocked(&self, size: usize) -> bool {
        self.settings.is_cut || self.settings.max_packet_size.is_some_and(|limit| size > limit)
    }

    /// Like `offer_packet`, for segment `index` of `packet`, which must first pass the firewall and its flow's policer.
    pub fn offer_segment(&mut self, now: Instant, packet: &Packet, index: usize) -> Option<Instant> {
        let size = packet.get_segment_size(index);
        let is_policed = self.settings.flow_rate.is_some_and(|rate| {
            !self.policers.entry(packet.get_flow()).or_default().admit_bytes(now - self.start_time, size, rate)
        });
        let (drops_udp, udp_loss) = (self.settings.drops_udp, self.settings.udp_loss);
        if is_policed || (packet.is_udp() && (drops_udp || (udp_loss > 0.0 && self.random.random_bool(udp_loss)))) {
            self.statistics.lost_packets += 1;
            return None;
        }
        self.offer_packet(now, size)
    }

    /// Offers an IP packet of `size` bytes, and returns its delivery time unless it is dropped.
    pub fn offer_packet(&mut self, now: Instant, size: usize) -> Option<Instant> {
        self.offer_train(now, PacketTrain::from_packet(size))
    }

    /// Returns the delivery time of the last packet of `train`, unless all of its packets are dropped.
    pub fn offer_train(&mut self, now: Instant, train: PacketTrain) -> Option<Instant> {
        let loss = self.settings.loss;
        if self.is_blocked(train.max_packet_size) || (loss > 0.0 && self.random.random::<f64>() < loss) {
            self.statistics.lost_packets += train.packet_count as u64;
            None
        } else if self.get_backlog(now) > self.settings.queue {
            self.statistics.overflow_packets += train.packet_count as u64;
            None
        } else {
            let repeated_size = (train.packet_count - 1) * (train.header_size + ETHERNET_OVERHEAD);
            Some(self.transmit_packet(now, train.offloaded_size + repeated_size))
        }
    }

    /// Transmits an IP packet of `size` bytes unconditionally, and returns its delivery time.
    pub fn transmit_packet(&mut self, now: Instant, size: usize) -> Instant {
        let wire_bytes = (size + ETHERNET_OVERHEAD) as u64;
        self.statistics.wire_bytes += wire_bytes;
        let transmission_time = Duration::from_nanos((wire_bytes * 8_000_000_000).div_ceil(self.settings.rate));
        self.busy_until = self.busy_until.max(now) + transmission_time;
        let mut delivery = self.busy_until + self.settings.delay;
        if !self.settings.jitter.is_zero() {
            delivery += self.settings.jitter.mul_f64(self.random.random());
        }
        self.last_delivery = self.last_delivery.max(delivery);
        self.last_delivery
    }
}

/// One direction of a link, shared by the threads that feed it and those that deliver from it.
pub(super) struct Direction {
    pub bottleneck: Mutex<Bottleneck>,
    /// Counts the times that a firewall on this link lost its connection table.
    pub firewall_epoch: AtomicU64,
    lateness_histogram: [AtomicU64; BUCKET_COUNT],
    max_lateness_ns: AtomicU64,
}

impl Direction {
    pub fn new(settings: LinkSettings, seed: u64) -> Self {
        Self {
            bottleneck: Mutex::new(Bottleneck::new(settings, seed, Instant::now())),
            firewall_epoch: AtomicU64::new(0),
            lateness_histogram: [const { AtomicU64::new(0) }; BUCKET_COUNT],
            max_lateness_ns: AtomicU64::new(0),
        }
    }

    /// Sleeps until `delivery`, and records how late the `packet_count` packets due then are.
    pub fn wait_for_delivery(&self, delivery: Instant, packet_count: usize) {
        if let Some(remaining) = delivery.checked_duration_since(Instant::now()) {
            std::thread::sleep(remaining.max(MINIMUM_SLEEP));
        }
        self.record_lateness(delivery.elapsed(), packet_count);
    }

    /// Counts `packet_count` packets as delivered `lateness` after their scheduled time.
    pub fn record_lateness(&self, lateness: Duration, packet_count: usize) {
        let bucket = (lateness.div_duration_f64(BUCKET_WIDTH) as usize).min(BUCKET_COUNT - 1);
        self.lateness_histogram[bucket].fetch_add(packet_count as u64, Ordering::Relaxed);
        self.max_lateness_ns.fetch_max(lateness.as_nanos() as u64, Ordering::Relaxed);
    }

    pub fn get_statistics(&self) -> LinkStatistics {
        let mut delivered_packets = 0;
        let cumulative_counts = self.lateness_histogram.each_ref().map(|count| {
            delivered_packets += count.load(Ordering::Relaxed);
            delivered_packets
        });
        let max_lateness = Duration::from_nanos(self.max_lateness_ns.load(Ordering::Relaxed));
        let p99_bucket = cumulative_counts.partition_point(|count| count * 100 < delivered_packets * 99);
        let p99_bound =
            if p99_bucket == BUCKET_COUNT - 1 { Duration::MAX } else { BUCKET_WIDTH * (p99_bucket as u32 + 1) };
        LinkStatistics {
            delivered_packets,
            late_packets: delivered_packets - cumulative_counts[FIRST_LATE_BUCKET - 1],
            p99_lateness: p99_bound.min(max_lateness),
            max_lateness,
            ..self.bottleneck.lock().statistics
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 1000 bytes on the wire: 1 ms at 8 Mbps.
    const PACKET_SIZE: usize = 1000 - ETHERNET_OVERHEAD;

    fn create_bottleneck(settings: LinkSettings) -> (Bottleneck, Instant) {
        let now = Instant::now();
        (Bottleneck::new(LinkSettings { rate: 8_000_000, ..settings }, 1, now), now)
    }

    #[test]
    fn queue_holds_a_fixed_time_at_any_rate() {
        for (rate, expected_count) in [(8_000_000, 46), (80_000_000, 451)] {
            let (mut bottleneck, now) = create_bottleneck(LinkSettings::default());
            bottleneck.settings.rate = rate;
            let accepted_count = (0..1000).filter_map(|_| bottleneck.offer_packet(now, PACKET_SIZE)).count();
            assert_eq!(accepted_count, expected_count);
            assert_eq!(bottleneck.statistics.overflow_packets, 1000 - expected_count as u64);
        }
    }

    #[test]
    fn delivery_follows_queueing_transmission_and_propagation() {
        let (mut bottleneck, now) = create_bottleneck(LinkSettings::default());
        assert_eq!(bottleneck.offer_packet(now, PACKET_SIZE), Some(now + Duration::from_micros(23_500)));
        assert_eq!(bottleneck.offer_packet(now, PACKET_SIZE), Some(now + Duration::from_micros(24_500)));
        let later = now + Duration::from_secs(1);
        assert_eq!(bottleneck.offer_packet(later, PACKET_SIZE), Some(later + Duration::from_micros(23_500)));
    }

    #[test]
    fn train_occupies_the_link_as_long_as_its_packets() {
        let (mut bottleneck, now) = create_bottleneck(LinkSettings::default());
        let offloaded_size = 50 * (PACKET_SIZE - 52) + 52;
        let train = PacketTrain { packet_count: 50, offloaded_size, header_size: 52, max_packet_size: PACKET_SIZE };
        assert_eq!(bottleneck.offer_train(now, train), Some(now + Duration::from_micros(72_500)));
        assert_eq!(bottleneck.offer_train(now, train), None);
        assert_eq!((bottleneck.statistics.wire_bytes, bottleneck.statistics.overflow_packets), (50_000, 50));
    }

    #[test]
    fn loss_and_jitter_follow_their_settings_without_reordering() {
        let jitter = Duration::from_millis(10);
        let (mut bottleneck, start) = create_bottleneck(LinkSettings { loss: 0.1, jitter, ..LinkSettings::default() });
        let mut deliveries = Vec::new();
        let mut max_delay = Duration::ZERO;
        for now in (0..10_000).map(|index| start + Duration::from_millis(2 * index)) {
            if let Some(delivery) = bottleneck.offer_packet(now, PACKET_SIZE) {
                max_delay = max_delay.max(delivery - now);
                deliveries.push(delivery);
            }
        }
        assert!(deliveries.is_sorted());
        assert!((8_850..9_150).contains(&deliveries.len()), "{} packets delivered", deliveries.len());
        assert!((33_000..=33_500).contains(&max_delay.as_micros()), "max_delay is {max_delay:?}");
    }

    #[test]
    fn lateness_is_reported_by_packet() {
        let direction = Direction::new(LinkSettings::default(), 1);
        direction.wait_for_delivery(Instant::now() - Duration::from_millis(5), 98);
        direction.wait_for_delivery(Instant::now() - Duration::from_secs(1), 2);
        let statistics = direction.get_statistics();
        assert_eq!((statistics.delivered_packets, statistics.late_packets), (100, 100));
        assert!(statistics.p99_lateness >= Duration::from_secs(1), "{statistics:?}");
    }

    #[test]
    fn size_limit_drops_only_larger_packets_and_a_cut_drops_all() {
        let settings = LinkSettings { max_packet_size: Some(1500), ..LinkSettings::default() };
        let (mut bottleneck, now) = create_bottleneck(settings);
        assert!(bottleneck.offer_packet(now, 1500).is_some());
        assert!(bottleneck.offer_packet(now, 1501).is_none());
        bottleneck.settings.is_cut = true;
        assert!(bottleneck.offer_packet(now, 40).is_none());
    }
}
