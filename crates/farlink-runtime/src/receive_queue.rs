//! Receives that were posted while another thread held the engine's lock, and that a holder passes to the engine.
//!
//! A program that posts thousands of receives thus runs beside the thread that matches the arriving messages.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

pub(crate) struct ReceiveQueue<T> {
    entries: Mutex<Vec<T>>,
    /// Whether an entry has not reached the engine. It changes only under the lock of `entries`.
    is_in_use: AtomicBool,
}

impl<T> Default for ReceiveQueue<T> {
    fn default() -> Self {
        Self { entries: Mutex::default(), is_in_use: AtomicBool::new(false) }
    }
}

impl<T> ReceiveQueue<T> {
    /// Returns whether an entry has not reached the engine. A later receive must then follow it.
    #[inline]
    pub fn is_in_use(&self) -> bool {
        self.is_in_use.load(Ordering::Acquire)
    }

    /// Appends `entry`. Returns whether the caller must make a thread call [`drain_entries`](Self::drain_entries).
    pub fn push_entry(&self, entry: T) -> bool {
        let mut entries = self.entries.lock();
        entries.push(entry);
        self.is_in_use.store(true, Ordering::Release);
        entries.len() == 1
    }

    /// Passes the entries to `post` in order. The caller holds the engine's lock.
    #[inline]
    pub fn drain_entries(&self, post: impl FnMut(T)) {
        if self.is_in_use() {
            let batch = std::mem::take(&mut *self.entries.lock());
            batch.into_iter().for_each(post);
            let entries = self.entries.lock();
            self.is_in_use.store(!entries.is_empty(), Ordering::Release);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_is_in_use_until_its_last_entry_is_posted_and_each_batch_requests_a_drain() {
        let (queue, mut posted) = (ReceiveQueue::default(), Vec::new());
        assert_eq!([0, 1].map(|entry| queue.push_entry(entry)), [true, false]);
        queue.drain_entries(|entry| {
            assert!(queue.is_in_use() && (entry == 0 || queue.push_entry(2)));
            posted.push(entry);
        });
        assert!(queue.is_in_use());
        queue.drain_entries(|entry| posted.push(entry));
        assert_eq!((queue.is_in_use(), posted), (false, vec![0, 1, 2]));
    }
}
