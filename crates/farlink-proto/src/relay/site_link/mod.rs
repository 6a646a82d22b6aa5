//! The state of the link to one other site, and the sizes and intervals that follow from its rate.

mod dispatch;
mod feedback;
mod probe;
mod stream_count;

use std::collections::VecDeque;
use std::time::Duration;

use farlink_config::{BulkTransport, Job};

use super::control_lane::ControlQueue;
use super::grants::GrantScheduler;
use super::overload::Overload;
use super::pacer::Pacer;
use super::peering::PROGRESS_LENGTH;
use super::rate::RateController;
use super::throttle::Throttle;
use crate::wire::frame::MAX_PAYLOAD_LENGTH;
use crate::wire::routed::Route;
use crate::{Frame, Time};

const MIN_CHUNK_LENGTH: u64 = 8 << 10;
/// The limit once congestion windows have limited the link. A longer chunk takes three round trips from a new window.
const SMALL_WINDOW_CHUNK_LENGTH: u64 = 192 << 10;
/// A chunk takes this long at the pacing rate, within the limits of its length.
const CHUNK_DURATION: Duration = Duration::from_micros(2000);
/// Grants and queued frames cover this much transmission time, which absorbs the ranks' scheduling delays.
const GRANT_HORIZON: Duration = Duration::from_millis(40);
/// Beyond this, the window limits the rate long before the grants do.
const LONG_ROUND_TRIP_TIME: Duration = Duration::from_millis(100);
pub(super) const MIN_WINDOW: u64 = 32 << 10;
/// The delivery rate is averaged over a round trip, within these limits. A longer window would slow the startup.
const MIN_RATE_WINDOW: Duration = Duration::from_millis(30);
const MAX_RATE_WINDOW: Duration = Duration::from_millis(50);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Heartbeats are this far apart in bytes of the link's capacity for each pair of relays, within the following limits.
const HEARTBEAT_SPACING: f64 = 4e4;
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(5);
/// The mean time between any two heartbeats of a site. They then take under 0.1% of 10 Gbps.
const MIN_SITE_HEARTBEAT_SPACING: Duration = Duration::from_micros(625);
/// Twice as long if the heartbeats of several links share a gateway.
const IDLE_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(25);
pub(super) const MAX_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(40);
/// An echo that is overdue by more than this lengthens the interval, by at most that: the peer suspects a longer silence.
const MAX_ECHO_DELAY: Duration = Duration::from_millis(150);
const MAX_BACKLOG_EXTENSION: Duration = Duration::from_millis(100);
/// On a slow link, the heartbeats of one pair of relays are this far apart in bytes of the capacity, and probes that far.
/// Each then takes about a tenth of it.
const PAIR_HEARTBEAT_SPACING: f64 = 6e3;
const PROBE_SPACING: f64 = 7e4;
/// They are spaced for at most this capacity, in bytes per second, while the link yields to another.
const YIELDING_CAPACITY: f64 = 1e5;
/// However slow the link is, `failure_timeout` spans this many heartbeats, and that many probes.
const MIN_HEARTBEAT_COUNT: u32 = 20;
const MIN_PROBE_COUNT: u32 = 6;
/// At most this many relays, or pairs of them, share those counts.
const MAX_SHARING_COUNT: usize = 4;
/// The timeout spans this many probes while none is confirmed, unless a queue shows a slow link.
const RECOVERY_PROBE_COUNT: u32 = 16;
/// A shorter timeout counts as this long, because the slack of a verdict adds to it.
const MIN_EVIDENCE_PERIOD: Duration = Duration::from_secs(4);
/// After its first connection to a site, a relay fills idle time with padding until it knows the capacity, or for this
/// many rounds. That also opens the streams' congestion windows before the first exchange.
const MAX_WARM_UP_ROUND_COUNT: u32 = 50;
/// Packet headers and Ethernet framing for each TCP segment, with timestamps, over IPv4.
const PACKET_OVERHEAD: f64 = 90.0;
/// The share of TLS records and frame headers that is payload, less a margin for the control lane.
const FRAMING_EFFICIENCY: f64 = 0.995;

#[derive(Default)]
pub(super) struct SiteLink {
    pub queue: VecDeque<(Route, Frame)>,
    pub queued_bytes: u64,
    pub scheduler: GrantScheduler,
    pub controller: RateController,
    pub control: ControlQueue,
    pub overload: Overload,
    pub throttle: Throttle,
    /// By how much the echo of the heartbeats is overdue. The failure of one of several peers does not raise it.
    pub echo_delay: Duration,
    /// Whether the link makes room for another one that is about to get a verdict.
    pub is_yielding: bool,
    pair_count: usize,
    /// The number of relays of this site, each of which sends probes.
    source_count: usize,
    idle_heartbeat_interval: Duration,
    failure_timeout: Duration,
    pub bulk_transport: BulkTransport,
    /// The configured cap in bytes per second, packet headers included.
    max_rate: Option<f64>,
    pub segment_size: Option<u32>,
    pacer: Pacer,
    pub next_heartbeat_time: Time,
    pub next_report_time: Time,
    activity_time: Time,
    pub round_trip_time: Duration,
    /// The least round trip that was measured, or 0.
    base_round_trip_time: Duration,
    pub queue_delay: Duration,
    pub delivery_rate: f64,
    /// A lower bound of the last time at which this site's bulk bytes were confirmed.
    pub progress_time: Option<Time>,
    /// The last time at which bulk bytes arrived from the site while both directions worked. Ranks judge the link by this
    /// and not by `progress_time`, whose confirmation must cross a queue that the other site's probes have just filled.
    pub evidence_time: Option<Time>,
    pub stream_count: usize,
    /// Since when the congestion windows of the streams have limited a link without a queue.
    stream_shortage_start: Option<Time>,
    /// Whether that has ever raised the stream count.
    has_small_windows: bool,
    probe_time: Time,
    probe_count: usize,
    bytes_since_probe: u64,
    warm_up_start: Option<Time>,
    is_warmed_up: bool,
    has_carried_payload: bool,
    /// Until this time, padding fills the link for an operator's measurement.
    padding_end: Time,
}

impl SiteLink {
    pub fn new(job: &Job, own_site: usize, site: usize) -> Self {
        Self {
            max_rate: job.get_max_rate(own_site, site).map(|rate| rate.get_bits_per_second() as f64 / 8.0),
            source_count: job.sites[own_site].relays.len(),
            pair_count: job.sites[own_site].relays.len() * job.sites[site].relays.len(),
            idle_heartbeat_interval: IDLE_HEARTBEAT_INTERVAL * (job.sites.len() as u32 - 1).min(2),
            failure_timeout: job.failure_timeout,
            bulk_transport: job.bulk_transport,
            ..Self::default()
        }
    }

    pub fn get_rate(&self) -> f64 {
        let segment_size = f64::from(self.segment_size.unwrap_or(1448));
        let efficiency = FRAMING_EFFICIENCY * segment_size / (segment_size + PACKET_OVERHEAD);
        self.controller.get_rate(self.max_rate.map_or(f64::INFINITY, |rate| rate * efficiency))
    }

    pub fn convert_to_bytes(&self, duration: Duration) -> u64 {
        (self.get_rate() * duration.as_secs_f64()) as u64
    }

    pub fn get_chunk_length(&self) -> u64 {
        // Longer chunks would wait in the queue of a saturated link until their senders resend them.
        let min_length = if self.overload.is_saturated { PROGRESS_LENGTH } else { MIN_CHUNK_LENGTH };
        let max_length = if self.has_small_windows { SMALL_WINDOW_CHUNK_LENGTH } else { MAX_PAYLOAD_LENGTH as u64 };
        self.convert_to_bytes(CHUNK_DURATION).clamp(min_length, max_length)
    }

    /// Returns the bytes that grants and queued frames should cover.
    pub fn get_grant_target(&self) -> u64 {
        self.convert_to_bytes(GRANT_HORIZON).max(2 * self.get_chunk_length())
    }

    /// Returns the time in which the link carries `length` bytes, but at most one `count`th of the evidence period.
    /// On a saturated link, `sender_count` senders share that count: the evidence of any one serves the whole site.
    fn compute_spacing(&self, length: f64, count: u32, sender_count: usize) -> Duration {
        let capacity = self.controller.get_capacity();
        let limit = if self.is_yielding { YIELDING_CAPACITY } else { f64::INFINITY };
        let seconds = if capacity > 0.0 { length / capacity.max(self.delivery_rate).min(limit) } else { 0.0 };
        let factor = if self.overload.is_saturated { sender_count.min(MAX_SHARING_COUNT) as u32 } else { 1 };
        Duration::from_secs_f64(seconds).min(self.failure_timeout.max(MIN_EVIDENCE_PERIOD) / count * factor)
    }

    /// Returns the shortest interval of heartbeats, reports and connection attempts that the link can afford.
    pub fn get_heartbeat_period(&self) -> Duration {
        let (serving_count, peer_count) = self.controller.get_relay_counts();
        self.compute_spacing(
            PAIR_HEARTBEAT_SPACING * self.pair_count as f64,
            MIN_HEARTBEAT_COUNT,
            serving_count * peer_count.max(1),
        )
    }

    /// Returns whether the link cannot afford the usual heartbeats.
    pub fn is_slow(&self) -> bool {
        self.get_heartbeat_period() > MAX_HEARTBEAT_INTERVAL
    }

    pub fn get_probe_interval(&self) -> Duration {
        self.compute_spacing(
            PROBE_SPACING * self.source_count as f64,
            MIN_PROBE_COUNT,
            self.controller.get_relay_counts().0,
        )
        .max(PROBE_INTERVAL)
    }

    /// Returns a short interval for probes and the replacement of their streams, if progress is overdue and the link has
    /// had no queue. The streams are then in TCP's backoff, and their stall has lowered the capacity estimate for no reason.
    pub fn find_recovery_interval(&self, now: Time) -> Option<Duration> {
        let interval =
            (self.failure_timeout.max(MIN_EVIDENCE_PERIOD) / RECOVERY_PROBE_COUNT).min(self.get_probe_interval());
        let is_overdue = self.progress_time.is_none_or(|time| now - time > 4 * interval);
        (is_overdue && !self.overload.has_recent_queue(now)).then_some(interval)
    }

    /// Returns whether a verdict may be near. Both directions then carry only probes until one is confirmed, because the
    /// link may be slower than before, and payload at the earlier rate would displace them.
    pub fn needs_evidence(&self, now: Time) -> bool {
        let max_age = (self.failure_timeout / 2).max(self.get_probe_interval() + PROBE_INTERVAL + self.round_trip_time);
        self.progress_time.is_none_or(|time| now - time > max_age)
    }

    /// Every pair of relays has its own heartbeats, so many relays send them less often.
    fn get_min_heartbeat_interval(&self) -> Duration {
        (MIN_SITE_HEARTBEAT_SPACING * self.pair_count as u32).clamp(MIN_HEARTBEAT_INTERVAL, MAX_HEARTBEAT_INTERVAL)
    }

    /// Returns by how much many relays lengthen the interval.
    pub fn get_heartbeat_excess(&self) -> Duration {
        self.get_min_heartbeat_interval() - MIN_HEARTBEAT_INTERVAL
    }

    fn get_active_heartbeat_interval(&self) -> Duration {
        let interval = Duration::from_secs_f64(
            HEARTBEAT_SPACING * self.pair_count as f64 / self.controller.estimate_capacity().max(self.delivery_rate),
        );
        interval.clamp(self.get_min_heartbeat_interval(), MAX_HEARTBEAT_INTERVAL).max(self.get_heartbeat_period())
    }

    /// Returns whether heartbeats wait in a long queue or behind retransmissions.
    pub fn has_control_backlog(&self) -> bool {
        self.echo_delay > MAX_ECHO_DELAY
    }

    /// Returns the interval of the heartbeats. Behind a backlog it follows their echo, because the estimate is outdated.
    pub fn get_heartbeat_interval(&self, now: Time) -> Duration {
        let backlog_interval = (self.echo_delay / 2).min(self.get_heartbeat_period() + MAX_BACKLOG_EXTENSION);
        let is_active = now - self.activity_time < PROBE_INTERVAL;
        self.get_active_heartbeat_interval()
            .max(if is_active { Duration::ZERO } else { self.idle_heartbeat_interval })
            .max(if self.has_control_backlog() { backlog_interval } else { Duration::ZERO })
    }

    pub fn has_long_round_trip(&self) -> bool {
        self.base_round_trip_time > LONG_ROUND_TRIP_TIME
    }

    pub fn get_round_duration(&self) -> Duration {
        self.round_trip_time + 2 * self.get_active_heartbeat_interval() + MIN_HEARTBEAT_INTERVAL
    }

    /// Returns the period over which the delivery rate is averaged.
    pub fn get_measurement_window(&self) -> Duration {
        (3 * self.get_active_heartbeat_interval()).max(self.round_trip_time.clamp(MIN_RATE_WINDOW, MAX_RATE_WINDOW))
    }

    fn is_warming_up(&self) -> bool {
        !self.is_warmed_up && self.warm_up_start.is_some()
    }

    pub fn start_warm_up(&mut self, now: Time) {
        (self.warm_up_start, self.is_warmed_up) = (Some(now), false);
        self.controller.repeat_convergence();
    }

    /// Starts an unfinished warm-up again at the next progress. It would otherwise expire during an outage.
    pub fn suspend_warm_up(&mut self) {
        self.warm_up_start = None;
    }

    pub fn end_warm_up(&mut self) {
        self.is_warmed_up = true;
    }

    /// Control frames exceed the rate. Only bulk bytes can show that it is too low.
    pub fn handle_control_overload(&mut self, now: Time) {
        self.overload.time = Some(now);
        if !self.is_warming_up() {
            self.start_warm_up(now);
        }
    }

    fn update_warm_up(&mut self, now: Time) {
        let is_overdue =
            self.warm_up_start.is_some_and(|start| now - start > MAX_WARM_UP_ROUND_COUNT * self.get_round_duration());
        if self.is_warming_up() && (is_overdue || self.controller.has_converged()) {
            self.is_warmed_up = true;
            self.controller.take_equal_share();
        }
    }
}
