//! The deadline of a site at which a rank has given up after a declared failure.
//!
//! Other ranks may wait for that rank in ways that nothing can fail or recognize, as in a loop of `MPI_Test`. They may
//! also be writing a checkpoint. So the rank ends its site after `checkpoint_timeout`, whatever the others do.

use std::fmt;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::abi::error::Error;
use crate::state::session::find_session;

/// The evidence that a rank may have omitted a call.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Omission {
    Finalize,
    FailedConstructor,
    /// Only the local leader knows whether the call involves another site, so Farlink cannot fail it. This one starts no
    /// deadline, because the leader may only be late.
    LeaderWait,
}

impl fmt::Display for Omission {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::Finalize => "has called MPI_Finalize",
            Self::FailedConstructor => "has failed to create a communicator",
            Self::LeaderWait => "waits for the local_leader of MPI_Intercomm_create",
        })
    }
}

static FIRST_OMISSION: OnceLock<(Omission, Instant)> = OnceLock::new();

fn record_omission(omission: Omission) {
    FIRST_OMISSION.get_or_init(|| (omission, Instant::now()));
}

/// The call may precede the failure.
pub fn record_finalize() {
    record_omission(Omission::Finalize);
}

pub fn record_failed_constructor() {
    record_omission(Omission::FailedConstructor);
}

/// A peer may pass on `Error::Failed` before the declared failure arrives.
pub fn record_constructor_error(error: &Error) {
    if matches!(error, Error::Failed(_)) || find_session().is_some_and(|session| session.has_failure()) {
        record_failed_constructor();
    }
}

/// Returns how this rank has given up, and for how long it has done so after `failure_time`.
pub(super) fn find_omission(failure_time: Instant) -> Option<(Omission, Duration)> {
    FIRST_OMISSION.get().map(|(omission, time)| (*omission, failure_time.max(*time).elapsed()))
}
