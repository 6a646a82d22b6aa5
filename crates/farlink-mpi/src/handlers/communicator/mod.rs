//! The functions that describe and free communicators.

mod agreement;
pub mod attribute;
pub mod constructors;
mod creation_tag;
mod failed_duplications;
pub mod intercommunicator;

use farlink_collective::Group;
use farlink_proto::waits::MAX_NAME_LENGTH;

use super::call::Call;
use crate::abi::error::Result;
use crate::abi::{Comm, GroupHandle, Slot, get_abi, native};
use crate::failure::call_activity::{track_disconnect, track_native_disconnect};
use crate::objects::communicator::{AnyCommunicator, Spanning, find_communicator, free_handle, names, run_free};
use crate::objects::group::{self, Similarity};
use crate::objects::retention::defer_free;
use crate::transfer::{collective, request};

/// Returns the group and the remote group of any communicator, or `None` if it has a member outside the job.
fn find_groups(comm: &AnyCommunicator) -> Result<Option<(Group, Option<Group>)>> {
    if let Some(communicator) = &comm.spanning {
        return Ok(Some((communicator.group.clone(), communicator.remote_group.clone())));
    }
    let convert_group = |handle: GroupHandle| {
        group::find_members(handle).and_then(|members| group::free_native_group(handle).map(|()| members))
    };
    let Some(group) = convert_group(native::get_comm_group(comm.handle)?)? else { return Ok(None) };
    if native::test_inter(comm.handle)? == 0 {
        return Ok(Some((group, None)));
    }
    Ok(convert_group(native::get_remote_group(comm.handle)?)?.map(|remote_group| (group, Some(remote_group))))
}

pub fn get_size(_call: &Call, communicator: Spanning, size: Slot<i32>) -> Result<()> {
    size.write(communicator.group.get_size() as i32)
}

pub fn get_rank(_call: &Call, communicator: Spanning, rank: Slot<i32>) -> Result<()> {
    rank.write(communicator.rank as i32)
}

pub fn get_group(_call: &Call, communicator: Spanning, output: Slot<GroupHandle>) -> Result<()> {
    output.write(communicator.group_handle.acquire_handle(&communicator.group)?)
}

pub fn test_inter(_call: &Call, communicator: Spanning, flag: Slot<i32>) -> Result<()> {
    flag.write(communicator.remote_group.is_some().into())
}

pub fn get_remote_size(_call: &Call, communicator: Spanning, size: Slot<i32>) -> Result<()> {
    size.write(communicator.get_remote_group()?.get_size() as i32)
}

pub fn get_remote_group(_call: &Call, communicator: Spanning, output: Slot<GroupHandle>) -> Result<()> {
    output.write(communicator.remote_group_handle.acquire_handle(communicator.get_remote_group()?)?)
}

pub fn set_name(call: &Call, comm: AnyCommunicator, name: Slot<u8>) -> Result<()> {
    call.forward_natively()?;
    let bytes = (0..MAX_NAME_LENGTH).map_while(|index| name.read_at(index).ok().filter(|byte| *byte != 0));
    names::insert_name(&comm, String::from_utf8_lossy(&Vec::from_iter(bytes)).into_owned());
    Ok(())
}

pub fn compare_communicators(
    call: &Call,
    first: AnyCommunicator,
    second: AnyCommunicator,
    result: Slot<i32>,
) -> Result<()> {
    // The native call checks the handles.
    call.forward_natively()?;
    let similarity = match (&first.spanning, &second.spanning) {
        (None, None) => return Ok(()),
        _ if first.handle == second.handle => Similarity::Identical,
        (Some(first), Some(second)) if first.remote_group.is_some() == second.remote_group.is_some() => {
            let peers = group::compare_members(first.get_peers(), second.get_peers());
            group::compare_members(&first.group, &second.group).max(peers).max(Similarity::Congruent)
        }
        _ => Similarity::Unequal,
    };
    result.write(similarity.get_code())
}

/// Unlike `MPI_Comm_free`, it is collective, and waits for the communicator's operations.
pub fn disconnect_communicator(call: &Call, handle: Slot<Comm>) -> Result<()> {
    // The native call would wait for members that may omit it, and would use a handle whose creation may be pending.
    if failed_duplications::FAILED_DUPLICATES.find_value(handle.read()?).is_some() {
        return free_or_defer(handle, |comm| free_handle(comm).and_then(|()| handle.write(get_abi().comm_null)));
    }
    if let Some(communicator) = find_communicator(handle.read()?) {
        call.set_error_target(communicator.handle);
        track_disconnect(communicator.handle, || {
            request::wait_for_freed_requests(&communicator)?;
            collective::wait_for_members(&communicator)
        })?;
    }
    run_free(handle.read()?, || track_native_disconnect(|| call.forward_natively()).and_then(|()| handle.read()))
}

pub fn free_communicator(call: &Call, handle: Slot<Comm>) -> Result<()> {
    free_or_defer(handle, |comm| run_free(comm, || call.forward_natively().and_then(|()| handle.read())))
}

/// Calls `free`, unless a native duplication still uses the communicator.
fn free_or_defer(handle: Slot<Comm>, free: impl FnOnce(Comm) -> Result<()>) -> Result<()> {
    failed_duplications::release_completed_duplications();
    let comm = handle.read()?;
    failed_duplications::FAILED_DUPLICATES.remove(comm);
    if comm != get_abi().comm_world && defer_free(comm) { handle.write(get_abi().comm_null) } else { free(comm) }
}
