//! Drives the native library without giving up the processor.
//!
//! Under `mpi_yield_when_idle`, each pass of Open MPI's progress loop that finds nothing ends in `sched_yield`. That suits
//! a thread that spins, but not one that is about to sleep or to return to the program. See `journal/mpi-waiting.md`.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_char};

use crate::abi::{get_abi, native};
use crate::loader::Symbol;
use crate::state::session::get_session;

/// Returns whether the library is Open MPI, and has selected the point-to-point layer `name`.
pub fn is_open_mpi_layer(name: &CStr) -> bool {
    static SYMBOL: Symbol = Symbol::new(c"mca_pml_base_selected_component");
    /// In `mca_base_component_t`, `mca_component_name` follows three versions of 12 bytes, and names of 16 and 32 bytes.
    const NAME_OFFSET: usize = 84;
    // SAFETY: the variable starts with that structure, whose name is terminated, and is constant after `MPI_Init`.
    SYMBOL
        .find_address()
        .is_some_and(|address| unsafe { CStr::from_ptr((address + NAME_OFFSET) as *const c_char) } == name)
}

/// Sets whether Open MPI's progress loop yields, and returns the previous setting.
#[inline]
fn replace_yield_setting(is_enabled: bool) -> bool {
    static SYMBOL: Symbol = Symbol::new(c"opal_progress_set_yield_when_idle");
    // SAFETY: the function takes a `bool`, and returns one, which defines only the low byte of the result.
    unsafe { SYMBOL.call_function(&[is_enabled.into()]) }.is_some_and(|previous| previous as u8 != 0)
}

/// Runs `poll`, in which the native library does not yield. It must not block natively.
#[inline]
pub fn run_without_yield<T>(poll: impl FnOnce() -> T) -> T {
    // Among nested and concurrent calls, only one that has cleared the setting restores it.
    let was_enabled = get_abi().is_open_mpi && replace_yield_setting(false);
    let value = poll();
    if was_enabled {
        replace_yield_setting(true);
    }
    value
}

/// Runs one pass of the native library's progress loop.
#[inline]
pub fn advance_library() {
    static SYMBOL: Symbol = Symbol::new(c"opal_progress");
    // Open MPI's wildcard probe would visit every rank of the site.
    if get_abi().is_open_mpi {
        // SAFETY: the function has no parameters.
        unsafe { SYMBOL.call_function(&[]) }.expect("Open MPI exports its progress loop");
    } else {
        // Any probe that finds nothing drives the library. An error on the private communicator is fatal.
        let _ = native::probe_message(get_abi().any_source, 0, get_session().private_world);
    }
}
