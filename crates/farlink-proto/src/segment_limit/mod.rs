//! Small TCP segments for a path that drops large packets without an ICMP error: an MTU black hole.
//!
//! The engines already replace each connection that stalls. [`SegmentLimiter`] wraps any of them, and tests the path of a
//! lost connection. Only the result of that test changes the segment size, so a cut, a pause or congestion does not.
//! The dialer's SYN announces the size, which then holds in both directions.

mod path;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use rustc_hash::FxHashMap;

use self::path::{Path, Step};
use crate::wire::probe::{ProbeMessage, encode_padded_message};
use crate::{Action, CloseReason, ConnectionId, Engine, Frame, Network, Task, Time};

/// The `TCP_MAXSEG` of a path that drops large packets. With its headers, a segment fits IPv6's least MTU of 1,280 bytes.
pub const SMALL_SEGMENT_SIZE: u32 = 1200;
/// The kernel subtracts the TCP options of each packet from the `segment_size` that it reports.
const MAX_OPTIONS_LENGTH: u32 = 40;
/// An attempt that ends sooner after TCP's handshake was refused, or has lost the race against another attempt.
const MIN_STALLED_HANDSHAKE_DURATION: Duration = Duration::from_secs(1);
/// The id of the first test connection. The wrapped engine counts its ids from 1.
const FIRST_TEST_ID: u64 = 1 << 62;

/// Returns whether a connection with `segment_size` was dialed with [`SMALL_SEGMENT_SIZE`]. The SYN announces the limit, so
/// the result is the same at both ends.
pub fn is_small_segment_size(segment_size: Option<u32>) -> bool {
    segment_size.is_some_and(|size| (SMALL_SEGMENT_SIZE - MAX_OPTIONS_LENGTH..=SMALL_SEGMENT_SIZE).contains(&size))
}

/// An index into `Job::relays`, and one of that relay's two addresses.
type Destination = (usize, Network);

/// A connection that the wrapped engine has dialed.
struct Dial {
    destination: Destination,
    /// From this time on, the end of the connection starts a test. Absent until TCP's handshake is complete.
    suspicion_time: Option<Time>,
}

/// A connection that carries one [`ProbeMessage::Echo`] in each direction.
struct TestConnection {
    destination: Destination,
    unsent_request: Option<Frame>,
}

/// Wraps an engine, and selects the segment size of each connection that the engine dials to a relay.
pub struct SegmentLimiter<E> {
    engine: E,
    paths: BTreeMap<Destination, Path>,
    dials: FxHashMap<ConnectionId, Dial>,
    tests: FxHashMap<ConnectionId, TestConnection>,
    next_test_id: u64,
    actions: VecDeque<Action>,
    /// The `now` of the last event.
    last_time: Time,
    /// The earliest timeout of `paths`.
    next_timeout: Option<Time>,
}

impl<E: Engine> SegmentLimiter<E> {
    /// Wraps `engine`, whose actions have not been polled yet.
    pub fn new(engine: E) -> Self {
        let (paths, dials, tests, actions, last_time, next_timeout) = Default::default();
        Self { engine, paths, dials, tests, next_test_id: FIRST_TEST_ID, actions, last_time, next_timeout }
    }

    /// Applies `update` to the path to `destination`, and carries out the resulting steps.
    fn update_path(&mut self, destination: Destination, update: impl FnOnce(&mut Path)) {
        update(self.paths.entry(destination).or_default());
        while let Some(step) = self.paths.get_mut(&destination).and_then(Path::poll_step) {
            match step {
                Step::DialTest { has_small_segments } => self.dial_test(destination, has_small_segments),
                Step::CloseTest(connection) => {
                    self.tests.remove(&connection);
                    self.actions.push_back(Action::Close(connection));
                }
                Step::ReplaceConnections => self.replace_connections(destination),
            }
        }
        self.next_timeout = self.paths.values().filter_map(Path::get_timeout).min();
    }

    fn dial_test(&mut self, destination: Destination, has_small_segments: bool) {
        let ((relay, network), connection) = (destination, ConnectionId(self.next_test_id));
        self.next_test_id += 1;
        self.tests.insert(connection, TestConnection { destination, unsent_request: None });
        self.paths.entry(destination).or_default().record_test(self.last_time, connection, has_small_segments);
        let max_segment_size = has_small_segments.then_some(SMALL_SEGMENT_SIZE);
        self.actions.push_back(Action::ConnectProbe { connection, relay, network, max_segment_size });
    }

    /// Ends the engine's connections to `destination`, so that the engine dials them with the new segment size.
    fn replace_connections(&mut self, destination: Destination) {
        let replaced = self.dials.extract_if(|_, dial| dial.destination == destination);
        let mut connections = Vec::from_iter(replaced.map(|(connection, _)| connection));
        connections.sort();
        for connection in connections {
            self.actions.push_back(Action::Close(connection));
            let reason = CloseReason::Transport("the segment size of the path has changed".into());
            self.engine.handle_closed(self.last_time, connection, reason);
        }
    }

    fn record_closed_dial(&mut self, connection: ConnectionId) {
        let now = self.last_time;
        if let Some(Dial { destination, suspicion_time: Some(time) }) = self.dials.remove(&connection)
            && time <= now
        {
            // A rank closes its connections at its end. A relay does not, and redials slowly on a slow link.
            self.update_path(destination, |path| path.record_loss(now, destination.1 == Network::Lan));
        }
    }

    fn find_test_destination(&self, connection: ConnectionId) -> Option<Destination> {
        self.tests.get(&connection).map(|test| test.destination)
    }
}

fn is_test_id(connection: ConnectionId) -> bool {
    connection.0 >= FIRST_TEST_ID
}

impl<E: Engine> Engine for SegmentLimiter<E> {
    fn accepts_ciphertext() -> bool {
        E::accepts_ciphertext()
    }

    fn handle_handshake_started(&mut self, now: Time, connection: ConnectionId) {
        if let Some(dial) = self.dials.get_mut(&connection) {
            dial.suspicion_time = Some(now + MIN_STALLED_HANDSHAKE_DURATION);
        }
        if !is_test_id(connection) {
            self.engine.handle_handshake_started(now, connection);
        }
    }

    fn handle_connected(&mut self, now: Time, connection: ConnectionId, segment_size: Option<u32>) {
        self.last_time = now;
        if !is_test_id(connection) {
            self.dials.get_mut(&connection).into_iter().for_each(|dial| dial.suspicion_time = Some(now));
            self.engine.handle_connected(now, connection, segment_size);
        } else if let Some(test) = self.tests.get_mut(&connection) {
            let padding_length = segment_size.map_or(usize::MAX, |size| size as usize);
            let (destination, request) = (test.destination, encode_padded_message(&ProbeMessage::Echo, padding_length));
            let request_length = test.unsent_request.insert(request).get_length();
            self.update_path(destination, |path| path.handle_connected(now, connection, request_length));
        }
    }

    fn handle_accepted(&mut self, now: Time, network: Network, segment_size: Option<u32>) -> ConnectionId {
        self.engine.handle_accepted(now, network, segment_size)
    }

    crate::forward_listener_events!(engine);

    fn handle_input(&mut self, now: Time, connection: ConnectionId, byte_count: usize, frames: Vec<Frame>) {
        self.last_time = now;
        if !is_test_id(connection) {
            self.engine.handle_input(now, connection, byte_count, frames);
        } else if let Some(destination) = self.find_test_destination(connection).filter(|_| !frames.is_empty()) {
            self.update_path(destination, |path| path.handle_echo(now, connection));
        }
    }

    fn handle_closed(&mut self, now: Time, connection: ConnectionId, reason: CloseReason) {
        self.last_time = now;
        if !is_test_id(connection) {
            match reason {
                CloseReason::Transport(_) => self.record_closed_dial(connection),
                CloseReason::Authentication | CloseReason::NoCarrier => _ = self.dials.remove(&connection),
            }
            self.engine.handle_closed(now, connection, reason);
        } else if let Some(destination) = self.find_test_destination(connection) {
            self.update_path(destination, |path| path.end_series(now));
        }
    }

    fn handle_timeout(&mut self, now: Time) {
        self.last_time = now;
        self.engine.handle_timeout(now);
        if self.next_timeout.is_some_and(|time| time <= now) {
            for destination in Vec::from_iter(self.paths.keys().copied()) {
                self.update_path(destination, |path| path.handle_timeout(now));
            }
        }
    }

    fn poll_frame(&mut self, now: Time, connection: ConnectionId) -> Option<Frame> {
        match is_test_id(connection) {
            true => self.tests.get_mut(&connection)?.unsent_request.take(),
            false => self.engine.poll_frame(now, connection),
        }
    }

    fn poll_task(&mut self) -> Option<Task> {
        self.engine.poll_task()
    }

    fn finish_task(&mut self, task: Task) {
        self.engine.finish_task(task);
    }

    fn poll_action(&mut self) -> Option<Action> {
        let Some(mut action) = self.engine.poll_action() else { return self.actions.pop_front() };
        match &mut action {
            Action::Connect { connection, relay, network, uses_udp, has_small_segments, .. } => {
                let (destination, now) = ((*relay, *network), self.last_time);
                self.update_path(destination, |path| path.record_dial(now));
                *has_small_segments |= self.paths[&destination].has_small_segments();
                *uses_udp &= !*has_small_segments;
                self.dials.insert(*connection, Dial { destination, suspicion_time: None });
            }
            Action::Close(connection) => self.record_closed_dial(*connection),
            Action::ReportOutage { relay, is_down } => {
                self.update_path((*relay, Network::Wan), |path| path.is_down = *is_down)
            }
            Action::SuspectPath { relay } => {
                let now = self.last_time;
                self.update_path((*relay, Network::Lan), |path| path.record_loss(now, false));
            }
            _ => {}
        }
        Some(action)
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.next_timeout.into_iter().chain(self.engine.poll_timeout()).min()
    }
}

impl<E> Deref for SegmentLimiter<E> {
    type Target = E;

    fn deref(&self) -> &E {
        &self.engine
    }
}

impl<E> DerefMut for SegmentLimiter<E> {
    fn deref_mut(&mut self) -> &mut E {
        &mut self.engine
    }
}
