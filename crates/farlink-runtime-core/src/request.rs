//! The handle of a posted operation.

use std::any::Any;
use std::fmt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::Waker;
use std::time::Instant;

use farlink_proto::{Envelope, Error};
use parking_lot::Mutex;
// Without weak references, a drop is one atomic update and a test for the last owner is none.
use triomphe::Arc;

use crate::send_failures::SendFailures;

/// The outcome of an operation.
#[derive(Debug)]
pub struct Completion {
    /// The envelope of the message that was sent or received.
    pub result: Result<Envelope, Error>,
    /// The posted buffer. The endpoint no longer accesses it.
    pub buffer: Box<dyn Any + Send>,
    /// The time at which the operation completed, which precedes the wake-up of any waiting thread.
    pub time: Instant,
}

/// One of an endpoint's two paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    /// Between the ranks of one site.
    Local,
    /// Through the relays.
    WideArea,
}

/// A posted send or receive. Dropping every clone detaches the operation, which then continues and drops its buffer.
#[derive(Clone)]
pub struct Request(Arc<Shared>);

struct Shared {
    is_complete: AtomicBool,
    /// Whether this is a wildcard receive that only a send of the rank to itself can still match.
    is_exhausted: AtomicBool,
    /// The id of a receive on each [`Path`], or `NO_ID`.
    receive_ids: [AtomicU64; 2],
    /// The sequence number of a send above `MAX_UNRECEIVED_LENGTH`, or `NO_ID`.
    send_sequence: AtomicU64,
    outcome: Mutex<Outcome>,
}

const NO_ID: u64 = u64::MAX;

#[derive(Default)]
struct Outcome {
    completion: Option<Completion>,
    waker: Option<Waker>,
    wakes_when_exhausted: bool,
    /// Holds the failure of a send from its completion until that is taken.
    send_failures: Option<std::sync::Arc<SendFailures>>,
}

impl Outcome {
    #[inline]
    fn find_error(&self) -> Option<&Error> {
        self.completion.as_ref()?.result.as_ref().err()
    }

    #[inline]
    fn record_send_failure(&self) {
        if let Some((failures, error)) = self.send_failures.as_ref().zip(self.find_error()) {
            failures.add_failure(error);
        }
    }

    #[inline]
    fn take_completion(&mut self) -> Option<Completion> {
        if let Some((failures, error)) = self.send_failures.as_ref().zip(self.find_error()) {
            failures.remove_failure(error);
        }
        self.completion.take()
    }
}

impl Request {
    /// Creates an incomplete request.
    #[allow(clippy::new_without_default, reason = "a request that no path holds would never complete")]
    #[inline]
    pub fn new() -> Self {
        Self::with_completion(None)
    }

    /// Creates the request of an operation that has completed within its posting call.
    #[inline]
    pub fn new_complete(envelope: Envelope, buffer: Box<dyn Any + Send>) -> Self {
        Self::with_completion(Some(Completion { result: Ok(envelope), buffer, time: Instant::now() }))
    }

    #[inline]
    fn with_completion(completion: Option<Completion>) -> Self {
        let (is_complete, receive_ids) = (AtomicBool::new(completion.is_some()), [NO_ID; 2].map(AtomicU64::new));
        let outcome = Mutex::new(Outcome { completion, ..Outcome::default() });
        let (is_exhausted, send_sequence) = (AtomicBool::new(false), AtomicU64::new(NO_ID));
        Self(Arc::new(Shared { is_complete, is_exhausted, receive_ids, send_sequence, outcome }))
    }

    /// See [`farlink_codec::prefetch_value`].
    #[inline]
    pub fn prefetch_state(&self) {
        farlink_codec::prefetch_value(&*self.0);
    }

    /// Returns whether the operation has completed. It is one atomic load.
    #[inline]
    pub fn is_complete(&self) -> bool {
        self.0.is_complete.load(Ordering::Acquire)
    }

    /// Returns the outcome to the first caller after the operation has completed.
    #[inline]
    pub fn take_completion(&self) -> Option<Completion> {
        if self.is_complete() { self.0.outcome.lock().take_completion() } else { None }
    }

    /// Like [`take_completion`](Self::take_completion), but without a lock if this is the only handle.
    #[inline]
    pub fn take_completion_mut(&mut self) -> Option<Completion> {
        match Arc::get_mut(&mut self.0) {
            Some(shared) => shared.outcome.get_mut().take_completion(),
            None => self.take_completion(),
        }
    }

    /// Returns whether [`take_completion`](Self::take_completion) has returned the outcome.
    pub fn is_completion_taken(&self) -> bool {
        self.is_complete() && self.0.outcome.lock().completion.is_none()
    }

    /// Wakes `waker` once the operation has completed, which may be now. It replaces an earlier waker.
    ///
    /// The waker runs under a lock of the endpoint, so it must not block or call the endpoint. Threads in
    /// [`Endpoint::wait_until`](crate::Endpoint::wait_until) evaluate their conditions after it has run.
    pub fn set_waker(&self, waker: Waker) {
        self.store_waker(waker, false);
    }

    /// Like [`set_waker`](Self::set_waker), but wakes earlier if the receive becomes [exhausted](Self::is_exhausted).
    pub fn set_stall_waker(&self, waker: Waker) {
        self.store_waker(waker, true);
    }

    fn store_waker(&self, waker: Waker, wakes_when_exhausted: bool) {
        let mut outcome = self.0.outcome.lock();
        if self.is_complete() || (wakes_when_exhausted && self.is_exhausted()) {
            drop(outcome);
            waker.wake();
        } else {
            (outcome.waker, outcome.wakes_when_exhausted) = (Some(waker), wakes_when_exhausted);
        }
    }

    /// Returns whether this is a wildcard receive whose other sources all finalized while it was unmatched. It stays
    /// posted, because the rank may send to itself: see [`Endpoint::find_stall`](crate::Endpoint::find_stall).
    #[inline]
    pub fn is_exhausted(&self) -> bool {
        self.0.is_exhausted.load(Ordering::Acquire)
    }

    /// The caller then notifies the endpoint's waiters.
    pub fn set_exhausted(&self) {
        let mut outcome = self.0.outcome.lock();
        self.0.is_exhausted.store(true, Ordering::Release);
        let waker = if outcome.wakes_when_exhausted { outcome.waker.take() } else { None };
        drop(outcome);
        if let Some(waker) = waker {
            waker.wake();
        }
    }

    /// Returns the error of a completion that has not been taken.
    pub fn find_error(&self) -> Option<Error> {
        if self.is_complete() { self.0.outcome.lock().find_error().cloned() } else { None }
    }

    /// Returns whether this is the only handle of an operation that has succeeded. It takes no lock.
    #[inline]
    pub fn has_succeeded_mut(&mut self) -> bool {
        let completion = Arc::get_mut(&mut self.0).and_then(|shared| shared.outcome.get_mut().completion.as_ref());
        completion.is_some_and(|completion| completion.result.is_ok())
    }

    /// Keeps a present or later failure of this send in `failures`, until its completion is taken.
    pub fn track_send_failure(&self, failures: &std::sync::Arc<SendFailures>) {
        let mut outcome = self.0.outcome.lock();
        outcome.send_failures = Some(failures.clone());
        outcome.record_send_failure();
    }

    /// Stores the outcome. The caller then notifies the endpoint's waiters.
    #[inline]
    pub fn set_completion(&self, result: Result<Envelope, Error>, buffer: Box<dyn Any + Send>) {
        self.set_completion_at(Instant::now(), result, buffer);
    }

    /// Like [`set_completion`](Self::set_completion), with a `time` that a batch of completions shares.
    #[inline]
    pub fn set_completion_at(&self, time: Instant, result: Result<Envelope, Error>, buffer: Box<dyn Any + Send>) {
        let mut outcome = self.0.outcome.lock();
        outcome.completion = Some(Completion { result, buffer, time });
        outcome.record_send_failure();
        self.0.is_complete.store(true, Ordering::Release);
        let waker = outcome.waker.take();
        drop(outcome);
        if let Some(waker) = waker {
            waker.wake();
        }
    }

    /// Records the `id` under which `path` holds this receive, for a cancellation.
    #[inline]
    pub fn set_receive_id(&self, path: Path, id: u64) {
        self.0.receive_ids[path as usize].store(id, Ordering::Relaxed);
    }

    /// Records the message's `sequence` within its rank pair.
    pub fn set_send_sequence(&self, sequence: u64) {
        self.0.send_sequence.store(sequence, Ordering::Relaxed);
    }

    /// Returns the sequence number for [`farlink_proto::create_cancellation`], if this is a send that is too long to stay
    /// unreceived.
    #[inline]
    pub fn get_send_sequence(&self) -> Option<u64> {
        Some(self.0.send_sequence.load(Ordering::Relaxed)).filter(|sequence| *sequence != NO_ID)
    }

    /// Returns the id from `set_receive_id`, if `path` holds this receive.
    pub fn get_receive_id(&self, path: Path) -> Option<u64> {
        Some(self.0.receive_ids[path as usize].load(Ordering::Relaxed)).filter(|id| *id != NO_ID)
    }
}

impl fmt::Debug for Request {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Request").field("is_complete", &self.is_complete()).finish()
    }
}
