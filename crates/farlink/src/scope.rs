//! Non-blocking operations on borrowed buffers.
//!
//! The endpoint's threads reach a borrowed slice through a raw pointer. That is sound because [`open_scope`] itself,
//! not a destructor that the caller could skip, ends every such access before it returns or unwinds.

use std::any::Any;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::ptr::NonNull;
use std::sync::Arc;

use farlink_proto::{Envelope, ReceiveBuffer, SendBuffer, SendMode};
use farlink_runtime::CompletionQueue;
use parking_lot::Mutex;

use crate::assembler::Assembler;
use crate::element::pack_range;
use crate::point_to_point::StatusCheck;
use crate::tracking::{WAIT, track_wait};
use crate::unwind::abort_on_panic;
use crate::{Communicator, Element, Request, Result, Source, Status, Tag};

/// Runs `body`, which may start operations on borrowed buffers, and then waits for all of them.
///
/// ```no_run
/// # let world = farlink::Session::join_job()?.get_world();
/// # let (west, east) = (0, 2);
/// let mut row = vec![0.0f64; 1002];
/// let (west_halo, rest) = row.split_at_mut(1);
/// let (interior, east_halo) = rest.split_at_mut(1000);
/// farlink::open_scope(|scope| {
///     scope.start_receive(&world, west, 0, west_halo)?;
///     scope.start_receive(&world, east, 0, east_halo)?;
///     scope.start_send(&world, west, 0, &interior[..1])?;
///     scope.start_send(&world, east, 0, &interior[999..])?;
///     Ok(())
/// })?;
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
///
/// A buffer must outlive the scope:
///
/// ```compile_fail,E0597
/// # let world = farlink::Session::join_job().unwrap().get_world();
/// farlink::open_scope(|scope| {
///     let mut buffer = [0u8; 8];
///     scope.start_receive(&world, 0, 0, &mut buffer).map(std::mem::forget)
/// });
/// ```
///
/// # Errors
///
/// The error of `body`, or else that of the first failed operation whose request `body` did not wait for.
///
/// After an error or a panic, the scope does not wait for its peers: unmatched receives are cancelled, matched ones
/// discard the rest of their message, and unfinished sends continue from a copy of their buffer.
#[doc(alias = "scope")]
pub fn open_scope<'env, R>(body: impl for<'scope> FnOnce(&'scope Scope<'scope, 'env>) -> Result<R>) -> Result<R> {
    let scope = Scope { operations: Mutex::default(), lifetimes: PhantomData };
    let outcome =
        catch_unwind(AssertUnwindSafe(|| body(&scope).and_then(|value| scope.wait_operations().map(|()| value))));
    if !matches!(outcome, Ok(Ok(_))) {
        abort_on_panic(|| scope.release_buffers());
    }
    outcome.unwrap_or_else(|payload| resume_unwind(payload))
}

/// Starts operations on buffers that are borrowed for `'scope`. See [`open_scope`].
pub struct Scope<'scope, 'env: 'scope> {
    operations: Mutex<Vec<ScopedOperation>>,
    /// Both lifetimes are invariant, as in [`std::thread::Scope`].
    lifetimes: PhantomData<(&'scope mut &'scope (), &'env mut &'env ())>,
}

struct ScopedOperation {
    communicator: Communicator,
    request: farlink_runtime::Request,
    buffer: Arc<dyn Detach>,
    check_status: StatusCheck,
}

impl ScopedOperation {
    fn take_result(&self) -> Result<()> {
        let completion = self.request.take_completion();
        completion.map_or(Ok(()), |completion| {
            self.communicator.convert_result(completion.result).and_then(self.check_status).map(drop)
        })
    }
}

impl<'scope> Scope<'scope, '_> {
    /// Starts to send `values`. See [`Communicator::start_send`].
    pub fn start_send<T: Element>(
        &'scope self,
        communicator: &Communicator,
        destination: u32,
        tag: u32,
        values: &'scope [T],
    ) -> Result<Request<&'scope [T]>> {
        self.post_send(communicator, destination, tag, values, SendMode::Standard)
    }

    /// Starts to receive into `buffer`, which the request returns on completion. See [`Communicator::start_receive`].
    pub fn start_receive<T: Element>(
        &'scope self,
        communicator: &Communicator,
        source: impl Into<Source>,
        tag: impl Into<Tag>,
        buffer: &'scope mut [T],
    ) -> Result<Request<&'scope mut [T]>> {
        let (source, tag) = (source.into(), tag.into());
        let capacity = (buffer.len() * T::PACKED_SIZE) as u64;
        let slice = Arc::new(Mutex::new(Some(BorrowedSlice(NonNull::from(buffer)))));
        let buffer = ScopedReceiveBuffer { slice: slice.clone(), capacity, assembler: Assembler::new(0) };
        let post = || communicator.post_receive(source, tag, Box::new(buffer));
        let request = self.add_operation(communicator, slice, Status::check_primitives::<T>, post)?;
        Ok(Request::new(communicator, request, Status::check_primitives::<T>, |buffer: Box<dyn Any + Send>| {
            let buffer = buffer.downcast::<ScopedReceiveBuffer<T>>().expect("the endpoint returns the posted buffer");
            let mut slice = buffer.slice.lock().take().expect("the scope has not ended");
            // SAFETY: the pointer came from a `&'scope mut [T]`, and this is its only copy.
            unsafe { slice.0.as_mut() }
        }))
    }

    pub(crate) fn post_send<T: Element>(
        &'scope self,
        communicator: &Communicator,
        destination: u32,
        tag: u32,
        values: &'scope [T],
        mode: SendMode,
    ) -> Result<Request<&'scope [T]>> {
        let source = Arc::new(Mutex::new(SendSource::Borrowed(BorrowedSlice(NonNull::from(values)))));
        let buffer = ScopedSendBuffer { source: source.clone(), length: (values.len() * T::PACKED_SIZE) as u64 };
        let post = || communicator.post_send::<T>(destination, tag, mode, Box::new(buffer));
        let request = self.add_operation(communicator, source, Ok, post)?;
        Ok(Request::new(communicator, request, Ok, |buffer: Box<dyn Any + Send>| {
            let buffer = buffer.downcast::<ScopedSendBuffer<T>>().expect("the endpoint returns the posted buffer");
            let SendSource::Borrowed(slice) = &*buffer.source.lock() else { unreachable!("the scope has not ended") };
            // SAFETY: the pointer came from a `&'scope [T]`.
            unsafe { slice.0.as_ref() }
        }))
    }

    /// Calls `post`, which gives the endpoint a borrowed buffer. Nothing may unwind until the scope knows of it.
    fn add_operation(
        &self,
        communicator: &Communicator,
        buffer: Arc<dyn Detach>,
        check_status: StatusCheck,
        post: impl FnOnce() -> Result<farlink_runtime::Request>,
    ) -> Result<farlink_runtime::Request> {
        let request = abort_on_panic(post)?;
        let mut operations = self.operations.lock();
        if operations.len() == operations.capacity() {
            // A scope that lasts a whole run must not accumulate the operations that have been waited for.
            operations.retain(|operation| !operation.request.is_completion_taken());
            let live_count = operations.len();
            operations.reserve(live_count);
        }
        operations.push(ScopedOperation {
            communicator: communicator.clone(),
            request: request.clone(),
            buffer,
            check_status,
        });
        Ok(request)
    }

    /// Waits for every operation, or until one fails. A later operation's failure may be why an earlier one waits.
    fn wait_operations(&self) -> Result<()> {
        let operations = self.operations.lock();
        let mut queue = CompletionQueue::default();
        for operation in operations.iter().filter(|operation| !operation.request.is_completion_taken()) {
            queue.insert_request(&operation.request, operation);
        }
        for ScopedOperation { communicator, request, .. } in operations.iter() {
            let mut result = Ok(());
            let endpoint = communicator.get_endpoint();
            let condition = || {
                endpoint.fail_stalled_receive(request);
                while result.is_ok()
                    && let Some(operation) = queue.pop_completed()
                {
                    result = operation.take_result();
                }
                result.is_err() || request.is_completion_taken()
            };
            track_wait(endpoint, &WAIT, || endpoint.wait_until(None, condition));
            result?;
        }
        Ok(())
    }

    /// Ends every access to a borrowed buffer. It waits for no peer.
    fn release_buffers(&self) {
        for ScopedOperation { communicator, request, buffer, .. } in self.operations.lock().iter().rev() {
            if !request.is_complete() {
                communicator.get_endpoint().cancel_receive(request);
                buffer.detach_slice();
            }
        }
    }
}

/// A slice that is borrowed for a scope: exclusively for a receive, and shared for a send, which never mutates it.
struct BorrowedSlice<T>(NonNull<[T]>);

// SAFETY: it stands for `&mut [T]` or `&[T]`, and an `Element` is `Send` and `Sync`.
unsafe impl<T: Element> Send for BorrowedSlice<T> {}

impl<T> Deref for BorrowedSlice<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        // SAFETY: before the borrow ends, `open_scope` has seen the operation complete or has dropped this value.
        unsafe { self.0.as_ref() }
    }
}

impl<T> DerefMut for BorrowedSlice<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as for `deref`. Only a receive calls this, and its borrow is exclusive.
        unsafe { self.0.as_mut() }
    }
}

enum SendSource<T> {
    Borrowed(BorrowedSlice<T>),
    Copied(Vec<T>),
}

trait Detach: Send + Sync {
    /// Drops the borrowed slice. A send continues from a copy, and a receive discards what arrives later.
    fn detach_slice(&self);
}

impl<T: Element> Detach for Mutex<Option<BorrowedSlice<T>>> {
    fn detach_slice(&self) {
        *self.lock() = None;
    }
}

struct ScopedReceiveBuffer<T> {
    slice: Arc<Mutex<Option<BorrowedSlice<T>>>>,
    capacity: u64,
    assembler: Assembler,
}

impl<T: Element> ReceiveBuffer for ScopedReceiveBuffer<T> {
    fn get_capacity(&self) -> u64 {
        self.capacity
    }

    fn begin_message(&mut self, envelope: &Envelope) {
        self.assembler = Assembler::new(envelope.length as usize);
    }

    fn write_range(&mut self, offset: u64, source: &[u8]) {
        if let Some(elements) = self.slice.lock().as_deref_mut() {
            abort_on_panic(|| self.assembler.unpack_range(elements, offset as usize, source));
        }
    }
}

impl<T: Element> Detach for Mutex<SendSource<T>> {
    fn detach_slice(&self) {
        let mut source = self.lock();
        if let SendSource::Borrowed(slice) = &*source {
            #[allow(clippy::iter_cloned_collect, reason = "`to_vec` calls `Clone`, which may panic or change a value")]
            let elements = slice.iter().copied().collect();
            *source = SendSource::Copied(elements);
        }
    }
}

struct ScopedSendBuffer<T> {
    source: Arc<Mutex<SendSource<T>>>,
    length: u64,
}

impl<T: Element> SendBuffer for ScopedSendBuffer<T> {
    fn get_length(&self) -> u64 {
        self.length
    }

    fn read_range(&self, offset: u64, destination: &mut [u8]) {
        abort_on_panic(|| match &*self.source.lock() {
            SendSource::Borrowed(elements) => pack_range(elements, offset as usize, destination),
            SendSource::Copied(elements) => pack_range(elements, offset as usize, destination),
        });
    }
}
