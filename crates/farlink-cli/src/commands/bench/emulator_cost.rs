//! The processor time within the exchanges: of this process, whose threads emulate the link, and of the whole machine.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use farlink_scenario::{Measurements, ProcessorTicks, Report};
use nix::time::ClockId;

use crate::report::counters;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

/// Reads the first line of `/proc/stat`; see proc_stat(5).
fn read_processor_ticks() -> anyhow::Result<ProcessorTicks> {
    let text = std::fs::read_to_string("/proc/stat").context("cannot read /proc/stat")?;
    let ticks: Vec<u64> = text.split_whitespace().skip(1).take(8).map(str::parse).collect::<Result<_, _>>()?;
    let [user, nice, system, idle, iowait, irq, softirq, steal] =
        *ticks.first_chunk().context("/proc/stat is short")?;
    Ok([user + nice, system + irq + softirq, iowait, idle, steal])
}

/// Calls `run`, and adds the time to the counters of its report. The relays' measurement of the link before the ranks
/// start, and the idle time between exchanges, do not count.
pub fn measure_emulator_cost(run: impl FnOnce() -> anyhow::Result<Report>) -> anyhow::Result<Report> {
    let (stop_sender, stop_receiver) = mpsc::channel::<()>();
    let sampler = thread::spawn(move || {
        let mut samples: Vec<(Duration, Duration, ProcessorTicks)> = Vec::new();
        while stop_receiver.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let cpu_time = ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?.into();
            samples.push((ClockId::CLOCK_MONOTONIC.now()?.into(), cpu_time, read_processor_ticks()?));
        }
        anyhow::Ok(samples)
    });
    let mut report = run()?;
    drop(stop_sender);
    let samples = sampler.join().expect("the sampler does not panic")?;
    let launch = report.measurements.monotonic_launch.unwrap_or_default();
    let Measurements { exchanges, exchange_costs, .. } = &mut report.measurements;
    for (exchange, cost) in exchanges.iter().zip(&mut *exchange_costs) {
        let get_interval =
            |pair: &[(Duration, _, _)]| pair[0].0.saturating_sub(launch)..pair[1].0.saturating_sub(launch);
        let overlapping = samples.windows(2).filter(|pair| exchange.overlaps_interval(get_interval(pair)));
        cost.emulator_cpu = overlapping.map(|pair| pair[1].1 - pair[0].1).sum();
        let start = launch + exchange.start;
        let times = start..start + cost.compute_phase_percentile(90, |rank| rank.completion);
        let mut ticks = samples.iter().filter(|sample| times.contains(&sample.0)).map(|sample| sample.2);
        if let (Some(first), Some(last)) = (ticks.next(), ticks.next_back()) {
            // The count of disk waits can decrease.
            cost.processor_ticks = std::array::from_fn(|state| last[state].saturating_sub(first[state]));
        }
    }
    let cpu_time: Duration = exchange_costs.iter().map(|cost| cost.emulator_cpu).sum();
    report.measurements.counters.insert(counters::EMULATOR_CPU.into(), cpu_time.as_nanos() as u64);
    Ok(report)
}
