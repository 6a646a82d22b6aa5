//! The calls of `farlink launch` that need `unsafe`.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::{mem, ptr};

/// Makes the process of `command` the leader of a new session and process group.
pub fn start_new_session(command: &mut Command) -> &mut Command {
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) }
}

/// Returns whether this process ignores `signal`, as it does SIGHUP under `nohup`.
pub fn is_signal_ignored(signal: i32) -> bool {
    // SAFETY: all zeros is a valid `sigaction`, and without a new action the call only writes to it.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}
