//! Recycling of chunk-sized buffers.
//!
//! The system allocator returns blocks of this size to the kernel, so each new one would cost a page fault for every
//! 4 KiB. The pool belongs to the process, because buffers are released on other threads than they are filled on.

use bytes::Bytes;
use parking_lot::Mutex;

use super::frame::MAX_PAYLOAD_LENGTH;

/// Shorter buffers are allocated exactly, so that a pooled buffer is never more than twice its content.
const MIN_POOLED_LENGTH: usize = MAX_PAYLOAD_LENGTH / 2;
const MAX_IDLE_BUFFER_COUNT: usize = 64;

static IDLE_BUFFERS: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

/// A buffer of fixed length and unspecified content, which returns to the pool when it is dropped.
#[derive(Debug, Default)]
pub(crate) struct PooledBuffer {
    storage: Vec<u8>,
    length: usize,
}

impl PooledBuffer {
    pub fn allocate(length: usize) -> Self {
        let storage = if (MIN_POOLED_LENGTH..=MAX_PAYLOAD_LENGTH).contains(&length) {
            let recycled = IDLE_BUFFERS.lock().pop();
            recycled.unwrap_or_else(|| vec![0; MAX_PAYLOAD_LENGTH])
        } else {
            vec![0; length]
        };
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
        if self.storage.len() == MAX_PAYLOAD_LENGTH {
            let mut idle_buffers = IDLE_BUFFERS.lock();
            if idle_buffers.len() < MAX_IDLE_BUFFER_COUNT {
                idle_buffers.push(std::mem::take(&mut self.storage));
            }
        }
    }
}
