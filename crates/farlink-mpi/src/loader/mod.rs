//! The dynamic linker's side: finding the native library, ELF tables, the load hook and the redirection of symbols.

mod build_identity;
mod hidden_exports;
mod identity;
mod image;
mod library;
mod load_hook;
mod memory_file;
mod next_function;
mod page_protection;
mod profiling;
mod redirection;
mod redirection_check;
mod scopes;
mod shared_object;

pub use self::identity::Family;
pub use self::library::{
    LIBRARY, Symbol, call_address, compute_library_checksum, find_next_function, find_object, find_symbol,
    redirect_native_symbols,
};
pub use self::load_hook::check_fortran_library;
pub use self::next_function::NextFunction;
pub use self::profiling::ToolHook;
pub use self::shared_object::{find_next_definition, list_definitions};
