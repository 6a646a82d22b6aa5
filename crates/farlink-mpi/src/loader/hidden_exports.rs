//! Removes from the global scope each export that would not be there natively.
//!
//! The global scope precedes the dependencies of a privately loaded library. An export that only Farlink puts there would
//! replace the stub of a library such as sequential MUMPS, and would make mpi4py's weak reference to `MPI_Send_c` non-null
//! under an MPI that lacks the function. Without that export, the dynamic linker binds each reference as it does natively.
//! An MPI library that loads later reaches the hidden exports through its redirected symbols.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use object::elf::{STB_LOCAL, STT_FUNC};

use super::image::{ImageList, Reference};
use super::redirection::{is_mpi_name, write_words};

/// Hides each MPI export that no other object of `startup_list` defines, and resets the weak references that the dynamic
/// linker has already bound to such an export.
pub(super) fn hide_exports(startup_list: &ImageList) -> io::Result<()> {
    let own_image = startup_list.get_own_image();
    let other_images = startup_list.images.iter().filter(|image| **image != own_image);
    let symbol_names = other_images.clone().flat_map(|image| image.iter_symbols()).map(|symbol| symbol.name);
    let native_names = BTreeSet::from_iter(symbol_names.filter(|name| is_mpi_name(name)));
    let exports = own_image.iter_definitions().filter(|export| is_mpi_name(export.name));
    let exports = exports.filter(|export| !native_names.contains(export.name));
    let exports = BTreeMap::from_iter(exports.map(|export| (export.name, export)));

    let is_bound_weakly = |reference: &Reference| {
        reference.is_weak && exports.get(reference.name).is_some_and(|export| export.address == reference.read_target())
    };
    let weak_references = other_images.flat_map(|image| image.iter_references()).filter(is_bound_weakly);
    // A look-up skips a local symbol, and continues in the next object.
    let symbol_words = exports.values().map(|export| export.create_kind_word(STB_LOCAL, STT_FUNC));
    write_words(&Vec::from_iter(symbol_words.chain(weak_references.map(|reference| (reference.location, 0)))))
}
