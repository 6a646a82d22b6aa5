//! Gives each call to a profiling tool that the program links, although this library precedes it in the search order.
//!
//! The tool's `MPI_Send` calls `PMPI_Send`, which is Farlink's again. So the tool sees the whole job.

use std::ffi::CStr;
use std::sync::{Once, OnceLock};

use super::identity::VERSION_FUNCTION;
use super::image::Image;
use super::load_hook::prepare_process;
use super::scopes::get_startup_list;
use super::shared_object::find_next_global_symbol;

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
        *self.address.get_or_init(|| find_tool_function(self.profiling_name))
    }
}

/// Returns the tool's or the stub's function that the export hides. An export is visible only if an object of the startup
/// list defines its name, and that definition precedes all that load later.
fn find_tool_function(profiling_name: &CStr) -> Option<usize> {
    let name = &profiling_name[1..];
    // A linked library's constructor may call MPI before Farlink's has run.
    prepare_process(false);
    let images = get_startup_list().map(|list| &list.images[list.own_index + 1..])?;
    let object = images.iter().find(|image| image.defines_symbol(name))?;
    let is_mpi_library = |image: &Image| image.defines_symbol(VERSION_FUNCTION);
    // Only `dlsym` resolves an indirect function, but it waits for the constructors of another thread.
    let find_address =
        || object.find_definition(name).map(|definition| definition.address).or_else(|| find_next_global_symbol(name));
    if !images.iter().any(is_mpi_library) {
        return find_address();
    }
    // Intel's Fortran binding uses `dlsym` too.
    let is_fortran_name = name.to_bytes().starts_with(b"mpi_");
    let is_fortran_binding =
        || object.defines_symbol(profiling_name) && (is_fortran_name || !object.mentions_symbol(c"dlsym"));
    if is_mpi_library(object) || is_fortran_binding() {
        return None;
    }
    // From its position, a tool that calls `dlsym(RTLD_NEXT)` would find the native function, which serves one site.
    let imports_profiling_name = object.mentions_symbol(profiling_name) && !object.defines_symbol(profiling_name);
    if imports_profiling_name || !object.mentions_symbol(c"dlsym") {
        return find_address();
    }
    static WARNING: Once = Once::new();
    WARNING.call_once(|| {
        farlink_config::print_diagnostic(&format!(
            "warning: {} does not see calls of {name:?}, because it finds the MPI library through dlsym; add it to LD_PRELOAD",
            object.get_path().to_string_lossy()
        ));
    });
    None
}
