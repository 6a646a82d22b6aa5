//! Limits the connection attempts of a rank while the network has a long queue. It performs no I/O.
//!
//! A handshake that loses packets is repeated, so handshakes alone can keep a slow network saturated.

use std::time::{Duration, Instant};

/// A longer round trip within a site shows a queue.
pub(crate) const MAX_IDLE_ROUND_TRIP: Duration = Duration::from_millis(100);
/// The time for which one such round trip limits the attempts.
pub(crate) const LIMIT_DURATION: Duration = Duration::from_secs(3);
/// A handshake takes three round trips, and the first record another.
const ROUND_TRIPS_PER_ATTEMPT: u32 = 4;

/// While it is limiting, a rank has about one handshake at a time.
#[derive(Default)]
pub(crate) struct DialPacer {
    /// The end of the limit, and the last round trip.
    limit: Option<(Instant, Duration)>,
    last_attempt_time: Option<Instant>,
}

impl DialPacer {
    /// Records the least of a handshake's first two round trips. One alone may have waited for ARP.
    pub(crate) fn record_round_trip(&mut self, round_trip: Duration, now: Instant) {
        self.limit = (round_trip > MAX_IDLE_ROUND_TRIP).then_some((now + LIMIT_DURATION, round_trip));
    }

    pub(crate) fn record_attempt(&mut self, now: Instant) {
        self.last_attempt_time = Some(now);
    }

    /// Records that a dial has ended, which permits the next attempt.
    pub(crate) fn record_completion(&mut self) {
        self.last_attempt_time = None;
    }

    pub(crate) fn permits_attempt(&self, now: Instant) -> bool {
        self.limit.zip(self.last_attempt_time).is_none_or(|((end_time, round_trip), attempt_time)| {
            now >= end_time.min(attempt_time + ROUND_TRIPS_PER_ATTEMPT * round_trip)
        })
    }
}
