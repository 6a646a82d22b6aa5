//! Communicators that span sites, and the functions that describe and free them.

pub mod attribute;
pub mod constructors;
mod creation_tag;
mod extra_reference;
mod failed_duplications;
pub mod intercommunicator;
pub mod native_creation;
mod open_mpi_fields;
mod registry;
mod wildcard_turn;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use farlink_collective::Group;
use farlink_proto::RankSet;
pub use open_mpi_fields::verify_private_structures;
pub use registry::{find_communicator, may_span_sites};
use wildcard_turn::WildcardTurn;

use crate::abi::{Comm, ErrorClass, GroupHandle, Slot, get_abi};
use crate::call::{AnyCommunicator, Call, Spanning};
use crate::collective;
use crate::error::{Error, Result};
use crate::group::{self, HandleCache, Similarity};
use crate::native;
use crate::point_to_point::source::CopyBudget;
use crate::request::{self};
use crate::retention::defer_free;
use crate::session::get_session;

/// A communicator with members at more than one site.
pub struct Communicator {
    /// The program's handle: a native intracommunicator of this site's part of `all_members`, in that order.
    pub handle: Comm,
    pub context: u64,
    /// This process's group.
    pub group: Group,
    /// The other group of an intercommunicator.
    pub remote_group: Option<Group>,
    group_handle: HandleCache,
    remote_group_handle: HandleCache,
    /// Both groups, in an order that is the same at every member.
    pub all_members: Group,
    pub member_set: Arc<RankSet>,
    /// This process's rank in `group`.
    pub rank: usize,
    pub collectives: collective::State,
    pub wildcard_turn: WildcardTurn,
    /// That of `MPI_Comm_attach_buffer`.
    pub copy_budget: Arc<CopyBudget>,
    /// Each `MPI_Comm_idup` of this communicator holds a clone until its native part is complete.
    duplication_token: Arc<()>,
    /// The id of the thread that has begun to free the handle, or 0.
    freeing_thread: AtomicUsize,
    /// Whether the handle had `MPI_ERRORS_RETURN` when it was freed.
    was_returning_errors: AtomicBool,
}

/// Returns the members of both groups. The group with the lower first world rank comes first.
fn combine_groups(group: &Group, remote_group: Option<&Group>) -> Group {
    let Some(remote_group) = remote_group else { return group.clone() };
    let mut parts = [group.get_members(), remote_group.get_members()];
    parts.sort_unstable();
    get_session().create_group(parts.concat())
}

impl Communicator {
    pub fn new(handle: Comm, context: u64, group: Group, remote_group: Option<Group>) -> Self {
        let (session, all_members) = (get_session(), combine_groups(&group, remote_group.as_ref()));
        let peers = remote_group.as_ref().unwrap_or(&group);
        let local_count = peers.get_site_members(session.site).len();
        let own_count = usize::from(remote_group.is_none());
        let wildcard_turn = WildcardTurn::new(local_count - own_count, peers.get_size() - local_count);
        let member_set = Arc::new(group::create_rank_set(all_members.get_members()));
        Self {
            handle,
            context,
            rank: group.find_index(session.rank).expect("a process is a member of its communicators"),
            collectives: collective::State::new(
                context,
                member_set.clone(),
                &group,
                remote_group.as_ref(),
                &all_members,
            ),
            group,
            remote_group,
            group_handle: HandleCache::default(),
            remote_group_handle: HandleCache::default(),
            all_members,
            member_set,
            wildcard_turn,
            copy_budget: Arc::default(),
            duplication_token: Arc::default(),
            freeing_thread: AtomicUsize::new(0),
            was_returning_errors: AtomicBool::new(false),
        }
    }

    /// Makes the program's calls with the handle reach this communicator.
    pub fn register_communicator(self) -> Spanning {
        let communicator = Arc::new(self);
        registry::insert_communicator(communicator.clone());
        communicator
    }

    /// Returns the group that point-to-point ranks refer to.
    pub fn get_peers(&self) -> &Group {
        self.remote_group.as_ref().unwrap_or(&self.group)
    }

    /// Returns the rank of the peer with `world_rank`.
    pub fn get_peer_rank(&self, world_rank: u32) -> i32 {
        self.get_peers().find_index(world_rank).expect("only peers send in a communicator's context") as i32
    }

    /// Returns the handle whose error handler applies to an operation, which may outlive the communicator.
    pub fn get_error_target(&self) -> Comm {
        match self.freeing_thread.load(Ordering::Relaxed) {
            0 => self.handle,
            _ if self.was_returning_errors.load(Ordering::Relaxed) => get_session().creation_world,
            _ => get_abi().comm_world,
        }
    }

    fn get_remote_group(&self) -> Result<&Group> {
        self.remote_group.as_ref().ok_or_else(|| Error::new(ErrorClass::Comm, "comm is not an intercommunicator"))
    }
}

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

/// Frees `handle` as `MPI_Comm_free` does.
pub fn free_handle(handle: Comm) -> Result<()> {
    let mut variable = native::Variable::new(handle);
    run_free(handle, || native::free_comm(&mut variable).map(|()| variable.get()))
}

/// Removes the spanning communicator of `handle`, if it has one, around the native call `free_natively`, which returns the
/// new value of the handle.
fn run_free(handle: Comm, free_natively: impl FnOnce() -> Result<Comm>) -> Result<()> {
    let Some(communicator) = find_communicator(handle) else {
        return extra_reference::free_with_extra_reference(handle, free_natively);
    };
    let is_returning_errors = crate::error_handler::peek_handler(handle)? == get_abi().get_errors_return();
    communicator.was_returning_errors.store(is_returning_errors, Ordering::Relaxed);
    registry::remove_communicator(&communicator, || free_natively().map(drop))
}

/// Unlike `MPI_Comm_free`, it is collective, and waits for the communicator's operations.
pub fn disconnect_communicator(call: &Call, handle: Slot<Comm>) -> Result<()> {
    if let Some(communicator) = find_communicator(handle.read()?) {
        call.set_error_target(communicator.handle);
        request::wait_for_freed_requests(&communicator)?;
        collective::wait_for_members(&communicator)?;
    }
    run_free(handle.read()?, || call.forward_natively().and_then(|()| handle.read()))
}

pub fn free_communicator(call: &Call, handle: Slot<Comm>) -> Result<()> {
    failed_duplications::release_completed_duplications();
    if handle.read()? != get_abi().comm_world && defer_free(handle.read()?) {
        return handle.write(get_abi().comm_null);
    }
    run_free(handle.read()?, || call.forward_natively().and_then(|()| handle.read()))
}
