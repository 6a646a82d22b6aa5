//! The calls of a front end.

use std::sync::Arc;

use super::api::{
    ClaimedMessage, Error, OperationId, RankEvent, RankStatistics, ReceiveBuffer, ReceiveRequest, SendMode, SendRequest,
};
use super::compression::{find_job, finish_job, take_job};
use super::membership::finalizer::{Finalizer, SiteOutcome};
use super::send::inline_budget::ALWAYS_INLINE_LENGTH;
use super::send::short::NewSend;
use super::timers::Timer;
use super::{EncodingJob, MessageBudgets, RankEngine};
use crate::{Cause, Envelope, Failure, INITIAL_SEQUENCE, Pattern, RankSet, Time, UnreceivedMessages};

/// A burst is long from this many incomplete operations on. Their caller then gains nothing from sends that complete at once.
const MIN_LONG_BURST_COUNT: u64 = 2048;

impl RankEngine {
    /// Returns the next output for the front end.
    pub fn poll_event(&mut self) -> Option<RankEvent> {
        if self.pairs.resources.events.is_empty() {
            self.pairs.resources.complete_ended_sends();
        }
        let event = self.pairs.resources.events.pop_front()?;
        if let RankEvent::SendCompleted { .. } | RankEvent::ReceiveCompleted { .. } = event {
            self.meter.incomplete_operation_count -= 1;
        }
        Some(event)
    }

    /// Returns the counters and gauges.
    pub fn get_statistics(&self) -> RankStatistics {
        self.pairs.resources.compute_statistics()
    }

    /// Returns the budgets that the rank's local path must share.
    pub fn get_budgets(&self) -> Arc<MessageBudgets> {
        self.pairs.resources.budgets.clone()
    }

    /// Posts a send. Every result, also an immediate one, arrives as an event.
    pub fn post_send(&mut self, now: Time, request: SendRequest) -> OperationId {
        let operation = self.allocate_operation(now);
        let result = self.check_send(request.destination);
        if result.is_ok() && request.mode == SendMode::Blocking && request.buffer.get_length() > ALWAYS_INLINE_LENGTH {
            self.pairs.resources.budgets.follow_link(&self.connections.get_link_report(request.destination));
        }
        match result {
            Ok(()) => self.transmitter.add_message(
                now,
                &mut self.pairs,
                &self.connections,
                NewSend::Posted(operation, request),
            ),
            Err(_) => self.push_event(RankEvent::SendCompleted { operation, result, buffer: request.buffer }),
        }
        self.batch_output(now);
        operation
    }

    /// Runs `post`, which posts `count` operations of a burst. In a long one, a send is not copied before its transmission.
    pub fn post_burst(&mut self, count: usize, post: impl FnOnce(&mut Self)) {
        self.pairs.resources.is_in_long_burst =
            self.meter.incomplete_operation_count + count as u64 >= MIN_LONG_BURST_COUNT;
        post(self);
        self.pairs.resources.is_in_long_burst = false;
    }

    /// Makes the driver call [`Engine::handle_timeout`](crate::Engine::handle_timeout) at `deadline` or earlier.
    pub fn request_timeout(&mut self, deadline: Time) {
        self.timers.schedule_timer(Timer::Batch, deadline);
    }

    /// Returns the sequence number that the next message to `destination` gets, for [`crate::create_cancellation`].
    pub fn get_next_sequence(&self, destination: u32) -> u64 {
        self.pairs.get_pair(destination).map_or(INITIAL_SEQUENCE, |pair| pair.outbound.get_next_sequence())
    }

    /// Posts a receive. Every result, also an immediate one, arrives as an event.
    pub fn post_receive(&mut self, now: Time, request: ReceiveRequest) -> OperationId {
        let operation = self.allocate_operation(now);
        match self
            .check_running()
            .and_then(|()| self.run_state.check_sources(&request.pattern, request.group.as_deref()))
        {
            Ok(()) => self.receiver.post_receive(&mut self.pairs, &self.run_state, operation, request),
            Err(error) => {
                self.push_event(RankEvent::ReceiveCompleted { operation, result: Err(error), buffer: request.buffer })
            }
        }
        self.batch_output(now);
        operation
    }

    /// Completes an unmatched receive with [`Error::Cancelled`]. Any other operation continues.
    pub fn cancel_receive(&mut self, _now: Time, operation: OperationId) {
        self.receiver.cancel_receive(&mut self.pairs, operation);
    }

    /// Like [`cancel_receive`](Self::cancel_receive), but the receive stays posted while it may match a predecessor of a
    /// message that the program has seen. Returns whether it does so. It then matches or is cancelled without a further call.
    pub fn request_cancellation(&mut self, operation: OperationId) -> bool {
        self.receiver.request_cancellation(&mut self.pairs, operation)
    }

    /// Returns the pattern of the receive `operation`, unless it has matched or failed.
    pub fn get_pattern(&self, operation: OperationId) -> Option<Pattern> {
        self.receiver.get_pattern(operation)
    }

    /// Returns whether the program has seen a message whose predecessor `pattern` may select, and that predecessor is still on
    /// its way. The sender is then asked for it. A front end waits until the result is false before it reports a probe
    /// without a message. [`RankEvent::ProbeChanged`] precedes each change of the result.
    pub fn request_overtaken_messages(&mut self, pattern: &Pattern) -> bool {
        self.receiver.request_overtaken_messages(&mut self.pairs, pattern)
    }

    /// Returns whether `pattern` names no source, and a probe would find only messages whose payloads depend on the link.
    /// A blocking probe waits for a change, which [`RankEvent::ProbeChanged`] precedes, or for a site-local message.
    pub fn lacks_payloads(&mut self, pattern: &Pattern, group: Option<&RankSet>) -> bool {
        self.check_running().and_then(|()| self.run_state.check_sources(pattern, group)).is_ok()
            && self.receiver.lacks_payloads(&mut self.pairs, pattern)
    }

    /// Returns the envelope that a receive with these parameters would match next.
    pub fn probe_message(&mut self, pattern: &Pattern, group: Option<&RankSet>) -> Result<Option<Envelope>, Error> {
        self.check_running()?;
        self.run_state.check_sources(pattern, group)?;
        self.receiver.probe_message(&mut self.pairs, &self.run_state, pattern)
    }

    /// Like [`probe_message`](Self::probe_message), but removes the message from matching.
    pub fn claim_message(
        &mut self,
        pattern: &Pattern,
        group: Option<&RankSet>,
    ) -> Result<Option<ClaimedMessage>, Error> {
        self.probe_message(pattern, group)?;
        Ok(self.receiver.claim_message(&mut self.pairs, pattern))
    }

    /// Receives a claimed message. After [`Error::Truncated`] the claim is still valid.
    pub fn post_claimed_receive(
        &mut self,
        now: Time,
        message: &ClaimedMessage,
        buffer: Box<dyn ReceiveBuffer>,
    ) -> OperationId {
        let operation = self.allocate_operation(now);
        match self.check_running().and_then(|()| self.run_state.check_peer(message.envelope.source)) {
            Ok(()) => self.receiver.receive_claimed_message(&mut self.pairs, message, operation, buffer),
            Err(error) => self.push_event(RankEvent::ReceiveCompleted { operation, result: Err(error), buffer }),
        }
        operation
    }

    /// Fails if a declared failure applies between any members of `group`. A collective checks this while it waits.
    pub fn check_group(&self, group: &RankSet) -> Result<(), Error> {
        self.run_state.check_group(group)
    }

    /// Returns whether a send is unacknowledged, or a matched receive lacks data. Its peer may already be finalizing.
    pub fn has_message_in_transit(&self) -> bool {
        self.pairs.resources.outstanding_send_count > 0
            || self.pairs.iter_pairs().any(|(_, pair)| pair.inbound.has_matched_message())
    }

    /// Fails every cross-site operation of the job.
    pub fn revoke_job(&mut self, now: Time) {
        let (rank, site, world) =
            (self.identity.rank, self.identity.get_own_site().name.clone(), self.identity.get_world());
        self.report_failure(now, Failure { first: world.clone(), second: world, cause: Cause::Revoked { rank, site } });
    }

    /// Like `revoke_job`, with [`Cause::Aborted`]. Wait a bounded time for `is_run_log_published` before exiting.
    pub fn abort_job(&mut self, now: Time, code: i32) {
        let (rank, site, world) =
            (self.identity.rank, self.identity.get_own_site().name.clone(), self.identity.get_world());
        self.report_failure(
            now,
            Failure { first: world.clone(), second: world, cause: Cause::Aborted { rank, site, code } },
        );
    }

    /// Adds a declared failure that the front end has made, and publishes it.
    pub fn report_failure(&mut self, now: Time, failure: Failure) {
        self.declare_failure(now, failure);
        self.advance_finalize(now);
    }

    /// Returns whether a relay has confirmed every declared failure that this rank knows.
    pub fn is_run_log_published(&self) -> bool {
        self.connections.is_run_log_published(self.run_state.get_run_log())
    }

    /// Cancels unmatched receives and starts finalization, which ends with [`RankEvent::Finalized`].
    ///
    /// It has no effect unless the rank has joined and is not yet finalizing.
    pub fn begin_finalize(&mut self, now: Time) {
        self.start_finalizer(now, false, SiteOutcome::Success);
    }

    /// Like [`begin_finalize`](Self::begin_finalize), for a rank that also has a local path. No rank's finalize succeeds
    /// before [`record_site_outcome`](Self::record_site_outcome). With `keeps_receives`, the posted receives still match.
    pub fn begin_finalize_with_site(&mut self, now: Time, keeps_receives: bool) {
        self.start_finalizer(now, keeps_receives, SiteOutcome::Pending);
    }

    /// Counts the unreceived messages of this path and the `local` one, and fails the run if one of them is lost.
    ///
    /// Call it once [`is_job_closed`](Self::is_job_closed), so that every cancellation has arrived, and before
    /// [`record_site_outcome`](Self::record_site_outcome), so that no rank can succeed without this declared failure.
    pub fn check_unreceived_messages(&mut self, now: Time, local: &UnreceivedMessages) {
        let paths = [self.receiver.get_unreceived_messages(), local];
        self.meter.unreceived_message_count = paths.iter().map(|messages| messages.get_count()).sum();
        let lost_message = paths.iter().find_map(|messages| messages.find_lost_message());
        if let Some(Envelope { source, tag, length, .. }) = lost_message
            && self.run_state.get_run_log().failures.is_empty()
        {
            let (site, world) = (self.identity.get_own_site().name.clone(), self.identity.get_world());
            let cause = Cause::Unreceived { source, destination: self.identity.rank, site, tag, length };
            // One such declared failure implies those of all other ranks.
            self.report_failure(now, Failure { first: world.clone(), second: world, cause });
        }
    }

    /// Reports the end of the local path's finalize, with the declared failure of its failure if it has failed.
    pub fn record_site_outcome(&mut self, now: Time, failure: Option<Failure>) {
        self.finalizer.as_mut().expect("finalize has begun").record_site_outcome(now, failure);
        self.advance_finalize(now);
    }

    /// Returns whether every rank of the job is finalizing and its envelopes have arrived, or a declared failure fails finalize.
    pub fn is_job_closed(&self) -> bool {
        let run_log = self.run_state.get_run_log();
        !run_log.failures.is_empty() || run_log.closed.contains_all(self.run_state.get_peers())
    }

    fn start_finalizer(&mut self, now: Time, keeps_receives: bool, site_outcome: SiteOutcome) {
        if self.check_running().is_ok() {
            if !keeps_receives {
                self.receiver.cancel_receives(&mut self.pairs);
            }
            self.finalizer = Some(Finalizer::new(self.identity.clone(), site_outcome));
            self.receiver.close_receiver(&mut self.pairs);
            self.advance_finalize(now);
        }
    }

    /// Replaces the contact of the options with the result of `source`, if it has one. It runs when the first relay
    /// accepts this rank. Call this before the engine has a connection.
    pub fn set_contact_source(&mut self, source: impl FnOnce() -> Option<Vec<u8>> + Send + 'static) {
        self.joiner.contact_source = Some(Box::new(source));
    }

    /// Asks each of `ranks` once for its contact, and returns the answers that have arrived since the last call.
    pub fn query_contacts(&mut self, now: Time, ranks: &[u32]) -> Vec<(u32, Vec<u8>)> {
        self.joiner.query_contacts(now, &mut self.connections, ranks)
    }

    /// Returns whether the process of `rank` has exited, or has finalized after a failure and may exit. It takes a declared failure of
    /// that exit, or a relay's answer to [`query_contacts`](Self::query_contacts). Other declared failures also exclude live ranks.
    pub fn is_exit_expected(&self, rank: u32) -> bool {
        let run_log = self.run_state.get_run_log();
        let is_exit = |failure: &Failure| matches!(failure.cause, Cause::Exited { rank: exited, .. } if exited == rank);
        self.joiner.has_exit_report(rank)
            || run_log.failures.iter().any(is_exit)
            || (run_log.confirmed.contains(rank) && self.check_group(&rank.into()).is_err())
    }

    /// Returns whether [`take_encoding_job`](Self::take_encoding_job) would return a job. It takes constant time unless
    /// the backlog or the grants have changed.
    pub fn has_encoding_job(&mut self) -> bool {
        find_job(&self.identity.job, &mut self.pairs, self.connections.count_grants()).is_some()
    }

    /// Returns the next chunk to compress, unless an earlier job is unfinished.
    ///
    /// Delivery never depends on a job: if a grant has waited for its slack, the data goes raw.
    pub fn take_encoding_job(&mut self) -> Option<EncodingJob> {
        take_job(&self.identity.job, &mut self.pairs, self.connections.count_grants())
    }

    /// Chooses the earlier data that predicts the chunk of `job`, which [`EncodingJob::read_chunk`] has read.
    pub fn select_reference(&mut self, job: &mut EncodingJob) {
        self.pairs.update_encoding(job.get_peer(), |outbound, _| outbound.select_reference(job));
    }

    /// Accepts a job from [`take_encoding_job`](Self::take_encoding_job). If it has not run, it is repeated.
    pub fn finish_encoding_job(&mut self, now: Time, job: EncodingJob) {
        finish_job(now, &self.identity.job, &mut self.pairs, job);
    }

    pub(crate) fn check_send(&self, destination: u32) -> Result<(), Error> {
        self.check_running()?;
        self.run_state.check_peer(destination)?;
        self.pairs.resources.budgets.check_send_limit()
    }

    fn allocate_operation(&mut self, now: Time) -> OperationId {
        self.meter.advance_time(now);
        self.meter.incomplete_operation_count += 1;
        self.next_operation += 1;
        OperationId(self.next_operation)
    }

    /// Fails before the join has completed, and after finalize has begun.
    pub fn check_running(&self) -> Result<(), Error> {
        if self.joiner.is_announced() && self.finalizer.is_none() { Ok(()) } else { Err(Error::NotRunning) }
    }
}
