//! Translates the library's errors for the history.

use std::collections::HashMap;

use farlink::{Error, Job, StartError};
use farlink_proto::JoinError;
use farlink_scenario::classify_cause;
use farlink_scenario::{Event, EventKind, FailureCause, Outcome};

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
    let cause = match error {
        StartError::Join(JoinError::Timeout { .. }) => FailureCause::JoinTimeout,
        StartError::Join(
            JoinError::LeaderUnreachable { leader: rank, .. }
            | JoinError::FailedStart { rank, .. }
            | JoinError::Unconfirmed { rank, .. },
        ) => FailureCause::Rank(*rank),
        _ => FailureCause::Other,
    };
    Outcome::Failed { cause, message: error.to_string() }
}

/// Gives each [`Error::MemberFailed`] the cause of the error that it quotes, if some rank recorded that error.
pub(crate) fn resolve_member_failures(ranks: &mut [Vec<Event>]) {
    let mut causes = HashMap::new();
    for event in ranks.iter().flatten() {
        if let EventKind::Complete(Outcome::Failed { cause, message }) = &event.kind {
            causes.entry(Error::MemberFailed { cause: message.clone() }.to_string()).or_insert(*cause);
        }
    }
    for event in ranks.iter_mut().flatten() {
        if let EventKind::Complete(Outcome::Failed { cause: cause @ FailureCause::Other, message }) = &mut event.kind {
            *cause = causes.get(message).copied().unwrap_or(FailureCause::Other);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn member_failure_has_a_cause_only_if_a_rank_recorded_the_quoted_error() {
        let create_events = |cause, message| {
            let kind = EventKind::Complete(Outcome::Failed { cause, message });
            vec![Event { time: Default::default(), operation_id: 0, kind }]
        };
        let quote_error =
            |cause, text: &str| create_events(cause, Error::MemberFailed { cause: text.into() }.to_string());
        let mut ranks = [
            quote_error(FailureCause::Other, "rank 7 exited"),
            quote_error(FailureCause::Other, "rank 8 exited"),
            create_events(FailureCause::Rank(7), "rank 7 exited".into()),
        ];
        resolve_member_failures(&mut ranks);
        assert_eq!(ranks[0], quote_error(FailureCause::Rank(7), "rank 7 exited"));
        assert_eq!(ranks[1], quote_error(FailureCause::Other, "rank 8 exited"));
    }
}
