//! Communicators that span sites.

mod collective_state;
pub mod names;
mod registry;
mod wildcard_turn;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use farlink_collective::Group;
use farlink_proto::RankSet;

pub use self::collective_state::{REQUEST_CONTEXT_BIT, SITE_CONTEXT_BIT, State};
pub use self::registry::{find_communicator, inspect_communicator, may_span_sites};
use self::wildcard_turn::WildcardTurn;
use super::copy_budget::CopyBudget;
use super::group::{self, HandleCache};
use crate::abi::error::{Error, Result};
use crate::abi::native::{self, Variable};
use crate::abi::{Comm, ErrorClass, ErrorHandler, extra_reference, get_abi};
use crate::state::session::get_session;

/// A communicator that spans sites. A call with any other communicator is forwarded without reaching the handler.
pub type Spanning = Arc<Communicator>;

/// A communicator of either kind.
pub struct AnyCommunicator {
    pub handle: Comm,
    pub spanning: Option<Spanning>,
}

impl From<Spanning> for AnyCommunicator {
    fn from(communicator: Spanning) -> Self {
        Self { handle: communicator.handle, spanning: Some(communicator) }
    }
}

/// Returns the handler of `comm`, only for a comparison.
pub fn peek_handler(comm: Comm) -> Result<ErrorHandler> {
    let handler = native::get_error_handler(comm)?;
    native::free_error_handler(&mut Variable::new(handler)).map(|()| handler)
}

pub fn inherit_handler(parent: Comm, child: Comm) -> Result<()> {
    let handler = native::get_error_handler(parent)?;
    native::set_error_handler(child, handler)?;
    native::free_error_handler(&mut Variable::new(handler))
}

/// A communicator with members at more than one site.
pub struct Communicator {
    /// The program's handle: a native intracommunicator of this site's part of `all_members`, in that order.
    pub handle: Comm,
    pub context: u64,
    /// This process's group.
    pub group: Group,
    /// The other group of an intercommunicator.
    pub remote_group: Option<Group>,
    pub group_handle: HandleCache,
    pub remote_group_handle: HandleCache,
    /// Both groups, in an order that is the same at every member.
    pub all_members: Group,
    pub member_set: Arc<RankSet>,
    /// This process's rank in `group`.
    pub rank: usize,
    pub collectives: collective_state::State,
    pub wildcard_turn: WildcardTurn,
    /// That of `MPI_Comm_attach_buffer`.
    pub copy_budget: Arc<CopyBudget>,
    /// Each `MPI_Comm_idup` of this communicator holds a clone until its native part is complete.
    pub duplication_token: Arc<()>,
    /// The id of the thread that has begun to free the handle, or 0.
    freeing_thread: AtomicUsize,
    /// Whether the handle had `MPI_ERRORS_RETURN` when it was freed.
    was_returning_errors: AtomicBool,
}

/// Returns the members of both groups. The group with the lower first world rank comes first.
pub fn combine_groups(group: &Group, remote_group: Option<&Group>) -> Group {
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
            collectives: collective_state::State::new(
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

    pub fn get_remote_group(&self) -> Result<&Group> {
        self.remote_group.as_ref().ok_or_else(|| Error::new(ErrorClass::Comm, "comm is not an intercommunicator"))
    }
}

/// Frees `handle` as `MPI_Comm_free` does.
pub fn free_handle(handle: Comm) -> Result<()> {
    let mut variable = native::Variable::new(handle);
    run_free(handle, || native::free_comm(&mut variable).map(|()| variable.get()))
}

/// Removes the spanning communicator of `handle`, if it has one, around the native call `free_natively`, which returns the
/// new value of the handle.
pub fn run_free(handle: Comm, free_natively: impl FnOnce() -> Result<Comm>) -> Result<()> {
    names::remove_name(handle);
    let Some(communicator) = find_communicator(handle) else {
        return extra_reference::free_with_extra_reference(handle, free_natively);
    };
    let is_returning_errors = peek_handler(handle)? == get_abi().get_errors_return();
    communicator.was_returning_errors.store(is_returning_errors, Ordering::Relaxed);
    registry::remove_communicator(&communicator, || free_natively().map(drop))
}
