//! The three binary interfaces: their constants, values in their memory layout, and calls of the native library.

mod arguments;
mod constants;
pub mod error;
pub mod extra_reference;
pub mod fortran;
pub mod native;
pub mod open_mpi_fields;
mod predefined;
mod status;
mod value;
pub mod world_attributes;

pub use self::arguments::{Count, Counts, Statuses};
pub use self::constants::{Combiner, ErrorClass, get_abi, get_unweighted_address};
pub use self::predefined::{NAMED_TYPES, Predefined, Primitive};
pub use self::status::Status;
pub use self::value::{
    Address, Array, Comm, Datatype, ErrorHandler, GroupHandle, Info, Message, Op, Request, Slot, Value,
};
