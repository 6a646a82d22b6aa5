//! Which run or submission a report is about: labels, start times, and launches that have yet to join.

use std::time::Duration;

use farlink_config::{Job, RunLabel, describe_label, format_past_time};
use farlink_proto::{LAUNCH_LIFETIME, LaunchStatus, RelayStatus, RunStatus, Startup};
use serde::Serialize;

use super::{
    Answer, Condition, Evaluator, Finding, JobHealth, RankHealth, STALL_THRESHOLD, Subject, find_latest_run,
    format_seconds,
};

/// A run, or the submission of one site that has not joined.
#[derive(Clone, Debug, Serialize)]
pub struct RunIdentity {
    /// The site's name, for a submission.
    pub site: Option<String>,
    /// The text of `--label`.
    pub label: Option<RunLabel>,
    /// When the run's join completed, or the submission was launched, in RFC 3339 and by this machine's clock.
    pub start_time: String,
    /// For a run: `running`, `finished`, `failed` or `silent`. For a submission: `waiting`, `failed` or `silent`.
    pub state: &'static str,
}

impl JobHealth {
    /// Like [`evaluate_answers`](Self::evaluate_answers). With a `label`, it ignores the other runs and submissions.
    pub fn evaluate_label(job: &Job, mut answers: Vec<Option<Answer>>, label: Option<&RunLabel>) -> Self {
        let finding = label.and_then(|label| select_label(job, &mut answers, label));
        let mut health = Self::evaluate_answers(job, &answers);
        finding.into_iter().for_each(|finding| health.add_finding(finding));
        health
    }
}

/// Removes the runs and submissions without `label` from `answers`. Returns a finding if relays answer, and none remains.
fn select_label(job: &Job, answers: &mut [Option<Answer>], label: &RunLabel) -> Option<Finding> {
    let statuses = || answers.iter().flatten().flatten();
    let runs = statuses().flat_map(|status| &status.runs);
    let mut run_ids =
        Vec::from_iter(runs.clone().filter(|run| run.label.as_ref() == Some(label)).map(|run| run.run_id));
    let views = runs.filter(|run| run_ids.contains(&run.run_id));
    let is_superseded = find_latest_run(views.clone())
        .is_some_and(|latest| views.clone().any(|view| view.run_id == latest.run_id && view.is_superseded));
    let launches = list_pending_launches(statuses());
    let has_launch = launches.iter().any(|launch| launch.label.as_ref() == Some(label));
    // A launch without a label is kept, because the relays cannot know the label of one with another secret.
    let other_launches = launches.iter().filter(|launch| launch.label.as_ref().is_some_and(|other| other != label));
    let other_sites = Vec::from_iter(other_launches.map(|launch| launch.site));
    if is_superseded && !has_launch {
        run_ids.clear();
    }
    let is_unknown = statuses().next().is_some() && run_ids.is_empty() && !has_launch;
    for status in answers.iter_mut().flatten().flatten() {
        status.runs.retain(|run| run_ids.contains(&run.run_id));
        status.startup.run_idle_time = None;
        if has_launch {
            // Another run neither hides the failure of this submission, nor explains it.
            status.startup.early_exits.append(&mut status.startup.exits_beside_run);
            other_sites.iter().for_each(|site| remove_launch(job, status, *site));
        } else {
            (status.startup, status.last_wait) = (Startup::default(), None);
        }
    }
    let message = match is_superseded {
        true => format!(
            "the last run with label {label} was followed by a submission that formed no run, and had that label or another secret"
        ),
        false => format!("the relays know no run and no submission with label {label}"),
    };
    is_unknown.then_some(Finding { condition: Condition::Unknown, subject: Subject::Run, message })
}

/// Removes the launch of the site with `site_index` from `status`, with the exits and the last wait of its ranks.
fn remove_launch(job: &Job, status: &mut RelayStatus, site_index: usize) {
    let Some(site) = job.sites.get(site_index) else { return };
    status.startup.launches.retain(|launch| launch.site != site_index);
    status.startup.early_exits.retain(|rank, _| !site.ranks.contains(rank));
    status.last_wait.iter_mut().for_each(|(ranks, _)| ranks.remove_all(&site.ranks.clone().into()));
}

/// Returns the latest launch of each site, if it began after the latest run.
fn list_pending_launches<'a>(statuses: impl Iterator<Item = &'a RelayStatus> + Clone) -> Vec<LaunchStatus> {
    let mut startup = Startup::default();
    statuses.clone().for_each(|status| startup.merge_view(&status.startup));
    let views = statuses.flat_map(|status| &status.runs);
    let run_age = find_latest_run(views.clone()).map(|run| find_run_age(views, run.run_id));
    startup.launches.into_iter().filter(|launch| run_age.is_none_or(|age| launch.age < age)).collect()
}

fn find_run_age<'a>(views: impl Iterator<Item = &'a RunStatus>, run_id: u64) -> Duration {
    views.filter(|view| view.run_id == run_id).map(|view| view.age).max().unwrap_or_default()
}

/// Names the run that has ended, whose outcome must not pass for that of a submission that has reached no relay.
pub(super) fn describe_ended_run(runs: &[RunIdentity], ranks: &RankHealth) -> Option<String> {
    let (run, age) = (runs.iter().find(|run| run.site.is_none())?, format_seconds(ranks.idle_seconds?));
    Some(format!(
        "; this is the run with {} that began at {} and ended {age} ago, not any later submission that reached no relay",
        describe_label(run.label.as_ref()),
        run.start_time
    ))
}

fn get_launch_state(launch: &LaunchStatus) -> &'static str {
    match () {
        () if launch.has_ended => "failed",
        () if launch.idle_time > LAUNCH_LIFETIME => "silent",
        () => "waiting",
    }
}

impl Evaluator<'_> {
    fn list_launches(&self) -> Vec<LaunchStatus> {
        let mut launches = list_pending_launches(self.statuses.iter().copied());
        launches.retain(|launch| launch.site < self.job.sites.len());
        launches
    }

    /// Returns the age of the oldest launch that is alive and has not joined.
    pub(super) fn find_launch_wait(&self) -> Option<Duration> {
        self.list_launches()
            .iter()
            .filter(|launch| get_launch_state(launch) == "waiting")
            .map(|launch| launch.age)
            .max()
    }

    /// Describes a launch that has ended or become silent without the report of an exit.
    pub(super) fn describe_lost_launch(&self) -> Option<String> {
        let launch = self.list_launches().into_iter().find(|launch| get_launch_state(launch) != "waiting")?;
        let (site, label) = (&self.job.sites[launch.site].name, describe_label(launch.label.as_ref()));
        let age = format_seconds(launch.idle_time.as_secs());
        Some(format!("the submission of site {site} with {label} was last heard {age} ago, and no run began"))
    }

    /// Reports the failed starts beside a silent run, and such a run if only other relays know it. No relay can tell
    /// whether the run is paused and the submission was a duplicate, or the run has died.
    pub(super) fn evaluate_silent_run(&mut self, startup: &Startup) {
        let Some(idle_time) = startup.run_idle_time.filter(|time| *time > STALL_THRESHOLD) else { return };
        if self.find_run().is_none() {
            let message =
                format!("other relays know a run that has been silent for {}", format_seconds(idle_time.as_secs()));
            self.add_finding(Condition::Stalled, Subject::Run, message);
        }
        let view = Startup { early_exits: startup.exits_beside_run.clone(), ..startup.clone() };
        let (job, is_silent) = (self.job, self.find_run().is_none_or(|run| run.heard.is_empty()));
        for site in job.sites.iter().filter(|_| is_silent) {
            if let Some(cause) = view.describe_early_exit(job, &site.ranks.clone().into()) {
                let message = format!("in a later submission, {cause}");
                self.add_finding(Condition::Degraded, Subject::Run, message);
            }
        }
    }

    /// Lists the submissions that have not joined, and then the known runs, the latest first.
    pub(super) fn list_identities(&self) -> Vec<RunIdentity> {
        let describe_launch = |launch: LaunchStatus| RunIdentity {
            site: Some(self.job.sites[launch.site].name.clone()),
            start_time: format_past_time(launch.age),
            state: get_launch_state(&launch),
            label: launch.label,
        };
        let views = self.statuses.iter().flat_map(|status| &status.runs);
        let mut runs =
            Vec::from_iter(views.clone().map(|view| (find_run_age(views.clone(), view.run_id), view.run_id)));
        runs.sort();
        runs.dedup();
        let world = (0..self.job.get_world_size()).into();
        let describe_run = |(age, run_id)| {
            let views = || views.clone().filter(move |view| view.run_id == run_id);
            let state = match () {
                () if views().any(|view| !view.run_log.failures.is_empty()) => "failed",
                () if views().any(|view| view.run_log.settled.contains_all(&world)) => "finished",
                () if views().any(|view| !view.heard.is_empty()) => "running",
                () => "silent",
            };
            let label = views().find_map(|view| view.label.clone());
            RunIdentity { site: None, label, start_time: format_past_time(age), state }
        };
        self.list_launches().into_iter().map(describe_launch).chain(runs.into_iter().map(describe_run)).collect()
    }
}
