//! The application of a simulated rank: it posts its part of the scenario's messages, finalizes, and records the results.

use farlink_codec::Layout;
use farlink_proto::{Envelope, Error, FinalizeReport, Pattern, SendMode, SendRequest};

use super::scenario::Scenario;
use crate::inbox::Receive;
use crate::protocol::Protocol;
use farlink_runtime_core::Request;
use farlink_runtime_core::Target;

pub(super) struct Operation {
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
                operations.push(Operation { message_index, is_send, post_time, outcome });
            }
        }
        operations.sort_by_key(|operation| operation.post_time);
        Self {
            operations,
            posted_count: 0,
            requests: Vec::new(),
            finalize_time: Some(scenario.finalize_times[rank]),
            report: None,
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
            self.operations[*index].outcome =
                Some((now, completion.result.map(|_| *completion.buffer.downcast().unwrap())));
            false
        });
    }

    fn post_operation(&mut self, scenario: &Scenario, protocol: &mut Protocol, now: u64) {
        let (operation, request) = (&mut self.operations[self.posted_count], Request::new());
        let message = &scenario.messages[operation.message_index];
        let (source, destination, context, tag) = (message.source as u32, message.destination as u32, 0, message.tag);
        if operation.is_send {
            let mode = if message.is_synchronous { SendMode::Synchronous } else { SendMode::Standard };
            let buffer = Box::new(create_payload(operation.message_index, message.length));
            let send = SendRequest { destination, context, tag, layout: Layout::BYTES, mode, buffer };
            protocol.post_send(send, Envelope { source, context, tag, length: message.length as u64 }, request.clone());
        } else {
            let pattern =
                Pattern { source: (!message.has_wildcard_receive).then_some(source), context, tag: Some(tag) };
            protocol.post_receive(
                pattern,
                Receive::new(Box::new(Vec::<u8>::new()), None, Target::Request(request.clone())),
            );
        }
        operation.post_time = now;
        self.requests.push((self.posted_count, request));
        self.posted_count += 1;
    }
}
