//! The anonymous shared memory of one connection: a ring for each direction.
//!
//! The memory is a `memfd`, so it has no name in any file system and the kernel frees it with its last mapping.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};

use super::ring::{CONTROL_SIZE, Consumer, LINE_SIZE, Memory, Producer};
use crate::sync::AtomicU64;

/// Creates the memory for two rings of `ring_capacity` bytes. Pages are allocated on first access.
pub(super) fn create_segment(ring_capacity: usize) -> io::Result<OwnedFd> {
    let descriptor = memfd_create("farlink-local", MemfdFlags::CLOEXEC)?;
    ftruncate(&descriptor, 2 * (CONTROL_SIZE + ring_capacity) as u64)?;
    Ok(descriptor)
}

/// Maps a segment, and returns the ring ends of its dialing or its accepting side.
pub(super) fn map_segment(
    descriptor: &OwnedFd,
    ring_capacity: usize,
    is_dialer: bool,
) -> io::Result<(Producer<SharedMemory>, Consumer<SharedMemory>)> {
    let mapping = Arc::new(MmapRaw::map_raw(descriptor)?);
    let size = CONTROL_SIZE + ring_capacity;
    if mapping.len() != 2 * size {
        return Err(io::Error::other(format!("shared memory has {} bytes, expected {}", mapping.len(), 2 * size)));
    }
    let select_half = |is_second: bool| SharedMemory {
        start: mapping.as_mut_ptr().wrapping_add(usize::from(is_second) * size),
        size,
        _mapping: mapping.clone(),
    };
    Ok((Producer::new(select_half(is_dialer)), Consumer::new(select_half(!is_dialer))))
}

/// One ring's half of a segment.
pub(super) struct SharedMemory {
    start: *mut u8,
    size: usize,
    _mapping: Arc<MmapRaw>,
}

// SAFETY: `start` points into `_mapping`, which any thread may access.
unsafe impl Send for SharedMemory {}

impl SharedMemory {
    #[inline]
    fn get_pointer(&self, offset: usize, length: usize) -> *mut u8 {
        assert!(offset <= self.size && length <= self.size - offset, "range is outside the shared memory");
        self.start.wrapping_add(offset)
    }
}

impl Memory for SharedMemory {
    #[inline]
    fn get_size(&self) -> usize {
        self.size
    }

    #[inline]
    fn get_word(&self, offset: usize) -> &AtomicU64 {
        assert!(offset.is_multiple_of(LINE_SIZE), "word offset is not aligned");
        // SAFETY: the word is in bounds and aligned, and both sides access it atomically while it is a header.
        unsafe { AtomicU64::from_ptr(self.get_pointer(offset, 8).cast()) }
    }

    #[inline]
    fn write_bytes(&mut self, offset: usize, length: usize, write: impl FnOnce(&mut [u8])) {
        // SAFETY: the range is in bounds, and the ring protocol gives the producer exclusive access to released bytes.
        // The other process is an authenticated member of the run, which follows that protocol.
        write(unsafe { std::slice::from_raw_parts_mut(self.get_pointer(offset, length), length) });
    }

    #[inline]
    fn read_bytes<R>(&self, offset: usize, length: usize, read: impl FnOnce(&[u8]) -> R) -> R {
        // SAFETY: the range is in bounds, and the producer does not modify published bytes until they are released.
        read(unsafe { std::slice::from_raw_parts(self.get_pointer(offset, length), length) })
    }
}
