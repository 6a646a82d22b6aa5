//! The native parts of failed `MPI_Comm_idup` calls. Each cannot be cancelled, may never complete, and uses two handles.

use parking_lot::Mutex;

use crate::abi::Comm;
use crate::failure::checkpoint_deadline;
use crate::objects::retention::Retained;
use crate::state::handle_table::HandleTable;
use crate::transfer::request::{NativeOperation, Operation};

static DUPLICATIONS: Mutex<Vec<(NativeOperation, [Retained<Comm>; 2])>> = Mutex::new(Vec::new());
/// The results of failed calls that the program has not freed. They are native communicators of one site's members.
pub(super) static FAILED_DUPLICATES: HandleTable<Comm, ()> = HandleTable::new();

/// Retains the parent and the duplicate in `handles` until `native` is known to have completed.
pub(super) fn add_duplication(native: NativeOperation, handles: [Comm; 2]) {
    // Other members may omit the call, and Open MPI orders later constructors behind it.
    checkpoint_deadline::record_failed_constructor();
    DUPLICATIONS.lock().push((native, handles.map(Retained::new)));
}

pub(super) fn release_completed_duplications() {
    // A poll or a release may call back into the program, so the list is not locked meanwhile.
    let mut duplications = std::mem::take(&mut *DUPLICATIONS.lock());
    duplications.retain_mut(|(native, _)| native.poll_completion().is_none());
    DUPLICATIONS.lock().append(&mut duplications);
}
