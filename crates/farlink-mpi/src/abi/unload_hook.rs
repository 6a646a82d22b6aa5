//! Inspects the objects that the load hook has missed, before `dlclose` hides them from `MPI_Init` and `MPI_Finalize`.
//!
//! It may run in a constructor or destructor, so it must not call `dlopen`, which could run constructors.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};

use super::global_libraries::has_only_global_libraries;
use super::image::{Image, ImageList, count_loads};
use super::load_hook::{has_hook_run, list_missed_references};
use super::loader::{read_image, wait_for_current_load};
use super::native_dlclose::{CloseFunction, close_handle, find_next_dlclose};
use super::private_stubs::StubReference;
use super::redirection::write_words;
use super::redirection_check::{record_missed_stub, record_write_error};
use super::scopes::{is_startup_image, list_dependencies, visit_scope};

/// The next `dlclose` resets `dlerror`, so the program does not get the error of a look-up.
#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn dlclose(handle: *mut c_void) -> c_int {
    let next_function = find_next_dlclose();
    // SAFETY: the argument is the caller's.
    unsafe {
        if !std::ptr::fn_addr_eq(next_function, inspect_and_close as CloseFunction) {
            inspect_before_close(handle);
        }
        next_function(handle)
    }
}

/// Replaces the C library's `dlclose` for callers that skip `LD_PRELOAD`, such as a plugin with `RTLD_DEEPBIND`. It must
/// not call the next `dlclose`, which may be a tool's wrapper that calls this function.
pub(super) unsafe extern "C-unwind" fn inspect_and_close(handle: *mut c_void) -> c_int {
    // SAFETY: the argument is the caller's.
    unsafe {
        inspect_before_close(handle);
        close_handle(handle)
    }
}

/// # Safety
///
/// `handle` must be open.
unsafe fn inspect_before_close(handle: *mut c_void) {
    if !has_hook_run() || has_only_global_libraries() {
        return;
    }
    // SAFETY: guaranteed by the caller.
    let image = unsafe { read_image(handle) };
    // The inspection takes the lock of `dl_iterate_phdr`, which `fork` does not reset. The native `dlclose` takes it only
    // to unload an object.
    if !is_startup_image(image) {
        list_references_of_completed_loads(image).iter().for_each(handle_missed_reference);
    }
}

/// Like `list_missed_references`, but without those of another thread's `dlopen` that is about to call the load hook.
/// The result always has those of `open_image` and its dependencies.
fn list_references_of_completed_loads(open_image: Image) -> Vec<StubReference> {
    let load_count = count_loads();
    if list_missed_references().is_empty() {
        return Vec::new();
    }
    // The native `dlclose` waits for the same lock.
    wait_for_current_load();
    let mut stub_references = list_missed_references();
    if count_loads() != load_count {
        ImageList::inspect_under_lock(&mut |ImageList { images, .. }| {
            let list_scope = |root| visit_scope(&list_dependencies(images), root, &mut vec![false; images.len()]);
            let scope = images.iter().position(|image| *image == open_image).map(list_scope).unwrap_or_default();
            stub_references.retain(|reference| scope.iter().any(|index| images[*index] == reference.caller));
        });
    }
    stub_references
}

/// Records a refusal if the reference may have missed its stub. Otherwise binds it, because a destructor may call it.
fn handle_missed_reference(stub_reference: &StubReference) {
    let word = stub_reference.create_binding();
    let is_refused = (word.is_some() && stub_reference.may_have_reached_export()) || stub_reference.is_ambiguous();
    ImageList::inspect_under_lock(&mut |list| {
        // Another thread may have unloaded the object, or bound the reference.
        if !list.images.contains(&stub_reference.caller)
            || stub_reference.reference.read_target() != stub_reference.target
        {
            return;
        }
        if is_refused {
            record_missed_stub(list, stub_reference);
        } else {
            write_words(word.as_slice()).unwrap_or_else(record_write_error);
        }
    });
}
