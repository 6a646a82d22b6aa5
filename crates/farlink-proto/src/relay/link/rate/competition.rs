//! The least rate beside loss-based flows. They keep a queue, so a site that yields to every delay would get nothing.
//!
//! The site yields only down to a fixed share of the capacity. The flows hide that too, so the site measures it: it
//! ignores the queue for as long as its delivery rate grows.

use std::ops::Range;
use std::time::Duration;

use super::MIN_RATE;
use crate::Time;

/// The share of the measured capacity, which beside such flows is 0.7 to 0.95 of the true one.
const COMPETITIVE_SHARE: f64 = 0.55;
/// Short queues and packet loss do not lower a capacity that is within these fractions of the highest delivery rate.
const LEAST_SHARES: Range<f64> = 0.25..0.33;
/// The ratio of the rate to the delivery rate during a measurement, unless the streams are backed up.
const MEASURING_GAIN: f64 = 1.6;
/// One heartbeat's delivery rate counts up to this multiple of that of the last rounds.
const MAX_SAMPLE_FACTOR: f64 = 1.25;
/// A measurement ends when the delivery rate has not grown by `MIN_DISCOVERY` in this many rounds. The flows yield only
/// after a loss, whose repair stalls the delivery for several rounds.
const PLATEAU_ROUND_COUNT: u32 = 8;
/// Each measurement overflows the queue, which delays control messages and halves the windows of the flows. So they
/// start this far apart. The interval doubles, up to the limit, after each that finds no more than `MIN_DISCOVERY` times
/// the known capacity.
const MIN_MEASURING_INTERVAL: Duration = Duration::from_secs(30);
const MAX_MEASURING_INTERVAL: Duration = Duration::from_mins(10);
const MIN_DISCOVERY: f64 = 1.2;
/// The competition is over when the queue has been empty in this many consecutive rounds. The flows leave it empty for
/// a second or two after each of their losses.
const END_ROUND_COUNT: u32 = 48;

/// The search for the capacity. Its rates are those of the whole site.
#[derive(Default)]
struct Measurement {
    rate: f64,
    /// The delivery rate of the last round, and the highest one of two consecutive rounds.
    last_rate: f64,
    peak_rate: f64,
    /// `peak_rate` at its last substantial growth.
    reference_rate: f64,
    /// The number of backlogged rounds since then, and the sum of the site's delivery rates in them.
    round_count: u32,
    site_rate_sum: f64,
}

impl Measurement {
    /// Returns the capacity, once the growth has ended.
    fn add_round(&mut self, delivery_rate: f64, site_rate: f64) -> Option<f64> {
        // The repair of a loss releases a burst.
        self.peak_rate = self.peak_rate.max(std::mem::replace(&mut self.last_rate, delivery_rate).min(delivery_rate));
        (self.round_count, self.site_rate_sum) = (self.round_count + 1, self.site_rate_sum + site_rate);
        if self.peak_rate > MIN_DISCOVERY * self.reference_rate {
            (self.reference_rate, self.round_count, self.site_rate_sum) = (self.peak_rate, 0, 0.0);
        }
        (self.round_count >= PLATEAU_ROUND_COUNT).then(|| self.site_rate_sum / f64::from(self.round_count))
    }
}

#[derive(Default)]
pub(super) struct Competition {
    /// The highest sustained delivery rate of the site.
    peak_rate: f64,
    /// The rounds without a queue that end the competition, or 0 if there is none.
    remaining_round_count: u32,
    measurement: Option<Measurement>,
    measuring_interval: Duration,
    next_measuring_time: Time,
}

impl Competition {
    /// Returns the site's least rate during a competition.
    pub fn get_rate(&self) -> Option<f64> {
        let rate = self.measurement.as_ref().map_or(self.get_share(), |measurement| measurement.rate);
        (self.remaining_round_count > 0).then_some(rate)
    }

    pub fn get_share(&self) -> f64 {
        (COMPETITIVE_SHARE * self.peak_rate).max(MIN_RATE)
    }

    /// Returns whether a site that has yielded down to `capacity` has reached its least share. In a shallow queue,
    /// loss-based flows cause only short delays and losses, which look like the site's own, and take all that it yields.
    pub fn is_least_share(&self, capacity: f64) -> bool {
        LEAST_SHARES.contains(&(capacity / self.peak_rate))
    }

    pub fn is_measuring(&self) -> bool {
        self.measurement.is_some()
    }

    pub fn record_sustained_rate(&mut self, site_rate: f64) {
        self.peak_rate = self.peak_rate.max(site_rate);
    }

    /// Handles a queue that is not the site's own, whose rate is `site_rate`.
    pub fn start_competition(&mut self, now: Time, site_rate: f64) {
        self.remaining_round_count = END_ROUND_COUNT;
        if now >= self.next_measuring_time {
            let peak_rate = self.get_share().max(site_rate);
            let rate = MEASURING_GAIN * peak_rate;
            self.measurement = Some(Measurement { rate, peak_rate, ..Measurement::default() });
        }
    }

    pub fn end_competition(&mut self) {
        (self.remaining_round_count, self.measurement) = (0, None);
    }

    /// Lets a measurement follow the `delivery_rate` of one heartbeat.
    pub fn handle_delivery_rate(&mut self, delivery_rate: f64, is_backed_up: bool) {
        if let Some(Measurement { rate, peak_rate, .. }) = &mut self.measurement {
            *rate = match is_backed_up {
                true => *peak_rate,
                false => MEASURING_GAIN * delivery_rate.clamp(*peak_rate, MAX_SAMPLE_FACTOR * *peak_rate),
            };
        }
    }

    /// Lowers the share to `capacity`, because the link has not carried more.
    pub fn limit_share(&mut self, now: Time, capacity: f64) {
        if self.get_rate().is_some_and(|rate| rate > capacity) {
            self.peak_rate = capacity / COMPETITIVE_SHARE;
            self.next_measuring_time = self.next_measuring_time.min(now + MIN_MEASURING_INTERVAL);
        }
    }

    /// Handles a round of a competition. Returns the capacity that a measurement has found, if one has ended.
    pub fn finish_round(
        &mut self,
        now: Time,
        [delivery_rate, site_rate]: [f64; 2],
        has_queue: bool,
        is_backlogged: bool,
    ) -> Option<f64> {
        let Some(measurement) = &mut self.measurement else {
            self.remaining_round_count -= 1;
            if has_queue && is_backlogged {
                self.start_competition(now, site_rate);
            } else if has_queue {
                self.remaining_round_count = END_ROUND_COUNT;
            }
            return None;
        };
        let capacity = is_backlogged.then(|| measurement.add_round(delivery_rate, site_rate)).flatten()?;
        let is_discovery = capacity > MIN_DISCOVERY * self.peak_rate;
        let interval = if is_discovery { Duration::ZERO } else { 2 * self.measuring_interval };
        self.measuring_interval = interval.clamp(MIN_MEASURING_INTERVAL, MAX_MEASURING_INTERVAL);
        (self.measurement, self.next_measuring_time) = (None, now + self.measuring_interval);
        self.record_sustained_rate(capacity);
        Some(capacity)
    }
}
