//! Filters that turn heartbeats into queueing delay and delivery rate.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// Estimates the one-way queueing delay as the excess over the least delay, so the clocks' offset cancels.
#[derive(Default)]
pub(super) struct DelayFilter {
    /// The least difference of arrival time and send time in nanoseconds: in the previous period and in this one.
    minima: Option<[i64; 2]>,
    period_start: Time,
    samples: VecDeque<(Time, Duration)>,
}

impl DelayFilter {
    /// The least delay is that of one to two periods, so it follows clock drift and a change of the path.
    const PERIOD: Duration = Duration::from_secs(3);
    /// A queue must last this long to count. Shorter delays come from scheduling.
    const WINDOW: Duration = Duration::from_millis(12);

    pub fn add_sample(&mut self, now: Time, send_time: Time) {
        let delay = now.0.wrapping_sub(send_time.0) as i64;
        let minima = self.minima.get_or_insert([delay; 2]);
        if now - self.period_start >= Self::PERIOD {
            (*minima, self.period_start) = ([minima[1], delay], now);
        }
        minima[1] = minima[1].min(delay);
        let base = minima[0].min(minima[1]);
        while self.samples.len() > 1 && now - self.samples[0].0 > Self::WINDOW {
            self.samples.pop_front();
        }
        self.samples.push_back((now, Duration::from_nanos(delay.abs_diff(base))));
    }

    pub fn get_queue_delay(&self) -> Duration {
        self.samples.iter().map(|(_, delay)| *delay).min().unwrap_or_default()
    }
}

/// Derives rates from a peer's byte counters, in the peer's clock.
#[derive(Default)]
pub(super) struct DeliveryFilter {
    /// The counts of this relay and of the whole site.
    samples: VecDeque<(Time, [u64; 2])>,
}

impl DeliveryFilter {
    pub fn add_sample(&mut self, peer_time: Time, counts: [u64; 2], window: Duration) {
        while self.samples.len() > 1 && peer_time - self.samples[1].0 >= window {
            self.samples.pop_front();
        }
        self.samples.push_back((peer_time, counts));
    }

    /// Returns the rates of this relay and of the whole site, in bytes per second.
    pub fn get_rates(&self) -> [f64; 2] {
        let (Some(first), Some(last)) = (self.samples.front(), self.samples.back()) else { return [0.0; 2] };
        let seconds = (last.0 - first.0).as_secs_f64().max(0.01);
        [0, 1].map(|index| last.1[index].saturating_sub(first.1[index]) as f64 / seconds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_delay_ignores_clock_offset_and_a_single_late_sample() {
        let convert = |milliseconds| Time(0) + Duration::from_millis(milliseconds);
        let mut filter = DelayFilter::default();
        let mut add_sample = |arrival: u64, delay: u64| {
            filter.add_sample(convert(arrival), convert(9_000 + arrival - delay));
            filter.get_queue_delay().as_millis()
        };
        assert_eq!([add_sample(100, 20), add_sample(105, 29), add_sample(110, 20)], [0, 0, 0]);
        assert_eq!([add_sample(130, 30), add_sample(135, 30)], [0, 10]);
    }
}
