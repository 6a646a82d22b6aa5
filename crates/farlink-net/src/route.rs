//! Asks the kernel for the interface through which a packet would leave (rtnetlink(7)).

use std::net::IpAddr;

use netlink_packet_core::{Emitable, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::route::{RouteAttribute, RouteMessage};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};

/// Returns the index of the interface, or `None` if there is no route from `source` to `destination`.
pub(crate) fn find_output_interface(source: IpAddr, destination: IpAddr) -> Option<u32> {
    let mut route = RouteMessage::default();
    let (family, prefix_length) =
        if source.is_ipv4() { (AddressFamily::Inet, 32) } else { (AddressFamily::Inet6, 128) };
    route.header.address_family = family;
    (route.header.source_prefix_length, route.header.destination_prefix_length) = (prefix_length, prefix_length);
    route.attributes = vec![RouteAttribute::Source(source.into()), RouteAttribute::Destination(destination.into())];
    let RouteNetlinkMessage::NewRoute(route) = send_query(RouteNetlinkMessage::GetRoute(route))? else { return None };
    route
        .attributes
        .iter()
        .find_map(|attribute| if let RouteAttribute::Oif(index) = attribute { Some(*index) } else { None })
}

pub(crate) fn send_query(query: RouteNetlinkMessage) -> Option<RouteNetlinkMessage> {
    let mut message = NetlinkMessage::from(query);
    message.header.flags = NLM_F_REQUEST;
    let mut buffer = Vec::new();
    message.emit(&mut buffer).ok()?;
    let socket = netlink_sys::Socket::new(libc::NETLINK_ROUTE).ok()?;
    socket.send(&buffer, 0).ok()?;
    let reply = NetlinkMessage::deserialize(&socket.recv_from_full().ok()?.0).ok()?;
    if let NetlinkPayload::InnerMessage(reply) = reply.payload { Some(reply) } else { None }
}
