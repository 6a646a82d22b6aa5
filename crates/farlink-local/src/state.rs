//! Moves records between the protocol and the connections. Any thread that holds the lock may do so.

use std::io;
use std::time::{Duration, Instant};

use farlink_proto::{Cause, FinalizeReport, RankSet};
use mio::{Events, Poll, Registry, Token};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::connection::Connection;
use super::connector::DialOptions;
use super::handshake::Handshake;
use super::monitor::CONGESTION_SLACK;
use super::native::Activity;
use super::protocol::Protocol;
use super::stall_reporter::StallReporter;
use super::stream::{Directions, MIN_STALL_DURATION, StallTimer};
use super::timeout::MAX_POSTPONEMENT;

/// A system call in every pass would delay shared-memory messages.
const PASSES_PER_TCP_POLL: u8 = 8;
/// The same while the native channel carries the messages.
const PASSES_PER_IDLE_TCP_POLL: u8 = 128;
/// The most records that a pass reads from one connection, so that it delays neither the others nor its caller.
const RECORDS_PER_PASS: usize = 16;
/// The least time between two calls of `check_sockets` that take effect, which make a system call for each socket.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Passes a declared failure to the relays. It takes the wide area's lock.
pub type FailureReporter = Box<dyn FnOnce(farlink_proto::Failure) + Send>;
pub type FailureHandler = Box<dyn FnOnce(&Cause) + Send>;

/// Everything behind the local path's lock.
pub(crate) struct State {
    pub protocol: Protocol,
    /// The keys are the sockets' tokens. Two ranks of a host that dial each other at the same time have two connections.
    pub connections: Slab<Connection>,
    /// The key of each peer's first connection, which carries all output to it and so keeps its order.
    pub routes: FxHashMap<u32, usize>,
    /// Holds the TCP connections, so that a polling application thread finds their input without the progress thread.
    pub tcp_poll: Poll,
    tcp_events: Events,
    has_tcp_connections: bool,
    last_check_time: Option<Instant>,
    /// The last time that any connection has shown congestion.
    congestion_times: Directions<Option<Instant>>,
    /// The number of application threads' passes, modulo 256.
    pass_count: u8,
    finalize_report: Option<FinalizeReport>,
    pub failure_handler: Option<FailureHandler>,
    pub failure_reporter: Option<FailureReporter>,
    pub stall_reporter: StallReporter,
    pub get_activity: fn() -> Activity,
    /// Whether the progress thread must attend to a connection, such as one that failed or has yet to be dialed.
    pub has_connection_work: bool,
    /// Whether the progress thread sleeps until a socket event or a slow timer.
    pub is_thread_idle: bool,
    /// Whether an application thread has polled since the progress thread last checked.
    pub has_polled: bool,
    /// Whether the application has used the local path since a waiting thread last went to sleep.
    pub is_in_use: bool,
    /// The number of application threads that sleep, and so depend on the progress thread.
    pub sleeper_count: usize,
}

impl State {
    pub(crate) fn new(protocol: Protocol, tcp_poll: Poll) -> Self {
        Self {
            protocol,
            tcp_poll,
            tcp_events: Events::with_capacity(64),
            has_tcp_connections: false,
            last_check_time: None,
            congestion_times: [None; 2],
            pass_count: 0,
            connections: Slab::new(),
            routes: FxHashMap::default(),
            finalize_report: None,
            failure_handler: None,
            failure_reporter: None,
            stall_reporter: StallReporter::default(),
            get_activity: Activity::default,
            has_connection_work: false,
            is_thread_idle: false,
            has_polled: false,
            is_in_use: false,
            sleeper_count: 0,
        }
    }

    /// Runs a pass for an application thread. Returns whether anything changed.
    #[inline]
    pub(crate) fn run_polling_pass(&mut self) -> bool {
        (self.has_polled, self.pass_count) = (true, self.pass_count.wrapping_add(1));
        let interval =
            if self.protocol.expects_tcp_messages() { PASSES_PER_TCP_POLL } else { PASSES_PER_IDLE_TCP_POLL };
        let has_tcp_events = self.pass_count.is_multiple_of(interval) && self.poll_tcp_events();
        // The progress thread will not see these events, so it must take over if this thread stops polling.
        self.has_connection_work |= has_tcp_events && self.is_thread_idle;
        self.run_pass() || has_tcp_events
    }

    /// Handles the readiness events of the TCP connections, and returns whether there were any.
    pub(crate) fn poll_tcp_events(&mut self) -> bool {
        if !self.has_tcp_connections {
            return false;
        }
        // A call without a timeout is not interrupted by signals.
        self.tcp_poll.poll(&mut self.tcp_events, Some(Duration::ZERO)).expect("epoll_wait has valid arguments");
        for event in &self.tcp_events {
            if let Some(connection) = self.connections.get_mut(event.token().0) {
                connection.handle_event();
                self.has_connection_work |= connection.has_fault();
            }
        }
        !self.tcp_events.is_empty()
    }

    /// Reads a few records from each connection, and writes output. Returns whether anything changed.
    ///
    /// Without another posted receive, reading on would wait for the cache line of the next record before the caller
    /// sees its completion.
    #[inline]
    pub(crate) fn run_pass(&mut self) -> bool {
        let mut has_progress = false;
        for (_, connection) in self.connections.iter_mut().filter(|entry| entry.1.has_input()) {
            let peer = connection.peer;
            for _ in 0..RECORDS_PER_PASS {
                let has_read = connection.error.is_none()
                    && connection.read_record(|bytes| self.protocol.handle_record(peer, bytes));
                has_progress |= has_read;
                if !has_read || !self.protocol.has_posted_receive() {
                    break;
                }
            }
            self.has_connection_work |= connection.has_fault();
        }
        has_progress |= self.protocol.advance_unpacking();
        has_progress |= self.protocol.update_operations();
        has_progress | self.write_output()
    }

    /// Writes a bounded amount of each peer's output. Returns whether it wrote anything.
    #[inline]
    pub(crate) fn write_output(&mut self) -> bool {
        let (mut index, mut has_progress) = (0, false);
        while let Some(&peer) = self.protocol.backlog.get(index) {
            let connection = self.routes.get(&peer).map(|key| &mut self.connections[*key]);
            let connection = connection.filter(|connection| connection.has_socket());
            let is_connected = connection.is_some();
            if let Some(connection) = connection {
                has_progress |= self.protocol.write_output(peer, connection);
                connection.flush_output();
            }
            self.has_connection_work |= !is_connected && self.protocol.needs_dial(peer);
            index += usize::from(!self.protocol.retire_backlog_entry(index, is_connected));
        }
        has_progress
    }

    /// Makes every future record, and free space for blocked output, produce a socket event. Run a pass afterward.
    pub(crate) fn request_wakeups(&mut self) {
        self.connections.iter_mut().for_each(|(_, connection)| connection.request_input_wakeup());
        for key in self.protocol.backlog.iter().filter_map(|peer| self.routes.get(peer)) {
            self.connections[*key].request_output_wakeup();
        }
    }

    pub(crate) fn report_site_failure(&mut self) {
        if let Some(cause) = self.protocol.get_site_failure()
            && let Some(handler) = self.failure_handler.take()
        {
            handler(cause);
        }
    }

    /// Returns a call that publishes this rank's own declared failure, once. Make it after releasing the lock.
    pub(crate) fn take_failure_report(&mut self) -> Option<impl FnOnce() + use<>> {
        let failure = self.failure_reporter.as_ref().and_then(|_| self.protocol.find_own_failure())?;
        self.failure_reporter.take().map(|reporter| move || reporter(failure))
    }

    /// Returns the protocol's report. Once the site has finished, it stays available when other ranks' exits add notices.
    ///
    /// The last summaries are written if they fit. A peer with a full connection may be paused for good, and nothing times
    /// it any longer. It is settled, so it loses nothing if it sees this rank's exit instead.
    pub(crate) fn poll_finalize_report(&mut self) -> Option<FinalizeReport> {
        if self.protocol.is_staged() {
            return self.protocol.get_finalize_report();
        }
        if self.finalize_report.is_none() {
            self.finalize_report = Some(self.protocol.get_finalize_report()?);
            self.write_output();
        }
        self.finalize_report.clone()
    }

    pub(crate) fn handle_event(&mut self, token: Token) {
        if let Some(connection) = self.connections.get_mut(token.0) {
            connection.handle_event();
            self.has_connection_work |= connection.has_fault();
        }
    }

    /// Takes over the socket of a completed handshake. Only a Unix socket is registered in `registry`.
    pub(crate) fn add_connection(&mut self, handshake: Handshake, registry: &Registry) -> io::Result<()> {
        let (peer, is_swapped, is_tcp) = (handshake.peer, handshake.is_swapped, !handshake.is_unix);
        if is_tcp && handshake.is_dialer && !handshake.is_size_test && !self.protocol.needs_socket(peer) {
            // The probe that started the dial has ended meanwhile.
            return Ok(());
        }
        self.has_tcp_connections |= is_tcp;
        let registry = if is_tcp { self.tcp_poll.registry() } else { registry };
        if let Some(&key) = self.routes.get(&peer).filter(|_| is_tcp) {
            self.connections[key].add_tcp_socket(handshake.socket, registry, Token(key))?;
        } else {
            let token = Token(self.connections.vacant_key());
            self.connections.insert(Connection::new(handshake, registry, token)?);
            self.routes.entry(peer).or_insert(token.0);
        }
        self.protocol.handle_connected(peer, is_swapped);
        Ok(())
    }

    fn is_connected(&self, peer: u32) -> bool {
        self.routes.get(&peer).is_some_and(|key| self.connections[*key].has_socket())
    }

    /// Returns how to dial `peer`, after sockets that have connected but not delivered, or have had small segments.
    pub(crate) fn select_dial_options(&mut self, peer: u32) -> DialOptions {
        // On a saturated network most streams stall at times, and their size tests would add to the load.
        // Evidence of congestion can also precede a black hole, so small segments must still come well before a declared failure.
        let congested_duration = (self.protocol.get_failure_timeout() / 2).clamp(MIN_STALL_DURATION, CONGESTION_SLACK);
        let min_duration = if self.is_congested(Instant::now()) { congested_duration } else { MIN_STALL_DURATION };
        let Some(connection) = self.routes.get(&peer).map(|key| &mut self.connections[*key]) else {
            return DialOptions::default();
        };
        let stall_duration = connection.get_stall_duration([Duration::ZERO; 2]);
        let has_small_segments =
            stall_duration >= min_duration || connection.get_segment_limit().is_some_and(|limit| limit.is_active());
        DialOptions { follows_stall: stall_duration >= MIN_STALL_DURATION, has_small_segments }
    }

    fn is_congested(&self, now: Instant) -> bool {
        self.congestion_times.iter().flatten().any(|time| now < *time + CONGESTION_SLACK)
    }

    /// Reports each connection's last input and its stall to the protocol, if the failure detector is about to run.
    /// Returns the peers that are due a size test.
    pub(crate) fn check_sockets(&mut self, now: Instant) -> Vec<u32> {
        let is_recent = self.last_check_time.is_some_and(|time| now < time + MIN_CHECK_INTERVAL);
        if is_recent || !self.protocol.is_monitor_due(now) {
            return Vec::new();
        }
        // Reading a record takes no time stamp, so the last check dates it.
        let last_check_time = self.last_check_time.replace(now).unwrap_or(now);
        for (_, connection) in &mut self.connections {
            if connection.take_shared_input() {
                self.protocol.handle_shared_input_time(connection.peer, last_check_time);
            }
        }
        self.share_congestion(now);
        // The congested hop may be this host's own, so evidence from other hosts postpones the declared failure of a stall too.
        let is_congested = |time: Option<Instant>| time.is_some_and(|time| now < time + CONGESTION_SLACK);
        let postponements = self.congestion_times.map(|time| MAX_POSTPONEMENT * u32::from(is_congested(time)));
        let mut longest_stall = self.protocol.find_longest_silence(now);
        let (mut tested_peers, mut small_segment_peers) = (Vec::new(), RankSet::default());
        let may_test = !self.is_congested(now);
        for (_, connection) in self.connections.iter_mut().filter(|entry| entry.1.is_tcp() && entry.1.has_socket()) {
            let peer = connection.peer;
            connection.check_tcp_sockets(self.protocol.is_awaiting(peer), |status| {
                self.protocol.handle_input_time(peer, status.input_time);
                self.protocol.handle_acknowledgment_time(peer, status.acknowledgment_time, false);
                self.protocol.handle_round_trip(status.round_trip, status.acknowledgment_time);
            });
            self.protocol.handle_stall(peer, connection.get_stall_duration(postponements), now);
            if !self.protocol.get_membership().has_failed(peer) {
                longest_stall = longest_stall.max(Some((connection.get_stall_duration(Default::default()), peer)));
                let limit = connection.get_segment_limit().expect("the connection uses TCP");
                tested_peers.extend((may_test && limit.poll_size_test(now)).then_some(peer));
                if limit.is_confirmed() {
                    small_segment_peers.insert_all(&peer.into());
                }
            }
        }
        self.stall_reporter.record_stall(now, longest_stall.filter(|_| !self.protocol.expects_exits()));
        self.stall_reporter.record_small_segment_peers(small_segment_peers);
        tested_peers
    }

    /// Applies each connection's evidence of congestion to the stalls of its peer's whole host. Among hundreds of congested
    /// connections, some get nothing through for many seconds.
    fn share_congestion(&mut self, now: Instant) {
        let (contacts, mut hosts) = (self.protocol.get_contacts(), FxHashMap::<_, Directions<bool>>::default());
        for (_, connection) in &mut self.connections {
            let congestion = connection.get_stall_timer().map(StallTimer::take_congestion).unwrap_or_default();
            if let Some(host_id) = congestion.contains(&true).then(|| contacts.find_host_id(connection.peer)).flatten()
            {
                let known = hosts.entry(*host_id).or_default();
                *known = [0, 1].map(|index| known[index] || congestion[index]);
            }
        }
        if hosts.is_empty() {
            return;
        }
        for (_, connection) in &mut self.connections {
            let congestion = contacts.find_host_id(connection.peer).and_then(|host_id| hosts.get(host_id));
            connection
                .get_stall_timer()
                .into_iter()
                .zip(congestion)
                .for_each(|(timer, value)| timer.record_congestion(*value));
        }
        for index in (0..2).filter(|index| hosts.values().any(|congestion| congestion[*index])) {
            self.congestion_times[index] = Some(now);
        }
        self.protocol.handle_congestion(now);
    }

    /// Returns the ranks that have output, but neither a socket nor a connection attempt.
    pub(crate) fn list_ranks_to_dial(&self) -> Vec<u32> {
        let is_unconnected = |peer: &u32| !self.is_connected(*peer) && self.protocol.needs_dial(*peer);
        self.protocol.backlog.iter().copied().filter(is_unconnected).collect()
    }

    /// Closes the TCP sockets that only finished probes have used.
    pub(crate) fn release_probed_ranks(&mut self) {
        for key in self.protocol.release_probed_ranks().iter().filter_map(|rank| self.routes.get(rank)) {
            self.connections[*key].close_tcp_sockets();
        }
    }

    /// Reports each outage to the protocol, and removes the connections that have an error.
    pub(crate) fn handle_faults(&mut self) {
        let mut failed_ranks = Vec::new();
        for (_, connection) in &mut self.connections {
            failed_ranks.extend(connection.error.take().map(|_| connection.peer));
            if let Some(start) = connection.take_outage_start() {
                self.protocol.handle_socket_failure(Instant::now());
                self.protocol.handle_outage(connection.peer, start);
            }
        }
        failed_ranks.into_iter().for_each(|peer| self.disconnect_peer(peer));
    }

    /// Closes the connections to `peer`, after reading the records that it wrote before it failed or exited.
    pub(crate) fn disconnect_peer(&mut self, peer: u32) {
        self.connections.retain(|_, connection| {
            if connection.peer == peer {
                connection.handle_event();
                while connection.read_record(|bytes| self.protocol.handle_record(peer, bytes)) {}
            }
            connection.peer != peer
        });
        self.routes.remove(&peer);
        self.protocol.handle_exit(peer);
    }

    pub(crate) fn close_connections(&mut self) {
        self.connections.clear();
        self.routes.clear();
    }
}
