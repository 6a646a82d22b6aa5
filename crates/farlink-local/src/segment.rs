//! The anonymous shared memory of one connection: a ring for each direction.
//!
//! The memory is a `memfd`, so it has no name in any file system and the kernel frees it with its last mapping.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Once};

use farlink_config::limits::{ADDRESS_SPACE, FILE_SIZE, Limit, add_limits};
use farlink_config::print_diagnostic;
use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};

use super::ring::{CONTROL_SIZE, Consumer, LINE_SIZE, Memory, Producer};
use crate::sync::AtomicU64;

/// The least bytes of a ring.
pub(crate) const MIN_RING_CAPACITY: usize = 16 << 10;

/// Creates the memory for two rings of `ring_capacity` bytes, or less under a limit on file sizes, which applies to a
/// `memfd` too. Pages are allocated on first access.
pub(crate) fn create_segment(mut ring_capacity: usize) -> io::Result<OwnedFd> {
    let size_limit = FILE_SIZE.read_value().unwrap_or(u64::MAX);
    while ring_capacity > MIN_RING_CAPACITY && 2 * (CONTROL_SIZE + ring_capacity) as u64 > size_limit {
        ring_capacity /= 2;
    }
    let descriptor = memfd_create("farlink-local", MemfdFlags::CLOEXEC)?;
    ftruncate(&descriptor, 2 * (CONTROL_SIZE + ring_capacity) as u64)
        .map_err(|error| report_failure(error.into(), FILE_SIZE))?;
    Ok(descriptor)
}

/// The dial is repeated until the peer counts as unreachable, so this prints the real cause, once.
fn report_failure(error: io::Error, limit: Limit) -> io::Error {
    static REPORT: Once = Once::new();
    let error = add_limits(error, "share memory with another rank", &[limit]);
    REPORT.call_once(|| print_diagnostic(&error.to_string()));
    error
}

/// The ring ends of the dialing or the accepting side of a segment, and the capacity of a ring.
pub(crate) type MappedSegment = (Producer<SharedMemory>, Consumer<SharedMemory>, usize);

pub(crate) fn map_segment(descriptor: &OwnedFd, is_dialer: bool) -> io::Result<MappedSegment> {
    let mapping = Arc::new(MmapRaw::map_raw(descriptor).map_err(|error| report_failure(error, ADDRESS_SPACE))?);
    let size = mapping.len() / 2;
    let ring_capacity = size.saturating_sub(CONTROL_SIZE);
    if ring_capacity < MIN_RING_CAPACITY || !ring_capacity.is_power_of_two() {
        return Err(io::Error::other(format!("shared memory of {} bytes does not hold two rings", mapping.len())));
    }
    let select_half = |is_second: bool| SharedMemory {
        start: mapping.as_mut_ptr().wrapping_add(usize::from(is_second) * size),
        size,
        _mapping: mapping.clone(),
    };
    Ok((Producer::new(select_half(is_dialer)), Consumer::new(select_half(!is_dialer)), ring_capacity))
}

/// One ring's half of a segment.
pub(crate) struct SharedMemory {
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
