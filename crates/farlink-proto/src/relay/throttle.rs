//! Limits a link whose progress has stalled in congestion, until a frame shows that the link is fast.
//!
//! Such a link gives the rate controller too little feedback, so its estimate can be a hundred times too high. These
//! limits do not depend on the estimate. After a cut of a fast link the first probe lifts them, before any payload is due.

use std::time::Duration;

use crate::Time;

/// A frame that crosses the link at this rate, in bytes per second, lifts the limits.
const MIN_FAST_RATE: f64 = 4e5;
/// The window starts at one frame, and grows by this many bytes each second for that long.
const WINDOW_GROWTH_RATE: f64 = 16e3;
const LIFETIME: Duration = Duration::from_secs(10);
/// The warm-up sends no padding for this long after the stall.
const PADDING_DELAY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Throttle {
    is_stalled: bool,
    /// The last time at which the link was stalled.
    stall_time: Option<Time>,
    has_fast_transit: bool,
}

impl Throttle {
    pub fn update_stall(&mut self, now: Time, is_stalled: bool) {
        self.has_fast_transit &= self.is_stalled || !is_stalled;
        self.is_stalled = is_stalled;
        self.stall_time = if is_stalled {
            Some(now)
        } else {
            self.stall_time.filter(|time| self.is_active() && now - *time < LIFETIME)
        };
    }

    /// Handles a frame of `length` bytes that took `duration` longer to cross the link than a short frame.
    pub fn handle_transit(&mut self, length: u64, duration: Duration) {
        self.has_fast_transit = length as f64 > MIN_FAST_RATE * duration.as_secs_f64();
    }

    fn find_stall_time(&self) -> Option<Time> {
        self.stall_time.filter(|_| !self.has_fast_transit)
    }

    pub fn is_active(&self) -> bool {
        self.find_stall_time().is_some()
    }

    /// Returns the unconfirmed bulk bytes at which no further frame may leave.
    pub fn compute_window(&self, now: Time) -> u64 {
        self.find_stall_time().map_or(u64::MAX, |time| 1 + (WINDOW_GROWTH_RATE * (now - time).as_secs_f64()) as u64)
    }

    pub fn allows_padding(&self, now: Time) -> bool {
        self.find_stall_time().is_none_or(|time| now - time > PADDING_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_grows_slowly_after_a_stall_unless_its_probe_was_fast() {
        let second = Duration::from_secs(1);
        for (milliseconds, expected_window) in [(1, u64::MAX), (37, 16_001)] {
            let mut throttle = Throttle::default();
            throttle.handle_transit(9216, Duration::ZERO);
            throttle.update_stall(Time(0), true);
            assert_eq!(throttle.compute_window(Time(0)), 1);
            throttle.handle_transit(9216, Duration::from_millis(milliseconds));
            throttle.update_stall(Time(0) + second, true);
            throttle.update_stall(Time(0) + 2 * second, false);
            assert_eq!(throttle.compute_window(Time(0) + 2 * second), expected_window);
            throttle.update_stall(Time(0) + second + LIFETIME, false);
            throttle.handle_transit(9216, second);
            assert!(!throttle.is_active());
        }
    }
}
