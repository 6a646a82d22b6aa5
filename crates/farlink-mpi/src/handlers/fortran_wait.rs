//! Replaces Open MPI's Fortran binding of `MPI_Waitall` while Farlink has requests.
//!
//! After `MPI_ERR_IN_STATUS`, that binding returns neither the handles nor the statuses. The program could not tell which
//! operation has failed, and would keep the handles of requests that no longer exist.
#![allow(unsafe_code)]

use std::sync::LazyLock;

use super::fortran::{Integers, NativeBinding, REQUEST_TO_FORTRAN, convert_handle, list_common_blocks};
use crate::abi::fortran::has_wide_integers;
use crate::abi::native::Word;
use crate::abi::{Array, Request, Status, get_abi};
use crate::loader::{Family, Symbol, call_address};
use crate::transfer::request::has_registered_requests;

/// Open MPI's `MPI_STATUS_SIZE`.
const STATUS_INTEGER_COUNT: usize = 6;

static REQUEST_FROM_FORTRAN: Symbol = Symbol::new(c"PMPI_Request_f2c");

/// Serves the Fortran arguments `words` with `wait_all`, which is the C function.
///
/// # Safety
///
/// `words` must be valid arguments of `MPI_WAITALL`, whose symbol is that of `native`.
pub unsafe fn serve_wait(
    native: &NativeBinding,
    wait_all: unsafe extern "C-unwind" fn(usize, usize, usize) -> i32,
    words: [usize; 4],
) -> i32 {
    static IGNORED_STATUSES: LazyLock<Vec<usize>> = LazyLock::new(|| {
        ["mpi_fortran_statuses_ignore", "mpi_fortran_status_ignore"].into_iter().flat_map(list_common_blocks).collect()
    });
    let [count, handles, statuses, error] = words.map(Integers);
    // SAFETY: guaranteed by the caller, so each array has `count` elements. The C arrays have as many.
    unsafe {
        if !has_registered_requests() || get_abi().family != Family::OpenMpi || count.read_at(0) as isize <= 0 {
            return call_address(native.get_address(), &words);
        }
        let count = count.read_at(0);
        let read_request = |index| Request(convert_handle(&REQUEST_FROM_FORTRAN, handles.read_at(index)));
        let mut requests = Array::from_values((0..count).map(read_request));
        let mut results = Array::from_values((0..count).map(|_| Status::create_empty()));
        let code = wait_all(count, (&mut requests).into_word(), (&mut results).into_word());
        let integer_size = if has_wide_integers() { 8 } else { 4 };
        let select_element = |array: Integers, index: usize| Integers(array.0 + index * integer_size);
        let null_handle = convert_handle(&REQUEST_TO_FORTRAN, get_abi().request_null.0) as i32;
        // The call either frees a request or leaves its handle unchanged.
        for (index, _) in requests.iter_values().enumerate().filter(|(_, request)| *request == get_abi().request_null) {
            select_element(handles, index).write_value(null_handle);
        }
        if !IGNORED_STATUSES.contains(&statuses.0) {
            // `MPI_Status_c2f` copies each `int` of the C status.
            let fields =
                results.iter_values().flat_map(|status| status.get_fields().into_iter().take(STATUS_INTEGER_COUNT));
            fields.enumerate().for_each(|(index, field)| select_element(statuses, index).write_value(field));
        }
        error.write_value(code);
        code
    }
}
