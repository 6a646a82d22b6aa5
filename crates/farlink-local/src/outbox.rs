//! Everything that a rank has yet to send to one peer of its site.

use std::collections::VecDeque;
use std::sync::Arc;

use farlink_codec::Layout;
use farlink_proto::{
    CopyCharge, Envelope, Error, MAX_UNRECEIVED_LENGTH, MessageBudgets, OutstandingSend, SendBuffer, SendCredit,
    SendMode, SendRequest,
};
use rustc_hash::FxHashMap;

use super::record::{Control, RecordWriter, SendFlags, Transfer};
use farlink_runtime_core::Request;

/// The longest message that is sent without waiting for the receiver's request.
pub(crate) const PUSH_LIMIT: u64 = 128 * 1024;
/// Returns the bytes that a stored message of `length` bytes costs its receiver, including the matching indexes.
#[inline]
pub(crate) fn compute_charge(length: u64) -> u64 {
    length.saturating_add(512)
}

/// The longest requested message that passes the payload of longer ones.
const SHORT_LENGTH: u64 = 4096;
/// One call writes at most this many records with payload, so that a non-blocking send returns promptly.
const RECORDS_PER_CALL: usize = 8;
/// Envelopes pass requested payload, and short payload passes long payload, by at most this many bytes. Beyond that they
/// share the connection equally.
const MAX_LEAD_BYTES: u64 = 64 << 10;

/// One step copies at most this many bytes of a message, because it holds the lock that answers to probes need.
const COPY_STEP_LENGTH: u64 = 1 << 20;

/// The state of [`Outbox::advance_copy`] for one message.
#[derive(Default)]
pub(crate) struct PartialCopy {
    /// The payload bytes that had been written at the last call.
    written_length: u64,
    bytes: Vec<u8>,
    charge: Option<CopyCharge>,
    /// The last part of `send_buffer` is reserved for sends that a thread waits for.
    is_blocking: bool,
}

impl PartialCopy {
    pub(crate) fn for_blocking_send() -> Self {
        Self { is_blocking: true, ..Self::default() }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CopyProgress {
    /// The message does not fit `send_buffer` now, or its receiver is reading it.
    Postponed,
    Partial,
    /// The send has completed.
    Complete,
}

/// Whose buffer a message reads.
enum Owner {
    Caller(Request),
    /// The send has completed, and finalize reports a later failure.
    Copy {
        _charge: CopyCharge,
    },
}

struct OutgoingMessage {
    owner: Owner,
    _outstanding_send: OutstandingSend,
    buffer: Box<dyn SendBuffer>,
    layout: Layout,
    envelope: Envelope,
    is_synchronous: bool,
    flags: SendFlags,
    sequence: u64,
    /// The number of messages that entered `Outbox::streaming` before this one.
    streaming_number: u64,
    /// Payload bytes written.
    offset: u64,
}

impl OutgoingMessage {
    fn is_short(&self) -> bool {
        self.envelope.length <= SHORT_LENGTH
    }

    /// Returns the key by which `Outbox::streaming` is sorted.
    fn get_streaming_key(&self) -> (bool, u64) {
        (!self.is_short(), self.streaming_number)
    }

    /// Returns the length of the next fragment, which ends on a primitive boundary.
    #[inline]
    fn get_next_length(&self, limit: usize) -> usize {
        let end = self.offset + limit as u64;
        let end = if end >= self.envelope.length { self.envelope.length } else { self.layout.align_down(end) };
        (end - self.offset) as usize
    }

    #[inline]
    fn read_payload(&self, destination: &mut [u8], swaps_bytes: bool) {
        if !destination.is_empty() {
            self.buffer.read_range(self.offset, destination);
            if swaps_bytes {
                self.layout.swap_bytes(self.offset, destination);
            }
        }
    }

    #[inline]
    fn complete_send(self, result: Result<(), Error>) {
        if let Owner::Caller(request) = self.owner {
            request.set_completion(result.map(|()| self.envelope), self.buffer);
        }
    }
}

/// The queues toward one peer. A send completes when its last byte has been copied to the connection, or
/// by `advance_copy`.
pub(crate) struct Outbox {
    /// Whether the peer has the other byte order. The sender converts, so records carry no layout.
    pub swaps_bytes: bool,
    credit: u64,
    /// Whether the peer has answered the request for credit.
    is_credit_known: bool,
    /// It also numbers the messages.
    pub envelope_credit: SendCredit,
    last_copied_sequence: Option<u64>,
    /// The ordered ones, and the others, which never wait for them.
    controls: VecDeque<Control>,
    site_controls: VecDeque<Control>,
    /// Messages whose envelopes are unwritten, in posting order.
    posted: VecDeque<OutgoingMessage>,
    /// Messages that wait for the peer's request, by sequence number.
    announced: FxHashMap<u64, OutgoingMessage>,
    /// Direct messages whose buffer the native channel reads, by sequence number.
    lent: FxHashMap<u64, OutgoingMessage>,
    /// Messages whose payload may be written: the short ones, and then the others.
    streaming: VecDeque<OutgoingMessage>,
    /// The keys of those messages, by sequence number.
    streaming_keys: FxHashMap<u64, (bool, u64)>,
    next_streaming_number: u64,
    /// The bytes by which envelopes have passed `streaming`, and by which its short messages have passed the others.
    envelope_lead: u64,
    short_lead: u64,
    /// Records that must arrive before this rank exits: the number queued or written, flushed and acknowledged.
    record_count: u64,
    flushed_record_count: u64,
    acknowledged_record_count: u64,
}

impl Outbox {
    pub(crate) fn new(guaranteed_envelope_count: u64) -> Self {
        Self {
            swaps_bytes: false,
            credit: 0,
            is_credit_known: false,
            envelope_credit: SendCredit::new(guaranteed_envelope_count),
            last_copied_sequence: None,
            controls: VecDeque::new(),
            site_controls: VecDeque::new(),
            lent: FxHashMap::default(),
            posted: VecDeque::new(),
            announced: FxHashMap::default(),
            streaming: VecDeque::new(),
            streaming_keys: FxHashMap::default(),
            next_streaming_number: 0,
            envelope_lead: 0,
            short_lead: 0,
            record_count: 0,
            flushed_record_count: 0,
            acknowledged_record_count: 0,
        }
    }

    #[inline]
    pub(crate) fn push_send(
        &mut self,
        send: SendRequest,
        envelope: Envelope,
        request: Request,
        is_direct: bool,
        budgets: &Arc<MessageBudgets>,
    ) {
        if !self.has_messages() {
            self.push_control(Control::RequestCredit);
        }
        let SendRequest { layout, buffer, mode, .. } = send;
        let (is_synchronous, sequence) = (mode == SendMode::Synchronous, self.get_next_sequence());
        self.envelope_credit.add_message((envelope.context, envelope.tag));
        if envelope.length > MAX_UNRECEIVED_LENGTH {
            request.set_send_sequence(sequence);
        }
        self.posted.push_back(OutgoingMessage {
            flags: SendFlags { is_buffered: buffer.is_buffered(), is_direct },
            owner: Owner::Caller(request),
            _outstanding_send: budgets.add_send(),
            buffer,
            layout,
            envelope,
            is_synchronous,
            sequence,
            streaming_number: 0,
            offset: 0,
        });
    }

    /// Completes the last posted send by a copy, if it is short, has no envelope credit and fits `send_buffer`. It
    /// would otherwise wait for the receives of earlier messages.
    #[inline]
    pub(crate) fn copy_blocked_send(&mut self, budgets: &Arc<MessageBudgets>) {
        let message = self.posted.back().expect("a send is posted");
        if !self.envelope_credit.is_admitted(message.sequence)
            && !message.is_synchronous
            && message.envelope.length <= SHORT_LENGTH
        {
            self.advance_copy(message.sequence, &mut PartialCopy::default(), budgets);
        }
    }

    /// Returns whether the posted message `sequence` is short, and the last copy still waits for the receiver.
    pub(crate) fn follows_waiting_copy(&self, sequence: u64) -> bool {
        let is_waiting =
            |sequence| self.find_posted_index(sequence).is_some() || self.announced.contains_key(&sequence);
        self.last_copied_sequence.is_some_and(is_waiting)
            && self.find_posted_index(sequence).is_some_and(|index| self.posted[index].envelope.length <= PUSH_LIMIT)
    }

    /// Copies the next part of the incomplete send `sequence`. After the last part, the message continues from the copy.
    pub(crate) fn advance_copy(
        &mut self,
        sequence: u64,
        copy: &mut PartialCopy,
        budgets: &Arc<MessageBudgets>,
    ) -> CopyProgress {
        if self.is_lent(sequence) {
            return CopyProgress::Postponed;
        }
        let message = match self.find_posted_index(sequence) {
            Some(index) => Some(&mut self.posted[index]),
            None => self.announced.get_mut(&sequence),
        };
        let message = message.or_else(|| {
            let key = self.streaming_keys.get(&sequence)?;
            let index = self.streaming.binary_search_by_key(key, OutgoingMessage::get_streaming_key).ok()?;
            self.streaming.get_mut(index)
        });
        let message = message.expect("an incomplete send is in a queue");
        let length = message.envelope.length;
        if std::mem::replace(&mut copy.written_length, message.offset) != message.offset {
            return CopyProgress::Postponed;
        }
        let Some(charge) = copy.charge.take().or_else(|| budgets.try_charge_copy(length, copy.is_blocking)) else {
            return CopyProgress::Postponed;
        };
        let start = copy.bytes.len();
        let end = start as u64 + COPY_STEP_LENGTH;
        let end = if end >= length { length } else { message.layout.align_down(end) };
        copy.bytes.reserve_exact(length as usize - start);
        copy.bytes.resize(end as usize, 0);
        if length > 0 {
            message.buffer.read_range(start as u64, &mut copy.bytes[start..]);
        }
        if end < length {
            copy.charge = Some(charge);
            return CopyProgress::Partial;
        }
        let buffer = std::mem::replace(&mut message.buffer, Box::new(std::mem::take(&mut copy.bytes)));
        if let Owner::Caller(request) = std::mem::replace(&mut message.owner, Owner::Copy { _charge: charge }) {
            request.set_completion(Ok(message.envelope), buffer);
        }
        self.last_copied_sequence = Some(sequence);
        CopyProgress::Complete
    }

    fn find_posted_index(&self, sequence: u64) -> Option<usize> {
        sequence.checked_sub(self.posted.front()?.sequence).map(|index| index as usize)
    }

    /// Returns whether the next envelope has credit.
    #[inline]
    fn has_admitted_envelope(&self) -> bool {
        self.posted
            .front()
            .is_some_and(|message| self.is_credit_known && self.envelope_credit.is_admitted(message.sequence))
    }

    pub(crate) fn has_controls(&self) -> bool {
        !(self.controls.is_empty() && self.site_controls.is_empty())
    }

    pub(crate) fn push_control(&mut self, control: Control) {
        self.record_count += u64::from(matches!(control, Control::Reject { .. }));
        if control.is_ordered() { &mut self.controls } else { &mut self.site_controls }.push_back(control);
    }

    #[inline]
    pub(crate) fn count_sends(&self) -> usize {
        self.posted.len() + self.announced.len() + self.streaming.len() + self.lent.len()
    }

    /// Returns whether a send waits for credit or for room on the connection.
    pub(crate) fn has_queued_sends(&self) -> bool {
        !(self.posted.is_empty() && self.streaming.is_empty())
    }

    #[inline]
    pub(crate) fn has_output(&self) -> bool {
        self.has_controls() || self.has_admitted_envelope() || !self.streaming.is_empty()
    }

    /// Returns whether a message has ever been posted.
    pub(crate) fn has_messages(&self) -> bool {
        self.get_next_sequence() != farlink_proto::INITIAL_SEQUENCE
    }

    /// Returns the sequence number of the next message that is posted.
    pub(crate) fn get_next_sequence(&self) -> u64 {
        self.envelope_credit.get_next_sequence()
    }

    pub(crate) fn add_credit(&mut self, byte_count: u64) {
        self.credit = self.credit.saturating_add(byte_count);
        self.is_credit_known = true;
    }

    pub(crate) fn return_credit(&mut self) {
        let byte_count = std::mem::take(&mut self.credit);
        self.push_control(Control::ReturnCredit { byte_count });
    }

    pub(crate) fn handle_request(&mut self, sequence: u64) {
        if let Some(message) = self.announced.remove(&sequence) {
            self.queue_payload(message);
        }
    }

    /// Returns the address and the length of a requested direct message, unless its buffer can no longer be lent.
    pub(crate) fn lend_payload(&mut self, sequence: u64) -> Option<(usize, usize)> {
        let message = self.announced.get(&sequence).filter(|_| !self.swaps_bytes)?;
        let memory = (message.buffer.lend_memory()?, message.envelope.length as usize);
        self.lent.extend(self.announced.remove_entry(&sequence));
        Some(memory)
    }

    pub(crate) fn is_lent(&self, sequence: u64) -> bool {
        self.lent.contains_key(&sequence)
    }

    pub(crate) fn complete_direct_send(&mut self, sequence: u64) {
        self.lent.remove(&sequence).into_iter().for_each(|message| message.complete_send(Ok(())));
    }

    /// Fails a message that waits for a request. Returns false if the send has completed or will complete regardless.
    pub(crate) fn handle_rejection(&mut self, sequence: u64, error: &Error) -> bool {
        let Some(message) = self.announced.remove(&sequence) else { return false };
        let has_caller = matches!(message.owner, Owner::Caller(_));
        message.complete_send(Err(error.clone()));
        has_caller
    }

    pub(crate) fn has_pending_flush(&self) -> bool {
        self.acknowledged_record_count < self.flushed_record_count
    }

    pub(crate) fn handle_flush_acknowledgment(&mut self, record_count: u64) {
        self.acknowledged_record_count = record_count;
    }

    /// Returns whether the peer has processed everything that can be sent now, and otherwise asks it to confirm that.
    pub(crate) fn poll_flush(&mut self) -> bool {
        if self.has_queued_sends() {
            return false;
        }
        if self.flushed_record_count < self.record_count {
            self.flushed_record_count = self.record_count;
            self.controls.push_back(Control::Flush { record_count: self.record_count });
        }
        self.acknowledged_record_count == self.record_count
    }

    /// Fails every incomplete send, and discards the control records.
    pub(crate) fn fail_sends(&mut self, error: &Error) {
        self.controls.clear();
        self.site_controls.clear();
        for (_, mut message) in self.lent.drain() {
            // The native send never ends, and may still read a copy.
            std::mem::forget(std::mem::replace(&mut message.buffer, Box::new(Vec::new())));
            message.complete_send(Err(error.clone()));
        }
        self.streaming_keys.clear();
        let announced = self.announced.drain().map(|(_, message)| message);
        for message in self.streaming.drain(..).chain(announced).chain(self.posted.drain(..)) {
            message.complete_send(Err(error.clone()));
        }
    }

    /// Writes a whole message as one record, unless it needs a queue, a conversion or more credit.
    #[inline]
    pub(crate) fn write_directly(
        &mut self,
        envelope: &Envelope,
        writer: &mut impl RecordWriter,
        fill: impl FnOnce(&mut [u8]),
    ) -> bool {
        let charge = compute_charge(envelope.length);
        let is_written = self.posted.is_empty()
            && !self.is_fragment_due()
            && !self.swaps_bytes
            && charge <= self.credit
            && self.envelope_credit.is_admitted(self.get_next_sequence())
            && envelope.length <= writer.get_fragment_length() as u64
            && writer.write_envelope(envelope, Transfer::Pushed, SendFlags::default(), envelope.length as usize, fill);
        if is_written {
            self.credit -= charge;
            self.record_envelope(envelope.length);
            self.envelope_credit.add_message((envelope.context, envelope.tag));
            self.record_count += 1;
        }
        is_written
    }

    /// Writes the control records that are not ordered. Returns whether it wrote any.
    #[inline]
    pub(crate) fn write_site_controls(&mut self, writer: &mut impl RecordWriter) -> bool {
        write_controls(&mut self.site_controls, writer)
    }

    /// Writes the ordered control records, then envelopes and fragments in turn. Returns whether it wrote anything.
    #[inline]
    pub(crate) fn write_output(&mut self, writer: &mut impl RecordWriter) -> bool {
        let mut has_written = write_controls(&mut self.controls, writer);
        if !self.controls.is_empty() {
            return has_written;
        }
        for _ in 0..RECORDS_PER_CALL {
            let is_envelope_due = self.has_admitted_envelope() && !self.is_fragment_due();
            if !if is_envelope_due { self.write_envelope(writer) } else { self.write_fragment(writer) } {
                break;
            }
            self.record_count += 1;
            has_written = true;
        }
        has_written
    }

    #[inline]
    fn is_fragment_due(&self) -> bool {
        self.envelope_lead >= MAX_LEAD_BYTES && !self.streaming.is_empty()
    }

    /// Counts an envelope that has been written with `length` bytes of payload.
    #[inline]
    fn record_envelope(&mut self, length: u64) {
        self.envelope_lead = if self.streaming.is_empty() { 0 } else { self.envelope_lead + compute_charge(length) };
    }

    #[inline]
    fn write_envelope(&mut self, writer: &mut impl RecordWriter) -> bool {
        let Some(message) = self.posted.front() else { return false };
        let charge = compute_charge(message.envelope.length);
        let (transfer, length) = if message.is_synchronous {
            (Transfer::Synchronous, 0)
        } else if message.flags.is_direct || message.envelope.length > PUSH_LIMIT || charge > self.credit {
            (Transfer::Announced, 0)
        } else {
            (Transfer::Pushed, message.get_next_length(writer.get_fragment_length()))
        };
        let fill = |payload: &mut [u8]| message.read_payload(payload, self.swaps_bytes);
        if !writer.write_envelope(&message.envelope, transfer, message.flags, length, fill) {
            return false;
        }
        self.record_envelope(length as u64);
        let mut message = self.posted.pop_front().expect("the queue has a front");
        if transfer != Transfer::Pushed {
            self.announced.insert(message.sequence, message);
            return true;
        }
        self.credit -= charge;
        message.offset = length as u64;
        if message.offset == message.envelope.length {
            message.complete_send(Ok(()));
        } else {
            self.queue_payload(message);
        }
        true
    }

    fn count_short_payloads(&self) -> usize {
        self.streaming.partition_point(OutgoingMessage::is_short)
    }

    fn queue_payload(&mut self, mut message: OutgoingMessage) {
        message.streaming_number = self.next_streaming_number;
        self.next_streaming_number += 1;
        self.streaming_keys.insert(message.sequence, message.get_streaming_key());
        let index = if message.is_short() { self.count_short_payloads() } else { self.streaming.len() };
        self.streaming.insert(index, message);
    }

    fn write_fragment(&mut self, writer: &mut impl RecordWriter) -> bool {
        let short_count = self.count_short_payloads();
        if short_count == self.streaming.len() {
            self.short_lead = 0;
        }
        let index = if self.short_lead >= MAX_LEAD_BYTES { short_count } else { 0 };
        let Some(message) = self.streaming.get_mut(index) else { return false };
        let length = message.get_next_length(writer.get_fragment_length());
        if !writer.write_fragment(message.sequence, length, |payload| message.read_payload(payload, self.swaps_bytes)) {
            return false;
        }
        let charge = compute_charge(length as u64);
        self.envelope_lead = self.envelope_lead.saturating_sub(charge);
        self.short_lead =
            if message.is_short() { self.short_lead + charge } else { self.short_lead.saturating_sub(charge) };
        message.offset += length as u64;
        if message.offset == message.envelope.length {
            self.streaming_keys.remove(&message.sequence);
            self.streaming.remove(index).expect("the message is in the queue").complete_send(Ok(()));
        }
        true
    }
}

#[inline]
fn write_controls(controls: &mut VecDeque<Control>, writer: &mut impl RecordWriter) -> bool {
    let count = controls.len();
    while controls.pop_front_if(|control| writer.write_control(control)).is_some() {}
    controls.len() < count
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use farlink_config::Job;

    use super::*;

    const FIELD_LENGTH: usize = 1 << 20;

    /// A connection that has room for one record at a time.
    struct FullConnection {
        has_room: bool,
    }

    impl RecordWriter for FullConnection {
        fn get_fragment_length(&self) -> usize {
            64 << 10
        }

        fn write_record(&mut self, length: usize, fill: impl FnOnce(&mut [u8])) -> bool {
            std::mem::take(&mut self.has_room).then(|| fill(&mut vec![0; length])).is_some()
        }
    }

    fn post_message(outbox: &mut Outbox, length: usize, mode: SendMode) -> Request {
        let (request, buffer) = (Request::new(), Box::new(vec![0; length]));
        let send = SendRequest { destination: 1, context: 0, tag: 0, layout: Layout::BYTES, mode, buffer };
        let envelope = Envelope { source: 0, context: 0, tag: 0, length: length as u64 };
        outbox.push_send(send, envelope, request.clone(), false, &MessageBudgets::new(&Job::new("outbox", "unused")));
        request
    }

    /// A linear search gives a ratio of thousands. The minimum of many durations does not depend on the scheduler.
    #[test]
    fn copy_timer_finds_each_requested_message_in_about_the_same_time() {
        const MESSAGE_COUNT: u64 = 20_000;
        let budgets = MessageBudgets::new(&Job { send_buffer: Some(0), ..Job::new("outbox", "unused") });
        let mut outbox = Outbox::new(MESSAGE_COUNT);
        outbox.add_credit(0);
        let start = outbox.get_next_sequence();
        for index in 0..MESSAGE_COUNT {
            post_message(&mut outbox, (SHORT_LENGTH + index % 2) as usize, SendMode::Standard);
        }
        while outbox.write_output(&mut FullConnection { has_room: true }) {}
        (start..start + MESSAGE_COUNT).rev().for_each(|sequence| outbox.handle_request(sequence));
        let mut durations = [0, 1, MESSAGE_COUNT - 2, MESSAGE_COUNT - 1].map(|index| {
            let measure_duration = |_| {
                let start_time = Instant::now();
                for _ in 0..20 {
                    let progress = outbox.advance_copy(start + index, &mut PartialCopy::default(), &budgets);
                    assert!(progress == CopyProgress::Postponed);
                }
                start_time.elapsed()
            };
            (0..100).map(measure_duration).min().unwrap()
        });
        durations.sort();
        assert!(durations[3] < 50 * durations[0], "{durations:?}");
        while outbox.write_output(&mut FullConnection { has_room: true }) {}
        assert_eq!((outbox.count_sends(), outbox.streaming_keys.len()), (0, 0));
    }

    #[test]
    fn requested_field_is_written_within_an_endless_stream_of_shorter_messages() {
        // The first kind is pushed, and the second is requested.
        for (length, mode) in [(32 << 10, SendMode::Standard), (SHORT_LENGTH as usize, SendMode::Synchronous)] {
            let mut outbox = Outbox::new(1 << 20);
            outbox.add_credit(u64::MAX);
            let field = post_message(&mut outbox, FIELD_LENGTH, SendMode::Standard);
            for _ in 0..4 * FIELD_LENGTH / length {
                if outbox.count_sends() < 8 {
                    post_message(&mut outbox, length, mode);
                }
                assert!(outbox.write_output(&mut FullConnection { has_room: true }));
                Vec::from_iter(outbox.announced.keys().copied()).into_iter().for_each(|key| outbox.handle_request(key));
            }
            assert!(field.is_complete(), "beside messages of {length} bytes");
        }
    }
}
