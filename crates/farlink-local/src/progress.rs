//! The local path's thread: it establishes connections, runs timers, and moves data while the application computes.

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use farlink_net::{CarrierMonitor, silence_socket};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

use super::PathCore;
use super::connector::{Connector, LISTENER_TOKEN, Observation, Outcome};
use super::state::State;

/// The token of [`PathCore::waker`], which no connection has.
pub(crate) const WAKER_TOKEN: Token = Token(LISTENER_TOKEN.0 - 1);
const CARRIER_TOKEN: Token = Token(WAKER_TOKEN.0 - 1);
/// The token of [`State::tcp_poll`].
const TCP_TOKEN: Token = Token(CARRIER_TOKEN.0 - 1);
/// While the application polls, peers send no wake-ups, which cost them a system call. The thread then checks at this
/// interval whether the application has stopped polling.
const CHECK_INTERVAL: Duration = Duration::from_millis(1);
/// The most passes between two checks of the sockets and timers.
const PASS_LIMIT: usize = 64;

pub(crate) struct ProgressThread {
    pub core: Arc<PathCore>,
    pub poll: Poll,
    pub connector: Connector,
    /// Whether TCP events wake this thread. They do not while the application polls.
    pub watches_tcp: bool,
}

impl ProgressThread {
    /// Runs until the endpoint stops or the site excludes this rank, and then closes every socket.
    pub(crate) fn run_event_loop(mut self) {
        let (core, mut events) = (self.core.clone(), Events::with_capacity(256));
        let carrier_monitor = CarrierMonitor::register_monitor(self.poll.registry(), CARRIER_TOKEN).ok();
        loop {
            if let Some(monitor) =
                carrier_monitor.as_ref().filter(|_| events.iter().any(|event| event.token() == CARRIER_TOKEN))
            {
                // Each silenced socket then reports its end, as after a cut.
                let (lacks_carrier, state) = (monitor.take_notifications(), core.lock_state());
                let sockets = state.connections.iter().flat_map(|(_, connection)| connection.list_tcp_sockets());
                sockets
                    .chain(self.connector.iter_sockets())
                    .for_each(|socket| _ = silence_socket(socket, &lacks_carrier));
            }
            // Handshakes make system calls, so they run outside the lock.
            for event in events.iter().filter(|event| event.token() >= LISTENER_TOKEN) {
                self.connector.handle_event(event.token());
            }
            let contacts = self.connector.ask_relays();
            let mut state = core.lock_state();
            // A rank without a valid contact times out.
            contacts.iter().for_each(|(rank, contact)| _ = state.protocol.add_contact(*rank, contact));
            state.is_thread_idle = false;
            events.iter().filter(|event| event.token() < TCP_TOKEN).for_each(|event| state.handle_event(event.token()));
            let now = Instant::now();
            let deadline = self.run_timers(&mut state, now);
            let mut has_changed = state.protocol.update_operations();
            state.report_site_failure();
            let (report_failure, report_stall) = (state.take_failure_report(), state.stall_reporter.take_report());
            core.has_requests.store(state.protocol.has_requests(), Ordering::Relaxed);
            let has_failed = state.protocol.get_membership().get_own_failure().is_some();
            if has_failed {
                state.close_connections();
            }
            drop(state);
            if let Some(report_failure) = report_failure {
                report_failure();
            }
            if let Some(report_stall) = report_stall {
                report_stall();
            }
            if has_failed {
                return core.notifier.notify_all();
            }
            let sleep_limit = self.move_records(&mut has_changed);
            if has_changed || !events.is_empty() || !contacts.is_empty() {
                core.notifier.notify_all();
            }
            match self.poll.poll(&mut events, Some(sleep_limit.min(deadline.saturating_duration_since(now)))) {
                // A stop signal interrupts the call even though all signals are blocked.
                Err(error) if error.kind() == ErrorKind::Interrupted => events.clear(),
                result => result.expect("epoll_wait has valid arguments"),
            }
        }
    }

    /// Updates the connections, runs the timers that are due, and returns the time at which the next one is.
    fn run_timers(&mut self, state: &mut State, now: Instant) -> Instant {
        if std::mem::take(&mut state.has_connection_work) {
            state.handle_faults();
            for peer in state.list_ranks_to_dial() {
                state.protocol.handle_connecting(peer, now);
                self.connector.start_dial(peer, state.select_dial_options(peer));
            }
        }
        let protocol = &state.protocol;
        let (is_needed, may_share_retries) =
            (|peer| protocol.is_connecting(peer), |peer| protocol.may_share_retries(peer));
        let retry_time = self.connector.handle_timeout(now, protocol.get_contacts(), is_needed, may_share_retries);
        state.release_probed_ranks();
        while let Some(outcome) = self.connector.outcomes.pop() {
            let (peer, result) = match outcome {
                Outcome::Established(handshake) => {
                    let (peer, is_unix) = (handshake.peer, handshake.is_unix);
                    match state.add_connection(handshake, self.poll.registry()) {
                        // The socket is closed, as by a reset, and the dialer makes another attempt.
                        Err(_) if !is_unix => continue,
                        result => (peer, result),
                    }
                }
                Outcome::Reset(peer) if !state.protocol.expects_exits() => {
                    state.protocol.request_host_check(peer);
                    continue;
                }
                Outcome::Refused(peer) | Outcome::Reset(peer) => {
                    (peer, Err(io::Error::from(ErrorKind::ConnectionRefused)))
                }
            };
            self.connector.stop_dial(peer);
            if result.is_err() {
                state.disconnect_peer(peer);
            }
        }
        for observation in self.connector.observations.drain(..) {
            match observation {
                Observation::Acknowledgment { rank, time, is_accept } => {
                    state.protocol.handle_acknowledgment_time(rank, time, is_accept);
                }
                Observation::Input(rank, time) => state.protocol.handle_input_time(rank, time),
                Observation::HostInput(rank) => state.protocol.handle_shared_input_time(rank, now),
                Observation::LocalFailure(rank, duration) => {
                    state.protocol.handle_local_dial_failure(rank, duration, now)
                }
                Observation::Deferral(rank) => state.protocol.handle_deferred_dial(rank, now),
                Observation::Congestion => state.protocol.handle_congestion(now),
            }
        }
        state.check_sockets(now).into_iter().for_each(|peer| self.connector.start_size_test(peer));
        let sample_front_end = || (self.core.native_poll_count.load(Ordering::Relaxed), (state.get_activity)());
        let tick_time = state.protocol.run_fallback_timer(now, sample_front_end, crate::socket::count_library_bytes);
        retry_time.into_iter().chain(tick_time).fold(state.protocol.handle_timeout(now), Instant::min)
    }

    /// Runs passes until nothing moves, and returns how long the thread may then sleep.
    fn move_records(&mut self, has_changed: &mut bool) -> Duration {
        for _ in 0..PASS_LIMIT {
            let mut state = self.core.lock_state();
            let is_polled = std::mem::take(&mut state.has_polled) && state.sleeper_count == 0;
            if self.watches_tcp == is_polled {
                let (registry, source) = (self.poll.registry(), &mut SourceFd(&state.tcp_poll.as_raw_fd()));
                self.watches_tcp = match is_polled {
                    true => registry.deregister(source).map(|()| false).expect("tcp_poll is registered"),
                    // It fails while the kernel lacks memory, or the user has `max_user_watches` registrations.
                    false => registry.register(source, TCP_TOKEN, Interest::READABLE).is_ok(),
                };
            }
            let mut has_progress = state.poll_tcp_events() | state.run_pass();
            if !has_progress && !is_polled {
                state.request_wakeups();
                has_progress = state.run_pass();
            }
            *has_changed |= has_progress;
            self.core.publish_native_work(&state);
            if state.has_connection_work || state.protocol.has_new_timer() {
                break;
            }
            if is_polled || !(has_progress || self.watches_tcp) {
                return CHECK_INTERVAL;
            }
            if !has_progress {
                state.is_thread_idle = true;
                return Duration::MAX;
            }
        }
        Duration::ZERO
    }
}
