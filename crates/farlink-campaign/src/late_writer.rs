//! The checkpoints that a *late writer* may complete or overwrite: a rank that outlives its attempt, as on a paused node.
//!
//! Such a rank gets no further message, so it can write at most one checkpoint after the newest that any site has listed.
//! The number of that checkpoint is unknown until a later attempt has passed it. See `journal/late-writers.md`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::history::Origin;

/// The limit of the late writers of one or more consecutive attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LateWriter {
    /// The number of the first of those attempts.
    pub attempt_number: u64,
    /// The newest checkpoint of any site after the last of them.
    pub newest_checkpoint: u64,
}

/// The checkpoints of one site with their apparent origins, and the number of its attempts that may have late writers.
pub(crate) type SiteCheckpoints<'a> = (&'a BTreeSet<(u64, Origin)>, usize);

impl LateWriter {
    /// Returns whether a late writer may have written `checkpoint`, which seems to have `origin`. `sites` has the
    /// checkpoints of any sites.
    pub fn may_write(&self, (checkpoint, origin): (u64, Origin), sites: &[SiteCheckpoints]) -> bool {
        // An attempt's last checkpoint may follow a signal, and precede the late writer's. No other one does, so two show
        // that it has passed that. Each late attempt of a site may have added one that only seems to have `origin`.
        let is_new = |(number, other_origin): &&(u64, Origin)| {
            *other_origin == origin && self.newest_checkpoint < *number && *number <= checkpoint
        };
        let is_passed = |(listed, late_attempt_count): &SiteCheckpoints| {
            listed.iter().filter(is_new).nth(late_attempt_count + 1).is_some()
        };
        matches!(origin, Origin::Attempt { number, .. } if number > self.attempt_number) && !sites.iter().any(is_passed)
    }
}
