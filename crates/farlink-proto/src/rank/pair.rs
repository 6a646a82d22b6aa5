//! Everything that a rank knows about one peer, and the frames that it builds from that.

use std::collections::VecDeque;
use std::time::Duration;

use super::arrival::{Arrival, ArrivedSegment};
use super::compression::FramePolicy;
use super::in_flight::{InFlightFrames, Transmission};
use super::inbound::{Inbound, get_guaranteed_credit};
use super::outbound::{Batch, Outbound, PlannedFrame, SEGMENT_OVERHEAD};
use super::resources::PairResources;
use super::stall_watchdog::StallWatchdog;
use crate::defect::Defect;
use crate::wire::routed::{Notice, PROBING_FAILURE_COUNT, Receipt, RefusedData, Route, Transfer};
use crate::{Frame, Lane, Time, WireError};

/// The target size of a control frame.
const CONTROL_FRAME_LENGTH: u64 = 16 << 10;
/// On a slow link, a longer frame would outlast its resend timeout.
const SLOW_CONTROL_FRAME_LENGTH: u64 = 1 << 10;
/// A control frame with more envelopes is part of a flood, and is not copied to further relays and connections.
const MAX_REDUNDANT_SEGMENT_COUNT: usize = 16;
const MAX_NOTICE_COUNT: usize = 4096;
const MAX_UNROUTED_RECEIPT_COUNT: usize = 256;
const RECENT_TRANSMISSION_COUNT: usize = 8;

/// The path and time of a transmission.
pub(super) struct TransmitContext {
    pub now: Time,
    pub route: Route,
    /// The index of the relay of this site that carries it. A redundant frame also takes a second one.
    pub relay_index: usize,
    pub expected_delay: Duration,
    /// Added to its resend timeout. See [`crate::load`].
    pub load_allowance: Duration,
    /// Whether a relay or a connection has failed recently.
    pub is_disrupted: bool,
    /// Whether the link is so slow that its queue drops many packets.
    pub is_link_slow: bool,
}

pub(super) struct Pair {
    pub outbound: Outbound,
    pub inbound: Inbound,
    pub in_flight: InFlightFrames,
    /// Receipts that wait for the control lane. They are not resent: the peer's resend gets a new one.
    receipts: Vec<Receipt>,
    /// The highest `Route::failure_count` of the frames that `receipts` acknowledge. Earlier receipts may have been lost.
    receipt_failure_count: u32,
    recent_transmissions: VecDeque<u64>,
    /// For each lane, while something waits for it.
    watchdogs: [Option<StallWatchdog>; 2],
}

impl Pair {
    pub fn new(resources: &PairResources) -> Self {
        Self {
            outbound: Outbound::new(get_guaranteed_credit(resources.receive_budget)),
            inbound: Inbound::new(),
            in_flight: InFlightFrames::default(),
            receipts: Vec::new(),
            recent_transmissions: VecDeque::new(),
            receipt_failure_count: 0,
            watchdogs: [None, None],
        }
    }

    /// Returns the bytes that the pair could transmit on the bulk lane now.
    pub fn get_bulk_demand(&self) -> u64 {
        self.outbound.get_backlog().min(self.in_flight.get_allowance(Lane::Bulk))
    }

    fn has_reliable_output(&self) -> bool {
        self.outbound.has_queued_envelopes()
            || !self.inbound.notices.is_empty()
            || !self.outbound.history.releases.is_empty()
    }

    pub fn has_control_output(&self) -> bool {
        !self.receipts.is_empty() || (self.has_reliable_output() && self.in_flight.get_allowance(Lane::Control) > 0)
    }

    /// Returns whether anything waits for transmission or for a receipt. A deferred message does not count.
    pub fn is_active(&self) -> bool {
        self.has_reliable_output() || self.outbound.get_backlog() > 0 || !self.in_flight.is_empty()
    }

    /// Returns the `Route::failure_count` of the next frame on `lane`.
    pub fn get_failure_count(&self, lane: Lane) -> u32 {
        match lane {
            Lane::Bulk => self.in_flight.get_failure_count(lane),
            Lane::Control if self.has_reliable_output() => {
                self.in_flight.get_failure_count(lane).max(self.receipt_failure_count)
            }
            Lane::Control => self.receipt_failure_count,
        }
    }

    /// Returns the longest time without a new acknowledgment on a lane for which something waits. It counts up to
    /// `heard_time`, at which the peer and its link were last heard.
    ///
    /// `site_progress_time` is when any peer of that site last acknowledged payload. A backlog that waits for its turn
    /// behind those pairs makes progress with them.
    pub fn measure_stall(&mut self, now: Time, heard_time: Time, site_progress_time: Time) -> Duration {
        let has_output = [self.has_reliable_output(), self.outbound.get_backlog() > 0];
        let durations = [Lane::Control, Lane::Bulk].map(|lane| {
            let (slot, is_sent) = (&mut self.watchdogs[lane as usize], self.in_flight.has_unacknowledged_frames(lane));
            slot.take_if(|_| !is_sent && !has_output[lane as usize]);
            if !is_sent && !has_output[lane as usize] {
                return Duration::ZERO;
            }
            let watchdog = slot.get_or_insert_with(|| StallWatchdog::new(now));
            watchdog.record_heard_time(heard_time);
            if lane == Lane::Bulk && !is_sent {
                watchdog.record_progress(site_progress_time);
            }
            watchdog.get_stall_duration()
        });
        durations[0].max(durations[1])
    }

    /// Returns whether the transmission is a redundant copy of one that has just been handled.
    pub fn is_recent_transmission(&self, transmission: u64) -> bool {
        self.recent_transmissions.contains(&transmission)
    }

    /// Handles the receipts, notices and envelopes of a frame. Returns whether it acknowledges new bulk payload.
    pub fn handle_metadata(
        &mut self,
        now: Time,
        resources: &mut PairResources,
        peer: u32,
        transfer: &Transfer,
    ) -> bool {
        let mut has_progress = false;
        transfer.receipts.iter().for_each(|receipt| has_progress |= self.handle_receipt(now, resources, peer, receipt));
        transfer.notices.iter().for_each(|notice| self.handle_notice(resources, peer, *notice));
        transfer.segments.iter().for_each(|segment| self.inbound.add_envelope(peer, segment));
        has_progress
    }

    /// Accepts the verified chunks of a frame. If one is damaged, the frame gets no receipt.
    pub fn accept_chunks(&mut self, resources: &mut PairResources, arrival: Arrival) -> Result<(), WireError> {
        let Arrival { route, segments, result, codec, .. } = arrival;
        resources.decoders.extend(codec.map(|(decoder, _)| decoder));
        let (mut refused, mut complete, mut retained_step_counts) = (Vec::new(), Vec::new(), Vec::new());
        for (index, ArrivedSegment { segment, sink, mut values, earlier_steps, .. }) in segments.into_iter().enumerate()
        {
            if self.inbound.is_late_duplicate(&segment) {
                resources.statistics.duplicate_bytes += segment.chunk.as_ref().map_or(0, |chunk| chunk.length.into());
                values.clear();
            }
            let (sequence, offset) = (segment.sequence, segment.chunk.as_ref().map_or(0, |chunk| chunk.offset));
            if self.inbound.is_rejected(sequence) {
                refused.push(RefusedData::Rejected(sequence));
            } else if !self.inbound.accept_data(resources, sequence, (offset, &values), sink.is_some()) {
                refused.push(RefusedData::Deferred(sequence));
            } else if let Some(chunk) = &segment.chunk
                && let step_count @ 1.. = self.inbound.history.retain_chunk(
                    &mut resources.received_history,
                    (sequence, chunk),
                    values,
                    earlier_steps,
                )
            {
                retained_step_counts.resize(index, 0);
                retained_step_counts.push(step_count);
            }
            let is_resend = route.failure_count > 0 && segment.chunk.is_some();
            complete.extend((is_resend && self.inbound.has_all_data(sequence)).then_some(sequence));
        }
        result.expect("the chunks are verified")?;
        if let Some(transmission) = route.transmission {
            self.add_receipt(Receipt { transmission, refused, complete, retained_step_counts }, route.failure_count);
        }
        Ok(())
    }

    /// Handles a relay's notice of a drop, and returns the new resend deadline.
    pub fn handle_drop(&mut self, now: Time, transmission: u64, is_overflow: bool) -> Option<Time> {
        if is_overflow {
            self.outbound.receiver_load.record_overflow(now);
        }
        self.in_flight.handle_drop(now, transmission, is_overflow)
    }

    fn add_receipt(&mut self, receipt: Receipt, failure_count: u32) {
        self.receipt_failure_count = self.receipt_failure_count.max(failure_count);
        self.recent_transmissions.truncate(RECENT_TRANSMISSION_COUNT - 1);
        self.recent_transmissions.push_front(receipt.transmission);
        self.receipts.push(receipt);
    }

    /// Returns whether the receipt newly acknowledges payload of the bulk lane.
    fn handle_receipt(&mut self, now: Time, resources: &mut PairResources, peer: u32, receipt: &Receipt) -> bool {
        for refused in &receipt.refused {
            if let RefusedData::Rejected(sequence) = *refused {
                self.handle_notice(resources, peer, Notice::Rejected(sequence));
            }
        }
        let sent = self.in_flight.acknowledge_transmission(now, receipt.transmission);
        let (lane, mut is_new) =
            sent.as_ref().map_or((Lane::Bulk, false), |sent| (sent.lane, !sent.notices.is_empty()));
        for (index, segment_range) in sent.into_iter().flat_map(|sent| sent.segment_ranges).enumerate() {
            let is_deferred = receipt.refused.contains(&RefusedData::Deferred(segment_range.0));
            if let Some(&step_count @ 1..) = receipt.retained_step_counts.get(index).filter(|_| !is_deferred) {
                self.outbound.confirm_block(&segment_range, step_count);
            }
            is_new |= self.outbound.acknowledge_segment(resources, segment_range, is_deferred);
        }
        for sequence in &receipt.complete {
            is_new |= self.outbound.acknowledge_segment(resources, (*sequence, 0..u64::MAX), false);
        }
        self.watchdogs[lane as usize].take_if(|_| is_new);
        is_new && lane == Lane::Bulk
    }

    fn handle_notice(&mut self, resources: &mut PairResources, peer: u32, notice: Notice) {
        match notice {
            Notice::Matched(sequence) => self.outbound.handle_match(resources, sequence),
            Notice::Rejected(sequence) => self.outbound.handle_rejection(resources, peer, sequence),
            Notice::Delivered(sequence) => self.outbound.remove_message(resources, sequence, Ok(())),
            Notice::Demand { selector, received_end } => self.outbound.handle_demand(resources, selector, received_end),
            Notice::Credit(credit) => self.outbound.raise_credit(resources, credit),
            Notice::Released(position) => self.inbound.history.release_block(position),
        }
    }

    /// Queues the content of expired transmissions again, and returns the next deadline.
    pub fn expire_transmissions(&mut self, now: Time, resources: &mut PairResources) -> Option<Time> {
        let deadline = self.in_flight.expire_transmissions(now, |transmission| {
            resources.statistics.timed_out_frames += 1;
            transmission
                .segment_ranges
                .iter()
                .for_each(|segment_range| self.outbound.requeue_segment(resources, segment_range));
            self.inbound.notices.extend(&transmission.notices);
        });
        self.in_flight.clear_history([self.has_reliable_output(), self.outbound.get_backlog() > 0]);
        deadline
    }

    /// Builds a frame of receipts, notices and envelopes. Returns it with its route and its resend deadline.
    pub fn build_control_frame(
        &mut self,
        resources: &mut PairResources,
        mut context: TransmitContext,
    ) -> (Frame, Route, Option<Time>) {
        let mut transfer = Transfer { receipts: std::mem::take(&mut self.receipts), ..Transfer::default() };
        let mut batch = Batch::default();
        self.receipt_failure_count = 0;
        if self.in_flight.get_allowance(Lane::Control) > 0 {
            let notices = &mut self.inbound.notices;
            notices.extend(self.outbound.history.releases.drain(..).map(Notice::Released));
            transfer.notices = notices.split_off(notices.len().saturating_sub(MAX_NOTICE_COUNT));
            let max_length = if context.is_link_slow { SLOW_CONTROL_FRAME_LENGTH } else { CONTROL_FRAME_LENGTH };
            batch =
                self.outbound.take_envelopes(resources, max_length.min(self.in_flight.get_allowance(Lane::Control)));
        }
        // Nothing waits for a receipt, so its copies pay only while losses are plausible.
        let is_urgent = !(batch.segment_ranges.is_empty() && transfer.notices.is_empty())
            || context.is_disrupted
            || context.is_link_slow
            || context.route.failure_count > 0;
        // After repeated timeouts only one frame is in flight, so copies of it are cheap.
        context.route.is_redundant = context.route.failure_count >= PROBING_FAILURE_COUNT
            || (is_urgent && batch.segment_ranges.len() <= MAX_REDUNDANT_SEGMENT_COUNT);
        let (frame, deadline) = self.plan_frame(resources, context, transfer, batch);
        let route = frame.route;
        (frame.into_frame(resources), route, deadline)
    }

    /// Plans a frame with at most `capacity` bytes of the backlog.
    pub fn plan_bulk_frame(
        &mut self,
        resources: &mut PairResources,
        context: TransmitContext,
        capacity: u64,
        policy: FramePolicy,
    ) -> (PlannedFrame, Option<Time>) {
        let batch = self.outbound.take_chunks(resources, capacity, policy);
        self.plan_frame(resources, context, Transfer::default(), batch)
    }

    fn plan_frame(
        &mut self,
        resources: &mut PairResources,
        TransmitContext { now, mut route, relay_index, expected_delay, load_allowance, is_disrupted, .. }: TransmitContext,
        transfer: Transfer,
        mut batch: Batch,
    ) -> (PlannedFrame, Option<Time>) {
        let segment_ranges = std::mem::take(&mut batch.segment_ranges);
        if Defect::FreeEarly.is_active() {
            segment_ranges.iter().for_each(|segment_range| {
                _ = self.outbound.acknowledge_segment(resources, segment_range.clone(), false)
            });
        }
        let item_count = segment_ranges.len() + transfer.notices.len();
        let (early_deadline, deadline) =
            self.in_flight.compute_deadlines(now + load_allowance, route.lane, expected_delay, is_disrupted);
        let deadline = (item_count > 0).then_some(deadline);
        route.transmission = deadline.map(|deadline| {
            self.in_flight.add_transmission(Transmission {
                lane: route.lane,
                relay_index: (!route.is_redundant).then_some(relay_index),
                length: batch.payload_length as u64 + item_count as u64 * SEGMENT_OVERHEAD,
                segment_ranges,
                notices: transfer.notices.clone(),
                send_time: now,
                deadline,
                early_deadline,
            })
        });
        (PlannedFrame::new(route, transfer, batch, resources.byte_order), deadline)
    }

    /// Keeps only the newest receipts while they have no route.
    pub fn limit_receipts(&mut self) {
        self.receipts.drain(..self.receipts.len().saturating_sub(MAX_UNROUTED_RECEIPT_COUNT));
    }
}
