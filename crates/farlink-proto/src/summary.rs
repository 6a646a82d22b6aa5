//! Keeps a status small while rank sets are fragmented.
//!
//! While the ranks of a large site start, reconnect or finalize, a set has thousands of ranges, and sending it to every
//! rank would cost the square of the rank count. A summary replaces such a site by all of its ranks or by none,
//! whichever can only delay a decision: too many ranks are reachable and heard, and too few have finalized. It stays
//! exact about the ranks that the receiver deals with. A few ranks of each site, the auditors, get exact sets, and their
//! verdicts reach all others. While evidence is summarized, each relay appoints more among the ranks that it
//! hears. Such a rank replaces what summaries have told it by the times at which its relays last heard of each rank.

use std::borrow::Cow;
use std::ops::Range;
use std::time::Duration;

use farlink_config::Job;

use crate::rank_times::{RankAges, RankTimes};
use crate::wire::hop::Subscription;
use crate::{RankSet, Time};

const AUDITOR_COUNT: u32 = 32;
/// Evidence is exact up to this many ranges, whatever `max_status_range_count` is.
const EXACT_EVIDENCE_RANGE_COUNT: usize = 16;
/// A summary may date a subscribed rank too late by this much. The auditors make its verdict in time.
const MAX_UNCORRECTED_AGE: Duration = Duration::from_secs(1);
/// The ranks with the same first relay have at most this many different second relays.
pub(crate) const MAX_SUBSETS_PER_RELAY: usize = 4;

/// Iterates over the auditors of a site. The leader, which join keeps busy, is none. Their distances vary, so that
/// they are on different nodes under a cyclic placement too.
pub(crate) fn iter_auditors(site_ranks: Range<u32>) -> impl Iterator<Item = u32> {
    let stride = (site_ranks.len() as u32).div_ceil(AUDITOR_COUNT).max(2);
    let ranks = (0..).map(move |index| site_ranks.start + index * stride + (index + 1) % stride);
    ranks.take_while(move |rank| *rank < site_ranks.end)
}

/// Returns whether a summary may call ranks heard that are not in `heard`.
pub(crate) fn is_fragmented(heard: &RankSet) -> bool {
    heard.iter_ranges().len() > EXACT_EVIDENCE_RANGE_COUNT
}

/// When a relay last heard of each rank of a run.
pub(crate) struct HeardTimes {
    /// When the relay learned of the run.
    pub start_time: Time,
    exact: RankTimes,
    /// Present if a site is fragmented. All ranks of such a site have the latest time of any.
    summary: Option<RankTimes>,
}

impl HeardTimes {
    pub fn new(now: Time, job: &Job) -> Self {
        Self { start_time: now, exact: RankTimes::new(job.get_world_size(), Time(0)), summary: None }
    }

    pub fn has_summary(&self) -> bool {
        self.summary.is_some()
    }

    pub fn record_ranks(&mut self, job: &Job, heard: &RankSet, time: Time) {
        self.exact.advance_times(heard, time);
        self.summary = None;
        for site in &job.sites {
            let times = || self.exact.iter_overlapping(site.ranks.clone()).map(|(_, time)| time);
            // A silent range also divides a heard one, and each subset of the relays gives its ranks a time of their own.
            if times().count() > 2 * EXACT_EVIDENCE_RANGE_COUNT + MAX_SUBSETS_PER_RELAY * site.relays.len() {
                let summary = self.summary.get_or_insert_with(|| self.exact.clone());
                summary.advance_times(&site.ranks.clone().into(), times().max().unwrap_or_default());
            }
        }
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
    /// Returns whether the subscription may change a summary of these sets, or of `heard` by more than a healthy age.
    pub fn needs_correction(
        &self,
        now: Time,
        (supersets, subsets): ([&RankSet; 2], [&RankSet; 3]),
        heard: Option<&HeardTimes>,
    ) -> bool {
        let Subscription { ranks, groups, .. } = self.subscription;
        let is_summarized = |set: &&RankSet| set.iter_ranges().len() > self.job.max_status_range_count;
        let has_member = |set: &RankSet| set.overlaps(ranks) || groups.iter().any(|group| set.contains_all(group));
        let has_silent_rank = |heard: &HeardTimes| {
            let mut entries = ranks.iter_ranges().flat_map(|ranks| heard.exact.iter_overlapping(ranks));
            heard.has_summary() && entries.any(|(_, time)| now - time > MAX_UNCORRECTED_AGE)
        };
        supersets.into_iter().filter(is_summarized).any(|set| !set.contains_all(ranks))
            || subsets.into_iter().filter(is_summarized).any(has_member)
            || heard.is_some_and(has_silent_rank)
    }

    /// Returns a short set that includes `set`.
    pub fn compute_superset(&mut self, set: &RankSet) -> RankSet {
        self.summarize_set(set, true, self.job.max_status_range_count)
    }

    /// Returns short evidence that dates no rank earlier than `heard` does, and in which `also_heard` are heard `now`.
    pub fn summarize_times(&mut self, now: Time, heard: &HeardTimes, also_heard: &RankSet) -> RankAges {
        let mut times = Cow::Borrowed(&heard.exact);
        if let Some(summary) = heard.summary.as_ref().filter(|_| !self.is_exact) {
            self.is_summary = true;
            let entries = self.subscription.ranks.iter_ranges().flat_map(|ranks| {
                let Range { start, end } = ranks;
                let clip_entry =
                    move |(entry, time): (Range<u32>, _)| (entry.start.max(start)..entry.end.min(end), time);
                heard.exact.iter_overlapping(ranks).map(clip_entry)
            });
            times = Cow::Borrowed(summary);
            times.to_mut().combine_times(entries, Time::min);
        }
        if !also_heard.is_empty() {
            times.to_mut().advance_times(&self.summarize_set(also_heard, true, EXACT_EVIDENCE_RANGE_COUNT), now);
        }
        times.encode_ages(now)
    }

    /// Returns a short set that `set` includes.
    pub fn compute_subset(&mut self, set: &RankSet) -> RankSet {
        self.summarize_set(set, false, self.job.max_status_range_count)
    }

    fn summarize_set(&mut self, set: &RankSet, is_superset: bool, limit: usize) -> RankSet {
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
    fn summarized_times_are_exact_about_subscribed_ranks() {
        let mut job = Job::new("test", "unused");
        ["ocean", "atmosphere"].into_iter().for_each(|name| job.add_site(name, 1000));
        let [first, second] = [1, 2].map(|milliseconds| Time(milliseconds * 1_000_000));
        let mut heard = HeardTimes::new(Time(0), &job);
        heard.record_ranks(&job, &(0..1500).into(), first);
        heard.record_ranks(&job, &(0..1000).step_by(2).collect(), second);
        let subscription = Subscription { ranks: [4, 5].into_iter().collect(), ..Subscription::default() };
        let mut summarizer = Summarizer { job: &job, subscription: &subscription, is_exact: false, is_summary: false };
        let ages = summarizer.summarize_times(second, &heard, &1999.into());
        let expected = [(0..5, second), (5..6, first), (6..1000, second), (1000..1500, first), (1999..2000, second)];
        assert_eq!(ages.iter_times(second).collect::<Vec<_>>(), expected);
        assert!(summarizer.is_summary);
    }

    #[test]
    fn auditors_are_on_different_nodes_under_block_and_cyclic_placement() {
        for find_node in [|rank| rank / 128, |rank| rank % 480] {
            assert_eq!(iter_auditors(0..61_440).map(find_node).collect::<RankSet>().count_ranks(), 32);
        }
    }
}
