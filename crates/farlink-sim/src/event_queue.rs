//! Events ordered by virtual time.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::time::Duration;

/// A priority queue in which events of equal time keep their insertion order.
pub struct EventQueue<E> {
    heap: BinaryHeap<Entry<E>>,
    pushed_count: u64,
}

struct Entry<E> {
    key: (Duration, u64),
    event: E,
}

impl<E> EventQueue<E> {
    pub fn new() -> Self {
        Self { heap: BinaryHeap::new(), pushed_count: 0 }
    }

    pub fn push_event(&mut self, time: Duration, event: E) {
        self.pushed_count += 1;
        self.heap.push(Entry { key: (time, self.pushed_count), event });
    }

    pub fn get_next_time(&self) -> Option<Duration> {
        self.heap.peek().map(|entry| entry.key.0)
    }

    /// Removes the earliest event if it is due at `now`.
    pub fn pop_event(&mut self, now: Duration) -> Option<E> {
        (self.get_next_time()? <= now).then(|| self.heap.pop())?.map(|entry| entry.event)
    }
}

impl<E> Ord for Entry<E> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.key.cmp(&self.key)
    }
}

impl<E> PartialOrd for Entry<E> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<E> PartialEq for Entry<E> {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl<E> Eq for Entry<E> {}
