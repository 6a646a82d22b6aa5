//! The shared objects that the dynamic linker has loaded, also those outside the global scope (`RTLD_LOCAL`).
//!
//! The look-ups give the native functions, also where their symbols are redirected.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_void};

use super::image::Image;
use super::native_dlclose::close_handle;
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
pub(super) fn find_path(address: usize) -> Option<CString> {
    // SAFETY: the structure consists of pointers, and `dladdr` sets the path to a C string if it succeeds.
    unsafe {
        let mut description: libc::Dl_info = std::mem::zeroed();
        (libc::dladdr(address as *const c_void, &mut description) != 0)
            .then(|| CStr::from_ptr(description.dli_fname).into())
    }
}

/// Blocks while another thread is in `dlopen`, whose lock `dladdr` takes too.
pub(super) fn wait_for_current_load() {
    find_path(wait_for_current_load as *const () as usize);
}

impl Object {
    pub fn find_containing(address: usize) -> Option<Self> {
        open_object(&find_path(address)?)
    }

    /// Searches the object and its dependencies. For its own functions, this does not take the dynamic linker's lock, which
    /// another thread holds while it runs a constructor.
    pub fn find_symbol(self, name: &CStr) -> Option<usize> {
        match self.get_image().find_definition(name) {
            Some(definition) => Some(restore_address(name, definition.address, Some(definition.location))),
            None => find_symbol(self.0 as *mut c_void, name).map(|address| restore_address(name, address, None)),
        }
    }

    pub fn defines_symbol(self, name: &CStr) -> bool {
        self.find_symbol(name).and_then(Self::find_containing) == Some(self)
    }

    /// Returns whether the object may define or import `name`. A name can share the end of another in the table.
    pub fn mentions_symbol(self, name: &CStr) -> bool {
        self.get_image().get_string_table().split(|byte| *byte == 0).any(|string| string.ends_with(name.to_bytes()))
    }

    pub fn get_path(self) -> String {
        self.get_image().get_path().to_string_lossy().into_owned()
    }

    pub(super) fn get_image(self) -> Image {
        // SAFETY: the handle is open.
        unsafe { read_image(self.0 as *mut c_void) }
    }
}

/// # Safety
///
/// `handle` must be open.
pub(super) unsafe fn read_image(handle: *mut c_void) -> Image {
    let mut map = std::ptr::null::<Image>();
    // SAFETY: the handle is open, and the request stores a pointer to the object's link map.
    unsafe {
        libc::dlinfo(handle, libc::RTLD_DI_LINKMAP, (&raw mut map).cast());
        *map.as_ref().expect("an open object has a link map")
    }
}

/// Returns the paths of the loaded objects, in load order.
fn list_paths() -> Vec<CString> {
    unsafe extern "C" fn append_path(object: *mut libc::dl_phdr_info, _size: usize, paths: *mut c_void) -> i32 {
        // SAFETY: `dl_iterate_phdr` passes a valid description and the pointer from `list_paths`.
        unsafe { (*paths.cast::<Vec<CString>>()).push(CStr::from_ptr((*object).dlpi_name).into()) };
        0
    }
    let mut paths = Vec::new();
    // SAFETY: the callback receives `paths`, which outlives the iteration.
    unsafe { libc::dl_iterate_phdr(Some(append_path), (&raw mut paths).cast()) };
    paths
}

/// Calls `use_object` with the object with `path`, if that is loaded, and keeps it loaded meanwhile.
pub(super) fn borrow_object<T>(path: &CStr, use_object: impl FnOnce(Object) -> Option<T>) -> Option<T> {
    let object = open_object(path)?;
    let result = use_object(object);
    // SAFETY: this releases only the reference from above, so that the program can still unload the object.
    unsafe { close_handle(object.0 as *mut c_void) };
    result
}

/// Searches the object with `path` and its dependencies.
fn find_scoped_definition(path: &CStr, name: &CStr) -> Option<usize> {
    borrow_object(path, |object| object.find_symbol(name))
}

/// Returns the definition of `name` in the object with `path` itself.
fn find_own_definition(path: &CStr, name: &CStr) -> Option<usize> {
    find_scoped_definition(path, name).filter(|address| find_path(*address).as_deref() == Some(path))
}

/// Returns the paths of the objects on this thread's stack, the innermost first.
pub(super) fn list_caller_paths() -> Vec<CString> {
    const MAX_FRAME_COUNT: usize = 64;
    let mut frames = [std::ptr::null_mut(); MAX_FRAME_COUNT];
    // SAFETY: `frames` has the given length.
    let frame_count = unsafe { libc::backtrace(frames.as_mut_ptr(), MAX_FRAME_COUNT as i32) } as usize;
    frames[..frame_count].iter().filter_map(|frame| find_path(*frame as usize)).collect()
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
