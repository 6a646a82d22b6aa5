//! Who waits for whom in the current or the latest run.

use std::cmp::Reverse;

use farlink_config::Job;
use farlink_proto::waits::{DEADLOCK_DURATION, Deadlock, FunctionTotal, RankWait, SiteWaits};
use farlink_proto::{RelayStatus, RunStatus};
use serde::Serialize;

use super::delays::{Delay, explain_delays};
use super::{Condition, Evaluator, RankHealth, Subject};

/// The calls of one function on communicators that span sites, at one site.
#[derive(Clone, Debug, Serialize)]
pub struct FunctionHealth {
    /// The site's name.
    pub site: String,
    /// The function's name.
    pub function: String,
    /// The greatest totals of any rank.
    #[serde(flatten)]
    pub total: FunctionTotal,
}

/// The waits of a run.
#[derive(Clone, Debug, Default, Serialize)]
pub struct WaitHealth {
    /// While the run lasts, the time since a message of the program last passed between sites, or else since the join.
    pub message_age_seconds: Option<u64>,
    /// For how long the run has been deadlocked.
    pub deadlock_seconds: Option<u64>,
    /// Some current waits, the longest first.
    pub ranks: Vec<RankWait>,
    /// The reasons for the waits so far, the most important first.
    pub delays: Vec<Delay>,
    /// The functions, by site and then the longest first.
    pub functions: Vec<FunctionHealth>,
}

impl WaitHealth {
    /// Returns what remains of the waits of `sites` after their run: the delays and the functions.
    pub(crate) fn summarize_run(job: &Job, sites: &[SiteWaits], statuses: &[&RelayStatus]) -> Self {
        let mut functions = Vec::new();
        for site in sites {
            let mut totals = Vec::from_iter(&site.functions);
            totals.sort_by_key(|(_, total)| Reverse(total.microseconds));
            functions.extend(totals.into_iter().map(|(function, total)| FunctionHealth {
                site: job.sites[site.site].name.clone(),
                function: function.clone(),
                total: total.clone(),
            }));
        }
        Self { delays: explain_delays(job, sites, statuses), functions, ..Self::default() }
    }
}

impl Evaluator<'_> {
    pub(super) fn evaluate_waits(&mut self, ranks: &RankHealth) -> WaitHealth {
        let run = self.find_run().filter(|_| !matches!(ranks.phase, "joining" | "not started"));
        let Some(RunStatus { run_id, .. }) = run else { return WaitHealth::default() };
        let views = || self.statuses.iter().flat_map(|status| &status.runs).filter(|view| view.run_id == *run_id);
        let site_views = views().flat_map(|view| &view.waits).filter(|view| view.site < self.job.sites.len());
        let sites = SiteWaits::merge_views(site_views.cloned());
        let mut health = WaitHealth::summarize_run(self.job, &sites, &self.statuses);
        if !matches!(ranks.phase, "running" | "finalizing") {
            return health;
        }
        let message_time = sites.iter().filter_map(|site| site.message_time).max().unwrap_or(0);
        let time = sites.iter().map(|site| site.time).max();
        health.message_age_seconds = time.map(|time| time.saturating_sub(message_time) / 1000);
        health.ranks = sites.iter().flat_map(|site| &site.waits).cloned().collect();
        health.ranks.sort_by_key(|entry| (Reverse(entry.wait.milliseconds / 1000), entry.rank));
        let is_intact = views().all(|view| view.run_log.failures.is_empty()) && ranks.silent.is_empty();
        if let Some(deadlock) = Deadlock::find_deadlock(self.job, &sites, DEADLOCK_DURATION).filter(|_| is_intact) {
            health.deadlock_seconds = Some(deadlock.duration.as_secs());
            let message = format!("{deadlock} (`farlink status --ranks` lists the waits)");
            self.add_finding(Condition::Stalled, Subject::Run, message);
        }
        health
    }
}
