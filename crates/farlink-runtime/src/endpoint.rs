//! Routes operations to the local or the wide-area path.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::Poll;
use std::time::Instant;

use farlink_config::{ConfigError, Job};
use farlink_proto::{
    Cause, Envelope, Error, Failure, FinalizeReport, Pattern, RankSet, RankStatistics, ReceiveBuffer, ReceiveRequest,
    SendHeader, SendMode, SendRequest,
};
use parking_lot::Mutex;

use crate::activity::ActivityThread;
use crate::run_record::{RunRecorder, RunStage};
use crate::{Completion, JoinOptions, ProbeResult, ProbeScope, Request, StartError, WideAreaEndpoint};
use farlink_local::{Listeners, LocalEndpoint};
use farlink_runtime_core::Notifier;
use farlink_runtime_core::Path;
use farlink_runtime_core::SendFailures;
use farlink_runtime_core::calls::{CallTracker, CommunicatorId};
use farlink_runtime_core::{Target, split_receive};

/// A message that [`Endpoint::claim_message`] removed from matching.
#[derive(Debug)]
pub struct ClaimedMessage(Claim);

#[derive(Debug)]
enum Claim {
    Local { envelope: Envelope, sequence: u64 },
    WideArea(farlink_proto::ClaimedMessage),
}

impl From<farlink_proto::ClaimedMessage> for ClaimedMessage {
    fn from(message: farlink_proto::ClaimedMessage) -> Self {
        Self(Claim::WideArea(message))
    }
}

impl ClaimedMessage {
    /// Returns the message's envelope.
    pub fn get_envelope(&self) -> Envelope {
        match &self.0 {
            Claim::Local { envelope, .. } => *envelope,
            Claim::WideArea(message) => message.get_envelope(),
        }
    }
}

/// One rank's connection to every rank of its job. Any number of threads may use it at once.
///
/// Ranks are world ranks. Posting never blocks, and every result, also an immediate error, is that of the returned
/// [`Request`]. Dropping the endpoint without [`finalize`](Self::finalize) is, for the other ranks, this rank's death;
/// its incomplete requests then fail.
pub struct Endpoint {
    job: Arc<Job>,
    rank: u32,
    run_id: u64,
    site_ranks: Range<u32>,
    site_set: RankSet,
    /// It is dropped before the paths that it samples.
    activity: ActivityThread,
    local: LocalEndpoint,
    wide_area: WideAreaEndpoint,
    notifier: Arc<Notifier>,
    call_tracker: Arc<CallTracker>,
    /// Wildcard receives that one path has claimed, and that the other may still hold.
    decided_wildcards: (Sender<Request>, Mutex<Receiver<Request>>),
    send_failures: Arc<SendFailures>,
    /// Whether the wide area has been told the outcome of the local path's finalize.
    has_site_outcome: AtomicBool,
    /// Absent without `farlink exec`, and after finalize.
    recorder: Mutex<Option<RunRecorder>>,
}

impl Endpoint {
    /// Blocks until every rank of the job has joined, for at most the job's `join_timeout`.
    pub fn join(options: JoinOptions) -> Result<Self, StartError> {
        let options = options.apply_run_variable()?;
        let (job, rank) = (options.job.clone(), options.rank);
        if rank >= job.get_world_size() {
            let message = format!("rank {rank} is out of range: the job has {} ranks", job.get_world_size());
            return Err(ConfigError::new(message).into());
        }
        // An earlier session of this process may have finalized.
        farlink_config::preload::set_finalized(false)?;
        let site_ranks = job.sites[job.find_site_of_rank(rank)].ranks.clone();
        let recorder = RunRecorder::begin_run(options.supervisor, rank - site_ranks.start)?;
        let (notifier, call_tracker) = (Arc::new(Notifier::default()), Arc::new(CallTracker::new()?));
        let listeners = Listeners::bind_sockets(&options)?;
        let (contact, contact_options) = (listeners.encode_contact(), options.clone());
        let shared_listeners = Arc::new(Mutex::new(Some(listeners)));
        let source_listeners = shared_listeners.clone();
        // The host's LAN address may be absent now. It exists once a relay has answered.
        let contact_source = move || source_listeners.lock().as_mut()?.update_contact(&contact_options);
        let (wide_area, run) = WideAreaEndpoint::join_run(&options, contact, contact_source, notifier.clone())?;
        recorder.iter().try_for_each(|recorder| recorder.record_stage(run.id, RunStage::Joined))?;
        let listeners = shared_listeners.lock().take().expect("contact_source leaves the listeners in place");
        let local = LocalEndpoint::start_endpoint(
            &options,
            listeners,
            &run.contacts,
            wide_area.create_relay_lookup(),
            wide_area.get_budgets(),
            notifier.clone(),
        )?;
        local.set_failure_reporter(wide_area.create_failure_reporter());
        local.set_stall_handler(wide_area.create_stall_handler());
        local.wait_for_contacts();
        let activity = ActivityThread::start_thread(
            call_tracker.clone(),
            local.create_inspector(),
            wide_area.create_stall_handler(),
            local.get_ranks_per_processor(),
        )?;
        let (sender, receiver) = channel();
        let (site_set, decided_wildcards) = (site_ranks.clone().into(), (sender, Mutex::new(receiver)));
        let (run_id, send_failures) = (run.id, Arc::default());
        Ok(Self {
            job,
            rank,
            run_id,
            site_ranks,
            site_set,
            activity,
            local,
            wide_area,
            notifier,
            call_tracker,
            decided_wildcards,
            send_failures,
            has_site_outcome: AtomicBool::new(false),
            recorder: Mutex::new(recorder),
        })
    }

    /// Returns the job.
    pub fn get_job(&self) -> &Arc<Job> {
        &self.job
    }

    /// Returns this rank's world rank.
    pub fn get_rank(&self) -> u32 {
        self.rank
    }

    /// Returns the id that all ranks of this run share.
    pub fn get_run_id(&self) -> u64 {
        self.run_id
    }

    /// Returns whether `rank` belongs to this rank's site.
    #[inline]
    pub fn is_local(&self, rank: u32) -> bool {
        self.site_ranks.contains(&rank)
    }

    /// Returns the number of the site's ranks for each processor of this host, rounded up.
    #[inline]
    pub fn get_ranks_per_processor(&self) -> u32 {
        self.local.get_ranks_per_processor()
    }

    /// Returns the tracker in which the front end records this rank's calls.
    #[inline]
    pub fn get_call_tracker(&self) -> &Arc<CallTracker> {
        &self.call_tracker
    }

    /// Returns the local path, for its native channel.
    #[inline]
    pub fn get_local(&self) -> &LocalEndpoint {
        &self.local
    }

    /// Sets the function that names communicators in `farlink status`. It runs on one of Farlink's threads.
    pub fn set_name_source(&self, find_name: fn(CommunicatorId) -> Option<String>) {
        self.activity.set_name_source(find_name);
    }

    /// Returns the wide-area path, for its declared failures and for probes that skip the local path.
    pub fn get_wide_area(&self) -> &WideAreaEndpoint {
        &self.wide_area
    }

    /// Posts a send to any rank, including this one. If it fails and nothing takes its completion, finalize reports that.
    pub fn post_send(&self, send: SendRequest) -> Request {
        let mut request =
            if self.is_local(send.destination) { self.local.post_send(send) } else { self.wide_area.post_send(send) };
        if !request.has_succeeded_mut() {
            request.track_send_failure(&self.send_failures);
        }
        request
    }

    /// Like [`post_send`](Self::post_send), but returns the error of a send that this rank itself refuses: beyond the
    /// limit of outstanding sends, or after finalize has begun.
    pub fn post_checked_send(&self, send: SendRequest) -> Result<Request, Error> {
        let mut request = self.post_send(send);
        if request.has_succeeded_mut() {
            return Ok(request);
        }
        match request.find_error() {
            Some(error @ (Error::TooManySends { .. } | Error::NotRunning)) => {
                request.take_completion();
                Err(error)
            }
            _ => Ok(request),
        }
    }

    /// Posts a receive. One with a wildcard source is posted on each path that serves a member of its group, and one
    /// with a gate only on the wide-area path.
    pub fn post_receive(&self, receive: ReceiveRequest) -> Request {
        let (uses_local, uses_wide_area) = self.select_paths(&receive.pattern, receive.group.as_deref());
        if !uses_local || receive.gate.is_some() {
            return self.wide_area.post_receive(receive);
        }
        if uses_wide_area {
            return self.post_split_receive(receive, [Path::Local, Path::WideArea]);
        }
        let request = Request::new();
        self.local.post_receive(receive, Target::Request(request.clone()));
        request
    }

    /// Like [`post_receive`](Self::post_receive), but a message that has arrived from another site precedes a site-local one.
    pub fn post_remote_first_receive(&self, receive: ReceiveRequest) -> Request {
        let (pattern, group) = (&receive.pattern, receive.group.as_deref());
        // After an error of the wide area, a site-local message still matches.
        if self.select_paths(pattern, group) != (true, true)
            || !matches!(self.wide_area.probe_message(pattern, group, ProbeScope::Payload), Ok(Poll::Ready(Some(_))))
        {
            return self.post_receive(receive);
        }
        self.post_split_receive(receive, [Path::WideArea, Path::Local])
    }

    fn post_split_receive(&self, receive: ReceiveRequest, paths: [Path; 2]) -> Request {
        self.remove_decided_wildcards();
        let request = Request::new();
        let branches = split_receive(receive, &request, paths, self.decided_wildcards.0.clone());
        for (index, (path, (receive, branch))) in paths.into_iter().zip(branches).enumerate() {
            match path {
                Path::Local => self.local.post_receive(receive, Target::Wildcard(branch.clone())),
                Path::WideArea => self.wide_area.post_targeted_receive(receive, Target::Wildcard(branch.clone())),
            }
            if branch.is_decided() {
                if index > 0 {
                    // Another thread may have drained `decided_wildcards` before the receive had its id on this path.
                    self.cancel_receive(&request);
                }
                break;
            }
        }
        request
    }

    /// Sends a small message without a request, if that is possible at once. `fill` may be called to
    /// write the packed message. After `false`, nothing has happened, and the caller posts the send.
    #[inline]
    pub fn try_send(&self, header: SendHeader, fill: impl FnOnce(&mut [u8])) -> bool {
        let SendHeader { destination, context, tag, mode, length, .. } = header;
        if !self.is_local(destination) {
            return self.wide_area.try_send(header, fill);
        }
        mode != SendMode::Synchronous
            && self.local.try_send(destination, &Envelope { source: self.rank, context, tag, length }, fill)
    }

    /// Receives a small site-local message without a request, if it arrives within microseconds. `write` then gets the
    /// packed message, of at most `capacity` bytes. After `None`, nothing has matched, and the caller posts the receive.
    #[inline]
    pub fn try_receive(
        &self,
        pattern: &Pattern,
        group: Option<&RankSet>,
        capacity: u64,
        write: impl FnMut(&[u8]),
    ) -> Option<Envelope> {
        let is_local = self.select_paths(pattern, group) == (true, false);
        if is_local { self.local.try_receive(pattern, group, capacity, write).ok() } else { None }
    }

    /// Completes an unmatched receive with [`Error::Cancelled`]. Any other operation continues.
    pub fn cancel_receive(&self, request: &Request) {
        self.local.cancel_receive(request);
        self.wide_area.cancel_receive(request);
    }

    /// Like [`cancel_receive`](Self::cancel_receive), for a program that reads the outcome. A receive that may match a
    /// predecessor of a message that the program has seen completes only once that is decided. The call never waits.
    pub fn request_cancellation(&self, request: &Request) {
        if !self.wide_area.request_cancellation(request) {
            self.local.cancel_receive(request);
        }
    }

    /// Returns [`Error::PeerFinalized`] for an unmatched wildcard receive that nothing but a future send of this rank to
    /// itself can match. Only a caller that is about to block can tell whether such a send may follow.
    #[inline]
    pub fn find_stall(&self, request: &Request) -> Option<Error> {
        if request.is_exhausted() { self.local.find_stall(request) } else { None }
    }

    /// Completes a receive with the error of [`find_stall`](Self::find_stall), and returns whether there was one.
    #[inline]
    pub fn fail_stalled_receive(&self, request: &Request) -> bool {
        request.is_exhausted() && self.local.fail_stalled_receive(request)
    }

    /// Returns the envelope of a message that a receive with these parameters could match now. It never waits.
    pub fn poll_probe(&self, pattern: &Pattern, group: Option<&RankSet>, scope: ProbeScope) -> ProbeResult<Envelope> {
        let (uses_local, uses_wide_area) = self.select_paths(pattern, group);
        if uses_local && let Some((envelope, _)) = self.local.probe_message(pattern, group, false)? {
            return Ok(Poll::Ready(Some(envelope)));
        }
        if uses_wide_area { self.wide_area.probe_message(pattern, group, scope) } else { Ok(Poll::Ready(None)) }
    }

    /// Like [`poll_probe`](Self::poll_probe), but removes the message from matching.
    pub fn poll_claim(
        &self,
        pattern: &Pattern,
        group: Option<&RankSet>,
        scope: ProbeScope,
    ) -> ProbeResult<ClaimedMessage> {
        let (uses_local, uses_wide_area) = self.select_paths(pattern, group);
        if uses_local && let Some((envelope, sequence)) = self.local.probe_message(pattern, group, true)? {
            return Ok(Poll::Ready(Some(ClaimedMessage(Claim::Local { envelope, sequence }))));
        }
        let message =
            if uses_wide_area { self.wide_area.claim_message(pattern, group, scope)? } else { Poll::Ready(None) };
        Ok(message.map(|message| message.map(ClaimedMessage::from)))
    }

    /// Repeats [`poll_probe`](Self::poll_probe) while it is pending. A site-local message that matches ends the wait.
    pub fn probe_message(&self, pattern: &Pattern, group: Option<&RankSet>) -> Result<Option<Envelope>, Error> {
        self.wait_for_probe(|| self.poll_probe(pattern, group, ProbeScope::Envelope))
    }

    /// Like [`probe_message`](Self::probe_message), but removes the message from matching.
    pub fn claim_message(&self, pattern: &Pattern, group: Option<&RankSet>) -> Result<Option<ClaimedMessage>, Error> {
        self.wait_for_probe(|| self.poll_claim(pattern, group, ProbeScope::Envelope))
    }

    fn wait_for_probe<T>(&self, poll: impl Fn() -> ProbeResult<T>) -> Result<Option<T>, Error> {
        let mut result = poll();
        loop {
            if let Poll::Ready(found) = result? {
                return Ok(found);
            }
            result = Ok(Poll::Pending);
            self.wait_until(None, || {
                result = poll();
                !matches!(result, Ok(Poll::Pending))
            });
        }
    }

    /// Receives a claimed message. After [`Error::Truncated`] the claim is still valid.
    pub fn post_claimed_receive(&self, message: &ClaimedMessage, buffer: Box<dyn ReceiveBuffer>) -> Request {
        match &message.0 {
            Claim::Local { envelope, sequence } => {
                self.local.post_claimed_receive((envelope.source, *sequence), buffer)
            }
            Claim::WideArea(message) => self.wide_area.post_claimed_receive(message, buffer),
        }
    }

    /// Fails if a member of `group` at this site has failed, or a declared failure applies between members at two sites.
    pub fn check_group(&self, group: &RankSet) -> Result<(), Error> {
        self.local.check_group(group)?;
        if self.site_set.contains_all(group) { Ok(()) } else { self.wide_area.check_group(group) }
    }

    /// Calls `handler` once, when the local path has lost a rank of this site, which may be now. It runs under the
    /// local path's lock, so it must not block or call the endpoint.
    pub fn set_site_failure_handler(&self, handler: impl FnOnce(&Cause) + Send + 'static) {
        self.local.set_failure_handler(Box::new(handler));
    }

    /// Passes `token`, of at most 256 bytes, to the next rank around the site. Unlike a message, it also travels between
    /// ranks that are finalizing. It replaces a token that that rank has not taken.
    pub fn pass_site_token(&self, token: Vec<u8>) {
        self.local.pass_token(token.into());
    }

    /// Returns the token from the previous rank. Its arrival makes [`wait_until`](Self::wait_until) evaluate its condition.
    pub fn take_site_token(&self) -> Option<Box<[u8]>> {
        self.local.take_token()
    }

    /// Waits until `condition` holds or `deadline` passes, and returns the last value of `condition`.
    ///
    /// The thread spins for a bounded time, during which it moves site-local data itself, and then sleeps.
    /// `condition` is evaluated again after each completion, new unmatched message, declared failure and call of
    /// [`notify_waiters`](Self::notify_waiters). No lock is held meanwhile, so it may call the endpoint.
    #[inline]
    pub fn wait_until(&self, deadline: Option<Instant>, condition: impl FnMut() -> bool) -> bool {
        self.wide_area.flush_posts();
        self.local.wait_until(deadline, condition)
    }

    /// Like [`wait_until`](Self::wait_until), but without spinning.
    pub fn sleep_until(&self, deadline: Option<Instant>, condition: impl FnMut() -> bool) -> bool {
        self.local.sleep_until(deadline, condition)
    }

    /// Like [`sleep_until`](Self::sleep_until), but only `notifier` makes the thread evaluate `condition` again.
    pub fn sleep_on_notifier(
        &self,
        notifier: &Notifier,
        deadline: Option<Instant>,
        condition: impl FnMut() -> bool,
    ) -> bool {
        self.local.sleep_on_notifier(notifier, deadline, condition)
    }

    /// Waits for `request`, and returns its outcome. A [stalled](Self::find_stall) receive fails.
    ///
    /// # Panics
    ///
    /// If the outcome has already been taken.
    #[inline]
    pub fn wait_request(&self, request: &mut Request) -> Completion {
        self.wait_until(None, || {
            request.is_complete() || (self.fail_stalled_receive(request) && request.is_complete())
        });
        request.take_completion_mut().expect("the request's completion was already taken")
    }

    /// Makes every thread in [`wait_until`](Self::wait_until) evaluate its condition again.
    pub fn notify_waiters(&self) {
        self.notifier.notify_all();
    }

    /// Moves a bounded amount of site-local data. It lowers the latency of a loop that only tests requests. Returns
    /// whether anything has moved.
    #[inline]
    pub fn poll_progress(&self) -> bool {
        self.wide_area.flush_posts();
        self.local.poll_progress()
    }

    /// Moves site-local data until nothing moves. Every completed send of this rank to itself has then arrived.
    pub fn drain_local_input(&self) {
        self.local.drain_input();
    }

    /// Fails every cross-site operation of the job. Site-local traffic continues.
    pub fn revoke_job(&self) {
        self.wide_area.revoke_job();
    }

    /// Like [`revoke_job`](Self::revoke_job), for a process that is about to exit with `code`. It waits up to one
    /// second for a relay to confirm the declared failure.
    pub fn abort_job(&self, code: i32) {
        self.wide_area.abort_job(code);
    }

    /// Cancels the unmatched receives, rejects the unmatched messages, and refuses new operations.
    pub fn begin_finalize(&self) {
        self.activity.begin_finalize();
        self.local.begin_finalize();
        self.wide_area.begin_finalize(false);
    }

    /// Like [`begin_finalize`](Self::begin_finalize), for a front end that has more to do between the report and
    /// [`finalize`](Self::finalize). The site's ranks monitor each other until all of them have called that.
    ///
    /// Posted receives still match. Once there is a report, no further message arrives.
    pub fn begin_staged_finalize(&self) {
        self.activity.begin_finalize();
        self.local.begin_staged_finalize();
        self.wide_area.begin_finalize(true);
    }

    /// Returns the report once the messages of every live rank have arrived. Call it until then, because it passes the
    /// progress of each path to the other: the other sites wait for this one's outcome.
    pub fn get_finalize_report(&self) -> Option<FinalizeReport> {
        let is_job_closed = self.wide_area.is_job_closed();
        let local = self.local.get_finalize_report(is_job_closed)?;
        let failure = local.error.as_ref().and_then(|error| self.create_site_failure(error));
        // A rank that settled before the job is closed would let the last rank succeed across a cut of any earlier time.
        if (is_job_closed || failure.is_some()) && !self.has_site_outcome.swap(true, Ordering::Relaxed) {
            if failure.is_none() {
                self.wide_area.check_unreceived_messages(&self.local.get_unreceived_messages());
            }
            self.wide_area.record_site_outcome(failure);
        }
        let wide_area = self.wide_area.get_finalize_report()?;
        let unreceived_message_count = local.unreceived_message_count + wide_area.unreceived_message_count;
        let errors = local.error.into_iter().chain(wide_area.error).chain(self.send_failures.list_errors());
        // A failure is the cause of the rejections that follow it.
        let error = errors.min_by_key(|error| !matches!(error, Error::Failed(_)));
        Some(FinalizeReport { error, unreceived_message_count })
    }

    /// Waits until this rank's messages have arrived and every live rank has finalized. It can still publish failures.
    pub fn wait_for_finalize(&self) -> FinalizeReport {
        self.begin_finalize();
        self.local.end_staged_finalize();
        let mut report = None;
        self.wait_until(None, || {
            report = self.get_finalize_report();
            report.is_some()
        });
        report.expect("the wait has no deadline")
    }

    /// Waits as [`Self::wait_for_finalize`] does, then stops the threads.
    pub fn finalize(&self) -> FinalizeReport {
        let report = self.wait_for_finalize();
        self.activity.stop_thread();
        self.local.stop_endpoint();
        self.wide_area.stop_endpoint();
        // After a failure, `farlink exec` reports the exit, which a relay with this rank's confirmation ignores.
        let has_succeeded = !matches!(report.error, Some(Error::Failed(_)));
        let _ = farlink_config::preload::set_finalized(has_succeeded);
        if let Some(recorder) = self.recorder.lock().take().filter(|_| has_succeeded) {
            let _ = recorder.record_stage(self.run_id, RunStage::Finalized);
        }
        report
    }

    /// Tells `farlink exec` that the program has got a failure of the job, so that an abort's code replaces its status.
    pub fn record_failed_call(&self) {
        if let Some(recorder) = &*self.recorder.lock() {
            let _ = recorder.record_stage(self.run_id, RunStage::CallFailed);
        }
    }

    /// Returns the counters and gauges of the wide-area path.
    pub fn get_statistics(&self) -> RankStatistics {
        self.wide_area.get_statistics()
    }

    /// Returns the declared failure of a failure of the local path, which separates no rank from one at another site.
    fn create_site_failure(&self, error: &Error) -> Option<Failure> {
        let Error::Failed(cause) = error else { return None };
        let (first, second) = match **cause {
            Cause::Unreachable { source, destination, .. } => (source.into(), destination.into()),
            Cause::Exited { rank, .. } => (rank.into(), self.site_set.clone()),
            _ => unreachable!("the local path detects only timeouts and exits"),
        };
        Some(Failure { first, second, cause: Cause::clone(cause) })
    }

    /// Returns whether the local path, and whether the wide-area path, can have a message for `pattern`.
    #[inline]
    fn select_paths(&self, pattern: &Pattern, group: Option<&RankSet>) -> (bool, bool) {
        match (pattern.source, group) {
            (Some(source), _) => (self.is_local(source), !self.is_local(source)),
            (None, Some(group)) => (group.overlaps(&self.site_set), !self.site_set.contains_all(group)),
            (None, None) => (true, self.job.sites.len() > 1),
        }
    }

    /// A path drops a lost wildcard receive when a message matches it, which may never happen.
    fn remove_decided_wildcards(&self) {
        if let Some(requests) = self.decided_wildcards.1.try_lock() {
            requests.try_iter().for_each(|request| self.cancel_receive(&request));
        }
    }
}
