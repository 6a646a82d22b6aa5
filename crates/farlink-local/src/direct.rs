//! Sends and blocking receives of small messages that bypass queues and the matcher.
//!
//! Each either does the whole operation or nothing, and the caller then posts it. See `journal/local-path.md`.

use std::hint;
use std::sync::atomic::Ordering;

use farlink_proto::{Envelope, MAX_UNRECEIVED_LENGTH, Pattern, RankSet};

use super::LocalEndpoint;

/// The largest buffer of a direct receive. A message of several records would be stored before it is copied.
const CAPACITY_LIMIT: u64 = 16 * 1024;
/// The number of times that a direct receive looks for input, which takes a few microseconds.
const SPIN_COUNT: usize = 256;

/// Why a direct receive has not matched. The caller may post it in either case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DirectMiss {
    /// Its message is expected in a packet: see [`LocalEndpoint::try_receive_packet`].
    AwaitsPacket,
    /// Any other reason.
    Other,
}

impl LocalEndpoint {
    /// Copies a message to the connection, if it fits one record and nothing is queued before it.
    #[inline]
    pub fn try_send(&self, destination: u32, envelope: &Envelope, fill: impl FnOnce(&mut [u8])) -> bool {
        // A direct record has no sequence number for a cancellation.
        if envelope.length > MAX_UNRECEIVED_LENGTH {
            return false;
        }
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

    /// Passes the payload of this receive's message to `write`, if it is stored, or is the whole next record and arrives soon.
    #[inline]
    pub fn try_receive(
        &self,
        pattern: &Pattern,
        group: Option<&RankSet>,
        capacity: u64,
        mut write: impl FnMut(&[u8]),
    ) -> Result<Envelope, DirectMiss> {
        let mut guard = self.core.lock_state();
        let state = &mut *guard;
        if let Some(envelope) = state.protocol.receive_stored_message(pattern, capacity, &mut write) {
            // Otherwise the progress thread would contend for the lock throughout a backlog.
            let has_progress = state.run_polling_pass();
            self.core.release_state(guard, has_progress);
            return Ok(envelope);
        }
        let route = pattern.source.and_then(|source| state.routes.get(&source));
        let is_tcp = route.is_some_and(|key| state.connections[*key].is_tcp());
        let is_expected = !(is_tcp && state.protocol.expects_tcp_messages());
        if capacity > CAPACITY_LIMIT || !is_expected || !state.protocol.can_receive_directly(pattern, group) {
            return Err(DirectMiss::Other);
        }
        state.has_polled = true;
        if is_tcp {
            return Err(DirectMiss::AwaitsPacket);
        }
        // On an oversubscribed host, the sender is unlikely to run meanwhile.
        let mut spin_count = if self.ranks_per_processor > 1 { SPIN_COUNT } else { 0 };
        let connection = loop {
            if let Some((_, connection)) = state.connections.iter_mut().find(|entry| entry.1.has_input()) {
                break connection;
            }
            spin_count += state.connections.len().max(1);
            if spin_count >= SPIN_COUNT || self.core.contender_count.load(Ordering::Relaxed) > 0 {
                return Err(DirectMiss::Other);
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
        envelope.ok_or(DirectMiss::Other)
    }
}
