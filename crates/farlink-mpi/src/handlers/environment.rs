//! The inquiries about the program's environment, which the native library answers for one site only.

use super::call::Call;
use crate::abi::error::Result;
use crate::abi::{Address, Info, Slot};
use crate::lifecycle::environment::{correct_process_count, update_info_value};
use crate::objects::communicator::Spanning;
use crate::state::session::{find_session, is_launched};

/// The longest processor name that fits `MPI_MAX_PROCESSOR_NAME` in every ABI.
const MAX_NAME_LENGTH: usize = 127;

/// A name identifies one node, so it becomes `NAME@SITE` if another site has the same. Otherwise it stays a host name.
pub fn get_processor_name(call: &Call, output: Slot<u8>, length: Slot<i32>) -> Result<()> {
    call.forward_natively()?;
    let Some(session) = find_session().filter(|session| session.get_agreement().is_name_shared) else { return Ok(()) };
    let suffix = format!("@{}", session.endpoint.get_job().sites[session.site].name);
    let start = (length.read()? as usize).min(MAX_NAME_LENGTH - suffix.len());
    (start..).zip(suffix.bytes().chain([0])).try_for_each(|(index, byte)| output.write_at(index, byte))?;
    length.write((start + suffix.len()) as i32)
}

pub fn create_environment_info(
    call: &Call,
    _argument_count: i32,
    _arguments: Address,
    output: Slot<Info>,
) -> Result<()> {
    call.forward_natively()?;
    correct_process_count(output.read()?)
}

/// Serves `MPIX_Query_cuda_support` and the like, whose result is the flag. Farlink reads buffers with the processor.
pub fn query_device_support(call: &Call) -> Result<()> {
    if is_launched() { Ok(()) } else { call.forward_natively() }
}

pub fn query_gpu_support(call: &Call, _kind: i32, flag: Slot<i32>) -> Result<()> {
    call.forward_natively()?;
    if is_launched() { flag.write(0) } else { Ok(()) }
}

/// Removes the kinds of device memory from the hint in which MPI 4.1 lists the memory that a communicator accepts.
pub fn get_communicator_info(call: &Call, _communicator: Spanning, output: Slot<Info>) -> Result<()> {
    call.forward_natively()?;
    update_info_value(output.read()?, c"mpi_memory_alloc_kinds", |kinds| {
        let is_host_memory = |kind: &&str| matches!(kind.split(':').next(), Some("mpi" | "system"));
        kinds.split(',').filter(is_host_memory).collect::<Vec<_>>().join(",")
    })
}
