//! Writes to a loaded object by making the page writable meanwhile. Like `memory_file`, it uses raw system calls.
#![allow(unsafe_code)]

use std::ffi::c_void;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

struct WordWrite {
    location: usize,
    value: usize,
    result: io::Result<()>,
}

/// The callers pass locations in symbol tables and relocations' targets.
pub(super) fn write_protected_word(location: usize, value: usize) -> io::Result<()> {
    let mut write = WordWrite { location, value, result: Err(io::Error::from_raw_os_error(libc::EFAULT)) };
    if location.is_multiple_of(size_of::<usize>()) {
        // SAFETY: the callback receives `write`, which outlives the iteration. The iteration's lock serializes the writers.
        unsafe { libc::dl_iterate_phdr(Some(write_in_object), (&raw mut write).cast()) };
    }
    write.result
}

unsafe extern "C" fn write_in_object(object: *mut libc::dl_phdr_info, _size: usize, write: *mut c_void) -> i32 {
    // SAFETY: `dl_iterate_phdr` passes a valid description and the pointer from `write_protected_word`.
    let (object, write) = unsafe { (&*object, &mut *write.cast::<WordWrite>()) };
    // SAFETY: the description points to `dlpi_phnum` program headers.
    let headers = unsafe { std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) };
    let offset = (write.location as u64).wrapping_sub(object.dlpi_addr);
    let mut segments = headers.iter().filter(|header| header.p_type == libc::PT_LOAD);
    let Some(segment) = segments.find(|header| (header.p_vaddr..header.p_vaddr + header.p_memsz).contains(&offset))
    else {
        return 0;
    };
    // Older linkers put the symbol table beside code, which another thread may be running.
    let protection = libc::PROT_READ | if segment.p_flags & libc::PF_X == 0 { 0 } else { libc::PROT_EXEC };
    // SAFETY: the word is aligned, and part of `segment`.
    write.result = unsafe { store_word(write.location, write.value, protection) };
    1
}

/// # Safety
///
/// `location` must be an aligned word in a page that is writable or has `protection`.
unsafe fn store_word(location: usize, value: usize, protection: i32) -> io::Result<()> {
    // SAFETY: `getauxval` has no precondition.
    let page_size = unsafe { libc::getauxval(libc::AT_PAGESZ) } as usize;
    let set_protection = |protection: i32| {
        // SAFETY: the page keeps each permission that it had before `store_word`.
        let code =
            unsafe { libc::syscall(libc::SYS_mprotect, location / page_size * page_size, page_size, protection) };
        if code < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
    };
    let is_protected = !is_writable(location)?;
    if is_protected {
        set_protection(protection | libc::PROT_WRITE)?;
    }
    // SAFETY: the word is aligned and writable.
    unsafe { AtomicUsize::from_ptr(location as *mut usize) }.store(value, Ordering::Relaxed);
    if is_protected { set_protection(protection) } else { Ok(()) }
}

/// The program headers cannot tell, because a tool may have made a global offset table writable for its own later use.
fn is_writable(location: usize) -> io::Result<bool> {
    let (unused_futex, command) = (0u32, libc::FUTEX_WAKE_OP | libc::FUTEX_PRIVATE_FLAG);
    let operation = libc::FUTEX_OP(libc::FUTEX_OP_OR, 0, libc::FUTEX_OP_CMP_EQ, 0);
    // SAFETY: the kernel checks `location`, and its atomic OR with 0 changes nothing.
    let code =
        unsafe { libc::syscall(libc::SYS_futex, &raw const unused_futex, command, 0, 0usize, location, operation) };
    match (code, io::Error::last_os_error()) {
        (0.., _) => Ok(true),
        (_, error) if error.raw_os_error() == Some(libc::EFAULT) => Ok(false),
        (_, error) => Err(error),
    }
}
