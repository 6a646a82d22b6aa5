//! What the applications of a run called and got back, and which faults occurred.
//!
//! Every time is measured from the launch of the processes, on one clock.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::fault::Fault;

/// The input of the checker.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// The events of each world rank. A rank posts the operations of one channel in the order of their `Post` events.
    /// The list of a killed rank may be truncated.
    pub ranks: Vec<Vec<Event>>,
    /// The faults that began, from [`crate::FaultSchedule::get_records`].
    pub faults: Vec<FaultRecord>,
    /// When a relay last exited at the end of the drain that a `terminate` fault began; `None` if not measured.
    pub last_termination: Option<Duration>,
    /// The peak memory of each relay, in bytes; empty if not measured.
    pub relay_memory: Vec<u64>,
    /// The peak buffer use of each rank; empty if not measured.
    pub rank_memory: Vec<ProcessMemory>,
    /// When the recording ended. An operation of a live rank that has no `Complete` event by then is a hang.
    pub end: Duration,
    /// Whether `Complete` events are in the order in which the library completed the operations. It is false if the
    /// application only learns of completions in the order in which it polls.
    pub has_exact_completion_order: bool,
    /// Whether the ranks joined with a label, so that a site outlives another's failed start.
    #[serde(default)]
    pub has_label: bool,
    /// How much later than its completion an operation may be recorded. It is zero in virtual time.
    pub time_tolerance: Duration,
}

/// The beginning or the end of an operation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Event {
    /// When it happened.
    pub time: Duration,
    /// Identifies the operation among those of its rank.
    pub operation_id: u64,
    /// What happened.
    pub kind: EventKind,
}

/// The contents of an [`Event`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum EventKind {
    /// The application called the library. Record it before the call.
    Post(Operation),
    /// The operation completed.
    Complete(Outcome),
}

/// A call of the library. Ranks are world ranks, and every communicator contains all ranks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    /// Initialization.
    Join,
    /// A send.
    Send {
        /// The receiving rank.
        destination: u32,
        /// The communicator.
        context: u64,
        /// The tag.
        tag: u32,
        /// The length in bytes.
        length: u64,
        /// Any function of the message's values that is independent of byte order and, with high probability,
        /// differs between different messages.
        digest: u64,
        /// Whether the send may complete only after a receive has matched it.
        is_synchronous: bool,
    },
    /// A receive, or a matched probe together with its receive.
    Receive {
        /// The sending rank, or `None` for any.
        source: Option<u32>,
        /// The communicator.
        context: u64,
        /// The tag, or `None` for any.
        tag: Option<u32>,
    },
    /// A blocking probe, which does not consume the message.
    Probe {
        /// The sending rank, or `None` for any.
        source: Option<u32>,
        /// The communicator.
        context: u64,
        /// The tag, or `None` for any.
        tag: Option<u32>,
    },
    /// A collective operation of all ranks.
    Collective,
    /// Fails every cross-site operation of the job.
    Revoke,
    /// Finalization.
    Finalize,
}

/// The result of an operation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// An operation other than a receive or probe succeeded.
    Done,
    /// A receive or probe succeeded.
    Received {
        /// The sending rank.
        source: u32,
        /// The tag.
        tag: u32,
        /// The length in bytes.
        length: u64,
        /// The function of [`Operation::Send`], computed from the receive buffer. It is ignored for a probe.
        digest: u64,
    },
    /// The operation failed.
    Failed {
        /// What the error names.
        cause: FailureCause,
        /// The error's text.
        message: String,
    },
}

/// What an error names as its cause. History files store the index of the variant, so add new variants at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FailureCause {
    /// This world rank is dead, unreachable or excluded. It may be the caller.
    Rank(u32),
    /// The link between two site indexes is cut.
    Link(usize, usize),
    /// A rank called `revoke`.
    Revoked,
    /// This world rank finalized, so the operation cannot match.
    Finalized(u32),
    /// The join did not complete within `join_timeout`.
    JoinTimeout,
    /// A cause without a variant of its own. No fault justifies it.
    Other,
    /// Every rank was blocked for `deadlock_timeout`.
    Deadlock,
}

/// A fault that began.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultRecord {
    /// The fault.
    pub fault: Fault,
    /// A description for reports, such as `kill relay ocean-1`.
    pub label: String,
    /// When it began.
    pub begin: Duration,
    /// When it ended, if it did.
    pub end: Option<Duration>,
    /// Whether it affected messages in flight. Where the runner leaves it `None`, [`crate::Report::new`] derives it
    /// from the messages that were sent and not yet received during the fault.
    pub hit_traffic: Option<bool>,
}

/// The peak buffer use of a rank, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessMemory {
    /// Copies of buffered sends.
    pub send_buffer: u64,
    /// Payload of unmatched messages.
    pub receive_buffer: u64,
    /// Copies of earlier messages that compression refers to.
    pub compression_history: u64,
}
