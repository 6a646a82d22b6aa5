//! Decides when a rank that does not spin serves the native library. See `journal/mpi-waiting.md`.
//!
//! The library cannot say whether it has work. On an oversubscribed host its code is out of the caches at each call, so
//! the calls become rarer the longer the program has not used it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use farlink_proto::Time;

/// The interval is the time since the last use, divided by this.
const IDLE_TIME_DIVISOR: u32 = 8;
/// The shortest and the longest interval of a rank that is alone on its processor, while other threads need that.
const BASE_INTERVALS: [Duration; 2] = [Duration::from_micros(10), Duration::from_millis(1)];
/// What each further rank on the processor adds. A host thus makes about as many calls with any number of ranks.
const INTERVAL_INCREMENTS: [Duration; 2] = [Duration::from_micros(100), Duration::from_millis(4)];

fn compute_interval(idle_time: Duration, ranks_per_processor: u32) -> Duration {
    let [min, max] = [0, 1].map(|index| BASE_INTERVALS[index] + INTERVAL_INCREMENTS[index] * (ranks_per_processor - 1));
    (idle_time / IDLE_TIME_DIVISOR).clamp(min, max)
}

/// Concurrent threads may lose an update, which moves one call by at most one interval.
pub struct Schedule {
    /// Whether the program has used the library since `use_time`.
    is_used: AtomicBool,
    use_time: AtomicU64,
    due_time: AtomicU64,
}

impl Schedule {
    pub const fn new() -> Self {
        Self { is_used: AtomicBool::new(true), use_time: AtomicU64::new(0), due_time: AtomicU64::new(0) }
    }

    /// Records a native call for the program. It reads no clock.
    #[inline(always)]
    pub fn record_use(&self) {
        if !self.has_new_use() {
            self.is_used.store(true, Relaxed);
        }
    }

    #[inline(always)]
    pub fn has_new_use(&self) -> bool {
        self.is_used.load(Relaxed)
    }

    /// Returns the time since the last use, which counts from the first call of this function that follows it.
    #[inline]
    pub fn measure_idle_time(&self, now: Time) -> Duration {
        if self.has_new_use() {
            self.is_used.store(false, Relaxed);
            self.use_time.store(now.0, Relaxed);
            self.due_time.store(0, Relaxed);
        }
        now - Time(self.use_time.load(Relaxed))
    }

    /// Returns whether the caller must serve the library now, and then schedules the next time.
    #[inline]
    pub fn take_turn(&self, now: Time, ranks_per_processor: u32) -> bool {
        let idle_time = self.measure_idle_time(now);
        let is_due = now.0 >= self.due_time.load(Relaxed);
        if is_due {
            self.due_time.store((now + compute_interval(idle_time, ranks_per_processor)).0, Relaxed);
        }
        is_due
    }

    /// Returns the time until the next turn.
    pub fn compute_sleep(&self, now: Time, ranks_per_processor: u32) -> Duration {
        match self.has_new_use() {
            true => compute_interval(Duration::ZERO, ranks_per_processor),
            false => Time(self.due_time.load(Relaxed)) - now,
        }
    }

    /// Returns the interval of a thread that needs no upper limit, because another keeps the schedule.
    pub fn compute_unlimited_interval(&self, now: Time) -> Duration {
        self.measure_idle_time(now) / IDLE_TIME_DIVISOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn interval_grows_with_the_idle_time_until_the_next_use() {
        for (ranks_per_processor, min_us, max_us) in [(1, 10, 1000), (2, 110, 5000), (15, 1410, 57_000)] {
            let (schedule, start) = (Schedule::new(), Time(1));
            let take_interval_us = |now| {
                schedule
                    .take_turn(now, ranks_per_processor)
                    .then(|| schedule.compute_sleep(now, ranks_per_processor).as_micros())
            };
            assert_eq!(take_interval_us(start), Some(min_us));
            assert_eq!(take_interval_us(start + 24 * MILLISECOND), Some(max_us.min(3000)));
            let now = start + 1000 * MILLISECOND;
            assert_eq!([take_interval_us(now), take_interval_us(now)], [Some(max_us), None]);
            schedule.record_use();
            assert_eq!(schedule.compute_sleep(now, ranks_per_processor).as_micros(), min_us);
            assert_eq!(take_interval_us(now), Some(min_us));
        }
    }
}
