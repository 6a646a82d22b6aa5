//! The launches that have not joined a run, and the latest failed start of each site.
//!
//! A failed start has a *cutoff*: launches of other sites that began before that time have waited for the failed one.
//! Without a label they must fail too, which their first ranks decide. Their exits are then consequences of the first
//! failure, and set no new cutoff, so a launch that began after the first failure is not affected by them.

use std::collections::BTreeMap;
use std::time::Duration;

use farlink_config::{Job, RunLabel};

use crate::Time;
use crate::relay::context::Context;
use crate::relay::run::membership::MAX_REPORT_AGE;
use crate::relay::run::ranks::HEARD_DURATION;
use crate::relay::run::runs::Runs;
use crate::wire::launch::{LabelMismatch, Launch, LaunchReport, LaunchStatus, StartFailure};

/// The interval of [`OperatorRequest::ReportLaunch`](crate::OperatorRequest).
pub const LAUNCH_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A launch that has been silent for longer has been killed or cut off. One report may wait 2 s for another relay.
pub const LAUNCH_LIFETIME: Duration = Duration::from_secs(8);
const MAX_LAUNCH_COUNT: usize = 8;

/// A [`Launch`] in the relay's clock.
#[derive(Clone, Default)]
pub(crate) struct LaunchRecord {
    id: u64,
    submission: Option<u64>,
    pub label: Option<RunLabel>,
    pub start_time: Time,
    alive_time: Time,
    /// When a first rank of the launch was first admitted.
    admission_time: Option<Time>,
    has_ended: bool,
}

impl LaunchRecord {
    pub fn new(now: Time, Launch { id, submission, label, age }: Launch) -> Self {
        Self { id, submission, label, start_time: now - age, alive_time: now, admission_time: None, has_ended: false }
    }

    /// Returns whether both records name their submissions, and those differ.
    fn is_other_submission(&self, other: &Self) -> bool {
        self.submission.zip(other.submission).is_some_and(|(own_id, other_id)| own_id != other_id)
    }
}

struct Failure {
    report_time: Time,
    cutoff_time: Time,
    cause: StartFailure,
}

#[derive(Default)]
pub(crate) struct Launches {
    site: usize,
    /// The launches of this site's first rank, and the one of `failure`.
    records: Vec<LaunchRecord>,
    failure: Option<Failure>,
    /// The first exit before a join with the label of the latest such exit. It fails that attempt of `farlink launch`.
    labelled_exit: Option<(RunLabel, StartFailure)>,
    /// The time since the latest run was heard, at the last refresh, if that run may still be alive.
    run_idle_time: Option<Duration>,
    /// By index into `Job::relays`: the last report of another relay, and a lower bound of when it was made.
    other_reports: BTreeMap<usize, (Time, LaunchReport)>,
    /// The latest cutoff that any other relay has reported.
    other_cutoff_time: Option<Time>,
    /// By index into `Job::relays`: that relay's latest failure and its cutoff, which outlast a restart of that relay.
    other_failures: BTreeMap<usize, (Time, StartFailure)>,
    has_changed: bool,
}

impl Launches {
    pub fn new(site: usize) -> Self {
        Self { site, ..Self::default() }
    }

    /// Returns whether a launch has begun or ended since the last call.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    pub fn mark_change(&mut self) {
        self.has_changed = true;
    }

    pub fn get_labelled_exit(&self) -> Option<&(RunLabel, StartFailure)> {
        self.labelled_exit.as_ref()
    }

    pub fn find_record(&self, id: u64) -> Option<&LaunchRecord> {
        self.records.iter().find(|record| record.id == id)
    }

    /// Records that `launch` was alive at `alive_time`. Returns the stored record.
    pub fn record_presence(&mut self, alive_time: Time, launch: &LaunchRecord) -> &mut LaunchRecord {
        let index = self.records.iter().position(|record| record.id == launch.id).unwrap_or_else(|| {
            self.records.truncate(MAX_LAUNCH_COUNT - 1);
            self.records.insert(0, LaunchRecord { alive_time, ..launch.clone() });
            self.has_changed = true;
            0
        });
        let record = &mut self.records[index];
        record.alive_time = record.alive_time.max(alive_time);
        record.start_time = record.start_time.min(launch.start_time);
        record.submission = record.submission.or(launch.submission);
        record
    }

    /// Returns whether `launch` is a new submission that began after every launch whose end is known.
    pub fn is_resubmission(&self, launch: &LaunchRecord) -> bool {
        let mut ended = self.records.iter().filter(|record| record.has_ended).peekable();
        self.find_record(launch.id).is_none()
            && ended.peek().is_some()
            && ended.all(|record| record.alive_time < launch.start_time && record.is_other_submission(launch))
    }

    /// Records that the site's first `rank` of `launch` is admitted. It replaces the earlier launches, so those have
    /// failed, although a kill or the loss of a node has left no report.
    pub fn record_admission(&mut self, now: Time, rank: u32, launch: &LaunchRecord) {
        let record = self.record_presence(now, launch);
        // A script may repeat its program after a failure.
        record.has_ended = false;
        record.admission_time.get_or_insert(now);
        let start_time = record.start_time;
        let is_replaced = |record: &&LaunchRecord| !record.has_ended && record.start_time < start_time;
        for replaced in Vec::from_iter(self.records.iter().filter(is_replaced).cloned()) {
            self.record_presence(replaced.alive_time, &replaced).has_ended = true;
            let cause = StartFailure { rank, status: "no report, and its site was submitted again".to_owned() };
            self.set_failure(
                &replaced,
                Failure { report_time: replaced.alive_time, cutoff_time: replaced.alive_time, cause },
            );
        }
    }

    /// Records that a rank of `launch` ended at `exit_time`, before it joined. If `is_duplicate`, or if an earlier
    /// submission of the site is alive, the other sites keep waiting for that one.
    pub fn record_exit(&mut self, exit_time: Time, launch: &LaunchRecord, cause: StartFailure, is_duplicate: bool) {
        let launch = self.find_record(launch.id).unwrap_or(launch).clone();
        if let Some(label) =
            launch.label.as_ref().filter(|label| self.labelled_exit.as_ref().is_none_or(|(last, _)| last != *label))
        {
            self.labelled_exit = Some((label.clone(), cause.clone()));
        }
        let is_earlier_submission = |record: &LaunchRecord| {
            !record.has_ended
                && exit_time - record.alive_time < LAUNCH_LIFETIME
                && !self.precedes_cutoff(record)
                && record.start_time < launch.start_time
                && record.is_other_submission(&launch)
        };
        let is_failure = !is_duplicate
            && !self.records.iter().any(is_earlier_submission)
            && self.set_failure(&launch, Failure { report_time: exit_time, cutoff_time: exit_time, cause });
        if is_failure || self.find_record(launch.id).is_some_and(|record| !record.has_ended) {
            self.record_presence(exit_time, &launch).has_ended = true;
        }
        self.has_changed = true;
    }

    /// Records that the script of `launch` has failed after a run that ended at `run_time`. Only scripts that were in
    /// that run can wait for its next program.
    pub fn record_script_failure(&mut self, now: Time, launch: &LaunchRecord, cause: StartFailure, run_time: Time) {
        self.set_failure(launch, Failure { report_time: now, cutoff_time: run_time, cause });
    }

    fn precedes_cutoff(&self, launch: &LaunchRecord) -> bool {
        Some(launch.start_time) <= self.failure.as_ref().map(|failure| failure.cutoff_time).max(self.other_cutoff_time)
    }

    /// Returns false if the `failure` of `launch` is the consequence of an earlier one.
    fn set_failure(&mut self, launch: &LaunchRecord, failure: Failure) -> bool {
        let is_new = !self.precedes_cutoff(launch);
        if is_new {
            (self.failure, self.has_changed) = (Some(failure), true);
        }
        is_new
    }

    /// Discards what precedes `run_time`, the last activity of an unfinished run, and the launches that a run has followed.
    pub fn apply_runs(
        &mut self,
        now: Time,
        context: &Context,
        runs: &Runs,
        run_time: Option<Time>,
        run_idle_time: Option<Duration>,
    ) {
        let run_age = runs.iter_runs().filter_map(|(run_id, _)| runs.find_run_time(context, Some(run_id), now)).min();
        self.records.retain(|record| {
            Some(record.alive_time) > run_time && run_age.is_none_or(|age| now - record.start_time < age)
        });
        self.failure.take_if(|failure| Some(failure.report_time) <= run_time);
        self.other_failures.retain(|_, (cutoff_time, _)| Some(*cutoff_time) > run_time);
        self.run_idle_time = run_idle_time;
    }

    /// Returns the report on this relay's site, with ages relative to `time`.
    pub fn create_report(&self, time: Time) -> LaunchReport {
        let latest = self.records.iter().max_by_key(|record| record.start_time).map(|record| LaunchStatus {
            site: self.site,
            label: record.label.clone(),
            age: time - record.start_time,
            idle_time: time - record.alive_time,
            has_ended: record.has_ended,
        });
        // Beside a run that is heard, the failure is that of a duplicate, which the run's next heartbeat discards.
        let failure = self.failure.as_ref().filter(|_| self.run_idle_time.is_none_or(|time| time > HEARD_DURATION));
        let failure = failure.map(|failure| (time - failure.cutoff_time, failure.cause.clone()));
        LaunchReport { latest, failure, run_idle_time: self.run_idle_time }
    }

    /// Stores the `report` of another `relay`, which was made at `time` or later.
    pub fn handle_report(&mut self, relay: usize, time: Time, report: LaunchReport) {
        if let Some((age, cause)) = &report.failure {
            self.other_cutoff_time = self.other_cutoff_time.max(Some(time - *age));
            self.other_failures.insert(relay, (time - *age, cause.clone()));
        }
        self.other_reports.insert(relay, (time, report));
    }

    /// Returns the known failed starts of all sites, each with the time since its cutoff.
    pub fn list_failures(&self, now: Time) -> Vec<(Duration, StartFailure)> {
        let stored = self.other_failures.values().map(|(cutoff_time, cause)| (now - *cutoff_time, cause.clone()));
        let mut failures =
            Vec::from_iter(self.list_reports(now).into_iter().filter_map(|report| report.failure).chain(stored));
        failures.sort_by_key(|(age, cause)| (cause.rank, *age));
        failures.dedup_by_key(|(_, cause)| cause.rank);
        failures
    }

    /// Returns two other sites whose latest launches have unequal labels, preferably two that have ended. A launch of
    /// this site before the cutoff has overlapped both. The cutoff precedes the end of this site's first such launch, so
    /// it precedes every corrected submission.
    pub fn find_label_mismatch(&self, now: Time, job: &Job) -> Option<LabelMismatch> {
        let mut launches = Vec::from_iter(self.list_reports(now).into_iter().filter_map(|report| report.latest));
        launches.sort_by_key(|launch| (launch.site, launch.idle_time));
        launches.dedup_by_key(|launch| launch.site);
        launches.retain(|launch| launch.site != self.site && launch.site < job.sites.len());
        let is_alive = |launch: &LaunchStatus| !launch.has_ended && launch.idle_time <= LAUNCH_LIFETIME;
        launches.sort_by_key(|launch| (is_alive(launch), launch.idle_time));
        let first = launches.first()?;
        let second = launches.iter().find(|launch| launch.label != first.label)?;
        let overlap_start_time = now - first.age.min(second.age);
        let own_launches = self.records.iter().filter(|record| record.alive_time > overlap_start_time);
        let own_ages = own_launches.map(|record| now - record.admission_time.unwrap_or(record.alive_time));
        let labels = [first, second].map(|launch| (job.sites[launch.site].ranks.start, launch.label.clone()));
        let cutoff_age = own_ages.fold(first.idle_time.max(second.idle_time), Duration::max);
        Some(LabelMismatch { labels, cutoff_age, has_ended: !is_alive(second) })
    }

    /// Returns the recent reports of all relays, this one included, with ages relative to `now`.
    pub fn list_reports(&self, now: Time) -> Vec<LaunchReport> {
        let recent = self.other_reports.values().filter(|(time, _)| now - *time < MAX_REPORT_AGE);
        let advance_ages = |(time, report): &(Time, LaunchReport)| {
            let (mut report, delay) = (report.clone(), now - *time);
            let launch_ages = report.latest.iter_mut().flat_map(|launch| [&mut launch.age, &mut launch.idle_time]);
            let ages = launch_ages.chain(report.failure.as_mut().map(|(age, _)| age)).chain(&mut report.run_idle_time);
            ages.for_each(|age| *age = age.saturating_add(delay));
            report
        };
        recent.map(advance_ages).chain([self.create_report(now)]).collect()
    }
}
