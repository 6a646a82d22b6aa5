//! The allocation of a call's large values.

use rustix::mm::{Advice, madvise};

const HUGE_PAGE_SIZE: usize = 2 << 20;

/// Asks for transparent huge pages for a large vector whose memory is untouched. The allocator returns such memory to
/// the kernel after each call, and faulting it in by small pages costs more than the call's copies.
#[allow(unsafe_code)]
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
