//! Keeps a host from sending on its LAN while the interface has no carrier.
//!
//! Linux evicts the ARP entries with the carrier. A packet in that time sends a request that is lost, and blocks its
//! neighbor until the repetition a second later. On a flapping interface, attempts to dial and TCP's retransmissions
//! would so miss every gap.
//!
//! `getifaddrs` waits for the kernel's `rtnl` lock, which a change of any interface holds. The calling threads send
//! heartbeats, so they first ask for the route and its carrier, which takes no such lock.

use std::cell::LazyCell;
use std::io;
use std::net::{IpAddr, Shutdown, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::time::Duration;

use libc::{BPF_ABS, BPF_B, BPF_JMP, BPF_JSET, BPF_K, BPF_LD, BPF_RET};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use nix::errno::Errno;
use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::net::if_::InterfaceFlags;
use nix::sys::socket::{self, AddressFamily, MsgFlags, NetlinkAddr, SockFlag, SockProtocol, SockType};
use socket2::{Domain, SockFilter, SockRef, Socket, Type};

use crate::interface_flags::read_interface_flags;
use crate::route::find_output_interface;

/// The offset in a notification of the byte of `ifi_flags` that has `IFF_RUNNING`, behind the netlink header.
const RUNNING_FLAG_OFFSET: u32 = if cfg!(target_endian = "little") { 24 } else { 27 };

/// The kernel's notifications about this host's interfaces.
pub struct CarrierMonitor(OwnedFd);

impl CarrierMonitor {
    /// Makes each change of an interface without a carrier an event with `token`.
    pub fn register_monitor(registry: &Registry, token: Token) -> io::Result<Self> {
        let flags = SockFlag::SOCK_CLOEXEC | SockFlag::SOCK_NONBLOCK;
        let descriptor = socket::socket(AddressFamily::Netlink, SockType::Raw, flags, SockProtocol::NetlinkRoute)?;
        SockRef::from(&descriptor).attach_filter(&create_notification_filter())?;
        socket::bind(descriptor.as_raw_fd(), &NetlinkAddr::new(0, libc::RTMGRP_LINK as u32))?;
        registry.register(&mut SourceFd(&descriptor.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self(descriptor))
    }

    /// Discards the pending notifications, and returns a predicate for the addresses of interfaces without a carrier.
    /// Its first call lists the interfaces.
    pub fn take_notifications(&self) -> impl Fn(IpAddr) -> bool + use<> {
        while matches!(socket::recv(self.0.as_raw_fd(), &mut [0], MsgFlags::empty()), Ok(_) | Err(Errno::ENOBUFS)) {}
        let addresses = LazyCell::new(|| {
            let interfaces = getifaddrs().into_iter().flatten().filter(|interface| !has_carrier(interface.flags));
            Vec::from_iter(interfaces.filter_map(|interface| get_address(&interface)))
        });
        move |address| addresses.contains(&address)
    }
}

/// Returns a socket filter that drops the notifications about interfaces with a carrier. Each would make all ranks of a host
/// look up their routes at once, through netlink sockets whose creation takes one lock of the kernel.
fn create_notification_filter() -> [SockFilter; 4] {
    [
        SockFilter::new((BPF_LD | BPF_B | BPF_ABS) as u16, 0, 0, RUNNING_FLAG_OFFSET),
        SockFilter::new((BPF_JMP | BPF_JSET | BPF_K) as u16, 0, 1, libc::IFF_RUNNING as u32),
        SockFilter::new((BPF_RET | BPF_K) as u16, 0, 0, 0),
        SockFilter::new((BPF_RET | BPF_K) as u16, 0, 0, u32::MAX),
    ]
}

/// If `socket` leaves this host from an address that `lacks_carrier`, and its route has no carrier either, ends it
/// without a packet, and returns `true`.
/// Before Linux 5.7 that needs a privilege, so a packet leaves, and only the gap after the next loss is usable.
pub fn silence_socket(socket: &impl AsFd, lacks_carrier: impl Fn(IpAddr) -> bool) -> bool {
    let socket = SockRef::from(socket);
    let [own, peer] =
        [socket.local_addr(), socket.peer_addr()].map(|address| Some(address.ok()?.as_socket()?.ip().to_canonical()));
    let is_disconnected = own != peer
        && own.is_some_and(|own| !peer.is_some_and(|peer| has_route_with_carrier(own, peer)) && lacks_carrier(own));
    if is_disconnected {
        let _ = socket.bind_device(Some(b"lo"));
        let _ = socket.set_linger(Some(Duration::ZERO));
        let _ = socket.shutdown(Shutdown::Both);
    }
    is_disconnected
}

/// Fails if the interface from which this host reaches `address` is known to have no carrier. It sends no packet.
pub fn check_carrier(address: SocketAddr) -> io::Result<()> {
    match find_disconnected_interface(address) {
        Some(InterfaceAddress { interface_name, .. }) => {
            Err(io::Error::new(io::ErrorKind::NetworkDown, format!("interface {interface_name} has no carrier")))
        }
        None => Ok(()),
    }
}

/// Returns `None` for an address of this host, whose packets use no interface.
fn find_disconnected_interface(address: SocketAddr) -> Option<InterfaceAddress> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None).ok()?;
    socket.connect(&address.into()).ok()?;
    let source = Some(socket.local_addr().ok()?.as_socket()?.ip()).filter(|source| *source != address.ip())?;
    if has_route_with_carrier(source, address.ip()) {
        return None;
    }
    getifaddrs().ok()?.find(|interface| get_address(interface) == Some(source) && !has_carrier(interface.flags))
}

/// Packets need not leave through an interface that has their source address, and several interfaces may have it.
fn has_route_with_carrier(source: IpAddr, destination: IpAddr) -> bool {
    find_output_interface(source, destination).and_then(read_interface_flags).is_some_and(has_carrier)
}

fn has_carrier(flags: InterfaceFlags) -> bool {
    flags.contains(InterfaceFlags::IFF_RUNNING)
}

fn get_address(interface: &InterfaceAddress) -> Option<IpAddr> {
    let address = interface.address?;
    address.as_sockaddr_in().map(|own| own.ip().into()).or_else(|| address.as_sockaddr_in6().map(|own| own.ip().into()))
}
