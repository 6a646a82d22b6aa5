//! The unused buffers of all streams, so that a stream holds memory only for bytes in transit.

use parking_lot::Mutex;

/// The most bytes that a pool keeps.
const MAX_POOL_SIZE: usize = 8 << 20;

/// Buffers, and the sum of their capacities.
pub(super) struct BufferPool(Mutex<(Vec<Vec<u8>>, usize)>);

impl BufferPool {
    pub(super) const fn new() -> Self {
        Self(Mutex::new((Vec::new(), 0)))
    }

    /// Returns the buffer that was added last, or an empty one.
    pub(super) fn take_buffer(&self) -> Vec<u8> {
        let (buffers, size) = &mut *self.0.lock();
        buffers.pop().inspect(|buffer| *size -= buffer.capacity()).unwrap_or_default()
    }

    /// Keeps `buffer` with its content, unless the pool is full.
    pub(super) fn add_buffer(&self, buffer: Vec<u8>) {
        let (buffers, size) = &mut *self.0.lock();
        if *size + buffer.capacity() <= MAX_POOL_SIZE {
            *size += buffer.capacity();
            buffers.push(buffer);
        }
    }
}
