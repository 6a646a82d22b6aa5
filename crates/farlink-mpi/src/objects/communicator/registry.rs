//! Finds the spanning communicator of a handle.

use std::ptr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::{Communicator, Spanning};
use crate::abi::Comm;
use crate::abi::error::Result;
use crate::state::handle_table::HandleTable;

const BUCKET_BITS: u32 = 12;

static COMMUNICATORS: HandleTable<Comm, Spanning> = HandleTable::new();
/// The number of spanning communicators whose handles have each hash. It answers most look-ups of other handles with a
/// plain load. An atomic read-modify-write instruction waits for the native library's pending stores to shared memory,
/// which costs a site-local message tens of nanoseconds.
///
/// A handle reaches another thread only through the program's own synchronization, so relaxed order suffices.
static BUCKETS: [AtomicUsize; 1 << BUCKET_BITS] = [const { AtomicUsize::new(0) }; 1 << BUCKET_BITS];

#[inline(always)]
fn get_bucket(handle: Comm) -> &'static AtomicUsize {
    &BUCKETS[handle.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (usize::BITS - BUCKET_BITS)]
}

fn get_thread_id() -> usize {
    thread_local!(static MARKER: u8 = const { 0 });
    MARKER.with(|marker| ptr::from_ref(marker) as usize)
}

#[inline]
pub fn find_communicator(handle: Comm) -> Option<Spanning> {
    if !may_span_sites(handle) {
        return None;
    }
    // During a free, the handle is valid in that thread's attribute callbacks. Other threads may see it reused.
    COMMUNICATORS.find_value(handle).filter(|found| {
        let id = found.freeing_thread.load(Ordering::Relaxed);
        id == 0 || id == get_thread_id()
    })
}

/// Serves Farlink's own threads. They must hold no reference, because the drop of the last one calls the native library.
pub fn inspect_communicator<T>(handle: Comm, inspect: impl FnOnce(&Communicator) -> T) -> Option<T> {
    COMMUNICATORS.update(|entries| entries.get(&handle).map(|communicator| inspect(communicator)))
}

/// Returns false only for a communicator within the site.
#[inline(always)]
pub fn may_span_sites(handle: Comm) -> bool {
    get_bucket(handle).load(Ordering::Relaxed) != 0
}

pub(super) fn insert_communicator(communicator: Spanning) {
    get_bucket(communicator.handle).fetch_add(1, Ordering::Relaxed);
    COMMUNICATORS.insert(communicator.handle, communicator);
}

/// Removes `communicator` if `free_handle` succeeds.
pub(super) fn remove_communicator(communicator: &Spanning, free_handle: impl FnOnce() -> Result<()>) -> Result<()> {
    let (handle, bucket) = (communicator.handle, get_bucket(communicator.handle));
    communicator.freeing_thread.store(get_thread_id(), Ordering::Relaxed);
    let result = free_handle();
    COMMUNICATORS.update(|entries| {
        if result.is_err() {
            return communicator.freeing_thread.store(0, Ordering::Relaxed);
        }
        bucket.fetch_sub(1, Ordering::Relaxed);
        if entries.get(&handle).is_some_and(|entry| Arc::ptr_eq(entry, communicator)) {
            entries.remove(&handle);
        }
    });
    result
}
