//! Ordered sets of world ranks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;

/// An ordered set of world ranks, partitioned by site. Cloning is cheap.
///
/// A member's *index* is its position in the group, which MPI calls its rank in the communicator.
#[derive(Clone, Debug)]
pub struct Group(Arc<GroupData>);

#[derive(Debug)]
struct GroupData {
    members: Vec<u32>,
    /// The index of each member, by world rank.
    indexes: FxHashMap<u32, usize>,
    sites: Vec<SiteMembers>,
    /// Maximal ranges of consecutive indexes at one site, each with the position of that site in `sites`.
    runs: Vec<(Range<usize>, usize)>,
}

/// The members of a group at one site, in group order.
#[derive(Debug)]
pub(crate) struct SiteMembers {
    pub site: usize,
    pub members: Vec<u32>,
}

impl Group {
    /// Creates the group of `members`, which are world ranks. `find_site` returns the site of a world rank.
    ///
    /// # Panics
    ///
    /// Panics if a rank occurs twice.
    pub fn new(members: Vec<u32>, find_site: impl Fn(u32) -> usize) -> Self {
        let indexes: FxHashMap<u32, usize> = members.iter().copied().zip(0..).collect();
        assert_eq!(indexes.len(), members.len(), "a world rank occurs twice in members");
        let mut sites: Vec<SiteMembers> = Vec::new();
        let mut positions = BTreeMap::new();
        let mut runs: Vec<(Range<usize>, usize)> = Vec::new();
        for (index, &member) in members.iter().enumerate() {
            let site = find_site(member);
            let position = *positions.entry(site).or_insert_with(|| {
                sites.push(SiteMembers { site, members: Vec::new() });
                sites.len() - 1
            });
            sites[position].members.push(member);
            match runs.last_mut() {
                Some((run, run_position)) if *run_position == position => run.end += 1,
                _ => runs.push((index..index + 1, position)),
            }
        }
        Self(Arc::new(GroupData { members, indexes, sites, runs }))
    }

    /// Returns the number of members.
    pub fn get_size(&self) -> usize {
        self.0.members.len()
    }

    /// Returns the members' world ranks, in group order.
    pub fn get_members(&self) -> &[u32] {
        &self.0.members
    }

    /// Returns the world rank of the member at `index`.
    pub fn get_member(&self, index: usize) -> Option<u32> {
        self.0.members.get(index).copied()
    }

    /// Returns the index of `world_rank`, if it is a member.
    pub fn find_index(&self, world_rank: u32) -> Option<usize> {
        self.0.indexes.get(&world_rank).copied()
    }

    /// Returns whether the members are at more than one site.
    pub fn spans_sites(&self) -> bool {
        self.0.sites.len() > 1
    }

    /// Returns the members at `site`, in group order.
    pub fn get_site_members(&self, site: usize) -> &[u32] {
        self.0.sites.iter().find(|entry| entry.site == site).map_or(&[], |entry| &entry.members)
    }

    /// Returns the sites in order of their first member.
    pub(crate) fn get_sites(&self) -> &[SiteMembers] {
        &self.0.sites
    }

    /// Returns the maximal runs of consecutive members at one site, each with that site.
    pub(crate) fn get_runs(&self) -> impl DoubleEndedIterator<Item = (&[u32], &SiteMembers)> {
        self.0.runs.iter().map(|(run, position)| (&self.0.members[run.clone()], &self.0.sites[*position]))
    }

    /// Returns the site of the member at `index`.
    pub(crate) fn find_site(&self, index: usize) -> &SiteMembers {
        let run_index = self.0.runs.partition_point(|(run, _)| run.end <= index);
        &self.0.sites[self.0.runs[run_index].1]
    }
}

impl PartialEq for Group {
    fn eq(&self, other: &Self) -> bool {
        self.get_members() == other.get_members()
    }
}

impl Eq for Group {}
