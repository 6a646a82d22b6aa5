//! What a rank knows about the failure and the finalization of its site's ranks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use farlink_proto::{Cause, Error, RankSet};

use super::record::{Notice, Summary};

/// How far a rank has come in its finalize. Each stage has a set in [`Summary`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FinalizeStage {
    Closed,
    Settled,
    Released,
    Finished,
}

/// The notices and summaries that a rank has received, and the sets that follow from them.
///
/// In a large site, the sets of the stages are incomplete until the end: see [`Self::update_summary`].
pub(crate) struct Membership {
    rank: u32,
    site_name: String,
    site_ranks: Range<u32>,
    failure_timeout: Duration,
    /// In the order learned. Each subscribed peer has an index into it.
    notices: Vec<Notice>,
    /// The observer of each notice, by its first rank. Notices are disjoint.
    observers: BTreeMap<u32, Option<u32>>,
    failed: RankSet,
    closed: RankSet,
    /// Ranks that are settled or have failed.
    settled: RankSet,
    released: RankSet,
    finished: RankSet,
    summary: Summary,
    summary_version: u64,
    is_summary_stale: bool,
    first_failure: Option<Error>,
    /// Fails every operation: the site has excluded this rank, or the endpoint has stopped.
    own_failure: Option<Error>,
}

impl Membership {
    pub(crate) fn new(rank: u32, site_name: String, site_ranks: Range<u32>, failure_timeout: Duration) -> Self {
        Self {
            rank,
            site_name,
            site_ranks,
            failure_timeout,
            notices: Vec::new(),
            observers: BTreeMap::new(),
            failed: RankSet::default(),
            closed: RankSet::default(),
            settled: RankSet::default(),
            released: RankSet::default(),
            finished: RankSet::default(),
            summary: Summary::default(),
            summary_version: 0,
            is_summary_stale: false,
            first_failure: None,
            own_failure: None,
        }
    }

    pub(crate) fn get_notices(&self) -> &[Notice] {
        &self.notices
    }

    /// Records a notice, and returns the ranks whose failure is new. After the site has finished, exits are expected.
    pub(crate) fn add_notice(&mut self, notice: Notice) -> RankSet {
        if self.is_site_finished() {
            return RankSet::default();
        }
        let mut ranks = RankSet::from(notice.ranks).intersect_with(&self.site_ranks.clone().into());
        ranks.remove_all(&self.failed);
        for range in ranks.iter_ranges() {
            self.observers.insert(range.start, notice.observer);
            self.notices.push(Notice { ranks: range, observer: notice.observer });
        }
        self.failed.insert_all(&ranks);
        self.settled.insert_all(&ranks);
        self.released.insert_all(&ranks);
        self.finished.insert_all(&ranks);
        self.is_summary_stale |= !ranks.is_empty();
        self.first_failure = self.first_failure.take().or_else(|| self.find_failure(ranks.iter_ranks().next()?));
        self.own_failure = self.find_failure(self.rank);
        ranks
    }

    /// Records a peer's summary, and returns whether anything in it is new.
    pub(crate) fn add_summary(&mut self, summary: &Summary) -> bool {
        let is_new = !self.closed.contains_all(&summary.closed)
            || !self.settled.contains_all(&summary.settled)
            || !self.released.contains_all(&summary.released)
            || !self.finished.contains_all(&summary.finished);
        self.closed.insert_all(&summary.closed);
        self.settled.insert_all(&summary.settled);
        self.released.insert_all(&summary.released);
        self.finished.insert_all(&summary.finished);
        self.is_summary_stale |= is_new;
        is_new
    }

    /// Records that this rank has reached `stage`. Returns whether that is new.
    pub(crate) fn add_own_progress(&mut self, stage: FinalizeStage) -> bool {
        use FinalizeStage::{Closed, Finished, Released, Settled};
        let create_set = |set_stage| if stage >= set_stage { self.rank.into() } else { RankSet::default() };
        let [closed, settled, released, finished] = [Closed, Settled, Released, Finished].map(create_set);
        self.add_summary(&Summary { closed, settled, released, finished })
    }

    pub(crate) fn is_summary_stale(&self) -> bool {
        self.is_summary_stale
    }

    /// Brings the summary up to date, and returns whether it has changed.
    ///
    /// Of a set with too many ranges, it has only the range around this rank. The ranges of neighbors merge, so every
    /// rank still learns when the site has finished.
    pub(crate) fn update_summary(&mut self) -> bool {
        let summarize = |set: &RankSet| match set.iter_ranges().len() <= Summary::MAX_RANGE_COUNT {
            true => set.clone(),
            false => set.iter_ranges().find(|ranks| ranks.contains(&self.rank)).unwrap_or_default().into(),
        };
        let [closed, settled, released, finished] =
            [&self.closed, &self.settled, &self.released, &self.finished].map(summarize);
        let summary = Summary { closed, settled, released, finished };
        let has_changed = summary != self.summary;
        (self.summary, self.is_summary_stale) = (summary, false);
        self.summary_version += u64::from(has_changed);
        has_changed
    }

    /// Returns the summary and its version, which is 0 while there is nothing to send.
    #[inline]
    pub(crate) fn get_summary(&self) -> (u64, &Summary) {
        (self.summary_version, &self.summary)
    }

    pub(crate) fn set_own_failure(&mut self, error: Error) {
        self.own_failure = Some(error);
    }

    pub(crate) fn get_own_failure(&self) -> Option<&Error> {
        self.own_failure.as_ref()
    }

    pub(crate) fn get_first_failure(&self) -> Option<&Error> {
        self.first_failure.as_ref()
    }

    /// Returns whether `peer` or this rank has failed.
    #[inline]
    pub(crate) fn has_failed(&self, peer: u32) -> bool {
        self.own_failure.is_some() || (!self.notices.is_empty() && self.failed.contains(peer))
    }

    /// Returns the error of every operation with `peer`, if it or this rank has failed.
    #[inline]
    pub(crate) fn find_failure(&self, peer: u32) -> Option<Error> {
        self.has_failed(peer).then(|| self.own_failure.clone().unwrap_or_else(|| self.create_error(peer)))
    }

    #[cold]
    fn create_error(&self, rank: u32) -> Error {
        let cause = match *self.observers.range(..=rank).next_back().expect("a failed rank has a notice").1 {
            None => Cause::Exited {
                rank,
                site: self.site_name.clone(),
                status: "a site-local connection to it closed or was refused".to_owned(),
            },
            Some(source) => Cause::Unreachable {
                source,
                destination: rank,
                sites: [self.site_name.clone(), self.site_name.clone()],
                timeout: self.failure_timeout,
            },
        };
        Error::Failed(cause.into())
    }

    /// Returns the error of a failed member of `group`. `None` stands for the whole site.
    #[inline]
    pub(crate) fn find_group_failure(&self, group: Option<&RankSet>) -> Option<Error> {
        let first_failure = self.own_failure.as_ref().or(self.first_failure.as_ref())?;
        match group {
            Some(group) if self.own_failure.is_none() => {
                self.find_failure(group.intersect_with(&self.failed).iter_ranks().next()?)
            }
            _ => Some(first_failure.clone()),
        }
    }

    #[inline]
    pub(crate) fn is_closed(&self, peer: u32) -> bool {
        !self.closed.is_empty() && self.closed.contains(peer)
    }

    /// Returns the error of a receive from `peer` that no stored message matches.
    #[inline]
    pub(crate) fn find_peer_error(&self, peer: u32) -> Option<Error> {
        if !self.has_failed(peer) && self.closed.is_empty() {
            return None;
        }
        self.find_failure(peer).or_else(|| self.closed.contains(peer).then_some(Error::PeerFinalized { rank: peer }))
    }

    /// Returns the members of `group` at this site, other than this rank.
    pub(crate) fn list_other_members(&self, group: Option<&RankSet>) -> RankSet {
        let site = RankSet::from(self.site_ranks.clone());
        let mut members = group.map_or(site.clone(), |group| group.intersect_with(&site));
        members.remove_all(&self.rank.into());
        members
    }

    pub(crate) fn are_closed(&self, ranks: &RankSet) -> bool {
        self.closed.contains_all(ranks)
    }

    /// Returns the first member of `group` after this rank, around the site, that is not known to be closed.
    pub(crate) fn find_open_member(&self, group: Option<&RankSet>) -> Option<u32> {
        let mut members = self.list_other_members(group);
        members.remove_all(&self.closed);
        let mut starts = members.iter_ranges().map(|ranks| ranks.start);
        starts.find(|start| *start > self.rank).or_else(|| members.iter_ranks().next())
    }

    /// Returns whether no message of the site is in transit any longer.
    pub(crate) fn is_site_settled(&self) -> bool {
        self.own_failure.is_some() || self.settled.count_ranks() == self.site_ranks.len()
    }

    /// Returns whether every live rank has ended its staged finalize.
    pub(crate) fn is_site_released(&self) -> bool {
        self.released.count_ranks() == self.site_ranks.len()
    }

    /// Returns whether no rank of the site needs this rank any longer.
    pub(crate) fn is_site_finished(&self) -> bool {
        self.own_failure.is_some() || self.finished.count_ranks() == self.site_ranks.len()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;
    use rand::seq::SliceRandom;

    use super::*;

    /// Ranks settle in random order, a few in each step, and each step passes summaries over the ring and the tree.
    #[test]
    fn large_site_finishes_with_state_and_summaries_that_do_not_grow_with_it() {
        const RANK_COUNT: u32 = 61_440;
        let mut ranks = Vec::from_iter(
            (0..RANK_COUNT).map(|rank| Membership::new(rank, String::new(), 0..RANK_COUNT, Duration::ZERO)),
        );
        let mut neighbors = vec![Vec::new(); RANK_COUNT as usize];
        for rank in 1..RANK_COUNT as usize {
            for other in BTreeSet::from([rank - 1, rank & (rank - 1)]) {
                neighbors[rank].push(other);
                neighbors[other].push(rank);
            }
        }
        let mut order = Vec::from_iter(0..RANK_COUNT as usize);
        order.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
        let (mut summary_count, mut max_range_count) = (0, 0);
        for step in 0..30 + 2 * RANK_COUNT.ilog2() as usize + 2 {
            for rank in order.chunks(RANK_COUNT as usize / 30).nth(step).unwrap_or_default() {
                ranks[*rank].add_own_progress(FinalizeStage::Finished);
            }
            let is_changed = |rank: &usize| ranks[*rank].is_summary_stale() && ranks[*rank].update_summary();
            for rank in Vec::from_iter((0..RANK_COUNT as usize).filter(is_changed)) {
                let summary = ranks[rank].get_summary().1.clone();
                neighbors[rank].iter().for_each(|other| _ = ranks[*other].add_summary(&summary));
                summary_count += neighbors[rank].len();
                max_range_count = max_range_count.max(ranks[rank].finished.iter_ranges().len());
            }
            assert!(step >= 29 || !ranks.iter().any(Membership::is_site_finished));
        }
        assert!(ranks.iter().all(Membership::is_site_finished));
        assert!(summary_count < 200 * ranks.len(), "summary_count is {summary_count}");
        assert!(max_range_count < 200, "max_range_count is {max_range_count}");
    }
}
