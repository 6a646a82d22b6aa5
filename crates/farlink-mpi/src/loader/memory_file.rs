//! Writes this process's memory through `/proc/self/mem`, with raw system calls.
//!
//! The load hook runs before the constructors of preloaded tools, whose wrappers of `open` and `pwrite` do not work yet.
#![allow(unsafe_code)]

use std::ffi::c_long;
use std::io;

pub(super) struct MemoryFile {
    descriptor: c_long,
}

impl MemoryFile {
    pub fn open() -> io::Result<Self> {
        let (path, flags) = (c"/proc/self/mem".as_ptr(), libc::O_WRONLY | libc::O_CLOEXEC);
        // SAFETY: `path` is a C string.
        let descriptor = unsafe { libc::syscall(libc::SYS_openat, libc::AT_FDCWD, path, flags) };
        if descriptor < 0 { Err(io::Error::last_os_error()) } else { Ok(Self { descriptor }) }
    }

    pub fn write_word(&self, location: usize, value: usize) -> io::Result<()> {
        let size = size_of::<usize>();
        // SAFETY: `value` has `size` bytes. The callers pass locations in symbol tables and relocations' targets.
        match unsafe { libc::syscall(libc::SYS_pwrite64, self.descriptor, &raw const value, size, location) } {
            ..0 => Err(io::Error::last_os_error()),
            count if count as usize == size => Ok(()),
            _ => Err(io::ErrorKind::WriteZero.into()),
        }
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        // SAFETY: this object owns the descriptor.
        unsafe { libc::syscall(libc::SYS_close, self.descriptor) };
    }
}
