//! Errors come in time and on both sides, and nothing hangs.

use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Findings;
use super::errors::names_pair;
use super::intervals::{Intervals, NEVER};
use super::operations::{Record, Records};
use super::outages::{ERROR_SLACK, Outages};
use super::stalls::{StalledPairs, compute_stall_deadline};
use crate::history::{FailureCause, History, Operation};
use crate::report::Promise;
use crate::scenario::Scenario;

pub fn check_deadlines(
    scenario: &Scenario,
    history: &History,
    records: &Records,
    outages: &Outages,
    stalls: &StalledPairs,
    findings: &mut Findings,
) {
    let mut first_errors: FxHashMap<(u32, u32), &Record> = FxHashMap::default();
    for record in records.iter_all() {
        if let (
            Some(peer),
            Some(FailureCause::Rank(_) | FailureCause::Link(..) | FailureCause::Revoked | FailureCause::Deadlock),
        ) = (record.get_named_peer(), record.get_cause())
        {
            let first = first_errors.entry((record.rank, peer)).or_insert(record);
            *first = if record.get_end() < first.get_end() { record } else { first };
        }
    }
    let fault_times = history.faults.iter().flat_map(|record| [Some(record.begin), record.end]).flatten();
    let operation_times = records.iter_all().map(|record| match record.completion {
        Some(completion) if *record.operation != Operation::Finalize => completion.time,
        _ => record.begin,
    });
    let mut checker = Checker {
        scenario,
        history,
        outages,
        stalls,
        findings,
        joins: records.list_last(&Operation::Join),
        finalizes: records.list_last(&Operation::Finalize),
        first_errors,
        last_activity: fault_times.chain(history.last_termination).chain(operation_times).max().unwrap_or_default(),
    };
    for rank in 0..scenario.get_world_size() {
        let faults = outages.get_rank_faults(rank);
        if records.get_rank(rank).is_empty() && faults.first_kill.is_none() && faults.pauses == Intervals::default() {
            let describe = || format!("rank {rank} recorded no operation, and no fault stopped it");
            checker.findings.add_violation(Promise::ErrorsNeverHangs, history.end, describe);
        }
        records.get_rank(rank).iter().for_each(|record| checker.check_operation(record));
    }
    checker.check_both_sides();
}

struct Checker<'a> {
    scenario: &'a Scenario,
    history: &'a History,
    outages: &'a Outages,
    stalls: &'a StalledPairs,
    findings: &'a mut Findings,
    joins: Vec<Option<&'a Record<'a>>>,
    finalizes: Vec<Option<&'a Record<'a>>>,
    /// The first operation of a rank with a peer that a promise result failed.
    first_errors: FxHashMap<(u32, u32), &'a Record<'a>>,
    /// The last call, the last completion other than of a finalize, or the last change of a fault, such as the exit of a
    /// terminated relay.
    last_activity: Duration,
}

impl Checker<'_> {
    fn check_operation(&mut self, record: &Record) {
        let faults = self.outages.get_rank_faults(record.rank);
        let is_replaced_join = *record.operation == Operation::Join && faults.first_kill.is_some();
        let is_stopped = faults.death.is_some() || faults.pauses.find_gap_end(self.history.end, ERROR_SLACK) > NEVER;
        if record.completion.is_none() && !is_stopped && !is_replaced_join {
            return self.findings.add_violation(self.classify_hang(record), self.history.end, || record.to_string());
        }
        self.findings.check_promise(Promise::ErrorsNeverHangs, true, record.begin, String::new);
        match (record.operation, record.get_peer()) {
            (Operation::Join, _) if !is_replaced_join => {
                let deadline = faults.find_deadline(record.begin, self.scenario.join_timeout);
                self.check_completion(record, deadline, "join_timeout expired");
            }
            (Operation::Join | Operation::Revoke, _) => {}
            (Operation::Finalize, _) => self.check_finalize(record),
            (_, Some(peer)) => {
                self.check_required_failure(record, peer);
                self.check_failure_is_permanent(record, peer);
            }
            (_, None) => {
                // A wildcard receive that has matched depends only on its sender, so only the failure that the error
                // names has a known deadline. A collective that succeeds depends on every rank.
                let outages = self.outages;
                let named_rank =
                    if let Some(FailureCause::Rank(rank)) = record.get_cause() { Some(rank) } else { None };
                for peer in outages.iter_representatives().chain(named_rank).filter(|peer| *peer != record.rank) {
                    let is_dependency = match record.get_cause() {
                        Some(FailureCause::Rank(named)) => named == peer,
                        Some(cause) => {
                            outages.get_rank_faults(peer).is_unaffected()
                                && names_pair(outages, cause, record.rank, peer)
                        }
                        None => record.has_succeeded(),
                    };
                    if is_dependency {
                        self.check_required_failure(record, peer);
                    }
                }
            }
        }
    }

    /// A hang between ranks that no failure separates is a lost message.
    fn classify_hang(&self, record: &Record) -> Promise {
        match record.get_named_peer() {
            Some(peer) if self.outages.get_pair(record.rank, peer).first_justified_error > self.history.end => {
                let is_local = self.outages.get_site(peer) == self.outages.get_site(record.rank);
                if is_local { Promise::LocalTraffic } else { Promise::Delivery }
            }
            _ => Promise::ErrorsNeverHangs,
        }
    }

    fn get_join_time(&self, rank: u32) -> Duration {
        self.joins[rank as usize].map_or(Duration::ZERO, Record::get_end)
    }

    fn find_required_failure(&self, rank: u32, peer: u32) -> Option<Range<Duration>> {
        let failure = self.outages.find_required_failure(rank, self.get_join_time(rank), peer)?;
        // A rank that stops after its finalize has returned has not failed.
        let has_exited = self.finalizes[peer as usize].is_some_and(|finalize| finalize.get_end() <= failure.start);
        (rank != peer && !has_exited).then_some(failure)
    }

    fn check_required_failure(&mut self, record: &Record, peer: u32) {
        if let Some(failure) = self.find_required_failure(record.rank, peer) {
            let reason = format!("rank {peer} was unreachable from {:.3} s", failure.start.as_secs_f64());
            self.check_failure(record, failure.end, &reason);
        }
        if let Some(stall) = self.stalls.get(&(record.rank, peer)) {
            let reason = format!("payload to or from rank {peer} was stalled from {:.3} s", stall.start.as_secs_f64());
            self.check_failure(record, stall.end, &reason);
        }
    }

    /// After an error between two ranks, later operations fail at that rank, and at its peer once a notification can reach it.
    fn check_failure_is_permanent(&mut self, record: &Record, peer: u32) {
        if let Some(first) = self.first_errors.get(&(record.rank, peer)) {
            let is_later = first.completion.is_some_and(|completion| completion.index < record.begin_index);
            self.findings.check_promise(
                Promise::ErrorsNeverHangs,
                !(is_later && record.has_succeeded()),
                record.get_end(),
                || format!("{record}, after an error with the same peer: {first}"),
            );
        }
        if let Some(first) = self.first_errors.get(&(peer, record.rank)) {
            let notification_time = ERROR_SLACK + self.outages.get_recovery_time();
            let deadline =
                self.outages.get_pair(record.rank, peer).possible.find_gap_end(first.get_end(), notification_time);
            if self.finalizes[peer as usize].is_none_or(|finalize| finalize.get_end() > deadline) {
                self.check_failure(record, deadline, &format!("its peer had an error: {first}"));
            }
        }
    }

    fn check_finalize(&mut self, record: &Record) {
        let timeout = match self.outages.has_possible_stall(self.last_activity) {
            true => compute_stall_deadline(self.scenario.failure_timeout) - ERROR_SLACK,
            false => self.scenario.failure_timeout,
        };
        let deadline = self.outages.get_rank_faults(record.rank).find_deadline(self.last_activity, timeout);
        self.check_completion(
            record,
            deadline,
            &format!("every other operation and fault had ended {:?} earlier", timeout + ERROR_SLACK),
        );
        if !record.has_succeeded() {
            return;
        }
        for peer in self.outages.iter_separable_ranks(record.rank, self.get_join_time(record.rank)) {
            let Some(failure) = self.find_required_failure(record.rank, peer) else { continue };
            let was_finalizing = self.finalizes[peer as usize].is_some_and(|finalize| finalize.begin <= failure.end);
            self.findings.check_promise(Promise::ErrorsNeverHangs, was_finalizing, record.get_end(), || {
                format!("{record}, although rank {peer} was unreachable from {:.3} s", failure.start.as_secs_f64())
            });
        }
    }

    /// If one rank of a pair had an error, the other must not finish as if nothing had happened.
    fn check_both_sides(&mut self) {
        let mut errors: Vec<_> = self.first_errors.iter().collect();
        errors.sort_by_key(|(pair, _)| **pair);
        for ((rank, peer), error) in errors {
            let is_before_finalize = self.finalizes[*rank as usize].is_none_or(|own| error.get_end() <= own.begin);
            if let Some(finalize) = self.finalizes[*peer as usize].filter(|_| is_before_finalize) {
                self.findings.check_promise(
                    Promise::ErrorsNeverHangs,
                    !finalize.has_succeeded(),
                    finalize.get_end(),
                    || format!("{finalize}, although its peer had an error: {error}"),
                );
            }
        }
    }

    /// Requires that `record` completes by `deadline`, or at once if it was posted later, and does not succeed later.
    fn check_failure(&mut self, record: &Record, deadline: Duration, reason: &str) {
        if record.has_succeeded() && record.get_end() > deadline + self.history.time_tolerance {
            return self.findings.add_violation(Promise::ErrorsNeverHangs, record.get_end(), || {
                format!("{record}; expected an error by {:.3} s, because {reason}", deadline.as_secs_f64())
            });
        }
        self.check_completion(record, deadline.max(record.begin), reason);
    }

    fn check_completion(&mut self, record: &Record, deadline: Duration, reason: &str) {
        let faults = self.outages.get_rank_faults(record.rank);
        let end = record.get_end().min(faults.death.unwrap_or(NEVER)).min(self.history.end);
        let holds = end <= faults.pauses.find_gap_end(deadline, self.history.time_tolerance);
        self.findings.check_promise(Promise::ErrorsNeverHangs, holds, deadline, || {
            format!("{record}; expected it to complete by {:.3} s, because {reason}", deadline.as_secs_f64())
        });
    }
}
