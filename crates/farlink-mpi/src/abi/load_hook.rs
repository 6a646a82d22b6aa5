//! Adjusts the bindings of each group of objects that the process loads, before the program can use them.
//!
//! The `_init` function that the compiler adds to an object calls `__gmon_start__` if the global scope defines it. That is
//! after the relocation of all objects of a `dlopen`, and before their constructors. The hook must not call `dlopen`,
//! which would run those out of order.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_ulong};
use std::io;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::global_libraries::{has_only_global_libraries, record_loaded_libraries, record_promotions_after};
use super::identity::VERSION_FUNCTION;
use super::image::{Image, ImageList, Reference, count_loads};
use super::library::is_library_identified;
use super::loader::{borrow_object, find_next_global_symbol, list_caller_paths};
use super::native_dlclose::redirect_native_dlclose;
use super::private_stubs::{StubReference, list_stub_references};
use super::redirection::{create_symbol_word, redirect_symbols, write_words};
use super::redirection_check::{
    check_late_stub_bindings, confirm_current_load, describe_misbinding, record_hidden_hook, record_misbinding,
    record_redirection, record_write_error,
};
use super::scopes::{is_startup_image, record_startup_list};
use super::unload_hook::inspect_and_close;

/// Identifies the library of Open MPI's Fortran bindings, some of which Farlink replaces.
const FORTRAN_FUNCTION: &CStr = c"ompi_alltoallw_f";

/// The result of `count_loads` at the hook's last call.
static LOAD_COUNT: AtomicUsize = AtomicUsize::new(0);

pub(super) fn has_hook_run() -> bool {
    LOAD_COUNT.load(Ordering::Relaxed) > 0
}

#[unsafe(no_mangle)]
extern "C" fn __gmon_start__() {
    handle_load();
}

/// The `__gmon_start__` of an executable that is built for gprof calls this once, from the first `_init` of the process.
/// This library's constructor would be too late, because it follows those of the linked libraries.
#[unsafe(no_mangle)]
extern "C" fn __monstartup(start_address: c_ulong, end_address: c_ulong) {
    // The program may also call this function later, outside any `_init`.
    if !has_hook_run() {
        install_hook();
    }
    if let Some(address) = find_next_global_symbol(c"__monstartup") {
        // SAFETY: this is the function's signature in `sys/gmon.h`, and the arguments are the caller's.
        unsafe { std::mem::transmute::<usize, extern "C" fn(c_ulong, c_ulong)>(address)(start_address, end_address) };
    }
}

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = ensure_hook;

extern "C" fn ensure_hook() {
    detect_hidden_hook();
    install_hook();
}

/// Records a failure if an MPI library is loaded, and no `_init` function has reached the hook yet.
pub(super) fn detect_hidden_hook() {
    if !has_hook_run() && !list_libraries(&ImageList::read(), VERSION_FUNCTION).is_empty() {
        record_hidden_hook();
    }
}

/// An executable that is built for gprof precedes this library with its own `__gmon_start__`, which it calls directly.
fn install_hook() {
    let list = ImageList::read();
    let executable = list.images[0];
    if let Some(definition) = executable.find_definition(c"__gmon_start__").filter(|_| list.own_index > 0) {
        write_words(&[create_symbol_word(executable, definition, handle_load as *const () as usize)])
            .unwrap_or_else(record_write_error);
    }
    handle_load();
}

extern "C" fn handle_load() {
    confirm_current_load();
    let load_count = count_loads();
    let previous_count = LOAD_COUNT.swap(load_count, Ordering::Relaxed);
    let new_count = load_count.saturating_sub(previous_count);
    if new_count == 0 {
        return;
    }
    let list = ImageList::read();
    // A failed `dlopen` counts too, so older objects may follow this index.
    let first_index = list.images.len().saturating_sub(new_count);
    if previous_count == 0 {
        record_startup_list(&list);
    }
    let is_linked = |library| previous_count == 0 && is_startup_image(library);
    for function in [VERSION_FUNCTION, FORTRAN_FUNCTION] {
        match redirect_new_library(&list, first_index, function) {
            // The first call precedes the constructors, or `detect_hidden_hook` has recorded a failure.
            Ok(Some(library)) if !is_linked(library) => record_redirection(&list, library),
            Ok(_) => {}
            Err(error) => record_write_error(error),
        }
    }
    _ = record_promotions_after(|| {
        bind_stubs(&list, first_index);
        check_late_stub_bindings()
    });
    record_loaded_libraries(&list.images[first_index..], is_linked);
    if previous_count == 0 && !has_only_global_libraries() {
        redirect_native_dlclose(&list, inspect_and_close);
    }
    // SAFETY: `dlerror` has no precondition. The program must not get the error of a look-up after its `dlopen`.
    unsafe { libc::dlerror() };
}

/// Gives the images from `first_index` on their private stubs.
fn bind_stubs(list: &ImageList, first_index: usize) {
    let (mut words, mut recorded_caller) = (Vec::new(), None);
    for stub_reference in list_stub_references(list, first_index) {
        let word = stub_reference.create_binding();
        words.extend(word);
        let is_misbound = word.is_some() && stub_reference.may_have_reached_export();
        if recorded_caller != Some(stub_reference.caller) && (is_misbound || stub_reference.is_ambiguous()) {
            recorded_caller = Some(stub_reference.caller);
            record_misbinding(list, &stub_reference);
        }
    }
    write_words(&words).unwrap_or_else(record_write_error);
}

/// Returns the references of the objects that have loaded since the hook's last call.
pub(super) fn list_missed_references() -> Vec<StubReference> {
    let mut stub_references = Vec::new();
    if count_loads() == LOAD_COUNT.load(Ordering::Relaxed) {
        return stub_references;
    }
    ImageList::inspect_under_lock(&mut |list| {
        let missed_count = count_loads().saturating_sub(LOAD_COUNT.load(Ordering::Relaxed));
        stub_references = list_stub_references(list, list.images.len().saturating_sub(missed_count));
    });
    stub_references
}

/// Gives their stubs to the objects that have loaded since the hook's last call. Returns the reason for a refusal if a
/// reference is ambiguous, or had been bound to Farlink and satisfies `may_have_been_used`.
fn bind_missed_stubs(may_have_been_used: fn(&Reference) -> bool) -> Result<(), String> {
    let mut refusal = None;
    for stub_reference in list_missed_references() {
        let reference = &stub_reference.reference;
        let write_binding = |word| {
            // The caller may have been in another thread's `dlopen`, which has called the hook by now.
            borrow_object(&stub_reference.caller_path, |object| {
                let is_unchanged =
                    object.get_image() == stub_reference.caller && reference.read_target() == stub_reference.target;
                is_unchanged.then(|| write_words(&[word]).unwrap_or_else(record_write_error))
            })
        };
        let was_missed = stub_reference.create_binding().and_then(write_binding).is_some();
        let is_misbound = was_missed && stub_reference.is_bound_to_export() && may_have_been_used(reference);
        if is_misbound || stub_reference.is_ambiguous() {
            refusal.get_or_insert_with(|| describe_misbinding(&stub_reference));
        }
    }
    refusal.map_or(Ok(()), Err)
}

/// Returns whether the program may have copied the address, or called the function, before `MPI_Init`. The library ends
/// the process at any other call.
fn is_usable_before_initialization(reference: &Reference) -> bool {
    const NAME_PARTS: [&str; 7] =
        ["mpi_init", "mpi_finalized", "_version", "mpi_err", "mpi_info_", "mpi_session_", "mpi_t_"];
    let name = reference.name.to_string_lossy().to_ascii_lowercase();
    !reference.is_call || NAME_PARTS.iter().any(|part| name.contains(part))
}

/// Call this before the native `MPI_Init`.
pub(super) fn bind_stubs_before_initialization() -> Result<(), String> {
    record_promotions_after(|| bind_missed_stubs(is_usable_before_initialization))
        .and_then(|()| check_late_stub_bindings())
}

/// Returns the reason for a refusal if a call of a private stub may have reached the real MPI.
pub fn check_stub_bindings() -> Result<(), String> {
    bind_missed_stubs(|_| true).and_then(|()| check_late_stub_bindings())
}

/// Returns the libraries after Farlink's that define `function`.
fn list_libraries(list: &ImageList, function: &CStr) -> Vec<Image> {
    let later_images = list.images[list.own_index + 1..].iter().copied();
    later_images.filter(|image| image.find_definition(function).is_some()).collect()
}

/// Redirects the first library from `first_index` on that defines `function`, and that no earlier call has handled.
/// Returns that library.
fn redirect_new_library(list: &ImageList, first_index: usize, function: &CStr) -> io::Result<Option<Image>> {
    /// The libraries that keep their symbols. A redirected one needs no entry, because its symbol table shows that.
    static EXEMPT_LIBRARIES: Mutex<Vec<Image>> = Mutex::new(Vec::new());
    let lock_exempt_libraries = || EXEMPT_LIBRARIES.lock().expect("no holder panics");
    let libraries = list_libraries(list, function);
    let mut result = Ok(None);
    for (index, library) in libraries.iter().enumerate() {
        if !list.images[first_index..].contains(library) || lock_exempt_libraries().contains(library) {
            continue;
        }
        // Any further library of this group is a dependency, such as that of a translation layer.
        if matches!(result, Ok(None)) && (index == 0 || may_supersede_libraries(&libraries[..index])) {
            result = redirect_symbols(list, *library).map(|has_changed| has_changed.then_some(*library));
        } else {
            lock_exempt_libraries().push(*library);
        }
    }
    result
}

/// Returns whether the program may yet use the library that is loading, instead of one of `earlier_libraries`. One that
/// a translation layer such as Intel's `libmpi_abi` loads must keep its symbols, because that layer calls them.
fn may_supersede_libraries(earlier_libraries: &[Image]) -> bool {
    let is_library_path = |path: &CString| earlier_libraries.iter().any(|library| library.get_path() == &**path);
    !is_library_identified()
        && find_next_global_symbol(VERSION_FUNCTION).is_none()
        && !list_caller_paths().iter().any(is_library_path)
}
