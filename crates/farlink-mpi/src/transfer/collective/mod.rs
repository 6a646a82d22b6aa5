//! Runs the schedules of collectives on communicators that span sites.

mod background;

use std::sync::Arc;

use bytes::Bytes;
use farlink_codec::Layout;
use farlink_collective::{Block, CollectiveError, Data, Participant, Payload, Root, Schedule};
use farlink_runtime::{CollectiveCall, CollectiveChannel};

use self::background::SharedCall;
pub use self::background::has_background_calls;
use super::progress;
use super::request::{self, Completion, Operation};
use crate::abi::error::{Error, Result};
use crate::abi::{ErrorClass, Request, Slot, get_abi};
use crate::failure::error_handler::can_return_error;
use crate::objects::communicator::{Communicator, REQUEST_CONTEXT_BIT, SITE_CONTEXT_BIT, Spanning, State};
use crate::objects::datatype::Buffer;
use crate::objects::group::create_rank_set;
use crate::objects::operator::Operator;
use crate::state::session::get_session;

/// Marks the context of a [`SiteVote`]. No other context has exactly these two bits.
const VOTE_CONTEXT_BITS: u64 = REQUEST_CONTEXT_BIT | SITE_CONTEXT_BIT;

const MIN_BORROWED_SIZE: u64 = farlink_collective::MIN_BORROWED_LENGTH as u64;

/// Packs the inputs and builds the schedule. The flag is `Reduction::is_deferred`.
type Planner = Box<dyn Fn(&Participant, bool) -> Schedule + Send + Sync>;

/// The validated arguments of a collective function.
pub struct Collective {
    pub communicator: Spanning,
    pub plan: Planner,
    /// The destination of each output of the schedule.
    pub outputs: Vec<Buffer>,
    pub operator: Option<Operator>,
    /// Whether a long output may hold an input, as with `MPI_IN_PLACE`.
    pub overwrites_input: bool,
}

impl Collective {
    pub fn new(
        communicator: Spanning,
        outputs: Vec<Buffer>,
        plan: impl Fn(&Participant) -> Schedule + Send + Sync + 'static,
    ) -> Self {
        let plan = Box::new(move |participant: &Participant, _| plan(participant));
        Self { communicator, plan, outputs, operator: None, overwrites_input: false }
    }

    /// Declares the peer rank from which each output comes.
    pub fn with_sources(mut self, sources: impl IntoIterator<Item = usize>) -> Self {
        let peers = self.communicator.get_peers().get_members();
        self.outputs.iter_mut().zip(sources).for_each(|(output, source)| output.set_source(peers[source]));
        self
    }

    /// Declares that the output comes from `root`.
    pub fn with_root_source(self, root: Root) -> Self {
        match root {
            Root::Peer(rank) => self.with_sources([rank]),
            Root::ThisRank => self,
        }
    }

    /// The call of a process that passes `MPI_PROC_NULL` as the root.
    pub fn create_empty(communicator: Spanning) -> Self {
        Self::new(communicator, Vec::new(), Participant::plan_empty_call)
    }

    /// Serves the blocking form.
    pub fn run_blocking(self) -> Result<()> {
        let mut call = self.start_call(&self.communicator.collectives.channel, false);
        progress::wait_until(false, || self.poll_call(&mut call))
    }

    /// Serves the non-blocking form.
    pub fn start_request(self, output: Slot<Request>) -> Result<()> {
        let (communicator, collective) = (self.communicator.clone(), Arc::new(self));
        let operation = collective.start_operation(&communicator.collectives.request_channel);
        request::create_request(communicator, operation, output)
    }

    /// Serves the persistent form. Members may start their requests in any order, so each has its own context.
    pub fn create_persistent_request(self, output: Slot<Request>) -> Result<()> {
        let (communicator, collective) = (self.communicator.clone(), Arc::new(self));
        let mut context = get_session().contexts.allocate_context().to_le_bytes();
        let state = &communicator.collectives;
        broadcast_on_channel(state, &state.persistent_channel, 0, &mut context)?;
        let members = communicator.collectives.channel.get_members().clone();
        let channel = CollectiveChannel::new(u64::from_le_bytes(context), members);
        request::create_persistent_request(
            communicator,
            Box::new(move || Ok(collective.start_operation(&channel))),
            output,
        )
    }

    fn start_call(&self, channel: &CollectiveChannel, is_deferred: bool) -> CollectiveCall {
        let mut call = channel.start_call((self.plan)(&self.communicator.collectives.participant, is_deferred));
        // A program that continues after a failure needs its input, so only a complete result may replace that.
        let keeps_input = self.overwrites_input && can_return_error(self.communicator.get_error_target());
        let is_destination = |output: &Buffer| !keeps_input && output.get_size() >= MIN_BORROWED_SIZE;
        for (index, output) in self.outputs.iter().enumerate().filter(|(_, output)| is_destination(output)) {
            call.set_destination(index, Arc::new(output.clone()));
        }
        if let Some(Operator::Rejected(_)) = self.operator {
            call.reject_call(format!("the MPI library of rank {} does not define op for datatype", get_session().rank));
        }
        call
    }

    fn start_operation(self: &Arc<Self>, channel: &CollectiveChannel) -> Box<dyn Operation> {
        // The background thread may call neither the native library nor the program.
        let kernel = self.operator.as_ref().and_then(Operator::get_kernel);
        let call = self.start_call(channel, kernel.is_none());
        Box::new(PendingCollective { collective: self.clone(), call: SharedCall::start_call(call, kernel) })
    }

    /// Advances `call` on a thread of the program. Once it has finished, stores its outputs.
    fn poll_call(&self, call: &mut CollectiveCall) -> Option<Result<()>> {
        let mut reducer = |left: &[u8], right: &mut [u8]| {
            self.operator.as_ref().expect("only a reduction has such steps").combine_elements(left, right);
        };
        let outputs = poll_outputs(call, Some(&mut reducer))?;
        if let Some(Operator::Rejected(error)) = &self.operator {
            return Some(Err(error.clone()));
        }
        Some(
            outputs.map(|outputs| {
                self.outputs.iter().zip(outputs).for_each(|(buffer, pieces)| buffer.unpack_pieces(&pieces))
            }),
        )
    }
}

struct PendingCollective {
    collective: Arc<Collective>,
    call: Arc<SharedCall>,
}

impl Operation for PendingCollective {
    fn poll_completion(&mut self) -> Option<Completion> {
        self.collective.poll_call(&mut self.call.lock_call()).map(Completion::from)
    }
}

fn poll_outputs(
    call: &mut CollectiveCall,
    reducer: Option<&mut farlink_collective::Reducer>,
) -> Option<Result<Vec<Vec<Bytes>>>> {
    let endpoint = &get_session().endpoint;
    let convert_error = |error: CollectiveError<farlink_proto::Error>| match error {
        CollectiveError::Transport(error) => error.into(),
        CollectiveError::Member { cause } => Error::Failed(cause.into()),
        CollectiveError::LengthMismatch { .. } => Error::new(ErrorClass::Truncate, error.to_string()),
    };
    call.poll_completion(endpoint, reducer).then(|| call.take_outputs(endpoint).map_err(convert_error))
}

/// Returns `None` for `MPI_PROC_NULL` on an intercommunicator.
pub fn resolve_root(communicator: &Communicator, root: i32) -> Result<Option<Root>> {
    let (is_intercommunicator, size) = (communicator.remote_group.is_some(), communicator.get_peers().get_size());
    match usize::try_from(root) {
        Ok(index) if index < size => Ok(Some(Root::Peer(index))),
        _ if is_intercommunicator && root == get_abi().root => Ok(Some(Root::ThisRank)),
        _ if is_intercommunicator && root == get_abi().proc_null => Ok(None),
        _ => Err(Error::new(ErrorClass::Root, format!("root {root} is outside a group of {size} processes"))),
    }
}

pub fn is_root(communicator: &Communicator, root: Root) -> bool {
    root == Root::ThisRank || (communicator.remote_group.is_none() && root == Root::Peer(communicator.rank))
}

/// Returns the layout with which `buffer` is converted. `MPI_PACKED` data is little-endian only in a job whose sites
/// differ in byte order, and typed data must match it.
pub fn select_layout(buffer: &Buffer) -> Layout {
    if get_session().get_agreement().byte_orders_differ { buffer.get_layout().clone() } else { Layout::BYTES }
}

/// Returns the data of `input`. It stays in the program's memory, unless it is short or `may_be_overwritten` by the call.
pub fn read_input(input: &Buffer, may_be_overwritten: bool) -> Data {
    if may_be_overwritten || input.get_size() < MIN_BORROWED_SIZE {
        input.pack_bytes().into()
    } else {
        Data::borrow_memory(Arc::new(input.clone()))
    }
}

pub fn create_payload(input: &Buffer, may_be_overwritten: bool) -> Payload {
    Payload { data: read_input(input, may_be_overwritten), layout: select_layout(input) }
}

/// Returns whether the addresses of a long one of `inputs` may overlap those of one of `outputs`.
pub fn may_overlap<'a>(inputs: impl IntoIterator<Item = &'a Buffer>, outputs: &[Buffer]) -> bool {
    let find_hull = |buffers: &mut dyn Iterator<Item = &Buffer>| {
        let ranges = buffers.filter(|buffer| buffer.get_size() >= MIN_BORROWED_SIZE).map(Buffer::find_address_range);
        ranges.reduce(|first, second| first.start.min(second.start)..first.end.max(second.end))
    };
    let hulls = find_hull(&mut inputs.into_iter()).and_then(|inputs| Some((inputs, find_hull(&mut outputs.iter())?)));
    hulls.is_some_and(|(inputs, outputs)| inputs.start < outputs.end && outputs.start < inputs.end)
}

pub fn describe_block(buffer: &Buffer) -> Block {
    Block { length: buffer.get_size() as usize, layout: select_layout(buffer) }
}

pub fn describe_bytes(length: usize) -> Block {
    Block { length, layout: Layout::BYTES }
}

/// Runs one of Farlink's own calls among `communicator.all_members`.
pub fn run_internal_call(
    communicator: &Communicator,
    plan: impl FnOnce(&Participant) -> Schedule,
) -> Result<Vec<Bytes>> {
    run_schedule(&communicator.collectives.channel, plan(&communicator.collectives.all_members))
}

fn run_schedule(channel: &CollectiveChannel, schedule: Schedule) -> Result<Vec<Bytes>> {
    let mut call = channel.start_call(schedule);
    Ok(progress::wait_until(false, || poll_outputs(&mut call, None))?.concat())
}

/// An allgather of Farlink's own. Its result has the members' bytes in the order of `all_members`.
pub struct PendingBytes(Arc<SharedCall>);

impl PendingBytes {
    pub fn poll_bytes(&mut self) -> Option<Result<Vec<u8>>> {
        poll_outputs(&mut self.0.lock_call(), None).map(|outputs| Ok(outputs?.concat().concat()))
    }

    pub fn wait_for_bytes(mut self) -> Result<Vec<u8>> {
        progress::wait_until(false, || self.poll_bytes())
    }
}

/// Starts to gather `bytes`, which has the same length at every member.
pub fn start_allgather_bytes(communicator: &Communicator, bytes: &[u8]) -> PendingBytes {
    start_allgather(&communicator.collectives.all_members, &communicator.collectives.agreement_channel, bytes)
}

/// Like `start_allgather_bytes`, for `MPI_Comm_idup`.
pub fn start_duplication_allgather(communicator: &Communicator, bytes: &[u8]) -> PendingBytes {
    start_allgather(&communicator.collectives.all_members, &communicator.collectives.duplication_channel, bytes)
}

/// Like `start_allgather_bytes`, but member `index` passes `lengths[index]` bytes.
pub fn start_varying_allgather(communicator: &Communicator, bytes: &[u8], lengths: &[usize]) -> PendingBytes {
    start_blocks_allgather(
        &communicator.collectives.all_members,
        &communicator.collectives.agreement_channel,
        bytes,
        lengths,
    )
}

fn start_allgather(participant: &Participant, channel: &CollectiveChannel, bytes: &[u8]) -> PendingBytes {
    start_blocks_allgather(participant, channel, bytes, &vec![bytes.len(); participant.get_group().get_size()])
}

fn start_blocks_allgather(
    participant: &Participant,
    channel: &CollectiveChannel,
    bytes: &[u8],
    lengths: &[usize],
) -> PendingBytes {
    let blocks = lengths.iter().copied().map(describe_bytes).collect();
    let schedule = participant.plan_all_gather(Payload::from_bytes(bytes.to_vec()), blocks);
    PendingBytes(SharedCall::start_call(channel.start_call(schedule), None))
}

/// Copies the `bytes` of the member at index `root` of `all_members` to every other member.
pub fn broadcast_bytes(communicator: &Communicator, root: usize, bytes: &mut [u8]) -> Result<()> {
    broadcast_on_channel(&communicator.collectives, &communicator.collectives.channel, root, bytes)
}

fn broadcast_on_channel(state: &State, channel: &CollectiveChannel, root: usize, bytes: &mut [u8]) -> Result<()> {
    let (payload, block) = (Payload::from_bytes(bytes.to_vec()), describe_bytes(bytes.len()));
    let outputs = run_schedule(channel, state.all_members.plan_broadcast(Root::Peer(root), Some(payload), block))?;
    outputs.iter().for_each(|data| bytes.copy_from_slice(data));
    Ok(())
}

/// Waits until every member of both groups has called this function, and confirms that within the site.
pub fn wait_for_members(communicator: &Communicator) -> Result<()> {
    confirm_within_site(communicator, run_internal_call(communicator, Participant::plan_barrier).map(drop))
}

/// Gathers `bytes` from the members at this site, and confirms that. A failure at any site ends the wait, because a member
/// that knows of it may never enter the call.
pub fn gather_within_site(communicator: &Communicator, bytes: &[u8]) -> Result<Vec<u8>> {
    let state = &communicator.collectives;
    confirm_within_site(
        communicator,
        start_allgather(&state.site_members, &state.entry_channel, bytes).wait_for_bytes(),
    )
}

/// Starts to gather one byte from each member of `channel`: 1 if it approves, and otherwise 0.
fn start_vote(participant: &Participant, channel: &CollectiveChannel, is_approved: bool) -> PendingBytes {
    start_allgather(participant, channel, &[is_approved.into()])
}

/// A series of votes among ranks of this site, before their communicator exists.
pub struct SiteVote {
    participant: Participant,
    channel: CollectiveChannel,
}

impl SiteVote {
    /// `context` is that of the future communicator, and `members` are world ranks.
    pub fn new(context: u64, members: &[u32]) -> Self {
        let session = get_session();
        Self {
            participant: Participant::new(session.rank, session.create_group(members.to_vec()), None),
            channel: CollectiveChannel::new(context | VOTE_CONTEXT_BITS, Arc::new(create_rank_set(members))),
        }
    }

    /// Returns whether every member passes true.
    pub fn is_unanimous(&self, is_approved: bool) -> Result<bool> {
        Ok(!start_vote(&self.participant, &self.channel, is_approved).wait_for_bytes()?.contains(&0))
    }
}

/// Returns `result` if it is a success at every member of this site, and an error otherwise. A declared failure can fail a call
/// at one member after it has succeeded at another.
///
/// `result` must be that of a call that succeeds only if every member at this site has entered it.
pub fn confirm_within_site<T>(communicator: &Communicator, result: Result<T>) -> Result<T> {
    let state = &communicator.collectives;
    let votes = start_vote(&state.site_members, &state.site_channel, result.is_ok());
    if result.is_err() {
        // Other members may never vote, so the background thread continues the call.
        std::mem::forget(votes);
    } else if votes.wait_for_bytes()?.contains(&0) {
        return Err(Error::Failed("the call has failed at another member of this site".into()));
    }
    result
}
