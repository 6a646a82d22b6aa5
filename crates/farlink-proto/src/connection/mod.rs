//! What both engines do with connections: id assignment, output queues and wake-ups.

mod dialer;

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

pub(crate) use self::dialer::{Dialer, LONG_SYN_TIMEOUT, SHORT_SYN_TIMEOUT, Silence, SilenceTimeouts};
use crate::wire::hop::ByteCounts;
use crate::{Action, ConnectionId, Frame, Time};

/// The longest time from the start of a connection attempt to the relay's answer.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
/// Traffic avoids a relay for this long for each corrupt frame that came from it, if there is another route.
const QUARANTINE_DURATION: Duration = Duration::from_secs(2);
const MAX_QUARANTINE_DURATION: Duration = Duration::from_secs(8);
/// The memory of a queued frame beside its bytes: its entry in a queue that doubles, and the headers and reference
/// counts of its allocations.
const FRAME_MEMORY_OVERHEAD: u64 = 2 * size_of::<(Frame, u64, u64)>() as u64 + 128;
/// An empty queue keeps room for this many frames.
const IDLE_QUEUE_CAPACITY: usize = 32;

/// Returns the memory that a queued control frame occupies. It is several times the length of a short one.
pub(crate) fn estimate_frame_memory(frame: &Frame) -> u64 {
    frame.get_length() as u64 + FRAME_MEMORY_OVERHEAD
}

/// Removes the first entry of `queue`, and releases the memory of a burst that has ended.
pub(crate) fn pop_and_shrink<T>(queue: &mut VecDeque<T>) -> Option<T> {
    if queue.capacity() > IDLE_QUEUE_CAPACITY.max(4 * queue.len()) {
        queue.shrink_to(IDLE_QUEUE_CAPACITY.max(2 * queue.len()));
    }
    queue.pop_front()
}

/// Returns the end of a relay's quarantine after one more corrupt frame.
pub(crate) fn extend_quarantine(now: Time, end: Time) -> Time {
    (end.max(now) + QUARANTINE_DURATION).min(now + MAX_QUARANTINE_DURATION)
}

pub(crate) struct Connection<R> {
    pub role: R,
    pub counts: ByteCounts,
    /// Whether the driver found nothing to write at its last poll, so that the connection can send now.
    pub is_idle: bool,
    /// Whether this engine has dialed it with QUIC.
    is_udp_dial: bool,
    has_small_segments: bool,
    /// When a dialed connection sent the first message of its TLS handshake, or an accepted one finished that. The other
    /// end sends nothing but a hello before it has read later bytes, so this time dates its frames without a clock.
    handshake_time: Option<Time>,
    /// Each frame with its part of `charged_memory`.
    queue: VecDeque<(Frame, u64)>,
    queued_bytes: u64,
    charged_memory: u64,
}

/// An engine's connections, each with a role of type `R`.
pub(crate) struct ConnectionTable<R> {
    connections: FxHashMap<ConnectionId, Connection<R>>,
    /// The connections whose sockets outlive `close_connection`.
    retained_ids: Vec<ConnectionId>,
    next_id: u64,
    total_queued_bytes: u64,
    total_charged_memory: u64,
    actions: VecDeque<Action>,
}

impl<R> Default for ConnectionTable<R> {
    fn default() -> Self {
        Self {
            connections: FxHashMap::default(),
            retained_ids: Vec::new(),
            next_id: 0,
            total_queued_bytes: 0,
            total_charged_memory: 0,
            actions: VecDeque::new(),
        }
    }
}

impl<R> ConnectionTable<R> {
    pub fn add_connection(&mut self, role: R) -> ConnectionId {
        self.next_id += 1;
        let id = ConnectionId(self.next_id);
        let counts = ByteCounts::default();
        self.connections.insert(
            id,
            Connection {
                role,
                counts,
                is_idle: false,
                is_udp_dial: false,
                has_small_segments: false,
                handshake_time: None,
                queue: VecDeque::new(),
                queued_bytes: 0,
                charged_memory: 0,
            },
        );
        id
    }

    pub fn get_connection(&self, id: ConnectionId) -> Option<&Connection<R>> {
        self.connections.get(&id)
    }

    /// Returns whether the role of any connection satisfies `predicate`.
    pub fn has_role(&self, predicate: impl Fn(&R) -> bool) -> bool {
        self.connections.values().any(|connection| predicate(&connection.role))
    }

    pub fn get_connection_mut(&mut self, id: ConnectionId) -> Option<&mut Connection<R>> {
        self.connections.get_mut(&id)
    }

    pub fn record_handshake_start(&mut self, now: Time, id: ConnectionId) {
        self.get_connection_mut(id).into_iter().for_each(|connection| connection.handshake_time = Some(now));
    }

    pub fn record_segment_size(&mut self, id: ConnectionId, segment_size: Option<u32>) {
        if let Some(connection) = self.get_connection_mut(id) {
            connection.has_small_segments = crate::is_small_segment_size(segment_size);
        }
    }

    /// Returns whether the dialer of the connection `id` has found that its path drops large packets.
    pub fn has_small_segments(&self, id: ConnectionId) -> bool {
        self.get_connection(id).is_some_and(|connection| connection.has_small_segments)
    }

    pub fn is_udp_dial(&self, id: ConnectionId) -> bool {
        self.get_connection(id).is_some_and(|connection| connection.is_udp_dial)
    }

    pub fn get_handshake_time(&self, id: ConnectionId) -> Option<Time> {
        self.get_connection(id)?.handshake_time
    }

    pub fn get_counts(&self, id: Option<ConnectionId>) -> ByteCounts {
        id.and_then(|id| self.get_connection(id)).map_or_else(ByteCounts::default, |connection| connection.counts)
    }

    pub fn get_queued_bytes(&self, id: ConnectionId) -> u64 {
        self.get_connection(id).map_or(0, |connection| connection.queued_bytes)
    }

    pub fn get_total_queued_bytes(&self) -> u64 {
        self.total_queued_bytes
    }

    /// Returns the memory of the frames that `try_send_charged_frame` has queued.
    pub fn get_total_charged_memory(&self) -> u64 {
        self.total_charged_memory
    }

    /// Forgets the connection and tells the driver, which ignores a connection that has already ended.
    pub fn close_connection(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.remove(&id) {
            self.total_queued_bytes -= connection.queued_bytes;
            self.total_charged_memory -= connection.charged_memory;
            self.actions.extend((!self.retained_ids.contains(&id)).then_some(Action::Close(id)));
        }
    }

    /// Keeps the socket of `id` open until `release_socket`, even if the connection is closed.
    pub fn retain_socket(&mut self, id: ConnectionId) {
        self.retained_ids.push(id);
    }

    pub fn release_socket(&mut self, id: ConnectionId) {
        self.retained_ids.retain(|retained_id| *retained_id != id);
        self.actions.extend((!self.connections.contains_key(&id)).then_some(Action::Close(id)));
    }

    pub fn wake_connection(&mut self, id: ConnectionId) {
        if self.connections.get_mut(&id).is_some_and(|connection| std::mem::take(&mut connection.is_idle)) {
            self.actions.push_back(Action::Wake(id));
        }
    }

    /// Queues a frame, and returns the byte count that the other end will have read after it.
    pub fn send_frame(&mut self, id: ConnectionId, frame: Frame) -> u64 {
        self.queue_frame(id, frame, 0)
    }

    fn queue_frame(&mut self, id: ConnectionId, frame: Frame, memory: u64) -> u64 {
        self.wake_connection(id);
        let Some(connection) = self.connections.get_mut(&id) else { return 0 };
        connection.queued_bytes += frame.get_length() as u64;
        self.total_queued_bytes += frame.get_length() as u64;
        connection.charged_memory += memory;
        self.total_charged_memory += memory;
        connection.queue.push_back((frame, memory));
        connection.counts.written + connection.queued_bytes
    }

    /// Queues a frame unless `limit` bytes are already waiting, and returns whether it did.
    pub fn try_send_frame(&mut self, id: ConnectionId, frame: Frame, limit: u64) -> bool {
        let has_room = self.get_queued_bytes(id) < limit;
        if has_room {
            self.send_frame(id, frame);
        }
        has_room
    }

    /// Like `try_send_frame`, with a limit on the memory of the frames that this method has queued.
    pub fn try_send_charged_frame(&mut self, id: ConnectionId, frame: Frame, memory_limit: u64) -> bool {
        let has_room = self.get_connection(id).is_some_and(|connection| connection.charged_memory < memory_limit);
        if has_room {
            let memory = estimate_frame_memory(&frame);
            self.queue_frame(id, frame, memory);
        }
        has_room
    }

    pub fn poll_frame(&mut self, id: ConnectionId) -> Option<Frame> {
        let connection = self.connections.get_mut(&id)?;
        let (frame, memory) = pop_and_shrink(&mut connection.queue).unzip();
        connection.charged_memory -= memory.unwrap_or(0);
        self.total_charged_memory -= memory.unwrap_or(0);
        connection.is_idle = frame.is_none();
        let length = frame.as_ref().map_or(0, Frame::get_length) as u64;
        connection.queued_bytes -= length;
        self.total_queued_bytes -= length;
        connection.counts.written += length;
        frame
    }

    pub fn push_action(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }
}
