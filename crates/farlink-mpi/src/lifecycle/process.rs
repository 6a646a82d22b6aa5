//! What the library adds to the program's process besides MPI: its threads, its allocator, and the sanitizers' settings.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::c_char;
use std::io::{self, Cursor, Write};

use farlink_config::limits::{FiniteLimits, MEMORY_LIMITS};

/// The program's `malloc`, whose failure ends the rank with a message that names the limits.
struct ReportingAllocator;

#[global_allocator]
static ALLOCATOR: ReportingAllocator = ReportingAllocator;

#[inline]
fn check_allocation(pointer: *mut u8, size: usize) -> *mut u8 {
    if pointer.is_null() { exit_without_memory(size) } else { pointer }
}

#[cold]
fn exit_without_memory(size: usize) -> ! {
    let mut line = Cursor::new([0; 256]);
    let _ = writeln!(line, "farlink: cannot allocate {size} bytes{}", FiniteLimits(MEMORY_LIMITS));
    let _ = io::stderr().write_all(&line.get_ref()[..line.position() as usize]);
    // SAFETY: `_exit` runs no code of the program, whose other threads are still active.
    unsafe { libc::_exit(1) }
}

// SAFETY: each function passes its arguments to `System`, and returns its result or ends the process.
unsafe impl GlobalAlloc for ReportingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: guaranteed by the caller.
        check_allocation(unsafe { System.alloc(layout) }, layout.size())
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: guaranteed by the caller.
        check_allocation(unsafe { System.alloc_zeroed(layout) }, layout.size())
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: guaranteed by the caller.
        check_allocation(unsafe { System.realloc(pointer, layout, size) }, size)
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: guaranteed by the caller.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// `farlink exec` sets this option in `ASAN_OPTIONS` too. A wrapper may replace that variable, and a program this function.
#[unsafe(no_mangle)]
extern "C" fn __asan_default_options() -> *const c_char {
    c"verify_asan_link_order=0".as_ptr()
}

/// ThreadSanitizer sees this library's calls of the C library, but not its locks, and would report false races.
#[unsafe(no_mangle)]
extern "C" fn __tsan_default_suppressions() -> *const c_char {
    c"called_from_lib:libfarlink_mpi-\n".as_ptr()
}
