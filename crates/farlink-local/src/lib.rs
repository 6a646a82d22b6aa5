//! The path between the ranks of one site: shared memory on one host, TCP between hosts, never a relay.
//!
//! A thread that posts or waits moves data itself, and a progress thread takes over when none does. The path shares no
//! lock, pool or queue with the wide area, except in a [`RelayLookup`], a [`FailureReporter`] and a [`StallHandler`], and
//! detects failures by itself. Both paths count their use of the [`MessageBudgets`].

mod connection;
mod connector;
mod contact;
mod contact_log;
mod dial_pacer;
mod direct;
mod directory;
mod handshake;
mod inbox;
mod membership;
mod monitor;
mod native;
mod outbox;
mod progress;
mod protocol;
mod quorum;
mod record;
mod ring;
mod search;
#[allow(unsafe_code)]
mod segment;
mod shared_retries;
#[cfg(test)]
mod simulation;
mod socket;
mod stall_reporter;
mod state;
mod stream;
#[cfg(test)]
mod tests;
mod timeout;

/// The primitives that `tests/loom.rs` replaces.
mod sync {
    pub(crate) use std::sync::atomic::{AtomicU64, Ordering, fence};
}

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use std::{hint, io};

use farlink_proto::{
    Contacts, Envelope, Error, FinalizeReport, MessageBudgets, Pattern, RankSet, ReceiveBuffer, ReceiveRequest,
    SendMode, SendRequest, UnreceivedMessages,
};
use mio::{Poll, Waker};
use parking_lot::{Mutex, MutexGuard};

use self::connector::{Connector, SPARE_HANDSHAKE_COUNT};
pub use self::connector::{RelayAnswers, RelayLookup};
pub use self::contact::Listeners;
pub use self::direct::DirectMiss;
use self::directory::Directory;
use self::inbox::{MessageKey, Receive};
pub use self::native::{
    Activity, DIRECT_TAG_COUNT, DirectTransfer, MAX_NATIVE_PEER_COUNT, MAX_PACKET_SIZE, MIN_DIRECT_LENGTH, NativeEvent,
    NativeOperation, Packet, PairingStep, PathByteCounts,
};
use self::progress::{ProgressThread, WAKER_TOKEN};
use self::protocol::Protocol;
pub use self::protocol::inspection::PathInspector;
pub use self::stall_reporter::StallHandler;
pub use self::state::FailureReporter;
use self::state::{FailureHandler, State};
use farlink_runtime_core::JoinOptions;
use farlink_runtime_core::Notifier;
use farlink_runtime_core::Target;
use farlink_runtime_core::spawn_progress_thread;
use farlink_runtime_core::{Path, Request};

/// How long a waiting thread spins without progress. It exceeds the time that a sleeping peer needs to wake up and
/// answer; otherwise two ranks that have slept once keep sleeping in turn.
const SPIN_DURATION: Duration = Duration::from_micros(300);
/// The same where spinning delays what is awaited: on a host with more ranks than processors, and while the local
/// path is unused, because the wide-area thread may share this thread's processor.
const SHORT_SPIN_DURATION: Duration = Duration::from_micros(2);
/// The clock is read once per this many idle passes.
const PASSES_PER_CLOCK_READ: u32 = 16;

/// What the application's threads and the progress thread share.
struct PathCore {
    state: Mutex<State>,
    /// The number of threads that wait for `state`. A spinning thread leaves the lock to them.
    contender_count: AtomicUsize,
    /// Whether a send or a posted receive may be incomplete. A post sets it and the progress thread clears it, both under the lock.
    has_requests: AtomicBool,
    /// Whether the front end of the native channel may have work. It changes under the lock.
    has_native_work: AtomicBool,
    has_pairing_work: AtomicBool,
    /// The number of times that it has looked for a packet.
    native_poll_count: AtomicU64,
    waker: Waker,
    notifier: Arc<Notifier>,
}

impl PathCore {
    #[inline]
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.try_lock().unwrap_or_else(|| {
            self.contender_count.fetch_add(1, Ordering::Relaxed);
            let state = self.state.lock();
            self.contender_count.fetch_sub(1, Ordering::Relaxed);
            state
        })
    }

    /// Releases an application thread's lock, and hands unfinished work to the progress thread.
    #[inline]
    fn release_state(&self, mut state: MutexGuard<'_, State>, has_changed: bool) {
        let has_work = state.has_connection_work
            || !state.protocol.backlog.is_empty()
            || state.protocol.has_new_budget_timer()
            || state.protocol.has_new_fallback_timer()
            || state.protocol.is_unpacking();
        self.publish_native_work(&state);
        let wakes_thread = has_work && std::mem::take(&mut state.is_thread_idle);
        // A thread that is not counted yet evaluates its condition after it has taken the lock.
        let has_sleepers = state.sleeper_count > 0;
        drop(state);
        if wakes_thread {
            self.wake_thread();
        }
        if has_changed && has_sleepers {
            self.notifier.notify_all();
        }
    }

    #[inline]
    fn publish_native_work(&self, state: &State) {
        self.has_native_work.store(state.protocol.has_native_work(), Ordering::Relaxed);
        self.has_pairing_work.store(state.protocol.has_pairing_work(), Ordering::Relaxed);
    }

    #[cold]
    fn wake_thread(&self) {
        self.waker.wake().expect("an eventfd accepts a write");
    }
}

/// A rank's end of the local path.
pub struct LocalEndpoint {
    rank: u32,
    core: Arc<PathCore>,
    thread: Mutex<Option<JoinHandle<()>>>,
    ranks_per_processor: u32,
    has_other_hosts: bool,
}

impl LocalEndpoint {
    /// Starts the progress thread.
    pub fn start_endpoint(
        options: &JoinOptions,
        listeners: Listeners,
        contacts: &Contacts,
        relay_lookup: RelayLookup,
        budgets: Arc<MessageBudgets>,
        notifier: Arc<Notifier>,
    ) -> io::Result<Self> {
        let (job, rank) = (&options.job, options.rank);
        let site_ranks = job.sites[job.find_site_of_rank(rank)].ranks.clone();
        // Each peer may have two sockets, and two connection attempts at each address.
        farlink_net::raise_descriptor_limit(
            ((2 + 2 * listeners.contact.addresses.len()) * site_ranks.len() + SPARE_HANDSHAKE_COUNT) as u64,
        );
        let has_other_hosts = contacts.host_rank_count < site_ranks.len();
        let directory = Directory::new(options.secret.clone(), rank, site_ranks, contacts)?;
        let host_rank_count = directory.host_rank_count;

        let poll = Poll::new()?;
        let core = Arc::new(PathCore {
            state: Mutex::new(State::new(Protocol::new(job, rank, contacts, budgets, Instant::now())?, Poll::new()?)),
            contender_count: AtomicUsize::new(0),
            has_requests: AtomicBool::new(false),
            has_native_work: AtomicBool::new(false),
            has_pairing_work: AtomicBool::new(false),
            native_poll_count: AtomicU64::new(0),
            waker: Waker::new(poll.registry(), WAKER_TOKEN)?,
            notifier,
        });
        let connector = Connector::new(directory, listeners, relay_lookup, poll.registry().try_clone()?)?;
        let progress = ProgressThread { core: core.clone(), poll, connector, watches_tcp: false };
        let thread = spawn_progress_thread("farlink-local", || progress.run_event_loop())?;
        let ranks_per_processor = host_rank_count.div_ceil(count_host_processors()) as u32;
        Ok(Self { rank, core, thread: Mutex::new(Some(thread)), ranks_per_processor, has_other_hosts })
    }

    /// Returns the number of the site's ranks for each processor of this host, rounded up.
    pub fn get_ranks_per_processor(&self) -> u32 {
        self.ranks_per_processor
    }

    /// Posts a send to a rank of this site.
    #[inline]
    pub fn post_send(&self, send: SendRequest) -> Request {
        let envelope =
            Envelope { source: self.rank, context: send.context, tag: send.tag, length: send.buffer.get_length() };
        let fill = |payload: &mut [u8]| {
            if !payload.is_empty() {
                send.buffer.read_range(0, payload);
            }
        };
        if send.mode != SendMode::Synchronous && self.try_send(send.destination, &envelope, fill) {
            return Request::new_complete(envelope, send.buffer);
        }
        let request = Request::new();
        self.update_protocol(|protocol| protocol.post_send(send, envelope, request.clone()));
        request
    }

    /// Posts a receive, whose completion goes to `target`.
    #[inline]
    pub fn post_receive(&self, receive: ReceiveRequest, target: Target) {
        self.update_protocol(|protocol| protocol.post_receive(receive.pattern, Receive::from_request(receive, target)));
    }

    /// Receives the message that a probe has claimed under `key`.
    pub fn post_claimed_receive(&self, key: MessageKey, buffer: Box<dyn ReceiveBuffer>) -> Request {
        let request = Request::new();
        let receive = Receive::new(buffer, None, Target::Request(request.clone()));
        self.update_protocol(|protocol| protocol.post_claimed_receive(key, receive));
        request
    }

    /// Cancels the receive of `request`, unless a message has matched it.
    pub fn cancel_receive(&self, request: &Request) {
        if let Some(id) = request.get_receive_id(Path::Local) {
            self.update_protocol(|protocol| protocol.cancel_receive(id));
        }
    }

    /// `request` is exhausted.
    pub fn find_stall(&self, request: &Request) -> Option<Error> {
        let id = request.get_receive_id(Path::Local)?;
        self.core.lock_state().protocol.find_stall(id)
    }

    /// `request` is exhausted. Returns whether it has failed.
    pub fn fail_stalled_receive(&self, request: &Request) -> bool {
        let Some(id) = request.get_receive_id(Path::Local) else { return false };
        let mut state = self.core.lock_state();
        let has_failed = state.protocol.fail_stalled_receive(id);
        self.core.release_state(state, has_failed);
        has_failed
    }

    /// Returns the envelope and the sequence number of the message that a receive would match now.
    pub fn probe_message(
        &self,
        pattern: &Pattern,
        group: Option<&RankSet>,
        is_claim: bool,
    ) -> Result<Option<(Envelope, u64)>, Error> {
        self.try_pass();
        let mut state = self.core.lock_state();
        state.is_in_use = true;
        let result = state.protocol.probe_message(pattern, group, is_claim);
        if let (Ok(None), Some(source)) = (&result, pattern.source) {
            state.protocol.watch_rank(source);
        }
        self.core.release_state(state, false);
        result
    }

    /// Returns the failure of a member of `group` at this site, if one is known.
    pub fn check_group(&self, group: &RankSet) -> Result<(), Error> {
        self.core.lock_state().protocol.get_membership().find_group_failure(Some(group)).map_or(Ok(()), Err)
    }

    /// Waits until this rank can reach every live rank of its site without help from any other.
    pub fn wait_for_contacts(&self) {
        self.wait_until(None, || self.core.lock_state().protocol.has_all_contacts());
    }

    /// Makes `handler` run at the first loss of a rank of this site.
    pub fn set_failure_handler(&self, handler: FailureHandler) {
        let mut state = self.core.lock_state();
        state.failure_handler = Some(handler);
        state.report_site_failure();
    }

    /// Sets the function that passes a failure within the site to the wide area.
    pub fn set_failure_reporter(&self, reporter: FailureReporter) {
        self.core.lock_state().failure_reporter = Some(reporter);
    }

    /// Sets the function that reports stalled pairs to the relays.
    pub fn set_stall_handler(&self, handler: StallHandler) {
        self.core.lock_state().stall_reporter.handler = Some(handler);
    }

    /// Sends `token` to the next rank of the site.
    pub fn pass_token(&self, token: Box<[u8]>) {
        self.update_protocol(|protocol| protocol.pass_token(token));
    }

    /// Returns the token that has arrived, if any.
    pub fn take_token(&self) -> Option<Box<[u8]>> {
        self.core.lock_state().protocol.token.take()
    }

    /// Starts to finalize.
    pub fn begin_finalize(&self) {
        self.update_protocol(Protocol::begin_finalize);
        self.core.wake_thread();
    }

    /// Starts to finalize, but keeps monitoring the site until `end_staged_finalize`.
    pub fn begin_staged_finalize(&self) {
        self.update_protocol(Protocol::begin_staged_finalize);
        self.core.wake_thread();
    }

    /// Lets a staged finalize finish.
    pub fn end_staged_finalize(&self) {
        self.update_protocol(Protocol::end_staged_finalize);
        self.core.wake_thread();
    }

    /// Returns the stored messages that no receive has matched.
    pub fn get_unreceived_messages(&self) -> UnreceivedMessages {
        self.core.lock_state().protocol.get_unreceived_messages().clone()
    }

    /// A staged finalize settles only once `is_job_closed`.
    pub fn get_finalize_report(&self, is_job_closed: bool) -> Option<FinalizeReport> {
        let mut state = self.core.lock_state();
        if is_job_closed && state.protocol.end_wait_for_other_sites() {
            self.core.wake_thread();
        }
        state.poll_finalize_report()
    }

    /// Like `try_pass`, but only one load while no request is incomplete. The progress thread then stays asleep, instead
    /// of checking whether the application still polls.
    #[inline]
    pub fn poll_progress(&self) -> bool {
        self.core.has_requests.load(Ordering::Relaxed) && self.try_pass()
    }

    /// Runs one pass over the connections, unless another thread needs them. Returns whether anything changed.
    #[inline]
    fn try_pass(&self) -> bool {
        let is_uncontended = self.core.contender_count.load(Ordering::Relaxed) == 0;
        let Some(mut state) = is_uncontended.then(|| self.core.state.try_lock()).flatten() else { return false };
        let has_progress = state.run_polling_pass();
        self.core.release_state(state, has_progress);
        has_progress
    }

    /// Runs one pass over the connections, after any thread that uses them. Returns whether anything changed.
    pub fn run_pass(&self) -> bool {
        let mut state = self.core.lock_state();
        let has_progress = state.run_polling_pass();
        self.core.release_state(state, has_progress);
        has_progress
    }

    /// Runs passes until nothing moves.
    pub fn drain_input(&self) {
        while self.run_pass() {}
    }

    /// Waits until `condition` holds or `deadline` passes, and returns the last value of `condition`.
    #[inline]
    pub fn wait_until(&self, deadline: Option<Instant>, mut condition: impl FnMut() -> bool) -> bool {
        condition() || self.spin_until(deadline, &mut condition) || self.sleep_until(deadline, condition)
    }

    /// Like `wait_until`, but without spinning.
    pub fn sleep_until(&self, deadline: Option<Instant>, condition: impl FnMut() -> bool) -> bool {
        self.sleep_on_notifier(&self.core.notifier, deadline, condition)
    }

    /// Hands the connections to the progress thread, and sleeps on `notifier`.
    pub fn sleep_on_notifier(
        &self,
        notifier: &Notifier,
        deadline: Option<Instant>,
        condition: impl FnMut() -> bool,
    ) -> bool {
        let mut state = self.core.lock_state();
        state.sleeper_count += 1;
        (state.has_polled, state.is_in_use) = (false, false);
        let wakes_thread = !state.is_thread_idle;
        drop(state);
        let _guard = SleeperGuard(&self.core);
        if wakes_thread {
            self.core.wake_thread();
        }
        notifier.sleep_until(deadline, condition)
    }

    /// Stops the progress thread, closes every socket and fails every pending operation.
    pub fn stop_endpoint(&self) {
        self.update_protocol(Protocol::stop_protocol);
        self.core.wake_thread();
        if let Some(thread) = self.thread.lock().take() {
            thread.join().expect("a panic aborts the process");
        }
    }

    /// Returns false once nothing has moved for the spin duration, or `deadline` has passed.
    #[inline]
    fn spin_until(&self, deadline: Option<Instant>, mut condition: impl FnMut() -> bool) -> bool {
        let mut spin_end = None;
        loop {
            for _ in 0..PASSES_PER_CLOCK_READ {
                let has_progress = self.try_pass();
                if condition() {
                    return true;
                }
                if has_progress {
                    spin_end = None;
                } else {
                    hint::spin_loop();
                }
            }
            let now = Instant::now();
            let get_duration = || match self.ranks_per_processor <= 1 && self.core.lock_state().is_in_use {
                true => SPIN_DURATION,
                false => SHORT_SPIN_DURATION,
            };
            if now >= *spin_end.get_or_insert_with(|| now + get_duration()) || deadline.is_some_and(|time| now >= time)
            {
                return false;
            }
        }
    }

    #[inline]
    fn update_protocol(&self, update: impl FnOnce(&mut Protocol)) {
        let mut state = self.core.lock_state();
        state.is_in_use = true;
        self.core.has_requests.store(true, Ordering::Relaxed);
        update(&mut state.protocol);
        state.write_output();
        self.core.release_state(state, true);
    }
}

impl Drop for LocalEndpoint {
    fn drop(&mut self) {
        self.stop_endpoint();
    }
}

/// Decrements `sleeper_count` when dropped, also if the condition panics.
struct SleeperGuard<'a>(&'a PathCore);

impl Drop for SleeperGuard<'_> {
    fn drop(&mut self) {
        self.0.lock_state().sleeper_count -= 1;
    }
}

/// Returns the number of online processors. A launcher binds each rank to a few, so the affinity mask says nothing.
#[allow(unsafe_code)]
fn count_host_processors() -> usize {
    // SAFETY: `sysconf` has no preconditions.
    usize::try_from(unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) }).unwrap_or(1)
}
