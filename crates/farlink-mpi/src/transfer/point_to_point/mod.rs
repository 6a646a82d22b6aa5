//! Sends and receives. Farlink's endpoint carries every message of a spanning communicator, also within the site, so that
//! one matcher sees all the candidates of a wildcard. See `journal/wildcard-arbitration.md`.

pub mod native_calls;
pub mod operations;
mod source;
pub mod staging;
pub mod wildcard;

use farlink_proto::Pattern;

use self::operations::{Receive, Send};
use self::staging::Memory;
use super::request::{Completion, NativeOperation, Operation};
use crate::abi::error::{Error, Result};
use crate::abi::{Address, Count, Datatype, ErrorClass, Status, get_abi};
use crate::objects::communicator::{AnyCommunicator, Spanning};
use crate::objects::datatype::{Buffer, PackedType};
use crate::objects::group;
use crate::state::session::get_session;

pub const STANDARD: usize = 0;
pub const BUFFERED: usize = 1;
pub const SYNCHRONOUS: usize = 2;
pub const READY: usize = 3;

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

    /// Describes `bytes` as `MPI_PACKED`. The second value owns the datatype of a length that exceeds an `int`.
    pub fn describe_packed(bytes: &mut [u8]) -> Result<(Self, Option<PackedType>)> {
        let (length, address) = (bytes.len(), Address::from_mutable(bytes));
        if length <= i32::MAX as usize {
            return Ok((Self { address, count: length as i64, datatype: get_abi().packed }, None));
        }
        PackedType::create_type(length).map(|packed| (Self { address, count: 1, datatype: packed.0 }, Some(packed)))
    }

    #[allow(unsafe_code)]
    pub fn to_buffer(self) -> Result<Buffer> {
        // SAFETY: these are the arguments of a call, or describe memory that its operation owns.
        unsafe { Buffer::new(self.address, self.count, self.datatype) }
    }
}

/// The path of a message.
#[derive(Clone, Copy)]
pub enum Route<'a> {
    /// The native library: the communicator is within the site, or the peer is `MPI_PROC_NULL`.
    Native,
    /// Farlink's endpoint, with this world rank. `None` stands for every member.
    Endpoint(&'a Spanning, Option<u32>),
}

fn is_tag_valid(tag: i32) -> bool {
    (0..=get_session().get_agreement().tag_bound).contains(&tag)
}

pub fn check_tag(tag: i32) -> Result<()> {
    if is_tag_valid(tag) {
        return Ok(());
    }
    Err(Error::new(ErrorClass::Tag, format!("tag {tag} is outside 0..={}", get_session().get_agreement().tag_bound)))
}

pub fn route_send(comm: &AnyCommunicator, destination: i32, tag: i32) -> Result<Route<'_>> {
    match &comm.spanning {
        Some(communicator) if destination != get_abi().proc_null => {
            check_tag(tag)?;
            Ok(Route::Endpoint(communicator, Some(group::get_member(communicator.get_peers(), destination)?)))
        }
        _ => Ok(Route::Native),
    }
}

pub fn route_receive(comm: &AnyCommunicator, source: i32, tag: i32) -> Result<Route<'_>> {
    let checked_tag = if tag == get_abi().any_tag { 0 } else { tag };
    match &comm.spanning {
        Some(communicator) if source == get_abi().any_source => {
            check_tag(checked_tag).map(|()| Route::Endpoint(communicator, None))
        }
        _ => route_send(comm, source, checked_tag),
    }
}

pub fn create_pattern(communicator: &Spanning, source: Option<u32>, tag: i32) -> Pattern {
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
        Route::Endpoint(communicator, Some(rank)) => Memory::new(data, Some(rank))?
            .start_send(|buffer| Send::post_send(mode, buffer, rank, tag, communicator, is_blocking)),
        Route::Native => {
            Ok(Box::new(NativeOperation::new(native_calls::start_send(mode, data, destination, tag, comm.handle)?)))
        }
        Route::Endpoint(_, None) => unreachable!("a destination is never a wildcard"),
    }
}

/// Starts a receive from the world rank `source`, or from any member.
pub fn post_endpoint_receive(
    memory: Memory,
    source: Option<u32>,
    tag: i32,
    communicator: &Spanning,
) -> Result<Box<dyn Operation>> {
    memory.start_receive(|buffer| match source {
        Some(_) => Receive::post_receive(buffer, source, tag, communicator),
        None => wildcard::post_receive(buffer, tag, communicator),
    })
}

/// Returns the outcome of a receive from `MPI_PROC_NULL`.
pub fn create_null_completion() -> Completion {
    Completion { status: Status::new(get_abi().proc_null, get_abi().any_tag, 0), result: Ok(()) }
}

/// Starts a receive on any communicator.
pub fn post_receive(data: Data, source: i32, tag: i32, comm: &AnyCommunicator) -> Result<Box<dyn Operation>> {
    match route_receive(comm, source, tag)? {
        // MPICH 4.0.2 reports source 0 and tag 0 for a non-blocking receive.
        Route::Native if source == get_abi().proc_null => {
            native_calls::check_receive(data, comm.handle)?;
            Ok(Box::new(create_null_completion()))
        }
        Route::Native => {
            Ok(Box::new(NativeOperation::new(native_calls::start_receive(data, source, tag, comm.handle)?)))
        }
        Route::Endpoint(communicator, rank) => post_endpoint_receive(Memory::new(data, rank)?, rank, tag, communicator),
    }
}
