//! When one peer gets its next heartbeat and its next report.

use std::time::Duration;

use crate::Time;
use crate::relay::run::membership::REPORT_INTERVAL;

#[derive(Default)]
pub(in crate::relay::link) struct HeartbeatSchedule {
    send_time: Time,
    /// The peer expects the next heartbeat by this time, even if the interval has grown since.
    deadline: Time,
    report_time: Time,
    needs_greeting: bool,
}

impl HeartbeatSchedule {
    /// Makes a heartbeat and a report due, because the peer has reconnected or ended a silence.
    pub fn request_greeting(&mut self) {
        self.needs_greeting = true;
    }

    pub fn request_heartbeat(&mut self, now: Time) {
        self.deadline = self.deadline.min(now);
    }

    pub fn take_greeting(&mut self) -> bool {
        std::mem::take(&mut self.needs_greeting)
    }

    pub fn get_due_time(&self, interval: Duration) -> Time {
        self.deadline.min(self.send_time + interval)
    }

    pub fn record_heartbeat(&mut self, now: Time, interval: Duration) {
        (self.send_time, self.deadline) = (now, now + interval);
    }

    /// Returns whether a link that affords a heartbeat in each `period` takes a report now. Reports repeat, so a slow
    /// link only delays what a skipped one would have said.
    pub fn poll_report(&mut self, now: Time, period: Duration) -> bool {
        let is_due = now - self.report_time + REPORT_INTERVAL >= period;
        if is_due {
            self.report_time = now;
        }
        is_due
    }
}
