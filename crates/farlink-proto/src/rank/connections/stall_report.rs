//! A rank's reports of stalls, which only inform operators.

use std::time::Duration;

use super::{CONTROL_QUEUE_LIMIT, RelayConnections};
use crate::wire::hop::{RankMessage, encode_hop_message};
use crate::{Lane, RankEngine, RankSet};

impl RelayConnections {
    /// Tells the relays that messages to or from `peer` have waited for `duration`.
    pub fn report_stall(&mut self, peer: u32, duration: Duration) {
        for connection in self.sessions.iter().filter_map(|session| session.get_connection(Lane::Control)) {
            self.table.try_send_frame(
                connection,
                encode_hop_message(&RankMessage::Stall { peer, duration }),
                CONTROL_QUEUE_LIMIT,
            );
        }
    }
}

impl RankEngine {
    /// Tells operators that the local path reaches `peers`, ranks of this site, only with small segments. Call it after each change.
    pub fn set_small_segment_peers(&mut self, peers: RankSet) {
        self.connections.small_segment_peers = peers;
    }

    /// Tells operators that nothing has passed to or from `peer`, a rank of this site, for `duration`. Repeat it at least
    /// once a second while that lasts.
    pub fn report_local_stall(&mut self, peer: u32, duration: Duration) {
        self.connections.report_stall(peer, duration);
    }
}
