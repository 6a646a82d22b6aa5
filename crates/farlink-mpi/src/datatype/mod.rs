//! Datatypes: their memory layout, buffers that pack them range by range, and `MPI_Pack`.
//!
//! In a job whose sites differ in byte order, packed data is little-endian, and so is every message of a spanning
//! communicator. Typed and `MPI_PACKED` sends and receives then match in any combination.

mod access;
mod buffer;
mod copy;
mod decode;
mod formats;
mod shape;
mod stride;

use std::sync::Arc;

pub use buffer::Buffer;
pub use decode::TypeMap;
pub use formats::{FormatDifferences, Formats};
pub use shape::Shape;

use crate::abi::{Address, Array, Datatype, ErrorClass, Slot, get_abi};
use crate::call::{Call, Count, Counts, Spanning};
use crate::error::{Error, Result, check_count};
use crate::handle_table::HandleTable;
use crate::native::{self, Variable};
use crate::retention::defer_free;
use crate::session::get_session;

/// The datatypes that have crossed sites. Operations retain their own reference.
///
/// An entry can outlive its datatype, because a delete callback may use the type after `MPI_Type_free` has begun or
/// returned. So the calls that make a handle usable remove its entry too.
static TYPE_MAPS: HandleTable<Datatype, Arc<TypeMap>> = HandleTable::new();

/// Returns the description of `datatype`, or an error if Farlink cannot pack its values in this job.
pub fn get_type_map(datatype: Datatype) -> Result<Arc<TypeMap>> {
    if let Some(map) = TYPE_MAPS.find_value(datatype) {
        return Ok(map);
    }
    if datatype == get_abi().datatype_null {
        return Err(Error::new(ErrorClass::Type, "datatype is MPI_DATATYPE_NULL"));
    }
    let map = Arc::new(TypeMap::decode(datatype)?);
    if let (Err(error), true) = (&map.layout, get_session().get_agreement().byte_orders_differ) {
        return Err(Error::new(
            ErrorClass::UnsupportedType,
            format!("cannot convert the datatype between byte orders: {error}"),
        ));
    }
    TYPE_MAPS.insert(datatype, map.clone());
    Ok(map)
}

/// A committed datatype of packed bytes, for a length that is too large for an `int` count.
pub struct PackedType(pub Datatype);

impl PackedType {
    pub fn create_type(length: usize) -> Result<Self> {
        const BLOCK_LENGTH: usize = 1 << 30;
        let starts = (0..length).step_by(BLOCK_LENGTH);
        let mut lengths = Array::from_values(starts.clone().map(|start| (length - start).min(BLOCK_LENGTH) as i32));
        let (count, mut starts) = (starts.len() as i32, Array::from_values(starts.map(|start| start as i64)));
        let created = Self(native::create_indexed_type(count, &mut lengths, &mut starts, get_abi().packed)?);
        TYPE_MAPS.remove(created.0);
        native::commit_type(&mut Variable::new(created.0)).map(|()| created)
    }
}

impl Drop for PackedType {
    fn drop(&mut self) {
        TYPE_MAPS.remove(self.0);
        // The native library has already passed any error to the error handler.
        let _ = native::release_type(self.0);
    }
}

pub fn commit_datatype(call: &Call, datatype: Slot<Datatype>) -> Result<()> {
    call.forward_natively()?;
    TYPE_MAPS.remove(datatype.read()?);
    Ok(())
}

/// The duplicate of a committed datatype is committed.
pub fn duplicate_datatype(call: &Call, _original: Datatype, duplicate: Slot<Datatype>) -> Result<()> {
    commit_datatype(call, duplicate)
}

pub fn free_datatype(call: &Call, datatype: Slot<Datatype>) -> Result<()> {
    let handle = datatype.read()?;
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
    get_session().get_agreement().formats.check_members(types.repeat(count.0 as u64), communicator)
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
