//! Sends, receives and probes.

use std::any::Any;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::task::Poll;

use farlink_proto::{
    Envelope, Pattern, RankSet, ReceiveBuffer, ReceiveRequest, SendBuffer, SendHeader, SendMode, SendRequest,
};
use farlink_runtime::{ProbeScope, SourceWatch};
use parking_lot::Mutex;

use crate::assembler::{Assembler, unpack_message};
use crate::element::{pack_range, unpack_elements};
use crate::tracking::{PROBE, RECEIVE, SEND};
use crate::unwind::abort_on_panic;
use crate::{Communicator, Element, Error, Request, Result, open_scope};

/// The sender that a receive or probe accepts. A `u32` converts to [`Source::Rank`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// Any rank of the communicator. The failure of any member fails the operation.
    Any,
    /// This rank of the communicator.
    Rank(u32),
}

impl From<u32> for Source {
    fn from(rank: u32) -> Self {
        Self::Rank(rank)
    }
}

/// The tag that a receive or probe accepts. A `u32` converts to [`Tag::Value`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tag {
    /// Any tag.
    Any,
    /// This tag.
    Value(u32),
}

impl From<u32> for Tag {
    fn from(tag: u32) -> Self {
        Self::Value(tag)
    }
}

/// The description of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// The sender's rank in the communicator.
    pub source: u32,
    /// The sender's tag.
    pub tag: u32,
    /// The packed size of the message.
    pub byte_count: u64,
}

impl Status {
    /// Returns the number of elements in the message, or `None` if it is not a whole number of `T`.
    pub fn count_elements<T: Element>(&self) -> Option<usize> {
        let byte_count = usize::try_from(self.byte_count).ok()?;
        byte_count.is_multiple_of(T::PACKED_SIZE).then(|| byte_count / T::PACKED_SIZE)
    }

    /// Fails if the message ends inside a primitive of `T`.
    pub(crate) fn check_primitives<T: Element>(self) -> Result<Self> {
        let is_whole = self.byte_count.is_multiple_of(T::PACKED_SIZE as u64)
            || T::get_layout()?.align_down(self.byte_count) == self.byte_count;
        if is_whole { Ok(self) } else { Err(Error::PartialPrimitive { status: self }) }
    }

    pub(crate) fn from_world_envelope(envelope: Envelope) -> Self {
        Self { source: envelope.source, tag: envelope.tag, byte_count: envelope.length }
    }
}

/// Checks the message of a completed operation: `Status::check_primitives` for a receive, and `Ok` for a send.
pub(crate) type StatusCheck = fn(Status) -> Result<Status>;

/// A slice of elements that the endpoint owns until the operation completes.
pub(crate) struct SliceBuffer<B> {
    /// Absent once the program has it back. Several threads read a send buffer, and `B` need not be `Sync`.
    slice: Mutex<Option<B>>,
    assembler: Assembler,
}

const HAS_SLICE: &str = "the buffer holds its slice until the operation completes";

impl<B> SliceBuffer<B> {
    pub fn new(slice: B) -> Self {
        Self { slice: Mutex::new(Some(slice)), assembler: Assembler::default() }
    }
}

impl<B> Drop for SliceBuffer<B> {
    fn drop(&mut self) {
        abort_on_panic(|| drop(self.slice.get_mut().take()));
    }
}

impl<T: Element, B: Deref<Target = [T]> + Send + 'static> SendBuffer for SliceBuffer<B> {
    fn get_length(&self) -> u64 {
        abort_on_panic(|| (self.slice.lock().as_deref().expect(HAS_SLICE).len() * T::PACKED_SIZE) as u64)
    }

    fn read_range(&self, offset: u64, destination: &mut [u8]) {
        abort_on_panic(|| pack_range(self.slice.lock().as_deref().expect(HAS_SLICE), offset as usize, destination));
    }
}

impl<T: Element, B: DerefMut<Target = [T]> + Send + 'static> ReceiveBuffer for SliceBuffer<B> {
    fn get_capacity(&self) -> u64 {
        self.get_length()
    }

    fn begin_message(&mut self, envelope: &Envelope) {
        self.assembler = Assembler::new(envelope.length as usize);
    }

    fn write_range(&mut self, offset: u64, source: &[u8]) {
        let Self { slice, assembler } = self;
        abort_on_panic(|| {
            assembler.unpack_range(slice.get_mut().as_deref_mut().expect(HAS_SLICE), offset as usize, source)
        });
    }
}

/// Returns the slice of a completed operation.
pub(crate) fn recover_slice<B: 'static>(buffer: Box<dyn Any + Send>) -> B {
    buffer
        .downcast::<SliceBuffer<B>>()
        .expect("the endpoint returns the posted buffer")
        .slice
        .get_mut()
        .take()
        .expect(HAS_SLICE)
}

/// Point-to-point operations.
///
/// Sender and receiver must use element types with the same sequence of primitives. Receives match messages in the
/// order of posting, and messages from one sender in the order of sending.
impl Communicator {
    /// Sends `values` to rank `destination`. Once it returns, the message will be delivered while both ranks live.
    ///
    /// A message that does not fit in the job's `send_buffer` and `receive_buffer` waits for the matching receive, so
    /// two ranks that exchange large messages should use [`start_send`](Self::start_send).
    pub fn send_message<T: Element>(&self, destination: u32, tag: u32, values: &[T]) -> Result<()> {
        let (rank, length) = (self.resolve_rank("destination", destination)?, (values.len() * T::PACKED_SIZE) as u64);
        // A type without a layout is refused on every path.
        let layout = T::get_layout()?;
        let header =
            SendHeader { destination: rank, context: self.0.context, tag, layout, mode: SendMode::Blocking, length };
        let fill = |packed: &mut [u8]| abort_on_panic(|| pack_range(values, 0, packed));
        if self.get_endpoint().try_send(header, fill) {
            return Ok(());
        }
        open_scope(|scope| {
            let request = scope.post_send(self, destination, tag, values, SendMode::Blocking)?;
            request.wait_in_call(&SEND, destination.into(), tag.into()).map(drop)
        })
    }

    /// Receives a message into the start of `buffer`.
    ///
    /// # Errors
    ///
    /// After [`Error::BufferTooSmall`] the message can be received again:
    ///
    /// ```no_run
    /// # use farlink::{Error, Source};
    /// # let world = farlink::Session::join_job()?.get_world();
    /// let mut buffer = vec![0.0f64; 16];
    /// let status = match world.receive_message(Source::Any, 7, &mut buffer) {
    ///     Err(Error::BufferTooSmall { status, .. }) => {
    ///         buffer.resize(status.count_elements::<f64>().unwrap(), 0.0);
    ///         world.receive_message(status.source, status.tag, &mut buffer)?
    ///     }
    ///     result => result?,
    /// };
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn receive_message<T: Element>(
        &self,
        source: impl Into<Source>,
        tag: impl Into<Tag>,
        buffer: &mut [T],
    ) -> Result<Status> {
        let (source, tag, capacity) = (source.into(), tag.into(), (buffer.len() * T::PACKED_SIZE) as u64);
        let (pattern, group) = self.create_pattern(source, tag)?;
        let write = |packed: &[u8]| abort_on_panic(|| unpack_message(buffer, packed));
        if let Some(envelope) = self.get_endpoint().try_receive(&pattern, group.map(Arc::as_ref), capacity, write) {
            return self.convert_result(Ok(envelope))?.check_primitives::<T>();
        }
        open_scope(|scope| scope.start_receive(self, source, tag, buffer)?.wait_in_call(&RECEIVE, source, tag))
    }

    /// Receives a message of any length into a new vector. If the message ends between the primitives of an
    /// element, the vector has its whole elements, and [`Status::count_elements`] returns `None`.
    pub fn receive_vector<T: Element>(
        &self,
        source: impl Into<Source>,
        tag: impl Into<Tag>,
    ) -> Result<(Vec<T>, Status)> {
        let (source, tag) = (source.into(), tag.into());
        let mut request = self.post_receive(source, tag, Box::new(Vec::<u8>::new()))?;
        let completion = self.track_wait(&RECEIVE, source, tag, || self.get_endpoint().wait_request(&mut request));
        let status = self.convert_result(completion.result)?.check_primitives::<T>()?;
        let packed = completion.buffer.downcast::<Vec<u8>>().expect("the endpoint returns the posted buffer");
        Ok((unpack_elements(&packed).collect(), status))
    }

    /// Starts to send `buffer`, such as a `Vec<T>` or an `Arc<[T]>`, which the request returns on completion.
    ///
    /// A large message is read in place. To send from a borrowed slice, see [`open_scope`].
    ///
    /// # Errors
    ///
    /// After [`Error::TooManySends`] nothing has been sent. The failure of a started send is that of its request.
    #[doc(alias = "isend")]
    pub fn start_send<T: Element, B>(&self, destination: u32, tag: u32, buffer: B) -> Result<Request<B>>
    where
        B: Deref<Target = [T]> + Send + 'static,
    {
        let request = self.post_send::<T>(destination, tag, SendMode::Standard, Box::new(SliceBuffer::new(buffer)))?;
        Ok(Request::new(self, request, Ok, recover_slice))
    }

    /// Starts to receive into the start of `buffer`, such as a `Vec<T>`, which the request returns on completion.
    /// The buffer's length, not its capacity, limits the message.
    #[doc(alias = "irecv")]
    pub fn start_receive<T: Element, B>(
        &self,
        source: impl Into<Source>,
        tag: impl Into<Tag>,
        buffer: B,
    ) -> Result<Request<B>>
    where
        B: DerefMut<Target = [T]> + Send + 'static,
    {
        let request = self.post_receive(source.into(), tag.into(), Box::new(SliceBuffer::new(buffer)))?;
        Ok(Request::new(self, request, Status::check_primitives::<T>, recover_slice).with_cancel_on_drop())
    }

    /// Waits for a message that a receive with these arguments would match, and describes it without receiving it.
    ///
    /// A probe of [`Source::Any`] fails as [`Request::wait_completion`] does.
    pub fn probe_message(&self, source: impl Into<Source>, tag: impl Into<Tag>) -> Result<Status> {
        let (source, tag) = (source.into(), tag.into());
        let (pattern, group) = self.create_pattern(source, tag)?;
        let poll = || self.get_endpoint().poll_probe(&pattern, group.map(Arc::as_ref), ProbeScope::Payload);
        if let Ok(Poll::Ready(Some(envelope))) = poll() {
            return self.convert_result(Ok(envelope));
        }
        let watch = group.map(|group| SourceWatch::start_watch(self.get_endpoint(), group.clone()));
        let mut result = None;
        let condition = || {
            let stall = watch.as_ref().and_then(SourceWatch::find_stall);
            let found = match poll() {
                Ok(Poll::Pending) => None,
                Ok(Poll::Ready(found)) => found.map(Ok).or(stall.map(Err)),
                Err(error) => Some(Err(error)),
            };
            result = found.map(|found| self.convert_result(found));
            result.is_some()
        };
        self.track_wait(&PROBE, source, tag, || self.get_endpoint().wait_until(None, condition));
        result.expect("the wait has no deadline")
    }

    /// Like [`probe_message`](Self::probe_message), but returns `None` if there is no such message. It waits only
    /// for the envelopes that a received message has overtaken, if it may select one of them.
    #[doc(alias = "iprobe")]
    pub fn find_message(&self, source: impl Into<Source>, tag: impl Into<Tag>) -> Result<Option<Status>> {
        let (pattern, group) = self.create_pattern(source.into(), tag.into())?;
        let result = self.get_endpoint().probe_message(&pattern, group.map(Arc::as_ref));
        result.transpose().map(|result| self.convert_result(result)).transpose()
    }

    pub(crate) fn post_send<T: Element>(
        &self,
        destination: u32,
        tag: u32,
        mode: SendMode,
        buffer: Box<dyn SendBuffer>,
    ) -> Result<farlink_runtime::Request> {
        let destination = self.resolve_rank("destination", destination)?;
        let layout = T::get_layout()?.get_period().clone();
        let send = SendRequest { destination, context: self.0.context, tag, layout, mode, buffer };
        self.get_endpoint()
            .post_checked_send(send)
            .map_err(|error| Error::from_endpoint(error, Status::from_world_envelope))
    }

    pub(crate) fn post_receive(
        &self,
        source: Source,
        tag: Tag,
        buffer: Box<dyn ReceiveBuffer>,
    ) -> Result<farlink_runtime::Request> {
        let (pattern, group) = self.create_pattern(source, tag)?;
        Ok(self.get_endpoint().post_receive(ReceiveRequest { pattern, group: group.cloned(), gate: None, buffer }))
    }

    /// Translates the result of an operation from world ranks to the ranks of this communicator.
    pub(crate) fn convert_result(&self, result: Result<Envelope, farlink_proto::Error>) -> Result<Status> {
        let create_status = |envelope: Envelope| {
            let source = self.get_group().find_index(envelope.source).expect("only members send in a context");
            Status { source: source as u32, ..Status::from_world_envelope(envelope) }
        };
        result.map(create_status).map_err(|error| Error::from_endpoint(error, create_status))
    }

    /// Returns the pattern, and for a wildcard source the ranks whose failure fails the operation.
    fn create_pattern(&self, source: Source, tag: Tag) -> Result<(Pattern, Option<&Arc<RankSet>>)> {
        let (source, group) = match source {
            Source::Any => (None, Some(self.0.channel.get_members())),
            Source::Rank(rank) => (Some(self.resolve_rank("source", rank)?), None),
        };
        let tag = if let Tag::Value(tag) = tag { Some(tag) } else { None };
        Ok((Pattern { source, context: self.0.context, tag }, group))
    }
}
