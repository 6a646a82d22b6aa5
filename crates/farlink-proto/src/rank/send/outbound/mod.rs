//! The messages that a rank sends to one peer: what to transmit next, and what is acknowledged.

mod bulk_queue;
mod copies;
mod credit;
mod encoding;
mod frame;
mod overtaking;
mod priority;
mod source;

use std::collections::BTreeSet;
use std::ops::Range;

use rangemap::RangeInclusiveSet;

use self::bulk_queue::BulkQueue;
use self::copies::{COPIED_TAIL_LENGTH, PostponedCopies};
pub use self::credit::SendCredit;
use self::frame::ChunkData;
pub(crate) use self::frame::{Batch, PlannedFrame};
use self::overtaking::{EnvelopeProgress, MAX_PREDECESSOR_COUNT, Overtaker};
use self::priority::{Prioritizer, Priority};
pub(crate) use self::source::{CopyTask, EndedSend, Source};
use crate::defect::Defect;
use crate::rank::api::{Error, SendMode};
use crate::rank::budgets::CopyCharge;
use crate::rank::compression::receiver_load::ReceiverLoad;
use crate::rank::compression::{EncodedChunk, FramePolicy, History, Pipeline};
use crate::rank::receive::byte_ranges::ByteRanges;
use crate::rank::resources::{PairResources, SMALL_MESSAGE_LENGTH};
use crate::rank::send::inline_budget::ALWAYS_INLINE_LENGTH;
use crate::rank::send::short::NewSend;
use crate::wire::INITIAL_SEQUENCE;
use crate::wire::frame::MAX_PAYLOAD_LENGTH;
use crate::wire::routed::{Chunk, Credit, MAX_DECODED_LENGTH, MessageClass, Notice, Segment, Selector};
use crate::{SequenceMap, Time};

/// Behind a longer backlog, a small non-blocking send is not copied. Copies of a flood would cost more processor time
/// than its transmission.
const MAX_COPYING_BACKLOG: u64 = 1 << 20;
/// While this many inline bytes await their first transmission, payloads above `ALWAYS_INLINE_LENGTH` take the bulk lane.
/// The inline budget can exceed the throughput of a pair's control window, whose minimum is this length per round trip.
const MAX_INLINE_BACKLOG: u64 = 32 << 10;
/// The charge against a frame's capacity for the metadata of one segment.
pub(crate) const SEGMENT_OVERHEAD: u64 = 16;
const MAX_SEGMENT_COUNT: usize = 512;
/// A message is not cut into a shorter chunk than this to fill a frame.
const MIN_CHUNK_LENGTH: u64 = 512;
/// Keeps the values in untyped bytes whole, for the sake of compression.
const CHUNK_ALIGNMENT: u64 = 16;

struct Message {
    /// The peer and the sequence number.
    id: (u32, u64),
    class: MessageClass,
    tag: u32,
    length: u64,
    mode: SendMode,
    source: Source,
    /// The part of the send budget that it uses, from the start of its copy.
    charge: Option<CopyCharge>,
    /// Present if the data looks compressible.
    pipeline: Option<Box<Pipeline>>,
    /// Present if the data passes the backlog on the bulk lane.
    priority: Option<Priority>,
    /// Whether the data travels with the envelope on the control lane.
    is_inline: bool,
    /// Its part of [`Outbound::inline_backlog`].
    inline_backlog: u64,
    is_envelope_acknowledged: bool,
    is_deferred: bool,
    is_matched: bool,
    /// Data that waits for the bulk lane.
    unsent: ByteRanges,
    unacknowledged: ByteRanges,
    /// Data below this offset was transmitted and not deferred, so transmitting it again is a resend.
    transmitted_end: u64,
}

impl Message {
    /// Returns its key in [`Outbound::envelope_queue`].
    fn get_queue_key(&self) -> (bool, u64) {
        (self.class.overtaking.is_none(), self.id.1)
    }

    fn get_backlog(&self) -> u64 {
        let unsent = self.unsent.get_ranges().iter().filter(|_| !self.is_deferred);
        unsent.map(|range| range.end - range.start + SEGMENT_OVERHEAD).sum()
    }

    /// Returns whether some data has yet to take the bulk lane for the first time.
    fn is_queued(&self) -> bool {
        !self.is_inline && self.transmitted_end < self.length
    }

    fn queue_unacknowledged(&mut self, range: &Range<u64>) {
        self.unacknowledged.iter_overlaps(range).for_each(|part| self.unsent.insert_range(part));
    }

    fn replace_source(&mut self, resources: &mut PairResources, source: Source) {
        release_source(std::mem::replace(&mut self.source, source), resources, Ok(()));
    }

    fn create_segment(&self, sequence: u64, chunk: Option<Chunk>) -> Segment {
        Segment { sequence, class: self.class.clone(), tag: self.tag, message_length: self.length, chunk }
    }
}

fn release_source(source: Source, resources: &mut PairResources, result: Result<(), Error>) {
    match source {
        Source::Caller(operation, buffer) => resources.end_send(EndedSend { operation, result, buffer }),
        Source::Pieces(_) | Source::Short(_) => resources.late_error = resources.late_error.take().or(result.err()),
    }
}

/// A segment of a transmission: a sequence number and a range of data, which is empty for an envelope alone.
pub(crate) type SegmentRange = (u64, Range<u64>);

pub(crate) struct Outbound {
    pub history: History,
    pub receiver_load: ReceiverLoad,
    messages: SequenceMap<Message>,
    credit: SendCredit,
    overtaker: Overtaker,
    prioritizer: Prioritizer,
    /// Messages whose envelope waits for the control lane. Those that overtake come first.
    envelope_queue: BTreeSet<(bool, u64)>,
    /// Earlier envelopes have been queued there. Later ones overtake, or take the bulk lane.
    announced_end: u64,
    /// The messages whose envelopes precede the next chunk on the bulk lane, so that no chunk arrives before its match,
    /// and so that probes depend on overtaken messages only briefly. Those beyond the credit wait for it.
    bulk_envelopes: Range<u64>,
    /// Every earlier envelope is acknowledged. [`update_progress`](Self::update_progress) advances it.
    acknowledged_end: u64,
    bulk_queue: BulkQueue,
    backlog: u64,
    /// The bytes of the inline payloads above `ALWAYS_INLINE_LENGTH` that await their first transmission.
    inline_backlog: u64,
    postponed_copies: PostponedCopies,
    unacknowledged_envelope_count: usize,
    /// The number of messages with a pipeline.
    compressible_count: usize,
    /// The messages that the peer has rejected. A rejection may arrive more than once.
    rejected: RangeInclusiveSet<u64>,
}

impl Outbound {
    pub fn new(guaranteed_credit: u64) -> Self {
        Self {
            history: History::default(),
            receiver_load: ReceiverLoad::default(),
            messages: SequenceMap::default(),
            credit: SendCredit::new(guaranteed_credit),
            envelope_queue: BTreeSet::new(),
            overtaker: Overtaker::new(guaranteed_credit),
            prioritizer: Prioritizer::default(),
            announced_end: 0,
            bulk_envelopes: 0..0,
            acknowledged_end: INITIAL_SEQUENCE,
            bulk_queue: BulkQueue::default(),
            backlog: 0,
            inline_backlog: 0,
            postponed_copies: PostponedCopies::default(),
            unacknowledged_envelope_count: 0,
            compressible_count: 0,
            rejected: RangeInclusiveSet::new(),
        }
    }

    pub fn get_backlog(&self) -> u64 {
        self.backlog
    }

    /// Returns about the bytes of the small messages that are next on the bulk lane, if they are no part of a long backlog.
    /// They are then *urgent*, and pass the rank's other pairs too.
    pub fn estimate_urgent_length(&self) -> Option<u64> {
        let (sequence, length) = self.bulk_queue.estimate_next_burst()?;
        // One that waits for the encoder would leave uncompressed.
        (self.compressible_count == 0 || self.messages[&sequence].pipeline.is_none()).then_some(length)
    }

    pub fn has_queued_envelopes(&self) -> bool {
        !self.envelope_queue.is_empty()
    }

    pub fn get_queued_envelope_count(&self) -> usize {
        self.envelope_queue.len()
    }

    pub fn has_unacknowledged_envelopes(&self) -> bool {
        self.unacknowledged_envelope_count > 0
    }

    /// `try_inline` is called only if the payload would be inline, and returns whether its budget permits that.
    pub fn add_message(
        &mut self,
        now: Time,
        resources: &mut PairResources,
        send: NewSend,
        try_inline: impl FnOnce() -> bool,
    ) {
        let (sequence, progress) = (self.credit.get_next_sequence(), self.update_progress());
        let (destination, channel, length) = send.describe_message();
        let has_queue = self.bulk_queue.has_backlog();
        let has_backlog = has_queue || progress.is_backlogged(sequence);
        let is_queued = |sequence| self.messages.get(&sequence).is_some_and(Message::is_queued);
        let priority = self.prioritizer.add_message((sequence, channel), length, has_backlog, is_queued);
        let is_short = length <= ALWAYS_INLINE_LENGTH || matches!(priority, Some(Priority::ShortBurst(_)));
        let overtaking = self.overtaker.add_message((sequence, channel), is_short, progress);
        let is_overtaking = overtaking.is_some();
        if !is_overtaking && length <= ALWAYS_INLINE_LENGTH {
            self.overtaker.count_short_message();
        }
        // An empty message has no chunk that could take its envelope along.
        let prefers_bulk = (length > 0 && self.overtaker.is_flooding(sequence, progress))
            || (length > ALWAYS_INLINE_LENGTH && (self.is_behind_backlog(sequence) || (has_queue && !is_short)));
        let has_inline_capacity = length <= ALWAYS_INLINE_LENGTH || self.inline_backlog < MAX_INLINE_BACKLOG;
        let is_inline = (is_overtaking || !prefers_bulk) && has_inline_capacity && try_inline();
        let inline_backlog = if is_inline && length > ALWAYS_INLINE_LENGTH { length } else { 0 };
        self.inline_backlog += inline_backlog;
        let is_candidate = resources.encoder.is_enabled && !is_inline && !self.receiver_load.is_slow(now);
        let pipeline = match &send {
            NewSend::Posted(_, request) if is_candidate => self.history.add_message(now, resources, sequence, request),
            _ => None,
        };
        self.compressible_count += usize::from(pipeline.is_some());
        let (class, mode, source, charge) = send.split_send();
        let message = Message {
            id: (destination, sequence),
            class: MessageClass { overtaking, ..class },
            pipeline,
            tag: channel.1,
            length,
            mode,
            source,
            charge,
            priority,
            is_inline,
            inline_backlog,
            is_envelope_acknowledged: false,
            is_deferred: false,
            is_matched: false,
            unsent: ByteRanges::default(),
            unacknowledged: ByteRanges::from_length(length),
            transmitted_end: 0,
        };
        self.messages.insert(sequence, message);
        self.unacknowledged_envelope_count += 1;
        resources.outstanding_send_count += 1;
        resources.budgets.set_wide_area_send_count(resources.outstanding_send_count);
        resources.statistics.sent_messages += 1;
        let admitted = self.credit.add_message(channel);
        if is_overtaking {
            self.envelope_queue.insert((false, sequence));
            self.bulk_envelopes.end = sequence;
            self.start_message(resources, sequence);
        } else if admitted.is_empty() {
            resources.statistics.credit_waits += 1;
            if mode == SendMode::Blocking {
                self.update_message(resources, sequence, |message, resources| message.try_buffer(resources, u64::MAX));
            }
        }
        admitted.for_each(|sequence| self.admit_message(resources, sequence));
    }

    fn update_progress(&mut self) -> EnvelopeProgress {
        if self.messages.get(&self.acknowledged_end).is_none_or(|message| message.is_envelope_acknowledged) {
            let mut messages = self.messages.range(self.acknowledged_end..);
            let first = messages.find(|(_, message)| !message.is_envelope_acknowledged);
            self.acknowledged_end = first.map_or(self.credit.get_next_sequence(), |(sequence, _)| sequence);
        }
        EnvelopeProgress { acknowledged_end: self.acknowledged_end, credit: self.credit.get_credit() }
    }

    /// Returns whether the envelope of the message `sequence` would take a backlog along to the control lane.
    fn is_behind_backlog(&self, sequence: u64) -> bool {
        sequence >= self.acknowledged_end.max(self.announced_end) + MAX_PREDECESSOR_COUNT
    }

    pub fn get_next_sequence(&self) -> u64 {
        self.credit.get_next_sequence()
    }

    pub fn raise_credit(&mut self, resources: &mut PairResources, credit: Credit) {
        let end = match credit {
            Credit::Sequential(end) | Credit::Urgent(end) => end,
            Credit::Overtaking(index) => return self.overtaker.raise_credit(index),
        };
        self.credit.raise_credit(end).for_each(|sequence| self.admit_message(resources, sequence));
        if let Credit::Urgent(end) = credit {
            self.announce_messages(end.min(self.credit.get_next_sequence()));
        }
    }

    /// Sends the envelopes below `end` that `selector` may match, whatever the credit is. Returns the answer to the inquiry.
    pub fn handle_inquiry(&mut self, resources: &mut PairResources, selector: Selector, end: u64) -> Notice {
        let selected_end = self.overtaker.find_selected_end(selector).min(end);
        self.raise_credit(resources, Credit::Urgent(selected_end));
        Notice::InquiryAnswer { selector, end, selected_end }
    }

    pub fn handle_demand(&mut self, resources: &mut PairResources, selector: Selector, received_end: u64) {
        let admitted = match resources.is_finalizing {
            true => self.credit.handle_demand_in_finalize(selector, received_end),
            false => self.credit.handle_demand(selector, received_end),
        };
        admitted.for_each(|sequence| self.admit_message(resources, sequence));
    }

    fn announce_messages(&mut self, end: u64) {
        let messages = self.messages.range(self.announced_end.min(end)..end).map(|(_, message)| message);
        let missing =
            messages.filter(|message| !message.is_envelope_acknowledged && message.class.overtaking.is_none());
        self.envelope_queue.extend(missing.map(Message::get_queue_key));
        self.announced_end = self.announced_end.max(end);
    }

    fn admit_message(&mut self, resources: &mut PairResources, sequence: u64) {
        let Some(message) = self.messages.get(&sequence).filter(|message| message.class.overtaking.is_none()) else {
            return;
        };
        // The message matches in send order, so its envelope takes its predecessors along.
        if message.is_inline {
            self.announce_messages(sequence + 1);
        } else if message.length > SMALL_MESSAGE_LENGTH {
            if sequence < self.acknowledged_end + MAX_PREDECESSOR_COUNT {
                self.announce_messages(sequence + 1);
            } else {
                self.bulk_envelopes.end = self.bulk_envelopes.end.max(sequence + 1);
            }
        } else if message.priority.is_some() {
            self.bulk_envelopes.end = self.bulk_envelopes.end.max(sequence);
        }
        self.start_message(resources, sequence);
    }

    /// Queues the data of the message `sequence`, and copies the data if that completes its send.
    fn start_message(&mut self, resources: &mut PairResources, sequence: u64) {
        let is_backlogged = self.backlog > MAX_COPYING_BACKLOG || resources.is_in_long_burst;
        self.update_message(resources, sequence, |message, resources| {
            if !message.is_inline {
                message.unsent = message.unacknowledged.clone();
            }
            if message.mode == SendMode::Blocking {
                message.try_buffer(resources, u64::MAX);
            } else if message.is_inline || !is_backlogged {
                message.try_buffer(resources, SMALL_MESSAGE_LENGTH);
            }
        });
    }

    /// Applies `update` to a message, if it still exists, and maintains the queues and totals.
    fn update_message(
        &mut self,
        resources: &mut PairResources,
        sequence: u64,
        update: impl FnOnce(&mut Message, &mut PairResources),
    ) {
        let Some(message) = self.messages.get_mut(&sequence) else { return };
        let (old_backlog, was_acknowledged) = (message.get_backlog(), message.is_envelope_acknowledged);
        update(message, resources);
        let backlog = message.get_backlog();
        self.backlog = self.backlog - old_backlog + backlog;
        match (old_backlog, backlog) {
            (0, 1..) => self.bulk_queue.add_message(sequence, message.length, message.priority),
            (1.., 0) => self.bulk_queue.remove_message(sequence, message.length),
            _ => {}
        }
        if message.is_envelope_acknowledged && !was_acknowledged {
            self.unacknowledged_envelope_count -= 1;
            self.envelope_queue.remove(&message.get_queue_key());
        }
        if message.is_envelope_acknowledged
            && message.unacknowledged.is_empty()
            && (message.is_matched || !message.class.is_synchronous)
        {
            self.remove_message(resources, sequence, Ok(()));
        }
    }

    pub fn remove_message(&mut self, resources: &mut PairResources, sequence: u64, result: Result<(), Error>) {
        let Some(message) = self.messages.remove(&sequence) else { return };
        self.backlog -= message.get_backlog();
        self.inline_backlog -= message.inline_backlog;
        self.bulk_queue.remove_message(sequence, message.length);
        self.envelope_queue.remove(&message.get_queue_key());
        self.unacknowledged_envelope_count -= usize::from(!message.is_envelope_acknowledged);
        resources.outstanding_send_count -= 1;
        resources.budgets.set_wide_area_send_count(resources.outstanding_send_count);
        if let Some(pipeline) = message.pipeline {
            self.compressible_count -= 1;
            self.history.finish_message(sequence, *pipeline);
        }
        release_source(message.source, resources, result);
    }

    /// Fails a message that `peer` has finalized without receiving. It may have been stored and acknowledged before.
    pub fn handle_rejection(&mut self, resources: &mut PairResources, peer: u32, sequence: u64) {
        let error = Error::PeerFinalized { rank: peer };
        if self.messages.contains_key(&sequence) {
            self.remove_message(resources, sequence, Err(error));
        } else if !self.rejected.contains(&sequence) {
            resources.late_error.get_or_insert(error);
        }
        self.rejected.insert(sequence..=sequence);
    }

    pub fn finish_copy(&mut self, resources: &mut PairResources, copy: CopyTask) {
        if let Some(message) = self.messages.get_mut(&copy.id.1) {
            message.replace_source(resources, copy.source);
        }
    }

    pub fn fail_messages(&mut self, resources: &mut PairResources, error: &Error) {
        while let Some((sequence, _)) = self.messages.first_key_value() {
            self.remove_message(resources, sequence, Err(error.clone()));
        }
    }

    pub fn acknowledge_segment(
        &mut self,
        resources: &mut PairResources,
        (sequence, range): SegmentRange,
        is_deferred: bool,
    ) {
        self.update_message(resources, sequence, |message, resources| {
            message.is_envelope_acknowledged = true;
            if is_deferred {
                // The notice of the match can overtake this acknowledgment.
                message.is_deferred = !message.is_matched;
                message.is_inline = false;
                let was_transmitted = std::mem::take(&mut message.transmitted_end) == message.length;
                if let Some(pipeline) = message.pipeline.as_mut().filter(|_| message.is_deferred) {
                    pipeline.discard_chunks();
                }
                message.queue_unacknowledged(&range);
                if message.length <= SMALL_MESSAGE_LENGTH || was_transmitted {
                    message.try_buffer(resources, COPIED_TAIL_LENGTH);
                }
            } else if !range.is_empty() {
                message.unacknowledged.remove_range(&range);
                message.unsent.remove_range(&range);
            }
        });
    }

    /// Acknowledges the messages below `end`. One that awaits only its match ends the pass, so none is visited repeatedly.
    pub fn acknowledge_messages(&mut self, resources: &mut PairResources, end: u64) {
        while let Some((sequence, _)) = self.messages.first_key_value().filter(|(sequence, _)| *sequence < end) {
            self.acknowledge_segment(resources, (sequence, 0..u64::MAX), false);
            if self.messages.contains_key(&sequence) {
                return;
            }
        }
    }

    pub fn handle_match(&mut self, resources: &mut PairResources, sequence: u64) {
        self.update_message(resources, sequence, |message, _| {
            (message.is_matched, message.is_deferred) = (true, false)
        });
    }

    /// Queues a segment of a lost transmission again, as far as it is not acknowledged.
    pub fn requeue_segment(&mut self, resources: &mut PairResources, (sequence, range): &SegmentRange) {
        let Some(message) = self.messages.get_mut(sequence).filter(|_| !Defect::SkipResend.is_active()) else { return };
        // The control lane is not paced, so resent payload there would prolong the congestion that delayed it.
        message.is_inline &= message.length <= ALWAYS_INLINE_LENGTH;
        if !message.is_inline && !range.is_empty() {
            self.update_message(resources, *sequence, |message, _| message.queue_unacknowledged(range));
        } else if !message.is_envelope_acknowledged {
            self.envelope_queue.insert(message.get_queue_key());
        }
    }

    /// Removes envelopes, with their inline data, from the queue until they fill `capacity`.
    pub fn take_envelopes(&mut self, resources: &mut PairResources, capacity: u64) -> Batch {
        let mut batch = Batch::default();
        while batch.compute_length() < capacity
            && batch.segment_ranges.len() < MAX_SEGMENT_COUNT
            && let Some((_, sequence)) = self.envelope_queue.pop_first()
        {
            let message = &self.messages[&sequence];
            let length = if message.is_inline { message.length } else { 0 };
            self.append_segment(resources, &mut batch, (sequence, 0..length), None);
        }
        batch
    }

    /// Moves envelopes from `bulk_envelopes` to `batch` until it fills `capacity`. The shortest payloads accompany theirs.
    fn append_bulk_envelopes(&mut self, resources: &mut PairResources, batch: &mut Batch, capacity: u64) {
        self.bulk_envelopes.start = self.bulk_envelopes.start.max(self.announced_end).max(self.acknowledged_end);
        while batch.compute_length() + SEGMENT_OVERHEAD + ALWAYS_INLINE_LENGTH <= capacity
            && self.credit.is_admitted(self.bulk_envelopes.start)
            && batch.segment_ranges.len() < MAX_SEGMENT_COUNT
            && let Some(sequence) = self.bulk_envelopes.next()
        {
            let is_unsent = |message: &&Message| {
                !(message.is_envelope_acknowledged || message.is_inline) && message.transmitted_end == 0
            };
            let Some(message) = self.messages.get(&sequence).filter(is_unsent) else { continue };
            let has_payload = message.length <= ALWAYS_INLINE_LENGTH && message.pipeline.is_none();
            let range = 0..if has_payload { message.length } else { 0 };
            if has_payload {
                self.update_message(resources, sequence, |message, _| message.unsent = ByteRanges::default());
            }
            self.append_segment(resources, batch, (sequence, range), None);
        }
    }

    /// Removes data from the backlog until it fills most of `capacity`. A first chunk that is already encoded may exceed
    /// the remainder of a grant, but not a whole one. A frame that `is_urgent` takes only urgent messages.
    pub fn take_chunks(
        &mut self,
        resources: &mut PairResources,
        capacity: u64,
        policy: FramePolicy,
        is_urgent: bool,
    ) -> Batch {
        let mut batch = Batch::default();
        self.append_chunks(resources, &mut batch, (capacity, policy, is_urgent), Self::find_overtaking_chunk);
        self.append_bulk_envelopes(resources, &mut batch, capacity);
        self.append_chunks(resources, &mut batch, (capacity, policy, is_urgent), |outbound| {
            outbound.bulk_queue.get_next_message().filter(|_| !is_urgent || outbound.estimate_urgent_length().is_some())
        });
        batch
    }

    /// Returns the next message of the bulk lane if it has a priority and needs none of `bulk_envelopes`.
    fn find_overtaking_chunk(&self) -> Option<u64> {
        let (_, sequence) = self.bulk_queue.get_prioritized_message()?;
        self.messages[&sequence].class.overtaking.is_some().then_some(sequence)
    }

    fn append_chunks(
        &mut self,
        resources: &mut PairResources,
        batch: &mut Batch,
        (capacity, policy, is_urgent): (u64, FramePolicy, bool),
        select_message: impl Fn(&Self) -> Option<u64>,
    ) {
        let mut room = capacity.saturating_sub(batch.compute_length());
        while room >= MIN_CHUNK_LENGTH.max(capacity / 8)
            && batch.payload_length as u64 + u64::from(batch.saved_length) + MAX_PAYLOAD_LENGTH as u64
                <= MAX_DECODED_LENGTH
            && batch.segment_ranges.len() < MAX_SEGMENT_COUNT
            && let Some(sequence) = select_message(self)
        {
            let (mut next, is_prioritized) = (None, self.bulk_queue.get_prioritized_message().is_some());
            self.update_message(resources, sequence, |message, _| {
                next = message.take_chunk(room, batch.segment_ranges.is_empty(), policy);
            });
            let Some((range, encoded)) = next else { break };
            // The rank limits urgent frames. A pair that had used up its own share would wait for the rank's rotation.
            if !is_urgent {
                let message_length = self.messages[&sequence].length;
                self.bulk_queue.record_chunk(sequence, message_length, range.end - range.start, is_prioritized);
            }
            self.append_segment(resources, batch, (sequence, range), encoded);
            room = capacity.saturating_sub(batch.compute_length());
        }
    }

    /// Appends `encoded`, or else the raw data of the segment.
    fn append_segment(
        &mut self,
        resources: &mut PairResources,
        batch: &mut Batch,
        (sequence, range): SegmentRange,
        encoded: Option<EncodedChunk>,
    ) {
        let message = self.messages.get_mut(&sequence).expect("a segment_range belongs to an outstanding message");
        self.inline_backlog -= std::mem::take(&mut message.inline_backlog);
        batch.segment_ranges.push((sequence, range.clone()));
        if range.is_empty() {
            return batch.push_segment(message.create_segment(sequence, None));
        }
        let length = range.end - range.start;
        let payload_length = encoded.as_ref().map_or(length as usize, |chunk| chunk.bytes.len());
        let chunk = if let Some(EncodedChunk { header, bytes }) = encoded {
            batch.chunks.push(ChunkData::Encoded(bytes));
            batch.saved_length += header.length - payload_length as u32;
            resources.statistics.saved_bytes += length - payload_length as u64;
            resources.statistics.predicted_bytes += header.reference.map_or(0, |_| length);
            header
        } else {
            batch.chunks.push(ChunkData::Raw(message.source.clone()));
            Chunk { offset: range.start, length: length as u32, ..Chunk::default() }
        };
        batch.payload_length += payload_length;
        batch.push_segment(message.create_segment(sequence, Some(chunk)));

        let resent_length = message.transmitted_end.clamp(range.start, range.end) - range.start;
        resources.statistics.resent_bytes += resent_length;
        resources.statistics.sent_bytes += length - resent_length;
        message.transmitted_end = message.transmitted_end.max(range.end);
        if range.end == message.length {
            self.record_last_chunk(resources, sequence);
        }
        self.start_postponed_copies(resources);
    }
}
