//! Tells `farlink exec` how the runs of each of its ranks have ended. A program's exit status does not: the program may
//! skip finalize or ignore its error, and a script may hide a crash.
//!
//! A supervisor has one file beside the join markers, with a [`RunRecord`] at a fixed offset for each rank of the site. Both
//! sides keep the file open, and a record is written before the join. So neither a cleaner of temporary files nor a full
//! disk can hide a later success.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::{env, io};

use farlink_config::preload::JOIN_MARKER_VARIABLE;
use serde::{Deserialize, Serialize};

/// The bytes that the file reserves for each rank. A record of zeros is the default one.
const RECORD_LENGTH: usize = 16;

/// The last stop signal that a handler of this process has got, or 0.
static HANDLED_SIGNAL: AtomicU8 = AtomicU8::new(0);
static HAS_NATIVE_FINALIZE: AtomicBool = AtomicBool::new(false);

/// How far a rank has come in its latest run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunStage {
    /// The rank has not joined, or its latest join is in progress or has failed.
    #[default]
    Unjoined,
    /// The rank has joined.
    Joined,
    /// An MPI call has returned a failure of the job to the program, which may choose its exit status by that.
    CallFailed,
    /// The rank has finalized without a failure of the job.
    Finalized,
}

/// What the programs that ran as one rank have done. A script may start several in turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunRecord {
    /// The stage of the latest run.
    pub stage: RunStage,
    /// The last run that the rank has joined.
    pub run_id: Option<u64>,
    /// Whether an earlier run ended without `RunStage::Finalized`.
    pub has_earlier_failure: bool,
    /// The number of a stop signal that a program has got from another process and handled, or 0.
    pub handled_signal: u8,
    /// Whether the rank has returned from the finalize of its MPI library, so that its site no longer needs it.
    pub has_native_finalize: bool,
}

impl RunRecord {
    /// Notes for this process's next record that a handler of the program gets `signal` from elsewhere. It is async-signal-safe.
    pub fn note_signal(signal: i32) {
        if farlink_config::is_stop_signal(signal) {
            HANDLED_SIGNAL.store(signal as u8, Ordering::SeqCst);
        }
    }

    /// Sets `has_native_finalize` in this process's next record.
    pub fn note_native_finalize() {
        HAS_NATIVE_FINALIZE.store(true, Ordering::SeqCst);
    }

    /// Returns whether the latest run, and every earlier one that the rank had joined, has finalized without a failure.
    pub fn has_succeeded(&self) -> bool {
        self.stage == RunStage::Finalized && !self.has_earlier_failure
    }

    /// Reads the record of the rank with the index `rank` in its site from `file`.
    pub fn read_record(file: &File, rank: u32) -> io::Result<Self> {
        let mut bytes = [0; RECORD_LENGTH];
        // The file ends before the record of a rank that has not written one.
        let _length = file.read_at(&mut bytes, get_offset(rank))?;
        postcard::from_bytes(&bytes).map_err(io::Error::other)
    }

    fn write_record(&self, file: &File, rank: u32) -> io::Result<()> {
        let mut bytes = [0; RECORD_LENGTH];
        postcard::to_slice(self, &mut bytes).expect("a record has at most 15 bytes");
        file.write_all_at(&bytes, get_offset(rank))
    }
}

fn get_offset(rank: u32) -> u64 {
    u64::from(rank) * RECORD_LENGTH as u64
}

/// Returns the file of the `farlink exec` with the id `supervisor`. `sibling` is any path in the directory of its markers.
pub fn get_record_path(sibling: &Path, supervisor: u64) -> PathBuf {
    sibling.with_file_name(format!("runs-{supervisor}"))
}

/// Updates the record of one rank during one run.
pub(crate) struct RunRecorder {
    file: File,
    rank: u32,
    /// The record before the join.
    record: RunRecord,
}

impl RunRecorder {
    /// Records that the rank with the index `rank` in its site begins a join. Returns `None` without `farlink exec`.
    pub(crate) fn begin_run(supervisor: Option<u64>, rank: u32) -> io::Result<Option<Self>> {
        let Some((marker, supervisor)) = env::var_os(JOIN_MARKER_VARIABLE).zip(supervisor) else { return Ok(None) };
        let path = get_record_path(marker.as_ref(), supervisor);
        let open_file = || {
            let file = File::options().read(true).write(true).open(&path)?;
            let previous = RunRecord::read_record(&file, rank)?;
            let has_failed = matches!(previous.stage, RunStage::Joined | RunStage::CallFailed);
            let has_earlier_failure = previous.has_earlier_failure || has_failed;
            let record = RunRecord { stage: RunStage::Unjoined, has_earlier_failure, ..previous };
            record.write_record(&file, rank)?;
            Ok(Some(Self { file, rank, record }))
        };
        open_file().map_err(|error: io::Error| {
            io::Error::new(error.kind(), format!("cannot write {path:?} (beside {JOIN_MARKER_VARIABLE}): {error}"))
        })
    }

    pub(crate) fn record_stage(&self, run_id: u64, stage: RunStage) -> io::Result<()> {
        let handled_signal = HANDLED_SIGNAL.load(Ordering::SeqCst).max(self.record.handled_signal);
        let has_native_finalize = HAS_NATIVE_FINALIZE.load(Ordering::SeqCst);
        RunRecord { stage, run_id: Some(run_id), handled_signal, has_native_finalize, ..self.record }
            .write_record(&self.file, self.rank)
    }
}
