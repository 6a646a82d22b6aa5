//! One end of a TCP-like stream. It counts bytes; the frames that they belong to travel by reference.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use farlink_proto::Lane;
use farlink_scenario::Policer;

use crate::link::Host;

/// A socket is writable while fewer bytes than this are unsent.
const UNSENT_LIMIT: u64 = 64 << 10;
/// SYN, SYN-ACK, and the three flights of TLS.
const HANDSHAKE_LENGTHS: [u64; 5] = [1, 1, 200, 420, 250];
/// Linux's default.
pub const MAX_WINDOW: usize = 4 << 20;
/// The largest window without window scaling.
pub const MAX_UNSCALED_WINDOW: usize = 65_535;
/// The driver's flow control window for QUIC.
pub const UDP_WINDOW: usize = 64 << 20;

/// The dialing end of a connection is even, and the accepting end is the next odd number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SocketId(pub usize);

impl SocketId {
    pub fn get_peer(self) -> Self {
        Self(self.0 ^ 1)
    }

    pub fn is_accepted(self) -> bool {
        self.0 & 1 == 1
    }
}

pub struct Segment {
    pub offset: u64,
    pub length: usize,
    pub is_lost: bool,
}

/// What a dialer selects for both ends of a connection.
#[derive(Clone, Copy)]
pub struct SocketKind {
    pub lane: Lane,
    /// Whether it carries a probe, and so has no TLS handshake.
    pub is_probe: bool,
    pub max_segment_size: Option<u32>,
    /// Whether it is a QUIC connection, which has no congestion window and repairs each loss in a round trip.
    pub uses_udp: bool,
}

impl SocketKind {
    pub fn create_tcp(lane: Lane) -> Self {
        Self { lane, is_probe: false, max_segment_size: None, uses_udp: false }
    }
}

pub struct Socket {
    pub host: Host,
    pub peer_host: Host,
    pub kind: SocketKind,
    /// The stream bytes of a full packet.
    pub segment_size: usize,
    /// The index of the next handshake message to read. The two ends send them in turn.
    pub handshake_index: usize,
    pub is_forgotten: bool,
    pub is_reset: bool,

    pub written_offset: u64,
    pub sent_offset: u64,
    pub unacknowledged: VecDeque<Segment>,
    /// The arrival times and offsets of acknowledgments, both ascending. They need an event only while the window is
    /// full, which halves the events of a simulation.
    pub acknowledgments: VecDeque<(Duration, u64)>,
    /// The time of that event.
    pub window_update_time: Option<Duration>,
    pub window: usize,
    pub max_window: usize,
    slow_start_limit: usize,
    /// Losses below this offset belong to a congestion event that has already reduced the window.
    recovery_offset: u64,
    pub is_timer_armed: bool,
    pub timeout_count: u32,
    pub send_time: Duration,
    pub sent_packet_count: u64,
    pub lost_packet_count: u64,
    pub policer: Policer,

    pub read_offset: u64,
    /// Every byte below this offset has arrived.
    pub received_offset: u64,
    /// The offsets and lengths of later segments.
    reordered: BTreeMap<u64, usize>,
    /// The offsets of segments that lack some packets, and the lengths of the others.
    partial_segments: BTreeMap<u64, usize>,
    pub needs_acknowledgment: bool,
}

impl Socket {
    pub fn new(
        id: SocketId,
        host: Host,
        peer_host: Host,
        kind: SocketKind,
        segment_size: usize,
        window: usize,
    ) -> Self {
        Self {
            host,
            peer_host,
            kind,
            segment_size,
            handshake_index: usize::from(!id.is_accepted()),
            is_forgotten: false,
            is_reset: false,
            written_offset: 0,
            sent_offset: 0,
            unacknowledged: VecDeque::new(),
            acknowledgments: VecDeque::new(),
            window_update_time: None,
            window,
            max_window: window.max(MAX_WINDOW),
            slow_start_limit: MAX_WINDOW,
            recovery_offset: 0,
            is_timer_armed: false,
            timeout_count: 0,
            send_time: Duration::ZERO,
            sent_packet_count: 0,
            lost_packet_count: 0,
            policer: Policer::default(),
            read_offset: 0,
            received_offset: 0,
            reordered: BTreeMap::new(),
            partial_segments: BTreeMap::new(),
            needs_acknowledgment: false,
        }
    }

    /// Returns the lengths of the handshake's messages, which the two ends send in turn.
    pub fn get_handshake_lengths(&self) -> &'static [u64] {
        &HANDSHAKE_LENGTHS[..if self.kind.is_probe { 2 } else { HANDSHAKE_LENGTHS.len() }]
    }

    /// Returns whether a black hole is the reason for its small segments. Probes and supervisors always have those.
    pub fn is_limited_by_fallback(&self) -> bool {
        let has_supervisor = [self.host, self.peer_host].iter().any(|host| matches!(host, Host::Supervisor(_)));
        self.kind.max_segment_size.is_some() && !self.kind.is_probe && !has_supervisor
    }

    pub fn is_writable(&self) -> bool {
        self.written_offset - self.sent_offset < UNSENT_LIMIT
    }

    pub fn count_bytes_in_flight(&self) -> usize {
        self.unacknowledged.front().map_or(0, |first| self.sent_offset - first.offset) as usize
    }

    /// The answer acknowledges a SYN, and a short segment of a probe, whose sockets delay their acknowledgments.
    pub fn receive_segment(&mut self, id: SocketId, offset: u64, length: usize) {
        let is_answered = (offset == 0 && id.is_accepted()) || (self.kind.is_probe && length < self.segment_size);
        self.needs_acknowledgment |= !is_answered || offset != self.received_offset;
        self.partial_segments.remove(&offset);
        if offset > self.received_offset {
            self.reordered.insert(offset, length);
        } else if offset == self.received_offset {
            self.received_offset += length as u64;
            while let Some(next) = self.reordered.first_entry().filter(|next| *next.key() == self.received_offset) {
                self.received_offset += next.remove() as u64;
            }
        }
    }

    pub fn receive_partial_segment(&mut self, offset: u64, length: usize) {
        if offset >= self.received_offset && !self.reordered.contains_key(&offset) {
            self.partial_segments.insert(offset, length);
        }
    }

    pub fn sum_held_bytes(&self) -> usize {
        self.reordered.values().chain(self.partial_segments.values()).sum()
    }

    /// Records an acknowledgment that is on its way. It supersedes those that it overtakes.
    pub fn add_acknowledgment(&mut self, arrival_time: Duration, offset: u64) {
        while self.acknowledgments.pop_back_if(|(time, _)| *time >= arrival_time).is_some() {}
        self.acknowledgments.push_back((arrival_time, offset));
    }

    /// Applies the acknowledgments that have arrived by `now`.
    pub fn apply_acknowledgments(&mut self, now: Duration) {
        while let Some((_, offset)) = self.acknowledgments.pop_front_if(|(time, _)| *time <= now) {
            while let Some(Segment { length, .. }) = self.unacknowledged.pop_front_if(|first| first.offset < offset) {
                let is_slow_start = self.window < self.slow_start_limit;
                let increase = if is_slow_start { length } else { (length * self.segment_size).div_ceil(self.window) };
                self.window = (self.window + increase).min(self.max_window);
                self.timeout_count = 0;
            }
        }
    }

    /// Moves the bytes beyond `max_length` of unacknowledged segment `index` to a new one after it.
    pub fn split_segment(&mut self, index: usize, max_length: usize) {
        let Segment { offset, length, is_lost } = self.unacknowledged[index];
        if length > max_length {
            self.unacknowledged[index].length = max_length;
            let remainder = Segment { offset: offset + max_length as u64, length: length - max_length, is_lost };
            self.unacknowledged.insert(index + 1, remainder);
        }
    }

    /// Marks segment `index` of the unacknowledged ones as lost, and reduces the window.
    pub fn record_loss(&mut self, index: usize) {
        self.unacknowledged[index].is_lost = true;
        if self.unacknowledged[index].offset >= self.recovery_offset && !self.kind.uses_udp {
            self.window = (self.window.min(self.count_bytes_in_flight()) * 7 / 10).max(4 * self.segment_size);
            (self.slow_start_limit, self.recovery_offset) = (self.window, self.sent_offset);
        }
    }
}
