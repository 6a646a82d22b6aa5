//! Tells with one load that a request is still pending, without a look-up or a lock. See `journal/mpi-waiting.md`.
//!
//! A direct-mapped table marks the handles of requests whose completion will remove the mark. A handle without one, as
//! after a collision, says nothing. A sleeping thread *watches* the requests that can end its wait, and no other wakes it.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{RawWaker, RawWakerVTable, Waker};

use crate::abi::{Request, get_abi};
use crate::transfer::progress;

const SLOT_COUNT: usize = 1 << 17;
/// A request of Open MPI has more than 128 bytes. Neighboring requests thus have neighboring slots.
const POINTER_SHIFT: u32 = 7;
/// No handle has these bits.
const PENDING_BIT: usize = 1 << 54;
const WATCHED_BIT: usize = 1 << 55;

/// The last handle of each slot, with the bits above.
static SLOTS: [AtomicUsize; SLOT_COUNT] = [const { AtomicUsize::new(0) }; SLOT_COUNT];

/// A view of the table for the library's kind of handles.
#[derive(Clone, Copy)]
pub struct PendingSet {
    shift: u32,
}

/// Returns a waker that removes `handle` from the set. It allocates nothing.
#[allow(unsafe_code)]
fn create_waker(handle: Request) -> Waker {
    fn remove_handle(data: *const ()) {
        PendingSet::get_set().remove_handle(Request(data.addr()));
    }
    static TABLE: RawWakerVTable =
        RawWakerVTable::new(|data| RawWaker::new(data, &TABLE), remove_handle, remove_handle, |_| {});
    // SAFETY: the data is an integer, which owns nothing and which any thread may use.
    unsafe { Waker::new(std::ptr::without_provenance(handle.0), &TABLE) }
}

impl PendingSet {
    #[inline(always)]
    pub fn get_set() -> Self {
        Self { shift: if get_abi().is_open_mpi { POINTER_SHIFT } else { 0 } }
    }

    /// Returns a number that differs by little between handles that were created together.
    #[inline(always)]
    pub(super) fn compute_key(self, handle: Request) -> usize {
        handle.0 >> self.shift
    }

    #[inline(always)]
    fn get_slot(self, handle: Request) -> &'static AtomicUsize {
        let key = self.compute_key(handle);
        // MPICH's preallocated and other requests differ only in bit 30. This moves it to a bit that neither uses.
        &SLOTS[(key ^ key >> 19) % SLOT_COUNT]
    }

    #[inline(always)]
    pub fn has_handle(self, handle: Request) -> bool {
        self.get_slot(handle).load(Ordering::Acquire) & !WATCHED_BIT == handle.0 | PENDING_BIT
    }

    /// Returns whether `handle` has left the set, which suggests a completed request of Farlink's.
    #[inline(always)]
    pub fn had_handle(self, handle: Request) -> bool {
        self.get_slot(handle).load(Ordering::Relaxed) == handle.0
    }

    /// Adds `handle` unless its slot is taken. Returns the waker that must then remove it.
    pub fn insert_handle(self, handle: Request) -> Option<Waker> {
        let take_slot = |value: usize| (value & PENDING_BIT == 0).then_some(handle.0 | PENDING_BIT);
        self.get_slot(handle).fetch_update(Ordering::AcqRel, Ordering::Acquire, take_slot).ok()?;
        Some(create_waker(handle))
    }

    /// Returns whether `handle` is in the set. Its removal then wakes the threads that sleep on watched requests.
    #[inline]
    pub fn watch_handle(self, handle: Request) -> bool {
        let (unwatched, watched) = (handle.0 | PENDING_BIT, handle.0 | PENDING_BIT | WATCHED_BIT);
        let watch = |value: usize| (value == unwatched).then_some(watched);
        self.get_slot(handle)
            .fetch_update(Ordering::AcqRel, Ordering::Acquire, watch)
            .map_or_else(|value| value == watched, |_| true)
    }

    pub fn remove_handle(self, handle: Request) {
        let remove = |value: usize| (value & !WATCHED_BIT == handle.0 | PENDING_BIT).then_some(handle.0);
        let result = self.get_slot(handle).fetch_update(Ordering::AcqRel, Ordering::Acquire, remove);
        if result.is_ok_and(|value| value & WATCHED_BIT != 0) {
            progress::notify_watchers();
        }
    }
}
