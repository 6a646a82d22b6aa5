//! What an operator sees of a link and of its peers.

use std::time::Duration;

use super::{Peer, SiteLink};
use crate::relay::api::{LinkStatus, PeerStatus};
use crate::relay::context::Context;
use crate::wire::hop::{PeerMessage, encode_hop_message};
use crate::{ConnectError, RankSet, Time};

impl SiteLink {
    /// Asks the live peers to fill their direction of the link with padding for `duration`.
    pub(crate) fn request_reverse_padding(&mut self, context: &mut Context, duration: Duration) {
        for peer in self.peers.iter().filter(|peer| peer.is_live()) {
            self.control.send_frame(context, peer, encode_hop_message(&PeerMessage::PaddingRequest(duration)), true);
        }
    }

    /// Returns the status of `peer` without its ranks.
    pub(crate) fn describe_peer(
        &self,
        now: Time,
        context: &Context,
        peer: &Peer,
        (error, blocked_duration): (Option<ConnectError>, Option<Duration>),
    ) -> PeerStatus {
        let (session, [outbound_connections, inbound_connections]) =
            (peer.get_session(), peer.get_connections().count_connections());
        let own_report = session.get_heartbeat().and_then(|heartbeat| heartbeat.sources.get(context.get_own_index()));
        PeerStatus {
            relay: peer.get_relay(),
            address: context.job.relays[peer.get_relay()].wan_address.to_string(),
            is_live: peer.is_live(),
            heartbeat_age: session.get_heartbeat_time().map(|time| now - time),
            is_draining: peer.is_draining(),
            attached: RankSet::default(),
            round_trip_time: peer.get_measured_round_trip(),
            outbound_connections,
            inbound_connections,
            stream_count: peer.get_streams().iter_streams().len(),
            has_udp_stream: peer.get_connections().has_udp_stream(),
            udp_dial_duration: peer.get_connections().get_udp_dial_start().map(|time| now - time),
            delivered_bytes: own_report.map_or(0, |report| report.read_bytes),
            received_bytes: peer.describe_source(now, false).read_bytes,
            blocked_duration,
            error,
        }
    }

    pub(crate) fn describe_link(&self, now: Time, backlog_bytes: u64, payload_wait: Option<Duration>) -> LinkStatus {
        let measurement = self.estimate.get_measurement();
        LinkStatus {
            site: self.site,
            pacing_rate: self.estimate.get_rate() as u64,
            capacity: self.estimate.estimate_capacity() as u64,
            delivery_rate: if self.peers.iter().any(Peer::is_live) { measurement.delivery_rate as u64 } else { 0 },
            queue_delay: measurement.queue_delay,
            backlog_bytes,
            limit: self.limit_meter.get_limit(),
            progress_age: self.progress_time.map(|time| now - time),
            payload_wait,
            transport: self.transport.get_status(now),
        }
    }
}
