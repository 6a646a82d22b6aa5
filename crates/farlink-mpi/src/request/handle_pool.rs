//! The handles of Farlink's requests: generalized requests, which stay pending in the native library and are reused.

use parking_lot::Mutex;

use crate::abi::{Address, Request};
use crate::error::Result;
use crate::native::{self, Variable};

/// Handles that are created together are neighbors in memory, and so do not collide in the set of pending ones.
const BATCH_LENGTH: usize = 32;

/// Further handles return to the native library, whose requests are limited: MPICH 4.0 has 262,144.
pub(super) const MAX_FREE_HANDLE_COUNT: usize = 8192;

static FREE_HANDLES: Mutex<Vec<Request>> = Mutex::new(Vec::new());

pub fn allocate_handle() -> Result<Request> {
    extern "C" fn do_nothing(_state: usize) -> i32 {
        0
    }
    loop {
        if let Some(handle) = FREE_HANDLES.lock().pop() {
            return Ok(handle);
        }
        for _ in 0..BATCH_LENGTH {
            release_handle(native::start_generalized_request(do_nothing, do_nothing, do_nothing, Address::NULL)?);
        }
    }
}

pub fn release_handle(handle: Request) {
    let mut free_handles = FREE_HANDLES.lock();
    if free_handles.len() < MAX_FREE_HANDLE_COUNT {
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
    // The native library has reported a failure to the error handler.
    let _ =
        native::complete_generalized_request(handle).and_then(|()| native::free_request(&mut Variable::new(handle)));
}
