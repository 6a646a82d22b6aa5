//! A time for each rank of the job, stored by ranges. An update takes linear time in the number of ranges.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{RankSet, Time};

/// [`RankTimes`] on the wire: runs of consecutive ranks, each with its length and its age in milliseconds. A rank whose
/// time is zero has no age.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct RankAges(Vec<(u32, Option<u64>)>);

impl RankAges {
    /// Returns whether every rank has an age, which it lacks at a relay that has restarted since it was last heard.
    pub fn is_complete(&self) -> bool {
        !self.0.is_empty() && self.0.iter().all(|(_, age)| age.is_some())
    }

    /// Iterates over the ranges that have an age, each with its time.
    pub fn iter_times(&self, now: Time) -> impl Iterator<Item = (Range<u32>, Time)> + '_ {
        let mut end = 0u32;
        self.0.iter().filter_map(move |(count, age)| {
            let start = end;
            end = start.saturating_add(*count);
            Some((start..end, now - Duration::from_millis(age.filter(|_| start < end)?)))
        })
    }
}

/// Each entry has the end of a range, which starts at the end of the previous one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct RankTimes(Vec<(u32, Time)>);

impl RankTimes {
    pub fn new(world_size: u32, time: Time) -> Self {
        Self(vec![(world_size, time)])
    }

    /// Raises the time of each of `ranks` to at least `time`.
    pub fn advance_times(&mut self, ranks: &RankSet, time: Time) {
        self.merge_times(ranks.iter_ranges().map(|range| (range, time)));
    }

    /// Raises the time of each rank to its time in `entries`, whose ranges are ascending and not empty.
    pub fn merge_times(&mut self, entries: impl Iterator<Item = (Range<u32>, Time)>) {
        let mut merged: Vec<(u32, Time)> = Vec::with_capacity(self.0.len() + 2);
        let (mut ranges, mut start) = (entries.peekable(), 0);
        for &(entry_end, old_time) in &self.0 {
            while start < entry_end {
                ranges.next_if(|(range, _)| range.end <= start);
                let (end, new_time) = match ranges.peek() {
                    Some((range, time)) if range.start <= start => (range.end.min(entry_end), old_time.max(*time)),
                    next => (next.map_or(entry_end, |(range, _)| range.start.min(entry_end)), old_time),
                };
                merged.pop_if(|(_, previous_time)| *previous_time == new_time);
                merged.push((end, new_time));
                start = end;
            }
        }
        self.0 = merged;
    }

    pub fn count_entries(&self) -> usize {
        self.0.len()
    }

    /// Returns at most `entry_count` entries for each of `parts`, which are consecutive and cover all ranks. Each has the
    /// least time of its ranks.
    pub fn compute_lower_bounds(&self, parts: impl Iterator<Item = Range<u32>>, entry_count: usize) -> Self {
        let mut bounds = Vec::new();
        for part in parts {
            let entries = self.iter_overlapping(part.clone()).map(|(range, time)| (range.end.min(part.end), time));
            let entries = Vec::from_iter(entries);
            let merge_entries = |entries: &[(u32, Time)]| {
                entries.iter().fold(entries[0], |(_, least_time), (end, time)| (*end, least_time.min(*time)))
            };
            bounds.extend(entries.chunks(entries.len().div_ceil(entry_count)).map(merge_entries));
        }
        Self(bounds)
    }

    pub fn encode_ages(&self, now: Time) -> RankAges {
        let convert_time = |time: Time| (time > Time(0)).then(|| (now - time).as_nanos().div_ceil(1_000_000) as u64);
        RankAges(self.iter_entries().map(|(range, time)| (range.len() as u32, convert_time(time))).collect())
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = (Range<u32>, Time)> + '_ {
        self.iter_overlapping(0..u32::MAX)
    }

    /// Iterates over the entries that have a rank in common with `ranks`, which is not empty.
    pub fn iter_overlapping(&self, ranks: Range<u32>) -> impl Iterator<Item = (Range<u32>, Time)> + '_ {
        let get_start = |index: usize| index.checked_sub(1).map_or(0, |previous| self.0[previous].0);
        let indexes = self.0.partition_point(|(end, _)| *end <= ranks.start)..self.0.len();
        let entries = indexes.map(move |index| (get_start(index)..self.0[index].0, self.0[index].1));
        entries.take_while(move |(range, _)| range.start < ranks.end)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn ages_round_up_and_omit_ranks_without_a_time() {
        let mut times = RankTimes::new(12, Time(0));
        times.advance_times(&(3..5).into(), Time(1_500_000));
        assert!(times.encode_ages(Time(3_000_000)).iter_times(Time(9_000_000)).eq([(3..5, Time(7_000_000))]));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]
        #[test]
        fn times_agree_with_an_array(updates in vec((btree_set(0..14u32, 0..12), 0..5u64), 0..6)) {
            let (mut times, mut expected) = (RankTimes::new(12, Time(1)), [Time(1); 12]);
            for (ranks, time) in updates {
                times.advance_times(&ranks.iter().copied().collect(), Time(time));
                ranks.range(..12).for_each(|rank| expected[*rank as usize] = expected[*rank as usize].max(Time(time)));
            }
            let entries = (0..12).flat_map(|rank| times.iter_overlapping(rank..rank + 1));
            prop_assert!(entries.map(|(_, time)| time).eq(expected));

            let bounds = times.compute_lower_bounds([0..5, 5..12].into_iter(), 2);
            let actual = Vec::from_iter(bounds.iter_entries().flat_map(|(ranks, time)| ranks.map(move |_| time)));
            prop_assert!(bounds.count_entries() <= 4 && actual.iter().zip(expected).all(|(bound, time)| *bound <= time));
            for part in [0..5, 5..12] {
                prop_assert_eq!(actual[part.clone()].iter().min(), expected[part].iter().min());
            }
        }
    }
}
