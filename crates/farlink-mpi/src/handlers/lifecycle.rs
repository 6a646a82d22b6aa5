//! `MPI_Init`, `MPI_Finalize`, `MPI_Abort` and MPI sessions.

use std::sync::atomic::{AtomicUsize, Ordering};

use farlink_runtime::calls::ignore_started_threads;

use super::call::Call;
use crate::abi::error::{Error, Result, check_code};
use crate::abi::{Address, Comm, ErrorClass, Slot, get_abi, native};
use crate::failure::abort;
use crate::failure::{launcher, signal_handlers};
use crate::lifecycle::background_finalize::{finalize_in_background, wait_for_finalizer};
use crate::lifecycle::session::{FINALIZE_CODE, HAS_LEFT_JOB, join_job, leave_job};
use crate::loader::{check_fortran_library, redirect_native_symbols};
use crate::state::session::{find_session, is_launched};
use farlink_runtime::deferral::allow_signals;

static OPEN_SESSION_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Serves `MPI_Session_init`.
pub fn begin_native_session(call: &Call) -> Result<()> {
    forward_without_guard(call)?;
    OPEN_SESSION_COUNT.fetch_add(1, Ordering::Relaxed);
    Ok(())
}

/// Serves `MPI_Session_finalize`. After the last one, the process may end without its exit handlers, as with `_exit`.
pub fn end_native_session(call: &Call) -> Result<()> {
    call.forward_natively()?;
    if OPEN_SESSION_COUNT.fetch_sub(1, Ordering::Relaxed) == 1 {
        wait_for_finalizer();
    }
    Ok(())
}

/// `MPI_Abort` ends the whole job, whichever communicator it names.
pub fn abort_job(call: &Call, _comm: Comm, code: i32) -> Result<()> {
    match find_session() {
        Some(session) => abort::abort_on_request(session, code),
        None => call.forward_natively(),
    }
}

/// Initializes the native library and joins the job.
pub fn initialize_session(call: &Call) -> Result<()> {
    native::remove_initialization_guard();
    farlink_config::preload::mark_initialization();
    let redirection = redirect_native_symbols()
        .and_then(|()| check_fortran_library())
        .map_err(|cause| Error::new(ErrorClass::Other, cause));
    ignore_started_threads(|| call.forward_natively())?;
    // A spawned process may inherit the environment, but is not a rank of the job.
    if is_launched() && native::get_parent()? == get_abi().comm_null {
        redirection.and_then(|()| join_job()).unwrap_or_else(|error| abort::abort_with_error(call.name, &error));
        signal_handlers::wrap_handlers();
    }
    Ok(())
}

/// Serves the other functions that read the native library's settings.
pub fn forward_without_guard(call: &Call) -> Result<()> {
    native::remove_initialization_guard();
    call.forward_natively()
}

/// MPICH's finalize returns early after the error of a delete callback, and does nothing while an MPI session is open. So
/// it may not have called `leave_job`.
pub fn finalize_session(call: &Call) -> Result<()> {
    if find_session().is_some()
        && get_abi().is_open_mpi
        && let Err(cause) = check_fortran_library()
    {
        abort::abort_with_error(call.name, &Error::new(ErrorClass::Other, cause));
    }
    if find_session().is_some() && get_abi().is_open_mpi {
        leave_job();
    }
    let result = launcher::run_native_finalize(|| call.forward_natively());
    let Some(session) = find_session() else { return result };
    let is_library_finalized = result.is_ok() && HAS_LEFT_JOB.load(Ordering::Relaxed);
    leave_job();
    let code = FINALIZE_CODE.load(Ordering::Relaxed);
    if is_library_finalized && code != 0 {
        farlink_runtime::RunRecord::note_native_finalize();
        session.endpoint.record_failed_call();
    }
    if !is_library_finalized {
        // The site's other ranks may wait in their native finalize until this one ends its MPI session, or exits.
        finalize_in_background(&session.endpoint);
    } else if let (Some(farlink_proto::Error::Failed(cause)), 0) =
        (allow_signals(|| session.endpoint.wait_for_finalize()).error, code)
    {
        abort::end_finalized_site(&cause);
    } else {
        allow_signals(|| session.endpoint.finalize());
    }
    abort::stop_watching();
    check_code(code).and(result)
}

/// Serves the functions that describe a process set. The native library knows only this site's part of any but one.
pub fn check_process_set(call: &Call, _session: Address, name: Slot<u8>, _output: Address) -> Result<()> {
    // The native call checks the name.
    call.forward_natively()?;
    let is_self = b"mpi://SELF\0"
        .iter()
        .enumerate()
        .all(|(index, byte)| name.read_at(index).is_ok_and(|found| found.eq_ignore_ascii_case(byte)));
    if is_self || !is_launched() {
        return Ok(());
    }
    Err(Error::new(ErrorClass::Unsupported, "not supported across sites for a process set other than mpi://SELF"))
}
