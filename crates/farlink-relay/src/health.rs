//! The health of a job, derived from the status of its relays.

use farlink_config::Job;
use farlink_proto::{RankSet, RunStatus};

/// Returns the ranks of `run` that are not heard, although they have not finished.
pub fn find_silent_ranks(job: &Job, run: &RunStatus) -> RankSet {
    let mut ranks = RankSet::from(0..job.get_world_size());
    ranks.remove_all(&run.heard);
    ranks.remove_all(&run.ledger.settled);
    ranks
}
