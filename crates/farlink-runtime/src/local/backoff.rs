//! Limits TCP's retransmission backoff.
//!
//! The kernel doubles its timeout up to 120 s, so a connection would stay silent long after a cut has healed, and the
//! peer would count as failed although the cut was shorter than `failure_timeout`.
#![allow(unsafe_code)]

use std::os::fd::AsRawFd;
use std::time::Duration;

use socket2::Socket;

/// The least maximum that the kernel accepts.
pub(super) const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(1);
/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;

/// Has no effect on a Unix socket or on an older kernel; `docs/local-path.md` states the consequence.
pub(super) fn limit_backoff(socket: &Socket) {
    let milliseconds = MAX_RETRANSMISSION_TIMEOUT.as_millis() as libc::c_int;
    let (value, size) = ((&raw const milliseconds).cast(), size_of_val(&milliseconds) as libc::socklen_t);
    // SAFETY: the kernel reads `size` bytes from `value`, which points to a live integer of that size.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, size) };
}
