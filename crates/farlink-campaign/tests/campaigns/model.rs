//! A coupled program that writes checkpoints, and never repeats its bits in another attempt.

use std::collections::BTreeMap;
use std::time::Duration;

use farlink_campaign::{Attempt, CommandExit};
use farlink_proto::{Cause, Failure, RunLog, Time};

pub const STEP_DURATION: Duration = Duration::from_millis(500);
pub const CHECKPOINT_INTERVAL: u64 = 5;
pub const LAST_STEP: u64 = 60;

/// What a listing cannot tell about a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Content {
    Initial,
    WrittenBy(u64),
    /// An attempt has overwritten a part of another attempt's files.
    Mixed,
}

pub type Disk = BTreeMap<u64, Content>;

/// The command of one site in one attempt.
pub struct Command {
    pub attempt: Attempt,
    /// The step of the checkpoint that the ranks are writing, and when it is complete.
    pub pending_checkpoint: Option<(u64, Time)>,
    /// The exit, once it is certain, with its time.
    pub exit: Option<(Time, CommandExit)>,
}

impl Command {
    pub fn new(attempt: Attempt) -> Self {
        Self { attempt, pending_checkpoint: None, exit: None }
    }

    /// Ends the command at `time`, unless it ends earlier.
    pub fn schedule_failure(&mut self, time: Time) {
        if self.exit.as_ref().is_none_or(|(exit_time, _)| time < *exit_time) {
            self.exit = Some((time, CommandExit::Failure("ended with exit status: 1".to_owned())));
        }
    }

    pub fn begin_checkpoint(&mut self, disk: &mut Disk, step: u64, end_time: Time) {
        disk.entry(step).and_modify(|content| *content = Content::Mixed);
        self.pending_checkpoint = Some((step, end_time));
    }

    /// Returns the step of the checkpoint that the ranks, which have reached `step`, are writing or will write next.
    pub fn find_next_checkpoint(&self, step: u64, interval: u64) -> u64 {
        self.pending_checkpoint.map_or((step + 1).next_multiple_of(interval), |(step, _)| step)
    }

    pub fn advance_checkpoint(&mut self, now: Time, disk: &mut Disk) {
        if let Some((step, _)) = self.pending_checkpoint.take_if(|(_, time)| *time <= now) {
            disk.insert(step, Content::WrittenBy(self.attempt.id));
        }
    }
}

/// A rank on a paused node, which no signal ends.
pub struct PausedRank {
    pub attempt: Attempt,
    /// The step of the checkpoint that it writes when it resumes.
    pub step: u64,
    pub resume_time: Time,
    /// Whether the file system keeps its lock.
    pub has_lock: bool,
}

/// The ranks of one attempt, after their join.
pub struct Run {
    pub attempt: Attempt,
    /// By site, the index of the process whose command has joined.
    pub processes: Vec<usize>,
    pub step: u64,
    pub start_time: Time,
    pub step_time: Time,
    pub run_log: RunLog,
    /// Whether the ranks have failed, or have begun their last checkpoint.
    pub has_ended: bool,
    pub success_count: usize,
    /// When the ranks first had a signal from every site's request.
    pub signal_time: Option<Time>,
}

impl Run {
    pub fn add_failure(&mut self, cause: Cause) {
        self.run_log.failures.push(Failure { first: Default::default(), second: Default::default(), cause });
        self.has_ended = true;
    }
}
