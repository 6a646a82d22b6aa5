//! Tells another thread whether a thread of the program has stayed in one MPI call. A call pays two plain stores.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A thread id is an aligned address, so this bit is free.
const SAMPLED_BIT: usize = 1;

/// The thread that has entered a call last, or 0 if a call has returned since.
static CALLER: AtomicUsize = AtomicUsize::new(0);

#[inline(always)]
#[allow(unsafe_code)]
pub fn get_thread_id() -> usize {
    // SAFETY: `pthread_self` has no precondition.
    unsafe { libc::pthread_self() as usize }
}

/// Runs the body of an exported function.
#[inline(always)]
pub fn track_call(body: impl FnOnce() -> i32) -> i32 {
    CALLER.store(get_thread_id(), Relaxed);
    let code = body();
    CALLER.store(0, Relaxed);
    code
}

/// Returns whether `thread_id` is in the same call as at the previous sample, and no other call has begun or ended.
pub fn sample_is_blocked(thread_id: usize) -> bool {
    CALLER.fetch_or(SAMPLED_BIT, Relaxed) == thread_id | SAMPLED_BIT
}
