//! Scheduling priorities that stand in for separate machines. Each call affects the calling thread and what it
//! starts afterwards. Raising a priority needs `CAP_SYS_NICE`; without it the thread keeps its priority, and the
//! emulator's lateness counter shows whether that mattered.
#![allow(unsafe_code)]

const RELAY_NICE_VALUE: i32 = -15;

/// Lets the calling thread preempt every rank and relay, as a physical link never waits for a core.
pub fn request_link_priority() {
    // SAFETY: all-zero bytes are a valid `sched_param`, and the call only reads it.
    unsafe {
        let mut parameters: libc::sched_param = std::mem::zeroed();
        parameters.sched_priority = 1;
        libc::pthread_setschedparam(libc::pthread_self(), libc::SCHED_FIFO, &parameters);
    }
}

/// Gives the calling thread the weight of about 30 ranks, as a relay has a gateway machine to itself.
pub fn request_relay_priority() {
    let _ = rustix::process::setpriority_process(None, RELAY_NICE_VALUE);
}
