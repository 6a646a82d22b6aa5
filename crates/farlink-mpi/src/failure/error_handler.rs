//! Passes Farlink's errors to the program's error handlers.
//!
//! A handler of Farlink's stands in for `MPI_ERRORS_ARE_FATAL`, so that a native error also ends the other sites.
#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use farlink_config::UnsupportedCalls;
use parking_lot::Mutex;

use super::abort;
use crate::abi::error::{Error, Result};
use crate::abi::{Comm, ErrorClass, ErrorHandler, get_abi, native};
use crate::objects::communicator::peek_handler;
use crate::state::session::find_session;

/// The most error codes with a text of their own. The native library has a limit, which the program shares.
const MAX_CODE_COUNT: usize = 256;
/// The length limit of an error string in Open MPI, which is the lower one.
const MAX_TEXT_LENGTH: usize = 255;

pub struct FatalHandler {
    pub handler: ErrorHandler,
    /// A communicator that keeps `MPI_ERRORS_ARE_FATAL`, from which the program gets counted references to it.
    pub reference_source: Comm,
}

pub static FATAL_HANDLER: OnceLock<FatalHandler> = OnceLock::new();
pub static ERROR_TEXTS: Mutex<Vec<(i32, String)>> = Mutex::new(Vec::new());
/// MPICH destroys `MPI_COMM_SELF` after its delete callbacks, and before those of `MPI_COMM_WORLD`.
static IS_SELF_DESTROYED: AtomicBool = AtomicBool::new(false);

extern "C-unwind" fn record_self_destruction() -> i32 {
    IS_SELF_DESTROYED.store(true, Ordering::Relaxed);
    0
}

unsafe extern "C-unwind" fn handle_fatal_error(_comm: *const u8, code: *const i32) {
    // SAFETY: the native library passes a pointer to the error code.
    abort::abort_with_error("an MPI call", &Error::Reported(unsafe { *code }));
}

pub fn install_fatal_handler() -> Result<()> {
    let abi = get_abi();
    let reference_source = native::duplicate_comm(abi.comm_self)?;
    native::set_error_handler(reference_source, abi.errors_are_fatal)?;
    let handler = native::create_error_handler(handle_fatal_error)?;
    FATAL_HANDLER.get_or_init(|| FatalHandler { handler, reference_source });
    // In MPICH, a communicator uses the handler of MPI_COMM_WORLD until it is given one.
    if abi.is_open_mpi {
        native::set_error_handler(abi.comm_self, handler)?;
    } else {
        // The oldest attribute is deleted last.
        native::add_delete_callback(abi.comm_self, record_self_destruction)?;
    }
    native::set_error_handler(abi.comm_world, handler)
}

/// Returns the communicator whose handler gets an error that belongs to no communicator.
///
/// MPI 4.0 changed that to `MPI_COMM_SELF`. The libraries follow it from MPI 4.1, if that has a handler of its own.
pub fn get_default_target() -> Comm {
    let abi = get_abi();
    let uses_self = FATAL_HANDLER.get().is_some()
        && !IS_SELF_DESTROYED.load(Ordering::Relaxed)
        && native::get_version().is_ok_and(|version| version >= (4, 1))
        && peek_handler(abi.comm_self).is_ok_and(|handler| handler != abi.errors_are_fatal);
    if uses_self { abi.comm_self } else { abi.comm_world }
}

/// Ends the job if `error` is a refusal, or prints the first one of `function` if the job file lets it return.
///
/// Libraries ignore the code of a call that never fails natively, whichever error handler the program has set.
fn report_refusal(function: &str, error: &Error) {
    static PRINTED_FUNCTIONS: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
    let Error::Invalid { class, cause } = error else { return };
    let Some(session) = find_session().filter(|_| class.is_refusal()) else { return };
    if session.endpoint.get_job().unsupported_calls == UnsupportedCalls::Abort {
        let advice = "if the program handles this error, set unsupported_calls = \"return\" in the job file";
        abort::abort_with_error(function, &Error::new(*class, format!("{cause}; {advice}")));
    }
    if PRINTED_FUNCTIONS.lock().insert(function.to_owned()) {
        abort::print_line(&format!("warning: rank {}: {function} failed: {cause}", session.rank));
    }
}

/// Returns an error code whose class and string describe `error`. Every code that reaches the program comes from here.
pub fn get_error_code(function: &str, error: &Error) -> i32 {
    report_refusal(function, error);
    let (class, cause) = match error {
        Error::Reported(code) => return *code,
        Error::Invalid { class, cause } => (class.get_code(), cause),
        Error::Failed(cause) => {
            abort::record_returned_failure();
            (ErrorClass::Other.get_code(), cause)
        }
    };
    let mut text = format!("farlink: {function}: {cause}");
    text.truncate(text.floor_char_boundary(MAX_TEXT_LENGTH));
    let mut texts = ERROR_TEXTS.lock();
    if let Some((code, _)) = texts.iter().find(|(_, known)| *known == text) {
        return *code;
    }
    let code = (texts.len() < MAX_CODE_COUNT).then(|| native::add_error_code(class).ok()).flatten();
    code.inspect(|code| texts.push((*code, text))).unwrap_or(class)
}

fn has_fatal_handler(comm: Comm) -> bool {
    let is_fatal = |fatal: &FatalHandler| {
        peek_handler(comm).map(|handler| handler == fatal.handler || handler == get_abi().errors_are_fatal)
    };
    FATAL_HANDLER.get().is_none_or(|fatal| is_fatal(fatal).unwrap_or(true))
}

/// Returns whether the program would continue after an error on `comm`.
#[inline]
pub fn can_return_error(comm: Comm) -> bool {
    abort::has_error_handler() && !has_fatal_handler(comm)
}

/// Invokes the error handler of `comm` or of the default target unless that has happened, and returns the error code.
pub fn raise_error(function: &str, comm: Option<Comm>, error: Error) -> i32 {
    // The native library may have finalized, so this case must not call it.
    if let Error::Reported(code) = error {
        return code;
    }
    let comm = comm.unwrap_or_else(get_default_target);
    if has_fatal_handler(comm) {
        abort::abort_with_error(function, &error);
    }
    let code = get_error_code(function, &error);
    // MPICH returns the code itself.
    let _ = super::call_activity::suspend_call(|| native::call_error_handler(comm, code));
    code
}
