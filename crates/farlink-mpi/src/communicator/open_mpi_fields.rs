//! Locates fields of Open MPI's `ompi_communicator_t` for which that library has no function.
//!
//! Their offsets depend on the version and the build. Each is found by its known values in two communicators. Every
//! function returns `None` under another library, or for an unknown layout.
#![allow(unsafe_code)]

use std::sync::OnceLock;

use crate::abi::{Comm, get_abi};
use crate::native;
use crate::session::get_session;
use crate::world_attributes::{find_table_offset, has_instances};

/// Returns the first offset, before that of the attribute table, at which each valid communicator of `samples` has its
/// value. `T` must consist of integers.
fn find_offset<T: Copy + PartialEq>(table_offset: usize, samples: [(Comm, T); 2]) -> Option<usize> {
    (0..=table_offset.checked_sub(size_of::<T>())?).step_by(align_of::<T>()).find(|offset| {
        // SAFETY: the value is aligned, and ends before a field of `comm`.
        samples.iter().all(|(comm, value)| unsafe { ((comm.0 + offset) as *const T).read_volatile() } == *value)
    })
}

/// Returns the fields of `handle` that hold its index in this process, this process's rank, and its flags.
fn find_index_fields(handle: Comm) -> Option<*mut [u32; 3]> {
    static OFFSET: OnceLock<Option<usize>> = OnceLock::new();
    let (table_offset, abi) = (find_table_offset()?, get_abi());
    let samples = [(abi.comm_null, [2, abi.proc_null]), (abi.comm_self, [1, 0])];
    Some((handle.0 + (*OFFSET.get_or_init(|| find_offset(table_offset, samples)))?) as *mut [u32; 3])
}

/// Returns the address of `c_flags` in Open MPI 3.1 to 5.0, which implement MPI 3.
pub(super) fn find_flags(handle: Comm) -> Option<*mut u32> {
    let fields = find_index_fields(handle)?;
    (native::get_version().ok()?.0 == 3).then_some(fields.cast::<u32>().wrapping_add(2))
}

/// Returns `c_contextid` of the valid communicator `handle`. It is the same at all members, and unique within each.
pub(super) fn find_context_id(handle: Comm) -> Option<[u64; 2]> {
    static EXTENDED_ID_OFFSET: OnceLock<Option<usize>> = OnceLock::new();
    // SAFETY: `comm` is valid, and its index is constant.
    let find_index_id = |comm: Comm| find_index_fields(comm).map(|fields| [0, unsafe { (*fields)[0] }.into()]);
    let index_id = find_index_id(handle)?;
    if !has_instances() {
        return Some(index_id);
    }
    // The members' indexes can differ after `MPI_Comm_create_from_group`. A duplicate of the world has its index as its id.
    let offset = (*EXTENDED_ID_OFFSET.get_or_init(|| {
        let samples = [get_session().private_world, get_session().creation_world];
        let [first, second] = samples.map(|comm| Some((comm, find_index_id(comm)?)));
        find_offset(find_table_offset()?, [first?, second?])
    }))?;
    // SAFETY: `handle` is valid, and its id is constant.
    Some(unsafe { *((handle.0 + offset) as *const [u64; 2]) })
}
