//! The headline figures of a run.

use std::time::Duration;

use farlink_scenario::{ExchangeRecord, Fault, FaultRecord, LinkEffect, LinkScope, Measurements, Report};
use serde::Serialize;

use super::cpu_cost::{CpuCost, PageFaults};
use super::stage_costs::CostsByExchange;

/// Above this fraction of late packets, the emulator rather than the link limited the run.
pub const LATE_FRACTION_LIMIT: f64 = 0.01;

/// The `summary` object of a JSON report. A figure that the run did not measure is `null`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    pub has_passed: bool,
    /// `null` for a run without exchanges, such as that of a user's program.
    pub link_floor_seconds: Option<f64>,
    /// `null` for an exchange that did not complete.
    pub exchange_seconds: Vec<Option<f64>>,
    /// The mean of the completed exchanges.
    pub mean_exchange_seconds: Option<f64>,
    /// `mean_exchange_seconds` divided by the link floor.
    pub mean_floor_ratio: Option<f64>,
    /// The same without the time during which a link was cut; `null` if no cut overlapped a completed exchange.
    pub mean_floor_ratio_without_cuts: Option<f64>,
    /// The first exchange divided by the link floor.
    pub first_floor_ratio: Option<f64>,
    /// The mean without the first exchange, divided by the link floor.
    pub later_floor_ratio: Option<f64>,
    pub control: Option<Latencies>,
    /// Only the control messages whose rank pair also carries bulk data.
    pub control_on_bulk_pairs: Option<Latencies>,
    pub resent_bytes: Option<u64>,
    /// The payload bytes that compression removed.
    pub saved_bytes: Option<u64>,
    pub peak_relay_memory_bytes: Option<u64>,
    pub verified_message_count: Option<u64>,
    pub emulator_late_fraction: Option<f64>,
    pub send_lateness_p99_milliseconds: Option<f64>,
    pub cpu_seconds_per_gigabyte: Option<CpuCost>,
    pub costs_by_exchange: Option<CostsByExchange>,
    pub page_faults: Option<PageFaults>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Latencies {
    pub count: usize,
    pub p50_milliseconds: f64,
    pub p99_milliseconds: f64,
    pub max_milliseconds: f64,
}

impl Latencies {
    /// Computes nearest-rank percentiles, or returns `None` if there is no sample.
    pub fn from_samples(samples: impl IntoIterator<Item = Duration>) -> Option<Self> {
        let mut samples: Vec<Duration> = samples.into_iter().collect();
        samples.sort_unstable();
        let get_percentile = |percent: usize| {
            let index = (samples.len() * percent).div_ceil(100).checked_sub(1)?;
            Some(samples[index].as_secs_f64() * 1e3)
        };
        Some(Self {
            count: samples.len(),
            p50_milliseconds: get_percentile(50)?,
            p99_milliseconds: get_percentile(99)?,
            max_milliseconds: get_percentile(100)?,
        })
    }
}

pub fn compute_mean(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    let (count, sum) = values.into_iter().fold((0, 0.0), |(count, sum), value| (count + 1, sum + value));
    (count > 0).then(|| sum / f64::from(count))
}

/// Returns whether a control message sent at `send_offset` counts in the percentiles. Compression can end an exchange
/// before its last control messages, whose latency on the idle link would improve the result. An exchange without bulk
/// data has a duration of zero, and counts all of them.
fn is_during_transfer(send_offset: Duration, exchange_duration: Option<Duration>) -> bool {
    exchange_duration.is_none_or(|duration| duration.is_zero() || send_offset <= duration)
}

/// Returns how long a link was cut while the exchange ran. `faults` is in order of beginning.
fn compute_cut_time(faults: &[FaultRecord], exchange: &ExchangeRecord) -> Duration {
    let exchange_end = exchange.start + exchange.duration.unwrap_or_default();
    let (mut counted_until, mut cut_time) = (exchange.start, Duration::ZERO);
    for record in faults {
        if matches!(record.fault, Fault::Link { scope, effect: LinkEffect::Cut } if !matches!(scope, LinkScope::Gateway(_)))
        {
            let end = record.end.unwrap_or(exchange_end).min(exchange_end);
            cut_time += end.saturating_sub(record.begin.max(counted_until));
            counted_until = counted_until.max(end);
        }
    }
    cut_time
}

impl Summary {
    /// Creates a summary that has only the exchange times.
    pub fn from_exchanges(link_floor: Duration, durations: impl IntoIterator<Item = Option<Duration>>) -> Self {
        let exchange_seconds: Vec<_> = durations.into_iter().map(|duration| Some(duration?.as_secs_f64())).collect();
        let mean_exchange_seconds = compute_mean(exchange_seconds.iter().flatten().copied());
        Self {
            link_floor_seconds: (!exchange_seconds.is_empty()).then_some(link_floor.as_secs_f64()),
            first_floor_ratio: exchange_seconds
                .first()
                .and_then(|seconds| Some((*seconds)? / link_floor.as_secs_f64())),
            later_floor_ratio: compute_mean(exchange_seconds.iter().skip(1).flatten().copied())
                .map(|mean| mean / link_floor.as_secs_f64()),
            exchange_seconds,
            mean_exchange_seconds,
            mean_floor_ratio: mean_exchange_seconds.map(|mean| mean / link_floor.as_secs_f64()),
            ..Self::default()
        }
    }

    /// Creates a summary that has the exchange times and the control latencies.
    pub fn from_measurements(link_floor: Duration, measurements: &Measurements) -> Self {
        let samples = measurements.control_latencies.iter().filter(|sample| {
            let started_count = measurements.exchanges.partition_point(|exchange| exchange.start <= sample.time);
            let exchange = measurements.exchanges[..started_count].last();
            exchange.is_none_or(|exchange| is_during_transfer(sample.time - exchange.start, exchange.duration))
        });
        Self {
            control: Latencies::from_samples(samples.clone().map(|sample| sample.latency)),
            control_on_bulk_pairs: Latencies::from_samples(
                samples.filter(|sample| sample.shares_bulk_pair).map(|sample| sample.latency),
            ),
            send_lateness_p99_milliseconds: measurements.send_lateness_p99.map(|time| time.as_secs_f64() * 1e3),
            ..Self::from_exchanges(link_floor, measurements.exchanges.iter().map(|exchange| exchange.duration))
        }
    }

    pub fn from_report(report: &Report) -> Self {
        let measurements = &report.measurements;
        let link_floor = report.scenario.get_link_floor();
        let times = Self::from_measurements(link_floor, measurements);
        let completed_exchanges = measurements.exchanges.iter().filter(|exchange| exchange.duration.is_some());
        let mean_cut_seconds =
            compute_mean(completed_exchanges.map(|exchange| compute_cut_time(&report.faults, exchange).as_secs_f64()));
        let relay_samples = measurements.relays.iter().flat_map(|relay| &relay.samples);
        let sampled_resent_bytes = measurements.resends.last().map(|sample| sample.resent_bytes);
        Self {
            has_passed: report.check.has_passed(),
            mean_floor_ratio_without_cuts: (times.mean_exchange_seconds)
                .zip(mean_cut_seconds.filter(|&seconds| seconds > 0.0))
                .map(|(mean_seconds, cut_seconds)| (mean_seconds - cut_seconds) / link_floor.as_secs_f64()),
            resent_bytes: sampled_resent_bytes.max(measurements.counters.get("resent_bytes").copied()),
            // A user's program reports no counters. The relays' count also includes resends.
            saved_bytes: ["saved_bytes", "relay_saved_bytes"]
                .iter()
                .find_map(|name| measurements.counters.get(*name).copied()),
            peak_relay_memory_bytes: relay_samples.map(|sample| sample.memory_bytes).max(),
            verified_message_count: Some(report.check.verified_message_count),
            emulator_late_fraction: measurements.emulator_late_fraction,
            cpu_seconds_per_gigabyte: CpuCost::from_report(report),
            costs_by_exchange: CostsByExchange::from_report(report),
            page_faults: PageFaults::from_report(report),
            ..times
        }
    }
}
