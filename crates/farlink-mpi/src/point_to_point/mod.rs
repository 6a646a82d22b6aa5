//! Sends and receives. A message within the site is native; any other is a wide-area transfer.

pub mod arbiter;
mod exchange;
mod native_calls;
pub mod probe;
mod transfer;
mod wildcard;

use std::sync::Arc;

pub use exchange::{exchange_in_place, exchange_messages, start_exchange, start_exchange_in_place};
use farlink_proto::Pattern;
pub use transfer::{receive_bytes, send_bytes};

use self::transfer::{Receive, Send};
use self::wildcard::{PersistentReceive, Wildcard};
use crate::abi::{Address, Datatype, ErrorClass, Request, Slot, get_abi};
use crate::call::{AnyCommunicator, Call, Count, Spanning, Statuses};
use crate::communicator::Peer;
use crate::datatype::Buffer;
use crate::error::{Error, Result};
use crate::request::progress::wait_operation;
use crate::request::{self, NativeOperation, Operation};
use crate::session::get_session;

pub const STANDARD: usize = 0;
pub const BUFFERED: usize = 1;
pub const SYNCHRONOUS: usize = 2;
pub const READY: usize = 3;

/// The index of the destination or source among the arguments of the send and receive functions.
pub const PEER_INDEX: usize = 3;

/// The buffer arguments of a call.
#[derive(Clone, Copy)]
pub struct Data {
    pub address: Address,
    pub count: i64,
    pub datatype: Datatype,
}

impl Data {
    pub fn new(address: Address, count: Count, datatype: Datatype) -> Self {
        Self { address, count: count.0, datatype }
    }

    fn to_buffer(self) -> Result<Buffer> {
        Buffer::new(self.address, self.count, self.datatype)
    }
}

/// The path of a message.
#[derive(Clone, Copy)]
enum Route<'a> {
    /// The native library, with this rank in the native communicator.
    Native(i32),
    /// Farlink's endpoint, with this world rank. `None` stands for every member.
    Endpoint(&'a Spanning, Option<u32>),
    /// A wildcard source on both.
    Both(&'a Spanning),
}

#[inline(always)]
pub fn is_tag_valid(tag: i32) -> bool {
    (0..=get_session().get_agreement().tag_bound).contains(&tag)
}

pub fn check_tag(tag: i32) -> Result<()> {
    if is_tag_valid(tag) {
        return Ok(());
    }
    Err(Error::new(ErrorClass::Tag, format!("tag {tag} is outside 0..={}", get_session().get_agreement().tag_bound)))
}

fn route_send(comm: &AnyCommunicator, destination: i32, tag: i32) -> Result<Route<'_>> {
    match &comm.spanning {
        Some(communicator) if destination != get_abi().proc_null => {
            check_tag(tag)?;
            Ok(match communicator.find_peer(destination)? {
                Peer::Native(rank) => Route::Native(rank),
                Peer::Endpoint(rank) => Route::Endpoint(communicator, Some(rank)),
            })
        }
        _ => Ok(Route::Native(destination)),
    }
}

fn route_receive(comm: &AnyCommunicator, source: i32, tag: i32) -> Result<Route<'_>> {
    let tag = if tag == get_abi().any_tag { 0 } else { tag };
    match &comm.spanning {
        Some(communicator) if source == get_abi().any_source => {
            check_tag(tag)?;
            Ok(if communicator.has_native_peer() {
                Route::Both(communicator)
            } else {
                Route::Endpoint(communicator, None)
            })
        }
        _ => route_send(comm, source, tag),
    }
}

fn create_pattern(communicator: &Spanning, source: Option<u32>, tag: i32) -> Pattern {
    Pattern { source, context: communicator.context, tag: u32::try_from(tag).ok() }
}

/// Starts a send on any communicator. `mode` is one of the constants above.
pub fn post_send(
    mode: usize,
    data: Data,
    destination: i32,
    tag: i32,
    comm: &AnyCommunicator,
    is_blocking: bool,
) -> Result<Box<dyn Operation>> {
    match route_send(comm, destination, tag)? {
        Route::Endpoint(communicator, Some(rank)) => {
            Send::post_send(mode, data.to_buffer()?, rank, tag, communicator, is_blocking)
        }
        Route::Native(rank) => {
            Ok(Box::new(NativeOperation::new(native_calls::start_send(mode, data, rank, tag, comm.handle)?, None)))
        }
        Route::Endpoint(_, None) | Route::Both(_) => unreachable!("a destination is never a wildcard"),
    }
}

/// Starts a receive on any communicator.
pub fn post_receive(data: Data, source: i32, tag: i32, comm: &AnyCommunicator) -> Result<Box<dyn Operation>> {
    let start_native = |rank: i32| native_calls::start_receive(data, rank, tag, comm.handle);
    match route_receive(comm, source, tag)? {
        Route::Native(rank) => {
            Ok(Box::new(NativeOperation::new(start_native(rank)?, (rank != source).then_some(source))))
        }
        Route::Endpoint(communicator, rank) => {
            Ok(Box::new(Receive::post_receive(data.to_buffer()?, rank, tag, communicator, None)))
        }
        Route::Both(communicator) => {
            Wildcard::post_receive(data.to_buffer()?, tag, communicator, None, || start_native(source))
        }
    }
}

pub fn send_message<const MODE: usize>(
    call: &Call,
    address: Address,
    count: Count,
    datatype: Datatype,
    destination: i32,
    tag: i32,
    comm: AnyCommunicator,
) -> Result<()> {
    match route_send(&comm, destination, tag)? {
        Route::Native(rank) => call.forward_with_ranks([PEER_INDEX], [rank]),
        _ => {
            wait_operation(&mut *post_send(MODE, Data::new(address, count, datatype), destination, tag, &comm, true)?)
                .result
        }
    }
}

pub fn receive_message(
    call: &Call,
    address: Address,
    count: Count,
    datatype: Datatype,
    source: i32,
    tag: i32,
    comm: AnyCommunicator,
    status: Statuses,
) -> Result<()> {
    match route_receive(&comm, source, tag)? {
        Route::Native(rank) => {
            let result = call.forward_with_ranks([PEER_INDEX], [rank]);
            if rank == source { result } else { status.replace_source(source).and(result) }
        }
        _ => {
            let completion =
                wait_operation(&mut *post_receive(Data::new(address, count, datatype), source, tag, &comm)?);
            status.write(completion.status).and(completion.result)
        }
    }
}

pub fn start_send<const MODE: usize>(
    call: &Call,
    address: Address,
    count: Count,
    datatype: Datatype,
    destination: i32,
    tag: i32,
    comm: AnyCommunicator,
    output: Slot<Request>,
) -> Result<()> {
    match route_send(&comm, destination, tag)? {
        Route::Native(rank) => call.forward_with_ranks([PEER_INDEX], [rank]),
        Route::Endpoint(communicator, _) | Route::Both(communicator) => {
            let operation = post_send(MODE, Data::new(address, count, datatype), destination, tag, &comm, false)?;
            request::create_request(communicator.clone(), operation, output)
        }
    }
}

/// Forwards a call that creates a request for a receive from `source`, whose native rank is `rank`.
fn forward_receive(call: &Call, source: i32, rank: i32, output: Slot<Request>) -> Result<()> {
    call.forward_with_ranks([PEER_INDEX], [rank])?;
    if rank != source {
        request::set_source(output.read()?, source);
    }
    Ok(())
}

pub fn start_receive(
    call: &Call,
    address: Address,
    count: Count,
    datatype: Datatype,
    source: i32,
    tag: i32,
    comm: AnyCommunicator,
    output: Slot<Request>,
) -> Result<()> {
    match route_receive(&comm, source, tag)? {
        Route::Native(rank) => forward_receive(call, source, rank, output),
        Route::Endpoint(communicator, _) | Route::Both(communicator) => {
            let operation = post_receive(Data::new(address, count, datatype), source, tag, &comm)?;
            request::create_request(communicator.clone(), operation, output)
        }
    }
}

pub fn create_persistent_send<const MODE: usize>(
    call: &Call,
    address: Address,
    count: Count,
    datatype: Datatype,
    destination: i32,
    tag: i32,
    comm: AnyCommunicator,
    output: Slot<Request>,
) -> Result<()> {
    match route_send(&comm, destination, tag)? {
        Route::Native(rank) => call.forward_with_ranks([PEER_INDEX], [rank]),
        Route::Endpoint(communicator, Some(rank)) => {
            let (buffer, retained) = (Buffer::new(address, count.0, datatype)?, communicator.clone());
            let start = move || Send::post_send(MODE, buffer.clone(), rank, tag, &retained, false);
            request::create_persistent_request(communicator.clone(), Box::new(start), output)
        }
        Route::Endpoint(_, None) | Route::Both(_) => unreachable!("a destination is never a wildcard"),
    }
}

pub fn create_persistent_receive(
    call: &Call,
    address: Address,
    count: Count,
    datatype: Datatype,
    source: i32,
    tag: i32,
    comm: AnyCommunicator,
    output: Slot<Request>,
) -> Result<()> {
    let (communicator, rank, has_native_part) = match route_receive(&comm, source, tag)? {
        Route::Native(rank) => return forward_receive(call, source, rank, output),
        Route::Endpoint(communicator, rank) => (communicator, rank, false),
        Route::Both(communicator) => (communicator, None, true),
    };
    let (buffer, retained) = (Buffer::new(address, count.0, datatype)?, communicator.clone());
    // The native request retains the datatype and the communicator, which the program may free.
    let native = has_native_part.then(|| call.forward_natively().and_then(|()| output.read())).transpose()?;
    let native = native.map(|request| Arc::new(PersistentReceive(request)));
    let start = move || match &native {
        Some(native) => {
            Wildcard::post_receive(buffer.clone(), tag, &retained, Some(native.clone()), || native.start_request())
        }
        None => Ok(Box::new(Receive::post_receive(buffer.clone(), rank, tag, &retained, None)) as Box<dyn Operation>),
    };
    request::create_persistent_request(communicator.clone(), Box::new(start), output)
}
