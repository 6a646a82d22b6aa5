//! What the Fortran bindings need beyond the C functions, which they call.
#![allow(unsafe_code)]

pub mod collective;

use std::ffi::CString;
use std::sync::LazyLock;

use crate::abi::{call_address, find_next_definition, find_symbol, get_abi, list_definitions};
use crate::native;

/// Returns the symbols that compilers make of the lower-case Fortran `name`.
fn list_manglings(name: &str) -> [CString; 4] {
    [format!("{name}_"), format!("{name}__"), name.to_owned(), name.to_uppercase()]
        .map(|symbol| CString::new(symbol).expect("a name contains no NUL"))
}

/// Returns whether the native library was built for an `INTEGER` of 8 bytes.
pub fn has_wide_integers() -> bool {
    static IS_WIDE: LazyLock<bool> =
        LazyLock::new(|| native::get_type_size(get_abi().integer).is_ok_and(|size| size == 8));
    *IS_WIDE
}

/// Returns the `.true.` that the Fortran bindings give the program, 1 or -1, or `None` if it is unknown.
pub fn find_true_value() -> Option<i8> {
    static VALUE: LazyLock<Option<i8>> = LazyLock::new(|| {
        let function = list_manglings("pmpi_initialized").iter().find_map(|name| find_next_definition(name))?;
        let (mut flag, mut error) = (0u64, 0u64);
        // SAFETY: MPI_INITIALIZED stores a LOGICAL and an INTEGER, of at most 8 bytes each.
        unsafe { call_address(function, &[&raw mut flag as usize, &raw mut error as usize]) };
        // One binding of Intel MPI serves gfortran and Intel Fortran, and reports 1 to both. The `.true.` of Intel
        // Fortran is -1 or, with `-fpscomp logicals`, 1.
        let is_intel_mpi = find_symbol(c"I_MPI_Check_image_status").is_some();
        if is_intel_mpi && flag.count_ones() == 1 && list_definitions(c"_gfortran_set_args").next().is_none() {
            return None;
        }
        Some(if flag.count_ones() == 1 { 1 } else { -1 })
    });
    *VALUE
}
