//! The application of a simulated rank: it posts its part of the scenario's messages, finalizes, and records the results.

use std::sync::Arc;

use farlink_codec::Layout;
use farlink_proto::{Envelope, Error, FinalizeReport, Pattern, ReceiveBuffer, SendBuffer, SendMode, SendRequest};
use parking_lot::Mutex;

use super::scenario::Scenario;
use crate::inbox::Receive;
use crate::protocol::Protocol;
use farlink_runtime_core::Request;
use farlink_runtime_core::Target;

/// The buffer of the operation `index`. Some cannot be lent, and some only at the time of posting.
#[derive(Clone, Default)]
struct Buffer {
    index: usize,
    bytes: Arc<Mutex<Vec<u8>>>,
}

impl SendBuffer for Buffer {
    fn get_length(&self) -> u64 {
        self.bytes.lock().len() as u64
    }

    fn read_range(&self, offset: u64, destination: &mut [u8]) {
        self.bytes.lock().read_range(offset, destination);
    }

    fn can_lend_memory(&self) -> bool {
        self.index % 7 != 6
    }

    fn lend_memory(&self) -> Option<usize> {
        (self.index % 5 != 4).then_some(self.index)
    }
}

impl ReceiveBuffer for Buffer {
    fn get_capacity(&self) -> u64 {
        u64::MAX
    }

    fn begin_message(&mut self, envelope: &Envelope) {
        self.bytes.lock().begin_message(envelope);
    }

    fn write_range(&mut self, offset: u64, source: &[u8]) {
        self.bytes.lock().write_range(offset, source);
    }

    fn find_memory(&self, _length: u64) -> Option<usize> {
        (self.index % 7 != 6).then_some(self.index)
    }
}

pub(super) struct Operation {
    buffer: Buffer,
    pub message_index: usize,
    pub is_send: bool,
    /// The scheduled time, and then the actual one.
    pub post_time: u64,
    /// The time of the completion, and the buffer or the error.
    pub outcome: Option<(u64, Result<Vec<u8>, Error>)>,
}

pub(super) struct Program {
    /// In the order of posting.
    pub operations: Vec<Operation>,
    pub posted_count: usize,
    /// Each incomplete operation's index and request.
    requests: Vec<(usize, Request)>,
    /// Absent once finalize has begun.
    finalize_time: Option<u64>,
    pub report: Option<FinalizeReport>,
    /// The payload that the rank has read from connections, after the first 100 ms.
    pub tcp_payload_byte_count: usize,
}

pub(super) fn create_payload(message_index: usize, length: usize) -> Vec<u8> {
    (0..length).map(|offset| ((offset + 7919 * message_index).wrapping_mul(0x9e37_79b9) >> 11) as u8).collect()
}

impl Program {
    pub(super) fn new(scenario: &Scenario, rank: usize) -> Self {
        let mut operations = Vec::new();
        for (message_index, message) in scenario.messages.iter().enumerate() {
            let (is_send, outcome) = (message.source == rank, None);
            if is_send || message.destination == rank {
                let post_time = if is_send { message.send_time } else { message.receive_time };
                operations.push(Operation { buffer: Buffer::default(), message_index, is_send, post_time, outcome });
            }
        }
        operations.sort_by_key(|operation| operation.post_time);
        Self {
            operations,
            posted_count: 0,
            requests: Vec::new(),
            finalize_time: Some(scenario.finalize_times[rank]),
            report: None,
            tcp_payload_byte_count: 0,
        }
    }

    /// Returns the time of the next call that waits for no completion.
    pub(super) fn find_next_time(&self) -> Option<u64> {
        let has_receive = || self.requests.iter().any(|(index, _)| !self.operations[*index].is_send);
        let post_time = self.operations.get(self.posted_count).map(|operation| operation.post_time);
        post_time.or_else(|| self.finalize_time.filter(|_| !has_receive()))
    }

    pub(super) fn run_calls(&mut self, scenario: &Scenario, protocol: &mut Protocol, now: u64) {
        while self.find_next_time().is_some_and(|time| time <= now) {
            if self.posted_count < self.operations.len() {
                self.post_operation(scenario, protocol, now);
            } else {
                self.finalize_time = None;
                protocol.begin_finalize();
            }
        }
    }

    pub(super) fn collect_completions(&mut self, now: u64) {
        self.requests.retain(|(index, request)| {
            let Some(completion) = request.take_completion() else { return true };
            let operation = &mut self.operations[*index];
            operation.outcome = Some((now, completion.result.map(|_| operation.buffer.bytes.lock().clone())));
            false
        });
    }

    pub(super) fn read_lent_buffer(&self, index: usize) -> Vec<u8> {
        self.operations[index].buffer.bytes.lock().clone()
    }

    /// Only a failure may precede the write.
    pub(super) fn write_lent_buffer(&mut self, index: usize, payload: &[u8]) {
        let operation = &self.operations[index];
        assert!(!matches!(operation.outcome, Some((_, Ok(_)))), "the receive has completed");
        operation.buffer.bytes.lock().copy_from_slice(payload);
    }

    fn post_operation(&mut self, scenario: &Scenario, protocol: &mut Protocol, now: u64) {
        let (operation, request) = (&mut self.operations[self.posted_count], Request::new());
        let message = &scenario.messages[operation.message_index];
        let (source, destination, context, tag) = (message.source as u32, message.destination as u32, 0, message.tag);
        operation.buffer.index = self.posted_count;
        let buffer = Box::new(operation.buffer.clone());
        if operation.is_send {
            let mode = if message.is_synchronous { SendMode::Synchronous } else { SendMode::Standard };
            *buffer.bytes.lock() = create_payload(operation.message_index, message.length);
            let send = SendRequest { destination, context, tag, layout: Layout::BYTES, mode, buffer };
            protocol.post_send(send, Envelope { source, context, tag, length: message.length as u64 }, request.clone());
        } else {
            let pattern =
                Pattern { source: (!message.has_wildcard_receive).then_some(source), context, tag: Some(tag) };
            protocol.post_receive(pattern, Receive::new(buffer, None, Target::Request(request.clone())));
        }
        operation.post_time = now;
        self.requests.push((self.posted_count, request));
        self.posted_count += 1;
    }
}
