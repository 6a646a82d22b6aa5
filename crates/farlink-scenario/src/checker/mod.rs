//! The history checker. It knows only the promises, what the applications saw and when each fault was active.

mod carrier;
mod deadlines;
mod delivery;
mod errors;
mod intervals;
mod links;
mod operations;
mod outages;
mod stalls;

use std::time::Duration;

use farlink_config::Job;

pub use self::links::compute_min_rate;
use self::operations::{Record, Records};
use self::outages::Outages;
pub use self::stalls::compute_stall_deadline;
use crate::fault::Fault;
use crate::fault_entry::Action;
use crate::history::{FaultRecord, History, Operation, Outcome};
use crate::report::{CheckResult, Promise, PromiseResult, Violation};
use crate::scenario::{ExpectedOutcome, Link, Scenario};

/// How many violations of one promise are described. All are counted.
const MAX_DESCRIBED_VIOLATION_COUNT: usize = 10;
/// A relay may exceed `relay_memory` by this many bytes for each rank of the job.
const RELAY_BYTES_PER_RANK: u64 = 32 << 10;
/// Without a `relay_memory`, a relay may exceed `Job::BASE_RELAY_MEMORY` by this multiple of its share of what its links hold
/// beyond `BASE_BYTES_IN_FLIGHT`.
const MEMORY_GROWTH_FACTOR: f64 = 8.0;
const BASE_BYTES_IN_FLIGHT: f64 = 60e6;
/// Without a `send_buffer`, a rank may exceed `Job::BASE_SEND_BUFFER` by this multiple of what one link holds beyond that.
const SEND_BUFFER_GROWTH_FACTOR: f64 = 2.0;
/// A rank fills that limit exactly, and derives it from a measured rate × round trip, which may be this multiple of the true one.
const MEASUREMENT_FACTOR: f64 = 1.05;

impl Scenario {
    /// Returns the most bytes that a relay may use.
    pub fn compute_relay_memory_limit(&self) -> u64 {
        self.compute_relay_memory().saturating_add(RELAY_BYTES_PER_RANK * u64::from(self.get_world_size()))
    }

    /// Returns `relay_memory`, or the most that its default may be on the scenario's links.
    pub fn compute_relay_memory(&self) -> u64 {
        // A relay is sized for the failure of one sibling, and each further fault of a relay, or cut, may remove another.
        let relay_faults = self
            .faults
            .iter()
            .filter(|fault| fault.relay.is_some() || fault.gateway.is_some() || fault.action == Action::Cut);
        let fault_count: usize = relay_faults.map(|fault| fault.repeat.map_or(1, |count| count as usize)).sum();
        let relay_count = self.sites.iter().map(|site| site.relays).min().unwrap_or(1);
        let survivor_count = relay_count.saturating_sub(fault_count.max(1)).max(1);
        let bytes_in_flight = self.compute_bytes_in_flight() * (self.sites.len() - 1) as f64 / survivor_count as f64;
        let growth = (MEMORY_GROWTH_FACTOR * (bytes_in_flight - BASE_BYTES_IN_FLIGHT)) as u64;
        self.relay_memory.unwrap_or(Job::BASE_RELAY_MEMORY.saturating_add(growth).min(Job::MAX_DEFAULT_RELAY_MEMORY))
    }

    /// Returns `send_buffer`, or the most that its default may be on the scenario's links.
    fn compute_send_buffer(&self) -> u64 {
        let excess = MEASUREMENT_FACTOR * self.compute_bytes_in_flight() - Job::BASE_SEND_BUFFER as f64;
        let growth = (SEND_BUFFER_GROWTH_FACTOR * excess) as u64;
        self.send_buffer.unwrap_or(Job::BASE_SEND_BUFFER.saturating_add(growth).min(Job::MAX_DEFAULT_SEND_BUFFER))
    }

    /// Returns the greatest rate × round trip of a link.
    fn compute_bytes_in_flight(&self) -> f64 {
        let added_delay: Duration = self.faults.iter().filter_map(|fault| fault.delay).sum();
        let compute_bytes = |link: Link| {
            link.rate.get_bits_per_second() as f64 / 8.0 * (link.round_trip + 2 * added_delay).as_secs_f64()
        };
        self.list_links().map(compute_bytes).fold(0.0, f64::max)
    }
}

/// Tests `history` against every promise.
pub fn check_history(scenario: &Scenario, history: &History) -> CheckResult {
    let mut findings = Findings::new();
    let records = Records::collect_records(scenario, history, &mut findings);
    let outages = Outages::new(scenario, history, &records);
    let deliveries = delivery::check_deliveries(scenario, history, &records, &outages, &mut findings);
    errors::check_errors(scenario, history, &records, &outages, &deliveries, &mut findings);
    let stalls = stalls::find_stalled_pairs(scenario, &records, &outages, &deliveries);
    deadlines::check_deadlines(scenario, history, &records, &outages, &stalls, &mut findings);
    check_memory(scenario, history, &mut findings);

    let failures = || records.iter_all().filter(|record| record.get_cause().is_some());
    let first_failure = failures().min_by_key(|record| record.get_end());
    let first_error = first_failure.map(Record::to_string);
    let time = first_failure.map_or(history.end, Record::get_end);
    match scenario.expect {
        ExpectedOutcome::Survives => {
            findings.check_promise(Promise::ExpectedOutcome, first_error.is_none(), time, || {
                format!("expected the job to survive, but {}", first_error.as_deref().unwrap_or_default())
            })
        }
        ExpectedOutcome::Fails => findings.check_promise(Promise::ExpectedOutcome, first_error.is_some(), time, || {
            "expected the job to fail, but no operation failed".to_owned()
        }),
        ExpectedOutcome::Either => {}
    }
    CheckResult {
        promise_results: findings.promise_results,
        verified_message_count: deliveries.verified_message_count,
        verified_bytes: deliveries.verified_bytes,
        failed_operation_count: failures().count() as u64,
        first_error,
    }
}

fn check_memory(scenario: &Scenario, history: &History, findings: &mut Findings) {
    let mut check_peak = |peak: u64, limit: u64, describe_owner: &dyn Fn() -> String| {
        findings.check_promise(Promise::BoundedMemory, peak <= limit, history.end, || {
            format!("{} reached {peak} bytes; the limit is {limit}", describe_owner())
        });
    };
    let relay_limit = scenario.compute_relay_memory_limit();
    for (peak, name) in history.relay_memory.iter().zip(scenario.list_relay_names()) {
        check_peak(*peak, relay_limit, &|| format!("relay {name}"));
    }
    let job = scenario.create_offline_job();
    for (rank, peak) in (0..job.get_world_size()).zip(&history.rank_memory) {
        let history_limit = job.get_compression_history(job.find_site_of_rank(rank));
        check_peak(peak.compression_history, history_limit, &|| format!("the compression history of rank {rank}"));
        check_peak(peak.send_buffer, scenario.compute_send_buffer(), &|| format!("the send buffer of rank {rank}"));
        check_peak(peak.receive_buffer, scenario.receive_buffer, &|| format!("the receive buffer of rank {rank}"));
    }
}

/// Returns the faults of `history`, with `hit_traffic` derived where the runner did not measure it.
pub(crate) fn derive_traffic_hits(scenario: &Scenario, history: &History) -> Vec<FaultRecord> {
    let mut faults = history.faults.clone();
    if faults.iter().all(|record| record.hit_traffic.is_some()) {
        return faults;
    }
    let records = Records::collect_records(scenario, history, &mut Findings::new());
    let (rank_sites, relay_sites) = (scenario.list_rank_sites(), scenario.list_relay_sites());
    let mut channels = rustc_hash::FxHashMap::<_, (Vec<Duration>, Vec<Duration>)>::default();
    for record in records.iter_all() {
        if let Operation::Send { destination, context, tag, .. } = *record.operation {
            channels.entry((record.rank, destination, context, tag)).or_default().0.push(record.begin);
        } else if let (Operation::Receive { context, .. }, Some(Outcome::Received { source, tag, .. })) =
            (record.operation, record.get_outcome())
        {
            channels.entry((*source, record.rank, *context, *tag)).or_default().1.push(record.get_end());
        }
    }
    for record in faults.iter_mut().filter(|record| record.hit_traffic.is_none()) {
        let end = if matches!(record.fault, Fault::Kill(_)) { record.begin } else { record.end.unwrap_or(history.end) };
        let is_affected = |source: u32, destination: u32| {
            let sites = [source, destination].map(|rank| rank_sites[rank as usize]);
            let uses_relay = |relay: usize| sites[0] != sites[1] && sites.contains(&relay_sites[relay]);
            match &record.fault {
                Fault::Kill(target)
                | Fault::Pause(target)
                | Fault::StopClock(target)
                | Fault::Lan { target, .. }
                | Fault::LanMtu { target, .. } => {
                    target.get_relay().is_some_and(uses_relay)
                        || [source, destination].iter().any(|rank| target.get_ranks().contains(rank))
                }
                Fault::Link { scope, .. } => {
                    let relays = || (0..relay_sites.len()).filter(|relay| uses_relay(*relay));
                    relays().any(|first| relays().any(|second| scope.contains_path(&relay_sites, first, second)))
                }
                Fault::Corrupt { relay, .. }
                | Fault::Sensor { relay, .. }
                | Fault::Drain { relay }
                | Fault::Terminate { relay } => uses_relay(*relay),
            }
        };
        record.hit_traffic = Some(channels.iter().any(|((source, destination, ..), (sends, receives))| {
            let sent_count = sends.partition_point(|time| *time <= end);
            let is_in_flight = sent_count > 0 && receives.get(sent_count - 1).is_none_or(|time| *time > record.begin);
            is_in_flight && is_affected(*source, *destination)
        }));
    }
    faults
}

/// Counts the cases of each promise and collects the violations.
struct Findings {
    /// In the order of [`Promise::ALL`], which is the order of declaration.
    promise_results: Vec<PromiseResult>,
}

impl Findings {
    fn new() -> Self {
        let create_promise_result =
            |promise| PromiseResult { promise, checked_count: 0, violation_count: 0, violations: Vec::new() };
        Self { promise_results: Promise::ALL.map(create_promise_result).into() }
    }

    fn check_promise(&mut self, promise: Promise, holds: bool, time: Duration, describe: impl FnOnce() -> String) {
        let promise_result = &mut self.promise_results[promise as usize];
        promise_result.checked_count += 1;
        if !holds {
            promise_result.violation_count += 1;
            if promise_result.violations.len() < MAX_DESCRIBED_VIOLATION_COUNT {
                promise_result.violations.push(Violation { time, message: describe() });
            }
        }
    }

    fn add_violation(&mut self, promise: Promise, time: Duration, describe: impl FnOnce() -> String) {
        self.check_promise(promise, false, time, describe);
    }
}
