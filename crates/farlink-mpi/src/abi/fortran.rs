//! What the Fortran bindings need beyond the C functions, which they call.
#![allow(unsafe_code)]

use std::ffi::CString;
use std::sync::LazyLock;

use super::constants::{ErrorClass, get_abi};
use super::error::{Error, Result};
use super::native;
use crate::loader::{call_address, find_next_definition, find_symbol, list_definitions};

/// The environment variable that declares the program's `.true.`.
pub const TRUE_VALUE_VARIABLE: &str = "FARLINK_FORTRAN_TRUE";

/// Returns the symbols that compilers make of the lower-case Fortran `name`.
pub fn list_manglings(name: &str) -> [CString; 4] {
    [format!("{name}_"), format!("{name}__"), name.to_owned(), name.to_uppercase()]
        .map(|symbol| CString::new(symbol).expect("a name contains no NUL"))
}

/// Returns whether the native library was built for an `INTEGER` of 8 bytes.
pub fn has_wide_integers() -> bool {
    static IS_WIDE: LazyLock<bool> =
        LazyLock::new(|| native::get_type_size(get_abi().integer).is_ok_and(|size| size == 8));
    *IS_WIDE
}

/// Returns whether the program uses Intel MPI's ILP64 bindings, which pass an `INTEGER` or a `LOGICAL` as `MPI_LONG_LONG_INT`.
pub fn has_widening_bindings() -> bool {
    is_intel_mpi() && list_definitions(c"ilp64_mpirinitf_").next().is_some()
}

fn is_intel_mpi() -> bool {
    find_symbol(c"I_MPI_Check_image_status").is_some()
}

/// Returns whether gfortran has compiled the main program. A library of any program may load its runtime.
fn has_gfortran_main() -> bool {
    // SAFETY: the function has no parameters. It returns -1 until a main program has recorded its arguments.
    list_definitions(c"_gfortran_iargc").any(|function| unsafe { call_address(function, &[]) } >= 0)
}

/// Returns the value in `TRUE_VALUE_VARIABLE`, if that is set.
pub fn read_declared_true_value() -> Result<Option<i8>> {
    match std::env::var_os(TRUE_VALUE_VARIABLE) {
        None => Ok(None),
        Some(text) if text == "1" => Ok(Some(1)),
        Some(text) if text == "-1" => Ok(Some(-1)),
        Some(text) => {
            Err(Error::new(ErrorClass::Other, format!("{TRUE_VALUE_VARIABLE} is {text:?}; expected 1 or -1")))
        }
    }
}

/// Returns whether `.true.` may be 1 or -1. One binding of Intel MPI serves gfortran and Intel Fortran, and reports 1 to
/// both. The `.true.` of Intel Fortran is -1 or, with `-fpscomp logicals`, 1.
pub fn is_true_value_ambiguous() -> bool {
    static IS_AMBIGUOUS: LazyLock<bool> =
        LazyLock::new(|| matches!(read_declared_true_value(), Ok(None)) && is_intel_mpi() && !has_gfortran_main());
    *IS_AMBIGUOUS
}

/// Returns the program's `.true.`, 1 or -1, or `None` if it is ambiguous or the program has no Fortran bindings.
pub fn find_true_value() -> Option<i8> {
    static VALUE: LazyLock<Option<i8>> = LazyLock::new(|| read_declared_true_value().ok()?.or_else(query_true_value));
    *VALUE
}

/// Returns the `.true.` that the Fortran bindings give the program.
fn query_true_value() -> Option<i8> {
    let function = list_manglings("pmpi_initialized").iter().find_map(|name| find_next_definition(name));
    let function = function.filter(|_| !is_true_value_ambiguous())?;
    let (mut flag, mut error) = (0u64, 0u64);
    // SAFETY: MPI_INITIALIZED stores a LOGICAL and an INTEGER, of at most 8 bytes each.
    unsafe { call_address(function, &[&raw mut flag as usize, &raw mut error as usize]) };
    Some(if flag.count_ones() == 1 { 1 } else { -1 })
}
