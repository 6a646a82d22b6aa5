//! `MPI_Op_free`.

use crate::abi::error::Result;
use crate::abi::{Op, Slot, get_abi};
use crate::handlers::call::Call;
use crate::objects::operator::defer_operation_free;

pub fn free_operation(call: &Call, handle: Slot<Op>) -> Result<()> {
    if defer_operation_free(handle.read()?) { handle.write(get_abi().op_null) } else { call.forward_natively() }
}
