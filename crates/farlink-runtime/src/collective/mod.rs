//! Runs collective schedules on an endpoint.

mod buffers;

use std::sync::Arc;

use bytes::Bytes;
use farlink_codec::{ByteOrder, Layout};
use farlink_collective::{Action, CallSequence, CollectiveError, Executor, Memory, Reducer, Schedule, StepId};
use farlink_proto::{Error, Pattern, RankSet, ReceiveRequest, SendHeader, SendMode, SendRequest};

use self::buffers::{IncomingMessage, Loan, Message, OutgoingMessage};
use crate::{CompletionQueue, Endpoint, Request};

/// Beside the copy of a longer message, its request costs little.
const MAX_DIRECT_SEND_LENGTH: usize = 4 << 10;
/// The copy of a shorter send costs less than reading it in place.
const MIN_UNCOPIED_LENGTH: usize = 128 << 10;

/// The collective traffic of one communicator.
#[derive(Debug)]
pub struct CollectiveChannel {
    calls: CallSequence,
    members: Arc<RankSet>,
}

impl CollectiveChannel {
    /// Creates the channel of the communicator with the id `context`. The failure of any of `members` fails a call.
    pub fn new(context: u64, members: Arc<RankSet>) -> Self {
        Self { calls: CallSequence::new(context), members }
    }

    /// Returns the communicator's members.
    pub fn get_members(&self) -> &Arc<RankSet> {
        &self.members
    }

    /// Numbers the next call, which every member must do in the same order. Nothing is posted until it is polled.
    pub fn start_call(&self, schedule: Schedule) -> CollectiveCall {
        let (context, call_index) = self.calls.allocate_call(schedule.count_call_indexes());
        CollectiveCall {
            executor: Executor::new(schedule, call_index, ByteOrder::NATIVE),
            context,
            members: self.members.clone(),
            sends: CompletionQueue::default(),
            receives: CompletionQueue::default(),
            remote_input_length: 0,
        }
    }
}

/// A posted send or receive. Dropping it ends the endpoint's access to the caller's memory.
struct Operation {
    id: StepId,
    request: Request,
    loan: Option<Loan>,
}

/// A collective call in progress. Once it has finished or is dropped, nothing accesses the caller's memory.
pub struct CollectiveCall {
    executor: Executor<Error>,
    context: u64,
    members: Arc<RankSet>,
    sends: CompletionQueue<Operation>,
    receives: CompletionQueue<Operation>,
    /// The bytes that the call receives from other sites, less those of its long sends to them.
    remote_input_length: usize,
}

impl CollectiveCall {
    /// See [`Executor::reject_call`].
    pub fn reject_call(&mut self, cause: String) {
        self.executor.reject_call(cause);
    }

    /// See [`Executor::set_destination`].
    pub fn set_destination(&mut self, output_index: usize, memory: Arc<dyn Memory>) {
        self.executor.set_destination(output_index, memory);
    }

    /// Advances the call without blocking, and returns whether it has finished. It is a valid condition for
    /// [`Endpoint::wait_until`]. Without a `reducer`, the reductions wait for a later poll.
    pub fn poll_completion(&mut self, endpoint: &Endpoint, mut reducer: Option<&mut Reducer<'_>>) -> bool {
        loop {
            // Completions come first, because they continue the earliest pieces.
            if let Some(Operation { id, request, .. }) = self.receives.pop_completed() {
                let completion = request.take_completion().expect("the request has completed");
                let buffer = completion.buffer.downcast::<IncomingMessage>().expect("the endpoint returns the buffer");
                match completion.result.map(|_| buffer.into_message()) {
                    Ok(Message::Stored(trailer)) => self.executor.handle_stored(id, trailer),
                    Ok(Message::Buffered(data)) => self.executor.handle_received(id, Ok(data)),
                    Err(error) => self.executor.handle_received(id, Err(error)),
                }
            } else if let Some(Operation { id, request, loan }) = self.sends.pop_completed() {
                loan.into_iter().for_each(Loan::release_memory);
                let completion = request.take_completion().expect("the request has completed");
                self.executor.handle_sent(id, completion.result.map(drop));
            } else if let Some(action) = self.executor.poll_action(reducer.as_deref_mut()) {
                self.post_action(endpoint, action);
            } else if !self.abandon_failed_operations(endpoint) {
                return self.executor.is_finished();
            }
        }
    }

    /// Returns the pieces of each output, once [`poll_completion`](Self::poll_completion) has returned true.
    ///
    /// A known failure of a member fails the call even if this rank's part succeeded, as it does at a sender whose
    /// messages were all buffered.
    pub fn take_outputs(&mut self, endpoint: &Endpoint) -> Result<Vec<Vec<Bytes>>, CollectiveError<Error>> {
        endpoint.check_group(&self.members).map_err(CollectiveError::Transport)?;
        self.executor.take_output_pieces()
    }

    /// Runs the call to its end, and returns the pieces of each output.
    pub fn wait_outputs(
        mut self,
        endpoint: &Endpoint,
        mut reducer: Option<&mut Reducer<'_>>,
    ) -> Result<Vec<Vec<Bytes>>, CollectiveError<Error>> {
        endpoint.wait_until(None, || self.poll_completion(endpoint, reducer.as_deref_mut()));
        self.take_outputs(endpoint)
    }

    /// Fails the pending operations after a failure among the members, and returns whether there were any.
    ///
    /// A member that knows of the failure may never enter the call, whichever path leads to it. One with another
    /// length may have other messages.
    fn abandon_failed_operations(&mut self, endpoint: &Endpoint) -> bool {
        if self.sends.count_requests() + self.receives.count_requests() == 0 {
            return false;
        }
        let error = if self.executor.has_length_conflict() {
            Error::Cancelled
        } else {
            // The local path fails receives by itself, so waiting for them usually takes no lock.
            if self.sends.count_requests() == 0 && endpoint.get_wide_area().get_failure_count() == 0 {
                return false;
            }
            let Err(error) = endpoint.check_group(&self.members) else { return false };
            error
        };
        for Operation { id, .. } in std::mem::take(&mut self.sends).iter_values() {
            self.executor.handle_sent(*id, Err(error.clone()));
        }
        for Operation { id, request, .. } in std::mem::take(&mut self.receives).iter_values() {
            endpoint.cancel_receive(request);
            self.executor.handle_received(*id, Err(error.clone()));
        }
        true
    }

    /// A blocking send is copied at once, which lets the call return before its data has left. That gains nothing while the
    /// call waits for as many bytes from other sites.
    fn select_send_mode(&mut self, endpoint: &Endpoint, destination: u32, length: usize) -> SendMode {
        if endpoint.is_local(destination) {
            return SendMode::Standard;
        }
        if !(MIN_UNCOPIED_LENGTH..=self.remote_input_length).contains(&length) {
            return SendMode::Blocking;
        }
        self.remote_input_length -= length;
        SendMode::Standard
    }

    fn post_action(&mut self, endpoint: &Endpoint, action: Action) {
        let context = self.context;
        match action {
            Action::Send { id, destination, tag, data, trailer } => {
                let mode = self.select_send_mode(endpoint, destination, data.get_length());
                let length = data.get_length() + trailer.len();
                let header =
                    SendHeader { destination, context, tag, layout: Layout::BYTES, mode, length: length as u64 };
                let fill = |packed: &mut [u8]| {
                    let (start, end) = packed.split_at_mut(data.get_length());
                    data.read_range(0, start);
                    end.copy_from_slice(&trailer);
                };
                if length <= MAX_DIRECT_SEND_LENGTH && endpoint.try_send(header, fill) {
                    return self.executor.handle_sent(id, Ok(()));
                }
                let (message, loan) = OutgoingMessage::new(data, trailer);
                let (layout, buffer) = (Layout::BYTES, Box::new(message));
                let request = endpoint.post_send(SendRequest { destination, context, tag, layout, mode, buffer });
                self.sends.insert_request(&request.clone(), Operation { id, request, loan });
            }
            Action::Receive { id, source, tag, expected_length, destination } => {
                self.remote_input_length += if endpoint.is_local(source) { 0 } else { expected_length };
                let pattern = Pattern { source: Some(source), context, tag: Some(tag) };
                let (message, loan) = IncomingMessage::new(expected_length, destination);
                let (group, buffer) = (Some(self.members.clone()), Box::new(message));
                let request = endpoint.post_receive(ReceiveRequest { pattern, group, gate: None, buffer });
                self.receives.insert_request(&request.clone(), Operation { id, request, loan });
            }
        }
    }
}
