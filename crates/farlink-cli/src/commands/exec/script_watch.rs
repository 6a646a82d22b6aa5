//! Detects the exit of a rank whose script keeps running. See `journal/bug-exit-behind-running-script.md`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use farlink_runtime::{RunRecord, RunStage};
use nix::unistd::Pid;

use super::orphans::{find_rank_process, is_unlocked};

/// An exit is reported at the second poll after it. A script that ends at once is reported before, with its status.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// A zombie is not running: a script need not reap its rank.
pub fn is_running(pid: Pid) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|text| !text.contains("\nState:\tZ"))
}

/// A child of the supervisor that may be a script.
struct Script {
    lock_path: PathBuf,
    /// The holder of `lock_path` at the last poll that found one.
    rank_pid: Option<Pid>,
    /// The run that the last poll found abandoned, and the last one that has been reported.
    abandoned_run_id: Option<u64>,
    reported_run_id: Option<u64>,
}

impl Script {
    /// Returns the run of a program that has ended without a successful finalize.
    fn find_abandoned_run(&self, read_record: impl Fn() -> Option<RunRecord>) -> Option<u64> {
        let record = read_record()?;
        let has_ended = match record.stage {
            // The script has started its next program.
            RunStage::Unjoined => record.has_earlier_failure,
            RunStage::Finalized => false,
            // A live process loses its lock if it opens and closes the file. The second read excludes a finalize or a
            // join since the first.
            RunStage::Joined | RunStage::CallFailed => {
                is_unlocked(&self.lock_path) && !self.rank_pid.is_some_and(is_running) && read_record() == Some(record)
            }
        };
        record.run_id.filter(|_| has_ended)
    }
}

/// Polls the lock file of every running child. One that holds the lock itself may be a script that has executed its next program.
pub struct ScriptWatch {
    /// By world rank.
    scripts: BTreeMap<u32, Script>,
    poll_time: Instant,
}

impl ScriptWatch {
    pub fn new() -> Self {
        Self { scripts: BTreeMap::new(), poll_time: Instant::now() + POLL_INTERVAL }
    }

    pub fn add_child(&mut self, rank: u32, lock_path: PathBuf) {
        let script = Script { lock_path, rank_pid: None, abandoned_run_id: None, reported_run_id: None };
        self.scripts.insert(rank, script);
    }

    pub fn remove_child(&mut self, rank: u32) {
        self.scripts.remove(&rank);
    }

    /// Calls `report_exit` once with each world rank and the run that it has abandoned. Returns the time until the next poll.
    pub fn poll_ranks(
        &mut self,
        read_record: impl Fn(u32) -> Option<RunRecord>,
        mut report_exit: impl FnMut(u32, u64),
    ) -> Option<Duration> {
        if Instant::now() >= self.poll_time {
            for (&rank, script) in &mut self.scripts {
                script.rank_pid = find_rank_process(&script.lock_path).or(script.rank_pid);
                let run_id = script.find_abandoned_run(|| read_record(rank));
                if let Some(id) =
                    std::mem::replace(&mut script.abandoned_run_id, run_id).filter(|id| run_id == Some(*id))
                    && script.reported_run_id.replace(id) != run_id
                {
                    report_exit(rank, id);
                }
            }
            self.poll_time = Instant::now() + POLL_INTERVAL;
        }
        (!self.scripts.is_empty()).then(|| self.poll_time.saturating_duration_since(Instant::now()))
    }
}
