//! A set of a message's byte offsets.

use std::ops::Range;

use smallvec::SmallVec;

use crate::sorted_ranges::{find_overlaps, insert_range};

/// Ascending ranges, none empty and no two adjacent. Nearly every set has at most one, and then allocates nothing.
#[derive(Clone, Default)]
pub(crate) struct ByteRanges(SmallVec<[Range<u64>; 1]>);

impl ByteRanges {
    /// Returns all offsets of a message of `length` bytes.
    pub fn from_length(length: u64) -> Self {
        if length > 0 { Self(SmallVec::from_buf([0..length; 1])) } else { Self::default() }
    }

    pub fn get_ranges(&self) -> &[Range<u64>] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn overlaps_range(&self, range: &Range<u64>) -> bool {
        !find_overlaps(&self.0, range).is_empty()
    }

    /// Iterates over the parts of `range` that are in the set.
    pub fn iter_overlaps(&self, range: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.0[find_overlaps(&self.0, range)].iter().map(|own| own.start.max(range.start)..own.end.min(range.end))
    }

    /// Returns the longest range around `offset` that is outside the set, or `None` if the set has `offset`.
    pub fn find_gap(&self, offset: u64) -> Option<Range<u64>> {
        let (earlier, later) = self.0.split_at(self.0.partition_point(|own| own.end <= offset));
        let gap = earlier.last().map_or(0, |own| own.end)..later.first().map_or(u64::MAX, |own| own.start);
        gap.contains(&offset).then_some(gap)
    }

    pub fn insert_range(&mut self, range: Range<u64>) {
        insert_range(&mut self.0, range);
    }

    #[inline]
    pub fn remove_range(&mut self, range: &Range<u64>) {
        match &self.0[..] {
            [] => {}
            [own] if range.start <= own.start && own.end <= range.end => self.0.clear(),
            _ => self.remove_overlaps(range),
        }
    }

    fn remove_overlaps(&mut self, range: &Range<u64>) {
        let indexes = find_overlaps(&self.0, range);
        if !indexes.is_empty() {
            let (index, start, end) = (indexes.start, self.0[indexes.start].start, self.0[indexes.end - 1].end);
            self.0.drain(indexes);
            for remainder in [range.end..end, start..range.start].into_iter().filter(|part| !part.is_empty()) {
                self.0.insert(index, remainder);
            }
        }
    }
}

/// Returns the indexes of `part` in data that starts at `offset`.
pub(crate) fn locate_part(offset: u64, part: &Range<u64>) -> Range<usize> {
    (part.start - offset) as usize..(part.end - offset) as usize
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use rangemap::RangeSet;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]
        #[test]
        fn ranges_agree_with_a_tree(updates in prop::collection::vec((any::<bool>(), 0..40u64, 0..12u64), 0..60)) {
            let (mut actual, mut expected) = (ByteRanges::default(), RangeSet::new());
            for (is_insertion, start, length) in updates {
                let range = start..start + length;
                let overlap: Vec<_> = range.clone().filter(|offset| expected.contains(offset)).collect();
                prop_assert_eq!(actual.overlaps_range(&range), !overlap.is_empty());
                prop_assert_eq!(actual.iter_overlaps(&range).flatten().collect::<Vec<_>>(), overlap);
                let gap = expected.gaps(&(0..u64::MAX)).find(|gap| gap.contains(&start));
                prop_assert_eq!(actual.find_gap(start), gap);
                if is_insertion { actual.insert_range(range.clone()) } else { actual.remove_range(&range) }
                if length > 0 {
                    if is_insertion { expected.insert(range) } else { expected.remove(range) }
                }
                prop_assert!(actual.get_ranges().iter().eq(expected.iter()));
            }
        }
    }
}
