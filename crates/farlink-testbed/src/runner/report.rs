//! Passes a run's observations to the checker.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::BufWriter;
use std::time::Duration;

use farlink_relay::Sample;
use farlink_scenario::{
    ExpectedOutcome, History, Measurements, Promise, PromiseResult, RelaySample, RelayTimeline, Report, Violation,
};

use super::deployment::Deployment;
use super::event_loop::Observations;
use super::ranks::RankFailure;

/// How late a rank may record an operation's result, when hundreds of ranks share the cores.
pub const TIME_TOLERANCE: Duration = Duration::from_millis(250);
/// A fault hit a program's traffic if relays forwarded bulk data both this long before and after it began.
const TRAFFIC_WINDOW: Duration = Duration::from_millis(150);
const MAX_DESCRIBED_VIOLATION_COUNT: usize = 10;

pub(super) fn create_report(deployment: &Deployment<'_>, observations: Observations) -> anyhow::Result<Report> {
    let Observations { recording, schedule, relay_samples, monotonic_launch, rank_failures, end, .. } = observations;
    let (scenario, is_program) = (deployment.scenario, recording.is_none());
    let recording = recording.unwrap_or_default();

    let mut measurements = recording.measurements;
    let relay_memory =
        add_relay_samples(&mut measurements, &scenario.list_relay_names(), &relay_samples, monotonic_launch)?;
    let link = deployment.network.get_statistics();
    measurements.emulator_lateness_p99 = Some(link.p99_lateness);
    measurements.emulator_late_fraction = Some(link.get_late_fraction());
    measurements.emulator_lateness_max = Some(link.max_lateness);
    let (competing_bytes, competing_time) = observations.competing_traffic;
    measurements.competing_rate =
        (!competing_time.is_zero()).then(|| 8.0 * competing_bytes as f64 / competing_time.as_secs_f64());
    let link_counters = [
        ("link_wire_bytes", link.wire_bytes),
        ("link_delivered_packets", link.delivered_packets),
        ("link_late_packets", link.late_packets),
        ("link_overflow_packets", link.overflow_packets),
        ("link_lost_packets", link.lost_packets),
    ];
    measurements.counters.extend(link_counters.map(|(name, value)| (name.to_owned(), value)));

    let mut history = History {
        ranks: recording.ranks,
        faults: schedule.get_records().to_vec(),
        last_termination: None,
        relay_memory,
        rank_memory: recording.rank_memory,
        end,
        has_exact_completion_order: false,
        has_label: false,
        time_tolerance: TIME_TOLERANCE,
    };
    // Ranks that were still running went on while their history was collected.
    history.ranks.iter_mut().for_each(|events| events.retain(|event| event.time <= end));
    history.ranks.resize(scenario.get_world_size() as usize, Vec::new());
    if let Some(directory) = &deployment.options.log_directory {
        serde_json::to_writer(BufWriter::new(File::create(directory.join("history.json"))?), &history)?;
    }

    let mut report = Report::new(scenario, deployment.network.get_backend().get_link_kind(), &history, measurements);
    if is_program {
        // A program records no history, so only the relays' memory and its exit statuses can be judged.
        for promise_result in report
            .check
            .promise_results
            .iter_mut()
            .filter(|promise_result| promise_result.promise != Promise::BoundedMemory)
        {
            *promise_result =
                PromiseResult { checked_count: 0, violation_count: 0, violations: Vec::new(), ..*promise_result };
        }
    }
    report.pending_faults = schedule.list_pending_faults();
    let hang = observations.is_hung.then(|| format!("the job was still running after {end:.1?}"));
    add_case(&mut report, Promise::ErrorsNeverHangs, end, hang);
    for crash in observations.relay_crashes {
        add_case(&mut report, Promise::NoSpuriousErrors, end, Some(crash));
    }
    if is_program {
        judge_program(&mut report, &rank_failures, observations.has_joined);
    } else {
        // A rank of the built-in workload exits with status 0 even after errors, which are part of its history.
        for RankFailure { time, description, .. } in rank_failures {
            add_case(&mut report, Promise::NoSpuriousErrors, time, Some(description));
        }
    }
    Ok(report)
}

fn judge_program(report: &mut Report, failures: &[RankFailure], has_joined: bool) {
    let (time, first_error) = failures.first().map(|failure| (failure.time, failure.description.clone())).unzip();
    let precedes_faults =
        !report.scenario.faults.is_empty() && report.faults.iter().all(|fault| Some(fault.begin) > time);
    let needs_join = report.scenario.faults.iter().any(|entry| entry.from_launch != Some(true));
    let violation = match (report.scenario.expect, &first_error) {
        _ if let Some(failure) = failures.iter().find(|failure| !failure.has_started) => {
            Some(format!("the program did not start: {}", failure.description))
        }
        (ExpectedOutcome::Survives, Some(error)) => Some(format!("expected the job to survive, but {error}")),
        (ExpectedOutcome::Fails, Some(error)) if precedes_faults => {
            Some(format!("expected a fault to fail the job, but before the first one {error}"))
        }
        (ExpectedOutcome::Fails, None) => Some("expected the job to fail, but no process failed".to_owned()),
        _ if !has_joined && report.faults.is_empty() && !report.scenario.faults.is_empty() => {
            Some("no fault occurred, because no relay saw the job join".to_owned())
        }
        _ if !has_joined && needs_join => {
            Some("some faults did not occur, because no relay saw the job join".to_owned())
        }
        _ => None,
    };
    add_case(report, Promise::ExpectedOutcome, time.unwrap_or(report.duration), violation);
    report.check.first_error = first_error;

    let get_forwarded_bytes = |time: Duration| -> u64 {
        let get_latest = |relay: &RelayTimeline| relay.samples.iter().rfind(|sample| sample.time <= time).copied();
        report.measurements.relays.iter().filter_map(get_latest).map(|sample| sample.forwarded_bytes).sum()
    };
    for fault in &mut report.faults {
        let times = [
            fault.begin.saturating_sub(TRAFFIC_WINDOW),
            fault.begin,
            fault.end.unwrap_or(fault.begin) + TRAFFIC_WINDOW,
        ];
        // Small messages are not counted, so the lack of bulk data proves nothing.
        fault.hit_traffic =
            times.map(get_forwarded_bytes).is_sorted_by(|earlier, later| earlier < later).then_some(true);
    }
}

/// Adds a case that the history does not show to the promise result of `promise`.
pub fn add_case(report: &mut Report, promise: Promise, time: Duration, violation: Option<String>) {
    for promise_result in
        report.check.promise_results.iter_mut().filter(|promise_result| promise_result.promise == promise)
    {
        promise_result.checked_count += 1;
        if let Some(message) = violation.clone() {
            promise_result.violation_count += 1;
            if promise_result.violations.len() < MAX_DESCRIBED_VIOLATION_COUNT {
                promise_result.violations.push(Violation { time, message });
            }
        }
    }
}

/// Adds the timeline and the counters of each incarnation of each relay, and returns each relay's peak memory.
pub fn add_relay_samples(
    measurements: &mut Measurements,
    relay_names: &[String],
    relay_samples: &[Vec<Vec<Sample>>],
    monotonic_launch: Duration,
) -> anyhow::Result<Vec<u64>> {
    measurements.monotonic_launch = Some(monotonic_launch);
    for (name, incarnations) in relay_names.iter().cloned().zip(relay_samples) {
        measurements.relays.push(RelayTimeline { name, samples: merge_incarnations(incarnations, monotonic_launch) });
    }
    for sample in relay_samples.iter().flatten().filter_map(|samples| samples.last()) {
        let counters: BTreeMap<String, u64> = serde_json::from_value(serde_json::to_value(&sample.statistics)?)?;
        for (name, value) in
            counters.into_iter().filter(|(name, _)| !name.ends_with("held_bytes") && name != "memory_budget_bytes")
        {
            *measurements.counters.entry(format!("relay_{name}")).or_default() += value;
        }
    }
    measurements.relay_cpu_seconds_per_gigabyte = compute_cpu_cost(relay_samples);
    let get_peak_memory = |relay: &RelayTimeline| relay.samples.iter().map(|sample| sample.memory_bytes).max();
    Ok(measurements.relays.iter().map(|relay| get_peak_memory(relay).unwrap_or(0)).collect())
}

/// Returns nanoseconds for each forwarded byte, over the sample intervals that forwarded any.
fn compute_cpu_cost(relay_samples: &[Vec<Vec<Sample>>]) -> Option<f64> {
    let count_bytes = |sample: &Sample| sample.statistics.outbound_bytes + sample.statistics.inbound_bytes;
    let intervals = relay_samples.iter().flatten().flat_map(|samples| samples.windows(2));
    let (bytes, nanoseconds) = intervals
        .map(|pair| (count_bytes(&pair[1]) - count_bytes(&pair[0]), pair[1].cpu_nanoseconds - pair[0].cpu_nanoseconds))
        .filter(|(bytes, _)| *bytes > 0)
        .fold((0, 0), |sums, interval| (sums.0 + interval.0, sums.1 + interval.1));
    (nanoseconds > 0).then(|| nanoseconds as f64 / bytes as f64)
}

fn merge_incarnations(incarnations: &[Vec<Sample>], monotonic_launch: Duration) -> Vec<RelaySample> {
    let mut timeline: Vec<RelaySample> = Vec::new();
    for samples in incarnations {
        let earlier = timeline.last().copied().unwrap_or_default();
        timeline.extend(samples.iter().map(|sample| RelaySample {
            time: Duration::from_nanos(sample.monotonic_nanoseconds).saturating_sub(monotonic_launch),
            forwarded_bytes: earlier.forwarded_bytes + sample.statistics.outbound_bytes,
            memory_bytes: sample.resident_bytes + sample.socket_bytes,
            spliced_bytes: earlier.spliced_bytes + sample.spliced_bytes,
            inbound_bytes: earlier.inbound_bytes + sample.statistics.inbound_bytes,
            cpu_nanoseconds: earlier.cpu_nanoseconds + sample.cpu_nanoseconds,
        }));
    }
    timeline
}
