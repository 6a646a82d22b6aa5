//! The result of a run, as data. Every time is measured from the launch of the processes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::checker::{check_history, derive_traffic_hits};
use crate::history::{FaultRecord, History};
use crate::pair_link::{PairExchanges, measure_pair_exchanges};
use crate::scenario::Scenario;

/// The promise results and measurements of one run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The scenario, with the seed that was used.
    pub scenario: Scenario,
    /// What carried the wide-area traffic.
    pub link_kind: LinkKind,
    /// The length of the run.
    pub duration: Duration,
    /// The checker's result.
    pub check: CheckResult,
    /// The faults that began.
    pub faults: Vec<FaultRecord>,
    /// The labels of faults whose time never came.
    pub pending_faults: Vec<String>,
    /// Times and volumes.
    pub measurements: Measurements,
    /// The exchange times of each direction between two sites, if there are more than two sites.
    pub pair_exchanges: Vec<PairExchanges>,
    /// A hash of everything that happened, in hexadecimal; only in virtual time.
    pub trace_hash: Option<String>,
}

/// What carried the wide-area traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkKind {
    /// The packet-level emulator.
    Emulator,
    /// The delay line, which hides the cost and the loss of single packets.
    DelayLine,
    /// The TCP proxy, which hides window limits, slow start and loss.
    Proxy,
    /// The simulator's model, in virtual time.
    Simulated,
    /// The network between separate machines. The scenario only describes it.
    Real,
}

/// The checker's result.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CheckResult {
    /// One promise result for each of [`Promise::ALL`].
    #[serde(rename = "verdicts")]
    pub promise_results: Vec<PromiseResult>,
    /// The count of received messages that equal the message sent.
    pub verified_message_count: u64,
    /// The bytes of those messages.
    pub verified_bytes: u64,
    /// The count of operations that failed, rightly or not.
    pub failed_operation_count: u64,
    /// The rank and text of the earliest error.
    pub first_error: Option<String>,
}

/// A property that the checker tests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// Each message reaches its matching receive exactly once and intact.
    Delivery,
    /// Messages of a channel match and complete in send order.
    Order,
    /// Values are bit-exact across byte orders.
    BitExactValues,
    /// A failure gives errors on both sides within `failure_timeout` + 3 s, and nothing hangs.
    ErrorsNeverHangs,
    /// Every error has a fault that justifies it.
    NoSpuriousErrors,
    /// Traffic inside a site is unaffected by wide-area failures.
    LocalTraffic,
    /// Relays and ranks stay within their budgets.
    BoundedMemory,
    /// The run has the scenario's expected outcome.
    ExpectedOutcome,
}

/// The result for one promise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PromiseResult {
    /// The promise.
    pub promise: Promise,
    /// How many cases were tested. Zero means that the run did not exercise the promise.
    pub checked_count: u64,
    /// How many cases violated it.
    pub violation_count: u64,
    /// The first few violations.
    pub violations: Vec<Violation>,
}

/// One case that violates a promise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    /// When it happened.
    pub time: Duration,
    /// The ranks, operation and values involved.
    pub message: String,
}

/// Times and volumes of a run. A runner leaves empty what it does not measure.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measurements {
    /// The exchanges that started.
    pub exchanges: Vec<ExchangeRecord>,
    /// What each exchange cost. Only the benchmark's MPI program measures it.
    #[serde(default)]
    pub exchange_costs: Vec<ExchangeCost>,
    /// One sample for each control message.
    pub control_latencies: Vec<LatencySample>,
    /// One timeline for each relay.
    pub relays: Vec<RelayTimeline>,
    /// Resent bytes over time.
    pub resends: Vec<ResendSample>,
    /// The 99th percentile of how late ranks posted their control messages. It grows when they are short of CPU.
    pub send_lateness_p99: Option<Duration>,
    /// The fraction of packets that the emulator delivered more than 2 ms late.
    pub emulator_late_fraction: Option<f64>,
    /// The 99th percentile of how late the emulator delivered packets.
    pub emulator_lateness_p99: Option<Duration>,
    /// The most that the emulator delivered a packet late.
    pub emulator_lateness_max: Option<Duration>,
    /// The rate of other users' traffic during the exchanges, in bits per second each way.
    pub competing_rate: Option<f64>,
    /// The relays' processor time for each GB that one of them forwarded, while they forwarded any.
    pub relay_cpu_seconds_per_gigabyte: Option<f64>,
    /// The launch on `CLOCK_MONOTONIC`, which relates the times of a program's own log to those of the report.
    pub monotonic_launch: Option<Duration>,
    /// Named totals, such as how often each recovery path ran.
    pub counters: std::collections::BTreeMap<String, u64>,
}

/// One exchange.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExchangeRecord {
    /// Its scheduled start.
    pub start: Duration,
    /// The time until its last bulk message was received, or `None` if it did not complete.
    pub duration: Option<Duration>,
    /// The link floor.
    pub floor: Duration,
}

impl ExchangeRecord {
    /// Returns whether the exchange completed, and ran during a part of `interval`.
    pub fn overlaps_interval(&self, interval: std::ops::Range<Duration>) -> bool {
        self.duration.is_some_and(|duration| interval.start < self.start + duration && interval.end > self.start)
    }
}

/// The time that one exchange took from processors and from ranks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExchangeCost {
    /// The processor time of all ranks of each site, in MPI calls and in the library's threads.
    pub site_rank_cpu: Vec<Duration>,
    /// The processor time of the testbed's process.
    pub emulator_cpu: Duration,
    /// The processor time of the library's threads. This and the following fields are means over the ranks.
    pub library_thread_cpu: Duration,
    /// The processor time of the computation between posting and waiting. Without one, the remaining fields are zero too.
    pub computation: Duration,
    /// The time from the start of the exchange until the computation began.
    pub posting: Duration,
    /// The time during the computation in which the rank had no processor.
    pub preemption: Duration,
    /// The time from the end of the computation until the last bulk operation completed.
    pub waiting: Duration,
    /// By rank.
    pub rank_phases: Vec<RankPhases>,
    /// What the machine's processors did until 90% of the ranks had completed.
    pub processor_ticks: ProcessorTicks,
}

/// When one rank finished each phase, from the start of the exchange.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankPhases {
    /// The rank had posted all its bulk operations.
    pub last_post: Duration,
    /// All of those had completed.
    pub completion: Duration,
    /// Sent and received.
    pub payload_bytes: u64,
}

/// The clock ticks of all processors in user code, in the kernel, waiting for a disk, idle, and withheld by a hypervisor.
pub type ProcessorTicks = [u64; 5];

impl ExchangeCost {
    /// Returns the time by which `percent` of the ranks had reached `get_time`.
    pub fn compute_phase_percentile(&self, percent: usize, get_time: fn(&RankPhases) -> Duration) -> Duration {
        let mut times: Vec<Duration> = self.rank_phases.iter().map(get_time).collect();
        times.sort_unstable();
        times.get((times.len() * percent).div_ceil(100).saturating_sub(1)).copied().unwrap_or_default()
    }
}

/// The one-way latency of a control message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencySample {
    /// The scheduled send time.
    pub time: Duration,
    /// The time from then until the receive completed.
    pub latency: Duration,
    /// Whether bulk messages travel between the same two ranks.
    pub shares_bulk_pair: bool,
}

/// The samples of one relay, across its restarts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayTimeline {
    /// The relay's name.
    pub name: String,
    /// Samples in time order.
    pub samples: Vec<RelaySample>,
}

/// The state of a relay at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelaySample {
    /// The time of the sample.
    pub time: Duration,
    /// Bytes sent to the wide area since the launch; it does not decrease at a restart.
    pub forwarded_bytes: u64,
    /// Memory in use, in bytes.
    pub memory_bytes: u64,
    /// Bytes sent with `splice`, in both directions, since the launch. The simulator has none.
    #[serde(default)]
    pub spliced_bytes: u64,
    /// Bytes received from the wide area since the launch. The simulator does not sample them.
    #[serde(default)]
    pub inbound_bytes: u64,
    /// The processor time since the launch. The simulator has none.
    #[serde(default)]
    pub cpu_nanoseconds: u64,
}

/// The resends of all ranks up to one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResendSample {
    /// The time of the sample.
    pub time: Duration,
    /// Payload bytes resent since the launch.
    pub resent_bytes: u64,
}

impl Report {
    /// Checks `history` and creates its report.
    pub fn new(scenario: &Scenario, link_kind: LinkKind, history: &History, measurements: Measurements) -> Self {
        Self {
            scenario: scenario.clone(),
            link_kind,
            duration: history.end,
            check: check_history(scenario, history),
            faults: derive_traffic_hits(scenario, history),
            pending_faults: Vec::new(),
            pair_exchanges: measure_pair_exchanges(scenario, history, &measurements.exchanges),
            measurements,
            trace_hash: None,
        }
    }
}

impl CheckResult {
    /// Returns whether no promise was violated.
    pub fn has_passed(&self) -> bool {
        self.find_first_violation().is_none()
    }

    /// Returns the first violation of the first violated promise.
    pub fn find_first_violation(&self) -> Option<(Promise, &Violation)> {
        self.promise_results
            .iter()
            .find_map(|promise_result| Some((promise_result.promise, promise_result.violations.first()?)))
    }
}

impl Promise {
    /// Every promise, in report order.
    pub const ALL: [Self; 8] = [
        Self::Delivery,
        Self::Order,
        Self::BitExactValues,
        Self::ErrorsNeverHangs,
        Self::NoSpuriousErrors,
        Self::LocalTraffic,
        Self::BoundedMemory,
        Self::ExpectedOutcome,
    ];

    /// Returns the promise's name in reports.
    pub fn get_title(self) -> &'static str {
        match self {
            Self::Delivery => "Exactly once and intact",
            Self::Order => "In send order",
            Self::BitExactValues => "Bit-exact across byte orders",
            Self::ErrorsNeverHangs => "Errors in time, never hangs",
            Self::NoSpuriousErrors => "No spurious errors",
            Self::LocalTraffic => "Local traffic keeps working",
            Self::BoundedMemory => "Bounded memory",
            Self::ExpectedOutcome => "Expected outcome",
        }
    }
}
