//! Flushes the C library's streams while other threads of the program may hold their locks.
#![allow(unsafe_code)]

use std::ffi::c_void;

use libc::FILE;

// glibc has exported each of these since version 2.2.
unsafe extern "C" {
    fn _IO_list_lock();
    fn _IO_list_unlock();
    fn _IO_iter_begin() -> *mut c_void;
    fn _IO_iter_end() -> *mut c_void;
    fn _IO_iter_next(iterator: *mut c_void) -> *mut c_void;
    fn _IO_iter_file(iterator: *mut c_void) -> *mut FILE;
    fn __fpending(stream: *mut FILE) -> usize;
    fn fflush_unlocked(stream: *mut FILE) -> i32;
}

/// Writes the buffered output of every stream without its lock, as `exit` did until glibc 2.37.
///
/// `fflush(NULL)`, and `fcloseall` since glibc 2.38, would wait for the lock of a stream that another thread reads.
pub fn flush_streams() {
    // SAFETY: no stream is closed while its list is locked, and a stream that is being read has no pending output.
    unsafe {
        _IO_list_lock();
        let mut iterator = _IO_iter_begin();
        while iterator != _IO_iter_end() {
            let stream = _IO_iter_file(iterator);
            if __fpending(stream) > 0 {
                fflush_unlocked(stream);
            }
            iterator = _IO_iter_next(iterator);
        }
        _IO_list_unlock();
    }
}
