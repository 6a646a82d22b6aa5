//! The runs that share the relays with the selected one.

use std::sync::Arc;

use farlink_config::{Job, RunName};
use farlink_proto::{OperatorRequest, RelayStatus, RunNameStatus};
use serde::Serialize;

use super::{Answer, Condition, Finding, JobHealth, Subject, Surveyor};

/// The latest run or submission with one name.
#[derive(Clone, Debug, Serialize)]
pub struct NamedRunHealth {
    /// The value of `--run`.
    pub name: RunName,
    /// The rank count of each site, in job file order.
    pub rank_counts: Vec<u32>,
    /// The condition that `farlink status --run` reports.
    pub condition: Condition,
    /// The summary of that report.
    pub summary: String,
    /// The findings of that report, if the run is in progress or waits to join.
    #[serde(skip)]
    current_findings: Vec<Finding>,
    #[serde(skip)]
    has_untested_ranks: bool,
}

impl NamedRunHealth {
    /// Summarizes the `health` of `run`, if it has a name.
    pub(super) fn summarize_run(run: RunNameStatus, health: JobHealth) -> Option<Self> {
        let JobHealth { condition, summary, findings, ranks, has_untested_ranks, .. } = health;
        // `is_running` is false while all ranks of one site are between two connections.
        let is_current =
            (run.is_running || matches!(ranks.phase, "joining" | "running")) && condition != Condition::Failed;
        Some(Self {
            name: run.name?,
            rank_counts: run.rank_counts,
            condition,
            summary,
            current_findings: if is_current { findings } else { Vec::new() },
            has_untested_ranks: has_untested_ranks && is_current,
        })
    }
}

/// Returns the run names in `answers`, sorted by name. Of the rank counts of one name, those in use come first.
pub fn list_run_names(answers: &[Option<Answer>]) -> Vec<RunNameStatus> {
    merge_run_names(answers.iter().flatten().flatten())
}

/// Like [`list_run_names`], for `statuses`.
pub(crate) fn merge_run_names<'a>(statuses: impl Iterator<Item = &'a RelayStatus>) -> Vec<RunNameStatus> {
    let mut views = Vec::from_iter(statuses.flat_map(|status| &status.run_names));
    views.sort_by_key(|view| (&view.name, !view.is_running, view.idle_time));
    let mut names: Vec<RunNameStatus> = Vec::new();
    for view in views {
        if !names.iter().any(|known| (&known.name, &known.rank_counts) == (&view.name, &view.rank_counts)) {
            names.push(view.clone());
        }
    }
    names
}

impl Surveyor {
    /// Returns the surveyor of `run`, unless a relay has reported invalid rank counts.
    pub fn select_run(&self, run: &RunNameStatus) -> Option<Self> {
        let job = self.job.derive_run_job(run.name.as_ref(), &run.rank_counts)?;
        Some(Self { job: Arc::new(job), ..self.clone() })
    }

    /// Takes the rank counts of a named run from the relays, so that any copy of the job file selects that run.
    pub fn adopt_rank_counts(&self) -> Self {
        let names = self.job.run_name.as_ref().map(|_| list_run_names(&self.collect_answers())).unwrap_or_default();
        let run = names.iter().find(|run| run.name == self.job.run_name);
        run.and_then(|run| self.select_run(run)).unwrap_or_else(|| self.clone())
    }

    /// Returns this run's part of the route test in `answers`, which are about another run. A test covers all runs.
    pub fn repeat_survey(&self, answers: &[Option<Answer>]) -> Vec<Option<Answer>> {
        let mut new_answers =
            self.ask_relays(&OperatorRequest::GetStatus, |relay| matches!(answers[relay], Some(Ok(_))));
        for (new_answer, answer) in new_answers.iter_mut().zip(answers) {
            match (&mut *new_answer, answer) {
                (Some(Ok(new_status)), Some(Ok(status))) => new_status
                    .routes
                    .rows
                    .retain(|row| status.routes.rows.iter().any(|tested| tested.relay == row.relay)),
                (None, _) => new_answer.clone_from(answer),
                _ => {}
            }
        }
        new_answers
    }

    /// Evaluates each named run in `answers`, which are the result of [`test_routes`](Self::test_routes), unless this
    /// surveyor selects one of them.
    pub fn evaluate_named_runs(&self, answers: &[Option<Answer>]) -> Vec<NamedRunHealth> {
        let mut names = if self.job.run_name.is_none() { list_run_names(answers) } else { Vec::new() };
        names.dedup_by(|later, earlier| later.name == earlier.name);
        let evaluate_run = |run: RunNameStatus| {
            let surveyor = run.name.as_ref().and_then(|_| self.select_run(&run))?;
            NamedRunHealth::summarize_run(
                run,
                JobHealth::evaluate_answers(&surveyor.job, &surveyor.repeat_survey(answers)),
            )
        };
        names.into_iter().filter_map(evaluate_run).collect()
    }
}

impl JobHealth {
    /// Lists `named_runs`, and adds the problems of those in progress, so that `Healthy` holds for all runs. They count as
    /// `Degraded`, because a job script takes a worse condition for that of its own run.
    pub fn add_named_runs(&mut self, named_runs: Vec<NamedRunHealth>) {
        let common_findings = self.findings.clone();
        for NamedRunHealth { name, current_findings, .. } in &named_runs {
            let is_common = |finding: &Finding| {
                matches!(finding.subject, Subject::Relay | Subject::Drain)
                    || (finding.subject == Subject::Link && self.links.iter().any(|link| link.is_stalled))
                    || (finding.subject != Subject::Run && common_findings.contains(finding))
            };
            for Finding { condition, subject, message } in
                Vec::from_iter(current_findings.iter().filter(|finding| !is_common(finding)))
            {
                let message = match condition {
                    Condition::Stalled => format!("run {name} is stalled: {message}"),
                    _ => format!("in run {name}, {message}"),
                };
                self.add_finding(Finding { condition: Condition::Degraded, subject: *subject, message });
            }
        }
        self.has_untested_ranks |= named_runs.iter().any(|run| run.has_untested_ranks);
        self.named_runs = named_runs;
    }
}

/// Returns whether `run` has the name and the rank counts of `job`.
pub fn is_run_of_job(run: &RunNameStatus, job: &Job) -> bool {
    run.name == job.run_name && run.rank_counts == job.list_rank_counts()
}
