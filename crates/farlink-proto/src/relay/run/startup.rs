//! Ranks that wait to join, or have ended before they joined. Those in their site's own `MPI_Init` have no connection,
//! so their supervisors report them. This only informs operators. What affects a join is in `launches`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use farlink_config::{Job, format_duration};
use serde::{Deserialize, Serialize};

use crate::relay::context::Context;
use crate::relay::run::runs::Runs;
use crate::wire::hop::RunReport;
use crate::wire::launch::{LaunchReport, LaunchStatus};
use crate::{Cause, Failure, RankSet, RunLog, Time};

const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Each report is a handshake, so the ranks of a large site report less often.
const TIME_PER_REPORT: Duration = Duration::from_millis(2);
/// A supervisor may first wait this long for relays that do not answer.
const REPORT_DELAY: Duration = Duration::from_secs(5);
/// The reports of a process expire within this time after its exit.
const REPORT_EXPIRY: Duration = Duration::from_secs(2);
/// A launcher starts or ends the other ranks within this time after the first. Only the first exit is kept.
pub(crate) const LAUNCHER_DELAY: Duration = Duration::from_secs(10);

/// Returns the interval between two [`OperatorRequest::ReportInitialization`](crate::OperatorRequest) for a rank of `site`.
pub fn compute_initialization_report_interval(job: &Job, site: usize) -> Duration {
    MIN_REPORT_INTERVAL.max(TIME_PER_REPORT * job.sites[site].ranks.len() as u32)
}

/// Returns how long the calls of `MPI_Init` by `ranks` can remain unreported, in whole seconds, if their site is large.
pub fn find_long_report_delay(job: &Job, ranks: &RankSet) -> Option<Duration> {
    let sites = (0..job.sites.len()).filter(|site| ranks.overlaps(&job.sites[*site].ranks.clone().into()));
    let interval = sites.map(|site| compute_initialization_report_interval(job, site)).max()?;
    (interval > 2 * MIN_REPORT_INTERVAL).then(|| Duration::from_secs(interval.as_secs() + 2))
}

/// The ranks of all sites on their way into a run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Startup {
    /// Ranks that are connected and have not joined, or that wait in their site's own `MPI_Init`.
    pub started: RankSet,
    /// Ranks that ended before they joined, each with its exit status. They may have started again since.
    pub early_exits: BTreeMap<u32, String>,
    /// Replaces `early_exits` while `run_idle_time` is present. Those ranks may be duplicates of the ranks of that run.
    pub exits_beside_run: BTreeMap<u32, String>,
    /// The time since the latest run was heard, if any relay knows that run and it may still be alive.
    pub run_idle_time: Option<Duration>,
    /// The latest launch of each site, unless a run has followed.
    pub launches: Vec<LaunchStatus>,
}

impl Startup {
    pub(crate) fn combine_reports<'a>(reports: impl Iterator<Item = &'a RunReport>) -> Self {
        let mut startup = Self::default();
        for report in reports {
            startup.started.insert_all(&report.heard);
            for failure in &report.run_log.failures {
                if let Cause::Exited { rank, status, .. } = &failure.cause {
                    startup.early_exits.insert(*rank, status.clone());
                }
            }
        }
        startup
    }

    /// Adds the view of another relay.
    pub fn merge_view(&mut self, other: &Self) {
        self.started.insert_all(&other.started);
        self.early_exits.extend(other.early_exits.clone());
        self.exits_beside_run.extend(other.exits_beside_run.clone());
        self.add_launches(other.launches.iter().cloned(), other.run_idle_time);
    }

    pub(crate) fn add_launch_reports(&mut self, reports: Vec<LaunchReport>) {
        reports.into_iter().for_each(|report| self.add_launches(report.latest.into_iter(), report.run_idle_time));
        if self.run_idle_time.is_some() {
            self.exits_beside_run = std::mem::take(&mut self.early_exits);
        }
    }

    /// Keeps the launch of each site that was alive last, and the least `run_idle_time`.
    fn add_launches(&mut self, launches: impl Iterator<Item = LaunchStatus>, run_idle_time: Option<Duration>) {
        self.launches.extend(launches);
        self.launches.sort_by_key(|launch| (launch.site, launch.idle_time));
        self.launches.dedup_by_key(|launch| launch.site);
        self.run_idle_time = self.run_idle_time.into_iter().chain(run_idle_time).min();
    }

    /// Describes the exit of one of `ranks`, unless it has started again.
    pub fn describe_early_exit(&self, job: &Job, ranks: &RankSet) -> Option<String> {
        let is_absent = |rank: u32| ranks.contains(rank) && !self.started.contains(rank);
        let (rank, status) = self.early_exits.iter().find(|(rank, _)| is_absent(**rank))?;
        Some(format!("{} ended ({status}) before it joined", RankSet::from(*rank).describe_by_site(job)))
    }

    /// Describes why `unconnected`, which are ranks of one site, have not connected.
    pub fn describe_delay(&self, job: &Job, unconnected: &RankSet) -> String {
        let mut missing = unconnected.clone();
        missing.remove_all(&self.started);
        self.describe_early_exit(job, unconnected).unwrap_or_else(|| match () {
            _ if missing.is_empty() => {
                format!("the site's own MPI_Init has not returned for {}", unconnected.describe_by_site(job))
            }
            _ if missing == *unconnected => format!("no connection from {}", missing.describe_by_site(job)),
            _ => match find_long_report_delay(job, &missing).map(format_duration) {
                Some(delay) => format!(
                    "no report of a call of MPI_Init, which takes up to {delay} at a site of this size, from {}",
                    missing.describe_by_site(job)
                ),
                None => format!("no call of MPI_Init from {}", missing.describe_by_site(job)),
            },
        })
    }
}

/// What the supervisors of this site have reported, and which ranks of any site have waited.
#[derive(Default)]
pub(crate) struct StartupReports {
    /// The time of the last report for each rank.
    initializing: BTreeMap<u32, Time>,
    early_exit: Option<(Time, u32, String)>,
    /// Like `early_exit`, for a script that may not have had a further program.
    script_failure: Option<(Time, u32, String)>,
    /// Since when ranks of any site have waited to join.
    wait_start_time: Option<Time>,
    /// The ranks that have waited since then, and the last time at which any was heard. A run makes it void.
    last_wait: Option<(RankSet, Time)>,
    /// The last activity of a run before it failed, or all of its ranks were finalizing.
    unclosed_run_time: Option<Time>,
    closed_run_ids: BTreeSet<u64>,
}

impl StartupReports {
    /// Returns the ranks that last waited without a run, and the time since.
    pub fn get_last_wait(&self, now: Time) -> Option<(RankSet, Duration)> {
        self.last_wait.as_ref().map(|(ranks, time)| (ranks.clone(), now - *time))
    }

    fn has_waited(&self, rank: u32) -> bool {
        self.last_wait.as_ref().is_some_and(|(ranks, _)| ranks.contains(rank))
    }

    pub fn get_wait_duration(&self, now: Time) -> Option<Duration> {
        self.wait_start_time.map(|time| now - time)
    }

    /// Returns whether `rank` is the lowest that this relay knows to wait.
    pub fn report_initialization(&mut self, now: Time, context: &Context, rank: u32) -> bool {
        if context.job.sites[context.site].ranks.contains(&rank) {
            self.initializing.insert(rank, now);
        }
        self.initializing.keys().next() == Some(&rank)
    }

    pub fn report_early_exit(&mut self, now: Time, rank: u32, status: String) {
        self.initializing.remove(&rank);
        // The cancellation of a rank that has waited for the failed one is not the cause.
        let is_new_cause = |(time, failed_rank, _): &(Time, u32, String)| {
            *failed_rank == rank || (now - *time > LAUNCHER_DELAY && !self.has_waited(rank))
        };
        if self.early_exit.as_ref().is_none_or(is_new_cause) {
            self.early_exit = Some((now, rank, status));
        }
    }

    pub fn discard_early_exit(&mut self) {
        self.early_exit = None;
    }

    pub fn get_unclosed_run_time(&self) -> Option<Time> {
        self.unclosed_run_time
    }

    /// Returns the time since the latest run was heard, unless it has ended. A paused run lives for `failure_timeout`.
    pub fn find_live_run_idle_time(&self, now: Time, context: &Context, runs: &Runs) -> Option<Duration> {
        let (run_id, run) = runs.iter_runs().max_by_key(|(_, run)| run.active_time)?;
        let has_ended = self.closed_run_ids.contains(&run_id) || run.has_ended_site(&context.job);
        Some(now - run.active_time).filter(|idle_time| !has_ended && *idle_time <= context.job.failure_timeout)
    }

    pub fn report_script_failure(&mut self, now: Time, rank: u32, status: String) {
        self.script_failure.get_or_insert((now, rank, status));
    }

    /// Returns whether `rank` has waited to join, and ranks of some site still do.
    pub fn is_waiting(&self, rank: u32) -> bool {
        self.has_waited(rank) && self.wait_start_time.is_some()
    }

    /// Starts the report on the ranks that have not joined. Its run log belongs to no run, and only carries the exit.
    ///
    /// Whatever precedes the activity of a run is void. An exit may follow the end of a run so closely that its ranks
    /// are still heard, so only the activity before that end counts against it.
    pub fn create_report(&mut self, now: Time, context: &Context, runs: &Runs) -> RunReport {
        let lifetime = 2 * compute_initialization_report_interval(&context.job, context.site) + REPORT_DELAY;
        let active_time = runs.find_active_time();
        self.initializing.retain(|_, time| now - *time < lifetime && Some(*time) > active_time);
        let world = RankSet::from(0..context.job.get_world_size());
        let unclosed_runs = runs.iter_runs().filter(|(run_id, _)| !self.closed_run_ids.contains(run_id));
        self.unclosed_run_time = unclosed_runs.map(|(_, run)| run.active_time).max().max(self.unclosed_run_time);
        self.closed_run_ids = runs
            .iter_runs()
            .filter(|(_, run)| run.run_log.closed.contains_all(&world) || !run.run_log.failures.is_empty())
            .map(|(run_id, _)| run_id)
            .collect();
        self.early_exit.take_if(|(time, ..)| Some(*time) <= self.unclosed_run_time);
        self.script_failure.take_if(|(time, ..)| Some(*time) <= self.unclosed_run_time);
        let site_ranks = RankSet::from(context.job.sites[context.site].ranks.clone());
        // Waiting ranks of this site may be the first of a new submission, which the failed rank would soon follow.
        let is_site_waiting = self.last_wait.as_ref().is_some_and(|(ranks, _)| ranks.overlaps(&site_ranks));
        let is_awaited = self.get_wait_duration(now).is_some_and(|time| !is_site_waiting || time > LAUNCHER_DELAY);
        // Ranks of the finished run can seem to wait until their reports have expired.
        let script_failure = self.script_failure.clone().filter(|(time, ..)| is_awaited && now - *time > REPORT_EXPIRY);
        let create_failure = |(_, rank, status): (Time, u32, String)| Failure {
            first: rank.into(),
            second: RankSet::default(),
            cause: Cause::Exited { rank, site: context.job.sites[context.site].name.clone(), status },
        };
        let failures = self.early_exit.clone().or(script_failure).map(create_failure).into_iter().collect();
        let (heard, run_log) = (self.initializing.keys().copied().collect(), RunLog { failures, ..RunLog::default() });
        RunReport { heard, run_log, ..RunReport::default() }
    }

    /// Records the ranks of any site that are `waiting`, the last of which were heard at `heard_time`.
    pub fn update_wait(&mut self, now: Time, mut waiting: RankSet, heard_time: Option<Time>, runs: &Runs) {
        let active_time = runs.find_active_time();
        // A rank that waits after the last report of its earlier process has expired has been started again.
        for exit in [&mut self.early_exit, &mut self.script_failure] {
            exit.take_if(|(time, rank, _)| waiting.contains(*rank) && now - *time > REPORT_EXPIRY);
        }
        if let Some(heard_time) = heard_time {
            let earlier = self.last_wait.take().filter(|_| self.wait_start_time.is_some());
            earlier.iter().for_each(|(ranks, _)| waiting.insert_all(ranks));
            self.last_wait = Some((waiting, heard_time));
        }
        self.last_wait.take_if(|(_, time)| Some(*time) <= active_time);
        self.wait_start_time = heard_time.map(|_| self.wait_start_time.unwrap_or(now));
    }
}
