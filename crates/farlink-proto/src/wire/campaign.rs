//! What the `farlink launch` processes of a campaign exchange through the relays, which do not interpret it.

use std::time::Duration;

use farlink_config::RunLabel;
use serde::{Deserialize, Serialize};

use crate::{RunLog, SignalRequest};

/// The complete state of one `farlink launch`. Its author repeats it, so a relay may lose it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// Index into `Job::sites`.
    pub site: usize,
    /// The id of the process.
    pub author: u64,
    /// A notice replaces those of its author with a lower number.
    pub sequence: u64,
    /// Whether the process has its outcome, and starts no further attempt.
    pub has_stopped: bool,
    /// The encoded state.
    pub body: Vec<u8>,
}

/// The request of a `farlink launch` to a relay of its site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CampaignRequest {
    /// The notice to store and to pass on.
    pub notice: Notice,
    /// The label of the current attempt.
    pub label: Option<RunLabel>,
    /// Signals for the ranks of the run with `label`.
    pub signals: Vec<SignalRequest>,
    /// The label of an attempt whose command has ended at this site. Ranks that are left of it count as failed.
    pub ended_label: Option<RunLabel>,
}

/// The answer to a [`CampaignRequest`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CampaignView {
    /// The index of the answering relay into `Job::relays`.
    pub relay: usize,
    /// The notices of all sites, each with the time since its arrival.
    pub notices: Vec<(Duration, Notice)>,
    /// The other sites of which the relay hears a relay.
    pub linked_sites: Vec<usize>,
    /// The request's label and the log of its latest run, if ranks have joined. It also has the failures and signals of
    /// earlier runs with that label.
    pub run: Option<(RunLabel, RunLog)>,
    /// The id of that run, or 0.
    pub run_id: u64,
    /// The time since any relay has heard a rank of this site in that run, according to the reports that this relay has.
    /// Absent if it has none: a restarted relay may not know that the ranks have finalized.
    pub site_silence: Option<Duration>,
    /// The same for the rank of this site that has been silent longest. Absent if the reports lack a rank.
    pub max_rank_silence: Option<Duration>,
    /// The age and the label of each run of which the relay has had a rank.
    pub run_labels: Vec<(Duration, Option<RunLabel>)>,
    /// For a request with a run name: the age of each run that has neither a name nor a label.
    pub unnamed_run_ages: Vec<Duration>,
    /// The age and the label of the latest submissions that no run has followed.
    pub submission_labels: Vec<(Duration, Option<RunLabel>)>,
    /// The label and the description of this site's latest labelled rank that has ended before its join.
    pub early_exit: Option<(RunLabel, String)>,
    /// The time until the relay's own batch job ends, if the relay knows it.
    pub relay_time_left: Option<Duration>,
}
