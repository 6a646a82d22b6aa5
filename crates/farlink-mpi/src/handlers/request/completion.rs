//! The Wait and Test functions, over any mixture of native requests and Farlink's own.

use super::batch::{Batch, Completions, Selection};
use super::query::write_status;
use super::scan::{self, Search};
use super::{file_polls, is_array_native};
use crate::abi::error::{Error, Result};
use crate::abi::{ErrorClass, Request, Slot, Status, Statuses, get_abi};
use crate::handlers::call::Call;
use crate::state::session::get_session;
use crate::transfer::progress;
use crate::transfer::request::{Completion, background, handle_pool};

/// Makes the progress of a Test whose requests are known to be pending. The next Test reports its effect.
#[inline]
fn advance_requests() {
    progress::test_once(|| None::<()>);
}

/// Serves the calls that return one status. `flag` is `None` for a Wait.
#[inline]
fn complete_any(
    call: &Call,
    count: i32,
    handles: Slot<Request>,
    index: Option<Slot<i32>>,
    flag: Option<Slot<i32>>,
    status: Statuses,
) -> Result<()> {
    progress::flush_posts();
    let search = loop {
        match scan::take_ready_request(call, handles, count)? {
            Search::Pending if flag.is_none() => scan::wait_for_candidate(handles, count),
            search => break search,
        }
    };
    let outcome = if let Search::Pending = search {
        advance_requests();
        None
    } else if let Search::Ready(ready) = search {
        background::poll_preceding_requests();
        Some(Some(ready))
    } else if is_array_native(count, handles) {
        return call.forward_natively();
    } else {
        Batch::complete_requests(call, Selection::Any, count, handles, flag.is_none())?
            .map(|mut completions| completions.pop())
    };
    let is_finished = outcome.is_some();
    let (completed_index, completion) = outcome.flatten().unzip();
    flag.map_or(Ok(()), |flag| flag.write(is_finished.into()))?;
    if let Some(index) = index {
        index.write(completed_index.map_or(get_abi().undefined, |index| index as i32))?;
    }
    if is_finished { write_status(completion, status) } else { Ok(()) }
}

/// Writes each status at its position, and invokes the error handler at most once.
pub(super) fn write_statuses(
    call: &Call,
    completions: impl Iterator<Item = (usize, Completion)>,
    statuses: Statuses,
) -> Result<()> {
    let (mut has_error, mut unreported) = (false, None);
    for (position, Completion { status, result }) in completions {
        has_error |= result.is_err();
        statuses.write_at(
            position,
            status.with_error(result.as_ref().err().map_or(0, |error| call.get_error_code(error))),
        )?;
        unreported = unreported.or(result.err().filter(|error| !matches!(error, Error::Reported(_))));
    }
    unreported.map(|error| call.report_error(error));
    if has_error { Err(Error::Reported(ErrorClass::InStatus.get_code())) } else { Ok(()) }
}

/// Ends an `MPI_Testall` whose array has a request of Farlink's, and is not complete.
///
/// The requests of MPICH's collective I/O advance only when they are tested. The native call does that, and writes 0 to
/// `flag`, because Farlink's requests stay pending in the native library.
fn report_incomplete_array(call: &Call, count: i32, handles: Slot<Request>, flag: Slot<i32>) -> Result<()> {
    if get_abi().is_open_mpi || scan::is_array_pending(handles, count) {
        return flag.write(0);
    }
    let forward_call = || file_polls::run_native_test(|| call.forward_natively());
    if !handle_pool::has_synthetic_handle(handles, count) {
        return forward_call();
    }
    handle_pool::substitute_synthetic_handles(handles, count, forward_call)
}

fn complete_all(
    call: &Call,
    count: i32,
    handles: Slot<Request>,
    flag: Option<Slot<i32>>,
    statuses: Statuses,
) -> Result<()> {
    progress::flush_posts();
    // After a declared failure, a failed request ends the call although others are pending.
    if let Some(flag) = flag
        && scan::has_pending_request(handles, count)
        && !get_session().has_failure()
    {
        advance_requests();
        return report_incomplete_array(call, count, handles, flag);
    }
    if is_array_native(count, handles) {
        return call.forward_natively();
    }
    let Some(completions) = Batch::complete_requests(call, Selection::All, count, handles, flag.is_none())? else {
        return flag.map_or(Ok(()), |flag| report_incomplete_array(call, count, handles, flag));
    };
    let pending = ErrorClass::Pending.get_code();
    let is_complete = !completions
        .iter()
        .any(|(_, completion)| matches!(completion.result, Err(Error::Reported(code)) if code == pending));
    flag.map_or(Ok(()), |flag| flag.write(is_complete.into()))?;
    (0..count as usize).try_for_each(|index| statuses.write_at(index, Status::create_empty()))?;
    write_statuses(call, completions.into_iter(), statuses)
}

pub fn complete_some<const IS_BLOCKING: bool>(
    call: &Call,
    count: i32,
    handles: Slot<Request>,
    completed_count: Slot<i32>,
    indexes: Slot<i32>,
    statuses: Statuses,
) -> Result<()> {
    progress::flush_posts();
    if scan::is_array_pending(handles, count) {
        if IS_BLOCKING {
            scan::wait_for_candidate(handles, count);
        } else {
            advance_requests();
            return completed_count.write(0);
        }
    }
    if is_array_native(count, handles) {
        return call.forward_natively();
    }
    let Some(completions) = Batch::complete_requests(call, Selection::Some, count, handles, IS_BLOCKING)? else {
        return completed_count.write(0);
    };
    write_some(call, completions, completed_count, indexes, statuses)
}

/// Stores the results of a call that selects some requests. No completion means that none was active.
pub(super) fn write_some(
    call: &Call,
    mut completions: Completions,
    completed_count: Slot<i32>,
    indexes: Slot<i32>,
    statuses: Statuses,
) -> Result<()> {
    completions.sort_by_key(|(index, _)| *index);
    completed_count.write(if completions.is_empty() { get_abi().undefined } else { completions.len() as i32 })?;
    completions.iter().enumerate().try_for_each(|(position, (index, _))| indexes.write_at(position, *index as i32))?;
    write_statuses(call, completions.into_iter().map(|(_, completion)| completion).enumerate(), statuses)
}

pub fn wait_one(call: &Call, handle: Slot<Request>, status: Statuses) -> Result<()> {
    complete_any(call, 1, handle, None, None, status)
}

pub fn test_one(call: &Call, handle: Slot<Request>, flag: Slot<i32>, status: Statuses) -> Result<()> {
    complete_any(call, 1, handle, None, Some(flag), status)
}

pub fn wait_any(call: &Call, count: i32, handles: Slot<Request>, index: Slot<i32>, status: Statuses) -> Result<()> {
    complete_any(call, count, handles, Some(index), None, status)
}

pub fn test_any(
    call: &Call,
    count: i32,
    handles: Slot<Request>,
    index: Slot<i32>,
    flag: Slot<i32>,
    status: Statuses,
) -> Result<()> {
    complete_any(call, count, handles, Some(index), Some(flag), status)
}

pub fn wait_all(call: &Call, count: i32, handles: Slot<Request>, statuses: Statuses) -> Result<()> {
    complete_all(call, count, handles, None, statuses)
}

pub fn test_all(call: &Call, count: i32, handles: Slot<Request>, flag: Slot<i32>, statuses: Statuses) -> Result<()> {
    complete_all(call, count, handles, Some(flag), statuses)
}
