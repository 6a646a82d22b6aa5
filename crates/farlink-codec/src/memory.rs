//! Huge pages, prefetches and stores for buffers that exceed the caches.
#![allow(unsafe_code)]

use rustix::mm::{Advice, madvise};

const HUGE_PAGE_SIZE: usize = 2 << 20;
const CACHE_LINE_SIZE: usize = 64;
/// The fence after non-temporal stores would dominate a shorter copy.
#[cfg(target_arch = "x86_64")]
const MIN_STREAMED_SIZE: usize = 16 << 10;

/// Asks for transparent huge pages for a large vector whose memory is untouched. Faulting it in by small pages costs
/// several times as much as filling it.
pub fn request_huge_pages<T>(mut vector: Vec<T>) -> Vec<T> {
    let (start, size) = (vector.as_mut_ptr().cast::<u8>(), vector.capacity() * size_of::<T>());
    if size >= HUGE_PAGE_SIZE {
        let page_offset = start.addr() % rustix::param::page_size();
        // SAFETY: the range has only pages of the vector, and this advice changes neither contents nor access rights.
        // It fails on a kernel without huge pages, which needs no handling.
        unsafe { madvise(start.wrapping_sub(page_offset).cast(), page_offset + size, Advice::LinuxHugepage) }.ok();
    }
    vector
}

/// Starts to load the cache lines of the short `value`, so that the cache misses of a batch overlap.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let (start, size) = (std::ptr::from_ref(value).cast::<i8>(), size_of_val(value));
    for offset in (0..size).step_by(CACHE_LINE_SIZE).chain(size.checked_sub(1)) {
        let _address = start.wrapping_add(offset);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch has no effect on the program, and every x86-64 processor has SSE.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address);
        }
    }
}

/// Returns the heap's free pages to the kernel. By itself, glibc returns only those at the end of an arena.
pub fn trim_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: `malloc_trim` changes only free memory, under the allocator's locks.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Like `copy_from_slice`, for a `destination` that is in no cache and is not read soon. Non-temporal stores do not
/// read it first, which halves the time of a long copy.
pub fn copy_to_cold_memory(destination: &mut [u8], source: &[u8]) {
    assert_eq!(destination.len(), source.len());
    #[cfg(target_arch = "x86_64")]
    if source.len() >= MIN_STREAMED_SIZE {
        use std::arch::x86_64::{_mm_loadu_si128, _mm_sfence, _mm_stream_si128};

        let (head, aligned) = destination.split_at_mut(destination.as_ptr().addr().wrapping_neg() % CACHE_LINE_SIZE);
        let ((lines, tail), (source_head, source)) =
            (aligned.as_chunks_mut::<CACHE_LINE_SIZE>(), source.split_at(head.len()));
        let (source_lines, source_tail) = source.as_chunks::<CACHE_LINE_SIZE>();
        head.copy_from_slice(source_head);
        tail.copy_from_slice(source_tail);
        let vectors = lines.as_flattened_mut().as_chunks_mut::<16>().0;
        // SAFETY: each vector has 16 bytes, and those of `destination` are aligned. The fence orders the stores before
        // any later access.
        unsafe {
            for (vector, source) in vectors.iter_mut().zip(source_lines.as_flattened().as_chunks::<16>().0) {
                _mm_stream_si128(vector.as_mut_ptr().cast(), _mm_loadu_si128(source.as_ptr().cast()));
            }
            return _mm_sfence();
        }
    }
    destination.copy_from_slice(source);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cold_copy_writes_exactly_its_range_at_every_alignment() {
        let source: Vec<u8> = (0..40_000).map(|index| (index % 251) as u8 + 1).collect();
        for (start, length) in (0..130).flat_map(|start| [0, 100, 32_768 + start * 7].map(|length| (start, length))) {
            let (mut actual, mut expected) = (vec![0; source.len()], vec![0; source.len()]);
            copy_to_cold_memory(&mut actual[start..][..length], &source[3..][..length]);
            expected[start..][..length].copy_from_slice(&source[3..][..length]);
            assert!(actual == expected, "{length} bytes from {start}");
        }
    }
}
