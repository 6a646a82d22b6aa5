//! The series of tests that decides the segment size of one path.
//!
//! A test is a new TCP connection that carries one full segment in each direction. Tests with small and with full-size
//! segments alternate. A full-size test fails only if it connects and gets no echo, between two small tests that pass.
//! After [`FAILURE_COUNT`] such failures the path gets small segments, until any full-size test passes.

use std::collections::VecDeque;
use std::time::Duration;

use super::SMALL_SEGMENT_SIZE;
use crate::connection::SHORT_SYN_TIMEOUT;
use crate::{ConnectionId, Time};

/// Random loss can fail one full-size test.
const FAILURE_COUNT: u32 = 2;
/// The time for the echo of a small test, beyond the duration of its TCP handshake.
const SMALL_TEST_TIMEOUT: Duration = Duration::from_secs(2);
/// The time for the echo of a full-size test, beyond twice what the small test predicts. It covers one retransmission.
const FULL_SIZE_TEST_MARGIN: Duration = Duration::from_millis(300);
/// A longer wait for a full-size echo is predicted again by another small test. A pause of the relay or a retransmission
/// may have delayed the first one, and the prediction multiplies that delay by up to 16.
const MAX_PREDICTION_AGE: Duration = Duration::from_secs(3);
/// The time between two series. While the path has small segments, it doubles up to [`MAX_SERIES_INTERVAL`].
const MIN_SERIES_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SERIES_INTERVAL: Duration = Duration::from_secs(8);

/// A request of a [`Path`] to its owner.
pub(super) enum Step {
    /// Dial a test, and pass its id to [`Path::record_test`].
    DialTest {
        has_small_segments: bool,
    },
    CloseTest(ConnectionId),
    /// The segment size has changed.
    ReplaceConnections,
}

struct Test {
    connection: ConnectionId,
    dial_time: Time,
    /// Present from the end of TCP's handshake.
    request_time: Option<Time>,
}

#[derive(Default)]
pub(super) struct Path {
    has_small_segments: bool,
    small_test: Option<Test>,
    /// It stays open during the next small test, because a late echo still shows that the path works.
    full_size_test: Option<Test>,
    /// The earliest time by which a small test has predicted the echo of `full_size_test`.
    full_size_deadline: Time,
    /// The number of small segments that the request of `full_size_test` would fill.
    small_segment_count: u32,
    /// The timeout of the newest test, or else the start of the next series of a path with small segments.
    timeout: Option<Time>,
    /// The durations of the last small test that has passed: TCP's handshake, and the rest of the wait for its echo.
    round_trip_time: Duration,
    transmission_time: Duration,
    /// The failed full-size tests since the last one that passed.
    failure_count: u32,
    series_interval: Duration,
    next_series_time: Time,
    /// Whether the next dial starts a series.
    is_suspected: bool,
    /// Whether even probes get no answer. That explains a lost connection, and tests would displace the next probes.
    pub is_down: bool,
    steps: VecDeque<Step>,
}

impl Path {
    pub fn has_small_segments(&self) -> bool {
        self.has_small_segments
    }

    pub fn get_timeout(&self) -> Option<Time> {
        self.timeout
    }

    pub fn poll_step(&mut self) -> Option<Step> {
        self.steps.pop_front()
    }

    /// Records the end of a connection of the engine. With `waits_for_dial`, a series starts only when the engine redials.
    pub fn record_loss(&mut self, now: Time, waits_for_dial: bool) {
        if self.is_down {
            return;
        }
        self.is_suspected = true;
        if !waits_for_dial {
            self.record_dial(now);
        }
    }

    pub fn record_dial(&mut self, now: Time) {
        if std::mem::take(&mut self.is_suspected) && self.timeout.is_none() && now >= self.next_series_time {
            self.steps.push_back(Step::DialTest { has_small_segments: true });
        }
    }

    pub fn record_test(&mut self, now: Time, connection: ConnectionId, has_small_segments: bool) {
        let test = if has_small_segments { &mut self.small_test } else { &mut self.full_size_test };
        *test = Some(Test { connection, dial_time: now, request_time: None });
        self.timeout = Some(now + SHORT_SYN_TIMEOUT.max(2 * self.round_trip_time));
    }

    /// Records that the test `connection` has connected, and sends `request_length` bytes.
    pub fn handle_connected(&mut self, now: Time, connection: ConnectionId, request_length: usize) {
        if let Some(test) = self.small_test.as_mut().filter(|test| test.connection == connection) {
            test.request_time = Some(now);
            self.timeout = Some(now + (now - test.dial_time) + SMALL_TEST_TIMEOUT);
        } else if let Some(test) = &mut self.full_size_test {
            test.request_time = Some(now);
            self.small_segment_count = (request_length as u32).div_ceil(SMALL_SEGMENT_SIZE);
            self.full_size_deadline = self.predict_full_size_deadline().unwrap_or(now);
            self.wait_for_full_size_echo(now);
        }
    }

    /// Returns the deadline of `full_size_test` according to the last small test, if its request has been sent.
    fn predict_full_size_deadline(&self) -> Option<Time> {
        let Test { dial_time, request_time, .. } = self.full_size_test.as_ref()?;
        let request_time = (*request_time)?;
        let round_trip_time = self.round_trip_time.max(request_time - *dial_time);
        let transmission_time = self.transmission_time * self.small_segment_count;
        Some(request_time + 2 * (round_trip_time + transmission_time) + FULL_SIZE_TEST_MARGIN)
    }

    fn wait_for_full_size_echo(&mut self, now: Time) {
        // A path with small segments ends its series at the timeout, without another small test.
        let prediction_time = (!self.has_small_segments).then_some(now + MAX_PREDICTION_AGE);
        self.timeout = prediction_time.into_iter().chain([self.full_size_deadline]).min();
    }

    pub fn handle_echo(&mut self, now: Time, connection: ConnectionId) {
        let Some(test) = self.small_test.take_if(|test| test.connection == connection) else {
            return self.set_segment_size(now, false);
        };
        self.steps.push_back(Step::CloseTest(connection));
        let request_time = test.request_time.unwrap_or(now);
        self.round_trip_time = request_time - test.dial_time;
        self.transmission_time = (now - request_time).saturating_sub(self.round_trip_time);
        if let Some(deadline) = self.predict_full_size_deadline() {
            self.full_size_deadline = self.full_size_deadline.min(deadline);
            if now < self.full_size_deadline {
                return self.wait_for_full_size_echo(now);
            }
        }
        self.failure_count += u32::from(self.full_size_test.is_some());
        if self.failure_count >= FAILURE_COUNT {
            return self.set_segment_size(now, true);
        }
        self.steps.extend(self.full_size_test.take().map(|test| Step::CloseTest(test.connection)));
        self.steps.push_back(Step::DialTest { has_small_segments: false });
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if self.timeout.is_none_or(|time| time > now) {
            return;
        }
        match (&self.small_test, &self.full_size_test) {
            (None, None) => self.steps.push_back(Step::DialTest { has_small_segments: true }),
            (None, Some(Test { request_time: Some(_), .. })) if !self.has_small_segments => {
                self.steps.push_back(Step::DialTest { has_small_segments: true })
            }
            _ => self.end_series(now),
        }
    }

    fn set_segment_size(&mut self, now: Time, has_small_segments: bool) {
        if std::mem::replace(&mut self.has_small_segments, has_small_segments) != has_small_segments {
            self.steps.push_back(Step::ReplaceConnections);
        }
        (self.failure_count, self.series_interval) = (0, Duration::ZERO);
        self.end_series(now);
    }

    /// Closes the tests. If the series has no result, the next lost connection starts another.
    pub fn end_series(&mut self, now: Time) {
        let tests = self.small_test.take().into_iter().chain(self.full_size_test.take());
        self.steps.extend(tests.map(|test| Step::CloseTest(test.connection)));
        let max_interval = if self.has_small_segments { MAX_SERIES_INTERVAL } else { MIN_SERIES_INTERVAL };
        self.series_interval = (2 * self.series_interval).clamp(MIN_SERIES_INTERVAL, max_interval);
        self.next_series_time = now + self.series_interval;
        self.timeout = self.has_small_segments.then_some(self.next_series_time);
    }
}
