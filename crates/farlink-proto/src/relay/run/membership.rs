//! The reports that relays exchange about their ranks. A relay passes them on, and decides nothing about failures.

use std::collections::BTreeMap;
use std::time::Duration;

use farlink_config::Job;

use crate::relay::context::Context;
use crate::relay::lan_monitor::LanMonitor;
use crate::relay::run::launches::Launches;
use crate::relay::run::ranks::Attachments;
use crate::relay::run::runs::{RunState, Runs};
use crate::relay::run::startup::{Startup, StartupReports};
use crate::relay::run::status_budget::compute_push_spacing;
use crate::relay::timers::Timer;
use crate::wire::hop::{ContactAges, RunReport};
use crate::wire::probe::SlotProbe;
use crate::{RankSet, RunLog, Time};

/// The longest interval between two reports to the peers.
pub(crate) const REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// An older report shows an outage.
pub(crate) const MAX_REPORT_AGE: Duration = Duration::from_secs(1);
/// The shortest interval between two refreshes, and its increase for each rank that a change is pushed to.
const REFRESH_INTERVAL: Duration = Duration::from_millis(5);
const REFRESH_COST_PER_RANK: Duration = Duration::from_micros(100);
/// A probe has this many ranges of heard ranks for each run, and run logs of up to that many bytes.
const MAX_PROBE_RANGE_COUNT: usize = 32;
const MAX_PROBE_RUN_LOG_LENGTH: usize = 512;
/// It omits runs that have been idle for longer, and a report has only their outcome.
const MAX_PROBE_IDLE_TIME: Duration = Duration::from_secs(5);

/// The result of a refresh.
pub(crate) struct Refresh {
    /// Whether the other relays must get the reports.
    pub is_report_due: bool,
    /// Whether these have a heard rank or a fact that the last ones lacked.
    pub has_grown: bool,
    /// Whether the ranks must get a status, even if the summary of their view is unchanged.
    pub needs_status_push: bool,
}

#[derive(Default)]
pub(crate) struct Membership {
    pub runs: Runs,
    pub lan: LanMonitor,
    pub startup: StartupReports,
    pub launches: Launches,
    /// This relay's own ranks, and a time that follows none of their last heartbeats by more than one interval.
    reports: Vec<RunReport>,
    report_time: Time,
    refresh_time: Time,
    next_report_time: Time,
    /// By index into `Job::relays`: the last reports of another relay, and a lower bound of when they were made.
    other_reports: BTreeMap<usize, (Time, Vec<RunReport>)>,
    /// By that index: the waiting ranks in the last reports that were not those of a probe, which has room for only some.
    waiting_ranks: BTreeMap<usize, (Time, RankSet)>,
    /// The ranks of any site in the recent reports.
    heard: RankSet,
    /// Whether the ranks have yet to be told of something that a summary may hide.
    has_unannounced_change: bool,
    next_announcement_time: Time,
}

impl Membership {
    pub fn new(context: &Context) -> Self {
        Self { lan: LanMonitor::new(context.job.sites.len()), launches: Launches::new(context.site), ..Self::default() }
    }

    /// Returns this relay's own reports, and their time.
    pub fn get_reports(&self) -> (Time, &[RunReport]) {
        (self.report_time, &self.reports)
    }

    /// Schedules a refresh, at a bounded rate.
    pub fn schedule_refresh(&self, now: Time, context: &mut Context, rank_count: usize) {
        let earliest = self.refresh_time + REFRESH_INTERVAL + REFRESH_COST_PER_RANK * rank_count as u32;
        context.timers.schedule_timer(Timer::Refresh, earliest.max(now));
    }

    /// Makes the next refresh send the reports, even if they are unchanged.
    pub fn request_report(&mut self, context: &mut Context) {
        self.next_report_time = Time(0);
        context.invalidate_routes();
    }

    /// Schedules the next regular report. `has_sent_report` says whether one has just left, which may be for another slot.
    pub fn schedule_report(&mut self, now: Time, context: &mut Context, has_sent_report: bool) {
        if has_sent_report {
            self.next_report_time = now + REPORT_INTERVAL;
        }
        context.timers.schedule_timer(Timer::Refresh, self.next_report_time);
    }

    /// Makes a refresh push a status to the ranks. Their next heartbeat can be too late: another outage may follow.
    pub fn request_announcement(&mut self, context: &mut Context) {
        self.has_unannounced_change = true;
        context.invalidate_routes();
    }

    /// Handles the reports of another `relay`, which were made at `time` or later.
    pub fn handle_reports(
        &mut self,
        now: Time,
        context: &mut Context,
        relay: usize,
        time: Option<Time>,
        (contact, reports): (ContactAges, Vec<RunReport>),
    ) {
        let waiting_ranks = Startup::combine_reports(reports.iter().filter(|report| report.run_id.is_none())).started;
        self.waiting_ranks.extend(time.map(|time| (relay, (time, waiting_ranks))));
        if let Some((time, report)) = time.zip(reports.iter().find_map(|report| report.launches.as_deref())) {
            self.launches.handle_report(relay, time, report.clone());
        }
        self.merge_reports(now, context, relay, time, (contact, reports));
    }

    fn merge_reports(
        &mut self,
        now: Time,
        context: &mut Context,
        relay: usize,
        time: Option<Time>,
        (contact, reports): (ContactAges, Vec<RunReport>),
    ) {
        for (run_id, report) in reports.iter().filter_map(|report| Some((report.run_id?, report))) {
            if !report.heard.is_empty() || self.runs.has_new_facts(run_id, &report.run_log) {
                self.runs.merge_run_log(now, context, run_id, &report.run_log);
            } else if let Some(start_time) = time.and(self.find_missed_start(now, context, run_id, report)) {
                self.runs.merge_run_log(start_time, context, run_id, &report.run_log);
            }
            if let Some(run_time) = report.run_time.filter(|_| self.runs.get_run(run_id).is_some()) {
                self.runs.observe_run_time(context, run_id, run_time, time);
            }
        }
        // The sender may not have noticed a suspension of its gateway yet.
        let latest_times = reports.iter().filter(|report| !report.heard.is_empty()).filter_map(|report| {
            let clock = self.runs.get_run(report.run_id?)?.clock.as_ref()?;
            Some(clock.find_latest_time(context.clock.get_time(), report.run_time?))
        });
        let time = time.map(|time| latest_times.fold(time, Time::min));
        if let Some(time) = time {
            let has_rank = reports.iter().any(|report| !report.heard.is_empty());
            self.lan.record_report(context.job.relays[relay].site, time, has_rank, contact);
        }
        for (run_id, report) in reports.iter().filter_map(|report| Some((report.run_id?, report))) {
            self.runs.record_heard_ranks(context, run_id, &report.heard, time);
            self.runs.record_member_state(now, context, relay, report);
            self.runs.record_label(run_id, report.label.as_ref());
            if report.is_superseded {
                self.runs.mark_superseded(run_id);
            }
            if !self.heard.contains_all(&report.heard) {
                context.invalidate_routes();
            }
        }
        if let Some(time) = time.filter(|time| self.other_reports.get(&relay).is_none_or(|(known, _)| known <= time)) {
            self.other_reports.insert(relay, (time, reports));
        }
    }

    /// Returns the start of the run of `report`, if that is unknown, and follows the start of this relay and of each known
    /// run. Its outcome must replace theirs, although none of its ranks is heard.
    fn find_missed_start(&self, now: Time, context: &Context, run_id: u64, report: &RunReport) -> Option<Time> {
        let age = report.run_time.filter(|_| self.runs.get_run(run_id).is_none())?;
        let known_ages = self.runs.iter_runs().filter_map(|(id, _)| self.runs.find_run_time(context, Some(id), now));
        (age < known_ages.fold(now - context.start_time, Duration::min)).then(|| now - age)
    }

    /// Handles the report in the answer to a probe that was sent at `send_time`.
    pub fn handle_probe_report(
        &mut self,
        now: Time,
        context: &mut Context,
        relay: usize,
        send_time: Time,
        report: SlotProbe,
    ) {
        let create_report =
            |(run_id, run_time, heard, run_log)| RunReport { run_id, run_time, heard, run_log, ..RunReport::default() };
        self.merge_reports(
            now,
            context,
            relay,
            Some(send_time - report.age),
            (report.contact, report.runs.into_iter().map(create_report).collect()),
        );
    }

    /// Returns what this relay and the others of its site have just heard, as far as it fits a short packet to `peer`.
    ///
    /// This relay is no route to the ranks of the others, so a report of them on a working link would keep a pair without
    /// a route from failing. They serve only a site with subsets after an outage, and full-size probes follow none.
    pub fn create_probe_report(&self, now: Time, context: &Context, peer: usize, includes_siblings: bool) -> SlotProbe {
        let relays = &context.job.sites[context.site].relays;
        let siblings = self
            .other_reports
            .range(relays.clone())
            .map(|(_, entry)| entry)
            .filter(|(time, _)| includes_siblings && now - *time < 2 * REPORT_INTERVAL);
        let oldest_time = siblings.clone().map(|(time, _)| *time).fold(self.report_time, Time::min);
        let describe_run = |own: &RunReport| {
            let mut heard = own.heard.clone();
            let sibling_reports = siblings.clone().flat_map(|(_, reports)| reports);
            sibling_reports
                .filter(|report| report.run_id == own.run_id)
                .for_each(|report| heard.insert_all(&report.heard));
            let is_recent = |run: &RunState| now - run.active_time < MAX_PROBE_IDLE_TIME;
            // The receiver replaces its last report with this one, so an exit before the join must be repeated.
            let is_active = !heard.is_empty()
                || match own.run_id {
                    Some(run_id) => self.runs.get_run(run_id).is_some_and(is_recent),
                    None => !own.run_log.failures.is_empty(),
                };
            let run_time = self.runs.find_run_time(context, own.run_id, oldest_time);
            is_active.then(|| (own.run_id, run_time, select_ranges(&heard, now), shorten_run_log(&own.run_log)))
        };
        let contact = self.lan.describe_contact(oldest_time, context.job.relays[peer].site);
        SlotProbe { age: now - oldest_time, contact, runs: self.reports.iter().filter_map(describe_run).collect() }
    }

    /// Returns whether recent reports have every rank of both `sites`.
    pub fn has_all_ranks(&self, now: Time, job: &Job, sites: [usize; 2]) -> bool {
        let mut heard = RankSet::default();
        let recent = self.iter_reports().filter(|(time, _)| now - *time < MAX_REPORT_AGE);
        recent.for_each(|(_, report)| heard.insert_all(&report.heard));
        sites.iter().all(|site| heard.contains_all(&job.sites[*site].ranks.clone().into()))
    }

    /// Recomputes this relay's reports.
    pub fn refresh_reports(&mut self, now: Time, context: &mut Context, attachments: &mut Attachments) -> Refresh {
        attachments.detach_silent_ranks(now, context);
        self.runs.publish_failed_batches(now, context);
        let siblings = self.other_reports.values().filter(|(time, _)| now - *time < MAX_REPORT_AGE);
        let elsewhere: Vec<_> =
            siblings.flat_map(|(_, reports)| reports).flat_map(|report| &report.submissions).collect();
        let submissions = attachments.update_submissions(now, context, &self.runs, &elsewhere);
        let startup_report = RunReport { submissions, ..self.startup.create_report(now, context, &self.runs) };
        let first_rank = context.job.sites[context.site].ranks.start;
        if let Some((alive_time, launch)) = attachments.find_waiting_launch(now, first_rank) {
            self.launches.record_presence(alive_time, launch);
        }
        let run_idle_time = self.startup.find_live_run_idle_time(now, context, &self.runs);
        self.launches.apply_runs(now, context, &self.runs, self.startup.get_unclosed_run_time(), run_idle_time);
        let create_report = |(run_id, run): (u64, &RunState)| RunReport {
            label: run.label.clone(),
            is_superseded: run.is_superseded,
            run_id: Some(run_id),
            run_log: select_reported_facts(now, run),
            ..RunReport::default()
        };
        let mut reports: Vec<_> =
            [startup_report].into_iter().chain(self.runs.iter_runs().map(create_report)).collect();
        self.report_time = attachments.fill_reports(now, &mut reports);
        for (run_id, report) in reports.iter().filter_map(|report| Some((report.run_id?, report))) {
            self.runs.record_heard_ranks(context, run_id, &report.heard, Some(self.report_time));
            self.runs.record_member_state(now, context, context.relay, report);
        }
        let is_known = |new: &RunReport| {
            let mut old_reports = self.reports.iter().filter(|old| old.run_id == new.run_id);
            old_reports.any(|old| old.heard.contains_all(&new.heard) && old.run_log == new.run_log)
        };
        let has_grown = !reports.iter().filter(|report| report.run_id.is_some()).all(is_known);
        self.reports.iter_mut().for_each(|report| (report.run_time, report.launches) = (None, None));
        let is_report_due = now >= self.next_report_time || reports != self.reports;
        for report in &mut reports {
            report.run_time = self.runs.find_run_time(context, report.run_id, self.report_time);
        }
        reports[0].launches = Some(Box::new(self.launches.create_report(self.report_time)));
        (self.reports, self.refresh_time) = (reports, now);

        let (waiting, heard_time) = self.collect_heard_ranks(now, |run_id| run_id.is_none());
        self.startup.update_wait(now, waiting, heard_time, &self.runs);
        self.runs.record_confirmed_ranks(now);
        Refresh {
            is_report_due,
            has_grown,
            needs_status_push: self.poll_announcement(now, compute_push_spacing(context, attachments.count_ranks())),
        }
    }

    /// Returns, at a bounded rate, whether more ranks are heard, or the finalize of a run with a declared failure has advanced.
    fn poll_announcement(&mut self, now: Time, spacing: Duration) -> bool {
        let (heard, _) = self.collect_heard_ranks(now, |run_id| run_id.is_some());
        self.has_unannounced_change |= self.runs.take_change() | !self.heard.contains_all(&heard);
        self.heard = heard;
        let is_due = self.has_unannounced_change && now >= self.next_announcement_time;
        if is_due {
            (self.has_unannounced_change, self.next_announcement_time) = (false, now + spacing);
        }
        is_due
    }

    /// Iterates over the latest reports of every relay, each with its time.
    fn iter_reports(&self) -> impl Iterator<Item = (Time, &RunReport)> {
        let others = self.other_reports.values().map(|(time, reports)| (*time, reports));
        others
            .chain([(self.report_time, &self.reports)])
            .flat_map(|(time, reports)| reports.iter().map(move |report| (time, report)))
    }

    /// Returns the ranks in the recent reports on the selected runs, and the time of the latest that has any.
    pub fn collect_heard_ranks(&self, now: Time, is_selected: impl Fn(Option<u64>) -> bool) -> (RankSet, Option<Time>) {
        let (mut heard, mut heard_time) = (RankSet::default(), None);
        for (time, report) in self.iter_reports() {
            if now - time < MAX_REPORT_AGE && is_selected(report.run_id) && !report.heard.is_empty() {
                heard.insert_all(&report.heard);
                heard_time = heard_time.max(Some(time));
            }
        }
        (heard, heard_time)
    }

    /// Combines the recent reports of all relays on the ranks that have not joined.
    pub fn describe_startup(&self, now: Time) -> Startup {
        let reports =
            self.iter_reports().filter(|(time, report)| now - *time < MAX_REPORT_AGE && report.run_id.is_none());
        let mut startup = Startup::combine_reports(reports.map(|(_, report)| report));
        let recent = self.waiting_ranks.values().filter(|(time, _)| now - *time < MAX_REPORT_AGE);
        recent.for_each(|(_, ranks)| startup.started.insert_all(ranks));
        startup.add_launch_reports(self.launches.list_reports(now));
        startup
    }
}

/// Returns the run log of an active run. Of an idle run with declared failures it returns only the first, which ends the
/// reservations of a relay that has missed the failure. A rank that returns makes the run active again.
fn select_reported_facts(now: Time, run: &RunState) -> RunLog {
    match run.run_log.failures.first().filter(|_| now - run.active_time >= MAX_PROBE_IDLE_TIME) {
        Some(failure) => RunLog { failures: vec![failure.clone()], ..RunLog::default() },
        None => run.run_log.clone(),
    }
}

/// Returns at most `MAX_PROBE_RANGE_COUNT` ranges of `ranks`. Successive probes have different ones.
fn select_ranges(ranks: &RankSet, now: Time) -> RankSet {
    let part_count = ranks.iter_ranges().len().div_ceil(MAX_PROBE_RANGE_COUNT).max(1);
    let part_index = (now.0 / 1_000_000) as usize % part_count;
    let mut selected = RankSet::default();
    ranks
        .iter_ranges()
        .skip(part_index * MAX_PROBE_RANGE_COUNT)
        .take(MAX_PROBE_RANGE_COUNT)
        .for_each(|range| selected.insert_range(range));
    selected
}

pub(super) fn measure_length(value: &impl serde::Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("serialization is infallible")
}

/// Returns `run_log` if it fits a probe, and otherwise as many of its first declared failures as do. A rank that saw the sets
/// without a declared failure that preceded them could finalize without its error.
fn shorten_run_log(run_log: &RunLog) -> RunLog {
    if measure_length(run_log) <= MAX_PROBE_RUN_LOG_LENGTH {
        return run_log.clone();
    }
    let mut length = 0;
    let failures = run_log.failures.iter().take_while(|failure| {
        length += measure_length(failure);
        length <= MAX_PROBE_RUN_LOG_LENGTH
    });
    RunLog { failures: failures.cloned().collect(), ..RunLog::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probes_stay_short_and_together_have_every_heard_rank() {
        let ranks: RankSet = (0..400).step_by(2).collect();
        let mut covered = RankSet::default();
        for milliseconds in 0..7 {
            let selected = select_ranges(&ranks, Time(milliseconds * 1_000_000));
            assert!(selected.iter_ranges().len() <= MAX_PROBE_RANGE_COUNT);
            covered.insert_all(&selected);
        }
        assert_eq!(covered, ranks);
        let run_log = RunLog { closed: (0..4000).step_by(2).collect(), ..RunLog::default() };
        assert_eq!(shorten_run_log(&run_log), RunLog::default());
    }
}
