//! The functions that start, cancel and free requests.

mod batch;
pub mod completion;
pub mod file_polls;
pub mod query;
mod scan;

use std::sync::Arc;

use super::call::Call;
use crate::abi::error::{Error, Result};
use crate::abi::native::{self, Variable};
use crate::abi::{ErrorClass, Request, Slot, get_abi};
use crate::state::session::get_session;
use crate::transfer::progress;
use crate::transfer::request::pending::PendingSet;
use crate::transfer::request::{
    Completion, FREED_REQUESTS, Kind, LongSend, OwnRequest, REQUESTS, State, background, handle_pool,
};

fn free_handle(handle: Request) {
    REQUESTS.remove(handle);
    PendingSet::get_set().remove_handle(handle);
    handle_pool::release_handle(handle);
}

fn find_own_request(handle: Request) -> Option<Arc<OwnRequest>> {
    REQUESTS.find_value(handle)
}

/// Returns whether the native library can serve a call with this array by itself, or report that it is invalid.
#[inline]
fn is_array_native(count: i32, handles: Slot<Request>) -> bool {
    let find_own = |table: &mut std::collections::HashMap<_, _, _>| {
        handles.find_index(0..count as usize, |handle| table.contains_key(&handle))
    };
    count <= 0 || REQUESTS.is_empty() || !matches!(REQUESTS.update(find_own), Ok(Some(_)))
}

pub fn free_request(call: &Call, handle: Slot<Request>) -> Result<()> {
    let Some(request) = find_own_request(handle.read()?) else { return call.forward_natively() };
    free_handle(request.handle);
    if request.poll_is_pending() {
        if let State::Active(operation) = &mut *request.state.lock() {
            operation.detach_operation();
        }
        // A transfer of the endpoint continues without being polled.
        if request.has_native_part() {
            background::add_request(request.clone(), false);
        }
        add_freed_request(request);
    }
    handle.write(get_abi().request_null)
}

/// Drops the completed requests whenever the list is full, which takes constant time on average.
fn add_freed_request(request: Arc<OwnRequest>) {
    let mut freed = FREED_REQUESTS.lock();
    freed.push(request);
    if freed.len() == freed.capacity() {
        // The operations may call back into the program, so the list is not locked meanwhile.
        let requests = freed.clone();
        drop(freed);
        requests.iter().for_each(|request| _ = request.poll_is_pending());
        let mut freed = FREED_REQUESTS.lock();
        freed.retain(|request| !request.is_complete());
        let count = freed.len();
        freed.shrink_to_fit();
        freed.reserve(count);
    }
}

pub fn cancel_request(call: &Call, handle: Slot<Request>) -> Result<()> {
    let Some(request) = find_own_request(handle.read()?) else { return call.forward_natively() };
    progress::flush_posts();
    progress::read_local_input();
    let long_send = match &mut *request.state.lock() {
        State::Active(operation) => {
            operation.request_cancellation();
            operation.find_long_send()
        }
        State::Complete(_) => request.long_send.lock().take(),
        State::Inactive => None,
    };
    PendingSet::get_set().remove_handle(request.handle);
    if let Some(LongSend { destination, sequence }) = long_send {
        get_session().endpoint.post_checked_send(farlink_proto::create_cancellation(destination, sequence))?;
    }
    Ok(())
}

/// Returns the new handle: Open MPI replaces that of a buffered send whose previous message is still in progress.
fn start_native_request(handle: Request) -> Result<Request> {
    progress::record_native_use();
    let mut handle = Variable::new(handle);
    native::start_request(&mut handle).map(|()| handle.get())
}

pub fn start_one(call: &Call, handle: Slot<Request>) -> Result<()> {
    start_all(call, 1, handle)
}

pub fn start_all(call: &Call, count: i32, handles: Slot<Request>) -> Result<()> {
    if is_array_native(count, handles) {
        return call.forward_natively();
    }
    for index in 0..count as usize {
        let handle = handles.read_at(index)?;
        let Some(request) = find_own_request(handle) else {
            handles.write_at(index, start_native_request(handle)?)?;
            continue;
        };
        call.set_error_target(request.communicator.get_error_target());
        match &request.kind {
            Kind::Persistent(starter) if request.is_inactive() => request.activate_request(starter()?),
            _ => return Err(Error::new(ErrorClass::Request, format!("request {index} is active or not persistent"))),
        }
    }
    Ok(())
}

/// Deactivates or frees `request`, which is not pending and is at `index` of `handles`. Returns its outcome.
fn retire_request(
    request: &OwnRequest,
    call: &Call,
    handles: Slot<Request>,
    index: usize,
) -> Result<(usize, Completion)> {
    let completion = request.get_completion();
    *request.state.lock() = State::Inactive;
    if completion.result.is_err() {
        call.set_error_target(request.communicator.get_error_target());
    }
    if let Kind::Single = request.kind {
        free_handle(request.handle);
        handles.write_at(index, get_abi().request_null)?;
    }
    Ok((index, completion))
}
