//! The engine of a relay.
pub(crate) mod api;
use crate::*;
use std::sync::Arc;
use farlink_config::Job;
/// One relay's state. After any call, drain `poll_event` as well as `poll_action`.
pub struct RelayEngine;
impl RelayEngine {
    /// Creates the engine of `job.relays[relay]`. `incarnation` is a random number that differs for each process.
    pub fn new(now: Time, job: Arc<Job>, relay: usize, incarnation: u64) -> Self { unimplemented!() }
    /// Drains for these reasons (sensor alarms, a signal). With none, and no operator drain, returns to service.
    pub fn set_drain_reasons(&mut self, now: Time, reasons: Vec<String>) { unimplemented!() }
    /// Sets the lines, such as sensor readings, that `get_status` passes on.
    pub fn set_annotations(&mut self, annotations: Vec<String>) { unimplemented!() }
    /// Returns the progress of a drain. The owner applies its own deadline before it exits.
    pub fn get_drain_state(&self) -> DrainState { unimplemented!() }
    /// Returns the counters and gauges.
    pub fn get_statistics(&self) -> RelayStatistics { unimplemented!() }
    /// Returns everything that an operator sees.
    pub fn get_status(&self, now: Time) -> RelayStatus { unimplemented!() }
    /// Returns the next change that is worth a log line.
    pub fn poll_event(&mut self) -> Option<RelayEvent> { unimplemented!() }
}
impl Engine for RelayEngine {
    fn handle_connected(&mut self, now: Time, connection: ConnectionId, segment_size: Option<u32>) { unimplemented!() }
    fn handle_accepted(&mut self, now: Time, network: Network, segment_size: Option<u32>) -> ConnectionId { unimplemented!() }
    fn handle_input(&mut self, now: Time, connection: ConnectionId, byte_count: usize, frames: Vec<Frame>) { unimplemented!() }
    fn handle_closed(&mut self, now: Time, connection: ConnectionId, reason: CloseReason) { unimplemented!() }
    fn handle_timeout(&mut self, now: Time) { unimplemented!() }
    fn poll_frame(&mut self, now: Time, connection: ConnectionId) -> Option<Frame> { unimplemented!() }
    fn poll_action(&mut self) -> Option<Action> { unimplemented!() }
    fn poll_timeout(&self) -> Option<Time> { unimplemented!() }
}
