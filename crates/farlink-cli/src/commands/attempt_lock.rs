//! Shows `farlink launch` whether a process of an attempt still exists on any node of its site.
//!
//! Each rank inherits a read lock on one byte of the job's secret file, whose offset identifies the rank and the attempt.
//! Every node reads that file, nobody replaces it during a campaign, and neither the lock nor its test needs write access.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;

use farlink_campaign::Attempt;
use nix::fcntl::{FcntlArg, fcntl};
use rustix::io::{FdFlags, fcntl_setfd};

fn describe_lock(lock_type: libc::c_int, ranks: Range<u32>, attempt: Attempt) -> libc::flock {
    // The end of the range must be a positive `off_t`.
    let offset = attempt.id % (1 << 62) + u64::from(ranks.start);
    let (l_start, l_len) = (offset as _, ranks.len() as _);
    libc::flock { l_type: lock_type as _, l_whence: libc::SEEK_SET as _, l_start, l_len, l_pid: 0 }
}

/// Locks the world `ranks`. Returns a descriptor that child processes inherit. The lock lasts until every process has closed it.
pub fn acquire_attempt_lock(secret_file: &Path, ranks: Range<u32>, attempt: Attempt) -> io::Result<File> {
    let file = File::open(secret_file)?;
    fcntl(&file, FcntlArg::F_OFD_SETLK(&describe_lock(libc::F_RDLCK, ranks, attempt)))?;
    fcntl_setfd(&file, FdFlags::empty())?;
    Ok(file)
}

/// Returns whether any process holds the lock of one of the world `ranks` in `attempt`.
pub fn is_attempt_locked(secret_file: &Path, ranks: Range<u32>, attempt: Attempt) -> io::Result<bool> {
    let mut lock = describe_lock(libc::F_WRLCK, ranks, attempt);
    fcntl(File::open(secret_file)?, FcntlArg::F_OFD_GETLK(&mut lock))?;
    Ok(lock.l_type != libc::F_UNLCK as libc::c_short)
}
