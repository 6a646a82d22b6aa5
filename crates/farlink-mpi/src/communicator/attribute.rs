//! The predefined attributes that describe the whole job. All other attributes are native.

use crate::abi::{Address, Slot, Value, get_abi};
use crate::call::Call;
use crate::error::Result;
use crate::session::find_session;

/// Returns the job's value of a predefined attribute that the native call has found.
///
/// Libraries read `MPI_TAG_UB` from any communicator and apply it to others, so every communicator reports these.
fn find_override(key: i32, flag: Slot<i32>) -> Result<Option<&'static i32>> {
    let index = get_abi().attribute_keys.iter().position(|candidate| *candidate == key);
    let (Some(index), Some(session)) = (index, find_session()) else { return Ok(None) };
    let agreement = session.get_agreement();
    let values = [&agreement.tag_bound, &0, &agreement.application_number, &agreement.universe_size];
    Ok((flag.read()? != 0).then_some(values[index]))
}

pub fn get_attribute(call: &Call, _comm: Address, key: i32, output: Slot<Address>, flag: Slot<i32>) -> Result<()> {
    call.forward()?;
    find_override(key, flag)?.map_or(Ok(()), |value| output.write(Address(std::ptr::from_ref(value) as usize)))
}

/// In MPICH, the Fortran key of a predefined attribute is the C key plus one, and yields the value, not its address.
pub fn get_mpich_attribute(
    call: &Call,
    _comm: Address,
    key: i32,
    output: Slot<isize>,
    flag: Slot<i32>,
    _kind: i32,
) -> Result<()> {
    call.forward()?;
    find_override(key.wrapping_sub(1), flag)?.map_or(Ok(()), |value| output.write(*value as isize))
}

/// In Open MPI, keys are unique across communicators, datatypes and windows.
pub fn get_open_mpi_attribute<T: Value + From<i32>>(
    call: &Call,
    _table: Address,
    key: i32,
    output: Slot<T>,
    flag: Slot<i32>,
) -> Result<()> {
    call.forward()?;
    find_override(key, flag)?.map_or(Ok(()), |value| output.write((*value).into()))
}
