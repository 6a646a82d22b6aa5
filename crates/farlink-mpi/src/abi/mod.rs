//! The three binary interfaces: finding the native library, its constants, and values in its memory layout.

mod build_identity;
mod constants;
mod exit_check;
mod global_libraries;
mod identity;
mod image;
mod lazy_binding;
mod library;
mod load_hook;
mod loader;
mod memory_file;
mod native_dlclose;
mod page_protection;
mod predefined;
mod private_stubs;
mod profiling;
mod redirection;
mod redirection_check;
mod scopes;
mod status;
mod unload_hook;
mod value;
mod weak_references;

pub use constants::{Abi, Combiner, ErrorClass, Family};
pub use exit_check::check_stub_bindings_at_exit;
pub use library::{
    Symbol, call_address, compute_library_checksum, find_next_function, find_object, find_symbol, get_abi,
    get_unweighted_address, is_library_loaded, redirect_native_symbols,
};
pub use load_hook::check_stub_bindings;
pub use loader::{find_next_definition, list_definitions};
pub use predefined::{NAMED_TYPES, Predefined, Primitive};
pub use profiling::ToolHook;
pub use status::Status;
pub use value::{Address, Array, Comm, Datatype, ErrorHandler, GroupHandle, Info, Message, Op, Request, Slot, Value};
pub use weak_references::clear_weak_references;
