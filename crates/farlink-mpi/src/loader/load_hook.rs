//! Redirects each MPI library as it loads, before the program can take the address of a native function.
//!
//! The compiler's start files give each shared object weak references to `__gmon_start__` and
//! `_ITM_deregisterTMCloneTable`. At the start of the process, Farlink turns its definitions of both into indirect
//! functions, whose resolvers the dynamic linker calls as it relocates the objects of each `dlopen`. They cannot be
//! indirect in the file, because the linked libraries are relocated before this one.
//!
//! A library that has neither reference keeps its symbols. Its native `MPI_Init` then fails at the guard variables.
//! Open MPI's Fortran library has no such guard, so `check_fortran_library` refuses it.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_char, c_int, c_ulong, c_void};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use farlink_config::print_diagnostic;
use object::elf::{STB_GLOBAL, STT_GNU_IFUNC};

use super::hidden_exports::hide_exports;
use super::identity::VERSION_FUNCTION;
use super::image::{Image, ImageList, Reference, count_loads, visit_images};
use super::library::is_library_identified;
use super::redirection::{is_mpi_name, redirect_symbols, write_words};
use super::redirection_check::{describe_write_error, record_late_start, record_write_error};
use super::scopes::{get_startup_list, record_startup_list};
use super::shared_object::{find_next_global_symbol, list_caller_paths};

/// Identifies the library of Open MPI's Fortran bindings, some of which Farlink replaces.
const FORTRAN_FUNCTION: &CStr = c"ompi_alltoallw_f";
const DEREGISTRATION_FUNCTION: &CStr = c"_ITM_deregisterTMCloneTable";
/// Each symbol and its resolver. The start files of RISC-V and LoongArch lack the first, and those of LLVM the second.
const HOOK_SYMBOLS: [(&CStr, extern "C" fn() -> usize); 2] =
    [(c"__gmon_start__", resolve_profiler_start), (DEREGISTRATION_FUNCTION, resolve_deregistration)];

extern "C" fn resolve_profiler_start() -> usize {
    handle_load();
    __gmon_start__ as *const () as usize
}

extern "C" fn resolve_deregistration() -> usize {
    handle_load();
    _ITM_deregisterTMCloneTable as *const () as usize
}

/// Only the destructor of an object that uses transactional memory calls this function, which belongs to `libitm`.
#[unsafe(no_mangle)]
extern "C" fn _ITM_deregisterTMCloneTable(table: *mut c_void) {
    if let Some(address) = super::shared_object::find_next_definition(DEREGISTRATION_FUNCTION) {
        // SAFETY: this is the function's signature in `libitm.h`, and `table` is the caller's.
        unsafe { std::mem::transmute::<usize, extern "C" fn(*mut c_void)>(address)(table) };
    }
}

/// The first `_init` function of the process calls this, before the constructors.
#[unsafe(no_mangle)]
extern "C" fn __gmon_start__() {
    prepare_process(true);
}

/// An executable that is built for gprof has its own `__gmon_start__`, which calls this.
#[unsafe(no_mangle)]
extern "C" fn __monstartup(start_address: c_ulong, end_address: c_ulong) {
    prepare_process(true);
    if let Some(address) = find_next_global_symbol(c"__monstartup") {
        // SAFETY: this is the function's signature in `sys/gmon.h`, and the arguments are the caller's.
        unsafe { std::mem::transmute::<usize, extern "C" fn(c_ulong, c_ulong)>(address)(start_address, end_address) };
    }
}

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn(c_int, *mut *mut c_char, *mut *mut c_char) = run_constructor;

/// On a processor without `_init`, `build.rs` makes this the first constructor, unless another library demands that too.
extern "C" fn run_constructor(_argument_count: c_int, _arguments: *mut *mut c_char, environment: *mut *mut c_char) {
    unsafe extern "C" {
        static mut environ: *mut *mut c_char;
    }
    // SAFETY: `environ` is null only before the C library's constructor, when the process has one thread. That constructor
    // stores the same value, which a preloaded allocator needs for its settings.
    let is_first = unsafe { environ.is_null().then(|| environ = environment).is_some() };
    prepare_process(is_first);
}

/// Hides the exports that the process lacks natively, redirects the linked libraries, and installs the resolvers. Only the
/// first call has an effect. `precedes_constructors` is false if the constructor of another library may have run.
pub(super) fn prepare_process(precedes_constructors: bool) {
    static HAS_STARTED: AtomicBool = AtomicBool::new(false);
    if HAS_STARTED.swap(true, Ordering::Relaxed) {
        return;
    }
    let list = ImageList::read();
    let startup_list = record_startup_list(&list);
    let uses_mpi = |image: &Image| {
        image.find_definition(VERSION_FUNCTION).is_some()
            || image.iter_references().any(|reference| is_mpi_name(reference.name))
    };
    // A constructor has loaded each image that is not in `startup_list`, while all exports were visible.
    let is_affected = |image: &&Image| !precedes_constructors || !startup_list.images.contains(image);
    if list.images[list.own_index + 1..].iter().filter(is_affected).any(uses_mpi) {
        record_late_start();
    }
    hide_exports(startup_list)
        .and_then(|()| redirect_libraries(&list, |_| true))
        .and_then(|()| install_resolvers(list.get_own_image()))
        .unwrap_or_else(record_write_error);
}

fn install_resolvers(own_image: Image) -> io::Result<()> {
    let create_words = |(name, resolver)| {
        let definition = own_image.find_definition(name)?;
        let address_word = own_image.create_address_word(definition, resolver as usize);
        Some([address_word, definition.create_kind_word(STB_GLOBAL, STT_GNU_IFUNC)])
    };
    write_words(Vec::from_iter(HOOK_SYMBOLS.into_iter().filter_map(create_words)).as_flattened())
}

/// Runs after `dlopen` has mapped all of its objects, and before it has relocated any that references a hook symbol. So
/// it must call no function of those objects, and no `dlopen`.
fn handle_load() {
    static LOAD_COUNT: AtomicUsize = AtomicUsize::new(0);
    let load_count = count_loads();
    if LOAD_COUNT.swap(load_count, Ordering::Relaxed) != load_count
        && let Err(error) = redirect_libraries(&ImageList::read(), awaits_relocation)
    {
        // The process has lost the permission with which it has installed the resolvers. `MPI_Init` may have run already.
        print_diagnostic(&format!("cannot load an MPI library, because {}", describe_write_error(&error)));
        // SAFETY: `_exit` has no precondition. `exit` would run destructors within an incomplete `dlopen`.
        unsafe { libc::_exit(1) };
    }
}

/// Returns whether `library` has a reference to a hook symbol that is still null, which proves that it has not been used.
fn awaits_relocation(library: Image) -> bool {
    library.iter_references().any(|reference| is_hook_reference(&reference) && reference.read_target() == 0)
}

fn is_hook_reference(reference: &Reference) -> bool {
    HOOK_SYMBOLS.iter().any(|(name, _)| *name == reference.name)
}

/// Returns the reason for a refusal if `dlopen` has loaded a Fortran library of Open MPI that has no reference to a hook
/// symbol. Its native bindings convert array arguments for only this site's ranks.
pub fn check_fortran_library() -> Result<(), String> {
    let Some(startup_list) = get_startup_list() else { return Ok(()) };
    let mut lacks_hook = false;
    // No thread can unload an image during its visit.
    visit_images(&mut |image, _| {
        lacks_hook |= !startup_list.images.contains(&image)
            && image.find_definition(FORTRAN_FUNCTION).is_some()
            && !image.iter_references().any(|reference| is_hook_reference(&reference));
    });
    if lacks_hook {
        return Err("a Fortran collective with array arguments would see only this site, because dlopen has loaded a \
                    libmpi_mpifh that was linked with -nostartfiles; link the executable with that library, or append it \
                    to LD_PRELOAD in a script that `farlink exec` starts"
            .into());
    }
    Ok(())
}

/// Redirects Open MPI's Fortran bindings, and the first MPI library that satisfies `is_new`. Any further new one is a
/// dependency, such as that of a translation layer.
fn redirect_libraries(list: &ImageList, is_new: fn(Image) -> bool) -> io::Result<()> {
    let later_images = list.images[list.own_index + 1..].iter().copied();
    let libraries =
        Vec::from_iter(later_images.clone().filter(|image| image.find_definition(VERSION_FUNCTION).is_some()));
    let new_index = libraries.iter().position(|library| is_new(*library));
    if let Some(index) = new_index.filter(|index| *index == 0 || may_supersede_libraries(&libraries[..*index])) {
        redirect_symbols(list, libraries[index])?;
    }
    let export_address = list.get_own_image().find_definition(FORTRAN_FUNCTION).map(|export| export.address);
    let has_native_binding = |image: &Image| {
        image.find_definition(FORTRAN_FUNCTION).is_some_and(|definition| Some(definition.address) != export_address)
    };
    later_images.filter(has_native_binding).try_for_each(|library| redirect_symbols(list, library).map(drop))
}

/// Returns whether the program may yet use the library that is loading, instead of one of `earlier_libraries`. One that
/// a translation layer such as Intel's `libmpi_abi` loads must keep its symbols, because that layer calls them.
fn may_supersede_libraries(earlier_libraries: &[Image]) -> bool {
    let is_library_path = |path: &CString| earlier_libraries.iter().any(|library| library.get_path() == &**path);
    !is_library_identified()
        && find_next_global_symbol(VERSION_FUNCTION).is_none()
        && !list_caller_paths().iter().any(is_library_path)
}
