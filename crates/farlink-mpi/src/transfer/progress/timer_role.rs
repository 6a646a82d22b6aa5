//! Lets one sleeping thread keep the native library's schedule, so that the others of its rank need not wake for it.

use std::sync::atomic::{AtomicBool, Ordering};

static IS_TAKEN: AtomicBool = AtomicBool::new(false);

/// One wait's claim to that role, which it keeps until it ends.
#[derive(Default)]
pub struct TimerRole {
    is_held: bool,
}

impl TimerRole {
    /// Returns whether this wait has the role, which it takes if no other has.
    pub fn try_take(&mut self) -> bool {
        self.is_held = self.is_held || !IS_TAKEN.swap(true, Ordering::Relaxed);
        self.is_held
    }

    pub fn is_vacant() -> bool {
        !IS_TAKEN.load(Ordering::Relaxed)
    }
}

impl Drop for TimerRole {
    fn drop(&mut self) {
        if self.is_held {
            IS_TAKEN.store(false, Ordering::Relaxed);
            super::notify_watchers();
        }
    }
}
