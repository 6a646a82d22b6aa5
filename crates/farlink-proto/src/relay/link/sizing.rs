//! What a link needs of its relay's memory.

use super::estimate::LinkEstimate;
use super::{Peer, SiteLink};
use crate::relay::context::Context;

/// The fraction of the outbound window that unconfirmed QUIC frames may fill without lowering the inbound limit.
const FREE_UDP_FRACTION: f64 = 0.5;

/// Returns the bytes that all `peers` together may have unconfirmed toward this relay, whose ranks have not read
/// `delivery_bytes`.
///
/// The budget counts on a TCP stream's bytes being either in the sender's socket or in the receiver's. A QUIC sender keeps
/// them until the receiving process has read them, so both windows of a relay can be full at once.
pub(super) fn compute_inbound_window(
    context: &Context,
    estimate: &LinkEstimate,
    peers: &[Peer],
    delivery_bytes: u64,
) -> u64 {
    let window = context.budget.compute_window(estimate.has_long_round_trip());
    let udp_bytes: u64 = peers.iter().map(|peer| peer.get_streams().sum_udp_bytes()).sum();
    let excess_bytes = udp_bytes.min(window).saturating_sub((FREE_UDP_FRACTION * window as f64) as u64);
    window.min(context.budget.compute_inbound_limit(delivery_bytes).saturating_sub(excess_bytes))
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
    use crate::Time;
    use crate::relay::context::Role;
    use crate::relay::link::sender::create_padding;

    #[test]
    fn full_quic_windows_leave_room_for_the_grants_and_the_process() {
        let mut context = Context::create_example();
        let (estimate, mut peers) = (LinkEstimate::new(&context, 1), [Peer::new(2)]);
        let (window, connection) = (context.budget.compute_window(false), context.table.add_connection(Role::Answered));
        assert_eq!(compute_inbound_window(&context, &estimate, &peers, 0), window);
        let (streams, frame) = (peers[0].get_streams_mut(), create_padding(1 << 18));
        streams.add_stream(Time(0), connection, 1, false);
        while streams.get_unconfirmed_bytes() < window {
            streams.send_frame(Time(0), &mut context, connection, frame.clone(), None);
        }
        for delivery_bytes in [0, window / 2] {
            let inbound_bytes = delivery_bytes + compute_inbound_window(&context, &estimate, &peers, delivery_bytes);
            assert!(window + inbound_bytes <= context.budget.get_memory() * 5 / 8, "{inbound_bytes}");
        }
    }
}
