//! Finds the `dlclose` functions behind Farlink's export, and redirects the C library's symbol.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_int, c_void};
use std::sync::OnceLock;

use super::image::{Image, ImageList};
use super::redirection::{create_symbol_word, write_words};
use super::scopes::get_startup_list;

pub(super) type CloseFunction = unsafe extern "C-unwind" fn(*mut c_void) -> c_int;

const NAME: &CStr = c"dlclose";
/// The second has the function before glibc 2.34.
const LIBRARY_NAMES: [&CStr; 2] = [c"libc.so.6", c"libdl.so.2"];

/// The C library's function, if its symbol may be redirected.
static NATIVE_FUNCTION: OnceLock<CloseFunction> = OnceLock::new();

fn find_function(image: Image) -> Option<CloseFunction> {
    // SAFETY: this is the function's signature in `dlfcn.h`.
    image
        .find_definition(NAME)
        .map(|definition| unsafe { std::mem::transmute::<usize, CloseFunction>(definition.address) })
}

/// Returns the function that Farlink's export hides. Under a tool's wrapper of `dlsym`, `RTLD_NEXT` would give the export.
pub(super) fn find_next_dlclose() -> CloseFunction {
    let search_list = |ImageList { images, own_index }: &ImageList| {
        // The C library precedes this one if it is preloaded too.
        images[own_index + 1..].iter().chain(&images[..*own_index]).copied().find_map(find_function)
    };
    get_startup_list()
        .map_or_else(|| search_list(&ImageList::read()), search_list)
        .expect("the C library defines dlclose")
}

/// Closes `handle` without Farlink's inspection.
///
/// # Safety
///
/// `handle` must be open.
pub(super) unsafe fn close_handle(handle: *mut c_void) -> c_int {
    // SAFETY: guaranteed by the caller.
    unsafe { NATIVE_FUNCTION.get().copied().unwrap_or_else(find_next_dlclose)(handle) }
}

/// Makes look-ups in the C library give `replacement`, which must call `close_handle`. Call this once, at the start of
/// the process.
pub(super) fn redirect_native_dlclose(list: &ImageList, replacement: CloseFunction) {
    let is_c_library = |image: &&Image| image.find_soname().is_some_and(|name| LIBRARY_NAMES.contains(&name));
    let mut libraries = list.images.iter().filter(is_c_library);
    let Some((library, function)) = libraries.find_map(|image| Some((*image, find_function(*image)?))) else { return };
    NATIVE_FUNCTION.get_or_init(|| function);
    // A plugin that was built with an older glibc references an older version of the symbol.
    let symbols = library.iter_symbols(NAME).filter(|symbol| symbol.address == function as usize);
    // A process that may not write fails in `MPI_Init`, because its MPI library cannot be redirected either.
    _ = write_words(&Vec::from_iter(symbols.map(|symbol| create_symbol_word(library, symbol, replacement as usize))));
}
