//! TCP-like byte streams: bounded windows, congestion control, retransmission with backoff, and resets.
//!
//! Two simplifications keep it small. The link says at once which packets it drops, so the retransmission timer runs
//! only after a drop. Bytes are acknowledged when they are read, so one window bounds both the network and the
//! receive buffer of a paused process.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use farlink_proto::Lane;
use farlink_scenario::{LinkScope, Scenario};
use rand::Rng;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::event_queue::EventQueue;
use crate::link::{Host, Links};
use crate::{Random, RandomStream, create_random};

/// A socket is writable while fewer bytes than this are unsent.
const UNSENT_LIMIT: usize = 64 << 10;
/// Linux's defaults.
const MAX_WINDOW: usize = 4 << 20;
const INITIAL_WINDOW_SEGMENTS: usize = 10;
const SYN_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(120);
/// With `TCP_THIN_LINEAR_TIMEOUTS`, which control connections set, this many timeouts precede the backoff.
const LINEAR_TIMEOUT_COUNT: u32 = 6;

/// The dialing end of a connection is even, and the accepting end is the next odd number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SocketId(u64);

impl SocketId {
    fn get_peer(self) -> Self {
        Self(self.0 ^ 1)
    }

    pub fn is_accepted(self) -> bool {
        self.0 & 1 == 1
    }
}

/// What a process gets from a socket.
pub enum Input {
    /// The TCP and TLS handshakes with this host are complete.
    Established(Host),
    Data(Bytes),
    /// The peer reset the connection. The socket no longer exists.
    Reset,
}

enum Event {
    Arrival { source: Host, destination: Host, socket: SocketId, packet: Packet },
    Timeout(SocketId),
}

enum Packet {
    Data { offset: u64, bytes: Bytes },
    Acknowledgment { offset: u64 },
    Reset,
}

struct Segment {
    offset: u64,
    bytes: Bytes,
    is_lost: bool,
}

struct Socket {
    host: Host,
    peer_host: Host,
    lane: Lane,
    /// The handshake messages that remain to be read. Each is one byte, and is answered unless it is the last of all.
    handshake_count: u8,
    is_forgotten: bool,
    is_reset: bool,

    unsent: BytesMut,
    unacknowledged: VecDeque<Segment>,
    sent_offset: u64,
    window: usize,
    slow_start_limit: usize,
    /// Losses below this offset belong to a congestion event that has already reduced the window.
    recovery_offset: u64,
    is_timer_armed: bool,
    timeout_count: u32,

    received: BTreeMap<u64, Bytes>,
    read_offset: u64,
    needs_acknowledgment: bool,
}

/// Every socket, and the packets in flight.
pub struct Transport {
    pub links: Links,
    sockets: FxHashMap<SocketId, Socket>,
    host_sockets: FxHashMap<Host, BTreeSet<SocketId>>,
    listeners: FxHashSet<Host>,
    events: EventQueue<Event>,
    connection_count: u64,
    /// The probability that a transmission is cut at a random length.
    split_probability: f64,
    random: Random,
    pub timeout_count: u64,
    /// Segments that reached a host that no longer had their socket.
    pub half_open_count: u64,
}

impl Transport {
    pub fn new(scenario: &Scenario) -> Self {
        let mut random = create_random(scenario.seed, RandomStream::Transport);
        Self {
            links: Links::new(scenario),
            sockets: FxHashMap::default(),
            host_sockets: FxHashMap::default(),
            listeners: FxHashSet::default(),
            events: EventQueue::new(),
            connection_count: 0,
            split_probability: if scenario.operations.is_some() && random.random() { 0.1 } else { 0.0 },
            random,
            timeout_count: 0,
            half_open_count: 0,
        }
    }

    pub fn start_listening(&mut self, host: Host) {
        self.listeners.insert(host);
    }

    pub fn open_connection(&mut self, now: Duration, host: Host, peer_host: Host, lane: Lane) -> SocketId {
        self.connection_count += 1;
        let id = SocketId(2 * self.connection_count);
        self.add_socket(id, host, peer_host, lane);
        self.write_bytes(id, &[0]);
        self.flush_socket(now, id);
        id
    }

    fn add_socket(&mut self, id: SocketId, host: Host, peer_host: Host, lane: Lane) {
        let is_wide_area = self.links.is_in_scope(LinkScope::All, host, peer_host);
        let socket = Socket {
            host,
            peer_host,
            lane,
            handshake_count: if id.is_accepted() { 3 } else { 2 },
            is_forgotten: false,
            is_reset: false,
            unsent: BytesMut::new(),
            unacknowledged: VecDeque::new(),
            sent_offset: 0,
            window: if is_wide_area { INITIAL_WINDOW_SEGMENTS * self.links.get_segment_size() } else { MAX_WINDOW },
            slow_start_limit: MAX_WINDOW,
            recovery_offset: 0,
            is_timer_armed: false,
            timeout_count: 0,
            received: BTreeMap::new(),
            read_offset: 0,
            needs_acknowledgment: false,
        };
        self.sockets.insert(id, socket);
        self.host_sockets.entry(host).or_default().insert(id);
    }

    pub fn list_sockets(&self, host: Host) -> Vec<SocketId> {
        self.host_sockets.get(&host).into_iter().flatten().copied().collect()
    }

    /// Discards the socket with its unsent bytes, and sends one reset, which the link may drop.
    pub fn close_socket(&mut self, now: Duration, id: SocketId) {
        if let Some(socket) = self.remove_socket(id).filter(|socket| !socket.is_forgotten) {
            self.send_packet(now, socket.host, socket.peer_host, id.get_peer(), Packet::Reset);
        }
    }

    fn remove_socket(&mut self, id: SocketId) -> Option<Socket> {
        let socket = self.sockets.remove(&id)?;
        self.host_sockets.entry(socket.host).or_default().remove(&id);
        Some(socket)
    }

    pub fn close_host(&mut self, now: Duration, host: Host) {
        self.listeners.remove(&host);
        self.list_sockets(host).into_iter().for_each(|id| self.close_socket(now, id));
    }

    /// Drops every later packet of the existing connections in `scope`.
    pub fn forget_connections(&mut self, scope: LinkScope) {
        for socket in self.sockets.values_mut() {
            socket.is_forgotten |= self.links.is_in_scope(scope, socket.host, socket.peer_host);
        }
    }

    pub fn is_writable(&self, id: SocketId) -> bool {
        self.sockets.get(&id).is_some_and(|socket| socket.unsent.len() < UNSENT_LIMIT)
    }

    /// Appends to the unsent bytes. [`Self::flush_socket`] transmits them.
    pub fn write_bytes(&mut self, id: SocketId, bytes: &[u8]) {
        if let Some(socket) = self.sockets.get_mut(&id) {
            socket.unsent.extend_from_slice(bytes);
        }
    }

    /// Transmits as many unsent bytes as the window allows.
    pub fn flush_socket(&mut self, now: Duration, id: SocketId) {
        while let Some(socket) = self.sockets.get_mut(&id).filter(|socket| !socket.unsent.is_empty()) {
            let in_flight = socket.unacknowledged.front().map_or(0, |first| socket.sent_offset - first.offset);
            if in_flight as usize >= socket.window {
                return;
            }
            let mut length = socket.unsent.len().min(self.links.get_burst_size(socket.host, socket.peer_host));
            if self.split_probability > 0.0 && self.random.random_bool(self.split_probability) {
                length = self.random.random_range(1..=length);
            }
            let bytes = socket.unsent.split_to(length).freeze();
            socket.unacknowledged.push_back(Segment { offset: socket.sent_offset, bytes, is_lost: false });
            socket.sent_offset += length as u64;
            let index = socket.unacknowledged.len() - 1;
            self.transmit_segment(now, id, index);
        }
    }

    /// Returns the next input in stream order. Call it until it returns `None`, which acknowledges what was read.
    pub fn read_input(&mut self, now: Duration, id: SocketId) -> Option<Input> {
        let socket = self.sockets.get_mut(&id)?;
        let Some(mut bytes) = socket.received.remove(&socket.read_offset) else {
            if socket.is_reset {
                return self.remove_socket(id).map(|_| Input::Reset);
            }
            if std::mem::take(&mut socket.needs_acknowledgment) {
                let (source, destination, offset) = (socket.host, socket.peer_host, socket.read_offset);
                if socket.is_forgotten
                    || !self.send_packet(now, source, destination, id.get_peer(), Packet::Acknowledgment { offset })
                {
                    self.arm_timer(now, id.get_peer());
                }
            }
            return None;
        };
        if socket.handshake_count == 0 {
            socket.read_offset += bytes.len() as u64;
            return Some(Input::Data(bytes));
        }
        bytes.advance(1);
        socket.read_offset += 1;
        socket.handshake_count -= 1;
        if !bytes.is_empty() {
            socket.received.insert(socket.read_offset, bytes);
        }
        let established = (socket.handshake_count == 0).then_some(Input::Established(socket.peer_host));
        if established.is_none() || !id.is_accepted() {
            self.write_bytes(id, &[0]);
            self.flush_socket(now, id);
        }
        established.or_else(|| self.read_input(now, id))
    }

    pub fn get_next_time(&self) -> Option<Duration> {
        self.events.get_next_time()
    }

    /// Handles one event that is due. Returns a socket that may have input or may have become writable.
    pub fn handle_event(&mut self, now: Duration) -> Option<(Host, SocketId)> {
        match self.events.pop_event(now)? {
            Event::Arrival { source, destination, socket, packet } => {
                self.receive_packet(now, source, destination, socket, packet).then_some((destination, socket))
            }
            Event::Timeout(id) => {
                self.retransmit_segments(now, id);
                None
            }
        }
    }

    fn receive_packet(&mut self, now: Duration, source: Host, host: Host, id: SocketId, packet: Packet) -> bool {
        if !self.sockets.contains_key(&id) {
            let Packet::Data { offset, .. } = packet else { return false };
            if offset == 0 && id.is_accepted() && self.listeners.contains(&host) {
                let lane = self.sockets.get(&id.get_peer()).map_or(Lane::Control, |dialer| dialer.lane);
                self.add_socket(id, host, source, lane);
            } else {
                self.half_open_count += u64::from(offset > 0);
                if !self.send_packet(now, host, source, id.get_peer(), Packet::Reset) {
                    self.arm_timer(now, id.get_peer());
                }
                return false;
            }
        }
        let segment_size = self.links.get_segment_size();
        let Some(socket) = self.sockets.get_mut(&id) else { return false };
        match packet {
            Packet::Data { offset, bytes } => {
                socket.needs_acknowledgment = true;
                if offset >= socket.read_offset {
                    socket.received.insert(offset, bytes);
                }
                true
            }
            Packet::Reset => {
                socket.is_reset = true;
                true
            }
            Packet::Acknowledgment { offset } => {
                while let Some(segment) = socket.unacknowledged.pop_front_if(|segment| segment.offset < offset) {
                    let is_slow_start = socket.window < socket.slow_start_limit;
                    let length = segment.bytes.len();
                    let increase = if is_slow_start { length } else { (length * segment_size).div_ceil(socket.window) };
                    socket.window = (socket.window + increase).min(MAX_WINDOW);
                    socket.timeout_count = 0;
                }
                let was_writable = socket.unsent.len() < UNSENT_LIMIT;
                self.flush_socket(now, id);
                !was_writable
            }
        }
    }

    /// Returns whether the link accepted the packet.
    fn send_packet(
        &mut self,
        now: Duration,
        source: Host,
        destination: Host,
        socket: SocketId,
        packet: Packet,
    ) -> bool {
        let length = if let Packet::Data { bytes, .. } = &packet { bytes.len() } else { 0 };
        let arrival = self.links.transmit_bytes(now, source, destination, length);
        arrival
            .map(|time| self.events.push_event(time, Event::Arrival { source, destination, socket, packet }))
            .is_some()
    }

    /// Returns whether the link accepted segment `index` of the unacknowledged ones.
    fn transmit_segment(&mut self, now: Duration, id: SocketId, index: usize) -> bool {
        let socket = &self.sockets[&id];
        let Segment { offset, bytes, .. } = &socket.unacknowledged[index];
        let (offset, packet) = (*offset, Packet::Data { offset: *offset, bytes: bytes.clone() });
        if !socket.is_forgotten && self.send_packet(now, socket.host, socket.peer_host, id.get_peer(), packet) {
            return true;
        }
        let min_window = 4 * self.links.get_segment_size();
        if let Some(socket) = self.sockets.get_mut(&id) {
            socket.unacknowledged[index].is_lost = true;
            if offset >= socket.recovery_offset {
                let in_flight = (socket.sent_offset - socket.unacknowledged[0].offset) as usize;
                socket.window = (socket.window.min(in_flight) * 7 / 10).max(min_window);
                (socket.slow_start_limit, socket.recovery_offset) = (socket.window, socket.sent_offset);
            }
        }
        self.arm_timer(now, id);
        false
    }

    fn arm_timer(&mut self, now: Duration, id: SocketId) {
        let Some(socket) = self.sockets.get_mut(&id).filter(|socket| !socket.is_timer_armed) else { return };
        socket.is_timer_armed = true;
        let round_trip = self.links.get_round_trip(socket.host, socket.peer_host);
        let (base, backoff_count) = match socket.lane {
            _ if socket.read_offset == 0 => (SYN_TIMEOUT, socket.timeout_count),
            // Later segments, or a tail loss probe, reveal the first loss.
            _ if socket.timeout_count == 0 => (round_trip * 2, 0),
            Lane::Bulk => (round_trip + MIN_RETRANSMISSION_TIMEOUT, socket.timeout_count - 1),
            Lane::Control => {
                (round_trip + MIN_RETRANSMISSION_TIMEOUT, socket.timeout_count.saturating_sub(LINEAR_TIMEOUT_COUNT))
            }
        };
        let timeout = (base * (1 << backoff_count.min(10))).min(MAX_RETRANSMISSION_TIMEOUT);
        self.events.push_event(now + timeout, Event::Timeout(id));
    }

    /// Retransmits the lost segments until the link drops one. If none is lost, an acknowledgment or a reset was.
    fn retransmit_segments(&mut self, now: Duration, id: SocketId) {
        let Some(socket) = self.sockets.get_mut(&id) else { return };
        socket.is_timer_armed = false;
        if socket.unacknowledged.is_empty() {
            return;
        }
        self.timeout_count += 1;
        socket.timeout_count += 1;
        let segments = &socket.unacknowledged;
        let mut indexes: Vec<_> = (0..segments.len()).filter(|index| segments[*index].is_lost).collect();
        if indexes.is_empty() {
            indexes.push(0);
        }
        for index in indexes {
            self.sockets.entry(id).and_modify(|socket| socket.unacknowledged[index].is_lost = false);
            if !self.transmit_segment(now, id, index) {
                break;
            }
        }
    }
}
