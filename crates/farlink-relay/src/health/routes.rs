//! The table of the routes that have carried payload, from the rows that the answering relays have.

use std::collections::{BTreeMap, BTreeSet};

use farlink_config::Job;
use farlink_proto::{RankSet, RelayStatus, RouteRow};

/// Ranks of one site that reach the same relays, and the ranks of another site to which no route leads from there.
pub(super) struct Separation {
    pub sources: RankSet,
    pub destinations: RankSet,
    /// Whether payload passes from any of those relays to that site.
    pub has_link: bool,
}

/// A route is a rank's path to a relay, that relay's path to a peer, and the peer's path to a rank. What no row shows is
/// no route.
pub(super) struct RouteTable<'a> {
    job: &'a Job,
    rows: BTreeMap<usize, &'a RouteRow>,
    /// The relays that are heard, and have no row.
    pub missing_relays: BTreeSet<usize>,
}

impl<'a> RouteTable<'a> {
    /// Takes the newest row of each relay that is still heard, directly or through other relays.
    pub fn merge_statuses(job: &'a Job, statuses: &[&'a RelayStatus]) -> Self {
        let mut table = Self { job, rows: BTreeMap::new(), missing_relays: BTreeSet::new() };
        let mut heard_relays = Vec::from_iter(statuses.iter().flat_map(|status| iter_heard_relays(status)));
        while let Some(relay) = heard_relays.pop() {
            let rows = statuses.iter().flat_map(|status| &status.routes.rows).filter(|row| row.relay == relay);
            match rows.min_by_key(|row| row.age) {
                Some(row) if table.rows.insert(relay, row).is_none() => heard_relays.extend(&row.neighbors),
                Some(_) => {}
                None => _ = table.missing_relays.insert(relay),
            }
        }
        table
    }

    pub fn get_row(&self, relay: usize) -> Option<&'a RouteRow> {
        self.rows.get(&relay).copied()
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = &'a RouteRow> + Clone {
        self.rows.values().copied()
    }

    pub fn iter_site_rows(&self, site: usize) -> impl Iterator<Item = &'a RouteRow> + Clone {
        self.rows.range(self.job.sites[site].relays.clone()).map(|(_, row)| *row)
    }

    /// Returns the ranks that were connected to any relay during its test.
    pub fn collect_tested_ranks(&self) -> RankSet {
        let mut ranks = RankSet::default();
        self.iter_rows().flat_map(|row| [&row.passed_ranks, &row.lost_ranks]).for_each(|set| ranks.insert_all(set));
        ranks
    }

    /// Returns whether the site `source` has rows, and none of them has a path to the site `destination`.
    pub fn is_link_blocked(&self, source: usize, destination: usize) -> bool {
        let has_path = |row: &RouteRow| self.job.sites[destination].relays.clone().any(|peer| row.has_path(peer));
        self.iter_site_rows(source).map(has_path).max() == Some(false)
    }

    /// Returns the groups of `ranks` at the site `source` that lack a route to some of `ranks` at the site `destination`,
    /// or any path to that site. Only the paths from a relay to a peer for which `is_usable` holds count.
    pub fn find_separations(
        &self,
        ranks: &RankSet,
        [source, destination]: [usize; 2],
        is_usable: impl Fn(&RouteRow, usize) -> bool,
    ) -> Vec<Separation> {
        let [sources, destinations] =
            [source, destination].map(|site| ranks.intersect_with(&self.job.sites[site].ranks.clone().into()));
        // Each group has the peers of its relays. Relay subsets make a few dozen groups, however many ranks there are.
        let mut groups = BTreeMap::from([(BTreeSet::new(), sources)]);
        for row in self.iter_site_rows(source) {
            let row_peers = self.job.sites[destination].relays.clone().filter(|peer| is_usable(row, *peer));
            let row_peers = BTreeSet::from_iter(row_peers);
            for (peers, mut others) in std::mem::take(&mut groups) {
                let attached = others.intersect_with(&row.passed_ranks);
                others.remove_all(&attached);
                for (peers, members) in [(&peers | &row_peers, attached), (peers, others)] {
                    if !members.is_empty() {
                        groups.entry(peers).or_default().insert_all(&members);
                    }
                }
            }
        }
        let find_separation = |(peers, sources): (BTreeSet<usize>, RankSet)| {
            let (mut destinations, has_link) = (destinations.clone(), !peers.is_empty());
            peers
                .into_iter()
                .filter_map(|peer| self.get_row(peer))
                .for_each(|row| destinations.remove_all(&row.passed_ranks));
            let is_separated = !sources.is_empty() && (!has_link || !destinations.is_empty());
            is_separated.then_some(Separation { sources, destinations, has_link })
        };
        groups.into_iter().filter_map(find_separation).collect()
    }
}

/// Iterates over the relay of `status` and those that it hears.
pub(super) fn iter_heard_relays(status: &RelayStatus) -> impl Iterator<Item = usize> {
    status.routes.neighbors.iter().copied().chain([status.relay])
}

/// Returns the ranks of its own site that the relay of `status` reaches.
pub(super) fn find_attached_ranks(job: &Job, status: &RelayStatus) -> RankSet {
    status.reachable.intersect_with(&job.sites[job.relays[status.relay].site].ranks.clone().into())
}
