//! Probes and matched probes.

use std::cell::Cell;
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use farlink_proto::{Envelope, Pattern};
use farlink_runtime::{ClaimedMessage, ProbeResult, ProbeScope, SourceWatch};

use crate::abi::error::Result;
use crate::abi::native::{self, Variable};
use crate::abi::{Address, Count, Datatype, Message, Request, Slot, Status, Statuses, get_abi};
use crate::failure::call_activity::{MIN_PARKED_TIME, may_other_thread_send};
use crate::handlers::call::Call;
use crate::objects::communicator::{AnyCommunicator, Spanning};
use crate::state::handle_table::HandleTable;
use crate::state::session::get_session;
use crate::transfer::point_to_point::operations::Receive;
use crate::transfer::point_to_point::staging::Memory;
use crate::transfer::point_to_point::{Data, Route, STANDARD, create_pattern, native_calls, route_receive, wildcard};
use crate::transfer::progress::{self, wait_operation};
use crate::transfer::request::{self, Operation, handle_pool};

static MESSAGES: HandleTable<Message, (Spanning, Arc<ClaimedMessage>)> = HandleTable::new();

/// Returns a new handle for a claimed message. MPICH's messages share their handles with its requests, and it crashes
/// in a matched receive on a communicator of one process. Open MPI needs a real message to convert to Fortran.
fn create_placeholder() -> Result<Message> {
    if !get_abi().is_open_mpi {
        return handle_pool::allocate_handle().map(|handle| Message(handle.0));
    }
    const TAG: i32 = 1;
    let (session, empty) = (get_session(), Data { address: Address::NULL, count: 0, datatype: get_abi().byte });
    let (comm, rank) = (session.private_world, (session.rank - session.site_ranks.start) as i32);
    native::free_request(&mut Variable::new(native_calls::start_send(STANDARD, empty, rank, TAG, comm)?))?;
    loop {
        if let (1.., message, _) = native::claim_message(rank, TAG, comm)? {
            return Ok(message);
        }
    }
}

fn free_placeholder(message: Message) -> Result<()> {
    if get_abi().is_open_mpi {
        native::receive_claimed(Address::NULL, 0, get_abi().byte, &mut Variable::new(message)).map(drop)
    } else {
        handle_pool::release_handle(Request(message.0));
        Ok(())
    }
}

/// A finalized sender is an error only if the probe would otherwise wait forever.
fn convert_result<T>(result: ProbeResult<T>, may_stall: bool) -> Poll<Option<Result<T>>> {
    match result {
        Err(farlink_proto::Error::PeerFinalized { .. }) if !may_stall => Poll::Ready(None),
        Err(error) => Poll::Ready(Some(Err(error.into()))),
        Ok(found) => found.map(|found| found.map(Ok)),
    }
}

/// The arguments of a probe on a spanning communicator.
struct Probe<'a> {
    communicator: &'a Spanning,
    pattern: Pattern,
    /// Whether it removes its message from matching.
    is_claiming: bool,
    scope: ProbeScope,
}

/// The envelope that a probe has found, and the message if it has claimed it.
type Found = (Envelope, Option<ClaimedMessage>);

impl Probe<'_> {
    /// Looks once for a message.
    #[inline]
    fn find_message(&self) -> ProbeResult<Found> {
        let (endpoint, Self { communicator, pattern, is_claiming, scope }) = (&get_session().endpoint, self);
        let (turn, is_wildcard) = (&communicator.wildcard_turn, pattern.source.is_none());
        let found = if *is_claiming {
            let message = match is_wildcard {
                true => wildcard::claim_message(communicator, pattern, turn.is_probe_local(), *scope)?,
                false => endpoint.poll_claim(pattern, None, *scope)?,
            };
            message.map(|message| message.map(|message| (message.get_envelope(), Some(message))))
        } else {
            let envelope = match is_wildcard {
                true => wildcard::probe_message(communicator, pattern, turn.is_probe_local(), *scope)?,
                false => endpoint.poll_probe(pattern, None, *scope)?,
            };
            envelope.map(|envelope| envelope.map(|envelope| (envelope, None)))
        };
        if is_wildcard && let Poll::Ready(Some((envelope, _))) = &found {
            turn.record_probe(endpoint.is_local(envelope.source), *is_claiming);
        }
        Ok(found)
    }
}

/// Serves the four probes. `flag` is `None` for the blocking ones.
fn run_probe(
    call: &Call,
    source: i32,
    tag: i32,
    comm: AnyCommunicator,
    flag: Option<Slot<i32>>,
    output: Option<Slot<Message>>,
    status: Statuses,
) -> Result<()> {
    let Route::Endpoint(communicator, rank) = route_receive(&comm, source, tag)? else {
        return call.forward_natively();
    };
    if flag.is_some() && rank.is_none_or(|rank| get_session().endpoint.is_local(rank)) {
        progress::read_local_input();
    }
    let scope = if flag.is_none() { ProbeScope::Payload } else { ProbeScope::Envelope };
    let probe =
        Probe { communicator, pattern: create_pattern(communicator, rank, tag), is_claiming: output.is_some(), scope };
    let (needs_watch, mut watch) = (flag.is_none() && rank.is_none(), None);
    // With concurrent calls no stall is reported sooner, so a short wait saves the watch.
    let start_time = (needs_watch && get_session().has_concurrent_calls).then(Instant::now);
    let is_watch_due = || needs_watch && start_time.is_none_or(|time| time.elapsed() >= MIN_PARKED_TIME);
    let is_pending = Cell::new(false);
    let mut poll = || {
        let stall = watch.as_ref().and_then(SourceWatch::find_stall).filter(|_| !may_other_thread_send());
        let result = convert_result(probe.find_message(), flag.is_none());
        is_pending.set(result.is_pending());
        let Poll::Ready(found) = result else { return None };
        if found.is_none() && watch.is_none() && is_watch_due() {
            watch = Some(SourceWatch::start_watch(&get_session().endpoint, communicator.member_set.clone()));
        }
        found.or_else(|| Some(Err(stall?.into())))
    };
    let found = match flag {
        None => Some(progress::wait_until(false, poll)),
        Some(_) => match progress::test_once(&mut poll) {
            // The result depends on an overtaken message. Site-local traffic continues, and may satisfy the probe.
            None if is_pending.get() => {
                progress::wait_until(false, || poll().map(Some).or_else(|| (!is_pending.get()).then_some(None)))
            }
            found => found,
        },
    };
    flag.map_or(Ok(()), |flag| flag.write(matches!(found, Some(Ok(_))).into()))?;
    let Some((envelope, message)) = found.transpose()? else {
        return output.map_or(Ok(()), |output| output.write(get_abi().message_null));
    };
    if let (Some(message), Some(output)) = (message, output) {
        let handle = create_placeholder()?;
        MESSAGES.insert(handle, (communicator.clone(), Arc::new(message)));
        output.write(handle)?;
    }
    status.write(Status::new(communicator.get_peer_rank(envelope.source), envelope.tag as i32, envelope.length))
}

pub fn wait_for_message(call: &Call, source: i32, tag: i32, comm: AnyCommunicator, status: Statuses) -> Result<()> {
    run_probe(call, source, tag, comm, None, None, status)
}

pub fn test_for_message(
    call: &Call,
    source: i32,
    tag: i32,
    comm: AnyCommunicator,
    flag: Slot<i32>,
    status: Statuses,
) -> Result<()> {
    run_probe(call, source, tag, comm, Some(flag), None, status)
}

pub fn wait_and_claim(
    call: &Call,
    source: i32,
    tag: i32,
    comm: AnyCommunicator,
    message: Slot<Message>,
    status: Statuses,
) -> Result<()> {
    run_probe(call, source, tag, comm, None, Some(message), status)
}

pub fn test_and_claim(
    call: &Call,
    source: i32,
    tag: i32,
    comm: AnyCommunicator,
    flag: Slot<i32>,
    message: Slot<Message>,
    status: Statuses,
) -> Result<()> {
    run_probe(call, source, tag, comm, Some(flag), Some(message), status)
}

/// Starts the receive of a claimed message, and frees its handle.
fn post_claimed(
    call: &Call,
    data: Data,
    handle: Slot<Message>,
    communicator: &Spanning,
    message: Arc<ClaimedMessage>,
) -> Result<Box<dyn Operation>> {
    call.set_error_target(communicator.get_error_target());
    let placeholder = handle.read()?;
    let memory = Memory::new(data, Some(message.get_envelope().source))
        .inspect_err(|_| MESSAGES.insert(placeholder, (communicator.clone(), message.clone())))?;
    free_placeholder(placeholder)?;
    handle.write(get_abi().message_null)?;
    memory.start_receive(|buffer| Receive::post_claimed(buffer, &message, communicator))
}

pub fn receive_claimed(
    call: &Call,
    address: Address,
    count: Count,
    datatype: Datatype,
    handle: Slot<Message>,
    status: Statuses,
) -> Result<()> {
    let Some((communicator, message)) = MESSAGES.remove(handle.read()?) else { return call.forward_natively() };
    let data = Data::new(address, count, datatype);
    let completion = wait_operation(&mut *post_claimed(call, data, handle, &communicator, message)?);
    status.write(completion.status).and(completion.result)
}

pub fn start_claimed_receive(
    call: &Call,
    address: Address,
    count: Count,
    datatype: Datatype,
    handle: Slot<Message>,
    output: Slot<Request>,
) -> Result<()> {
    let Some((communicator, message)) = MESSAGES.remove(handle.read()?) else { return call.forward_natively() };
    let receive = post_claimed(call, Data::new(address, count, datatype), handle, &communicator, message)?;
    request::create_request(communicator, receive, output)
}
