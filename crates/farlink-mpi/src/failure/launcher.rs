//! Asks the launcher of an MPICH to end the site when `MPI_Abort` cannot.
//!
//! MPICH's finalize frees every communicator before it waits for the other ranks. Its abort then fails, and under
//! `mpiexec -disable-auto-cleanup` nothing else ends a paused rank.
#![allow(unsafe_code)]

use std::io::Write;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::ReentrantMutex;

use crate::abi::get_abi;

/// A duplicate of the socket in `PMI_FD`. The native finalize closes that descriptor, and the program may reuse it.
static PMI_SOCKET: OnceLock<UnixStream> = OnceLock::new();
static IS_UNDER_HYDRA: AtomicBool = AtomicBool::new(false);
/// Held during the native finalize. Intel MPI's Hydra fails if it reads one of that call's commands together with an abort.
static FINALIZE_LOCK: ReentrantMutex<()> = ReentrantMutex::new(());

/// A native finalize that takes longer waits for another rank, and the launcher has read its command.
const FINALIZE_TIMEOUT: Duration = Duration::from_secs(1);
/// On the wire, its length in six characters precedes it.
const PMI_2_ABORT: &str = "cmd=abort;isworld=TRUE;msg=farlink;";
/// The time that Slurm gets to read a command. It is below the time for which the process outlives `request_abort`.
const READ_TIMEOUT: Duration = Duration::from_millis(150);
const READ_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Runs `finalize`, during which `request_hydra_abort` waits for up to `FINALIZE_TIMEOUT`.
pub fn run_native_finalize<T>(finalize: impl FnOnce() -> T) -> T {
    let _guard = FINALIZE_LOCK.lock();
    finalize()
}

/// Call this before the native library has finalized. From then on, `request_abort` replaces the native abort.
pub fn retain_connection() {
    let descriptor = std::env::var("PMI_FD").ok().and_then(|text| text.parse::<u16>().ok());
    if let Some(descriptor) = descriptor.filter(|_| !get_abi().is_open_mpi)
        // SAFETY: the native library keeps the descriptor open until it has finalized. Otherwise the call fails.
        && let Ok(socket) = unsafe { BorrowedFd::borrow_raw(descriptor.into()) }.try_clone_to_owned()
    {
        PMI_SOCKET.get_or_init(|| socket.into());
    }
}

/// Call this before the native `MPI_Init`. Hydra sets `MPI_LOCALRANKID`, and so does Intel MPI under any launcher.
pub fn identify_launcher() {
    // SAFETY: the name is a C string, and the result is not read.
    IS_UNDER_HYDRA.store(!unsafe { libc::getenv(c"MPI_LOCALRANKID".as_ptr()) }.is_null(), Ordering::Relaxed);
}

fn is_under_hydra() -> bool {
    IS_UNDER_HYDRA.load(Ordering::Relaxed)
}

/// Sends the abort command of the PMI wire protocol, as MPICH does. Returns whether a command was written.
///
/// Hydra takes the PMI-1 command from any client. Slurm reads only the version that the native library has chosen, which
/// nothing shows. So Slurm gets both commands, PMI-2 first: a PMI-1 server only logs that one, whereas a PMI-2 server
/// takes the other for a finalize, and closes the socket.
pub fn request_abort(status: u8) -> bool {
    let Some(mut socket) = PMI_SOCKET.get() else { return false };
    let is_under_slurm = std::env::var_os("SLURM_STEP_ID").is_some() && !is_under_hydra();
    let pmi_2_command = format!("{:<6}{PMI_2_ABORT}", PMI_2_ABORT.len());
    let has_written = is_under_slurm && socket.write_all(pmi_2_command.as_bytes()).is_ok();
    if has_written {
        // A PMI-1 server takes all that it can read for one command.
        let deadline = Instant::now() + READ_TIMEOUT;
        while has_unread_output(socket) && Instant::now() < deadline {
            thread::sleep(READ_POLL_INTERVAL);
        }
    }
    socket.write_all(format!("cmd=abort exitcode={status}\n").as_bytes()).is_ok() || has_written
}

fn has_unread_output(socket: &UnixStream) -> bool {
    let mut length: libc::c_int = 0;
    // SAFETY: `TIOCOUTQ` writes one `int` to `length`.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &mut length) == 0 && length > 0 }
}

/// Like `request_abort` at any time and on any thread, but only under Hydra.
///
/// After a plain exit, Hydra kills the other ranks, and may report their signal instead of `status`.
pub fn request_hydra_abort(status: u8) -> bool {
    is_under_hydra() && {
        // The caller ends the process, so no native finalize may begin afterwards.
        std::mem::forget(FINALIZE_LOCK.try_lock_for(FINALIZE_TIMEOUT));
        retain_connection();
        request_abort(status)
    }
}
