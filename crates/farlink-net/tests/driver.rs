//! Drivers on loopback sockets, with an engine that sends scripted frames and records what it is told.

use std::collections::{BTreeMap, VecDeque};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use farlink_config::{Address, Job, Secret};
use farlink_net::{Driver, DriverOptions, Listener, MAX_HANDSHAKE_COUNT};
use farlink_proto::{Action, CloseReason, ConnectionId, Engine, Frame, Lane, Network, OperatorRequest, Time};
use rustix::time::{ClockId, clock_gettime};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const CHUNK_SIZE: usize = 256 << 10;

#[derive(Default)]
struct ScriptedEngine {
    actions: VecDeque<Action>,
    outgoing: BTreeMap<ConnectionId, VecDeque<Frame>>,
    received: BTreeMap<ConnectionId, Vec<Frame>>,
    received_byte_count: usize,
    started_handshakes: Vec<ConnectionId>,
    established: Vec<ConnectionId>,
    closed: Vec<(ConnectionId, CloseReason)>,
    deadline: Option<Time>,
    expiry_time: Option<Time>,
    is_echoing: bool,
    /// An echo leaves on the connection whose id differs in these bits.
    echo_mask: u64,
    /// The thread that fetched the last frame.
    writing_thread: Option<std::thread::ThreadId>,
    uses_udp: bool,
    /// If present, each input takes this long and makes the timer due.
    input_duration: Option<Duration>,
    inputs_since_timeout: usize,
    max_inputs_between_timeouts: usize,
}

impl ScriptedEngine {
    fn dial_relay(&mut self, connection: ConnectionId, lane: Lane) {
        self.actions.push_back(Action::Connect {
            connection,
            relay: 0,
            network: Network::Wan,
            lane,
            uses_udp: self.uses_udp,
            has_small_segments: false,
        });
    }

    fn send_frames(&mut self, connection: ConnectionId, frames: impl IntoIterator<Item = Frame>) {
        self.outgoing.entry(connection).or_default().extend(frames);
        self.actions.push_back(Action::Wake(connection));
    }

    fn count_received_frames(&self) -> usize {
        self.received.values().map(Vec::len).sum()
    }
}

impl Engine for ScriptedEngine {
    fn handle_handshake_started(&mut self, _: Time, connection: ConnectionId) {
        self.started_handshakes.push(connection);
    }

    fn handle_connected(&mut self, _: Time, connection: ConnectionId, _: Option<u32>) {
        self.established.push(connection);
    }

    fn handle_accepted(&mut self, _: Time, _: Network, _: Option<u32>) -> ConnectionId {
        let connection = ConnectionId(self.established.len() as u64);
        let lane = if connection.0 % 4 == 3 { Lane::Control } else { Lane::Bulk };
        self.established.push(connection);
        self.actions.push_back(Action::Classify { connection, lane });
        connection
    }

    fn handle_input(&mut self, now: Time, connection: ConnectionId, byte_count: usize, frames: Vec<Frame>) {
        if let Some(duration) = self.input_duration {
            std::thread::sleep(duration);
            self.deadline.get_or_insert(now);
            self.inputs_since_timeout += 1;
            self.max_inputs_between_timeouts = self.max_inputs_between_timeouts.max(self.inputs_since_timeout);
        }
        self.received_byte_count += byte_count;
        if self.is_echoing {
            self.send_frames(ConnectionId(connection.0 ^ self.echo_mask), frames);
        } else {
            self.received.entry(connection).or_default().extend(frames);
        }
    }

    fn handle_closed(&mut self, _: Time, connection: ConnectionId, reason: CloseReason) {
        self.closed.push((connection, reason));
    }

    fn handle_timeout(&mut self, now: Time) {
        if self.deadline.take_if(|deadline| *deadline <= now).is_some() {
            (self.expiry_time, self.inputs_since_timeout) = (Some(now), 0);
        }
    }

    fn poll_frame(&mut self, _: Time, connection: ConnectionId) -> Option<Frame> {
        let frame = self.outgoing.get_mut(&connection)?.pop_front()?;
        self.writing_thread = Some(std::thread::current().id());
        Some(frame)
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.deadline
    }
}

fn create_options(address: Address, secret: u8) -> DriverOptions {
    let mut job = Job::new("test", "unused");
    job.add_site("site", 1);
    job.add_relay("relay", address.clone(), address);
    DriverOptions::new(Arc::new(job), &Secret::from_bytes([secret; 32]))
}

fn bind_listener() -> (Listener, SocketAddr) {
    let listener = Listener::bind_address("127.0.0.1:0".parse().unwrap(), Network::Wan).unwrap();
    let address = listener.get_address().unwrap();
    (listener, address)
}

fn start_server(is_echoing: bool) -> (Driver<ScriptedEngine>, SocketAddr) {
    let (listener, address) = bind_listener();
    let options = DriverOptions {
        bulk_worker_count: 2,
        bulk_start_rate: 0,
        listeners: vec![listener],
        ..create_options(address.into(), 1)
    };
    (Driver::start(ScriptedEngine { is_echoing, ..Default::default() }, options, |_, _| ()).unwrap(), address)
}

fn start_client(address: impl Into<Address>, secret: u8, lane: Lane) -> Driver<ScriptedEngine> {
    let mut engine = ScriptedEngine::default();
    engine.dial_relay(ConnectionId(0), lane);
    Driver::start(engine, create_options(address.into(), secret), |_, _| ()).unwrap()
}

fn create_frame(payload: Bytes) -> Frame {
    let job = create_options("127.0.0.1:1".parse().unwrap(), 1).job;
    let mut frame = farlink_proto::encode_operator_request(&job, 0, OperatorRequest::GetStatus);
    frame.payload = payload;
    frame
}

/// Returns frames whose sizes lie on both sides of the record, batch and read sizes.
fn create_frames(seed: usize, frame_count: usize) -> Vec<Frame> {
    let pattern: Bytes = (0..2 * CHUNK_SIZE).map(|index| (index % 251) as u8).collect();
    let sizes = [0, 1, 100, 16383, 16384, 16385, 65536, 200_001, CHUNK_SIZE, CHUNK_SIZE, CHUNK_SIZE];
    let template = create_frame(Bytes::new());
    let create_indexed_frame = |index: usize| {
        let mut frame = template.clone();
        frame.payload = pattern.slice(index..index + sizes[index * index % 97 % sizes.len()]);
        frame
    };
    (seed..seed + frame_count).map(create_indexed_frame).collect()
}

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < TEST_TIMEOUT, "the condition is still false after {TEST_TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

#[track_caller]
fn wait_for_engine(driver: &Driver<ScriptedEngine>, condition: impl Fn(&ScriptedEngine) -> bool) {
    wait_until(|| driver.with_engine(|engine, _| condition(engine)));
}

#[test]
fn frames_return_intact_and_in_order_on_every_connection() {
    let (_server, address) = start_server(true);
    let client = start_client(address, 1, Lane::Control);
    let expected: BTreeMap<_, _> = (0..8).map(|id| (ConnectionId(id), create_frames(id as usize, 150))).collect();
    client.with_engine(|engine, _| {
        (1..8).for_each(|id| engine.dial_relay(ConnectionId(id), Lane::Bulk));
        expected.iter().for_each(|(id, frames)| engine.send_frames(*id, frames.clone()));
    });
    wait_for_engine(&client, |engine| engine.count_received_frames() == 8 * 150);
    client.with_engine(|engine, _| {
        assert!(engine.received == expected);
        assert_eq!(engine.received_byte_count, expected.values().flatten().map(Frame::get_length).sum::<usize>());
        assert_eq!(engine.closed, []);
    });
}

#[test]
fn frames_cross_intact_and_in_order_between_the_connections_of_different_threads() {
    let (server, address) = start_server(true);
    server.with_engine(|engine, _| engine.echo_mask = 1);
    let client = start_client(address, 1, Lane::Bulk);
    for id in 1..8 {
        wait_for_engine(&server, |engine| engine.established.len() == id);
        client.with_engine(|engine, _| engine.dial_relay(ConnectionId(id as u64), Lane::Bulk));
    }
    let expected: BTreeMap<_, _> = (0..8).map(|id| (ConnectionId(id), create_frames(id as usize, 150))).collect();
    client.with_engine(|engine, _| {
        expected.iter().for_each(|(id, frames)| engine.send_frames(ConnectionId(id.0 ^ 1), frames.clone()));
    });
    wait_for_engine(&client, |engine| engine.count_received_frames() == 8 * 150);
    assert!(client.with_engine(|engine, _| engine.received == expected && engine.closed.is_empty()));
}

#[test]
fn caller_writes_control_frames_itself_and_never_bulk_frames() {
    let (server, address) = start_server(false);
    let (own_thread, mut frame_count) = (Some(std::thread::current().id()), 0);
    let mut is_written_by_caller = |client: &Driver<ScriptedEngine>| {
        client.with_engine(|engine, _| engine.send_frames(ConnectionId(0), [create_frame(Bytes::new())]));
        frame_count += 1;
        wait_for_engine(&server, |engine| engine.count_received_frames() == frame_count);
        client.with_engine(|engine, _| engine.writing_thread == own_thread)
    };
    let clients = [Lane::Control, Lane::Bulk].map(|lane| start_client(address, 1, lane));
    // The owner writes the frame if it is using the connection at that moment.
    wait_until(|| is_written_by_caller(&clients[0]));
    assert!(!(0..20).any(|_| is_written_by_caller(&clients[1])));
}

#[test]
fn only_the_threads_of_the_driver_evaluate_the_yield_condition() {
    let (server, address) = start_server(false);
    let (sender, thread_names) = mpsc::channel();
    server.set_yield_condition(move |_| sender.send(std::thread::current().name().map(String::from)).is_ok());
    let client = start_client(address, 1, Lane::Control);
    client.with_engine(|engine, _| engine.send_frames(ConnectionId(0), create_frames(0, 20)));
    wait_for_engine(&server, |engine| engine.count_received_frames() == 20);
    let names = Vec::from_iter(thread_names.try_iter().flatten());
    assert!(!names.is_empty() && names.iter().all(|name| name.starts_with("farlink-")), "{names:?}");
}

/// Transfers frames on `count` bulk connections, and checks that as many bulk threads start meanwhile.
fn check_standby_threads(count: usize) {
    let (_server, address) = start_server(true);
    let options =
        DriverOptions { bulk_worker_count: count, bulk_start_rate: 1_000_000, ..create_options(address.into(), 1) };
    let (sender, thread_names) = mpsc::channel();
    let record_thread =
        move |_: &mut ScriptedEngine, _| drop(sender.send(std::thread::current().name().map(String::from)));
    let client = Driver::start(ScriptedEngine::default(), options, record_thread).unwrap();
    let count_bulk_threads = || {
        let names = thread_names.try_iter().flatten().filter(|name| name.starts_with("farlink-bulk"));
        names.collect::<std::collections::BTreeSet<_>>().len()
    };
    client.with_engine(|engine, _| (0..count as u64).for_each(|id| engine.dial_relay(ConnectionId(id), Lane::Bulk)));
    wait_for_engine(&client, |engine| engine.established.len() == count);
    assert_eq!(count_bulk_threads(), 0);

    let expected: BTreeMap<_, _> =
        (0..count as u64).map(|id| (ConnectionId(id), create_frames(id as usize, 200))).collect();
    client.with_engine(|engine, _| expected.iter().for_each(|(id, frames)| engine.send_frames(*id, frames.clone())));
    wait_for_engine(&client, |engine| engine.count_received_frames() == 200 * count);
    assert!(client.with_engine(|engine, _| engine.received == expected));
    assert_eq!(count_bulk_threads(), count);
}

#[test]
fn bulk_connections_move_to_standby_threads_in_mid_transfer() {
    check_standby_threads(2);
}

#[test]
fn busy_bulk_threads_start_further_ones() {
    check_standby_threads(4);
}

#[test]
fn wake_from_another_thread_is_never_lost() {
    let (_server, address) = start_server(true);
    let (sender, receiver) = mpsc::channel();
    let forward_frames = move |engine: &mut ScriptedEngine, _| {
        std::mem::take(&mut engine.received).into_values().flatten().for_each(|frame| sender.send(frame).unwrap());
    };
    let client = Driver::start(ScriptedEngine::default(), create_options(address.into(), 1), forward_frames).unwrap();
    client.with_engine(|engine, _| engine.dial_relay(ConnectionId(0), Lane::Control));
    let frame = create_frame(Bytes::new());
    for _ in 0..2000 {
        client.with_engine(|engine, _| engine.send_frames(ConnectionId(0), [frame.clone()]));
        assert_eq!(receiver.recv_timeout(TEST_TIMEOUT).unwrap(), frame);
    }
}

#[test]
fn blocked_receiver_leaves_frames_in_the_sending_engine() {
    const FRAME_COUNT: usize = 400;
    let (server, address) = start_server(false);
    let client = start_client(address, 1, Lane::Bulk);
    wait_for_engine(&server, |engine| engine.established.len() == 1);
    let frame = create_frame(vec![7; CHUNK_SIZE].into());
    // The server's threads block on the engine's lock, so it stops reading.
    server.with_engine(|_, _| {
        client.with_engine(|engine, _| engine.send_frames(ConnectionId(0), vec![frame.clone(); FRAME_COUNT]));
        wait_for_engine(&client, |engine| engine.outgoing[&ConnectionId(0)].len() < FRAME_COUNT);
        std::thread::sleep(Duration::from_millis(300));
        let fetched_count = FRAME_COUNT - client.with_engine(|engine, _| engine.outgoing[&ConnectionId(0)].len());
        assert!(fetched_count <= 32, "the driver fetched {fetched_count} chunks for a blocked socket");
    });
    wait_for_engine(&server, |engine| engine.count_received_frames() == FRAME_COUNT);
}

#[test]
fn each_part_of_an_incomplete_frame_is_reported() {
    const PART_SIZE: usize = 50_000;
    let (server, address) = start_server(false);
    let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let client = start_client(proxy.local_addr().unwrap(), 1, Lane::Bulk);
    let (client_side, server_side) = (proxy.accept().unwrap().0, TcpStream::connect(address).unwrap());
    let (mut source, mut destination) = (server_side.try_clone().unwrap(), client_side.try_clone().unwrap());
    std::thread::spawn(move || std::io::copy(&mut source, &mut destination));
    client.with_engine(|engine, _| engine.send_frames(ConnectionId(0), [create_frame(vec![7; CHUNK_SIZE].into())]));
    for part_count in 1..CHUNK_SIZE / PART_SIZE {
        std::io::copy(&mut (&client_side).take(PART_SIZE as u64), &mut &server_side).unwrap();
        // The handshake and an incomplete record take less than half a part.
        wait_for_engine(&server, |engine| engine.received_byte_count > part_count * PART_SIZE - PART_SIZE / 2);
    }
    assert_eq!(server.with_engine(|engine, _| engine.count_received_frames()), 0);
}

#[test]
fn shut_down_writes_queued_frames_before_the_close() {
    let (server, address) = start_server(false);
    let client = start_client(address, 1, Lane::Bulk);
    wait_for_engine(&client, |engine| engine.established.len() == 1);
    let expected = create_frames(0, 100);
    client.with_engine(|engine, _| engine.send_frames(ConnectionId(0), expected.clone()));
    client.shut_down(TEST_TIMEOUT);
    wait_for_engine(&server, |engine| engine.closed.len() == 1);
    assert!(server.with_engine(|engine, _| engine.received[&ConnectionId(0)] == expected));
}

#[test]
fn close_is_reported_only_to_the_peer() {
    let (server, address) = start_server(false);
    let client = start_client(address, 1, Lane::Bulk);
    wait_for_engine(&server, |engine| engine.established.len() == 1);
    server.with_engine(|engine, _| engine.actions.push_back(Action::Close(ConnectionId(0))));
    wait_for_engine(&client, |engine| matches!(engine.closed[..], [(ConnectionId(0), CloseReason::Transport(_))]));
    assert_eq!(server.with_engine(|engine, _| engine.closed.len()), 0);
}

#[test]
fn wrong_secret_is_an_authentication_failure_on_both_ends() {
    let (server, address) = start_server(false);
    let client = start_client(address, 2, Lane::Control);
    wait_for_engine(&client, |engine| engine.closed == [(ConnectionId(0), CloseReason::Authentication)]);
    wait_until(|| server.get_accept_statistics().authentication_failures == 1);
    assert_eq!(server.with_engine(|engine, _| engine.established.len()), 0);
}

#[test]
fn refused_connection_reports_its_cause() {
    // A bound socket that does not listen keeps the port from other tests.
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    let client = start_client(socket.local_addr().unwrap().as_socket().unwrap(), 1, Lane::Control);
    wait_for_engine(&client, |engine| engine.closed.len() == 1);
    let reason = client.with_engine(|engine, _| engine.closed[0].1.to_string());
    assert!(reason.contains("refused"), "{reason}");
}

#[test]
fn host_name_is_resolved_and_each_of_its_addresses_is_tried() {
    let (_server, address) = start_server(false);
    let client = start_client(Address::Name { host: "localhost".into(), port: address.port() }, 1, Lane::Control);
    // Where `localhost` is `::1` first, the first attempt fails.
    wait_for_engine(&client, |engine| engine.established.len() + engine.closed.len() == 1);
    client.with_engine(|engine, _| engine.dial_relay(ConnectionId(1), Lane::Control));
    wait_for_engine(&client, |engine| engine.established.contains(&ConnectionId(1)));
}

/// A test cannot slew the machine's clock. `CLOCK_MONOTONIC` differs from this one by all corrections since the boot.
#[test]
fn engine_gets_the_clock_that_ntp_does_not_slew() {
    let read_raw_clock = || Time(0) + Duration::try_from(clock_gettime(ClockId::MonotonicRaw)).unwrap();
    let (server, _) = start_server(false);
    let times = [read_raw_clock(), server.with_engine(|_, now| now), read_raw_clock()];
    assert!(times.is_sorted(), "the engine's time is not between two readings of CLOCK_MONOTONIC_RAW: {times:?}");
}

#[test]
fn earlier_deadline_replaces_the_armed_one() {
    let (server, _) = start_server(false);
    for _ in 0..3 {
        server.with_engine(|engine, now| (engine.deadline, engine.expiry_time) = (Some(now + 10 * TEST_TIMEOUT), None));
        server.with_engine(|engine, now| engine.deadline = Some(now + Duration::from_millis(5)));
        wait_for_engine(&server, |engine| engine.expiry_time.is_some());
    }
    // A postponed deadline first causes an early call, after which the timer must be armed again.
    server.with_engine(|engine, now| {
        (engine.deadline, engine.expiry_time) = (Some(now + Duration::from_millis(20)), None)
    });
    server.with_engine(|engine, now| engine.deadline = Some(now + Duration::from_millis(40)));
    wait_for_engine(&server, |engine| engine.expiry_time.is_some());
}

#[test]
fn silent_and_non_tls_peers_neither_reach_the_engine_nor_lock_out_members() {
    let (server, address) = start_server(true);
    let mut non_tls_peer = TcpStream::connect(address).unwrap();
    non_tls_peer.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    let mut reply = Vec::new();
    non_tls_peer.read_to_end(&mut reply).unwrap();
    assert!(reply.len() <= 7, "expected at most a TLS alert, got {reply:?}");

    let _silent_peers: Vec<_> = (0..MAX_HANDSHAKE_COUNT + 50).map(|_| TcpStream::connect(address).unwrap()).collect();
    let client = start_client(address, 1, Lane::Control);
    client.with_engine(|engine, _| engine.send_frames(ConnectionId(0), create_frames(0, 1)));
    wait_for_engine(&client, |engine| engine.count_received_frames() == 1);
    assert_eq!(server.with_engine(|engine, _| engine.established.len()), 1);
    assert!(server.get_accept_statistics().failed_handshakes > 1);
}

#[test]
fn handshake_start_is_reported_while_the_relay_has_not_answered() {
    let busy_relay = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let client = start_client(busy_relay.local_addr().unwrap(), 1, Lane::Control);
    wait_for_engine(&client, |engine| engine.started_handshakes.len() == 1);
    busy_relay.accept().unwrap().0.read_exact(&mut [0]).unwrap();
    client.with_engine(|engine, _| assert!(engine.established.is_empty()));
}

#[test]
fn timers_run_within_a_long_round_of_connections() {
    const CONNECTION_COUNT: usize = 64;
    let listener = Listener::bind_address("127.0.0.1:0".parse().unwrap(), Network::Lan).unwrap();
    let address = listener.get_address().unwrap();
    let options = DriverOptions { listeners: vec![listener], ..create_options(address.into(), 1) };
    let engine = ScriptedEngine { input_duration: Some(Duration::from_millis(5)), ..Default::default() };
    let server = Driver::start(engine, options, |_, _| ()).unwrap();
    let client = start_client(address, 1, Lane::Control);
    let ids = || (0..CONNECTION_COUNT as u64).map(ConnectionId);
    client.with_engine(|engine, _| ids().skip(1).for_each(|id| engine.dial_relay(id, Lane::Control)));
    wait_for_engine(&server, |engine| engine.established.len() == CONNECTION_COUNT);
    client.with_engine(|engine, _| ids().for_each(|id| engine.send_frames(id, [create_frame(Bytes::new())])));
    wait_for_engine(&server, |engine| engine.count_received_frames() == CONNECTION_COUNT);
    let input_count = server.with_engine(|engine, _| engine.max_inputs_between_timeouts);
    assert!(input_count < CONNECTION_COUNT / 3, "{input_count} inputs passed while the timer was due");
}

#[test]
fn port_can_be_bound_again_while_old_connections_linger() {
    let (server, address) = start_server(false);
    let _client = start_client(address, 1, Lane::Control);
    wait_for_engine(&server, |engine| engine.established.len() == 1);
    drop(server);
    Listener::bind_address(address, Network::Wan).unwrap();
}

#[test]
fn lan_threads_share_many_control_connections_and_keep_their_frames_in_order() {
    // A quarter of the accepted connections are control connections.
    const CONNECTION_COUNT: u64 = 160;
    let listener = Listener::bind_address("127.0.0.1:0".parse().unwrap(), Network::Lan).unwrap();
    let address = listener.get_address().unwrap();
    let options = DriverOptions {
        bulk_worker_count: 0,
        lan_worker_count: 2,
        listeners: vec![listener],
        ..create_options(address.into(), 1)
    };
    let reading_threads = Arc::new(std::sync::Mutex::new(std::collections::BTreeSet::new()));
    let (hook_threads, mut byte_count) = (reading_threads.clone(), 0);
    let record_reading_thread = move |engine: &mut ScriptedEngine, _| {
        if std::mem::replace(&mut byte_count, engine.received_byte_count) < engine.received_byte_count {
            hook_threads.lock().unwrap().extend(std::thread::current().name().map(String::from));
        }
    };
    let engine = ScriptedEngine { is_echoing: true, ..Default::default() };
    let server = Driver::start(engine, options, record_reading_thread).unwrap();
    let client = start_client(address, 1, Lane::Control);
    // The frames are queued before the dials, so they arrive while their connections move to other threads.
    let expected: BTreeMap<_, _> =
        (0..CONNECTION_COUNT).map(|id| (ConnectionId(id), create_frames(id as usize, 4))).collect();
    client.with_engine(|engine, _| {
        (1..CONNECTION_COUNT).for_each(|id| engine.dial_relay(ConnectionId(id), Lane::Control));
        expected.iter().for_each(|(id, frames)| engine.send_frames(*id, frames.clone()));
    });
    wait_for_engine(&client, |engine| engine.count_received_frames() == 4 * CONNECTION_COUNT as usize);
    assert!(client.with_engine(|engine, _| engine.received == expected && engine.closed.is_empty()));

    reading_threads.lock().unwrap().clear();
    client
        .with_engine(|engine, _| expected.keys().for_each(|id| engine.send_frames(*id, [create_frame(Bytes::new())])));
    wait_for_engine(&client, |engine| engine.count_received_frames() == 5 * CONNECTION_COUNT as usize);
    assert_eq!(
        Vec::from_iter(reading_threads.lock().unwrap().clone()),
        ["farlink-control", "farlink-lan-1", "farlink-lan-2"].map(String::from)
    );
    drop(client);
    wait_for_engine(&server, |engine| engine.closed.len() == CONNECTION_COUNT as usize);
}

mod quic {
    use super::*;

    fn start_udp_server(address: &str) -> (Driver<ScriptedEngine>, SocketAddr) {
        let listener = Listener::bind_udp_address(address.parse().unwrap(), Network::Wan).unwrap();
        let address = listener.get_address().unwrap();
        let options = DriverOptions {
            bulk_worker_count: 2,
            bulk_start_rate: 0,
            listeners: vec![listener],
            ..create_options(address.into(), 1)
        };
        let engine = ScriptedEngine { is_echoing: true, ..Default::default() };
        (Driver::start(engine, options, |_, _| ()).unwrap(), address)
    }

    fn start_udp_client(address: SocketAddr, secret: u8) -> Driver<ScriptedEngine> {
        let options = create_options(address.into(), secret);
        let mut engine = ScriptedEngine { uses_udp: true, ..Default::default() };
        engine.dial_relay(ConnectionId(0), Lane::Bulk);
        Driver::start(engine, options, |_, _| ()).unwrap()
    }

    /// No engine paces these frames, so the receive buffers overflow and QUIC retransmits.
    #[test]
    fn frames_return_intact_and_in_order_on_every_connection() {
        let (_server, address) = start_udp_server("127.0.0.1:0");
        let client = start_udp_client(address, 1);
        let expected: BTreeMap<_, _> = (0..4).map(|id| (ConnectionId(id), create_frames(id as usize, 60))).collect();
        client.with_engine(|engine, _| {
            (1..4).for_each(|id| engine.dial_relay(ConnectionId(id), Lane::Bulk));
            expected.iter().for_each(|(id, frames)| engine.send_frames(*id, frames.clone()));
        });
        wait_for_engine(&client, |engine| engine.count_received_frames() == 4 * 60 || !engine.closed.is_empty());
        client.with_engine(|engine, _| {
            assert_eq!(engine.closed, []);
            assert!(engine.received == expected);
            assert_eq!(engine.received_byte_count, expected.values().flatten().map(Frame::get_length).sum::<usize>());
        });
    }

    #[test]
    fn wildcard_listener_answers_from_the_dialed_address_and_reports_a_close() {
        let (server, address) = start_udp_server("0.0.0.0:0");
        let client = start_udp_client(([127, 0, 0, 2], address.port()).into(), 1);
        wait_for_engine(&server, |engine| engine.established.len() == 1);
        server.with_engine(|engine, _| engine.actions.push_back(Action::Close(ConnectionId(0))));
        wait_for_engine(&client, |engine| matches!(engine.closed[..], [(ConnectionId(0), CloseReason::Transport(_))]));
    }

    #[test]
    fn neither_garbage_nor_a_wrong_secret_reaches_the_engine() {
        let (server, address) = start_udp_server("127.0.0.1:0");
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        for datagram in [&[][..], &[0xc0; 10], &[0x40; 1200], &[0xc0; 1200]] {
            socket.send_to(datagram, address).unwrap();
        }
        let client = start_udp_client(address, 2);
        wait_for_engine(&client, |engine| engine.closed == [(ConnectionId(0), CloseReason::Authentication)]);
        wait_until(|| server.get_accept_statistics().authentication_failures >= 1);
        assert_eq!(server.with_engine(|engine, _| engine.established.len()), 0);
        socket.set_nonblocking(true).unwrap();
        assert_eq!(socket.recv(&mut [0; 1500]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
    }

    /// Returns a socket whose handshake with the server at `address` has begun, and will never end.
    fn begin_handshake(address: SocketAddr) -> UdpSocket {
        let (socket, mut initial) = (UdpSocket::bind("127.0.0.1:0").unwrap(), vec![0; 1 << 16]);
        socket.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
        let _client = start_udp_client(socket.local_addr().unwrap(), 2);
        let length = socket.recv(&mut initial).unwrap();
        socket.connect(address).unwrap();
        socket.send(&initial[..length]).unwrap();
        while socket.recv_from(&mut initial).unwrap().1 != address {}
        socket
    }

    /// Returns the size of the receive buffer of this process's socket that is connected to `peer`.
    fn find_receive_buffer_size(peer: SocketAddr) -> usize {
        let output = std::process::Command::new("ss").args(["-Hunm", "dst", &peer.to_string()]).output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        text.split(',').find_map(|field| field.strip_prefix("rb")?.parse().ok()).expect(&text)
    }

    #[test]
    fn only_an_authenticated_peer_gets_a_large_receive_buffer() {
        let (server, address) = start_udp_server("127.0.0.1:0");
        let socket = begin_handshake(address);
        assert_eq!(find_receive_buffer_size(socket.local_addr().unwrap()), 32 << 10);
        drop(socket);
        let client = start_udp_client(address, 1);
        [&server, &client]
            .into_iter()
            .for_each(|driver| wait_for_engine(driver, |engine| engine.established.len() == 1));
        assert!(find_receive_buffer_size(address) > 32 << 10);
    }

    #[test]
    fn flood_of_datagrams_ends_a_handshake_before_its_timeout() {
        let (server, address) = start_udp_server("127.0.0.1:0");
        for (index, datagram) in (0..).zip([&[0x40; 1200][..], &[]]) {
            let (start_time, socket) = (Instant::now(), begin_handshake(address));
            wait_until(|| {
                (0..10).for_each(|_| _ = socket.send(datagram).unwrap());
                server.get_accept_statistics().failed_handshakes > index
            });
            assert!(start_time.elapsed() < Duration::from_secs(10));
        }
    }
}
