//! What identifies the start of a site's ranks, and why the submissions of two sites may not form a run.

use std::time::Duration;

use farlink_config::RunLabel;
use serde::{Deserialize, Serialize};

/// The start of a `farlink exec`, or of a rank that has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Launch {
    /// The value of `RankOptions::supervisor`, or else the rank's incarnation.
    pub id: u64,
    /// A digest of the launcher's id for all ranks of the site, if `farlink exec` has found one.
    pub submission: Option<u64>,
    /// The label of the run that the ranks ask for.
    pub label: Option<RunLabel>,
    /// The time since the start.
    pub age: Duration,
}

/// The latest launch of a site, if no run has followed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaunchStatus {
    /// Index into `Job::sites`.
    pub site: usize,
    /// See [`Launch::label`].
    pub label: Option<RunLabel>,
    /// The time since the start.
    pub age: Duration,
    /// The time since the launch was last known to be alive.
    pub idle_time: Duration,
    /// Whether its end is known.
    pub has_ended: bool,
}

/// A rank that has ended before it joined.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StartFailure {
    pub rank: u32,
    /// A description, such as `exit status: 3`.
    pub status: String,
}

/// What a relay tells the other relays about the launches of its site. Ages are relative to the time of the report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LaunchReport {
    pub latest: Option<LaunchStatus>,
    /// The latest failed start. Launches that are older than the duration have waited for it.
    pub failure: Option<(Duration, StartFailure)>,
    /// The time since the latest run was heard, if that run may still be alive.
    pub run_idle_time: Option<Duration>,
}

/// The launches of two other sites that have unequal labels.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LabelMismatch {
    /// The first ranks of both sites, each with its label.
    pub labels: [(u32, Option<RunLabel>); 2],
    /// The mismatch concerns only a launch that is older than this duration.
    pub cutoff_age: Duration,
    /// Whether both launches have ended, so that neither can send a rejection.
    pub has_ended: bool,
}

/// Why a waiting submission must end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Rejection {
    /// Two ranks, each with its label.
    UnequalLabels([(u32, Option<RunLabel>); 2]),
    /// The submission has no label, and was launched before this failure at another site.
    FailedStart(StartFailure),
}
