//! The messages that arrive at a rank: matching, probes and envelope credit.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::rank::api::{ClaimedMessage, Error, OperationId, RankEvent, ReceiveBuffer, ReceiveRequest};
use crate::rank::membership::run_state::RunState;
use crate::rank::pair_table::PairTable;
use crate::rank::receive::arrival::Arrival;
use crate::rank::receive::inbound::Inbound;
use crate::rank::receive::matching::{Match, Matching};
use crate::rank::resources::PairResources;
use crate::wire::routed::{Route, Selector, Transfer, locate_chunks};
use crate::{Envelope, Frame, Pattern, RankSet, Time, UnreceivedMessages, WireError};

/// While a peer has no credit, demands are repeated at this interval.
pub(crate) const CREDIT_CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Receiver {
    matching: Matching,
    /// Peers that have used all their credit.
    blocked_peers: BTreeSet<u32>,
    /// The patterns of the probes that have found nothing since the last check of `blocked_peers`.
    probed_patterns: RefCell<BTreeSet<Pattern>>,
    /// The sources that such probes have ever named.
    probed_sources: RefCell<RankSet>,
    /// Whether the rank finalizes, and rejects every message without a receive.
    is_closed: bool,
    unreceived: UnreceivedMessages,
}

impl Receiver {
    pub fn get_unreceived_messages(&self) -> &UnreceivedMessages {
        &self.unreceived
    }

    pub fn has_blocked_peers(&self) -> bool {
        !self.blocked_peers.is_empty()
    }

    pub fn iter_receives(&self) -> impl Iterator<Item = &ReceiveRequest> {
        self.matching.iter_receives().map(|(_, request)| request)
    }

    /// Returns the sources that unmatched receives and probes name.
    pub fn list_awaited_sources(&self) -> RankSet {
        let mut sources: RankSet = self.iter_receives().filter_map(|request| request.pattern.source).collect();
        sources.insert_all(&self.probed_sources.borrow());
        sources
    }

    /// Handles the metadata of a peer's frame. Returns the segments, whose acceptance produces the acknowledgment.
    pub fn handle_transfer(
        &mut self,
        now: Time,
        pairs: &mut PairTable,
        (route, transfer, frame): (Route, Transfer, &Frame),
    ) -> Result<Option<Arrival>, WireError> {
        let (peer, payload) = (route.source, &frame.payload);
        if pairs
            .get_pair(peer)
            .zip(route.transmission)
            .is_some_and(|(pair, number)| pair.is_recent_transmission(number))
        {
            pairs.resources.statistics.duplicate_bytes += payload.len() as u64;
            return Ok(None);
        }
        let ranges = locate_chunks(&transfer.segments, payload.len()).ok_or(WireError("a chunk is out of bounds"))?;
        pairs.open_pair(peer);
        // The local path may have freed room, which this frame's payloads must not take before older ones.
        pairs.request_deferred_messages();
        let mut envelopes = Vec::new();
        pairs.update_pair(peer, |pair, resources| {
            pair.handle_metadata(now, resources, peer, &transfer);
            envelopes.extend(std::iter::from_fn(|| pair.inbound.take_next_envelope()));
        });
        for (sequence, envelope) in envelopes {
            if self.matching.add_message(envelope, sequence) {
                self.run_matching(pairs, envelope.context);
            }
            if self.is_closed {
                self.reject_unmatched_messages(pairs);
            }
        }
        if !transfer.segments.is_empty() {
            self.update_inbound(pairs, peer, |_, _| {});
        }
        let segments = transfer.segments.into_iter().zip(ranges);
        let segments = pairs.update_pair(peer, |pair, _| {
            segments.map(|(segment, range)| pair.inbound.prepare_segment(segment, range)).collect::<Vec<_>>()
        });
        let segments = segments.expect("the pair is open");
        let has_content = !segments.is_empty() || route.transmission.is_some();
        Ok(has_content
            .then(|| Arrival::new(&mut pairs.resources, (frame.clone(), transfer.original_seal), route, segments)))
    }

    pub fn post_receive(
        &mut self,
        pairs: &mut PairTable,
        run_state: &RunState,
        operation: OperationId,
        request: ReceiveRequest,
    ) {
        let pattern = request.pattern;
        if self.matching.add_receive(operation, request) {
            self.run_matching(pairs, pattern.context);
        }
        self.fail_unmatchable_receive(pairs, run_state, operation);
        if self.matching.get_receive(operation).is_some() {
            self.demand_messages(pairs, pattern);
        }
    }

    pub fn cancel_receive(&mut self, pairs: &mut PairTable, run_state: &RunState, operation: OperationId) {
        if let Some(context) = self.matching.get_receive(operation).map(|request| request.pattern.context) {
            self.matching.fail_receive(operation, Error::Cancelled, &mut pairs.resources.events);
            self.resume_matching(pairs, run_state, context);
        }
    }

    pub fn resume_matching(&mut self, pairs: &mut PairTable, run_state: &RunState, context: u64) {
        if self.matching.is_suspended(context) {
            self.run_matching(pairs, context);
            pairs.resources.events.push_back(RankEvent::ProbeChanged);
            for operation in self.matching.take_exhausted_receives(context) {
                self.fail_unmatchable_receive(pairs, run_state, operation);
            }
        }
    }

    pub fn probe_message(&self, run_state: &RunState, pattern: &Pattern) -> Result<Option<Envelope>, Error> {
        if let Some((_, envelope, _)) = self.matching.probe_message(pattern) {
            return Ok(Some(envelope));
        }
        if self.has_blocked_peers() {
            self.probed_patterns.borrow_mut().insert(*pattern);
        }
        let Some(rank) = pattern.source else { return Ok(None) };
        self.probed_sources.borrow_mut().insert(rank);
        let is_exhausted =
            run_state.get_run_log().closed.contains(rank) && !self.matching.is_suspended(pattern.context);
        if is_exhausted { Err(Error::PeerFinalized { rank }) } else { Ok(None) }
    }

    pub fn claim_message(&mut self, pattern: &Pattern) -> Option<ClaimedMessage> {
        self.matching.claim_message(pattern).map(|(envelope, sequence)| ClaimedMessage { envelope, sequence })
    }

    pub fn receive_claimed_message(
        &mut self,
        pairs: &mut PairTable,
        message: &ClaimedMessage,
        operation: OperationId,
        buffer: Box<dyn ReceiveBuffer>,
    ) {
        let (envelope, sequence, capacity) = (message.envelope, message.sequence, buffer.get_capacity());
        let error = if envelope.length > capacity {
            Error::Truncated { envelope, capacity }
        } else if self.matching.release_claim(envelope.source, sequence) {
            self.update_inbound(pairs, envelope.source, |inbound, resources| {
                inbound.match_message(resources, sequence, operation, buffer, false);
            });
            return pairs.request_deferred_messages();
        } else {
            Error::Cancelled
        };
        pairs.resources.events.push_back(RankEvent::ReceiveCompleted { operation, result: Err(error), buffer });
    }

    /// Cancels the unmatched receives.
    pub fn cancel_receives(&mut self, pairs: &mut PairTable) {
        for operation in self.list_operations() {
            self.matching.fail_receive(operation, Error::Cancelled, &mut pairs.resources.events);
        }
    }

    /// Rejects the present and future messages without a receive.
    pub fn close_receiver(&mut self, pairs: &mut PairTable) {
        pairs.resources.is_finalizing = true;
        self.is_closed = true;
        self.reject_unmatched_messages(pairs);
        pairs.resources.events.push_back(RankEvent::ProbeChanged);
    }

    /// Forgets the unmatched messages of the ranks that are no longer `peers`.
    pub fn retain_sources(&mut self, peers: &RankSet) {
        self.matching.remove_messages(|source| !peers.contains(source));
    }

    /// Fails the receives that a change of `run_state` has made unmatchable.
    pub fn fail_unmatchable_receives(&mut self, pairs: &mut PairTable, run_state: &RunState) {
        for operation in self.list_operations() {
            self.fail_unmatchable_receive(pairs, run_state, operation);
        }
        for context in self.matching.list_suspended_contexts() {
            self.resume_matching(pairs, run_state, context);
        }
        pairs.resources.events.push_back(RankEvent::ProbeChanged);
    }

    /// Gives the peers without credit what has become free, and repeats the demands.
    pub fn run_credit_timer(&mut self, pairs: &mut PairTable) {
        let mut selectors_by_source = BTreeMap::<_, BTreeSet<_>>::new();
        for Pattern { source, context, tag } in self.iter_receives().map(|request| request.pattern) {
            selectors_by_source.entry(source).or_default().insert(Selector { context, tag });
        }
        for peer in std::mem::take(&mut self.blocked_peers) {
            self.update_inbound(pairs, peer, |_, _| {});
            let sources = [None, Some(peer)].into_iter().filter(|_| self.blocked_peers.contains(&peer));
            let selectors = sources.filter_map(|source| selectors_by_source.get(&source)).flatten().copied().collect();
            pairs.update_pair(peer, |pair, _| pair.inbound.repeat_demands(selectors));
        }
        let patterns = self.probed_patterns.take();
        if !patterns.is_empty() {
            // The next check discards a probe's demand that has not left, so a blocking probe must repeat its call.
            pairs.resources.events.push_back(RankEvent::ProbeChanged);
        }
        patterns.into_iter().for_each(|pattern| self.demand_messages(pairs, pattern));
    }

    fn list_operations(&self) -> Vec<OperationId> {
        self.matching.iter_receives().map(|(operation, _)| operation).collect()
    }

    fn fail_unmatchable_receive(&mut self, pairs: &mut PairTable, run_state: &RunState, operation: OperationId) {
        let Some(request) = self.matching.get_receive(operation) else { return };
        let Pattern { source, context, .. } = request.pattern;
        let result = run_state.check_sources(&request.pattern, request.group.as_deref());
        let error = match (result, run_state.find_closed_source(request)) {
            (Err(error), _) => error,
            (_, Some(_)) if self.matching.is_suspended(context) => {
                return self.matching.add_exhausted_receive(context, operation);
            }
            (_, Some(rank)) if source.is_some() || request.gate.as_ref().is_none_or(|gate| gate.report_exhausted()) => {
                Error::PeerFinalized { rank }
            }
            _ => return,
        };
        self.matching.fail_receive(operation, error, &mut pairs.resources.events);
    }

    fn reject_unmatched_messages(&mut self, pairs: &mut PairTable) {
        let mut unreceived = std::mem::take(&mut self.unreceived);
        for (peer, sequence) in self.matching.remove_messages(|_| true) {
            self.update_inbound(pairs, peer, |inbound, resources| {
                inbound.reject_message(resources, sequence, &mut unreceived)
            });
        }
        self.unreceived = unreceived;
    }

    fn run_matching(&mut self, pairs: &mut PairTable, context: u64) {
        while let Some(Match { source, sequence, operation, buffer }) =
            self.matching.poll_match(context, &mut pairs.resources.events)
        {
            self.update_inbound(pairs, source, |inbound, resources| {
                inbound.match_message(resources, sequence, operation, buffer, true)
            });
            pairs.request_deferred_messages();
        }
    }

    /// Applies `update` to the messages from `peer`, and then gives the peer the credit that it is due.
    fn update_inbound(
        &mut self,
        pairs: &mut PairTable,
        peer: u32,
        update: impl FnOnce(&mut Inbound, &mut PairResources),
    ) {
        let peer_count = pairs.iter_pairs().len() as u64;
        let is_blocked = pairs.update_pair(peer, |pair, resources| {
            update(&mut pair.inbound, resources);
            pair.inbound.extend_credit(&resources.budgets, resources.receive_budget, peer_count);
            pair.inbound.is_credit_exhausted()
        });
        if is_blocked == Some(true) {
            self.blocked_peers.insert(peer);
        } else {
            self.blocked_peers.remove(&peer);
        }
    }

    /// Demands the messages of `pattern` from the peers without credit. They may wait behind unreceived ones, and a
    /// correct program would then deadlock.
    fn demand_messages(&self, pairs: &mut PairTable, Pattern { source, context, tag }: Pattern) {
        for peer in self.blocked_peers.range(source.map_or(0..=u32::MAX, |source| source..=source)) {
            pairs.update_pair(*peer, |pair, _| pair.inbound.demand_message(Selector { context, tag }));
        }
    }
}
