//! The counterpart of the thread that samples what a rank does. It runs only under a `deadlock_timeout`.

use std::time::Duration;

use farlink_proto::waits::ActivitySample;

use super::{Application, Stage};
use crate::link::Host;
use crate::process::Environment;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

impl Application {
    /// Takes a sample if one is due. A rank computes while one of its steps waits for its time.
    pub(super) fn sample_activity(&mut self, environment: &mut Environment) {
        let now = environment.now;
        let has_joined = matches!(self.stage, Stage::Running { .. } | Stage::Finalizing { .. });
        if self.job.deadlock_timeout.is_none() || !has_joined || now < self.next_sample_time {
            return;
        }
        self.next_sample_time = now + SAMPLE_INTERVAL;
        environment.timers.push_event(self.next_sample_time, Host::Rank(self.rank));
        let (progress_count, is_passive) = (self.progress_count, !self.has_future_step(now));
        let sample = ActivitySample { progress_count, is_passive, ..ActivitySample::default() };
        self.process.engine.record_activity(self.process.clock.read_time(now), sample);
    }
}
