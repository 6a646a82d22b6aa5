//! Scheduling priorities that stand in for separate machines. Each call affects only the calling
//! thread. Raising a priority needs `CAP_SYS_NICE`; without it the thread keeps its priority, and the
//! emulator's lateness counter shows whether that mattered.
#![allow(unsafe_code)]

/// Lets the calling thread preempt every rank and relay, as a physical link never waits for a core. Threads and
/// processes that it starts do not inherit this.
pub fn request_link_priority() {
    request_real_time_priority(libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK, 2);
}

/// Lets the calling thread, and what it starts, preempt every rank, as a relay has its own gateway.
pub fn request_relay_priority() {
    request_real_time_priority(libc::SCHED_RR, 1);
}

fn request_real_time_priority(policy: libc::c_int, priority: libc::c_int) {
    // SAFETY: all-zero bytes are a valid `sched_param`, and the call only reads it.
    unsafe {
        let mut parameters: libc::sched_param = std::mem::zeroed();
        parameters.sched_priority = priority;
        libc::sched_setscheduler(0, policy, &parameters);
    }
}
