//! The body of a launcher's notice.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Outcome;
use crate::offer::Offer;

/// The end of a site's command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub attempt_id: u64,
    pub has_succeeded: bool,
    /// Why the attempt does not finish the campaign. It is present unless `has_succeeded`.
    pub fault: Option<Outcome>,
    /// The outcome if every site succeeds, after a rank has got a signal that no relay has requested.
    pub observed_signal: Option<Outcome>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Status {
    /// The launchers whose notices this one has read, each with whether that launcher had stopped.
    pub known_launchers: Vec<(u64, bool)>,
    pub deadline_margin: Duration,
    pub deadline_signal: i32,
    /// Present while the launcher waits for an agreement.
    pub offer: Option<Offer>,
    /// The last proposal, which remains during and after its attempt.
    pub proposal_id: Option<u64>,
    pub is_running: bool,
    /// Whether the site does not hear some site, after its launcher has started an attempt.
    pub is_cut: bool,
    /// The newest checkpoint that the site has listed beside the command of that attempt, or 0.
    pub newest_checkpoint: u64,
    /// The report on the last attempt whose command has ended.
    pub report: Option<Report>,
    /// The launcher's outcome, and the launchers that must stop with it. Later submissions are not among those.
    pub stop: Option<(Outcome, Vec<u64>)>,
}

impl Status {
    pub fn find_report(&self, attempt_id: u64) -> Option<&Report> {
        self.report.as_ref().filter(|report| report.attempt_id == attempt_id)
    }

    /// Returns whether the launcher has started the attempt `attempt_id`, or would start it.
    pub fn takes_part(&self, attempt_id: u64) -> bool {
        self.find_report(attempt_id).is_some() || (self.proposal_id == Some(attempt_id) && self.stop.is_none())
    }
}

/// A [`Status`], and the time until its site's deadline. A duration needs no agreement of the sites' clocks.
pub(crate) type NoticeBody = (Status, Option<Duration>);
