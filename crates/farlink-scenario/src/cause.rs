//! Translates the protocol's promise results into the terms of the history checker, which does not depend on the protocol.

use farlink_config::Job;
use farlink_proto::Cause;

use crate::FailureCause;

/// Returns what `cause` names when it fails an operation of `rank` with `peer`.
pub fn classify_cause(cause: &Cause, job: &Job, rank: u32, peer: Option<u32>) -> FailureCause {
    let named_cause = match cause {
        Cause::Silent { ranks, .. } | Cause::ManyFailed { ranks, .. } => {
            let mut candidates = peer.into_iter().chain([rank]).chain(ranks.iter_ranks());
            candidates.find(|rank| ranks.contains(*rank)).map(FailureCause::Rank)
        }
        Cause::Exited { rank, .. } | Cause::Isolated { rank, .. } | Cause::Unreachable { destination: rank, .. } => {
            Some(FailureCause::Rank(*rank))
        }
        Cause::LinkDown { sites: [first, second], .. } | Cause::LinkStalled { sites: [first, second], .. } => {
            job.find_site(first).zip(job.find_site(second)).map(|(first, second)| FailureCause::Link(first, second))
        }
        Cause::Revoked { .. } => Some(FailureCause::Revoked),
        Cause::Deadlock { .. } => Some(FailureCause::Deadlock),
        Cause::Aborted { .. } | Cause::Unreceived { .. } => None,
    };
    named_cause.unwrap_or(FailureCause::Other)
}
