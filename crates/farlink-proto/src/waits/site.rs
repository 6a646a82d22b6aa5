//! What relays say about the ranks of one site. Only the sets of [`BlockedRanks`] grow with the number of ranks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use farlink_config::format_duration;
use serde::{Deserialize, Serialize};

use super::report::MAX_FUNCTION_COUNT;
use super::{BlockedRanks, CallTotal, MessageDescription, Wait};
use crate::RateLimit;

/// The number of waits of each kind in [`select_waits`].
const SELECTED_WAIT_COUNT: usize = 6;
/// The length of [`SiteWaits::least_blocked_ranks`].
const LEAST_BLOCKED_RANK_COUNT: usize = 8;
/// The waits of a view that lags another by more than this have probably ended.
const MAX_WAIT_LAG_MILLISECONDS: u64 = 3000;

/// The longest current blocking call of `rank`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankWait {
    /// World rank.
    pub rank: u32,
    /// The call.
    pub wait: Wait,
}

impl fmt::Display for RankWait {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rank, wait } = self;
        let duration = format_duration(Duration::from_secs(wait.milliseconds / 1000));
        write!(formatter, "rank {rank} has waited {duration} in {}", wait.function)?;
        if let Some(operation) = wait.operations.first() {
            write!(formatter, " for {operation}")?;
        }
        let describe_message =
            |message: &MessageDescription| write!(formatter, ", and holds an unmatched message from {message}");
        wait.unmatched_messages.first().map_or(Ok(()), describe_message)
    }
}

/// The greatest totals of one function at any rank of a site.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionTotal {
    /// The most calls that one rank has made.
    pub call_count: u64,
    /// The most time that one rank has spent in them.
    pub microseconds: u64,
    /// That rank.
    pub rank: u32,
}

/// What one relay has sampled of its link to another site during a run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkTimes {
    /// The time that the samples cover. It is less than the run's after a restart.
    pub sampled_milliseconds: u64,
    /// The part in which the link was down.
    pub outage_milliseconds: u64,
    /// The part in which it was up, and data waited in the ranks for their turn.
    pub backlog_milliseconds: u64,
    /// The parts of that in which something other than the link limited the rate.
    pub limit_milliseconds: BTreeMap<RateLimit, u64>,
}

/// The waits and the totals of some or all ranks of a site.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteWaits {
    /// Index into `Job::sites`.
    pub site: usize,
    /// The run time of the newest report, in milliseconds.
    pub time: u64,
    /// The run time at which a rank last sent or got a cross-site message, up to a second late.
    pub message_time: Option<u64>,
    /// The ranks of each relay all of whose ranks are passive.
    pub blocked_ranks: Vec<BlockedRanks>,
    /// Some current waits, the longest first.
    pub waits: Vec<RankWait>,
    /// By relay, the median of the part of the run that its ranks have spent in blocking calls, in thousandths.
    pub median_blocked_parts: Vec<(usize, u32)>,
    /// The ranks with the least such part, each after that part.
    pub least_blocked_ranks: Vec<(u32, u32)>,
    /// The longest interval at which a rank has sampled that part early in the run.
    pub sample_interval_milliseconds: u64,
    /// By name, the functions that ranks have called on communicators that span sites.
    pub functions: BTreeMap<String, FunctionTotal>,
    /// The times of each link, after the indexes of the relay and of the other site.
    pub links: Vec<([usize; 2], LinkTimes)>,
}

impl SiteWaits {
    /// Combines `views` of any sites, which may overlap, into one for each site.
    pub fn merge_views(views: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut views = Vec::from_iter(views);
        views.sort_by_key(|view| (view.site, Reverse(view.time)));
        let mut sites: Vec<Self> = Vec::new();
        for view in views {
            match sites.last_mut().filter(|newer| newer.site == view.site) {
                Some(newer) => newer.add_older_view(view),
                None => sites.push(view),
            }
        }
        sites
    }

    fn add_older_view(&mut self, older: Self) {
        self.message_time = self.message_time.max(older.message_time);
        self.sample_interval_milliseconds = self.sample_interval_milliseconds.max(older.sample_interval_milliseconds);
        self.blocked_ranks.extend(older.blocked_ranks);
        BlockedRanks::remove_redundant_sets(&mut self.blocked_ranks);
        older.functions.into_iter().for_each(|(function, total)| self.add_function(function, total));
        append_new_entries(&mut self.links, older.links, |(key, _)| *key);
        // A relay that the ranks have left describes only the start of the run.
        if older.time >= self.time - self.time / 10 || self.time - older.time <= MAX_WAIT_LAG_MILLISECONDS {
            append_new_entries(&mut self.median_blocked_parts, older.median_blocked_parts, |(relay, _)| *relay);
            append_new_entries(&mut self.least_blocked_ranks, older.least_blocked_ranks, |(_, rank)| *rank);
            self.least_blocked_ranks.sort_unstable();
            self.least_blocked_ranks.truncate(LEAST_BLOCKED_RANK_COUNT);
        }
        if self.time - older.time <= MAX_WAIT_LAG_MILLISECONDS {
            append_new_entries(&mut self.waits, older.waits, |entry| entry.rank);
            self.waits = select_waits(self.waits.iter().map(|entry| (entry.rank, &entry.wait)).collect());
        }
    }

    /// Adds the `total` of `rank`. Totals only grow, so the maximum needs no entry for each rank.
    pub(crate) fn add_call_total(&mut self, rank: u32, total: CallTotal) {
        let CallTotal { function, call_count, microseconds } = total;
        self.add_function(function, FunctionTotal { call_count, microseconds, rank });
    }

    fn add_function(&mut self, function: String, total: FunctionTotal) {
        if let Some(known) = self.functions.get_mut(&function) {
            let call_count = known.call_count.max(total.call_count);
            let longest = if total.microseconds > known.microseconds { &total } else { &*known };
            *known = FunctionTotal { call_count, ..*longest };
        } else if self.functions.len() < MAX_FUNCTION_COUNT {
            self.functions.insert(function, total);
        }
    }

    /// Sets the median of `relay` and the least blocked ranks from the blocked part and the number of each of its ranks.
    pub(crate) fn set_blocked_parts(&mut self, relay: usize, mut parts: Vec<(u32, u32)>) {
        if parts.is_empty() {
            return;
        }
        let median_index = parts.len() / 2;
        self.median_blocked_parts = vec![(relay, parts.select_nth_unstable(median_index).1.0)];
        retain_least(&mut parts, LEAST_BLOCKED_RANK_COUNT, |entry| *entry);
        self.least_blocked_ranks = parts;
    }

    /// Returns the part of the run that a typical rank has spent in blocking calls, in thousandths.
    pub fn find_median_blocked_part(&self) -> Option<u32> {
        let mut medians = Vec::from_iter(self.median_blocked_parts.iter().map(|(_, part)| *part));
        medians.sort_unstable();
        medians.get(medians.len() / 2).copied()
    }
}

fn append_new_entries<T, K: Ord>(entries: &mut Vec<T>, others: Vec<T>, get_key: impl Fn(&T) -> K) {
    let mut keys = BTreeSet::from_iter(entries.iter().map(&get_key));
    entries.extend(others.into_iter().filter(|entry| keys.insert(get_key(entry))));
}

/// Keeps the `count` entries with the least keys, and sorts them, in linear time.
fn retain_least<T, K: Ord>(entries: &mut Vec<T>, count: usize, get_key: impl Fn(&T) -> K) {
    if entries.len() > count {
        entries.select_nth_unstable_by_key(count, &get_key);
        entries.truncate(count);
    }
    entries.sort_unstable_by_key(get_key);
}

/// Returns the longest waits: of all, of the ranks with an unmatched message, and in each function. The rank that causes
/// a deadlock is rarely among the thousands that have waited longest.
pub(crate) fn select_waits(waits: Vec<(u32, &Wait)>) -> Vec<RankWait> {
    let get_key = |(rank, wait): &(u32, &Wait)| (Reverse(wait.milliseconds), *rank);
    let mut by_function = BTreeMap::new();
    for entry in &waits {
        let longest = by_function.entry(&entry.1.function).or_insert(*entry);
        *longest = std::cmp::min_by_key(*longest, *entry, get_key);
    }
    let holders = Vec::from_iter(waits.iter().copied().filter(|(_, wait)| wait.unmatched_count > 0));
    let mut selected = Vec::new();
    for mut candidates in [by_function.into_values().collect(), holders, waits] {
        retain_least(&mut candidates, SELECTED_WAIT_COUNT, get_key);
        append_new_entries(&mut selected, candidates, |(rank, _)| *rank);
    }
    selected.sort_unstable_by_key(get_key);
    selected.into_iter().map(|(rank, wait)| RankWait { rank, wait: wait.clone() }).collect()
}
