//! Whether a peer gets optional QUIC streams, and their suspension when UDP stops passing.

use std::time::Duration;

use farlink_config::BulkTransport;

use super::Peer;
use crate::Time;
use crate::relay::context::Context;
use crate::relay::link::estimate::LinkEstimate;
use crate::relay::link::transport::{MAX_UDP_STREAM_COUNT, MIN_STREAM_COUNT, compute_max_tcp_stream_count};
use crate::wire::hop::StreamCounts;

/// UDP counts as blocked after this time and that many round trips without a QUIC stream.
const DIAL_TIMEOUT: Duration = Duration::from_millis(200);
const DIAL_ROUND_TRIP_COUNT: u32 = 6;
/// The first suspension lasts this long, and each further one twice as long as the one before, up to the limit.
const MIN_SUSPENSION_DURATION: Duration = Duration::from_secs(1);
const MAX_SUSPENSION_DURATION: Duration = Duration::from_secs(256);

/// The last period without QUIC streams after a stall. A path may pass the handshake of each new stream and no payload.
#[derive(Clone, Copy, Default)]
pub(super) struct UdpSuspension {
    end_time: Time,
    duration: Duration,
}

impl Peer {
    /// Returns whether the peer has no QUIC stream, and none is about to connect.
    pub(in crate::relay::link) fn is_udp_blocked(&self, now: Time) -> bool {
        let timeout = DIAL_TIMEOUT + DIAL_ROUND_TRIP_COUNT * self.get_round_trip_time();
        let since = self.udp_request_time.filter(|_| !self.connections.has_udp_stream());
        now < self.udp_suspension.end_time || since.is_some_and(|time| now - time > timeout)
    }

    /// Returns the streams to maintain: the larger of `own_counts` and of the peer's request.
    pub(super) fn plan_streams(
        &mut self,
        now: Time,
        context: &Context,
        estimate: &LinkEstimate,
        own_counts: StreamCounts,
    ) -> StreamCounts {
        // On a slow link, the handshakes of the streams that the peer needs would overflow the queue.
        let heartbeat = self.session.get_heartbeat().filter(|_| estimate.has_usual_heartbeats());
        let peer_counts = heartbeat.map(|heartbeat| heartbeat.requested_streams).unwrap_or_default();
        let max_count = compute_max_tcp_stream_count(&context.job, context.site, context.job.relays[self.relay].site);
        let tcp = if self.is_rate_low() { MIN_STREAM_COUNT } else { peer_counts.tcp.clamp(own_counts.tcp, max_count) };
        let udp = peer_counts.udp.clamp(own_counts.udp, MAX_UDP_STREAM_COUNT);
        self.udp_request_time = (udp > 0 && self.is_live() && !self.connections.has_udp_stream())
            .then(|| self.udp_request_time.unwrap_or(now));
        // QUIC has no congestion window here, and on a slow link its retransmissions would displace the heartbeats.
        let is_fast = estimate.has_usual_heartbeats() && !self.is_rate_low();
        // On a path that drops large packets, the driver would dial TCP in place of QUIC.
        let is_excluded = || {
            now < self.udp_suspension.end_time
                || heartbeat.is_none_or(|heartbeat| heartbeat.is_slow)
                || self.connections.iter_control_ids().any(|id| context.table.has_small_segments(id))
        };
        let needs_udp_control =
            (own_counts.needs_udp_control || peer_counts.needs_udp_control) && self.connections.has_udp_stream();
        match context.job.bulk_transport {
            BulkTransport::Udp if is_fast => StreamCounts { tcp: 0, udp, needs_udp_control },
            BulkTransport::Auto if is_fast && !is_excluded() => StreamCounts { tcp, udp, needs_udp_control },
            _ => StreamCounts { tcp, ..StreamCounts::default() },
        }
    }

    /// Closes the optional QUIC connections if they are suspended, or if the link or the path to this peer is slow.
    pub(super) fn close_unusable_udp_streams(&mut self, now: Time, context: &mut Context, estimate: &LinkEstimate) {
        let is_unusable = now < self.udp_suspension.end_time || estimate.is_slow() || self.is_rate_low();
        if is_unusable {
            self.connections.close_udp_controls(now, context);
            self.handle_disconnection(now, context);
        }
        if is_unusable && context.job.bulk_transport == BulkTransport::Auto && self.connections.has_udp_stream() {
            self.connections.close_udp_streams(now, context);
            self.connections.streams.restart_timeouts(now);
            self.handle_disconnection(now, context);
        }
    }

    /// Falls back to TCP if the optional QUIC streams had stalled at `time`, while heartbeats pass without a delay. The
    /// timeout is shorter than that of a blocked path, which would replace the TCP streams too.
    pub(super) fn suspend_stalled_udp(
        &mut self,
        now: Time,
        context: &mut Context,
        estimate: &LinkEstimate,
        time: Time,
    ) {
        if context.job.bulk_transport == BulkTransport::Auto
            && self.session.has_recent_echo(now, 4 * estimate.get_round_duration())
            && self.connections.streams.has_udp_stall(time, self.compute_stall_timeout(estimate) * 2 / 3)
        {
            let UdpSuspension { end_time, duration } = self.udp_suspension;
            let duration = if now - end_time > MAX_SUSPENSION_DURATION { Duration::ZERO } else { 2 * duration };
            let duration = duration.clamp(MIN_SUSPENSION_DURATION, MAX_SUSPENSION_DURATION);
            self.udp_suspension = UdpSuspension { end_time: now + duration, duration };
            context.statistics.replaced_connections += self.connections.streams.count_streams(true) as u64;
            self.close_unusable_udp_streams(now, context, estimate);
        }
    }
}
