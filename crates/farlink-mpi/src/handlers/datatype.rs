//! The functions that commit and free datatypes, and `MPI_Pack`.

use super::call::Call;
use crate::abi::error::{Error, Result, check_count};
use crate::abi::{Address, Count, Counts, Datatype, Slot, get_abi};
use crate::failure::transfer_time;
use crate::objects::communicator::Spanning;
use crate::objects::datatype::{Buffer, TYPE_MAPS, get_type_map};
use crate::objects::retention::defer_free;
use crate::state::session::get_session;

pub fn commit_datatype(call: &Call, datatype: Slot<Datatype>) -> Result<()> {
    call.forward_natively()?;
    TYPE_MAPS.remove(datatype.read()?);
    transfer_time::insert_datatype(datatype.read()?);
    Ok(())
}

/// The duplicate of a committed datatype is committed.
pub fn duplicate_datatype(call: &Call, _original: Datatype, duplicate: Slot<Datatype>) -> Result<()> {
    commit_datatype(call, duplicate)
}

pub fn free_datatype(call: &Call, datatype: Slot<Datatype>) -> Result<()> {
    let handle = datatype.read()?;
    transfer_time::remove_datatype(handle);
    let result = if defer_free(handle) { datatype.write(get_abi().datatype_null) } else { call.forward_natively() };
    // Open MPI can no longer describe a datatype to its delete callbacks, so they need the entry.
    TYPE_MAPS.remove(handle);
    result
}

/// Returns the packed bytes that a native `MPI_Pack` or `MPI_Unpack` passes over in `call`.
#[allow(unsafe_code)]
fn forward_and_locate(call: &Call, packed: Address, position: Counts) -> Result<Buffer> {
    let start = check_count("position", position.read_at(0)?)?;
    call.forward_natively()?;
    // SAFETY: the native call has just accessed these bytes.
    unsafe { Buffer::new(packed.add_offset(start as isize), position.read_at(0)? - start as i64, get_abi().byte) }
}

/// Refuses values whose format differs at a member of `communicator`, because any member may send or receive packed bytes.
fn check_packed_values(count: Count, datatype: Datatype, communicator: &Spanning) -> Result<()> {
    let types = match get_type_map(datatype) {
        Ok(map) => map.types,
        Err(error @ Error::Reported(_)) => return Err(error),
        // The native library packs datatypes that Farlink cannot decode, and rejects `MPI_DATATYPE_NULL`.
        Err(_) => return Ok(()),
    };
    get_session().get_agreement().formats.check_members(types.repeat(count.0 as u64), &communicator.member_set)
}

#[allow(unsafe_code)]
pub fn pack_values(
    call: &Call,
    input: Address,
    count: Count,
    datatype: Datatype,
    output: Address,
    _size: Count,
    position: Counts,
    communicator: Spanning,
) -> Result<()> {
    check_packed_values(count, datatype, &communicator)?;
    // Natively, packed data is the concatenation of the values, in both implementations.
    if !get_session().get_agreement().byte_orders_differ {
        return call.forward_natively();
    }
    // SAFETY: these are the buffer arguments of the call.
    let input = unsafe { Buffer::new(input, count.0, datatype) }?;
    forward_and_locate(call, output, position)?.unpack_bytes(&input.pack_portable());
    Ok(())
}

#[allow(unsafe_code)]
pub fn unpack_values(
    call: &Call,
    input: Address,
    _size: Count,
    position: Counts,
    output: Address,
    count: Count,
    datatype: Datatype,
    communicator: Spanning,
) -> Result<()> {
    check_packed_values(count, datatype, &communicator)?;
    let is_portable = get_session().get_agreement().byte_orders_differ;
    if !is_portable && !get_type_map(datatype).is_ok_and(|map| map.has_logical) {
        return call.forward_natively();
    }
    // SAFETY: these are the buffer arguments of the call.
    let output = unsafe { Buffer::new(output, count.0, datatype) }?;
    let bytes = forward_and_locate(call, input, position)?.pack_bytes();
    if is_portable {
        output.unpack_portable(bytes);
    } else {
        output.unpack_bytes(&bytes);
    }
    Ok(())
}
