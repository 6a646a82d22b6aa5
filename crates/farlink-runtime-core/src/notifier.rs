//! Wakes the threads that wait for a condition, at the cost of one fence and one load when there are none.
//!
//! `tests/loom.rs` of `farlink-local` compiles this file against loom's primitives, so it depends on `crate::sync` only.

use std::sync::PoisonError;
use std::time::Instant;

use crate::sync::{AtomicU64, Condvar, Mutex, Ordering, fence};

/// An event count. The mutex guards only the counter, so no thread holds it during other work.
#[derive(Default)]
pub struct Notifier {
    sleeper_count: AtomicU64,
    epoch: Mutex<u64>,
    epoch_changed: Condvar,
}

impl Notifier {
    /// Makes every sleeping thread evaluate its condition again. Call it after the change.
    #[inline]
    pub fn notify_all(&self) {
        // Pairs with the fence in `sleep_until`: either this thread sees the sleeper, or the sleeper sees the change.
        fence(Ordering::SeqCst);
        if self.sleeper_count.load(Ordering::Relaxed) > 0 {
            *self.epoch.lock().unwrap_or_else(PoisonError::into_inner) += 1;
            self.epoch_changed.notify_all();
        }
    }

    /// Sleeps until `condition` holds or `deadline` passes, and returns the last value of `condition`.
    pub fn sleep_until(&self, deadline: Option<Instant>, mut condition: impl FnMut() -> bool) -> bool {
        self.sleeper_count.fetch_add(1, Ordering::Relaxed);
        fence(Ordering::SeqCst);
        let lock_epoch = || self.epoch.lock().unwrap_or_else(PoisonError::into_inner);
        let is_satisfied = loop {
            let observed_epoch = *lock_epoch();
            if condition() {
                break true;
            }
            let epoch = lock_epoch();
            match deadline.map(|deadline| deadline.saturating_duration_since(Instant::now())) {
                Some(timeout) if timeout.is_zero() => break false,
                _ if *epoch != observed_epoch => {}
                Some(timeout) => drop(self.epoch_changed.wait_timeout(epoch, timeout)),
                None => drop(self.epoch_changed.wait(epoch)),
            }
        };
        self.sleeper_count.fetch_sub(1, Ordering::Relaxed);
        is_satisfied
    }
}
