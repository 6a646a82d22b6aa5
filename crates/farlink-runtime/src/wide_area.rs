//! Runs a rank engine on a progress thread, and turns its events into completed requests.

use std::cell::LazyCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::Poll;
use std::time::{Duration, Instant};
use std::vec::Drain;

use farlink_codec::{ByteOrder, prefetch_value};
use farlink_config::print_diagnostic;
use farlink_net::{Driver, DriverOptions, read_clock};
use farlink_proto::{
    ClaimedMessage, Envelope, Error, Failure, FinalizeReport, JoinError, MAX_UNRECEIVED_LENGTH, MessageBudgets,
    OperationId, Pattern, RankEngine, RankEvent, RankOptions, RankSet, RankStatistics, ReceiveBuffer, ReceiveRequest,
    SendBuffer, SendHeader, SendMode, SendRequest, SequenceMap, ShortSend, Time, UnreceivedMessages,
};
use parking_lot::{MappedMutexGuard, Mutex};

use crate::encoder::EncoderThread;
use crate::post_queue::{MAX_ENTRY_COUNT, PostQueue, Producer};
use crate::probe_cache::{ProbeCache, ProbeResult, ProbeScope};
use crate::{JoinOptions, StartError};
use farlink_local::{FailureReporter, RelayAnswers, RelayLookup, StallHandler};
use farlink_runtime_core::Notifier;
use farlink_runtime_core::Target;
use farlink_runtime_core::run_with_blocked_signals;
use farlink_runtime_core::{Path, Request};

/// The longest wait for a relay to confirm an abort, and for the last frames to be written.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

/// The longest message that the engine copies under its lock.
const LOCKED_READ_LENGTH: u64 = 64 << 10;

const MIN_PAGE_SIZE: usize = 4096;

/// The memory of an operation is prefetched this many operations ahead.
const PREFETCH_DISTANCE: usize = 8;

/// What join agrees on.
pub(crate) struct Run {
    pub id: u64,
    pub contacts: farlink_proto::Contacts,
}

type FailureHandler = Box<dyn FnMut(&Failure) + Send>;

enum PendingOperation {
    Send(Request, Envelope),
    Receive(Target),
}

/// By [`OperationId`].
type PendingOperations = SequenceMap<PendingOperation>;

fn add_receive(operations: &mut PendingOperations, id: OperationId, target: Target) {
    target.get_request().set_receive_id(Path::WideArea, id.0);
    operations.insert(id.0, PendingOperation::Receive(target));
}

/// Operations mostly complete in the order of their posting.
fn take_operation(operations: &mut PendingOperations, id: OperationId) -> Option<PendingOperation> {
    if let Some(PendingOperation::Send(request, _) | PendingOperation::Receive(Target::Request(request))) =
        operations.get(&(id.0 + PREFETCH_DISTANCE as u64))
    {
        request.prefetch_state();
    }
    operations.remove(&id.0)
}

/// An operation on its way to the engine.
enum Post {
    ShortSend(ShortSend),
    Send(SendRequest, Request, Envelope),
    Receive(ReceiveRequest, Request),
}

impl Post {
    fn prefetch_state(&self) {
        match self {
            Self::ShortSend(send) => prefetch_value(send),
            Self::Send(send, ..) => prefetch_value(&*send.buffer),
            Self::Receive(_, request) => request.prefetch_state(),
        }
    }

    #[inline]
    fn post_operation(self, engine: &mut RankEngine, now: Time, operations: &mut PendingOperations) {
        match self {
            Self::ShortSend(send) => engine.post_charged_send(now, send),
            Self::Send(send, request, envelope) => {
                if envelope.length > MAX_UNRECEIVED_LENGTH {
                    request.set_send_sequence(engine.get_next_sequence(send.destination));
                }
                operations.insert(engine.post_send(now, send).0, PendingOperation::Send(request, envelope));
            }
            Self::Receive(receive, request) => {
                add_receive(operations, engine.post_receive(now, receive), Target::Request(request));
            }
        }
    }
}

/// The results of the engine's events.
#[derive(Default)]
struct Outcomes {
    operations: PendingOperations,
    join_obstacle: Option<String>,
    join_result: Option<Result<Run, JoinError>>,
    failures: Vec<Failure>,
    failure_handler: Option<FailureHandler>,
    finalize_report: Option<FinalizeReport>,
}

struct Shared {
    /// Locked after the engine's lock, never before it.
    outcomes: Mutex<Outcomes>,
    post_queue: PostQueue<Post>,
    budgets: Arc<MessageBudgets>,
    failure_count: AtomicUsize,
    /// Whether a thread waits for a relay to confirm its abort.
    is_aborting: AtomicBool,
    /// The result of [`RankEngine::is_job_closed`].
    is_job_closed: AtomicBool,
    /// The wake-ups that wait for the release of the engine's lock.
    needs_notification: AtomicBool,
    has_encoding_job: AtomicBool,
    notifier: Arc<Notifier>,
    encoder: EncoderThread,
    probe_cache: ProbeCache,
}

impl Shared {
    fn wake_threads(&self) {
        let take_flag = |flag: &AtomicBool| flag.load(Ordering::Relaxed) && flag.swap(false, Ordering::Acquire);
        if take_flag(&self.needs_notification) {
            self.notifier.notify_all();
        }
        if take_flag(&self.has_encoding_job) {
            self.encoder.wake_thread();
        }
    }

    /// Calls `update` with the pending operations.
    #[inline]
    fn update_operations(&self, update: impl FnOnce(&mut PendingOperations)) {
        update(&mut self.outcomes.lock().operations);
    }

    fn post_batch(&self, engine: &mut RankEngine, now: Time, mut batch: Drain<Post>) {
        engine.post_burst(batch.len(), |engine| {
            let operations = &mut self.outcomes.lock().operations;
            batch.as_slice().iter().take(PREFETCH_DISTANCE).for_each(Post::prefetch_state);
            while let Some(post) = batch.next() {
                batch.as_slice().get(PREFETCH_DISTANCE - 1).inspect(|post| post.prefetch_state());
                post.post_operation(engine, now, operations);
            }
        });
        // A thread that finds the queue closed relies on the completions.
        self.drain_events(engine);
    }

    /// Returns whether no queued send can get an error that its posting call must report.
    fn may_queue_posts(&self, engine: &RankEngine) -> bool {
        // The queue fills again during each drain.
        engine.check_running().is_ok() && self.budgets.has_room_for_sends(3 * MAX_ENTRY_COUNT)
    }

    fn drain_post_queue(&self, engine: &mut RankEngine, now: Time) {
        if self.post_queue.is_open() && !self.may_queue_posts(engine) {
            self.post_queue.close_queue(|batch| self.post_batch(engine, now, batch));
        } else if let Some(deadline) = self.post_queue.drain_entries(now, |batch| self.post_batch(engine, now, batch)) {
            engine.request_timeout(deadline);
        }
    }

    fn drain_events(&self, engine: &mut RankEngine) {
        if engine.has_encoding_job() {
            self.has_encoding_job.store(true, Ordering::Release);
        }
        if self.is_aborting.load(Ordering::Relaxed) && engine.is_run_log_published() {
            self.is_aborting.store(false, Ordering::Relaxed);
            self.needs_notification.store(true, Ordering::Release);
        }
        if engine.is_job_closed() && !self.is_job_closed.swap(true, Ordering::Relaxed) {
            self.needs_notification.store(true, Ordering::Release);
        }
        crate::signals::raise_signals(engine);
        let mut events = std::iter::from_fn(|| engine.poll_event()).peekable();
        if events.peek().is_none() {
            return;
        }
        let (mut outcomes, time) = (self.outcomes.lock(), LazyCell::new(Instant::now));
        for event in events {
            match event {
                RankEvent::JoinWaiting { obstacle } => outcomes.join_obstacle = Some(obstacle),
                RankEvent::Joined { run_id, contacts } => outcomes.join_result = Some(Ok(Run { id: run_id, contacts })),
                RankEvent::JoinFailed(error) => outcomes.join_result = Some(Err(error)),
                RankEvent::SendCompleted { operation, result, buffer } => {
                    let Some(PendingOperation::Send(request, envelope)) =
                        take_operation(&mut outcomes.operations, operation)
                    else {
                        unreachable!("a send completes once")
                    };
                    request.set_completion_at(*time, result.map(|()| envelope), buffer);
                }
                RankEvent::ReceiveCompleted { operation, result, buffer } => {
                    match take_operation(&mut outcomes.operations, operation) {
                        Some(PendingOperation::Receive(Target::Request(request))) => {
                            request.set_completion_at(*time, result, buffer)
                        }
                        Some(PendingOperation::Receive(target)) => target.complete_receive(result, buffer),
                        _ => unreachable!("a receive completes once"),
                    }
                }
                RankEvent::ProbeChanged => self.probe_cache.invalidate_misses(),
                RankEvent::Failure(failure) => {
                    if let Some(handler) = &mut outcomes.failure_handler {
                        handler(&failure);
                    }
                    outcomes.failures.push(failure);
                    self.failure_count.store(outcomes.failures.len(), Ordering::Release);
                }
                RankEvent::Finalized(report) => outcomes.finalize_report = Some(report),
            }
        }
        drop(outcomes);
        self.needs_notification.store(true, Ordering::Release);
    }
}

/// Reads from each page of the first `length` bytes of `buffer`.
fn touch_pages(buffer: &dyn SendBuffer, length: u64) {
    let mut touch_run = |bytes: &[u8]| {
        bytes.iter().step_by(MIN_PAGE_SIZE).chain(bytes.last()).for_each(|byte| _ = std::hint::black_box(*byte));
    };
    if length > 0 && !buffer.visit_range(0..length, &mut touch_run) {
        let mut scratch = [0; 1024];
        for offset in (0..length).step_by(scratch.len()) {
            let count = scratch.len().min((length - offset) as usize);
            buffer.read_range(offset, std::hint::black_box(&mut scratch[..count]));
        }
    }
}

/// A rank's path to the ranks of other sites. The methods correspond to those of [`RankEngine`].
///
/// Its progress thread sends, acknowledges and heartbeats while the application computes, and a second thread compresses.
/// Both block all signals, and call nothing of the application's but its buffers, gates and wakers.
pub struct WideAreaEndpoint {
    rank: u32,
    world_size: u32,
    driver: Arc<Driver<RankEngine>>,
    shared: Arc<Shared>,
}

impl WideAreaEndpoint {
    /// Blocks until every rank of the job has joined. Meanwhile, a site's first rank prints what join waits for.
    pub(crate) fn join_run(
        options: &JoinOptions,
        contact: Vec<u8>,
        contact_source: impl FnOnce() -> Option<Vec<u8>> + Send + 'static,
        notifier: Arc<Notifier>,
    ) -> Result<(Self, Run), StartError> {
        let JoinOptions { job, secret, rank, supervisor, .. } = options.clone();
        let rank_options = RankOptions {
            rank,
            incarnation: rand::random(),
            submission: options.require_submission()?,
            supervisor,
            byte_order: ByteOrder::NATIVE,
            contact,
            launch: options.find_launch()?,
        };
        farlink_config::preload::remove_join_marker()?;
        let mut engine = RankEngine::new(read_clock(), job.clone(), rank_options);
        engine.set_contact_source(contact_source);
        let (outcomes, failure_count, is_aborting, needs_notification, has_encoding_job, encoder, probe_cache) =
            Default::default();
        let shared = Arc::new(Shared {
            outcomes,
            post_queue: PostQueue::default(),
            budgets: engine.get_budgets(),
            failure_count,
            is_aborting,
            is_job_closed: AtomicBool::new(false),
            needs_notification,
            has_encoding_job,
            notifier,
            encoder,
            probe_cache,
        });
        let hook_shared = shared.clone();
        let hook = move |engine: &mut RankEngine, now: Time| {
            hook_shared.drain_post_queue(engine, now);
            hook_shared.drain_events(engine);
        };
        let driver_options = DriverOptions::new(job.clone(), &secret);
        let driver = Arc::new(run_with_blocked_signals(|| Driver::start(engine, driver_options, hook))?);

        let epilogue_shared = shared.clone();
        driver.set_epilogue(move || epilogue_shared.wake_threads());
        let yield_shared = shared.clone();
        driver.set_yield_condition(move |now| yield_shared.post_queue.has_producer_priority(now));

        let site = &job.sites[job.find_site_of_rank(rank)];
        let mut result = None;
        shared.notifier.sleep_until(None, || {
            let mut outcomes = shared.outcomes.lock();
            let obstacle = outcomes.join_obstacle.take();
            result = outcomes.join_result.take();
            drop(outcomes);
            if let Some(obstacle) = obstacle.filter(|_| rank == site.ranks.start) {
                print_diagnostic(&format!(
                    "site {:?} is waiting to join: {obstacle}. It waits up to join_timeout ({}); `farlink status` has \
                     details. These ranks can keep waiting unless this site's secret file or job file is changed: \
                     then restart its relays and its ranks",
                    site.name,
                    farlink_config::format_duration(job.join_timeout)
                ));
            }
            result.is_some()
        });
        let run = result.expect("the wait has no deadline")?;
        if job.compression {
            shared.encoder.start_thread(driver.clone())?;
        }
        Ok((Self { rank, world_size: job.get_world_size(), driver, shared }, run))
    }

    pub(crate) fn create_relay_lookup(&self) -> RelayLookup {
        let driver = self.driver.clone();
        Box::new(move |ranks| {
            driver.with_engine(|engine, now| RelayAnswers {
                contacts: engine.query_contacts(now, ranks),
                excluded_ranks: ranks.iter().copied().filter(|rank| engine.is_exit_expected(*rank)).collect(),
            })
        })
    }

    pub(crate) fn create_failure_reporter(&self) -> FailureReporter {
        let driver = self.driver.clone();
        Box::new(move |failure| driver.with_engine(|engine, now| engine.report_failure(now, failure)))
    }

    pub(crate) fn create_stall_handler(&self) -> StallHandler {
        let driver = self.driver.clone();
        Arc::new(move |report| driver.with_engine(|engine, _| report(engine)))
    }

    pub(crate) fn get_budgets(&self) -> Arc<MessageBudgets> {
        self.shared.budgets.clone()
    }

    /// See [`Endpoint::try_send`](crate::Endpoint::try_send).
    #[inline]
    pub(crate) fn try_send(&self, header: SendHeader, fill: impl FnOnce(&mut [u8])) -> bool {
        let may_queue = self.get_failure_count() == 0 && header.destination < self.world_size;
        let (length, is_blocking) = (header.length, header.mode == SendMode::Blocking);
        let Some(send) = ShortSend::copy_message(header, fill) else { return false };
        if may_queue && let Some(mut producer) = self.shared.post_queue.lock_producer() {
            let is_charged = producer.reservation.try_charge_copy(&self.shared.budgets, length, is_blocking);
            if is_charged {
                self.queue_post(producer, Post::ShortSend(send));
            }
            return is_charged;
        }
        self.post_directly(may_queue, |engine, now| engine.try_send(now, send))
    }

    /// Posts a send to a rank of another site.
    pub fn post_send(&self, send: SendRequest) -> Request {
        let request = Request::new();
        let length = send.buffer.get_length();
        let envelope = Envelope { source: self.rank, context: send.context, tag: send.tag, length };
        if length <= LOCKED_READ_LENGTH {
            // The handler of a page fault may run for any time. Under the lock, it would stop the heartbeats.
            touch_pages(&*send.buffer, length);
        }
        // The caller waits for a blocking send.
        let may_queue = send.mode != SendMode::Blocking;
        self.post_request(Post::Send(send, request.clone(), envelope), may_queue);
        request
    }

    /// Posts a receive for messages from other sites.
    pub fn post_receive(&self, receive: ReceiveRequest) -> Request {
        let request = Request::new();
        let may_queue = receive.gate.is_none();
        self.post_request(Post::Receive(receive, request.clone()), may_queue);
        request
    }

    #[inline]
    fn post_request(&self, post: Post, may_queue: bool) {
        if may_queue && let Some(producer) = self.shared.post_queue.lock_producer() {
            return self.queue_post(producer, post);
        }
        self.post_directly(may_queue, |engine, now| {
            self.shared.update_operations(|operations| post.post_operation(engine, now, operations))
        });
    }

    #[inline]
    fn queue_post(&self, mut producer: MappedMutexGuard<Producer<Post>>, post: Post) {
        if producer.push_entry(post) {
            drop(producer);
            self.driver.request_hook();
        }
    }

    /// Like `with_engine`, but continues a burst of posts. Only a post that `may_queue` begins one.
    #[inline]
    fn post_directly<T>(&self, may_queue: bool, post: impl FnOnce(&mut RankEngine, Time) -> T) -> T {
        let call_time = read_clock();
        let result = self.driver.with_engine(|engine, now| {
            self.shared.drain_post_queue(engine, now);
            let result = post(engine, now);
            if may_queue && self.shared.may_queue_posts(engine) {
                self.shared.post_queue.record_post(call_time, now);
            }
            result
        });
        if may_queue {
            self.shared.post_queue.record_return(read_clock());
        }
        result
    }

    /// Passes the queued operations to the engine, which otherwise gets them within 0.25 ms. After that, a short one that needs no
    /// other rank is complete, and a long send has its [sequence number](Request::get_send_sequence).
    #[inline]
    pub fn flush_posts(&self) {
        if self.shared.post_queue.is_open() {
            self.with_engine(|_, _| ());
        }
    }

    /// Completes an unmatched receive with [`Error::Cancelled`]. Any other operation continues.
    pub fn cancel_receive(&self, request: &Request) {
        self.flush_posts();
        if let Some(id) = request.get_receive_id(Path::WideArea) {
            self.with_engine(|engine, now| engine.cancel_receive(now, OperationId(id)));
        }
    }

    /// Returns the envelope that a receive with these parameters would match now. It never waits.
    pub fn probe_message(
        &self,
        pattern: &Pattern,
        group: Option<&RankSet>,
        scope: ProbeScope,
    ) -> ProbeResult<Envelope> {
        self.run_probe((pattern, group, scope), |engine| engine.probe_message(pattern, group))
    }

    /// Like [`probe_message`](Self::probe_message), but removes the message from matching.
    pub fn claim_message(
        &self,
        pattern: &Pattern,
        group: Option<&RankSet>,
        scope: ProbeScope,
    ) -> ProbeResult<ClaimedMessage> {
        self.run_probe((pattern, group, scope), |engine| engine.claim_message(pattern, group))
    }

    /// Receives a claimed message. After [`Error::Truncated`] the claim is still valid.
    pub fn post_claimed_receive(&self, message: &ClaimedMessage, buffer: Box<dyn ReceiveBuffer>) -> Request {
        let request = Request::new();
        self.register_receive(Target::Request(request.clone()), |engine, now| {
            engine.post_claimed_receive(now, message, buffer)
        });
        request
    }

    /// Fails if a declared failure applies between any members of `group`.
    pub fn check_group(&self, group: &RankSet) -> Result<(), Error> {
        if self.get_failure_count() == 0 {
            return Ok(());
        }
        self.with_engine(|engine, _| engine.check_group(group))
    }

    /// Returns whether a send is unacknowledged, or a matched receive lacks data.
    pub fn has_message_in_transit(&self) -> bool {
        self.with_engine(|engine, _| engine.has_message_in_transit())
    }

    /// Returns the length of [`get_failures`](Self::get_failures). It is one atomic load.
    pub fn get_failure_count(&self) -> usize {
        self.shared.failure_count.load(Ordering::Acquire)
    }

    /// Returns every declared failure of the run, in the order in which this rank learned them. Some may not concern it.
    pub fn get_failures(&self) -> Vec<Failure> {
        self.shared.outcomes.lock().failures.clone()
    }

    /// Calls `handler` for each declared failure so far, and later for each new one before the operations that it fails
    /// complete. It runs under the engine's lock, so it must not block or call the endpoint.
    pub fn set_failure_handler(&self, mut handler: impl FnMut(&Failure) + Send + 'static) {
        let mut outcomes = self.shared.outcomes.lock();
        outcomes.failures.iter().for_each(&mut handler);
        outcomes.failure_handler = Some(Box::new(handler));
    }

    /// Adds a declared failure that the front end has made, and sends it to every site.
    pub fn report_failure(&self, failure: Failure) {
        self.with_engine(|engine, now| engine.report_failure(now, failure));
    }

    pub(crate) fn post_targeted_receive(&self, receive: ReceiveRequest, target: Target) {
        self.register_receive(target, |engine, now| engine.post_receive(now, receive));
    }

    pub(crate) fn revoke_job(&self) {
        self.with_engine(|engine, now| engine.revoke_job(now));
    }

    pub(crate) fn abort_job(&self, code: i32) {
        self.with_engine(|engine, now| {
            engine.abort_job(now, code);
            self.shared.is_aborting.store(true, Ordering::Relaxed);
        });
        self.shared
            .notifier
            .sleep_until(Some(Instant::now() + EXIT_TIMEOUT), || !self.shared.is_aborting.load(Ordering::Relaxed));
    }

    pub(crate) fn begin_finalize(&self, keeps_receives: bool) {
        self.with_engine(|engine, now| engine.begin_finalize_with_site(now, keeps_receives));
    }

    pub(crate) fn is_job_closed(&self) -> bool {
        self.shared.is_job_closed.load(Ordering::Relaxed)
    }

    pub(crate) fn check_unreceived_messages(&self, local: &UnreceivedMessages) {
        self.with_engine(|engine, now| engine.check_unreceived_messages(now, local));
    }

    pub(crate) fn record_site_outcome(&self, failure: Option<Failure>) {
        self.with_engine(|engine, now| engine.record_site_outcome(now, failure));
    }

    pub(crate) fn get_finalize_report(&self) -> Option<FinalizeReport> {
        self.shared.outcomes.lock().finalize_report.clone()
    }

    pub(crate) fn get_statistics(&self) -> RankStatistics {
        self.with_engine(|engine, _| engine.get_statistics())
    }

    /// Writes the queued frames, and stops the progress thread.
    pub(crate) fn stop_endpoint(&self) {
        self.shared.encoder.stop_thread();
        self.driver.shut_down(EXIT_TIMEOUT);
    }

    /// See [`RankEngine::request_cancellation`].
    pub(crate) fn request_cancellation(&self, request: &Request) -> bool {
        self.flush_posts();
        let id = request.get_receive_id(Path::WideArea);
        id.is_some_and(|id| self.with_engine(|engine, _| engine.request_cancellation(OperationId(id))))
    }

    /// Runs `operation` on an engine that has every operation that was posted before.
    #[inline]
    fn with_engine<T>(&self, operation: impl FnOnce(&mut RankEngine, Time) -> T) -> T {
        self.driver.with_engine(|engine, now| {
            self.shared.post_queue.close_queue(|batch| self.shared.post_batch(engine, now, batch));
            operation(engine, now)
        })
    }

    fn run_probe<T>(
        &self,
        (pattern, group, scope): (&Pattern, Option<&RankSet>, ProbeScope),
        probe: impl Fn(&mut RankEngine) -> Result<Option<T>, Error>,
    ) -> ProbeResult<T> {
        let probe = || {
            self.with_engine(|engine, _| {
                if scope == ProbeScope::Payload && engine.lacks_payloads(pattern, group) {
                    return Ok(Poll::Pending);
                }
                let found = probe(engine)?;
                let is_pending = found.is_none() && engine.request_overtaken_messages(pattern);
                Ok(if is_pending { Poll::Pending } else { Poll::Ready(found) })
            })
        };
        // After a declared failure, the result also depends on the probe's group.
        if self.get_failure_count() > 0 {
            probe()
        } else {
            self.shared.probe_cache.run_probe(Instant::now(), pattern, probe)
        }
    }

    fn register_receive(&self, target: Target, post: impl FnOnce(&mut RankEngine, Time) -> OperationId) {
        self.with_engine(|engine, now| {
            self.shared.update_operations(|operations| add_receive(operations, post(engine, now), target));
        });
    }
}

impl Drop for WideAreaEndpoint {
    fn drop(&mut self) {
        self.shared.encoder.stop_thread();
        self.driver.shut_down(Duration::ZERO);
        if self.with_engine(|_, _| !self.shared.outcomes.lock().operations.is_empty()) {
            // The sockets are closed, so this only makes the engine fail the requests and return their buffers.
            self.revoke_job();
        }
    }
}
