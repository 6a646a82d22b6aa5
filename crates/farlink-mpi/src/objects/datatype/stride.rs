//! Finds the distance at which Open MPI places consecutive elements of a datatype with an empty member.
//!
//! By the standard, such a member does not change the extent. Open MPI adds it to the extent that it reports, but may
//! still send the elements without gaps. That depends on the order of the constructor's arguments, so Farlink tries it.

use super::decode::TypeMap;
use crate::abi::error::Result;
use crate::abi::native::{Variable, declare_functions};
use crate::abi::{Address, Comm, Datatype, get_abi};
use crate::state::session::get_session;

declare_functions! {
    fn pack_natively = Pack(input: Address, count: i32, datatype: Datatype, output: Address, size: i32, position: &mut Variable<i32>, comm: Comm);
}

/// Two such elements fit the `int` size of `MPI_Pack`.
const MAX_EXTENT: i64 = i32::MAX as i64 / 2;

/// Returns the stride of `datatype`, which is committed and has the description `map`.
pub fn measure_stride(datatype: Datatype, map: &TypeMap) -> Result<i64> {
    let size = map.shape.get_size() as usize;
    let may_be_dense = map.has_empty_member && size > 0 && (size as i64 + 1..=MAX_EXTENT).contains(&map.extent);
    let Some(start) = map.shape.find_contiguous_start().filter(|_| may_be_dense && get_abi().is_open_mpi) else {
        return Ok(map.extent);
    };
    let (mut input, mut output) = (vec![0u8; map.extent as usize + size], vec![0u8; 2 * size]);
    input[size] = 1;
    let input_address = Address::from_mutable(&mut input[..]).add_offset(start.wrapping_neg() as isize);
    let (output_address, comm) = (Address::from_mutable(&mut output[..]), get_session().private_world);
    pack_natively(input_address, 2, datatype, output_address, 2 * size as i32, &mut Variable::new(0), comm)?;
    Ok(if output[size] == 1 { size as i64 } else { map.extent })
}
