//! Which worker owns each connection.

use std::collections::BTreeMap;
use std::sync::Arc;

use farlink_proto::{ConnectionId, Lane, Network};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::slot::Slot;

/// The worker that serves control connections and the engine's timer. Bulk workers have the following indexes, and LAN
/// workers the last.
pub(crate) const CONTROL_WORKER: usize = 0;
/// The control worker passes accepted control connections of the LAN to the LAN workers once it has this many. The kernel
/// gives each thread an equal share of a busy core, and one share does not suffice for hundreds of ranks
/// (journal/processor-waits.md).
const MAX_UNSHARED_CONNECTION_COUNT: usize = 32;

#[derive(Default)]
pub(crate) struct Assignment {
    owners: FxHashMap<ConnectionId, (usize, Network)>,
    /// The connections that their owner has adopted, and whose lane is known.
    slots: FxHashMap<ConnectionId, (Lane, Arc<Slot>)>,
    /// For each running bulk worker, its number of connections on each network. The networks are balanced
    /// separately, because a relay has few busy wide-area streams and many mostly idle ranks.
    loads: BTreeMap<usize, [usize; 2]>,
    /// The accepted control connections of the LAN, for the control worker and for each running LAN worker.
    lan_connections: BTreeMap<usize, FxHashSet<ConnectionId>>,
}

impl Assignment {
    pub fn add_bulk_worker(&mut self, worker: usize) {
        self.loads.insert(worker, [0; 2]);
    }

    pub fn add_lan_worker(&mut self, worker: usize) {
        self.lan_connections.insert(worker, FxHashSet::default());
    }

    /// Gives a bulk connection to the least loaded bulk worker, if one runs, and any other to the control worker.
    pub fn assign_worker(&mut self, connection: ConnectionId, network: Network, lane: Option<Lane>) {
        self.remove_connection(connection);
        let candidates = self.loads.iter_mut().map(|(index, load)| (*index, &mut load[network as usize]));
        let mut worker = CONTROL_WORKER;
        if let Some((index, load)) = candidates.filter(|_| lane == Some(Lane::Bulk)).min_by_key(|(_, load)| **load) {
            *load += 1;
            worker = index;
        }
        self.owners.insert(connection, (worker, network));
    }

    /// Selects the owner of an accepted connection that has become a control connection. Returns `None` if it is closed.
    pub fn assign_control_worker(&mut self, connection: ConnectionId) -> Option<usize> {
        let (worker, network) = self.owners.get_mut(&connection)?;
        if (*worker, *network) == (CONTROL_WORKER, Network::Lan) {
            if self.lan_connections.entry(CONTROL_WORKER).or_default().len() >= MAX_UNSHARED_CONNECTION_COUNT {
                let lan_workers = self.lan_connections.range(CONTROL_WORKER + 1..);
                *worker = lan_workers.min_by_key(|(_, ids)| ids.len()).map_or(CONTROL_WORKER, |(index, _)| *index);
            }
            self.lan_connections.entry(*worker).or_default().insert(connection);
        }
        Some(*worker)
    }

    /// Returns `None` once the connection is closed.
    pub fn get_owner(&self, connection: ConnectionId) -> Option<usize> {
        self.owners.get(&connection).map(|(worker, _)| *worker)
    }

    /// Lets other threads borrow the connection, unless it is closed.
    pub fn publish_slot(&mut self, connection: ConnectionId, lane: Lane, slot: Arc<Slot>) {
        if self.owners.contains_key(&connection) {
            self.slots.insert(connection, (lane, slot));
        }
    }

    pub fn get_slot(&self, connection: ConnectionId) -> Option<&(Lane, Arc<Slot>)> {
        self.slots.get(&connection)
    }

    /// Returns whether the connection was open.
    pub fn remove_connection(&mut self, connection: ConnectionId) -> bool {
        let Some((worker, network)) = self.owners.remove(&connection) else { return false };
        self.slots.remove(&connection);
        if let Some(load) = self.loads.get_mut(&worker) {
            load[network as usize] -= 1;
        }
        self.lan_connections.get_mut(&worker).into_iter().for_each(|ids| _ = ids.remove(&connection));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replacement_goes_to_the_worker_that_lost_a_connection() {
        let mut assignment = Assignment::default();
        let assign_worker = |assignment: &mut Assignment, id, network, lane| {
            assignment.assign_worker(ConnectionId(id), network, Some(lane));
            assignment.get_owner(ConnectionId(id)).unwrap()
        };
        assert_eq!(assign_worker(&mut assignment, 0, Network::Wan, Lane::Bulk), CONTROL_WORKER);
        (1..=2).for_each(|worker| assignment.add_bulk_worker(worker));
        assert_eq!([0, 1].map(|id| assign_worker(&mut assignment, id, Network::Wan, Lane::Bulk)), [1, 2]);
        assert_eq!(assign_worker(&mut assignment, 2, Network::Wan, Lane::Control), CONTROL_WORKER);
        assert!(assignment.remove_connection(ConnectionId(1)));
        assert_eq!(assign_worker(&mut assignment, 3, Network::Lan, Lane::Bulk), 1);
        assert_eq!(assign_worker(&mut assignment, 4, Network::Wan, Lane::Bulk), 2);
    }

    #[test]
    fn lan_workers_share_the_lan_control_connections_beyond_the_limit() {
        const LIMIT: u64 = MAX_UNSHARED_CONNECTION_COUNT as u64;
        let mut assignment = Assignment::default();
        let accept_connection = |assignment: &mut Assignment, id, network| {
            assignment.assign_worker(ConnectionId(id), network, None);
            assignment.assign_control_worker(ConnectionId(id)).unwrap()
        };
        (1..=2).for_each(|worker| assignment.add_lan_worker(worker));
        assert!((0..LIMIT).all(|id| accept_connection(&mut assignment, id, Network::Lan) == CONTROL_WORKER));
        assert_eq!([0, 1, 2].map(|index| accept_connection(&mut assignment, LIMIT + index, Network::Lan)), [1, 2, 1]);
        assert_eq!(accept_connection(&mut assignment, LIMIT + 3, Network::Wan), CONTROL_WORKER);

        assert!([0, LIMIT, LIMIT + 2].iter().all(|id| assignment.remove_connection(ConnectionId(*id))));
        assert_eq!(assignment.assign_control_worker(ConnectionId(0)), None);
        assert_eq!([4, 5].map(|index| accept_connection(&mut assignment, LIMIT + index, Network::Lan)), [0, 1]);
    }
}
