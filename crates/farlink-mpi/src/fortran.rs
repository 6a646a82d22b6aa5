//! The Fortran functions of Open MPI that read a communicator's size from its native object.
//!
//! They convert that many datatype handles, which is too few if the communicator spans sites. All other Fortran
//! bindings, of both implementations, only call the C functions.
#![allow(unsafe_code)]

use std::ffi::CStr;

use crate::abi::{Array, Comm, Datatype, Request, Slot, Symbol, find_object, get_abi};
use crate::communicator::find_communicator;
use crate::native::{Variable, Word};

unsafe extern "C-unwind" {
    fn PMPI_Alltoallw(_: usize, _: usize, _: usize, _: usize, _: usize, _: usize, _: usize, _: usize, _: usize) -> i32;
    fn PMPI_Ialltoallw(
        _: usize,
        _: usize,
        _: usize,
        _: usize,
        _: usize,
        _: usize,
        _: usize,
        _: usize,
        _: usize,
        _: usize,
    ) -> i32;
}

/// Calls one of Open MPI's handle conversions.
fn convert_handle(symbol: &Symbol, handle: usize) -> usize {
    let address = symbol.find_address().expect("Open MPI exports its handle conversions");
    // SAFETY: each conversion takes one word and returns one.
    unsafe { std::mem::transmute::<usize, extern "C" fn(usize) -> usize>(address)(handle) }
}

/// Serves `MPI_ALLTOALLW`, or `MPI_IALLTOALLW` if `words` has its 11 arguments.
///
/// # Safety
///
/// `words` must be valid Fortran arguments of the function `name`.
unsafe fn run_alltoallw(name: &CStr, words: &[usize]) {
    static COMM_FROM_FORTRAN: Symbol = Symbol::new(c"PMPI_Comm_f2c");
    static TYPE_FROM_FORTRAN: Symbol = Symbol::new(c"PMPI_Type_f2c");
    static REQUEST_TO_FORTRAN: Symbol = Symbol::new(c"PMPI_Request_c2f");
    // SAFETY: the caller guarantees that each of these arguments points to integers.
    let get_slot = |index: usize| unsafe { Slot::<i32>::new(words[index]) };
    let read_handle = |symbol: &Symbol, index: usize, position: usize| {
        convert_handle(symbol, get_slot(index).read_at(position).expect("Fortran passes no null pointer") as usize)
    };
    let find_spanning = || find_communicator(Comm(read_handle(&COMM_FROM_FORTRAN, 8, 0)));
    let Some(communicator) = get_abi().is_open_mpi.then(find_spanning).flatten() else {
        // SAFETY: the next definition of `name` is the native binding, with the same arguments.
        return unsafe {
            crate::abi::call_address(libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) as usize, words);
        };
    };
    let convert_buffer = |address: usize| match Some(address) {
        address if address == find_object(c"mpi_fortran_in_place_") => get_abi().in_place.0,
        address if address == find_object(c"mpi_fortran_bottom_") => 0,
        _ => address,
    };
    let (input, output) = (convert_buffer(words[0]), convert_buffer(words[4]));
    let convert_types = |index: usize| {
        let positions = 0..communicator.get_peers().get_size();
        Array::from_values(positions.map(|position| Datatype(read_handle(&TYPE_FROM_FORTRAN, index, position))))
    };
    let (mut input_types, mut output_types) =
        (convert_types(if input == get_abi().in_place.0 { 7 } else { 3 }), convert_types(7));
    let (input_types, output_types, comm) =
        ((&mut input_types).into_word(), (&mut output_types).into_word(), communicator.handle.0);
    let code = if words.len() == 10 {
        // SAFETY: these are the same arguments in their C form.
        unsafe {
            PMPI_Alltoallw(input, words[1], words[2], input_types, output, words[5], words[6], output_types, comm)
        }
    } else {
        let mut request = Variable::<Request>::new(get_abi().request_null);
        let slot = (&mut request).into_word();
        // SAFETY: these are the same arguments in their C form. The handler does not retain the arrays.
        let code = unsafe {
            PMPI_Ialltoallw(
                input,
                words[1],
                words[2],
                input_types,
                output,
                words[5],
                words[6],
                output_types,
                comm,
                slot,
            )
        };
        let _ = get_slot(9).write(convert_handle(&REQUEST_TO_FORTRAN, request.get().0) as i32);
        code
    };
    // The error argument may be null.
    let _ = get_slot(words.len() - 1).write(code);
}

macro_rules! export_functions {
    ($parameters:tt: $($name:ident = $text:literal,)*) => { $(export_functions!(@one $name $text $parameters);)* };
    (@one $name:ident $text:literal ($($word:ident)*)) => {
        #[unsafe(no_mangle)]
        unsafe extern "C-unwind" fn $name($($word: usize),*) {
            // SAFETY: the program passes the arguments that the MPI standard defines.
            unsafe { run_alltoallw($text, &[$($word),*]) }
        }
    };
}

export_functions! { (a b c d e f g h comm error):
    mpi_alltoallw_ = c"mpi_alltoallw_",
    pmpi_alltoallw_ = c"pmpi_alltoallw_",
    ompi_alltoallw_f = c"ompi_alltoallw_f",
}

export_functions! { (a b c d e f g h comm request error):
    mpi_ialltoallw_ = c"mpi_ialltoallw_",
    pmpi_ialltoallw_ = c"pmpi_ialltoallw_",
    ompi_ialltoallw_f = c"ompi_ialltoallw_f",
}
