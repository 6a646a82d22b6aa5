//! What a relay has measured about the link to one site, and the rate, sizes and intervals that follow from it.

use std::time::Duration;

use super::rate::{FastController, Feedback, MIN_SLOW_CHUNK_LENGTH, RateControl, SLOW_CAPACITY, SlowController};
use super::sizing::UdpTraffic;
use crate::Time;
use crate::relay::context::Context;
use crate::wire::frame::{BIG_PACKET_LENGTH, MAX_PAYLOAD_LENGTH};

/// On a fast link a chunk takes this long at the pacing rate, and has at least that length.
const CHUNK_DURATION: Duration = Duration::from_micros(2000);
pub(super) const MIN_CHUNK_LENGTH: u64 = 8 << 10;
/// Beyond `BIG_PACKET_LENGTH`, a chunk has as many such packets as take this long (journal/long-frames.md).
const LONG_CHUNK_DURATION: Duration = Duration::from_micros(1500);
/// Grants and queued frames cover this much transmission time, which absorbs the ranks' scheduling delays.
const GRANT_HORIZON: Duration = Duration::from_millis(40);
/// Unconfirmed bytes may reach this multiple of what the rate needs in a round. The excess covers loss recovery.
const WINDOW_GAIN: f64 = 3.0;
pub(super) const MIN_WINDOW: u64 = 32 << 10;
/// Beyond this, the window limits the rate long before the grants do.
const LONG_ROUND_TRIP_TIME: Duration = Duration::from_millis(100);
/// The delivery rate is averaged over a round trip, within these limits. A longer window would slow the startup.
const MIN_RATE_WINDOW: Duration = Duration::from_millis(30);
const MAX_RATE_WINDOW: Duration = Duration::from_millis(50);
/// During a transfer, heartbeats are this far apart in bytes of the capacity for each pair of relays, within these limits.
const HEARTBEAT_SPACING: f64 = 4e4;
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(5);
const MAX_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(40);
/// They are never closer than this many bytes for each pair, which is about a tenth of the capacity.
const MIN_HEARTBEAT_SPACING: f64 = 6e3;
/// The limits of their interval on a slow link, where each frame gets a heartbeat of its own.
pub(super) const MIN_SLOW_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(400);
const MAX_SLOW_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
/// The mean time between any two heartbeats of a site, up to `SITE_HEARTBEAT_CAPACITY`, of which they take under 0.1%.
/// On a faster link they keep that part.
const MIN_SITE_HEARTBEAT_SPACING: Duration = Duration::from_micros(625);
const SITE_HEARTBEAT_CAPACITY: f64 = 1.25e9;
const IDLE_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A link is idle this long after its last frame.
const ACTIVITY_DURATION: Duration = Duration::from_millis(250);
/// Packet headers and Ethernet framing for each TCP segment, with timestamps, over IPv4.
const PACKET_OVERHEAD: f64 = 90.0;
/// The share of TLS records and frame headers that is payload, less a margin for the control lane.
const FRAMING_EFFICIENCY: f64 = 0.995;
/// The part of `max_rate` that routed control frames may use. Bulk frames get what they leave.
const MAX_CONTROL_FRACTION: f64 = 0.75;

/// The latest figures from the peers' heartbeats.
#[derive(Clone, Copy, Default)]
pub(super) struct Measurement {
    pub round_trip_time: Duration,
    /// The least round trip that was measured, or 0.
    pub base_round_trip_time: Duration,
    pub queue_delay: Duration,
    /// In bytes per second, of all relays of this site and of this one.
    pub delivery_rate: f64,
    pub own_rate: f64,
}

pub(super) struct LinkEstimate {
    controller: FastController,
    /// Present in the slow state, in which `controller` is idle.
    slow_controller: Option<SlowController>,
    /// The least round trip of the last probes, once there are enough of them since the last change of the state.
    recent_round_trip_time: Option<Duration>,
    measurement: Measurement,
    source_count: usize,
    pair_count: usize,
    /// The configured cap, packet headers included.
    max_rate: Option<f64>,
    /// The number of siblings that share `max_rate`, and that the controller does not count.
    unreported_count: usize,
    segment_size: Option<u32>,
    max_chunk_length: u64,
    udp_traffic: UdpTraffic,
    probe_round_trip_time: Duration,
    activity_time: Time,
}

impl LinkEstimate {
    pub fn new(context: &Context, site: usize) -> Self {
        let (job, source_count) = (&context.job, context.job.sites[context.site].relays.len());
        Self {
            controller: FastController::default(),
            slow_controller: None,
            recent_round_trip_time: None,
            measurement: Measurement::default(),
            source_count,
            pair_count: source_count * job.sites[site].relays.len(),
            max_rate: job.get_max_rate(context.site, site).map(|rate| rate.get_bits_per_second() as f64 / 8.0),
            unreported_count: 0,
            segment_size: None,
            max_chunk_length: MAX_PAYLOAD_LENGTH as u64,
            udp_traffic: UdpTraffic::default(),
            probe_round_trip_time: Duration::ZERO,
            activity_time: Time(0),
        }
    }

    pub fn get_measurement(&self) -> Measurement {
        self.measurement
    }

    pub fn get_controller(&self) -> &FastController {
        &self.controller
    }

    pub fn get_controller_mut(&mut self) -> &mut FastController {
        &mut self.controller
    }

    pub fn set_unreported_count(&mut self, unreported_count: usize) {
        self.unreported_count = unreported_count;
    }

    pub fn get_segment_size(&self) -> Option<u32> {
        self.segment_size
    }

    pub fn record_segment_size(&mut self, segment_size: Option<u32>) {
        self.segment_size = segment_size.or(self.segment_size);
    }

    pub fn record_probe_round_trip(&mut self, round_trip_time: Duration) {
        self.probe_round_trip_time = round_trip_time;
    }

    pub fn record_recent_round_trip(&mut self, round_trip_time: Option<Duration>) {
        self.recent_round_trip_time = round_trip_time;
    }

    /// Returns `round_trip_time`, or that of the last probe if it is shorter. Heartbeats also wait in TCP's backlog.
    pub fn limit_round_trip(&self, round_trip_time: Duration) -> Duration {
        round_trip_time.min(self.probe_round_trip_time)
    }

    /// Returns the round trip without queues and retransmissions, as far as that is known.
    pub fn get_path_round_trip(&self) -> Duration {
        let Measurement { round_trip_time, base_round_trip_time, .. } = self.measurement;
        self.limit_round_trip(if base_round_trip_time.is_zero() { round_trip_time } else { base_round_trip_time })
    }

    /// Returns the least round trip that timeouts must allow for. On a slow link the rare heartbeats follow a queue too
    /// slowly, and a few packets of other relays delay any answer.
    pub fn get_min_response_time(&self) -> Duration {
        let compute_duration = |capacity| Duration::from_secs_f64(4.0 * MIN_SLOW_CHUNK_LENGTH as f64 / capacity);
        self.get_slow_capacity()
            .map_or(Duration::ZERO, |capacity| self.probe_round_trip_time + compute_duration(capacity))
    }

    pub fn set_max_chunk_length(&mut self, length: u64) {
        self.max_chunk_length = length;
    }

    pub fn record_activity(&mut self, now: Time) {
        self.activity_time = now;
    }

    pub fn is_transferring(&self, now: Time) -> bool {
        now - self.activity_time < self.get_round_duration()
    }

    pub fn get_udp_traffic(&self) -> UdpTraffic {
        self.udp_traffic
    }

    pub fn set_udp_traffic(&mut self, udp_traffic: UdpTraffic) {
        self.udp_traffic = udp_traffic;
    }

    pub fn is_slow(&self) -> bool {
        self.slow_controller.is_some()
    }

    fn get_slow_capacity(&self) -> Option<f64> {
        self.slow_controller.as_ref().map(SlowController::estimate_capacity)
    }

    /// Returns the controller of the present state.
    fn get_rate_control(&self) -> &dyn RateControl {
        self.slow_controller.as_ref().map_or(&self.controller, |controller| controller)
    }

    fn get_rate_control_mut(&mut self) -> &mut dyn RateControl {
        self.slow_controller.as_mut().map_or(&mut self.controller, |controller| controller)
    }

    /// Starts the slow state: from the present estimate if that `is_current`, and otherwise from the least capacity.
    pub fn start_slow_state(&mut self, is_current: bool) {
        let capacity = if is_current { self.estimate_capacity() } else { 0.0 };
        self.slow_controller = Some(SlowController::new(capacity, self.source_count));
        self.measurement.delivery_rate = 0.0;
    }

    /// Returns to the fast controller's rate. If that `has_failed`, the controller starts again from the slow state's result.
    pub fn end_slow_state(&mut self, has_failed: bool) {
        if let Some(controller) = self.slow_controller.take().filter(|_| has_failed) {
            self.controller.restart_measurement(controller.get_peak_capacity());
        }
    }

    /// See [`RateControl::is_rate_low`].
    pub fn is_rate_low(&self) -> bool {
        self.get_rate_control().is_rate_low()
    }

    /// See [`RateControl::handle_transit`]. On a fast link, a frame far shorter than a chunk measures nothing.
    pub fn handle_transit(&mut self, now: Time, length: u64, duration: Duration) -> bool {
        (self.is_slow() || length >= MIN_CHUNK_LENGTH / 2)
            && self.get_rate_control_mut().handle_transit(now, length, duration)
    }

    /// Handles `length` bytes whose confirmation took `round_trip_time`.
    pub fn handle_frame_round_trip(&mut self, length: u64, round_trip_time: Duration) {
        if let Some((controller, base)) = self.slow_controller.as_mut().zip(self.recent_round_trip_time) {
            controller.handle_frame_round_trip(length, round_trip_time.saturating_sub(base));
        }
    }

    /// See [`SlowController::handle_handshake`].
    pub fn handle_handshake(&mut self, duration: Duration) {
        self.slow_controller.iter_mut().for_each(|controller| controller.handle_handshake(duration));
    }

    /// See [`SlowController::handle_probe`].
    pub fn handle_probe(&mut self, duration: Duration) {
        self.slow_controller.iter_mut().for_each(|controller| controller.handle_probe(duration));
    }

    /// See [`SlowController::handle_timeout`].
    pub fn handle_timeout(&mut self) {
        self.slow_controller.iter_mut().for_each(SlowController::handle_timeout);
    }

    /// Passes `feedback` to the controller, which may fill at most `window` bytes.
    pub fn handle_feedback(&mut self, now: Time, feedback: &Feedback, measurement: Measurement, window: u64) {
        self.measurement = measurement;
        // At a higher rate the window would leave in bursts.
        let window_rate = match self.has_long_round_trip() {
            true => window as f64 / (measurement.base_round_trip_time + MIN_HEARTBEAT_INTERVAL).as_secs_f64(),
            false => f64::INFINITY,
        };
        let relay_count = (feedback.count_serving_relays() + self.unreported_count) as f64;
        let rate_limit = self.get_site_limit().map_or(window_rate, |limit| window_rate.min(limit / relay_count));
        self.get_rate_control_mut().handle_feedback(now, feedback, rate_limit);
    }

    /// See [`RateControl::estimate_capacity`].
    pub fn estimate_capacity(&self) -> f64 {
        self.get_rate_control().estimate_capacity()
    }

    /// Returns `max_rate` without the packet headers.
    fn get_site_limit(&self) -> Option<f64> {
        let segment_size = f64::from(self.segment_size.unwrap_or(1448));
        let efficiency = FRAMING_EFFICIENCY * segment_size / (segment_size + PACKET_OVERHEAD);
        self.max_rate.map(|rate| rate * efficiency)
    }

    /// Returns this relay's part of `max_rate`, for bulk frames and routed control frames together.
    pub fn get_rate_cap(&self) -> Option<f64> {
        let relay_count = self.controller.get_serving_count() + self.unreported_count;
        self.get_site_limit().map(|limit| limit / relay_count as f64)
    }

    /// Returns this relay's pacing rate.
    pub fn get_rate(&self) -> f64 {
        let limit = match self.is_slow() {
            true => self.get_site_limit().map(|limit| limit / self.source_count as f64),
            false => self.get_rate_cap(),
        };
        self.get_rate_control().get_rate().min(limit.unwrap_or(f64::INFINITY))
    }

    /// Only `max_rate` limits the control lane until the capacity is measured.
    pub fn get_control_rate(&self) -> f64 {
        let rate = if self.is_slow() || self.controller.get_capacity() > 0.0 { self.get_rate() } else { f64::INFINITY };
        self.get_rate_cap().map_or(rate, |cap| rate.min(MAX_CONTROL_FRACTION * cap))
    }

    pub fn convert_to_bytes(&self, duration: Duration) -> u64 {
        (self.get_rate() * duration.as_secs_f64()) as u64
    }

    pub fn get_chunk_length(&self) -> u64 {
        if let Some(controller) = &self.slow_controller {
            return controller.get_chunk_length().min(MIN_CHUNK_LENGTH);
        }
        let long_length = self.convert_to_bytes(LONG_CHUNK_DURATION).min(self.max_chunk_length);
        let limit = (long_length / BIG_PACKET_LENGTH as u64).max(1) * BIG_PACKET_LENGTH as u64;
        // The chunks of a site can enter the queue together, and would take much of a short one.
        let duration = if self.controller.is_near_overflow() { CHUNK_DURATION / 2 } else { CHUNK_DURATION };
        self.convert_to_bytes(duration).clamp(MIN_CHUNK_LENGTH, self.max_chunk_length.min(limit))
    }

    /// Returns the bytes that grants and queued frames should cover.
    pub fn get_grant_target(&self) -> u64 {
        self.convert_to_bytes(GRANT_HORIZON).max(2 * self.get_chunk_length())
    }

    /// Returns the unconfirmed bulk bytes at which no further frame may leave.
    pub fn get_window(&self) -> u64 {
        if self.is_slow() {
            return self.get_chunk_length() / 2;
        }
        let round_duration = self.get_round_duration();
        let window = self.convert_to_bytes(round_duration.mul_f64(WINDOW_GAIN));
        window.min(self.controller.get_overshoot_window(round_duration).unwrap_or(u64::MAX)).max(MIN_WINDOW)
    }

    /// Returns the shortest interval of heartbeats, reports and connection attempts that the link can afford.
    pub fn get_heartbeat_period(&self) -> Duration {
        let compute_period =
            |capacity: f64| Duration::from_secs_f64(MIN_HEARTBEAT_SPACING * self.pair_count as f64 / capacity);
        match (self.get_slow_capacity(), self.controller.get_capacity()) {
            (Some(capacity), _) => {
                compute_period(capacity).clamp(MIN_SLOW_HEARTBEAT_INTERVAL, MAX_SLOW_HEARTBEAT_INTERVAL)
            }
            (None, 0.0) => Duration::ZERO,
            (None, capacity) => compute_period(capacity.max(self.measurement.delivery_rate).max(SLOW_CAPACITY)),
        }
    }

    /// Returns whether the link affords the usual heartbeats.
    pub fn has_usual_heartbeats(&self) -> bool {
        self.get_heartbeat_period() <= MAX_HEARTBEAT_INTERVAL
    }

    /// Every pair of relays has its own heartbeats, so many relays send them less often.
    fn get_min_heartbeat_interval(&self) -> Duration {
        let speedup = (self.estimate_capacity() / SITE_HEARTBEAT_CAPACITY).max(1.0);
        (MIN_SITE_HEARTBEAT_SPACING * self.pair_count as u32)
            .div_f64(speedup)
            .clamp(MIN_HEARTBEAT_INTERVAL, MAX_HEARTBEAT_INTERVAL)
    }

    /// Returns by how much a slow link or many relays lengthen the interval of the heartbeats.
    pub fn get_heartbeat_excess(&self) -> Duration {
        self.get_heartbeat_period().max(self.get_min_heartbeat_interval() - MIN_HEARTBEAT_INTERVAL)
    }

    fn get_active_heartbeat_interval(&self) -> Duration {
        let capacity = self.estimate_capacity().max(self.measurement.delivery_rate);
        let interval = Duration::from_secs_f64(HEARTBEAT_SPACING * self.pair_count as f64 / capacity);
        interval.clamp(self.get_min_heartbeat_interval(), MAX_HEARTBEAT_INTERVAL).max(self.get_heartbeat_period())
    }

    pub fn get_heartbeat_interval(&self, now: Time) -> Duration {
        let is_active = now - self.activity_time < ACTIVITY_DURATION;
        self.get_active_heartbeat_interval().max(if is_active { Duration::ZERO } else { IDLE_HEARTBEAT_INTERVAL })
    }

    pub fn has_long_round_trip(&self) -> bool {
        self.measurement.base_round_trip_time > LONG_ROUND_TRIP_TIME
    }

    /// Returns the time from a change of the rate until feedback shows it.
    pub fn get_round_duration(&self) -> Duration {
        self.measurement.round_trip_time + 2 * self.get_active_heartbeat_interval() + MIN_HEARTBEAT_INTERVAL
    }

    /// Returns the period over which the delivery rate is averaged.
    pub fn get_measurement_window(&self) -> Duration {
        let round_trip_time = self.measurement.round_trip_time.clamp(MIN_RATE_WINDOW, MAX_RATE_WINDOW);
        (3 * self.get_active_heartbeat_interval()).max(round_trip_time)
    }
}
