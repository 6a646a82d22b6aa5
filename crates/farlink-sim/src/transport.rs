//! TCP-like and QUIC-like byte streams: bounded windows, congestion control, retransmission with backoff, and resets.
//!
//! Two simplifications keep it small. The link says at once which packets it drops, so the retransmission timer runs
//! only after a drop. Bytes are acknowledged when they are read, so one window bounds both the network and the
//! receive buffer of a paused process.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use farlink_proto::{CongestionControl, Frame, Lane, TcpSample, TransportSample, WireError};
use farlink_scenario::{LinkScope, Scenario};
use rand::Rng;
use rustc_hash::{FxHashMap, FxHashSet};
use tracing::trace;

use crate::event_queue::EventQueue;
use crate::link::{Host, Links, Transmission};
use crate::socket::{MAX_UNSCALED_WINDOW, MAX_WINDOW, Segment, Socket, SocketId, SocketKind, UDP_WINDOW};
use crate::{Random, RandomStream, create_random};

const MAX_READ_LENGTH: u64 = 64 << 10;
/// Linux's defaults.
const INITIAL_WINDOW_SEGMENTS: usize = 10;
const SYN_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(120);
/// With `TCP_THIN_LINEAR_TIMEOUTS`, which control connections set, this many timeouts precede the backoff.
const LINEAR_TIMEOUT_COUNT: u32 = 6;
/// The driver sets this with `TCP_SYNCNT` on a wide-area listener. The kernel then forgets the connection.
const SYN_ACK_RETRY_COUNT: u32 = 2;
/// The length, the nonce and the tag with which the driver seals each frame of a probe.
const PROBE_SEAL_LENGTH: usize = 30;

/// What a process gets from a socket.
pub enum Input {
    /// The TCP handshake of a dialed connection is complete, and that of TLS has begun.
    HandshakeStarted,
    /// The TCP and TLS handshakes with this host are complete.
    Established(Host),
    /// This many bytes. [`Transport::take_frame`] returns the frames that they complete.
    Data(usize),
    /// The peer reset the connection. The socket no longer exists.
    Reset,
}

enum Event {
    Arrival {
        source: Host,
        destination: Host,
        socket: SocketId,
        packet: Packet,
    },
    /// The ARP request for which a packet has waited since `send_time`. Its sender's timers treat it as lost.
    Resolution {
        send_time: Duration,
        source: Host,
        destination: Host,
        socket: SocketId,
        packet: Packet,
    },
    /// `length` bytes of the burst at `offset`, whose other packets QUIC must repair.
    PartialArrival {
        socket: SocketId,
        offset: u64,
        length: usize,
    },
    Timeout(SocketId),
    WindowUpdate(SocketId),
}

enum Packet {
    Data { offset: u64, length: usize },
    Reset,
}

/// Every socket, and the packets in flight.
pub struct Transport {
    pub links: Links,
    /// Indexed by socket id.
    sockets: Vec<Option<Box<Socket>>>,
    /// The unread frames toward each socket, each with the offset of its end.
    frames: Vec<VecDeque<(u64, Result<Frame, WireError>)>>,
    host_sockets: FxHashMap<Host, BTreeSet<SocketId>>,
    listeners: FxHashSet<Host>,
    events: EventQueue<Event>,
    /// The probability that a transmission is cut at a random length.
    split_probability: f64,
    /// Of the wide-area connections.
    congestion_control: CongestionControl,
    random: Random,
    pub timeout_count: u64,
    /// Segments that reached a host that no longer had their socket.
    pub half_open_count: u64,
    /// The dialed connections for which `is_limited_by_fallback` holds, and the last transmission on any of them.
    pub small_segment_count: u64,
    pub last_small_segment_time: Duration,
}

impl Transport {
    pub fn new(scenario: &Scenario) -> Self {
        let mut random = create_random(scenario.seed, RandomStream::Transport);
        Self {
            links: Links::new(scenario),
            sockets: Vec::new(),
            frames: Vec::new(),
            host_sockets: FxHashMap::default(),
            listeners: FxHashSet::default(),
            events: EventQueue::new(),
            split_probability: if scenario.operations.is_some() && random.random() { 0.1 } else { 0.0 },
            congestion_control: match scenario.slow_start_after_idle {
                true => CongestionControl::LossBasedWithIdleRestart,
                false => CongestionControl::LossBased,
            },
            random,
            timeout_count: 0,
            half_open_count: 0,
            small_segment_count: 0,
            last_small_segment_time: Duration::ZERO,
        }
    }

    pub fn start_listening(&mut self, host: Host) {
        self.listeners.insert(host);
    }

    pub fn find_segment_size(&self, id: SocketId) -> Option<u32> {
        self.sockets[id.0].as_ref().map(|socket| socket.segment_size as u32)
    }

    pub fn is_probe(&self, id: SocketId) -> bool {
        self.sockets[id.0].as_ref().is_some_and(|socket| socket.kind.is_probe)
    }

    pub fn open_socket(&mut self, now: Duration, host: Host, peer_host: Host, kind: SocketKind) -> SocketId {
        let id = SocketId(self.sockets.len());
        self.sockets.resize_with(id.0 + 2, || None);
        self.frames.resize_with(id.0 + 2, VecDeque::new);
        self.add_socket(id, host, peer_host, kind);
        self.small_segment_count +=
            u64::from(self.sockets[id.0].as_deref().is_some_and(Socket::is_limited_by_fallback));
        self.send_handshake(now, id, 0);
        id
    }

    fn send_handshake(&mut self, now: Duration, id: SocketId, index: usize) {
        let Some(socket) = &mut self.sockets[id.0] else { return };
        let Some(length) = socket.get_handshake_lengths().get(index) else { return };
        socket.written_offset += length;
        self.flush_socket(now, id);
    }

    fn add_socket(&mut self, id: SocketId, host: Host, peer_host: Host, kind: SocketKind) {
        let is_wide_area = self.links.is_in_scope(LinkScope::All, host, peer_host);
        let segment_size = self.links.get_segment_size(kind.max_segment_size);
        let window = match (kind.uses_udp, is_wide_area) {
            (true, _) => UDP_WINDOW,
            (false, true) => INITIAL_WINDOW_SEGMENTS * segment_size,
            (false, false) => MAX_WINDOW,
        };
        let mut socket = Box::new(Socket::new(id, host, peer_host, kind, segment_size, window));
        let middleboxes = [self.links.get_middlebox(host, peer_host), self.links.get_middlebox(peer_host, host)];
        if !kind.uses_udp && middleboxes.iter().any(|middlebox| middlebox.removes_window_scaling) {
            (socket.window, socket.max_window) = (window.min(MAX_UNSCALED_WINDOW), MAX_UNSCALED_WINDOW);
        }
        self.sockets[id.0] = Some(socket);
        self.host_sockets.entry(host).or_default().insert(id);
    }

    pub fn list_sockets(&self, host: Host) -> Vec<SocketId> {
        self.host_sockets.get(&host).into_iter().flatten().copied().collect()
    }

    /// Returns the sockets of `host` toward other machines of its site.
    pub fn list_lan_sockets(&self, host: Host) -> Vec<SocketId> {
        let crosses_lan = |socket: &Socket| {
            !self.links.is_in_scope(LinkScope::All, host, socket.peer_host)
                && [host, socket.peer_host].iter().any(|host| matches!(host, Host::Relay(_)))
        };
        self.list_sockets(host)
            .into_iter()
            .filter(|id| self.sockets[id.0].as_deref().is_some_and(crosses_lan))
            .collect()
    }

    /// Discards the socket without a packet.
    pub fn discard_socket(&mut self, id: SocketId) {
        self.remove_socket(id);
    }

    /// Discards the socket with its unsent bytes, and sends one reset, which the link may drop.
    pub fn close_socket(&mut self, now: Duration, id: SocketId) {
        // A dialer whose SYN has no answer sends none (RFC 9293, section 3.10.5).
        let is_synchronized = |socket: &Socket| id.is_accepted() || socket.received_offset > 0;
        if let Some(socket) = self.remove_socket(id).filter(|socket| !socket.is_forgotten && is_synchronized(socket)) {
            self.send_packet(now, socket.host, socket.peer_host, id.get_peer(), Packet::Reset);
        }
    }

    fn remove_socket(&mut self, id: SocketId) -> Option<Box<Socket>> {
        let socket = self.sockets[id.0].take()?;
        self.frames[id.0] = VecDeque::new();
        self.host_sockets.entry(socket.host).or_default().remove(&id);
        Some(socket)
    }

    pub fn close_host(&mut self, now: Duration, host: Host) {
        self.listeners.remove(&host);
        self.list_sockets(host).into_iter().for_each(|id| self.close_socket(now, id));
    }

    /// Drops every later packet of the existing connections in `scope`.
    pub fn forget_connections(&mut self, scope: LinkScope) {
        for socket in self.sockets.iter_mut().flatten() {
            socket.is_forgotten |= self.links.is_in_scope(scope, socket.host, socket.peer_host);
        }
    }

    /// Returns whether the socket is on the wide area, and its kind.
    pub fn classify_socket(&self, id: SocketId) -> Option<(bool, SocketKind)> {
        let socket = self.sockets[id.0].as_ref()?;
        Some((self.links.is_in_scope(LinkScope::All, socket.host, socket.peer_host), socket.kind))
    }

    /// Returns what the driver reads from `TCP_INFO` or from QUIC's statistics.
    pub fn sample_socket(&mut self, now: Duration, id: SocketId) -> Option<TransportSample> {
        let socket = self.sockets[id.0].as_mut()?;
        socket.apply_acknowledgments(now);
        let tcp = (!socket.kind.uses_udp).then_some(TcpSample {
            acknowledged_bytes: socket.unacknowledged.front().map_or(socket.sent_offset, |segment| segment.offset),
            congestion_window: socket.window as u64,
            has_window_scaling: socket.max_window > MAX_UNSCALED_WINDOW,
            has_unsent_bytes: socket.sent_offset < socket.written_offset,
            buffer_wait: Duration::ZERO,
            delivery_rate: 0,
            congestion_control: self.congestion_control,
        });
        let Socket { sent_packet_count, lost_packet_count, .. } = **socket;
        Some(TransportSample { sent_packet_count, lost_packet_count, tcp })
    }

    pub fn is_writable(&self, id: SocketId) -> bool {
        self.sockets[id.0].as_ref().is_some_and(|socket| socket.is_writable())
    }

    /// Appends `length` unsent bytes, from which the peer decodes `frame`. [`Self::flush_socket`] transmits them.
    pub fn write_frame(&mut self, id: SocketId, length: usize, frame: Result<Frame, WireError>) {
        let Some(socket) = &mut self.sockets[id.0] else { return };
        socket.written_offset += (length + if socket.kind.is_probe { PROBE_SEAL_LENGTH } else { 0 }) as u64;
        let end_offset = socket.written_offset;
        if self.sockets[id.get_peer().0].is_some() {
            self.frames[id.get_peer().0].push_back((end_offset, frame));
        }
    }

    /// Returns the next frame whose last byte has been read.
    pub fn take_frame(&mut self, id: SocketId) -> Option<Result<Frame, WireError>> {
        let read_offset = self.sockets[id.0].as_ref()?.read_offset;
        self.frames[id.0].pop_front_if(|(end_offset, _)| *end_offset <= read_offset).map(|(_, frame)| frame)
    }

    /// Transmits as many unsent bytes as the window allows.
    pub fn flush_socket(&mut self, now: Duration, id: SocketId) {
        while let Some(socket) = self.sockets[id.0].as_mut().filter(|socket| socket.sent_offset < socket.written_offset)
        {
            socket.apply_acknowledgments(now);
            if self.congestion_control == CongestionControl::LossBasedWithIdleRestart
                && !socket.kind.uses_udp
                && socket.unacknowledged.is_empty()
                && self.links.is_in_scope(LinkScope::All, socket.host, socket.peer_host)
                && now - socket.send_time
                    > self.links.get_round_trip(socket.host, socket.peer_host) + MIN_RETRANSMISSION_TIMEOUT
            {
                socket.window = socket.window.min(INITIAL_WINDOW_SEGMENTS * socket.segment_size);
            }
            if socket.count_bytes_in_flight() >= socket.window {
                return self.schedule_window_update(id);
            }
            let mut length = (socket.written_offset - socket.sent_offset) as usize;
            if length > socket.segment_size {
                length = length.min(self.links.get_burst_size(socket.host, socket.peer_host, socket.segment_size));
            }
            if socket.max_window == MAX_UNSCALED_WINDOW {
                length = length.min(socket.window - socket.count_bytes_in_flight());
            }
            // The padding of a probe fills one segment, which TCP does not divide.
            if self.split_probability > 0.0 && !socket.kind.is_probe && self.random.random_bool(self.split_probability)
            {
                length = self.random.random_range(1..=length);
            }
            socket.unacknowledged.push_back(Segment { offset: socket.sent_offset, length, is_lost: false });
            socket.sent_offset += length as u64;
            let index = socket.unacknowledged.len() - 1;
            self.transmit_segment(now, id, index);
        }
    }

    /// Schedules the next acknowledgment as an event if unsent bytes wait for it.
    fn schedule_window_update(&mut self, id: SocketId) {
        if let Some(socket) = self.sockets[id.0].as_mut().filter(|socket| socket.sent_offset < socket.written_offset)
            && let Some(&(time, _)) = socket.acknowledgments.front()
            && socket.window_update_time.is_none_or(|scheduled| time < scheduled)
        {
            socket.window_update_time = Some(time);
            self.events.push_event(time, Event::WindowUpdate(id));
        }
    }

    /// Returns the bytes that wait in a QUIC socket for the repair of a lost packet.
    pub fn sum_held_bytes(&self, id: SocketId) -> Option<usize> {
        self.sockets[id.0].as_ref().filter(|socket| socket.kind.uses_udp).map(|socket| socket.sum_held_bytes())
    }

    /// Returns the next input in stream order. Call it until it returns `None`, which acknowledges what was read.
    pub fn read_input(&mut self, now: Duration, id: SocketId) -> Option<Input> {
        let socket = self.sockets[id.0].as_mut()?;
        if socket.read_offset == socket.received_offset {
            if socket.is_reset {
                return self.remove_socket(id).map(|_| Input::Reset);
            }
            if std::mem::take(&mut socket.needs_acknowledgment) {
                let arrival = if socket.is_forgotten {
                    None
                } else {
                    let Socket { host, peer_host, segment_size, kind, .. } = **socket;
                    self.links.transmit_bytes(now, host, peer_host, 0, segment_size, kind.uses_udp).arrival_time
                };
                let offset = socket.read_offset;
                match (arrival, &mut self.sockets[id.get_peer().0]) {
                    (None, Some(peer)) => {
                        peer.apply_acknowledgments(now);
                        self.arm_timer(now, id.get_peer());
                    }
                    (Some(time), Some(peer)) => {
                        peer.add_acknowledgment(time, offset);
                        self.schedule_window_update(id.get_peer());
                    }
                    (_, None) => {}
                }
            }
            return None;
        }
        let (index, handshake_lengths) = (socket.handshake_index, socket.get_handshake_lengths());
        if index >= handshake_lengths.len() {
            let length = (socket.received_offset - socket.read_offset).min(MAX_READ_LENGTH);
            socket.read_offset += length;
            return Some(Input::Data(length as usize));
        }
        let end_offset = handshake_lengths[..=index].iter().rev().step_by(2).sum();
        socket.read_offset = socket.received_offset.min(end_offset);
        if socket.read_offset < end_offset {
            return self.read_input(now, id);
        }
        socket.handshake_index += 2;
        let input = match socket.handshake_index >= handshake_lengths.len() {
            true => Some(Input::Established(socket.peer_host)),
            false => (!id.is_accepted()).then_some(Input::HandshakeStarted),
        };
        // The kernel has answered the SYN.
        if index > 0 {
            self.send_handshake(now, id, index + 1);
        }
        input.or_else(|| self.read_input(now, id))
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
            Event::Resolution { send_time, source, destination, socket, packet } => {
                if self.links.lans.has_stayed_connected(source, send_time) {
                    self.send_packet(now, source, destination, socket, packet);
                }
                None
            }
            Event::PartialArrival { socket: id, offset, length } => {
                let socket = self.sockets[id.0].as_mut()?;
                socket.receive_partial_segment(offset, length);
                Some((socket.host, id))
            }
            Event::Timeout(id) => {
                self.retransmit_segments(now, id);
                None
            }
            Event::WindowUpdate(id) => {
                let socket = self.sockets[id.0].as_mut()?;
                socket.window_update_time.take_if(|time| *time <= now);
                let (host, was_writable) = (socket.host, socket.is_writable());
                self.flush_socket(now, id);
                (!was_writable).then_some((host, id))
            }
        }
    }

    fn receive_packet(&mut self, now: Duration, source: Host, host: Host, id: SocketId, packet: Packet) -> bool {
        if self.sockets[id.0].is_none() {
            let Packet::Data { offset, .. } = packet else { return false };
            if offset == 0 && id.is_accepted() && self.listeners.contains(&host) {
                let dialer = self.sockets[id.get_peer().0].as_ref();
                let kind = dialer.map_or(SocketKind::create_tcp(Lane::Control), |dialer| dialer.kind);
                self.add_socket(id, host, source, kind);
                self.send_handshake(now, id, 1);
            } else {
                self.half_open_count += u64::from(offset > 0);
                if !self.send_packet(now, host, source, id.get_peer(), Packet::Reset) {
                    self.arm_timer(now, id.get_peer());
                }
                return false;
            }
        }
        // A SYN-ACK, and each segment of a probe, acknowledges what its sender has received.
        let peer_offset = self.sockets[id.get_peer().0].as_ref().map_or(0, |peer| peer.received_offset);
        let Some(socket) = &mut self.sockets[id.0] else { return false };
        match packet {
            Packet::Data { offset, length } => {
                socket.receive_segment(id, offset, length);
                if socket.kind.is_probe || (offset == 0 && !id.is_accepted()) {
                    socket.add_acknowledgment(now, peer_offset);
                }
            }
            Packet::Reset => socket.is_reset = true,
        }
        true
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
        let length = if let Packet::Data { length, .. } = packet { length } else { 0 };
        let mut ends = [socket, socket.get_peer()].into_iter().filter_map(|id| self.sockets[id.0].as_ref());
        let uses_udp = ends.any(|end| end.kind.uses_udp);
        let mut sender = self.sockets[socket.get_peer().0].as_mut();
        let segment_size = sender.as_ref().map_or(self.links.get_segment_size(None), |sender| sender.segment_size);
        let (packet_count, flow_rate) =
            (length.div_ceil(segment_size).max(1), self.links.get_middlebox(source, destination).flow_rate);
        let Transmission { arrival_time: arrival, lost_packet_count, repair_duration } = match sender
            .as_mut()
            .zip(flow_rate)
            .is_none_or(|(sender, rate)| sender.policer.admit_bytes(now, length, rate))
        {
            true => self.links.transmit_bytes(now, source, destination, length, segment_size, uses_udp),
            false => Transmission { lost_packet_count: packet_count, ..Transmission::default() },
        };
        if let Some(sender) = sender {
            sender.send_time = now;
            sender.sent_packet_count += packet_count as u64;
            sender.lost_packet_count += lost_packet_count as u64;
        }
        if let Some(time) = arrival {
            if let Packet::Data { offset, length } = packet
                && !repair_duration.is_zero()
            {
                let length = length.saturating_sub(lost_packet_count * segment_size);
                self.events.push_event(time - repair_duration, Event::PartialArrival { socket, offset, length });
            }
            self.events.push_event(time, Event::Arrival { source, destination, socket, packet });
        } else if let Some(time) = self.links.lans.find_request_time(now, source, destination) {
            self.events.push_event(time, Event::Resolution { send_time: now, source, destination, socket, packet });
        }
        arrival.is_some()
    }

    /// Returns whether the link accepted segment `index` of the unacknowledged ones.
    fn transmit_segment(&mut self, now: Duration, id: SocketId, index: usize) -> bool {
        let socket = self.sockets[id.0].as_mut().expect("the socket has a segment");
        let Segment { offset, length, ref mut is_lost } = socket.unacknowledged[index];
        *is_lost = false;
        if socket.is_limited_by_fallback() {
            self.last_small_segment_time = now;
        }
        let (source, destination) = (socket.host, socket.peer_host);
        if !socket.is_forgotten
            && self.send_packet(now, source, destination, id.get_peer(), Packet::Data { offset, length })
        {
            return true;
        }
        trace!("{now:.4?} {source:?} {id:?} loses {length} bytes to {destination:?}");
        self.sockets[id.0].iter_mut().for_each(|socket| socket.record_loss(index));
        self.arm_timer(now, id);
        false
    }

    fn arm_timer(&mut self, now: Duration, id: SocketId) {
        let Some(socket) = self.sockets[id.0].as_mut().filter(|socket| !socket.is_timer_armed) else { return };
        socket.is_timer_armed = true;
        let round_trip = self.links.get_round_trip(socket.host, socket.peer_host);
        let (base, backoff_count) = match socket.kind.lane {
            _ if socket.read_offset == 0 => (SYN_TIMEOUT, socket.timeout_count),
            // Later segments, or a tail loss probe, reveal the first loss.
            _ if socket.timeout_count == 0 => (round_trip * 2, 0),
            _ if socket.kind.uses_udp => (round_trip * 2, socket.timeout_count - 1),
            Lane::Bulk => (round_trip + MIN_RETRANSMISSION_TIMEOUT, socket.timeout_count - 1),
            Lane::Control => {
                (round_trip + MIN_RETRANSMISSION_TIMEOUT, socket.timeout_count.saturating_sub(LINEAR_TIMEOUT_COUNT))
            }
        };
        let timeout = (base * (1 << backoff_count.min(10))).min(MAX_RETRANSMISSION_TIMEOUT);
        self.events.push_event(now + timeout, Event::Timeout(id));
    }

    /// Retransmits the lost segments: with TCP until the link drops one, and with QUIC until it drops the first.
    /// If none is lost, an acknowledgment or a reset was.
    fn retransmit_segments(&mut self, now: Duration, id: SocketId) {
        let Some(socket) = &mut self.sockets[id.0] else { return };
        socket.is_timer_armed = false;
        socket.apply_acknowledgments(now);
        if socket.unacknowledged.is_empty() {
            return;
        }
        let is_syn_ack = id.is_accepted() && socket.sent_offset == 1 && socket.unacknowledged[0].is_lost;
        if is_syn_ack
            && socket.timeout_count == SYN_ACK_RETRY_COUNT
            && self.links.is_in_scope(LinkScope::All, socket.host, socket.peer_host)
        {
            self.remove_socket(id);
            return;
        }
        self.timeout_count += 1;
        socket.timeout_count += 1;
        let has_loss = socket.unacknowledged.iter().any(|segment| segment.is_lost);
        let burst_size = self.links.get_burst_size(socket.host, socket.peer_host, socket.segment_size);
        let received_offset = self.sockets[id.get_peer().0].as_ref().map_or(u64::MAX, |peer| peer.received_offset);
        let (mut index, mut ignores_drops) = (0, false);
        while let Some(socket) = &mut self.sockets[id.0]
            && let Some(&Segment { offset, is_lost, .. }) = socket.unacknowledged.get(index)
        {
            if is_lost || !has_loss {
                // A queue admits a burst whole, so one from a faster link would overfill it by seconds.
                if is_lost || offset < received_offset {
                    socket.split_segment(index, burst_size);
                }
                let uses_udp = socket.kind.uses_udp;
                if !(self.transmit_segment(now, id, index) || ignores_drops) || !has_loss {
                    break;
                }
                ignores_drops = uses_udp;
            }
            index += 1;
        }
    }
}
