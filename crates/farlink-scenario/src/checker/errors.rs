//! Every error has a fault that justifies it, and names that fault's rank or link.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Findings;
use super::delivery::Deliveries;
use super::intervals::{Intervals, NEVER};
use super::operations::{Record, Records};
use super::outages::{ERROR_SLACK, Outages};
use crate::history::{FailureCause, History, Operation};
use crate::report::Promise;
use crate::scenario::Scenario;

pub fn check_errors(
    scenario: &Scenario,
    history: &History,
    records: &Records,
    outages: &Outages,
    deliveries: &Deliveries,
    findings: &mut Findings,
) {
    let revokes = records.iter_all().filter(|record| *record.operation == Operation::Revoke);
    let mut checker = Checker {
        scenario,
        has_label: history.has_label,
        outages,
        deliveries,
        joins: records.list_last(&Operation::Join),
        finalizes: records.list_last(&Operation::Finalize),
        first_revoke: revokes.map(|record| record.begin).min().unwrap_or(NEVER),
        deadlock_time: find_deadlock_time(scenario, records),
        group_cache: FxHashMap::default(),
    };
    for record in records.iter_all().filter(|record| record.completion.is_some()) {
        let is_local =
            record.get_named_peer().is_some_and(|peer| outages.get_site(peer) == outages.get_site(record.rank));
        let promise = if is_local { Promise::LocalTraffic } else { Promise::NoSpuriousErrors };
        let is_justified = record.get_cause().is_none_or(|cause| checker.is_justified(record, cause, is_local));
        findings.check_promise(promise, is_justified, record.get_end(), || {
            format!("{record}; no fault justifies this error")
        });
    }
}

/// Returns the time from which a deadlock may be reported: only in a program that has one, and `deadlock_timeout` after the
/// last call or success before the first such error.
fn find_deadlock_time(scenario: &Scenario, records: &Records) -> Duration {
    let has_deadlock = scenario.operations.as_ref().is_some_and(|mix| mix.deadlock);
    let Some(timeout) = scenario.deadlock_timeout.filter(|_| has_deadlock) else { return NEVER };
    let errors = records.iter_all().filter(|record| record.get_cause() == Some(FailureCause::Deadlock));
    let error_time = errors.map(Record::get_end).min().unwrap_or(NEVER);
    let times =
        records.iter_all().flat_map(|record| [Some(record.begin), record.has_succeeded().then(|| record.get_end())]);
    times.flatten().filter(|time| *time < error_time).max().unwrap_or_default() + timeout
}

struct Checker<'a> {
    scenario: &'a Scenario,
    has_label: bool,
    outages: &'a Outages,
    deliveries: &'a Deliveries<'a>,
    joins: Vec<Option<&'a Record<'a>>>,
    finalizes: Vec<Option<&'a Record<'a>>>,
    first_revoke: Duration,
    deadlock_time: Duration,
    /// The earliest time at which each cause is justified for some pair of ranks.
    group_cache: FxHashMap<FailureCause, Duration>,
}

impl Checker<'_> {
    fn is_justified(&mut self, record: &Record, cause: FailureCause, is_local: bool) -> bool {
        let time = record.get_end();
        if *record.operation == Operation::Join {
            return self.is_join_failure_justified(record, cause);
        }
        match (cause, record.get_named_peer()) {
            (FailureCause::Other | FailureCause::JoinTimeout, _) => false,
            (FailureCause::Revoked, _) => !is_local && self.first_revoke <= time,
            (FailureCause::Deadlock, _) => self.deadlock_time <= time,
            // After a revoke the job may end before the notification has crossed the link. The peer then sees only the exit.
            (FailureCause::Rank(peer), _)
                if !is_local
                    && self.first_revoke <= time
                    && self.finalizes[peer as usize].is_some_and(|finalize| finalize.get_end() <= time) =>
            {
                true
            }
            (FailureCause::Finalized(peer), _) => self.is_rejection_justified(record, peer),
            (FailureCause::Rank(_) | FailureCause::Link(..), Some(peer)) => {
                names_pair(self.outages, cause, record.rank, peer)
                    && self.outages.get_pair(record.rank, peer).first_justified_error <= time
            }
            (FailureCause::Rank(_) | FailureCause::Link(..), None) => self.find_group_failure(cause) <= time,
        }
    }

    fn find_group_failure(&mut self, cause: FailureCause) -> Duration {
        let outages = self.outages;
        *self.group_cache.entry(cause).or_insert_with(|| {
            let named_rank = if let FailureCause::Rank(rank) = cause { Some(rank) } else { None };
            let ranks = outages.iter_representatives().chain(named_rank);
            let pairs = ranks.flat_map(|rank| outages.iter_representatives().map(move |peer| (rank, peer)));
            let named_pairs = pairs.filter(|(rank, peer)| names_pair(outages, cause, *rank, *peer));
            named_pairs.map(|(rank, peer)| outages.get_pair(rank, peer).first_justified_error).min().unwrap_or(NEVER)
        })
    }

    /// A failed join counts as a death, which cannot justify that same failure.
    fn is_join_failure_justified(&self, record: &Record, cause: FailureCause) -> bool {
        let (outages, time) = (self.outages, record.get_end());
        let first_rank = self.scenario.list_site_ranks()[outages.get_site(record.rank)].start;
        let was_killed = |rank| outages.get_rank_faults(rank).first_kill.is_some_and(|kill| kill <= time);
        match cause {
            FailureCause::JoinTimeout => {
                time >= record.begin + self.scenario.join_timeout && self.was_join_blocked(time)
            }
            FailureCause::Rank(peer) if outages.get_site(peer) != outages.get_site(record.rank) => {
                !self.has_label && self.has_awaited_failed_start(record, peer)
            }
            // No relay has confirmed the rank's commit.
            FailureCause::Rank(rank) if rank == record.rank => {
                outages.find_isolation_expiry(rank, record.begin).is_some_and(|expiry| expiry <= time)
            }
            FailureCause::Rank(peer) => {
                peer == first_rank && outages.get_pair(record.rank, peer).first_justified_error < time
            }
            // A run excludes the second process of a rank. Without its first rank, a site cannot admit the others.
            _ => was_killed(record.rank) || was_killed(first_rank),
        }
    }

    /// Returns whether `peer` was killed or failed its join while the site of `record` waited, and neither site has
    /// committed. The failed join of `peer` is checked too.
    fn has_awaited_failed_start(&self, record: &Record, peer: u32) -> bool {
        let (time, site_ranks) = (record.get_end(), self.scenario.list_site_ranks());
        let [own_ranks, peer_ranks] = [record.rank, peer].map(|rank| site_ranks[self.outages.get_site(rank)].clone());
        // A rank that was restarted after a commit of its site has only waited since its own start.
        let is_same_start = |join: &&Record| !join.has_succeeded() || record.begin <= join.get_end();
        let first_join =
            self.joins[own_ranks.start as usize].map(|join| Some(join).filter(is_same_start).unwrap_or(record));
        let mut joins = own_ranks.chain(peer_ranks).filter_map(|rank| self.joins[rank as usize]);
        // A commit before `record.begin` is that of an earlier run, after which this rank was restarted.
        let has_committed = joins.any(|join| join.has_succeeded() && (record.begin..=time).contains(&join.get_end()));
        let kill_time = self.outages.get_rank_faults(peer).first_kill.filter(|kill_time| *kill_time <= time);
        let failed_join = self.joins[peer as usize].filter(|join| join.get_cause().is_some() && join.get_end() < time);
        // The relays date a failure by its report, and a launch precedes its join. `ERROR_SLACK` covers both delays.
        let is_awaited = |failure_time| first_join.is_none_or(|join| join.begin <= failure_time + ERROR_SLACK);
        !has_committed && kill_time.into_iter().chain(failed_join.map(Record::get_end)).any(is_awaited)
    }

    /// Returns whether, until `time`, faults left no time in which all ranks could join, or broke the run that some had
    /// joined. A killed process may have joined without recording it.
    fn was_join_blocked(&self, time: Duration) -> bool {
        let outages = self.outages;
        let ranks = || outages.iter_representatives();
        let pairs: Vec<_> = ranks().flat_map(|rank| ranks().map(move |peer| outages.get_pair(rank, peer))).collect();
        let last_start = self.joins.iter().map(|join| join.map_or(NEVER, |join| join.begin)).max().unwrap_or(NEVER);
        let interruptions = pairs.iter().flat_map(|pair| pair.possible.iter_ranges());
        let join_time = ERROR_SLACK + outages.get_recovery_time();
        let has_run = self.joins.iter().flatten().any(|join| join.has_succeeded() && join.get_end() <= time);
        Intervals::merge_ranges(interruptions, Duration::ZERO).find_gap_end(last_start, join_time) > time
            || (has_run && pairs.iter().any(|pair| pair.first_justified_error < time))
    }

    /// An operation may fail because `peer` finalized only if the program has no counterpart for it.
    fn is_rejection_justified(&self, record: &Record, peer: u32) -> bool {
        let has_finalized = self.finalizes[peer as usize].is_some_and(|finalize| finalize.begin <= record.get_end());
        has_finalized
            && record.get_named_peer().is_none_or(|named| named == peer)
            && match record.operation {
                Operation::Receive { .. } | Operation::Probe { .. } => {
                    // A message that a promise result stranded is lost with that error, which is checked separately.
                    let mut unreceived = self.deliveries.iter_unreceived(peer, record.rank);
                    self.outages.get_pair(record.rank, peer).first_justified_error.min(self.first_revoke)
                        <= record.get_end()
                        || !unreceived.any(|(context, tag, _)| record.matches_envelope(peer, context, tag))
                }
                Operation::Collective => true,
                _ => self.deliveries.iter_unreceived(record.rank, peer).next().is_some(),
            }
    }
}

/// Returns whether `cause` is one of the two ranks or the link between them.
pub fn names_pair(outages: &Outages, cause: FailureCause, rank: u32, peer: u32) -> bool {
    let sites = (outages.get_site(rank), outages.get_site(peer));
    match cause {
        FailureCause::Rank(named) => named == rank || named == peer,
        FailureCause::Link(first, second) => first != second && (sites == (first, second) || sites == (second, first)),
        _ => false,
    }
}
