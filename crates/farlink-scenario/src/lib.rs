//! What the two fault runners, `farlink run` and `farlink sim`, have in common.
//!
//! A runner loads a [`Scenario`], runs its [`workload`] while a [`FaultSchedule`] says when each [`Fault`] begins and
//! ends, and records a [`History`]. [`check_history`] tests that history against Farlink's promises, and a [`Report`]
//! holds the result. The checker shares no logic with the protocol: only the optional `classify_cause` uses that crate.

#[cfg(feature = "protocol-causes")]
mod cause;
mod checker;
mod fault;
mod fault_entry;
mod history;
mod neighbor;
mod pair_link;
mod parse;
mod policer;
mod report;
mod scenario;
mod schedule;
pub mod workload;

#[cfg(feature = "protocol-causes")]
pub use cause::classify_cause;
pub use checker::{check_history, compute_min_rate, compute_stall_deadline};
pub use fault::{Fault, LanEffect, LinkEffect, LinkScope, SensorKind, Target, compute_available_rate};
pub use fault_entry::{Action, FaultEntry};
pub use history::{Event, EventKind, FailureCause, FaultRecord, History, Operation, Outcome, ProcessMemory};
pub use neighbor::{Neighbor, NeighborFault};
pub use pair_link::{PairExchanges, PairLink};
pub use policer::Policer;
pub use report::{
    CheckResult, ExchangeCost, ExchangeRecord, LatencySample, LinkKind, Measurements, ProcessorTicks, Promise,
    PromiseResult, RankPhases, RelaySample, RelayTimeline, Report, ResendSample, Violation,
};
pub use scenario::{
    Endianness, ExpectedOutcome, FORMAT_VERSION, Link, OperationMix, PACKET_OVERHEAD_BYTES, Scenario, Site,
};
pub use schedule::{FaultSchedule, FaultStep, Phase};
