//! The exit status of a launch, and the object of `--json`.

use farlink_campaign::{Attempt, Outcome, OutcomeKind};
use farlink_config::Job;
use serde::Serialize;

#[derive(Serialize)]
pub struct Summary<'a> {
    pub outcome: &'static str,
    pub exit_status: u8,
    /// Whether the campaign continues if every site is submitted again, without any repair.
    pub submit_again: bool,
    pub message: &'a str,
    /// The site that has caused the end.
    pub site: Option<&'a str>,
    /// Whether a rank has aborted the job.
    pub aborted: bool,
    /// The attempts of this launch.
    pub attempts: Vec<AttemptSummary>,
    /// The relays of this site whose jobs end before the launch's deadline.
    pub early_relays: Vec<&'a str>,
}

#[derive(Serialize)]
pub struct AttemptSummary {
    pub attempt: u64,
    pub checkpoint: u64,
    pub label: String,
    /// The failure after which the sites tried to restart.
    pub failure: Option<String>,
}

impl AttemptSummary {
    pub fn new(job: &Job, attempt: Attempt) -> Self {
        let label = attempt.create_label(job.run_name.as_ref()).as_str().to_owned();
        Self { attempt: attempt.number, checkpoint: attempt.checkpoint, label, failure: None }
    }
}

impl<'a> Summary<'a> {
    /// Describes `outcome` at `own_site`, without attempts and relays.
    pub fn from_outcome(job: &'a Job, own_site: usize, outcome: &'a Outcome) -> Self {
        use OutcomeKind::*;
        let (name, exit_status) = match outcome.kind {
            Finished => ("finished", 0),
            Duplicate => ("duplicate", 1),
            SiteFailed { site } | Aborted { site } if site == own_site => ("this_site_failed", 3),
            Cancelled { site } if site == own_site => ("cancelled", 8),
            SiteFailed { .. } | Aborted { .. } | Cancelled { .. } => ("other_site_failed", 4),
            LinkFailed => ("link_failed", 5),
            NoCheckpoint => ("no_checkpoint", 6),
            Signaled => ("signaled", 7),
            Deadline => ("deadline", 75),
            TooFewNodes { .. } => ("too_few_nodes", 76),
        };
        let site = match outcome.kind {
            SiteFailed { site } | Aborted { site } | Cancelled { site } | TooFewNodes { site } => job.sites.get(site),
            _ => None,
        };
        Self {
            outcome: name,
            exit_status,
            submit_again: outcome.requests_successor(),
            message: &outcome.message,
            site: site.map(|site| site.name.as_str()),
            aborted: matches!(outcome.kind, Aborted { .. }),
            attempts: Vec::new(),
            early_relays: Vec::new(),
        }
    }
}
