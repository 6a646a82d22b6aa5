//! Datatypes: their memory layout, and buffers that pack them range by range.

mod access;
mod buffer;
mod copy;
mod decode;
mod shape;
mod stride;

use std::sync::Arc;

pub use self::buffer::Buffer;
pub use self::decode::TypeMap;
use crate::abi::error::{Error, Result};
use crate::abi::native::{self, Variable};
use crate::abi::{Array, Datatype, ErrorClass, get_abi};
use crate::state::handle_table::HandleTable;
use crate::state::session::get_session;

/// The datatypes that have crossed sites. Operations retain their own reference.
///
/// An entry can outlive its datatype, because a delete callback may use the type after `MPI_Type_free` has begun or
/// returned. So the calls that make a handle usable remove its entry too.
pub static TYPE_MAPS: HandleTable<Datatype, Arc<TypeMap>> = HandleTable::new();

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
