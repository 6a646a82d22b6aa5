//! The handles of Farlink's requests: generalized requests, which stay pending in the native library and are reused.
//!
//! MPICH 4.0 has only 262,144 requests, and aborts when they run out. So under its ABI, whose handles are integers in C and
//! in Fortran, further handles are *synthetic*: values that the library never issues, and that must never reach it.

use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;

use crate::abi::error::{Error, Result};
use crate::abi::native::{self, Variable};
use crate::abi::{Address, ErrorClass, Request, Slot, get_abi};
use crate::loader::Family;

/// Handles that are created together are neighbors in memory, and so do not collide in the set of pending ones.
const BATCH_LENGTH: usize = 32;
/// Further handles return to the native library, except to Open MPI, whose requests are unlimited and kept in its own lists too.
pub(super) const MAX_FREE_HANDLE_COUNT: usize = 8192;
/// The most native handles under MPICH's ABI. The library's other requests remain for the program.
const MAX_NATIVE_HANDLE_COUNT: usize = 1 << 16;
/// The index bits of an MPICH handle. A synthetic one has the other bits of `MPI_REQUEST_NULL`, which mark it as invalid.
const INDEX_MASK: usize = (1 << 26) - 1;

static FREE_HANDLES: Mutex<Vec<Request>> = Mutex::new(Vec::new());
static NATIVE_HANDLE_COUNT: AtomicUsize = AtomicUsize::new(0);
static FREE_SYNTHETIC_HANDLES: Mutex<Vec<Request>> = Mutex::new(Vec::new());
static LAST_SYNTHETIC_INDEX: AtomicUsize = AtomicUsize::new(0);

fn is_synthetic(handle: Request) -> bool {
    let abi = get_abi();
    abi.family == Family::Mpich && handle != abi.request_null && handle.0 & !INDEX_MASK == abi.request_null.0
}

/// Returns whether one of the `count` `handles` is synthetic, so that the native library must not get the array.
#[inline]
pub fn has_synthetic_handle(handles: Slot<Request>, count: i32) -> bool {
    LAST_SYNTHETIC_INDEX.load(Ordering::Relaxed) > 0
        && matches!(handles.find_index(0..count as usize, is_synthetic), Ok(Some(_)))
}

/// Runs `call_natively` while one pending native handle stands for all the synthetic ones among the `count` `handles`.
pub fn substitute_synthetic_handles(
    handles: Slot<Request>,
    count: i32,
    call_natively: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let mut originals = Vec::from_iter(handles.read_all(count as usize)?.into_iter().enumerate());
    originals.retain(|(_, handle)| is_synthetic(*handle));
    let substitute = create_native_request()?;
    originals.iter().try_for_each(|(index, _)| handles.write_at(*index, substitute))?;
    let result = call_natively();
    free_native_request(substitute);
    originals.into_iter().try_for_each(|(index, handle)| handles.write_at(index, handle)).and(result)
}

fn allocate_synthetic_handle() -> Result<Request> {
    if let Some(handle) = FREE_SYNTHETIC_HANDLES.lock().pop() {
        return Ok(handle);
    }
    match LAST_SYNTHETIC_INDEX.fetch_add(1, Ordering::Relaxed) + 1 {
        index @ ..=INDEX_MASK => Ok(Request(get_abi().request_null.0 | index)),
        _ => Err(Error::new(ErrorClass::Other, format!("the rank has more than {INDEX_MASK} requests"))),
    }
}

fn create_native_request() -> Result<Request> {
    extern "C" fn do_nothing(_state: usize) -> i32 {
        0
    }
    native::start_generalized_request(do_nothing, do_nothing, do_nothing, Address::NULL)
        .inspect(|_| _ = NATIVE_HANDLE_COUNT.fetch_add(1, Ordering::Relaxed))
}

pub fn allocate_handle() -> Result<Request> {
    loop {
        if let Some(handle) = FREE_HANDLES.lock().pop() {
            return Ok(handle);
        }
        if get_abi().family == Family::Mpich && NATIVE_HANDLE_COUNT.load(Ordering::Relaxed) >= MAX_NATIVE_HANDLE_COUNT {
            return allocate_synthetic_handle();
        }
        for _ in 0..BATCH_LENGTH {
            release_handle(create_native_request()?);
        }
    }
}

pub fn release_handle(handle: Request) {
    if is_synthetic(handle) {
        return FREE_SYNTHETIC_HANDLES.lock().push(handle);
    }
    let mut free_handles = FREE_HANDLES.lock();
    if free_handles.len() < MAX_FREE_HANDLE_COUNT || get_abi().family == Family::OpenMpi {
        return free_handles.push(handle);
    }
    drop(free_handles);
    free_native_request(handle);
}

/// Call this before the native library is finalized, which may report leaked requests.
pub fn free_unused_handles() {
    let handles = std::mem::take(&mut *FREE_HANDLES.lock());
    handles.into_iter().for_each(free_native_request);
}

fn free_native_request(handle: Request) {
    NATIVE_HANDLE_COUNT.fetch_sub(1, Ordering::Relaxed);
    // The native library has reported a failure to the error handler.
    let _ =
        native::complete_generalized_request(handle).and_then(|()| native::free_request(&mut Variable::new(handle)));
}
