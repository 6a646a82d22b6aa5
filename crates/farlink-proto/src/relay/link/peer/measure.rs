//! Filters that turn heartbeats into queueing delay, delivery rate and a peer's part of the traffic.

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

    /// Adds a heartbeat that may have waited for `stall_duration` in this relay, which is no queue of the path.
    pub fn add_sample(&mut self, now: Time, send_time: Time, stall_duration: Duration) {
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
        self.samples.push_back((now, Duration::from_nanos(delay.abs_diff(base)).saturating_sub(stall_duration)));
    }

    pub fn get_queue_delay(&self) -> Duration {
        self.samples.iter().map(|(_, delay)| *delay).min().unwrap_or_default()
    }
}

/// Detects a longer path. The delay of a queue varies with each packet, whereas that of a path is constant.
#[derive(Default)]
pub(super) struct StableDelayFilter {
    start_time: Time,
    sample_count: u32,
    min_delay: Duration,
    max_delay: Duration,
}

impl StableDelayFilter {
    const MAX_SPREAD: Duration = Duration::from_millis(5);
    const MIN_DURATION: Duration = Duration::from_secs(1);
    const MIN_SAMPLE_COUNT: u32 = 3;

    /// Returns the least of the latest samples, each time that they have stayed within `MAX_SPREAD` for `MIN_DURATION`.
    pub fn add_sample(&mut self, now: Time, delay: Duration) -> Option<Duration> {
        (self.min_delay, self.max_delay) = (self.min_delay.min(delay), self.max_delay.max(delay));
        self.sample_count += 1;
        let is_stable = self.sample_count > 1 && self.max_delay - self.min_delay <= Self::MAX_SPREAD;
        let is_complete = self.sample_count >= Self::MIN_SAMPLE_COUNT && now - self.start_time >= Self::MIN_DURATION;
        let stable_delay = (is_stable && is_complete).then_some(self.min_delay);
        if is_complete || !is_stable {
            *self = Self { start_time: now, sample_count: 1, min_delay: delay, max_delay: delay };
        }
        stable_delay
    }
}

/// Derives rates from the byte counters of a receiving relay, in that relay's clock.
#[derive(Default)]
pub(in crate::relay::link) struct DeliveryFilter {
    /// The count of each relay of the sending site.
    samples: VecDeque<(Time, Vec<u64>)>,
}

impl DeliveryFilter {
    pub fn add_sample(&mut self, peer_time: Time, counts: Vec<u64>, window: Duration) {
        while self.samples.len() > 1 && peer_time - self.samples[1].0 >= window {
            self.samples.pop_front();
        }
        self.samples.push_back((peer_time, counts));
    }

    /// Returns the rate of the relay with `source_index` in its site, in bytes per second.
    pub fn get_rate(&self, source_index: usize) -> f64 {
        let (Some(first), Some(last)) = (self.samples.front(), self.samples.back()) else { return 0.0 };
        let counts = first.1.get(source_index).zip(last.1.get(source_index));
        counts.map_or(0, |(first, last)| last.saturating_sub(*first)) as f64
            / (last.0 - first.0).as_secs_f64().max(0.01)
    }
}

/// A peer's part of the traffic, relative to the other peers of its site. It is below 1 for a slow gateway.
pub(super) struct Weight {
    value: f64,
    update_time: Time,
}

impl Default for Weight {
    fn default() -> Self {
        Self { value: 1.0, update_time: Time(0) }
    }
}

impl Weight {
    const MIN_VALUE: f64 = 0.005;
    /// A path whose queue exceeds the shortest one by more than this is slower than its part.
    const MAX_EXCESS: Duration = Duration::from_millis(3);
    /// The relative increase in a round without that excess, and the limit of the decrease in one with it.
    const INCREASE: f64 = 0.03;
    const MAX_DECREASE: f64 = 0.4;

    pub fn get_value(&self) -> f64 {
        self.value
    }

    pub fn update_weight(&mut self, now: Time, excess: Duration, round_duration: Duration) {
        let round_count =
            (now - std::mem::replace(&mut self.update_time, now)).div_duration_f64(round_duration).min(1.0);
        let decrease = excess.saturating_sub(Self::MAX_EXCESS).div_duration_f64(round_duration).min(Self::MAX_DECREASE);
        let change = if decrease > 0.0 { -decrease } else { Self::INCREASE };
        self.value = (self.value * (1.0 + change * round_count)).clamp(Self::MIN_VALUE, 1.0);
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
            filter.add_sample(convert(arrival), convert(9_000 + arrival - delay), Duration::ZERO);
            filter.get_queue_delay().as_millis()
        };
        assert_eq!([add_sample(100, 20), add_sample(105, 29), add_sample(110, 20)], [0, 0, 0]);
        assert_eq!([add_sample(130, 30), add_sample(135, 30)], [0, 10]);
    }
}
