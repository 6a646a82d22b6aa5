//! Receives and unmatched messages of all peers, with gates that can suspend a context.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::defect::Defect;
use crate::rank::api::{Claim, Error, OperationId, RankEvent, ReceiveBuffer, ReceiveRequest};
use crate::{Envelope, Matcher, Pattern};

enum Step {
    Receive(OperationId),
    Message { id: u64, envelope: Envelope, sequence: u64 },
}

/// A message and the receive that takes it.
pub(crate) struct Match {
    pub source: u32,
    pub sequence: u64,
    pub operation: OperationId,
    pub buffer: Box<dyn ReceiveBuffer>,
}

#[derive(Default)]
pub(crate) struct Matching {
    /// Holds each message's sequence number.
    matcher: Matcher<(), u64>,
    receives: BTreeMap<OperationId, ReceiveRequest>,
    /// For each context, the steps that have not reached the matcher. A pending claim blocks the first one.
    steps: BTreeMap<u64, VecDeque<Step>>,
    /// Messages that a matched probe has removed from matching, as `(source, sequence)`.
    claimed: BTreeMap<(u32, u64), Envelope>,
    /// By context, the receives whose sources have all finalized while it was suspended.
    exhausted_receives: BTreeMap<u64, BTreeSet<OperationId>>,
    next_message_id: u64,
}

impl Matching {
    pub fn is_suspended(&self, context: u64) -> bool {
        self.steps.contains_key(&context)
    }

    pub fn get_receive(&self, operation: OperationId) -> Option<&ReceiveRequest> {
        self.receives.get(&operation)
    }

    pub fn iter_receives(&self) -> impl Iterator<Item = (OperationId, &ReceiveRequest)> {
        self.receives.iter().map(|(operation, request)| (*operation, request))
    }

    /// Adds a receive. Returns whether the caller should now call `poll_match`.
    pub fn add_receive(&mut self, operation: OperationId, request: ReceiveRequest) -> bool {
        let context = request.pattern.context;
        self.receives.insert(operation, request);
        self.push_step(context, Step::Receive(operation))
    }

    /// Adds a message. Returns whether the caller should now call `poll_match`.
    pub fn add_message(&mut self, envelope: Envelope, sequence: u64) -> bool {
        self.next_message_id += 1;
        let id = if Defect::MatchOutOfOrder.is_active() { !self.next_message_id } else { self.next_message_id };
        self.push_step(envelope.context, Step::Message { id, envelope, sequence })
    }

    fn push_step(&mut self, context: u64, step: Step) -> bool {
        let steps = self.steps.entry(context).or_default();
        steps.push_back(step);
        steps.len() == 1
    }

    /// Runs the steps of `context` until one produces a match, a claim is pending, or none is left.
    pub fn poll_match(&mut self, context: u64, events: &mut VecDeque<RankEvent>) -> Option<Match> {
        loop {
            let steps = self.steps.get_mut(&context)?;
            let (operation, message_id, envelope, sequence) = match steps.front() {
                None => {
                    self.steps.remove(&context);
                    return None;
                }
                Some(&Step::Receive(operation)) => {
                    let pattern = self.receives.get(&operation).map(|request| request.pattern);
                    let found = pattern.and_then(|pattern| self.matcher.find_message(&pattern));
                    let Some((message_id, envelope, &sequence)) = found else {
                        pattern.inspect(|pattern| self.matcher.insert_receive(operation.0, *pattern, ()));
                        steps.pop_front();
                        continue;
                    };
                    (operation, message_id, envelope, sequence)
                }
                Some(&Step::Message { id, envelope, sequence }) => {
                    let Some((receive_id, ())) = self.matcher.find_receive(&envelope) else {
                        self.matcher.insert_message(id, envelope, sequence);
                        steps.pop_front();
                        if !matches!(events.back(), Some(RankEvent::ProbeChanged)) {
                            events.push_back(RankEvent::ProbeChanged);
                        }
                        continue;
                    };
                    (OperationId(receive_id), id, envelope, sequence)
                }
            };
            let request = &self.receives[&operation];
            let capacity = request.buffer.get_capacity();
            match request.gate.as_ref().map_or(Claim::Granted, |gate| gate.claim_receive(&envelope)) {
                Claim::Pending => return None,
                Claim::Lost => self.fail_receive(operation, Error::Cancelled, events),
                Claim::Granted if envelope.length > capacity => {
                    self.fail_receive(operation, Error::Truncated { envelope, capacity }, events);
                }
                Claim::Granted => {
                    steps.pop_front();
                    self.matcher.remove_message(message_id);
                    let buffer = self.remove_receive(operation)?.buffer;
                    return Some(Match { source: envelope.source, sequence, operation, buffer });
                }
            }
        }
    }

    fn remove_receive(&mut self, operation: OperationId) -> Option<ReceiveRequest> {
        self.matcher.remove_receive(operation.0);
        self.receives.remove(&operation)
    }

    /// Completes an unmatched receive with `error`.
    pub fn fail_receive(&mut self, operation: OperationId, error: Error, events: &mut VecDeque<RankEvent>) {
        if let Some(ReceiveRequest { buffer, .. }) = self.remove_receive(operation) {
            events.push_back(RankEvent::ReceiveCompleted { operation, result: Err(error), buffer });
        }
    }

    pub fn probe_message(&self, pattern: &Pattern) -> Option<(u64, Envelope, u64)> {
        let found = self.matcher.find_message(pattern).filter(|_| !self.is_suspended(pattern.context));
        found.map(|(id, envelope, sequence)| (id, envelope, *sequence))
    }

    pub fn claim_message(&mut self, pattern: &Pattern) -> Option<(Envelope, u64)> {
        let (id, envelope, sequence) = self.probe_message(pattern)?;
        self.matcher.remove_message(id);
        self.claimed.insert((envelope.source, sequence), envelope);
        Some((envelope, sequence))
    }

    /// Returns whether the claim was still valid.
    pub fn release_claim(&mut self, source: u32, sequence: u64) -> bool {
        self.claimed.remove(&(source, sequence)).is_some()
    }

    /// Removes the messages whose source `is_selected`, and returns them as `(source, sequence)`.
    pub fn remove_messages(&mut self, is_selected: impl Fn(u32) -> bool) -> Vec<(u32, u64)> {
        let stored = self.matcher.iter_messages().filter(|(_, envelope, _)| is_selected(envelope.source));
        let (ids, mut removed): (Vec<_>, Vec<_>) =
            stored.map(|(id, envelope, sequence)| (id, (envelope.source, *sequence))).unzip();
        for id in ids {
            self.matcher.remove_message(id);
        }
        removed.extend(self.claimed.extract_if(.., |(source, _), _| is_selected(*source)).map(|(key, _)| key));
        for steps in self.steps.values_mut() {
            steps.retain(|step| match step {
                Step::Message { envelope, sequence, .. } if is_selected(envelope.source) => {
                    removed.push((envelope.source, *sequence));
                    false
                }
                _ => true,
            });
        }
        removed
    }

    /// Remembers a receive that fails unless a step of its suspended `context` matches it.
    pub fn add_exhausted_receive(&mut self, context: u64, operation: OperationId) {
        self.exhausted_receives.entry(context).or_default().insert(operation);
    }

    /// Returns those receives, once `context` is no longer suspended.
    pub fn take_exhausted_receives(&mut self, context: u64) -> BTreeSet<OperationId> {
        if self.is_suspended(context) { None } else { self.exhausted_receives.remove(&context) }.unwrap_or_default()
    }

    pub fn list_suspended_contexts(&self) -> Vec<u64> {
        self.steps.keys().copied().collect()
    }
}
