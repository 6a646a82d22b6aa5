//! Puts queued frames and padding on streams: the pacer, and the choice of peer and stream.

use std::time::Duration;

use super::estimate::{LinkEstimate, MIN_CHUNK_LENGTH};
use super::frame_queue::FrameQueue;
use super::pacer::Pacer;
use super::padding::PaddingSchedule;
use super::peer::{PathCost, Peer};
use super::sizing::compute_window;
use crate::relay::context::Context;
use crate::relay::timers::Timer;
use crate::wire::hop::{PeerMessage, encode_padding};
use crate::wire::routed::{PROBING_FAILURE_COUNT, Route};
use crate::{ConnectionId, Frame, Time};

/// The pacer makes up for a late timer by at most this much.
const BURST_DURATION: Duration = Duration::from_millis(2);
/// After a write, the pacer's timer waits at least this long, so that the frames of a fast link share a wake-up.
const MIN_TIMER_INTERVAL: Duration = Duration::from_millis(1);
/// Like `BURST_DURATION`, for `max_rate`. It is longer, so that the cap delays no bulk frame while the control lane is idle.
const CAP_BURST_DURATION: Duration = Duration::from_millis(50);
/// A peer may use this multiple of its relative weight, as a fraction of the window that it advertises.
const WINDOW_WEIGHT_GAIN: f64 = 1.5;
/// Frames that were granted at a far higher rate are dropped beyond this much transmission time. On a fast link the
/// excess must also last this long: the rate dips for a few round trips whenever TCP repairs a loss.
const MAX_BACKLOG: Duration = Duration::from_millis(500);
/// One idle stream gets an empty frame at this interval, which finds those that a firewall has forgotten.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(250);
/// A short frame shares its write with later frames for the same peer, among this many at the front of the queue.
const MAX_LOOKAHEAD_COUNT: usize = 128;

/// The reason why a frame cannot leave now.
enum Blockage {
    NoRoute,
    NoStream,
}

#[derive(Default)]
pub(super) struct BulkSender {
    queue: FrameQueue,
    /// When the queue last fitted the rate.
    fit_time: Time,
    pacer: Pacer,
    /// Counts the frames of both lanes against `max_rate`. Only bulk frames wait for it.
    cap_pacer: Pacer,
    pub padding: PaddingSchedule,
    keepalive_time: Time,
    /// When a frame last passed the pacer.
    write_time: Time,
}

impl BulkSender {
    pub fn get_queued_bytes(&self) -> u64 {
        self.queue.get_queued_bytes()
    }

    pub fn queue_frame(&mut self, route: Route, frame: Frame) {
        self.queue.add_frame(route, frame);
    }

    /// Forgets the bytes that were paced at a far higher rate, and measures the link with the next frame.
    pub fn start_slow_state(&mut self, now: Time) {
        (self.pacer, self.cap_pacer) = Default::default();
        self.padding.request_slow_frame(now);
    }

    /// Counts `length` bytes of either lane against `max_rate`.
    pub fn charge_rate_cap(&mut self, now: Time, estimate: &LinkEstimate, length: u64) {
        if let Some(cap) = estimate.get_rate_cap() {
            self.cap_pacer.add_bytes(now, length, cap, CAP_BURST_DURATION);
        }
    }

    fn pop_frame(&mut self) -> Option<(Route, Frame)> {
        self.queue.remove_frame(0)
    }

    /// Drops the frames that the link's present rate cannot carry in time. Their senders resend them in shorter chunks.
    pub fn discard_backlog(&mut self, now: Time, context: &mut Context, estimate: &LinkEstimate) {
        let limit = estimate.convert_to_bytes(MAX_BACKLOG).max(4 * estimate.get_grant_target());
        if self.queue.get_queued_bytes() <= limit {
            self.fit_time = now;
        }
        while self.queue.get_queued_bytes() > limit
            && (estimate.is_slow() || now - self.fit_time > MAX_BACKLOG)
            && let Some((route, _)) = self.pop_frame()
        {
            context.drop_frame(route, false);
        }
    }

    /// Moves queued frames to streams as the pacer permits.
    pub fn dispatch_frames(
        &mut self,
        now: Time,
        context: &mut Context,
        estimate: &mut LinkEstimate,
        peers: &mut [Peer],
    ) {
        if estimate.is_slow() {
            self.discard_backlog(now, context, estimate);
        }
        while !self.queue.is_empty() || self.padding.needs_padding(now, estimate) {
            let cap_time = estimate.get_rate_cap().map_or(now, |cap| self.cap_pacer.compute_send_time(cap));
            let send_time = self.pacer.compute_send_time(estimate.get_rate()).max(cap_time);
            if send_time > now {
                context.timers.schedule_timer(Timer::Pacer, send_time.max(self.write_time + MIN_TIMER_INTERVAL));
                return estimate.get_controller_mut().record_backlog(true);
            }
            let route = self.queue.iter_entries().next().map(|(route, _)| *route);
            let (index, connection) = match (select_stream(context, estimate, peers, route), route) {
                (Ok(stream), _) => stream,
                (Err(Blockage::NoRoute), Some(route)) => {
                    self.pop_frame();
                    context.drop_frame(route, false);
                    continue;
                }
                (Err(_), _) => return estimate.get_controller_mut().record_backlog(false),
            };
            let frame =
                self.pop_frame().map_or_else(|| create_padding(estimate.get_chunk_length()), |(_, frame)| frame);
            let (mut next, mut write_length) = (Some((route, frame)), 0);
            while let Some((route, frame)) = next {
                let length = frame.get_length() as u64;
                write_length += length;
                context.statistics.outbound_bytes += route.map_or(0, |_| length);
                peers[index].get_streams_mut().send_frame(now, context, connection, frame, route);
                next = self
                    .take_follower(estimate, &peers[index], write_length)
                    .map(|(route, frame)| (Some(route), frame));
            }
            self.pacer.add_bytes(
                now,
                write_length,
                estimate.get_rate(),
                BURST_DURATION + 2 * context.get_scheduling_delay(),
            );
            self.write_time = now;
            self.charge_rate_cap(now, estimate, write_length);
            self.padding.record_frame(now, estimate, route.is_some());
            estimate.record_activity(now);
        }
    }

    /// Removes the first frame that `peer` can deliver, if it fits one chunk with a write of `write_length` bytes. A
    /// write for each short frame would cost both gateways more than its bytes.
    fn take_follower(&mut self, estimate: &LinkEstimate, peer: &Peer, write_length: u64) -> Option<(Route, Frame)> {
        if estimate.is_slow() || peer.compute_path_cost(estimate) != Some(PathCost::default()) {
            return None;
        }
        let mut entries = self.queue.iter_entries().take(MAX_LOOKAHEAD_COUNT).enumerate();
        let (index, (route, frame)) = entries.find(|(_, (route, _))| peer.get_session().can_deliver(route))?;
        let length = frame.get_length() as u64;
        // The path of a resend depends on its `failure_count`.
        if route.failure_count > 0 || write_length + length > estimate.get_chunk_length() {
            return None;
        }
        self.queue.remove_frame(index)
    }

    /// Tests the paths of a fast link: a doubtful one with a chunk, and the idle streams of the others in turn.
    pub fn test_streams(&mut self, now: Time, context: &mut Context, peers: &mut [Peer]) {
        let find_idle_stream = |peer: &Peer| {
            let streams = peer.get_streams().iter_streams().filter(|_| peer.is_live() && !peer.is_rate_low());
            streams
                .filter(|(_, stream)| stream.get_unconfirmed_bytes() == 0)
                .map(|(id, stream)| (stream.get_write_time(), id))
                .min()
        };
        for peer in
            peers.iter_mut().filter(|peer| peer.needs_test_chunk() && peer.get_streams().get_unconfirmed_bytes() == 0)
        {
            if let Some((_, id)) = find_idle_stream(peer) {
                peer.get_streams_mut().send_frame(now, context, id, create_padding(MIN_CHUNK_LENGTH), None);
            }
        }
        if now >= self.keepalive_time {
            self.keepalive_time = now + KEEPALIVE_INTERVAL;
            let streams = peers.iter_mut().filter_map(|peer| Some((find_idle_stream(peer)?, peer)));
            if let Some(((_, id), peer)) =
                streams.filter(|((time, _), _)| now - *time >= KEEPALIVE_INTERVAL).min_by_key(|(stream, _)| *stream)
            {
                peer.get_streams_mut().send_frame(now, context, id, create_padding(0), None);
            }
        }
    }
}

/// Returns the least loaded stream that can send now, at the least loaded of the cheapest peers, with that peer's index.
fn select_stream(
    context: &Context,
    estimate: &LinkEstimate,
    peers: &[Peer],
    route: Option<Route>,
) -> Result<(usize, ConnectionId), Blockage> {
    let source_count = context.job.sites[context.site].relays.len();
    let failure_count = route.map_or(0, |route| route.failure_count as usize);
    let retry_index = (failure_count > 0).then(|| select_retry_peer(failure_count, source_count, peers.len()));
    let compute_path_cost = |(index, peer): (usize, &Peer)| {
        let Some(route) = route else {
            return peer
                .compute_path_cost(estimate)
                .map(|cost| PathCost { is_faulty: peer.is_rate_low() && cost.is_faulty, ..cost });
        };
        // The cheapest peer may be the one that damages payloads, which only the receiving rank notices.
        let is_due = failure_count > PROBING_FAILURE_COUNT as usize && retry_index == Some(index);
        let cost = peer.compute_route_cost(estimate, &route)?;
        Some(if is_due && peer.is_live() && !peer.is_unverified() { PathCost::default() } else { cost })
    };
    // A peer without a stream comes last: a frame that waits for it blocks the queue, and none may ever connect.
    let compute_cost = |entry: (usize, &Peer)| {
        compute_path_cost(entry).map(|cost| (cost.is_silent, entry.1.get_streams().is_empty(), cost))
    };
    let least_cost = peers.iter().enumerate().filter_map(compute_cost).min().ok_or(Blockage::NoRoute)?;
    let unconfirmed_bytes: u64 = peers.iter().map(|peer| peer.get_streams().get_unconfirmed_bytes()).sum();
    if unconfirmed_bytes >= estimate.get_window().min(compute_window(context, estimate)) {
        return Err(Blockage::NoStream);
    }
    let candidates =
        peers.iter().enumerate().filter(|entry| entry.1.is_live() && compute_cost(*entry) == Some(least_cost));
    let max_weight = candidates.clone().map(|(_, peer)| peer.get_session().get_weight()).fold(0.0, f64::max);
    // Whenever the other windows are full, a slow gateway would otherwise get frames that take it a second to carry.
    let has_window = |(_, peer): &(usize, &Peer)| {
        let fraction = (WINDOW_WEIGHT_GAIN * peer.get_session().get_weight() / max_weight).min(1.0);
        let window = peer.get_session().get_heartbeat().map_or(0, |heartbeat| heartbeat.window);
        (peer.get_streams().get_unconfirmed_bytes() as f64) < fraction * window as f64
    };
    let mut selection: Option<(_, _, _, _)> = None;
    for (index, peer) in candidates.filter(has_window) {
        let delivery_bytes = peer.get_session().get_heartbeat().map_or(0, |heartbeat| heartbeat.delivery_bytes);
        let bytes =
            delivery_bytes.saturating_add(peer.get_streams().get_unconfirmed_bytes() + estimate.get_chunk_length());
        let load = (retry_index != Some(index), (bytes as f64 / peer.get_session().get_weight()) as u64);
        if selection.is_some_and(|(least_load, ..)| least_load < load) {
            continue;
        }
        for (id, stream_load) in peer.get_streams().iter_usable_streams(estimate.get_chunk_length()) {
            // The lookup comes last, because a fast link has hundreds of streams.
            let candidate = (load, stream_load, index, id);
            if selection.is_none_or(|least| candidate < least)
                && context.table.get_connection(id).is_some_and(|connection| connection.is_idle)
            {
                selection = Some(candidate);
            }
        }
    }
    selection.map(|(_, _, index, id)| (index, id)).ok_or(Blockage::NoStream)
}

pub(super) fn create_padding(length: u64) -> Frame {
    encode_padding(&PeerMessage::Padding, length)
}

/// Returns the index of the peer for a resend. The sender takes the next of its `source_count` relays with each timeout,
/// so each of those takes the next peer in each round.
fn select_retry_peer(failure_count: usize, source_count: usize, peer_count: usize) -> usize {
    (failure_count % source_count + failure_count / source_count) % peer_count
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn resends_try_every_path_before_they_repeat_one() {
        for (source_count, peer_count) in
            (1..=6).flat_map(|source_count| (1..=6).map(move |count| (source_count, count)))
        {
            let find_path = |count| (count % source_count, select_retry_peer(count, source_count, peer_count));
            let paths: BTreeSet<_> = (2..2 + source_count * peer_count).map(find_path).collect();
            assert_eq!(paths.len(), source_count * peer_count, "{source_count} sources and {peer_count} peers");
        }
    }
}
