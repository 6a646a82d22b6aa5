//! The state machine that runs a schedule.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt::Display;
use std::sync::Arc;

use bytes::Bytes;
use farlink_codec::{ByteOrder, Layout};

use crate::data::{Data, Memory};
use crate::float_environment::run_in_default_environment;
use crate::request_huge_pages;
use crate::schedule::{MESSAGE_INDEX_BITS, Schedule, Step, Value};
use crate::trailer::{Trailer, WholeData};

/// A failure notice replaces a message. It has this prefix, and a length other than the expected one.
const NOTICE_PREFIX: &[u8] = b"\xfffarlink failure\xff";

/// Identifies the send or receive of an [`Action`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct StepId(usize);

/// An operation for the driver to post, in the order of emission, on the communicator's collective context.
#[derive(Debug)]
pub enum Action {
    /// Send untyped bytes, and then call [`Executor::handle_sent`].
    Send {
        /// Identifies the operation.
        id: StepId,
        /// A world rank other than this one.
        destination: u32,
        /// The message's tag.
        tag: u32,
        /// The start of the message.
        data: Data,
        /// The rest of the message. It is separate, so that `data` needs no copy.
        trailer: Trailer,
    },
    /// Receive a message of **any** length, and then call [`Executor::handle_received`].
    Receive {
        /// Identifies the operation.
        id: StepId,
        /// A world rank other than this one.
        source: u32,
        /// The message's tag.
        tag: u32,
        /// The length of the message unless it is a failure notice or the members' arguments disagree.
        expected_length: usize,
        /// If present, a message of `expected_length` may be stored here, without its trailer. The driver then calls
        /// [`Executor::handle_stored`] instead.
        destination: Option<Data>,
    },
}

/// Computes `right = left ⊕ right` on packed elements in this rank's byte order, as an MPI user function does.
pub type Reducer<'a> = dyn FnMut(&[u8], &mut [u8]) + 'a;

/// The reason that a collective call failed. `E` is the driver's error type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CollectiveError<E> {
    /// A send or receive of this rank failed, or the driver aborted the call.
    #[error(transparent)]
    Transport(E),
    /// The call failed at another member, on whose data this rank depends.
    #[error("the collective operation failed at another member: {cause}")]
    Member {
        /// The text of that member's error.
        cause: String,
    },
    /// The members passed different counts or types.
    #[error("rank {peer} sent {actual_length} bytes in a collective operation; expected {expected_length} bytes")]
    LengthMismatch {
        /// The world rank of the sender.
        peer: u32,
        /// The length that follows from this rank's arguments.
        expected_length: usize,
        /// The length that arrived.
        actual_length: usize,
    },
}

#[derive(Debug)]
struct StepState {
    /// `None` until the step has run, after its last use, and if it failed.
    data: Option<Data>,
    /// The ranges of the caller's memory that get the value as soon as it exists.
    destinations: Vec<Data>,
    missing_operand_count: usize,
    remaining_use_count: usize,
    dependents: Vec<usize>,
    is_finished: bool,
}

/// Runs one [`Schedule`].
///
/// The driver calls [`poll_action`](Self::poll_action) until it returns `None`, waits for a posted operation to
/// complete, reports it, and repeats until [`is_finished`](Self::is_finished). After a failure the schedule still runs
/// to its end, and sends a failure notice in place of each value that is missing.
#[derive(Debug)]
pub struct Executor<E> {
    schedule: Schedule,
    states: Vec<StepState>,
    /// The receives without a predecessor that are not posted yet, the last first. They precede all other steps.
    receive_steps: Vec<usize>,
    /// The earliest step runs first, so that a piece passes all its stages before later pieces begin.
    ready_steps: BinaryHeap<Reverse<usize>>,
    ready_reductions: Vec<Reverse<usize>>,
    unfinished_count: usize,
    base_tag: u32,
    byte_order: ByteOrder,
    error: Option<CollectiveError<E>>,
    has_length_conflict: bool,
    is_rejected: bool,
}

impl<E: Display> Executor<E> {
    /// Prepares `schedule`. `call_index` comes from the communicator's [`CallSequence`](crate::CallSequence).
    /// `byte_order` is that of the inputs, the outputs and the reducer's operands.
    pub fn new(schedule: Schedule, call_index: u32, byte_order: ByteOrder) -> Self {
        let mut states: Vec<StepState> = Vec::with_capacity(schedule.steps.len());
        let (mut receive_steps, mut ready_steps) = (Vec::new(), BinaryHeap::new());
        for (index, step) in schedule.steps.iter().enumerate() {
            let operands = list_operands(step);
            for &operand in &operands {
                states[operand].dependents.push(index);
                states[operand].remaining_use_count += 1;
            }
            let predecessors = match step {
                Step::Postpone { predecessors, .. } => &predecessors[..],
                Step::Receive { predecessor, .. } => predecessor.as_slice(),
                _ => &[],
            };
            predecessors.iter().for_each(|predecessor| states[*predecessor].dependents.push(index));
            let missing_operand_count = match step {
                Step::SelectFirst(_) => 1,
                _ => operands.len() + predecessors.len(),
            };
            if matches!(step, Step::Receive { predecessor: None, .. }) {
                receive_steps.push(index);
            } else if operands.is_empty() && predecessors.is_empty() {
                ready_steps.push(Reverse(index));
            }
            states.push(StepState {
                data: None,
                destinations: Vec::new(),
                missing_operand_count,
                remaining_use_count: 0,
                dependents: Vec::new(),
                is_finished: false,
            });
        }
        for step in schedule.outputs.iter().flat_map(|output| &output.steps) {
            states[*step].remaining_use_count += 1;
        }
        let (unfinished_count, base_tag) = (states.len(), call_index << MESSAGE_INDEX_BITS);
        let ready_reductions = Vec::new();
        receive_steps.reverse();
        Self {
            schedule,
            states,
            receive_steps,
            ready_steps,
            ready_reductions,
            unfinished_count,
            base_tag,
            byte_order,
            error: None,
            has_length_conflict: false,
            is_rejected: false,
        }
    }

    /// Makes the call store output `output_index` in `memory`, piece by piece, instead of returning its pieces. Call it
    /// before the first poll. A call that fails may have stored any part.
    ///
    /// It has no effect on a missing output, on one of another length, or on one that needs a conversion.
    pub fn set_destination(&mut self, output_index: usize, memory: Arc<dyn Memory>) {
        let Some(output) = self.schedule.outputs.get_mut(output_index) else { return };
        let length: usize = output.steps.iter().map(|step| self.schedule.lengths[*step]).sum();
        if length != memory.get_length() || (self.byte_order != ByteOrder::Little && output.layout != Layout::BYTES) {
            return;
        }
        let (whole, mut offset) = (Data::borrow_memory(memory), 0);
        for step in std::mem::take(&mut output.steps) {
            self.states[step].remaining_use_count -= 1;
            self.states[step].destinations.push(whole.get_slice(offset, self.schedule.lengths[step]));
            offset += self.schedule.lengths[step];
        }
    }

    /// Fails the call at this member and at those that depend on it, with `cause`. Call it before the first poll.
    ///
    /// The schedule still runs, so the members' later calls match. Each message is a notice, and nothing is reduced.
    pub fn reject_call(&mut self, cause: String) {
        (self.error, self.is_rejected) = (Some(CollectiveError::Member { cause }), true);
    }

    /// Runs local steps until there is an operation to post.
    ///
    /// A thread that must not run the reduction passes `None`: reductions then wait for a call that has a `reducer`.
    pub fn poll_action(&mut self, mut reducer: Option<&mut Reducer<'_>>) -> Option<Action> {
        if reducer.is_some() {
            self.ready_steps.extend(self.ready_reductions.drain(..));
        }
        while let Some(index) = self.receive_steps.pop().or_else(|| Some(self.ready_steps.pop()?.0)) {
            let id = StepId(index);
            let data = match &mut self.schedule.steps[index] {
                &mut Step::Receive { source, message_index, length, .. } => {
                    return Some(Action::Receive {
                        id,
                        source,
                        tag: self.base_tag.wrapping_add(message_index),
                        expected_length: length + size_of::<Trailer>(),
                        destination: self.find_direct_destination(index).cloned(),
                    });
                }
                &mut Step::Send { destination, message_index, operand, whole } => {
                    let data = take_data(&mut self.states, operand);
                    let is_conflict = data.is_none() && self.has_length_conflict;
                    let trailer = if is_conflict { WholeData::CONFLICT } else { whole }.encode_trailer();
                    let data = data.unwrap_or_else(|| self.encode_notice(operand).into());
                    let tag = self.base_tag.wrapping_add(message_index);
                    return Some(Action::Send { id, destination, tag, data, trailer });
                }
                Step::Input(payload) => {
                    Some(convert_data(std::mem::take(&mut payload.data), &payload.layout, self.byte_order))
                }
                &mut Step::Reject { rank: peer, expected_length, actual_length } => {
                    self.error.get_or_insert(CollectiveError::LengthMismatch { peer, expected_length, actual_length });
                    None
                }
                Step::Concatenate(parts) => concatenate_data(&mut self.states, parts, self.schedule.lengths[index]),
                Step::Copy(operand) => take_data(&mut self.states, *operand).map(|data| Data::Owned(data.into_bytes())),
                Step::Postpone { operand, .. } => take_data(&mut self.states, *operand),
                Step::SelectFirst(candidates) => {
                    let values = candidates.iter().map(|candidate| take_data(&mut self.states, *candidate));
                    values.fold(None, Option::or)
                }
                Step::Reduce { left, right, layout } => {
                    let Some(reducer) = reducer.as_deref_mut() else {
                        self.ready_reductions.push(Reverse(index));
                        continue;
                    };
                    let operands = take_data(&mut self.states, *left).zip(take_data(&mut self.states, *right));
                    operands.map(|(left, right)| {
                        let mut result = convert_data(right, layout, self.byte_order).copy_into_buffer();
                        let left = convert_data(left, layout, self.byte_order).into_bytes();
                        run_in_default_environment(|| reducer(&left, result.as_mut()));
                        convert_data(Data::Owned(result.into_bytes()), layout, self.byte_order)
                    })
                }
            };
            self.finish_step(index, data);
        }
        None
    }

    /// Reports the completion of an [`Action::Send`].
    pub fn handle_sent(&mut self, id: StepId, result: Result<(), E>) {
        if let Err(error) = result {
            self.error.get_or_insert(CollectiveError::Transport(error));
        }
        self.finish_step(id.0, None);
    }

    /// Reports the completion of an [`Action::Receive`].
    pub fn handle_received(&mut self, id: StepId, result: Result<Bytes, E>) {
        match result {
            Ok(mut data) => {
                let trailer = *data.last_chunk().expect("every message has a trailer");
                data.truncate(data.len() - size_of::<Trailer>());
                self.accept_message(id.0, Data::Owned(data), trailer);
            }
            Err(error) => {
                self.error.get_or_insert(CollectiveError::Transport(error));
                self.finish_step(id.0, None);
            }
        }
    }

    /// Reports that the message of an [`Action::Receive`] is in its `destination`, and ended with `trailer`.
    pub fn handle_stored(&mut self, id: StepId, trailer: Trailer) {
        let data = self.states[id.0].destinations.pop().expect("the action has a destination");
        self.accept_message(id.0, data, trailer);
    }

    /// Returns the destination of receive step `index` if the step's other uses can read the value from there.
    fn find_direct_destination(&self, index: usize) -> Option<&Data> {
        let state = &self.states[index];
        let is_plain = |data: &Data| matches!(data, Data::Borrowed(memory, _) if memory.is_plain());
        let is_used = state.remaining_use_count > 0 || state.destinations.len() > 1;
        state.destinations.last().filter(|data| !self.is_rejected && (!is_used || is_plain(data)))
    }

    fn accept_message(&mut self, index: usize, data: Data, trailer: Trailer) {
        let Step::Receive { source: peer, length, whole, .. } = self.schedule.steps[index] else {
            panic!("step {index} is not a receive");
        };
        let sent_whole = WholeData::decode_trailer(trailer);
        if sent_whole == whole && data.get_length() == length {
            return self.finish_step(index, Some(data));
        }
        self.has_length_conflict |= sent_whole.piece_count != whole.piece_count;
        let (expected_length, actual_length) =
            if sent_whole == whole { (length, data.get_length()) } else { (whole.length, sent_whole.length) };
        // A notice has another length than its destination, which may not be readable.
        let cause = if let Data::Owned(bytes) = &data { bytes.strip_prefix(NOTICE_PREFIX) } else { None };
        self.error.get_or_insert(match cause {
            Some(cause) => CollectiveError::Member { cause: String::from_utf8_lossy(cause).trim_end().to_owned() },
            None => CollectiveError::LengthMismatch { peer, expected_length, actual_length },
        });
        self.finish_step(index, None);
    }

    /// Returns whether members have cut their data into different numbers of pieces. Some messages then never come, so
    /// the driver should fail the posted operations. The call's error remains the mismatch.
    pub fn has_length_conflict(&self) -> bool {
        self.has_length_conflict
    }

    /// Returns whether every step has run and every posted operation has been reported.
    pub fn is_finished(&self) -> bool {
        self.unfinished_count == 0
    }

    /// Returns the outputs that the schedule's constructor documents, packed, or the first error. Call it once.
    ///
    /// # Panics
    ///
    /// Panics unless [`is_finished`](Self::is_finished).
    pub fn take_outputs(&mut self) -> Result<Vec<Bytes>, CollectiveError<E>> {
        Ok(self.take_output_pieces()?.iter().map(|pieces| pieces.concat().into()).collect())
    }

    /// Like [`take_outputs`](Self::take_outputs), but without a copy: each output consists of pieces of whole elements.
    /// One that is in its destination has none.
    pub fn take_output_pieces(&mut self) -> Result<Vec<Vec<Bytes>>, CollectiveError<E>> {
        assert!(self.is_finished(), "{} steps are unfinished", self.unfinished_count);
        if let Some(error) = self.error.take() {
            return Err(error);
        }
        let outputs = self.schedule.outputs.iter().map(|output| {
            let take_piece = |step: &usize| take_data(&mut self.states, *step).expect("no step has failed");
            let mut pieces = Vec::from_iter(output.steps.iter().map(take_piece));
            if pieces.len() > 1 && !output.has_whole_elements {
                let mut whole = request_huge_pages(Vec::with_capacity(pieces.iter().map(Data::get_length).sum()));
                pieces.drain(..).for_each(|piece| piece.append_range(0, piece.get_length(), &mut whole));
                pieces.push(whole.into());
            }
            pieces.into_iter().map(|piece| convert_data(piece, &output.layout, self.byte_order).into_bytes()).collect()
        });
        Ok(outputs.collect())
    }

    fn finish_step(&mut self, index: usize, data: Option<Data>) {
        let state = &mut self.states[index];
        assert!(!state.is_finished, "step {index} was reported twice");
        let data = data.filter(|_| !self.is_rejected);
        if let Some(data) = &data {
            state.destinations.drain(..).for_each(|destination| data.copy_to(&destination));
        }
        (state.data, state.is_finished) = (data.filter(|_| state.remaining_use_count > 0), true);
        self.unfinished_count -= 1;
        for dependent in std::mem::take(&mut state.dependents) {
            let missing_count = &mut self.states[dependent].missing_operand_count;
            if *missing_count == 1 {
                self.ready_steps.push(Reverse(dependent));
            }
            // A `SelectFirst` has operands that finish after it.
            *missing_count = missing_count.saturating_sub(1);
        }
    }

    /// Returns the notice that replaces the value of the failed step `operand`.
    fn encode_notice(&self, operand: usize) -> Vec<u8> {
        let cause = match self.error.as_ref().expect("a step fails only after an error") {
            CollectiveError::Member { cause } => cause.clone(),
            error => error.to_string(),
        };
        let mut notice = [NOTICE_PREFIX, cause.as_bytes()].concat();
        if notice.len() == self.schedule.lengths[operand] {
            notice.push(b' ');
        }
        notice
    }
}

fn list_operands(step: &Step) -> Vec<usize> {
    match step {
        Step::Input(_) | Step::Receive { .. } | Step::Reject { .. } => Vec::new(),
        Step::Send { operand, .. } | Step::Postpone { operand, .. } | Step::Copy(operand) => vec![*operand],
        Step::Concatenate(parts) => parts.iter().map(|part| part.step).collect(),
        Step::SelectFirst(candidates) => candidates.clone(),
        Step::Reduce { left, right, .. } => vec![*left, *right],
    }
}

/// Returns the value of `step`, or `None` if it failed. The last use releases the memory.
fn take_data(states: &mut [StepState], step: usize) -> Option<Data> {
    let state = &mut states[step];
    state.remaining_use_count -= 1;
    if state.remaining_use_count == 0 { state.data.take() } else { state.data.clone() }
}

/// Returns `None` if a part has failed. A single part is not copied.
fn concatenate_data(states: &mut [StepState], parts: &[Value], length: usize) -> Option<Data> {
    if let [part] = parts {
        return take_data(states, part.step).map(|data| data.get_slice(part.offset, length));
    }
    let mut result = request_huge_pages(Vec::with_capacity(length));
    for part in parts {
        let state = &mut states[part.step];
        state.data.as_ref()?.append_range(part.offset, part.length, &mut result);
        state.remaining_use_count -= 1;
        if state.remaining_use_count == 0 {
            state.data = None;
        }
    }
    Some(result.into())
}

/// Converts between `byte_order` and little-endian, in either direction.
fn convert_data(data: Data, layout: &Layout, byte_order: ByteOrder) -> Data {
    if byte_order == ByteOrder::Little || *layout == Layout::BYTES {
        return data;
    }
    let mut data = data.into_vector();
    layout.swap_bytes(0, &mut data);
    data.into()
}
