//! Recycling of chunk-sized buffers.
//!
//! The system allocator returns blocks of this size to the kernel, so each new one would cost a page fault for every
//! 4 KiB. The pool belongs to the process, because buffers are released on other threads than they are filled on.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;

use super::frame::MAX_PAYLOAD_LENGTH;

/// Shorter buffers are allocated exactly. Longer ones have a power of two, so a buffer is never twice its content.
const MIN_POOLED_LENGTH: usize = 128 << 10;
const MAX_IDLE_BYTES: usize = 16 << 20;

/// The most recently used buffer, which may still be in a cache, is last.
static IDLE_BUFFERS: Mutex<VecDeque<Vec<u8>>> = Mutex::new(VecDeque::new());

fn is_pooled(length: usize) -> bool {
    (MIN_POOLED_LENGTH..=MAX_PAYLOAD_LENGTH).contains(&length)
}

/// A buffer of fixed length and unspecified content, which returns to the pool when it is dropped.
#[derive(Debug, Default)]
pub(crate) struct PooledBuffer {
    storage: Vec<u8>,
    length: usize,
}

impl PooledBuffer {
    pub fn allocate(length: usize) -> Self {
        if !is_pooled(length) {
            return Self { storage: vec![0; length], length };
        }
        let capacity = length.next_power_of_two();
        let mut idle_buffers = IDLE_BUFFERS.lock();
        let index = idle_buffers.iter().rposition(|buffer| buffer.len() == capacity);
        let recycled = index.and_then(|index| idle_buffers.remove(index));
        drop(idle_buffers);
        let storage = recycled.unwrap_or_else(|| vec![0; capacity]);
        Self { storage, length }
    }

    pub fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
    }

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
        if is_pooled(self.storage.len()) {
            let mut idle_buffers = IDLE_BUFFERS.lock();
            idle_buffers.push_back(std::mem::take(&mut self.storage));
            while idle_buffers.iter().map(Vec::len).sum::<usize>() > MAX_IDLE_BYTES {
                idle_buffers.pop_front();
            }
        }
    }
}
