//! Fails a process in which a library has lost its private stubs after `MPI_Finalize`.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};

use farlink_config::print_diagnostic;

use super::global_libraries::has_only_global_libraries;
use super::load_hook::check_stub_bindings;

/// Call this in `MPI_Finalize`. The check then precedes the libraries' destructors, after which `dlopen` is unsafe.
pub fn check_stub_bindings_at_exit() {
    unsafe extern "C" {
        fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    }
    // SAFETY: the handler is a function of this library, which is never unloaded.
    unsafe { on_exit(handle_exit, std::ptr::without_provenance_mut(std::process::id() as usize)) };
}

extern "C" fn handle_exit(status: c_int, rank_process_id: *mut c_void) {
    // A forked child may have inherited the lock of `dl_iterate_phdr` from another thread.
    if rank_process_id.addr() != std::process::id() as usize || has_only_global_libraries() {
        return;
    }
    if let Err(cause) = check_stub_bindings() {
        print_diagnostic(&format!("the rank failed after MPI_Finalize: {cause}"));
        if status & 0xff == 0 {
            // SAFETY: in glibc, a handler's `exit` runs the remaining handlers and replaces the status.
            unsafe { libc::exit(1) };
        }
    }
}
