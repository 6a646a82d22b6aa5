//! Which processes of a site have ended after a failure.
//!
//! A launcher kills a site's other ranks at the first nonzero exit. So a supervisor that replaces the exit status of its
//! rank first waits for those ranks, and asks the relays about them.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::relay::run::runs::{RETAINED_RUN_COUNT, RunState};
use crate::{RankSet, find_abort_code};

/// The answer to [`OperatorRequest::AwaitSiteEnd`](crate::OperatorRequest::AwaitSiteEnd).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteEnd {
    /// The ranks whose supervisors have sent that request.
    pub waiting_ranks: RankSet,
    /// The ranks whose supervisors have reported an exit.
    pub exited_ranks: RankSet,
    /// The first nonzero exit status in a request.
    pub program_code: Option<u8>,
    /// The code with which a rank of any site has aborted the run.
    pub abort_code: Option<i32>,
    /// Whether the answering relay knows the run. A restarted one does not, and so ignores reports of exits.
    pub has_run: bool,
}

impl SiteEnd {
    /// Adds the answer of another relay, or a later answer, except for `has_run`.
    pub fn merge_answer(&mut self, answer: &Self) {
        self.waiting_ranks.insert_all(&answer.waiting_ranks);
        self.exited_ranks.insert_all(&answer.exited_ranks);
        self.program_code = self.program_code.or(answer.program_code);
        self.abort_code = self.abort_code.or(answer.abort_code);
    }
}

/// The waiting ranks of recent run ids, the latest last. A request creates no [`RunState`]: a restarted relay would show
/// that run without its declared failures.
#[derive(Default)]
pub(crate) struct WaitingRanks(VecDeque<(u64, SiteEnd)>);

impl WaitingRanks {
    /// Adds `rank`, which has ended with `code`, to the waiting ranks of `run_id`. `run` is absent at a restarted relay.
    pub fn add_rank(&mut self, run_id: u64, rank: u32, code: u8, run: Option<&RunState>) -> SiteEnd {
        let index = self.0.iter().position(|(id, _)| *id == run_id);
        let mut end = index.and_then(|index| self.0.remove(index)).unwrap_or_default().1;
        end.merge_answer(&SiteEnd {
            waiting_ranks: rank.into(),
            exited_ranks: run.map(|run| run.exited_ranks.clone()).unwrap_or_default(),
            program_code: Some(code).filter(|code| *code != 0),
            abort_code: run.and_then(|run| find_abort_code(&run.run_log.failures)),
            has_run: false,
        });
        if self.0.len() == RETAINED_RUN_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((run_id, end.clone()));
        SiteEnd { has_run: run.is_some(), ..end }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_wait_in_their_own_run_and_only_recent_runs_are_retained() {
        let mut ranks = WaitingRanks::default();
        for (run_id, rank) in [(1, 0), (2, 1), (3, 2), (4, 3), (1, 1), (5, 0)] {
            ranks.add_rank(run_id, rank, rank as u8, None);
        }
        let expected = SiteEnd { waiting_ranks: (0..3).into(), program_code: Some(1), ..SiteEnd::default() };
        assert_eq!(ranks.add_rank(1, 2, 2, None), expected);
        assert_eq!(ranks.add_rank(2, 0, 0, None), SiteEnd { waiting_ranks: 0.into(), ..SiteEnd::default() });
    }
}
