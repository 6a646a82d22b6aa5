//! Whether a stream uses small segments, and when to test full-size ones again. It performs no I/O.
//!
//! A stream that has stalled is dialed with small segments, which pass an MTU black hole. A *size test* is a dial whose
//! handshake has a full-size segment in each direction. If it completes, its socket continues the stream like any other.

use std::time::{Duration, Instant};

/// The interval between size tests doubles within these limits.
const MIN_TEST_INTERVAL: Duration = Duration::from_secs(1);
const MAX_TEST_INTERVAL: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct SegmentLimit {
    /// Whether the newest socket has small segments.
    is_active: bool,
    /// The time of the last size test, and the interval after it.
    last_test: Option<(Instant, Duration)>,
}

impl SegmentLimit {
    pub(crate) fn record_socket(&mut self, has_small_segments: bool) {
        self.is_active = has_small_segments;
        self.last_test.take_if(|_| !has_small_segments);
    }

    pub(crate) fn is_active(&self) -> bool {
        self.is_active
    }

    /// Returns whether a size test has failed. Congestion can stall a stream too.
    pub(crate) fn is_confirmed(&self) -> bool {
        self.last_test.is_some_and(|(_, interval)| interval > MIN_TEST_INTERVAL)
    }

    /// Returns whether the caller must start a size test.
    pub(crate) fn poll_size_test(&mut self, now: Instant) -> bool {
        let is_due = self.is_active && self.last_test.is_none_or(|(time, interval)| now >= time + interval);
        if is_due {
            let interval = self.last_test.map_or(MIN_TEST_INTERVAL, |(_, interval)| 2 * interval);
            self.last_test = Some((now, interval.min(MAX_TEST_INTERVAL)));
        }
        is_due
    }
}
