//! Calls the functions of the native MPI library.
#![allow(unsafe_code)]

use std::ffi::CStr;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use farlink_config::print_diagnostic;

use super::build_identity::compute_build_checksum;
use super::identity::{Library, VERSION_FUNCTION, identify_library};
use super::image::ImageList;
use super::load_hook::prepare_process;
use super::redirection;
use super::redirection_check::{check_redirection, record_late_redirection, record_write_error};
use super::shared_object::{Object, find_filtered_definition, find_global_symbol, find_next_definition};

/// Interpreters load the library after this one's constructors, so it is found on first use.
pub static LIBRARY: LazyLock<Library> = LazyLock::new(|| {
    identify_library().unwrap_or_else(|refusal| {
        print_diagnostic(&refusal.to_string());
        std::process::exit(1)
    })
});

pub(super) fn is_library_identified() -> bool {
    LazyLock::get(&LIBRARY).is_some()
}

/// Returns a checksum of the name, version, path, ABI and build of the native library.
pub fn compute_library_checksum() -> u32 {
    farlink_codec::compute_crc(LIBRARY.to_string().as_bytes()) ^ compute_build_checksum(LIBRARY.object.get_image())
}

/// Returns the address of the native library's own definition of `name`.
pub fn find_symbol(name: &CStr) -> Option<usize> {
    LIBRARY.object.find_symbol(name)
}

/// Like `find_next_definition`, but a private stub, whose object links no MPI library, comes last.
pub fn find_next_function(name: &CStr) -> Option<usize> {
    let links_mpi = |address: &usize| {
        Object::find_containing(*address).is_some_and(|object| object.find_symbol(VERSION_FUNCTION).is_some())
    };
    find_filtered_definition(name, links_mpi).or_else(|| find_next_definition(name))
}

/// Makes later look-ups in the native library find Farlink's functions, if the load hook has not done so. Returns the
/// reason for a refusal if the program may still reach a native one, or has missed a private stub.
pub fn redirect_native_symbols() -> Result<(), String> {
    // A linked library's constructor may call `MPI_Init` before Farlink's has run.
    prepare_process(false);
    let (library, list) = (LIBRARY.object.get_image(), ImageList::read());
    match redirection::redirect_symbols(&list, library) {
        Ok(false) => {}
        Ok(true) => record_late_redirection(library.get_path()),
        Err(error) => record_write_error(error),
    }
    check_redirection(&list, library)
}

/// Returns the address of a data object. A copy relocation in the executable supersedes the library's definition.
pub fn find_object(name: &CStr) -> Option<usize> {
    find_global_symbol(name).or_else(|| find_symbol(name))
}

/// A function of the native library, resolved on first use.
pub struct Symbol {
    name: &'static CStr,
    address: AtomicUsize,
}

impl Symbol {
    pub const fn new(name: &'static CStr) -> Self {
        Self { name, address: AtomicUsize::new(0) }
    }

    /// Returns the function's address, or `None` if the native library lacks it.
    #[inline]
    pub fn find_address(&self) -> Option<usize> {
        match self.address.load(Ordering::Relaxed) {
            0 => self.resolve_address(),
            address => Some(address),
        }
    }

    #[cold]
    fn resolve_address(&self) -> Option<usize> {
        // Some of Open MPI's extensions have no profiling name.
        let find_extension = || self.name.to_bytes().starts_with(b"PMPIX_").then(|| find_symbol(&self.name[1..]))?;
        find_symbol(self.name)
            .or_else(find_extension)
            .inspect(|address| self.address.store(*address, Ordering::Relaxed))
    }

    /// Calls the function and returns its error code, or `None` if the native library lacks it.
    ///
    /// # Safety
    ///
    /// `words` must be valid arguments of the function.
    #[inline(always)]
    pub unsafe fn call_function(&self, words: &[usize]) -> Option<i32> {
        // SAFETY: guaranteed by the caller.
        Some(unsafe { call_address(self.find_address()?, words) })
    }
}

/// # Safety
///
/// `address` must be a C function for which `words` are valid arguments.
#[inline(always)]
pub unsafe fn call_address(address: usize, words: &[usize]) -> i32 {
    type W = usize;
    let [a, b, c, d, e, f, g, h, i, j, k, l, m] = std::array::from_fn(|index| words.get(index).copied().unwrap_or(0));
    macro_rules! call_with {
        ($($word:ident: $type:ty),*) => {
            // SAFETY: the caller removes the arguments in the C calling conventions, so surplus ones are ignored.
            unsafe { std::mem::transmute::<usize, unsafe extern "C-unwind" fn($($type),*) -> i32>(address)($($word),*) }
        };
    }
    // Without surplus arguments on the stack, a forwarded send or receive is a jump.
    match words.len() {
        ..=6 => call_with!(a: W, b: W, c: W, d: W, e: W, f: W),
        7 => call_with!(a: W, b: W, c: W, d: W, e: W, f: W, g: W),
        _ => call_with!(a: W, b: W, c: W, d: W, e: W, f: W, g: W, h: W, i: W, j: W, k: W, l: W, m: W),
    }
}
