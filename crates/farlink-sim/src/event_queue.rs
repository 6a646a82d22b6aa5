//! Events ordered by virtual time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

/// A priority queue in which events of equal time keep their insertion order.
pub struct EventQueue<E> {
    /// From the most significant bit: the time in nanoseconds, the insertion count, and the index into `events`.
    /// The heap is the simulator's hottest structure, and one integer is compared without a branch.
    keys: BinaryHeap<Reverse<u128>>,
    events: Vec<Option<E>>,
    free_indexes: Vec<usize>,
    pushed_count: u64,
}

const INDEX_BITS: u32 = 26;

impl<E> EventQueue<E> {
    pub fn new() -> Self {
        Self { keys: BinaryHeap::new(), events: Vec::new(), free_indexes: Vec::new(), pushed_count: 0 }
    }

    pub fn push_event(&mut self, time: Duration, event: E) {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            assert!(self.events.len() < 1 << INDEX_BITS, "more than 2^{INDEX_BITS} events are pending");
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[index] = Some(event);
        self.pushed_count += 1;
        self.keys.push(Reverse(time.as_nanos() << 64 | u128::from(self.pushed_count << INDEX_BITS | index as u64)));
    }

    pub fn get_next_time(&self) -> Option<Duration> {
        self.keys.peek().map(|Reverse(key)| Duration::from_nanos((key >> 64) as u64))
    }

    /// Removes the earliest event if it is due at `now`.
    pub fn pop_event(&mut self, now: Duration) -> Option<E> {
        self.keys.peek().filter(|Reverse(key)| key >> 64 <= now.as_nanos())?;
        let index = self.keys.pop()?.0 as usize % (1 << INDEX_BITS);
        self.free_indexes.push(index);
        self.events[index].take()
    }
}
