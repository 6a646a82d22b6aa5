//! Fault injection inside a relay, where TLS cannot detect it.

use farlink_proto::{Action, CloseReason, ConnectionId, Demultiplexer, Engine, Frame, Network, Time};

/// Control frames have shorter payloads. They travel in several copies, so one corrupt copy would go unnoticed.
const MIN_CHUNK_SIZE: usize = 16 << 10;

/// A relay engine whose output can be corrupted on request. Without a request it changes nothing.
pub(crate) struct CorruptibleEngine {
    pub engine: Demultiplexer,
    /// The number of chunks still to corrupt.
    pub corruption_count: u64,
}

impl Engine for CorruptibleEngine {
    fn accepts_ciphertext() -> bool {
        true
    }

    fn poll_frame(&mut self, now: Time, connection: ConnectionId) -> Option<Frame> {
        let mut frame = self.engine.poll_frame(now, connection)?;
        let is_chunk = frame.is_routed() && frame.get_payload_length() >= MIN_CHUNK_SIZE;
        // Faulty memory does not spare the frame of a route test, which leaves the count to the job's chunks.
        if self.corruption_count > 0 && (is_chunk || frame.is_path_test()) {
            frame.open_payload();
            self.corruption_count -= u64::from(is_chunk);
            let mut payload = frame.payload.to_vec();
            payload[frame.payload.len() / 2] ^= 1;
            frame.payload = payload.into();
        }
        Some(frame)
    }

    fn handle_handshake_started(&mut self, now: Time, connection: ConnectionId) {
        self.engine.handle_handshake_started(now, connection);
    }

    fn handle_connected(&mut self, now: Time, connection: ConnectionId, segment_size: Option<u32>) {
        self.engine.handle_connected(now, connection, segment_size);
    }

    fn handle_accepted(&mut self, now: Time, network: Network, segment_size: Option<u32>) -> ConnectionId {
        self.engine.handle_accepted(now, network, segment_size)
    }

    farlink_proto::forward_listener_events!(engine);

    fn handle_input(&mut self, now: Time, connection: ConnectionId, byte_count: usize, frames: Vec<Frame>) {
        self.engine.handle_input(now, connection, byte_count, frames);
    }

    fn handle_closed(&mut self, now: Time, connection: ConnectionId, reason: CloseReason) {
        self.engine.handle_closed(now, connection, reason);
    }

    fn handle_timeout(&mut self, now: Time) {
        self.engine.handle_timeout(now);
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.engine.poll_action()
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.engine.poll_timeout()
    }
}
