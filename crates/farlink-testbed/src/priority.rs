//! Scheduling priorities that stand in for separate machines.
//! Raising a priority needs `CAP_SYS_NICE`; without it the thread keeps its priority, and the
//! emulator's lateness counter shows whether that mattered.
#![allow(unsafe_code)]

const RELAY_NICE_VALUE: i32 = -5;

/// Lets the calling thread preempt every rank and relay, as a physical link never waits for a core. Threads and
/// processes that it starts do not inherit this.
pub fn request_link_priority() {
    request_real_time_priority(0, 2);
}

/// Lets the control thread of the relay `process` preempt every rank: on its own gateway it would not wait for a core.
/// The bulk threads must not, because they would starve the ranks that they wake.
pub fn request_control_priority(process: u32) {
    for thread in std::fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten() {
        if std::fs::read(thread.path().join("comm")).is_ok_and(|name| name.starts_with(b"farlink-control"))
            && let Ok(thread_id) = thread.file_name().to_string_lossy().parse()
        {
            request_real_time_priority(thread_id, 1);
        }
    }
}

/// A `thread_id` of 0 is the calling thread.
fn request_real_time_priority(thread_id: libc::pid_t, priority: libc::c_int) {
    // SAFETY: all-zero bytes are a valid `sched_param`, and the call only reads it.
    unsafe {
        let mut parameters: libc::sched_param = std::mem::zeroed();
        parameters.sched_priority = priority;
        libc::sched_setscheduler(thread_id, libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK, &parameters);
    }
}

/// Gives the calling thread, and what it starts, the weight of three ranks, as a relay has its own gateway.
pub fn request_relay_priority() {
    let _ = rustix::process::setpriority_process(None, RELAY_NICE_VALUE);
}
