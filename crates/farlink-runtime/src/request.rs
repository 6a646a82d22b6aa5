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
pub(crate) enum Path {
    Local,
    WideArea,
}

/// A posted send or receive. Dropping every clone detaches the operation, which then continues and drops its buffer.
#[derive(Clone)]
pub struct Request(Arc<Shared>);

struct Shared {
    is_complete: AtomicBool,
    /// The id of a receive on each [`Path`], or `NO_ID`.
    receive_ids: [AtomicU64; 2],
    outcome: Mutex<Outcome>,
}

const NO_ID: u64 = u64::MAX;

struct Outcome {
    completion: Option<Completion>,
    waker: Option<Waker>,
}

impl Request {
    #[inline]
    pub(crate) fn new() -> Self {
        Self::with_completion(None)
    }

    /// Creates the request of an operation that has completed within its posting call.
    #[inline]
    pub(crate) fn new_complete(envelope: Envelope, buffer: Box<dyn Any + Send>) -> Self {
        Self::with_completion(Some(Completion { result: Ok(envelope), buffer, time: Instant::now() }))
    }

    #[inline]
    fn with_completion(completion: Option<Completion>) -> Self {
        let (is_complete, receive_ids) = (AtomicBool::new(completion.is_some()), [NO_ID; 2].map(AtomicU64::new));
        Self(Arc::new(Shared { is_complete, receive_ids, outcome: Mutex::new(Outcome { completion, waker: None }) }))
    }

    /// Returns whether the operation has completed. It is one atomic load.
    #[inline]
    pub fn is_complete(&self) -> bool {
        self.0.is_complete.load(Ordering::Acquire)
    }

    /// Returns the outcome to the first caller after the operation has completed.
    #[inline]
    pub fn take_completion(&self) -> Option<Completion> {
        if self.is_complete() { self.0.outcome.lock().completion.take() } else { None }
    }

    /// Like [`take_completion`](Self::take_completion), but without a lock if this is the only handle.
    #[inline]
    pub(crate) fn take_completion_mut(&mut self) -> Option<Completion> {
        match Arc::get_mut(&mut self.0) {
            Some(shared) => shared.outcome.get_mut().completion.take(),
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
        let mut outcome = self.0.outcome.lock();
        if self.is_complete() {
            drop(outcome);
            waker.wake();
        } else {
            outcome.waker = Some(waker);
        }
    }

    /// Stores the outcome. The caller then notifies the endpoint's waiters.
    #[inline]
    pub(crate) fn set_completion(&self, result: Result<Envelope, Error>, buffer: Box<dyn Any + Send>) {
        let mut outcome = self.0.outcome.lock();
        outcome.completion = Some(Completion { result, buffer, time: Instant::now() });
        self.0.is_complete.store(true, Ordering::Release);
        let waker = outcome.waker.take();
        drop(outcome);
        if let Some(waker) = waker {
            waker.wake();
        }
    }

    #[inline]
    pub(crate) fn set_receive_id(&self, path: Path, id: u64) {
        self.0.receive_ids[path as usize].store(id, Ordering::Relaxed);
    }

    pub(crate) fn get_receive_id(&self, path: Path) -> Option<u64> {
        Some(self.0.receive_ids[path as usize].load(Ordering::Relaxed)).filter(|id| *id != NO_ID)
    }
}

impl fmt::Debug for Request {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Request").field("is_complete", &self.is_complete()).finish()
    }
}
