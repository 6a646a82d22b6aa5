//! The event loop of one thread. System calls, TLS and frame decoding run outside the engine's lock.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use farlink_proto::{CloseReason, ConnectionId, Engine, Frame, Lane, Network, Time};
use mio::{Events, Poll, Token};
use nix::sys::signal::{SigSet, Signal};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::assignment::CONTROL_WORKER;
use crate::carrier::{CarrierMonitor, silence_socket};
use crate::connection::{Connection, Transport};
use crate::forwarder::ForwarderHost;
use crate::probe::ProbeTransport;
use crate::sealed::{SectionSocket, close_idle_pipes};
use crate::shared::{Command, Protocol, Shared, State, TIMER_TOKEN, Target};
use crate::slot::Slot;
use crate::stream::{FrameStream, Input, Scratch};
use crate::tcp::TcpTransport;
use crate::thread::spawn_thread;
use crate::write_through::{Caller, collect_frames};
use crate::{ConnectionError, quic, socket};

/// A part of a frame waits in its socket for about this long at most. The engine measures the link by such parts.
const MAX_INPUT_DELAY: Duration = Duration::from_millis(3);

const CARRIER_TOKEN: Token = Token(TIMER_TOKEN.0 - 1);

const LOAD_WINDOW: Duration = Duration::from_millis(100);

/// A round of more connections than this is served in slices of that duration.
const MIN_SLICED_LENGTH: usize = 8;
const SLICE_DURATION: Duration = Duration::from_millis(4);

/// The order in which a round serves connections.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    WideAreaControl,
    Control,
    Bulk,
}

/// Bulk workers whose threads start once the worker that holds them is busy with bulk traffic.
struct Standby<E> {
    workers: Vec<Worker<E>>,
    /// The bytes that remain until the threshold in this window, which ends at `window_end`.
    remaining_size: u64,
    window_end: Instant,
    threshold_size: u64,
}

impl<E> Standby<E> {
    fn record_transfer(&mut self, size: usize) {
        let now = Instant::now();
        if now >= self.window_end {
            (self.window_end, self.remaining_size) = (now + LOAD_WINDOW, self.threshold_size);
        }
        self.remaining_size = self.remaining_size.saturating_sub(size as u64);
    }
}

pub(crate) struct Worker<E> {
    index: usize,
    /// The lanes whose woken connections this worker writes itself. The control worker has none: its connections get one
    /// write for all frames of a round.
    claimed_lanes: &'static [Lane],
    shared: Arc<Shared<E>>,
    poll: Poll,
    connections: FxHashMap<ConnectionId, Arc<Slot>>,
    /// The connections to serve in the next round.
    ready_queue: Vec<(Priority, ConnectionId)>,
    /// The connections that wait for the rest of a frame, and the time at which to read them anyway.
    deferring_connections: FxHashSet<ConnectionId>,
    read_deadline: Instant,
    scratch: Scratch,
    stop_deadline: Option<Instant>,
    standby: Option<Standby<E>>,
    forwarder: ForwarderHost,
    /// The threads of former standby workers.
    threads: Vec<JoinHandle<()>>,
}

impl<E: Engine + Send + 'static> Worker<E> {
    pub fn new(index: usize, shared: Arc<Shared<E>>, poll: Poll) -> Self {
        Self {
            index,
            claimed_lanes: if index == CONTROL_WORKER { &[] } else { &[Lane::Control, Lane::Bulk] },
            shared,
            poll,
            connections: FxHashMap::default(),
            ready_queue: Vec::new(),
            deferring_connections: FxHashSet::default(),
            read_deadline: Instant::now(),
            scratch: Scratch::default(),
            stop_deadline: None,
            standby: None,
            forwarder: ForwarderHost::default(),
            threads: Vec::new(),
        }
    }

    /// Makes this worker start `workers` once it reads and writes `rate` bulk bytes per second.
    pub fn set_standby_workers(&mut self, workers: Vec<Self>, rate: u64) {
        let threshold_size = ((rate as f64 * LOAD_WINDOW.as_secs_f64()) as u64).max(1);
        self.standby =
            Some(Standby { workers, remaining_size: threshold_size, window_end: Instant::now(), threshold_size });
    }

    pub fn start_thread(self) -> io::Result<JoinHandle<()>> {
        let (index, shared) = (self.index, self.shared.clone());
        if index == CONTROL_WORKER {
            return spawn_thread("farlink-control".into(), move || self.run_event_loop());
        }
        let thread = spawn_thread(format!("farlink-bulk-{index}"), move || self.run_event_loop())?;
        shared.access_state(None, |state, _| state.assignment.add_bulk_worker(index));
        Ok(thread)
    }

    /// Starts a thread for control connections of the LAN.
    pub fn start_lan_thread(mut self) -> io::Result<JoinHandle<()>> {
        let (index, shared) = (self.index, self.shared.clone());
        self.claimed_lanes = &[Lane::Control];
        let thread = spawn_thread(format!("farlink-lan-{index}"), move || self.run_event_loop())?;
        shared.access_state(None, |state, _| state.assignment.add_lan_worker(index));
        Ok(thread)
    }

    /// Each round gives every ready connection one read and one write, control connections first.
    fn run_event_loop(mut self) {
        if E::accepts_ciphertext() {
            // `splice` has no `MSG_NOSIGNAL`, and a forwarder's program may not ignore the signal.
            SigSet::from(Signal::SIGPIPE).thread_block().expect("the signal set is valid");
        }
        // A sandbox may forbid netlink.
        let carrier_monitor = CarrierMonitor::register_monitor(self.poll.registry(), CARRIER_TOKEN).ok();
        let mut events = Events::with_capacity(256);
        let (mut commands, mut round) = (Vec::new(), VecDeque::new());
        loop {
            let read_delay = self.read_deferred_input();
            let has_ready_connection = !self.ready_queue.is_empty() || !round.is_empty();
            self.shared.take_commands(self.index, !has_ready_connection, &mut commands);
            let is_idle = !has_ready_connection && commands.is_empty();
            commands.drain(..).for_each(|command| self.execute_command(command));
            let time_left = self.stop_deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
            if time_left.is_some_and(|time_left| {
                time_left.is_zero()
                    || !self.connections.values().any(|slot| slot.wait_for_connection().has_pending_output())
            }) {
                self.connections.drain().for_each(|(_, slot)| drop(slot.remove_connection()));
                self.stop_deadline.inspect(|deadline| self.forwarder.stop_forwarder(*deadline));
                return self.threads.into_iter().for_each(|thread| thread.join().expect("a panic aborts the process"));
            }
            let timeout = [time_left, read_delay, (!is_idle).then_some(Duration::ZERO)].into_iter().flatten().min();
            match self.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result.expect("the epoll descriptor is valid"),
            }
            if let Some(monitor) =
                carrier_monitor.as_ref().filter(|_| events.iter().any(|event| event.token() == CARRIER_TOKEN))
            {
                self.close_disconnected_connections(monitor.take_notifications());
            }
            for event in &events {
                let (id, event) = (ConnectionId(event.token().0 as u64), event.clone());
                self.update_connection(id, move |connection| connection.transport.record_event(&event));
            }
            self.serve_slice(&mut round);
            // Timers run after input, so that a thread that was descheduled does not mistake its delay for silence.
            if self.shared.take_timer_request(self.index) || events.iter().any(|event| event.token() == TIMER_TOKEN) {
                self.access_state(State::run_timers);
                close_idle_pipes();
            }
            if let Some(standby) = self.standby.take_if(|standby| standby.remaining_size == 0) {
                self.offload_bulk_connections(standby.workers);
            }
        }
    }

    /// Queues the connections that defer input if their deadline has passed, and otherwise returns the time until then.
    fn read_deferred_input(&mut self) -> Option<Duration> {
        if self.deferring_connections.is_empty() {
            return None;
        }
        let delay = self.read_deadline.checked_duration_since(Instant::now());
        if delay.is_none() {
            for id in std::mem::take(&mut self.deferring_connections) {
                self.update_connection(id, |connection| connection.transport.request_read());
            }
        }
        delay
    }

    /// Continues `round`, or starts the next one. The heartbeats of thousands of ranks make a round so long that other
    /// relays would suspect this one, so it is interrupted for their control connections and for the timers.
    fn serve_slice(&mut self, round: &mut VecDeque<(Priority, ConnectionId)>) {
        if round.is_empty() {
            self.ready_queue.sort_by_key(|(priority, _)| *priority);
            round.extend(self.ready_queue.drain(..));
        } else {
            let urgent = self.ready_queue.extract_if(.., |(priority, _)| *priority == Priority::WideAreaControl);
            urgent.for_each(|entry| round.push_front(entry));
        }
        while let Some((_, id)) = round.pop_front_if(|(priority, _)| *priority == Priority::WideAreaControl) {
            self.serve_connection(id);
        }
        let end_time = (round.len() > MIN_SLICED_LENGTH).then(|| Instant::now() + SLICE_DURATION);
        while end_time.is_none_or(|time| Instant::now() < time)
            && let Some((_, id)) = round.pop_front()
        {
            self.serve_connection(id);
        }
    }

    /// If a thread cannot start, the threads that run carry its share.
    fn offload_bulk_connections(&mut self, workers: Vec<Self>) {
        self.threads.extend(workers.into_iter().map_while(|worker| worker.start_thread().ok()));
        let connections =
            self.connections.iter().filter(|(_, slot)| slot.wait_for_connection().lane == Some(Lane::Bulk));
        for id in connections.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.classify_connection(id, Lane::Bulk);
        }
    }

    fn access_state<T>(&self, operation: impl FnOnce(&mut State<E>, Time) -> T) -> T {
        self.shared.access_state(Some(self.index), operation)
    }

    /// Applies `update`, and queues the connection if it can then make progress.
    fn update_connection(&mut self, id: ConnectionId, update: impl FnOnce(&mut Connection) + Send + 'static) {
        if let Some(mut connection) = self.connections.get(&id).and_then(|slot| slot.update_connection(update)) {
            queue_connection(&mut self.ready_queue, id, &mut connection);
        }
    }

    fn execute_command(&mut self, command: Command) {
        match command {
            Command::Resolve(id, target) => {
                let (shared, name) = (Arc::downgrade(&self.shared), target.name.clone());
                self.shared.resolver.resolve_address(&name, move |result| {
                    let Some(shared) = shared.upgrade() else { return };
                    shared.access_state(None, |state, now| match result {
                        Ok(address) => state.send_command(id, Command::Connect(id, target, address)),
                        Err(cause) => state.report_closed(now, id, CloseReason::Transport(cause)),
                    });
                });
            }
            Command::Connect(id, target, address) => match self.dial_address(&target, address) {
                Ok(connection) => self.adopt_connection(id, connection),
                Err(error) => {
                    self.shared.resolver.report_failure(&target.name);
                    self.close_connection(id, error);
                }
            },
            Command::ConnectForwarder(id, site, lane) => {
                match self.forwarder.dial_forwarder(&self.shared.job, site, &self.shared.credentials) {
                    Ok(transport) => {
                        let mut connection = Box::new(Connection::new(Box::new(transport), Network::Lan));
                        connection.set_lane(lane);
                        self.access_state(|state, now| state.engine.handle_connected(now, id, None));
                        self.adopt_connection(id, connection);
                    }
                    Err(error) => self.close_connection(id, error),
                }
            }
            Command::Adopt(id, connection) => self.adopt_connection(id, connection),
            Command::Classify(id, lane) => self.classify_connection(id, lane),
            Command::Wake(id) => self.update_connection(id, |connection| connection.may_have_frame = true),
            Command::RestartCongestionControl(id) => {
                self.update_connection(id, |connection| connection.transport.restart_congestion_control())
            }
            Command::SampleTransport(id) => {
                let connection = self.connections.get(&id).and_then(|slot| slot.update_connection(|_| ()));
                if let Some(sample) = connection.and_then(|connection| connection.transport.sample_transport()) {
                    self.access_state(|state, now| state.engine.handle_transport_sample(now, id, sample));
                }
            }
            Command::ReleaseOutput(id, length) => {
                self.update_connection(id, move |connection| connection.transport.release_output(length))
            }
            Command::Close(id) => {
                if let Some(mut connection) = self.remove_connection(id) {
                    connection.transport.reset_on_close();
                }
            }
            Command::ResumeTask(task) => self.shared.run_tasks(&mut Caller::new(Some(self.index), &[]), [task].into()),
            Command::Stop(deadline) => self.stop_deadline = Some(deadline),
        }
    }

    fn dial_address(&self, target: &Target, address: SocketAddr) -> Result<Box<Connection>, ConnectionError> {
        let credentials = &self.shared.credentials;
        let transport: Box<dyn Transport> = match target.protocol {
            Protocol::Quic => Box::new(quic::dial_address(address, credentials)?),
            Protocol::Probe => {
                Box::new(ProbeTransport::start_client(socket::start_probe(address, target)?, credentials))
            }
            Protocol::Tls => Box::new(TcpTransport::new(FrameStream::start_client(
                SectionSocket::new(socket::start_connect(address, target)?),
                credentials,
            )?)),
        };
        let mut connection = Box::new(Connection::new(transport, target.network));
        connection.set_lane(target.lane);
        connection.dial = Some((target.name.clone(), address));
        Ok(connection)
    }

    fn adopt_connection(&mut self, id: ConnectionId, mut connection: Box<Connection>) {
        if let Err(error) = connection.transport.register_sources(self.poll.registry(), Token(id.0 as usize)) {
            return self.close_connection(id, error.into());
        }
        if E::accepts_ciphertext() {
            connection.transport.keep_ciphertext();
        }
        let lane = connection.lane;
        self.connections.insert(id, Arc::new(Slot::new(connection)));
        lane.inspect(|lane| self.publish_slot(id, *lane));
        // A wake-up may have gone to the previous owner.
        self.update_connection(id, |connection| (connection.may_have_frame, connection.is_queued) = (true, false));
    }

    fn publish_slot(&self, id: ConnectionId, lane: Lane) {
        if let Some(slot) = self.connections.get(&id) {
            self.access_state(|state, _| state.assignment.publish_slot(id, lane, slot.clone()));
        }
    }

    fn classify_connection(&mut self, id: ConnectionId, lane: Lane) {
        self.update_connection(id, move |connection| connection.set_lane(lane));
        let keeps_connection = lane == Lane::Control
            && self
                .access_state(|state, _| state.assignment.assign_control_worker(id))
                .is_none_or(|worker| worker == self.index);
        if keeps_connection {
            self.publish_slot(id, lane);
        } else if let Some(connection) = self.remove_connection(id) {
            self.access_state(|state, _| {
                if state.assignment.get_owner(id).is_some() {
                    if lane == Lane::Bulk {
                        state.assignment.assign_worker(id, connection.network, connection.lane);
                    }
                    state.send_command(id, Command::Adopt(id, connection));
                }
            });
        }
    }

    fn remove_connection(&mut self, id: ConnectionId) -> Option<Box<Connection>> {
        let mut connection = self.connections.remove(&id)?.remove_connection();
        // Closing would not deregister a descriptor that a forked child still holds.
        connection.transport.deregister_sources(self.poll.registry());
        if let Some((name, _)) = &connection.dial {
            self.shared.resolver.report_failure(name);
        }
        Some(connection)
    }

    fn close_connection(&mut self, id: ConnectionId, error: ConnectionError) {
        self.remove_connection(id);
        self.access_state(|state, now| state.report_closed(now, id, error.into()));
    }

    /// Closes the LAN connections from an address that `lacks_carrier` before TCP retransmits anything.
    fn close_disconnected_connections(&mut self, lacks_carrier: impl Fn(IpAddr) -> bool) {
        let is_silenced = |connection: &Connection| {
            connection.network == Network::Lan
                && connection.transport.get_tcp_stream().is_some_and(|stream| silence_socket(stream, &lacks_carrier))
        };
        let silenced = self.connections.iter().filter(|(_, slot)| is_silenced(&slot.wait_for_connection()));
        for id in silenced.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.close_connection(id, io::Error::from(ErrorKind::NetworkDown).into());
        }
    }

    fn serve_connection(&mut self, id: ConnectionId) {
        let Some(slot) = self.connections.get(&id).cloned() else { return };
        let Some(mut connection) = slot.update_connection(|connection| connection.is_queued = false) else { return };
        let mut caller = Caller::new(Some(self.index), self.claimed_lanes);
        let result = self
            .transfer_frames(&mut caller, id, &mut connection)
            .and_then(|()| Ok(connection.transport.update_interest(self.poll.registry(), Token(id.0 as usize))?));
        queue_connection(&mut self.ready_queue, id, &mut connection);
        drop(connection);
        if let Err(error) = result {
            self.close_connection(id, error);
        }
        let written_size = caller.write_claimed_connections(&self.shared, &mut self.scratch);
        self.standby.iter_mut().for_each(|standby| standby.record_transfer(written_size));
    }

    /// Reads once and writes once, with one engine access between them.
    fn transfer_frames(
        &mut self,
        caller: &mut Caller,
        id: ConnectionId,
        connection: &mut Connection,
    ) -> Result<(), ConnectionError> {
        connection.error.take().map_or(Ok(()), Err)?;
        let mut frames = Vec::new();
        let mut input = Input::default();
        let result = connection.transport.transfer_records(&mut self.scratch, &mut input);
        if connection.transport.is_deferring_input() {
            if self.deferring_connections.is_empty() {
                self.read_deadline = Instant::now() + MAX_INPUT_DELAY;
            }
            self.deferring_connections.insert(id);
        } else {
            self.deferring_connections.remove(&id);
        }
        let has_started = connection.dial.is_some()
            && !connection.transport.has_unsent_records()
            && !std::mem::replace(&mut connection.has_started_handshake, true);
        let dial = connection.dial.take_if(|_| connection.transport.is_authenticated());
        let is_new = dial.is_some();
        // A probe counts as authenticated after TCP's handshake, which must not select the address of a rank's relay.
        if let Some((name, address)) =
            dial.filter(|_| connection.network == Network::Wan || !connection.transport.is_probe())
        {
            self.shared.resolver.report_success(&name, address);
        }
        let segment_size = is_new.then(|| connection.transport.get_segment_size());
        let can_send = result.is_ok() && connection.can_send_frame();
        if has_started || is_new || input.byte_count > 0 || input.held_length.is_some() || can_send {
            self.shared.access_as(caller, |state, now| {
                if has_started {
                    state.engine.handle_handshake_started(now, id);
                }
                if let Some(segment_size) = segment_size {
                    state.engine.handle_connected(now, id, segment_size);
                }
                input.held_length.inspect(|length| state.engine.handle_held_input(id, *length));
                if input.byte_count > 0 {
                    state.engine.handle_input(now, id, input.byte_count, input.frames);
                }
                if can_send {
                    connection.may_have_frame = collect_frames(&mut state.engine, now, id, &mut frames);
                }
            });
        }
        if let Some(standby) = self.standby.as_mut().filter(|_| connection.lane == Some(Lane::Bulk)) {
            standby.record_transfer(input.byte_count + frames.iter().map(Frame::get_length).sum::<usize>());
        }
        result.and_then(|()| connection.write_frames(&mut self.scratch, frames))
    }
}

/// Queues the connection for the next round if it can make progress.
fn queue_connection(ready_queue: &mut Vec<(Priority, ConnectionId)>, id: ConnectionId, connection: &mut Connection) {
    if connection.is_ready() && !std::mem::replace(&mut connection.is_queued, true) {
        let priority = match (connection.lane, connection.network) {
            (Some(Lane::Bulk), _) => Priority::Bulk,
            (_, Network::Lan) => Priority::Control,
            (_, Network::Wan) => Priority::WideAreaControl,
        };
        ready_queue.push((priority, id));
    }
}
