//! Locates and verifies the fields of Open MPI's `ompi_communicator_t` for which that library has no function.
//!
//! Their offsets depend on the version and the build. They are found by known values, and tested against public calls.
#![allow(unsafe_code)]

use std::sync::OnceLock;

use super::constants::{ErrorClass, get_abi};
use super::error::{Error, Result};
use super::native::{self, Variable};
use super::value::{Address, Comm};
use super::world_attributes::{PREDEFINED_SIZE, has_instances, verify_table};
use crate::loader::Family;

native::declare_functions! {
    fn set_comm_name = Comm_set_name(comm: Comm, name: Address);
}

/// The index of a communicator in this process, this process's rank, and the flags.
type Header = [u32; 3];

/// `OMPI_COMM_NAMEISSET`.
const NAMED_FLAG: u32 = 2;

struct Offsets {
    header: usize,
    /// That of the extended context id of Open MPI 5. In earlier versions, the id is the index.
    extended_id: Option<usize>,
}

static OFFSETS: OnceLock<Offsets> = OnceLock::new();

/// # Safety
///
/// `comm` must be valid, and have an aligned `T` that consists of integers at `offset`.
unsafe fn read_field<T>(comm: Comm, offset: usize) -> T {
    // SAFETY: guaranteed by the caller.
    unsafe { ((comm.0 + offset) as *const T).read_volatile() }
}

/// Returns the first offset at which each communicator of `samples` has its value.
///
/// # Safety
///
/// Each communicator must have at least `size` bytes, and `T` must consist of integers.
unsafe fn find_offset<T: Copy + PartialEq>(size: usize, samples: [(Comm, T); 2]) -> Option<usize> {
    (0..=size.checked_sub(size_of::<T>())?).step_by(align_of::<T>()).find(|offset| {
        // SAFETY: the value is aligned, and ends within `size`.
        samples.iter().all(|(comm, value)| unsafe { read_field::<T>(*comm, *offset) } == *value)
    })
}

/// `duplicates` are two unnamed duplicates of `MPI_COMM_SELF`.
fn find_offsets(duplicates: [Comm; 2]) -> Option<Offsets> {
    let abi = get_abi();
    let samples = [(abi.comm_null, [2, abi.proc_null]), (abi.comm_self, [1, 0])];
    // SAFETY: both are predefined, and the size leaves room for the flags.
    let header = unsafe { find_offset(PREDEFINED_SIZE - size_of::<u32>(), samples) }?;
    // SAFETY: every communicator has the fields of a predefined one.
    let read_headers = || duplicates.map(|comm| unsafe { read_field::<Header>(comm, header) });
    let [first, second] = read_headers();
    set_comm_name(duplicates[0], Address::from_reference(b"farlink\0")).ok()?;
    let has_named_flag = first[2] & NAMED_FLAG == 0 && read_headers() == [[first[0], 0, first[2] | NAMED_FLAG], second];
    if !has_named_flag || first[0] == second[0] {
        return None;
    }
    // The members' indexes can differ after `MPI_Comm_create_from_group`. Each of `duplicates` has its index as its id.
    let samples = [(duplicates[0], [0, u64::from(first[0])]), (duplicates[1], [0, u64::from(second[0])])];
    // SAFETY: the header follows the searched bytes.
    let extended_id = if has_instances() { Some(unsafe { find_offset(header, samples) }?) } else { None };
    Some(Offsets { header, extended_id })
}

/// Verifies every private structure of Open MPI that Farlink uses, and returns the calls that it refuses for lack of one.
/// Call this once, before the program can make a call.
pub fn verify_private_structures() -> Result<Vec<&'static str>> {
    let (abi, mut refused_calls) = (get_abi(), Vec::new());
    if abi.is_open_mpi && !verify_table()? {
        refused_calls.push(CALLBACK_CALLS);
    }
    if abi.family == Family::OpenMpi {
        let duplicates = [native::duplicate_comm(abi.comm_self)?, native::duplicate_comm(abi.comm_self)?];
        match find_offsets(duplicates) {
            Some(offsets) => _ = OFFSETS.set(offsets),
            None => refused_calls.extend(has_extra_references().then_some(FLAG_CALLS).into_iter().chain([ID_CALLS])),
        }
        duplicates.into_iter().try_for_each(|comm| native::free_comm(&mut Variable::new(comm)))?;
    }
    Ok(refused_calls)
}

const CALLBACK_CALLS: &str = "communication on a communicator that spans sites in a delete callback of MPI_Finalize";
const FLAG_CALLS: &str = "the creation of an intercommunicator within one site";
const ID_CALLS: &str = "MPI_Intercomm_create with a peer_comm within one site under MPI_THREAD_MULTIPLE";

fn get_offsets(calls: &str) -> Result<&'static Offsets> {
    OFFSETS.get().ok_or_else(|| {
        let cause = format!("{calls} is not supported, because this Open MPI has an unknown ompi_communicator_t");
        Error::new(ErrorClass::Unsupported, cause)
    })
}

/// Returns whether the library is Open MPI 3.1 to 5.0, which implement MPI 3. See `extra_reference`.
fn has_extra_references() -> bool {
    get_abi().family == Family::OpenMpi && native::get_version().is_ok_and(|version| version.0 == 3)
}

/// Refuses a native intercommunicator that Farlink could not free safely.
pub fn check_flag_access() -> Result<()> {
    if has_extra_references() { get_offsets(FLAG_CALLS).map(drop) } else { Ok(()) }
}

/// Returns the address of `c_flags`, if the library has extra references and the field is verified.
pub(super) fn find_flags(handle: Comm) -> Option<*mut u32> {
    let offsets = OFFSETS.get().filter(|_| has_extra_references())?;
    Some(((handle.0 + offsets.header) as *mut u32).wrapping_add(2))
}

/// Returns `c_contextid` of the valid communicator `handle`. It is the same at all members, and unique within each.
pub fn get_context_id(handle: Comm) -> Result<[u64; 2]> {
    let offsets = get_offsets(ID_CALLS)?;
    // SAFETY: `handle` is valid, and both fields are constant.
    Ok(unsafe {
        match offsets.extended_id {
            Some(offset) => read_field(handle, offset),
            None => [0, read_field::<u32>(handle, offsets.header).into()],
        }
    })
}

/// Serves `farlink check --program`. Initializes the native library as a single process, and stores a C string with the
/// refused calls, which is empty if there are none. Returns 0 if the verification has run.
///
/// # Safety
///
/// `buffer` must be writable for `capacity` bytes, which must not be 0. The process must make no other MPI call.
#[unsafe(no_mangle)]
unsafe extern "C" fn farlink_verify_library(buffer: *mut u8, capacity: usize) -> i32 {
    native::declare_functions! {
        fn initialize_library = Init(argument_count: Address, arguments: Address);
        fn finalize_library = Finalize();
    }
    let refused_calls = initialize_library(Address::NULL, Address::NULL).and_then(|()| verify_private_structures());
    let Ok(refused_calls) = refused_calls.and_then(|calls| finalize_library().map(|()| calls)) else { return 1 };
    let text = refused_calls.join("; ");
    // SAFETY: guaranteed by the caller. `text` has the length that the format reads.
    unsafe { libc::snprintf(buffer.cast(), capacity, c"%.*s".as_ptr(), text.len() as i32, text.as_ptr()) };
    0
}
