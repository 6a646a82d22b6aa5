//! How `farlink exec` ensures that a program never runs outside the job, as it would if the preload had no effect, and
//! that the programs which a rank starts never run inside it.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{env, fs, io};

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;

/// How the file name of the preloaded library begins.
pub const LIBRARY_NAME_PREFIX: &str = "libfarlink_mpi-";

/// Names a file that `farlink exec` creates for a rank, and through which the rank shows its [`JoinStage`].
pub const JOIN_MARKER_VARIABLE: &str = "FARLINK_JOIN_MARKER";

/// Has the reading of `CLOCK_MONOTONIC_RAW`, in nanoseconds, at the start of a rank's `farlink exec`.
pub const LAUNCH_TIME_VARIABLE: &str = "FARLINK_LAUNCH_TIME";

/// A setting of Open MPI, and one of MPICH and its derivatives, such as Intel MPI. With `GUARD_PREFIX`, each is invalid
/// and makes the native `MPI_Init` fail.
const GUARD_VARIABLES: [&str; 2] = ["OMPI_MCA_hook", "MPIR_CVAR_REDUCE_SHORT_MSG_SIZE"];
const GUARD_PREFIX: &str = "farlink_preload_has_no_effect,";

/// The length of a rank's lock file after its `farlink exec` has been killed.
pub const ORPHANED_LOCK_LENGTH: u64 = 2;

/// The file of [`get_lock_path`]. Closing any other descriptor of it would release the lock.
static CLAIM: OnceLock<Result<fs::File, io::Error>> = OnceLock::new();

/// Returns the variables that `farlink exec` has changed, with their native values. An empty value stands for none.
///
/// A process sets these before the native initialization. The programs that it then starts do not load Farlink.
pub fn list_unguarded_variables() -> impl Iterator<Item = (&'static str, OsString)> {
    let preload = remove_library(&env::var_os("LD_PRELOAD").unwrap_or_default());
    read_guard_variables().into_iter().chain([("LD_PRELOAD", preload)])
}

fn remove_library(preload: &OsStr) -> OsString {
    let is_kept = |entry: &&[u8]| {
        let name = Path::new(OsStr::from_bytes(entry)).file_name();
        name.is_some_and(|name| !name.as_bytes().starts_with(LIBRARY_NAME_PREFIX.as_bytes()))
    };
    let entries: Vec<_> = preload.as_bytes().split(|byte| b": ".contains(byte)).filter(is_kept).collect();
    OsStr::from_bytes(&entries.join(&b':')).to_owned()
}

/// Returns each guard variable, with its value in this process without the guard.
fn read_guard_variables() -> [(&'static str, OsString); 2] {
    GUARD_VARIABLES.map(|name| {
        let value = env::var_os(name).unwrap_or_default();
        let bytes = value.as_bytes();
        (name, OsStr::from_bytes(bytes.strip_prefix(GUARD_PREFIX.as_bytes()).unwrap_or(bytes)).to_owned())
    })
}

/// Returns the variables with which only a program that calls the preloaded library can initialize its MPI.
pub fn list_guarded_variables() -> [(&'static str, OsString); 2] {
    read_guard_variables().map(|(name, value)| (name, [GUARD_PREFIX.into(), value].into_iter().collect()))
}

/// Returns the file that the process which is the rank of the join marker `marker` keeps locked. It has the id of
/// that process once it has finalized without a failure. Otherwise it is empty, or has [`ORPHANED_LOCK_LENGTH`].
pub fn get_lock_path(marker: &Path) -> PathBuf {
    marker.with_extension("lock")
}

/// Makes this process the rank that its environment names, unless another live process is that rank.
///
/// A rank's descendants have its environment; an interpreter even passes on a copy from before `MPI_Init`. They do not
/// inherit a record lock. The lock ends with its process, so the next program of a script is the rank again.
pub fn claim_rank() -> bool {
    let Some(marker) = env::var_os(JOIN_MARKER_VARIABLE) else { return true };
    let lock_file = || {
        let file = fs::File::options().write(true).open(get_lock_path(marker.as_ref()))?;
        Ok(fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive).map(|()| file)?)
    };
    // After any other error the process joins or fails, and never runs outside the job.
    !CLAIM.get_or_init(lock_file).as_ref().is_err_and(|error| Errno::from_io_error(error) == Some(Errno::AGAIN))
}

/// How far a rank has come, according to its join marker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinStage {
    /// The marker is empty: the program has not called Farlink.
    Started,
    /// The marker is not empty: the rank checks its settings, or waits for the site's other ranks in the native `MPI_Init`.
    Initializing,
    /// The marker is removed: the rank connects to the relays itself.
    Joining,
}

/// Returns the stage of the rank whose join marker is `path`.
pub fn read_join_marker(path: &Path) -> JoinStage {
    match fs::metadata(path).map(|metadata| metadata.len()) {
        Ok(0) => JoinStage::Started,
        Ok(_) => JoinStage::Initializing,
        Err(_) => JoinStage::Joining,
    }
}

/// Tells the `farlink exec` of this process, if it has one, that the rank begins to initialize.
pub fn mark_initialization() {
    if !claim_rank() {
        return;
    }
    let Some(path) = env::var_os(JOIN_MARKER_VARIABLE).map(PathBuf::from) else { return };
    // An earlier program of the same script has removed the marker. If that one has finalized, a new start begins.
    let is_next_program =
        fs::metadata(get_lock_path(&path)).is_ok_and(|metadata| metadata.len() == size_of::<u32>() as u64);
    // `remove_join_marker` reports errors.
    let marker = fs::File::options().write(true).create(is_next_program).truncate(false).open(path);
    if marker.and_then(|marker| marker.set_len(1)).is_ok() && is_next_program {
        let _ = set_finalized(false);
    }
}

/// Tells the `farlink exec` of this process, if it has one, that the program uses Farlink.
pub fn register_rank() -> io::Result<()> {
    let Some(path) = env::var_os(JOIN_MARKER_VARIABLE).map(PathBuf::from) else { return Ok(()) };
    if !claim_rank() {
        return Err(io::Error::other("another process, such as the parent of this one, is already this rank"));
    }
    if fs::metadata(get_lock_path(&path)).is_ok_and(|metadata| metadata.len() == ORPHANED_LOCK_LENGTH) {
        return Err(io::Error::other("the `farlink exec` of this rank has been killed"));
    }
    mark_initialization();
    // An earlier program of the same script may have finalized.
    set_finalized(false)
}

/// Returns the value of [`LAUNCH_TIME_VARIABLE`], unless a script repeats its program after a failure: that is a new start.
pub fn find_launch_time() -> Option<u64> {
    let marker = PathBuf::from(env::var_os(JOIN_MARKER_VARIABLE)?);
    env::var(LAUNCH_TIME_VARIABLE).ok()?.parse().ok().filter(|_| read_join_marker(&marker) != JoinStage::Joining)
}

/// Tells the `farlink exec` of a registered rank that it connects to the relays now. They know nothing of an earlier exit.
pub fn remove_join_marker() -> io::Result<()> {
    let Some(path) = env::var_os(JOIN_MARKER_VARIABLE).map(PathBuf::from).filter(|_| CLAIM.get().is_some()) else {
        return Ok(());
    };
    match fs::remove_file(&path) {
        // An earlier program of the same script has removed it.
        Err(error) if error.kind() == io::ErrorKind::NotFound && path.with_file_name("").exists() => Ok(()),
        result => result.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot remove {path:?} ({JOIN_MARKER_VARIABLE}): {error}"))
        }),
    }
}

/// Tells the `farlink exec` of this process, if it has one, whether the rank has finalized without a failure.
pub fn set_finalized(has_finalized: bool) -> io::Result<()> {
    let Some(Ok(file)) = CLAIM.get() else { return Ok(()) };
    if has_finalized { file.write_all_at(&std::process::id().to_ne_bytes(), 0) } else { file.set_len(0) }
}

/// Returns the id of the process that has finalized without a failure as the rank whose join marker is `marker`.
///
/// A rank must not call it, because it closes a descriptor of the lock file.
pub fn find_finalized_process(marker: &Path) -> Option<u32> {
    Some(u32::from_ne_bytes(fs::read(get_lock_path(marker)).ok()?.try_into().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_library_leaves_the_preload_list() {
        let library = "/tmp/farlink-1/libfarlink_mpi-00-1.so";
        assert_eq!(remove_library(library.as_ref()), "");
        assert_eq!(remove_library(format!("a.so b.so:{library}:/c.so").as_ref()), "a.so:b.so:/c.so");
    }
}
