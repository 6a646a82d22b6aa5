//! Makes the kernel watch a TCP socket, so that an idle connection costs the process nothing.
//!
//! The kernel aborts a socket that has been silent for about 2 s, long before its retransmission backoff matters. That
//! is no failure: the [stream](super::stream) continues on a new socket.

use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use socket2::{Socket, TcpKeepalive};

/// The least interval that the kernel accepts.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// The time for which a SYN or data may stay unacknowledged. Retransmissions within it are at most 1 s apart.
const USER_TIMEOUT: Duration = Duration::from_millis(1500);

pub(super) fn configure_socket(socket: &Socket) -> io::Result<()> {
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL))?;
    socket.set_tcp_user_timeout(Some(USER_TIMEOUT))?;
    socket.set_tcp_nodelay(true)
}

/// Returns the latest time at which the outage that ended `socket` can have begun: that of the first missing answer.
#[allow(unsafe_code)]
pub(super) fn estimate_outage_start(socket: &Socket) -> Instant {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `size` bytes to it. After an error it
    // remains zero, which dates the outage to now.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut size);
        info
    };
    let silence = Duration::from_millis(info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv).into());
    Instant::now() - silence.saturating_sub(KEEPALIVE_INTERVAL)
}
