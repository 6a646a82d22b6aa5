//! The predefined attributes that describe the whole job. All other attributes are native.

use std::sync::OnceLock;

use crate::abi::error::Result;
use crate::abi::{Address, Comm, Slot, Value, get_abi, native};
use crate::handlers::call::Call;
use crate::loader::Family;
use crate::state::session::find_session;

/// Returns the job's value of a predefined attribute, and sets `flag`, if the native call has found it or `is_world`.
/// Without a launcher that knows them, MPICH has no `MPI_APPNUM` or `MPI_UNIVERSE_SIZE`.
///
/// Libraries read `MPI_TAG_UB` from any communicator and apply it to others, so every communicator reports these.
fn find_override(key: i32, flag: Slot<i32>, is_world: bool) -> Result<Option<&'static i32>> {
    let Some(session) = find_session() else { return Ok(None) };
    let Some(index) = get_abi().get_attribute_keys().iter().position(|candidate| *candidate == key) else {
        return Ok(None);
    };
    let agreement = session.get_agreement();
    let value = match index {
        _ if !is_world && flag.read()? == 0 => return Ok(None),
        0 => &agreement.tag_bound,
        1 => &0,
        2 => &agreement.application_number,
        // It is read only on demand, because an MPICH process without a launcher starts one for it.
        _ => {
            static UNIVERSE_SIZE: OnceLock<i32> = OnceLock::new();
            let native_size = native::find_world_attribute(key)?.unwrap_or(0);
            UNIVERSE_SIZE.get_or_init(|| native_size.max(session.endpoint.get_job().get_world_size() as i32))
        }
    };
    flag.write(1).map(|()| Some(value))
}

pub fn get_attribute(call: &Call, comm: Comm, key: i32, output: Slot<Address>, flag: Slot<i32>) -> Result<()> {
    call.forward_natively()?;
    let value = find_override(key, flag, comm == get_abi().comm_world)?;
    value.map_or(Ok(()), |value| output.write(Address::from_reference(value)))
}

/// In MPICH, the Fortran key of a predefined attribute is the C key plus one, and yields the value, not its address.
pub fn get_mpich_attribute(
    call: &Call,
    comm: Comm,
    key: i32,
    output: Slot<isize>,
    flag: Slot<i32>,
    _kind: i32,
) -> Result<()> {
    call.forward_natively()?;
    // Under the standard ABI only MPICH's own C functions call this, with its internal keys.
    if get_abi().family != Family::Mpich {
        return Ok(());
    }
    find_override(key.wrapping_sub(1), flag, comm == get_abi().comm_world)?
        .map_or(Ok(()), |value| output.write(*value as isize))
}

/// Serves `MPI_ATTR_GET`, whose value is an `INTEGER`.
pub fn get_open_mpi_integer(
    call: &Call,
    table: Address,
    key: i32,
    wide_output: Slot<i64>,
    flag: Slot<i32>,
) -> Result<()> {
    if crate::abi::fortran::has_wide_integers() {
        get_open_mpi_attribute(call, table, key, wide_output, flag)
    } else {
        get_open_mpi_attribute(call, table, key, wide_output.narrow_elements(), flag)
    }
}

/// In Open MPI, keys are unique across communicators, datatypes and windows.
pub fn get_open_mpi_attribute<T: Value + From<i32>>(
    call: &Call,
    _table: Address,
    key: i32,
    output: Slot<T>,
    flag: Slot<i32>,
) -> Result<()> {
    call.forward_natively()?;
    find_override(key, flag, false)?.map_or(Ok(()), |value| output.write((*value).into()))
}
