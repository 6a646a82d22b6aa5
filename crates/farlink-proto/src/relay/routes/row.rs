//! The table of the routes that have carried payload, as operators read it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{RankSet, Stall};

/// The result of a route test on the path to a connected relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PathState {
    /// Heartbeats pass, and payload does not.
    Lost,
    /// Payload passes, because the connections use small segments.
    SmallSegments,
    /// Payload passes in full-size packets.
    Passed,
}

/// What one relay has measured in its last route test. A rank or a relay that is not listed had no connection to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteRow {
    /// Index into `Job::relays`.
    pub relay: usize,
    /// The recent values of [`OperatorRequest::TestRoutes`](crate::OperatorRequest::TestRoutes) that had arrived when the
    /// test began.
    pub test_ids: Vec<u32>,
    /// The time since the test began.
    pub age: Duration,
    /// Whether the relay was draining or drained when the test ended.
    pub is_draining: bool,
    /// When the test ended, the time since a rank of any run had got a corrupt frame from the relay.
    pub corruption_age: Option<Duration>,
    /// The peers and the siblings that the relay heard when the test ended.
    pub neighbors: Vec<usize>,
    /// The ranks with which payload has passed in both directions.
    pub passed_ranks: RankSet,
    /// The subset of `passed_ranks` whose connections use small segments.
    pub small_segment_ranks: RankSet,
    /// The connected ranks with which payload has not passed.
    pub lost_ranks: RankSet,
    /// Whether a rank has become silent without closing its connections, so that it may resume.
    pub has_paused_ranks: bool,
    /// The paths from this relay to those of other sites, by index into `Job::relays`.
    pub peers: Vec<(usize, PathState)>,
    /// The relays of this site whose connection uses small segments.
    pub small_segment_siblings: Vec<usize>,
    /// The rank whose local path uses small segments toward the most ranks, and those ranks.
    pub small_segment_pairs: Option<(u32, RankSet)>,
    /// The longest stall of the local path.
    pub local_stall: Option<Stall>,
}

impl RouteRow {
    /// Returns this row with the fields of `other` that are about ranks.
    pub(crate) fn replace_ranks(self, other: Self) -> Self {
        let Self {
            relay, test_ids, age, is_draining, corruption_age, neighbors, peers, small_segment_siblings, ..
        } = self;
        Self { relay, test_ids, age, is_draining, corruption_age, neighbors, peers, small_segment_siblings, ..other }
    }

    /// Returns the state of the path to the peer `relay`, if that was connected.
    pub fn get_path_state(&self, relay: usize) -> Option<PathState> {
        self.peers.iter().find(|(peer, _)| *peer == relay).map(|(_, state)| *state)
    }

    /// Returns whether payload has passed to the peer `relay`.
    pub fn has_path(&self, relay: usize) -> bool {
        self.get_path_state(relay).is_some_and(|state| state != PathState::Lost)
    }
}

/// The rows that one relay has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteReport {
    /// Its own row, and those that other relays have sent.
    pub rows: Vec<RouteRow>,
    /// The peers and the siblings that it hears, by index into `Job::relays`. Each owes it a row.
    pub neighbors: Vec<usize>,
}
