//! Keeps Open MPI before 5.0.11 from destroying a communicator that is in use, when it frees an intercommunicator.
//!
//! That library holds an extra reference to an intercommunicator whose context id is below its parent's, and marks it with
//! a flag. A free of such a communicator repeats until the id is unused. So it also drops the references of pending
//! requests, and frees the communicator of a thread that has just taken the id. Farlink's temporary communicators leave
//! low ids unused, which makes the flag common.
#![allow(unsafe_code)]

use super::error::Result;
use super::native::{self, Variable};
use super::open_mpi_fields::find_flags;
use super::value::Comm;

/// `OMPI_COMM_INTER`.
const INTERCOMMUNICATOR_FLAG: u32 = 1;
/// `OMPI_COMM_EXTRA_RETAIN`. No later 5.0 release uses the bit.
const EXTRA_REFERENCE_FLAG: u32 = 0x4000;

/// Returns the address of the flags, if `handle` has the extra reference.
fn find_marked_flags(handle: Comm) -> Option<*mut u32> {
    let (flags, expected_flags) =
        (find_flags(handle).filter(|_| handle.0 != 0)?, INTERCOMMUNICATOR_FLAG | EXTRA_REFERENCE_FLAG);
    // SAFETY: the program passes a valid communicator, whose flags the native free reads too.
    (unsafe { *flags } & expected_flags == expected_flags).then_some(flags)
}

/// Runs `free_natively`, which frees `handle` and returns its new value. Then drops the extra reference through the handle
/// instead of the id.
pub fn free_with_extra_reference(handle: Comm, free_natively: impl FnOnce() -> Result<Comm>) -> Result<()> {
    let Some(flags) = find_marked_flags(handle) else { return free_natively().map(drop) };
    // SAFETY: no other thread may change a communicator during its free.
    unsafe { *flags &= !EXTRA_REFERENCE_FLAG };
    match free_natively() {
        Ok(new_handle) if new_handle != handle => native::free_comm(&mut Variable::new(handle)),
        // A failed delete callback ends the free. `MPI_Comm_disconnect` still succeeds, but leaves the handle.
        result => {
            // SAFETY: the extra reference keeps the communicator allocated.
            unsafe { *flags |= EXTRA_REFERENCE_FLAG };
            result.map(drop)
        }
    }
}
