//! What the route test needs of a link.

use std::time::Duration;

use super::state::LinkState;
use super::{Peer, SiteLink};
use crate::relay::context::Context;
use crate::relay::routes::MIN_SEALING_CAPACITY;
use crate::wire::hop::{PeerMessage, RouteMessage, encode_hop_message, encode_padding};
use crate::{ConnectionId, Time};

/// A shorter silence of a peer may be a lost packet or a busy gateway.
const MAX_RECENT_SILENCE: Duration = Duration::from_secs(2);

impl SiteLink {
    fn get_peer(&self, relay: usize) -> &Peer {
        &self.peers[self.find_peer_index(relay)]
    }

    /// Iterates over the relay indexes of the peers that are live, or whose silence is too short to be an outage.
    pub(crate) fn iter_recent_peers(&self, now: Time) -> impl Iterator<Item = usize> {
        let max_silence = MAX_RECENT_SILENCE + 2 * self.estimate.get_min_response_time();
        let is_recent = move |peer: &&Peer| {
            peer.is_live() || peer.get_session().get_heartbeat_time().is_some_and(|time| now - time <= max_silence)
        };
        self.peers.iter().filter(is_recent).map(Peer::get_relay)
    }

    pub(crate) fn has_slow_direction(&self) -> bool {
        self.estimate.is_slow() || self.peers.iter().any(Peer::is_rate_low)
    }

    /// Returns the greatest capacity that payload may find, in bytes per second. A slow period leaves a low estimate, which
    /// only payload corrects.
    pub(crate) fn estimate_max_capacity(&self, context: &Context) -> u64 {
        match self.estimate.get_controller().has_converged() {
            true => self.estimate.estimate_capacity() as u64,
            false => context
                .job
                .get_max_rate(context.site, self.site)
                .map_or(u64::MAX, |rate| rate.get_bits_per_second() / 8),
        }
    }

    /// Returns whether any connection to the peer `relay` uses small segments.
    pub(crate) fn has_small_segments(&self, context: &Context, relay: usize) -> bool {
        let peer = self.get_peer(relay);
        let mut ids =
            peer.get_connections().iter_control_ids().chain(peer.get_streams().iter_streams().map(|(id, _)| id));
        ids.any(|id| context.table.has_small_segments(id))
    }

    /// Returns the bytes that the peer `relay` has read from `stream`, and when that count last rose. It returns `None` if
    /// the stream has been closed.
    pub(crate) fn get_stream_progress(&self, relay: usize, stream: ConnectionId) -> Option<(u64, Time)> {
        let (_, stream) = self.get_peer(relay).get_streams().iter_streams().find(|(id, _)| *id == stream)?;
        Some((stream.get_unconfirmed().get_confirmed_offset(), stream.get_progress_time()))
    }

    /// Sends a frame with `length` bytes of payload to the peer `relay`, on a stream that a chunk would take. Returns that
    /// stream and the frame's end offset. The peer closes the stream, and so confirms nothing, if the payload is damaged.
    pub(crate) fn send_test_frame(
        &mut self,
        now: Time,
        context: &mut Context,
        relay: usize,
        length: u64,
    ) -> Option<(ConnectionId, u64)> {
        let index = self.find_peer_index(relay);
        let is_usable = self.peers[index].is_live() && self.state.get_state() != LinkState::Down;
        let streams = is_usable.then(|| self.peers[index].get_streams_mut())?;
        let loads = streams.iter_streams().map(|(id, stream)| (id, stream.get_unconfirmed_bytes()));
        let usable = streams.iter_usable_streams(length).min_by_key(|(_, load)| *load);
        let (id, _) = usable.or_else(|| loads.min_by_key(|(_, load)| *load))?;
        let mut frame = encode_padding(&PeerMessage::PathTest, length);
        // A slow link may recover, and its chunks are then sealed.
        frame.local.forces_seal = context
            .job
            .get_max_rate(context.site, self.site)
            .is_none_or(|rate| rate.get_bits_per_second() / 8 >= MIN_SEALING_CAPACITY);
        streams.send_frame(now, context, id, frame, None);
        Some((id, streams.get_written_bytes(id)))
    }

    pub(crate) fn send_route_message(&mut self, context: &mut Context, relay: usize, message: RouteMessage) {
        let peer = &self.peers[self.find_peer_index(relay)];
        if self.state.get_state() != LinkState::Down {
            self.control.send_frame(context, peer, encode_hop_message(&PeerMessage::Routes(message)), true);
        }
    }
}
