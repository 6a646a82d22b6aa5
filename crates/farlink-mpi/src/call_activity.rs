//! Tells another thread whether the main thread has stayed in one MPI call that waits for other ranks.
//!
//! Such a call pays two plain stores. Calls that run attribute callbacks or access files are not tracked: see `build.rs`.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicUsize};

const OUTSIDE_CALL: u8 = 0;
const IN_CALL: u8 = 1;
const IN_SAMPLED_CALL: u8 = 2;

static MAIN_THREAD_ID: AtomicUsize = AtomicUsize::new(0);
/// The return of a nested call ends the outer one too, which errs toward an active thread.
static MAIN_THREAD_STATE: AtomicU8 = AtomicU8::new(OUTSIDE_CALL);
/// Any call may run the program's error handler, which may work for any time, or leave by `longjmp` or an exception.
static HAS_CUSTOM_HANDLER: AtomicBool = AtomicBool::new(false);

#[inline(always)]
#[allow(unsafe_code)]
fn get_thread_id() -> usize {
    // SAFETY: `pthread_self` has no precondition.
    unsafe { libc::pthread_self() as usize }
}

pub fn record_main_thread() {
    MAIN_THREAD_ID.store(get_thread_id(), Relaxed);
}

pub fn record_custom_handler() {
    HAS_CUSTOM_HANDLER.store(true, Relaxed);
}

/// Runs the body of an exported function.
#[inline(always)]
pub fn track_call(body: impl FnOnce() -> i32) -> i32 {
    let is_main_thread = get_thread_id() == MAIN_THREAD_ID.load(Relaxed);
    if is_main_thread {
        MAIN_THREAD_STATE.store(IN_CALL, Relaxed);
    }
    let code = body();
    if is_main_thread {
        MAIN_THREAD_STATE.store(OUTSIDE_CALL, Relaxed);
    }
    code
}

/// Returns whether the main thread is in the same call as at the previous sample, and cannot be in an error handler.
pub fn sample_is_blocked() -> bool {
    MAIN_THREAD_STATE.compare_exchange(IN_CALL, IN_SAMPLED_CALL, Relaxed, Relaxed) == Err(IN_SAMPLED_CALL)
        && !HAS_CUSTOM_HANDLER.load(Relaxed)
}
