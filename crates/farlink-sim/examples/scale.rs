//! Simulates one scenario file, and prints the figures of docs/scale.md as one line of JSON.

use std::error::Error;
use std::path::Path;
use std::time::Instant;

use farlink_scenario::Scenario;
use serde_json::json;

fn main() -> Result<(), Box<dyn Error>> {
    let scenario = Scenario::load(Path::new(&std::env::args().nth(1).ok_or("usage: scale SCENARIO")?))?;
    let start_time = Instant::now();
    let report = farlink_sim::simulate_scenario(&scenario)?;
    let measurements = &report.measurements;
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak_kibibytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
    let last_start = scenario.sites.iter().map(|site| site.start_delay).max().unwrap_or_default();
    let floor_ratios =
        measurements.exchanges.iter().map(|record| Some(record.duration?.div_duration_f64(record.floor)));
    let mut latencies: Vec<_> = measurements.control_latencies.iter().map(|sample| sample.latency).collect();
    latencies.sort_unstable();
    let figures = json!({
        "ranks": scenario.get_world_size(),
        "violation": report.check.find_first_violation().map(|(_, violation)| &violation.message),
        "verified_messages": report.check.verified_message_count,
        "join_seconds": measurements.exchanges.first().map(|record| (record.start - last_start).as_secs_f64()),
        "floor_ratios": floor_ratios.collect::<Vec<_>>(),
        "control_p99_seconds": latencies.get(latencies.len() * 99 / 100).map(|latency| latency.as_secs_f64()),
        "simulated_seconds": report.duration.as_secs_f64(),
        "wall_seconds": start_time.elapsed().as_secs_f64(),
        "peak_kibibytes": peak_kibibytes.ok_or("/proc/self/status has no VmHWM")?.parse::<u64>()?,
        "pair_exchanges": report.pair_exchanges,
        "counters": measurements.counters,
    });
    println!("{figures}");
    Ok(())
}
