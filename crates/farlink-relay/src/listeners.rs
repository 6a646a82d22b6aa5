//! The choice of the addresses that a relay binds.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use farlink_config::{Address, BulkTransport, Relay};
use farlink_net::Listener;
use farlink_proto::Network;
use nix::ifaddrs::getifaddrs;
use nix::sys::socket::SockaddrStorage;

use crate::StartError;

/// A killed predecessor holds its ports until the kernel has torn the process down.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
const PORT_RETRY_INTERVAL: Duration = Duration::from_millis(5);

/// Binds the relay's address on `network`: every address of a host name that belongs to this machine. Only
/// `BulkTransport::Udp` requires the UDP port.
pub(crate) fn bind_listeners(
    relay: &Relay,
    network: Network,
    transport: BulkTransport,
) -> Result<Vec<Listener>, StartError> {
    let (side, name, is_explicit) = match network {
        Network::Lan => ("lan", relay.get_lan_listen_address(), relay.lan_listen.is_some()),
        Network::Wan => ("wan", relay.get_wan_listen_address(), relay.wan_listen.is_some()),
    };
    let create_error = |source| {
        let key = format!("{side}_{}", if is_explicit { "listen" } else { "address" });
        StartError::Listen { relay: relay.name.clone(), key, address: name.clone(), source }
    };
    let mut addresses: Vec<_> = name.to_socket_addrs().map_err(create_error)?.collect();
    addresses.sort_unstable();
    addresses.dedup();
    // Debian and others map a machine's own name to 127.0.1.1, which no other machine could dial.
    let is_own_name = matches!(name, Address::Name { host, .. } if host != "localhost")
        && addresses.iter().all(|address| address.ip().is_loopback());
    let mut candidates = addresses.clone();
    candidates.retain(|address| {
        is_explicit || (!is_own_name && (network == Network::Lan || is_interface_address(address.ip())))
    });
    let result = match bind_local_addresses(&candidates, network) {
        // Behind NAT, the address that peers dial is on none of the gateway's interfaces.
        Err(error) if is_foreign_address(&error) && !is_explicit && (is_own_name || network == Network::Wan) => {
            tracing::info!(address = %name, "{side}_address is on no network interface; listening on all of them");
            let wildcard: IpAddr = if addresses.iter().any(SocketAddr::is_ipv4) {
                Ipv4Addr::UNSPECIFIED.into()
            } else {
                Ipv6Addr::UNSPECIFIED.into()
            };
            // With `ip_nonlocal_bind`, the address may be a floating one, which shares its port with other addresses.
            bind_local_addresses(&[(wildcard, name.get_port()).into()], network).or_else(|error| {
                bind_local_addresses(if is_own_name { &[] } else { &addresses }, network).map_err(|_| error)
            })
        }
        result => result,
    };
    let mut listeners = result.map_err(create_error)?;
    // A name can have an IPv6 address of this machine beside an IPv4 address behind NAT.
    let has_ipv4_listener = listeners.iter().flat_map(Listener::get_address).any(|address| address.is_ipv4());
    if network == Network::Wan && !is_explicit && !has_ipv4_listener && addresses.iter().any(SocketAddr::is_ipv4) {
        tracing::info!(address = %name, "the IPv4 wan_address is on no network interface; listening on all of them");
        match bind_local_addresses(&[(Ipv4Addr::UNSPECIFIED, name.get_port()).into()], network) {
            Ok(ipv4_listeners) => listeners.extend(ipv4_listeners),
            Err(error) => tracing::warn!(address = %name, %error, "wan_address has only an IPv6 listener"),
        }
    }
    if transport != BulkTransport::Tcp {
        let udp_listeners: io::Result<Vec<_>> =
            listeners.iter().map(|listener| Listener::bind_udp_address(listener.get_address()?, network)).collect();
        match udp_listeners {
            Err(error) if transport == BulkTransport::Auto => {
                tracing::info!(address = %name, %error, "cannot bind the UDP port of wan_address; listening for TCP only");
            }
            result => listeners.extend(result.map_err(create_error)?),
        }
    }
    Ok(listeners)
}

/// A bind cannot tell that, because with `ip_nonlocal_bind` it succeeds for any address. Without a list, it must.
fn is_interface_address(ip: IpAddr) -> bool {
    let is_equal = |address: SockaddrStorage| {
        address.as_sockaddr_in().is_some_and(|address| address.ip() == ip.to_canonical())
            || address.as_sockaddr_in6().is_some_and(|address| address.ip() == ip)
    };
    ip.is_loopback()
        || ip.is_unspecified()
        || getifaddrs().map_or(true, |interfaces| interfaces.filter_map(|interface| interface.address).any(is_equal))
}

fn is_foreign_address(error: &io::Error) -> bool {
    error.kind() == ErrorKind::AddrNotAvailable || error.raw_os_error() == Some(libc::EAFNOSUPPORT)
}

fn bind_local_addresses(addresses: &[SocketAddr], network: Network) -> io::Result<Vec<Listener>> {
    let deadline = Instant::now() + PORT_RELEASE_TIMEOUT;
    let mut listeners = Vec::new();
    for address in addresses {
        loop {
            match Listener::bind_address(*address, network) {
                Ok(listener) => break listeners.push(listener),
                Err(error) if is_foreign_address(&error) => break,
                Err(error) if error.kind() == ErrorKind::AddrInUse && Instant::now() < deadline => {
                    std::thread::sleep(PORT_RETRY_INTERVAL);
                }
                Err(error) => return Err(error),
            }
        }
    }
    if listeners.is_empty() {
        return Err(io::Error::new(ErrorKind::AddrNotAvailable, "it is not an address of this machine"));
    }
    Ok(listeners)
}
