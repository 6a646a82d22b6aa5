//! Asks the kernel to run a thread soon after it wakes.
#![allow(unsafe_code)]

use std::time::Duration;

/// Requests a short time slice for the calling thread, which needs no privilege and changes neither its priority nor
/// its share of the processor. From Linux 6.12 on, such a thread preempts one with the default slice of a few
/// milliseconds when it wakes. Earlier kernels ignore the request.
pub(crate) fn request_short_time_slice() {
    let slice = Duration::from_micros(farlink_proto::knob!("SLICE", 0) as u64);
    let size = size_of::<libc::sched_attr>() as libc::c_uint;
    // SAFETY: all-zero bytes are a valid `sched_attr`. The kernel accesses at most `size` bytes of it, during the calls.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = slice.as_nanos() as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
