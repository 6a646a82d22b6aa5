//! Monotonic time, and the estimate of a peer's clock that dates its messages.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A reading of one process's monotonic clock, in nanoseconds from an arbitrary origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, duration: Duration) -> Time {
        Time(self.0.saturating_add(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Sub<Duration> for Time {
    type Output = Time;

    fn sub(self, duration: Duration) -> Time {
        Time(self.0.saturating_sub(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
    }
}

/// Saturates at zero.
impl Sub for Time {
    type Output = Duration;

    fn sub(self, earlier: Time) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// Dates a message in the clocks of both its sender and its receiver.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Timestamp {
    pub sender_time: Time,
    /// A lower bound of the receiver's clock at transmission. Absent until the sender has heard the receiver.
    pub receiver_time: Option<Time>,
}

impl Timestamp {
    /// Returns a lower bound of the transmission time, in the receiver's clock.
    ///
    /// Liveness evidence uses this time, not the arrival time: a message can wait in a socket buffer for the whole
    /// duration of a pause or a cut.
    pub fn get_send_time(&self, now: Time) -> Option<Time> {
        self.receiver_time.map(|time| time.min(now))
    }
}

/// A lower bound of a peer's clock, taken from its least delayed message.
#[derive(Debug, Default)]
pub(crate) struct PeerClock {
    /// The peer's time in that message, and the local time of its arrival.
    sample: Option<(Time, Time)>,
}

impl PeerClock {
    /// The bound assumes that the peer's clock is slower by at most one part in this many. NTP slews by 500 ppm.
    const DRIFT_DIVISOR: u32 = 1000;

    pub fn observe_timestamp(&mut self, now: Time, timestamp: &Timestamp) {
        if self.estimate_time(now).is_none_or(|estimate| timestamp.sender_time >= estimate) {
            self.sample = Some((timestamp.sender_time, now));
        }
    }

    pub fn create_timestamp(&self, now: Time) -> Timestamp {
        Timestamp { sender_time: now, receiver_time: self.estimate_time(now) }
    }

    fn estimate_time(&self, now: Time) -> Option<Time> {
        let (peer_time, arrival_time) = self.sample?;
        let elapsed = now - arrival_time;
        Some(peer_time + (elapsed - elapsed / Self::DRIFT_DIVISOR))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delayed_message_does_not_lower_the_clock_estimate() {
        let second = Duration::from_secs(1);
        let create_timestamp = |sender_time| Timestamp { sender_time, receiver_time: None };
        let mut clock = PeerClock::default();
        clock.observe_timestamp(Time(0), &create_timestamp(Time(0) + 100 * second));
        clock.observe_timestamp(Time(0) + 10 * second, &create_timestamp(Time(0) + 101 * second));
        let estimate = clock.create_timestamp(Time(0) + 10 * second).receiver_time;
        assert_eq!(estimate, Some(Time(0) + Duration::from_millis(109_990)));
    }
}
