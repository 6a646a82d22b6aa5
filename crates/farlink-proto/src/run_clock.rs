//! The time since the start of a run, which every process of the run can compare with its own.
//!
//! The monotonic clock of a suspended gateway stands still, so its reports make a dead rank seem recent. A process that
//! knew the relay's clock before notices that, but a new process, or one that was suspended too, does not. The run time
//! needs no earlier contact: ranks count it from their commit, and every process adopts the highest that it receives.

use std::time::Duration;

use crate::Time;

/// Run times differ by up to this much without a suspension, because they lag by the delay of their path.
const MAX_SKEW: Duration = Duration::from_millis(100);

/// A lower bound of the run time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RunClock {
    /// A run time, and the local time that corresponds to it.
    run_time: Duration,
    local_time: Time,
}

impl RunClock {
    pub fn new(now: Time, run_time: Duration) -> Self {
        Self { run_time, local_time: now }
    }

    pub fn get_run_time(&self, now: Time) -> Duration {
        self.run_time.saturating_add(now - self.local_time)
    }

    /// Advances the clock to at least `run_time`.
    pub fn observe_run_time(&mut self, now: Time, run_time: Duration) {
        *self = Self::new(now, self.get_run_time(now).max(run_time));
    }
}

/// A relay's run time. Its `now` includes the steps of the relay's time, and its `reading` is the machine's clock.
pub(crate) struct RelayRunClock {
    /// What the relay sends. It advances with `reading` only: if it included steps, the relays of two runs could
    /// advance each other's time without end.
    sent: RunClock,
    /// Advances with `now`. It is the run time by which the relay's heard times are dated.
    expected: RunClock,
    /// How far the first messages may have been delayed, so that `expected` is too low without a suspension.
    uncertainty: Duration,
}

impl RelayRunClock {
    /// Starts from a message with `run_time`, which was under way for at most `max_delay`.
    pub fn new(now: Time, reading: Time, run_time: Duration, max_delay: Duration) -> Self {
        Self { sent: RunClock::new(reading, run_time), expected: RunClock::new(now, run_time), uncertainty: max_delay }
    }

    pub fn get_run_time(&self, reading: Time) -> Duration {
        self.sent.get_run_time(reading)
    }

    /// Records a message with `run_time`. Returns the step that the relay's time must take, because it has stood still.
    pub fn observe_run_time(
        &mut self,
        now: Time,
        reading: Time,
        run_time: Duration,
        max_delay: Option<Duration>,
    ) -> Duration {
        self.sent.observe_run_time(reading, run_time);
        let lead = run_time.saturating_sub(self.expected.get_run_time(now));
        let step = Some(lead.saturating_sub(self.uncertainty)).filter(|step| *step > MAX_SKEW).unwrap_or_default();
        self.expected = RunClock::new(now + step, self.expected.get_run_time(now).max(run_time));
        self.uncertainty = self.uncertainty.saturating_sub(lead);
        // A sender whose own run time lags gives no upper bound.
        let upper_bound = max_delay.map(|delay| run_time.saturating_add(delay));
        if let Some(excess) = upper_bound.and_then(|bound| bound.checked_sub(self.expected.get_run_time(now + step))) {
            self.uncertainty = self.uncertainty.min(excess);
        }
        step
    }

    /// Returns the latest time at which another relay can have made a report with `run_time`.
    pub fn find_latest_time(&self, now: Time, run_time: Duration) -> Time {
        now - self.expected.get_run_time(now).saturating_sub(run_time.saturating_add(MAX_SKEW))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(milliseconds: u64) -> Time {
        Time(0) + Duration::from_millis(milliseconds)
    }

    /// Returns the step in milliseconds, for a message without delay.
    fn observe_run_time(clock: &mut RelayRunClock, [now, reading, run_time]: [u64; 3]) -> u128 {
        let run_time = Duration::from_millis(run_time);
        clock.observe_run_time(create_time(now), create_time(reading), run_time, Some(Duration::ZERO)).as_millis()
    }

    fn create_clock(max_delay: Duration) -> RelayRunClock {
        RelayRunClock::new(create_time(1000), create_time(1000), Duration::from_secs(5), max_delay)
    }

    #[test]
    fn run_time_beyond_the_skew_steps_the_time_once() {
        let mut clock = create_clock(Duration::ZERO);
        let messages = [[2000, 2000, 3000], [2000, 2000, 6100], [2000, 2000, 9100], [5000, 2000, 9100]];
        assert_eq!(messages.map(|message| observe_run_time(&mut clock, message)), [0, 0, 3000, 0]);
        assert_eq!(clock.find_latest_time(create_time(5000), Duration::from_millis(6100)), create_time(2100));
    }

    #[test]
    fn step_for_another_reason_is_neither_repeated_nor_sent() {
        let mut clock = create_clock(Duration::ZERO);
        assert_eq!(observe_run_time(&mut clock, [4000, 1000, 0]), 0);
        assert_eq!(clock.get_run_time(create_time(1000)), Duration::from_secs(5));
        assert_eq!(observe_run_time(&mut clock, [4000, 1000, 8000]), 0);
    }

    #[test]
    fn delay_of_the_first_message_is_no_suspension() {
        let mut clock = create_clock(Duration::from_secs(3));
        let messages = [[1000, 1000, 1000], [1000, 1000, 7000], [1000, 1000, 7500]];
        assert_eq!(messages.map(|message| observe_run_time(&mut clock, message)), [0, 0, 500]);
    }
}
