//! Keeps the application's signal handlers off the progress threads.

use std::mem::MaybeUninit;
use std::ptr;

/// Runs `spawn` with every signal blocked, so that the threads it starts inherit that mask.
pub fn spawn_with_blocked_signals<T>(spawn: impl FnOnce() -> T) -> T {
    let (mut all, mut previous) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: `sigfillset` initializes `all` before it is read. With a valid `how`, neither call can fail.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all.as_ptr(), previous.as_mut_ptr());
    }
    let result = spawn();
    // SAFETY: the first `pthread_sigmask` call initialized `previous`.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, previous.as_ptr(), ptr::null_mut()) };
    result
}
