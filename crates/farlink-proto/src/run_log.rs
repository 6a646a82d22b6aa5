//! The permanent facts of a run: declared failures and the progress of finalization.
//!
//! Facts are only ever added, so ranks and relays exchange whole run logs and merge them in any order. A restarted
//! relay gets its run log back from the ranks.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::RankSet;

/// The reason for a [`Failure`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's documentation describes its fields")]
pub enum Cause {
    /// No relay heard `ranks` of `site` for longer than `timeout`.
    Silent { ranks: RankSet, site: String, timeout: Duration },
    /// The process of `rank` of `site` ended without finalizing. `status` describes how.
    Exited { rank: u32, site: String, status: String },
    /// Each of `ranks` exited or was isolated, after many others. `example` is the cause for one of them.
    ManyFailed { ranks: RankSet, example: String },
    /// The link between two `sites` made no progress for longer than `timeout`.
    LinkDown { sites: [String; 2], timeout: Duration },
    /// Small packets passed between two `sites`, and for `duration` no full-size packet did.
    LinkStalled { sites: [String; 2], duration: Duration },
    /// `rank` reached no relay of `site`, its own or another, for longer than `timeout`. `detail` has the reason.
    Isolated { rank: u32, site: String, timeout: Duration, detail: String },
    /// `source` had no route to `destination`, or no acknowledgment from it, for longer than `timeout`. `sites` has
    /// their sites, in that order.
    Unreachable { source: u32, destination: u32, sites: [String; 2], timeout: Duration },
    /// `rank` of `site` aborted the job with `code`.
    Aborted { rank: u32, site: String, code: i32 },
    /// `rank` of `site` revoked all cross-site communication.
    Revoked { rank: u32, site: String },
    /// `destination` of `site` finalized without receiving a message from `source` with `tag` and `length` bytes, which is
    /// above 64 KiB.
    Unreceived { source: u32, destination: u32, site: String, tag: u32, length: u64 },
    /// Every rank was blocked for `deadlock_timeout`. `description` says so, with the wait of `rank` as an example.
    Deadlock { rank: u32, description: String },
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let timeout = match self {
            Cause::Exited { rank, site, status } => {
                return write!(formatter, "rank {rank} of site {site:?} ended without finalizing ({status})");
            }
            Cause::ManyFailed { ranks, example } => return write!(formatter, "{ranks} failed; for example, {example}"),
            Cause::Aborted { rank, site, code } => {
                return write!(formatter, "rank {rank} of site {site:?} aborted the job with code {code}");
            }
            Cause::Revoked { rank, site } => {
                return write!(formatter, "rank {rank} of site {site:?} revoked cross-site communication");
            }
            Cause::Unreceived { source, destination, site, tag, length } => {
                write!(formatter, "the message of {length} bytes with tag {tag} from rank {source}")?;
                return write!(formatter, " to rank {destination} of site {site:?} was never received");
            }
            Cause::Deadlock { description, .. } => return formatter.write_str(description),
            Cause::LinkStalled { sites: [first, second], duration } => {
                write!(formatter, "the link between sites {first:?} and {second:?} passed small packets")?;
                return write!(formatter, " but no full-size packet for {duration:?}");
            }
            Cause::Silent { ranks, site, timeout } => {
                write!(formatter, "no relay heard {ranks} of site {site:?}")?;
                timeout
            }
            Cause::LinkDown { sites: [first, second], timeout } => {
                write!(formatter, "the link between sites {first:?} and {second:?} made no progress")?;
                timeout
            }
            Cause::Isolated { rank, site, timeout, .. } => {
                write!(formatter, "rank {rank} reached no relay of site {site:?}")?;
                timeout
            }
            Cause::Unreachable { source, destination, sites: [source_site, site], timeout } => {
                write!(formatter, "rank {destination} of site {site:?} was unreachable from rank {source}")?;
                if source_site == site {
                    return write!(formatter, " for longer than rank_timeout or failure_timeout ({timeout:?})");
                }
                write!(formatter, " of site {source_site:?}")?;
                timeout
            }
        };
        write!(formatter, " for longer than failure_timeout ({timeout:?})")?;
        // The detail comes last, because `MPI_Error_string` truncates a long text.
        if let Cause::Isolated { detail, .. } = self { write!(formatter, ": {detail}") } else { Ok(()) }
    }
}

/// The permanent decision that no rank of `first` can communicate with any rank of `second` across sites.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Failure {
    /// One side. For the failure of ranks, these ranks.
    pub first: RankSet,
    /// The other side. For the failure of ranks, the whole job.
    pub second: RankSet,
    /// The reason.
    pub cause: Cause,
}

impl Failure {
    fn list_orientations(&self) -> [(&RankSet, &RankSet); 2] {
        [(&self.first, &self.second), (&self.second, &self.first)]
    }

    /// Returns whether the declared failure applies between the two ranks.
    pub fn separates_ranks(&self, rank: u32, peer: u32) -> bool {
        self.list_orientations().iter().any(|(near, far)| near.contains(rank) && far.contains(peer))
    }

    /// Returns whether the declared failure applies between any members of `group`.
    pub fn divides_group(&self, group: &RankSet) -> bool {
        group.overlaps(&self.first) && group.overlaps(&self.second)
    }

    /// Returns the ranks that the declared failure separates from `rank`.
    pub(crate) fn find_separated_ranks(&self, rank: u32) -> RankSet {
        let mut separated = RankSet::default();
        let orientations = self.list_orientations().into_iter();
        orientations.filter(|(near, _)| near.contains(rank)).for_each(|(_, far)| separated.insert_all(far));
        separated
    }

    fn implies_failure(&self, other: &Failure) -> bool {
        let is_abort = |failure: &Failure| matches!(failure.cause, Cause::Aborted { .. });
        let mut orientations = self.list_orientations().into_iter();
        (is_abort(self) || !is_abort(other))
            && orientations.any(|(near, far)| near.contains_all(&other.first) && far.contains_all(&other.second))
    }
}

/// Returns the code of the first abort among `failures`.
pub fn find_abort_code(failures: &[Failure]) -> Option<i32> {
    failures.iter().find_map(|failure| if let Cause::Aborted { code, .. } = failure.cause { Some(code) } else { None })
}

/// Returns the exit status for an abort with `code`: its low byte, or 1 if that is 0.
pub fn convert_abort_code(code: i32) -> u8 {
    (code as u8).max(1)
}

/// A signal that each rank of a site raises once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignalRequest {
    /// Tells a new request from a repeated one.
    pub id: u64,
    /// Index into `Job::sites`.
    pub site: usize,
    /// The number of the signal.
    pub number: i32,
}

/// The permanent facts of one run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunLog {
    /// Declared failures in the order in which the holder learned them. None is implied by an earlier one.
    #[serde(rename = "verdicts")]
    pub failures: Vec<Failure>,
    /// Ranks that are finalizing, and whose envelopes are all acknowledged: no new message will come from them.
    pub closed: RankSet,
    /// Ranks that know that every rank is closed, whose messages are all acknowledged or rejected, and whose local path
    /// has succeeded.
    pub prepared: RankSet,
    /// Closed ranks whose messages are all acknowledged or rejected, and that know a declared failure or that every rank is prepared.
    pub settled: RankSet,
    /// Settled ranks that know that every rank that they can reach is settled. They may exit at any time.
    /// A settled rank that has died is entered by another rank of its site.
    pub confirmed: RankSet,
    /// Requested signals, in the order in which the holder learned them.
    #[serde(default)]
    pub signals: Vec<SignalRequest>,
}

impl RunLog {
    pub(crate) fn implies_failure(&self, failure: &Failure) -> bool {
        self.failures.iter().any(|known| known.implies_failure(failure))
    }

    /// Returns the sets of the progress of finalization.
    pub(crate) fn list_sets(&self) -> [&RankSet; 4] {
        [&self.closed, &self.prepared, &self.settled, &self.confirmed]
    }

    pub(crate) fn list_sets_mut(&mut self) -> [&mut RankSet; 4] {
        [&mut self.closed, &mut self.prepared, &mut self.settled, &mut self.confirmed]
    }

    pub(crate) fn includes_sets(&self, other: &RunLog) -> bool {
        self.list_sets().into_iter().zip(other.list_sets()).all(|(own, other)| own.contains_all(other))
    }

    /// Adds a declared failure, and returns whether it is new.
    pub(crate) fn add_failure(&mut self, failure: &Failure) -> bool {
        let is_new = !self.implies_failure(failure);
        if is_new {
            self.failures.push(failure.clone());
        }
        is_new
    }

    /// Adds the sets of `other`, and returns whether any rank is new.
    pub(crate) fn merge_sets(&mut self, other: &RunLog) -> bool {
        let has_changed = !self.includes_sets(other);
        if has_changed {
            self.list_sets_mut().into_iter().zip(other.list_sets()).for_each(|(own, other)| own.insert_all(other));
        }
        has_changed
    }

    /// Adds `signals`, and returns whether any is new.
    pub(crate) fn merge_signals(&mut self, signals: &[SignalRequest]) -> bool {
        let known_count = self.signals.len();
        for signal in signals {
            if !self.signals.contains(signal) {
                self.signals.push(*signal);
            }
        }
        self.signals.len() > known_count
    }

    /// Adds the facts of `other`, and returns whether any is new.
    pub(crate) fn merge_run_log(&mut self, other: &RunLog) -> bool {
        let has_changed = self.merge_sets(other) | self.merge_signals(&other.signals);
        other.failures.iter().fold(has_changed, |has_changed, failure| self.add_failure(failure) | has_changed)
    }
}
