//! Translates the library's errors for the history.

use farlink::{Error, Job, StartError};
use farlink_proto::JoinError;
use farlink_scenario::{FailureCause, Outcome};
use farlink_sim::classify_cause;

/// Describes the failure of an operation of `rank` with `peer`.
pub(crate) fn describe_failure(error: &Error, job: &Job, rank: u32, peer: Option<u32>) -> Outcome {
    let cause = match error {
        Error::Failed(cause) => classify_cause(cause, job, rank, peer),
        Error::PeerFinalized { world_rank } => FailureCause::Finalized(*world_rank),
        _ => FailureCause::Other,
    };
    Outcome::Failed { cause, message: error.to_string() }
}

pub(crate) fn describe_join_failure(error: &StartError) -> Outcome {
    let is_timeout = matches!(error, StartError::Join(JoinError::Timeout { .. }));
    let cause = if is_timeout { FailureCause::JoinTimeout } else { FailureCause::Other };
    Outcome::Failed { cause, message: error.to_string() }
}
