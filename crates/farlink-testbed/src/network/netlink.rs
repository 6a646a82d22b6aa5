//! The few rtnetlink requests that build a host's interfaces, in the calling thread's network namespace.

use std::io;
use std::net::Ipv4Addr;
use std::os::fd::{AsRawFd, BorrowedFd};

use netlink_packet_core::{
    Emitable, NLM_F_ACK, NLM_F_CREATE, NLM_F_REPLACE, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_route::address::{AddressAttribute, AddressMessage};
use netlink_packet_route::link::{InfoData, InfoKind, InfoVeth, LinkAttribute, LinkFlags, LinkInfo, LinkMessage};
use netlink_packet_route::route::{
    RouteAttribute, RouteHeader, RouteMessage, RouteMetric, RouteProtocol, RouteScope, RouteType,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use nix::net::if_::if_nametoindex;

use super::topology::PREFIX_LENGTH;

const LAN_MTU: u32 = 9000;
/// The largest offloaded packet of BIG TCP.
const MAX_OFFLOADED_SIZE: u32 = 8 * 65_535;

fn send_request(request: RouteNetlinkMessage, flags: u16) -> io::Result<()> {
    let mut message = NetlinkMessage::from(request);
    message.header.flags = NLM_F_REQUEST | NLM_F_ACK | flags;
    let mut buffer = Vec::new();
    message.emit(&mut buffer).map_err(io::Error::other)?;
    let socket = netlink_sys::Socket::new(libc::NETLINK_ROUTE)?;
    socket.send(&buffer, 0)?;
    let (reply, _) = socket.recv_from_full()?;
    match NetlinkMessage::<RouteNetlinkMessage>::deserialize(&reply).map_err(io::Error::other)?.payload {
        NetlinkPayload::Error(error) if !error.is_ack() => Err(error.to_io()),
        _ => Ok(()),
    }
}

fn describe_link(name: &str, attributes: impl IntoIterator<Item = LinkAttribute>) -> LinkMessage {
    let mut link = LinkMessage::default();
    link.attributes.push(LinkAttribute::IfName(name.to_owned()));
    link.attributes.extend(attributes);
    link
}

/// A MAC address that follows from the IP address stays valid in ARP caches when a host restarts.
fn describe_lan_interface(name: &str, address: Ipv4Addr, extra: LinkAttribute) -> LinkMessage {
    let mac_address = [&[2, 0], &address.octets()[..]].concat();
    describe_link(name, [LinkAttribute::Address(mac_address), LinkAttribute::Mtu(LAN_MTU), extra])
}

/// Creates a bridge with one permanent port. Otherwise the power loss of a site's only gateway would take the carrier from
/// the ranks' interface, which a switch does not, and the kernel would then discard their ARP entries.
pub fn create_bridge(name: &str, address: Ipv4Addr) -> io::Result<()> {
    let bridge = describe_lan_interface(name, address, LinkAttribute::LinkInfo(vec![LinkInfo::Kind(InfoKind::Bridge)]));
    send_request(RouteNetlinkMessage::NewLink(bridge), NLM_F_CREATE)?;
    // A switch has no firewall, whose time would be charged to the sender. The setting belongs to the namespace, and
    // exists only with the module `br_netfilter`.
    let _ = std::fs::write("/proc/sys/net/bridge/bridge-nf-call-iptables", "0");
    let [port_name, peer_name] = ["carrier", "carrier-peer"];
    create_veth_port(name, port_name, describe_link(peer_name, []))?;
    set_link_up(port_name, true)?;
    set_link_up(peer_name, true)
}

/// Creates the port `port_name` on the bridge `lan_name`, whose other end is `lan_name` in `peer_namespace`.
pub fn create_bridge_port(
    lan_name: &str,
    port_name: &str,
    peer_namespace: BorrowedFd<'_>,
    peer_address: Ipv4Addr,
) -> io::Result<()> {
    let peer = describe_lan_interface(lan_name, peer_address, LinkAttribute::NetNsFd(peer_namespace.as_raw_fd()));
    create_veth_port(lan_name, port_name, peer)
}

fn create_veth_port(lan_name: &str, port_name: &str, peer: LinkMessage) -> io::Result<()> {
    let attributes =
        [LinkAttribute::Mtu(LAN_MTU), LinkAttribute::Controller(if_nametoindex(lan_name)?), describe_veth_peer(peer)];
    send_request(RouteNetlinkMessage::NewLink(describe_link(port_name, attributes)), NLM_F_CREATE)
}

fn describe_veth_peer(peer: LinkMessage) -> LinkAttribute {
    LinkAttribute::LinkInfo(vec![
        LinkInfo::Kind(InfoKind::Veth),
        LinkInfo::Data(InfoData::Veth(vec![InfoVeth::Peer(peer)])),
    ])
}

/// Creates the port `port_name` in the interface group `group`, whose other end is `peer_name` in `peer_namespace`.
/// Without ARP an interface sends to its own MAC address, so both ends have the same.
pub fn create_router_port(
    port_name: &str,
    group: u32,
    mtu: u32,
    peer_name: &str,
    peer_namespace: BorrowedFd<'_>,
) -> io::Result<()> {
    let describe_end = |name, extra| {
        let offload =
            [LinkAttribute::GsoMaxSize, LinkAttribute::GsoIpv4MaxSize].map(|create| create(MAX_OFFLOADED_SIZE));
        let mut link = describe_link(name, offload);
        link.attributes.extend([LinkAttribute::Address(vec![2, 0, 0, 0, 0, 1]), LinkAttribute::Mtu(mtu)]);
        link.attributes.extend([LinkAttribute::Group(group), extra]);
        (link.header.flags, link.header.change_mask) = (LinkFlags::NoArp, LinkFlags::NoArp);
        link
    };
    let peer = describe_end(peer_name, LinkAttribute::NetNsFd(peer_namespace.as_raw_fd()));
    send_request(RouteNetlinkMessage::NewLink(describe_end(port_name, describe_veth_peer(peer))), NLM_F_CREATE)?;
    set_link_up(port_name, true)
}

pub fn set_link_up(name: &str, is_up: bool) -> io::Result<()> {
    let mut link = describe_link(name, []);
    link.header.change_mask = LinkFlags::Up;
    link.header.flags.set(LinkFlags::Up, is_up);
    send_request(RouteNetlinkMessage::SetLink(link), 0)
}

/// Makes the interface `name` a port of the bridge `bridge_name`, or of none. Its carrier does not change.
pub fn set_bridge(name: &str, bridge_name: Option<&str>) -> io::Result<()> {
    let controller = LinkAttribute::Controller(bridge_name.map(if_nametoindex).transpose()?.unwrap_or(0));
    send_request(RouteNetlinkMessage::SetLink(describe_link(name, [controller])), 0)
}

/// Unlike `SIOCSIFTXQLEN`, this request is available to the owner of a user namespace.
pub fn set_queue_length(name: &str, packet_count: u32) -> io::Result<()> {
    send_request(RouteNetlinkMessage::SetLink(describe_link(name, [LinkAttribute::TxQueueLen(packet_count)])), 0)
}

pub fn delete_link(name: &str) -> io::Result<()> {
    send_request(RouteNetlinkMessage::DelLink(describe_link(name, [])), 0)
}

/// Assigns `address` to the interface and brings it up.
pub fn enable_interface(name: &str, address: Ipv4Addr) -> io::Result<()> {
    let mut message = AddressMessage::default();
    message.header.family = AddressFamily::Inet;
    message.header.prefix_len = PREFIX_LENGTH;
    message.header.index = if_nametoindex(name)?;
    message.attributes = vec![AddressAttribute::Local(address.into()), AddressAttribute::Address(address.into())];
    send_request(RouteNetlinkMessage::NewAddress(message), NLM_F_CREATE)?;
    set_link_up(name, true)
}

fn replace_route(kind: RouteType, prefix_length: u8, attributes: Vec<RouteAttribute>) -> io::Result<()> {
    let mut route = RouteMessage::default();
    route.header.address_family = AddressFamily::Inet;
    route.header.destination_prefix_length = prefix_length;
    route.header.table = RouteHeader::RT_TABLE_MAIN;
    route.header.protocol = RouteProtocol::Static;
    route.header.scope = RouteScope::Link;
    route.header.kind = kind;
    route.attributes = attributes;
    send_request(RouteNetlinkMessage::NewRoute(route), NLM_F_CREATE | NLM_F_REPLACE)
}

/// Silently drops the packets that no other route takes.
pub fn add_black_hole_route() -> io::Result<()> {
    replace_route(RouteType::BlackHole, 0, Vec::new())
}

pub fn add_host_route(name: &str, address: Ipv4Addr) -> io::Result<()> {
    let attributes = vec![RouteAttribute::Destination(address.into()), RouteAttribute::Oif(if_nametoindex(name)?)];
    replace_route(RouteType::Unicast, 32, attributes)
}

/// Makes the connections through the interface `name`, which has `address`, start with `algorithm`. A namespace's default
/// can only be an algorithm that the machine allows to ordinary users.
pub fn set_route_congestion_control(name: &str, address: Ipv4Addr, algorithm: &str) -> io::Result<()> {
    let subnet = Ipv4Addr::from_bits(address.to_bits() & u32::MAX << (32 - PREFIX_LENGTH));
    let attributes = vec![
        RouteAttribute::Destination(subnet.into()),
        RouteAttribute::Oif(if_nametoindex(name)?),
        RouteAttribute::Metrics(vec![RouteMetric::CcAlgo(algorithm.to_owned())]),
    ];
    replace_route(RouteType::Unicast, PREFIX_LENGTH, attributes)
}
