//! Runs the delete callbacks of `MPI_COMM_SELF` and `MPI_COMM_WORLD` under Open MPI, before Farlink leaves the job.
//!
//! Open MPI's own finalize skips older callbacks after an error, and Open MPI 4 runs those of the world when no call is
//! permitted. So Farlink cannot leave in a callback of its own. MPI has no function that lists attributes, so this module
//! calls the one that Open MPI's finalize calls, with a table from the private `ompi_communicator_t`.
#![allow(unsafe_code)]

use std::ffi::CStr;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::constants::get_abi;
use super::error::Result;
use super::native;
use crate::loader::{Symbol, find_object, find_symbol};
use farlink_runtime::deferral::allow_signals;

/// `PREDEFINED_COMMUNICATOR_PAD`: the least size of a predefined communicator.
pub const PREDEFINED_SIZE: usize = 512;
const SELF_OBJECT: &CStr = c"ompi_mpi_comm_self";
const WORLD_OBJECT: &CStr = c"ompi_mpi_comm_world";

/// Each communicator whose attributes are deleted in finalize, with the offset of the pointer to its table.
static TABLES: OnceLock<Vec<(usize, usize)>> = OnceLock::new();
static TEST_CALLBACK_COUNT: AtomicUsize = AtomicUsize::new(0);

extern "C-unwind" fn count_test_callback() -> i32 {
    TEST_CALLBACK_COUNT.fetch_add(1, Relaxed);
    0
}

/// Returns whether the library is Open MPI 5 or later, which has introduced instances.
pub fn has_instances() -> bool {
    find_symbol(c"ompi_mpi_instance_init").is_some()
}

/// Deletes the attributes of `object`, the newest first, until a callback fails. Returns whether none has.
///
/// # Safety
///
/// `object` must be a predefined communicator, with the pointer to its table at `offset`.
unsafe fn delete_table_entries(object: usize, offset: usize) -> bool {
    /// `COMM_ATTR`. The function rejects the attributes of a communicator under any other value.
    const ATTRIBUTE_KIND: usize = 1;
    static DELETE_ALL: Symbol = Symbol::new(c"ompi_attr_delete_all");
    // SAFETY: the function takes the kind, the object, and its table or null.
    allow_signals(|| unsafe {
        DELETE_ALL.call_function(&[ATTRIBUTE_KIND, object, *((object + offset) as *const usize)])
    }) == Some(0)
}

/// Finds and tests the table, and returns whether `delete_attributes` can use it. Call this in `MPI_Init`.
///
/// The pointer to the table is the only word of `MPI_COMM_SELF` that its first attribute changes.
pub fn verify_table() -> Result<bool> {
    let [Some(self_object), Some(world_object)] = [SELF_OBJECT, WORLD_OBJECT].map(find_object) else {
        return Ok(false);
    };
    // SAFETY: the object is static, and has this size.
    let read_words = || unsafe { (self_object as *const [usize; PREDEFINED_SIZE / 8]).read_volatile() };
    let old_words = read_words();
    native::add_delete_callback(get_abi().comm_self, count_test_callback)?;
    let new_words = read_words();
    let changed_indexes = Vec::from_iter((0..old_words.len()).filter(|index| old_words[*index] != new_words[*index]));
    let offset = match changed_indexes[..] {
        [index] if old_words[index] == 0 => index * 8,
        _ => return Ok(false),
    };
    // SAFETY: the library has stored the attribute behind the word at `offset`.
    if !unsafe { delete_table_entries(self_object, offset) } || TEST_CALLBACK_COUNT.load(Relaxed) != 1 {
        return Ok(false);
    }
    // Open MPI 5 never runs the callbacks of the world.
    let objects = [Some(self_object), (!has_instances()).then_some(world_object)];
    TABLES.get_or_init(|| objects.into_iter().flatten().map(|object| (object, offset)).collect());
    Ok(true)
}

/// Deletes the attributes as the native finalize would: the error of a callback is not reported, and no older attribute of
/// that communicator is deleted. Without a verified table, the native finalize deletes them.
pub fn delete_attributes() {
    for &(object, offset) in TABLES.get().into_iter().flatten() {
        // SAFETY: `verify_table` has tested `offset`, and the table of an object without attributes is null.
        unsafe {
            if !delete_table_entries(object, offset) {
                // The attribute of the failed callback remains, and the native finalize would run that callback again.
                *((object + offset) as *mut usize) = 0;
            }
        }
    }
}
