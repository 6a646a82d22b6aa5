//! What the reports on waits need to know about the local path.

use std::sync::Arc;

use farlink_proto::waits::MessageQueues;

use super::{Phase, Protocol};
use crate::{LocalEndpoint, PathCore};

/// Reads the state of a rank's local path from another thread.
pub struct PathInspector(Arc<PathCore>);

impl LocalEndpoint {
    /// Returns an inspector. It keeps the path's memory, but not its thread.
    pub fn create_inspector(&self) -> PathInspector {
        PathInspector(self.core.clone())
    }
}

impl PathInspector {
    /// Returns a number that changes with each message that is sent or arrives.
    pub fn count_messages(&self) -> u64 {
        let state = self.0.lock_state();
        let peers = state.protocol.peers.values();
        peers.flat_map(|peer| [peer.outbox.get_next_sequence(), peer.next_incoming_sequence]).fold(0, u64::wrapping_add)
    }

    /// Adds the first unmatched receives and messages to `queues`.
    pub fn inspect_queues(&self, queues: &mut MessageQueues) {
        self.0.lock_state().protocol.inbox.inspect_queues(queues);
    }

    /// Returns whether no message of this rank is in flight. It asks each peer once to confirm new messages.
    pub fn poll_idle_state(&self) -> bool {
        let mut state = self.0.lock_state();
        let is_idle = state.protocol.poll_idle_state();
        self.0.release_state(state, false);
        is_idle
    }
}

impl Protocol {
    fn poll_idle_state(&mut self) -> bool {
        let has_payload = self.inbox.has_incomplete_payload(self.create_unobserved_filter());
        if self.membership.get_first_failure().is_some() || has_payload {
            return false;
        }
        // Finalize has confirmed all messages, and the peers may exit.
        if matches!(self.phase, Phase::Settled { .. }) {
            return true;
        }
        self.poll_flushes()
    }
}
