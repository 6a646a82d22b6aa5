//! The rate beside loss-based flows. They keep the queue full, so delay says nothing about this site's rate.
//!
//! The site then takes a fixed share of the capacity. The flows hide that too, so the site measures it: it ignores the
//! queue for as long as its delivery rate grows.

use std::ops::Range;
use std::time::Duration;

use super::MIN_RATE;
use crate::Time;

/// The share of the measured capacity, which beside such flows is 0.7 to 0.9 of the true one.
const COMPETITIVE_SHARE: f64 = 0.5;
/// Short queues and packet loss do not lower a capacity that is within these fractions of the highest delivery rate.
const LEAST_SHARES: Range<f64> = 0.25..0.33;
/// The ratio of the rate to the delivery rate during a measurement.
const MEASURING_GAIN: f64 = 1.6;
/// A measurement ends when the delivery rate has not grown by `MIN_DISCOVERY` in this many rounds.
const PLATEAU_ROUND_COUNT: u32 = 4;
/// Measurements start this far apart. The interval doubles, up to the limit, after each that finds no more than
/// `MIN_DISCOVERY` times the known capacity.
const MIN_MEASURING_INTERVAL: Duration = Duration::from_secs(1);
const MAX_MEASURING_INTERVAL: Duration = Duration::from_mins(10);
const MIN_DISCOVERY: f64 = 1.2;
/// The competition is over when the queue has been empty in this many consecutive rounds.
const END_ROUND_COUNT: u32 = 8;
/// The factor by which each round that is not delivered lowers the capacity.
const DECREASE_FACTOR: f64 = 0.7;

/// The delivery rate at its last substantial growth, and the number of backlogged rounds since.
#[derive(Default)]
struct Growth {
    reference_rate: f64,
    round_count: u32,
}

impl Growth {
    /// Returns whether the growth has ended.
    fn add_round(&mut self, delivery_rate: f64, is_backlogged: bool) -> bool {
        self.round_count += u32::from(is_backlogged && delivery_rate > 0.0);
        if delivery_rate > MIN_DISCOVERY * self.reference_rate {
            *self = Self { reference_rate: delivery_rate, round_count: 0 };
        }
        self.round_count >= PLATEAU_ROUND_COUNT
    }
}

struct Measurement {
    growth: Growth,
    rate: f64,
    previous_peak_rate: f64,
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
    /// Returns the site's rate during a competition.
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

    pub fn start_competition(&mut self) {
        self.remaining_round_count = END_ROUND_COUNT;
    }

    pub fn end_competition(&mut self) {
        (self.remaining_round_count, self.measurement) = (0, None);
    }

    /// Handles a round of a competition. `is_overloaded` says that much of what the relay sent has not arrived.
    pub fn finish_round(
        &mut self,
        now: Time,
        site_rate: f64,
        has_queue: bool,
        is_backlogged: bool,
        is_overloaded: bool,
    ) {
        self.remaining_round_count = if has_queue { END_ROUND_COUNT } else { self.remaining_round_count - 1 };
        if self.remaining_round_count == 0 {
            self.measurement = None;
        } else if let Some(measurement) = &mut self.measurement {
            if !is_overloaded {
                measurement.rate =
                    measurement.rate.max(MEASURING_GAIN * site_rate.min(measurement.growth.reference_rate));
            }
            if measurement.growth.add_round(site_rate, is_backlogged) || is_overloaded {
                let is_discovery = self.peak_rate > MIN_DISCOVERY * measurement.previous_peak_rate;
                let interval = if is_discovery { Duration::ZERO } else { 2 * self.measuring_interval };
                self.measuring_interval = interval.clamp(MIN_MEASURING_INTERVAL, MAX_MEASURING_INTERVAL);
                (self.measurement, self.next_measuring_time) = (None, now + self.measuring_interval);
            }
        } else if is_overloaded {
            self.peak_rate *= DECREASE_FACTOR;
            self.next_measuring_time = now + self.measuring_interval;
        } else if is_backlogged && now >= self.next_measuring_time {
            let rate = self.peak_rate;
            self.measurement = Some(Measurement { growth: Growth::default(), rate, previous_peak_rate: rate });
        }
    }
}
