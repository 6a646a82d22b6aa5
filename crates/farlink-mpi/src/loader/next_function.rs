//! Finds the function of the C library that an export hides, or that of another library which wraps it.

use std::ffi::CStr;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::scopes::get_startup_list;
use super::shared_object::find_next_global_symbol;

/// The next definition of a function in the global scope, resolved on first use.
pub struct NextFunction {
    name: &'static CStr,
    address: AtomicUsize,
}

impl NextFunction {
    pub const fn new(name: &'static CStr) -> Self {
        Self { name, address: AtomicUsize::new(0) }
    }

    /// Once the constructors have begun, this is async-signal-safe, and does not depend on `dlsym`, which tools wrap.
    pub fn get_address(&self) -> usize {
        if self.address.load(Ordering::Relaxed) == 0 {
            let later_images = get_startup_list().map_or(&[][..], |list| &list.images[list.own_index + 1..]);
            let definition = later_images.iter().find_map(|image| image.find_definition(self.name));
            let address =
                definition.map(|definition| definition.address).or_else(|| find_next_global_symbol(self.name));
            self.address.store(address.expect("the C library defines the function"), Ordering::Relaxed);
        }
        self.address.load(Ordering::Relaxed)
    }
}
