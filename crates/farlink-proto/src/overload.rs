//! How long to wait for an answer while a host is overloaded.
//!
//! Each reaction to a missing answer costs processor time: a dial, a further relay, a probe of more ranks. The ranks of a
//! host all react together, so with fixed timeouts their reactions keep every answer late.

use std::ops::Add;
use std::time::Duration;

/// No allowance exceeds one part in this many of the failure timeout.
const TIMEOUT_DIVISOR: u32 = 64;
/// Shorter delays are usual on a healthy host.
const MIN_DELAY: Duration = Duration::from_millis(50);
/// The allowance is this multiple of a recent delay. A handshake takes several answers, and some are far later than the mean.
const DELAY_FACTOR: u32 = 8;
/// One delay raises the allowance to at most `GROWTH_FACTOR` times its value and `GROWTH_STEP`. So one pause or cut of any
/// length, which shows no overload, does not slow the recovery from the next fault.
const GROWTH_FACTOR: u32 = 4;
const GROWTH_STEP: Duration = Duration::from_millis(500);
/// Without such delays, the allowance halves after each of these periods.
const HALF_LIFE: Duration = Duration::from_secs(30);

/// The least timeout that this process's recent delays call for. It is zero on a healthy host. `T` is a point in time.
#[derive(Clone, Copy)]
pub struct OverloadAllowance<T> {
    max_duration: Duration,
    /// The end of the last delay that has renewed the allowance, and the allowance at that time.
    peak: Option<(T, Duration)>,
    /// The last time that any relay has answered within `MIN_DELAY`.
    timely_answer_time: Option<T>,
}

impl<T: Copy + Ord + Add<Duration, Output = T>> OverloadAllowance<T> {
    /// Creates the allowance of a process whose peers fail after a silence of `failure_timeout`.
    pub fn new(failure_timeout: Duration) -> Self {
        Self { max_duration: failure_timeout / TIMEOUT_DIVISOR, peak: None, timely_answer_time: None }
    }

    /// Returns the limit of [`get_duration`](Self::get_duration).
    pub fn get_max_duration(&self) -> Duration {
        self.max_duration
    }

    /// Returns the allowance at `now`.
    pub fn get_duration(&self, now: T) -> Duration {
        let Some((mut time, mut duration)) = self.peak else { return Duration::ZERO };
        while now >= time + HALF_LIFE && duration >= MIN_DELAY {
            (time, duration) = (time + HALF_LIFE, duration / 2);
        }
        if duration >= MIN_DELAY { duration } else { Duration::ZERO }
    }

    /// Records an answer of one of several relays, which are asked together. If another one has answered promptly
    /// meanwhile, the delay is not this host's.
    pub(crate) fn record_relay_answer(&mut self, now: T, delay: Duration) {
        if delay < MIN_DELAY {
            self.timely_answer_time = Some(now);
        } else if self.timely_answer_time.is_none_or(|time| time + delay < now) {
            self.record_delay(now, delay);
        }
    }

    /// Records that a timer that was due, or an answer that was requested, `delay` ago has come at `now`.
    pub fn record_delay(&mut self, now: T, delay: Duration) {
        // Delays that overlap have one cause.
        if delay < MIN_DELAY || self.peak.is_some_and(|(time, _)| now < time + delay) {
            return;
        }
        let old_duration = self.get_duration(now);
        let duration = (DELAY_FACTOR * delay).min(GROWTH_FACTOR * old_duration + GROWTH_STEP).min(self.max_duration);
        if duration >= old_duration {
            self.peak = Some((now, duration));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn repeated_delays_raise_the_allowance_to_its_limit_and_it_then_decays() {
        let mut allowance = OverloadAllowance::new(640 * SECOND);
        let durations = [2, 4, 6, 8].map(|seconds| {
            allowance.record_delay(seconds * SECOND, 2 * SECOND);
            allowance.get_duration(seconds * SECOND).as_millis()
        });
        assert_eq!(durations, [500, 2500, 10_000, 10_000]);
        let durations = [37, 38, 68, 300].map(|seconds| allowance.get_duration(seconds * SECOND).as_millis());
        assert_eq!(durations, [10_000, 5000, 2500, 0]);
    }

    #[test]
    fn one_outage_counts_once_and_short_delays_not_at_all() {
        let mut allowance = OverloadAllowance::new(640 * SECOND);
        (1..100).for_each(|seconds| allowance.record_delay(seconds * SECOND, MIN_DELAY / 2));
        assert_eq!(allowance.get_duration(100 * SECOND), Duration::ZERO);
        (0..32).for_each(|index| allowance.record_delay(200 * SECOND + index * MIN_DELAY, 60 * SECOND));
        assert_eq!(allowance.get_duration(202 * SECOND), GROWTH_STEP);
    }
}
