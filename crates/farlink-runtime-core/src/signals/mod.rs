//! Keeps the application's signal handlers off the progress threads, and out of the code that shares locks with them.

pub mod deferral;

use std::mem::MaybeUninit;
use std::thread::JoinHandle;
use std::{io, ptr};

/// Starts a thread that blocks every signal but its own faults. Its panic aborts the process, because operations would otherwise hang.
pub fn spawn_progress_thread(name: &str, body: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    run_with_blocked_signals(|| farlink_net::spawn_thread(name.into(), body))
}

/// Runs `body` with signals blocked. The threads that it starts inherit that mask.
///
/// A blocked fault would kill the process, although the program's handler may make its buffer accessible.
pub fn run_with_blocked_signals<T>(body: impl FnOnce() -> T) -> T {
    let (mut all, mut previous) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: `sigfillset` initializes `all` before it is read. With a valid `how`, no call can fail.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::sigdelset(all.as_mut_ptr(), libc::SIGSEGV);
        libc::sigdelset(all.as_mut_ptr(), libc::SIGBUS);
        libc::pthread_sigmask(libc::SIG_SETMASK, all.as_ptr(), previous.as_mut_ptr());
    }
    let result = body();
    // SAFETY: the first `pthread_sigmask` call initialized `previous`.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, previous.as_ptr(), ptr::null_mut()) };
    result
}
