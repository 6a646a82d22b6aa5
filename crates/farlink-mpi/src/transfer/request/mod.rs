//! Requests. That of a site-local communicator stays native. Any other is an [`Operation`] behind a generalized request,
//! which serves only as a handle that the native library can convert to Fortran.

pub mod background;
mod handle_hasher;
pub mod handle_pool;
mod native_operation;
pub mod pending;

use std::sync::Arc;
use std::task::Waker;

use farlink_runtime::calls::are_other_threads_parked;
use parking_lot::{Mutex, MutexGuard};

use self::handle_hasher::HandleHasher;
pub use self::native_operation::NativeOperation;
use self::pending::PendingSet;
use super::progress;
use crate::abi::error::{Error, Result};
use crate::abi::{Request, Slot, Status};
use crate::objects::communicator::Spanning;
use crate::state::handle_table::HandleTable;
use crate::state::session::get_session;

/// The outcome of an operation.
#[derive(Clone)]
pub struct Completion {
    pub status: Status,
    pub result: Result<()>,
}

impl From<Result<()>> for Completion {
    fn from(result: Result<()>) -> Self {
        Self { status: Status::create_empty(), result }
    }
}

/// A message that fails the run if it stays unreceived, unless the program cancels its send.
pub struct LongSend {
    /// World rank.
    pub destination: u32,
    pub sequence: u64,
}

/// Work in progress. Its methods run on the program's threads, inside MPI calls.
pub trait Operation: Send {
    /// Advances the operation without blocking. It is not called again once it has returned a completion.
    fn poll_completion(&mut self) -> Option<Completion>;

    /// Asks the operation to complete early, as cancelled. Only receives can.
    fn request_cancellation(&mut self) {}

    /// Returns the message of a send above `MAX_UNRECEIVED_LENGTH`, once the send has left the post queue.
    fn find_long_send(&self) -> Option<LongSend> {
        None
    }

    /// Tells a pending operation that the program has freed its request.
    fn detach_operation(&mut self) {}

    /// Lets a pending send continue from a copy, without an owner. Returns whether the program's buffer is now unused.
    fn continue_from_copy(&mut self) -> bool {
        false
    }

    /// Returns the error for a wait that only this operation could end, if its peer has finalized. The operation is
    /// still pending otherwise, because the program may cancel it.
    fn find_stall(&self) -> Option<Error> {
        None
    }

    /// Returns whether the operation advances only when it is polled. Every wait of Farlink's then polls it.
    fn needs_polling(&self) -> bool {
        self.has_deferred_store()
    }

    /// Returns whether only a poll copies a received message to the program's buffer. Other threads wait for such a
    /// poll, so it must not call back into the program.
    fn has_deferred_store(&self) -> bool {
        false
    }

    /// Wakes `waker` once a poll may have an effect. Only an operation that cannot tell does so early.
    fn set_waker(&self, waker: Waker) {
        waker.wake();
    }

    /// Returns whether the native library may complete the operation, which wakes no sleeping thread.
    fn has_native_part(&self) -> bool {
        false
    }
}

/// An operation that was complete from the start.
impl Operation for Completion {
    fn poll_completion(&mut self) -> Option<Completion> {
        Some(self.clone())
    }
}

/// Starts the next operation of a persistent request.
pub type Starter = Box<dyn Fn() -> Result<Box<dyn Operation>> + Send + Sync>;

pub enum State {
    Inactive,
    Active(Box<dyn Operation>),
    Complete(Completion),
}

pub enum Kind {
    Single,
    Persistent(Starter),
}

/// A request that Farlink completes.
pub struct OwnRequest {
    pub communicator: Spanning,
    pub kind: Kind,
    pub handle: Request,
    pub state: Mutex<State>,
    /// That of the last completed operation. A poll for another request may end the operation before the program cancels it.
    pub long_send: Mutex<Option<LongSend>>,
}

pub static REQUESTS: HandleTable<Request, Arc<OwnRequest>, HandleHasher> = HandleTable::new();
/// The requests that were pending when the program freed them.
pub static FREED_REQUESTS: Mutex<Vec<Arc<OwnRequest>>> = Mutex::new(Vec::new());

impl OwnRequest {
    pub fn activate_request(self: &Arc<Self>, operation: Box<dyn Operation>) {
        let (needs_polling, has_deferred_store) = (operation.needs_polling(), operation.has_deferred_store());
        if let Some(waker) = PendingSet::get_set().insert_handle(self.handle) {
            operation.set_waker(waker);
        }
        *self.state.lock() = State::Active(operation);
        if needs_polling {
            background::add_request(self.clone(), has_deferred_store);
        }
        progress::native_channel::flush_channel();
    }

    /// Advances the operation, and returns whether it is still in progress.
    pub fn poll_is_pending(&self) -> bool {
        // The holder is another thread that polls, or this thread, inside a callback of the operation.
        self.state.try_lock().is_none_or(|state| self.poll_locked_state(state))
    }

    fn poll_locked_state(&self, mut state: MutexGuard<State>) -> bool {
        let State::Active(operation) = &mut *state else { return false };
        let Some(completion) = operation.poll_completion() else { return true };
        if let Some(long_send) = operation.find_long_send() {
            *self.long_send.lock() = Some(long_send);
        }
        // The waker may not have run yet.
        PendingSet::get_set().remove_handle(self.handle);
        // Dropping the operation may run a delete callback of the program, so that follows the unlock.
        let _operation = std::mem::replace(&mut *state, State::Complete(completion));
        drop(state);
        false
    }

    fn may_be_active(&self) -> bool {
        self.state.try_lock().is_none_or(|state| matches!(*state, State::Active(_)))
    }

    pub fn find_stall(&self) -> Option<Error> {
        if let State::Active(operation) = &*self.state.try_lock()? { operation.find_stall() } else { None }
    }

    /// Fails the request if it is stalled, and returns whether it did.
    fn fail_if_stalled(&self) -> bool {
        self.find_stall().map(|error| *self.state.lock() = State::Complete(Err(error).into())).is_some()
    }

    /// Like `fail_if_stalled`, for a request that the program still has, and that another thread may yet cancel.
    pub fn fail_unless_cancellable(&self) -> bool {
        // The poll sees the cancellation of a thread that has just become idle.
        self.find_stall().is_some()
            && (!get_session().has_concurrent_calls || are_other_threads_parked() && self.poll_is_pending())
            && self.fail_if_stalled()
    }

    pub fn is_inactive(&self) -> bool {
        matches!(*self.state.lock(), State::Inactive)
    }

    pub fn is_complete(&self) -> bool {
        self.state.try_lock().is_some_and(|state| matches!(*state, State::Complete(_)))
    }

    pub fn has_native_part(&self) -> bool {
        matches!(&*self.state.lock(), State::Active(operation) if operation.has_native_part())
    }

    /// Returns the outcome of a request that is not pending.
    pub fn get_completion(&self) -> Completion {
        match &*self.state.lock() {
            State::Complete(completion) => completion.clone(),
            _ => Ok(()).into(),
        }
    }

    fn create_request(communicator: Spanning, kind: Kind, output: Slot<Request>) -> Result<Arc<Self>> {
        let handle = handle_pool::allocate_handle()?;
        output.write(handle)?;
        let (state, long_send) = (Mutex::new(State::Inactive), Mutex::new(None));
        let request = Arc::new(Self { communicator, kind, handle, state, long_send });
        REQUESTS.insert(handle, request.clone());
        Ok(request)
    }
}

/// Gives the program a request for `operation`.
pub fn create_request(communicator: Spanning, operation: Box<dyn Operation>, output: Slot<Request>) -> Result<()> {
    OwnRequest::create_request(communicator, Kind::Single, output).map(|request| request.activate_request(operation))
}

/// Gives the program an inactive persistent request.
pub fn create_persistent_request(communicator: Spanning, starter: Starter, output: Slot<Request>) -> Result<()> {
    OwnRequest::create_request(communicator, Kind::Persistent(starter), output).map(drop)
}

/// Returns whether the program has more requests than the pool of handles keeps under any library.
pub fn has_many_requests() -> bool {
    REQUESTS.get_count() >= handle_pool::MAX_FREE_HANDLE_COUNT
}

#[inline(always)]
pub fn has_registered_requests() -> bool {
    !REQUESTS.is_empty()
}

/// Waits for the operations of `communicator` whose requests the program has freed. Returns their first error.
pub fn wait_for_freed_requests(communicator: &Spanning) -> Result<()> {
    let is_selected = |request: &mut Arc<OwnRequest>| Arc::ptr_eq(&request.communicator, communicator);
    let requests: Vec<_> = FREED_REQUESTS.lock().extract_if(.., is_selected).collect();
    // The program may reuse their buffers after an error too, so every operation must have ended.
    for request in &requests {
        let has_ended = || (!request.poll_is_pending() || request.fail_if_stalled()).then_some(());
        progress::wait_until(request.has_native_part(), has_ended);
    }
    requests.iter().try_for_each(|request| request.get_completion().result)
}

/// Ends the operations whose requests the program has freed, once no further message can arrive.
pub fn complete_freed_requests() {
    let requests = std::mem::take(&mut *FREED_REQUESTS.lock());
    for request in requests.iter().filter(|request| !request.has_native_part()) {
        if let State::Active(operation) = &mut *request.state.lock() {
            operation.request_cancellation();
        }
        progress::wait_until(false, || (!request.poll_is_pending()).then_some(()));
    }
}
