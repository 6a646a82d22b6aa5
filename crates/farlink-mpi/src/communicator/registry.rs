//! Finds the spanning communicator of a handle.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::abi::Comm;
use crate::call::Spanning;
use crate::error::Result;
use crate::handle_table::HandleTable;

const CACHE_LENGTH: usize = 4;

static COMMUNICATORS: HandleTable<Comm, Spanning> = HandleTable::new();
/// Increases after each change of a look-up's result.
static GENERATION: AtomicU64 = AtomicU64::new(0);

/// A thread's latest look-ups, the newest first. The `Rc` lets a call retain a communicator with plain instructions.
struct Cache {
    generation: u64,
    entries: Vec<(Comm, Option<Rc<Spanning>>)>,
}

thread_local!(static CACHE: RefCell<Cache> = const { RefCell::new(Cache { generation: 0, entries: Vec::new() }) });

fn get_thread_id() -> usize {
    thread_local!(static MARKER: u8 = const { 0 });
    MARKER.with(|marker| std::ptr::from_ref(marker) as usize)
}

pub fn find_communicator(handle: Comm) -> Option<Spanning> {
    // During a free, the handle is valid in that thread's attribute callbacks. Other threads may see it reused.
    COMMUNICATORS.find(handle).filter(|found| {
        let id = found.freeing_thread.load(Ordering::Relaxed);
        id == 0 || id == get_thread_id()
    })
}

/// Like `find_communicator`, without an atomic read-modify-write instruction. Each of those waits for the native
/// library's pending stores to shared memory, which costs a site-local message tens of nanoseconds.
#[inline]
pub fn find_cached_communicator(handle: Comm) -> Option<Rc<Spanning>> {
    let generation = GENERATION.load(Ordering::Acquire);
    let search_cache = |cache: &RefCell<Cache>| {
        let cache = cache.borrow();
        let entry = cache.entries.iter().find(|entry| entry.0 == handle && cache.generation == generation);
        entry.map(|entry| entry.1.clone())
    };
    CACHE.try_with(search_cache).ok().flatten().unwrap_or_else(|| fill_cache(handle, generation))
}

#[cold]
fn fill_cache(handle: Comm, generation: u64) -> Option<Rc<Spanning>> {
    let found = find_communicator(handle).map(Rc::new);
    // The cache is gone if the program calls MPI while the thread exits.
    let _ = CACHE.try_with(|cache| {
        let cache = &mut *cache.borrow_mut();
        let is_current = std::mem::replace(&mut cache.generation, generation) == generation;
        cache.entries.truncate(if is_current { CACHE_LENGTH - 1 } else { 0 });
        cache.entries.insert(0, (handle, found.clone()));
    });
    found
}

pub(super) fn insert_communicator(communicator: Spanning) {
    COMMUNICATORS.insert(communicator.handle, communicator);
    GENERATION.fetch_add(1, Ordering::Release);
}

/// Removes `communicator` if `free_handle` succeeds.
pub(super) fn remove_communicator(communicator: &Spanning, free_handle: impl FnOnce() -> Result<()>) -> Result<()> {
    communicator.freeing_thread.store(get_thread_id(), Ordering::Relaxed);
    GENERATION.fetch_add(1, Ordering::Release);
    let result = free_handle();
    COMMUNICATORS.update(|entries| {
        if result.is_err() {
            communicator.freeing_thread.store(0, Ordering::Relaxed);
        } else if entries.get(&communicator.handle).is_some_and(|entry| Arc::ptr_eq(entry, communicator)) {
            entries.remove(&communicator.handle);
        }
    });
    GENERATION.fetch_add(1, Ordering::Release);
    result
}
