//! The budget for the copies of buffered sends.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};

use crate::abi::{Address, Count};

pub static PROCESS_BUDGET: LazyLock<Arc<CopyBudget>> = LazyLock::new(Arc::default);

/// Limits the copies of buffered sends to the size of an attached buffer.
#[derive(Default)]
pub struct CopyBudget {
    capacity: AtomicU64,
    used: AtomicU64,
}

pub struct Charge(Arc<CopyBudget>, u64);

impl CopyBudget {
    pub fn set_capacity(&self, address: Address, size: Count) {
        // MPI_BUFFER_AUTOMATIC is a small integer in every ABI.
        let is_automatic = matches!((address.to_word() as isize).unsigned_abs(), 1..4096);
        self.capacity.store(if is_automatic { u64::MAX } else { size.0 as u64 }, Relaxed);
    }

    pub fn try_charge(self: &Arc<Self>, size: u64) -> Option<Charge> {
        let add = |used: u64| used.checked_add(size).filter(|sum| *sum <= self.capacity.load(Relaxed));
        self.used.fetch_update(Relaxed, Relaxed, add).is_ok().then(|| Charge(self.clone(), size))
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.used.fetch_sub(self.1, Relaxed);
    }
}
