//! Decides that no rank of a run can continue.
//!
//! Each rank reports an interval of run time in which it was passive: blocked in one call, with every message that it had
//! sent acknowledged, and with no arrival. If all intervals overlap, nothing was in flight then, and nothing can follow.
//! That stays true however late the reports arrive, and a rank without a report prevents it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use farlink_config::{Job, format_duration};
use serde::{Deserialize, Serialize};

use super::{NativeCollective, RankWait, SiteWaits};
use crate::RankSet;

/// A deadlock is reported once it has lasted this long.
pub const DEADLOCK_DURATION: Duration = Duration::from_secs(30);

/// Ranks that were all passive between two run times, in milliseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockedRanks {
    pub(crate) ranks: RankSet,
    pub(crate) start_time: u64,
    pub(crate) end_time: u64,
    /// Whether one of them is in another call than finalize.
    pub(crate) has_unfinished_rank: bool,
    /// The ranks in each native collective.
    pub(crate) collectives: Vec<(NativeCollective, RankSet)>,
}

impl BlockedRanks {
    /// Removes each set whose ranks are all in newer ones. That of a stopped relay would end the common interval early.
    pub(super) fn remove_redundant_sets(sets: &mut Vec<Self>) {
        sets.sort_by_key(|set| Reverse(set.end_time));
        let mut covered = RankSet::default();
        sets.retain(|set| {
            let is_redundant = covered.contains_all(&set.ranks);
            covered.insert_all(&set.ranks);
            !is_redundant
        });
    }
}

/// The native collectives that the members of one group are in.
#[derive(Default)]
struct GroupCalls {
    ranks: RankSet,
    /// By sequence number.
    call_ids: BTreeMap<u64, u32>,
    has_mismatch: bool,
}

impl GroupCalls {
    fn add_call(&mut self, call: &NativeCollective, ranks: &RankSet) {
        self.ranks.insert_all(ranks);
        if let Some(call_id) = call.call_id {
            self.has_mismatch |= *self.call_ids.entry(call.sequence_number).or_insert(call_id) != call_id;
        }
    }

    fn may_work(&self, member_count: u32) -> bool {
        !self.has_mismatch && self.ranks.count_ranks() >= member_count as usize
    }
}

/// Every rank has been blocked for `duration`, with nothing in flight.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Deadlock {
    /// Whole seconds.
    pub duration: Duration,
    /// The wait that most probably shows the cause.
    pub example: Option<RankWait>,
}

impl Deadlock {
    /// Returns the deadlock that `sites`, a result of [`SiteWaits::merge_views`], prove to have lasted `min_duration`.
    pub fn find_deadlock(job: &Job, sites: &[SiteWaits], min_duration: Duration) -> Option<Self> {
        let sets = || sites.iter().flat_map(|site| &site.blocked_ranks);
        let (start_time, end_time) = (sets().map(|set| set.start_time).max()?, sets().map(|set| set.end_time).min()?);
        let duration = Duration::from_secs(end_time.checked_sub(start_time)? / 1000);
        let (mut ranks, mut groups) = (RankSet::default(), BTreeMap::<_, GroupCalls>::new());
        for site in sites {
            for set in &site.blocked_ranks {
                ranks.insert_all(&set.ranks);
                for (collective, members) in &set.collectives {
                    let key = (site.site, collective.group_id, collective.member_count);
                    groups.entry(key).or_default().add_call(collective, members);
                }
            }
        }
        let is_deadlocked = duration >= min_duration
            && ranks.contains_all(&(0..job.get_world_size()).into())
            && sets().any(|set| set.has_unfinished_rank)
            && groups.iter().all(|((_, _, member_count), calls)| !calls.may_work(*member_count));
        is_deadlocked.then(|| Self { duration, example: select_example(sites).cloned() })
    }
}

/// Prefers a rank with an unmatched message of the program, and then one that waits for a message of the program.
fn select_example(sites: &[SiteWaits]) -> Option<&RankWait> {
    sites.iter().flat_map(|site| &site.waits).max_by_key(|RankWait { rank, wait }| {
        let lists = [&wait.unmatched_messages, &wait.operations];
        let has_own_message = lists.map(|list| list.first().is_some_and(|message| !message.is_collective));
        (has_own_message, !wait.operations.is_empty(), wait.milliseconds / 1000, Reverse(*rank))
    })
}

impl fmt::Display for Deadlock {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let duration = format_duration(self.duration);
        write!(formatter, "deadlock: every rank has been blocked for {duration} with no message in flight")?;
        self.example.iter().try_for_each(|wait| write!(formatter, "; {wait}"))
    }
}
