//! The parts of the report that `farlink status` prints.

use farlink_proto::{RankSet, RelayStatus, RunTotals};
use serde::Serialize;

/// The severity of a finding, from the least severe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// Nothing is wrong.
    Healthy,
    /// Messages flow, with less redundancy.
    Degraded,
    /// Some messages cannot flow. The job fails if this lasts for `failure_timeout`, unless it is a deadlock.
    Stalled,
    /// No relay answers, so nothing is known.
    Unknown,
    /// The run has a permanent failure.
    Failed,
}

/// The part of the deployment that a finding is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the names are the description")]
pub enum Subject {
    Link,
    Relay,
    Path,
    Pair,
    Drain,
    Run,
}

/// One problem.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    /// Its severity.
    pub condition: Condition,
    /// What it is about.
    pub subject: Subject,
    /// Its description.
    pub message: String,
}

/// One relay, as seen directly or by the relays of other sites.
#[derive(Clone, Debug, Serialize)]
pub struct RelayHealth {
    /// The relay's name.
    pub name: String,
    /// `serving`, `draining`, `drained`, `silent` or `unknown`.
    pub state: &'static str,
    /// Its own report, if it answered.
    pub status: Option<RelayStatus>,
}

/// One direction of a link, as seen by the relays at its source.
#[derive(Clone, Debug, Serialize)]
pub struct LinkHealth {
    /// The names of the source and the destination site.
    pub sites: [String; 2],
    /// The least round-trip time between their relays.
    pub round_trip_seconds: Option<f64>,
    /// The current delivery rate.
    pub bits_per_second: u64,
    /// The relays' estimate of the capacity, at most `max_rate`.
    pub capacity_bits_per_second: u64,
    /// Bytes that wait in the source's ranks.
    pub backlog_bytes: u64,
    /// What limits the rate, unless that is the link or the program.
    pub limit: Option<super::LinkLimit>,
    /// The time since the last two-way progress, if there was any.
    pub progress_age_seconds: Option<f64>,
    /// Whether it has made no progress for 2 s, or for longer on a slow link, or has failed the route test.
    pub is_stalled: bool,
    /// The time until the run fails, while the link is stalled.
    pub seconds_left: Option<u64>,
    /// The protocol of the bulk streams, and their limits.
    pub transport: super::TransportHealth,
}

/// The ranks of the current or the latest run. Each set is a list of first and last world ranks.
#[derive(Clone, Debug, Default, Serialize)]
pub struct RankHealth {
    /// `idle`, `joining`, `running`, `finalizing`, `finished`, `ended` or `not started`.
    pub phase: &'static str,
    /// Whether ranks have ended before they joined, since the latest run.
    pub has_start_failed: bool,
    /// Ranks that are connected to a relay.
    pub connected: RankSet,
    /// Ranks that wait in their site's own `MPI_Init`, which returns once every rank of the site has called it.
    pub initializing: RankSet,
    /// Ranks for which the others wait to join.
    pub missing: RankSet,
    /// In the phase `joining`, the time since the first rank began to wait, at most the relays' uptime.
    pub join_wait_seconds: Option<u64>,
    /// In the phases `finished` and `ended`, the time since the run was last heard.
    pub idle_seconds: Option<u64>,
    /// Ranks that joined and have not finished, and that no relay hears.
    pub silent: RankSet,
    /// Ranks whose payload has no route to some other rank.
    pub unrouted: RankSet,
    /// Ranks that have called finalize.
    pub finalizing: RankSet,
}

/// The totals of one site in the current or the latest run.
#[derive(Clone, Debug, Serialize)]
pub struct SiteTotals {
    /// The site's name.
    pub site: String,
    /// The run that the totals belong to.
    #[serde(skip)]
    pub run_id: u64,
    /// Its totals.
    #[serde(flatten)]
    pub totals: RunTotals,
}

/// Everything that `farlink status` shows.
#[derive(Clone, Debug, Serialize)]
pub struct JobHealth {
    /// The condition of the most severe finding.
    pub condition: Condition,
    /// That finding's message, or a description of a healthy job.
    pub summary: String,
    /// The problems, the most severe first.
    pub findings: Vec<Finding>,
    /// The submissions that have not joined, and then the recent runs, the latest first.
    pub runs: Vec<super::RunIdentity>,
    /// Whether every relay that is heard has reported a test of its routes.
    pub has_route_table: bool,
    /// Whether a rank of a run in progress, named ones included, has connected only after the test of the routes began.
    #[serde(skip)]
    pub has_untested_ranks: bool,
    /// The ranks.
    pub ranks: RankHealth,
    /// The relays, in job file order.
    pub relays: Vec<RelayHealth>,
    /// The link directions whose source has a relay that answered.
    pub links: Vec<LinkHealth>,
    /// The totals of the sites that have a relay that answered.
    pub totals: Vec<SiteTotals>,
    /// The runs with a name, unless the report is about one of them.
    pub named_runs: Vec<super::NamedRunHealth>,
    /// Who waits for whom.
    pub waits: super::WaitHealth,
}
