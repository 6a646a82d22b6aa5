//! Site-local messages whose buffer or datatype Farlink refuses across sites, such as GPU memory.
//!
//! The native library copies between the program's buffer and host memory, in a message of the rank to itself. The
//! endpoint carries the packed bytes.

use std::task::Waker;

use parking_lot::Mutex;

use super::{Data, STANDARD, native_calls};
use crate::abi::error::{Error, Result};
use crate::abi::native::{self, Variable, declare_functions};
use crate::abi::{Datatype, Request, Status, get_abi};
use crate::objects::datatype::Buffer;
use crate::objects::retention::Retained;
use crate::state::session::get_session;
use crate::transfer::request::{Completion, LongSend, Operation};

declare_functions! {
    fn wait_for_request = Wait(request: &mut Variable<Request>) -> (status: Status);
    fn get_byte_count = Get_elements_x(status: &mut Variable<Status>, datatype: Datatype) -> (count: i64);
}

/// No other message of the private communicator has this tag.
const TAG: i32 = 2;

/// The memory of a send or a receive.
#[derive(Clone)]
pub enum Memory {
    Direct(Buffer),
    Staged(Data, Retained<Datatype>),
}

impl Memory {
    /// `peer` is the world rank of the destination or the source, unless that is a wildcard.
    pub fn new(data: Data, peer: Option<u32>) -> Result<Self> {
        let session = get_session();
        let may_stage = || peer.is_some_and(|rank| session.endpoint.is_local(rank)) && !session.converts_messages();
        match data.to_buffer() {
            Err(Error::Invalid { class, .. }) if class.is_refusal() && may_stage() => {
                Ok(Self::Staged(data, Retained::new(data.datatype)))
            }
            Err(error) => Err(error),
            Ok(buffer) => peer.map_or(Ok(()), |rank| buffer.check_peer(rank)).map(|()| Self::Direct(buffer)),
        }
    }

    /// Calls `post` with a buffer that has the message.
    pub fn start_send(self, post: impl FnOnce(Buffer) -> Result<Box<dyn Operation>>) -> Result<Box<dyn Operation>> {
        match self {
            Self::Direct(buffer) => post(buffer),
            Self::Staged(data, _datatype) => {
                let mut bytes = allocate_bytes(data)?;
                let (packed, _packed_type) = Data::describe_packed(&mut bytes)?;
                copy_natively(data, packed)?;
                Ok(Box::new(StagedTransfer {
                    transfer: post(packed.to_buffer()?)?,
                    bytes,
                    destination: None,
                    is_complete: false,
                }))
            }
        }
    }

    /// Calls `post` with a buffer for the message.
    pub fn start_receive<R: Operation + 'static>(self, post: impl FnOnce(Buffer) -> R) -> Result<Box<dyn Operation>> {
        match self {
            Self::Direct(buffer) => Ok(Box::new(post(buffer))),
            Self::Staged(data, datatype) => {
                let mut bytes = allocate_bytes(data)?;
                let (packed, _packed_type) = Data::describe_packed(&mut bytes)?;
                let transfer = Box::new(post(packed.to_buffer()?));
                Ok(Box::new(StagedTransfer {
                    transfer,
                    bytes,
                    destination: Some((data, datatype)),
                    is_complete: false,
                }))
            }
        }
    }
}

fn allocate_bytes(data: Data) -> Result<Vec<u8>> {
    Ok(vec![0; (native::get_type_size(data.datatype)? * data.count) as usize])
}

fn copy_natively(source: Data, destination: Data) -> Result<()> {
    /// Keeps the receives and the sends of concurrent threads in the same order.
    static POSTING: Mutex<()> = Mutex::new(());
    let session = get_session();
    let (comm, rank) = (session.private_world, (session.rank - session.site_ranks.start) as i32);
    let guard = POSTING.lock();
    let receive = native_calls::start_receive(destination, rank, TAG, comm)?;
    let send = native_calls::start_send(STANDARD, source, rank, TAG, comm)?;
    drop(guard);
    [receive, send].into_iter().try_for_each(|request| wait_for_request(&mut Variable::new(request)).map(drop))
}

struct StagedTransfer {
    /// It reads or writes `bytes`.
    transfer: Box<dyn Operation>,
    bytes: Vec<u8>,
    /// The program's buffer of a receive.
    destination: Option<(Data, Retained<Datatype>)>,
    is_complete: bool,
}

impl Drop for StagedTransfer {
    fn drop(&mut self) {
        if !self.is_complete {
            // The endpoint continues the transfer.
            std::mem::forget(std::mem::take(&mut self.bytes));
        }
    }
}

impl Operation for StagedTransfer {
    fn poll_completion(&mut self) -> Option<Completion> {
        let Completion { status, result } = self.transfer.poll_completion()?;
        self.is_complete = true;
        let copied = self.destination.as_ref().map_or(Ok(()), |&(destination, _)| {
            let length = get_byte_count(&mut Variable::new(status), get_abi().byte)?;
            let (packed, _packed_type) = Data::describe_packed(&mut self.bytes[..length as usize])?;
            copy_natively(packed, destination)
        });
        Some(Completion { status, result: result.and(copied) })
    }

    fn request_cancellation(&mut self) {
        self.transfer.request_cancellation();
    }

    fn continue_from_copy(&mut self) -> bool {
        self.is_complete = self.transfer.continue_from_copy();
        self.is_complete
    }

    fn find_long_send(&self) -> Option<LongSend> {
        self.transfer.find_long_send()
    }

    fn find_stall(&self) -> Option<Error> {
        self.transfer.find_stall()
    }

    fn has_deferred_store(&self) -> bool {
        self.destination.is_some()
    }

    fn set_waker(&self, waker: Waker) {
        self.transfer.set_waker(waker);
    }
}
