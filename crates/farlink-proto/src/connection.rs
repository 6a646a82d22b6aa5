//! What both engines do with connections: id assignment, output queues, wake-ups and dialing.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::wire::hop::ByteCounts;
use crate::{Action, ConnectError, ConnectionId, Frame, Lane, Network, Time};

/// The longest time from the start of a connection attempt to the relay's answer.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
/// Traffic avoids a relay for this long for each corrupt frame that came from it, if there is another route.
const QUARANTINE_DURATION: Duration = Duration::from_secs(2);
const MAX_QUARANTINE_DURATION: Duration = Duration::from_secs(8);
/// The longest delay of the first attempt after the loss of an established connection.
const REDIAL_DELAY: Duration = Duration::from_millis(40);
/// The interval between attempts after a refusal or a failed authentication.
const REFUSED_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the end of a relay's quarantine after one more corrupt frame.
pub(crate) fn extend_quarantine(now: Time, end: Time) -> Time {
    (end.max(now) + QUARANTINE_DURATION).min(now + MAX_QUARANTINE_DURATION)
}

pub(crate) struct Connection<R> {
    pub role: R,
    pub counts: ByteCounts,
    /// Whether the driver found nothing to write at its last poll, so that the connection can send now.
    pub is_idle: bool,
    queue: VecDeque<Frame>,
    queued_bytes: u64,
}

/// An engine's connections, each with a role of type `R`.
pub(crate) struct ConnectionTable<R> {
    connections: FxHashMap<ConnectionId, Connection<R>>,
    next_id: u64,
    total_queued_bytes: u64,
    actions: VecDeque<Action>,
}

impl<R> Default for ConnectionTable<R> {
    fn default() -> Self {
        Self { connections: FxHashMap::default(), next_id: 0, total_queued_bytes: 0, actions: VecDeque::new() }
    }
}

impl<R> ConnectionTable<R> {
    pub fn add_connection(&mut self, role: R) -> ConnectionId {
        self.next_id += 1;
        let id = ConnectionId(self.next_id);
        let counts = ByteCounts::default();
        self.connections
            .insert(id, Connection { role, counts, is_idle: false, queue: VecDeque::new(), queued_bytes: 0 });
        id
    }

    pub fn get_connection(&self, id: ConnectionId) -> Option<&Connection<R>> {
        self.connections.get(&id)
    }

    pub fn get_connection_mut(&mut self, id: ConnectionId) -> Option<&mut Connection<R>> {
        self.connections.get_mut(&id)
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

    /// Forgets the connection and tells the driver, which ignores a connection that has already ended.
    pub fn close_connection(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.remove(&id) {
            self.total_queued_bytes -= connection.queued_bytes;
            self.actions.push_back(Action::Close(id));
        }
    }

    pub fn wake_connection(&mut self, id: ConnectionId) {
        if self.connections.get_mut(&id).is_some_and(|connection| std::mem::take(&mut connection.is_idle)) {
            self.actions.push_back(Action::Wake(id));
        }
    }

    /// Queues a frame, and returns the byte count that the other end will have read after it.
    pub fn send_frame(&mut self, id: ConnectionId, frame: Frame) -> u64 {
        self.wake_connection(id);
        let Some(connection) = self.connections.get_mut(&id) else { return 0 };
        connection.queued_bytes += frame.get_length() as u64;
        self.total_queued_bytes += frame.get_length() as u64;
        connection.queue.push_back(frame);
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

    pub fn poll_frame(&mut self, id: ConnectionId) -> Option<Frame> {
        let connection = self.connections.get_mut(&id)?;
        let frame = connection.queue.pop_front();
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

/// Maintains one outbound connection.
///
/// Attempts overlap, so that recovery from a cut never waits for TCP's backoff. Only the first attempt that
/// authenticates sends a hello, so both ends adopt the same connection.
pub(crate) struct Dialer {
    relay: usize,
    network: Network,
    lane: Lane,
    /// Each with its deadline.
    attempts: VecDeque<(ConnectionId, Time)>,
    is_awaiting_answer: bool,
    /// Whether attempts continue beside the established connection.
    is_suspected: bool,
    pub next_attempt_time: Time,
    /// Whether new attempts go to the node's forwarder.
    pub uses_forwarder: bool,
    pub established: Option<ConnectionId>,
    pub last_error: Option<ConnectError>,
    /// The newest connection that has failed.
    failed_connection: Option<ConnectionId>,
}

impl Dialer {
    pub fn new(relay: usize, network: Network, lane: Lane) -> Self {
        Self {
            relay,
            network,
            lane,
            attempts: VecDeque::new(),
            is_awaiting_answer: false,
            is_suspected: false,
            next_attempt_time: Time(0),
            uses_forwarder: false,
            established: None,
            last_error: None,
            failed_connection: None,
        }
    }

    pub fn is_authenticated(&self) -> bool {
        self.is_awaiting_answer || self.established.is_some()
    }

    /// While the established connection is suspected, attempts run beside it. One that authenticates first shows that
    /// the connection is in TCP's backoff or forgotten by a firewall, and the caller then closes it.
    pub fn set_suspected<R>(&mut self, table: &mut ConnectionTable<R>, is_suspected: bool) {
        self.is_suspected = is_suspected;
        if self.established.is_some() && !is_suspected {
            self.attempts.drain(..).for_each(|(id, _)| table.close_connection(id));
        }
    }

    /// Expires attempts, starts one every `interval`, and returns when to call again.
    pub fn run_timers<R>(
        &mut self,
        now: Time,
        table: &mut ConnectionTable<R>,
        role: R,
        interval: Duration,
    ) -> Option<Time> {
        while let Some(&(id, deadline)) = self.attempts.front()
            && deadline <= now
        {
            self.handle_failure(now, table, id, ConnectError::Timeout);
        }
        if self.is_awaiting_answer || (self.established.is_some() && !self.is_suspected) {
            return self.attempts.front().map(|(_, deadline)| *deadline);
        }
        if self.next_attempt_time <= now {
            let connection = table.add_connection(role);
            let Self { relay, network, lane, .. } = *self;
            table.push_action(match self.uses_forwarder {
                true => Action::ConnectForwarder { connection, relay, lane },
                false => Action::Connect { connection, relay, network, lane },
            });
            self.attempts.push_back((connection, now + HANDSHAKE_TIMEOUT));
            self.next_attempt_time = now + interval;
        }
        Some(self.next_attempt_time)
    }

    /// Adopts an attempt that has authenticated. Its answer is due within `answer_timeout`.
    pub fn handle_connected<R>(
        &mut self,
        now: Time,
        table: &mut ConnectionTable<R>,
        id: ConnectionId,
        hello: Frame,
        answer_timeout: Duration,
    ) {
        self.attempts.drain(..).filter(|(other, _)| *other != id).for_each(|(other, _)| table.close_connection(other));
        self.attempts.push_back((id, now + answer_timeout));
        self.is_awaiting_answer = true;
        table.send_frame(id, hello);
    }

    pub fn handle_answer(&mut self, id: ConnectionId) {
        self.attempts.clear();
        self.is_awaiting_answer = false;
        self.established = Some(id);
        self.is_suspected = false;
        self.last_error = None;
    }

    /// Closes an attempt or the established connection.
    pub fn handle_failure<R>(
        &mut self,
        now: Time,
        table: &mut ConnectionTable<R>,
        id: ConnectionId,
        error: ConnectError,
    ) {
        table.close_connection(id);
        self.attempts.retain(|(attempt, _)| *attempt != id);
        if self.established.is_some_and(|established| established != id) {
            return;
        }
        self.is_awaiting_answer = false;
        if self.established.take().is_some() {
            self.next_attempt_time = self.next_attempt_time.min(now + REDIAL_DELAY);
        }
        if error.is_misconfiguration() || matches!(error, ConnectError::Refused(_)) {
            self.next_attempt_time = now + REFUSED_RETRY_INTERVAL;
        }
        // Attempts overlap. The timeout of an old one must not hide the answer to a newer one.
        if error != ConnectError::Timeout || self.last_error.is_none() || self.failed_connection < Some(id) {
            self.last_error = Some(error);
        }
        self.failed_connection = self.failed_connection.max(Some(id));
    }

    /// Closes everything. The next call of `run_timers` dials at once.
    pub fn reset_dialer<R>(&mut self, table: &mut ConnectionTable<R>) {
        let attempts = self.attempts.drain(..).map(|(id, _)| id);
        attempts.chain(self.established.take()).for_each(|id| table.close_connection(id));
        self.is_awaiting_answer = false;
        self.next_attempt_time = Time(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CloseReason;

    #[test]
    fn timeout_of_an_older_attempt_keeps_the_newer_error() {
        let (mut table, mut dialer) = (ConnectionTable::default(), Dialer::new(0, Network::Wan, Lane::Control));
        let interval = HANDSHAKE_TIMEOUT / 2;
        dialer.run_timers(Time(0), &mut table, (), interval);
        dialer.run_timers(Time(0) + interval, &mut table, (), interval);
        let refusal = ConnectError::Closed(CloseReason::Transport("refused".to_owned()));
        dialer.handle_failure(Time(0) + interval, &mut table, dialer.attempts[1].0, refusal.clone());
        dialer.run_timers(Time(0) + HANDSHAKE_TIMEOUT, &mut table, (), interval);
        assert_eq!(dialer.last_error, Some(refusal));
        dialer.run_timers(Time(0) + 2 * HANDSHAKE_TIMEOUT, &mut table, (), interval);
        assert_eq!(dialer.last_error, Some(ConnectError::Timeout));
    }
}
