//! Dials and accepts the connections of the local path, until they are authenticated.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use farlink_config::print_diagnostic;
use farlink_net::UninheritedSocket;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use socket2::{SockAddr, Socket, Type};

use super::contact::Listeners;
use super::contact_log::ContactLog;
use super::dial_pacer::DialPacer;
use super::directory::Directory;
use super::handshake::{Handshake, Progress};
use super::shared_retries::{SharedDial, select_shared_retries};
use super::socket::{configure_socket, has_received_reset, read_socket_status, to_canonical_address};

/// The first of the connector's tokens, which is that of the listeners. Lower tokens belong to its caller.
pub(crate) const LISTENER_TOKEN: Token = Token(usize::MAX / 2);
/// The delay before a failed `accept` or connection attempt is repeated, and between overlapping attempts.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The number of accepted handshakes, beyond one for each rank of the site, above which the oldest is closed.
pub(crate) const SPARE_HANDSHAKE_COUNT: usize = 64;

/// The most unsuccessful dials that get an attempt in one `RETRY_INTERVAL`.
const DIAL_BUDGET: usize = 512;
/// With more dials than this, an unanswered one is repeated only at each `SLOW_RETRY_FACTOR`th retry. That still lets an
/// attempt use a gap of 0.5 s between two cuts.
const MAX_FAST_DIAL_COUNT: usize = 4;
pub(crate) const SLOW_RETRY_FACTOR: u32 = 3;
/// The number of retries of a dial that lacks its contact or is refused, for each question through the relays.
const RETRIES_PER_RELAY_QUERY: u32 = 4;
/// The duration of TCP refusals, without an answer of the rank through the relays, for each [`Outcome::Reset`].
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);

/// Asks the given ranks for their contacts through the relays.
pub type RelayLookup = Box<dyn Fn(&[u32]) -> RelayAnswers + Send>;

/// The result of a [`RelayLookup`].
#[derive(Default)]
pub struct RelayAnswers {
    /// The answers to earlier calls.
    pub contacts: Vec<(u32, Vec<u8>)>,
    /// The given ranks that the job has excluded for their exit, as `farlink exec` reports it, or after their finalize.
    pub excluded_ranks: Vec<u32>,
}

/// A result of the connector.
pub(crate) enum Outcome {
    Established(Handshake),
    /// The rank's Unix socket refused the connection, or TCP did as for `Reset` and the relays expect its exit.
    Refused(u32),
    /// The rank's confirmed address, or each of its addresses, refuses TCP connections or belongs to another process.
    /// A firewall's reset equals that of a closed port, so this proves no exit, and the dial continues.
    Reset(u32),
}

/// What a handshake shows about its peer or the network, also if it never completes.
pub(crate) enum Observation {
    /// A TCP acknowledgment from the rank's port arrived at `time`. If it `is_accept`, it has opened the connection.
    Acknowledgment { rank: u32, time: Instant, is_accept: bool },
    /// Data with which the rank has proved its identity arrived at this time.
    Input(u32, Instant),
    /// The rank has advanced a handshake on a Unix socket, which has no arrival times.
    HostInput(u32),
    /// A handshake has advanced after a retransmission. A retransmitted SYN does not count: it also follows a cut.
    Congestion,
    /// The dial of the rank waits for the [`DialPacer`].
    Deferral(u32),
    /// For this time, this process has lacked a descriptor or memory for each attempt to dial the rank.
    LocalFailure(u32, Duration),
}

/// An address of a rank that is being dialed.
struct DialTarget {
    address: SockAddr,
    /// The attempts in progress, oldest first. While TCP does not connect, a second one is replaced at each retry,
    /// because the kernel repeats a SYN only after a second or more. The first is for a slow network.
    attempts: Vec<Token>,
    has_refused: bool,
    /// The number of retries of the dial that remain before the first attempt at this address.
    delay_count: usize,
}

/// What the earlier sockets to a rank require of the next one.
#[derive(Clone, Copy, Default)]
pub(crate) struct DialOptions {
    /// Whether the confirmed address passes handshakes but no payload. The addresses then start one after another, that
    /// one last, so successive dials use each network.
    pub follows_stall: bool,
    pub has_small_segments: bool,
}

/// A rank that is being dialed.
#[derive(Default)]
struct Dial {
    /// Empty until the rank's contact is known, and if that has no address.
    targets: Vec<DialTarget>,
    is_queued: bool,
    /// The number of retries since the last attempt.
    skipped_count: u32,
    /// The time since which every attempt has failed for lack of this process's resources.
    local_failure_time: Option<Instant>,
    options: DialOptions,
    /// The number of times that the contact was missing, which happens only during a join.
    miss_count: u32,
    /// The time of the first refusal or of the last answer through the relays, and the number of refusals since then.
    refusals: Option<(Instant, u32)>,
    /// Whether the rank was among [`RelayAnswers::excluded_ranks`].
    is_excluded: bool,
    /// Whether the rank has proved its identity to an attempt.
    is_verified: bool,
}

/// Tries all addresses of a rank at once, and keeps the first at which the expected process answers.
pub(crate) struct Connector {
    directory: Directory,
    registry: Registry,
    /// Each listener, and whether it is a Unix socket.
    listeners: Vec<(UninheritedSocket<Socket>, bool)>,
    /// Tokens ascend, so the first entry is the oldest.
    handshakes: BTreeMap<Token, Handshake>,
    last_token: Token,
    dials: BTreeMap<u32, Dial>,
    /// The dials that are due for an attempt, and wait for `dial_budget` or `pacer`.
    dial_queue: VecDeque<u32>,
    dial_budget: usize,
    relay_lookup: RelayLookup,
    /// The ranks to ask through the relays. It is present, possibly empty, while answers are awaited.
    relay_queries: Option<Vec<u32>>,
    retry_time: Option<Instant>,
    pacer: DialPacer,
    /// The hosts with which a handshake has completed since the last retry, while there were dials.
    reached_hosts: BTreeSet<[u8; 8]>,
    /// The time and the host of the last [`Outcome::Refused`] over TCP.
    last_exit: Option<(Instant, [u8; 8])>,
    /// Whether the exhaustion of descriptors has been printed.
    has_reported_limit: bool,
    /// Results for the caller to drain.
    pub outcomes: Vec<Outcome>,
    pub observations: Vec<Observation>,
}

impl Connector {
    pub(crate) fn new(
        directory: Directory,
        listeners: Listeners,
        relay_lookup: RelayLookup,
        registry: Registry,
    ) -> io::Result<Self> {
        let has_other_hosts = directory.host_rank_count < directory.site_ranks.len();
        let mut sockets = vec![(listeners.unix, true)];
        sockets.extend(has_other_hosts.then_some((listeners.tcp, false)));
        for (socket, _) in &sockets {
            registry.register(&mut SourceFd(&socket.as_raw_fd()), LISTENER_TOKEN, Interest::READABLE)?;
        }
        Ok(Self {
            directory,
            registry,
            listeners: sockets,
            handshakes: BTreeMap::new(),
            last_token: LISTENER_TOKEN,
            dials: BTreeMap::new(),
            dial_queue: VecDeque::new(),
            dial_budget: DIAL_BUDGET,
            relay_lookup,
            relay_queries: None,
            retry_time: None,
            pacer: DialPacer::default(),
            reached_hosts: BTreeSet::new(),
            last_exit: None,
            has_reported_limit: false,
            outcomes: Vec::new(),
            observations: Vec::new(),
        })
    }

    /// Dials `peer` from the next `handle_timeout` on, until there is an outcome or `stop_dial` is called.
    pub(crate) fn start_dial(&mut self, peer: u32, options: DialOptions) {
        self.dials.entry(peer).or_default().options = options;
        self.dial_rank(peer);
    }

    /// Dials each address of `peer` once, with a handshake that needs full-size segments. Only a success has an outcome.
    pub(crate) fn start_size_test(&mut self, peer: u32) {
        self.stop_size_test(peer);
        for address in self.directory.list_addresses(peer) {
            if let Ok(token) = self.connect_socket(&address, peer, false) {
                self.handshakes.entry(token).and_modify(|handshake| handshake.is_size_test = true);
            }
        }
    }

    fn stop_size_test(&mut self, peer: u32) {
        self.handshakes
            .retain(|_, handshake| !handshake.is_size_test || handshake.peer != peer || handshake.is_committed());
    }

    fn dial_rank(&mut self, peer: u32) {
        let dial = self.dials.entry(peer).or_default();
        if !std::mem::replace(&mut dial.is_queued, true) {
            self.dial_queue.push_back(peer);
        }
    }

    /// Starts no further attempt. A committed one continues, because the peer may already regard it as established.
    pub(crate) fn stop_dial(&mut self, peer: u32) {
        self.dials.remove(&peer);
        self.pacer.record_completion();
        self.dial_budget = DIAL_BUDGET.min(self.dial_budget + 1);
    }

    /// Passes overdue questions for contacts to the relays, and returns their answers. It takes the wide area's lock.
    pub(crate) fn ask_relays(&mut self) -> Vec<(u32, Vec<u8>)> {
        let answers = self.relay_queries.take().map(|ranks| (self.relay_lookup)(&ranks)).unwrap_or_default();
        for rank in &answers.excluded_ranks {
            self.dials.get_mut(rank).into_iter().for_each(|dial| dial.is_excluded = true);
        }
        for (rank, _) in &answers.contacts {
            self.dials.get_mut(rank).into_iter().for_each(|dial| dial.refusals = Some((Instant::now(), 1)));
        }
        answers.contacts
    }

    pub(crate) fn iter_sockets(&self) -> impl Iterator<Item = &Socket> {
        self.handshakes.values().map(|handshake| &*handshake.socket)
    }

    pub(crate) fn handle_event(&mut self, token: Token) {
        if token == LISTENER_TOKEN { self.accept_connections() } else { self.advance_handshake(token) }
    }

    /// Starts the attempts that are due, and returns the time at which the next ones are. For `may_share_retries`, see
    /// [`select_shared_retries`].
    pub(crate) fn handle_timeout(
        &mut self,
        now: Instant,
        contacts: &ContactLog,
        is_needed: impl Fn(u32) -> bool,
        may_share_retries: impl Fn(u32) -> bool,
    ) -> Option<Instant> {
        if self.retry_time.take_if(|time| now >= *time).is_some() {
            self.accept_connections();
            self.dials.retain(|peer, _| is_needed(*peer));
            self.handshakes.retain(|_, handshake| {
                !handshake.is_dialer
                    || handshake.is_size_test
                    || handshake.is_committed()
                    || self.dials.contains_key(&handshake.peer)
            });
            for handshake in self.handshakes.values_mut().filter(|handshake| handshake.is_dialer) {
                observe_handshake(handshake, false, &mut self.pacer, &mut self.observations);
            }
            self.dial_budget = DIAL_BUDGET;
            let deferred_peers =
                self.dials.iter().filter(|(_, dial)| dial.is_queued && !self.pacer.permits_attempt(now));
            self.observations.extend(deferred_peers.map(|(peer, _)| Observation::Deferral(*peer)));
            let is_fast = self.dials.len() <= MAX_FAST_DIAL_COUNT;
            let mut shared_dials = Vec::new();
            let due_peers = self.dials.iter_mut().filter_map(|(peer, dial)| {
                dial.skipped_count += 1;
                let is_unanswered = !dial.targets.is_empty() && dial.refusals.is_none();
                if is_unanswered && may_share_retries(*peer) {
                    let mut attempts = dial.targets.iter().flat_map(|target| &target.attempts);
                    shared_dials.push(SharedDial {
                        host_id: self.directory.find_contact(*peer).expect("a dialed rank has a contact").host_id,
                        skipped_count: dial.skipped_count,
                        peer: *peer,
                        is_connected: attempts.any(|token| {
                            self.handshakes.get(token).is_some_and(|handshake| !handshake.is_connecting())
                        }),
                    });
                    return None;
                }
                (is_fast || !is_unanswered || dial.skipped_count >= SLOW_RETRY_FACTOR).then_some(*peer)
            });
            let mut due_peers = Vec::from_iter(due_peers);
            due_peers.extend(select_shared_retries(shared_dials, &std::mem::take(&mut self.reached_hosts)));
            due_peers.into_iter().for_each(|peer| self.dial_rank(peer));
        }
        while self.dial_budget > 0
            && self.pacer.permits_attempt(now)
            && let Some(peer) = self.dial_queue.pop_front()
        {
            if self.dials.get_mut(&peer).is_some_and(|dial| std::mem::take(&mut dial.is_queued)) {
                self.dial_budget -= 1;
                self.start_attempts(peer, contacts);
            }
        }
        if !self.dials.is_empty() {
            self.start_retry_timer();
        }
        self.retry_time
    }

    fn schedule_retry(&mut self, error: &io::Error) {
        if error.raw_os_error() == Some(libc::EMFILE) && !std::mem::replace(&mut self.has_reported_limit, true) {
            let rank = self.directory.rank;
            print_diagnostic(&format!("rank {rank} cannot open a site-local connection: {error}; raise `ulimit -n`"));
        }
        self.start_retry_timer();
    }

    fn start_retry_timer(&mut self) {
        self.retry_time.get_or_insert_with(|| Instant::now() + RETRY_INTERVAL);
    }

    fn start_attempts(&mut self, peer: u32, contacts: &ContactLog) {
        let dial = self.dials.get_mut(&peer).expect("the rank is being dialed");
        dial.skipped_count = 0;
        if !self.directory.load_contact(peer, contacts) {
            // Every rank that has the contact may have failed.
            dial.miss_count += 1;
            let is_due = dial.miss_count.is_multiple_of(RETRIES_PER_RELAY_QUERY);
            return self.relay_queries.get_or_insert_default().extend(is_due.then_some(peer));
        }
        // The peer may regard a committed attempt as established. If that fails instead, every address is tried again.
        let mut attempts = dial.targets.iter().flat_map(|target| &target.attempts);
        if attempts.any(|token| self.handshakes.get(token).is_some_and(Handshake::is_committed)) {
            return;
        }
        let (mut targets, options) = (std::mem::take(&mut dial.targets), dial.options);
        if targets.is_empty() {
            let (addresses, delay_step) = match options.follows_stall {
                true => (self.directory.list_rotated_addresses(peer), 1),
                false => (self.directory.list_addresses(peer), 0),
            };
            // A rank without an address may still dial this one. Otherwise it times out.
            if addresses.is_empty() {
                return;
            }
            targets.extend(addresses.into_iter().enumerate().map(|(index, address)| DialTarget {
                address,
                attempts: Vec::new(),
                has_refused: false,
                delay_count: index * delay_step,
            }));
        }
        let mut has_local_failure = false;
        targets.retain_mut(|target| {
            if target.delay_count > 0 {
                target.delay_count -= 1;
                return true;
            }
            target.attempts.retain(|token| self.handshakes.contains_key(token));
            if !target.attempts.iter().all(|token| self.handshakes[token].is_connecting()) {
                return true;
            }
            if target.attempts.len() > 1 {
                target.attempts.pop().and_then(|token| self.handshakes.remove(&token));
            }
            match self.connect_socket(&target.address, peer, options.has_small_segments) {
                Ok(token) => target.attempts.push(token),
                Err(error) if error.kind() == ErrorKind::ConnectionRefused && target.address.is_unix() => return false,
                Err(error) => {
                    has_local_failure |= is_local_failure(&error);
                    self.schedule_retry(&error);
                }
            }
            true
        });
        let lacks_attempt = has_local_failure && targets.iter().all(|target| target.attempts.is_empty());
        let failure_time = &mut self.dials.entry(peer).or_default().local_failure_time;
        *failure_time = lacks_attempt.then(|| failure_time.unwrap_or_else(Instant::now));
        self.observations.extend(failure_time.map(|time| Observation::LocalFailure(peer, time.elapsed())));
        self.update_dial(peer, targets);
    }

    fn connect_socket(&mut self, address: &SockAddr, peer: u32, has_small_segments: bool) -> io::Result<Token> {
        address.as_socket().map(farlink_net::check_carrier).transpose()?;
        address.as_socket().inspect(|_| self.pacer.record_attempt(Instant::now()));
        let socket = Socket::new(address.domain(), Type::STREAM.nonblocking(), None)?;
        if has_small_segments {
            farlink_net::limit_segment_size(&socket);
        }
        match socket.connect(address) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
            _ => self.add_handshake(Handshake::start_dialer(socket, address.is_unix(), peer, &self.directory)),
        }
    }

    fn update_dial(&mut self, peer: u32, targets: Vec<DialTarget>) {
        if targets.is_empty() {
            self.dials.remove(&peer);
            self.outcomes.push(Outcome::Refused(peer));
        } else {
            self.dials.entry(peer).or_default().targets = targets;
        }
    }

    fn accept_connections(&mut self) {
        for index in 0..self.listeners.len() {
            loop {
                let (listener, is_unix) = &self.listeners[index];
                let accepted = listener.accept4(libc::SOCK_NONBLOCK | libc::SOCK_CLOEXEC);
                let handshake = accepted.map(|(socket, _)| Handshake::start_acceptor(socket, *is_unix));
                if let Err(error) = handshake.and_then(|handshake| self.add_handshake(handshake)) {
                    if error.kind() != ErrorKind::WouldBlock {
                        self.schedule_retry(&error);
                    }
                    break;
                }
                let limit = self.directory.site_ranks.len() + SPARE_HANDSHAKE_COUNT;
                let count_accepted = || self.handshakes.values().filter(|handshake| !handshake.is_dialer).count();
                if self.handshakes.len() > limit && count_accepted() > limit {
                    self.handshakes.extract_if(.., |_, handshake| !handshake.is_dialer).next();
                }
            }
        }
    }

    /// Registers the socket. Its first readiness event starts the handshake.
    fn add_handshake(&mut self, handshake: Handshake) -> io::Result<Token> {
        if !handshake.is_unix {
            configure_socket(&handshake.socket)?;
        }
        self.last_token.0 += 1;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.registry.register(&mut SourceFd(&handshake.socket.as_raw_fd()), self.last_token, interest)?;
        self.handshakes.insert(self.last_token, handshake);
        Ok(self.last_token)
    }

    fn advance_handshake(&mut self, token: Token) {
        let Some(mut handshake) = self.handshakes.remove(&token) else { return };
        loop {
            let progress = handshake.advance_handshake(&self.directory);
            let is_verified = matches!(progress, Ok(Progress::Verified | Progress::Established));
            observe_handshake(&mut handshake, is_verified, &mut self.pacer, &mut self.observations);
            match progress {
                Ok(Progress::Pending) => return drop(self.handshakes.insert(token, handshake)),
                Ok(Progress::Established) => {
                    // A Unix socket stays registered: a new registration could fail, and closing it would mean an exit.
                    if handshake.is_unix {
                        self.observations.push(Observation::HostInput(handshake.peer));
                    } else {
                        let result = self.registry.deregister(&mut SourceFd(&handshake.socket.as_raw_fd()));
                        result.expect("the socket is registered");
                    }
                    let contact = handshake.decode_dialer_contact().filter(|_| !handshake.is_dialer);
                    let address = handshake.socket.peer_addr().ok().and_then(|address| to_canonical_address(&address));
                    self.directory.record_connection(handshake.peer, contact, address.map(|address| address.ip()));
                    let contact = self.directory.find_contact(handshake.peer).filter(|_| !self.dials.is_empty());
                    self.reached_hosts.extend(contact.map(|contact| contact.host_id));
                    return self.outcomes.push(Outcome::Established(handshake));
                }
                Ok(Progress::Verified) if handshake.is_size_test => self.stop_size_test(handshake.peer),
                Ok(Progress::Verified) => {
                    // Without a dial, another connection to the rank was established meanwhile.
                    let Some(Dial { targets, is_verified, .. }) = self.dials.get_mut(&handshake.peer) else { return };
                    // Only the first proof counts, so attempts that keep failing after it still end in a timeout.
                    if !std::mem::replace(is_verified, true) && handshake.is_unix {
                        self.observations.push(Observation::HostInput(handshake.peer));
                    }
                    for other in targets.iter().flat_map(|target| &target.attempts) {
                        self.handshakes.remove(other);
                    }
                }
                _ if !handshake.is_dialer || handshake.is_size_test => return,
                Ok(Progress::WrongIdentity) => break,
                Err(error) => {
                    let is_refused = error.kind() == ErrorKind::ConnectionRefused && handshake.is_connecting();
                    if is_refused && has_received_reset(&handshake.socket) {
                        break;
                    }
                    return self.schedule_retry(&error);
                }
            }
        }
        self.handle_refusal(handshake.peer, token);
    }

    /// Handles the refusal of the attempt with `token`. Its address is tried again, because a firewall's rule may end.
    fn handle_refusal(&mut self, peer: u32, token: Token) {
        let Some(Dial { targets, refusals, is_excluded, .. }) = self.dials.get_mut(&peer) else { return };
        let Some(target) = targets.iter_mut().find(|target| target.attempts.contains(&token)) else { return };
        target.has_refused = true;
        if target.address.is_unix() {
            return self.update_dial(peer, Vec::new());
        }
        let is_confirmed = self.directory.find_confirmed_address(peer).as_ref() == Some(&target.address);
        if is_confirmed || targets.iter().all(|target| target.has_refused) {
            let (start_time, count) = refusals.get_or_insert_with(|| (Instant::now(), 0));
            // The count keeps a stall of this rank from ending the wait before a question has been sent.
            let is_overdue = *count > RETRIES_PER_RELAY_QUERY && start_time.elapsed() >= REFUSAL_TIMEOUT;
            // A search dials the ranks of a host in turn, and only the first of those that exit together needs the wait.
            let host_id = self.directory.find_contact(peer).expect("a dialed rank has a contact").host_id;
            let follows_exit =
                self.last_exit.is_some_and(|(time, id)| id == host_id && time.elapsed() < REFUSAL_TIMEOUT);
            if *is_excluded && (is_overdue || follows_exit) {
                self.last_exit = Some((Instant::now(), host_id));
                return self.update_dial(peer, Vec::new());
            }
            if is_overdue {
                *start_time = Instant::now();
                self.outcomes.push(Outcome::Reset(peer));
            }
            let is_due = count.is_multiple_of(RETRIES_PER_RELAY_QUERY);
            self.relay_queries.get_or_insert_default().extend(is_due.then_some(peer));
            *count += 1;
        }
    }
}

/// Returns whether `error` shows a lack of descriptors or memory. `EADDRNOTAVAIL` may also mean a lost address, which is a cut.
fn is_local_failure(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOBUFS | libc::ENOMEM | libc::ENOSPC))
}

/// Appends what the socket of `handshake` shows. It `is_verified` if the peer has just proved its identity.
fn observe_handshake(
    handshake: &mut Handshake,
    is_verified: bool,
    pacer: &mut DialPacer,
    observations: &mut Vec<Observation>,
) {
    if handshake.is_unix || handshake.is_size_test || handshake.is_connecting() {
        return;
    }
    let Some(status) = read_socket_status(&handshake.socket) else { return };
    if is_verified {
        observations.push(Observation::Input(handshake.peer, status.input_time));
    }
    if handshake.is_dialer {
        let is_accept = handshake.syn_retransmission_count.is_none();
        if is_verified {
            pacer.record_round_trip(status.min_round_trip, Instant::now());
        }
        let syn_count = *handshake.syn_retransmission_count.get_or_insert(status.total_retransmission_count);
        if is_verified && status.total_retransmission_count > syn_count {
            observations.push(Observation::Congestion);
        }
        observations.push(Observation::Acknowledgment {
            rank: handshake.peer,
            time: status.acknowledgment_time,
            is_accept,
        });
    }
}
