//! Replaces Open MPI's Fortran bindings of the collectives with array arguments, on communicators that span sites.
//!
//! Those bindings read the arrays' lengths from the native communicator, which has only this site's members. From
//! version 5 they also store into the request, which they take for one of Open MPI's own collectives.
#![allow(unsafe_code)]

use std::ffi::CStr;
use std::sync::{LazyLock, OnceLock};

use crate::abi::fortran::{has_wide_integers, list_manglings};
use crate::abi::native::{Variable, Word};
use crate::abi::{Array, Comm, Datatype, Request, Slot, get_abi};
use crate::loader::{Family, Symbol, call_address, find_next_function, list_definitions};
use crate::objects::communicator::{Communicator, find_communicator};
use crate::objects::topology::{Neighbor, get_topology};

/// The kind of a Fortran argument, each of which is passed by reference.
#[derive(Clone, Copy, PartialEq)]
pub enum Parameter {
    Buffer,
    Integer,
    /// Counts or displacements.
    Array,
    Type,
    Op,
    Comm,
    Info,
    Request,
    /// One datatype for each peer.
    InputTypes,
    OutputTypes,
    /// One datatype for each neighbor.
    DestinationTypes,
    SourceTypes,
}

/// One form of one collective.
pub struct Binding {
    /// Those of the C function.
    pub parameters: &'static [Parameter],
    /// Serves the C form of the arguments, which is that of the large-count variant if the flag is set.
    pub serve: unsafe fn(bool, &[usize]) -> i32,
}

/// The native definition of one Fortran symbol, resolved on first use.
pub struct NativeBinding(&'static CStr, OnceLock<usize>);

impl NativeBinding {
    pub const fn new(name: &'static CStr) -> Self {
        Self(name, OnceLock::new())
    }

    pub(super) fn get_address(&self) -> usize {
        *self.1.get_or_init(|| {
            find_next_function(self.0).unwrap_or_else(|| {
                farlink_config::print_diagnostic(&format!("the program called {:?}, which its MPI lacks", self.0));
                std::process::exit(1)
            })
        })
    }
}

/// A pointer to `INTEGER`s.
#[derive(Clone, Copy)]
pub(super) struct Integers(pub usize);

impl Integers {
    /// # Safety
    ///
    /// The array must have an element at `index`.
    pub(super) unsafe fn read_at(self, index: usize) -> usize {
        // SAFETY: guaranteed by the caller.
        let value = unsafe {
            if has_wide_integers() {
                Slot::new(self.0).read_at(index)
            } else {
                Slot::<i32>::new(self.0).read_at(index).map(i64::from)
            }
        };
        value.expect("Fortran passes no null pointer") as usize
    }

    /// # Safety
    ///
    /// The pointer must be writable, or null, as that of an omitted error argument is.
    pub(super) unsafe fn write_value(self, value: i32) {
        // SAFETY: guaranteed by the caller.
        let _ = unsafe {
            if has_wide_integers() { Slot::new(self.0).write(i64::from(value)) } else { Slot::new(self.0).write(value) }
        };
    }
}

static COMM_FROM_FORTRAN: Symbol = Symbol::new(c"PMPI_Comm_f2c");
static TYPE_FROM_FORTRAN: Symbol = Symbol::new(c"PMPI_Type_f2c");
static OP_FROM_FORTRAN: Symbol = Symbol::new(c"PMPI_Op_f2c");
static INFO_FROM_FORTRAN: Symbol = Symbol::new(c"PMPI_Info_f2c");
pub(super) static REQUEST_TO_FORTRAN: Symbol = Symbol::new(c"PMPI_Request_c2f");

pub(super) fn convert_handle(symbol: &Symbol, handle: usize) -> usize {
    let address = symbol.find_address().expect("Open MPI exports its handle conversions");
    // SAFETY: each conversion takes one word and returns one.
    unsafe { std::mem::transmute::<usize, extern "C" fn(usize) -> usize>(address)(handle) }
}

/// Returns the addresses of the common block `name`. An object outside the global scope has its own copy.
pub(super) fn list_common_blocks(name: &str) -> Vec<usize> {
    list_manglings(name).iter().flat_map(|symbol| list_definitions(symbol)).collect()
}

/// `MPI_IN_PLACE` and `MPI_BOTTOM` are common blocks.
fn convert_buffer(address: usize) -> usize {
    static SENTINELS: LazyLock<Vec<(usize, usize)>> = LazyLock::new(|| {
        let mut sentinels = Vec::new();
        for (name, value) in [("mpi_fortran_in_place", get_abi().in_place.to_word()), ("mpi_fortran_bottom", 0)] {
            sentinels.extend(list_common_blocks(name).into_iter().map(|block| (block, value)));
        }
        sentinels
    });
    SENTINELS.iter().find(|(block, _)| *block == address).map_or(address, |(_, value)| *value)
}

/// Returns how many datatypes the handler reads from the array `parameter`.
fn count_datatypes(parameter: Parameter, communicator: &Communicator, input: usize) -> usize {
    let count_blocks = |neighbors: Vec<Neighbor>| neighbors.iter().map(|neighbor| neighbor.block_index + 1).max();
    let list_neighbors = || get_topology(communicator).ok().map(|topology| topology.list_neighbors(communicator.rank));
    match parameter {
        Parameter::InputTypes if input == get_abi().in_place.to_word() => 0,
        Parameter::SourceTypes => list_neighbors().and_then(|(sources, _)| count_blocks(sources)).unwrap_or(0),
        Parameter::DestinationTypes => {
            list_neighbors().and_then(|(_, destinations)| count_blocks(destinations)).unwrap_or(0)
        }
        _ => communicator.get_peers().get_size(),
    }
}

impl Binding {
    /// # Safety
    ///
    /// `words` must be valid Fortran arguments of the function, whose symbol is that of `native`.
    pub unsafe fn serve_call(&self, native: &NativeBinding, words: &[usize]) -> i32 {
        let find_argument =
            |kind| self.parameters.iter().position(|parameter| *parameter == kind).map(|index| Integers(words[index]));
        // SAFETY: guaranteed by the caller.
        let read_handle = |symbol, array: Integers, index| convert_handle(symbol, unsafe { array.read_at(index) });
        let find_spanning =
            || find_communicator(Comm(read_handle(&COMM_FROM_FORTRAN, find_argument(Parameter::Comm)?, 0)));
        let Some(communicator) = (get_abi().family == Family::OpenMpi).then(find_spanning).flatten() else {
            // SAFETY: guaranteed by the caller.
            return unsafe { call_address(native.get_address(), words) };
        };
        let (mut request, mut datatype_arrays) = (Variable::<Request>::new(get_abi().request_null), Vec::new());
        let convert_argument = |(parameter, word): (&Parameter, &usize)| match parameter {
            Parameter::Buffer => convert_buffer(*word),
            // SAFETY: guaranteed by the caller.
            Parameter::Integer => unsafe { Integers(*word).read_at(0) },
            Parameter::Array => *word,
            Parameter::Type => read_handle(&TYPE_FROM_FORTRAN, Integers(*word), 0),
            Parameter::Op => read_handle(&OP_FROM_FORTRAN, Integers(*word), 0),
            Parameter::Comm => communicator.handle.0,
            Parameter::Info => read_handle(&INFO_FROM_FORTRAN, Integers(*word), 0),
            Parameter::Request => (&mut request).into_word(),
            Parameter::InputTypes | Parameter::OutputTypes | Parameter::DestinationTypes | Parameter::SourceTypes => {
                let indexes = 0..count_datatypes(*parameter, &communicator, convert_buffer(words[0]));
                let datatypes = indexes.map(|index| Datatype(read_handle(&TYPE_FROM_FORTRAN, Integers(*word), index)));
                datatype_arrays.push_mut(Array::from_values(datatypes)).into_word()
            }
        };
        let arguments: Vec<usize> = self.parameters.iter().zip(words).map(convert_argument).collect();
        // SAFETY: these are the same arguments in their C form, in which arrays of 8-byte integers are those of the
        // large-count variant. The handler retains no array, and forwards no call on this communicator.
        unsafe {
            let code = (self.serve)(has_wide_integers(), &arguments);
            if let (0, Some(output)) = (code, find_argument(Parameter::Request)) {
                output.write_value(convert_handle(&REQUEST_TO_FORTRAN, request.get().0) as i32);
            }
            Integers(words[words.len() - 1]).write_value(code);
            code
        }
    }
}
