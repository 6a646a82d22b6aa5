//! Keeps the sends of a call to each rank of the site in the order of their pieces.
//!
//! The local path sends in the order of posting. If a rank posted all its operands at once, the results of the first
//! pieces would wait behind them, and the stages of the call would not overlap.

use std::collections::BTreeMap;

use farlink_collective::{Data, StepId, Trailer};
use rustc_hash::FxHashMap;

/// A send to a peer waits while this many bytes to that peer are posted.
const WINDOW_LENGTH: usize = 1 << 20;

/// The fields of an `Action::Send`.
pub(super) struct Send {
    pub id: StepId,
    pub destination: u32,
    pub tag: u32,
    pub data: Data,
    pub trailer: Trailer,
}

#[derive(Default)]
struct Peer {
    posted_length: usize,
    waiting_sends: BTreeMap<StepId, Send>,
}

#[derive(Default)]
pub(super) struct SendWindow {
    peers: FxHashMap<u32, Peer>,
}

impl SendWindow {
    /// Returns `send` if it may be posted now, and otherwise keeps it.
    pub fn admit_send(&mut self, send: Send) -> Option<Send> {
        let peer = self.peers.entry(send.destination).or_default();
        if peer.posted_length >= WINDOW_LENGTH {
            peer.waiting_sends.insert(send.id, send);
            return None;
        }
        peer.posted_length += send.data.get_length();
        Some(send)
    }

    /// Records the end of a send of `length` bytes to `destination`, and returns the earliest sends that may follow.
    pub fn finish_send(&mut self, destination: u32, length: usize) -> Vec<Send> {
        let Some(peer) = self.peers.get_mut(&destination) else { return Vec::new() };
        peer.posted_length -= length;
        let take_send = || {
            let (_, send) = (peer.posted_length < WINDOW_LENGTH).then(|| peer.waiting_sends.pop_first())??;
            peer.posted_length += send.data.get_length();
            Some(send)
        };
        std::iter::from_fn(take_send).collect()
    }

    /// Returns the sends that wait.
    pub fn into_waiting_ids(self) -> impl Iterator<Item = StepId> {
        self.peers.into_values().flat_map(|peer| peer.waiting_sends.into_keys())
    }
}
