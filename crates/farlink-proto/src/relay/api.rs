//! The types with which a relay process and an operator observe and control a relay engine.

use std::collections::BTreeSet;
use std::time::Duration;

use farlink_config::{Job, RunLabel, RunName};
use serde::{Deserialize, Serialize};

pub use super::link::{
    LinkReason, LinkState, MAX_UDP_STREAM_COUNT, RateLimit, StreamLimit, TransportReason, TransportStatus,
    compute_max_tcp_stream_count,
};
pub use super::routes::row::{PathState, RouteReport, RouteRow};
pub use super::run::site_end::SiteEnd;
use crate::{
    CampaignRequest, CampaignView, CloseReason, Launch, RankSet, RunLog, RunTotals, SignalRequest, Startup, WireError,
};

/// The most runs with a name that a set of relays serves at once.
pub const MAX_NAMED_RUN_COUNT: usize = 32;

/// The progress of a drain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DrainState {
    /// In service.
    #[default]
    Serving,
    /// Traffic is moving to other relays.
    Draining,
    /// Ranks and peers avoid this relay and it holds no payload, so it can stop without causing a resend.
    Drained,
}

/// The reason why a relay refuses a connection.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's message describes its fields")]
pub enum Refusal {
    /// The protocol versions differ.
    #[error("the protocol versions differ: the relay has version {relay} and its client has version {client}")]
    VersionMismatch { relay: u32, client: u32 },
    /// The job files differ. `settings` is the relay's `Job::list_shared_settings`.
    #[error("the job files differ")]
    JobMismatch { settings: Vec<(String, String)> },
    /// The address leads to another relay, or to the other address of this one.
    #[error("the address leads to the wrong listener, which belongs to relay {relay:?}")]
    WrongListener { relay: String },
    /// Another live process has the same rank.
    #[error("another running process is attached as rank {rank}")]
    RankInUse { rank: u32 },
    /// A member of a running job has the same rank, and has been silent for less than `failure_timeout`.
    #[error("a running job keeps its silent rank {rank} for up to failure_timeout")]
    RankReserved { rank: u32 },
    /// Like `RankReserved`, and another relay has confirmed that the run is silent. The client must not join elsewhere.
    #[error("{}", Self::RankReserved { rank: *rank })]
    RunPaused { rank: u32 },
    /// A member of a failed run has returned while the client's submission was waiting. The client keeps dialing.
    #[error("rank {rank} of a failed run has yet to end")]
    RunEnding { rank: u32 },
    /// These declared failures exclude the client from its run, and the site has been submitted again.
    #[error("this rank has failed, and its site has been submitted again")]
    RankFailed { failures: Vec<crate::Failure> },
    /// All ranks of another submission of the site wait to join.
    #[error("another submission of this site is waiting to join; end its ranks, and submit the site again")]
    SubmissionWaiting,
    /// Like `SubmissionWaiting`, but the client's submission has the lower id, and wins if each holds some relays.
    #[error("{}", Self::SubmissionWaiting)]
    SubmissionContested,
    /// The client's submission lacks a rank, and another submission of the site is complete.
    #[error("this submission of the site lacked a rank, and a later submission has replaced it")]
    SubmissionReplaced,
    /// Another submission of the site waits too, and lacks a rank. The client keeps dialing.
    #[error("two submissions of this site wait to join, and the first that has all of its ranks is admitted")]
    SubmissionsIncomplete,
    /// Two live processes have the name `relay`, and this is not the one in use.
    #[error("two processes run as relay {relay:?}, and the other one is in use; stop the one that was replaced")]
    RelayInUse { relay: String },
    /// The client's run would exceed [`MAX_NAMED_RUN_COUNT`].
    #[error("the relays serve {limit} named runs, which is their limit; submit this run when one of them has ended")]
    TooManyRuns { limit: usize },
    /// The client's run would exceed the relay's limit on open files.
    #[error(
        "with this run, {client_count} ranks would connect to the relay, and its limit on open files permits {limit}; \
         submit this run when another has ended, or raise `ulimit -Hn` on the gateway"
    )]
    TooManyClients { client_count: usize, limit: usize },
}

/// The reason why a connection to a relay failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum ConnectError {
    /// The transport or the authentication failed.
    #[error("{0}")]
    Closed(CloseReason),
    /// The relay refused the connection.
    #[error("{0}")]
    Refused(Refusal),
    /// The relay did not answer.
    #[error("no answer")]
    Timeout,
    /// This relay cannot dial its peer, and has just refused a client that may be that peer. A relay behind a one-way
    /// firewall has no other sign that its peers have another secret, job file or version.
    #[error("this site refuses connections {0}")]
    InboundRefused(String),
}

impl From<WireError> for ConnectError {
    fn from(error: WireError) -> Self {
        Self::Closed(CloseReason::Transport(error.to_string()))
    }
}

impl ConnectError {
    /// Returns whether only a change of the job file, the secret or the software can remove the error. Any client can
    /// provoke `InboundRefused`, so that is no proof.
    pub fn is_misconfiguration(&self) -> bool {
        matches!(
            self,
            Self::Closed(CloseReason::Authentication)
                | Self::Refused(Refusal::VersionMismatch { .. } | Refusal::JobMismatch { .. })
        )
    }

    /// Returns the error's text, with each key in which the refusing relay's job file differs from `job`.
    pub fn describe_error(&self, job: &Job) -> String {
        let Self::Refused(Refusal::JobMismatch { settings }) = self else { return self.to_string() };
        let describe_difference = |(key, own_value): (String, String)| {
            let (_, value) = settings.iter().find(|(other_key, value)| *other_key == key && *value != own_value)?;
            Some(format!("{key} ({value} at that relay, {own_value} here)"))
        };
        let differences: Vec<_> = job.list_shared_settings().into_iter().filter_map(describe_difference).collect();
        // A relay passes on the error of its own dial, and the reader's copy may be the one that the refuser has.
        if differences.is_empty() { self.to_string() } else { format!("{self} in {}", differences.join(" and ")) }
    }
}

/// A request from `farlink status`, `check`, `drain`, `signal`, `launch` or `exec`. The relay answers each with its [`RelayStatus`].
///
/// Add a variant only at the end, so that a relay can tell a submission of another release from a query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperatorRequest {
    /// Changes nothing.
    GetStatus,
    /// Starts or ends the operator's drain. A drain for another reason continues.
    SetDrain(bool),
    /// Reports that a supervised process ended. If it had joined and not finalized, this is a declared failure.
    ReportExit {
        /// World rank.
        rank: u32,
        /// The value of `RankOptions::supervisor`.
        supervisor: u64,
        /// A description, such as `exit status 3`.
        status: String,
    },
    /// Reports that a supervised process has ended after a failure, and asks for [`RelayStatus::site_end`].
    AwaitSiteEnd {
        /// The last run that the process has joined.
        run_id: u64,
        /// World rank.
        rank: u32,
        /// The exit status of the process.
        code: u8,
    },
    /// Fills both directions of every link with padding for this long, at most 10 s, or until they carry payload.
    SendPadding(Duration),
    /// Reports that a supervised process waits in its site's own `MPI_Init`. The report expires unless it is repeated.
    ReportInitialization {
        /// World rank.
        rank: u32,
    },
    /// Reports that the supervisor of a site's first rank is alive, until that rank connects.
    ReportLaunch(Launch),
    /// Reports that a supervised process ended before it connected. Sites with a label keep waiting for a new one.
    ReportEarlyExit {
        /// World rank.
        rank: u32,
        /// A description, such as `exit status 3`.
        status: String,
        /// The supervisor's start.
        launch: Launch,
    },
    /// Reports a launch whose ranks do not fit the site. It has no valid rank, so it says nothing about any submission.
    ReportInvalidLaunch {
        /// A description of the exit, with its cause.
        status: String,
        /// The supervisor's start.
        launch: Launch,
    },
    /// Reports that a supervised script failed after one of its programs had finalized. That counts as a failed start
    /// only while ranks wait for a next run.
    ReportScriptFailure {
        /// The supervisor's start.
        launch: Launch,
        /// World rank.
        rank: u32,
        /// A description, such as `exit status 3`.
        status: String,
    },
    /// Makes every relay test its routes, unless a request with this id has done so. Repeat it until the rows in
    /// [`RelayStatus::routes`] have the id.
    TestRoutes {
        /// A random number.
        test_id: u32,
    },
    /// See [`RelayEngine::monitor_routes`](crate::RelayEngine::monitor_routes).
    MonitorRoutes,
    /// Returns this text as the only annotation. A long one tests full-size packets in both directions.
    Echo(String),
    /// Returns only this run, with [`RunStatus::rank_totals`].
    GetRankTotals {
        /// The value of [`RunStatus::run_id`].
        run_id: u64,
    },
    /// Stores a notice of `farlink launch`, and asks for [`RelayStatus::campaign`].
    ExchangeNotices(Box<CampaignRequest>),
    /// Adds signals to the log of a run.
    SendSignals {
        /// The value of [`RunStatus::run_id`].
        run_id: u64,
        /// One for each site whose ranks get a signal.
        signals: Vec<SignalRequest>,
    },
    /// Like `ReportExit`, for a process whose script keeps running. It names the run, because the script may start another.
    ReportExitBehindScript {
        /// The run that the process has joined.
        run_id: u64,
        /// World rank.
        rank: u32,
    },
}

/// A change that is worth a log line.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "`relay` is an index into `Job::relays`, and `site` into `Job::sites`")]
pub enum RelayEvent {
    /// A peer relay is heard, for the first time or after a silence.
    PeerUp { relay: usize },
    /// A peer relay is silent, and traffic avoids it.
    PeerDown { relay: usize },
    /// Dialing a peer relay fails, for another reason than before.
    PeerUnreachable { relay: usize, error: ConnectError },
    /// The link to another site has changed its state.
    LinkChanged { site: usize, state: LinkState, reason: LinkReason },
    /// The protocol toward another site, or the reason for it, has changed.
    TransportChanged { site: usize, status: TransportStatus },
    /// [`LinkStatus::limit`] has changed.
    RateLimitChanged { site: usize, limit: Option<RateLimit> },
    /// This relay refused a connection.
    Refused(Refusal),
    /// A frame from this relay has failed a checksum at the world rank `rank`.
    CorruptDelivery { rank: u32 },
    /// The drain state changed.
    DrainChanged(DrainState),
    /// The relay learned a declared failure.
    Failure { run_name: Option<RunName>, failure: crate::Failure },
}

/// Counters and gauges of a relay engine. Byte counts are frame bytes, without TLS or packet headers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayStatistics {
    /// Bulk bytes forwarded to other sites.
    pub outbound_bytes: u64,
    /// Bytes that compression had removed from the frames for other sites.
    pub saved_bytes: u64,
    /// Bulk bytes forwarded to this site's ranks.
    pub inbound_bytes: u64,
    /// Control frames forwarded in either direction.
    pub control_frames: u64,
    /// Payload bytes whose byte order was converted.
    pub converted_bytes: u64,
    /// Frames dropped for lack of a route or of memory, except join frames for a rank that has not connected.
    pub dropped_frames: u64,
    /// Frames that failed a checksum or were malformed, here or at the rank to which this relay delivered them.
    pub corrupt_frames: u64,
    /// Grants that a rank did not use in time.
    pub expired_grants: u64,
    /// Wide-area connections that were closed because they made no progress.
    pub replaced_connections: u64,
    /// Transitions of a peer relay from heard to silent.
    pub peer_suspicions: u64,
    /// Gauge: bytes that are queued, or written to a bulk connection and not yet confirmed by the next hop.
    pub held_bytes: u64,
    /// The maximum of `held_bytes`.
    pub peak_held_bytes: u64,
    /// Gauge: the memory that the relay divides among its queues and windows at present.
    #[serde(default)]
    pub memory_budget_bytes: u64,
}

/// A relay's view of a relay at another site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    /// Index into `Job::relays`.
    pub relay: usize,
    /// The `wan_address` that this relay dials, which other copies of the job file need not share.
    pub address: String,
    /// Whether it is heard now.
    pub is_live: bool,
    /// The time since its last heartbeat, if there was any.
    pub heartbeat_age: Option<Duration>,
    /// Whether it is draining or drained.
    pub is_draining: bool,
    /// The ranks that it reports as attached.
    pub attached: RankSet,
    /// The smoothed round-trip time, once measured.
    pub round_trip_time: Option<Duration>,
    /// Established connections that this relay dialed.
    pub outbound_connections: usize,
    /// Established connections that the peer dialed.
    pub inbound_connections: usize,
    /// The bulk streams among those connections.
    pub stream_count: usize,
    /// Whether one of them uses QUIC. Those that were dialed while the link was slow use TCP in any job.
    pub has_udp_stream: bool,
    /// For how long this relay has dialed QUIC streams to it without success.
    pub udp_dial_duration: Option<Duration>,
    /// Bulk bytes, padding included, that the peer's current process has read from this relay.
    pub delivered_bytes: u64,
    /// Bulk bytes, padding included, that this relay has read from the peer.
    pub received_bytes: u64,
    /// For how long the route tests have found the path to the live peer lost.
    pub blocked_duration: Option<Duration>,
    /// The last failure to dial it, unless a later attempt succeeded.
    pub error: Option<ConnectError>,
}

/// A relay's view of the link to another site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkStatus {
    /// Index into `Job::sites`.
    pub site: usize,
    /// This relay's pacing rate, in bytes per second.
    pub pacing_rate: u64,
    /// The estimated capacity of the link for all of this site's relays, in bytes per second.
    pub capacity: u64,
    /// The recent delivery rate of all of this site's relays, in bytes per second.
    pub delivery_rate: u64,
    /// The measured queueing delay toward that site.
    pub queue_delay: Duration,
    /// Bytes that wait in ranks for this relay. A rank offers the same bytes to each relay that it uses.
    pub backlog_bytes: u64,
    /// What limited this relay in its last second of transfers, unless that was the link or the program.
    pub limit: Option<RateLimit>,
    /// The time since the last two-way progress, if there was any.
    pub progress_age: Option<Duration>,
    /// For how long a rank has waited for the acknowledgment of payload, while no rank of this relay got one.
    pub payload_wait: Option<Duration>,
    /// The protocol of the bulk streams, and their limits.
    pub transport: TransportStatus,
}

/// Traffic that has stopped. It only informs operators, and decides nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    /// The relay that sees it, as an index into `Job::relays`.
    pub observer: usize,
    /// What has stopped.
    pub subject: StallSubject,
    /// For how long.
    pub duration: Duration,
}

/// What a [`Stall`] is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are world ranks")]
pub enum StallSubject {
    /// Messages do not pass between `source`, which is attached to the observer, and `destination` at its site.
    Pair { source: u32, destination: u32 },
}

/// A relay's view of one run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunStatus {
    /// The run id.
    pub run_id: u64,
    /// The label of its ranks. A relay that has heard none of them may not know it.
    pub label: Option<RunLabel>,
    /// Whether a submission that may have the same label was launched after the run, which had ended.
    pub is_superseded: bool,
    /// A lower bound of the time since the run began.
    pub age: Duration,
    /// The time since the relay last heard of the run.
    pub idle_time: Duration,
    /// The ranks of all sites that are heard now.
    pub heard: RankSet,
    /// Declared failures and finalization.
    #[serde(rename = "ledger")]
    pub run_log: RunLog,
    /// The totals of this relay's site, if the relay has heard any of its ranks.
    pub totals: Option<RunTotals>,
    /// The last totals of each of those ranks. Empty unless the request was [`OperatorRequest::GetRankTotals`].
    pub rank_totals: Vec<(u32, RunTotals)>,
    /// The waits of each site of which the relay knows any. A route test brings those of other relays up to date.
    pub waits: Vec<crate::waits::SiteWaits>,
}

/// A relay's view of one run name with one set of rank counts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunNameStatus {
    /// Absent for the runs without a name.
    pub name: Option<RunName>,
    /// Indexed like `Job::sites`.
    pub rank_counts: Vec<u32>,
    /// The time since a rank, `farlink exec` or `farlink launch` last used it at any relay.
    pub idle_time: Duration,
    /// Whether a run is in progress, or may resume.
    pub is_running: bool,
}

/// Everything that a relay reports to an operator. Its ranks and runs are those with the request's run name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayStatus {
    /// Index into `Job::relays`.
    pub relay: usize,
    /// The time since the relay started.
    pub uptime: Duration,
    /// The progress of a drain.
    pub drain_state: DrainState,
    /// The reasons for the drain.
    pub drain_reasons: Vec<String>,
    /// The ranks of all sites that this relay can reach, whether they have joined or not.
    pub reachable: RankSet,
    /// The ranks that have not yet joined a run.
    pub startup: Startup,
    /// For how long this relay has known, without a gap, of ranks that wait to join.
    pub join_wait_time: Option<Duration>,
    /// The ranks that last waited to join, and the time since, unless a run has followed.
    pub last_wait: Option<(RankSet, Duration)>,
    /// The last refusal of a process of this site for its job file, release or secret, or for a limit, and the time
    /// since, unless a rank has been admitted after it.
    pub last_mismatch: Option<(String, Duration)>,
    /// Recent runs, the most recently active first.
    pub runs: Vec<RunStatus>,
    /// The run names that the relay knows, and the runs without a name.
    pub run_names: Vec<RunNameStatus>,
    /// Absent unless the request was [`OperatorRequest::AwaitSiteEnd`].
    pub site_end: Option<SiteEnd>,
    /// Absent unless the request was [`OperatorRequest::ExchangeNotices`].
    pub campaign: Option<CampaignView>,
    /// The sites of which the relay has just heard a `farlink launch` that has not stopped, by index into `Job::sites`.
    /// A launch whose ranks run is heard too rarely to be listed throughout.
    pub launching_sites: BTreeSet<usize>,
    /// The relays of the other sites.
    pub peers: Vec<PeerStatus>,
    /// The links to the other sites.
    pub links: Vec<LinkStatus>,
    /// The longest stall of this relay's ranks.
    pub stalls: Vec<Stall>,
    /// The routes that have carried payload.
    pub routes: RouteReport,
    /// Counters and gauges.
    pub statistics: RelayStatistics,
    /// Sensor readings and similar lines, as set by the relay process.
    pub annotations: Vec<String>,
}
