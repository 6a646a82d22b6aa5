//! Runs the delete callbacks of `MPI_COMM_WORLD` under Open MPI 4 while they can still communicate.
//!
//! That library runs them after `MPI_Finalized` has become true, which is too late for Farlink to leave the job. MPI has
//! no function that lists attributes, so this module uses the one that Open MPI's finalize calls. Open MPI 5 never runs them.
#![allow(unsafe_code)]

use std::sync::OnceLock;

use crate::abi::{Address, Comm, Slot, Symbol, find_symbol, get_abi};
use crate::call::Call;
use crate::error::Result;
use crate::native;

/// Open MPI's code for the attributes of communicators, and the address of the pointer to the world's table.
static WORLD_TABLE: OnceLock<(i32, usize)> = OnceLock::new();

extern "C-unwind" fn delete_nothing() -> i32 {
    0
}

/// Returns whether the library is Open MPI 5 or later, which has introduced instances.
pub fn has_instances() -> bool {
    static HAS_INSTANCES: OnceLock<bool> = OnceLock::new();
    *HAS_INSTANCES.get_or_init(|| find_symbol(c"ompi_mpi_instance_init").is_some())
}

/// Returns the offset of the pointer to the table in each communicator, or `None` unless a rank runs under Open MPI.
pub fn find_table_offset() -> Option<usize> {
    WORLD_TABLE.get().map(|(_, address)| address - get_abi().comm_world.0)
}

/// Makes Open MPI call `record_table` for `MPI_COMM_WORLD`, also if only Fortran sets its attributes.
pub fn locate_table() -> Result<()> {
    if !get_abi().is_open_mpi {
        return Ok(());
    }
    // The look-up can take the dynamic linker's lock, which another thread may hold during a later call.
    has_instances();
    native::add_delete_callback(get_abi().comm_world, delete_nothing)
}

/// Serves the function with which Open MPI sets any attribute.
pub fn record_table(
    call: &Call,
    kind: i32,
    object: Comm,
    table: Slot<isize>,
    _key: i32,
    _value: Address,
    _is_predefined: i32,
) -> Result<()> {
    if object == get_abi().comm_world {
        WORLD_TABLE.get_or_init(|| (kind, table.get_address()));
    }
    call.forward_natively()
}

/// Deletes the attributes of `MPI_COMM_WORLD`, the newest first. As natively, the error of a callback is not reported, and
/// no older attribute is deleted after it.
pub fn delete_attributes() {
    static DELETE_ALL: Symbol = Symbol::new(c"ompi_attr_delete_all");
    if let Some(&(kind, address)) = WORLD_TABLE.get().filter(|_| !has_instances()) {
        let table = address as *mut usize;
        // SAFETY: `table` points to a field of the static `MPI_COMM_WORLD`, which is null for an object without attributes.
        // The function takes the kind, the object and its table, which stays allocated.
        unsafe {
            if DELETE_ALL.call_function(&[kind as usize, get_abi().comm_world.0, *table]) != Some(0) {
                // The attribute of the failed callback remains, and the native finalize would run that again.
                *table = 0;
            }
        }
    }
}
