//! How `farlink exec` ensures that a program never runs outside the job, as it would if the preload had no effect.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

/// Names a file that `farlink exec` creates for a rank, and through which the rank shows its [`JoinStage`].
pub const JOIN_MARKER_VARIABLE: &str = "FARLINK_JOIN_MARKER";

/// An Open MPI and an MPICH setting. With `GUARD_PREFIX`, each is invalid and makes the native `MPI_Init` fail.
const GUARD_VARIABLES: [&str; 2] = ["OMPI_MCA_hook", "MPIR_CVAR_DEBUG_HOLD"];
const GUARD_PREFIX: &str = "farlink_preload_has_no_effect,";

/// Returns each guard variable, with its value in this process without the guard. An empty value stands for none.
pub fn list_unguarded_variables() -> [(&'static str, OsString); 2] {
    GUARD_VARIABLES.map(|name| {
        let value = env::var_os(name).unwrap_or_default();
        let bytes = value.as_bytes();
        (name, OsStr::from_bytes(bytes.strip_prefix(GUARD_PREFIX.as_bytes()).unwrap_or(bytes)).to_owned())
    })
}

/// Returns the variables with which only a program that calls the preloaded library can initialize its MPI.
pub fn list_guarded_variables() -> [(&'static str, OsString); 2] {
    list_unguarded_variables().map(|(name, value)| (name, [GUARD_PREFIX.into(), value].into_iter().collect()))
}

/// How far a rank has come, according to its join marker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinStage {
    /// The marker is empty: the program has not called Farlink.
    Started,
    /// The marker is not empty: the rank has entered the native `MPI_Init`, which waits for the site's other ranks.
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

/// Tells the `farlink exec` of this process, if it has one, that the rank enters the native `MPI_Init`.
pub fn mark_initialization() {
    // An earlier program of the same script may have removed the marker. `remove_join_marker` reports other errors.
    let _ = env::var_os(JOIN_MARKER_VARIABLE).map(|path| fs::File::options().write(true).open(path)?.set_len(1));
}

/// Tells the `farlink exec` of this process, if it has one, that the program uses Farlink.
pub fn remove_join_marker() -> io::Result<()> {
    let Some(path) = env::var_os(JOIN_MARKER_VARIABLE).map(PathBuf::from) else { return Ok(()) };
    match fs::remove_file(&path) {
        // An earlier program of the same script has removed it.
        Err(error) if error.kind() == io::ErrorKind::NotFound && path.with_file_name("").exists() => Ok(()),
        result => result.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot remove {path:?} ({JOIN_MARKER_VARIABLE}): {error}"))
        }),
    }
}
