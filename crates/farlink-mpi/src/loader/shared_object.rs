//! The shared objects that the dynamic linker has loaded, also those outside the global scope (`RTLD_LOCAL`).
//!
//! The look-ups give the native functions, also where their symbols are redirected.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_void};

use super::image::{Image, visit_images};
use super::redirection::restore_address;

/// A `dlopen` handle. It is never closed, so the addresses from it stay valid.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Object(usize);

fn find_symbol(handle: *mut c_void, name: &CStr) -> Option<usize> {
    // SAFETY: `handle` is open or a pseudo-handle, and `name` is a C string.
    Some(unsafe { libc::dlsym(handle, name.as_ptr()) } as usize).filter(|address| *address != 0)
}

/// Returns a handle of the loaded object with `path`.
fn open_object(path: &CStr) -> Option<Object> {
    // SAFETY: `path` is a C string, and RTLD_NOLOAD runs no constructor.
    let handle = unsafe { libc::dlopen(path.as_ptr(), libc::RTLD_NOLOAD | libc::RTLD_LAZY) };
    (!handle.is_null()).then_some(Object(handle as usize))
}

/// Returns the path of the object that contains `address`.
fn find_path(address: usize) -> Option<CString> {
    // SAFETY: the structure consists of pointers, and `dladdr` sets the path to a C string if it succeeds.
    unsafe {
        let mut description: libc::Dl_info = std::mem::zeroed();
        (libc::dladdr(address as *const c_void, &mut description) != 0)
            .then(|| CStr::from_ptr(description.dli_fname).into())
    }
}

impl Object {
    pub fn find_containing(address: usize) -> Option<Self> {
        open_object(&find_path(address)?)
    }

    /// Searches the object and its dependencies. For its own functions, this does not take the dynamic linker's lock, which
    /// another thread holds while it runs a constructor.
    pub fn find_symbol(self, name: &CStr) -> Option<usize> {
        match self.get_image().find_definition(name) {
            Some(definition) => Some(restore_address(name, definition.address, Some(definition.get_location()))),
            None => find_symbol(self.0 as *mut c_void, name).map(|address| restore_address(name, address, None)),
        }
    }

    pub fn get_path(self) -> String {
        self.get_image().get_path().to_string_lossy().into_owned()
    }

    pub(super) fn get_image(self) -> Image {
        let mut map = std::ptr::null::<Image>();
        // SAFETY: the handle is open, and the request stores a pointer to the object's link map.
        unsafe {
            libc::dlinfo(self.0 as *mut c_void, libc::RTLD_DI_LINKMAP, (&raw mut map).cast());
            *map.as_ref().expect("an open object has a link map")
        }
    }
}

/// Returns the paths of the loaded objects, in load order.
fn list_paths() -> Vec<CString> {
    let mut buffer = Vec::new();
    loop {
        let mut required_length = 0;
        visit_images(&mut |image, _| {
            let path = image.get_path().to_bytes_with_nul();
            required_length += path.len();
            // The visitor must not allocate.
            if required_length <= buffer.capacity() {
                buffer.extend_from_slice(path);
            }
        });
        if required_length == buffer.len() {
            let paths = buffer.split_inclusive(|byte| *byte == 0);
            return paths.map(|path| CStr::from_bytes_with_nul(path).expect("a path ends with NUL").into()).collect();
        }
        buffer = Vec::with_capacity(required_length);
    }
}

/// Searches the object with `path` and its dependencies.
fn find_scoped_definition(path: &CStr, name: &CStr) -> Option<usize> {
    let object = open_object(path)?;
    let address = object.find_symbol(name);
    // SAFETY: this releases only the reference from above, so that the program can still unload the object.
    unsafe { libc::dlclose(object.0 as *mut c_void) };
    address
}

/// Returns the definition of `name` in the object with `path` itself.
fn find_own_definition(path: &CStr, name: &CStr) -> Option<usize> {
    find_scoped_definition(path, name).filter(|address| find_path(*address).as_deref() == Some(path))
}

/// Returns the paths of the objects on this thread's stack, the innermost first.
pub(super) fn list_caller_paths() -> Vec<CString> {
    type FrameVisitor = unsafe extern "C" fn(*mut c_void, *mut c_void) -> i32;
    // The load hook cannot use `backtrace`, whose first call opens the library of these functions with `dlopen`.
    unsafe extern "C" {
        fn _Unwind_Backtrace(visitor: FrameVisitor, addresses: *mut c_void) -> i32;
        fn _Unwind_GetIP(frame: *mut c_void) -> usize;
    }
    unsafe extern "C" fn append_address(frame: *mut c_void, addresses: *mut c_void) -> i32 {
        const MAX_FRAME_COUNT: usize = 64;
        // SAFETY: the unwinder passes a valid frame and the pointer from `list_caller_paths`.
        let (address, addresses) = unsafe { (_Unwind_GetIP(frame), &mut *addresses.cast::<Vec<usize>>()) };
        addresses.push(address);
        (addresses.len() == MAX_FRAME_COUNT).into()
    }
    let mut addresses = Vec::new();
    // SAFETY: the callback receives `addresses`, which outlives the iteration.
    unsafe { _Unwind_Backtrace(append_address, (&raw mut addresses).cast()) };
    addresses.into_iter().filter_map(find_path).collect()
}

/// Searches the objects on this thread's stack, each with its dependencies.
pub(super) fn find_definition_of_caller(name: &CStr) -> Option<usize> {
    list_caller_paths().iter().find_map(|path| find_scoped_definition(path, name))
}

/// Searches the global scope, which begins with the executable.
pub fn find_global_symbol(name: &CStr) -> Option<usize> {
    find_symbol(libc::RTLD_DEFAULT, name)
}

/// Searches the global scope after this library.
pub fn find_next_global_symbol(name: &CStr) -> Option<usize> {
    find_symbol(libc::RTLD_NEXT, name).map(|address| restore_address(name, address, None))
}

/// Returns the definition of `name` that the program would use without this library and those preloaded before it.
pub fn find_next_definition(name: &CStr) -> Option<usize> {
    find_filtered_definition(name, |_| true)
}

/// Like `find_next_definition`, but a definition outside the global scope must satisfy `is_eligible`.
pub(super) fn find_filtered_definition(name: &CStr, is_eligible: impl Fn(&usize) -> bool) -> Option<usize> {
    find_next_global_symbol(name).or_else(|| {
        let own_path = find_path(list_paths as *const () as usize)?;
        let mut later_paths = list_paths().into_iter().skip_while(|path| *path != own_path).skip(1);
        later_paths.find_map(|path| find_own_definition(&path, name).filter(&is_eligible))
    })
}

/// Returns every definition of `name`.
pub fn list_definitions(name: &CStr) -> impl Iterator<Item = usize> {
    find_global_symbol(name)
        .into_iter()
        .chain(list_paths().into_iter().filter_map(|path| find_own_definition(&path, name)))
}
