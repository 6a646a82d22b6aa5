//! Finds a ready request in a large array at the speed of a native scan.

use std::ops::Range;

use super::file_polls::run_native_test;
use super::find_own_request;
use crate::abi::error::Result;
use crate::abi::native::{Variable, declare_functions};
use crate::abi::{Request, Slot, Status, get_abi};
use crate::handlers::call::Call;
use crate::transfer::progress;
use crate::transfer::request::pending::PendingSet;
use crate::transfer::request::{Completion, REQUESTS, handle_pool, has_many_requests};

declare_functions! {
    fn test_native_any = Testany(count: i32, requests: Slot<Request>, index: &mut Variable<i32>, flag: &mut Variable<i32>, status: &mut Variable<Status>);
}

/// The result of [`find_candidate`].
enum Scan {
    /// Every request is null.
    Empty,
    /// Every other request is known to be pending.
    Pending,
    /// The request at this index may be ready.
    Candidate(usize),
}

#[inline]
fn find_candidate(handles: Slot<Request>, indexes: Range<usize>) -> Result<Scan> {
    let (pending, null, mut has_pending) = (PendingSet::get_set(), get_abi().request_null, false);
    let found = handles.find_index(indexes, |handle| {
        let is_pending = pending.has_handle(handle);
        has_pending |= is_pending;
        !is_pending && handle != null
    })?;
    Ok(found.map_or(if has_pending { Scan::Pending } else { Scan::Empty }, Scan::Candidate))
}

/// Returns whether the array has a request that is known to be pending, and otherwise only null ones.
#[inline]
pub fn is_array_pending(handles: Slot<Request>, count: i32) -> bool {
    count > 0 && matches!(find_candidate(handles, 0..count as usize), Ok(Scan::Pending))
}

/// Returns whether any request of the array is known to be pending.
#[inline]
pub fn has_pending_request(handles: Slot<Request>, count: i32) -> bool {
    let pending = PendingSet::get_set();
    count > 0 && matches!(handles.find_index(0..count as usize, |handle| pending.has_handle(handle)), Ok(Some(_)))
}

/// Waits until a request of the array, whose others are null or pending, may be ready.
pub fn wait_for_candidate(handles: Slot<Request>, count: i32) {
    let pending = PendingSet::get_set();
    let watch = |handle| {
        pending.watch_handle(handle);
        false
    };
    progress::wait_for_any_request(
        || is_array_pending(handles, count),
        || _ = handles.find_index(0..count as usize, watch),
    );
}

/// The result of [`take_ready_request`].
pub enum Search {
    Ready((usize, Completion)),
    /// As for [`is_array_pending`].
    Pending,
    Unknown,
}

/// Completes the first ready request, as programs expect.
#[inline]
pub fn take_ready_request(call: &Call, handles: Slot<Request>, count: i32) -> Result<Search> {
    // A single native request is forwarded without a look-up, unless there are so many that they collide in the set.
    let is_single_native = || {
        count == 1
            && !has_many_requests()
            && !handles.read().is_ok_and(|handle| PendingSet::get_set().had_handle(handle))
    };
    if count <= 0 || is_single_native() || REQUESTS.is_empty() {
        return Ok(if is_array_pending(handles, count) { Search::Pending } else { Search::Unknown });
    }
    let (mut next, mut has_tested_natively) = (0, count == 1);
    loop {
        let index = match find_candidate(handles, next..count as usize)? {
            Scan::Candidate(index) => index,
            Scan::Pending if next == 0 => return Ok(Search::Pending),
            Scan::Pending | Scan::Empty => return Ok(Search::Unknown),
        };
        if let Some(request) = find_own_request(handles.read_at(index)?) {
            if !request.is_inactive() && !request.poll_is_pending() {
                return super::retire_request(&request, call, handles, index).map(Search::Ready);
            }
        } else if !std::mem::replace(&mut has_tested_natively, true)
            && let Some(ready) = take_native_request(handles, count)?
        {
            return Ok(Search::Ready(ready));
        }
        next = index + 1;
    }
}

/// Completes a ready native request. To the native library, those of Farlink's are pending or inactive.
fn take_native_request(handles: Slot<Request>, count: i32) -> Result<Option<(usize, Completion)>> {
    if handle_pool::has_synthetic_handle(handles, count) {
        return Ok(None);
    }
    let (mut index, mut status) = (Variable::new(get_abi().undefined), Variable::create_zeroed());
    let test_natively = || test_native_any(count, handles, &mut index, &mut Variable::new(0), &mut status);
    let result = progress::run_without_yield(|| run_native_test(test_natively));
    let Ok(index) = usize::try_from(index.get()) else { return result.map(|()| None) };
    Ok(Some((index, Completion { status: status.get(), result })))
}
