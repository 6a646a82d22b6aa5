//! Sends and receives on Farlink's endpoint.

use std::sync::{Arc, Once};
use std::task::Waker;

use farlink_codec::Layout;
use farlink_local::MIN_DIRECT_LENGTH;
use farlink_proto::{
    Envelope, Pattern, ReceiveBuffer, ReceiveRequest, SendBuffer, SendHeader, SendMode, SendRequest,
    describe_truncation,
};
use farlink_runtime::{ClaimedMessage, Request};

use super::source::Source;
use super::{BUFFERED, SYNCHRONOUS, create_pattern};
use crate::abi::error::{Error, Result};
use crate::abi::{ErrorClass, Status};
use crate::failure::abort::abort_with_error;
use crate::failure::call_activity::may_other_thread_send;
use crate::failure::error_handler::can_return_error;
use crate::objects::communicator::Spanning;
use crate::objects::copy_budget::CopyBudget;
use crate::objects::datatype::Buffer;
use crate::state::session::get_session;
use crate::transfer::progress::native_channel::{has_channel, is_buffer_lent};
use crate::transfer::progress::{try_receive, wait_until};
use crate::transfer::request::{Completion, LongSend, Operation};

/// Lets the native channel pass `buffer` to the library, unless an error would return it to the program: nothing ends the
/// library's access to it if the peer fails. See `journal/bug-direct-transfer-after-failure.md`.
#[inline]
fn update_lending(buffer: &mut Buffer, communicator: &Spanning) {
    buffer.is_lendable =
        buffer.get_size() >= MIN_DIRECT_LENGTH && has_channel() && !can_return_error(communicator.get_error_target());
}

/// Converts the error of an operation, whose buffer then returns to the program. If the library has its `lent_address`, the
/// error handler of the operation's start applies, which is fatal.
#[cold]
fn convert_error(error: farlink_proto::Error, lent_address: Option<usize>) -> Error {
    let error = error.into();
    if matches!(error, Error::Failed(_)) && lent_address.is_some_and(is_buffer_lent) {
        abort_with_error("an MPI call", &error);
    }
    error
}

pub struct Send {
    request: Request,
    mode: SendMode,
    /// World rank.
    destination: u32,
    /// Absent for a blocking send that is not buffered.
    source: Option<Source>,
    /// Present for a buffered send. It is a standard one until its copy fits an attached buffer.
    budget: Option<Arc<CopyBudget>>,
    lendable_address: Option<usize>,
}

impl Send {
    /// Sends to the world rank `destination`.
    pub fn post_send(
        mode: usize,
        mut buffer: Buffer,
        destination: u32,
        tag: i32,
        communicator: &Spanning,
        is_blocking: bool,
    ) -> Result<Box<dyn Operation>> {
        let session = get_session();
        let layout =
            if session.get_agreement().byte_orders_differ { Layout::BYTES } else { buffer.get_layout().clone() };
        let copy = session.converts_messages().then(|| buffer.pack_portable());
        let (context, tag, is_buffered) = (communicator.context, tag as u32, mode == BUFFERED);
        let mode = match mode {
            SYNCHRONOUS => SendMode::Synchronous,
            _ if is_blocking => SendMode::Blocking,
            _ => SendMode::Standard,
        };
        if !is_buffered && copy.is_none() && destination != session.rank {
            let header =
                SendHeader { destination, context, tag, layout: layout.clone(), mode, length: buffer.get_size() };
            if session.endpoint.try_send(header, |packed| buffer.read_range(0, packed)) {
                return Ok(Box::new(Completion::from(Ok(()))));
            }
        }
        update_lending(&mut buffer, communicator);
        let lendable_address = buffer.lend_memory();
        let (source, buffer): (_, Box<dyn SendBuffer>) = if is_blocking && !is_buffered && copy.is_none() {
            (None, Box::new(buffer))
        } else {
            let source = Source::new(buffer, copy, is_buffered);
            (Some(source.clone()), Box::new(source))
        };
        let budget = is_buffered.then(|| communicator.copy_budget.clone());
        if destination == session.rank {
            connect_to_self();
        }
        let request =
            session.endpoint.post_checked_send(SendRequest { destination, context, tag, layout, mode, buffer })?;
        Ok(Box::new(Self { request, mode, destination, source, budget, lendable_address }))
    }
}

impl Operation for Send {
    fn poll_completion(&mut self) -> Option<Completion> {
        let Some(completion) = self.request.take_completion_mut() else {
            // A copied send continues without an owner. The next operation with the peer reports a later failure.
            return self.source.as_ref()?.try_copy(self.budget.as_ref()?).then(|| Ok(()).into());
        };
        if self.destination == get_session().rank {
            // Natively, a posted receive is complete once the rank's send to itself is.
            get_session().endpoint.drain_local_input();
        }
        let result = match completion.result {
            // The receiver counts the message, and fails finalize if it is long, unless the program still cancels it.
            Err(farlink_proto::Error::PeerFinalized { .. }) if self.mode != SendMode::Synchronous => Ok(()),
            result => result.map(drop).map_err(|error| convert_error(error, self.lendable_address)),
        };
        Some(result.into())
    }

    fn find_long_send(&self) -> Option<LongSend> {
        self.request.get_send_sequence().map(|sequence| LongSend { destination: self.destination, sequence })
    }

    fn set_waker(&self, waker: Waker) {
        if self.budget.is_none() { self.request.set_waker(waker) } else { waker.wake() }
    }

    fn detach_operation(&mut self) {
        self.source.take().inspect(|source| source.detach_source(&self.request, self.budget.is_some()));
    }

    fn continue_from_copy(&mut self) -> bool {
        self.source
            .take_if(|source| source.refuse_lending())
            .inspect(|source| source.detach_source(&self.request, true))
            .is_some()
    }
}

pub struct Receive {
    request: Request,
    buffer: Buffer,
    communicator: Spanning,
    /// The error of a receive that has completed because its senders have all finalized.
    stall: Option<Error>,
    is_cancelled: bool,
}

impl Receive {
    /// Receives from the world rank `source`, or from any member.
    pub fn post_receive(buffer: Buffer, source: Option<u32>, tag: i32, communicator: &Spanning) -> Self {
        let (pattern, group) =
            (create_pattern(communicator, source, tag), source.is_none().then(|| communicator.member_set.clone()));
        Self::start_request(buffer, communicator, |buffer| {
            get_session().endpoint.post_receive(ReceiveRequest { pattern, group, gate: None, buffer })
        })
    }

    /// Serves a blocking receive from the world rank `source`, if that is of this site and its message comes at once.
    #[inline]
    pub fn try_receive(buffer: &mut Buffer, source: u32, tag: i32, communicator: &Spanning) -> Option<Completion> {
        if !get_session().endpoint.is_local(source) || get_session().converts_messages() {
            return None;
        }
        buffer.set_source(source);
        let (pattern, capacity) = (create_pattern(communicator, Some(source), tag), buffer.get_size());
        let envelope = try_receive(&pattern, capacity, |payload| buffer.unpack_bytes(payload))?;
        Some(create_completion(buffer, communicator, &envelope))
    }

    pub fn post_claimed(buffer: Buffer, message: &ClaimedMessage, communicator: &Spanning) -> Self {
        Self::start_request(buffer, communicator, |buffer| get_session().endpoint.post_claimed_receive(message, buffer))
    }

    pub(super) fn start_request(
        mut buffer: Buffer,
        communicator: &Spanning,
        post: impl FnOnce(Box<dyn ReceiveBuffer>) -> Request,
    ) -> Self {
        update_lending(&mut buffer, communicator);
        // The sender's chunks may end inside a value of the receiver's type, so conversion needs the whole message.
        let request =
            post(if get_session().converts_messages() { Box::new(Vec::new()) } else { Box::new(buffer.clone()) });
        Self { request, buffer, communicator: communicator.clone(), stall: None, is_cancelled: false }
    }
}

/// Returns the outcome of a receive that has matched `envelope`.
#[inline]
fn create_completion(buffer: &Buffer, communicator: &Spanning, envelope: &Envelope) -> Completion {
    let (source, capacity) = (communicator.get_peer_rank(envelope.source), buffer.get_size());
    // The source of a wildcard receive is known only now.
    let result = buffer.check_peer(envelope.source).and_then(|()| {
        let (tag, length) = (envelope.tag, envelope.length);
        if length > capacity {
            Err(Error::new(ErrorClass::Truncate, describe_truncation(source as u32, tag, length, capacity)))
        } else if length < capacity && buffer.get_layout().align_down(length) != length {
            let cause = format!(
                "the message from rank {source} with tag {tag} has {length} bytes, and ends inside a value of datatype"
            );
            Err(Error::new(ErrorClass::Type, cause))
        } else {
            Ok(())
        }
    });
    Completion { status: Status::new(source, envelope.tag as i32, envelope.length.min(capacity)), result }
}

impl Operation for Receive {
    fn poll_completion(&mut self) -> Option<Completion> {
        let create_cancelled = || Completion { status: Status::create_cancelled(), result: Ok(()) };
        if self.stall.is_some() {
            return self.is_cancelled.then(create_cancelled);
        }
        let completion = self.request.is_complete().then(|| self.request.take_completion_mut())??;
        let envelope = match completion.result {
            Ok(envelope) => envelope,
            Err(farlink_proto::Error::Cancelled) => return Some(create_cancelled()),
            Err(error @ farlink_proto::Error::PeerFinalized { .. }) => {
                self.stall = Some(error.into());
                return self.is_cancelled.then(create_cancelled);
            }
            Err(error) => return Some(Err(convert_error(error, self.buffer.lend_memory())).into()),
        };
        if let Ok(bytes) = completion.buffer.downcast::<Vec<u8>>() {
            self.buffer.begin_message(&envelope);
            self.buffer.unpack_portable(*bytes);
        }
        Some(create_completion(&self.buffer, &self.communicator, &envelope))
    }

    fn request_cancellation(&mut self) {
        self.is_cancelled = true;
        get_session().endpoint.request_cancellation(&self.request);
    }

    /// The program cannot learn that a pending cancellation has failed, so the receive must take no later message.
    fn detach_operation(&mut self) {
        if self.is_cancelled {
            get_session().endpoint.cancel_receive(&self.request);
        }
    }

    fn find_stall(&self) -> Option<Error> {
        let find_wildcard_stall = || get_session().endpoint.find_stall(&self.request).map(Error::from);
        self.stall.clone().or_else(|| find_wildcard_stall().filter(|_| !may_other_thread_send()))
    }

    fn set_waker(&self, waker: Waker) {
        self.request.set_stall_waker(waker);
    }

    fn has_deferred_store(&self) -> bool {
        get_session().converts_messages()
    }
}

impl Drop for Receive {
    /// A wildcard that a wait has reported as stalled is still posted, and its buffer returns to the program.
    fn drop(&mut self) {
        if self.request.is_exhausted() {
            get_session().endpoint.cancel_receive(&self.request);
        }
    }
}

/// Waits until both ends of this rank's connection to itself exist. Before that, a send can complete although nothing can
/// read its message.
fn connect_to_self() {
    static CONNECTED: Once = Once::new();
    CONNECTED.call_once(|| {
        let (rank, context) = (get_session().rank, get_session().contexts.allocate_context());
        // The program's send reports a failure.
        let _ = send_bytes(rank, context, 0, Vec::new()).map(|()| {
            let (pattern, buffer) = (Pattern { source: Some(rank), context, tag: None }, Box::new(Vec::new()));
            let request =
                get_session().endpoint.post_receive(ReceiveRequest { pattern, group: None, gate: None, buffer });
            wait_until(false, || request.take_completion())
        });
    });
}

/// Sends an internal message to any world rank, without waiting.
pub fn send_bytes(destination: u32, context: u64, tag: u32, bytes: Vec<u8>) -> Result<()> {
    let request = SendRequest {
        destination,
        context,
        tag,
        layout: Layout::BYTES,
        mode: SendMode::Standard,
        buffer: Box::new(bytes),
    };
    Ok(get_session().endpoint.post_checked_send(request).map(drop)?)
}
