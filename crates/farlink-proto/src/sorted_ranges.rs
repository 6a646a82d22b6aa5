//! Operations on a list of ascending ranges, of which none is empty and no two are adjacent.

use std::ops::Range;

use smallvec::{Array, SmallVec};

/// Returns the indexes of the `ranges` that have a value in common with `range`.
#[inline]
pub(crate) fn find_overlaps<T: Copy + Ord>(ranges: &[Range<T>], range: &Range<T>) -> Range<usize> {
    let start = ranges.partition_point(|own| own.end <= range.start);
    start..if range.is_empty() { start } else { ranges.partition_point(|own| own.start < range.end) }
}

/// Adds `range`, and merges it with the `ranges` that it overlaps or adjoins.
#[inline]
pub(crate) fn insert_range<T: Copy + Ord>(ranges: &mut SmallVec<impl Array<Item = Range<T>>>, range: Range<T>) {
    if range.is_empty() {
        return;
    }
    let first = ranges.partition_point(|own| own.end < range.start);
    let end = ranges.partition_point(|own| own.start <= range.end);
    if first == end {
        return ranges.insert(first, range);
    }
    ranges[first] = range.start.min(ranges[first].start)..range.end.max(ranges[end - 1].end);
    if end > first + 1 {
        ranges.drain(first + 1..end);
    }
}
