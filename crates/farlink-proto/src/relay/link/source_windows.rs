//! Divides a relay's inbound window among the relays of one other site, the sources.
//!
//! With relay subsets, a rank pair has at most three sources and three destinations. Equal parts would limit it to a rate that
//! falls with the number of sources, even on an idle link (journal/bug-busy-pair-limited-by-idle-relays.md).

use std::time::Duration;

use super::peer::DeliveryFilter;
use crate::Time;
use crate::wire::hop::SourceReport;

/// Up to this many sources, the equal parts of a rank pair's four paths add up to a whole window.
pub(super) const MAX_EQUAL_SOURCE_COUNT: usize = 4;
/// A source is busy if it has sent more than this fraction of an equal part in the last round.
const BUSY_FRACTION: f64 = 0.25;
/// Beside a busy source, any other keeps this fraction of an equal part. It exceeds `BUSY_FRACTION`, so a source that fills
/// its window becomes busy.
const RESERVED_FRACTION: f64 = 0.5;

#[derive(Default)]
pub(super) struct SourceWindows {
    inbound_rates: DeliveryFilter,
}

impl SourceWindows {
    /// Records the byte counts of `sources`, whose rates are averaged over `round_duration`.
    pub fn record_counts(&mut self, now: Time, sources: &[SourceReport], round_duration: Duration) {
        self.inbound_rates.add_sample(now, sources.iter().map(|source| source.read_bytes).collect(), round_duration);
    }

    /// Returns the window of each of the `sources`. Those of the serving ones add up to at most `window`. They are equal
    /// unless `record_counts` has shown that only some are busy.
    pub fn divide_window(&self, window: u64, sources: &[SourceReport], round_duration: Duration) -> Vec<u64> {
        let serving_count = count_serving_sources(sources);
        let equal_part = window / serving_count;
        let is_busy = |index: usize| {
            let round_bytes = self.inbound_rates.get_rate(index) * round_duration.as_secs_f64();
            sources[index].is_serving && round_bytes > BUSY_FRACTION * equal_part as f64
        };
        let busy_count = (0..sources.len()).filter(|index| is_busy(*index)).count() as u64;
        let reserved_part = (RESERVED_FRACTION * equal_part as f64) as u64;
        let Some(busy_part) = (window - (serving_count - busy_count) * reserved_part).checked_div(busy_count) else {
            return vec![equal_part; sources.len()];
        };
        let select_part = |(index, source): (usize, &SourceReport)| match source.is_serving {
            false => equal_part,
            true if is_busy(index) => busy_part,
            true => reserved_part,
        };
        sources.iter().enumerate().map(select_part).collect()
    }
}

/// Returns the number of `sources` that serve, and at least 1.
fn count_serving_sources(sources: &[SourceReport]) -> u64 {
    sources.iter().filter(|source| source.is_serving).count().max(1) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Divides a window of 8,000 bytes among sources that have sent `round_bytes`, of which the first `serving_count` serve.
    fn divide_after_round(round_bytes: [u64; 4], serving_count: usize) -> Vec<u64> {
        let create_sources = |counts: [u64; 4]| -> [SourceReport; 4] {
            std::array::from_fn(|index| SourceReport {
                may_have_lost_frames: false,
                is_serving: index < serving_count,
                read_bytes: counts[index],
                capacity: 0,
            })
        };
        let (mut windows, round_duration) = (SourceWindows::default(), Duration::from_millis(100));
        windows.record_counts(Time(0), &create_sources([0; 4]), round_duration);
        windows.record_counts(Time(0) + round_duration, &create_sources(round_bytes), round_duration);
        windows.divide_window(8000, &create_sources(round_bytes), round_duration)
    }

    #[test]
    fn windows_are_equal_if_no_source_or_every_source_is_busy() {
        assert_eq!(divide_after_round([0, 0, 10, 499], 4), [2000; 4]);
        assert_eq!(divide_after_round([501, 600, 2000, 9000], 4), [2000; 4]);
    }

    #[test]
    fn busy_sources_divide_half_of_the_other_parts() {
        assert_eq!(divide_after_round([0, 501, 0, 499], 4), [1000, 5000, 1000, 1000]);
        assert_eq!(divide_after_round([0, 5000, 0, 1000], 4), [1000, 3000, 1000, 3000]);
    }

    #[test]
    fn source_that_does_not_serve_changes_no_other_window() {
        assert_eq!(divide_after_round([0, 0, 9000, 0], 2), [4000; 4]);
        assert_eq!(divide_after_round([9000, 0, 9000, 0], 2), [6000, 2000, 4000, 4000]);
        assert_eq!(divide_after_round([9000, 0, 0, 0], 0), [8000; 4]);
    }
}
