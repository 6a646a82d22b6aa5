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
use farlink_config::Job;
use nix::fcntl::{FcntlArg, fcntl};
use rustix::io::{FdFlags, fcntl_setfd};

/// The variables with the path of the file beside the record. Open MPI's `mpirun` exports only the second to other nodes.
pub const LOCK_FILE_VARIABLES: [&str; 2] = ["FARLINK_LOCK_FILE", "OMPI_FARLINK_LOCK_FILE"];

/// The index of rank 0 among the bytes of an attempt. A rank of release be13269d locks the byte whose index is its site's,
/// and may survive an upgrade on a paused node.
const FIRST_RANK_INDEX: u64 = 1 << 32;

fn compute_byte_indices(ranks: Range<u32>) -> Range<u64> {
    FIRST_RANK_INDEX + u64::from(ranks.start)..FIRST_RANK_INDEX + u64::from(ranks.end)
}

fn describe_lock(lock_type: libc::c_int, indices: Range<u64>, attempt: Attempt) -> libc::flock {
    // The end of the range must be a positive `off_t`.
    let offset = attempt.id % (1 << 62) + indices.start;
    let (l_start, l_len) = (offset as _, (indices.end - indices.start) as _);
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
    fcntl(&file, FcntlArg::F_OFD_SETLK(&describe_lock(libc::F_RDLCK, compute_byte_indices(ranks), attempt)))?;
    fcntl_setfd(&file, FdFlags::empty())?;
    Ok(file)
}

/// Returns whether any process holds the lock of one of the world `ranks` in `attempt`, on any of the files at `paths`.
pub fn is_attempt_locked(paths: &[PathBuf], ranks: Range<u32>, attempt: Attempt) -> io::Result<bool> {
    is_any_byte_locked(paths, compute_byte_indices(ranks), attempt)
}

/// The same for all ranks of `site`, which is an index into `job.sites`, also if they are of release be13269d.
pub fn is_site_locked(paths: &[PathBuf], job: &Job, site: usize, attempt: Attempt) -> io::Result<bool> {
    Ok(is_attempt_locked(paths, job.sites[site].ranks.clone(), attempt)?
        || is_any_byte_locked(paths, site as u64..site as u64 + 1, attempt)?)
}

fn is_any_byte_locked(paths: &[PathBuf], indices: Range<u64>, attempt: Attempt) -> io::Result<bool> {
    for path in paths {
        let mut lock = describe_lock(libc::F_WRLCK, indices.clone(), attempt);
        fcntl(File::open(path)?, FcntlArg::F_OFD_GETLK(&mut lock))?;
        if lock.l_type != libc::F_UNLCK as libc::c_short {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lock_of_either_release_counts_only_for_its_site() {
        let mut job = Job::new("job", "unused");
        ["ocean", "atmosphere"].into_iter().for_each(|name| job.add_site(name, 2));
        let (secret, attempt) =
            (tempfile::NamedTempFile::new().unwrap(), Attempt { number: 1, id: 1000, checkpoint: 0 });
        let paths = [secret.path().to_owned()];
        let list_locks = |attempt| [0, 1].map(|site| is_site_locked(&paths, &job, site, attempt).unwrap());
        let _lock = lock_file(secret.path(), 1..2, attempt).unwrap();
        assert_eq!(list_locks(attempt), [true, false]);

        // Release be13269d adds the index of the site to the id.
        let earlier_attempt = Attempt { id: 2000, ..attempt };
        let lock = libc::flock { l_start: 2001, ..describe_lock(libc::F_RDLCK, 0..1, earlier_attempt) };
        fcntl(secret.as_file(), FcntlArg::F_OFD_SETLK(&lock)).unwrap();
        assert_eq!(list_locks(earlier_attempt), [false, true]);
    }
}
