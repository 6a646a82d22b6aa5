//! The send and receive functions.

pub mod buffer_attachment;
pub mod exchange;
pub mod probe;

use super::call::Call;
use crate::abi::error::Result;
use crate::abi::{Address, Count, Datatype, Request, Slot, Statuses, get_abi};
use crate::objects::communicator::{AnyCommunicator, Spanning};
use crate::state::session::get_session;
use crate::transfer::point_to_point::operations::{Receive, Send};
use crate::transfer::point_to_point::staging::Memory;
use crate::transfer::point_to_point::{
    Data, Route, STANDARD, create_null_completion, native_calls, post_endpoint_receive, post_receive, post_send,
    route_receive, route_send,
};
use crate::transfer::progress::native_channel::flush_channel;
use crate::transfer::progress::wait_operation;
use crate::transfer::request;

pub fn send_message<const MODE: usize>(
    call: &Call,
    address: Address,
    count: Count,
    datatype: Datatype,
    destination: i32,
    tag: i32,
    comm: AnyCommunicator,
) -> Result<()> {
    if let Route::Native = route_send(&comm, destination, tag)? {
        return call.forward_natively();
    }
    wait_operation(&mut *post_send(MODE, Data::new(address, count, datatype), destination, tag, &comm, true)?).result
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
    let Route::Endpoint(communicator, rank) = route_receive(&comm, source, tag)? else {
        return call.forward_natively();
    };
    let mut memory = Memory::new(Data::new(address, count, datatype), rank)?;
    let completion = if let (Memory::Direct(buffer), Some(rank)) = (&mut memory, rank)
        && let Some(completion) = Receive::try_receive(buffer, rank, tag, communicator)
    {
        completion
    } else {
        wait_operation(&mut *post_endpoint_receive(memory, rank, tag, communicator)?)
    };
    status.write(completion.status).and(completion.result)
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
    let Route::Endpoint(communicator, _) = route_send(&comm, destination, tag)? else { return call.forward_natively() };
    let mut operation = post_send(MODE, Data::new(address, count, datatype), destination, tag, &comm, false)?;
    // Natively, a send that succeeds at once takes none of the library's limited requests, and nor does one to
    // MPI_PROC_NULL. A native request slows the waits for its array, so it serves only beyond the usual counts.
    if request::has_many_requests()
        && let Some(completion) = operation.poll_completion()
    {
        if completion.result.is_ok() {
            flush_channel();
            let (abi, no_data) = (get_abi(), Data { address: Address::NULL, count: 0, datatype: get_abi().byte });
            // MPICH destroys MPI_COMM_SELF before it runs the delete callbacks of MPI_COMM_WORLD.
            let native_comm = get_session().private_world;
            return output.write(native_calls::start_send(STANDARD, no_data, abi.proc_null, 0, native_comm)?);
        }
        operation = Box::new(completion);
    }
    request::create_request(communicator.clone(), operation, output)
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
    let Route::Endpoint(communicator, _) = route_receive(&comm, source, tag)? else { return call.forward_natively() };
    let operation = post_receive(Data::new(address, count, datatype), source, tag, &comm)?;
    request::create_request(communicator.clone(), operation, output)
}

/// A native persistent request, even with `MPI_PROC_NULL`, would keep the handle alive after `MPI_Comm_free`.
fn create_null_request(data: Data, communicator: Spanning, output: Slot<Request>) -> Result<()> {
    native_calls::check_receive(data, communicator.handle)?;
    request::create_persistent_request(communicator, Box::new(|| Ok(Box::new(create_null_completion()))), output)
}

pub fn create_persistent_send<const MODE: usize>(
    _call: &Call,
    address: Address,
    count: Count,
    datatype: Datatype,
    destination: i32,
    tag: i32,
    communicator: Spanning,
    output: Slot<Request>,
) -> Result<()> {
    let data = Data::new(address, count, datatype);
    let Route::Endpoint(_, Some(rank)) = route_send(&communicator.clone().into(), destination, tag)? else {
        return create_null_request(data, communicator, output);
    };
    let (memory, retained) = (Memory::new(data, Some(rank))?, communicator.clone());
    let start = move || memory.clone().start_send(|buffer| Send::post_send(MODE, buffer, rank, tag, &retained, false));
    request::create_persistent_request(communicator, Box::new(start), output)
}

pub fn create_persistent_receive(
    _call: &Call,
    address: Address,
    count: Count,
    datatype: Datatype,
    source: i32,
    tag: i32,
    communicator: Spanning,
    output: Slot<Request>,
) -> Result<()> {
    let data = Data::new(address, count, datatype);
    let Route::Endpoint(_, rank) = route_receive(&communicator.clone().into(), source, tag)? else {
        return create_null_request(data, communicator, output);
    };
    let (memory, retained) = (Memory::new(data, rank)?, communicator.clone());
    let start = move || post_endpoint_receive(memory.clone(), rank, tag, &retained);
    request::create_persistent_request(communicator, Box::new(start), output)
}
