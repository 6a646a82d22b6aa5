//! The recent runs of which a relay has heard: their facts, their totals, and when each rank was last heard.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use farlink_config::{Job, RunLabel, Site};

use crate::relay::api::RelayEvent;
use crate::relay::context::Context;
use crate::relay::run::site_end::{SiteEnd, WaitingRanks};
use crate::relay::run::startup::LAUNCHER_DELAY;
use crate::relay::run::waits::RunWaits;
use crate::run_clock::RelayRunClock;
use crate::summary::HeardTimes;
use crate::wire::hop::{MemberState, RunReport};
use crate::{Cause, Failure, RankSet, RunLog, RunTotals, SignalRequest, Time};

/// The run logs of this many runs are retained, for ranks that return late from a pause or a cut.
pub(crate) const RETAINED_RUN_COUNT: usize = 4;
/// Beyond this many declared failures, the failures of single ranks between two refreshes share one. Every rank gets each declared failure
/// and compares it with the others, and the loss of a site would otherwise make one for each of its ranks.
const MAX_SEPARATE_FAILURE_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct RunState {
    pub run_log: RunLog,
    pub label: Option<RunLabel>,
    /// See [`RunStatus::is_superseded`](crate::RunStatus::is_superseded).
    pub is_superseded: bool,
    /// Declared failures that `run_log` is known to imply. Each report repeats them, and a comparison with all would be quadratic.
    implied_failures: HashSet<Failure>,
    /// Failed ranks that wait for a common declared failure, and the cause for the first.
    failed_batch: Option<(RankSet, String)>,
    /// The ranks whose exits `farlink exec` has reported to this relay.
    pub exited_ranks: RankSet,
    pub active_time: Time,
    pub heard_times: Option<HeardTimes>,
    /// Absent until a message of known age has had the run time.
    pub clock: Option<RelayRunClock>,
    /// The last totals of each rank of this site.
    pub totals: BTreeMap<u32, RunTotals>,
    pub waits: RunWaits,
    /// By index into `Job::relays`, the last state that each relay has reported.
    member_states: BTreeMap<usize, MemberState>,
    /// When another relay last reported `MemberState::Present`.
    pub present_time: Time,
}

impl RunState {
    fn implies_failure(&mut self, failure: &Failure) -> bool {
        self.implied_failures.contains(failure)
            || (self.run_log.implies_failure(failure) && self.implied_failures.insert(failure.clone()))
    }

    /// Returns whether the run can neither be in progress nor resume at `now`.
    pub fn has_ended(&self, now: Time, job: &Job) -> bool {
        self.run_log.closed.contains_all(&(0..job.get_world_size()).into())
            || !self.run_log.failures.is_empty()
            || self.has_ended_site(job)
            || now - self.active_time > job.failure_timeout
    }

    /// Returns whether the processes of some site have ended, according to every relay that has reported on them.
    pub fn has_ended_site(&self, job: &Job) -> bool {
        let find_state = |site: &Site| self.member_states.range(site.relays.clone()).map(|(_, state)| *state).max();
        job.sites.iter().any(|site| find_state(site) == Some(MemberState::Ended))
    }
}

#[derive(Default)]
pub(crate) struct Runs {
    runs: BTreeMap<u64, RunState>,
    /// Whether the run log of a run with a declared failure has grown since [`take_change`](Self::take_change).
    has_changed: bool,
    waiting_ranks: WaitingRanks,
}

impl Runs {
    pub fn get_run(&self, run_id: u64) -> Option<&RunState> {
        self.runs.get(&run_id)
    }

    pub fn iter_runs(&self) -> impl Iterator<Item = (u64, &RunState)> + Clone {
        self.runs.iter().map(|(run_id, run)| (*run_id, run))
    }

    pub fn get_waits_mut(&mut self, run_id: u64) -> Option<&mut RunWaits> {
        self.runs.get_mut(&run_id).map(|run| &mut run.waits)
    }

    pub fn find_active_time(&self) -> Option<Time> {
        self.runs.values().map(|run| run.active_time).max()
    }

    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// Returns whether the run is known, and lacks a fact of `run_log`.
    pub fn has_new_facts(&mut self, run_id: u64, run_log: &RunLog) -> bool {
        self.runs.get_mut(&run_id).is_some_and(|run| {
            !run.run_log.includes_sets(run_log) || !run_log.failures.iter().all(|failure| run.implies_failure(failure))
        })
    }

    /// Marks the run as active, and adds the facts of `run_log` to it.
    pub fn merge_run_log(&mut self, now: Time, context: &mut Context, run_id: u64, run_log: &RunLog) {
        let run = self.runs.entry(run_id).or_default();
        run.active_time = now;
        let failure_count = run.run_log.failures.len();
        let mut has_changed = run.run_log.merge_sets(run_log) | run.run_log.merge_signals(&run_log.signals);
        for failure in &run_log.failures {
            if run.implies_failure(failure) {
                continue;
            }
            // A batch excludes its ranks from the whole run.
            let is_single = matches!(failure.cause, Cause::Exited { .. } | Cause::Isolated { .. })
                && failure.second.contains_all(&failure.first);
            if !is_single || run.run_log.failures.len() < MAX_SEPARATE_FAILURE_COUNT {
                has_changed |= run.run_log.add_failure(failure);
            } else {
                let create_batch = || (RankSet::default(), failure.cause.to_string());
                run.failed_batch.get_or_insert_with(create_batch).0.insert_all(&failure.first);
                has_changed = true;
            }
        }
        if has_changed {
            self.has_changed |= !run.run_log.failures.is_empty();
            let failures = &run.run_log.failures[failure_count..];
            for failure in failures.iter().cloned() {
                context.push_event(RelayEvent::Failure { run_name: context.job.run_name.clone(), failure });
            }
            context.invalidate_routes();
        }
        if self.runs.len() > RETAINED_RUN_COUNT {
            let oldest = self.runs.iter().min_by_key(|(_, run)| run.active_time).map(|(run_id, _)| *run_id);
            self.runs.retain(|run_id, _| Some(*run_id) != oldest);
        }
    }

    /// Corrects the relay's time by the `run_time` of a message that was sent at `send_time` or later.
    pub fn observe_run_time(
        &mut self,
        context: &mut Context,
        run_id: u64,
        run_time: Duration,
        send_time: Option<Time>,
    ) {
        let (run, now) = (self.runs.entry(run_id).or_default(), context.clock.get_time());
        let (reading, max_delay) = (context.clock.convert_to_reading(now), send_time.map(|time| now - time));
        match &mut run.clock {
            Some(clock) => {
                context.clock.correct_time(Some(now + clock.observe_run_time(now, reading, run_time, max_delay)));
            }
            // A rank's first heartbeat to a new relay has no `send_time`, and must already limit the dates of reports.
            None => {
                let max_delay = max_delay.unwrap_or(now - context.start_time);
                run.clock = Some(RelayRunClock::new(now, reading, run_time, max_delay));
            }
        }
    }

    /// Returns the run time at the relay's `time`, which is not in the future.
    pub fn find_run_time(&self, context: &Context, run_id: Option<u64>, time: Time) -> Option<Duration> {
        let (now, clock) = (context.clock.get_time(), self.runs.get(&run_id?)?.clock.as_ref()?);
        Some(clock.get_run_time(context.clock.convert_to_reading(now)).saturating_sub(now - time))
    }

    /// Returns a run that began after `time`, and has just failed.
    pub fn find_run_failed_since(&self, now: Time, context: &Context, time: Time) -> Option<u64> {
        let has_just_failed =
            |run: &RunState| !run.run_log.failures.is_empty() && now - run.active_time < LAUNCHER_DELAY;
        let is_later = |run_id| self.find_run_time(context, Some(run_id), time).is_none_or(|age| age.is_zero());
        self.iter_runs().find(|(run_id, run)| has_just_failed(run) && is_later(*run_id)).map(|(run_id, _)| run_id)
    }

    pub fn record_label(&mut self, run_id: u64, label: Option<&RunLabel>) {
        if let Some(run) = self.runs.get_mut(&run_id).filter(|run| run.label.is_none()) {
            run.label = label.cloned();
        }
    }

    /// Returns whether the run is known, and one of `signals` is new. A request does not mark the run as active.
    pub fn add_signals(&mut self, run_id: u64, signals: &[SignalRequest]) -> bool {
        self.runs.get_mut(&run_id).is_some_and(|run| run.run_log.merge_signals(signals))
    }

    pub fn mark_superseded(&mut self, run_id: u64) {
        self.runs.entry(run_id).and_modify(|run| run.is_superseded = true);
    }

    pub fn record_totals(&mut self, run_id: u64, rank: u32, totals: RunTotals) {
        self.runs.entry(run_id).and_modify(|run| run.totals.extend([(rank, totals)]));
    }

    pub fn record_exit(&mut self, run_id: u64, rank: u32) {
        self.runs.entry(run_id).and_modify(|run| run.exited_ranks.insert_all(&rank.into()));
    }

    pub fn add_waiting_rank(&mut self, run_id: u64, rank: u32, code: u8) -> SiteEnd {
        self.waiting_ranks.add_rank(run_id, rank, code, self.runs.get(&run_id))
    }

    pub fn record_member_state(&mut self, now: Time, context: &Context, relay: usize, report: &RunReport) {
        let Some((run, state)) = report.run_id.and_then(|id| self.runs.get_mut(&id)).zip(report.member_state) else {
            return;
        };
        run.member_states.insert(relay, state);
        if relay != context.relay && state == MemberState::Present {
            run.present_time = now;
        }
    }

    /// Records the ranks that a relay heard at `time`.
    pub fn record_heard_ranks(&mut self, context: &Context, run_id: u64, ranks: &RankSet, time: Option<Time>) {
        let Some(run) = self.runs.get_mut(&run_id) else { return };
        let times = run.heard_times.get_or_insert_with(|| HeardTimes::new(&context.job));
        time.into_iter().for_each(|time| times.record_ranks(ranks, time));
    }

    /// Counts confirmed ranks as heard. They may exit, and a rank whose summary omits that must not find them silent.
    pub fn record_confirmed_ranks(&mut self, now: Time) {
        for run in self.runs.values_mut().filter(|run| !run.run_log.confirmed.is_empty()) {
            run.heard_times.iter_mut().for_each(|times| times.record_ranks(&run.run_log.confirmed, now));
        }
    }

    /// Adds the declared failure that `ranks` have failed for the whole job.
    pub fn add_failure(&mut self, now: Time, context: &mut Context, run_id: u64, ranks: RankSet, cause: Cause) {
        let failures = vec![Failure { first: ranks, second: (0..context.job.get_world_size()).into(), cause }];
        self.merge_run_log(now, context, run_id, &RunLog { failures, ..RunLog::default() });
    }

    pub fn publish_failed_batches(&mut self, now: Time, context: &mut Context) {
        let batches: Vec<_> =
            self.runs.iter_mut().filter_map(|(run_id, run)| Some((*run_id, run.failed_batch.take()?))).collect();
        for (run_id, (ranks, example)) in batches {
            self.add_failure(now, context, run_id, ranks.clone(), Cause::ManyFailed { ranks, example });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn least_recently_active_run_is_forgotten() {
        let (mut context, mut runs) = (Context::create_example(), Runs::default());
        for (time, run_id) in [1, 2, 3, 4, 1, 5].into_iter().enumerate() {
            runs.merge_run_log(Time(time as u64), &mut context, run_id, &RunLog::default());
        }
        assert!(runs.iter_runs().map(|(run_id, _)| run_id).eq([1, 3, 4, 5]));
    }
}
