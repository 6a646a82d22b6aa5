//! Dates the start of a payload stall in one direction of a link.
//!
//! The last answered full-size probe can precede a stall by a whole interval, and the first unanswered one can follow a
//! waiting message by as much. But a waiting message blocks its connection, which soon times out. So a stall counts from
//! the first unanswered probe, or from an earlier timeout after which no payload has passed.

use std::time::Duration;

use super::Direction;
use crate::Time;

/// The short frames that pass a stall between two timeouts add up to less than this.
const MIN_PROGRESS_BYTES: u64 = 8 << 10;

/// What the connections to another site have shown since the last update of the schedule.
#[derive(Clone, Copy, Default)]
pub(crate) struct ConnectionActivity {
    has_timeout: bool,
    /// The bulk bytes that have arrived since the last timeout, indexed by [`Direction`].
    byte_counts: [u64; 2],
}

impl ConnectionActivity {
    /// Records that a stream has stalled, or that a peer is heard again after a silence.
    pub fn record_timeout(&mut self) {
        *self = Self { has_timeout: true, byte_counts: [0; 2] };
    }

    pub fn record_bytes(&mut self, direction: Direction, byte_count: u64) {
        self.byte_counts[direction as usize] = self.byte_counts[direction as usize].saturating_add(byte_count);
    }
}

/// Timeouts between which no payload has passed.
#[derive(Clone, Copy)]
struct TimeoutSeries {
    /// The time that the link has been heard since the first.
    duration: Duration,
    last_time: Time,
    /// The bulk bytes since `last_time`.
    byte_count: u64,
}

#[derive(Clone, Copy)]
pub(super) struct StallEvidence {
    /// The time that the link has been heard since the oldest unanswered probe.
    probe_duration: Option<Duration>,
    timeouts: Option<TimeoutSeries>,
}

impl StallEvidence {
    /// A relay may start within a stall of any duration, so it postpones no verdict until a probe or payload has passed.
    pub fn new(start_time: Time) -> Self {
        let timeouts = TimeoutSeries { duration: Duration::MAX, last_time: start_time, byte_count: 0 };
        Self { probe_duration: None, timeouts: Some(timeouts) }
    }

    pub fn add_heard_duration(&mut self, elapsed: Duration) {
        let durations = self.probe_duration.iter_mut().chain(self.timeouts.as_mut().map(|series| &mut series.duration));
        durations.for_each(|duration| *duration = duration.saturating_add(elapsed));
    }

    pub fn record_probe(&mut self) {
        self.probe_duration.get_or_insert_default();
    }

    /// Records that a probe that was sent at `send_time` has passed.
    pub fn record_answer(&mut self, send_time: Time) {
        self.probe_duration = None;
        self.forget_timeouts_before(send_time);
    }

    /// Records that full-size packets passed at `send_time`.
    pub fn forget_timeouts_before(&mut self, send_time: Time) {
        self.timeouts.take_if(|series| series.last_time < send_time);
    }

    pub fn record_activity(&mut self, now: Time, activity: ConnectionActivity, direction: Direction) {
        if activity.has_timeout {
            let duration = self.timeouts.map_or(Duration::ZERO, |series| series.duration);
            self.timeouts = Some(TimeoutSeries { duration, last_time: now, byte_count: 0 });
        }
        self.timeouts.take_if(|series| {
            series.byte_count = series.byte_count.saturating_add(activity.byte_counts[direction as usize]);
            series.byte_count >= MIN_PROGRESS_BYTES
        });
    }

    /// Returns the time that the link has been heard since the first evidence, if a probe is unanswered.
    pub fn measure_duration(&self) -> Option<Duration> {
        Some(self.probe_duration?.max(self.timeouts.map_or(Duration::ZERO, |series| series.duration)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn record_bytes_around_timeout(evidence: &mut StallEvidence, now: Time, [before, after]: [u64; 2]) {
        let mut activity = ConnectionActivity::default();
        activity.record_bytes(Direction::Outbound, before);
        activity.record_timeout();
        activity.record_bytes(Direction::Outbound, after);
        activity.record_bytes(Direction::Inbound, MIN_PROGRESS_BYTES);
        evidence.record_activity(now, activity, Direction::Outbound);
    }

    /// Returns the duration after a timeout at 2 s, the `event` at 5 s, and a probe that is unanswered from 6 s to 7 s.
    fn measure_after_event(event: impl FnOnce(&mut StallEvidence, Time)) -> Option<Duration> {
        let mut evidence = StallEvidence::new(Time(0));
        evidence.record_answer(Time(0) + SECOND);
        record_bytes_around_timeout(&mut evidence, Time(0) + 2 * SECOND, [0, 0]);
        evidence.add_heard_duration(3 * SECOND);
        event(&mut evidence, Time(0) + 5 * SECOND);
        evidence.add_heard_duration(SECOND);
        assert_eq!(evidence.measure_duration(), None);
        evidence.record_probe();
        evidence.add_heard_duration(SECOND);
        evidence.measure_duration()
    }

    #[test]
    fn timeout_dates_a_stall_unless_payload_or_a_probe_has_passed_since() {
        for (byte_counts, expected) in [([0, 8191], 5), ([0, 8192], 1), ([8192, 0], 5)] {
            let duration = measure_after_event(|evidence, now| record_bytes_around_timeout(evidence, now, byte_counts));
            assert_eq!(duration, Some(expected * SECOND), "{byte_counts:?}");
        }
        for (age, expected) in [(2, 1), (4, 5)] {
            let duration = measure_after_event(|evidence, now| evidence.record_answer(now - age * SECOND));
            assert_eq!(duration, Some(expected * SECOND), "{age}");
        }
    }

    #[test]
    fn relay_that_starts_within_a_stall_postpones_no_verdict() {
        let mut evidence = StallEvidence::new(Time(0) + 9 * SECOND);
        evidence.record_answer(Time(0) + SECOND);
        evidence.record_probe();
        evidence.add_heard_duration(SECOND);
        assert_eq!(evidence.measure_duration(), Some(Duration::MAX));
    }
}
