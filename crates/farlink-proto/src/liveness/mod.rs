//! The inputs of a link verdict: which probes a relay sends to another site, and what their answers prove.
//!
//! Nothing here reads a rate, a queue or a stream. The data plane reads [`LinkMonitor::is_up`]. Its own
//! [`ConnectionActivity`] only dates a stall that the probes have shown.

mod full_size;
#[cfg(test)]
mod model;
mod monitor;
mod stall_evidence;

pub(crate) use self::full_size::{Direction, FullSizeSchedule};
pub(crate) use self::monitor::LinkMonitor;
pub(crate) use self::stall_evidence::ConnectionActivity;
