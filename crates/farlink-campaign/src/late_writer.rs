//! The checkpoints that a *late writer* may complete or overwrite: a rank that outlives its attempt, as on a paused node.
//!
//! Such a rank gets no further message, so it cannot pass the first common checkpoint after the newest that any site has
//! listed. The number of that checkpoint is unknown until a later attempt has passed it. See `journal/late-writers.md`.
//!
//! The files that a failed attempt has left of an incomplete checkpoint have the same limit, and the same effect on a
//! later attempt that fails during that checkpoint. So without a discard command, each failed attempt counts as one.

use serde::{Deserialize, Serialize};

use crate::history::Origin;
use crate::offer::CheckpointSet;

/// The limit of the late writers of one or more consecutive attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LateWriter {
    /// The number of the first of those attempts.
    pub attempt_number: u64,
    /// The newest checkpoint of any site after the last of them.
    pub newest_checkpoint: u64,
}

impl LateWriter {
    pub fn include_writer(&mut self, other: Self) {
        self.attempt_number = self.attempt_number.min(other.attempt_number);
        self.newest_checkpoint = self.newest_checkpoint.max(other.newest_checkpoint);
    }
}

/// A late writer with its lower limit, which matters once the user has gone back to an earlier checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LateWriteRange {
    /// The writer writes only greater numbers than this one.
    pub completed_checkpoint: u64,
    pub writer: LateWriter,
}

impl LateWriteRange {
    /// Returns whether a late writer may have written `checkpoint`, which seems to have `origin`. `common` has the
    /// checkpoints of all sites. After a signal, each site has at least `late_attempt_count` attempts that may have late
    /// writers. Without one it is 0, because the attempt's first checkpoint then is the only one that they can write.
    pub fn may_write(
        &self,
        (checkpoint, origin): (u64, Origin),
        common: &CheckpointSet,
        late_attempt_count: usize,
    ) -> bool {
        let LateWriter { attempt_number, newest_checkpoint } = self.writer;
        // An attempt's last checkpoint may follow a signal, and precede the late writer's. No other one does, so two show
        // that it has passed that. Each late attempt of a site may have added one that only seems to have `origin`.
        let is_passed = || {
            let later = common.iter().skip_while(|(number, _)| *number <= newest_checkpoint);
            let mut new = later.take_while(|(number, _)| *number <= checkpoint).filter(|(_, other)| *other == origin);
            new.nth(late_attempt_count + 1).is_some()
        };
        checkpoint > self.completed_checkpoint
            && matches!(origin, Origin::Attempt { number, .. } if number > attempt_number)
            && !is_passed()
    }
}
