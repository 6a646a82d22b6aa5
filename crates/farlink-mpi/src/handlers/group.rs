//! The functions on groups.

use farlink_collective::Group;
use rustc_hash::FxHashSet;

use super::call::Call;
use crate::abi::error::{Error, Result, check_count};
use crate::abi::{Array, ErrorClass, GroupHandle, Slot, get_abi, native};
use crate::objects::group::{
    compare_members, create_handle, get_member, has_remote_member, is_outside_job, list_members, number_members,
    release_group,
};
use crate::state::session::get_session;

fn find_rank(group: &Group, member: u32) -> i32 {
    group.find_index(member).map_or(get_abi().undefined, |index| index as i32)
}

/// Runs `handler` on the members of the groups, unless all of them are native. So at most one of two groups has members
/// outside the job.
fn handle_groups<const N: usize>(
    call: &Call,
    handles: [GroupHandle; N],
    handler: impl FnOnce(&[Group]) -> Result<()>,
) -> Result<()> {
    if !handles.into_iter().any(has_remote_member) {
        return call.forward_natively();
    }
    handler(&handles.into_iter().map(number_members).collect::<Result<Vec<_>>>()?)
}

fn write_group(output: Slot<GroupHandle>, members: impl Iterator<Item = u32>) -> Result<()> {
    let members = Vec::from_iter(members);
    if members.iter().copied().any(is_outside_job) {
        let cause = "not supported for a result with members both at another site and outside the job's MPI_COMM_WORLD";
        return Err(Error::new(ErrorClass::Unsupported, cause));
    }
    output.write(create_handle(get_session().create_group(members))?)
}

pub fn get_size(call: &Call, group: GroupHandle, size: Slot<i32>) -> Result<()> {
    handle_groups(call, [group], |groups| size.write(groups[0].get_size() as i32))
}

pub fn get_rank(call: &Call, group: GroupHandle, rank: Slot<i32>) -> Result<()> {
    handle_groups(call, [group], |groups| rank.write(find_rank(&groups[0], get_session().rank)))
}

pub fn translate_ranks(
    call: &Call,
    from: GroupHandle,
    count: i32,
    ranks: Slot<i32>,
    to: GroupHandle,
    output: Slot<i32>,
) -> Result<()> {
    handle_groups(call, [from, to], |groups| {
        (0..check_count("n", count)?).try_for_each(|index| match ranks.read_at(index)? {
            rank if rank == get_abi().proc_null => output.write_at(index, rank),
            rank => output.write_at(index, find_rank(&groups[1], get_member(&groups[0], rank)?)),
        })
    })
}

pub fn compare_groups(call: &Call, first: GroupHandle, second: GroupHandle, result: Slot<i32>) -> Result<()> {
    handle_groups(call, [first, second], |groups| result.write(compare_members(&groups[0], &groups[1]).get_code()))
}

pub fn create_union(call: &Call, first: GroupHandle, second: GroupHandle, output: Slot<GroupHandle>) -> Result<()> {
    handle_groups(call, [first, second], |groups| {
        write_group(output, groups[0].get_members().iter().copied().chain(list_members(&groups[1], &groups[0], false)))
    })
}

pub fn create_intersection(
    call: &Call,
    first: GroupHandle,
    second: GroupHandle,
    output: Slot<GroupHandle>,
) -> Result<()> {
    handle_groups(call, [first, second], |groups| write_group(output, list_members(&groups[0], &groups[1], true)))
}

pub fn create_difference(
    call: &Call,
    first: GroupHandle,
    second: GroupHandle,
    output: Slot<GroupHandle>,
) -> Result<()> {
    handle_groups(call, [first, second], |groups| {
        let members = list_members(&groups[0], &groups[1], false);
        if has_remote_member(first) {
            return write_group(output, members);
        }
        // Only the native group can name its members outside the job.
        let ranks = Vec::from_iter(members.map(|member| find_rank(&groups[0], member)));
        output.write(native::include_ranks(first, ranks.len() as i32, &mut Array::from_values(ranks.into_iter()))?)
    })
}

/// Writes the group of `ranks` or, unless `INCLUDE`, of the other members.
fn write_selection<const INCLUDE: bool>(
    group: &Group,
    ranks: impl Iterator<Item = i32>,
    output: Slot<GroupHandle>,
) -> Result<()> {
    let (mut members, mut selected) = (Vec::new(), FxHashSet::default());
    for rank in ranks {
        let member = get_member(group, rank)?;
        if !selected.insert(member) {
            return Err(Error::new(ErrorClass::Rank, format!("rank {rank} is listed twice")));
        }
        members.push(member);
    }
    if INCLUDE {
        write_group(output, members.into_iter())
    } else {
        write_group(output, group.get_members().iter().copied().filter(|member| !selected.contains(member)))
    }
}

pub fn select_ranks<const INCLUDE: bool>(
    call: &Call,
    group: GroupHandle,
    count: i32,
    ranks: Slot<i32>,
    output: Slot<GroupHandle>,
) -> Result<()> {
    handle_groups(call, [group], |groups| {
        write_selection::<INCLUDE>(&groups[0], ranks.read_all(check_count("n", count)?)?.into_iter(), output)
    })
}

pub fn select_ranges<const INCLUDE: bool>(
    call: &Call,
    group: GroupHandle,
    count: i32,
    ranges: Slot<i32>,
    output: Slot<GroupHandle>,
) -> Result<()> {
    handle_groups(call, [group], |groups| {
        let numbers = ranges.read_all(3 * check_count("n", count)?)?;
        let ranges = numbers.as_chunks::<3>().0.iter().map(|range| range.map(i64::from));
        if let Some(range) =
            ranges.clone().find(|[first, last, stride]| *stride == 0 || (last - first) * stride.signum() < 0)
        {
            return Err(Error::new(ErrorClass::Argument, format!("the range {range:?} does not reach its last rank")));
        }
        let ranks = ranges.flat_map(|[first, last, stride]| {
            (0..=(last - first) / stride).map(move |step| (first + step * stride) as i32)
        });
        write_selection::<INCLUDE>(&groups[0], ranks, output)
    })
}

pub fn free_group(call: &Call, group: Slot<GroupHandle>) -> Result<()> {
    if release_group(group.read()?) { call.forward_natively() } else { group.write(get_abi().group_null) }
}
