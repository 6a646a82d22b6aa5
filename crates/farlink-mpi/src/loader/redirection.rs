//! Makes the symbol tables of the native libraries name Farlink's functions.
//!
//! A caller of a privately loaded library, `dlsym` on its handle, and a plugin that is loaded with `RTLD_DEEPBIND` all skip
//! `LD_PRELOAD`. They would call the native function, for which a spanning communicator has only one site's members.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString};
use std::io;
use std::sync::RwLock;

use super::image::{Definition, Image, ImageList, Reference};
use super::memory_file::MemoryFile;
use super::page_protection::write_protected_word;

#[derive(Clone, Copy)]
struct Redirection {
    /// That of the changed `Definition`.
    location: usize,
    native: usize,
    export: usize,
}

/// The entries of each name, the newest last. A read lock is reentrant while no library loads, as a signal handler needs.
static REDIRECTIONS: RwLock<BTreeMap<CString, Vec<Redirection>>> = RwLock::new(BTreeMap::new());

/// Returns what a look-up of `name` that has given `address` would give without the redirection. `location` is that of
/// the definition if it is known, and distinguishes several libraries.
pub(super) fn restore_address(name: &CStr, address: usize, location: Option<usize>) -> usize {
    let redirections = REDIRECTIONS.read().expect("no writer panics");
    let is_match =
        |entry: &&Redirection| entry.export == address && location.is_none_or(|known| known == entry.location);
    redirections.get(name).and_then(|entries| entries.iter().rfind(is_match)).map_or(address, |entry| entry.native)
}

/// Returns whether `name` may be that of an MPI function in any language, such as `PMPI_Send` or `ompi_gatherv_f`.
pub(super) fn is_mpi_name(name: &CStr) -> bool {
    name.to_bytes().windows(3).take(2).any(|start| start.eq_ignore_ascii_case(b"mpi"))
}

/// Writes each value to its location, which may be in a read-only page. The page's protection stays as it is.
pub(super) fn write_words(words: &[(usize, usize)]) -> io::Result<()> {
    if words.is_empty() {
        return Ok(());
    }
    // The kernel may refuse either method: the file with `proc_mem.force_override`, and `mprotect` for executable pages.
    MemoryFile::open()
        .and_then(|memory| words.iter().try_for_each(|(location, value)| memory.write_word(*location, *value)))
        .or_else(|_| words.iter().try_for_each(|(location, value)| write_protected_word(*location, *value)))
}

/// Returns Farlink's counterpart of the native function `name`. As natively, it reaches no profiling tool.
fn find_export(own_image: Image, name: &CStr) -> Option<Definition> {
    let prefix = if name.to_bytes().starts_with(b"M") { b"P" } else { b"p" };
    let profiling_name = CString::new([prefix, name.to_bytes()].concat()).expect("a C string contains no NUL");
    own_image.find_definition(&profiling_name).or_else(|| own_image.find_definition(name))
}

/// Points each function of `library` that Farlink also defines to Farlink's, as well as the references that are already
/// bound to it. Returns whether any symbol has changed.
pub(super) fn redirect_symbols(list: &ImageList, library: Image) -> io::Result<bool> {
    let (mut redirections, mut words) = (BTreeMap::new(), Vec::new());
    for definition in library.iter_definitions().filter(|definition| is_mpi_name(definition.name)) {
        let export = find_export(list.get_own_image(), definition.name).map(|export| export.address);
        if let Some(export) = export.filter(|export| *export != definition.address) {
            let (location, native) = (definition.get_location(), definition.address);
            redirections.insert(definition.name, Redirection { location, native, export });
            words.push(library.create_address_word(definition, export));
        }
    }
    if words.is_empty() {
        return Ok(false);
    }
    let rebind_reference = |reference: Reference| {
        let redirection = redirections.get(reference.name)?;
        (reference.read_target() == redirection.native).then_some((reference.location, redirection.export))
    };
    let references = list.images.iter().flat_map(|image| image.iter_references());
    words.extend(references.filter(|reference| is_mpi_name(reference.name)).filter_map(rebind_reference));
    for (name, redirection) in redirections {
        REDIRECTIONS.write().expect("no writer panics").entry(name.to_owned()).or_default().push(redirection);
    }
    write_words(&words).map(|()| true)
}
