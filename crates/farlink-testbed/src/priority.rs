//! Scheduling priorities that stand in for separate machines. Each call affects only the calling
//! thread. Raising a priority needs `CAP_SYS_NICE`; without it the thread keeps its priority, and the
//! emulator's lateness counter shows whether that mattered.
#![allow(unsafe_code)]

const RELAY_NICE_VALUE: i32 = -5;

/// Lets the calling thread preempt every rank and relay, as a physical link never waits for a core. Threads and
/// processes that it starts do not inherit this.
pub fn request_link_priority() {
    // SAFETY: all-zero bytes are a valid `sched_param`, and the call only reads it.
    unsafe {
        let mut parameters: libc::sched_param = std::mem::zeroed();
        parameters.sched_priority = 1;
        libc::sched_setscheduler(0, libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK, &parameters);
    }
}

/// Gives the calling thread, and what it starts, the weight of three ranks, as a relay has its own gateway.
pub fn request_relay_priority() {
    let _ = rustix::process::setpriority_process(None, RELAY_NICE_VALUE);
}
