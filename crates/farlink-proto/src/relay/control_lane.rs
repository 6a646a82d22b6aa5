//! Control frames toward another site: batching, redundant copies, and a rate limit that protects the heartbeats.

use std::collections::VecDeque;
use std::time::Duration;

use super::RelayEngine;
use super::pacer::Pacer;
use super::site_link::SiteLink;
use crate::wire::routed::Route;
use crate::{ConnectionId, Frame, Time};

/// Control frames for a connection that has this many bytes unwritten are dropped.
const CONNECTION_QUEUE_LIMIT: u64 = 4 << 20;
/// TCP counts its window in packets, so a packet for each small frame would exhaust it.
const BATCH_INTERVAL: Duration = Duration::from_micros(750);
/// A shorter link has as many batches in flight, so that batching adds the same share to its latency.
const BATCHES_PER_ROUND_TRIP: u32 = 60;
/// An idle lane saves up this many batches, so that a reply does not wait behind the receipt that precedes it.
const SAVED_BATCH_COUNT: u32 = 3;
/// Routed frames may use as much of the link as this relay's bulk frames, in bursts of this duration.
const BURST_DURATION: Duration = Duration::from_millis(20);
/// Frames that would wait longer than this for that limit are dropped. Their senders would have resent them by then.
const MAX_WAIT: Duration = Duration::from_millis(800);
const MIN_QUEUE_LIMIT: u64 = 4 << 10;
/// The limit in bytes per second on a throttled link, while its control connections have a backlog.
const THROTTLED_RATE: f64 = 2e4;
/// After an outage, frames wait for the confirmation of a probe for at most this long and two round trips.
const MAX_HOLD_DURATION: Duration = Duration::from_millis(300);
/// A congested link whose heartbeat period exceeds this cannot afford two copies of each heartbeat and report.
const MAX_REDUNDANT_PERIOD: Duration = Duration::from_millis(150);

/// The routed control frames that wait for the next batch.
#[derive(Default)]
pub(super) struct ControlQueue {
    /// Each with its peer relay, and whether it is redundant.
    frames: VecDeque<(usize, Frame, bool)>,
    bytes: u64,
    flush_time: Time,
    pacer: Pacer,
    /// Frames wait until this time, or until the link makes progress.
    pub hold_end: Time,
    /// If present, heartbeats and reports use only the control connection with this index, modulo their count.
    pub connection_index: Option<usize>,
}

impl SiteLink {
    /// Selects the connections for the next heartbeat and its report: all of them, or on a very slow link each in turn.
    pub(super) fn select_heartbeat_connections(&mut self, now: Time) {
        let is_single = self.get_heartbeat_period() > MAX_REDUNDANT_PERIOD && self.overload.has_recent_queue(now);
        self.control.connection_index = is_single.then(|| self.control.connection_index.map_or(0, |index| index + 1));
    }

    /// The lane is unlimited until the capacity is measured.
    fn get_control_rate(&self) -> f64 {
        if self.throttle.is_active() && self.has_control_backlog() {
            return self.get_rate().min(THROTTLED_RATE);
        }
        if self.controller.get_capacity() > 0.0 { self.get_rate() } else { f64::INFINITY }
    }

    fn compute_control_send_time(&self) -> Time {
        self.control.pacer.compute_send_time(self.get_control_rate()).max(self.control.hold_end)
    }

    /// Handles an outage. At its end the ranks resend at once, and on a slow link that would displace the first probes.
    pub fn hold_control_frames(&mut self, now: Time, round_trip_time: Duration) {
        if self.needs_evidence(now) {
            self.control.hold_end = now + MAX_HOLD_DURATION + 2 * round_trip_time;
        }
    }

    fn charge_control_bytes(&mut self, now: Time, length: u64) {
        self.control.pacer.add_bytes(now, length, self.get_control_rate(), BURST_DURATION);
    }
}

impl RelayEngine {
    /// Forwards a control frame: at once on an idle lane, and otherwise with the next batch.
    pub(super) fn queue_peer_control(&mut self, now: Time, relay: usize, frame: Frame, route: Route) {
        let site = self.peers[relay].site;
        let link = &mut self.links[site];
        // On a slow link a receipt must not wait behind long frames, or be dropped with them: its peer would take that
        // for a failure. The frames that arrive bound the rate of receipts.
        if route.transmission.is_none() && link.compute_control_send_time() > now + BURST_DURATION {
            link.charge_control_bytes(now, frame.get_length() as u64);
            return self.send_peer_control(relay, frame, false);
        }
        let is_limited = link.compute_control_send_time() > now;
        if is_limited && link.control.bytes > link.convert_to_bytes(MAX_WAIT).max(MIN_QUEUE_LIMIT) {
            self.statistics.dropped_frames += 1;
            return link.handle_control_overload(now);
        }
        link.control.bytes += frame.get_length() as u64;
        link.control.frames.push_back((relay, frame, route.is_redundant));
        self.flush_control_queue(now, site);
    }

    pub(super) fn flush_control_queue(&mut self, now: Time, site: usize) {
        let link = &mut self.links[site];
        if link.control.frames.is_empty() {
            return;
        }
        if now >= link.control.flush_time {
            let interval = BATCH_INTERVAL.min(link.round_trip_time / BATCHES_PER_ROUND_TRIP);
            link.control.flush_time = link.control.flush_time.max(now - SAVED_BATCH_COUNT * interval) + interval;
            self.send_control_batch(now, site);
        }
        let link = &self.links[site];
        if !link.control.frames.is_empty() {
            self.schedule_pacer(link.control.flush_time.max(link.compute_control_send_time()));
        }
    }

    fn send_control_batch(&mut self, now: Time, site: usize) {
        while let link = &mut self.links[site]
            && link.compute_control_send_time() <= now
            && let Some((relay, frame, is_redundant)) = link.control.frames.pop_front()
        {
            // A copy is worth its bytes only while no other frame has to wait for them.
            let is_redundant = is_redundant
                && link.control.bytes as f64 / link.get_control_rate() < BURST_DURATION.as_secs_f64() / 2.0;
            let length = frame.get_length() as u64;
            link.control.bytes -= length;
            link.charge_control_bytes(now, length << u8::from(is_redundant));
            self.send_peer_control(relay, frame, is_redundant);
        }
    }

    /// Queues a frame on each control connection of the peer, or with `is_redundant` false on the least busy one.
    pub(super) fn send_peer_control(&mut self, relay: usize, mut frame: Frame, is_redundant: bool) {
        let connections = self.peers[relay].controls.iter().map(|control| control.id);
        if is_redundant {
            self.hop_sequence += 1;
            frame.hop_sequence = self.hop_sequence;
            let only_index = self.links[self.peers[relay].site].control.connection_index.filter(|_| !frame.is_routed);
            let count = connections.len();
            for (_, connection) in
                connections.enumerate().filter(|(index, _)| only_index.is_none_or(|only| only % count == *index))
            {
                self.table.try_send_frame(connection, frame.clone(), CONNECTION_QUEUE_LIMIT);
            }
        } else if let Some(connection) = self.select_control_connection(relay) {
            self.table.try_send_frame(connection, frame, CONNECTION_QUEUE_LIMIT);
        }
    }

    /// Returns the least busy control connection. On a slow link they take turns, because one in TCP's backoff still
    /// accepts writes, and would get every receipt.
    fn select_control_connection(&mut self, relay: usize) -> Option<ConnectionId> {
        let peer = &mut self.peers[relay];
        let count = peer.controls.len();
        peer.control_cursor =
            if self.links[peer.site].is_slow() { (peer.control_cursor + 1).checked_rem(count)? } else { 0 };
        let rotated = peer.controls.iter().cycle().skip(peer.control_cursor).take(count);
        rotated.map(|control| control.id).min_by_key(|id| self.table.get_queued_bytes(*id))
    }
}
