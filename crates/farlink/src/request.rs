//! Non-blocking operations and their completion.

use std::any::Any;
use std::fmt;
use std::time::Instant;

use farlink_runtime::CompletionQueue;
use farlink_runtime::calls::Function;

use crate::point_to_point::StatusCheck;
use crate::tracking::{WAIT, track_wait};
use crate::{Communicator, Result, Source, Status, Tag};

/// The outcome of a non-blocking operation.
#[derive(Debug)]
#[must_use = "the operation may have failed"]
pub struct Completion<B> {
    /// The operation's buffer. It is returned after a failure too.
    pub buffer: B,
    /// The description of the message, or the failure.
    pub result: Result<Status>,
    /// The time at which the operation completed, which may be long before the program waited for it.
    pub completed_at: Instant,
}

/// A send or receive in progress, which holds the buffer `B`.
///
/// Dropping the request of an owned buffer lets a send continue, and cancels a receive unless it has matched.
/// [`finalize_job`](crate::Session::finalize_job) reports the failure of a send that the program has not waited for.
/// The operations of a [`Scope`](crate::Scope) continue until the scope ends.
pub struct Request<B> {
    communicator: Communicator,
    operation: farlink_runtime::Request,
    check_status: StatusCheck,
    recover_buffer: fn(Box<dyn Any + Send>) -> B,
    cancels_on_drop: bool,
}

impl<B> Request<B> {
    pub(crate) fn new(
        communicator: &Communicator,
        operation: farlink_runtime::Request,
        check_status: StatusCheck,
        recover_buffer: fn(Box<dyn Any + Send>) -> B,
    ) -> Self {
        Self { communicator: communicator.clone(), operation, check_status, recover_buffer, cancels_on_drop: false }
    }

    pub(crate) fn with_cancel_on_drop(mut self) -> Self {
        self.cancels_on_drop = true;
        self
    }

    /// Waits for the operation to complete.
    ///
    /// A receive from [`Source::Any`](crate::Source::Any) fails with [`Error::PeerFinalized`](crate::Error) if the other
    /// members have all finalized, and no send that this rank has started to itself matches it.
    pub fn wait_completion(mut self) -> Completion<B> {
        let endpoint = self.communicator.get_endpoint();
        let completion = track_wait(endpoint, &WAIT, || endpoint.wait_request(&mut self.operation));
        self.convert_completion(completion)
    }

    /// Like [`wait_completion`](Self::wait_completion), for the blocking `function` that has started this operation.
    pub(crate) fn wait_in_call(mut self, function: &'static Function, peer: Source, tag: Tag) -> Result<Status> {
        let wait = || self.communicator.get_endpoint().wait_request(&mut self.operation);
        let completion = self.communicator.track_wait(function, peer, tag, wait);
        self.convert_completion(completion).result
    }

    fn convert_completion(&self, completion: farlink_runtime::Completion) -> Completion<B> {
        let result = self.communicator.convert_result(completion.result).and_then(self.check_status);
        Completion { buffer: (self.recover_buffer)(completion.buffer), result, completed_at: completion.time }
    }

    /// Returns whether the operation has completed, so that [`wait_completion`](Self::wait_completion) returns at once.
    pub fn test_completion(&self) -> bool {
        self.operation.is_complete() || {
            self.communicator.get_endpoint().poll_progress();
            self.operation.is_complete()
        }
    }

    /// Completes a receive with [`Error::Cancelled`](crate::Error), unless it has matched. A send continues.
    /// It never waits, and the receive may still match while the predecessors of a received message are on their way.
    pub fn cancel_receive(&self) {
        self.communicator.get_endpoint().request_cancellation(&self.operation);
    }
}

impl<B> Drop for Request<B> {
    fn drop(&mut self) {
        if self.cancels_on_drop && !self.operation.is_complete() {
            self.communicator.get_endpoint().cancel_receive(&self.operation);
        }
    }
}

impl<B> fmt::Debug for Request<B> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.operation.fmt(formatter)
    }
}

/// Requests of one session, each with a key `K`, that are returned in order of completion.
///
/// The cost of a completion does not depend on the number of requests.
///
/// ```no_run
/// # let world = farlink::Session::join_job()?.get_world();
/// let mut receives = farlink::RequestSet::new();
/// for source in 1..world.get_size() {
///     receives.insert(source, world.start_receive(source, 7, vec![0.0f64; 1000])?);
/// }
/// while let Some((source, completion)) = receives.wait_any() {
///     completion.result?;
///     println!("rank {source} sent {}", completion.buffer[0]);
/// }
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct RequestSet<K, B> {
    queue: CompletionQueue<(K, Request<B>)>,
    /// Any communicator of the session.
    communicator: Option<Communicator>,
    /// Whether every request has been found stalled since the last insertion, which spares the next failure that search.
    is_stalled: bool,
}

impl<K, B> RequestSet<K, B> {
    /// Creates an empty set.
    pub fn new() -> Self {
        Self { queue: CompletionQueue::default(), communicator: None, is_stalled: false }
    }

    /// Adds `request`. Keys need not be unique.
    ///
    /// # Panics
    ///
    /// Panics if an earlier request belonged to another session.
    pub fn insert(&mut self, key: K, request: Request<B>) {
        let endpoint = self.communicator.get_or_insert_with(|| request.communicator.clone()).get_endpoint();
        assert!(std::ptr::eq(endpoint, request.communicator.get_endpoint()), "request belongs to another session");
        self.is_stalled = false;
        self.queue.insert_request(&request.operation.clone(), (key, request));
    }

    /// Returns the number of requests.
    pub fn len(&self) -> usize {
        self.queue.count_requests()
    }

    /// Returns whether the set has no request.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Removes a completed request, if there is one.
    pub fn test_any(&mut self) -> Option<(K, Completion<B>)> {
        let (key, request) = self.queue.pop_completed().or_else(|| {
            self.communicator.as_ref()?.get_endpoint().poll_progress();
            self.queue.pop_completed()
        })?;
        Some((key, request.wait_completion()))
    }

    /// Waits for a request to complete, and removes it. Returns `None` if the set is empty.
    ///
    /// If only wildcard receives remain whose other sources have finalized, one fails as in [`Request::wait_completion`].
    pub fn wait_any(&mut self) -> Option<(K, Completion<B>)> {
        if self.is_empty() { None } else { self.wait_next(None) }
    }

    /// Waits for a request to complete, and removes it. Returns `None` at `deadline`, or at once if the set is empty.
    pub fn wait_any_until(&mut self, deadline: Instant) -> Option<(K, Completion<B>)> {
        if self.is_empty() { None } else { self.wait_next(Some(deadline)) }
    }

    /// Waits for every request, also after one has failed. Returns the outcomes in order of completion.
    #[must_use = "an operation may have failed"]
    pub fn wait_all(&mut self) -> Vec<(K, Completion<B>)> {
        std::iter::from_fn(|| self.wait_any()).collect()
    }

    /// Cancels every receive that has not matched. The requests stay in the set.
    pub fn cancel_receives(&self) {
        self.queue.iter_values().for_each(|(_, request)| request.cancel_receive());
    }

    fn wait_next(&mut self, deadline: Option<Instant>) -> Option<(K, Completion<B>)> {
        let mut entry = None;
        let endpoint = self.communicator.as_ref()?.get_endpoint();
        let condition = || {
            entry = entry.take().or_else(|| self.queue.pop_completed());
            if entry.is_some() || deadline.is_some() {
                return entry.is_some();
            }
            self.is_stalled = self.is_stalled
                || self.queue.find_value(|(_, request)| endpoint.find_stall(&request.operation).is_none()).is_none();
            // A receive that this rank's own message has matched since the search completes first. No receive is stalled
            // while such a message is in transit, which may outlast the drain.
            let is_stalled = |(_, request): &(K, Request<B>)| endpoint.find_stall(&request.operation).is_some();
            if self.is_stalled && self.queue.find_value(is_stalled).is_some() {
                endpoint.drain_local_input();
                entry = self.queue.pop_completed().or_else(|| {
                    self.queue.find_value(|(_, request)| endpoint.fail_stalled_receive(&request.operation));
                    self.queue.pop_completed()
                });
            }
            entry.is_some()
        };
        // A wait with a deadline ends by itself.
        match deadline {
            Some(_) => endpoint.wait_until(deadline, condition),
            None => track_wait(endpoint, &WAIT, || endpoint.wait_until(None, condition)),
        };
        entry.map(|(key, request)| (key, request.wait_completion()))
    }
}

impl<K, B> Default for RequestSet<K, B> {
    fn default() -> Self {
        Self::new()
    }
}

impl<K, B> fmt::Debug for RequestSet<K, B> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("RequestSet").field("len", &self.len()).finish()
    }
}
