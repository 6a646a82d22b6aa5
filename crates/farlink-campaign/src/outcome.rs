//! Why an attempt or a launch ends.

use farlink_config::Job;
use farlink_proto::{Cause, Failure, RankSet};
use serde::{Deserialize, Serialize};

/// The cause of an end. Each `site` is an index into `Job::sites`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the enum's documentation describes `site`")]
pub enum OutcomeKind {
    /// Every site's command has succeeded in one attempt.
    Finished,
    /// The earliest deadline of the sites is near.
    Deadline,
    /// The ranks have got a signal from `farlink signal`.
    Signaled,
    /// The allocation of `site` can no longer hold its ranks.
    TooFewNodes { site: usize },
    /// The command, a rank or the launcher of `site` has failed.
    SiteFailed { site: usize },
    /// A rank of `site` has aborted the job.
    Aborted { site: usize },
    /// The launcher of `site` was told to end.
    Cancelled { site: usize },
    /// Two sites could not communicate.
    LinkFailed,
    /// The sites have no usable common checkpoint, one cannot tell which it has, or its ranks have not got it.
    NoCheckpoint,
    /// Another launcher runs for this site.
    Duplicate,
}

/// An [`OutcomeKind`] with its description.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// The cause.
    pub kind: OutcomeKind,
    /// The description for the user. It may contain the output of a command.
    pub message: String,
}

/// Returns the world ranks that no longer answer according to `failure`, and whose exits nobody has seen.
pub(crate) fn find_silent_ranks(failure: &Failure) -> RankSet {
    match &failure.cause {
        Cause::Silent { ranks, .. } => ranks.clone(),
        Cause::Unreachable { destination, sites: [first, second], .. } if first == second => (*destination).into(),
        _ => RankSet::default(),
    }
}

impl Outcome {
    /// The most bytes of a description. A notice holds several.
    const MAX_MESSAGE_LENGTH: usize = 2000;

    pub(crate) fn new(kind: OutcomeKind, mut message: String) -> Self {
        message.truncate(message.floor_char_boundary(Self::MAX_MESSAGE_LENGTH));
        Self { kind, message }
    }

    /// `failure` is the first of its run. Later ones, such as the abort of a program's error handler, are consequences.
    pub(crate) fn from_failure(job: &Job, failure: &Failure) -> Self {
        let find_site = |rank: u32| job.find_site_of_rank(rank.min(job.get_world_size() - 1));
        let blame_rank = |rank| OutcomeKind::SiteFailed { site: find_site(rank) };
        let kind = match &failure.cause {
            Cause::Aborted { rank, .. } => OutcomeKind::Aborted { site: find_site(*rank) },
            Cause::Exited { rank, .. } | Cause::Revoked { rank, .. } | Cause::Deadlock { rank, .. } => {
                blame_rank(*rank)
            }
            Cause::Silent { ranks, .. } | Cause::ManyFailed { ranks, .. } => {
                blame_rank(ranks.iter_ranks().next().unwrap_or(0))
            }
            Cause::Unreceived { destination, .. } => blame_rank(*destination),
            Cause::Unreachable { destination, sites: [first, second], .. } if first == second => {
                blame_rank(*destination)
            }
            Cause::Unreachable { .. } | Cause::LinkDown { .. } | Cause::LinkStalled { .. } | Cause::Isolated { .. } => {
                OutcomeKind::LinkFailed
            }
        };
        Self::new(kind, failure.cause.to_string())
    }

    /// Returns whether another attempt may follow in the same allocations.
    pub(crate) fn permits_restart(&self) -> bool {
        matches!(self.kind, OutcomeKind::SiteFailed { .. } | OutcomeKind::LinkFailed)
    }

    /// Returns whether the campaign continues in new allocations.
    pub fn requests_successor(&self) -> bool {
        matches!(self.kind, OutcomeKind::Deadline | OutcomeKind::TooFewNodes { .. })
    }

    /// Of several causes of an attempt's end, the one with the least value counts: what needs the user, then what needs
    /// new allocations, then what permits a restart.
    pub(crate) fn compute_precedence(&self) -> (bool, bool, bool) {
        let is_cancelled = matches!(self.kind, OutcomeKind::Cancelled { .. });
        (self.permits_restart(), self.requests_successor(), !is_cancelled)
    }

    /// Returns this outcome with `reason` before its description.
    pub(crate) fn add_reason(&self, reason: &str) -> Self {
        Self::new(self.kind, format!("{reason}; the last failure: {}", self.message))
    }
}
