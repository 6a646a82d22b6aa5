//! An operation fails if, and only if, it depends on the failure of the case; and it does so in time.

use std::collections::BTreeMap;

use super::{Rule, Run, Violations};
use crate::cases::{Client, Expectation, SITE_NAMES};
use crate::record::{Kind, Operation, Outcome};

/// The promised time between `failure_timeout` and the error, in seconds.
const ERROR_DELAY: f64 = 3.0;
/// The time that a client may take to notice and record a result, beyond its measured stalls.
const RECORDING_DELAY: f64 = 0.25;

pub(super) fn check_errors(run: &Run, violations: &mut Violations) {
    check_site_exit(run, violations);
    let mut first_error_times = BTreeMap::new();
    for operation in run.list_operations().filter(|operation| operation.has_failed()) {
        let time = first_error_times.entry((operation.rank, operation.peer)).or_insert(f64::INFINITY);
        *time = operation.end_time.min(*time);
    }
    for (rank, record) in (0..).zip(&run.ranks).filter(|(rank, _)| !run.is_killed(*rank)) {
        let has_finalized = record.operations.last().is_some_and(|operation| operation.kind == Kind::Finalize);
        violations.check_rule(Rule::NoHang, has_finalized, || format!("rank {rank} did not reach finalize"));
        for operation in &record.operations {
            let describe = || format!("{operation:?}");
            violations.check_rule(Rule::NoHang, operation.outcome != Outcome::Pending, describe);
            if let Outcome::Failed(text) = &operation.outcome {
                let is_justified = may_fail(run, operation);
                violations.check_rule(Rule::NoSpuriousError, is_justified, describe);
                let has_no_text = run.case.client == Client::Mpi && operation.kind == Kind::Finalize;
                violations.check_rule(
                    Rule::ErrorNamesCause,
                    !is_justified || has_no_text || names_cause(run, text),
                    describe,
                );
            }
            if operation.is_done() && operation.peer.is_some() {
                let error_time = first_error_times.get(&(rank, operation.peer));
                let is_after_error = error_time.is_some_and(|time| *time < operation.post_time);
                violations.check_rule(Rule::ErrorIsPermanent, !is_after_error, describe);
            }
            check_deadline(run, operation, violations);
        }
    }
}

/// The native library cannot fail its calls, so the site of an excluded rank must begin to exit when the errors are due.
fn check_site_exit(run: &Run, violations: &mut Violations) {
    let (Expectation::RankExcluded(excluded), Client::Mpi) = (&run.case.expectation, run.case.client) else { return };
    let expiry = run.get_failure_time() + run.case.timeout;
    let mut others = (0..).zip(&run.ranks).filter(|(rank, _)| rank != excluded && run.is_killed(*rank));
    for (rank, record) in others.clone() {
        let failures = record.operations.iter().filter(|operation| operation.has_failed());
        let end_time = failures.map(|operation| operation.end_time).fold(record.ticks.last().unwrap().time, f64::min);
        violations.check_rule(Rule::NoSpuriousError, end_time >= expiry, || {
            format!("rank {rank} failed or exited at {end_time}; expected no earlier than {expiry}")
        });
    }
    let is_timely = others.any(|(_, record)| {
        let exit_time = record.ticks.last().unwrap().time;
        (expiry..=expiry + ERROR_DELAY + RECORDING_DELAY + record.measure_stall(expiry, exit_time)).contains(&exit_time)
    });
    violations.check_rule(Rule::ErrorInTime, is_timely, || format!("the site of rank {excluded} did not exit in time"));
}

fn may_fail(run: &Run, operation: &Operation) -> bool {
    let members = run.get_members(operation);
    let is_affected = match operation.peer {
        Some(peer) => run.is_separated(operation.rank, peer),
        None => members.clone().any(|first| members.clone().any(|second| run.is_separated(first, second))),
    };
    let is_death = matches!(run.case.expectation, Expectation::RanksKilled(_));
    is_affected && operation.end_time >= run.get_failure_time() + if is_death { 0.0 } else { run.case.timeout }
}

/// The numbers before a parenthesis are ranks; those within it are a status or a time.
fn list_named_ranks(text: &str) -> Vec<u32> {
    let subject = text.split('(').next().unwrap();
    subject.split(|character: char| !character.is_ascii_digit()).flat_map(str::parse).collect()
}

fn names_cause(run: &Run, text: &str) -> bool {
    let ranks = list_named_ranks(text);
    let names_subject = match run.case.expectation {
        Expectation::RanksKilled(_) => ranks.iter().any(|rank| run.is_killed(*rank)),
        Expectation::RankExcluded(rank) => ranks.iter().any(|named| *named == rank || run.is_killed(*named)),
        _ => {
            SITE_NAMES[..2].iter().any(|name| text.contains(name))
                || matches!(ranks[..], [first, second] if run.is_separated(first, second))
        }
    };
    names_subject && ["failure_timeout", "without finalizing"].iter().any(|cause| text.contains(cause))
}

/// A wildcard receive that was posted before the error was due may have matched. It then depends only on its source.
fn find_wildcard_source(run: &Run, operation: &Operation) -> Option<u32> {
    let is_wildcard = operation.kind == Kind::Receive && operation.peer.is_none();
    let deadline = run.get_failure_time() + run.case.timeout + ERROR_DELAY;
    match &operation.outcome {
        _ if !is_wildcard || operation.post_time > deadline => None,
        Outcome::Done { source, .. } => Some(*source),
        Outcome::Failed(text) => list_named_ranks(text).into_iter().find(|rank| run.is_killed(*rank)),
        Outcome::Pending => None,
    }
}

/// Returns when the earliest failure began that `operation` depends on.
fn find_failure_time(run: &Run, operation: &Operation) -> Option<f64> {
    let peers = operation.peer.map_or(run.get_members(operation), |peer| peer..peer + 1);
    let peers = find_wildcard_source(run, operation).map_or(peers, |source| source..source + 1);
    let lost_peers = peers.filter(|peer| *peer != operation.rank && run.is_separated(operation.rank, *peer));
    // A rank that ended with its MPI site died after the fault.
    let has_died_later = |peer: u32| run.is_killed(peer) && run.case.expectation != Expectation::RankExcluded(peer);
    let get_death_time =
        |peer: u32| run.ranks[peer as usize].ticks.last().map(|tick| tick.time).filter(|_| has_died_later(peer));
    lost_peers.map(|peer| get_death_time(peer).unwrap_or(0.0).max(run.get_failure_time())).reduce(f64::min)
}

fn check_deadline(run: &Run, operation: &Operation, violations: &mut Violations) {
    let Some(failure_time) = find_failure_time(run, operation) else { return };
    let expiry = failure_time + run.case.timeout;
    if operation.kind == Kind::Finalize {
        // Finalize waits for every live rank, and then for at most one timeout.
        let last_post_time = run.list_operations().map(|operation| operation.post_time).fold(expiry, f64::max);
        let deadline = last_post_time + run.case.timeout + ERROR_DELAY + RECORDING_DELAY;
        let holds = operation.has_failed() && operation.end_time <= deadline;
        return violations
            .check_rule(Rule::ErrorInTime, holds, || format!("{operation:?}; expected an error by {deadline}"));
    }
    let record = &run.ranks[operation.rank as usize];
    // The stall of a paused rank leaves it `ERROR_DELAY` after it resumes.
    let mut deadline = expiry + ERROR_DELAY + record.measure_stall(expiry, operation.end_time);
    if operation.has_failed() {
        deadline = deadline.max(operation.post_time + record.measure_stall(operation.post_time, operation.end_time));
    }
    let is_timely = operation.outcome == Outcome::Pending || operation.end_time <= deadline + RECORDING_DELAY;
    violations.check_rule(Rule::ErrorInTime, is_timely, || format!("{operation:?}; expected an error by {deadline}"));
}
