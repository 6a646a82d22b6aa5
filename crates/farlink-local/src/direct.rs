//! Sends and blocking receives of small messages that bypass queues and the matcher.
//!
//! Each either does the whole operation or nothing, and the caller then posts it. See `journal/local-path.md`.

use std::hint;
use std::sync::atomic::Ordering;

use farlink_proto::{Envelope, Pattern, RankSet};

use super::LocalEndpoint;

/// The largest buffer of a direct receive. A message of several records would be stored before it is copied.
const CAPACITY_LIMIT: u64 = 16 * 1024;
/// The number of times that a direct receive looks for input, which takes a few microseconds.
const SPIN_COUNT: usize = 256;

impl LocalEndpoint {
    /// Copies a message to the connection, if it fits one record and nothing is queued before it.
    #[inline]
    pub fn try_send(&self, destination: u32, envelope: &Envelope, fill: impl FnOnce(&mut [u8])) -> bool {
        let mut guard = self.core.lock_state();
        let state = &mut *guard;
        let Some(key) = state.routes.get(&destination) else { return false };
        let connection = &mut state.connections[*key];
        let is_sent = connection.has_socket() && state.protocol.send_directly(destination, envelope, connection, fill);
        connection.flush_output();
        state.is_in_use = true;
        self.core.release_state(guard, false);
        is_sent
    }

    /// Passes the payload of the next record to `write`, if it arrives soon and is a whole message for this receive.
    #[inline]
    pub fn try_receive(
        &self,
        pattern: &Pattern,
        group: Option<&RankSet>,
        capacity: u64,
        write: impl FnOnce(&[u8]),
    ) -> Option<Envelope> {
        let mut guard = self.core.lock_state();
        let state = &mut *guard;
        let route = pattern.source.and_then(|source| state.routes.get(&source));
        let is_tcp = route.is_some_and(|key| state.connections[*key].is_tcp());
        if capacity > CAPACITY_LIMIT || is_tcp || !state.protocol.can_receive_directly(pattern, group) {
            return None;
        }
        state.has_polled = true;
        let mut spin_count = 0;
        let connection = loop {
            if let Some((_, connection)) = state.connections.iter_mut().find(|entry| entry.1.has_input()) {
                break connection;
            }
            spin_count += state.connections.len().max(1);
            if spin_count >= SPIN_COUNT || self.core.contender_count.load(Ordering::Relaxed) > 0 {
                return None;
            }
            hint::spin_loop();
        };
        let (source, mut envelope) = (connection.peer, None);
        if connection.error.is_none() {
            connection.read_record(|bytes| {
                envelope = state.protocol.receive_directly(source, bytes, pattern, capacity, write);
                if envelope.is_some() { Ok(()) } else { state.protocol.handle_record(source, bytes) }
            });
        }
        state.has_connection_work |= connection.has_fault();
        state.protocol.update_operations();
        state.write_output();
        self.core.release_state(guard, envelope.is_none());
        envelope
    }
}
