//! Defers the freeing of a native handle that Farlink has yet to pass to the native library.

use std::hash::Hash;

use super::communicator;
use crate::abi::error::Result;
use crate::abi::{Comm, Datatype, native};
use crate::state::handle_table::HandleTable;

#[derive(Clone, Default)]
pub struct References {
    count: usize,
    is_freed: bool,
}

pub trait Handle: Copy + Eq + Hash + 'static {
    fn get_table() -> &'static HandleTable<Self, References>;

    fn free_natively(self) -> Result<()>;
}

impl Handle for Datatype {
    fn get_table() -> &'static HandleTable<Self, References> {
        static TABLE: HandleTable<Datatype, References> = HandleTable::new();
        &TABLE
    }

    fn free_natively(self) -> Result<()> {
        native::release_type(self)
    }
}

impl Handle for Comm {
    fn get_table() -> &'static HandleTable<Self, References> {
        static TABLE: HandleTable<Comm, References> = HandleTable::new();
        &TABLE
    }

    fn free_natively(self) -> Result<()> {
        communicator::free_handle(self)
    }
}

/// Keeps a handle valid. Only a thread of the program may drop it, inside an MPI call.
pub struct Retained<H: Handle>(H);

impl<H: Handle> Retained<H> {
    pub fn new(handle: H) -> Self {
        H::get_table().update(|table| table.entry(handle).or_default().count += 1);
        Self(handle)
    }
}

impl<H: Handle> Clone for Retained<H> {
    fn clone(&self) -> Self {
        Self::new(self.0)
    }
}

impl<H: Handle> Drop for Retained<H> {
    fn drop(&mut self) {
        let released = H::get_table().update(|table| {
            let references = table.get_mut(&self.0).expect("a retained handle is counted");
            references.count -= 1;
            if references.count == 0 { table.remove(&self.0) } else { None }
        });
        if released.is_some_and(|references| references.is_freed) {
            // The native library has reported a failure to the error handler.
            let _ = self.0.free_natively();
        }
    }
}

/// Returns whether `handle` is retained. Its last release then frees it.
pub fn defer_free<H: Handle>(handle: H) -> bool {
    let table = H::get_table();
    !table.is_empty() && table.update(|table| table.get_mut(&handle).map(|found| found.is_freed = true).is_some())
}
