//! The messages that arrive at a rank: matching, probes and envelope credit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::rank::api::{ClaimedMessage, Error, OperationId, RankEvent, ReceiveBuffer, ReceiveRequest};
use crate::rank::membership::run_state::RunState;
use crate::rank::pair_table::PairTable;
use crate::rank::receive::arrival::Arrival;
use crate::rank::receive::inbound::{Inbound, Order};
use crate::rank::receive::matching::{FoundMessage, Match, Matching};
use crate::rank::resources::PairResources;
use crate::wire::routed::{Notice, Route, Selector, Transfer, locate_chunks};
use crate::{Envelope, Frame, Pattern, RankSet, Time, UnreceivedMessages, WireError, find_cancelled_sequence};

/// While a peer has no credit, demands are repeated at this interval.
pub(crate) const CREDIT_CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Receiver {
    matching: Matching,
    /// Peers that have used all their credit.
    blocked_peers: BTreeSet<u32>,
    /// The patterns of the probes that have found nothing, since the last check of `blocked_peers` and their last success.
    probed_patterns: BTreeSet<Pattern>,
    /// The sources that such probes have ever named.
    probed_sources: RankSet,
    /// The receives that are cancelled once no overtaken message can match them.
    marked_receives: BTreeSet<OperationId>,
    /// Whether the rank finalizes, and rejects every message without a receive.
    is_closed: bool,
    unreceived: UnreceivedMessages,
}

impl Receiver {
    pub fn get_unreceived_messages(&self) -> &UnreceivedMessages {
        &self.unreceived
    }

    pub fn get_matching(&self) -> &Matching {
        &self.matching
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
        sources.insert_all(&self.probed_sources);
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
        pairs.update_pair(peer, |pair, resources| pair.handle_metadata(now, resources, peer, &transfer));
        let mut has_answer = false;
        for notice in &transfer.notices {
            if let Notice::InquiryAnswer { selector, end, selected_end } = *notice {
                self.matching.early.record_answer((peer, end), selector, selected_end);
                has_answer = true;
            }
        }
        if has_answer || !transfer.segments.is_empty() {
            self.match_envelopes(pairs, peer);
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
        if let Some(found) = self.matching.add_receive(pairs, operation, request) {
            return self.apply_match(pairs, found);
        }
        self.match_held_messages(pairs);
        self.send_requests(pairs);
        self.fail_unmatchable_receive(pairs, run_state, operation);
        if self.has_blocked_peers()
            && self.matching.get_receive(operation).is_some()
            && !self.matching.selects_message(&pattern)
        {
            self.demand_messages(pairs, pattern);
        }
    }

    #[inline]
    fn apply_match(&mut self, pairs: &mut PairTable, Match { source, sequence, operation, buffer }: Match) {
        self.update_inbound(pairs, source, |inbound, resources, _| {
            inbound.match_message(resources, sequence, operation, buffer)
        });
        pairs.request_deferred_messages();
    }

    #[inline]
    fn match_held_messages(&mut self, pairs: &mut PairTable) {
        while let Some(found) = self.matching.poll_held_match(pairs) {
            self.apply_match(pairs, found);
        }
    }

    /// Examines every held message, and makes a probe that waits for a payload repeat its call.
    pub fn retry_held_messages(&mut self, pairs: &mut PairTable) {
        self.matching.retry_held_messages();
        self.match_held_messages(pairs);
        self.matching.wake_probe(pairs);
    }

    /// Takes one step toward the match of the first message that `pattern` selects, without regard to payloads. Returns
    /// whether that message was held.
    fn force_match(&mut self, pairs: &mut PairTable, pattern: &Pattern) -> bool {
        let Some(found) = self.matching.force_match(pairs, pattern) else { return false };
        found.into_iter().for_each(|found| self.apply_match(pairs, found));
        self.match_held_messages(pairs);
        true
    }

    /// Matches the receive `operation` if a message is held for it. Returns its pattern if it remains unmatched.
    fn force_receive(&mut self, pairs: &mut PairTable, operation: OperationId) -> Option<Pattern> {
        loop {
            let pattern = self.get_pattern(operation)?;
            if !self.force_match(pairs, &pattern) {
                return Some(pattern);
            }
        }
    }

    /// Accepts the verified chunks of a frame. Returns `None` if its pair has failed.
    pub fn accept_chunks(&mut self, pairs: &mut PairTable, arrival: Arrival) -> Option<Result<(), WireError>> {
        let peer = arrival.route.source;
        let segments = if self.matching.awaits_payloads() { &arrival.segments[..] } else { &[] };
        let unmatched = segments.iter().filter(|arrived| !arrived.is_matched);
        let record_count = unmatched.inspect(|arrived| self.matching.record_segment(peer, &arrived.segment)).count();
        let result = pairs.update_pair(peer, |pair, resources| pair.accept_chunks(resources, arrival));
        if record_count > 0 {
            self.match_held_messages(pairs);
            self.matching.wake_probe(pairs);
        }
        result
    }

    pub fn cancel_receive(&mut self, pairs: &mut PairTable, operation: OperationId) {
        self.matching.fail_receive(operation, Error::Cancelled, &mut pairs.resources.events);
        self.match_held_messages(pairs);
    }

    /// See [`RankEngine::request_cancellation`](crate::RankEngine::request_cancellation).
    pub fn request_cancellation(&mut self, pairs: &mut PairTable, operation: OperationId) -> bool {
        let pattern = self.force_receive(pairs, operation);
        let is_marked = pattern.is_some_and(|pattern| self.request_overtaken_messages(pairs, &pattern));
        if is_marked {
            self.marked_receives.insert(operation);
        } else {
            self.cancel_receive(pairs, operation);
        }
        is_marked
    }

    fn retry_cancellations(&mut self, pairs: &mut PairTable) {
        for operation in std::mem::take(&mut self.marked_receives) {
            self.request_cancellation(pairs, operation);
        }
    }

    /// See [`RankEngine::lacks_payloads`](crate::RankEngine::lacks_payloads).
    pub fn lacks_payloads(&mut self, pairs: &mut PairTable, pattern: &Pattern) -> bool {
        let is_waiting = pattern.source.is_none() && self.matching.lacks_payloads(pairs, pattern);
        self.send_requests(pairs);
        is_waiting
    }

    /// Returns the message of a probe. If that depends on a held message, its receive matches first.
    fn find_message(&mut self, pairs: &mut PairTable, pattern: &Pattern) -> Option<FoundMessage> {
        loop {
            let message = self.matching.probe_message(pairs, pattern);
            if message.is_some() || !self.force_match(pairs, pattern) {
                return message;
            }
        }
    }

    pub fn probe_message(
        &mut self,
        pairs: &mut PairTable,
        run_state: &RunState,
        pattern: &Pattern,
    ) -> Result<Option<Envelope>, Error> {
        if let Some((_, envelope, _)) = self.find_message(pairs, pattern) {
            self.probed_patterns.remove(pattern);
            return Ok(Some(envelope));
        }
        self.send_requests(pairs);
        if self.has_blocked_peers() && self.probed_patterns.insert(*pattern) {
            self.demand_messages(pairs, *pattern);
        }
        let Some(rank) = pattern.source else { return Ok(None) };
        self.probed_sources.insert(rank);
        if run_state.get_run_log().closed.contains(rank) { Err(Error::PeerFinalized { rank }) } else { Ok(None) }
    }

    pub fn claim_message(&mut self, pairs: &mut PairTable, pattern: &Pattern) -> Option<ClaimedMessage> {
        self.find_message(pairs, pattern).map(|message| self.matching.claim_message(message))
    }

    /// Returns the pattern of the receive `operation`, unless it has matched.
    pub fn get_pattern(&self, operation: OperationId) -> Option<Pattern> {
        self.matching.get_receive(operation).map(|request| request.pattern)
    }

    /// See [`RankEngine::request_overtaken_messages`](crate::RankEngine::request_overtaken_messages).
    pub fn request_overtaken_messages(&mut self, pairs: &mut PairTable, pattern: &Pattern) -> bool {
        let is_pending = self.matching.early.request_observed_gaps(pattern);
        self.send_requests(pairs);
        is_pending
    }

    /// Asks the senders for the overtaken envelopes on which matching has come to depend.
    fn send_requests(&mut self, pairs: &mut PairTable) {
        while let Some((peer, end)) = self.matching.early.poll_request() {
            pairs.update_pair(peer, |pair, _| pair.inbound.request_overtaken_messages(end));
        }
        while let Some((peer, inquiry)) = self.matching.early.poll_inquiry() {
            pairs.update_pair(peer, |pair, _| pair.inbound.notices.push(inquiry));
        }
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
            self.update_inbound(pairs, envelope.source, |inbound, resources, _| {
                inbound.match_message(resources, sequence, operation, buffer);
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
            self.force_receive(pairs, operation);
            self.cancel_receive(pairs, operation);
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
        self.matching.early.remove_sources(|source| !peers.contains(source));
    }

    /// Fails the receives that a change of `run_state` has made unmatchable.
    pub fn fail_unmatchable_receives(&mut self, pairs: &mut PairTable, run_state: &RunState) {
        for operation in self.list_operations() {
            self.fail_unmatchable_receive(pairs, run_state, operation);
        }
        self.retry_held_messages(pairs);
        self.retry_cancellations(pairs);
        pairs.resources.events.push_back(RankEvent::ProbeChanged);
    }

    /// Gives the peers without credit what has become free, and repeats the demands.
    pub fn run_credit_timer(&mut self, pairs: &mut PairTable) {
        let mut selectors_by_source = BTreeMap::<_, BTreeSet<_>>::new();
        let mut patterns = Vec::from_iter(self.iter_receives().map(|request| request.pattern));
        // A receive with a held message needs no further envelope.
        patterns.retain(|pattern| !self.matching.awaits_payloads() || !self.matching.selects_message(pattern));
        for Pattern { source, context, tag } in patterns {
            selectors_by_source.entry(source).or_default().insert(Selector { context, tag });
        }
        for peer in std::mem::take(&mut self.blocked_peers) {
            self.update_inbound(pairs, peer, |_, _, _| {});
            let sources = [None, Some(peer)].into_iter().filter(|_| self.blocked_peers.contains(&peer));
            let selectors = sources.filter_map(|source| selectors_by_source.get(&source)).flatten().copied().collect();
            pairs.update_pair(peer, |pair, _| pair.inbound.repeat_demands(selectors));
        }
        let patterns = std::mem::take(&mut self.probed_patterns);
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
        if self.matching.awaits_payloads()
            && self
                .matching
                .get_receive(operation)
                .is_some_and(|request| run_state.find_closed_source(request).is_some())
        {
            self.force_receive(pairs, operation);
        }
        let Some(request) = self.matching.get_receive(operation) else { return };
        let source = request.pattern.source;
        let result = run_state.check_sources(&request.pattern, request.group.as_deref());
        let error = match (result, run_state.find_closed_source(request)) {
            (Err(error), _) => error,
            (_, Some(rank)) if source.is_some() || request.gate.as_ref().is_none_or(|gate| gate.report_exhausted()) => {
                Error::PeerFinalized { rank }
            }
            _ => return,
        };
        self.matching.fail_receive(operation, error, &mut pairs.resources.events);
    }

    fn reject_unmatched_messages(&mut self, pairs: &mut PairTable) {
        if self.matching.awaits_payloads() {
            self.list_operations().into_iter().for_each(|operation| _ = self.force_receive(pairs, operation));
        }
        let mut unreceived = std::mem::take(&mut self.unreceived);
        for (peer, sequence) in self.matching.remove_messages(|_| true) {
            self.update_inbound(pairs, peer, |inbound, resources, _| {
                inbound.reject_message(resources, sequence, &mut unreceived)
            });
        }
        self.unreceived = unreceived;
    }

    /// Passes the envelopes of `peer` that may match by now to matching.
    fn match_envelopes(&mut self, pairs: &mut PairTable, peer: u32) {
        let (is_closed, mut matched_envelope) = (self.is_closed, None);
        self.update_inbound(pairs, peer, |inbound, resources, matching| {
            while let Some(message) = inbound.take_next_envelope() {
                let (sequence, envelope, order) = &message;
                let (sequence, envelope, is_early) = (*sequence, *envelope, matches!(order, Order::Early(_)));
                // A finalizing rank may have rejected the cancelled message, and an early cancellation may precede it.
                if let Some(cancelled_sequence) = find_cancelled_sequence(sequence, &envelope)
                    && !(is_closed || is_early)
                {
                    matching.early.remove_message(peer, sequence);
                    inbound.apply_cancellation(resources, sequence, cancelled_sequence);
                    continue;
                }
                let has_payload = || is_closed || inbound.has_payload(sequence) == Some(true);
                if let Some(Match { sequence, operation, buffer, .. }) =
                    matching.add_message(message, has_payload, &mut resources.events)
                {
                    inbound.match_message(resources, sequence, operation, buffer);
                    matched_envelope = if is_early { matched_envelope } else { Some(envelope) };
                }
            }
            matching.early.record_arrivals(peer, inbound.get_received_end(), &mut resources.events);
        });
        pairs.request_deferred_messages();
        self.match_held_messages(pairs);
        // The sender serves a demand once, so the next receive of the channel needs its own.
        if let Some(envelope) = matched_envelope.filter(|_| self.blocked_peers.contains(&peer))
            && let Some(pattern) = self.matching.find_receive_pattern(&envelope)
            && !self.matching.selects_message(&pattern)
        {
            self.demand_messages(pairs, Pattern { source: Some(peer), ..pattern });
        }
        self.send_requests(pairs);
        self.retry_cancellations(pairs);
        if self.is_closed {
            self.reject_unmatched_messages(pairs);
        }
    }

    /// Applies `update` to the messages from `peer`, and then gives the peer the credit that it is due.
    fn update_inbound(
        &mut self,
        pairs: &mut PairTable,
        peer: u32,
        update: impl FnOnce(&mut Inbound, &mut PairResources, &mut Matching),
    ) {
        let peer_count = pairs.iter_pairs().len() as u64;
        let is_blocked = pairs.update_pair(peer, |pair, resources| {
            update(&mut pair.inbound, resources, &mut self.matching);
            pair.inbound.extend_credit(&resources.budgets, resources.receive_budget, peer_count);
            pair.inbound.is_credit_exhausted()
        });
        if is_blocked == Some(true) {
            // A blocking probe must repeat its call, which now demands its message.
            if self.blocked_peers.insert(peer)
                && !matches!(pairs.resources.events.back(), Some(RankEvent::ProbeChanged))
            {
                pairs.resources.events.push_back(RankEvent::ProbeChanged);
            }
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
