//! A site's durable record of which attempt wrote which checkpoint.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use farlink_config::{RunLabel, RunName};
use serde::{Deserialize, Serialize};

use crate::late_writer::LateWriter;

/// A copy of `FARLINK_LABEL`. Open MPI's `mpirun` exports only variables with this prefix to other nodes by default.
pub const FORWARDED_LABEL_VARIABLE: &str = "OMPI_FARLINK_LABEL";
/// A site is at most this many checkpoints ahead of another, unless the listing of that one is wrong.
pub(crate) const MAX_DISCARDED_COUNT: usize = 2;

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

/// An event of an attempt from the initial state. It shows which checkpoints a site must have, whatever its listing says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Progress {
    /// The ranks have got a signal, which requests a checkpoint that may closely follow a regular one.
    Signal,
    /// The command has succeeded, so the site has every checkpoint that the attempt has written at another site.
    Success,
    /// A listing during the attempt has had one of its checkpoints.
    ListedCheckpoint,
}

/// The origins of a site's checkpoints. The default value is that of a new campaign.
///
/// It is saved before each attempt, and the origins need no update after it: an attempt writes only checkpoints after its own, so each
/// such checkpoint without an entry is from `last_attempt`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    last_attempt: Option<Attempt>,
    /// The greatest checkpoint that the user has supplied, or from which an attempt has started.
    protected_checkpoint: u64,
    origins: BTreeMap<u64, Origin>,
    /// The late writers that no attempt has passed, and the attempts that may have left one at this site.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    late_writer: Option<(LateWriter, Vec<Attempt>)>,
    /// Empty unless `last_attempt` has started from the initial state.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) progress: BTreeSet<Progress>,
}

/// What is known of the ranks of [`History::iter_recent_attempts`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EarlierRanks {
    /// Those of the last attempt may still run.
    MayRun,
    /// Those of the last attempt have ended at this site, and may still run at another, whose launcher may not know that.
    MayRunElsewhere,
    /// Those of the last attempt have ended, and those of earlier ones may still run.
    LastEnded,
    /// All have ended.
    AllEnded,
}

impl History {
    /// Returns the attempt that this site has started last.
    pub fn get_last_attempt(&self) -> Option<Attempt> {
        self.last_attempt
    }

    /// Iterates over the attempts whose ranks may still write a checkpoint that matters.
    pub(crate) fn iter_recent_attempts(&self) -> impl Iterator<Item = Attempt> {
        self.late_writer.iter().flat_map(|(_, attempts)| attempts).chain(&self.last_attempt).copied()
    }

    /// Returns whether the first new checkpoint of the last attempt is unusable, because an earlier rank may write it.
    pub fn has_late_writer(&self) -> bool {
        self.late_writer.is_some()
    }

    pub(crate) fn get_late_writer(&self) -> Option<LateWriter> {
        self.late_writer.as_ref().map(|(writer, _)| *writer)
    }

    pub(crate) fn count_late_attempts(&self) -> usize {
        self.late_writer.as_ref().map_or(0, |(_, attempts)| attempts.len())
    }

    pub(crate) fn find_origin(&self, checkpoint: u64) -> Origin {
        let writer = self.last_attempt.filter(|attempt| checkpoint > attempt.checkpoint);
        let default = writer.map_or(Origin::Supplied, |Attempt { number, id, .. }| Origin::Attempt { number, id });
        self.origins.get(&checkpoint).copied().unwrap_or(default)
    }

    /// Returns the checkpoint up to which none of `listing` may be discarded. A wrong listing of one site must not
    /// cost the other sites their data.
    pub(crate) fn find_protected_checkpoint(&self, listing: &BTreeSet<u64>) -> u64 {
        let supplied = listing.iter().rfind(|checkpoint| self.find_origin(**checkpoint) == Origin::Supplied);
        let usable = listing.iter().filter(|checkpoint| self.find_origin(**checkpoint) != Origin::Ambiguous);
        let retained = usable.rev().nth(MAX_DISCARDED_COUNT);
        supplied.into_iter().chain(retained).copied().fold(self.protected_checkpoint, u64::max)
    }

    /// Records that `attempt` starts while the site has the checkpoints of `listing`. No site has offered one after
    /// `newest_checkpoint` that an attempt has written.
    pub(crate) fn begin_attempt(
        &mut self,
        attempt: Attempt,
        listing: &BTreeSet<u64>,
        newest_checkpoint: u64,
        earlier_ranks: EarlierRanks,
    ) {
        self.protected_checkpoint = self.find_protected_checkpoint(listing).max(attempt.checkpoint);
        let listed = BTreeSet::from_iter(listing.iter().map(|checkpoint| (*checkpoint, self.find_origin(*checkpoint))));
        let sites = [(&listed, self.count_late_attempts())];
        let is_ambiguous = |entry: (u64, Origin)| match entry.0.cmp(&attempt.checkpoint) {
            Ordering::Greater => true,
            Ordering::Equal => false,
            Ordering::Less => self.get_late_writer().is_some_and(|writer| writer.may_write(entry, &sites)),
        };
        let listed_origins = Vec::from_iter(
            listed.iter().map(|&entry| if is_ambiguous(entry) { (entry.0, Origin::Ambiguous) } else { entry }),
        );
        self.update_late_writer(attempt, newest_checkpoint, earlier_ranks);
        // An earlier checkpoint that is no longer listed may return from an archive.
        self.origins.retain(|checkpoint, _| *checkpoint <= attempt.checkpoint);
        self.origins.extend(listed_origins);
        (self.last_attempt, self.progress) = (Some(attempt), BTreeSet::new());
    }

    fn update_late_writer(&mut self, attempt: Attempt, newest_checkpoint: u64, earlier_ranks: EarlierRanks) {
        self.late_writer.take_if(|(writer, _)| {
            earlier_ranks == EarlierRanks::AllEnded || attempt.checkpoint > writer.newest_checkpoint
        });
        let may_run = matches!(earlier_ranks, EarlierRanks::MayRun | EarlierRanks::MayRunElsewhere);
        if let Some(last_attempt) = self.last_attempt.filter(|_| may_run) {
            let new_writer = LateWriter { attempt_number: last_attempt.number, newest_checkpoint };
            let (writer, attempts) = self.late_writer.get_or_insert((new_writer, Vec::new()));
            writer.newest_checkpoint = writer.newest_checkpoint.max(newest_checkpoint);
            attempts.extend((earlier_ranks == EarlierRanks::MayRun).then_some(last_attempt));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn longest_label_has_the_attempt_and_the_run_name() {
        let attempt = Attempt { number: u64::MAX, id: u64::MAX, checkpoint: u64::MAX };
        for run_name in [None, Some("m-".repeat(RunName::MAX_LENGTH / 2).parse().unwrap())] {
            assert_eq!(Attempt::parse_label(&attempt.create_label(run_name.as_ref())), Some((attempt, run_name)));
        }
    }
}
