//! Copies of the names that the program gives its communicators. Farlink's threads report them, and must not ask the native
//! library.

use farlink_collective::WORLD_CONTEXT;
use farlink_runtime::calls::CommunicatorId;

use super::AnyCommunicator;
use crate::abi::Comm;
use crate::state::handle_table::HandleTable;

static NAMES: HandleTable<Comm, (CommunicatorId, String)> = HandleTable::new();

pub fn insert_name(comm: &AnyCommunicator, name: String) {
    let native_id = CommunicatorId::Native(comm.handle.0 as u64);
    let id = comm.spanning.as_ref().map_or(native_id, |communicator| CommunicatorId::Context(communicator.context));
    NAMES.insert(comm.handle, (id, name));
}

pub(super) fn remove_name(handle: Comm) {
    NAMES.remove(handle);
}

pub fn find_name(id: CommunicatorId) -> Option<String> {
    let name = NAMES.update(|names| names.values().find(|entry| entry.0 == id).map(|(_, name)| name.clone()));
    name.or_else(|| (id == CommunicatorId::Context(WORLD_CONTEXT)).then(|| "MPI_COMM_WORLD".to_owned()))
}
