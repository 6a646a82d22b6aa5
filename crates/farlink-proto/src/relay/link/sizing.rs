//! What a link needs of its relay's memory.

use super::SiteLink;
use super::estimate::LinkEstimate;
use crate::relay::context::Context;

/// The kernel charges up to this multiple of a datagram's length to its socket.
const DATAGRAM_MEMORY_FACTOR: u64 = 2;

/// The directions of a link that have lately carried a transfer over QUIC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct UdpTraffic {
    pub is_outbound: bool,
    pub is_inbound: bool,
}

/// Returns the bytes that this relay may have unconfirmed toward the other site.
///
/// The budget counts on a TCP stream's bytes being either in the sender's socket or in the receiver's. A QUIC sender keeps
/// them until the receiving process has read them, so both windows of a relay can be full at once.
pub(super) fn compute_window(context: &Context, estimate: &LinkEstimate) -> u64 {
    match estimate.get_udp_traffic().is_outbound {
        true => context.budget.get_udp_window(),
        false => context.budget.compute_window(estimate.has_long_round_trip()),
    }
}

/// Returns the bytes that all peers together may have unconfirmed toward this relay, whose ranks have not read
/// `delivery_bytes`.
pub(super) fn compute_inbound_window(context: &Context, estimate: &LinkEstimate, delivery_bytes: u64) -> u64 {
    let budget = &context.budget;
    let window = match estimate.get_udp_traffic().is_inbound {
        true => {
            let socket_bytes = budget.compute_socket_limit(compute_window(context, estimate), delivery_bytes);
            budget.get_udp_window().min(socket_bytes / DATAGRAM_MEMORY_FACTOR)
        }
        false => budget.compute_window(estimate.has_long_round_trip()),
    };
    window.min(budget.compute_inbound_limit(delivery_bytes))
}

impl SiteLink {
    /// Returns the bytes that this relay must have in flight to fill the faster direction, while at least one relay of
    /// its site is out of service.
    pub(crate) fn estimate_bytes_in_flight(&self, context: &Context) -> u64 {
        if self.estimate.is_slow() {
            return 0;
        }
        let heartbeats = self.peers.iter().filter(|peer| peer.is_live());
        let heartbeats = heartbeats.filter_map(|peer| peer.get_session().get_heartbeat());
        let inbound_capacity = heartbeats.map(|heartbeat| heartbeat.estimated_capacity).max().unwrap_or(0);
        let capacity = self.estimate.estimate_capacity().max(inbound_capacity as f64);
        let survivor_count = context.job.sites[context.site].relays.len() - 1;
        let relay_count = survivor_count.min(self.estimate.get_controller().get_serving_count()).max(1);
        let round_trip_time = self.estimate.get_path_round_trip();
        (capacity * round_trip_time.as_secs_f64()) as u64 / relay_count as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_quic_windows_leave_room_for_the_grants_and_the_process() {
        let mut context = Context::create_example();
        let mut estimate = LinkEstimate::new(&context, 1);
        assert_eq!(compute_inbound_window(&context, &estimate, 0), context.budget.compute_window(false));
        for (memory, is_outbound) in
            [256 << 20, 12 << 20].into_iter().flat_map(|memory| [(memory, true), (memory, false)])
        {
            context.budget.set_cap(memory);
            estimate.set_udp_traffic(UdpTraffic { is_outbound, is_inbound: true });
            for delivery_bytes in [0, memory / 8, memory / 4, context.budget.delivery] {
                let socket_bytes = 2 * compute_inbound_window(&context, &estimate, delivery_bytes);
                let sum = compute_window(&context, &estimate) + delivery_bytes + socket_bytes;
                assert!(socket_bytes > 0 && sum <= memory * 3 / 4, "{memory}, {is_outbound}, {delivery_bytes}: {sum}");
            }
        }
    }

    #[test]
    fn quic_in_one_direction_leaves_the_tcp_window_of_the_other() {
        let context = Context::create_example();
        let (mut estimate, window) = (LinkEstimate::new(&context, 1), context.budget.compute_window(false));
        estimate.set_udp_traffic(UdpTraffic { is_outbound: false, is_inbound: true });
        assert_eq!(compute_window(&context, &estimate), window);
        estimate.set_udp_traffic(UdpTraffic { is_outbound: true, is_inbound: false });
        assert_eq!(compute_inbound_window(&context, &estimate, 0), window);
    }
}
