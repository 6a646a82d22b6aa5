//! A site's durable record of which attempt wrote which checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use farlink_config::{RunLabel, RunName};
use serde::{Deserialize, Serialize};

use crate::late_writer::{LateWriteRange, LateWriter};
use crate::selection::Selection;

/// A copy of `FARLINK_LABEL`. Open MPI's `mpirun` exports only variables with this prefix to other nodes by default.
pub const FORWARDED_LABEL_VARIABLE: &str = "OMPI_FARLINK_LABEL";

/// The label of the failed start that a launch reports if the relays refuse it, or it fails without ranks. No rank has it.
pub const REFUSED_LAUNCH_LABEL: &str = "refused-launch";

/// Bounds `Observations::rollback_writers`, and so the notice of an offer.
const MAX_RANGE_COUNT: usize = 500;

/// One start of every site's command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// Counts from 1, across allocations.
    pub number: u64,
    /// The digest of the sites' offers.
    pub id: u64,
    /// The checkpoint from which every site starts.
    pub checkpoint: u64,
}

impl Attempt {
    /// Returns the label of the attempt's ranks. It includes `run_name`, because a launcher may pass on only the label.
    pub fn create_label(&self, run_name: Option<&RunName>) -> RunLabel {
        let Self { number, id, checkpoint } = self;
        let suffix = run_name.map(|name| format!("@{name}")).unwrap_or_default();
        let text = format!("attempt-{number}-checkpoint-{checkpoint}-{id:016x}{suffix}");
        text.parse().expect("the label is short and printable")
    }

    /// Returns the attempt whose label is `label`, if there is one, and its run name.
    pub fn parse_label(label: &RunLabel) -> Option<(Self, Option<RunName>)> {
        let (text, run_name) = match label.as_str().split_once('@') {
            Some((text, name)) => (text, Some(name.parse().ok()?)),
            None => (label.as_str(), None),
        };
        let ["attempt", number, "checkpoint", checkpoint, id] = Vec::from_iter(text.split('-'))[..] else {
            return None;
        };
        let (number, checkpoint, id) =
            (number.parse().ok()?, checkpoint.parse().ok()?, u64::from_str_radix(id, 16).ok()?);
        let attempt = Self { number, id, checkpoint };
        (attempt.create_label(run_name.as_ref()) == *label).then_some((attempt, run_name))
    }

    /// Returns the environment variables of the attempt's ranks, apart from the label.
    pub fn list_variables(&self) -> [(&'static str, String); 2] {
        [("FARLINK_ATTEMPT", self.number.to_string()), ("FARLINK_CHECKPOINT", self.checkpoint.to_string())]
    }
}

/// What wrote a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Origin {
    /// No attempt: the user has supplied the checkpoint.
    Supplied,
    Attempt {
        number: u64,
        id: u64,
    },
    /// An attempt started from an earlier checkpoint, and may have overwritten all, a part or none of this one.
    /// Or a late writer may have.
    Ambiguous,
}

impl From<Attempt> for Origin {
    fn from(Attempt { number, id, .. }: Attempt) -> Self {
        Self::Attempt { number, id }
    }
}

/// What is known of a site's last attempt without a listing. It shows which checkpoints the site must have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Evidence {
    /// The ranks have got a signal, which requests a checkpoint that may closely follow a regular one.
    pub has_signal: bool,
    /// The command has succeeded, so the site has the last checkpoint that the attempt has written at any site.
    pub has_succeeded: bool,
    /// After a success: the attempt wrote its checkpoints after this one when no late writer held a lock at the site.
    pub unlocked_checkpoint: Option<u64>,
    /// How long the command has run, up to the greatest listing timeout.
    pub duration: Duration,
}

/// What shows that the ranks of a site's last attempt write no further checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum EndEvidence {
    /// The end of their locks. Release be13269d has assumed that.
    #[default]
    Locks,
    /// The same, but a rank of another site was silent, whose launcher may not know that.
    LocksOfThisSite,
    /// They have never joined.
    NoJoin,
    /// Nothing: the launcher has not seen the lock of some rank, or the file system may drop that of a silent node.
    Absent,
}

impl EndEvidence {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// The part of a [`History`] that release be13269d lacks. A record has it beside the rest, so that release can read the record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observations {
    /// The id of the first attempt that has had this field.
    pub(crate) campaign_id: Option<u64>,
    pub(crate) evidence: Evidence,
    /// Whether the origins include a listing from after the end of every process that could write a checkpoint.
    pub(crate) is_sealed: bool,
    /// The consecutive launches that have asked for a successor since an attempt started from a newer checkpoint.
    pub(crate) resubmission_count: u32,
    /// An estimate of the time between two checkpoints of the site, up to a limit.
    pub(crate) checkpoint_interval: Duration,
    /// The most checkpoints by which the site's listing has been behind another site's, and has caught up.
    pub(crate) max_lag_count: usize,
    #[serde(default, skip_serializing_if = "EndEvidence::is_default")]
    pub(crate) end_evidence: EndEvidence,
    /// Like `History::late_writer`, for the writers that a start has passed, or that are ahead of it after a rollback. One
    /// range for all would include every checkpoint that the user has gone back from.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) rollback_writers: Vec<(LateWriteRange, Vec<Attempt>)>,
}

/// The checkpoints that a site has listed, with their origins. The default value is that of a new campaign.
///
/// It is saved before each attempt, and the origins need no update after it: an attempt writes only checkpoints after its own, so each
/// such checkpoint without an entry is from `last_attempt`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    last_attempt: Option<Attempt>,
    /// The checkpoint of `last_attempt`. In a record of release be13269d it can be greater, and the user may then have
    /// supplied the ambiguous checkpoints up to it.
    protected_checkpoint: u64,
    origins: BTreeMap<u64, Origin>,
    /// The late writers that no attempt has passed, and the attempts that may have left one at this site.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    late_writer: Option<(LateWriter, Vec<Attempt>)>,
    /// The owner saves this field separately.
    #[serde(skip)]
    pub observations: Observations,
}

/// What is known of the ranks of [`History::iter_recent_attempts`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EarlierRanks {
    /// Those of the last attempt may still run.
    MayRun,
    /// Those of the last attempt have ended at this site. But they may still run at another, whose launcher may not know
    /// that, or they may have left files that no listing shows and no command discards.
    MayHaveLeftFiles,
    /// Those of the last attempt have ended, and have left nothing.
    LastEnded,
}

impl History {
    /// Returns the attempt that this site has started last.
    pub fn get_last_attempt(&self) -> Option<Attempt> {
        self.last_attempt
    }

    /// Iterates over the attempts whose ranks may still write a checkpoint that matters.
    pub(crate) fn iter_recent_attempts(&self) -> impl Iterator<Item = Attempt> {
        self.iter_attempts_for_start(self.get_start_checkpoint())
    }

    /// The same before a start from `checkpoint`, which may be a rollback.
    pub(crate) fn iter_attempts_for_start(&self, checkpoint: u64) -> impl Iterator<Item = Attempt> {
        self.iter_late_attempts(checkpoint.min(self.get_start_checkpoint())).chain(&self.last_attempt).copied()
    }

    fn iter_late_attempts(&self, start_checkpoint: u64) -> impl Iterator<Item = &Attempt> {
        let earlier = self.iter_unpassed_writers(start_checkpoint).flat_map(|(_, attempts)| attempts);
        earlier.chain(self.late_writer.iter().flat_map(|(_, attempts)| attempts))
    }

    /// A writer that a start has passed matters again after a rollback.
    fn iter_unpassed_writers(&self, start_checkpoint: u64) -> impl Iterator<Item = &(LateWriteRange, Vec<Attempt>)> {
        let writers = self.observations.rollback_writers.iter();
        writers.filter(move |(range, _)| start_checkpoint <= range.writer.newest_checkpoint)
    }

    /// Returns whether the first new checkpoint of the last attempt is unusable, because an earlier rank may write it.
    pub fn has_late_writer(&self) -> bool {
        self.late_writer.is_some()
    }

    /// Returns pairs of checkpoints. No restart uses a checkpoint of the last attempt that follows the first of a pair, and
    /// precedes the second common checkpoint after the other.
    pub fn list_skipped_ranges(&self) -> Vec<(u64, u64)> {
        let find_limits = |range: LateWriteRange| (range.completed_checkpoint, range.writer.newest_checkpoint);
        self.iter_late_write_ranges().map(find_limits).collect()
    }

    /// No range extends to the checkpoint of the last attempt: `origins` has the decision on that and every earlier one.
    pub(crate) fn iter_late_write_ranges(&self) -> impl Iterator<Item = LateWriteRange> {
        let start_checkpoint = self.get_start_checkpoint();
        let latest = self.late_writer.iter().map(|&(writer, _)| LateWriteRange { completed_checkpoint: 0, writer });
        let ranges = latest.chain(self.iter_unpassed_writers(start_checkpoint).map(|(range, _)| *range));
        ranges.map(move |range| LateWriteRange {
            completed_checkpoint: range.completed_checkpoint.max(start_checkpoint),
            ..range
        })
    }

    pub(crate) fn count_late_attempts(&self) -> usize {
        BTreeSet::from_iter(self.iter_late_attempts(self.get_start_checkpoint()).map(|attempt| attempt.id)).len()
    }

    /// Returns the checkpoint of the last attempt, or 0.
    pub(crate) fn get_start_checkpoint(&self) -> u64 {
        self.last_attempt.map_or(0, |attempt| attempt.checkpoint)
    }

    /// Iterates over the recorded checkpoints after that of the last attempt, in ascending order.
    pub(crate) fn iter_new_checkpoints(&self) -> impl DoubleEndedIterator<Item = u64> {
        self.origins.range((Excluded(self.get_start_checkpoint()), Unbounded)).map(|(checkpoint, _)| *checkpoint)
    }

    /// Iterates over the recorded checkpoints, in ascending order.
    pub(crate) fn iter_checkpoints(&self) -> impl DoubleEndedIterator<Item = u64> {
        self.origins.keys().copied()
    }

    pub(crate) fn has_checkpoint(&self, checkpoint: u64) -> bool {
        self.origins.contains_key(&checkpoint)
    }

    pub(crate) fn find_origin(&self, checkpoint: u64) -> Origin {
        let writer = self.last_attempt.filter(|attempt| checkpoint > attempt.checkpoint);
        self.origins.get(&checkpoint).copied().unwrap_or(writer.map_or(Origin::Supplied, Origin::from))
    }

    /// A checkpoint that appears after the seal keeps the origin of the last attempt, because it may only be listed late.
    /// A record of release be13269d, which has no campaign id, cannot tell that attempt's checkpoints from the user's.
    pub(crate) fn may_be_supplied(&self, checkpoint: u64) -> bool {
        match self.find_origin(checkpoint) {
            Origin::Supplied => true,
            Origin::Attempt { .. } => {
                (self.observations.is_sealed || self.observations.campaign_id.is_none())
                    && !self.has_checkpoint(checkpoint)
            }
            Origin::Ambiguous => self.get_start_checkpoint() < checkpoint && checkpoint <= self.protected_checkpoint,
        }
    }

    /// Adds the unknown checkpoints of `listing` after that of the last attempt.
    pub(crate) fn record_listing(&mut self, listing: &BTreeSet<u64>) {
        let Some(attempt) = self.last_attempt.filter(|_| !self.observations.is_sealed) else { return };
        for checkpoint in listing.iter().filter(|checkpoint| **checkpoint > attempt.checkpoint) {
            self.origins.entry(*checkpoint).or_insert(attempt.into());
        }
    }

    /// Returns the number of recorded checkpoints that the last attempt has written.
    pub(crate) fn count_written_checkpoints(&self) -> usize {
        self.origins.values().filter(|origin| Some(**origin) == self.last_attempt.map(Origin::from)).count()
    }

    /// Records that `attempt` starts while the site may have the `checkpoints`, and no others after that of `attempt`.
    pub(crate) fn begin_attempt(
        &mut self,
        attempt: Attempt,
        selection: &Selection,
        checkpoints: &BTreeSet<u64>,
        earlier_ranks: EarlierRanks,
    ) {
        // An earlier checkpoint that is no longer listed may return from an archive.
        let earlier = self.iter_checkpoints().filter(|checkpoint| *checkpoint <= attempt.checkpoint);
        let find_entry = |checkpoint| {
            let is_usable = checkpoint <= attempt.checkpoint && !selection.unusable_checkpoints.contains(&checkpoint);
            (checkpoint, if is_usable { self.find_origin(checkpoint) } else { Origin::Ambiguous })
        };
        let origins = earlier.chain(checkpoints.iter().copied()).map(find_entry).collect();
        self.pass_late_writers(selection);
        for &(completed_checkpoint, newest_checkpoint) in &selection.later_ranges {
            if let Some((writer, attempts)) = self.create_late_writer(newest_checkpoint, earlier_ranks) {
                self.add_rollback_writer(LateWriteRange { completed_checkpoint, writer }, attempts);
            }
        }
        if selection.is_rollback {
            self.move_to_rollback_writers();
        } else if let Some((writer, attempts)) = self.create_late_writer(selection.newest_checkpoint, earlier_ranks) {
            let (first_writer, all_attempts) = self.late_writer.get_or_insert((writer, Vec::new()));
            first_writer.include_writer(writer);
            all_attempts.extend(attempts);
        }
        *self = Self {
            last_attempt: Some(attempt),
            protected_checkpoint: attempt.checkpoint,
            origins,
            late_writer: self.late_writer.take(),
            observations: Observations {
                campaign_id: selection.campaign_id.or(Some(attempt.id)),
                evidence: Evidence::default(),
                is_sealed: false,
                end_evidence: EndEvidence::Absent,
                resubmission_count: if attempt.checkpoint == self.get_start_checkpoint() {
                    self.observations.resubmission_count
                } else {
                    0
                },
                rollback_writers: std::mem::take(&mut self.observations.rollback_writers),
                ..self.observations
            },
        };
    }

    /// No late writer ever leaves the record: the end of its lock may be an eviction, and the user may go back before it.
    fn pass_late_writers(&mut self, selection: &Selection) {
        let Selection { checkpoint, newest_checkpoint, may_precede_late_write, .. } = *selection;
        let last_attempt = self.last_attempt.filter(|_| may_precede_late_write);
        let successor = last_attempt.map(|attempt| LateWriter { attempt_number: attempt.number, newest_checkpoint });
        let passed_checkpoints = self.get_start_checkpoint()..checkpoint;
        for (LateWriteRange { writer, .. }, _) in &mut self.observations.rollback_writers {
            *writer = successor.filter(|_| passed_checkpoints.contains(&writer.newest_checkpoint)).unwrap_or(*writer);
        }
        if let Some((_, attempts)) =
            self.late_writer.clone().filter(|(writer, _)| checkpoint > writer.newest_checkpoint)
        {
            self.move_to_rollback_writers();
            self.late_writer = successor.map(|writer| (writer, attempts));
        }
    }

    /// Returns what the last attempt may have left, if no site has had a checkpoint beyond `newest_checkpoint` after it.
    fn create_late_writer(
        &self,
        newest_checkpoint: u64,
        earlier_ranks: EarlierRanks,
    ) -> Option<(LateWriter, Vec<Attempt>)> {
        let attempt = self.last_attempt.filter(|_| earlier_ranks != EarlierRanks::LastEnded)?;
        let attempts = Vec::from_iter((earlier_ranks == EarlierRanks::MayRun).then_some(attempt));
        Some((LateWriter { attempt_number: attempt.number, newest_checkpoint }, attempts))
    }

    /// The late writer writes only greater numbers than the checkpoint of the last attempt.
    fn move_to_rollback_writers(&mut self) {
        if let Some((writer, attempts)) = self.late_writer.take() {
            self.add_rollback_writer(
                LateWriteRange { completed_checkpoint: self.get_start_checkpoint(), writer },
                attempts,
            );
        }
    }

    fn add_rollback_writer(&mut self, range: LateWriteRange, attempts: Vec<Attempt>) {
        let writers = &mut self.observations.rollback_writers;
        writers.push((range, attempts));
        if writers.len() > MAX_RANGE_COUNT {
            // One range covers the two lowest ones, and the checkpoints between them.
            writers.sort_by_key(|(range, _)| range.completed_checkpoint);
            let (second, attempts) = writers.remove(1);
            writers[0].0.writer.include_writer(second.writer);
            writers[0].1.extend(attempts);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_beyond_the_limit_are_merged_and_leave_no_writer_out() {
        let mut history = History::default();
        for attempt_number in (1..=2 * MAX_RANGE_COUNT as u64).rev() {
            let writer = LateWriter { attempt_number, newest_checkpoint: 10 * attempt_number + 5 };
            history
                .add_rollback_writer(LateWriteRange { completed_checkpoint: 10 * attempt_number, writer }, Vec::new());
        }
        let ranges = history.list_skipped_ranges();
        assert_eq!((ranges.len(), &ranges[..2]), (MAX_RANGE_COUNT, &[(10, 5015), (5020, 5025)][..]));
        assert_eq!(history.observations.rollback_writers[0].0.writer.attempt_number, 1);
    }

    #[test]
    fn longest_label_has_the_attempt_and_the_run_name() {
        let attempt = Attempt { number: u64::MAX, id: u64::MAX, checkpoint: u64::MAX };
        for run_name in [None, Some("m-".repeat(RunName::MAX_LENGTH / 2).parse().unwrap())] {
            assert_eq!(Attempt::parse_label(&attempt.create_label(run_name.as_ref())), Some((attempt, run_name)));
        }
    }
}
