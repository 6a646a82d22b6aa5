//! Replaces two functions of the C library for this executable: the host has one processor, and yields are counted.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_long};
use std::sync::atomic::{AtomicUsize, Ordering};

/// The number of `sched_yield` calls of all threads.
pub static YIELD_COUNT: AtomicUsize = AtomicUsize::new(0);

unsafe extern "C" {
    /// glibc's second name of `sysconf`.
    safe fn __sysconf(name: c_int) -> c_long;
}

// SAFETY: The signature is that of the C library's function.
#[unsafe(no_mangle)]
extern "C" fn sysconf(name: c_int) -> c_long {
    if name == libc::_SC_NPROCESSORS_ONLN { 1 } else { __sysconf(name) }
}

// SAFETY: The signature is that of the C library's function.
#[unsafe(no_mangle)]
extern "C" fn sched_yield() -> c_int {
    YIELD_COUNT.fetch_add(1, Ordering::Relaxed);
    rustix::thread::sched_yield();
    0
}
