//! A rank's buffers and log, which the threads of an exchange share.

use std::mem;
use std::time::Duration;

use farlink_scenario::workload::{Message, MessageKind, PayloadGenerator};
use farlink_scenario::{Event, EventKind, LatencySample, Operation, Outcome, ResendSample};

use crate::protocol::Log;

/// The contents of a receive buffer before the receive, so that bytes that were never written cannot verify.
const POISON_VALUE: u64 = 0x7ff4_dead_7ff4_dead;

/// The digest of a payload that equals no message.
const UNKNOWN_PAYLOAD_DIGEST: u64 = u64::MAX;

/// The operation id of the join. Sends and receives have smaller ids.
pub(crate) const JOIN_ID: u64 = u64::MAX - 1;
/// The operation id of the finalization.
pub(crate) const FINALIZE_ID: u64 = u64::MAX;

/// Returns the operation id of the reduction that precedes `exchange`. No message has an index this large.
pub(crate) fn compute_reduction_id(exchange: u32) -> u64 {
    u64::from(exchange) << 32 | (1 << 31)
}

/// Identifies a message of an exchange. It serves as the digest of the send, and a receive gets it only after a
/// comparison of every value. It is also the operation id, because no rank sends to itself.
pub(crate) fn compute_message_id(exchange: u32, message: &Message) -> u64 {
    u64::from(exchange) << 32 | u64::from(message.index)
}

/// A receive that succeeded, and whose event has no digest yet.
struct UnverifiedReceive {
    exchange: u32,
    slot: usize,
    event_index: usize,
}

/// A slot is an index into the rank's messages and buffers.
pub(crate) struct Recorder {
    rank: u32,
    messages: Vec<Message>,
    payloads: PayloadGenerator,
    /// The buffer of a pending operation is empty.
    buffers: Vec<Vec<u64>>,
    unverified_receives: Vec<UnverifiedReceive>,
    resent_bytes: u64,
    log: Log,
}

impl Recorder {
    pub(crate) fn new(rank: u32, messages: Vec<Message>, payloads: PayloadGenerator) -> Self {
        let buffers = vec![Vec::new(); messages.len()];
        Self {
            rank,
            messages,
            payloads,
            buffers,
            unverified_receives: Vec::new(),
            resent_bytes: 0,
            log: Log::default(),
        }
    }

    /// Writes every buffer, so that no page fault falls into the exchange.
    pub(crate) fn prepare_buffers(&mut self, exchange: u32) {
        for (message, buffer) in self.messages.iter().zip(&mut self.buffers) {
            if message.source == self.rank {
                buffer.resize(message.get_value_count(), 0);
                self.payloads.fill_payload(exchange, message, buffer);
            } else {
                buffer.clear();
                buffer.resize(message.get_value_count(), POISON_VALUE);
            }
        }
    }

    pub(crate) fn record_event(&mut self, time: Duration, operation_id: u64, kind: EventKind) {
        self.log.events.push(Event { time, operation_id, kind });
    }

    /// Records that the operation of `slot` is being posted, and returns its buffer.
    pub(crate) fn record_post(&mut self, time: Duration, exchange: u32, slot: usize) -> Vec<u64> {
        let message @ Message { source, destination, tag, length, .. } = self.messages[slot];
        let id = compute_message_id(exchange, &message);
        let operation = if source == self.rank {
            Operation::Send { destination, context: 0, tag, length, digest: id, is_synchronous: false }
        } else {
            Operation::Receive { source: Some(source), context: 0, tag: Some(tag) }
        };
        self.record_event(time, id, EventKind::Post(operation));
        mem::take(&mut self.buffers[slot])
    }

    /// Records the outcome of the operation of `slot`. [`Self::take_log`] sets the digest of a receive.
    pub(crate) fn record_outcome(
        &mut self,
        time: Duration,
        exchange: u32,
        slot: usize,
        outcome: Outcome,
        buffer: Vec<u64>,
    ) {
        if matches!(outcome, Outcome::Received { .. }) {
            self.unverified_receives.push(UnverifiedReceive { exchange, slot, event_index: self.log.events.len() });
        }
        self.buffers[slot] = buffer;
        self.record_event(time, compute_message_id(exchange, &self.messages[slot]), EventKind::Complete(outcome));
    }

    /// Records how late the operation of `slot` is posted, if it sends a control message.
    pub(crate) fn record_lateness(&mut self, slot: usize, lateness: Duration) {
        if self.messages[slot].kind == MessageKind::Control && self.messages[slot].source == self.rank {
            self.log.send_lateness.push(lateness);
        }
    }

    /// Records the latency of the receive of `slot`, if it is a control message.
    pub(crate) fn record_latency(&mut self, now: Duration, exchange_start: Duration, slot: usize) {
        let Message { kind, send_offset, shares_bulk_pair, .. } = self.messages[slot];
        if kind == MessageKind::Control {
            let time = exchange_start + send_offset;
            self.log.control_latencies.push(LatencySample {
                time,
                latency: now.saturating_sub(time),
                shares_bulk_pair,
            });
        }
    }

    pub(crate) fn record_gauges(&mut self, time: Duration, statistics: &farlink::RankStatistics) {
        let peak = &mut self.log.peak_memory;
        peak.send_buffer = peak.send_buffer.max(statistics.buffered_send_bytes);
        peak.receive_buffer = peak.receive_buffer.max(statistics.buffered_receive_bytes);
        peak.compression_history = peak.compression_history.max(statistics.history_bytes);
        if statistics.resent_bytes > self.resent_bytes {
            let resent_bytes = statistics.resent_bytes - mem::replace(&mut self.resent_bytes, statistics.resent_bytes);
            self.log.resend_increments.push(ResendSample { time, resent_bytes });
        }
    }

    /// Records every counter by its field name, and the gauges.
    pub(crate) fn record_statistics(&mut self, time: Duration, statistics: &farlink::RankStatistics) {
        self.record_gauges(time, statistics);
        let fields = serde_json::to_value(statistics).expect("statistics are plain integers");
        let counters = fields.as_object().into_iter().flatten().filter(|(name, _)| !name.starts_with("buffered_"));
        self.log.counters = counters.filter_map(|(name, value)| Some((name.clone(), value.as_u64()?))).collect();
    }

    /// Verifies the received payloads, and returns what was recorded since the last call.
    pub(crate) fn take_log(&mut self) -> Log {
        for receive in mem::take(&mut self.unverified_receives) {
            let mut kind = self.log.events[receive.event_index].kind.clone();
            if let EventKind::Complete(Outcome::Received { length, digest, .. }) = &mut kind {
                *digest = self.identify_payload(&receive, *length);
            }
            self.log.events[receive.event_index].kind = kind;
        }
        let peak_memory = self.log.peak_memory;
        mem::replace(&mut self.log, Log { peak_memory, ..Log::default() })
    }

    /// Returns the id of the message whose payload was received. The search covers the other messages of this and the
    /// previous exchange, so that the checker can tell a reordered or duplicated message from a corrupted one.
    fn identify_payload(&self, receive: &UnverifiedReceive, length: u64) -> u64 {
        let buffer = &self.buffers[receive.slot];
        let values = &buffer[..buffer.len().min(length as usize / size_of::<u64>())];
        let exchanges = receive.exchange.saturating_sub(1)..=receive.exchange;
        let other_messages = exchanges.flat_map(|exchange| self.messages.iter().map(move |other| (exchange, other)));
        std::iter::once((receive.exchange, &self.messages[receive.slot]))
            .chain(other_messages)
            .find(|(exchange, message)| self.payloads.verify_payload(*exchange, message, values))
            .map_or(UNKNOWN_PAYLOAD_DIGEST, |(exchange, message)| compute_message_id(exchange, message))
    }
}

#[cfg(test)]
mod tests {
    use farlink_scenario::workload::{Plan, Workload};

    use super::*;

    /// Returns the digest that the receiver of control message 0 in exchange 1 records after `write_buffer`.
    fn compute_digest(write_buffer: impl FnOnce(&Plan, &mut [u64])) -> u64 {
        let workload = Workload { bytes: Default::default(), control_messages: 2, ..Workload::default() };
        let plan = Plan::new(&workload, &[0..1, 1..2], 7, Duration::from_secs(1)).unwrap();
        let mut recorder = Recorder::new(1, plan.get_messages().to_vec(), PayloadGenerator::new(&workload, 7).unwrap());
        recorder.prepare_buffers(1);
        let mut buffer = recorder.record_post(Duration::ZERO, 1, 0);
        write_buffer(&plan, &mut buffer);
        let outcome = Outcome::Received { source: 0, tag: 0, length: 64, digest: 0 };
        recorder.record_outcome(Duration::ZERO, 1, 0, outcome, buffer);
        match recorder.take_log().events[1].kind {
            EventKind::Complete(Outcome::Received { digest, .. }) => digest,
            ref other => panic!("expected a completed receive, found {other:?}"),
        }
    }

    #[test]
    fn the_digest_names_the_message_that_was_really_received() {
        for (exchange, index) in [(1, 0), (1, 1), (0, 1)] {
            let digest =
                compute_digest(|plan, buffer| plan.fill_payload(exchange, &plan.get_messages()[index], buffer));
            assert_eq!(digest, u64::from(exchange) << 32 | index as u64);
        }
    }

    #[test]
    fn a_corrupt_or_partly_written_buffer_matches_no_message() {
        let corrupt_digest = compute_digest(|plan, buffer| {
            plan.fill_payload(1, &plan.get_messages()[0], buffer);
            buffer[7] ^= 1;
        });
        let partial_digest =
            compute_digest(|plan, buffer| plan.fill_payload(1, &plan.get_messages()[0], &mut buffer[..7]));
        assert_eq!([corrupt_digest, partial_digest], [UNKNOWN_PAYLOAD_DIGEST; 2]);
    }
}
