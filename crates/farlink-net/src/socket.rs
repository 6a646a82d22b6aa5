//! Socket creation and tuning. A kernel may lack or refuse any tuning option, so those errors are ignored.

use std::io;
use std::net::SocketAddr;
use std::sync::LazyLock;

use farlink_proto::{Lane, Network, SMALL_SEGMENT_SIZE};
use mio::net::{TcpListener, TcpStream};
use nix::{setsockopt_impl, sockopt_impl};
use rustix::event::{PollFd, PollFlags, Timespec};
use socket2::{Domain, SockRef, Socket, Type};

use crate::quic::QuicListener;
use crate::shared::Target;

/// Linux reports a socket as writable while less than half of this is unsent, so a stalled stream holds back at
/// most one chunk and 256 KiB.
const BULK_UNSENT_LIMIT: u32 = 512 << 10;
/// The same for a control connection on the LAN. The frames for a paused rank then wait in the relay's engine, which
/// charges them to `relay_memory`, and not in a socket buffer of several megabytes.
const LAN_CONTROL_UNSENT_LIMIT: u32 = 16 << 10;

/// The environment variable that names a congestion control for wide-area connections to prefer to BBR. Unset by
/// default: Reno costs a relay 15% less processor time, but is far slower under loss. Set it to measure a gateway that
/// cannot select BBR, or where a site's policy forbids BBR (journal/bulk-transport.md).
pub const CONGESTION_CONTROL_VARIABLE: &str = "FARLINK_CONGESTION_CONTROL";

/// Every rank of a site may dial a restarted relay at once. The kernel caps this at `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65535;

/// After a one-way cut, the SYN-ACKs for abandoned probes would fill a slow link. With this count the last one leaves
/// after 3 s instead of 31 s.
const SYN_ACK_RETRY_COUNT: usize = 2;

sockopt_impl!(
    /// `TCP_SYNCNT`. On a listener it limits the retransmissions of each SYN-ACK.
    SynRetryCount,
    SetOnly,
    nix::libc::IPPROTO_TCP,
    nix::libc::TCP_SYNCNT,
    usize
);

sockopt_impl!(
    /// `SO_RCVLOWAT`.
    ReceiveLowWaterMark,
    SetOnly,
    nix::libc::SOL_SOCKET,
    nix::libc::SO_RCVLOWAT,
    usize
);

/// A bound socket on which a driver accepts connections.
#[derive(Debug)]
pub struct Listener {
    pub(crate) socket: ListenSocket,
    pub(crate) network: Network,
}

#[derive(Debug)]
pub(crate) enum ListenSocket {
    Tcp(TcpListener),
    Udp(QuicListener),
    Unix(crate::UninheritedSocket<mio::net::UnixListener>),
}

impl Listener {
    /// Binds `address`, even while connections of an earlier process still linger on it.
    pub fn bind_address(address: SocketAddr, network: Network) -> io::Result<Self> {
        let socket = create_socket(address)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        if network == Network::Wan {
            delay_acknowledgments(&socket);
            let _ = nix::sys::socket::setsockopt(&socket, SynRetryCount, &SYN_ACK_RETRY_COUNT);
        }
        Ok(Self { socket: ListenSocket::Tcp(TcpListener::from_std(socket.into())), network })
    }

    /// Binds the UDP port of `address`, for QUIC connections.
    pub fn bind_udp_address(address: SocketAddr, network: Network) -> io::Result<Self> {
        Ok(Self { socket: ListenSocket::Udp(QuicListener::bind_address(address)?), network })
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> io::Result<SocketAddr> {
        match &self.socket {
            ListenSocket::Tcp(listener) => listener.local_addr(),
            ListenSocket::Udp(listener) => listener.socket.local_addr(),
            ListenSocket::Unix(_) => Err(io::ErrorKind::Unsupported.into()),
        }
    }
}

/// Accepted sockets inherit these options from the listener.
fn create_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    let _ = socket.set_tcp_nodelay(true);
    // On the LAN, BBR would only delay frames: by pacing them, and during its ProbeRTT phase.
    let _ = socket.set_tcp_congestion(b"reno");
    Ok(socket)
}

/// Lets the first acknowledgments ride on the next message. Empty ones would be three of the eight packets of a probe.
/// Accepted sockets inherit this, if it follows `listen`. The kernel ends it by itself once no reply follows in time.
fn delay_acknowledgments(socket: &Socket) {
    let _ = socket.set_tcp_quickack(false);
}

pub(crate) fn start_probe(address: SocketAddr, target: &Target) -> io::Result<TcpStream> {
    if target.network == Network::Lan {
        crate::check_carrier(address)?;
    }
    let socket = create_socket(address)?;
    delay_acknowledgments(&socket);
    connect_socket(socket, address, target)
}

pub(crate) fn start_connect(address: SocketAddr, target: &Target) -> io::Result<TcpStream> {
    crate::check_carrier(address)?;
    connect_socket(create_socket(address)?, address, target)
}

/// Limits the segments of both directions of `socket` to [`SMALL_SEGMENT_SIZE`]. Call it before `connect`.
pub fn limit_segment_size(socket: &Socket) {
    let _ = socket.set_tcp_mss(SMALL_SEGMENT_SIZE);
}

fn connect_socket(socket: Socket, address: SocketAddr, target: &Target) -> io::Result<TcpStream> {
    if let Some(segment_size) = target.max_segment_size {
        let _ = socket.set_tcp_mss(segment_size);
    }
    // A dialer's ephemeral port may be the port of a relay that is about to restart on this host.
    socket.set_reuse_address(true)?;
    match socket.connect(&address.into()) {
        Err(error) if rustix::io::Errno::from_io_error(&error) != Some(rustix::io::Errno::INPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

pub(crate) fn tune_for_lane(stream: &TcpStream, network: Network, lane: Lane) {
    let socket = SockRef::from(stream);
    if lane == Lane::Control {
        drop(socket.set_tcp_thin_linear_timeouts(true));
    }
    let is_lan_control = lane == Lane::Control && network == Network::Lan;
    drop(socket.set_tcp_notsent_lowat(if is_lan_control { LAN_CONTROL_UNSENT_LIMIT } else { BULK_UNSENT_LIMIT }));
    if network == Network::Wan {
        set_wide_area_congestion_control(&socket);
    }
}

/// Selecting another algorithm and then BBR again returns BBR to its startup phase, with the current window.
pub(crate) fn restart_congestion_control(stream: &TcpStream) {
    let socket = SockRef::from(stream);
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        let _ = socket.set_tcp_congestion(b"reno").and_then(|()| socket.set_tcp_congestion(b"bbr"));
    }
}

/// Where BBR is not allowed, CUBIC regains its window after a loss far sooner than Reno.
fn set_wide_area_congestion_control(socket: &Socket) -> Option<&'static str> {
    static REQUESTED: LazyLock<Option<String>> = LazyLock::new(|| std::env::var(CONGESTION_CONTROL_VARIABLE).ok());
    REQUESTED
        .as_deref()
        .into_iter()
        .chain(["bbr", "cubic"])
        .find(|name| socket.set_tcp_congestion(name.as_bytes()).is_ok())
}

/// Returns the congestion control that wide-area connections get on this machine, or `None` for Reno.
pub fn probe_congestion_control() -> Option<&'static str> {
    set_wide_area_congestion_control(&Socket::new(Domain::IPV4, Type::STREAM, None).ok()?)
}

pub(crate) fn get_segment_size(stream: &TcpStream) -> Option<u32> {
    SockRef::from(stream).tcp_mss().ok()
}

/// After `false`, the kernel sends an edge-triggered event once the socket is writable.
pub(crate) fn is_writable(stream: &TcpStream) -> bool {
    let mut descriptors = [PollFd::new(stream, PollFlags::OUT)];
    rustix::event::poll(&mut descriptors, Some(&Timespec::default())) != Ok(0)
}

/// Makes the socket report that it is readable only once it holds `size` bytes, or has ended. A read returns fewer too.
pub(crate) fn set_low_water_mark(stream: &TcpStream, size: usize) {
    let _ = nix::sys::socket::setsockopt(stream, ReceiveLowWaterMark, &size);
}

/// Makes the close discard unsent bytes and reset the peer.
pub(crate) fn reset_on_close(stream: &TcpStream) {
    let _ = SockRef::from(stream).set_linger(Some(std::time::Duration::ZERO));
}
