//! Moves the control frames that exceed the congestion windows of their connections to idle bulk streams.
//!
//! After an idle period, a TCP connection sends ten packets in a round trip, and BBR paces it at the low rate that it has
//! seen. The bulk streams are many, and use QUIC beyond their windows. See `journal/control-lane-bursts.md`.

use std::time::Duration;

use super::estimate::LinkEstimate;
use super::peer::{PathCost, Peer};
use crate::{ConnectionId, Time};

/// A peer's control connections get a burst of this length, and as much in each round trip. That leaves half of TCP's initial
/// window at an MTU of 1,500 to the heartbeats.
const WINDOW_LENGTH: u32 = 6 << 10;
/// The frames of a batch share a stream up to this length, which fits that window.
const MAX_WRITE_LENGTH: u64 = 12 << 10;
/// A peer's streams are idle if their unconfirmed bytes occupy the link for less than this time, and are fewer than that.
const MAX_BACKLOG_DURATION: Duration = Duration::from_millis(5);
const MAX_BACKLOG_LENGTH: u64 = 1 << 20;

/// Returns whether a frame on a stream of `peer` would wait behind no transfer.
pub(super) fn has_idle_streams(estimate: &LinkEstimate, peer: &Peer) -> bool {
    let limit = estimate.convert_to_bytes(MAX_BACKLOG_DURATION).min(MAX_BACKLOG_LENGTH);
    !estimate.is_slow() && peer.get_streams().get_unconfirmed_bytes() + MAX_WRITE_LENGTH <= limit
}

#[derive(Clone, Copy, Default)]
struct PeerState {
    /// The token bucket of `WINDOW_LENGTH`, as the time at which it will be full.
    full_time: Time,
    /// The stream of the current batch, and the bytes that it has got.
    write: Option<(ConnectionId, u64)>,
}

/// Indexed like the link's peers.
#[derive(Default)]
pub(super) struct ControlSpill(Vec<PeerState>);

impl ControlSpill {
    /// Returns the stream for a frame of `length` bytes, or `None` if it takes the control connections.
    pub fn select_stream(
        &mut self,
        now: Time,
        estimate: &LinkEstimate,
        (peer_index, peer): (usize, &Peer),
        length: u64,
    ) -> Option<ConnectionId> {
        self.0.resize(self.0.len().max(peer_index + 1), PeerState::default());
        let (state, round_trip_time) = (&mut self.0[peer_index], estimate.get_measurement().round_trip_time);
        let full_time = state.full_time.max(now) + round_trip_time * length as u32 / WINDOW_LENGTH;
        if full_time <= now + round_trip_time {
            state.full_time = full_time;
            return None;
        }
        if !has_idle_streams(estimate, peer) || peer.compute_path_cost(estimate) != Some(PathCost::default()) {
            return None;
        }
        let (stream, write_length) = match state.write {
            Some((stream, write_length)) if write_length + length <= MAX_WRITE_LENGTH => (stream, write_length),
            _ => {
                let streams = peer.get_streams().iter_usable_streams(length.max(MAX_WRITE_LENGTH));
                (streams.min_by_key(|(_, load)| *load)?.0, 0)
            }
        };
        state.write = Some((stream, write_length + length));
        Some(stream)
    }

    /// Call this before a stream can be closed.
    pub fn end_batch(&mut self) {
        self.0.iter_mut().for_each(|state| state.write = None);
    }
}
