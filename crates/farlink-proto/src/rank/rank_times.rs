//! A time for each rank of the job, stored by ranges. An update takes linear time in the number of ranges.

use std::ops::Range;

use crate::{RankSet, Time};

/// Each entry has the end of a range, which starts at the end of the previous one.
pub(super) struct RankTimes(Vec<(u32, Time)>);

impl RankTimes {
    pub fn new(world_size: u32, time: Time) -> Self {
        Self(vec![(world_size, time)])
    }

    /// Raises the time of each of `ranks` to at least `time`.
    pub fn advance_times(&mut self, ranks: &RankSet, time: Time) {
        let mut merged: Vec<(u32, Time)> = Vec::with_capacity(self.0.len() + 2);
        let (mut ranges, mut start) = (ranks.iter_ranges().peekable(), 0);
        for &(entry_end, old_time) in &self.0 {
            while start < entry_end {
                ranges.next_if(|range| range.end <= start);
                let (end, new_time) = match ranges.peek() {
                    Some(range) if range.start <= start => (range.end.min(entry_end), old_time.max(time)),
                    next => (next.map_or(entry_end, |range| range.start.min(entry_end)), old_time),
                };
                merged.pop_if(|(_, previous_time)| *previous_time == new_time);
                merged.push((end, new_time));
                start = end;
            }
        }
        self.0 = merged;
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
        }
    }
}
