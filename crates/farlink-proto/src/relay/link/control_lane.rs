//! Control frames toward another site: batching, redundant copies, and a rate limit that protects the heartbeats.

use std::time::Duration;

use super::control_load::WindowModel;
use super::control_spill::{ControlSpill, has_idle_streams};
use super::estimate::LinkEstimate;
use super::fair_queue::FairQueue;
use super::pacer::Pacer;
use super::peer::Peer;
use crate::connection::{ConnectionTable, estimate_frame_memory};
use crate::relay::context::{Context, Role};
use crate::relay::timers::Timer;
use crate::wire::routed::Route;
use crate::{Frame, Time};

/// Heartbeats and reports for a connection that has this many bytes unwritten are dropped.
const CONNECTION_QUEUE_LIMIT: u64 = 4 << 20;
/// The memory that routed frames on a connection may use when those of all connections exceed their budget.
const MIN_CONNECTION_MEMORY_LIMIT: u64 = 128 << 10;
/// A peer gets no copies while one of its connections has this many bytes unwritten.
const MAX_REDUNDANT_QUEUE_LENGTH: u64 = 16 << 10;
/// TCP counts its window in packets, so a packet for each small frame would exhaust it.
const BATCH_INTERVAL: Duration = Duration::from_micros(750);
/// A shorter link has as many batches in flight, so that batching adds the same share to its latency.
const BATCHES_PER_ROUND_TRIP: u32 = 60;
/// An idle lane saves up this many batches, so that a reply does not wait behind the acknowledgment that precedes it.
const SAVED_BATCH_COUNT: u32 = 3;
/// While the bulk streams are idle, a batch of this length does not wait. It fills a packet.
const FULL_BATCH_LENGTH: u64 = 1400;
/// Routed frames may use as much of the link as this relay's bulk frames, in bursts of this duration.
const BURST_DURATION: Duration = Duration::from_millis(20);
/// Frames that would wait longer than this for that limit are dropped. Their senders would have resent them by then.
const MAX_WAIT: Duration = Duration::from_millis(800);
const MIN_QUEUE_LIMIT: u64 = 1 << 10;
/// A saturated lane has the link measured at this interval. The padding takes half of the link for a few seconds.
const SATURATION_INTERVAL: Duration = Duration::from_secs(30);
/// On a slow link a batch has the frames of this duration.
const SLOW_BATCH_DURATION: Duration = Duration::from_millis(300);
/// There, and under `max_rate`, a batch costs this much more for each peer: the headers of TLS and TCP, and TCP's acknowledgment.
const BATCH_OVERHEAD: u64 = 200;

/// Longer routed frames take only a peer's last control connection. A burst of them exceeds TCP's congestion window, and
/// would otherwise delay the heartbeats and short messages on both connections by round trips.
const MAX_SHORT_FRAME_LENGTH: usize = 1 << 10;

/// A resend may take any connection, because the last one may have stalled.
fn is_long_first_attempt(frame: &Frame) -> bool {
    frame.is_routed
        && frame.get_length() > MAX_SHORT_FRAME_LENGTH
        && frame.decode_message::<Route>().is_ok_and(|route| route.failure_count == 0 && route.transmission.is_some())
}

struct QueuedFrame {
    /// Index into the link's peers.
    peer_index: usize,
    frame: Frame,
    is_redundant: bool,
    /// Whether it may take a bulk stream. A resend does not, because those may have stalled, and nothing waits for an
    /// acknowledgment.
    may_spill: bool,
}

#[derive(Default)]
pub(super) struct ControlLane {
    /// The routed frames that wait for the next batch. Those that expect no acknowledgment, mostly acknowledgments
    /// themselves, have the first queue: behind resends they would cause more of them.
    queues: [FairQueue<QueuedFrame>; 2],
    queued_bytes: [u64; 2],
    queued_memory: [u64; 2],
    /// Since when only frames of the first queue have left, while the second had one.
    starvation_start: Option<Time>,
    /// Since when frames have waited without a break, and when one last had no room.
    backlog_start: Option<Time>,
    overflow_time: Option<Time>,
    flush_time: Time,
    pacer: Pacer,
    spill: ControlSpill,
    window_model: WindowModel,
    /// The number of the last frame that had copies.
    hop_sequence: u64,
}

impl ControlLane {
    /// Adds a frame to the next batch, unless its queue exceeds `MAX_WAIT` or its memory budget, and no other run has more of it.
    /// Returns whether it did.
    pub fn queue_frame(
        &mut self,
        now: Time,
        (context, estimate): (&mut Context, &LinkEstimate),
        peer_index: usize,
        frame: Frame,
        route: Route,
    ) -> bool {
        let priority = usize::from(route.transmission.is_some());
        let limit = ((estimate.get_control_rate() * MAX_WAIT.as_secs_f64()) as u64).max(MIN_QUEUE_LIMIT);
        while self.queued_bytes[priority] > limit || self.queued_memory[priority] >= context.budget.control_lane / 2 {
            self.record_overflow(now, context);
            let Some(evicted) = self.queues[priority].evict_entry(route.run_key) else { return false };
            self.release_frame(priority, &evicted.frame);
        }
        let memory = estimate_frame_memory(&frame);
        self.queued_bytes[priority] += frame.get_length() as u64;
        self.queued_memory[priority] += memory;
        let may_spill = route.failure_count == 0 && route.transmission.is_some();
        let entry = QueuedFrame { peer_index, frame, is_redundant: route.is_redundant, may_spill };
        self.queues[priority].push_entry(route.run_key, entry, memory);
        self.backlog_start.get_or_insert(now);
        true
    }

    fn release_frame(&mut self, priority: usize, frame: &Frame) {
        self.queued_bytes[priority] -= frame.get_length() as u64;
        self.queued_memory[priority] -= estimate_frame_memory(frame);
    }

    fn record_overflow(&mut self, now: Time, context: &mut Context) {
        context.statistics.dropped_frames += 1;
        self.overflow_time = Some(now);
    }

    pub fn get_overflow_time(&self) -> Option<Time> {
        self.overflow_time
    }

    pub fn get_queued_memory(&self) -> u64 {
        self.queued_memory.iter().sum()
    }

    /// Returns whether frames have waited for `MAX_WAIT` without a break, and again after each `SATURATION_INTERVAL`.
    /// The ranks' windows then keep the queues from overflowing, even if the rate is far too low.
    pub fn take_saturation(&mut self, now: Time) -> bool {
        let is_saturated = self.backlog_start.is_some_and(|time| now - time > MAX_WAIT);
        if is_saturated {
            self.backlog_start = Some(now + SATURATION_INTERVAL);
        }
        is_saturated
    }

    /// Drops the frames that a far higher rate has admitted.
    pub fn start_slow_state(&mut self) {
        *self = Self { hop_sequence: self.hop_sequence, overflow_time: self.overflow_time, ..Self::default() };
    }

    /// Returns whether a frame of `length` bytes would wait for the slow start of its connection.
    pub fn exceeds_window(&mut self, now: Time, estimate: &LinkEstimate, length: u64) -> bool {
        let length = length + self.queued_bytes.iter().sum::<u64>();
        !self.window_model.has_room(now, estimate.get_measurement().round_trip_time, length)
    }

    /// Returns how long the rate limit delays a frame that is queued now.
    pub fn compute_wait(&self, estimate: &LinkEstimate) -> Duration {
        Duration::from_secs_f64(self.queued_bytes.iter().sum::<u64>() as f64 / estimate.get_control_rate())
    }

    /// Returns the index of the queue whose frame leaves next. The other site's resends can keep the first one full, so
    /// the second gets a frame after each `MAX_WAIT`.
    fn select_queue(&mut self, now: Time) -> Option<usize> {
        let order = if self.starvation_start.is_some_and(|time| now - time > MAX_WAIT) { [1, 0] } else { [0, 1] };
        let priority = order.into_iter().find(|priority| !self.queues[*priority].is_empty())?;
        let is_starving = priority == 0 && !self.queues[1].is_empty();
        self.starvation_start = is_starving.then(|| self.starvation_start.unwrap_or(now));
        Some(priority)
    }

    /// Sends the queued frames: at once on an idle lane, and otherwise with the next batch. Returns the bytes that they
    /// take of the link. If that `is_lossy`, no frame takes a stream: it needs its copies, and one control connection uses QUIC.
    pub fn flush_frames(
        &mut self,
        now: Time,
        context: &mut Context,
        estimate: &LinkEstimate,
        peers: &mut [Peer],
        is_lossy: bool,
    ) -> u64 {
        if self.queued_bytes == [0; 2] {
            return 0;
        }
        let (rate, mut sent_bytes) = (estimate.get_control_rate(), 0);
        let is_due = now >= self.flush_time;
        let is_full = || {
            self.queued_bytes.iter().sum::<u64>() >= FULL_BATCH_LENGTH
                && !is_lossy
                && peers.iter().all(|peer| has_idle_streams(estimate, peer))
        };
        if (is_due || is_full()) && self.pacer.compute_send_time(rate) <= now {
            let interval = BATCH_INTERVAL.min(estimate.get_measurement().round_trip_time / BATCHES_PER_ROUND_TRIP);
            let burst_duration = if estimate.is_slow() { SLOW_BATCH_DURATION } else { BURST_DURATION };
            let mut peer_indexes = Vec::new();
            while self.pacer.compute_send_time(rate) <= now + burst_duration - BURST_DURATION
                && let Some(priority) = self.select_queue(now)
            {
                // A copy is worth its bytes only while no other frame has to wait for them.
                let has_room = !estimate.is_slow() && self.compute_wait(estimate) < BURST_DURATION / 2;
                let QueuedFrame { peer_index, frame, is_redundant, may_spill } =
                    self.queues[priority].pop_entry().expect("the queue has a frame");
                let is_short = |id| context.table.get_queued_bytes(id) < MAX_REDUNDANT_QUEUE_LENGTH;
                let has_room = has_room && peers[peer_index].get_connections().iter_control_ids().all(is_short);
                let (length, peer) = (frame.get_length() as u64, &mut peers[peer_index]);
                let stream = (may_spill && !is_lossy)
                    .then(|| self.spill.select_stream(now, estimate, (peer_index, peer), length))
                    .flatten();
                let is_redundant = is_redundant && has_room && stream.is_none();
                self.release_frame(priority, &frame);
                let charge = length << u8::from(is_redundant);
                self.pacer.add_bytes(now, charge, rate, BURST_DURATION);
                sent_bytes += charge;
                if let Some(stream) = stream {
                    // Like padding, it needs no notice of its loss, and a drain does not wait for it.
                    peer.get_streams_mut().send_frame(now, context, stream, frame, None);
                } else if self.send_frame(context, peer, frame, is_redundant) {
                    self.window_model.add_frame(now, estimate.get_measurement().round_trip_time, length);
                } else {
                    self.record_overflow(now, context);
                }
                peer_indexes.extend((!peer_indexes.contains(&peer_index)).then_some(peer_index));
            }
            let counts_overhead = estimate.is_slow() || estimate.get_rate_cap().is_some();
            let overhead = if counts_overhead { BATCH_OVERHEAD * peer_indexes.len() as u64 } else { 0 };
            self.pacer.add_bytes(now, overhead, rate, BURST_DURATION);
            sent_bytes += overhead;
            if is_due {
                // A batch has a packet for each of its peers.
                let packet_count = (peer_indexes.len() as u32).max(1);
                self.flush_time = self.flush_time.max(now - SAVED_BATCH_COUNT * interval) + packet_count * interval;
            }
            self.spill.end_batch();
        }
        if self.queued_bytes == [0; 2] {
            self.backlog_start = None;
        } else {
            context.timers.schedule_timer(Timer::Pacer, self.flush_time.max(self.pacer.compute_send_time(rate)));
        }
        sent_bytes
    }

    /// Writes a short frame to each control connection of `peer`, or with `is_redundant` false to the least busy one.
    /// Returns false if they are all full.
    pub fn send_frame(&mut self, context: &mut Context, peer: &Peer, mut frame: Frame, is_redundant: bool) -> bool {
        let charged_memory = context.table.get_total_charged_memory();
        let (table, memory_limit) =
            (&mut context.table, context.budget.compute_control_limit(charged_memory).max(MIN_CONNECTION_MEMORY_LIMIT));
        let try_send_frame = |table: &mut ConnectionTable<Role>, id, frame: Frame| match frame.is_routed {
            true => table.try_send_charged_frame(id, frame, memory_limit),
            false => table.try_send_frame(id, frame, CONNECTION_QUEUE_LIMIT),
        };
        let ids = peer.get_connections().iter_control_ids();
        let is_queued = if is_long_first_attempt(&frame) {
            ids.last().map(|id| try_send_frame(table, id, frame))
        } else if is_redundant {
            self.hop_sequence += 1;
            frame.hop_sequence = self.hop_sequence;
            ids.map(|id| try_send_frame(table, id, frame.clone())).max()
        } else {
            ids.min_by_key(|id| table.get_queued_bytes(*id)).map(|id| try_send_frame(table, id, frame))
        };
        is_queued != Some(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Lane;
    use crate::relay::link::sender::create_padding;

    fn create_route(transmission: Option<u64>) -> Route {
        Route {
            run_id: 1,
            run_key: Default::default(),
            source: 0,
            destination: 4,
            transmission,
            lane: Lane::Control,
            is_redundant: false,
            is_urgent: false,
            failure_count: 0,
            saved_length: 0,
        }
    }

    /// Nothing is flushed while the link is down, and its rate is unlimited until it is measured.
    #[test]
    fn queue_that_is_not_flushed_stays_within_its_budget_and_its_wait() {
        for is_slow in [false, true] {
            let (mut context, mut lane) = (Context::create_example(), ControlLane::default());
            let (mut estimate, now) = (LinkEstimate::new(&context, 1), Time(1_000_000_000));
            if is_slow {
                estimate.start_slow_state(false);
            }
            for number in 0..100_000 {
                let route = create_route((number % 2 == 0).then_some(number));
                lane.queue_frame(now, (&mut context, &estimate), 0, create_padding(100), route);
            }
            let entry_count: usize = lane.queues.iter().map(FairQueue::sum_capacities).sum();
            let memory = lane.queued_bytes.iter().sum::<u64>() + (entry_count * size_of::<QueuedFrame>()) as u64;
            assert!(memory <= context.job.get_base_relay_memory() / 32, "the queues use {memory} bytes");
            assert!(lane.compute_wait(&estimate) < 3 * MAX_WAIT);
        }
    }

    #[test]
    fn flood_of_frames_on_a_slow_link_leaves_room_for_acknowledgments() {
        let (mut context, mut lane) = (Context::create_example(), ControlLane::default());
        let (mut estimate, now) = (LinkEstimate::new(&context, 1), Time(1_000_000_000));
        estimate.start_slow_state(false);
        let mut queue_frame = |transmission| {
            let is_queued =
                lane.queue_frame(now, (&mut context, &estimate), 0, create_padding(1000), create_route(transmission));
            lane.flush_frames(now, &mut context, &estimate, &mut [Peer::new(2)], false);
            is_queued
        };
        assert_eq!((0..100).filter(|number| queue_frame(Some(*number))).count(), 2);
        assert!(queue_frame(None));
    }
}
