//! The schedule of the probes that show that payload can pass a link whose short packets do.
//!
//! Such a probe fills one small segment. A rank times a stall from the last answered one, so they are frequent enough for
//! its margin beyond twice `failure_timeout`. Both count time with a `StallWatchdog`, so a probe is never late by the
//! rank's count.
//!
//! Probes and the reports between siblings carry the time of the newest answered ones. So one relay of the two sites
//! probes for all, and the others only if it fails.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Time;
use crate::rank::membership::stall_watchdog::StallWatchdog;

/// The first relay probes a direction after this time without an answer.
const INTERVAL: Duration = Duration::from_secs(2);
/// The others wait longer by one to two times this, in which they learn of its answer.
const STAGGER: Duration = Duration::from_millis(800);
/// The least time between the probes of the two directions. An unanswered one is repeated after twice this, so that no
/// gap between two stalls is missed. The heard time advances in steps of about 200 ms.
const SPACING: Duration = Duration::from_millis(180);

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
    stagger: Duration,
    /// The send time of the newest answered probe.
    answered_times: [Option<Time>; 2],
    /// When the oldest probe since then was sent.
    unanswered_times: [Option<Time>; 2],
    /// The time that the link must be heard until the next probe is due.
    delays: [Duration; 2],
    /// Counts the time in which the link is heard, from its first answer.
    watchdog: Option<StallWatchdog>,
}

impl FullSizeSchedule {
    /// `phase` is below 1, and differs among the relays of both sites. That of the first relay is 0.
    pub fn new(phase: f64) -> Self {
        let stagger = if phase > 0.0 { STAGGER.mul_f64(1.0 + phase) } else { Duration::ZERO };
        let (answered_times, unanswered_times) = Default::default();
        Self { stagger, answered_times, unanswered_times, delays: [SPACING + stagger; 2], watchdog: None }
    }

    /// Counts the time up to the link's `heard_time`.
    pub fn record_heard_time(&mut self, heard_time: Time) {
        let watchdog = self.watchdog.get_or_insert(StallWatchdog::new(heard_time));
        let previous_duration = watchdog.get_stall_duration();
        watchdog.record_heard_time(heard_time);
        let elapsed = watchdog.get_stall_duration() - previous_duration;
        self.delays = self.delays.map(|delay| delay.saturating_sub(elapsed));
    }

    pub fn is_due(&self) -> bool {
        self.delays.contains(&Duration::ZERO)
    }

    /// Returns a direction that is due. The caller has a connection, and sends that probe now.
    pub fn start_probe(&mut self, now: Time) -> Option<Direction> {
        let direction = Direction::ALL.into_iter().find(|direction| self.delays[*direction as usize].is_zero())?;
        self.delays = self.delays.map(|delay| delay.max(SPACING));
        self.delays[direction as usize] = 2 * SPACING;
        self.unanswered_times[direction as usize].get_or_insert(now);
        Some(direction)
    }

    /// Records that a probe of any relay, which was sent at `send_time`, has passed. Returns whether that is news.
    pub fn record_answer(&mut self, now: Time, direction: Direction, send_time: Time) -> bool {
        let index = direction as usize;
        // The clocks drift, so each report dates the same probe a little differently.
        let is_new = self.answered_times[index].is_none_or(|time| send_time > time + SPACING);
        if is_new {
            (self.answered_times[index], self.unanswered_times[index]) = (Some(send_time), None);
            self.delays[index] = (INTERVAL + self.stagger).saturating_sub(now - send_time).max(SPACING);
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
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(milliseconds: u64) -> Time {
        Time(0) + Duration::from_millis(milliseconds)
    }

    #[test]
    fn blocked_direction_is_retried_and_an_outage_does_not_count() {
        let mut schedule = FullSizeSchedule::new(0.0);
        let mut probes = Vec::new();
        for milliseconds in (0..=13_000).step_by(250) {
            let now = create_time(milliseconds);
            if !(1250..11_500).contains(&milliseconds) {
                schedule.record_heard_time(now);
            }
            if let Some(direction) = schedule.start_probe(now) {
                probes.push((milliseconds, direction));
                if direction == Direction::Outbound {
                    schedule.record_answer(now, direction, now);
                }
            }
        }
        let list_times =
            |direction| Vec::from_iter(probes.iter().filter(|probe| probe.1 == direction).map(|probe| probe.0));
        assert_eq!(list_times(Direction::Outbound), [250, 12_250]);
        assert_eq!(list_times(Direction::Inbound), [500, 1000, 11_500, 12_000, 12_500, 13_000]);
        assert_eq!((schedule.get_answered_time(), schedule.find_stall_start()), (None, Some(create_time(500))));
    }

    #[test]
    fn relay_probes_only_if_the_first_one_has_not() {
        let mut schedule = FullSizeSchedule::new(0.25);
        let first_due_time = (0..20_000).step_by(250).find(|milliseconds| {
            let now = create_time(*milliseconds);
            schedule.record_heard_time(now);
            if [1000, 3000, 5000].contains(milliseconds) {
                let send_time = create_time(milliseconds - 750);
                assert!(Direction::ALL.into_iter().all(|direction| schedule.record_answer(now, direction, send_time)));
            }
            schedule.is_due()
        });
        assert_eq!(first_due_time, Some(7250));
        assert!(!schedule.record_answer(create_time(8000), Direction::Inbound, create_time(4250)));
    }

    #[test]
    fn repeated_report_of_an_old_answer_neither_postpones_a_probe_nor_ends_a_stall() {
        let (mut schedule, mut probe_count) = (FullSizeSchedule::new(0.0), 0);
        for step in 0..=100 {
            let now = create_time(100 * step);
            schedule.record_heard_time(now);
            Direction::ALL.into_iter().for_each(|direction| _ = schedule.record_answer(now, direction, Time(step)));
            probe_count += usize::from(schedule.start_probe(now).is_some());
        }
        assert!(probe_count > 20 && schedule.find_stall_start() < Some(create_time(2500)), "{probe_count}");
    }
}
