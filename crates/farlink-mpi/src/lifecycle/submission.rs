//! The id of a site's submission. Under MPI, a submission is one native `MPI_COMM_WORLD`.

use std::hash::{BuildHasher, RandomState};

use crate::abi::error::Result;
use crate::abi::native::{Variable, declare_functions};
use crate::abi::{Comm, Datatype, get_abi};

declare_functions! {
    fn broadcast_value = Bcast(value: &mut Variable<i64>, count: i32, datatype: Datatype, root: i32, comm: Comm);
}

/// Returns a random number of the first rank of `native_world`. All of its ranks must call it.
pub fn broadcast_submission(native_world: Comm) -> Result<u64> {
    let mut value = Variable::new(RandomState::new().hash_one(()) as i64);
    broadcast_value(&mut value, size_of::<i64>() as i32, get_abi().byte, 0, native_world)?;
    Ok(value.get() as u64)
}
