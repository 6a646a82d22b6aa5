//! The use of `receive_buffer` by both paths of a rank.
//!
//! A stored payload cannot be evicted, so the path that refills freed room first would keep all of it. While the program
//! receives stored payload, each path therefore leaves room for the other's deferred payloads, up to half.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::rank::receive::deferred_cache::DeferredCache;
use crate::rank::resources::RESERVE_DIVISOR;

/// A payload with a charge of up to this many bytes is usually a control message. A program may keep receiving those
/// while it waits for a send that needs the other path's room, so their releases do not count.
const MAX_CONTROL_CHARGE: u64 = 4 << 10;

/// The path on which a payload arrives.
#[derive(Clone, Copy)]
pub(crate) enum Path {
    Local,
    WideArea,
}

/// Counts stored payload, cached payload, and the push credit with which site-local senders may add payload unrequested.
pub struct ReceiveBudget {
    capacity: u64,
    used_bytes: AtomicU64,
    /// The part of `used_bytes` that is push credit.
    credit_bytes: AtomicU64,
    /// Only the wide area adds to it, but a payload of either path evicts from it.
    cache: Mutex<DeferredCache>,
    /// The part of `used_bytes` that is in `cache`. It changes only under that lock.
    cached_bytes: AtomicU64,
    /// Whether only push credit keeps a deferred payload of the wide area from being stored.
    is_recall_requested: AtomicBool,
    /// The part of `used_bytes` that is stored payload of the wide area.
    wide_area_bytes: AtomicU64,
    /// The part of `wide_area_bytes` that was read ahead, and may lie in the reserve.
    read_ahead_bytes: AtomicU64,
    /// By path, the length of the payloads that wait for room.
    deferred_bytes: [AtomicU64; 2],
    /// Whether a payload above `MAX_CONTROL_CHARGE` has been released in the current period, and in the previous one.
    has_release: [AtomicBool; 2],
}

/// The bytes that a payload takes of a [`ReceiveBudget`], and the total use up to which it may take them.
#[derive(Clone, Copy)]
pub struct PayloadCharge {
    byte_count: u64,
    max_used_bytes: u64,
}

impl PayloadCharge {
    #[inline]
    fn fits_beside(self, used_bytes: u64) -> bool {
        used_bytes.saturating_add(self.byte_count) <= self.max_used_bytes
    }
}

impl ReceiveBudget {
    pub(crate) fn new(capacity: u64) -> Self {
        Self {
            capacity,
            used_bytes: 0.into(),
            credit_bytes: 0.into(),
            cache: Mutex::default(),
            cached_bytes: 0.into(),
            is_recall_requested: false.into(),
            wide_area_bytes: 0.into(),
            read_ahead_bytes: 0.into(),
            deferred_bytes: Default::default(),
            has_release: Default::default(),
        }
    }

    /// Returns `receive_buffer`.
    #[inline]
    pub fn get_capacity(&self) -> u64 {
        self.capacity
    }

    #[inline]
    pub(crate) fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }

    /// Returns a charge of `byte_count` that leaves `reserved_bytes` free, unless it could then never fit.
    #[inline]
    pub fn create_charge(&self, byte_count: u64, reserved_bytes: u64) -> PayloadCharge {
        let limit = self.capacity - reserved_bytes;
        PayloadCharge { byte_count, max_used_bytes: if byte_count <= limit { limit } else { self.capacity } }
    }

    /// Like [`create_charge`](Self::create_charge) for a site-local payload. If `is_backlog`, it also leaves room for the
    /// wide area.
    #[inline]
    pub fn create_local_charge(&self, byte_count: u64, reserved_bytes: u64, is_backlog: bool) -> PayloadCharge {
        // Read-ahead takes its room from the free part of the reserve, not from the part that short payloads may fill.
        let charge = self.create_charge(byte_count, reserved_bytes.saturating_sub(self.get_read_ahead_bytes()));
        if is_backlog { self.leave_room(charge, Path::WideArea) } else { charge }
    }

    /// Returns the charge of a payload from another site. Only one that could otherwise never fit displaces the cache.
    pub(crate) fn create_wide_area_charge(&self, length: u64) -> PayloadCharge {
        self.leave_room(self.create_charge(length, self.capacity / RESERVE_DIVISOR), Path::Local)
    }

    /// Lowers the limit of `charge` by the room that the deferred payloads of `other_path` are due. Without recent
    /// releases they are due none: the program may be waiting for the send that `charge` would complete.
    fn leave_room(&self, mut charge: PayloadCharge, other_path: Path) -> PayloadCharge {
        let deferred_bytes = self.deferred_bytes[other_path as usize].load(Ordering::Relaxed);
        if deferred_bytes > 0 && self.has_release.iter().any(|flag| flag.load(Ordering::Relaxed)) {
            let wide_area_bytes = self.wide_area_bytes.load(Ordering::Relaxed);
            let stored_bytes = match other_path {
                Path::WideArea => wide_area_bytes,
                Path::Local => self.count_stored_bytes().saturating_sub(wide_area_bytes),
            };
            let common_bytes = self.capacity - self.capacity / RESERVE_DIVISOR;
            if let due_bytes @ 1.. = (common_bytes / 2).saturating_sub(stored_bytes).min(deferred_bytes) {
                charge.max_used_bytes = common_bytes - due_bytes;
            }
        }
        charge
    }

    /// Starts the next period of `has_release`.
    pub(crate) fn start_release_period(&self) {
        self.has_release[1].store(self.has_release[0].swap(false, Ordering::Relaxed), Ordering::Relaxed);
    }

    pub(crate) fn set_wide_area_bytes(&self, byte_count: u64) {
        self.wide_area_bytes.store(byte_count, Ordering::Relaxed);
    }

    #[inline]
    pub(crate) fn get_read_ahead_bytes(&self) -> u64 {
        self.read_ahead_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn set_read_ahead_bytes(&self, byte_count: u64) {
        self.read_ahead_bytes.store(byte_count, Ordering::Relaxed);
    }

    pub(crate) fn add_deferred_bytes(&self, path: Path, byte_count: u64) {
        self.deferred_bytes[path as usize].fetch_add(byte_count, Ordering::Relaxed);
    }

    pub(crate) fn remove_deferred_bytes(&self, path: Path, byte_count: u64) {
        self.deferred_bytes[path as usize].fetch_sub(byte_count, Ordering::Relaxed);
    }

    /// Counts a site-local payload of `length` bytes that waits for room.
    pub fn add_local_deferral(&self, length: u64) {
        self.add_deferred_bytes(Path::Local, length);
    }

    /// Undoes [`add_local_deferral`](Self::add_local_deferral).
    pub fn remove_local_deferral(&self, length: u64) {
        self.remove_deferred_bytes(Path::Local, length);
    }

    /// Returns whether [`try_add_payload`](Self::try_add_payload) would add `charge` now.
    #[inline]
    pub fn has_room(&self, charge: PayloadCharge) -> bool {
        charge.fits_beside(self.count_uncached_bytes())
    }

    /// Returns whether it would do so once all push credit has been returned.
    pub fn has_room_without_credit(&self, charge: PayloadCharge) -> bool {
        charge.fits_beside(self.count_stored_bytes())
    }

    fn count_stored_bytes(&self) -> u64 {
        self.count_uncached_bytes().saturating_sub(self.credit_bytes.load(Ordering::Relaxed))
    }

    #[inline]
    fn count_uncached_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed).saturating_sub(self.get_cached_bytes())
    }

    #[inline]
    pub(crate) fn get_cached_bytes(&self) -> u64 {
        self.cached_bytes.load(Ordering::Relaxed)
    }

    /// Adds `charge` if it fits without the cache, which then gives up what exceeds the capacity.
    #[inline]
    pub fn try_add_payload(&self, charge: PayloadCharge) -> bool {
        if self.try_add_charge(charge, 0) {
            return true;
        }
        // A thread that waits beside a full budget must not keep taking a lock that the wide area needs.
        if !self.has_room(charge) {
            return false;
        }
        let mut cache = self.cache.lock();
        let is_added = self.try_add_charge(charge, self.get_cached_bytes());
        if is_added {
            self.update_locked_cache(&mut cache, 0, |_| {});
        }
        is_added
    }

    #[inline]
    fn try_add_charge(&self, charge: PayloadCharge, evictable_bytes: u64) -> bool {
        let add_charge = |used| charge.fits_beside(used - evictable_bytes).then(|| used + charge.byte_count);
        self.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_charge).is_ok()
    }

    /// Applies `update`, which adds at most `added_bytes`, to the cache. That gives up what the budget lacks.
    pub(crate) fn update_cache<R>(&self, added_bytes: u64, update: impl FnOnce(&mut DeferredCache) -> R) -> R {
        self.update_locked_cache(&mut self.cache.lock(), added_bytes, update)
    }

    fn update_locked_cache<R>(
        &self,
        cache: &mut DeferredCache,
        added_bytes: u64,
        update: impl FnOnce(&mut DeferredCache) -> R,
    ) -> R {
        let old_bytes = self.get_cached_bytes();
        let capacity = self.resize_charge(old_bytes, (old_bytes + added_bytes).min(self.capacity / RESERVE_DIVISOR));
        cache.set_capacity(capacity);
        let result = update(cache);
        self.cached_bytes.store(cache.get_used_bytes(), Ordering::Relaxed);
        self.release_bytes(capacity - self.get_cached_bytes());
        result
    }

    /// Returns the `byte_count` bytes that a stored payload was charged.
    #[inline]
    pub fn release_payload(&self, byte_count: u64) {
        if byte_count > MAX_CONTROL_CHARGE {
            self.has_release[0].store(true, Ordering::Relaxed);
        }
        self.release_bytes(byte_count);
    }

    #[inline]
    fn release_bytes(&self, byte_count: u64) {
        self.used_bytes.fetch_sub(byte_count, Ordering::Relaxed);
    }

    /// Replaces a charge of `old_bytes` with as much of `max_bytes` as fits, and returns that.
    fn resize_charge(&self, old_bytes: u64, max_bytes: u64) -> u64 {
        let mut new_bytes = 0;
        _ = self.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |used| {
            new_bytes = max_bytes.min(self.capacity.saturating_sub(used - old_bytes));
            Some(used - old_bytes + new_bytes)
        });
        new_bytes
    }

    /// Adds `charge` as push credit, if it fits.
    pub fn try_add_credit(&self, charge: PayloadCharge) -> bool {
        let is_added = self.try_add_charge(charge, 0);
        if is_added {
            self.credit_bytes.fetch_add(charge.byte_count, Ordering::Relaxed);
        }
        is_added
    }

    /// Returns `byte_count` bytes of push credit.
    pub fn release_credit(&self, byte_count: u64) {
        self.credit_bytes.fetch_sub(byte_count, Ordering::Relaxed);
        self.release_bytes(byte_count);
    }

    /// Returns whether the wide area needs the room that push credit takes.
    pub fn is_recall_requested(&self) -> bool {
        self.is_recall_requested.load(Ordering::Relaxed)
    }

    pub(crate) fn set_recall_requested(&self, is_requested: bool) {
        self.is_recall_requested.store(is_requested, Ordering::Relaxed);
    }
}
