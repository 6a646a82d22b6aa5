//! Everything that a rank knows about one peer, and the frames that it builds from that.

use std::collections::VecDeque;
use std::time::Duration;

use super::compression::FramePolicy;
use super::membership::site_progress::SiteProgress;
use super::membership::stall_watchdog::{LaneWatchdog, StallEnd, Waiting};
use super::receive::arrival::{Arrival, ArrivedSegment, Values};
use super::receive::inbound::{Inbound, get_guaranteed_credit};
use super::resources::PairResources;
use super::send::control_window::{Attempt, ControlCharge};
use super::send::in_flight::{InFlightFrames, Transmission};
use super::send::outbound::{Batch, Outbound, PlannedFrame, SEGMENT_OVERHEAD};
use crate::defect::Defect;
use crate::wire::routed::{Acknowledgment, Notice, PROBING_FAILURE_COUNT, RefusedData, Route, Transfer};
use crate::{Frame, Lane, Time, WireError};

/// The target size of a control frame.
const CONTROL_FRAME_LENGTH: u64 = 16 << 10;
/// On a slow link, a longer frame would outlast its resend timeout.
const SLOW_CONTROL_FRAME_LENGTH: u64 = 1 << 10;
/// More envelopes that wait together are a flood, whose frames are not copied to further relays and connections.
const MAX_REDUNDANT_SEGMENT_COUNT: usize = 16;
const MAX_NOTICE_COUNT: usize = 4096;
const SLOW_NOTICE_COUNT: usize = (SLOW_CONTROL_FRAME_LENGTH / SEGMENT_OVERHEAD) as usize;
const MAX_UNROUTED_ACKNOWLEDGMENT_COUNT: usize = 256;
const RECENT_TRANSMISSION_COUNT: usize = 8;

/// The path and time of a transmission.
pub(crate) struct TransmitContext {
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
    /// Whether the rank posts a long series of messages without a pause.
    pub is_flood: bool,
    /// The number of relays of this site that have a path to the peer.
    pub path_count: usize,
}

/// A pair's turn in the [`ControlWindow`](super::control_window::ControlWindow).
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    pub attempt: Attempt,
    /// The bytes of envelopes that its frame may have.
    pub allowance: u64,
}

pub(crate) struct Pair {
    /// The site of the peer.
    pub site: usize,
    pub outbound: Outbound,
    pub inbound: Inbound,
    pub in_flight: InFlightFrames,
    /// Acknowledgments that wait for the control lane. They are not resent: the peer's resend gets a new one.
    acknowledgments: Vec<Acknowledgment>,
    /// The highest `Route::failure_count` of the frames that `acknowledgments` acknowledge. Earlier acknowledgments may have been lost.
    acknowledgment_failure_count: u32,
    recent_transmissions: VecDeque<u64>,
    /// The turn for which the pair last began to wait in its window.
    awaited_attempt: Option<Attempt>,
    /// For each lane, while something waits for it.
    watchdogs: [Option<LaneWatchdog>; 2],
}

/// Returns the bytes of a frame that need an acknowledgment.
fn compute_length(transfer: &Transfer, batch: &Batch) -> u64 {
    batch.compute_length() + transfer.notices.len() as u64 * SEGMENT_OVERHEAD
}

impl Pair {
    pub fn new(resources: &PairResources, site: usize) -> Self {
        Self {
            site,
            outbound: Outbound::new(get_guaranteed_credit(resources.receive_budget)),
            inbound: Inbound::new(),
            in_flight: InFlightFrames::new(resources.failure_timeout),
            acknowledgments: Vec::new(),
            recent_transmissions: VecDeque::new(),
            acknowledgment_failure_count: 0,
            awaited_attempt: None,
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

    pub fn has_acknowledgments(&self) -> bool {
        !self.acknowledgments.is_empty()
    }

    /// Returns the kind of turn that the pair needs, if its own window has room for notices or envelopes that wait.
    fn find_control_attempt(&self) -> Option<Attempt> {
        let attempt =
            if self.in_flight.get_failure_count(Lane::Control) > 0 { Attempt::Resend } else { Attempt::First };
        (self.has_reliable_output() && self.in_flight.get_allowance(Lane::Control) > 0).then_some(attempt)
    }

    /// Returns whether the pair needs a turn for which it does not wait yet.
    pub fn needs_new_turn(&self) -> bool {
        self.find_control_attempt().is_some_and(|attempt| Some(attempt) != self.awaited_attempt)
    }

    /// Enters the pair into its window's rotation, if it needs a turn.
    pub fn await_turn(&mut self, resources: &mut PairResources, peer: u32) {
        if let Some(attempt) = self.find_control_attempt() {
            self.awaited_attempt = Some(attempt);
            let is_single = self.outbound.get_queued_envelope_count() <= 1;
            resources.control_windows[self.site].add_peer(peer, attempt, is_single);
        }
    }

    /// Ends the wait for `attempt`, and returns whether the pair still needs that turn.
    pub fn begin_turn(&mut self, attempt: Attempt) -> bool {
        self.awaited_attempt.take_if(|awaited| *awaited == attempt);
        self.find_control_attempt() == Some(attempt)
    }

    /// Returns whether the pair has a frame in flight or a backlog.
    pub fn is_transmitting(&self) -> bool {
        self.outbound.get_backlog() > 0 || !self.in_flight.is_empty()
    }

    /// Returns whether anything waits for transmission or for an acknowledgment. A deferred message does not count.
    pub fn is_active(&self) -> bool {
        self.has_reliable_output() || self.is_transmitting()
    }

    /// Returns the `Route::failure_count` of the next frame on `lane`.
    pub fn get_failure_count(&self, lane: Lane) -> u32 {
        match lane {
            Lane::Bulk => self.in_flight.get_failure_count(lane),
            Lane::Control if self.has_reliable_output() => {
                self.in_flight.get_failure_count(lane).max(self.acknowledgment_failure_count)
            }
            Lane::Control => self.acknowledgment_failure_count,
        }
    }

    /// Returns whether `lane` has had no acknowledgment for `stall_timeout`, although something waits for it. That counts up
    /// to `heard_time`, at which the peer and its link were last heard. `has_path` is whether a relay reaches the peer.
    pub fn detect_stall(
        &mut self,
        (now, heard_time): (Time, Time),
        (lane, has_path): (Lane, impl FnOnce() -> bool),
        progress: &SiteProgress,
        stall_timeout: Duration,
    ) -> bool {
        let has_output = if lane == Lane::Bulk { self.outbound.get_backlog() > 0 } else { self.has_reliable_output() };
        let is_sent = self.in_flight.has_unacknowledged_frames(lane);
        if !has_output && !is_sent {
            self.watchdogs[lane as usize] = None;
            return false;
        }
        let waiting = match (has_path(), is_sent) {
            (false, _) => Waiting::Path,
            (true, false) => Waiting::Turn,
            (true, true) => Waiting::Acknowledgment,
        };
        let watchdog = self.watchdogs[lane as usize].get_or_insert_with(|| LaneWatchdog::new(now, lane));
        watchdog.detect_stall(
            (now, heard_time),
            (waiting, self.in_flight.get_failure_count(lane)),
            progress,
            stall_timeout,
        )
    }

    /// See [`LaneWatchdog::record_link_stall_end`].
    pub fn record_link_stall_end(&mut self, end_time: StallEnd, progress: &SiteProgress) {
        self.watchdogs.iter_mut().flatten().for_each(|watchdog| watchdog.record_link_stall_end(end_time, progress));
    }

    /// See [`LaneWatchdog::poll_relay_request`]. It takes a timeout of payload.
    pub fn poll_relay_request(&mut self, stall_timeout: Duration) -> Option<u32> {
        let has_timed_out = self.in_flight.get_failure_count(Lane::Bulk) > 0;
        self.watchdogs[Lane::Bulk as usize].as_mut().filter(|_| has_timed_out)?.poll_relay_request(stall_timeout)
    }

    /// Returns whether the transmission is a redundant copy of one that has just been handled.
    pub fn is_recent_transmission(&self, transmission: u64) -> bool {
        self.recent_transmissions.contains(&transmission)
    }

    /// Handles the acknowledgments, notices and envelopes of a frame.
    pub fn handle_metadata(&mut self, now: Time, resources: &mut PairResources, peer: u32, transfer: &Transfer) {
        transfer
            .acknowledgments
            .iter()
            .for_each(|acknowledgment| self.handle_acknowledgment(now, resources, peer, acknowledgment));
        transfer.notices.iter().for_each(|notice| self.handle_notice(resources, peer, *notice));
        transfer.held_end.inspect(|end| self.outbound.acknowledge_messages(resources, *end));
        transfer.segments.iter().for_each(|segment| self.inbound.add_envelope(peer, segment));
    }

    /// Accepts the verified chunks of a frame. If one is damaged, the frame gets no acknowledgment.
    pub fn accept_chunks(&mut self, resources: &mut PairResources, arrival: Arrival) -> Result<(), WireError> {
        let Arrival { frame, route, mut segments, result, codec, .. } = arrival;
        resources.decoders.extend(codec.map(|(decoder, _)| decoder));
        let (mut refused, mut held, mut retained_step_counts) = (Vec::new(), Vec::new(), Vec::new());
        for (index, ArrivedSegment { segment, range, sink, own_values, earlier_steps, .. }) in
            segments.iter_mut().enumerate()
        {
            if self.inbound.is_late_duplicate(segment) {
                resources.statistics.duplicate_bytes += segment.chunk.as_ref().map_or(0, |chunk| chunk.length.into());
                (*range, *own_values) = (0..0, None);
            }
            let chunk = segment.chunk.as_ref();
            let (sequence, offset) = (segment.sequence, chunk.map_or(0, |chunk| chunk.offset));
            let reports_held_range = chunk.is_some_and(|chunk| u64::from(chunk.length) < segment.message_length)
                && (route.failure_count > 0 || self.inbound.find_held_range(sequence, offset).is_some());
            // Verification has given a retained chunk its own values.
            let retained = chunk
                .filter(|chunk| chunk.retained_step_count > 0)
                .and_then(|chunk| Some((chunk, own_values.clone()?)));
            let values = own_values.take().map_or(Values::InPayload(&frame.payload, range.clone()), Values::Owned);
            if self.inbound.is_rejected(sequence) {
                refused.push(RefusedData::Rejected(sequence));
            } else if !self.inbound.accept_data(resources, sequence, (offset, values), sink.is_some()) {
                refused.push(RefusedData::Deferred(sequence));
            } else if let Some((chunk, values)) = retained
                && let step_count @ 1.. = self.inbound.history.retain_chunk(
                    &mut resources.received_history,
                    (sequence, chunk),
                    values,
                    std::mem::take(earlier_steps),
                )
            {
                retained_step_counts.resize(index, 0);
                retained_step_counts.push(step_count);
            }
            if reports_held_range {
                held.extend(self.inbound.find_held_range(sequence, offset).map(|range| (sequence, range)));
            }
        }
        result.expect("the chunks are verified")?;
        if let Some(transmission) = route.transmission {
            self.add_acknowledgment(
                Acknowledgment { transmission, refused, held, retained_step_counts },
                route.failure_count,
            );
        }
        Ok(())
    }

    /// Handles a relay's notice that `transmission` waits in a long queue for the receiver.
    pub fn handle_long_queue(&mut self, now: Time, transmission: u64) {
        self.outbound.receiver_load.record_overflow(now);
        self.in_flight.handle_long_queue(now, transmission);
    }

    /// Handles a relay's notice of a drop, and returns the new resend deadline.
    pub fn handle_drop(&mut self, now: Time, transmission: u64, is_overflow: bool) -> Option<Time> {
        if is_overflow {
            self.outbound.receiver_load.record_overflow(now);
        }
        self.in_flight.handle_drop(now, transmission, is_overflow)
    }

    fn add_acknowledgment(&mut self, acknowledgment: Acknowledgment, failure_count: u32) {
        self.acknowledgment_failure_count = self.acknowledgment_failure_count.max(failure_count);
        self.recent_transmissions.truncate(RECENT_TRANSMISSION_COUNT - 1);
        self.recent_transmissions.push_front(acknowledgment.transmission);
        self.acknowledgments.push(acknowledgment);
    }

    fn handle_acknowledgment(
        &mut self,
        now: Time,
        resources: &mut PairResources,
        peer: u32,
        acknowledgment: &Acknowledgment,
    ) {
        for refused in &acknowledgment.refused {
            if let RefusedData::Rejected(sequence) = *refused {
                self.handle_notice(resources, peer, Notice::Rejected(sequence));
            }
        }
        let sent = self.in_flight.acknowledge_transmission(now, acknowledgment.transmission);
        if let Some(sent) = &sent {
            // The frame has passed, even if its messages were acknowledged or deferred meanwhile.
            self.watchdogs[sent.lane as usize] = None;
            resources.site_progress[self.site].record_acknowledgment(now, sent.lane);
            if sent.lane == Lane::Control {
                resources.control_windows[self.site].record_acknowledgment(sent.charge, now - sent.send_time);
            }
        }
        for (index, segment_range) in sent.into_iter().flat_map(|sent| sent.segment_ranges).enumerate() {
            let is_deferred = acknowledgment.refused.contains(&RefusedData::Deferred(segment_range.0));
            if let Some(&step_count @ 1..) = acknowledgment.retained_step_counts.get(index).filter(|_| !is_deferred) {
                self.outbound.confirm_block(&segment_range, step_count);
            }
            self.outbound.acknowledge_segment(resources, segment_range, is_deferred);
        }
        for segment_range in &acknowledgment.held {
            self.outbound.acknowledge_segment(resources, segment_range.clone(), false);
        }
    }

    fn handle_notice(&mut self, resources: &mut PairResources, peer: u32, notice: Notice) {
        match notice {
            Notice::Matched(sequence) => self.outbound.handle_match(resources, sequence),
            Notice::Rejected(sequence) => self.outbound.handle_rejection(resources, peer, sequence),
            Notice::Delivered(sequence) => self.outbound.remove_message(resources, sequence, Ok(())),
            Notice::Demand { selector, received_end } => self.outbound.handle_demand(resources, selector, received_end),
            Notice::Credit(credit) => self.outbound.raise_credit(resources, credit),
            Notice::Inquiry { selector, end } => {
                self.inbound.notices.push(self.outbound.handle_inquiry(resources, selector, end));
            }
            // It concerns the matching of all peers, which `Receiver` does.
            Notice::InquiryAnswer { .. } => {}
            Notice::Released(position) => self.inbound.history.release_block(position),
        }
    }

    /// Queues the content of expired transmissions again, and returns the next deadline.
    pub fn expire_transmissions(&mut self, now: Time, resources: &mut PairResources) -> Option<Time> {
        let deadline = self.in_flight.expire_transmissions(now, |transmission| {
            resources.statistics.timed_out_frames += 1;
            if let Some(charge) = transmission.charge.take() {
                resources.control_windows[self.site].record_timeout(charge);
            }
            transmission
                .segment_ranges
                .iter()
                .for_each(|segment_range| self.outbound.requeue_segment(resources, segment_range));
            self.inbound.notices.extend(&transmission.notices);
        });
        self.in_flight.clear_history([self.has_reliable_output(), self.outbound.get_backlog() > 0]);
        deadline
    }

    /// Builds a frame of acknowledgments, and in a `turn` of notices and envelopes. Returns it with the number of relays that
    /// carry it, and its resend deadline.
    pub fn build_control_frame(
        &mut self,
        resources: &mut PairResources,
        mut context: TransmitContext,
        turn: Option<Turn>,
    ) -> (Frame, usize, Option<Time>) {
        let mut transfer =
            Transfer { acknowledgments: std::mem::take(&mut self.acknowledgments), ..Transfer::default() };
        transfer.held_end = (!transfer.acknowledgments.is_empty()).then(|| self.inbound.find_held_end());
        let mut batch = Batch::default();
        let envelope_count = turn.map_or(0, |_| self.outbound.get_queued_envelope_count());
        self.acknowledgment_failure_count = 0;
        if let Some(Turn { allowance, .. }) = turn {
            let notices = &mut self.inbound.notices;
            notices.extend(self.outbound.history.releases.drain(..).map(Notice::Released));
            let max_count = if context.is_link_slow { SLOW_NOTICE_COUNT } else { MAX_NOTICE_COUNT };
            transfer.notices = notices.split_off(notices.len().saturating_sub(max_count));
            let max_length = if context.is_link_slow { SLOW_CONTROL_FRAME_LENGTH } else { CONTROL_FRAME_LENGTH };
            let capacity = max_length.min(allowance).min(self.in_flight.get_allowance(Lane::Control));
            batch = self.outbound.take_envelopes(resources, capacity);
        }
        // Nothing waits for an acknowledgment, so its copies pay only while losses are plausible.
        let is_urgent = !(batch.segment_ranges.is_empty() && transfer.notices.is_empty())
            || context.is_disrupted
            || context.is_link_slow
            || context.route.failure_count > 0
            || transfer.acknowledgments.iter().any(|acknowledgment| !acknowledgment.held.is_empty());
        // After repeated timeouts only one frame is in flight, so copies of it are cheap.
        let (is_searching, peer) = (context.route.failure_count >= PROBING_FAILURE_COUNT, context.route.destination);
        let is_flood = envelope_count > MAX_REDUNDANT_SEGMENT_COUNT
            || (context.is_flood && envelope_count > 0 && context.route.failure_count == 0);
        context.route.is_redundant = is_searching || (is_urgent && !is_flood);
        let copy_count = if is_searching { context.path_count } else { 1 + usize::from(context.route.is_redundant) };
        let charge = turn.map(|turn| {
            let (window, length) = (&mut resources.control_windows[self.site], compute_length(&transfer, &batch));
            window.add_frame(context.now, peer, turn.attempt, length, copy_count as u64)
        });
        let (frame, deadline) = self.plan_frame(resources, context, (transfer, batch), charge);
        (frame.into_frame(resources), copy_count, deadline)
    }

    /// Plans a frame with at most `capacity` bytes of the backlog.
    pub fn plan_bulk_frame(
        &mut self,
        resources: &mut PairResources,
        mut context: TransmitContext,
        capacity: u64,
        (policy, is_urgent): (FramePolicy, bool),
    ) -> (PlannedFrame, Option<Time>) {
        context.route.is_urgent = is_urgent;
        let batch = self.outbound.take_chunks(resources, capacity, policy, is_urgent);
        self.plan_frame(resources, context, (Transfer::default(), batch), None)
    }

    fn plan_frame(
        &mut self,
        resources: &mut PairResources,
        TransmitContext { now, mut route, relay_index, expected_delay, load_allowance, is_disrupted, .. }: TransmitContext,
        (transfer, mut batch): (Transfer, Batch),
        charge: Option<ControlCharge>,
    ) -> (PlannedFrame, Option<Time>) {
        let length = compute_length(&transfer, &batch);
        let segment_ranges = std::mem::take(&mut batch.segment_ranges);
        if Defect::FreeEarly.is_active() {
            segment_ranges
                .iter()
                .for_each(|segment_range| self.outbound.acknowledge_segment(resources, segment_range.clone(), false));
        }
        let (early_deadline, deadline) =
            self.in_flight.compute_deadlines(now + load_allowance, route.lane, expected_delay, is_disrupted);
        let deadline = (length > 0).then_some(deadline);
        route.transmission = deadline.map(|deadline| {
            self.in_flight.add_transmission(Transmission {
                lane: route.lane,
                relay_index: (!route.is_redundant).then_some(relay_index),
                length,
                charge,
                segment_ranges,
                notices: transfer.notices.clone(),
                send_time: now,
                deadline,
                early_deadline,
            })
        });
        (PlannedFrame::new(route, transfer, batch, resources.byte_order), deadline)
    }

    /// Keeps only the newest acknowledgments while they have no route.
    pub fn limit_acknowledgments(&mut self) {
        self.acknowledgments.drain(..self.acknowledgments.len().saturating_sub(MAX_UNROUTED_ACKNOWLEDGMENT_COUNT));
    }
}

#[cfg(test)]
mod tests {
    use farlink_codec::{ByteOrder, Layout};

    use super::*;
    use crate::rank::identity::Identity;
    use crate::rank::send::short::NewSend;
    use crate::wire::routed::Body;
    use crate::{OperationId, SendMode, SendRequest};

    fn create_pair() -> (Pair, PairResources) {
        let resources = PairResources::new(&Identity::for_test(0).job, 0, ByteOrder::Little);
        (Pair::new(&resources, 1), resources)
    }

    fn create_slow_context(lane: Lane) -> TransmitContext {
        let route = Route {
            run_id: 1,
            run_key: Default::default(),
            source: 0,
            destination: 2,
            transmission: None,
            lane,
            is_redundant: false,
            is_urgent: false,
            failure_count: 0,
            saved_length: 0,
        };
        TransmitContext {
            now: Time(0),
            route,
            relay_index: 0,
            expected_delay: Duration::ZERO,
            load_allowance: Duration::ZERO,
            is_disrupted: false,
            is_link_slow: true,
            is_flood: false,
            path_count: 1,
        }
    }

    #[test]
    fn notices_count_toward_the_length_of_a_frame_on_a_slow_link() {
        let (mut pair, mut resources) = create_pair();
        pair.inbound.notices.extend((crate::INITIAL_SEQUENCE..).take(4000).map(Notice::Matched));
        let mut notice_count = 0;
        while pair.has_reliable_output() {
            let turn = Some(Turn { attempt: Attempt::First, allowance: u64::MAX });
            let (frame, ..) = pair.build_control_frame(&mut resources, create_slow_context(Lane::Control), turn);
            assert!(frame.get_length() as u64 <= SLOW_CONTROL_FRAME_LENGTH, "a frame has {} bytes", frame.get_length());
            let Ok((_, Body::Transfer(transfer))) = frame.decode_message::<(Route, Body)>() else {
                panic!("the frame is no transfer");
            };
            notice_count += transfer.notices.len();
        }
        assert_eq!(notice_count, 4000);
    }

    /// A grant of a slow link has 1 KiB, and each frame has the whole layout.
    #[test]
    fn known_issue_layout_of_a_wide_struct_exceeds_its_data_on_a_slow_link() {
        let (mut pair, mut resources) = create_pair();
        let layout = Layout::sequence([2, 1].repeat(500).into_iter().map(Layout::primitive)).unwrap();
        let (mode, buffer) = (SendMode::Standard, Box::new(vec![1; 3000]));
        let request = SendRequest { destination: 2, context: 0, tag: 0, layout, mode, buffer };
        pair.outbound.add_message(Time(0), &mut resources, NewSend::Posted(OperationId(1), request), || false);
        let policy = FramePolicy { frame_length: 1024, ..FramePolicy::default() };
        let (frame, _) = pair.plan_bulk_frame(&mut resources, create_slow_context(Lane::Bulk), 1024, (policy, false));
        let frame = frame.into_frame(&mut resources);
        assert!((1..frame.metadata.len()).contains(&frame.payload.len()), "{frame:?}");
    }

    #[test]
    fn only_an_inline_send_of_a_long_burst_is_copied_before_its_transmission() {
        for (is_in_long_burst, is_inline, completion_count) in [(false, false, 1), (true, true, 1), (true, false, 0)] {
            let (mut pair, mut resources) = create_pair();
            resources.is_in_long_burst = is_in_long_burst;
            let (layout, mode, buffer) = (Layout::BYTES, SendMode::Standard, Box::new(vec![0; 4096]));
            let request = SendRequest { destination: 2, context: 0, tag: 0, layout, mode, buffer };
            pair.outbound.add_message(Time(0), &mut resources, NewSend::Posted(OperationId(1), request), || is_inline);
            assert_eq!(resources.events.len(), completion_count);
        }
    }
}
