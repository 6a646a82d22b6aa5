//! Counts the blocking collectives that this rank has entered on site-local communicators and windows.
//!
//! All members of a group enter such collectives in the same order. So the group and the count identify one at every
//! rank, without any exchange when a communicator is created.

use std::hash::BuildHasher;

use farlink_runtime::calls::NativeCollective;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};

use crate::abi::{Array, Comm, GroupHandle, get_abi, native};
use crate::objects::communicator::find_communicator;
use crate::objects::group;
use crate::state::handle_table::HandleTable;
use crate::state::session::find_session;

/// The most members from which a group's hash is computed. Open MPI searches the whole site for each.
const MAX_SAMPLE_COUNT: i32 = 64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId {
    member_hash: u64,
    pub member_count: u32,
}

impl GroupId {
    pub fn describe_group(self) -> NativeCollective {
        NativeCollective { group_id: self.member_hash, member_count: self.member_count }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CollectiveId {
    pub group: GroupId,
    /// 1 for the group's first collective.
    sequence_number: u64,
}

/// The groups of communicators and windows.
static HANDLE_GROUPS: HandleTable<Comm, Option<GroupId>> = HandleTable::new();
static ENTERED_COUNTS: Mutex<FxHashMap<GroupId, u64>> = Mutex::new(FxHashMap::with_hasher(FxBuildHasher));

/// Frees `handle`. Returns `None` if a sampled member is outside the site, such as a spawned process.
fn convert_group(handle: GroupHandle, site_group: GroupHandle) -> Option<GroupId> {
    let size = native::get_group_size(handle).ok()?;
    let count = size.min(MAX_SAMPLE_COUNT);
    let select_rank = |index: i32| (i64::from(index) * i64::from(size - 1) / i64::from((count - 1).max(1))) as i32;
    let (mut ranks, mut site_ranks) = (Array::from_values((0..count).map(select_rank)), Array::new(count as usize));
    native::translate_ranks(handle, count, &mut ranks, site_group, &mut site_ranks).ok()?;
    group::free_native_group(handle).ok()?;
    let members = site_ranks.iter_values().map(|rank| u32::try_from(rank).ok()).collect::<Option<Vec<_>>>()?;
    Some(GroupId { member_hash: FxBuildHasher.hash_one(members), member_count: size as u32 })
}

fn compute_group_id(comm: Comm, site_group: GroupHandle) -> Option<GroupId> {
    let id = convert_group(native::get_comm_group(comm).ok()?, site_group)?;
    if native::test_inter(comm).ok()? == 0 {
        return Some(id);
    }
    let remote_id = convert_group(native::get_remote_group(comm).ok()?, site_group)?;
    let member_count = id.member_count + remote_id.member_count;
    Some(GroupId { member_hash: id.member_hash.wrapping_add(remote_id.member_hash), member_count })
}

/// Returns the id of the members of `comm`, if they are all at this site.
pub fn find_group_id(comm: Comm) -> Option<GroupId> {
    HANDLE_GROUPS.find_value(comm).unwrap_or_else(|| {
        let session = find_session().filter(|_| comm != get_abi().comm_null)?;
        let id = find_communicator(comm).is_none().then(|| compute_group_id(comm, session.site_group)).flatten();
        HANDLE_GROUPS.insert(comm, id);
        id
    })
}

/// Like `find_group_id`, also for a window, but without a call of the native library.
pub fn find_known_group_id(handle: Comm) -> Option<GroupId> {
    HANDLE_GROUPS.find_value(handle)?
}

pub fn insert_window(window: Comm, comm: Comm) {
    HANDLE_GROUPS.insert(window, find_known_group_id(comm));
}

pub fn remove_handle(handle: Comm) {
    HANDLE_GROUPS.remove(handle);
}

pub fn enter_collective(group: Option<GroupId>) {
    if let Some(group) = group {
        *ENTERED_COUNTS.lock().entry(group).or_default() += 1;
    }
}

/// Returns the last collective that this rank has entered among the members of a communicator or a window.
pub fn find_last_collective(handle: Comm) -> Option<CollectiveId> {
    let group = find_known_group_id(handle)?;
    Some(CollectiveId { group, sequence_number: *ENTERED_COUNTS.lock().get(&group)? })
}

pub fn has_entered(id: CollectiveId) -> bool {
    ENTERED_COUNTS.lock().get(&id.group).is_some_and(|count| *count >= id.sequence_number)
}
