//! What a rank knows about the failure and the finalization of its site's ranks.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use farlink_proto::{Cause, Error, RankSet};
use rustc_hash::FxHashMap;

use super::record::Notice;

/// The notices that a rank has learned, and the sets that follow from them.
pub(super) struct Membership {
    rank: u32,
    site_ranks: Range<u32>,
    failure_timeout: Duration,
    /// In the order learned. Each subscribed peer has an index into it.
    notices: Vec<Notice>,
    causes: FxHashMap<u32, Arc<Cause>>,
    failed: RankSet,
    closed: RankSet,
    /// Ranks that are settled or have failed.
    finished: RankSet,
    first_failure: Option<Error>,
    /// Fails every operation: the site has excluded this rank, or the endpoint has stopped.
    own_failure: Option<Error>,
}

impl Membership {
    pub(super) fn new(rank: u32, site_ranks: Range<u32>, failure_timeout: Duration) -> Self {
        Self {
            rank,
            site_ranks,
            failure_timeout,
            notices: Vec::new(),
            causes: FxHashMap::default(),
            failed: RankSet::default(),
            closed: RankSet::default(),
            finished: RankSet::default(),
            first_failure: None,
            own_failure: None,
        }
    }

    pub(super) fn get_notices(&self) -> &[Notice] {
        &self.notices
    }

    /// Records a notice, and returns whether it is new.
    pub(super) fn add_notice(&mut self, notice: Notice) -> bool {
        let (rank, known) = match notice {
            Notice::Closed { rank } => (rank, &mut self.closed),
            Notice::Settled { rank } => (rank, &mut self.finished),
            Notice::Exited { rank } | Notice::Unreachable { rank, .. } => (rank, &mut self.failed),
        };
        if known.contains(rank) || !self.site_ranks.contains(&rank) || self.own_failure.is_some() {
            return false;
        }
        known.insert(rank);
        self.notices.push(notice);
        let cause = Arc::new(match notice {
            Notice::Closed { .. } | Notice::Settled { .. } => return true,
            Notice::Exited { .. } => {
                Cause::Exited { rank, status: "a site-local connection to it closed or was refused".to_owned() }
            }
            Notice::Unreachable { observer, .. } => {
                Cause::Unreachable { source: observer, destination: rank, timeout: self.failure_timeout }
            }
        });
        self.finished.insert(rank);
        self.first_failure.get_or_insert(Error::Failed(cause.clone()));
        if rank == self.rank {
            self.own_failure = Some(Error::Failed(cause.clone()));
        }
        self.causes.insert(rank, cause);
        true
    }

    pub(super) fn set_own_failure(&mut self, error: Error) {
        self.own_failure = Some(error);
    }

    pub(super) fn get_own_failure(&self) -> Option<&Error> {
        self.own_failure.as_ref()
    }

    pub(super) fn get_first_failure(&self) -> Option<&Error> {
        self.first_failure.as_ref()
    }

    /// Returns the error of every operation with `peer`, if it or this rank has failed.
    #[inline]
    pub(super) fn find_failure(&self, peer: u32) -> Option<Error> {
        if self.own_failure.is_none() && self.causes.is_empty() {
            return None;
        }
        self.own_failure.clone().or_else(|| self.causes.get(&peer).cloned().map(Error::Failed))
    }

    /// Returns the error of a failed member of `group`. `None` stands for the whole site.
    #[inline]
    pub(super) fn find_group_failure(&self, group: Option<&RankSet>) -> Option<Error> {
        let first_failure = self.own_failure.as_ref().or(self.first_failure.as_ref())?;
        match group {
            Some(group) if self.own_failure.is_none() => {
                self.find_failure(group.intersect_with(&self.failed).iter_ranks().next()?)
            }
            _ => Some(first_failure.clone()),
        }
    }

    /// Returns the error of a new send to `peer`, or of a receive from it that no stored message matches.
    #[inline]
    pub(super) fn find_peer_error(&self, peer: u32) -> Option<Error> {
        if self.own_failure.is_none() && self.notices.is_empty() {
            return None;
        }
        self.find_failure(peer).or_else(|| self.closed.contains(peer).then_some(Error::PeerFinalized { rank: peer }))
    }

    /// Returns the members of `group` at this site, other than this rank, if all of them are closed.
    pub(super) fn find_closed_members(&self, group: Option<&RankSet>) -> Option<RankSet> {
        let site = RankSet::from(self.site_ranks.clone());
        let mut members = group.map_or(site.clone(), |group| group.intersect_with(&site));
        members.remove_all(&self.rank.into());
        self.closed.contains_all(&members).then_some(members)
    }

    /// Returns whether no rank of the site needs this rank any longer.
    pub(super) fn is_site_finished(&self) -> bool {
        self.own_failure.is_some() || self.finished.count_ranks() == self.site_ranks.len()
    }
}
