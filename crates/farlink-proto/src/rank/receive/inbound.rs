//! The messages that a rank receives from one peer: deduplication, storage, deferral and completion order.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::num::NonZeroU64;
use std::ops::Range;

use rangemap::RangeSet;
use rustc_hash::FxHashMap;

use crate::defect::Defect;
use crate::rank::api::{Error, OperationId, RankEvent, ReceiveBuffer};
use crate::rank::budgets::{MessageBudgets, ReceiveCredit};
use crate::rank::compression::ReceivedHistory;
use crate::rank::receive::arrival::{ArrivedSegment, Values};
use crate::rank::receive::byte_ranges::{ByteRanges, locate_part};
use crate::rank::receive::deferred_cache::DeferredCache;
use crate::rank::receive::early::EarlyMessages;
use crate::rank::receive::sink::{MatchedBuffer, Pieces, StoreTask};
use crate::rank::receive::storage::{Area, Storage};
use crate::rank::resources::{PairResources, SMALL_MESSAGE_LENGTH};
use crate::rank::task::{MIN_TASK_LENGTH, Work};
use crate::wire::INITIAL_SEQUENCE;
use crate::wire::routed::{Channel, Credit, Notice, Overtaking, Segment, Selector};
use crate::{Envelope, SequenceMap, UnreceivedMessages};

/// The receive budget allows one unmatched envelope for this many bytes.
const BYTES_PER_ENVELOPE: u64 = 512;
/// Every sender starts with at least this credit, whatever its own `receive_buffer` is.
pub(crate) const MIN_GUARANTEED_CREDIT: u64 = 4;
const MAX_CREDIT_WINDOW: u64 = 1 << 16;
/// Bounds the time of [`Inbound::find_held_end`] while many stored messages wait for their receives.
const MAX_HELD_SCAN_COUNT: usize = 32;
/// Bounds the time of [`Inbound::iter_complete_successors`] within a backlog.
const MAX_SUCCESSOR_SCAN_COUNT: usize = 128;
/// The receive of a deferred message reads this many ahead, so their number doubles in each round trip.
const READ_AHEAD_MESSAGE_COUNT: usize = 2;

/// Returns the most unmatched envelopes of all peers together, beyond each peer's guaranteed credit.
pub(crate) fn get_envelope_limit(receive_budget: u64) -> u64 {
    receive_budget / BYTES_PER_ENVELOPE
}

/// Returns the number of unmatched envelopes that any peer may always have.
pub(crate) fn get_guaranteed_credit(receive_budget: u64) -> u64 {
    (get_envelope_limit(receive_budget) / 256).clamp(MIN_GUARANTEED_CREDIT, 1024)
}

fn take_cached_payload(resources: &PairResources, source: u32, sequence: u64) -> Option<Vec<u8>> {
    let budget = &resources.budgets.receive_budget;
    if budget.get_cached_bytes() == 0 {
        return None;
    }
    budget.update_cache(0, |cache| cache.take_payload((source, sequence)))
}

enum Destination {
    /// No decision has been needed yet.
    Undecided,
    /// Unmatched, and charged to the receive budget.
    Stored(Area, Pieces),
    /// Unmatched, and over the budget. The sender keeps the data.
    Deferred,
    Matched {
        operation: OperationId,
        buffer: MatchedBuffer,
        /// Whether an earlier receive of its channel is incomplete.
        has_predecessor: bool,
        /// The sequence number of the next matched message of its channel.
        successor: Option<NonZeroU64>,
    },
}

struct Message {
    envelope: Envelope,
    is_synchronous: bool,
    /// Whether it is buffered or cancelled, and so may stay unreceived.
    is_buffered: bool,
    /// Whether the frame of its envelope has all of its data.
    is_whole: bool,
    /// The data that has not been verified.
    missing: ByteRanges,
    /// The number of unfinished tasks that write verified data to its receive.
    store_count: u32,
    destination: Destination,
}

impl Message {
    /// Writes verified `pieces` to the receive at once, or in a task if they are long.
    fn start_store(&mut self, resources: &mut PairResources, sequence: u64, mut pieces: Pieces) {
        let Destination::Matched { buffer, .. } = &mut self.destination else {
            unreachable!("the message has a receive")
        };
        let sink = match buffer {
            MatchedBuffer::Exclusive(buffer) => {
                return pieces.iter().for_each(|(offset, bytes)| buffer.write_range(*offset, bytes));
            }
            MatchedBuffer::Shared(sink) => sink,
        };
        let length: u64 = pieces.iter().map(|(_, bytes)| bytes.len() as u64).sum();
        if length < MIN_TASK_LENGTH {
            return pieces.iter().for_each(|(offset, bytes)| sink.write_range(*offset, bytes));
        }
        pieces.reverse();
        let store = StoreTask { peer: self.envelope.source, sequence, sink: sink.clone(), pieces };
        self.store_count += 1;
        resources.tasks.push_back(Work::Store(store).into());
    }
}

/// The position of an envelope that [`Inbound::take_next_envelope`] passes to matching.
pub(crate) enum Order {
    /// All its predecessors have been passed.
    Sequential,
    /// Only those of its channel have.
    Early(Box<Overtaking>),
    /// It was early, and all its predecessors have been passed since.
    Promoted,
}

#[derive(Default)]
pub(crate) struct Inbound {
    /// Messages that have not completed.
    messages: SequenceMap<Message>,
    /// Every earlier message has been passed to matching.
    next_sequence: u64,
    early: EarlyMessages,
    /// The end of the last [`Credit::Urgent`].
    requested_end: u64,
    /// For each channel, its last matched message that has not completed.
    last_matches: FxHashMap<Channel, u64>,
    pub storage: Storage,
    rejected: RangeSet<u64>,
    credit: ReceiveCredit,
    pub history: ReceivedHistory,
    /// Notices that wait for the control lane.
    pub notices: Vec<Notice>,
}

impl Inbound {
    pub fn new() -> Self {
        Self { next_sequence: INITIAL_SEQUENCE, ..Self::default() }
    }

    pub fn has_matched_message(&self) -> bool {
        self.messages.iter().any(|(_, message)| matches!(message.destination, Destination::Matched { .. }))
    }

    pub fn is_rejected(&self, sequence: u64) -> bool {
        self.rejected.contains(&sequence)
    }

    /// Returns whether the chunk of `segment` concerns the history, and has no new data. It can then name blocks that are
    /// released, and its own block would never be.
    pub fn is_late_duplicate(&self, segment: &Segment) -> bool {
        let chunk = segment.chunk.as_ref().filter(|chunk| chunk.reference.is_some() || chunk.retained_step_count > 0);
        chunk.is_some_and(|chunk| match self.messages.get(&segment.sequence) {
            Some(message) => !message.missing.overlaps_range(&chunk.get_range()),
            None => segment.sequence < self.next_sequence,
        })
    }

    /// Collects what the verification of `segment` needs. Its data is `range` of the frame's payload.
    pub fn prepare_segment(&mut self, segment: Segment, range: Range<usize>) -> ArrivedSegment {
        let chunk = segment.chunk.as_ref().filter(|_| !self.is_late_duplicate(&segment));
        let buffer = chunk.and_then(|_| match &self.messages.get(&segment.sequence)?.destination {
            Destination::Matched { buffer, .. } => Some(buffer),
            _ => None,
        });
        let sink = if let Some(MatchedBuffer::Shared(sink)) = buffer { Some(sink.clone()) } else { None };
        let is_matched = buffer.is_some();
        let reference = chunk.map(|chunk| self.history.take_reference(chunk, is_matched));
        ArrivedSegment { segment, range, reference, is_matched, sink, own_values: None, earlier_steps: Vec::new() }
    }

    /// Records the envelope of a segment, unless it is known.
    pub fn add_envelope(&mut self, source: u32, segment: &Segment) {
        let sequence = segment.sequence;
        if sequence < self.next_sequence
            || self.messages.contains_key(&sequence)
            || self.early.contains_sequence(sequence)
        {
            return;
        }
        if let Some(overtaking) = &segment.class.overtaking {
            self.early.add_message(sequence, overtaking.clone());
        }
        let length = segment.message_length;
        let message = Message {
            envelope: Envelope { source, context: segment.class.context, tag: segment.tag, length },
            is_synchronous: segment.class.is_synchronous,
            is_buffered: segment.class.is_buffered,
            is_whole: segment.chunk.as_ref().map_or(0, |chunk| chunk.length.into()) == length,
            missing: ByteRanges::from_length(length),
            store_count: 0,
            destination: Destination::Undecided,
        };
        self.messages.insert(segment.sequence, message);
    }

    /// Returns the next envelope in send order if it has arrived, or else the next that may overtake.
    pub fn take_next_envelope(&mut self) -> Option<(u64, Envelope, Order)> {
        loop {
            let (sequence, message) = (self.next_sequence, self.messages.get(&self.next_sequence));
            if message.is_none() && !self.early.contains_sequence(sequence) {
                let (sequence, overtaking) = self.early.take_next_message(sequence)?;
                return Some((sequence, self.messages.get(&sequence)?.envelope, Order::Early(overtaking)));
            }
            self.next_sequence += 1;
            let was_early = self.early.promote_message(sequence);
            match message.filter(|message| !matches!(message.destination, Destination::Matched { .. })) {
                Some(message) if was_early => {
                    self.early.release_message();
                    return Some((sequence, message.envelope, Order::Promoted));
                }
                Some(message) => return Some((sequence, message.envelope, Order::Sequential)),
                None => self.credit.record_consumption(),
            }
        }
    }

    /// Returns the sequence number of the first envelope that has not arrived.
    pub fn get_received_end(&self) -> u64 {
        self.next_sequence
    }

    /// Counts the message `sequence` as matched or rejected. An early one returns its envelope credit when it is promoted.
    fn record_consumption(&mut self, sequence: u64) {
        if sequence < self.next_sequence { self.credit.record_consumption() } else { self.early.release_message() }
    }

    /// Returns whether the data of the unmatched message `sequence` has arrived, or `None` if that message is deferred.
    pub fn has_payload(&self, sequence: u64) -> Option<bool> {
        let message = self.messages.get(&sequence).expect("an unmatched message is retained");
        match message.destination {
            Destination::Undecided => Some(message.is_whole),
            Destination::Deferred => None,
            _ => Some(message.missing.is_empty()),
        }
    }

    /// Iterates over the unmatched messages that follow the message `sequence` and have their data.
    pub fn iter_complete_successors(&self, sequence: u64) -> impl Iterator<Item = &Envelope> {
        let successors = self.messages.range(sequence + 1..).take(MAX_SUCCESSOR_SCAN_COUNT);
        successors.filter_map(|(sequence, message)| {
            let is_unmatched = !matches!(message.destination, Destination::Matched { .. });
            (is_unmatched && self.has_payload(sequence) == Some(true)).then_some(&message.envelope)
        })
    }

    /// Requests the deferred message `sequence` for a receive from any source. Returns whether that receive matches it
    /// now, because its data is cached or can go nowhere but to a receive, or `None` if it waits for room.
    pub fn fetch_deferred_payload(&mut self, resources: &mut PairResources, sequence: u64) -> Option<bool> {
        let (budget, id) = (&resources.budgets.receive_budget, (self.messages[&sequence].envelope.source, sequence));
        if !self.storage.is_deferred(sequence) || budget.update_cache(0, |cache| cache.has_payload(id)) {
            return Some(true);
        }
        let mut areas = [Area::ReadAhead, Area::Common].into_iter();
        areas.any(|area| self.try_request_message(resources, area, sequence)).then_some(false)
    }

    /// Returns the longest range around `offset` that needs no further data, of a message whose envelope has arrived.
    pub fn find_held_range(&self, sequence: u64, offset: u64) -> Option<Range<u64>> {
        self.messages.get(&sequence).map_or(Some(0..u64::MAX), |message| message.missing.find_gap(offset))
    }

    /// Returns a sequence number below which no message is rejected or needs further data.
    pub fn find_held_end(&self) -> u64 {
        let mut messages = self.messages.iter().enumerate();
        let first = messages.find(|(index, (_, message))| *index == MAX_HELD_SCAN_COUNT || !message.missing.is_empty());
        let ends = [first.map(|(_, (sequence, _))| sequence), self.rejected.first().map(|range| range.start)];
        ends.into_iter().flatten().fold(self.next_sequence, u64::min)
    }

    /// Accepts the verified `data` of a message from `offset`, and stores it unless it `is_written` to the receive.
    /// Returns false if the message is deferred.
    pub fn accept_data(
        &mut self,
        resources: &mut PairResources,
        sequence: u64,
        (offset, data): (u64, Values),
        is_written: bool,
    ) -> bool {
        let Some(message) = self.messages.get_mut(&sequence) else {
            resources.statistics.duplicate_bytes += data.len() as u64;
            return true;
        };
        let length = message.envelope.length;
        if let Destination::Undecided = message.destination {
            message.destination = if self.storage.try_charge_payload(resources, Area::Common, length) {
                Destination::Stored(Area::Common, Pieces::new())
            } else {
                resources.statistics.deferred_messages += 1;
                // The notice that requests a synchronous message would complete its send.
                if !message.is_synchronous && length <= resources.receive_budget {
                    self.storage.add_deferred(resources, sequence, length);
                }
                Destination::Deferred
            };
        }
        if let Destination::Deferred = message.destination {
            let (id, is_oldest) =
                ((message.envelope.source, sequence), self.storage.find_deferred(0) == Some((sequence, length)));
            let insert_chunk = |cache: &mut DeferredCache| cache.insert_chunk(id, length, is_oldest, (offset, &data));
            resources.budgets.receive_budget.update_cache(length.min(SMALL_MESSAGE_LENGTH), insert_chunk);
            return false;
        }
        if data.is_empty() {
            return true;
        }
        let range = offset..offset + data.len() as u64;
        let new_length: u64 = message.missing.iter_overlaps(&range).map(|part| part.end - part.start).sum();
        resources.statistics.duplicate_bytes += data.len() as u64 - new_length;
        match &mut message.destination {
            Destination::Stored(_, pieces) if new_length == data.len() as u64 => {
                pieces.push((offset, data.into_bytes()))
            }
            Destination::Stored(_, pieces) => {
                let (parts, data) = (message.missing.iter_overlaps(&range), data.into_bytes());
                pieces.extend(parts.map(|part| (part.start, data.slice(locate_part(offset, &part)))));
            }
            Destination::Matched { buffer: MatchedBuffer::Exclusive(buffer), .. } => {
                let parts = message.missing.iter_overlaps(&range);
                parts.for_each(|part| buffer.write_range(part.start, &data[locate_part(offset, &part)]));
            }
            _ if is_written => {}
            _ => message.start_store(resources, sequence, Pieces::from_buf([(offset, data.into_bytes())])),
        }
        message.missing.remove_range(&range);
        self.complete_messages(resources, sequence);
        true
    }

    pub fn finish_store(&mut self, resources: &mut PairResources, sequence: u64) {
        if let Some(message) = self.messages.get_mut(&sequence) {
            message.store_count -= 1;
            self.complete_messages(resources, sequence);
        }
    }

    /// Gives a message its receive.
    pub fn match_message(
        &mut self,
        resources: &mut PairResources,
        sequence: u64,
        operation: OperationId,
        buffer: Box<dyn ReceiveBuffer>,
    ) {
        let (predecessor, successor) = self.insert_match(sequence);
        let message = self.messages.get_mut(&sequence).expect("an unmatched message is retained");
        let envelope = message.envelope;
        let mut pieces = Pieces::new();
        let is_behind = matches!(message.destination, Destination::Deferred | Destination::Stored(Area::ReadAhead, _));
        if let Destination::Stored(area, stored) = &mut message.destination {
            self.storage.release_payload(resources, *area, envelope.length);
            pieces = std::mem::take(stored);
        }
        if let Some(payload) = take_cached_payload(resources, envelope.source, sequence) {
            pieces.push((0, payload.into()));
            message.missing = ByteRanges::default();
            self.notices.push(Notice::Delivered(sequence));
        } else if message.is_synchronous || matches!(message.destination, Destination::Deferred) {
            self.notices.push(Notice::Matched(sequence));
        }
        let (buffer, has_predecessor) =
            (MatchedBuffer::new(buffer, envelope, message.missing.is_empty()), predecessor.is_some());
        message.destination = Destination::Matched { operation, buffer, has_predecessor, successor };
        if !pieces.is_empty() {
            message.start_store(resources, sequence, pieces);
        }
        self.record_consumption(sequence);
        self.storage.remove_deferred(resources, sequence);
        self.complete_messages(resources, sequence);
        for _ in 0..if is_behind { READ_AHEAD_MESSAGE_COUNT } else { 0 } {
            let Some((next_sequence, _)) = self.storage.find_deferred(sequence) else { break };
            self.try_request_message(resources, Area::ReadAhead, next_sequence);
        }
    }

    /// Enters the message `sequence` into the completion order of its channel, and returns its neighbors there.
    #[inline]
    fn insert_match(&mut self, sequence: u64) -> (Option<u64>, Option<NonZeroU64>) {
        let Envelope { context, tag, .. } = self.messages[&sequence].envelope;
        let (predecessor, successor) = match self.last_matches.insert((context, tag), sequence) {
            // Only a claimed message gets its receive after a later one of its channel.
            Some(last) if last > sequence => {
                self.last_matches.insert((context, tag), last);
                let is_neighbor = |(_, message): &(u64, &Message)| {
                    matches!(message.destination, Destination::Matched { .. })
                        && (message.envelope.context, message.envelope.tag) == (context, tag)
                };
                let predecessor = self.messages.range(..sequence).filter(is_neighbor).last();
                let successor = self.messages.range(sequence..).find(is_neighbor);
                (predecessor.map(|(sequence, _)| sequence), successor.map(|(sequence, _)| sequence))
            }
            last => (last, None),
        };
        if let Some(Message { destination: Destination::Matched { successor, .. }, .. }) =
            predecessor.and_then(|predecessor| self.messages.get_mut(&predecessor))
        {
            *successor = NonZeroU64::new(sequence);
        }
        if let Some(Message { destination: Destination::Matched { has_predecessor, .. }, .. }) =
            successor.and_then(|successor| self.messages.get_mut(&successor))
        {
            *has_predecessor = true;
        }
        (predecessor, successor.and_then(NonZeroU64::new))
    }

    /// Stores the deferred message with `sequence` in `area`, and returns whether it fits. Otherwise its receive would wait
    /// for a round trip.
    pub fn try_request_message(&mut self, resources: &mut PairResources, area: Area, sequence: u64) -> bool {
        let message = self.messages.get_mut(&sequence).expect("a deferred message is retained");
        let Envelope { source, length, .. } = message.envelope;
        if !self.storage.try_charge_payload(resources, area, length) {
            return false;
        }
        let payload = take_cached_payload(resources, source, sequence);
        if payload.is_some() {
            message.missing = ByteRanges::default();
        }
        self.notices.push(if payload.is_some() { Notice::Delivered(sequence) } else { Notice::Matched(sequence) });
        message.destination = Destination::Stored(area, Pieces::from_iter(payload.map(|payload| (0, payload.into()))));
        self.storage.remove_deferred(resources, sequence);
        true
    }

    /// Completes the message if it can, and then the successors on its channel that waited for it.
    fn complete_messages(&mut self, resources: &mut PairResources, mut sequence: u64) {
        while let Some(message) = self.messages.get(&sequence)
            && let Destination::Matched { has_predecessor, successor, .. } = message.destination
            && message.missing.is_empty()
            && message.store_count == 0
            && (!has_predecessor || Defect::CompleteOutOfOrder.is_active())
        {
            resources.statistics.received_messages += 1;
            self.remove_message(resources, sequence, None);
            let Some(successor) = successor else { return };
            sequence = successor.get();
            if let Some(Message { destination: Destination::Matched { has_predecessor, .. }, .. }) =
                self.messages.get_mut(&sequence)
            {
                *has_predecessor = false;
            }
        }
    }

    fn remove_message(&mut self, resources: &mut PairResources, sequence: u64, error: Option<&Error>) {
        let Some(Message { envelope, destination, .. }) = self.messages.remove(&sequence) else { return };
        self.storage.remove_deferred(resources, sequence);
        match destination {
            Destination::Matched { operation, buffer, .. } => {
                if let Entry::Occupied(entry) = self.last_matches.entry((envelope.context, envelope.tag))
                    && *entry.get() == sequence
                {
                    entry.remove();
                }
                let (result, buffer) = (error.cloned().map_or(Ok(envelope), Err), buffer.take_buffer());
                resources.events.push_back(RankEvent::ReceiveCompleted { operation, result, buffer });
            }
            Destination::Stored(area, _) => self.storage.release_payload(resources, area, envelope.length),
            Destination::Deferred => _ = take_cached_payload(resources, envelope.source, sequence),
            Destination::Undecided => {}
        }
    }

    /// Discards an unmatched message, adds it to `unreceived`, and tells the sender.
    pub fn reject_message(
        &mut self,
        resources: &mut PairResources,
        sequence: u64,
        unreceived: &mut UnreceivedMessages,
    ) {
        let message = self.messages.get(&sequence).expect("an unmatched message is retained");
        unreceived.add_message(sequence, &message.envelope, message.is_buffered);
        self.remove_message(resources, sequence, None);
        self.record_consumption(sequence);
        self.rejected.insert(sequence..sequence + 1);
        self.notices.push(Notice::Rejected(sequence));
    }

    /// Consumes the cancellation `sequence`, which permits the message `cancelled_sequence` to stay unreceived.
    pub fn apply_cancellation(&mut self, resources: &mut PairResources, sequence: u64, cancelled_sequence: u64) {
        if let Some(message) = self.messages.get_mut(&cancelled_sequence) {
            message.is_buffered = true;
        }
        self.remove_message(resources, sequence, None);
        self.record_consumption(sequence);
    }

    pub fn fail_messages(&mut self, resources: &mut PairResources, error: &Error) {
        while let Some((sequence, _)) = self.messages.first_key_value() {
            self.remove_message(resources, sequence, Some(error));
        }
        self.credit.release_credit(&resources.budgets);
        self.notices.clear();
    }

    /// Returns whether the sender has used all its credit.
    pub fn is_credit_exhausted(&self) -> bool {
        self.credit.is_exhausted(self.next_sequence)
    }

    /// Asks the sender for the first message that `selector` matches, whatever its credit is.
    pub fn demand_message(&mut self, selector: Selector) {
        self.notices.push(Notice::Demand { selector, received_end: self.next_sequence });
    }

    /// Asks the sender for all envelopes below `end`, whatever its credit is.
    pub fn request_overtaken_messages(&mut self, end: u64) {
        if end > self.requested_end.max(self.next_sequence) {
            self.requested_end = end;
            self.notices.push(Notice::Credit(Credit::Urgent(end)));
        }
    }

    /// Makes `selectors` the demands that wait for the control lane. Those that already wait keep their order and leave
    /// before the others, so each leaves in turn, also if the lane cannot carry all of them between two calls.
    pub fn repeat_demands(&mut self, mut selectors: BTreeSet<Selector>) {
        let is_demand = |notice: &Notice| matches!(notice, Notice::Demand { .. });
        let (mut waiting, other_notices): (Vec<_>, Vec<_>) = self.notices.drain(..).partition(is_demand);
        waiting.retain(|notice| matches!(notice, Notice::Demand { selector, .. } if selectors.remove(selector)));
        // The last notice leaves first.
        selectors.into_iter().rev().for_each(|selector| self.demand_message(selector));
        self.notices.extend(waiting.into_iter().chain(other_notices));
    }

    /// Gives the sender the credit that it is due as one of `peer_count` peers.
    pub fn extend_credit(&mut self, budgets: &MessageBudgets, receive_budget: u64, peer_count: u64) {
        let max_window = get_envelope_limit(receive_budget).div_ceil(peer_count).min(MAX_CREDIT_WINDOW);
        if let Some(credit) = self.credit.extend_credit(budgets, self.next_sequence, max_window) {
            self.notices.retain(|notice| !matches!(notice, Notice::Credit(Credit::Sequential(_))));
            self.notices.push(Notice::Credit(Credit::Sequential(credit)));
        }
        if let Some(index) = self.early.extend_credit(budgets.get_guaranteed_credit()) {
            self.notices.pop_if(|notice| matches!(notice, Notice::Credit(Credit::Overtaking(_))));
            self.notices.push(Notice::Credit(Credit::Overtaking(index)));
        }
    }
}
