//! The protocol and the number of the bulk streams toward one site.
//!
//! TCP costs the least processor time, and QUIC has no window that loss, an idle period or a firewall could shrink. A pair
//! of relays keeps streams of both, and the sender selects one for each frame. A change of the protocol therefore closes
//! nothing and loses nothing, and each direction decides for itself.

mod comparison;
mod loss;
mod slow_start;
mod status;
mod stream_count;
#[cfg(test)]
mod tests;

use std::time::Duration;

use farlink_config::{BulkTransport, Job};

use self::comparison::{Comparison, MIN_UDP_FRACTION};
pub(super) use self::loss::PacketCounts;
use self::loss::{LossFilter, UdpLoss};
use self::slow_start::{SlowStart, Transfer};
pub use self::status::{StreamLimit, TransportReason, TransportStatus};
pub(super) use self::stream_count::MIN_STREAM_COUNT;
use self::stream_count::StreamCount;
use super::estimate::LinkEstimate;
use super::peer::{Peer, StreamPolicy};
use super::sizing::UdpTraffic;
use crate::relay::api::RelayEvent;
use crate::relay::context::Context;
use crate::wire::hop::StreamCounts;
use crate::{BIG_PACKET_LENGTH, CongestionControl, MAX_PAYLOAD_LENGTH, TcpSample, Time};

/// The most QUIC streams between two relays.
pub const MAX_UDP_STREAM_COUNT: usize = 64;
/// A relay has at most one QUIC stream for this much of its memory. Each takes about a tenth of it, and a partial frame.
const UDP_STREAM_MEMORY: u64 = 1 << 20;
/// The inbound window stays that of QUIC for this long after its last payload has arrived, which outlasts a relay's delay.
const UDP_INPUT_HOLD_DURATION: Duration = Duration::from_secs(1);
const UPDATE_INTERVAL: Duration = Duration::from_millis(45);
/// Busy streams are sampled at this interval.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(90);
/// The random loss from which QUIC is faster than BBR, and than Reno and CUBIC.
const MAX_BBR_LOSS: f64 = 4e-4;
const MAX_LOSS_BASED_LOSS: f64 = 4e-5;
/// A link counts as lossy until this many sampling periods with traffic have stayed below that loss.
const LOSS_HOLD_COUNT: u32 = 50;
/// Below this many bytes per second, the copies on QUIC control connections would take more than about 1% of a link.
const MIN_UDP_CONTROL_CAPACITY: f64 = 1e8;
/// With a longer queue, the link is full, and more streams gain nothing.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(3);
/// The loss within `QUEUE_HOLD_DURATION` of a queue of this length is that queue's overflow.
const MIN_OVERFLOW_DELAY: Duration = Duration::from_millis(10);
const QUEUE_HOLD_DURATION: Duration = Duration::from_millis(200);
/// A queue of this length can be a full one.
const MIN_FULL_DELAY: Duration = Duration::from_millis(2);
/// A relay's memory holds at least this many chunks that exceed `BIG_PACKET_LENGTH`. Each queue can exceed its budget by one.
const MIN_CHUNK_COUNT: u64 = 128;
/// Without BBR, such chunks need a link with at most this many recent losses. A sample that falls between a tail loss probe
/// and the report of its duplicate counts one.
const MAX_SPURIOUS_LOSS_COUNT: u64 = 1;
/// One stream keeps this much in flight, with the kernel's default limit of 4 MiB on its send buffer.
const DEFAULT_STREAM_WINDOW: f64 = 2e6;
pub(super) const MAX_UNSCALED_WINDOW: u64 = 65_535;
/// A loss-based stream keeps this many segments in flight, divided by the square root of the loss.
const LOSS_WINDOW_FACTOR: f64 = 1.2;
/// Streams are short if their frames take more than this many rounds, or if that fraction of them accepts no frame.
const MAX_TRANSIT_ROUND_COUNT: f64 = 1.5;
const MIN_BUSY_FRACTION: f64 = 0.7;
/// Processors that are too slow cause the same, so TCP itself must also hold back bytes on this fraction of its streams.
const MIN_BLOCKED_FRACTION: f64 = 0.3;
/// No limit of each flow applies if one stream has lately delivered this multiple of the mean rate of all.
const UNLIMITED_RATE_FACTOR: f64 = 2.0;
/// The peak rate of one stream shrinks by this factor in each `SAMPLE_INTERVAL`, which halves it in about 6 s.
const PEAK_RATE_DECAY: f64 = 0.99;
/// Below this many bytes per second, the handshakes of further streams would displace payload.
const MIN_GROWTH_RATE: f64 = 3e5;
/// The limit of a chunk on TCP streams with small windows. A longer one takes three round trips from a new window.
const SMALL_CHUNK_LENGTH: u64 = 192 << 10;
/// The limit where QUIC is in use. Such a burst fits the default buffers of a UDP socket, and fills a pooled buffer.
const UDP_CHUNK_LENGTH: u64 = 256 << 10;
/// A chunk also fits a known window, down to this length.
const MIN_WINDOW_CHUNK_LENGTH: u64 = 48 << 10;
/// A backlog is long if it takes this many rounds, and so outlasts a chunk on a stream in slow start.
const LONG_BACKLOG_ROUND_COUNT: f64 = 5.0;
/// So is one of more bytes than this, which would cost too much processor time over QUIC.
const MAX_SHORT_BACKLOG: u64 = 100_000_000;
/// The delivery rate describes a transfer from this round on.
const STEADY_ROUND_COUNT: u32 = 4;

/// Returns the most TCP streams between a relay of `site` and one of `other_site`.
pub fn compute_max_tcp_stream_count(job: &Job, site: usize, other_site: usize) -> usize {
    let relay_count = job.sites[site].relays.len().max(job.sites[other_site].relays.len());
    (512 / relay_count.max(1)).clamp(64, 256)
}

fn compute_max_udp_stream_count(job: &Job, site: usize, other_site: usize) -> usize {
    let peer_count = job.sites[site].relays.len().max(job.sites[other_site].relays.len()) * (job.sites.len() - 1);
    let stream_count = (job.get_base_relay_memory() / UDP_STREAM_MEMORY) as usize;
    (stream_count / peer_count.max(1)).clamp(MIN_STREAM_COUNT, MAX_UDP_STREAM_COUNT)
}

pub(super) struct LinkTransport {
    site: usize,
    tcp_count: StreamCount,
    udp_count: StreamCount,
    /// Whether the link has needed QUIC. Its streams then remain, for the next change.
    needs_udp_streams: bool,
    needs_udp_control: bool,
    uses_udp: bool,
    reason: TransportReason,
    policy: StreamPolicy,
    loss: LossFilter,
    udp_loss: UdpLoss,
    loss_hold_count: u32,
    comparison: Comparison,
    /// The newest sample of any TCP stream.
    tcp_sample: Option<TcpSample>,
    /// The highest recent delivery rate of one TCP stream, in bytes per second.
    peak_stream_rate: f64,
    update_time: Time,
    sample_time: Time,
    /// When the link last had a queue of `MIN_OVERFLOW_DELAY` or delayed heartbeats, and when it was last idle.
    congestion_time: Time,
    idle_time: Time,
    /// When the link last had a queue of `MIN_OVERFLOW_DELAY`, and one of `MIN_FULL_DELAY`.
    long_queue_time: Time,
    full_time: Time,
    udp_input_time: Option<Time>,
    slow_start: SlowStart,
}

impl LinkTransport {
    pub fn new(context: &Context, site: usize) -> Self {
        let setting = context.job.bulk_transport;
        Self {
            site,
            tcp_count: StreamCount::new(compute_max_tcp_stream_count(&context.job, context.site, site)),
            udp_count: StreamCount::new(compute_max_udp_stream_count(&context.job, context.site, site)),
            needs_udp_streams: setting == BulkTransport::Udp,
            needs_udp_control: false,
            uses_udp: setting == BulkTransport::Udp,
            reason: if setting == BulkTransport::Auto {
                TransportReason::TcpSuffices
            } else {
                TransportReason::Configured
            },
            policy: StreamPolicy::default(),
            loss: LossFilter::default(),
            udp_loss: UdpLoss::default(),
            loss_hold_count: 0,
            comparison: Comparison::default(),
            tcp_sample: None,
            peak_stream_rate: 0.0,
            update_time: Time(0),
            sample_time: Time(0),
            congestion_time: Time(0),
            idle_time: Time(0),
            long_queue_time: Time(0),
            full_time: Time(0),
            udp_input_time: None,
            slow_start: SlowStart::default(),
        }
    }

    /// Forgets the stream counts. The loss and the limits of the path remain, for the next fast state.
    pub fn start_slow_state(&mut self, context: &Context) {
        let Self { tcp_count, udp_count, .. } = Self::new(context, self.site);
        (self.tcp_count, self.udp_count) = (tcp_count, udp_count);
    }

    pub fn get_stream_counts(&self) -> StreamCounts {
        let udp = if self.needs_udp_streams { self.udp_count.get_count() } else { 0 };
        StreamCounts { tcp: self.tcp_count.get_count(), udp, needs_udp_control: self.needs_udp_control }
    }

    pub fn record_udp_packets(&mut self, counts: PacketCounts) {
        self.udp_loss.add_packets(counts);
    }

    pub fn record_udp_input(&mut self, now: Time) {
        self.udp_input_time = Some(now);
    }

    pub fn record_tcp_sample(&mut self, sample: Option<TcpSample>) {
        self.tcp_sample = sample.or(self.tcp_sample);
        self.peak_stream_rate = self.peak_stream_rate.max(sample.map_or(0.0, |sample| sample.delivery_rate as f64));
    }

    /// Returns whether this relay's `stream_count` streams could deliver far more than `delivery_rate`. A shortage then comes
    /// from stalled processors, which shrink BBR's estimates and the receive windows. Under loss, one stream's rate proves nothing.
    fn has_spare_streams(&self, stream_count: usize, delivery_rate: f64) -> bool {
        !self.uses_udp
            && self.loss_hold_count == 0
            && self.peak_stream_rate * stream_count as f64 > UNLIMITED_RATE_FACTOR * delivery_rate
    }

    fn get_congestion_control(&self) -> Option<CongestionControl> {
        self.tcp_sample.map(|sample| sample.congestion_control)
    }

    fn find_stream_limit(&self) -> Option<StreamLimit> {
        let is_unscaled = self.tcp_sample.is_some_and(|sample| !sample.has_window_scaling);
        (is_unscaled.then_some(StreamLimit::NoWindowScaling))
            .or((self.loss_hold_count > 0).then_some(StreamLimit::Loss))
            .or(self.tcp_count.has_doubled().then_some(StreamLimit::Window))
    }

    /// Returns the bytes that one TCP stream can keep in flight, as far as the samples tell.
    fn estimate_tcp_window(&self, estimate: &LinkEstimate) -> f64 {
        let Some(sample) = self.tcp_sample else { return DEFAULT_STREAM_WINDOW };
        let limit = if sample.has_window_scaling { DEFAULT_STREAM_WINDOW } else { MAX_UNSCALED_WINDOW as f64 };
        match estimate.get_segment_size().filter(|_| sample.congestion_control != CongestionControl::Bbr) {
            Some(size) => limit.min(LOSS_WINDOW_FACTOR * f64::from(size) / self.loss.get_random_loss().sqrt()),
            None => limit,
        }
    }

    /// Adapts the stream counts of a fast link to a heartbeat. Returns whether limited streams have got reinforcement.
    pub fn update_stream_counts(
        &mut self,
        now: Time,
        context: &Context,
        estimate: &LinkEstimate,
        peers: &[Peer],
    ) -> bool {
        let pair_count = peers.len() * context.job.sites[context.site].relays.len();
        let queue_delay = estimate.get_measurement().queue_delay;
        let is_delayed = !iter_live_peers(peers).all(|peer| has_current_feedback(now, estimate, peer));
        let is_congested = is_delayed || queue_delay > MAX_QUEUE_DELAY;
        if is_delayed || queue_delay > MIN_OVERFLOW_DELAY {
            self.congestion_time = now;
        }
        if queue_delay > MIN_OVERFLOW_DELAY {
            self.long_queue_time = now;
        }
        if queue_delay > MIN_FULL_DELAY {
            self.full_time = now;
        }
        // A peer that QUIC does not reach gets TCP in any case.
        let needs_tcp = !self.uses_udp || iter_live_peers(peers).any(|peer| peer.is_udp_blocked(now));
        let window = if needs_tcp { self.estimate_tcp_window(estimate) } else { DEFAULT_STREAM_WINDOW };
        let has_grown = self.tcp_count.cover_capacity(now, estimate, pair_count, window);
        self.udp_count.cover_capacity(now, estimate, pair_count, DEFAULT_STREAM_WINDOW);

        let is_fast = estimate.has_usual_heartbeats() && estimate.get_measurement().delivery_rate > MIN_GROWTH_RATE;
        let open_counts = iter_live_peers(peers).map(|peer| peer.get_streams().count_streams(self.uses_udp));
        let open_count = open_counts.max().unwrap_or(0);
        let is_short = !is_congested
            && matches!(self.policy, StreamPolicy::Tcp | StreamPolicy::Udp)
            && is_fast
            && !self
                .has_spare_streams(open_count * iter_live_peers(peers).count(), estimate.get_measurement().own_rate)
            && has_shortage(context, estimate, peers, self.uses_udp);
        let count = if self.uses_udp { &mut self.udp_count } else { &mut self.tcp_count };
        count.record_shortage(
            now,
            estimate.get_round_duration(),
            estimate.get_measurement().delivery_rate,
            is_short,
            open_count,
        ) || (has_grown && window < DEFAULT_STREAM_WINDOW)
    }

    /// Samples the streams, and tells each peer which of its streams to use. `sum_backlog` returns the bytes that wait in
    /// the ranks, and with `is_padded` the link is being measured. Returns whether the protocol has changed.
    pub fn update_protocol(
        &mut self,
        now: Time,
        context: &mut Context,
        estimate: &mut LinkEstimate,
        peers: &mut [Peer],
        is_padded: bool,
        sum_backlog: impl FnOnce() -> u64,
    ) -> bool {
        if now - self.update_time < UPDATE_INTERVAL {
            return false;
        }
        self.update_time = now;
        if now - self.sample_time >= SAMPLE_INTERVAL && !estimate.is_slow() {
            self.sample_streams(now, context, estimate, peers);
        }
        let round_duration = estimate.get_round_duration();
        if !estimate.is_transferring(now) {
            self.idle_time = now;
        }
        let long_backlog = LONG_BACKLOG_ROUND_COUNT * round_duration.as_secs_f64() * estimate.estimate_capacity();
        let backlog = sum_backlog();
        let has_long_backlog = backlog > MAX_SHORT_BACKLOG.min(long_backlog as u64);
        self.compare_protocols(now, estimate, peers, has_long_backlog);

        self.needs_udp_control = self.loss_hold_count > 0 && estimate.estimate_capacity() > MIN_UDP_CONTROL_CAPACITY;
        let old_choice = (self.uses_udp, self.reason);
        if context.job.bulk_transport == BulkTransport::Auto {
            self.select_protocol(now, context, estimate, peers);
        }
        if self.uses_udp != old_choice.0 {
            estimate.get_controller_mut().handle_protocol_change();
        }
        if (self.uses_udp, self.reason) != old_choice {
            context.push_event(RelayEvent::TransportChanged { site: self.site, status: self.get_status(now) });
        }

        let tcp_window: u64 = peers.iter_mut().map(|peer| peer.get_streams_mut().update_windows(now)).sum();
        let transfer = Transfer {
            has_backlog: backlog > 0,
            has_long_backlog,
            is_padded,
            idle_time: self.idle_time,
            tcp_window,
            peer_count: iter_live_peers(peers).count(),
            scheduling_delay: context.get_scheduling_delay(),
        };
        let policy = match self.reason {
            _ if self.uses_udp => StreamPolicy::Udp,
            TransportReason::SlowStart => self.slow_start.select_policy(now, estimate, transfer),
            _ => StreamPolicy::Tcp,
        };
        self.policy = policy;
        let is_inbound = self.udp_input_time.is_some_and(|time| now - time < UDP_INPUT_HOLD_DURATION);
        estimate.set_udp_traffic(UdpTraffic { is_outbound: self.uses_udp, is_inbound });
        peers.iter_mut().for_each(|peer| peer.get_streams_mut().set_policy(policy));
        estimate.set_max_chunk_length(self.compute_max_chunk_length(context, estimate, peers));
        self.uses_udp != old_choice.0
    }

    /// Records what the present protocol delivers.
    fn compare_protocols(&mut self, now: Time, estimate: &LinkEstimate, peers: &[Peer], has_long_backlog: bool) {
        let steady_duration = STEADY_ROUND_COUNT * estimate.get_round_duration();
        // An outage or a slow link says nothing about a protocol.
        let is_heard = peers.iter().any(|peer| peer.get_session().has_recent_echo(now, steady_duration));
        let is_fast = !estimate.is_slow() && estimate.has_usual_heartbeats();
        if is_heard && is_fast && has_long_backlog && now - self.idle_time > steady_duration {
            self.comparison.add_sample(now, self.uses_udp, estimate.get_measurement().delivery_rate);
        }
    }

    /// Ends a sampling period, and requests the samples of the next one.
    fn sample_streams(&mut self, now: Time, context: &mut Context, estimate: &mut LinkEstimate, peers: &mut [Peer]) {
        self.sample_time = now;
        self.peak_stream_rate *= PEAK_RATE_DECAY;
        let peer_counts = Vec::from_iter(peers.iter_mut().map(|peer| peer.get_streams_mut().request_samples(context)));
        let counts = peers.iter().zip(peer_counts.iter().copied()).map(|(peer, counts)| {
            // The packets toward a silent peer are lost in an outage.
            if peer.is_live() && has_current_feedback(now, estimate, peer) { counts } else { PacketCounts::default() }
        });
        let counts = counts.fold(PacketCounts::default(), PacketCounts::add_counts);
        let has_short_queue = now - self.congestion_time > QUEUE_HOLD_DURATION;
        let is_full = now - self.full_time < QUEUE_HOLD_DURATION;
        let report_delay = 2 * (estimate.get_round_duration() + SAMPLE_INTERVAL);
        // The controller already responds to the delay of a long queue. A full short one delays heartbeats by dropping them.
        let is_delay_short = has_short_queue || (is_full && now - self.long_queue_time > QUEUE_HOLD_DURATION);
        let is_overflow = self.loss.detect_overflow(now, &peer_counts, report_delay, is_full) && is_delay_short;
        // An outage loses all packets at any rate.
        let is_heard = peers.iter().any(|peer| peer.get_session().has_recent_echo(now, estimate.get_round_duration()));
        if is_overflow && is_heard {
            estimate.get_controller_mut().handle_overflow(now);
        }
        // The overflow of a long queue hits both protocols.
        if estimate.get_measurement().queue_delay > MIN_OVERFLOW_DELAY {
            self.udp_loss = UdpLoss::default();
        }
        if let Some(loss) = self.udp_loss.finish_period().filter(|_| is_heard && self.policy != StreamPolicy::Tcp) {
            // The repairs take the link's time, and the round trips that they add limit the window's use as much again.
            let capacity = estimate.estimate_capacity();
            self.comparison.record_collapse(now, capacity, capacity * (1.0 - loss).powi(2));
        }
        // Without a queue, a high loss may be random.
        if has_short_queue && !(is_overflow && is_full) && self.loss.add_period(counts) {
            let has_bbr = self.get_congestion_control() == Some(CongestionControl::Bbr);
            let is_lossy = self.loss.get_random_loss() >= if has_bbr { MAX_BBR_LOSS } else { MAX_LOSS_BASED_LOSS };
            self.loss_hold_count = if is_lossy { LOSS_HOLD_COUNT } else { self.loss_hold_count.saturating_sub(1) };
        }
    }

    fn select_protocol(&mut self, now: Time, context: &Context, estimate: &LinkEstimate, peers: &[Peer]) {
        // More streams remove a limit of the window at no cost.
        let is_limited = self.find_stream_limit() > Some(StreamLimit::Window) || self.tcp_count.is_exhausted(now);
        let has_idle_restart = self.get_congestion_control() == Some(CongestionControl::LossBasedWithIdleRestart);
        let has_udp_stream = iter_live_peers(peers).any(|peer| peer.get_streams().count_streams(true) > 0);
        self.needs_udp_streams |= is_limited || has_idle_restart;
        // QUIC's smaller window limits its rate, which therefore needs no measurement.
        let site_window = context.budget.get_udp_window() * estimate.get_controller().get_serving_count() as u64;
        let is_window_short = !self.uses_udp
            && (site_window as f64)
                < MIN_UDP_FRACTION * estimate.estimate_capacity() * estimate.get_path_round_trip().as_secs_f64();
        self.reason = match () {
            () if estimate.is_slow() || !estimate.has_usual_heartbeats() => TransportReason::SlowLink,
            () if !is_limited && !has_idle_restart => TransportReason::TcpSuffices,
            () if !has_udp_stream && iter_live_peers(peers).any(|peer| peer.is_udp_blocked(now)) => {
                TransportReason::UdpBlocked
            }
            () if self.comparison.is_udp_slower(now) || (is_limited && is_window_short) => TransportReason::UdpSlower,
            () if self.comparison.has_tcp_trial(now) => TransportReason::TcpTrial,
            () if !is_limited => TransportReason::SlowStart,
            () => TransportReason::TcpLimited,
        };
        self.uses_udp = self.reason == TransportReason::TcpLimited;
    }

    fn compute_max_chunk_length(&self, context: &Context, estimate: &LinkEstimate, peers: &[Peer]) -> u64 {
        if self.policy == StreamPolicy::Udp {
            return UDP_CHUNK_LENGTH;
        }
        let limit = if self.tcp_count.has_doubled() || self.policy != StreamPolicy::Tcp {
            SMALL_CHUNK_LENGTH
        } else {
            // A longer chunk takes several round trips in a window that a loss or an idle period has reduced.
            let window = match self.get_congestion_control() {
                Some(CongestionControl::Bbr) => u64::MAX,
                _ if self.loss.sum_lost_packets() > MAX_SPURIOUS_LOSS_COUNT => 0,
                _ => compute_busy_window(peers),
            };
            let length = window.min(context.budget.get_memory() / MIN_CHUNK_COUNT);
            length.clamp(BIG_PACKET_LENGTH as u64, MAX_PAYLOAD_LENGTH as u64)
        };
        (self.estimate_tcp_window(estimate) as u64).clamp(MIN_WINDOW_CHUNK_LENGTH, limit)
    }

    pub fn get_status(&self, now: Time) -> TransportStatus {
        let count = if self.uses_udp { &self.udp_count } else { &self.tcp_count };
        TransportStatus {
            uses_udp: self.uses_udp,
            reason: self.reason,
            loss_per_million: (self.loss.compute_mean_loss() * 1e6).round() as u32,
            congestion_control: self.get_congestion_control(),
            stream_limit: self.find_stream_limit(),
            streams_per_peer: count.get_count(),
            is_short_of_streams: count.is_exhausted(now),
        }
    }
}

fn iter_live_peers(peers: &[Peer]) -> impl Iterator<Item = &Peer> + Clone {
    peers.iter().filter(|peer| peer.is_live() && !peer.is_rate_low())
}

/// Returns the mean congestion window of the TCP streams with unconfirmed bytes, or 0 if there are none.
fn compute_busy_window(peers: &[Peer]) -> u64 {
    let streams = iter_live_peers(peers).flat_map(|peer| peer.get_streams().iter_streams());
    let busy_streams = streams.filter(|(_, stream)| !stream.uses_udp() && stream.get_unconfirmed_bytes() > 0);
    let (count, sum) = busy_streams.fold((0, 0), |(count, sum), (_, stream)| (count + 1, sum + stream.get_window()));
    sum.checked_div(count).unwrap_or(0)
}

/// Heartbeats that a slowed link has delayed still report the earlier delivery rate and an empty queue.
fn has_current_feedback(now: Time, estimate: &LinkEstimate, peer: &Peer) -> bool {
    !estimate.is_transferring(now) || peer.get_session().has_recent_echo(now, estimate.get_round_duration())
}

/// Returns whether the streams of one protocol hold frames back.
fn has_shortage(context: &Context, estimate: &LinkEstimate, peers: &[Peer], uses_udp: bool) -> bool {
    let (mut count, mut busy_count, mut blocked_count, mut unconfirmed_bytes) = (0, 0, 0, 0);
    for (id, stream) in iter_live_peers(peers).flat_map(|peer| peer.get_streams().iter_streams()) {
        if stream.uses_udp() == uses_udp {
            count += 1;
            blocked_count += u32::from(uses_udp || stream.is_blocked());
            busy_count += u32::from(context.table.get_connection(id).is_some_and(|connection| !connection.is_idle));
            unconfirmed_bytes += stream.get_unconfirmed_bytes();
        }
    }
    let max_bytes = estimate.convert_to_bytes(estimate.get_round_duration().mul_f64(MAX_TRANSIT_ROUND_COUNT));
    let is_backed_up = unconfirmed_bytes > max_bytes + 4 * estimate.get_chunk_length()
        || f64::from(busy_count) > MIN_BUSY_FRACTION * f64::from(count);
    is_backed_up && f64::from(blocked_count) >= MIN_BLOCKED_FRACTION * f64::from(count)
}
