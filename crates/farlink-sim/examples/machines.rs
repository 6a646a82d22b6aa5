//! Simulates one scenario file with one seed on machines of unequal speed, and prints the figures of
//! journal/long-tail.md as one line of JSON.

use std::error::Error;
use std::path::Path;

use farlink_scenario::Scenario;
use farlink_sim::{Machines, Serialization, simulate_on_machines};
use serde_json::json;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, path, seed] = &Vec::from_iter(std::env::args())[..] else { Err("usage: machines SCENARIO SEED")? };
    let scenario = Scenario { seed: seed.parse()?, ..Scenario::load(Path::new(path))? };
    let machines = Machines::draw_machines(&scenario);
    let report = simulate_on_machines(&scenario, &machines, Serialization::CorruptedFrames)?;
    let (measurements, floor) = (&report.measurements, machines.compute_floor(&scenario)?);
    let floor_ratios = measurements.exchanges.iter().map(|record| Some(record.duration?.div_duration_f64(floor)));
    let mut latencies: Vec<_> = measurements.control_latencies.iter().map(|sample| sample.latency).collect();
    latencies.sort_unstable();
    let figures = json!({
        "violation": report.check.find_first_violation().map(|(_, violation)| &violation.message),
        "floor_seconds": floor.as_secs_f64(),
        "floor_ratios": floor_ratios.collect::<Vec<_>>(),
        "control_p99_seconds": latencies.get(latencies.len() * 99 / 100).map(|latency| latency.as_secs_f64()),
        "counters": measurements.counters,
    });
    println!("{figures}");
    Ok(())
}
