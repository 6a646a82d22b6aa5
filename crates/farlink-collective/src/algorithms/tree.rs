//! Binomial trees over the members at one site.
//!
//! A tree halves the member list recursively, so its shape depends only on the member count. Each subtree is held by
//! the root if it contains the root, and otherwise by the member at the root's offset in the other half. Trees with
//! different roots therefore have different inner nodes, which spreads the work of many pieces.

use std::ops::Range;

use crate::schedule::{Builder, Value};

/// One level of this rank's path through a tree.
struct Level {
    parent: u32,
    child: u32,
    /// The indexes of the members in the child's subtree.
    child_range: Range<usize>,
    is_child_first: bool,
}

/// Returns the levels above `rank`, from the top, or nothing if it is not a member.
fn list_levels(members: &[u32], root: u32, rank: u32) -> Vec<Level> {
    let find_index = |rank| members.iter().position(|&member| member == rank);
    let Some(index) = find_index(rank) else { return Vec::new() };
    let mut parent_index = find_index(root).expect("the root is a member");
    let mut range = 0..members.len();
    let mut levels = Vec::new();
    while range.len() > 1 {
        let middle = range.start + range.len().div_ceil(2);
        let is_child_first = parent_index >= middle;
        let (first, second) = (range.start..middle, middle..range.end);
        let (child_range, parent_range) = if is_child_first { (first, second) } else { (second, first) };
        let child_index = child_range.start + (parent_index - parent_range.start).min(child_range.len() - 1);
        let (parent, child) = (members[parent_index], members[child_index]);
        levels.push(Level { parent, child, child_range: child_range.clone(), is_child_first });
        (parent_index, range) =
            if child_range.contains(&index) { (child_index, child_range) } else { (parent_index, parent_range) };
    }
    levels
}

/// Copies `value` from `root` to every member.
pub(super) fn broadcast_in_tree(
    builder: &mut Builder,
    members: &[u32],
    root: u32,
    mut value: Option<Value>,
    length: usize,
) -> Option<Value> {
    for level in list_levels(members, root, builder.rank) {
        value = builder.transfer_value(level.parent, level.child, value, length).or(value);
    }
    value.filter(|_| members.contains(&builder.rank))
}

/// Combines the members' values in member order at `root`.
///
/// `get_length` returns the length of the combined value of the members in a range of indexes.
pub(super) fn combine_in_tree(
    builder: &mut Builder,
    members: &[u32],
    root: u32,
    mut value: Option<Value>,
    get_length: impl Fn(Range<usize>) -> usize,
    combine: impl Fn(&mut Builder, Value, Value) -> Value,
) -> Option<Value> {
    for level in list_levels(members, root, builder.rank).into_iter().rev() {
        if let Some(child_value) =
            builder.transfer_value(level.child, level.parent, value, get_length(level.child_range))
        {
            let own_value = value.expect("every member holds a value");
            let (left, right) = if level.is_child_first { (child_value, own_value) } else { (own_value, child_value) };
            value = Some(combine(builder, left, right));
        }
    }
    value.filter(|_| builder.rank == root)
}

/// Concatenates the members' values at the first member. `lengths` has one entry for each member.
pub(super) fn gather_in_tree(
    builder: &mut Builder,
    members: &[u32],
    value: Option<Value>,
    lengths: &[usize],
) -> Option<Value> {
    let get_length = |range: Range<usize>| lengths[range].iter().sum();
    combine_in_tree(builder, members, members[0], value, get_length, |builder, left, right| {
        builder.concatenate_values([left, right])
    })
}

/// Distributes consecutive slices of the first member's `value`. `lengths` has one entry for each member.
pub(super) fn scatter_in_tree(
    builder: &mut Builder,
    members: &[u32],
    mut value: Option<Value>,
    lengths: &[usize],
) -> Option<Value> {
    for level in list_levels(members, members[0], builder.rank) {
        // The root is the first member, so a child's subtree is the tail of its parent's.
        let length: usize = lengths[level.child_range].iter().sum();
        if builder.rank == level.parent {
            let whole = value.expect("a parent holds its subtree's data");
            let tail = whole.get_slice(whole.length - length..whole.length);
            builder.transfer_value(level.parent, level.child, Some(tail), length);
            value = Some(whole.get_slice(0..whole.length - length));
        } else if builder.rank == level.child {
            value = builder.transfer_value(level.parent, level.child, None, length);
        }
    }
    value.filter(|_| members.contains(&builder.rank))
}
