//! The load of the control lane, against what its connections can send at once and against its part of the link.

use std::time::Duration;

use crate::Time;
use crate::rank::send::inline_budget::CAPACITY_DIVISOR;

/// TCP's initial window at an MTU of 1,500, less the heartbeats.
const MIN_WINDOW: u64 = 12 << 10;
/// An unused window loses one part in this many in each round trip. After that many round trips, none of it remains.
const DECAY_DIVISOR: u64 = 16;
const MAX_ROUND_COUNT: u32 = 200;
/// The lane's part of the link is this multiple of that of inline payloads: two copies, and the other frames.
const SHARE_FACTOR: f64 = 3.0;
/// The lane is busy once it has exceeded its part by the bytes of this duration, and then stays so for that duration.
const MAX_BURST_DURATION: Duration = Duration::from_millis(500);
const BUSY_DURATION: Duration = Duration::from_secs(10);

/// Follows the congestion window of a control connection, which at most doubles in a round trip, and shrinks while unused.
#[derive(Default)]
pub(super) struct WindowModel {
    round_start: Time,
    window: u64,
    /// The bytes of this round trip, and those that earlier ones have left unsent.
    backlog: u64,
}

impl WindowModel {
    fn end_rounds(&mut self, now: Time, round_trip_time: Duration) {
        let round_count = (now - self.round_start).div_duration_f64(round_trip_time).min(MAX_ROUND_COUNT.into()) as u32;
        for _ in 0..round_count {
            let sent_bytes = self.backlog.min(self.window.max(MIN_WINDOW));
            (self.round_start, self.backlog) = (now, self.backlog - sent_bytes);
            self.window = (2 * sent_bytes).max(self.window - self.window / DECAY_DIVISOR);
        }
    }

    pub fn add_frame(&mut self, now: Time, round_trip_time: Duration, length: u64) {
        self.end_rounds(now, round_trip_time);
        self.backlog += length;
    }

    /// Returns whether `length` more bytes would leave without a wait for TCP's acknowledgments.
    pub fn has_room(&mut self, now: Time, round_trip_time: Duration, length: u64) -> bool {
        self.end_rounds(now, round_trip_time);
        self.backlog + length <= self.window.max(MIN_WINDOW)
    }
}

/// Detects that more ranks send inline payloads than their budgets assume. See [`crate::rank::send::inline_budget`].
#[derive(Default)]
pub(super) struct ShareMeter {
    /// A token bucket, as the time at which it will be full.
    full_time: Time,
    busy_end: Time,
}

impl ShareMeter {
    /// Counts a frame of `length` bytes, at a relay that sends `rate` bytes per second.
    pub fn add_frame(&mut self, now: Time, length: u64, rate: f64) {
        let seconds = length as f64 * CAPACITY_DIVISOR as f64 / (SHARE_FACTOR * rate);
        let cost = Duration::from_secs_f64(seconds.min(MAX_BURST_DURATION.as_secs_f64()));
        self.full_time = self.full_time.max(now) + cost;
        if self.full_time > now + MAX_BURST_DURATION {
            (self.full_time, self.busy_end) = (now + MAX_BURST_DURATION, now + BUSY_DURATION);
        }
    }

    pub fn is_busy(&self, now: Time) -> bool {
        now < self.busy_end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(1 << 40);
    const ROUND_TRIP_TIME: Duration = Duration::from_millis(50);

    #[test]
    fn window_has_room_after_its_slow_start_and_until_a_long_pause() {
        let mut model = WindowModel::default();
        let has_room = [0, 1, 2, 3, 4, 5, 20, 200].map(|round| {
            let now = START + round * ROUND_TRIP_TIME;
            model.add_frame(now, ROUND_TRIP_TIME, 3 * MIN_WINDOW);
            model.has_room(now, ROUND_TRIP_TIME, 0)
        });
        assert_eq!(has_room, [false, false, false, true, true, true, true, false]);
    }

    #[test]
    fn only_a_lasting_excess_makes_the_lane_busy() {
        for (length, frame_count, is_busy) in [(140, 5000, false), (600, 100, false), (600, 200, true)] {
            let mut meter = ShareMeter::default();
            (0..frame_count).for_each(|index| meter.add_frame(START + Duration::from_millis(index), length, 1e6));
            assert_eq!(meter.is_busy(START + BUSY_DURATION), is_busy, "{frame_count} frames of {length} bytes");
            assert!(!meter.is_busy(START + 2 * BUSY_DURATION));
        }
    }
}
