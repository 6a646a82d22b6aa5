//! The engine of a rank.
pub(crate) mod api;
use crate::*;
use std::sync::Arc;
use farlink_config::Job;
/// One rank's cross-site state. After any call, drain `poll_event` as well as `poll_action`.
pub struct RankEngine;
impl RankEngine {
    /// Creates the engine, which starts to join at once.
    pub fn new(now: Time, job: Arc<Job>, options: RankOptions) -> Self { unimplemented!() }
    /// Posts a send. Every result, also an immediate one, arrives as an event.
    pub fn post_send(&mut self, now: Time, request: SendRequest) -> OperationId { unimplemented!() }
    /// Posts a receive. Every result, also an immediate one, arrives as an event.
    pub fn post_receive(&mut self, now: Time, request: ReceiveRequest) -> OperationId { unimplemented!() }
    /// Completes an unmatched receive with [`Error::Cancelled`]. Any other operation continues.
    pub fn cancel_receive(&mut self, now: Time, operation: OperationId) { unimplemented!() }
    /// Continues matching in a context after a gate answered [`Claim::Pending`].
    pub fn resume_matching(&mut self, now: Time, context: u64) { unimplemented!() }
    /// Returns the envelope that a receive with these parameters would match now.
    pub fn probe_message(&self, pattern: &Pattern, group: Option<&RankSet>) -> Result<Option<Envelope>, Error> { unimplemented!() }
    /// Like `probe_message`, but removes the message from matching.
    pub fn claim_message(&mut self, pattern: &Pattern, group: Option<&RankSet>) -> Result<Option<ClaimedMessage>, Error> { unimplemented!() }
    /// Receives a claimed message. After [`Error::Truncated`] the claim is still valid.
    pub fn post_claimed_receive(&mut self, now: Time, message: &ClaimedMessage, buffer: Box<dyn ReceiveBuffer>) -> OperationId { unimplemented!() }
    /// Fails if a verdict applies between any members of `group`. A collective checks this while it waits.
    pub fn check_group(&self, group: &RankSet) -> Result<(), Error> { unimplemented!() }
    /// Fails every cross-site operation of the job.
    pub fn revoke_job(&mut self, now: Time) { unimplemented!() }
    /// Like `revoke_job`, with [`Cause::Aborted`]. Wait a bounded time for `is_ledger_published` before exiting.
    pub fn abort_job(&mut self, now: Time, code: i32) { unimplemented!() }
    /// Returns whether a relay has confirmed every verdict that this rank knows.
    pub fn is_ledger_published(&self) -> bool { unimplemented!() }
    /// Cancels unmatched receives and starts finalization, which ends with [`RankEvent::Finalized`].
    pub fn begin_finalize(&mut self, now: Time) { unimplemented!() }
    /// Returns the next output for the front end.
    pub fn poll_event(&mut self) -> Option<RankEvent> { unimplemented!() }
    /// Returns the counters and gauges.
    pub fn get_statistics(&self) -> RankStatistics { unimplemented!() }
}
impl Engine for RankEngine {
    fn handle_connected(&mut self, now: Time, connection: ConnectionId, segment_size: Option<u32>) { unimplemented!() }
    fn handle_accepted(&mut self, now: Time, network: Network, segment_size: Option<u32>) -> ConnectionId { unimplemented!() }
    fn handle_input(&mut self, now: Time, connection: ConnectionId, byte_count: usize, frames: Vec<Frame>) { unimplemented!() }
    fn handle_closed(&mut self, now: Time, connection: ConnectionId, reason: CloseReason) { unimplemented!() }
    fn handle_timeout(&mut self, now: Time) { unimplemented!() }
    fn poll_frame(&mut self, now: Time, connection: ConnectionId) -> Option<Frame> { unimplemented!() }
    fn poll_action(&mut self) -> Option<Action> { unimplemented!() }
    fn poll_timeout(&self) -> Option<Time> { unimplemented!() }
}
