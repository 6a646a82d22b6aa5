//! Completes the selected requests of an array that mixes native ones with Farlink's own.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use farlink_net::read_clock;
use farlink_proto::Time;

use super::file_polls::run_native_test;
use crate::abi::error::{Error, Result, check_count};
use crate::abi::native::{Variable, declare_functions};
use crate::abi::{Array, ErrorClass, Request, Slot, Status, get_abi};
use crate::handlers::call::Call;
use crate::state::session::get_session;
use crate::transfer::progress;
use crate::transfer::request::pending::PendingSet;
use crate::transfer::request::{Completion, OwnRequest, REQUESTS};

declare_functions! {
    fn wait_native_any = Waitany(count: i32, requests: &mut Array<Request>, index: &mut Array<i32>, status: &mut Array<Status>);
    fn test_native_any = Testany(count: i32, requests: &mut Array<Request>, index: &mut Array<i32>, flag: &mut Variable<i32>, status: &mut Array<Status>);
    fn wait_native_all = Waitall(count: i32, requests: &mut Array<Request>, statuses: &mut Array<Status>);
    fn test_native_all = Testall(count: i32, requests: &mut Array<Request>, flag: &mut Variable<i32>, statuses: &mut Array<Status>);
    fn wait_native_some = Waitsome(count: i32, requests: &mut Array<Request>, completed: &mut Variable<i32>, indexes: &mut Array<i32>, statuses: &mut Array<Status>);
    fn test_native_some = Testsome(count: i32, requests: &mut Array<Request>, completed: &mut Variable<i32>, indexes: &mut Array<i32>, statuses: &mut Array<Status>);
}

/// A wait for all looks for completed requests at this interval, or at each poll if at most `SHORT_LENGTH` remain.
const SWEEP_INTERVAL: Duration = Duration::from_millis(20);
const SHORT_LENGTH: usize = 32;
/// A test of the native requests scans them all, and may receive only a few messages. So it is followed by a pause of this
/// multiple of its duration, up to `MAX_NATIVE_PAUSE`, in which the wait's ordinary polls advance the library.
const NATIVE_PAUSE_FACTOR: u32 = 10;
const MAX_NATIVE_PAUSE: Duration = Duration::from_millis(100);

/// The requests that a call completes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Selection {
    Any,
    All,
    Some,
}

/// The completed requests, with their indexes. It is empty if no request was active.
pub type Completions = Vec<(usize, Completion)>;

/// The request array of one call.
pub struct Batch<'a> {
    call: &'a Call<'a>,
    selection: Selection,
    handles: Slot<'a, Request>,
    /// Farlink's requests, with their indexes.
    own: Vec<(usize, Arc<OwnRequest>)>,
    /// Whether the array also has requests that are known to be pending, which a selection of some can ignore.
    has_omitted_requests: bool,
    /// Those that a wait for all has removed from `own`, or has completed natively, before its end.
    retired: Completions,
    /// The time from which it looks for more of them.
    sweep_time: Time,
    /// The time from which it tests the native requests again.
    native_test_time: Time,
    /// The other requests that are not null, and their indexes.
    native: Array<Request>,
    native_entries: Vec<usize>,
    native_statuses: Array<Status>,
    native_indexes: Array<i32>,
}

impl<'a> Batch<'a> {
    /// Collects the requests at `indexes`.
    pub fn collect_requests(
        call: &'a Call,
        selection: Selection,
        indexes: Range<usize>,
        handles: Slot<'a, Request>,
    ) -> Result<Self> {
        let (mut own, mut native_entries, null) = (Vec::new(), Vec::new(), get_abi().request_null);
        let (mut native, pending, mut has_omitted_requests) = (Vec::new(), PendingSet::get_set(), false);
        REQUESTS.update(|entries| {
            for index in indexes {
                let handle = handles.read_at(index)?;
                if selection != Selection::All && pending.has_handle(handle) {
                    has_omitted_requests = true;
                    continue;
                }
                match (handle != null).then(|| entries.get(&handle)) {
                    None => {}
                    Some(Some(request)) => own.push((index, request.clone())),
                    Some(None) => {
                        native_entries.push(index);
                        native.push(handle);
                    }
                }
            }
            Ok::<_, Error>(())
        })?;
        if selection != Selection::All {
            own.retain(|(_, request): &(usize, Arc<OwnRequest>)| !request.is_inactive());
        }
        let native = Array::from_values(native.into_iter());
        let (native_statuses, native_indexes) = (Array::new(native_entries.len()), Array::new(native_entries.len()));
        Ok(Self {
            call,
            selection,
            handles,
            own,
            has_omitted_requests,
            retired: Vec::new(),
            sweep_time: Time(0),
            native_test_time: Time(0),
            native,
            native_entries,
            native_statuses,
            native_indexes,
        })
    }

    /// Completes the selected requests of an array. Returns `None` if they are pending, unless `is_blocking`.
    pub fn complete_requests(
        call: &'a Call,
        selection: Selection,
        count: i32,
        handles: Slot<'a, Request>,
        is_blocking: bool,
    ) -> Result<Option<Completions>> {
        let count = check_count("count", count)?;
        let collect = || Self::collect_requests(call, selection, 0..count, handles);
        if !is_blocking {
            return progress::test_once(|| collect().and_then(Self::poll_once).transpose()).transpose();
        }
        let (mut batch, mut is_first_poll) = (collect()?, true);
        if !batch.native_entries.is_empty() {
            progress::record_native_use();
        }
        if selection == Selection::All {
            let mut result = Ok(());
            progress::wait_for_last_request(|| {
                result = batch.retire_native_requests();
                result.is_ok() && batch.retire_and_watch()
            });
            if let Err(error) = result {
                return batch.restore_handles().and(Err(error));
            }
        }
        let has_native_part =
            !batch.native_entries.is_empty() || batch.own.iter().any(|(_, request)| request.has_native_part());
        let mut poll = || {
            if !std::mem::take(&mut is_first_poll) && batch.has_omitted_requests {
                batch.restore_handles()?;
                batch = collect()?;
            }
            batch.poll_requests(true)
        };
        let result = progress::wait_until(has_native_part, || poll().transpose());
        batch.restore_handles().and(result).map(Some)
    }

    /// Retires the completed native requests of a wait for all. Those of MPICH's collective I/O advance only when they
    /// are tested, and Farlink's own may depend on them. MPICH's `MPI_Testall` fails on a persistent collective.
    fn retire_native_requests(&mut self) -> Result<()> {
        if let Some(start) =
            (!self.native_entries.is_empty()).then(read_clock).filter(|now| *now >= self.native_test_time)
        {
            let completions = progress::run_without_yield(|| self.poll_native(Selection::Some, false))?;
            self.retired.extend(completions.into_iter().flatten());
            let end = read_clock();
            self.native_test_time = end + ((end - start) * NATIVE_PAUSE_FACTOR).min(MAX_NATIVE_PAUSE);
        }
        Ok(())
    }

    /// Retires the requests that have succeeded, so that little of that work follows the last completion. Returns whether
    /// one is known to be pending, and watches the last of those: most complete in the order of their posting.
    fn retire_and_watch(&mut self) -> bool {
        let (pending, Self { call, handles, own, retired, sweep_time, .. }) = (PendingSet::get_set(), self);
        // The array is more likely to be in the cache than the request.
        let get_handle = |index: usize| handles.read_at(index).expect("the array has been read");
        // After a declared failure, a failed request ends the call although others are pending.
        let watch_last = |own: &[(usize, _)]| {
            !get_session().has_failure() && own.iter().rev().any(|(index, _)| pending.watch_handle(get_handle(*index)))
        };
        if own.len() > SHORT_LENGTH && read_clock() < *sweep_time && watch_last(own) {
            return true;
        }
        own.retain(|(index, request)| {
            let has_succeeded = !pending.has_handle(get_handle(*index))
                && !request.poll_is_pending()
                && request.get_completion().result.is_ok();
            retired.extend(
                has_succeeded
                    .then(|| super::retire_request(request, call, *handles, *index).expect("the array has been read")),
            );
            !has_succeeded
        });
        if own.len() > SHORT_LENGTH {
            *sweep_time = read_clock() + SWEEP_INTERVAL;
        }
        watch_last(own)
    }

    /// Completes the requests that are ready, without advancing other work.
    pub fn poll_once(mut self) -> Result<Option<Completions>> {
        let result = progress::run_without_yield(|| self.poll_requests(false));
        self.restore_handles().and(result)
    }

    fn poll_requests(&mut self, is_blocking: bool) -> Result<Option<Completions>> {
        if self.selection == Selection::All {
            return self.poll_all(is_blocking);
        }
        let limit = if self.selection == Selection::Any { 1 } else { usize::MAX };
        let ready = self.own.iter().filter(|(_, request)| !request.poll_is_pending()).take(limit);
        let mut completions = ready
            .map(|(index, request)| super::retire_request(request, self.call, self.handles, *index))
            .collect::<Result<Completions>>()?;
        if completions.len() == limit {
            return Ok(Some(completions));
        }
        let is_all_native = self.own.is_empty() && !self.has_omitted_requests;
        let native = self.poll_native(self.selection, is_blocking && is_all_native)?;
        let is_inactive = is_all_native && native.is_some();
        let is_stalled = |(_, request): &(usize, Arc<OwnRequest>)| request.find_stall().is_some();
        if is_blocking
            && completions.is_empty()
            && !self.has_omitted_requests
            && native.as_ref().is_some_and(Vec::is_empty)
            && self.own.iter().all(is_stalled)
        {
            // The next poll reports it.
            self.own.first().map(|(_, request)| request.fail_unless_cancellable());
        }
        completions.extend(native.into_iter().flatten());
        Ok((is_inactive || !completions.is_empty()).then_some(completions))
    }

    fn poll_all(&mut self, is_blocking: bool) -> Result<Option<Completions>> {
        if is_blocking {
            self.retire_and_watch();
        }
        let is_finished = self
            .own
            .iter()
            .all(|(_, request)| !request.poll_is_pending() || is_blocking && request.fail_unless_cancellable());
        // After a declared failure, the other requests may never complete: their peers have got errors too.
        let has_failed = |(_, request): &(usize, Arc<OwnRequest>)| {
            !request.poll_is_pending() && matches!(request.get_completion().result, Err(Error::Failed(_)))
        };
        let is_failed = get_session().has_failure() && self.own.iter().any(has_failed);
        if !is_finished && !is_failed {
            if is_blocking {
                self.retire_native_requests()?;
            }
            return Ok(None);
        }
        let native = self.poll_native(Selection::All, is_blocking && !is_failed)?;
        let create_pending = |index: usize| (index, Err(Error::Reported(ErrorClass::Pending.get_code())).into());
        let mut completions = match native {
            Some(completions) => completions,
            None if is_failed => self.native_entries.iter().copied().map(create_pending).collect(),
            None => return Ok(None),
        };
        // These come later, and so replace the entries above for native requests that were retired before.
        completions.append(&mut self.retired);
        for (index, request) in &self.own {
            let is_pending = is_failed && request.poll_is_pending();
            completions.push(if is_pending {
                create_pending(*index)
            } else {
                super::retire_request(request, self.call, self.handles, *index)?
            });
        }
        Ok(Some(completions))
    }

    /// Applies `selection` to the native requests. `may_block` says that nothing else in this call is pending.
    fn poll_native(&mut self, selection: Selection, may_block: bool) -> Result<Option<Completions>> {
        let count = self.native_entries.len() as i32;
        if count == 0 {
            return Ok(Some(Vec::new()));
        }
        let undefined = get_abi().undefined;
        self.native_indexes.set(0, undefined);
        let (requests, indexes, statuses) = (&mut self.native, &mut self.native_indexes, &mut self.native_statuses);
        // A flag, or the number of completed requests.
        let mut output = Variable::new(i32::from(selection != Selection::Some));
        let result = run_native_test(|| match (selection, may_block) {
            (Selection::Any, true) => wait_native_any(count, requests, indexes, statuses),
            (Selection::Any, false) => test_native_any(count, requests, indexes, &mut output, statuses),
            (Selection::All, true) => wait_native_all(count, requests, statuses),
            (Selection::All, false) => test_native_all(count, requests, &mut output, statuses),
            (Selection::Some, true) => wait_native_some(count, requests, &mut output, indexes, statuses),
            (Selection::Some, false) => test_native_some(count, requests, &mut output, indexes, statuses),
        });
        if output.get() == 0 && result.is_ok() {
            return Ok(None);
        }
        let completed_count = match selection {
            Selection::Any => i32::from(indexes.get(0) != undefined),
            Selection::All => count,
            Selection::Some => output.get().max(0),
        };
        let create_completion = |position: usize| {
            let entry_index = if selection == Selection::All { position } else { indexes.get(position) as usize };
            let (index, status) = (self.native_entries[entry_index], statuses.get(position));
            // After an error handler of the program, MPICH 5 returns MPI_SUCCESS, and only the statuses have the errors.
            let result = if selection == Selection::Any {
                result.clone()
            } else {
                crate::abi::error::check_code(status.get_error())
            };
            // A call without an error leaves that field unchanged.
            statuses.set(position, status.with_error(0));
            (index, Completion { status, result })
        };
        let completions: Completions = (0..completed_count as usize).map(create_completion).collect();
        match result {
            Err(error) if completions.iter().all(|(_, completion)| completion.result.is_ok()) => Err(error),
            _ => Ok(Some(completions)),
        }
    }

    fn restore_handles(&self) -> Result<()> {
        let mut entries = self.native.iter_values().zip(&self.native_entries);
        entries.try_for_each(|(handle, index)| self.handles.write_at(*index, handle))
    }
}
