//! The attempts of one outbound connection.

use std::collections::VecDeque;
use std::time::Duration;

use super::{ConnectionTable, HANDSHAKE_TIMEOUT};
use crate::{Action, ConnectError, ConnectionId, Frame, Lane, Network, Time};

/// The longest delay of the first attempt after the loss of an established connection.
const REDIAL_DELAY: Duration = Duration::from_millis(40);
/// The interval between attempts after a refusal or a failed authentication.
const REFUSED_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A handshake on the wide area delays further attempts for this long, and each further one for as long again.
const HANDSHAKE_DELAY: Duration = Duration::from_millis(400);
/// The limit of that delay, unless the interval is long: the relay's gateway may have lost power since.
const MAX_HANDSHAKE_DELAY: Duration = Duration::from_secs(1);

/// Maintains one outbound connection.
///
/// Attempts overlap, so that recovery from a cut never waits for TCP's backoff. None starts while a recent one is in
/// its TLS handshake: those of all dialers together can fill a slow link or a busy relay, so that none finishes. Only the
/// first attempt that authenticates sends a hello, so both ends adopt the same connection.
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
    pub uses_udp: bool,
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
            uses_udp: false,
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
        if let Some(end) = self.find_handshake_delay_end(table, interval).filter(|end| *end > now) {
            // The kernel would go on repeating their SYNs.
            let is_unanswered = |id| table.get_connection(id).is_some_and(|attempt| attempt.handshake_time.is_none());
            let unanswered: Vec<_> = self.attempts.iter().map(|(id, _)| *id).filter(|id| is_unanswered(*id)).collect();
            self.attempts.retain(|(id, _)| !unanswered.contains(id));
            unanswered.into_iter().for_each(|id| table.close_connection(id));
            return Some(end.min(now + interval));
        }
        if self.next_attempt_time <= now {
            let connection = table.add_connection(role);
            let Self { relay, network, lane, uses_udp, .. } = *self;
            table.push_action(match self.uses_forwarder {
                true => Action::ConnectForwarder { connection, relay, lane },
                false => Action::Connect { connection, relay, network, lane, uses_udp },
            });
            self.attempts.push_back((connection, now + HANDSHAKE_TIMEOUT));
            self.next_attempt_time = now + interval;
        }
        Some(self.next_attempt_time)
    }

    /// Returns the time until which the attempts that are in their TLS handshake delay others.
    fn find_handshake_delay_end<R>(&self, table: &ConnectionTable<R>, interval: Duration) -> Option<Time> {
        let times = || self.attempts.iter().filter_map(|(id, _)| table.get_connection(*id)?.handshake_time);
        let delay = match self.network {
            Network::Lan => MAX_HANDSHAKE_DELAY,
            Network::Wan => (HANDSHAKE_DELAY * times().count() as u32).min(MAX_HANDSHAKE_DELAY).max(4 * interval),
        };
        Some(times().max()? + delay)
    }

    /// Returns whether an attempt has reached the relay's machine.
    pub fn is_reached<R>(&self, table: &ConnectionTable<R>) -> bool {
        self.is_authenticated() || self.find_handshake_delay_end(table, Duration::ZERO).is_some()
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
    fn no_attempt_starts_while_a_recent_one_is_in_its_handshake() {
        for (network, expected_delay) in [(Network::Lan, MAX_HANDSHAKE_DELAY), (Network::Wan, HANDSHAKE_DELAY)] {
            let (mut table, mut dialer) = (ConnectionTable::default(), Dialer::new(0, network, Lane::Control));
            let interval = Duration::from_millis(100);
            dialer.run_timers(Time(0), &mut table, (), interval);
            let start_time = Time(0) + interval;
            let mut now = dialer.run_timers(start_time, &mut table, (), interval).unwrap();
            let first = dialer.attempts[0].0;
            table.record_handshake_start(start_time, first);
            while let Some(next_time) = dialer.run_timers(now, &mut table, (), interval)
                && dialer.attempts.len() == 1
            {
                now = next_time;
            }
            assert_eq!((now - start_time, dialer.attempts[0].0), (expected_delay, first));
        }
    }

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
