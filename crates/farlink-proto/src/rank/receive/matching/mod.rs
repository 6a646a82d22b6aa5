//! Receives and unmatched messages of all peers.

mod held;

use std::collections::{BTreeSet, VecDeque};

use self::held::HeldMessages;
use crate::defect::Defect;
use crate::rank::api::{Claim, ClaimedMessage, Error, OperationId, RankEvent, ReceiveBuffer, ReceiveRequest};
use crate::rank::pair_table::PairTable;
use crate::rank::receive::early_matcher::EarlyMatcher;
use crate::rank::receive::inbound::Order;
use crate::waits::MessageQueues;
use crate::{Envelope, Matcher, Pattern};

const PREFETCH_DISTANCE: usize = 8;

/// A message and the receive that takes it.
pub(crate) struct Match {
    pub source: u32,
    pub sequence: u64,
    pub operation: OperationId,
    pub buffer: Box<dyn ReceiveBuffer>,
}

/// The id, the envelope and the sequence number of an unmatched message.
pub(crate) type FoundMessage = (u64, Envelope, u64);

#[derive(Default)]
pub(crate) struct Matching {
    /// Holds each message's sequence number.
    matcher: Matcher<ReceiveRequest, u64>,
    pub early: EarlyMatcher,
    held: HeldMessages,
    /// Messages that a matched probe has removed from matching, as `(source, sequence)`.
    claimed: BTreeSet<(u32, u64)>,
    next_message_id: u64,
}

/// Returns the buffer of `request` if it takes the message of `envelope`. Otherwise the receive fails, and the message remains.
fn accept_message(
    (operation, ReceiveRequest { gate, buffer, .. }): (OperationId, ReceiveRequest),
    envelope: Envelope,
    events: &mut VecDeque<RankEvent>,
) -> Option<Box<dyn ReceiveBuffer>> {
    let capacity = buffer.get_capacity();
    let error = match gate.map_or(Claim::Granted, |gate| gate.claim_receive(&envelope)) {
        Claim::Lost => Error::Cancelled,
        Claim::Granted if envelope.length > capacity => Error::Truncated { envelope, capacity },
        Claim::Granted => return Some(buffer),
    };
    events.push_back(RankEvent::ReceiveCompleted { operation, result: Err(error), buffer });
    None
}

impl Matching {
    pub fn get_receive(&self, operation: OperationId) -> Option<&ReceiveRequest> {
        self.matcher.get_receive(operation.0)
    }

    /// Returns the pattern of the first posted receive that selects `envelope`.
    pub fn find_receive_pattern(&mut self, envelope: &Envelope) -> Option<Pattern> {
        self.matcher.find_receive(envelope).map(|(_, request)| request.pattern)
    }

    pub fn iter_receives(&self) -> impl Iterator<Item = (OperationId, &ReceiveRequest)> {
        self.matcher.iter_receives().map(|(id, _, request)| (OperationId(id), request))
    }

    pub fn inspect_queues(&self, queues: &mut MessageQueues) {
        queues.add_matcher(&self.matcher);
        self.early.inspect_queues(queues);
    }

    /// Returns the number of messages that have arrived before their receives.
    pub fn count_unexpected_messages(&self) -> u64 {
        self.next_message_id
    }

    /// Returns the match of a new receive. Without one, the receive is posted or has failed.
    pub fn add_receive(
        &mut self,
        pairs: &mut PairTable,
        operation: OperationId,
        request: ReceiveRequest,
    ) -> Option<Match> {
        let Some((id, envelope, sequence)) = self.find_available_message(pairs, &request.pattern) else {
            if (request.pattern.source.is_none() || !self.held.is_empty()) && self.selects_message(&request.pattern) {
                self.held.add_receive(&request.pattern);
            }
            self.matcher.insert_receive(operation.0, request.pattern, request);
            return None;
        };
        let buffer = accept_message((operation, request), envelope, &mut pairs.resources.events)?;
        self.remove_message(id, envelope.source, sequence);
        Some(Match { source: envelope.source, sequence, operation, buffer })
    }

    /// Returns the match of a new or promoted message. Without one, the message is stored. `has_payload` tells whether a
    /// receive from any source may match it at once.
    pub fn add_message(
        &mut self,
        (sequence, envelope, order): (u64, Envelope, Order),
        has_payload: impl Fn() -> bool,
        events: &mut VecDeque<RankEvent>,
    ) -> Option<Match> {
        let (source, key) = (envelope.source, (envelope.source, sequence));
        let overtaking = match order {
            Order::Sequential => None,
            Order::Early(overtaking) => Some(overtaking),
            Order::Promoted if self.early.remove_message(source, sequence) => None,
            // A probe has claimed the message.
            Order::Promoted => return None,
        };
        while let Some((id, &ReceiveRequest { pattern, .. })) = self.matcher.find_receive(&envelope) {
            let has_predecessor = !self.held.is_empty() && self.find_first_message(&pattern, source).is_some();
            if let Some(overtaking) = &overtaking {
                if !self.early.check_new_message(&pattern, key, overtaking, has_predecessor) {
                    break;
                }
                self.early.record_observation(key, overtaking, events);
            } else if has_predecessor || (pattern.source.is_none() && !has_payload()) {
                self.hold_message(&envelope);
                break;
            }
            self.matcher.peek_receive(PREFETCH_DISTANCE).inspect(|next| farlink_codec::prefetch_value(&*next.buffer));
            let operation = OperationId(id);
            let request = self.remove_receive(operation).expect("the receive is posted");
            if let Some(buffer) = accept_message((operation, request), envelope, events) {
                return Some(Match { source, sequence, operation, buffer });
            }
        }
        self.next_message_id += 1;
        let id = if Defect::MatchOutOfOrder.is_active() { !self.next_message_id } else { self.next_message_id };
        match overtaking {
            Some(overtaking) => self.early.insert_message(id, envelope, sequence, overtaking),
            None => {
                self.matcher.insert_message(id, envelope, sequence);
                self.held.add_source(source);
            }
        }
        if !matches!(events.back(), Some(RankEvent::ProbeChanged)) {
            events.push_back(RankEvent::ProbeChanged);
        }
        None
    }

    #[inline]
    fn remove_receive(&mut self, operation: OperationId) -> Option<ReceiveRequest> {
        self.matcher.remove_receive(operation.0).inspect(|request| self.held.record_receive_removal(&request.pattern))
    }

    /// Completes an unmatched receive with `error`.
    pub fn fail_receive(&mut self, operation: OperationId, error: Error, events: &mut VecDeque<RankEvent>) {
        if let Some(ReceiveRequest { buffer, .. }) = self.remove_receive(operation) {
            events.push_back(RankEvent::ReceiveCompleted { operation, result: Err(error), buffer });
        }
    }

    /// Returns the message that a new receive with `pattern` would match. If none is available, that is the oldest, unless
    /// it is held.
    pub fn probe_message(&mut self, pairs: &mut PairTable, pattern: &Pattern) -> Option<FoundMessage> {
        let message = self.find_available_message(pairs, pattern).or_else(|| {
            self.find_message(pattern).filter(|(_, envelope, _)| self.matcher.find_receive(envelope).is_none())
        });
        message.inspect(|message| self.record_probe(pattern, message))
    }

    fn remove_message(&mut self, id: u64, source: u32, sequence: u64) {
        self.held.record_message_removal(id);
        if self.matcher.remove_message(id).is_none() {
            self.early.remove_message(source, sequence);
        }
    }

    pub fn claim_message(&mut self, (id, envelope, sequence): FoundMessage) -> ClaimedMessage {
        self.remove_message(id, envelope.source, sequence);
        self.claimed.insert((envelope.source, sequence));
        ClaimedMessage { envelope, sequence }
    }

    /// Returns whether the claim was still valid.
    pub fn release_claim(&mut self, source: u32, sequence: u64) -> bool {
        self.claimed.remove(&(source, sequence))
    }

    /// Removes the messages whose source `is_selected`, and returns them as `(source, sequence)`. Early messages remain,
    /// because a posted receive may match them once they are promoted.
    pub fn remove_messages(&mut self, is_selected: impl Fn(u32) -> bool) -> Vec<(u32, u64)> {
        let stored = self.matcher.iter_messages().filter(|(_, envelope, _)| is_selected(envelope.source));
        let (ids, mut removed): (Vec<_>, Vec<_>) =
            stored.map(|(id, envelope, sequence)| (id, (envelope.source, *sequence))).unzip();
        for id in ids {
            self.held.record_message_removal(id);
            self.matcher.remove_message(id);
        }
        removed.extend(self.claimed.extract_if(.., |(source, _)| is_selected(*source)));
        removed
    }
}
