//! The socket to another rank, and what the kernel knows about it.
//!
//! While a rank awaits its peer, the kernel's keepalives watch their TCP socket without waking the process. A socket ends once the kernel
//! backs off, and at the latest after about 2 s of silence. That is no failure: the [stream](super::stream) continues on
//! a new socket.

use std::net::{Shutdown, SocketAddr};
use std::ops::Deref;
use std::os::fd::{AsRawFd, RawFd};
use std::time::{Duration, Instant};
use std::{fs, io};

use farlink_net::{UninheritedSocket, is_uninherited_socket};
use socket2::{SockAddr, Socket, TcpKeepalive};

/// The least interval that the kernel accepts.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// The time for which a SYN or data may stay unacknowledged. Retransmissions within it are at most 1 s apart.
const USER_TIMEOUT: Duration = Duration::from_millis(1500);
/// So many consecutive retransmission timeouts take at least 1.4 s.
const STALLED_RETRANSMISSION_COUNT: u8 = 3;

/// A socket whose drop ends the connection, also if a child of the application still has the descriptor.
pub(crate) struct PeerSocket(pub UninheritedSocket<Socket>);

impl Deref for PeerSocket {
    type Target = Socket;

    fn deref(&self) -> &Socket {
        &self.0
    }
}

impl Drop for PeerSocket {
    fn drop(&mut self) {
        // An error means that the socket is not connected.
        self.0.shutdown(Shutdown::Both).ok();
    }
}

/// Returns an IP address and port in the form that both ends see, or `None` for a Unix socket.
pub(crate) fn to_canonical_address(address: &SockAddr) -> Option<SocketAddr> {
    address.as_socket().map(|address| SocketAddr::new(address.ip().to_canonical(), address.port()))
}

pub(crate) fn configure_socket(socket: &Socket) -> io::Result<()> {
    set_keepalive(socket, true)?;
    socket.set_tcp_user_timeout(Some(USER_TIMEOUT))?;
    socket.set_tcp_nodelay(true)
}

/// Enabling it on a socket that has been silent for `KEEPALIVE_INTERVAL` sends a keepalive at once.
pub(crate) fn set_keepalive(socket: &Socket, is_enabled: bool) -> io::Result<()> {
    match is_enabled {
        true => socket
            .set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL)),
        false => socket.set_keepalive(false),
    }
}

/// Returns the latest time at which the outage that ended `socket` can have begun: that of the first missing answer.
pub(crate) fn estimate_outage_start(socket: &Socket) -> Instant {
    let silence = read_tcp_info(socket).as_ref().map_or(Duration::ZERO, get_silence);
    Instant::now() - silence.saturating_sub(KEEPALIVE_INTERVAL)
}

/// The kernel's view of an established TCP socket.
pub(crate) struct SocketStatus {
    /// The arrival of the last data. Unlike a TCP acknowledgment, data comes from the peer's process.
    pub input_time: Instant,
    /// The arrival of the last TCP acknowledgment.
    pub acknowledgment_time: Instant,
    /// Whether the kernel lacks an answer, and sends nothing for 0.8 s or more: after the second retransmission, or after a
    /// keepalive. The socket would so miss a gap between two cuts.
    pub is_backing_off: bool,
    /// Whether a segment has no TCP acknowledgment yet.
    pub has_unacknowledged_data: bool,
    /// The number of retransmitted segments, SYNs included.
    pub total_retransmission_count: u32,
    /// The kernel's estimate, which the scheduling of neither process affects.
    pub round_trip: Duration,
    /// Its least sample, or zero before Linux 4.6.
    pub min_round_trip: Duration,
}

pub(crate) fn read_socket_status(socket: &Socket) -> Option<SocketStatus> {
    let info = read_tcp_info(socket)?;
    let [_state, _congestion_state, retransmission_count, keepalive_count] = info[0].to_ne_bytes();
    let keepalive_timeout = KEEPALIVE_INTERVAL + Duration::from_micros(info[RTO_INDEX].into());
    Some(SocketStatus {
        input_time: Instant::now() - Duration::from_millis(info[LAST_DATA_RECV_INDEX].into()),
        acknowledgment_time: Instant::now() - Duration::from_millis(info[LAST_ACK_RECV_INDEX].into()),
        is_backing_off: retransmission_count >= 2 || (keepalive_count > 0 && get_silence(&info) > keepalive_timeout),
        has_unacknowledged_data: info[UNACKED_INDEX] > 0,
        total_retransmission_count: info[TOTAL_RETRANS_INDEX],
        round_trip: Duration::from_micros(info[RTT_INDEX].into()),
        min_round_trip: Duration::from_micros(info[MIN_RTT_INDEX].into()),
    })
}

fn get_silence(info: &TcpInfo) -> Duration {
    Duration::from_millis(info[LAST_DATA_RECV_INDEX].min(info[LAST_ACK_RECV_INDEX]).into())
}

/// Returns whether a refused connection attempt got a reset. A firewall's ICMP rejection has the same error code, but
/// says nothing about the process. A Unix socket has no such ambiguity.
pub(crate) fn has_received_reset(socket: &Socket) -> bool {
    read_tcp_info(socket).is_none_or(|info| info[SEGS_IN_INDEX] > 0)
}

/// Returns the bytes that the process's other TCP sockets, which include a native library's, have delivered in both
/// directions. Returns `None` if one of them is stalled, or if they cannot be listed.
pub(crate) fn count_library_bytes() -> Option<u64> {
    let entries = fs::read_dir("/proc/self/fd").ok()?;
    let descriptors = entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    count_foreign_bytes(descriptors)
}

fn count_foreign_bytes(descriptors: impl Iterator<Item = RawFd>) -> Option<u64> {
    let count_bytes = |info: TcpInfo| {
        let [_state, _congestion_state, retransmission_count, _keepalive_count] = info[0].to_ne_bytes();
        let read_count = |index: usize| -> u64 { zerocopy::transmute!([info[index], info[index + 1]]) };
        (retransmission_count < STALLED_RETRANSMISSION_COUNT)
            .then(|| read_count(BYTES_ACKED_INDEX) + read_count(BYTES_RECEIVED_INDEX))
    };
    let foreign_descriptors = descriptors.filter(|descriptor| !is_uninherited_socket(*descriptor));
    foreign_descriptors.filter_map(|descriptor| read_tcp_info(&descriptor)).map(count_bytes).sum()
}

/// The start of `struct tcp_info` in `linux/tcp.h`, as of Linux 4.6. The C library's definition lacks `tcpi_segs_in`.
type TcpInfo = [u32; MIN_RTT_INDEX + 1];
const RTO_INDEX: usize = 2;
const UNACKED_INDEX: usize = 6;
const LAST_DATA_RECV_INDEX: usize = 13;
const LAST_ACK_RECV_INDEX: usize = 14;
const RTT_INDEX: usize = 17;
const TOTAL_RETRANS_INDEX: usize = 25;
const BYTES_ACKED_INDEX: usize = 30;
const BYTES_RECEIVED_INDEX: usize = 32;
const SEGS_IN_INDEX: usize = 35;
const MIN_RTT_INDEX: usize = 37;

#[allow(unsafe_code)]
fn read_tcp_info(socket: &impl AsRawFd) -> Option<TcpInfo> {
    let (mut info, mut size) = ([0u32; MIN_RTT_INDEX + 1], size_of::<TcpInfo>() as libc::socklen_t);
    // SAFETY: the kernel writes at most `size` bytes to `info`, for which any value is valid. Reading an option changes no descriptor.
    let result = unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut size)
    };
    (result == 0 && size as usize > SEGS_IN_INDEX * size_of::<u32>()).then_some(info)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_foreign_tcp_sockets_count_as_traffic_of_the_library() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut receiver, file) = (listener.accept().unwrap().0, fs::File::open("/dev/null").unwrap());
        sender.write_all(&[0; 1000]).unwrap();
        receiver.read_exact(&mut [0; 1000]).unwrap();
        let descriptors = [file.as_raw_fd(), listener.as_raw_fd(), receiver.as_raw_fd()];
        assert_eq!(count_foreign_bytes(descriptors.into_iter()), Some(1000));
        let _own_socket = UninheritedSocket::from(receiver);
        assert_eq!(count_foreign_bytes(descriptors.into_iter()), Some(0));
    }
}
