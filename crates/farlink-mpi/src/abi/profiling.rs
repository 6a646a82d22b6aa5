//! Gives each call to a profiling tool that the program links, although this library precedes it in the search order.
//!
//! The tool's `MPI_Send` calls `PMPI_Send`, which is Farlink's again. So the tool sees the whole job.

use std::ffi::CStr;
use std::sync::{Once, OnceLock};

use super::identity::VERSION_FUNCTION;
use super::image::{Image, is_own_image, visit_images};
use super::loader::{Object, find_next_definition, find_next_global_symbol};
use super::scopes::get_startup_list;
use super::{find_next_function, is_library_loaded};

/// A tool's definition of one function, resolved on first use.
pub struct ToolHook {
    /// The profiling name, such as `PMPI_Send`.
    profiling_name: &'static CStr,
    address: OnceLock<Option<usize>>,
}

impl ToolHook {
    pub const fn new(profiling_name: &'static CStr) -> Self {
        Self { profiling_name, address: OnceLock::new() }
    }

    #[inline(always)]
    pub fn find_address(&self) -> Option<usize> {
        self.address.get().copied().unwrap_or_else(|| self.resolve_address())
    }

    #[cold]
    fn resolve_address(&self) -> Option<usize> {
        // A library may call its own stubs of MPI functions before the program loads an MPI library.
        if !is_library_loaded() {
            return find_next_definition(&self.profiling_name[1..]);
        }
        *self.address.get_or_init(|| find_tool_function(self.profiling_name))
    }
}

/// Returns whether only MPI libraries define `name` after Farlink. Unlike `dlsym`, it does not wait for a constructor.
fn has_only_native_definitions(name: &CStr) -> bool {
    let record_image = |result: Option<bool>, image: Image| match image.iter_symbols(name).next() {
        Some(_) => Some(result != Some(false) && image.find_definition(VERSION_FUNCTION).is_some()),
        None => result,
    };
    // A linked definition precedes all that load later.
    let mut result =
        get_startup_list().and_then(|list| list.images[list.own_index + 1..].iter().copied().fold(None, record_image));
    if result.is_none() {
        let mut follows_own_image = false;
        visit_images(&mut |image, headers| {
            if follows_own_image {
                result = record_image(result, image);
            }
            follows_own_image |= is_own_image(image, headers);
        });
    }
    result == Some(true)
}

fn find_tool_function(profiling_name: &CStr) -> Option<usize> {
    let name = &profiling_name[1..];
    if has_only_native_definitions(name) {
        return None;
    }
    let address = find_next_function(name)?;
    let object = Object::find_containing(address)?;
    // Intel's Fortran binding uses `dlsym` too.
    let is_fortran_name = name.to_bytes().starts_with(b"mpi_");
    let is_fortran_binding =
        || object.defines_symbol(profiling_name) && (is_fortran_name || !object.mentions_symbol(c"dlsym"));
    if object.defines_symbol(VERSION_FUNCTION) || is_fortran_binding() {
        return None;
    }
    // From its position, a tool that calls `dlsym(RTLD_NEXT)` would find the native function, which serves one site.
    let imports_profiling_name = object.mentions_symbol(profiling_name) && !object.defines_symbol(profiling_name);
    // Outside the global scope, anything else is the private stub of a library such as sequential MUMPS.
    if !imports_profiling_name && !is_fortran_name && find_next_global_symbol(name).is_none() {
        return None;
    }
    if imports_profiling_name || !object.mentions_symbol(c"dlsym") {
        return Some(address);
    }
    static WARNING: Once = Once::new();
    WARNING.call_once(|| {
        farlink_config::print_diagnostic(&format!(
            "warning: {} does not see calls of {name:?}, because it finds the MPI library through dlsym; add it to LD_PRELOAD",
            object.get_path()
        ));
    });
    None
}
