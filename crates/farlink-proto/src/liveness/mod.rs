//! The inputs of a link failure: which probes a relay sends to another site, and what their answers prove.
//!
//! Nothing here reads a rate, a queue or a stream. The data plane reads [`LinkMonitor::is_up`].

mod full_size;
#[cfg(test)]
mod model;
mod monitor;

pub(crate) use self::full_size::{Direction, FullSizeSchedule};
pub(crate) use self::monitor::LinkMonitor;
