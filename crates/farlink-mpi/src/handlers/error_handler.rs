//! The functions that set and get error handlers, and `MPI_Error_string`.

use super::call::Call;
use crate::abi::error::Result;
use crate::abi::native::{self, Variable};
use crate::abi::{Comm, ErrorHandler, Slot, get_abi};
use crate::failure::error_handler::{ERROR_TEXTS, FATAL_HANDLER};
use crate::failure::{abort, call_activity};

/// MPICH ignores `MPI_Add_error_string` for a code of a predefined class, so the texts are kept here.
pub fn get_error_string(call: &Call, code: i32, output: Slot<u8>, length: Slot<i32>) -> Result<()> {
    let text = ERROR_TEXTS.lock().iter().find(|(known, _)| *known == code).map(|(_, text)| text.clone());
    let Some(text) = text else { return call.forward_natively() };
    text.bytes().chain([0]).enumerate().try_for_each(|(index, byte)| output.write_at(index, byte))?;
    length.write(text.len() as i32)
}

pub fn set_handler(call: &Call, comm: Comm, handler: ErrorHandler) -> Result<()> {
    match FATAL_HANDLER.get() {
        Some(fatal) if handler == get_abi().errors_are_fatal => native::set_error_handler(comm, fatal.handler),
        _ => call.forward_natively().inspect(|()| {
            abort::record_error_handler();
            if ![get_abi().get_errors_return(), get_abi().errors_are_fatal].contains(&handler) {
                call_activity::record_other_work();
            }
        }),
    }
}

pub fn get_handler(call: &Call, _comm: Comm, output: Slot<ErrorHandler>) -> Result<()> {
    call.forward_natively()?;
    match FATAL_HANDLER.get() {
        Some(fatal) if output.read()? == fatal.handler => {
            native::free_error_handler(&mut Variable::new(fatal.handler))?;
            output.write(native::get_error_handler(fatal.reference_source)?)
        }
        _ => Ok(()),
    }
}
