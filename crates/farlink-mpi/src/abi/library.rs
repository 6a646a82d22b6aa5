//! Finds the native MPI library and calls its functions.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_void};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use farlink_config::print_diagnostic;

use super::Abi;

/// The most arguments of any MPI function.
pub const MAX_ARGUMENT_COUNT: usize = 13;

const LIBRARY_NAMES: [&CStr; 3] = [c"libmpi.so.40", c"libmpi.so.12", c"libmpich.so.12"];

/// The `dlopen` handle. Interpreters load the library after this one's constructors, so it is found on first use.
static LIBRARY: LazyLock<usize> = LazyLock::new(|| {
    // SAFETY: the names are C strings, and RTLD_NOLOAD runs no constructor.
    let open_library = |name: &CStr| unsafe { libc::dlopen(name.as_ptr(), libc::RTLD_NOLOAD | libc::RTLD_LAZY) };
    let handle = LIBRARY_NAMES.into_iter().map(open_library).find(|handle| !handle.is_null());
    handle.unwrap_or_else(|| {
        print_diagnostic(&format!(
            "the program called MPI, but has loaded none of the supported libraries {LIBRARY_NAMES:?}"
        ));
        std::process::exit(1)
    }) as usize
});

static ABI: LazyLock<Abi> = LazyLock::new(|| match find_symbol(c"ompi_mpi_comm_world") {
    Some(_) => Abi::describe_open_mpi(find_object),
    None => Abi::describe_mpich(),
});

/// Returns the constants of the native library.
#[inline]
pub fn get_abi() -> &'static Abi {
    &ABI
}

/// Returns the address of the native library's own definition of `name`.
pub fn find_symbol(name: &CStr) -> Option<usize> {
    // SAFETY: LIBRARY is an open handle and `name` is a C string.
    Some(unsafe { libc::dlsym(*LIBRARY as *mut c_void, name.as_ptr()) } as usize).filter(|address| *address != 0)
}

/// Returns the address of a data object. A copy relocation in the executable supersedes the library's definition.
pub fn find_object(name: &CStr) -> Option<usize> {
    // SAFETY: `name` is a C string.
    let address = unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) } as usize;
    if address == 0 { find_symbol(name) } else { Some(address) }
}

/// Returns a predefined handle, given the name of its object in Open MPI and its value in MPICH.
pub fn find_predefined_handle(open_mpi_object: &CStr, mpich_handle: u32) -> Option<usize> {
    if get_abi().is_open_mpi { find_object(open_mpi_object) } else { Some(mpich_handle as usize) }
}

/// Returns `MPI_UNWEIGHTED`, which is a constant in Open MPI and a variable in MPICH.
pub fn get_unweighted_address() -> usize {
    if get_abi().is_open_mpi {
        return 2;
    }
    let variable = find_symbol(c"MPI_UNWEIGHTED").expect("MPICH exports MPI_UNWEIGHTED");
    // SAFETY: the variable is an `int *const`.
    unsafe { *(variable as *const usize) }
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
            0 => find_symbol(self.name).inspect(|address| self.address.store(*address, Ordering::Relaxed)),
            address => Some(address),
        }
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
