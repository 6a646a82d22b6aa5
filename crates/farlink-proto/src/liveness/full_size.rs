//! The schedule of the probes that show that full-size packets pass a link whose small packets do.
//!
//! One jumbo packet occupies 64 kbps for over a second. So these probes are rare, and a rank allows twice
//! `failure_timeout` for them. Both count time with a `StallWatchdog`, so a probe is never late by the rank's count.
//!
//! Every probe tells its peer of the newest answered ones. The relays of both sites wait for different times, so one of
//! them probes for all, and the others only if it fails.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::stall_evidence::{ConnectionActivity, StallEvidence};
use crate::Time;
use crate::rank::stall_watchdog::StallWatchdog;

/// A direction is probed after this part of `failure_timeout` without an answer, and again after each such part.
const INTERVAL_DIVISOR: u32 = 4;
const RETRY_DIVISOR: u32 = 16;
/// Limits that part for the first retry, so that it precedes the 2 s after which `status` reports a stall.
const MAX_FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The relays' additional delays are spread evenly over this part.
const STAGGER_DIVISOR: u32 = 2;
/// Added to the interval. A rank's allowance has 6 s beyond its multiple of `failure_timeout`, which leaves time for retries.
const MIN_INTERVAL: Duration = Duration::from_secs(2);
/// The least time between the probes of the two directions.
const SPACING: Duration = Duration::from_millis(250);
/// A stall is a failure after twice `failure_timeout` and this since its first evidence. That leaves time for a probe
/// after a shorter stall, and precedes the verdict of a waiting pair, which cannot name the cause.
const EVIDENCE_MARGIN: Duration = Duration::from_secs(4);

/// The direction of a full-size packet, as one relay sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Direction {
    Outbound,
    Inbound,
}

impl Direction {
    pub const ALL: [Self; 2] = [Self::Outbound, Self::Inbound];

    pub fn get_reverse(self) -> Self {
        if self == Self::Outbound { Self::Inbound } else { Self::Outbound }
    }
}

/// Its arrays are indexed by [`Direction`].
pub(crate) struct FullSizeSchedule {
    failure_timeout: Duration,
    stagger: Duration,
    /// The send time of the newest answered probe.
    answered_times: [Option<Time>; 2],
    /// When the oldest probe since then was sent.
    unanswered_times: [Option<Time>; 2],
    /// The time that the link must be heard until the next probe is due.
    delays: [Duration; 2],
    /// The time that the link has been heard since the newest answered probe.
    stall_durations: [Duration; 2],
    evidence: [StallEvidence; 2],
    /// Counts the time in which the link is heard, from its first answer.
    watchdog: Option<StallWatchdog>,
}

impl FullSizeSchedule {
    /// `phase` is below 1, and differs among the relays of both sites.
    pub fn new(now: Time, failure_timeout: Duration, phase: f64) -> Self {
        let stagger = (failure_timeout / STAGGER_DIVISOR).mul_f64(phase);
        let (answered_times, unanswered_times) = Default::default();
        Self {
            failure_timeout,
            stagger,
            answered_times,
            unanswered_times,
            delays: [SPACING + stagger; 2],
            stall_durations: [Duration::ZERO; 2],
            evidence: [StallEvidence::new(now); 2],
            watchdog: None,
        }
    }

    /// Counts the time up to the link's `heard_time`.
    pub fn record_heard_time(&mut self, heard_time: Time) {
        let watchdog = self.watchdog.get_or_insert(StallWatchdog::new(heard_time));
        let previous_duration = watchdog.get_stall_duration();
        watchdog.record_heard_time(heard_time);
        let elapsed = watchdog.get_stall_duration() - previous_duration;
        self.delays = self.delays.map(|delay| delay.saturating_sub(elapsed));
        self.stall_durations = self.stall_durations.map(|duration| duration + elapsed);
        self.evidence.iter_mut().for_each(|evidence| evidence.add_heard_duration(elapsed));
    }

    pub fn record_activity(&mut self, now: Time, activity: ConnectionActivity) {
        for direction in Direction::ALL {
            self.evidence[direction as usize].record_activity(now, activity, direction);
        }
    }

    /// Records another relay's [`get_answered_time`](Self::get_answered_time). It does not change the schedule.
    pub fn record_sibling_time(&mut self, answered_time: Time) {
        self.evidence.iter_mut().for_each(|evidence| evidence.forget_timeouts_before(answered_time));
    }

    pub fn is_due(&self) -> bool {
        self.delays.contains(&Duration::ZERO)
    }

    /// Returns a direction that is due. The caller has a connection, and sends that probe now.
    pub fn start_probe(&mut self, now: Time) -> Option<Direction> {
        let direction = Direction::ALL.into_iter().find(|direction| self.delays[*direction as usize].is_zero())?;
        self.delays = self.delays.map(|delay| delay.max(SPACING));
        // Beyond `failure_timeout`, one more stall could exhaust a rank's allowance, so no gap before it may be missed.
        let remainder = self.failure_timeout.saturating_sub(self.stall_durations[direction as usize]);
        let mut delay = (self.failure_timeout / RETRY_DIVISOR).min(remainder);
        if self.unanswered_times[direction as usize].is_none() {
            self.unanswered_times[direction as usize] = Some(now);
            delay = delay.min(MAX_FIRST_RETRY_DELAY);
        }
        self.delays[direction as usize] = delay + 2 * SPACING;
        self.evidence[direction as usize].record_probe();
        Some(direction)
    }

    /// Records that a probe of any relay, which was sent at `send_time`, has passed. Returns whether that is news.
    pub fn record_answer(&mut self, now: Time, direction: Direction, send_time: Time) -> bool {
        let index = direction as usize;
        let is_new = self.answered_times[index] < Some(send_time);
        if is_new {
            let interval = self.failure_timeout / INTERVAL_DIVISOR + MIN_INTERVAL;
            (self.answered_times[index], self.unanswered_times[index]) = (Some(send_time), None);
            self.evidence[index].record_answer(send_time);
            self.stall_durations[index] = self.stall_durations[index].min(now - send_time);
            self.delays[index] = interval.saturating_sub(now - send_time).max(SPACING) + self.stagger;
        }
        is_new
    }

    /// Returns the time since the newest answered probe of each direction was sent.
    pub fn list_ages(&self, now: Time) -> [Option<Duration>; 2] {
        self.answered_times.map(|time| time.map(|time| now - time))
    }

    /// Returns the last time at which full-size packets are known to have passed in both directions.
    pub fn get_answered_time(&self) -> Option<Time> {
        self.answered_times[0].min(self.answered_times[1])
    }

    /// Returns since when a direction has been probed without an answer.
    pub fn find_stall_start(&self) -> Option<Time> {
        self.unanswered_times.into_iter().flatten().min()
    }

    /// Returns whether the evidence of a direction's stall is old enough for a verdict.
    pub fn is_stall_expired(&self) -> bool {
        let timeout = 2 * self.failure_timeout + EVIDENCE_MARGIN;
        self.evidence.iter().any(|evidence| evidence.measure_duration() >= Some(timeout))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `status` reports a stall after 2 s. A second probe precedes that.
    #[test]
    fn unanswered_probe_is_retried_before_it_counts_as_a_stall() {
        let mut schedule = FullSizeSchedule::new(Time(0), Duration::from_secs(600), 0.0);
        let mut inbound_probe_times = Vec::new();
        for milliseconds in (0..=30_000).step_by(250) {
            let now = Time(0) + Duration::from_millis(milliseconds);
            schedule.record_heard_time(now);
            match schedule.start_probe(now) {
                Some(Direction::Outbound) => assert!(schedule.record_answer(now, Direction::Outbound, now)),
                Some(Direction::Inbound) => inbound_probe_times.push(now),
                None => {}
            }
        }
        let expected_time = Time(0) + 2 * SPACING;
        assert_eq!(inbound_probe_times, [expected_time, expected_time + Duration::from_millis(1500)]);
        assert_eq!(schedule.find_stall_start(), Some(expected_time));
    }

    #[test]
    fn only_the_first_retry_is_early_with_a_long_timeout() {
        let mut schedule = FullSizeSchedule::new(Time(0), Duration::from_secs(600), 0.0);
        let outbound_times = (0..=60_000).step_by(250).filter(|milliseconds| {
            let now = Time(0) + Duration::from_millis(*milliseconds);
            schedule.record_heard_time(now);
            schedule.start_probe(now) == Some(Direction::Outbound)
        });
        assert_eq!(Vec::from_iter(outbound_times), [250, 1750, 39_750]);
    }

    #[test]
    fn blocked_direction_is_retried_and_an_outage_does_not_count() {
        let mut schedule = FullSizeSchedule::new(Time(0), Duration::from_secs(16), 0.0);
        let mut probes = Vec::new();
        for milliseconds in (0..=18_000).step_by(250) {
            let now = Time(0) + Duration::from_millis(milliseconds);
            if !(2250..12_500).contains(&milliseconds) {
                schedule.record_heard_time(now);
            }
            if schedule.is_due() {
                let direction = schedule.start_probe(now).unwrap();
                probes.push((milliseconds, direction));
                if direction == Direction::Outbound {
                    schedule.record_answer(now, direction, now);
                }
            }
        }
        let list_times = |direction| probes.iter().filter(move |probe| probe.1 == direction).map(|probe| probe.0);
        assert!(list_times(Direction::Outbound).eq([250, 16_250]));
        assert!(list_times(Direction::Inbound).eq([500, 2000, 13_500, 15_000, 16_500, 18_000]));
        assert_eq!((schedule.get_answered_time(), schedule.find_stall_start()), (None, Some(Time(500_000_000))));
    }

    #[test]
    fn relay_probes_only_if_those_before_it_have_not() {
        let convert_time = |seconds| Time(0) + Duration::from_secs(seconds);
        let mut schedule = FullSizeSchedule::new(Time(0), Duration::from_secs(80), 0.25);
        let first_due_time = (0..200).find(|seconds| {
            schedule.record_heard_time(convert_time(*seconds));
            if [2, 26, 50].contains(seconds) {
                let (now, send_time) = (convert_time(*seconds), convert_time(seconds - 1));
                assert!(Direction::ALL.into_iter().all(|direction| schedule.record_answer(now, direction, send_time)));
            }
            schedule.is_due()
        });
        assert_eq!(first_due_time, Some(81));
        assert!(!schedule.record_answer(convert_time(82), Direction::Inbound, convert_time(49)));
    }
}
