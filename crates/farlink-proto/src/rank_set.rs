//! Compact sets of world ranks.

use std::fmt;
use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

/// A set of world ranks. Its size in memory and on the wire grows with the number of contiguous ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(u32, u32)>", into = "Vec<(u32, u32)>")]
pub struct RankSet(RangeSet<u32>);

impl RankSet {
    /// Adds a rank.
    pub fn insert(&mut self, rank: u32) {
        self.insert_range(rank..rank.saturating_add(1));
    }

    /// Adds a range of ranks.
    pub fn insert_range(&mut self, ranks: Range<u32>) {
        if !ranks.is_empty() {
            self.0.insert(ranks);
        }
    }

    /// Adds every rank of `other`.
    pub fn insert_all(&mut self, other: &RankSet) {
        self.0.extend(other.iter_ranges());
    }

    /// Removes every rank of `other`.
    pub fn remove_all(&mut self, other: &RankSet) {
        other.iter_ranges().for_each(|ranks| self.0.remove(ranks));
    }

    /// Returns the ranks that are also in `other`.
    pub fn intersect_with(&self, other: &RankSet) -> RankSet {
        RankSet(self.0.intersection(&other.0).collect())
    }

    /// Returns whether `rank` is in the set.
    pub fn contains(&self, rank: u32) -> bool {
        self.0.contains(&rank)
    }

    /// Returns whether every rank of `other` is in the set.
    pub fn contains_all(&self, other: &RankSet) -> bool {
        other.0.iter().all(|ranks| self.0.get(&ranks.start).is_some_and(|own| own.end >= ranks.end))
    }

    /// Returns whether the two sets have a rank in common.
    pub fn overlaps(&self, other: &RankSet) -> bool {
        other.0.iter().any(|ranks| self.0.overlaps(ranks))
    }

    /// Returns whether the set has no rank.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the number of ranks.
    pub fn count_ranks(&self) -> usize {
        self.iter_ranges().map(|ranks| ranks.len()).sum()
    }

    /// Iterates over the contiguous ranges in ascending order.
    pub fn iter_ranges(&self) -> impl Iterator<Item = Range<u32>> + '_ {
        self.0.iter().cloned()
    }

    /// Iterates over the ranks in ascending order.
    pub fn iter_ranks(&self) -> impl Iterator<Item = u32> + '_ {
        self.iter_ranges().flatten()
    }
}

impl From<Range<u32>> for RankSet {
    fn from(ranks: Range<u32>) -> Self {
        let mut set = Self::default();
        set.insert_range(ranks);
        set
    }
}

impl From<u32> for RankSet {
    fn from(rank: u32) -> Self {
        Self::from_iter([rank])
    }
}

impl FromIterator<u32> for RankSet {
    fn from_iter<I: IntoIterator<Item = u32>>(ranks: I) -> Self {
        let mut set = Self::default();
        let mut run = 0..0;
        for rank in ranks {
            if rank != run.end {
                set.insert_range(std::mem::replace(&mut run, rank..rank));
            }
            run.end = rank.saturating_add(1);
        }
        set.insert_range(run);
        set
    }
}

/// Decodes `(start, count)` pairs.
impl From<Vec<(u32, u32)>> for RankSet {
    fn from(ranges: Vec<(u32, u32)>) -> Self {
        let mut set = Self::default();
        ranges.into_iter().for_each(|(start, count)| set.insert_range(start..start.saturating_add(count)));
        set
    }
}

impl From<RankSet> for Vec<(u32, u32)> {
    fn from(set: RankSet) -> Self {
        set.iter_ranges().map(|ranks| (ranks.start, ranks.end - ranks.start)).collect()
    }
}

/// Formats as `rank 3` or `ranks 0-7, 12`, with at most eight ranges.
impl fmt::Display for RankSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const RANGE_LIMIT: usize = 8;
        let rank_count = self.count_ranks();
        formatter.write_str(["no ranks", "rank", "ranks"][rank_count.min(2)])?;
        for (index, ranks) in self.iter_ranges().enumerate().take(RANGE_LIMIT) {
            write!(formatter, "{} {}", if index == 0 { "" } else { "," }, ranks.start)?;
            if ranks.len() > 1 {
                write!(formatter, "-{}", ranks.end - 1)?;
            }
        }
        if self.0.len() > RANGE_LIMIT {
            write!(formatter, ", ... ({rank_count} in total)")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::btree_set;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]
        #[test]
        fn operations_agree_with_a_reference_set(first in btree_set(0..12u32, 0..12), second in btree_set(0..12u32, 0..5)) {
            let convert = |set: &BTreeSet<u32>| set.iter().copied().collect::<RankSet>();
            let (left, right) = (convert(&first), convert(&second));
            prop_assert!(left.iter_ranks().eq(first.iter().copied()));
            prop_assert_eq!(left.contains_all(&right), first.is_superset(&second));
            prop_assert_eq!(left.overlaps(&right), !first.is_disjoint(&second));
            prop_assert_eq!(left.intersect_with(&right), convert(&(&first & &second)));
            let mut difference = left.clone();
            difference.remove_all(&right);
            prop_assert_eq!(difference, convert(&(&first - &second)));
            prop_assert_eq!(RankSet::from(Vec::from(left.clone())), left);
        }
    }

    #[test]
    fn display_lists_ranges() {
        assert_eq!(RankSet::from(3).to_string(), "rank 3");
        assert_eq!(RankSet::from_iter([0, 1, 2, 7]).to_string(), "ranks 0-2, 7");
    }
}
