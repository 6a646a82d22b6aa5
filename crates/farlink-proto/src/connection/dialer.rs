//! The attempts of one outbound connection.

use std::collections::VecDeque;
use std::time::Duration;

use super::{ConnectionTable, HANDSHAKE_TIMEOUT};
use crate::{Action, ConnectError, ConnectionId, Frame, Lane, Network, Time};

/// The longest delay of the first attempt after the loss of an established connection.
const REDIAL_DELAY: Duration = Duration::from_millis(40);
/// The interval between attempts after a refusal or a failed authentication.
const REFUSED_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A handshake on the wide area delays further attempts by the time that its SYN took, and by this for each earlier one.
const HANDSHAKE_DELAY: Duration = Duration::from_millis(400);
/// The limit of that delay, unless the interval is long: the relay's gateway may have lost power since.
const MAX_HANDSHAKE_DELAY: Duration = Duration::from_secs(1);

/// Attempts on the wide area end before the kernel repeats their SYN, after a second.
pub(crate) const SHORT_SYN_TIMEOUT: Duration = Duration::from_millis(850);
/// One of them at a time waits longer, and can show a long queue.
pub(crate) const LONG_SYN_TIMEOUT: Duration = Duration::from_secs(24);

#[derive(Clone, Copy)]
struct Attempt {
    id: ConnectionId,
    start_time: Time,
    syn_timeout: Duration,
    /// Present once it has authenticated and sent its hello.
    answer_deadline: Option<Time>,
}

impl Attempt {
    fn get_deadline<R>(&self, table: &ConnectionTable<R>) -> Time {
        let handshake_deadline = table.get_handshake_time(self.id).map(|time| time + HANDSHAKE_TIMEOUT);
        self.answer_deadline.or(handshake_deadline).unwrap_or(self.start_time + self.syn_timeout)
    }
}

/// How long an established connection may owe an answer.
#[derive(Clone, Copy)]
pub(crate) struct SilenceTimeouts {
    /// Then attempts run beside it, and the first that authenticates replaces it.
    pub standby: Option<Duration>,
    /// Then it is closed, unless it has had other input.
    pub replacement: Option<Duration>,
}

/// Since when a connection has owed an answer.
pub(crate) struct Silence {
    /// The time of the oldest request since the last input, or [`NO_REQUEST`].
    start_time: Time,
    /// The same since the last answer. Other input does not show that the sending direction has left TCP's backoff.
    unanswered_since: Option<Time>,
}

/// Optimized code would compare the undefined value of a `None`, which Valgrind reports in the program's process.
const NO_REQUEST: Time = Time(u64::MAX);

impl Default for Silence {
    fn default() -> Self {
        Self { start_time: NO_REQUEST, unanswered_since: None }
    }
}

impl Silence {
    /// Records that an answer, or a periodic report, is expected from `now`.
    pub fn record_request(&mut self, now: Time) {
        self.start_time = self.start_time.min(now);
        self.unanswered_since.get_or_insert(now);
    }

    /// Records a report on a connection that always owes the next one.
    pub fn record_report(&mut self, now: Time) {
        self.forget_requests();
        self.record_request(now);
    }

    pub fn forget_requests(&mut self) {
        *self = Self::default();
    }

    pub fn get_start_time(&self) -> Option<Time> {
        (self.start_time != NO_REQUEST).then_some(self.start_time)
    }

    /// Returns whether a request has been followed by no input for `timeout`.
    pub fn has_lasted(&self, now: Time, timeout: Duration) -> bool {
        self.get_start_time().is_some_and(|since| now - since >= timeout)
    }

    pub fn find_standby_time(&self, timeouts: SilenceTimeouts) -> Option<Time> {
        Some(self.unanswered_since? + timeouts.standby?)
    }
}

/// Maintains one outbound connection.
///
/// Attempts overlap, so that recovery from a cut never waits for TCP's backoff. None starts while a recent one is in
/// its TLS handshake: those of all dialers together can fill a slow link or a busy relay, so that none finishes. An
/// attempt that authenticates closes the others before it sends its hello, so both ends adopt the same connection.
pub(crate) struct Dialer {
    relay: usize,
    network: Network,
    lane: Lane,
    attempts: VecDeque<Attempt>,
    /// Whether attempts continue beside the established connection.
    is_suspected: bool,
    /// Of the established connection.
    pub silence: Silence,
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
            is_suspected: false,
            silence: Silence::default(),
            next_attempt_time: Time(0),
            uses_forwarder: false,
            uses_udp: false,
            established: None,
            last_error: None,
            failed_connection: None,
        }
    }

    pub fn is_authenticated(&self) -> bool {
        self.established.is_some() || self.attempts.iter().any(|attempt| attempt.answer_deadline.is_some())
    }

    pub fn is_suspected(&self) -> bool {
        self.is_suspected
    }

    /// While the established connection is suspected, attempts run beside it. One that authenticates first shows that
    /// the connection is in TCP's backoff or forgotten by a firewall, and the caller then closes it.
    pub fn set_suspected<R>(&mut self, table: &mut ConnectionTable<R>, is_suspected: bool) {
        self.is_suspected = is_suspected;
        if self.established.is_some() && !is_suspected {
            self.close_attempts(table, |_| true);
        }
    }

    /// Records input on the established connection. An answer also ends the attempts beside it.
    pub fn record_input<R>(&mut self, table: &mut ConnectionTable<R>, is_answer: bool) {
        self.silence.start_time = NO_REQUEST;
        if is_answer {
            self.silence.forget_requests();
            self.set_suspected(table, false);
        }
    }

    /// Applies `timeouts`, and returns the established connection if the caller must close it. Call it before
    /// [`run_timers`](Self::run_timers).
    pub fn check_silence<R>(
        &mut self,
        now: Time,
        table: &mut ConnectionTable<R>,
        timeouts: SilenceTimeouts,
    ) -> Option<ConnectionId> {
        self.set_suspected(table, self.silence.find_standby_time(timeouts).is_some_and(|time| time <= now));
        self.established.filter(|_| timeouts.replacement.is_some_and(|timeout| self.silence.has_lasted(now, timeout)))
    }

    /// Abandons the attempts after a pause of this process, which would count as the duration of their handshakes.
    pub fn abandon_attempts<R>(&mut self, table: &mut ConnectionTable<R>) {
        self.close_attempts(table, |_| true);
        self.next_attempt_time = Time(0);
    }

    fn close_attempts<R>(&mut self, table: &mut ConnectionTable<R>, is_selected: impl Fn(ConnectionId) -> bool) {
        self.attempts.retain(|attempt| is_selected(attempt.id).then(|| table.close_connection(attempt.id)).is_none());
    }

    /// Expires attempts, starts one every `interval`, and returns when to call again.
    pub fn run_timers<R>(
        &mut self,
        now: Time,
        table: &mut ConnectionTable<R>,
        role: R,
        interval: Duration,
    ) -> Option<Time> {
        while let Some(attempt) = self.attempts.iter().find(|attempt| attempt.get_deadline(table) <= now) {
            self.handle_failure(now, table, attempt.id, ConnectError::Timeout);
        }
        if self.established.is_some() && !self.is_suspected {
            return None;
        }
        if let Some(end) = self.find_handshake_delay_end(table, interval).filter(|end| *end > now) {
            // The kernel would go on repeating the SYNs of the others.
            let started: Vec<_> = self.iter_handshakes(table).map(|(attempt, _)| attempt.id).collect();
            self.close_attempts(table, |id| !started.contains(&id));
            return Some(end.min(now + interval));
        }
        if self.next_attempt_time <= now {
            let connection = table.add_connection(role);
            let Self { relay, network, lane, uses_udp, .. } = *self;
            table.get_connection_mut(connection).expect("the connection was just added").is_udp_dial = uses_udp;
            table.push_action(match self.uses_forwarder {
                true => Action::ConnectForwarder { connection, relay, lane },
                false => Action::Connect { connection, relay, network, lane, uses_udp, has_small_segments: false },
            });
            let syn_timeout = match network {
                Network::Lan => HANDSHAKE_TIMEOUT,
                _ if self.attempts.iter().any(|attempt| attempt.syn_timeout == LONG_SYN_TIMEOUT) => SHORT_SYN_TIMEOUT,
                Network::Wan => LONG_SYN_TIMEOUT,
            };
            self.attempts.push_back(Attempt { id: connection, start_time: now, syn_timeout, answer_deadline: None });
            self.next_attempt_time = now + interval;
        }
        Some(self.next_attempt_time)
    }

    /// Returns the attempts that have reached the relay's machine, each with the time of that.
    fn iter_handshakes<R>(&self, table: &ConnectionTable<R>) -> impl Iterator<Item = (Attempt, Time)> {
        self.attempts.iter().filter_map(|attempt| Some((*attempt, table.get_handshake_time(attempt.id)?)))
    }

    /// Returns the time until which the attempts that are in their handshake delay others.
    fn find_handshake_delay_end<R>(&self, table: &ConnectionTable<R>, interval: Duration) -> Option<Time> {
        // A late answer may be that to a repeated SYN, and only newer attempts can tell.
        let is_counted = |(attempt, time): &(Attempt, Time)| {
            self.network == Network::Lan
                || attempt.answer_deadline.is_some()
                || *time - attempt.start_time < SHORT_SYN_TIMEOUT
        };
        let (earlier_count, (attempt, time)) = (0..).zip(self.iter_handshakes(table).filter(is_counted)).last()?;
        // TLS takes a round trip, and the hello another.
        let duration = (time - attempt.start_time) * (1 + u32::from(attempt.answer_deadline.is_some()));
        Some(match self.network {
            Network::Lan => attempt.answer_deadline.unwrap_or(time + MAX_HANDSHAKE_DELAY),
            Network::Wan => {
                time + (duration + HANDSHAKE_DELAY * earlier_count).min(MAX_HANDSHAKE_DELAY)
                    + interval * (1 + earlier_count)
            }
        })
    }

    /// Returns whether an attempt has reached the relay's machine.
    pub fn is_reached<R>(&self, table: &ConnectionTable<R>) -> bool {
        self.is_authenticated() || self.iter_handshakes(table).next().is_some()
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
        self.close_attempts(table, |other| other != id);
        self.attempts.iter_mut().for_each(|attempt| attempt.answer_deadline = Some(now + answer_timeout));
        // A forwarder's socket has no handshake.
        table.get_connection_mut(id).map(|connection| connection.handshake_time.get_or_insert(now));
        table.send_frame(id, hello);
    }

    pub fn handle_answer<R>(&mut self, table: &mut ConnectionTable<R>, id: ConnectionId) {
        self.close_attempts(table, |other| other != id);
        self.attempts.clear();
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
        self.attempts.retain(|attempt| attempt.id != id);
        if error == ConnectError::Closed(crate::CloseReason::NoCarrier) {
            self.close_attempts(table, |_| true);
        }
        if self.established.is_some_and(|established| established != id) {
            return;
        }
        if self.established.take().is_some() {
            self.silence.forget_requests();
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
        self.close_attempts(table, |_| true);
        self.established.take().into_iter().for_each(|id| table.close_connection(id));
        self.silence.forget_requests();
        self.next_attempt_time = Time(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CloseReason;

    #[test]
    fn no_attempt_starts_while_a_recent_one_is_in_its_handshake() {
        let interval = Duration::from_millis(100);
        for (network, expected_delay) in [(Network::Lan, MAX_HANDSHAKE_DELAY), (Network::Wan, 2 * interval)] {
            let (mut table, mut dialer) = (ConnectionTable::default(), Dialer::new(0, network, Lane::Control));
            dialer.run_timers(Time(0), &mut table, (), interval);
            let start_time = Time(0) + interval;
            let mut now = dialer.run_timers(start_time, &mut table, (), interval).unwrap();
            let first = dialer.attempts[0].id;
            table.record_handshake_start(start_time, first);
            while let Some(next_time) = dialer.run_timers(now, &mut table, (), interval)
                && dialer.attempts.len() == 1
            {
                now = next_time;
            }
            assert_eq!((now - start_time, dialer.attempts[0].id), (expected_delay, first));
        }
    }

    #[test]
    fn silent_connection_gets_a_standby_until_an_answer_and_is_replaced_without_any_input() {
        let (mut table, mut dialer) = (ConnectionTable::default(), Dialer::new(0, Network::Lan, Lane::Control));
        let second = Duration::from_secs(1);
        let established = table.add_connection(());
        dialer.handle_answer(&mut table, established);
        let mut run_timers = |dialer: &mut Dialer, seconds: u32, input: Option<bool>| {
            let (now, timeouts) =
                (Time(0) + seconds * second, SilenceTimeouts { standby: Some(second), replacement: Some(2 * second) });
            input.into_iter().for_each(|is_answer| dialer.record_input(&mut table, is_answer));
            dialer.silence.record_request(now);
            let silent = dialer.check_silence(now, &mut table, timeouts);
            dialer.run_timers(now, &mut table, (), second);
            (!dialer.attempts.is_empty(), silent)
        };
        let steps = [(0, None), (1, None), (2, Some(false)), (3, Some(true)), (5, None)];
        let expected = [(false, None), (true, None), (true, None), (false, None), (true, Some(established))];
        assert_eq!(steps.map(|(seconds, input)| run_timers(&mut dialer, seconds, input)), expected);
    }

    #[test]
    fn timeout_of_an_older_attempt_keeps_the_newer_error() {
        for (network, timeout) in [(Network::Lan, HANDSHAKE_TIMEOUT), (Network::Wan, LONG_SYN_TIMEOUT)] {
            let (mut table, mut dialer) = (ConnectionTable::default(), Dialer::new(0, network, Lane::Control));
            let interval = timeout / 2;
            dialer.run_timers(Time(0), &mut table, (), interval);
            dialer.run_timers(Time(0) + interval, &mut table, (), interval);
            let refusal = ConnectError::Closed(CloseReason::Transport("refused".to_owned()));
            dialer.handle_failure(Time(0) + interval, &mut table, dialer.attempts[1].id, refusal.clone());
            dialer.run_timers(Time(0) + timeout, &mut table, (), interval);
            assert_eq!(dialer.last_error, Some(refusal));
            dialer.run_timers(Time(0) + 2 * timeout, &mut table, (), interval);
            assert_eq!(dialer.last_error, Some(ConnectError::Timeout));
        }
    }
}
