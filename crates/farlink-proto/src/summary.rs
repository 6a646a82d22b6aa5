//! Keeps a status small while rank sets are fragmented.
//!
//! While the ranks of a large site start, reconnect or finalize, a set has thousands of ranges, and sending it to every
//! rank would cost the square of the rank count. A summary replaces such a site by all of its ranks or by none,
//! whichever can only delay a decision: too many ranks are reachable, and too few have finalized. It stays exact about
//! the ranks that the receiver deals with. A few ranks of each site, the monitor ranks, get exact sets.
//!
//! Fragmented heard times are summarized by lower bounds, whose minimum for each site is exact. So the first deadline of a
//! silence is exact in every status. The exact times, which name the silent ranks, follow within the budget of
//! `relay::run::status_budget`. They are encoded once for all ranks, and cross a forwarder's trunk once.

use std::cell::OnceCell;
use std::ops::Range;

use farlink_config::Job;

use crate::forwarder::mark_as_shared;
use crate::rank_times::{RankAges, RankTimes};
use crate::wire::hop::{RelayMessage, Subscription, encode_hop_message};
use crate::{Frame, RankSet, Time};

const MONITOR_RANK_COUNT: u32 = 32;
/// A set with more ranges is fragmented.
const MAX_COMPACT_RANGE_COUNT: usize = 16;
/// More entries of heard times than this get a frame of their own.
const MAX_INLINE_TIME_COUNT: usize = 2 * MAX_COMPACT_RANGE_COUNT;
/// A summary of heard times has at most this many entries for each site.
const SUMMARY_TIME_COUNT: usize = 4;
/// Whatever it costs, a rank gets exact times this often in a `failure_timeout`. They tell the silent ranks from the others
/// that share their lower bound.
pub(crate) const MIN_EXACT_FRAME_COUNT: u32 = 4;
/// The typical length of an entry of heard times on the wire.
const TIME_ENTRY_LENGTH: usize = 4;
/// The ranks with the same first relay have at most this many different second relays.
pub(crate) const MAX_SUBSETS_PER_RELAY: usize = 4;

/// Iterates over the monitor ranks of a site. The leader, which join keeps busy, is none. Their distances vary, so that
/// they are on different nodes under a cyclic placement too.
pub(crate) fn iter_monitor_ranks(site_ranks: Range<u32>) -> impl Iterator<Item = u32> {
    let stride = (site_ranks.len() as u32).div_ceil(MONITOR_RANK_COUNT).max(2);
    let ranks = (0..).map(move |index| site_ranks.start + index * stride + (index + 1) % stride);
    ranks.take_while(move |rank| *rank < site_ranks.end)
}

pub(crate) fn is_fragmented(set: &RankSet) -> bool {
    set.iter_ranges().len() > MAX_COMPACT_RANGE_COUNT
}

/// When a relay last heard of each rank of a run.
pub(crate) struct HeardTimes {
    times: RankTimes,
    /// The encoded `times`, once a rank has needed them.
    frame: OnceCell<Frame>,
    summary: OnceCell<RankTimes>,
}

impl HeardTimes {
    pub fn new(job: &Job) -> Self {
        Self { times: RankTimes::new(job.get_world_size(), Time(0)), frame: OnceCell::new(), summary: OnceCell::new() }
    }

    pub fn record_ranks(&mut self, heard: &RankSet, time: Time) {
        self.times.advance_times(heard, time);
        self.frame.take();
        self.summary.take();
    }

    /// Returns when the last of `ranks` was heard, if any was.
    pub fn find_latest_time(&self, ranks: Range<u32>) -> Option<Time> {
        self.times.iter_overlapping(ranks).map(|(_, time)| time).max().filter(|time| *time > Time(0))
    }

    /// Returns the time since which all of `ranks` have been heard, unless one never was.
    pub fn find_earliest_time(&self, ranks: Range<u32>) -> Option<Time> {
        self.times.iter_overlapping(ranks).map(|(_, time)| time).min().filter(|time| *time > Time(0))
    }

    /// Returns the approximate length of [`encode_frame`](Self::encode_frame), unless a status has the exact times.
    pub fn estimate_frame_length(&self) -> Option<usize> {
        let entry_count = self.times.count_entries();
        (entry_count > MAX_INLINE_TIME_COUNT).then_some(entry_count * TIME_ENTRY_LENGTH)
    }

    /// Returns the ages for a status: the exact ones, or if those are long, upper bounds.
    pub fn encode_ages(&self, now: Time, job: &Job) -> RankAges {
        let create_summary =
            || self.times.compute_lower_bounds(job.sites.iter().map(|site| site.ranks.clone()), SUMMARY_TIME_COUNT);
        match self.estimate_frame_length() {
            Some(_) => self.summary.get_or_init(create_summary).encode_ages(now),
            None => self.times.encode_ages(now),
        }
    }

    /// Returns the frame with the exact times.
    pub fn encode_frame(&self, now: Time) -> Frame {
        let encode_frame = || {
            mark_as_shared(encode_hop_message(&RelayMessage::HeardAges {
                time: now,
                ages: self.times.encode_ages(now),
            }))
        };
        self.frame.get_or_init(encode_frame).clone()
    }
}

pub(crate) struct Summarizer<'a> {
    pub job: &'a Job,
    pub subscription: &'a Subscription,
    pub is_exact: bool,
    /// Whether any result has differed from its set.
    pub is_summary: bool,
}

impl Summarizer<'_> {
    /// Returns whether the subscription may change a summary of these sets.
    pub fn needs_correction(&self, (supersets, subsets): ([&RankSet; 2], [&RankSet; 4])) -> bool {
        let Subscription { ranks, groups, .. } = self.subscription;
        let is_summarized = |set: &&RankSet| set.iter_ranges().len() > self.job.max_status_range_count;
        let has_member = |set: &RankSet| set.overlaps(ranks) || groups.iter().any(|group| set.contains_all(group));
        supersets.into_iter().filter(is_summarized).any(|set| !set.contains_all(ranks))
            || subsets.into_iter().filter(is_summarized).any(has_member)
    }

    /// Returns a short set that includes `set`.
    pub fn compute_superset(&mut self, set: &RankSet) -> RankSet {
        self.summarize_set(set, true)
    }

    /// Returns a short set that `set` includes.
    pub fn compute_subset(&mut self, set: &RankSet) -> RankSet {
        self.summarize_set(set, false)
    }

    fn summarize_set(&mut self, set: &RankSet, is_superset: bool) -> RankSet {
        let limit = self.job.max_status_range_count;
        if self.is_exact || set.iter_ranges().len() <= limit {
            return set.clone();
        }
        let mut summary = RankSet::default();
        for site in &self.job.sites {
            if set.find_overlapping(&site.ranks).len() <= limit {
                summary.insert_all(&set.intersect_with(&site.ranks.clone().into()));
            } else {
                self.is_summary = true;
                summary.insert_range(if is_superset { site.ranks.clone() } else { 0..0 });
            }
        }
        summary.remove_all(&self.subscription.ranks);
        summary.insert_all(&set.intersect_with(&self.subscription.ranks));
        let groups = self.subscription.groups.iter();
        groups.filter(|group| set.contains_all(group)).for_each(|group| summary.insert_all(group));
        summary
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summary_bounds_a_fragmented_site_and_is_exact_about_subscribed_ranks() {
        let mut job = Job::new("test", "unused");
        ["ocean", "atmosphere"].into_iter().for_each(|name| job.add_site(name, 1000));
        let set: RankSet = (0..800).step_by(2).chain(900..1500).collect();
        let groups = vec![(900..950).into(), (890..910).into()];
        let subscription = Subscription { ranks: [4, 5].into_iter().collect(), groups, ..Subscription::default() };
        let mut summarizer = Summarizer { job: &job, subscription: &subscription, is_exact: false, is_summary: false };
        assert_eq!(summarizer.compute_superset(&set).to_string(), "ranks 0-4, 6-1499");
        assert_eq!(summarizer.compute_subset(&set).to_string(), "ranks 4, 900-949, 1000-1499");
        assert!(summarizer.is_summary);
    }

    #[test]
    fn fragmented_times_are_exact_and_encoded_once_for_each_change() {
        let mut job = Job::new("test", "unused");
        job.add_site("ocean", 1000);
        let [first, second, third] = [1, 2, 3].map(|milliseconds| Time(milliseconds * 1_000_000));
        let mut heard = HeardTimes::new(&job);
        heard.record_ranks(&(0..1000).into(), first);
        assert!(heard.estimate_frame_length().is_none());
        heard.record_ranks(&(0..1000).step_by(2).collect(), second);
        let [frame, later_frame] = [second, third].map(|now| heard.encode_frame(now));
        assert_eq!(frame.metadata.as_ptr(), later_frame.metadata.as_ptr());
        let Ok(RelayMessage::HeardAges { time, ages }) = frame.decode_message() else { panic!("{frame:?}") };
        assert!(
            ages.iter_times(time)
                .eq((0..1000).map(|rank| (rank..rank + 1, if rank % 2 == 0 { second } else { first })))
        );
        heard.record_ranks(&1.into(), third);
        assert_ne!(heard.encode_frame(third), frame);
    }

    #[test]
    fn monitor_ranks_are_on_different_nodes_under_block_and_cyclic_placement() {
        for find_node in [|rank| rank / 128, |rank| rank % 480] {
            assert_eq!(iter_monitor_ranks(0..61_440).map(find_node).collect::<RankSet>().count_ranks(), 32);
        }
    }
}
