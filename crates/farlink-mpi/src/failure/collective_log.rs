//! Counts the blocking collectives that this rank has entered on site-local communicators and windows.
//!
//! All members of a group enter such collectives in the same order, if each uses one thread for them. So the group and
//! the count identify one at every rank, without any exchange when a communicator is created.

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

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CollectiveId {
    pub group: GroupId,
    /// 1 for the group's first collective.
    sequence_number: u64,
}

/// The groups of communicators and windows.
static HANDLE_GROUPS: HandleTable<Comm, Option<GroupId>> = HandleTable::new();
static LAST_CALLS: Mutex<FxHashMap<GroupId, LastCall>> = Mutex::new(FxHashMap::with_hasher(FxBuildHasher));
static LINEAGES: HandleTable<Comm, Lineage> = HandleTable::new();

/// The last collective that this rank has entered in a group.
#[derive(Clone, Copy)]
struct LastCall {
    sequence_number: u64,
    function_name: &'static str,
    handle: Comm,
    /// The thread that has entered all of the group's collectives, if there is one.
    thread_id: Option<usize>,
}

/// Tells communicators with the same members apart. It is equal at all members.
#[derive(Clone, Copy, Default, Hash)]
struct Lineage {
    /// A hash of the parent's lineage at the creation, or 0 if not all members of the parent took part in that.
    id: u64,
    child_count: u64,
}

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

/// Counts a constructor that all members of `parent` call, and that has returned `child`.
pub fn record_creation(parent: Comm, child: Option<Comm>) {
    LINEAGES.update(|lineages| {
        let lineage = lineages.entry(parent).or_default();
        lineage.child_count += 1;
        let id = FxBuildHasher.hash_one(*lineage);
        lineages.extend(child.map(|child| (child, Lineage { id, child_count: 0 })));
    });
}

/// Call this before the native free, after which another thread may get `comm`.
pub fn remove_lineage(comm: Comm) {
    LINEAGES.remove(comm);
}

/// Returns a number that no other live thread has, without a system call.
fn get_thread_id() -> usize {
    thread_local!(static MARKER: u8 = const { 0 });
    MARKER.with(|marker| std::ptr::from_ref(marker).addr())
}

pub fn enter_collective(group: Option<GroupId>, function_name: &'static str, handle: Comm) {
    if let Some(group) = group {
        let first_call = LastCall { sequence_number: 0, function_name, handle, thread_id: Some(get_thread_id()) };
        let mut calls = LAST_CALLS.lock();
        let call = calls.entry(group).or_insert(first_call);
        let thread_id = call.thread_id.filter(|_| call.thread_id == first_call.thread_id);
        *call = LastCall { sequence_number: call.sequence_number + 1, thread_id, ..first_call };
    }
}

/// Returns the last collective that this rank has entered among the members of a communicator or a window.
pub fn find_last_collective(handle: Comm) -> Option<(CollectiveId, NativeCollective)> {
    let group = find_known_group_id(handle)?;
    let LastCall { sequence_number, function_name, handle, thread_id } = *LAST_CALLS.lock().get(&group)?;
    // A large-count variant matches the plain function.
    let call = (function_name.trim_end_matches("_c"), LINEAGES.find_value(handle).unwrap_or_default().id);
    let (group_id, member_count, call_id) =
        (group.member_hash, group.member_count, thread_id.map(|_| FxBuildHasher.hash_one(call) as u32));
    Some((
        CollectiveId { group, sequence_number },
        NativeCollective { group_id, member_count, sequence_number, call_id },
    ))
}

pub fn has_entered(id: CollectiveId) -> bool {
    LAST_CALLS.lock().get(&id.group).is_some_and(|call| call.sequence_number >= id.sequence_number)
}
