//! Everything that a rank has yet to send to one peer of its site.

use std::collections::VecDeque;

use farlink_codec::Layout;
use farlink_proto::{Envelope, Error, SendBuffer, SendMode, SendRequest};
use rustc_hash::FxHashMap;

use super::record::{Control, RecordWriter, Transfer};
use crate::request::Request;

/// The longest message that is sent without waiting for the receiver's request.
pub(super) const PUSH_LIMIT: u64 = 128 * 1024;
/// Returns the bytes that a stored message of `length` bytes costs its receiver, including the matching indexes.
#[inline]
pub(super) fn compute_charge(length: u64) -> u64 {
    length.saturating_add(512)
}

/// The longest requested message that passes the payload of longer ones.
const SHORT_LENGTH: u64 = 4096;
/// One call writes at most this many records with payload, so that a non-blocking send returns promptly.
const RECORDS_PER_CALL: usize = 8;

struct OutgoingMessage {
    request: Request,
    buffer: Box<dyn SendBuffer>,
    layout: Layout,
    envelope: Envelope,
    is_synchronous: bool,
    sequence: u64,
    /// Payload bytes written.
    offset: u64,
}

impl OutgoingMessage {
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
        self.request.set_completion(result.map(|()| self.envelope), self.buffer);
    }
}

/// The queues toward one peer. A send completes when its last byte has been copied to the connection.
pub(super) struct Outbox {
    /// Whether the peer has the other byte order. The sender converts, so records carry no layout.
    pub swaps_bytes: bool,
    credit: u64,
    next_sequence: u64,
    controls: VecDeque<Control>,
    /// Messages whose envelopes are unwritten, in posting order.
    posted: VecDeque<OutgoingMessage>,
    /// Messages that wait for the peer's request, by sequence number.
    announced: FxHashMap<u64, OutgoingMessage>,
    /// Messages whose payload may be written: the short ones, and then the others.
    streaming: VecDeque<OutgoingMessage>,
    /// Records that must arrive before this rank exits: the number queued or written, flushed and acknowledged.
    record_count: u64,
    flushed_record_count: u64,
    acknowledged_record_count: u64,
}

impl Outbox {
    pub(super) fn new(credit: u64) -> Self {
        Self {
            swaps_bytes: false,
            credit,
            next_sequence: farlink_proto::INITIAL_SEQUENCE,
            controls: VecDeque::new(),
            posted: VecDeque::new(),
            announced: FxHashMap::default(),
            streaming: VecDeque::new(),
            record_count: 0,
            flushed_record_count: 0,
            acknowledged_record_count: 0,
        }
    }

    #[inline]
    pub(super) fn push_send(&mut self, send: SendRequest, envelope: Envelope, request: Request) {
        let SendRequest { layout, buffer, mode, .. } = send;
        let (is_synchronous, sequence) = (mode == SendMode::Synchronous, self.next_sequence);
        self.next_sequence += 1;
        self.posted.push_back(OutgoingMessage {
            request,
            buffer,
            layout,
            envelope,
            is_synchronous,
            sequence,
            offset: 0,
        });
    }

    pub(super) fn push_control(&mut self, control: Control) {
        self.record_count += u64::from(matches!(control, Control::Reject { .. }));
        self.controls.push_back(control);
    }

    #[inline]
    pub(super) fn count_sends(&self) -> usize {
        self.posted.len() + self.announced.len() + self.streaming.len()
    }

    #[inline]
    pub(super) fn has_output(&self) -> bool {
        !(self.controls.is_empty() && self.posted.is_empty() && self.streaming.is_empty())
    }

    /// Returns whether a message has ever been posted.
    pub(super) fn has_messages(&self) -> bool {
        self.next_sequence != farlink_proto::INITIAL_SEQUENCE
    }

    /// Returns the sequence number of the next message that is posted.
    pub(super) fn get_next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub(super) fn add_credit(&mut self, byte_count: u64) {
        self.credit = self.credit.saturating_add(byte_count);
    }

    pub(super) fn handle_request(&mut self, sequence: u64) {
        if let Some(message) = self.announced.remove(&sequence) {
            self.queue_payload(message);
        }
    }

    /// Fails a message that waits for a request. Returns false if the send has completed or will complete regardless.
    pub(super) fn handle_rejection(&mut self, sequence: u64, error: &Error) -> bool {
        self.announced.remove(&sequence).map(|message| message.complete_send(Err(error.clone()))).is_some()
    }

    pub(super) fn handle_flush_acknowledgment(&mut self, record_count: u64) {
        self.acknowledged_record_count = record_count;
    }

    /// Returns whether the peer has processed everything that can be sent now, and otherwise asks it to confirm that.
    pub(super) fn poll_flush(&mut self) -> bool {
        if !(self.posted.is_empty() && self.streaming.is_empty()) {
            return false;
        }
        if self.flushed_record_count < self.record_count {
            self.flushed_record_count = self.record_count;
            self.controls.push_back(Control::Flush { record_count: self.record_count });
        }
        self.acknowledged_record_count == self.record_count
    }

    /// Fails every incomplete send, and discards the control records.
    pub(super) fn fail_sends(&mut self, error: &Error) {
        self.controls.clear();
        let announced = self.announced.drain().map(|(_, message)| message);
        for message in self.streaming.drain(..).chain(announced).chain(self.posted.drain(..)) {
            message.complete_send(Err(error.clone()));
        }
    }

    /// Writes a whole message as one record, unless it needs a queue, a conversion or more credit.
    #[inline]
    pub(super) fn write_directly(
        &mut self,
        envelope: &Envelope,
        writer: &mut impl RecordWriter,
        fill: impl FnOnce(&mut [u8]),
    ) -> bool {
        let charge = compute_charge(envelope.length);
        let is_written = self.posted.is_empty()
            && !self.swaps_bytes
            && charge <= self.credit
            && envelope.length <= writer.get_fragment_length() as u64
            && writer.write_envelope(envelope, Transfer::Pushed, envelope.length as usize, fill);
        if is_written {
            self.credit -= charge;
            self.next_sequence += 1;
            self.record_count += 1;
        }
        is_written
    }

    /// Writes control records, then envelopes, then fragments. Returns whether it wrote anything.
    #[inline]
    pub(super) fn write_output(&mut self, writer: &mut impl RecordWriter) -> bool {
        let mut has_written = false;
        while let Some(control) = self.controls.front() {
            if !writer.write_control(control) {
                return has_written;
            }
            self.controls.pop_front();
            has_written = true;
        }
        for _ in 0..RECORDS_PER_CALL {
            if !if self.posted.is_empty() { self.write_fragment(writer) } else { self.write_envelope(writer) } {
                break;
            }
            self.record_count += 1;
            has_written = true;
        }
        has_written
    }

    #[inline]
    fn write_envelope(&mut self, writer: &mut impl RecordWriter) -> bool {
        let Some(message) = self.posted.front() else { return false };
        let charge = compute_charge(message.envelope.length);
        let (transfer, length) = if message.is_synchronous {
            (Transfer::Synchronous, 0)
        } else if message.envelope.length > PUSH_LIMIT || charge > self.credit {
            (Transfer::Announced, 0)
        } else {
            (Transfer::Pushed, message.get_next_length(writer.get_fragment_length()))
        };
        let fill = |payload: &mut [u8]| message.read_payload(payload, self.swaps_bytes);
        if !writer.write_envelope(&message.envelope, transfer, length, fill) {
            return false;
        }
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

    fn queue_payload(&mut self, message: OutgoingMessage) {
        let is_short = |message: &OutgoingMessage| message.envelope.length <= SHORT_LENGTH;
        let index = if is_short(&message) { self.streaming.partition_point(is_short) } else { self.streaming.len() };
        self.streaming.insert(index, message);
    }

    fn write_fragment(&mut self, writer: &mut impl RecordWriter) -> bool {
        let Some(message) = self.streaming.front_mut() else { return false };
        let length = message.get_next_length(writer.get_fragment_length());
        if !writer.write_fragment(message.sequence, length, |payload| message.read_payload(payload, self.swaps_bytes)) {
            return false;
        }
        message.offset += length as u64;
        if let Some(message) = self.streaming.pop_front_if(|message| message.offset == message.envelope.length) {
            message.complete_send(Ok(()));
        }
        true
    }
}
