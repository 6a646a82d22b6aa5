//! Defers the choice between a private stub and the global scope to the first call, as `RTLD_LAZY` does natively.
//!
//! The program may add an MPI library to the global scope until then, and no hook reports that.
#![allow(unsafe_code)]

use std::ffi::CStr;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::call_address;
use super::loader::find_next_global_symbol;

/// An unbound slot of a procedure linkage table.
#[derive(Clone, Copy)]
pub(super) struct LazySlot {
    pub name: &'static CStr,
    pub location: usize,
    /// The slot's initial value, which leads to the dynamic linker's resolver.
    pub resolver: usize,
    pub export: usize,
    pub stub: usize,
}

/// Each slot points to the trampoline with its index.
static SLOTS: Mutex<Vec<LazySlot>> = Mutex::new(Vec::new());

static GLOBAL_LOCATIONS: Mutex<Vec<usize>> = Mutex::new(Vec::new());

/// Binds the slot with `index`, and returns its new value.
fn bind_slot(index: usize) -> usize {
    let slot = SLOTS.lock().expect("no holder panics")[index];
    // Only the resolver knows of `RTLD_DEEPBIND`. On other processors, it takes the slot from a scratch register.
    let global_target = if cfg!(target_arch = "x86_64") { slot.resolver } else { slot.export };
    let target = find_next_global_symbol(slot.name).map_or(slot.stub, |_| global_target);
    if target == global_target {
        GLOBAL_LOCATIONS.lock().expect("no holder panics").push(slot.location);
    }
    // SAFETY: `dlerror` has no precondition. The program must not get the error of that look-up.
    unsafe { libc::dlerror() };
    // SAFETY: an unbound slot is an aligned, writable word, and its object is loaded because it makes this call.
    unsafe { AtomicUsize::from_ptr(slot.location as *mut usize) }.store(target, Ordering::Relaxed);
    target
}

macro_rules! define_trampolines {
    ($($word:ident)*; $($index:literal)*) => {
        const ROW_LENGTH: usize = [$($index),*].len();
        type Trampoline = unsafe extern "C-unwind" fn($($word: usize),*) -> i32;

        unsafe extern "C-unwind" fn bind_and_call<const ROW: usize, const COLUMN: usize>($($word: usize),*) -> i32 {
            // SAFETY: the words begin with the caller's arguments, and the function ignores the others.
            unsafe { call_address(bind_slot(ROW * ROW_LENGTH + COLUMN), &[$($word),*]) }
        }

        const fn create_row<const ROW: usize>() -> [Trampoline; ROW_LENGTH] {
            [$(bind_and_call::<ROW, $index>),*]
        }

        static TRAMPOLINES: [[Trampoline; ROW_LENGTH]; ROW_LENGTH] = [$(create_row::<$index>()),*];
    };
}

define_trampolines!(
    a b c d e f g h i j k l m;
    0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31
);

pub(super) const TRAMPOLINE_COUNT: usize = ROW_LENGTH * ROW_LENGTH;

/// Returns whether a trampoline has bound the slot at `location` to a function of the global scope.
pub(super) fn is_bound_globally(location: usize) -> bool {
    GLOBAL_LOCATIONS.lock().expect("no holder panics").contains(&location)
}

/// Returns the address of a function that binds `slot` and calls its target, or `None` if all are in use.
pub(super) fn allocate_trampoline(slot: LazySlot) -> Option<usize> {
    let mut slots = SLOTS.lock().expect("no holder panics");
    // An entry with the same location is that of an unloaded object.
    let index = slots.iter().position(|entry| entry.location == slot.location).unwrap_or(slots.len());
    let trampoline = *TRAMPOLINES.as_flattened().get(index)?;
    match slots.get_mut(index) {
        Some(entry) => *entry = slot,
        None => slots.push(slot),
    }
    Some(trampoline as usize)
}
