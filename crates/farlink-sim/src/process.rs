//! The driver of one engine: the counterpart of the socket driver, over the simulated transport.

use std::borrow::Cow;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use farlink_proto::{
    Action, CloseReason, ConnectionId, Engine, Frame, FrameDecoder, Hop, Lane, Network, SegmentLimiter, Time,
    WireError, describe_frame,
};
use farlink_scenario::{LinkScope, Scenario};
use rand::Rng;
use rand::seq::SliceRandom;
use rustc_hash::{FxHashMap, FxHasher};
use tracing::{debug, trace};

use crate::clock::Clock;
use crate::collective::LocalMessages;
use crate::event_queue::EventQueue;
use crate::link::Host;
use crate::socket::{SocketId, SocketKind};
use crate::traffic::Traffic;
use crate::transport::{Input, Transport};
use crate::{Random, RandomStream, create_random};

/// The most that a timer fires late. Waiting on sockets has this granularity.
const MAX_TIMER_LATENESS: Duration = Duration::from_millis(1);
/// An engine whose timer is still due after this many consecutive timeouts would occupy a core.
const MAX_IMMEDIATE_TIMEOUT_COUNT: u32 = 1000;
const SLOW_NOTIFICATION_PROBABILITY: f64 = 0.2;

/// Which frames pass through the wire encoding and the decoder. It does not change a simulation's trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Serialization {
    /// All of them.
    EveryFrame,
    /// The others travel by reference, which halves the cost of a seed. See `journal/simulator-findings.md`.
    CorruptedFrames,
}

/// What all processes share.
pub struct Environment {
    pub now: Duration,
    pub transport: Transport,
    /// When each process asked to be woken. Entries may be stale.
    pub timers: EventQueue<Host>,
    pub random: Random,
    /// Covers the time and length of every read, and the metadata of every frame, which has the payload's CRCs.
    pub trace: FxHasher,
    pub corrupted_frame_count: u64,
    pub local_messages: LocalMessages,
    serialization: Serialization,
    pub traffic: Traffic,
    /// The ranks that have just dialed their node's forwarder, and so start it unless it exists.
    pub forwarder_requests: Vec<u32>,
}

impl Environment {
    pub fn new(scenario: &Scenario, serialization: Serialization) -> Self {
        Self {
            now: Duration::ZERO,
            transport: Transport::new(scenario),
            timers: EventQueue::new(),
            random: create_random(scenario.seed, RandomStream::Processes),
            trace: FxHasher::default(),
            corrupted_frame_count: 0,
            local_messages: LocalMessages::default(),
            serialization,
            traffic: Traffic::default(),
            forwarder_requests: Vec::new(),
        }
    }
}

/// Why a process runs.
#[derive(Clone, Copy)]
pub enum Trigger {
    Socket(SocketId),
    Timer,
    /// The process started or resumed, or its owner has work for it.
    Poll,
}

struct Connection {
    socket: SocketId,
    /// The other end, once the connection is established.
    peer: Option<Host>,
    has_input: bool,
    may_have_frame: bool,
}

/// A running engine with its connections and its clock.
pub struct Process<E> {
    pub engine: SegmentLimiter<E>,
    pub clock: Clock,
    /// The probability that a forwarded frame is corrupted.
    pub corruption_probability: f64,
    /// The payload of all frames that the engine has got.
    pub received_payload_bytes: u64,
    host: Host,
    connections: FxHashMap<ConnectionId, Connection>,
    connection_ids: FxHashMap<SocketId, ConnectionId>,
    /// The time of this process's earliest valid entry in [`Environment::timers`].
    wake_time: Option<Duration>,
    immediate_timeout_count: u32,
}

impl<E: Engine> Process<E> {
    /// Starts a process on a machine that booted between a moment and a year ago.
    pub fn start(environment: &mut Environment, host: Host, create_engine: impl FnOnce(Time, u64) -> E) -> Self {
        let uptime_bits = environment.random.random_range(20..55);
        let clock = Clock::new(Time(environment.random.random_range(0..1 << uptime_bits)));
        Self {
            engine: SegmentLimiter::new(create_engine(clock.read_time(environment.now), environment.random.random())),
            corruption_probability: 0.0,
            received_payload_bytes: 0,
            host,
            clock,
            connections: FxHashMap::default(),
            connection_ids: FxHashMap::default(),
            wake_time: None,
            immediate_timeout_count: 0,
        }
    }

    pub fn read_clock(&self, environment: &Environment) -> Time {
        self.clock.read_time(environment.now)
    }

    /// Passes input and time to the engine. Follow it with [`Self::flush_output`].
    pub fn handle_trigger(&mut self, environment: &mut Environment, trigger: Trigger) {
        match trigger {
            Trigger::Socket(socket) => self.service_socket(environment, socket),
            Trigger::Timer if self.wake_time.is_some_and(|time| time <= environment.now) => {
                self.wake_time = None;
                self.run_timers(environment);
            }
            Trigger::Poll if !environment.transport.links.lans.has_carrier(self.host) => {
                self.close_lan_connections(environment)
            }
            Trigger::Timer | Trigger::Poll => {}
        }
    }

    /// Follows the loss of the carrier. A reset stands for a retransmission that the process was too slow to prevent.
    fn close_lan_connections(&mut self, environment: &mut Environment) {
        let is_slow = environment.random.random_bool(SLOW_NOTIFICATION_PROBABILITY);
        for socket in environment.transport.list_lan_sockets(self.host) {
            let Some(&id) = self.connection_ids.get(&socket) else { continue };
            if !is_slow {
                environment.transport.discard_socket(socket);
            }
            self.close_connection(environment, id);
            self.engine.handle_closed(self.read_clock(environment), id, CloseReason::NoCarrier);
        }
    }

    /// Catches up after a pause. The overdue timers and the sockets are served in a random order.
    pub fn resume_execution(&mut self, environment: &mut Environment) {
        self.wake_time = Some(environment.now);
        let sockets = environment.transport.list_sockets(self.host);
        let mut triggers: Vec<_> = sockets.into_iter().map(Trigger::Socket).chain([Trigger::Timer]).collect();
        triggers.shuffle(&mut environment.random);
        for trigger in triggers {
            self.handle_trigger(environment, trigger);
            self.flush_output(environment);
        }
    }

    fn run_timers(&mut self, environment: &Environment) {
        let now = self.read_clock(environment);
        let is_due = |engine: &SegmentLimiter<E>| engine.poll_timeout().is_some_and(|time| time <= now);
        if is_due(&self.engine) {
            self.engine.handle_timeout(now);
            self.immediate_timeout_count = if is_due(&self.engine) { self.immediate_timeout_count + 1 } else { 0 };
            assert!(
                self.immediate_timeout_count < MAX_IMMEDIATE_TIMEOUT_COUNT,
                "the timer of {:?} is always due",
                self.host
            );
        }
    }

    fn service_socket(&mut self, environment: &mut Environment, socket: SocketId) {
        let now = self.read_clock(environment);
        while let Some(input) = environment.transport.read_input(environment.now, socket) {
            let id = self.connection_ids.get(&socket).copied();
            match (input, id) {
                (Input::Established(peer), _) => {
                    let segment_size = environment.transport.find_segment_size(socket);
                    let is_wide_area = environment.transport.links.is_in_scope(LinkScope::All, self.host, peer);
                    let network = if is_wide_area { Network::Wan } else { Network::Lan };
                    id.inspect(|id| self.engine.handle_connected(now, *id, segment_size));
                    let id = id.unwrap_or_else(|| match environment.transport.is_probe(socket) {
                        true => self.engine.handle_probe_accepted(now, segment_size).expect("a relay accepts probes"),
                        false => self.engine.handle_accepted(now, network, segment_size),
                    });
                    debug!("{:.4?} {:?} {socket:?} is established with {peer:?}", environment.now, self.host);
                    self.add_connection(id, socket, Some(peer));
                }
                (Input::HandshakeStarted, Some(id)) => self.engine.handle_handshake_started(now, id),
                (Input::Data(length), Some(id)) => {
                    (environment.now, socket, length).hash(&mut environment.trace);
                    let mut frames = Vec::new();
                    let connection = self.connections.get_mut(&id).expect("both maps have the connection");
                    let result = std::iter::from_fn(|| environment.transport.take_frame(socket))
                        .try_for_each(|frame| frame.map(|frame| frames.push(frame)));
                    for frame in &frames {
                        environment.trace.write(&frame.metadata);
                        self.received_payload_bytes += frame.payload.len() as u64;
                        // The first frame is the handshake.
                        if let (true, Some(peer)) =
                            (std::mem::replace(&mut connection.has_input, true), connection.peer)
                        {
                            trace!(
                                "{:.4?} {:?} {socket:?} reads {}",
                                environment.now,
                                self.host,
                                describe_input(frame, peer, self.host)
                            );
                        }
                    }
                    self.engine.handle_input(now, id, length, frames);
                    if let Err(error) = result {
                        self.close_connection(environment, id);
                        self.engine.handle_closed(now, id, CloseReason::Transport(error.to_string()));
                    }
                }
                (Input::Reset, Some(id)) => {
                    self.close_connection(environment, id);
                    self.engine.handle_closed(now, id, CloseReason::Transport("connection reset".to_owned()));
                }
                (Input::HandshakeStarted | Input::Data(_) | Input::Reset, None) => {}
            }
        }
        if let Some(id) = self.connection_ids.get(&socket) {
            environment.transport.sum_held_bytes(socket).inspect(|length| self.engine.handle_held_input(*id, *length));
            self.write_frames(environment, *id);
        }
    }

    /// Performs the engine's actions, writes its frames and schedules its timer.
    pub fn flush_output(&mut self, environment: &mut Environment) {
        while let Some(action) = self.engine.poll_action() {
            match action {
                Action::Connect { connection, network: Network::Lan, .. }
                | Action::ConnectProbe { connection, network: Network::Lan, .. }
                    if !environment.transport.links.lans.has_carrier(self.host) =>
                {
                    self.engine.handle_closed(self.read_clock(environment), connection, CloseReason::NoCarrier);
                }
                Action::Connect { connection, relay, lane, has_small_segments, uses_udp, .. } => {
                    let max_segment_size = has_small_segments.then_some(farlink_proto::SMALL_SEGMENT_SIZE);
                    let kind = SocketKind { lane, is_probe: false, max_segment_size, uses_udp };
                    let socket =
                        environment.transport.open_socket(environment.now, self.host, Host::Relay(relay), kind);
                    debug!("{:.4?} {:?} {socket:?} dials relay {relay} for {lane:?}", environment.now, self.host);
                    self.add_connection(connection, socket, None);
                }
                Action::ConnectForwarder { connection, .. } if matches!(self.host, Host::Neighbor(_)) => {
                    let reason = CloseReason::Transport("a neighbor has no forwarder".to_owned());
                    self.engine.handle_closed(self.read_clock(environment), connection, reason);
                }
                Action::ConnectForwarder { connection, lane, .. } => {
                    let Host::Rank(rank) = self.host else { unreachable!("only a rank dials a forwarder") };
                    let forwarder = Host::Forwarder(environment.transport.links.rank_nodes[rank as usize]);
                    let kind = SocketKind::create_tcp(lane);
                    let socket = environment.transport.open_socket(environment.now, self.host, forwarder, kind);
                    environment.forwarder_requests.push(rank);
                    self.add_connection(connection, socket, None);
                }
                Action::ConnectProbe { connection, relay, max_segment_size, .. } => {
                    let kind = SocketKind { lane: Lane::Control, is_probe: true, max_segment_size, uses_udp: false };
                    let socket =
                        environment.transport.open_socket(environment.now, self.host, Host::Relay(relay), kind);
                    debug!("{:.4?} {:?} {socket:?} probes relay {relay}", environment.now, self.host);
                    self.add_connection(connection, socket, None);
                }
                Action::RestartCongestionControl(_) | Action::ReleaseOutput(..) => {}
                Action::SampleTransport(id) => {
                    let socket = self.connections.get(&id).map(|connection| connection.socket);
                    if let Some(sample) =
                        socket.and_then(|socket| environment.transport.sample_socket(environment.now, socket))
                    {
                        self.engine.handle_transport_sample(self.read_clock(environment), id, sample);
                    }
                }
                Action::Wake(id) => {
                    self.connections.entry(id).and_modify(|connection| connection.may_have_frame = true);
                    self.write_frames(environment, id);
                }
                Action::Close(id) => self.close_connection(environment, id),
                Action::Classify { .. } | Action::SuspectPath { .. } | Action::ReportOutage { .. } => {}
            }
        }
        let Some(timeout) = self.engine.poll_timeout() else { return };
        let deadline = environment.now.max(self.clock.find_virtual_time(timeout));
        if self.wake_time.is_none_or(|time| deadline + MAX_TIMER_LATENESS < time) {
            let time = deadline + environment.random.random_range(Duration::from_micros(1)..MAX_TIMER_LATENESS);
            self.wake_time = Some(time);
            environment.timers.push_event(time, self.host);
        }
    }

    fn add_connection(&mut self, id: ConnectionId, socket: SocketId, peer: Option<Host>) {
        self.connection_ids.insert(socket, id);
        self.connections.insert(id, Connection { socket, peer, has_input: false, may_have_frame: true });
    }

    fn close_connection(&mut self, environment: &mut Environment, id: ConnectionId) {
        if let Some(connection) = self.connections.remove(&id) {
            debug!("{:.4?} {:?} {:?} is closed", environment.now, self.host, connection.socket);
            self.connection_ids.remove(&connection.socket);
            environment.transport.close_socket(environment.now, connection.socket);
        }
    }

    fn write_frames(&mut self, environment: &mut Environment, id: ConnectionId) {
        let now = self.read_clock(environment);
        let Some(connection) = self.connections.get_mut(&id).filter(|connection| connection.peer.is_some()) else {
            return;
        };
        let Environment { transport, random, traffic, .. } = environment;
        let Some((is_wide_area, kind)) = transport.classify_socket(connection.socket) else { return };
        let is_within_node =
            ![Some(self.host), connection.peer].iter().any(|host| matches!(host, Some(Host::Relay(_))));
        while connection.may_have_frame && transport.is_writable(connection.socket) {
            while transport.is_writable(connection.socket) {
                let Some(mut frame) = self.engine.poll_frame(now, id) else {
                    connection.may_have_frame = false;
                    break;
                };
                frame.convert_payload();
                if !is_within_node {
                    traffic.add_frame(is_wide_area, kind, &frame);
                }
                let is_corrupted = frame.is_routed()
                    && self.corruption_probability > 0.0
                    && random.random_bool(self.corruption_probability);
                environment.corrupted_frame_count += u64::from(is_corrupted);
                let length = frame.get_length();
                let cut_offset = random.random_range(0..length);
                let decoded = match is_corrupted || environment.serialization == Serialization::EveryFrame {
                    true => serialize_and_decode(&frame, cut_offset, is_corrupted.then_some(random)),
                    false => Ok(frame),
                };
                transport.write_frame(connection.socket, length, decoded);
            }
            transport.flush_socket(environment.now, connection.socket);
        }
    }
}

fn describe_input(frame: &Frame, source: Host, destination: Host) -> String {
    let hop = match (source, destination) {
        (Host::Relay(_), Host::Relay(_)) => Hop::RelayToRelay,
        (Host::Relay(_), _) | (Host::Forwarder(_), Host::Rank(_)) => Hop::RelayToRank,
        _ => Hop::RankToRelay,
    };
    format!("{} bytes from {source:?}: {}", frame.get_length(), describe_frame(frame, hop))
}

/// Passes a frame's bytes to a decoder, with one more cut at `cut_offset`. `corruption` chooses a bit of its header,
/// its metadata or its payload, which is flipped.
fn serialize_and_decode(
    frame: &Frame,
    mut cut_offset: usize,
    corruption: Option<&mut Random>,
) -> Result<Frame, WireError> {
    let header = frame.encode_header();
    let mut sections = [&header[..], &frame.metadata, &frame.payload].map(Cow::from);
    if let Some(random) = corruption {
        let section = sections[random.random_range(0..if frame.payload.is_empty() { 2 } else { 3 })].to_mut();
        let index = random.random_range(0..section.len());
        section[index] ^= 1 << random.random_range(0..8);
    }
    let (mut decoder, mut frames) = (FrameDecoder::default(), Vec::new());
    for section in &sections {
        let (first, second) = section.split_at(cut_offset.min(section.len()));
        cut_offset -= first.len();
        decoder.decode_frames(first, &mut frames)?;
        decoder.decode_frames(second, &mut frames)?;
    }
    Ok(frames.pop().expect("the bytes contain one frame"))
}
