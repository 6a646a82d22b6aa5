//! The number of bulk streams of one protocol to each peer.
//!
//! A known window gives the number directly. Any other limit shows as a shortage, which doubles the number for as long as
//! the delivery rate rises.

use std::time::Duration;

use crate::Time;
use crate::relay::link::estimate::LinkEstimate;

pub(in crate::relay::link) const MIN_STREAM_COUNT: usize = 2;
/// Up to this count, any one pair of relays can carry the whole link, in case the others fail.
const FULL_RESERVE_COUNT: f64 = 64.0;
/// Beyond that count, all pairs together can carry this multiple of the link.
const RESERVE_FACTOR: f64 = 3.0;
/// A lost packet stalls its stream, so there is also one for each `STREAM_RATE` in bytes per second, up to this count.
/// Slower streams would cost a wake-up for every few packets.
const LOSS_STREAM_COUNT: f64 = 16.0;
const STREAM_RATE: f64 = 1.5e7;
/// A link that has just slowed blocks its streams too, and the feedback shows that only a round later.
const SHORTAGE_ROUND_COUNT: u32 = 2;
/// Streams whose delivery rate grows by this factor within those rounds are in slow start.
const SLOW_START_GAIN: f64 = 1.5;
/// New streams need this many rounds for their handshake and their first slow start.
const GROWTH_ROUND_COUNT: u32 = 10;
/// A doubling must raise the delivery rate by this factor. Otherwise the next one waits for `RETRY_INTERVAL`.
const MIN_DELIVERY_GAIN: f64 = 1.15;
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// The count falls only on a slow link.
pub(super) struct StreamCount {
    count: usize,
    max_count: usize,
    growth_time: Option<Time>,
    /// The start of the present shortage, the delivery rate at that time, and the least one since then.
    shortage: Option<(Time, f64, f64)>,
    /// The time of the last shortage that has lasted and has doubled the count, with its delivery rate.
    last_doubling: Option<(Time, f64)>,
    /// When a shortage has last been found at `max_count`.
    exhaustion_time: Option<Time>,
}

impl StreamCount {
    pub fn new(max_count: usize) -> Self {
        let (growth_time, shortage, last_doubling, exhaustion_time) = Default::default();
        Self { count: MIN_STREAM_COUNT, max_count, growth_time, shortage, last_doubling, exhaustion_time }
    }

    pub fn get_count(&self) -> usize {
        self.count
    }

    pub fn has_doubled(&self) -> bool {
        self.last_doubling.is_some()
    }

    pub fn is_exhausted(&self, now: Time) -> bool {
        self.exhaustion_time.is_some_and(|time| now - time < RETRY_INTERVAL)
    }

    fn raise_count(&mut self, now: Time, count: usize) -> bool {
        let is_higher = count.min(self.max_count) > self.count;
        if is_higher {
            (self.count, self.growth_time) = (count.min(self.max_count), Some(now));
        }
        is_higher
    }

    /// Provides for streams that each keep `window` bytes in flight. Returns whether the count has risen.
    pub fn cover_capacity(&mut self, now: Time, estimate: &LinkEstimate, pair_count: usize, window: f64) -> bool {
        let measurement = estimate.get_measurement();
        // Either figure can spike after a fault, but not both.
        let capacity = estimate.estimate_capacity().min(1.25 * measurement.delivery_rate);
        let total_count = capacity * measurement.base_round_trip_time.as_secs_f64() / window;
        let count = total_count.min(FULL_RESERVE_COUNT.max(RESERVE_FACTOR * total_count / pair_count as f64));
        let count = count.max((capacity / STREAM_RATE).min(LOSS_STREAM_COUNT)).min(self.max_count as f64);
        self.raise_count(now, (count as usize).next_multiple_of(4))
    }

    /// Records whether the streams limit the link to the delivery `rate`, of which `open_count` exist to one peer. Returns whether the count has
    /// risen.
    pub fn record_shortage(
        &mut self,
        now: Time,
        round_duration: Duration,
        rate: f64,
        is_short: bool,
        open_count: usize,
    ) -> bool {
        let is_growing = now - *self.growth_time.get_or_insert(now) < GROWTH_ROUND_COUNT * round_duration;
        let shortage = self.shortage.filter(|(_, start_rate, _)| rate <= SLOW_START_GAIN * start_rate);
        let (start_time, start_rate, min_rate) = shortage.unwrap_or((now, rate, rate));
        self.shortage = (is_short && !is_growing).then_some((start_time, start_rate, min_rate.min(rate)));
        let Some((.., rate)) = self.shortage.take_if(|_| now - start_time > SHORTAGE_ROUND_COUNT * round_duration)
        else {
            return false;
        };
        if open_count >= self.max_count {
            self.exhaustion_time = Some(now);
        }
        let has_failed = |(time, old_rate)| now - time < RETRY_INTERVAL && rate < MIN_DELIVERY_GAIN * old_rate;
        // Streams that are still being dialed cause no further doubling.
        let has_doubled = !self.last_doubling.is_some_and(has_failed) && self.raise_count(now, 2 * open_count);
        if has_doubled {
            self.last_doubling = Some((now, rate));
        }
        has_doubled
    }
}
