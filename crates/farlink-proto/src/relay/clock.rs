//! A relay's time, which goes on although its machine's clock stops.

use std::time::Duration;

use crate::Time;
use crate::time::{PeerClock, Timestamp};

/// A peer's lower bound of the time is trusted up to this far ahead.
const MAX_STEP: Duration = Duration::from_hours(24 * 30);

/// A relay's timers run more often than this, so a longer step of its time is a pause.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(200);
/// It reads what has waited in its sockets within this time.
const BACKLOG_DURATION: Duration = Duration::from_millis(20);
/// A relay that is paused again sooner is short of processors, and has no other input.
const MIN_RUNNING_DURATION: Duration = Duration::from_millis(400);

/// The monotonic clock of a suspended or migrated machine stands still, and everything that the relay had heard before
/// would then seem recent. Other processes send lower bounds of this relay's time, so the first of their messages shows
/// the step. Adding it turns the suspension into an ordinary pause.
#[derive(Default)]
pub(crate) struct Clock {
    offset: Duration,
    time: Time,
    resume_time: Time,
    backlog_end: Time,
}

impl Clock {
    pub fn new(now: Time) -> Self {
        Self { time: now, ..Self::default() }
    }

    /// Converts and records a reading of the machine's clock.
    pub fn set_reading(&mut self, reading: Time) -> Time {
        self.advance_time(self.convert_reading(reading))
    }

    fn advance_time(&mut self, time: Time) -> Time {
        if time - self.time > MIN_PAUSE_DURATION {
            let has_run = self.time - std::mem::replace(&mut self.resume_time, time) > MIN_RUNNING_DURATION;
            self.backlog_end = if has_run { time + BACKLOG_DURATION } else { self.backlog_end };
        }
        self.time = time;
        time
    }

    /// Returns whether input may have waited through a pause. Its direction of the link may have failed since, so an
    /// answer would suggest that both directions have worked together.
    pub fn is_reading_backlog(&self) -> bool {
        self.time < self.backlog_end
    }

    pub fn convert_reading(&self, reading: Time) -> Time {
        reading + self.offset
    }

    pub fn convert_to_reading(&self, time: Time) -> Time {
        time - self.offset
    }

    /// Returns the end of the last pause.
    pub fn get_resume_time(&self) -> Time {
        self.resume_time
    }

    pub fn get_time(&self) -> Time {
        self.time
    }

    /// Estimates of other clocks advance with the machine's clock, and not with a step. A sample can date from between
    /// the suspension and its step. It would then be too high, and two relays would advance each other's time for good.
    pub fn observe_timestamp(&self, peer_clock: &mut PeerClock, timestamp: &Timestamp) {
        peer_clock.observe_timestamp(self.convert_to_reading(self.time), timestamp);
    }

    pub fn create_timestamp(&self, peer_clock: &PeerClock) -> Timestamp {
        Timestamp { sender_time: self.time, ..peer_clock.create_timestamp(self.convert_to_reading(self.time)) }
    }

    /// Advances the time to at least `lower_bound`, and returns it.
    pub fn correct_time(&mut self, lower_bound: Option<Time>) -> Time {
        let step = (lower_bound.unwrap_or_default() - self.time).min(MAX_STEP);
        self.offset += step;
        self.advance_time(self.time + step)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_bound_that_is_ahead_advances_the_time_and_the_timers() {
        let mut clock = Clock::default();
        clock.set_reading(Time(100));
        assert_eq!([None, Some(Time(90)), Some(Time(150))].map(|bound| clock.correct_time(bound).0), [100, 100, 150]);
        assert_eq!((clock.set_reading(Time(110)), clock.convert_to_reading(Time(200))), (Time(160), Time(150)));
    }

    #[test]
    fn step_does_not_advance_the_estimate_of_a_peer() {
        let (mut clock, mut peer_clock) = (Clock::new(Time(100)), PeerClock::default());
        clock.observe_timestamp(&mut peer_clock, &Timestamp { sender_time: Time(7000), receiver_time: None });
        clock.correct_time(Some(Time(5000)));
        let timestamp = clock.create_timestamp(&peer_clock);
        assert_eq!((timestamp.sender_time, timestamp.receiver_time), (Time(5000), Some(Time(7000))));
    }
}
