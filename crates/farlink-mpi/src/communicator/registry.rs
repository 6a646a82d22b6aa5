//! Finds the spanning communicator of a handle.
#![allow(unsafe_code)]

use std::ptr;
use std::sync::Arc;
use std::sync::atomic::{AtomicPtr, AtomicUsize, Ordering};

use super::Communicator;
use crate::abi::Comm;
use crate::call::Spanning;
use crate::error::Result;
use crate::handle_table::HandleTable;

const BUCKET_BITS: u32 = 12;

static COMMUNICATORS: HandleTable<Comm, Spanning> = HandleTable::new();

/// Answers most look-ups with plain loads. An atomic read-modify-write instruction waits for the native library's
/// pending stores to shared memory, which costs a site-local message tens of nanoseconds.
///
/// It is written under the lock of `COMMUNICATORS`. A handle reaches another thread only through the program's own
/// synchronization, so relaxed order suffices.
struct Bucket {
    /// The number of spanning communicators whose handles have this bucket.
    count: AtomicUsize,
    /// The handle of one of them, or 0.
    handle: AtomicUsize,
    communicator: AtomicPtr<Communicator>,
}

static BUCKETS: [Bucket; 1 << BUCKET_BITS] = [const {
    Bucket { count: AtomicUsize::new(0), handle: AtomicUsize::new(0), communicator: AtomicPtr::new(ptr::null_mut()) }
}; 1 << BUCKET_BITS];

#[inline(always)]
fn get_bucket(handle: Comm) -> &'static Bucket {
    &BUCKETS[handle.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (usize::BITS - BUCKET_BITS)]
}

fn get_thread_id() -> usize {
    thread_local!(static MARKER: u8 = const { 0 });
    MARKER.with(|marker| ptr::from_ref(marker) as usize)
}

#[inline]
pub fn find_communicator(handle: Comm) -> Option<Spanning> {
    if get_bucket(handle).count.load(Ordering::Relaxed) == 0 {
        return None;
    }
    // During a free, the handle is valid in that thread's attribute callbacks. Other threads may see it reused.
    COMMUNICATORS.find_value(handle).filter(|found| {
        let id = found.freeing_thread.load(Ordering::Relaxed);
        id == 0 || id == get_thread_id()
    })
}

/// Returns the native rank of the peer `rank`, if it is at this site and `is_valid` holds or the communicator is
/// native. It may return `None` in any case.
#[inline(always)]
pub fn find_native_rank(handle: Comm, rank: i32, is_valid: impl FnOnce() -> bool) -> Option<i32> {
    let bucket = get_bucket(handle);
    if bucket.count.load(Ordering::Relaxed) == 0 {
        return Some(rank);
    }
    if bucket.handle.load(Ordering::Relaxed) != handle.0 || handle.0 == 0 || !is_valid() {
        return None;
    }
    // SAFETY: `COMMUNICATORS` retains the communicator until its handle has left the bucket, and a program may not free
    // a handle while another thread passes it to a call.
    unsafe { &*bucket.communicator.load(Ordering::Relaxed) }.find_native_rank(rank)
}

pub(super) fn insert_communicator(communicator: Spanning) {
    COMMUNICATORS.update(|entries| {
        let bucket = get_bucket(communicator.handle);
        bucket.count.fetch_add(1, Ordering::Relaxed);
        if bucket.handle.load(Ordering::Relaxed) == 0 {
            bucket.communicator.store(Arc::as_ptr(&communicator).cast_mut(), Ordering::Relaxed);
            bucket.handle.store(communicator.handle.0, Ordering::Relaxed);
        }
        entries.insert(communicator.handle, communicator)
    });
}

/// Removes `communicator` if `free_handle` succeeds.
pub(super) fn remove_communicator(communicator: &Spanning, free_handle: impl FnOnce() -> Result<()>) -> Result<()> {
    let (handle, bucket) = (communicator.handle, get_bucket(communicator.handle));
    communicator.freeing_thread.store(get_thread_id(), Ordering::Relaxed);
    COMMUNICATORS.update(|_| bucket.handle.compare_exchange(handle.0, 0, Ordering::Relaxed, Ordering::Relaxed).ok());
    let result = free_handle();
    COMMUNICATORS.update(|entries| {
        if result.is_err() {
            return communicator.freeing_thread.store(0, Ordering::Relaxed);
        }
        bucket.count.fetch_sub(1, Ordering::Relaxed);
        if entries.get(&handle).is_some_and(|entry| Arc::ptr_eq(entry, communicator)) {
            entries.remove(&handle);
        }
    });
    result
}
