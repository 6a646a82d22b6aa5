//! Compact sets of world ranks.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::sorted_ranges;

/// A set of world ranks. Its size in memory and on the wire grows with the number of contiguous ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RankSet(SmallVec<[Range<u32>; 2]>);

impl RankSet {
    /// Formats world ranks site by site, with their numbers in the site's own MPI where those differ, as in
    /// `rank 1 of site ocean and ranks 4-5 of site land (its ranks 0-1)`.
    pub fn describe_by_site(&self, job: &farlink_config::Job) -> String {
        let describe_part = |site: &farlink_config::Site| {
            let (ranks, mut local_ranks) = (self.intersect_with(&site.ranks.clone().into()), Self::default());
            let offset = site.ranks.start;
            ranks.iter_ranges().for_each(|range| local_ranks.insert_range(range.start - offset..range.end - offset));
            let suffix = if offset > 0 { format!(" (its {local_ranks})") } else { String::new() };
            (!ranks.is_empty()).then(|| format!("{ranks} of site {}{suffix}", site.name))
        };
        job.sites.iter().filter_map(describe_part).collect::<Vec<_>>().join(" and ")
    }

    /// Adds a rank.
    pub fn insert(&mut self, rank: u32) {
        self.insert_range(rank..rank.saturating_add(1));
    }

    /// Adds a range of ranks.
    pub fn insert_range(&mut self, ranks: Range<u32>) {
        sorted_ranges::insert_range(&mut self.0, ranks);
    }

    /// Adds every rank of `other`.
    pub fn insert_all(&mut self, other: &RankSet) {
        // Each insertion moves the later ranges, so many are merged in one pass instead.
        if other.0.len() <= 4 {
            return other.iter_ranges().for_each(|ranks| self.insert_range(ranks));
        }
        let own = std::mem::replace(&mut self.0, SmallVec::with_capacity(other.0.len()));
        let mut own = own.iter().cloned().peekable();
        for ranks in other.iter_ranges() {
            while let Some(earlier) = own.next_if(|own| own.start < ranks.start) {
                self.append_range(earlier);
            }
            self.append_range(ranks);
        }
        own.for_each(|ranks| self.append_range(ranks));
    }

    /// Removes every rank of `other`.
    pub fn remove_all(&mut self, other: &RankSet) {
        if !self.overlaps(other) {
            return;
        }
        let mut cursor = Cursor(&other.0);
        for mut ranks in std::mem::take(&mut self.0) {
            for removed in cursor.iter_overlapping(ranks.clone()) {
                self.append_range(ranks.start..removed.start);
                ranks.start = removed.end;
            }
            self.append_range(ranks);
        }
    }

    /// Returns the ranks that are also in `other`.
    pub fn intersect_with(&self, other: &RankSet) -> RankSet {
        let ((shorter, mut longer), mut common) = (self.order_by_length(other), Self::default());
        for ranks in shorter {
            for part in longer.iter_overlapping(ranks.clone()) {
                common.append_range(ranks.start.max(part.start)..ranks.end.min(part.end));
            }
        }
        common
    }

    /// Returns whether `rank` is in the set.
    pub fn contains(&self, rank: u32) -> bool {
        self.0.get(self.0.partition_point(|own| own.end <= rank)).is_some_and(|own| own.start <= rank)
    }

    /// Returns whether every rank of `other` is in the set.
    pub fn contains_all(&self, other: &RankSet) -> bool {
        let (mut own_cursor, mut other_cursor, mut checked_end) = (Cursor(&self.0), Cursor(&other.0), 0);
        while let Some(ranks) = other_cursor.seek_rank(checked_end) {
            match own_cursor.seek_rank(ranks.start) {
                Some(own) if own.start <= ranks.start && own.end >= ranks.end => checked_end = own.end,
                _ => return false,
            }
        }
        true
    }

    /// Returns whether the two sets have a rank in common.
    pub fn overlaps(&self, other: &RankSet) -> bool {
        let (shorter, mut longer) = self.order_by_length(other);
        shorter.iter().any(|ranks| longer.seek_rank(ranks.start).is_some_and(|own| own.start < ranks.end))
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
    pub fn iter_ranges(&self) -> impl ExactSizeIterator<Item = Range<u32>> + '_ {
        self.0.iter().cloned()
    }

    /// Iterates over the ranks in ascending order.
    pub fn iter_ranks(&self) -> impl Iterator<Item = u32> + '_ {
        self.iter_ranges().flatten()
    }

    /// Returns the ranges that have a rank in common with `ranks`.
    pub(crate) fn find_overlapping(&self, ranks: &Range<u32>) -> &[Range<u32>] {
        &self.0[sorted_ranges::find_overlaps(&self.0, ranks)]
    }

    fn order_by_length<'a>(&'a self, other: &'a RankSet) -> (&'a [Range<u32>], Cursor<'a>) {
        if self.0.len() < other.0.len() { (&self.0, Cursor(&other.0)) } else { (&other.0, Cursor(&self.0)) }
    }

    /// Adds a range that does not start before any range of the set.
    fn append_range(&mut self, ranks: Range<u32>) {
        match self.0.last_mut() {
            _ if ranks.is_empty() => {}
            Some(last) if ranks.start <= last.end => last.end = last.end.max(ranks.end),
            _ => self.0.push(ranks),
        }
    }

    fn from_ranges(mut ranges: Vec<Range<u32>>) -> Self {
        ranges.sort_by_key(|ranks| ranks.start);
        let mut set = Self::default();
        ranges.into_iter().for_each(|ranks| set.append_range(ranks));
        set
    }
}

/// The remaining ranges of a set, for searches in ascending order. A search takes logarithmic time in its distance.
struct Cursor<'a>(&'a [Range<u32>]);

impl<'a> Cursor<'a> {
    /// Advances to the first range that has `rank` or a higher one, and returns it.
    fn seek_rank(&mut self, rank: u32) -> Option<&'a Range<u32>> {
        let mut step = 1;
        while self.0.get(step - 1).is_some_and(|range| range.end <= rank) {
            (self.0, step) = (&self.0[step..], 2 * step);
        }
        let candidates = &self.0[..self.0.len().min(step - 1)];
        self.0 = &self.0[candidates.partition_point(|range| range.end <= rank)..];
        self.0.first()
    }

    fn iter_overlapping(&mut self, ranks: Range<u32>) -> impl Iterator<Item = &'a Range<u32>> + use<'a> {
        self.seek_rank(ranks.start);
        self.0.iter().take_while(move |range| range.start < ranks.end)
    }
}

impl From<Range<u32>> for RankSet {
    fn from(ranks: Range<u32>) -> Self {
        let mut set = Self::default();
        set.append_range(ranks);
        set
    }
}

impl From<u32> for RankSet {
    fn from(rank: u32) -> Self {
        Self::from(rank..rank.saturating_add(1))
    }
}

impl FromIterator<u32> for RankSet {
    fn from_iter<I: IntoIterator<Item = u32>>(ranks: I) -> Self {
        let mut runs: Vec<Range<u32>> = Vec::new();
        for rank in ranks {
            match runs.last_mut() {
                Some(run) if run.end == rank => run.end = rank.saturating_add(1),
                _ => runs.push(rank..rank.saturating_add(1)),
            }
        }
        Self::from_ranges(runs)
    }
}

/// Writes `(first, last)` pairs in a text format. A binary format has `(gap, count)` pairs, where `gap` is the distance
/// from the end of the previous range.
impl Serialize for RankSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.collect_seq(self.0.iter().map(|ranks| (ranks.start, ranks.end - 1)));
        }
        let mut origin = 0;
        serializer.collect_seq(
            self.0
                .iter()
                .map(|ranks| (ranks.start - std::mem::replace(&mut origin, ranks.end), ranks.end - ranks.start)),
        )
    }
}

impl<'de> Deserialize<'de> for RankSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let is_text = deserializer.is_human_readable();
        let pairs = Vec::<(u32, u32)>::deserialize(deserializer)?.into_iter();
        if is_text {
            return Ok(Self::from_ranges(pairs.map(|(first, last)| first..last.saturating_add(1)).collect()));
        }
        let (mut set, mut end) = (Self(SmallVec::with_capacity(pairs.len())), 0u32);
        for (gap, count) in pairs {
            let start = end.saturating_add(gap);
            end = start.saturating_add(count);
            set.append_range(start..end);
        }
        Ok(set)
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

    fn draw_sets(rank_count: u32) -> impl Strategy<Value = (BTreeSet<u32>, BTreeSet<u32>)> {
        let size = rank_count as usize;
        (btree_set(0..rank_count, 0..size), btree_set(0..rank_count, 0..size / 2))
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]
        #[test]
        fn operations_agree_with_a_reference_set((first, second) in prop_oneof![Just(12u32), Just(120)].prop_flat_map(draw_sets)) {
            let convert = |set: &BTreeSet<u32>| set.iter().rev().copied().collect::<RankSet>();
            let (left, right) = (convert(&first), convert(&second));
            prop_assert!(left.iter_ranks().eq(first.iter().copied()));
            prop_assert_eq!(left.contains_all(&right), first.is_superset(&second));
            prop_assert_eq!(left.overlaps(&right), !first.is_disjoint(&second));
            prop_assert_eq!(left.intersect_with(&right), convert(&(&first & &second)));
            let mut difference = left.clone();
            difference.remove_all(&right);
            prop_assert_eq!(difference, convert(&(&first - &second)));
            let mut union = left.clone();
            union.insert_all(&right);
            prop_assert_eq!(union, convert(&(&first | &second)));
            prop_assert!((0..121).all(|rank| left.contains(rank) == first.contains(&rank)));
            prop_assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&left).unwrap()), Ok(left));
        }
    }

    #[test]
    fn display_lists_ranges() {
        assert_eq!(RankSet::from(3).to_string(), "rank 3");
        assert_eq!(RankSet::from_iter([0, 1, 2, 7]).to_string(), "ranks 0-2, 7");
    }
}
