//! Groups. A group within this site is native. Any other is a list of world ranks behind a placeholder handle.

use farlink_collective::Group;
use farlink_proto::RankSet;
use parking_lot::Mutex;

use crate::abi::error::{Error, Result};
use crate::abi::native::{self, Variable};
use crate::abi::{Array, ErrorClass, GroupHandle, get_abi};
use crate::state::handle_table::HandleTable;
use crate::state::session::get_session;

/// The results of `MPI_Group_compare` and `MPI_Comm_compare`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Similarity {
    Identical,
    Congruent,
    Similar,
    Unequal,
}

impl Similarity {
    pub fn get_code(self) -> i32 {
        get_abi().identical + self as i32
    }
}

static GROUPS: HandleTable<GroupHandle, Group> = HandleTable::new();
/// The handles of spanning communicators' groups. That of an intercommunicator may be a native group.
static SHARED_GROUPS: HandleTable<GroupHandle, SharedGroup> = HandleTable::new();

#[derive(Clone)]
struct SharedGroup {
    group: Group,
    /// The program's references. Together they hold one native reference.
    reference_count: u64,
}

pub fn has_remote_member(handle: GroupHandle) -> bool {
    GROUPS.find_value(handle).is_some()
}

pub fn is_outside_job(member: u32) -> bool {
    member >= get_session().endpoint.get_job().get_world_size()
}

/// Returns the members of any group. One outside the job, such as a spawned process, gets a number beyond the world ranks,
/// which identifies it only within this group.
pub fn number_members(handle: GroupHandle) -> Result<Group> {
    if let Some(group) = GROUPS.find_value(handle) {
        return Ok(group);
    }
    if handle == get_abi().group_null {
        return Err(Error::new(ErrorClass::Group, "group is MPI_GROUP_NULL"));
    }
    let (session, size) = (get_session(), native::get_group_size(handle)?);
    let mut site_ranks = Array::new(size as usize);
    native::translate_ranks(handle, size, &mut Array::from_values(0..size), session.site_group, &mut site_ranks)?;
    let members = site_ranks.iter_values().zip(session.endpoint.get_job().get_world_size()..);
    let members =
        members.map(|(rank, number)| u32::try_from(rank).map_or(number, |rank| session.site_ranks.start + rank));
    Ok(session.create_group(members.collect()))
}

/// Returns the members of any group, or `None` if one of them is outside the job.
pub fn find_members(handle: GroupHandle) -> Result<Option<Group>> {
    Ok(Some(number_members(handle)?).filter(|group| !group.get_members().iter().copied().any(is_outside_job)))
}

pub fn get_members(handle: GroupHandle) -> Result<Group> {
    find_members(handle)?
        .ok_or_else(|| Error::new(ErrorClass::Group, "the group has a member outside the job's MPI_COMM_WORLD"))
}

/// Returns a native group of world ranks of this site.
pub fn create_native_group(members: &[u32]) -> Result<GroupHandle> {
    let session = get_session();
    let mut site_ranks = Array::from_values(members.iter().map(|member| (member - session.site_ranks.start) as i32));
    native::include_ranks(session.site_group, members.len() as i32, &mut site_ranks)
}

pub fn free_native_group(handle: GroupHandle) -> Result<()> {
    native::free_group(&mut Variable::new(handle))
}

/// Returns a new handle of `group`.
pub fn create_handle(group: Group) -> Result<GroupHandle> {
    let session = get_session();
    if group.get_site_members(session.site).len() == group.get_size() {
        return create_native_group(group.get_members());
    }
    // A real native object gives the handle a Fortran counterpart.
    let handle = create_native_group(&[session.rank])?;
    GROUPS.insert(handle, group);
    Ok(handle)
}

/// The last handle of one group of a communicator. It holds no reference, so the handle may be freed or reused.
#[derive(Default)]
pub struct HandleCache(Mutex<Option<GroupHandle>>);

impl HandleCache {
    /// Returns a new reference to `group`. As natively, a program that never frees them uses only one object.
    pub fn acquire_handle(&self, group: &Group) -> Result<GroupHandle> {
        let cached_handle = *self.0.lock();
        let shared_handle = SHARED_GROUPS.update(|entries| {
            // Clones of a group share their members' allocation.
            let is_same_group = |entry: &&mut SharedGroup| std::ptr::eq(entry.group.get_members(), group.get_members());
            entries.get_mut(&cached_handle?).filter(is_same_group)?.reference_count += 1;
            cached_handle
        });
        if let Some(handle) = shared_handle {
            return Ok(handle);
        }
        let handle = create_handle(group.clone())?;
        // If the library has returned an existing group, that has gained a native reference instead.
        let entry = SharedGroup { group: group.clone(), reference_count: 1 };
        SHARED_GROUPS.update(|entries| _ = entries.entry(handle).or_insert(entry));
        *self.0.lock() = Some(handle);
        Ok(handle)
    }
}

pub fn compare_members(first: &Group, second: &Group) -> Similarity {
    if first == second {
        Similarity::Identical
    } else if first.get_size() == second.get_size() && list_members(first, second, false).next().is_none() {
        Similarity::Similar
    } else {
        Similarity::Unequal
    }
}

/// Returns the members of `group` whose membership in `other` equals `is_shared`.
pub fn list_members<'a>(group: &'a Group, other: &'a Group, is_shared: bool) -> impl Iterator<Item = u32> + 'a {
    group.get_members().iter().copied().filter(move |member| other.find_index(*member).is_some() == is_shared)
}

/// Returns the world rank of `rank` in `group`.
pub fn get_member(group: &Group, rank: i32) -> Result<u32> {
    usize::try_from(rank).ok().and_then(|index| group.get_member(index)).ok_or_else(|| {
        Error::new(ErrorClass::Rank, format!("rank {rank} is outside a group of {} processes", group.get_size()))
    })
}

pub fn create_rank_set(members: &[u32]) -> RankSet {
    members.iter().copied().collect()
}

/// Removes one of the program's references to `handle`, and returns whether the native group must be freed.
pub fn release_group(handle: GroupHandle) -> bool {
    let is_still_referenced = SHARED_GROUPS.update(|entries| {
        let Some(entry) = entries.get_mut(&handle) else { return false };
        entry.reference_count -= 1;
        if entry.reference_count > 0 {
            return true;
        }
        entries.remove(&handle);
        false
    });
    if !is_still_referenced {
        GROUPS.remove(handle);
    }
    !is_still_referenced
}
