//! Finds and ends ranks that may not be children of their supervisor, as when that has been killed.
//!
//! The parent-death signal reaches only the supervisor's children. Behind a script, the rank is the holder of a record lock.

use std::ffi::CStr;
use std::mem;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use farlink_config::preload::ORPHANED_LOCK_LENGTH;
use nix::errno::Errno;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rustix::fs::{Mode, OFlags, ftruncate, open};

/// Keeps any later process from joining with the lock file `lock_path`, and returns its current lock.
fn revoke_lock_file(lock_path: &CStr) -> Option<libc::flock> {
    let file = open(lock_path, OFlags::WRONLY, Mode::empty()).ok()?;
    // A process that takes the lock after the query finds this length, and does not join.
    let _ = ftruncate(&file, ORPHANED_LOCK_LENGTH);
    query_lock(&file)
}

fn query_lock(file: &OwnedFd) -> Option<libc::flock> {
    // SAFETY: all zeros is a valid `flock`, for the whole file, and `fcntl` writes only to it.
    unsafe {
        let mut lock = libc::flock { l_type: libc::F_WRLCK as _, ..mem::zeroed() };
        (libc::fcntl(file.as_raw_fd(), libc::F_GETLK, &mut lock) == 0).then_some(lock)
    }
}

/// `l_pid` stays 0 without a holder, and is not positive for one that this process cannot name.
fn find_holder(lock: libc::flock) -> Option<Pid> {
    (lock.l_pid > 0).then(|| Pid::from_raw(lock.l_pid))
}

fn query_lock_file(lock_path: &Path) -> Option<libc::flock> {
    query_lock(&open(lock_path, OFlags::WRONLY, Mode::empty()).ok()?)
}

/// Returns the holder of the lock file `lock_path`.
pub fn find_rank_process(lock_path: &Path) -> Option<Pid> {
    query_lock_file(lock_path).and_then(find_holder)
}

/// Returns whether it is certain that the lock file `lock_path` has no holder.
pub fn is_unlocked(lock_path: &Path) -> bool {
    query_lock_file(lock_path).is_some_and(|lock| lock.l_type == libc::F_UNLCK as libc::c_short)
}

/// Returns the holder of the lock file `lock_path`, and keeps any later one from joining.
pub fn revoke_rank_lock(lock_path: &CStr) -> Option<Pid> {
    revoke_lock_file(lock_path).and_then(find_holder)
}

/// Kills the holder of the lock file `lock_path`. Returns whether it is certain that none continues.
pub fn kill_orphaned_rank(lock_path: &CStr) -> bool {
    revoke_lock_file(lock_path).is_some_and(|lock| match find_holder(lock) {
        Some(pid) => matches!(kill(pid, Signal::SIGKILL), Ok(()) | Err(Errno::ESRCH)),
        None => lock.l_type == libc::F_UNLCK as libc::c_short,
    })
}
