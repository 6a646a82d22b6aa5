//! Bulk traffic toward one other site: the queue, the pacer, and the choice of peer and stream.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use farlink_config::Job;

use super::RelayEngine;
use super::control_lane::ControlQueue;
use super::grants::GrantScheduler;
use super::overload::Overload;
use super::peer::{MAX_STREAM_COUNT, MIN_STREAM_COUNT, Peer};
use super::peering::PROBE_LENGTH;
use super::rate::{Feedback, RateController};
use crate::wire::frame::MAX_PAYLOAD_LENGTH;
use crate::wire::hop::{PeerMessage, encode_hop_message};
use crate::wire::routed::{PROBING_FAILURE_COUNT, Route};
use crate::{ConnectionId, Frame, Time};

const MIN_CHUNK_LENGTH: u64 = 8 << 10;
/// A chunk takes this long at the pacing rate, within the limits of its length.
const CHUNK_DURATION: Duration = Duration::from_micros(2000);
/// The pacer makes up for a late timer by at most this much.
const BURST_DURATION: Duration = Duration::from_millis(2);
/// Grants and queued frames cover this much transmission time, which absorbs the ranks' scheduling delays.
const GRANT_HORIZON: Duration = Duration::from_millis(40);
/// Unconfirmed bytes may reach this multiple of what the rate needs in a round. The excess covers loss recovery.
const WINDOW_GAIN: f64 = 3.0;
pub(super) const MIN_WINDOW: u64 = 32 << 10;
/// One stream keeps this much in flight, with the kernel's default limit of 4 MiB on its send buffer.
const STREAM_WINDOW: f64 = 2e6;
/// A lost packet stalls its stream, so there is also one for each `STREAM_RATE` in bytes per second, up to this count.
/// Slower streams would cost a wake-up for every few packets.
const LOSS_STREAM_COUNT: f64 = 16.0;
const STREAM_RATE: f64 = 1.5e7;
const SETTLING_DURATION: Duration = Duration::from_millis(700);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Heartbeats are this far apart in bytes of the link's capacity for each pair of relays, within the following limits.
const HEARTBEAT_SPACING: f64 = 4e4;
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(5);
const IDLE_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(25);
const MAX_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(40);
/// On a slow link, the heartbeats of one pair of relays are this far apart in bytes of the capacity, and probes that far.
/// Each then takes about a tenth of it.
const PAIR_HEARTBEAT_SPACING: f64 = 6e3;
const PROBE_SPACING: f64 = 7e4;
/// However slow the link is, `failure_timeout` spans this many heartbeats, and that many probes.
const MIN_HEARTBEAT_COUNT: u32 = 20;
const MIN_PROBE_COUNT: u32 = 6;
/// A shorter timeout counts as this long, because the slack of a verdict adds to it.
const MIN_EVIDENCE_PERIOD: Duration = Duration::from_secs(4);
/// After its first connection to a site, a relay fills idle time with padding until it knows the capacity, or for this
/// many rounds. That also opens the streams' congestion windows before the first exchange.
const MAX_WARM_UP_ROUND_COUNT: u32 = 50;
/// The longest padding that an operator can request.
const MAX_PADDING_DURATION: Duration = Duration::from_secs(10);
/// Packet headers and Ethernet framing for each TCP segment, with timestamps, over IPv4.
const PACKET_OVERHEAD: f64 = 90.0;
/// The share of TLS records and frame headers that is payload, less a margin for the control lane.
const FRAMING_EFFICIENCY: f64 = 0.995;

static PADDING: [u8; MAX_PAYLOAD_LENGTH] = [0; MAX_PAYLOAD_LENGTH];

#[derive(Default)]
pub(super) struct SiteLink {
    pub queue: VecDeque<(Route, Frame)>,
    pub queued_bytes: u64,
    pub scheduler: GrantScheduler,
    pub controller: RateController,
    pub control: ControlQueue,
    pub overload: Overload,
    pair_count: usize,
    /// The number of relays of this site, each of which sends probes.
    source_count: usize,
    failure_timeout: Duration,
    /// The configured cap in bytes per second, packet headers included.
    max_rate: Option<f64>,
    pub segment_size: Option<u32>,
    /// The pacer permits the next frame at this time.
    send_time: Time,
    pub next_heartbeat_time: Time,
    pub next_report_time: Time,
    activity_time: Time,
    pub round_trip_time: Duration,
    pub queue_delay: Duration,
    pub delivery_rate: f64,
    /// A lower bound of the last time at which this site's bulk bytes were confirmed.
    pub progress_time: Option<Time>,
    pub stream_count: usize,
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
            failure_timeout: job.failure_timeout,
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
        self.convert_to_bytes(CHUNK_DURATION).clamp(MIN_CHUNK_LENGTH, MAX_PAYLOAD_LENGTH as u64)
    }

    /// Returns the bytes that grants and queued frames should cover.
    pub fn get_grant_target(&self) -> u64 {
        self.convert_to_bytes(GRANT_HORIZON).max(2 * self.get_chunk_length())
    }

    /// Returns the time in which the link carries `length` bytes, but at most one `count`th of the evidence period.
    fn compute_spacing(&self, length: f64, count: u32) -> Duration {
        let capacity = self.controller.get_capacity();
        let seconds = if capacity > 0.0 { length / capacity.max(self.delivery_rate) } else { 0.0 };
        Duration::from_secs_f64(seconds).min(self.failure_timeout.max(MIN_EVIDENCE_PERIOD) / count)
    }

    /// Returns the shortest interval of heartbeats, reports and connection attempts that the link can afford.
    pub fn get_heartbeat_period(&self) -> Duration {
        self.compute_spacing(PAIR_HEARTBEAT_SPACING * self.pair_count as f64, MIN_HEARTBEAT_COUNT)
    }

    /// Returns whether the link cannot afford the usual heartbeats.
    pub fn is_slow(&self) -> bool {
        self.get_heartbeat_period() > MAX_HEARTBEAT_INTERVAL
    }

    pub fn get_probe_interval(&self) -> Duration {
        self.compute_spacing(PROBE_SPACING * self.source_count as f64, MIN_PROBE_COUNT).max(PROBE_INTERVAL)
    }

    fn get_active_heartbeat_interval(&self) -> Duration {
        let interval = Duration::from_secs_f64(
            HEARTBEAT_SPACING * self.pair_count as f64 / self.controller.estimate_capacity().max(self.delivery_rate),
        );
        interval.clamp(MIN_HEARTBEAT_INTERVAL, MAX_HEARTBEAT_INTERVAL).max(self.get_heartbeat_period())
    }

    pub fn get_heartbeat_interval(&self, now: Time) -> Duration {
        let is_active = now - self.activity_time < PROBE_INTERVAL;
        self.get_active_heartbeat_interval().max(if is_active { Duration::ZERO } else { IDLE_HEARTBEAT_INTERVAL })
    }

    pub fn get_round_duration(&self) -> Duration {
        self.round_trip_time + 2 * self.get_active_heartbeat_interval() + MIN_HEARTBEAT_INTERVAL
    }

    /// Returns the period over which the delivery rate is averaged.
    pub fn get_measurement_window(&self) -> Duration {
        (3 * self.get_active_heartbeat_interval()).max(self.round_trip_time).max(Duration::from_millis(30))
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

    /// Returns the number of streams to each peer. Any one pair of relays can carry the whole link, in case the others
    /// fail. The count only falls on a link that is too slow for their handshakes.
    pub fn get_stream_count(&self) -> usize {
        self.stream_count.max(MIN_STREAM_COUNT)
    }

    fn update_stream_count(&mut self, base_round_trip_time: Duration) {
        // Either figure can spike after a fault, but not both.
        let capacity = self.controller.estimate_capacity().min(1.25 * self.delivery_rate);
        let needed = capacity * base_round_trip_time.as_secs_f64() / STREAM_WINDOW;
        let needed = needed.max((capacity / STREAM_RATE).min(LOSS_STREAM_COUNT));
        self.stream_count = self.stream_count.max((needed as usize).next_multiple_of(4).min(MAX_STREAM_COUNT));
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

/// The reason why a frame cannot leave now.
enum Blockage {
    NoRoute,
    NoStream,
}

impl RelayEngine {
    pub(super) fn get_site_peers(&self, site: usize) -> &[Peer] {
        &self.peers[self.job.sites[site].relays.clone()]
    }

    pub(super) fn sum_unconfirmed_bytes(&self, site: usize) -> u64 {
        self.get_site_peers(site).iter().map(|peer| peer.unconfirmed_bytes).sum()
    }

    /// Switches to frequent heartbeats when more than a probe is sent or received.
    pub(super) fn record_bulk_activity(&mut self, now: Time, site: usize, length: u64) {
        if length > PROBE_LENGTH * 3 / 2 {
            let link = &mut self.links[site];
            link.activity_time = now;
            link.next_heartbeat_time = link.next_heartbeat_time.min(now + link.get_heartbeat_interval(now));
            let heartbeat_time = link.next_heartbeat_time;
            self.schedule_tick(heartbeat_time);
        }
    }

    pub(super) fn record_progress(&mut self, now: Time, site: usize, time: Time) {
        let link = &mut self.links[site];
        let is_recovery = link.progress_time.is_none_or(|previous| time - previous > 4 * PROBE_INTERVAL);
        link.progress_time = link.progress_time.max(Some(time));
        link.warm_up_start.get_or_insert(now);
        if is_recovery {
            self.needs_status_push = true;
            self.invalidate_routes(now);
        }
    }

    /// Combines the latest heartbeats of the site's relays into feedback for the rate controller.
    pub(super) fn update_rate(&mut self, now: Time, site: usize) {
        let own_index = self.relay - self.job.sites[self.site].relays.start;
        let live_peers = || self.get_site_peers(site).iter().filter(|peer| peer.is_live());
        let heartbeats = || live_peers().filter_map(|peer| peer.session.heartbeat.as_ref());
        let siblings = || {
            heartbeats().map(|heartbeat| heartbeat.sources.iter().enumerate().filter(|(index, _)| *index != own_index))
        };
        let sibling_count = siblings().map(|sources| sources.filter(|(_, source)| source.is_serving).count()).max();
        let [own_rate, site_rate] =
            [0, 1].map(|index| live_peers().map(|peer| peer.session.delivery.get_rates()[index]).sum());
        let queue_delay = heartbeats().map(|heartbeat| heartbeat.queue_delay).min().unwrap_or_default();
        let feedback = Feedback {
            queue_delay: queue_delay.saturating_sub(self.scheduling_delay),
            round_duration: self.links[site].get_round_duration(),
            own_rate,
            unconfirmed_bytes: live_peers()
                .map(|peer| peer.unconfirmed_bytes)
                .sum::<u64>()
                .saturating_sub(4 * self.links[site].get_chunk_length()),
            site_rate,
            serving_count: 1 + sibling_count.unwrap_or(0),
            peer_count: live_peers().count(),
            sibling_capacity: siblings().flatten().map(|(_, source)| source.capacity).max().unwrap_or(0) as f64,
        };
        let round_trip_time = live_peers().map(Peer::get_round_trip_time).min().unwrap_or_default();
        // The first samples of a new connection can include a retransmission.
        let settled_peers =
            live_peers().filter(|peer| peer.live_since.is_some_and(|since| now - since > SETTLING_DURATION));
        let base_round_trip_time =
            settled_peers.filter_map(|peer| peer.session.min_round_trip_time).min().unwrap_or_default();

        let link = &mut self.links[site];
        (link.round_trip_time, link.queue_delay, link.delivery_rate) =
            (round_trip_time, feedback.queue_delay, site_rate);
        link.controller.handle_feedback(now, &feedback);
        link.update_warm_up(now);
        if now - link.activity_time < feedback.round_duration {
            for Peer { session, .. } in &mut self.peers[self.job.sites[site].relays.clone()] {
                let delay = session.heartbeat.as_ref().map_or(Duration::ZERO, |heartbeat| heartbeat.queue_delay);
                session.weight.update_weight(now, delay.saturating_sub(queue_delay), feedback.round_duration);
            }
        }
        link.update_stream_count(base_round_trip_time);
    }

    /// Returns the least loaded stream that can send now, at the least loaded of the best-rated peers.
    fn select_stream(&self, site: usize, route: Option<Route>) -> Result<(usize, ConnectionId), Blockage> {
        // The sender changes its own relay with each timeout, so this sequence of peers tries every path.
        let relays = &self.job.sites[site].relays;
        let period = relays.len().max(self.job.sites[self.site].relays.len());
        let failure_count = route.map_or(0, |route| route.failure_count as usize);
        let retry_relay =
            (failure_count > 0).then(|| relays.start + (failure_count + failure_count / period) % relays.len());
        let rate_peer = |peer: &Peer| {
            let rating = route.map_or(peer.rate_peer(), |route| peer.rate_route(route.destination))?;
            // The best-rated peer may be the one that damages payloads, which only the receiving rank notices.
            let is_due = failure_count > PROBING_FAILURE_COUNT as usize && retry_relay == Some(peer.relay);
            Some(if is_due && peer.is_live() && !peer.needs_probe { 0 } else { rating })
        };
        let best_rating = self.get_site_peers(site).iter().filter_map(rate_peer).min().ok_or(Blockage::NoRoute)?;
        let link = &self.links[site];
        let window = link.convert_to_bytes(link.get_round_duration().mul_f64(WINDOW_GAIN)).max(MIN_WINDOW);
        if self.sum_unconfirmed_bytes(site) >= window.min(self.budget.wide_area_window) {
            return Err(Blockage::NoStream);
        }
        let has_window = |peer: &&Peer| {
            peer.session.heartbeat.as_ref().is_some_and(|heartbeat| peer.unconfirmed_bytes < heartbeat.window)
        };
        let peers =
            self.get_site_peers(site).iter().filter(|peer| peer.is_live() && rate_peer(peer) == Some(best_rating));
        let streams = peers.filter(has_window).flat_map(|peer| {
            let idle = peer
                .streams
                .iter()
                .filter(|(id, _)| self.table.get_connection(**id).is_some_and(|connection| connection.is_idle));
            let weighted_bytes =
                (peer.unconfirmed_bytes + link.get_chunk_length()) as f64 / peer.session.weight.get_value();
            let load = (retry_relay != Some(peer.relay), weighted_bytes as u64);
            idle.map(move |(id, stream)| (load, stream.unconfirmed.get_bytes(), peer.relay, *id))
        });
        streams.min().map(|(_, _, relay, connection)| (relay, connection)).ok_or(Blockage::NoStream)
    }

    fn send_stream_frame(
        &mut self,
        now: Time,
        (relay, connection): (usize, ConnectionId),
        frame: Frame,
        route: Option<Route>,
    ) {
        let length = frame.get_length() as u64;
        let end_offset = self.table.send_frame(connection, frame);
        let peer = &mut self.peers[relay];
        let stream = peer.streams.get_mut(&connection).expect("a selected stream exists");
        if stream.unconfirmed.get_bytes() == 0 {
            stream.progress_time = now;
        }
        stream.unconfirmed.add_frame(end_offset, length, route);
        peer.unconfirmed_bytes += length;
        self.links[peer.site].bytes_since_probe += length;
    }

    /// Moves queued frames to streams as the pacer permits, and then grants what that has freed.
    pub(super) fn dispatch_frames(&mut self, now: Time, site: usize) {
        loop {
            let link = &self.links[site];
            let route = link.queue.front().map(|(route, _)| *route);
            if route.is_none() && !link.is_warming_up() && now >= link.padding_end {
                break;
            }
            if link.send_time > now {
                self.schedule_pacer(link.send_time);
                self.links[site].controller.record_backlog(true);
                break;
            }
            let selection = self.select_stream(site, route);
            let link = &mut self.links[site];
            if let (Err(Blockage::NoStream), _) | (Err(_), None) = (&selection, route) {
                link.controller.record_backlog(false);
                break;
            }
            let frame = match link.queue.pop_front() {
                Some((_, frame)) => frame,
                None => create_padding(link.get_chunk_length()),
            };
            let length = frame.get_length() as u64;
            if route.is_some() {
                link.queued_bytes -= length;
                link.padding_end = now;
            }
            let Ok(stream) = selection else {
                route.into_iter().for_each(|route| self.drop_frame(now, route, false));
                continue;
            };
            link.send_time = link.send_time.max(now - BURST_DURATION - 2 * self.scheduling_delay)
                + Duration::from_secs_f64(length as f64 / link.get_rate());

            if route.is_some() && !std::mem::replace(&mut link.has_carried_payload, true) {
                link.controller.repeat_probing();
            }
            self.statistics.outbound_bytes += route.map_or(0, |_| length);
            self.send_stream_frame(now, stream, frame, route);
            self.record_bulk_activity(now, site, 2 * length);
        }
        self.issue_grants(now, site);
    }

    pub(super) fn start_padding(&mut self, now: Time, duration: Duration) {
        for site in self.list_remote_sites() {
            self.links[site].padding_end = now + duration.min(MAX_PADDING_DURATION);
            self.links[site].controller.repeat_probing();
        }
        self.schedule_pacer(now);
    }

    /// Sends a full-size probe on the next stream of the next peer, unless other frames have served that purpose.
    ///
    /// One probe serves the whole site: a probe for each pair of relays would fill a slow link.
    pub(super) fn send_probe(&mut self, now: Time, site: usize) {
        let link = &mut self.links[site];
        if now < link.probe_time {
            return;
        }
        let interval = link.get_probe_interval();
        let is_needed = link.progress_time.is_none_or(|time| now - time > link.round_trip_time + interval)
            || link.bytes_since_probe < PROBE_LENGTH;
        // A peer that has yet to confirm earlier bytes gets probes at half the rate.
        let is_overdue = now - link.probe_time > interval;
        let peers = &self.peers[self.job.sites[site].relays.clone()];
        let mut rotation = peers.iter().cycle().skip(link.probe_count % peers.len()).take(peers.len());
        let stream = rotation.find_map(|peer| {
            let first_index = (link.probe_count / peers.len())
                .checked_rem(peer.streams.len())
                .filter(|_| peer.is_live() && (peer.unconfirmed_bytes == 0 || is_overdue))?;
            let mut streams = peer.streams.iter().cycle().skip(first_index).take(peer.streams.len());
            streams.find(|(_, stream)| stream.unconfirmed.get_bytes() == 0).map(|(id, _)| (peer.relay, *id))
        });
        let Some(stream) = stream else { return };
        link.probe_time = now + interval;
        if is_needed || peers.iter().any(|peer| peer.is_live() && peer.needs_probe) {
            link.probe_count += 1;
            self.send_stream_frame(now, stream, create_padding(PROBE_LENGTH), None);
        }
        self.links[site].bytes_since_probe = 0;
    }
}

fn create_padding(length: u64) -> Frame {
    Frame { payload: Bytes::from_static(&PADDING[..length as usize]), ..encode_hop_message(&PeerMessage::Padding) }
}
