//! Tells whether the processor can read an address, without a fault. GPU memory is a mapping that it cannot.
#![allow(unsafe_code)]

use std::io::Error;
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// The smallest page size of any platform.
const PAGE_SHIFT: u32 = 12;
/// From this size on, the system call is negligible beside the transfer, and `free` may have unmapped the
/// page of an earlier buffer.
const UNCACHED_SIZE: u64 = 1 << 20;
const PAGES_PER_ENTRY: usize = 32;
/// The entries cover 8 GiB of addresses, because each field of an exchange starts on another page.
const ENTRY_COUNT: usize = 1 << 16;

/// A direct-mapped set of the pages that were readable. An entry has a tag in its high half, and a bit for each page.
static READABLE_PAGES: [AtomicU64; ENTRY_COUNT] = [const { AtomicU64::new(0) }; ENTRY_COUNT];

/// Returns whether a buffer of `size` bytes starts at a readable `address`. For a small one it is usually one load.
#[inline]
pub fn is_readable(address: usize, size: u64) -> bool {
    let (group, bit) = ((address >> PAGE_SHIFT) / PAGES_PER_ENTRY, 1 << ((address >> PAGE_SHIFT) % PAGES_PER_ENTRY));
    let (entry, tag) = (&READABLE_PAGES[group % ENTRY_COUNT], ((group / ENTRY_COUNT) as u64) << PAGES_PER_ENTRY);
    let value = Some(entry.load(Relaxed)).filter(|value| (value ^ tag) >> PAGES_PER_ENTRY == 0).unwrap_or(tag);
    if size < UNCACHED_SIZE && value & bit != 0 {
        return true;
    }
    let is_readable = !has_fault(address);
    entry.store(if is_readable { value | bit } else { value & !bit }, Relaxed);
    is_readable
}

/// Valgrind preloads its core library under this name.
static IS_UNDER_VALGRIND: LazyLock<bool> = LazyLock::new(|| {
    std::env::var_os("LD_PRELOAD").is_some_and(|libraries| libraries.to_string_lossy().contains("vgpreload_core"))
});

/// A futex operation reads as the program does. Valgrind would report it for every uninitialized receive buffer, so there it
/// only confirms a fault of `process_vm_readv`, which is slower and also fails for a driver's readable mapping.
#[cold]
fn has_fault(address: usize) -> bool {
    let is_fault = |result: i64| result < 0 && Error::last_os_error().raw_os_error() == Some(libc::EFAULT);
    let (mut byte, word) = (0u8, address & !3);
    let local = libc::iovec { iov_base: (&raw mut byte).cast(), iov_len: 1 };
    let remote = libc::iovec { iov_base: address as *mut _, iov_len: 1 };
    // SAFETY: the kernel checks `address`, and writes only `byte`. The futex operation wakes and moves no thread.
    unsafe {
        (!*IS_UNDER_VALGRIND || is_fault(libc::process_vm_readv(libc::getpid(), &local, 1, &remote, 1, 0) as i64))
            && is_fault(libc::syscall(
                libc::SYS_futex,
                word,
                libc::FUTEX_CMP_REQUEUE | libc::FUTEX_PRIVATE_FLAG,
                0,
                0usize,
                word,
                0,
            ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readable_page_says_nothing_about_its_neighbor_or_its_alias() {
        const PAGE_SIZE: usize = 64 << 10;
        const LENGTH: usize = (ENTRY_COUNT * PAGES_PER_ENTRY) << PAGE_SHIFT << 1;
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: the mapping is new, and only its own first page changes.
        let start = unsafe {
            let start = libc::mmap(std::ptr::null_mut(), LENGTH, libc::PROT_NONE, flags, -1, 0);
            assert_eq!(libc::mprotect(start, PAGE_SIZE, libc::PROT_READ), 0);
            start as usize
        };
        for offset in [0, 0, PAGE_SIZE - 1, PAGE_SIZE, 0, LENGTH / 2, 0, PAGE_SIZE] {
            assert_eq!(is_readable(start + offset, 1), offset < PAGE_SIZE, "offset {offset}");
        }
    }
}
