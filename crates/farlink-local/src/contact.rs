//! The sockets on which a rank accepts the ranks of its site, and the description that join passes to them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::{fs, io};

use farlink_codec::ByteOrder;
use farlink_config::ConfigError;
use farlink_net::UninheritedSocket;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use socket2::{Domain, SockAddr, Socket, Type};

use farlink_runtime_core::{JoinOptions, StartError};

/// The most addresses that a rank advertises.
const MAX_ADDRESS_COUNT: usize = 8;

/// How to reach one rank process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Contact {
    /// Equal for ranks that can reach each other's abstract Unix sockets. Join reads it from the first 8 bytes.
    pub host_id: [u8; 8],
    /// A random identity of the process, which also names its Unix socket.
    pub process_id: [u8; 8],
    pub is_big_endian: bool,
    pub port: u16,
    pub addresses: Vec<IpAddr>,
}

impl Contact {
    /// Returns the addresses at which the process of `own` may reach this one.
    pub(crate) fn list_addresses(&self, own: &Contact) -> Vec<SockAddr> {
        if self.host_id == own.host_id {
            vec![self.get_unix_address()]
        } else {
            // An address that both hosts have leads to this host, where another user may listen at the port.
            let has_distinct_address = self.addresses.iter().any(|address| !own.addresses.contains(address));
            let addresses =
                self.addresses.iter().filter(|address| !(has_distinct_address && own.addresses.contains(address)));
            addresses.map(|address| SocketAddr::new(*address, self.port).into()).collect()
        }
    }

    /// Returns an address in the abstract namespace, which needs no file.
    fn get_unix_address(&self) -> SockAddr {
        SockAddr::unix(format!("\0farlink-{:016x}", u64::from_le_bytes(self.process_id))).expect("the name is short")
    }
}

/// The listening sockets of a rank. They exist before join, so only its exit or a firewall refuses a connection.
pub struct Listeners {
    pub(crate) contact: Contact,
    pub(crate) unix: UninheritedSocket<Socket>,
    pub(crate) tcp: UninheritedSocket<Socket>,
}

impl Listeners {
    /// Binds the sockets for the addresses or the interface in `options`.
    pub fn bind_sockets(options: &JoinOptions) -> Result<Self, StartError> {
        let addresses = match &options.local_addresses {
            Some(addresses) => addresses.clone(),
            None => list_interface_addresses(options.local_interface.as_deref())?,
        };
        if addresses.len() > MAX_ADDRESS_COUNT {
            let message = format!("local_addresses has {} entries; the limit is {MAX_ADDRESS_COUNT}", addresses.len());
            return Err(ConfigError::new(message).into());
        }
        let has_ipv6 = addresses.iter().any(IpAddr::is_ipv6);
        let any_address: IpAddr = if has_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
        let tcp = create_listener(&SocketAddr::new(any_address, 0).into())?;
        let host_name = options.host_name.clone().map_or_else(read_host_name, Ok)?;
        let contact = Contact {
            process_id: rand::random(),
            host_id: *Sha256::digest(host_name).first_chunk().expect("a digest has 32 bytes"),
            is_big_endian: ByteOrder::NATIVE == ByteOrder::Big,
            port: tcp.local_addr()?.as_socket().expect("a TCP socket has an IP address").port(),
            addresses,
        };
        Ok(Self { unix: create_listener(&contact.get_unix_address())?, tcp, contact })
    }

    /// Returns a new contact if the host has gained an address. The listeners are then replaced, because it may be of
    /// another family. After an error, the previous contact remains.
    pub fn update_contact(&mut self, options: &JoinOptions) -> Option<Vec<u8>> {
        let is_new = |address: &IpAddr| !self.contact.addresses.contains(address);
        *self = Self::bind_sockets(options).ok().filter(|listeners| listeners.contact.addresses.iter().any(is_new))?;
        Some(self.encode_contact())
    }

    /// Returns the contact that the join passes to the other ranks of the site.
    pub fn encode_contact(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.contact).expect("a contact is serializable")
    }
}

fn create_listener(address: &SockAddr) -> io::Result<UninheritedSocket<Socket>> {
    let socket = Socket::new(address.domain(), Type::STREAM.nonblocking(), None)?;
    if address.domain() == Domain::IPV6 {
        socket.set_only_v6(false)?;
    }
    socket.bind(address)?;
    socket.listen(i32::MAX)?;
    Ok(socket.into())
}

/// Identifies the running kernel and the network namespace, which is the scope of abstract Unix sockets.
fn read_host_name() -> io::Result<String> {
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    Ok(format!("{boot_id}{}", fs::read_link("/proc/thread-self/ns/net")?.display()))
}

/// Returns the addresses of `name`, or of every interface that another host may reach, with IPv4 first.
fn list_interface_addresses(name: Option<&str>) -> Result<Vec<IpAddr>, StartError> {
    let mut interfaces = if_addrs::get_if_addrs()?;
    interfaces.retain(|interface| match name {
        Some(name) => interface.name == name,
        None => !interface.is_loopback(),
    });
    // An IPv6 link-local address needs a scope, which differs on each host.
    interfaces.retain(|interface| !(interface.ip().is_ipv6() && interface.is_link_local()));
    if let (Some(name), true) = (name, interfaces.is_empty()) {
        return Err(ConfigError::new(format!("the local interface {name:?} does not exist or has no address")).into());
    }
    interfaces.sort_by_key(|interface| (!interface.is_oper_up(), interface.ip().is_ipv6()));
    Ok(interfaces.iter().map(if_addrs::Interface::ip).take(MAX_ADDRESS_COUNT).collect())
}
