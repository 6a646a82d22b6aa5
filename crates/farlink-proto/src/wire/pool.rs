//! Recycling of chunk-sized buffers.
//!
//! The system allocator returns blocks of this size to the kernel, so each new one would cost a page fault for every
//! 4 KiB. The pool belongs to the process, because buffers are released on other threads than they are filled on.
//!
//! The buffer that a thread has released last is probably in its core's cache. So only that thread reuses it
//! (journal/cost-of-each-byte.md).

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;

use super::frame::MAX_PAYLOAD_LENGTH;

/// Shorter buffers are allocated exactly. Longer ones have a power of two, so a buffer is never twice its content.
const MIN_POOLED_LENGTH: usize = 16 << 10;
const CLASS_COUNT: usize = 1 + (MAX_PAYLOAD_LENGTH / MIN_POOLED_LENGTH).ilog2() as usize;
const DEFAULT_IDLE_BYTES: usize = 16 << 20;
/// Only this many of the latest idle buffers of a class can be bound to a thread, which limits each search.
const RECENT_BUFFER_COUNT: usize = 16;

static POOL: Mutex<Pool> = Mutex::new(Pool::new());

/// Returns the index of the size class of `length`, if it is pooled.
fn find_class(length: usize) -> Option<usize> {
    let is_pooled = (MIN_POOLED_LENGTH..=MAX_PAYLOAD_LENGTH).contains(&length);
    is_pooled.then(|| (length.next_power_of_two() / MIN_POOLED_LENGTH).ilog2() as usize)
}

/// Returns a number that no other running thread has. `ThreadId` would allocate a handle on a thread of the program.
fn get_thread_key() -> usize {
    thread_local!(static MARKER: u8 = const { 0 });
    MARKER.with(|marker| std::ptr::from_ref(marker).addr())
}

struct IdleBuffer {
    /// The pool's `release_count` at its release.
    release_index: u64,
    /// The thread that has released it, unless that has released another one of its class since.
    thread_key: Option<usize>,
    storage: Vec<u8>,
}

struct Pool {
    /// The idle buffers of each class, in the order of their release.
    classes: [VecDeque<IdleBuffer>; CLASS_COUNT],
    idle_bytes: usize,
    idle_limit: usize,
    /// The largest reservations of the previous and the current period, which raise `idle_limit`.
    reserved_bytes: [usize; 2],
    release_count: u64,
}

impl Pool {
    const fn new() -> Self {
        Self {
            classes: [const { VecDeque::new() }; CLASS_COUNT],
            idle_bytes: 0,
            idle_limit: DEFAULT_IDLE_BYTES,
            reserved_bytes: [0; 2],
            release_count: 0,
        }
    }

    fn find_recent_buffer(&self, class: usize, thread_key: Option<usize>) -> Option<usize> {
        let mut recent_buffers = self.classes[class].iter().enumerate().rev().take(RECENT_BUFFER_COUNT);
        recent_buffers.find(|(_, buffer)| buffer.thread_key == thread_key).map(|(index, _)| index)
    }

    /// Returns the thread's own buffer, or else the latest one that is not bound to another thread.
    fn take_buffer(&mut self, class: usize, thread_key: usize) -> Option<Vec<u8>> {
        let index = (self.find_recent_buffer(class, Some(thread_key)))
            .or_else(|| self.find_recent_buffer(class, None))
            .or_else(|| self.classes[class].len().checked_sub(RECENT_BUFFER_COUNT + 1))?;
        let storage = self.classes[class].remove(index)?.storage;
        self.idle_bytes -= storage.len();
        Some(storage)
    }

    /// Returns the buffers that exceed the limit, which have been idle longest. The caller frees them without the lock.
    fn release_buffer(&mut self, class: usize, thread_key: usize, storage: Vec<u8>) -> Vec<Vec<u8>> {
        self.release_count += 1;
        self.idle_bytes += storage.len();
        if let Some(index) = self.find_recent_buffer(class, Some(thread_key)) {
            self.classes[class][index].thread_key = None;
        }
        let (release_index, thread_key) = (self.release_count, Some(thread_key));
        self.classes[class].push_back(IdleBuffer { release_index, thread_key, storage });
        self.remove_excess()
    }

    fn remove_excess(&mut self) -> Vec<Vec<u8>> {
        let mut excess = Vec::new();
        while self.idle_bytes > self.idle_limit.max(self.reserved_bytes[0]).max(self.reserved_bytes[1])
            && let Some(oldest) = self
                .classes
                .iter_mut()
                .min_by_key(|class| class.front().map_or(u64::MAX, |buffer| buffer.release_index))
            && let Some(IdleBuffer { storage, .. }) = oldest.pop_front()
        {
            self.idle_bytes -= storage.len();
            excess.push(storage);
        }
        excess
    }
}

/// A buffer of fixed length and unspecified content, which returns to the pool when it is dropped.
#[derive(Debug, Default)]
pub struct PooledBuffer {
    storage: Vec<u8>,
    length: usize,
}

impl PooledBuffer {
    /// Returns a buffer of `length` bytes.
    pub fn allocate(length: usize) -> Self {
        let Some(class) = find_class(length) else { return Self { storage: vec![0; length], length } };
        let recycled = POOL.lock().take_buffer(class, get_thread_key());
        Self { storage: recycled.unwrap_or_else(|| vec![0; MIN_POOLED_LENGTH << class]), length }
    }

    /// Sets the most memory that this process keeps in idle buffers.
    pub fn limit_idle_bytes(byte_count: u64) {
        POOL.lock().idle_limit = byte_count as usize;
    }

    /// Lets up to `byte_count` bytes stay idle until the second call of `renew_idle_reservation`.
    pub(crate) fn reserve_idle_bytes(byte_count: u64) {
        let current = &mut POOL.lock().reserved_bytes[1];
        *current = (byte_count as usize).max(*current);
    }

    /// Starts a period of reservations, and frees the buffers that only expired ones have kept.
    pub(crate) fn renew_idle_reservation() {
        let mut pool = POOL.lock();
        pool.reserved_bytes = [pool.reserved_bytes[1], 0];
        let excess = pool.remove_excess();
        drop(pool);
        drop(excess);
    }

    /// Returns the memory that a buffer of `length` bytes takes.
    pub(crate) fn compute_capacity(length: usize) -> usize {
        find_class(length).map_or(length, |class| MIN_POOLED_LENGTH << class)
    }

    /// Returns a buffer with the contents of `slices`, one after another.
    pub fn concatenate_slices(slices: &[&[u8]]) -> Self {
        let mut buffer = Self::allocate(slices.iter().map(|slice| slice.len()).sum());
        let mut offset = 0;
        for slice in slices {
            buffer.storage[offset..offset + slice.len()].copy_from_slice(slice);
            offset += slice.len();
        }
        buffer
    }

    /// Shortens the buffer to at most `length` bytes.
    pub fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
    }

    /// Makes the buffer immutable. It returns to the pool when the last reference is dropped.
    pub fn into_bytes(self) -> Bytes {
        if self.length == 0 { Bytes::new() } else { Bytes::from_owner(self) }
    }
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.storage[..self.length]
    }
}

impl AsMut<[u8]> for PooledBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.storage[..self.length]
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        if let Some(class) = find_class(self.storage.len()) {
            let excess = POOL.lock().release_buffer(class, get_thread_key(), std::mem::take(&mut self.storage));
            drop(excess);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_of_a_new_size_replace_those_that_are_idle_longest() {
        let mut pool = Pool::new();
        for class in [CLASS_COUNT - 1, 0] {
            let length = MIN_POOLED_LENGTH << class;
            (0..2 * DEFAULT_IDLE_BYTES / length).for_each(|_| drop(pool.release_buffer(class, 0, vec![0; length])));
            assert_eq!((pool.idle_bytes, pool.classes[class].len()), (DEFAULT_IDLE_BYTES, DEFAULT_IDLE_BYTES / length));
        }
        assert_eq!(pool.take_buffer(CLASS_COUNT - 1, 0), None);
    }

    #[test]
    fn only_its_thread_reuses_the_buffer_that_it_has_released_last() {
        let mut pool = Pool::new();
        for (thread_key, value) in [(1, 10), (1, 11), (2, 20), (3, 30)] {
            pool.release_buffer(0, thread_key, vec![value]);
        }
        let values = [2, 2, 2, 1, 3].map(|thread_key| pool.take_buffer(0, thread_key).map(|storage| storage[0]));
        assert_eq!((values, pool.idle_bytes), ([Some(20), Some(10), None, Some(11), Some(30)], 0));
    }

    #[test]
    fn buffers_of_ended_threads_do_not_accumulate() {
        let mut pool = Pool::new();
        for thread_key in 0..1000 {
            let storage = pool.take_buffer(0, thread_key).unwrap_or_else(|| vec![0]);
            pool.release_buffer(0, thread_key, storage);
        }
        assert_eq!(pool.classes[0].len(), RECENT_BUFFER_COUNT + 1);
    }
}
