//! Whether a relay copies ciphertext toward the wide area, instead of splicing it.
//!
//! `splice` gives a socket single pages, and a packet holds 17 fragments, so a spliced packet has at most 68 KiB. A copy
//! fills fragments of 32 KiB. On an interface with BIG TCP, a copied frame is therefore one or two packets instead of
//! eight, each with its own pacing timer and acknowledgment. That saves more than the copy costs
//! (journal/forwarding-cost.md).

use std::net::IpAddr;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering};

use mio::net::TcpStream;
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::link::{LinkAttribute, LinkMessage};

use crate::route::{find_output_interface, send_query};
use crate::spawn_thread;

/// The least size of an interface's offloaded packets from which a relay copies.
const MIN_LARGE_PACKET_SIZE: u32 = 256 << 10;

static HAS_LARGE_PACKETS: AtomicBool = AtomicBool::new(false);

/// Returns whether the process's first wide-area `stream` leaves through an interface with BIG TCP. Another thread looks
/// that up, because the lookup waits for the kernel's `rtnl` lock; until then the result is `false`.
pub(crate) fn has_large_packets(stream: &TcpStream) -> bool {
    static LOOKUP: Once = Once::new();
    if !LOOKUP.is_completed()
        && let (Ok(source), Ok(destination)) = (stream.local_addr(), stream.peer_addr())
    {
        let look_up_interface = move || {
            let size = find_offloaded_size(source.ip().to_canonical(), destination.ip().to_canonical());
            HAS_LARGE_PACKETS.store(size >= Some(MIN_LARGE_PACKET_SIZE), Ordering::Relaxed);
        };
        LOOKUP.call_once(|| drop(spawn_thread("farlink-offload".into(), look_up_interface)));
    }
    HAS_LARGE_PACKETS.load(Ordering::Relaxed)
}

/// Returns the size of the largest packet that TCP passes to the interface between `source` and `destination`.
fn find_offloaded_size(source: IpAddr, destination: IpAddr) -> Option<u32> {
    let mut link = LinkMessage::default();
    link.header.index = find_output_interface(source, destination)?;
    let RouteNetlinkMessage::NewLink(link) = send_query(RouteNetlinkMessage::GetLink(link))? else { return None };
    link.attributes.iter().find_map(|attribute| match (attribute, destination) {
        (LinkAttribute::GsoIpv4MaxSize(size), IpAddr::V4(_)) | (LinkAttribute::GsoMaxSize(size), IpAddr::V6(_)) => {
            Some(*size)
        }
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    /// Before Linux 6.3, which added BIG TCP for IPv4, the attribute is absent. `tcp_shrink_window` shows a later kernel.
    #[test]
    fn loopback_has_ordinary_packets() {
        let size = find_offloaded_size(Ipv4Addr::LOCALHOST.into(), Ipv4Addr::LOCALHOST.into());
        let has_attribute = std::path::Path::new("/proc/sys/net/ipv4/tcp_shrink_window").exists();
        assert!(size == Some(64 << 10) || (size.is_none() && !has_attribute), "the size is {size:?}");
    }
}
