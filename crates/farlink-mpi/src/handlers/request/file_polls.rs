//! Lets MPICH test a file request that an earlier `MPI_Testall` has completed.
//!
//! An incomplete `MPI_Testall` frees no request. Each later test polls a completed file request again, and ROMIO then
//! calls `MPI_Grequest_complete` again, which corrupts the request. In Farlink's own tests, those calls are dropped.

use std::cell::Cell;

use crate::abi::error::Result;
use crate::abi::{Address, Request, Slot};
use crate::handlers::call::Call;
use crate::state::handle_table::HandleTable;

/// Whether each of ROMIO's requests is complete. An entry remains until another generalized request gets its handle.
static FILE_REQUESTS: HandleTable<Request, bool> = HandleTable::new();

thread_local!(static IS_IN_NATIVE_TEST: Cell<bool> = const { Cell::new(false) });

/// Runs `test_natively`, a native Wait or Test function on the program's requests.
#[inline]
pub(super) fn run_native_test<T>(test_natively: impl FnOnce() -> T) -> T {
    let was_in_native_test = IS_IN_NATIVE_TEST.replace(true);
    let result = test_natively();
    IS_IN_NATIVE_TEST.set(was_in_native_test);
    result
}

/// Serves `MPIX_Grequest_class_allocate`, with which ROMIO creates the requests that it polls.
pub fn allocate_request(call: &Call, _class: i32, _state: Address, output: Slot<Request>) -> Result<()> {
    call.forward_natively()?;
    output.read().map(|handle| FILE_REQUESTS.insert(handle, false))
}

/// Serves `MPI_Grequest_start`.
pub fn start_request(
    call: &Call,
    _query: Address,
    _free: Address,
    _cancel: Address,
    _state: Address,
    output: Slot<Request>,
) -> Result<()> {
    call.forward_natively()?;
    output.read().map(|handle| _ = FILE_REQUESTS.remove(handle))
}

/// Serves `MPIX_Grequest_start`.
pub fn start_polled_request(
    call: &Call,
    query: Address,
    free: Address,
    cancel: Address,
    _poll: Address,
    _wait: Address,
    state: Address,
    output: Slot<Request>,
) -> Result<()> {
    start_request(call, query, free, cancel, state, output)
}

/// Serves `MPI_Grequest_complete`.
pub fn complete_request(call: &Call, handle: Request) -> Result<()> {
    let was_complete =
        FILE_REQUESTS.update(|entries| entries.get_mut(&handle).is_some_and(|entry| std::mem::replace(entry, true)));
    if was_complete && IS_IN_NATIVE_TEST.get() { Ok(()) } else { call.forward_natively() }
}
