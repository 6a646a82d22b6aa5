//! The three binary interfaces: finding the native library, its constants, and values in its memory layout.

mod build_identity;
mod constants;
mod hidden_exports;
mod identity;
mod image;
mod library;
mod load_hook;
mod loader;
mod memory_file;
mod page_protection;
mod predefined;
mod profiling;
mod redirection;
mod redirection_check;
mod scopes;
mod status;
mod value;

pub use constants::{Abi, Combiner, ErrorClass, Family};
pub use library::{
    Symbol, call_address, compute_library_checksum, find_next_function, find_object, find_symbol, get_abi,
    get_unweighted_address, redirect_native_symbols,
};
pub use load_hook::check_fortran_library;
pub use loader::{find_next_definition, list_definitions};
pub use predefined::{NAMED_TYPES, Predefined, Primitive};
pub use profiling::ToolHook;
pub use status::Status;
pub use value::{Address, Array, Comm, Datatype, ErrorHandler, GroupHandle, Info, Message, Op, Request, Slot, Value};
