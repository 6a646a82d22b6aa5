//! Shows `farlink launch` whether a process of an attempt still exists on any node of its site.
//!
//! Each rank inherits a read lock on one byte of the job's secret file, whose offset identifies the rank and the attempt.
//! Every node reads that file, nobody replaces it during a campaign, and neither the lock nor its test needs write access.
//! Nodes may have copies of the secret, so each rank also locks a file beside the campaign record, if its node sees that.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use farlink_campaign::Attempt;
use nix::fcntl::{FcntlArg, fcntl};
use rustix::io::{FdFlags, fcntl_setfd};

/// The variables with the path of the file beside the record. Open MPI's `mpirun` exports only the second to other nodes.
pub const LOCK_FILE_VARIABLES: [&str; 2] = ["FARLINK_LOCK_FILE", "OMPI_FARLINK_LOCK_FILE"];

fn describe_lock(lock_type: libc::c_int, ranks: Range<u32>, attempt: Attempt) -> libc::flock {
    // The end of the range must be a positive `off_t`.
    let offset = attempt.id % (1 << 62) + u64::from(ranks.start);
    let (l_start, l_len) = (offset as _, ranks.len() as _);
    libc::flock { l_type: lock_type as _, l_whence: libc::SEEK_SET as _, l_start, l_len, l_pid: 0 }
}

/// Locks the world `ranks`. Returns descriptors that child processes inherit. A lock lasts until every process has closed it.
pub fn acquire_attempt_lock(
    secret_file: &Path,
    ranks: Range<u32>,
    attempt: Attempt,
) -> io::Result<(File, Option<File>)> {
    let shared_path = LOCK_FILE_VARIABLES.into_iter().find_map(std::env::var_os);
    let shared_lock = shared_path.and_then(|path| lock_file(path.as_ref(), ranks.clone(), attempt).ok());
    Ok((lock_file(secret_file, ranks, attempt)?, shared_lock))
}

fn lock_file(path: &Path, ranks: Range<u32>, attempt: Attempt) -> io::Result<File> {
    let file = File::open(path)?;
    fcntl(&file, FcntlArg::F_OFD_SETLK(&describe_lock(libc::F_RDLCK, ranks, attempt)))?;
    fcntl_setfd(&file, FdFlags::empty())?;
    Ok(file)
}

/// Returns whether any process holds the lock of one of the world `ranks` in `attempt`, on any of the files at `paths`.
pub fn is_attempt_locked(paths: &[PathBuf], ranks: Range<u32>, attempt: Attempt) -> io::Result<bool> {
    for path in paths {
        let mut lock = describe_lock(libc::F_WRLCK, ranks.clone(), attempt);
        fcntl(File::open(path)?, FcntlArg::F_OFD_GETLK(&mut lock))?;
        if lock.l_type != libc::F_UNLCK as libc::c_short {
            return Ok(true);
        }
    }
    Ok(false)
}
