//! The processor time that this process, whose threads emulate the link, uses within the exchanges.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use farlink_scenario::{Measurements, Report};
use nix::time::ClockId;

use crate::report::counters;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

/// Calls `run`, and adds the time to the counters of its report. The relays' measurement of the link before the ranks
/// start, and the idle time between exchanges, do not count.
pub fn measure_emulator_cost(run: impl FnOnce() -> anyhow::Result<Report>) -> anyhow::Result<Report> {
    let (stop_sender, stop_receiver) = mpsc::channel::<()>();
    let sampler = thread::spawn(move || {
        let mut samples: Vec<(Duration, Duration)> = Vec::new();
        while stop_receiver.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            samples.push((ClockId::CLOCK_MONOTONIC.now()?.into(), ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?.into()));
        }
        nix::Result::Ok(samples)
    });
    let mut report = run()?;
    drop(stop_sender);
    let samples = sampler.join().expect("the sampler does not panic")?;
    let launch = report.measurements.monotonic_launch.unwrap_or_default();
    let Measurements { exchanges, exchange_costs, .. } = &mut report.measurements;
    for (exchange, cost) in exchanges.iter().zip(&mut *exchange_costs) {
        let get_interval = |pair: &[(Duration, _)]| pair[0].0.saturating_sub(launch)..pair[1].0.saturating_sub(launch);
        let overlapping = samples.windows(2).filter(|pair| exchange.overlaps_interval(get_interval(pair)));
        cost.emulator_cpu = overlapping.map(|pair| pair[1].1 - pair[0].1).sum();
    }
    let cpu_time: Duration = exchange_costs.iter().map(|cost| cost.emulator_cpu).sum();
    report.measurements.counters.insert(counters::EMULATOR_CPU.into(), cpu_time.as_nanos() as u64);
    Ok(report)
}
