//! The functions that return the status of requests without freeing or deactivating them.

use super::completion::write_statuses;
use crate::abi::error::{Result, check_code, check_count};
use crate::abi::native::{Variable, declare_functions};
use crate::abi::{Request, Slot, Status, Statuses, get_abi};
use crate::handlers::call::Call;
use crate::transfer::progress;
use crate::transfer::request::{Completion, REQUESTS};

declare_functions! {
    fn query_native = Request_get_status_any(count: i32, requests: &mut Variable<Request>, index: &mut Variable<i32>, flag: &mut Variable<i32>, status: &mut Variable<Status>);
}

enum Progress {
    /// The request is null or inactive.
    Inactive,
    Pending,
    Complete(Completion),
}

fn query_request(call: &Call, handle: Request) -> Progress {
    match REQUESTS.find_value(handle) {
        Some(request) if request.is_inactive() => return Progress::Inactive,
        Some(request) if request.poll_is_pending() => return Progress::Pending,
        Some(request) => {
            let completion = request.get_completion();
            if completion.result.is_err() {
                call.set_error_target(request.communicator.get_error_target());
            }
            return Progress::Complete(completion);
        }
        None => {}
    }
    let (mut index, mut flag, mut status) = (Variable::new(0), Variable::new(0), Variable::new(Status::create_empty()));
    match query_native(1, &mut Variable::new(handle), &mut index, &mut flag, &mut status) {
        Ok(()) if flag.get() == 0 => Progress::Pending,
        Ok(()) if index.get() == get_abi().undefined => Progress::Inactive,
        result => Progress::Complete(Completion { status: status.get(), result }),
    }
}

/// The state of an array of requests.
#[derive(Default)]
struct Survey {
    completions: Vec<(usize, Completion)>,
    has_pending: bool,
}

/// Stops after `limit` completed requests. Returns `None` if the native library can answer by itself.
fn survey_requests(call: &Call, count: i32, handles: Slot<Request>, limit: usize) -> Result<Option<Survey>> {
    let handles = handles.read_all(check_count("count", count)?)?;
    if handles.iter().all(|handle| REQUESTS.find_value(*handle).is_none()) {
        return Ok(None);
    }
    let mut survey = Survey::default();
    progress::test_once(|| {
        for (index, handle) in handles.iter().enumerate() {
            match query_request(call, *handle) {
                Progress::Inactive => {}
                Progress::Pending => survey.has_pending = true,
                Progress::Complete(completion) => survey.completions.push((index, completion)),
            }
            if survey.completions.len() == limit {
                return Some(());
            }
        }
        (!survey.has_pending).then_some(())
    });
    Ok(Some(survey))
}

/// Stores the result of a call that has one status. `None` stands for null or inactive requests.
pub(super) fn write_status(completion: Option<Completion>, status: Statuses) -> Result<()> {
    match completion {
        // Unlike any other, the empty status includes the error field.
        None => status.write_at(0, Status::create_empty()),
        Some(completion) => status.write(completion.status).and(completion.result),
    }
}

pub fn get_status(call: &Call, handle: Request, flag: Slot<i32>, status: Statuses) -> Result<()> {
    match REQUESTS.find_value(handle) {
        None => call.forward_natively(),
        Some(_) => {
            let completion = progress::test_once(|| match query_request(call, handle) {
                Progress::Inactive => Some(None),
                Progress::Pending => None,
                Progress::Complete(completion) => Some(Some(completion)),
            });
            flag.write(completion.is_some().into())?;
            completion.map_or(Ok(()), |completion| write_status(completion, status))
        }
    }
}

pub fn get_any_status(
    call: &Call,
    count: i32,
    handles: Slot<Request>,
    index: Slot<i32>,
    flag: Slot<i32>,
    status: Statuses,
) -> Result<()> {
    let Some(mut survey) = survey_requests(call, count, handles, 1)? else { return call.forward_natively() };
    let (found_index, completion) = survey.completions.pop().unzip();
    let is_finished = completion.is_some() || !survey.has_pending;
    index.write(found_index.map_or(get_abi().undefined, |index| index as i32))?;
    flag.write(is_finished.into())?;
    if is_finished { write_status(completion, status) } else { Ok(()) }
}

pub fn get_all_statuses(
    call: &Call,
    count: i32,
    handles: Slot<Request>,
    flag: Slot<i32>,
    statuses: Statuses,
) -> Result<()> {
    let Some(survey) = survey_requests(call, count, handles, usize::MAX)? else { return call.forward_natively() };
    flag.write((!survey.has_pending).into())?;
    if survey.has_pending {
        return Ok(());
    }
    (0..count as usize).try_for_each(|index| statuses.write_at(index, Status::create_empty()))?;
    write_statuses(call, survey.completions.into_iter(), statuses)
}

pub fn get_some_statuses(
    call: &Call,
    count: i32,
    handles: Slot<Request>,
    completed_count: Slot<i32>,
    indexes: Slot<i32>,
    statuses: Statuses,
) -> Result<()> {
    match survey_requests(call, count, handles, usize::MAX)? {
        None => call.forward_natively(),
        Some(Survey { completions, has_pending: true }) if completions.is_empty() => completed_count.write(0),
        Some(survey) => super::completion::write_some(call, survey.completions, completed_count, indexes, statuses),
    }
}

/// Serves `MPIX_Request_is_complete`, whose return value is the flag.
pub fn test_completion(call: &Call, handle: Request) -> Result<()> {
    progress::flush_posts();
    match REQUESTS.find_value(handle) {
        Some(request) => check_code((!request.poll_is_pending()).into()),
        _ => call.forward_natively(),
    }
}
