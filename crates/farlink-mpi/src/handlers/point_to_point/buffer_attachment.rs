//! `MPI_Buffer_attach` and its variants.

use crate::abi::error::Result;
use crate::abi::{Address, Count};
use crate::handlers::call::Call;
use crate::objects::communicator::Spanning;
use crate::objects::copy_budget::PROCESS_BUDGET;

pub fn attach_process_buffer(call: &Call, address: Address, size: Count) -> Result<()> {
    call.forward_natively().map(|()| PROCESS_BUDGET.set_capacity(address, size))
}

pub fn attach_communicator_buffer(call: &Call, communicator: Spanning, address: Address, size: Count) -> Result<()> {
    call.forward_natively().map(|()| communicator.copy_budget.set_capacity(address, size))
}
