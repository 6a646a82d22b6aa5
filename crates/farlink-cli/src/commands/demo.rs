//! `farlink demo`.

use std::process::ExitCode;
use std::time::Duration;

use bytesize::ByteSize;
use farlink_config::BitRate;
use farlink_scenario::{Scenario, Site};
use farlink_testbed::{RunOptions, isolate};

use super::bench::faults::{FaultKind, create_fault};
use super::bench::{check_scenario, create_main_job, read_available_memory};
use crate::report::{OutputArguments, run_with_progress};

const EXAMPLES: &str = "\
Examples:
  farlink demo                        Sized to this machine
  farlink demo --full                 480 + 480 ranks, 3 GB each way at 10 Gbps; meant for 32 cores and 16 GB
  farlink demo --html timeline.html";

/// From this many cores, the demo uses the main job's link rate and bytes.
const FULL_RATE_CORE_COUNT: u64 = 32;
const RANKS_PER_CORE: u64 = 4;
/// Available memory per byte sent each way. The buffers of both sites take 4.
const MEMORY_PER_BYTE: u64 = 10;

/// Run a two-site coupled exchange on this machine, and kill a relay in the middle of a transfer
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Run the full-size job instead of one that fits this machine
    #[arg(long)]
    full: bool,
    /// The number of exchanges
    #[arg(long, value_name = "N", default_value_t = 6)]
    exchanges: u32,
    #[command(flatten)]
    output: OutputArguments,
}

/// Scales the link rate with the bytes, so that an exchange takes the same time on any machine.
fn scale_scenario(scenario: &mut Scenario, core_count: u64, available_memory: u64) {
    let full_bytes = scenario.workload.bytes.as_u64();
    let share_by_memory = available_memory / MEMORY_PER_BYTE * FULL_RATE_CORE_COUNT / full_bytes;
    let share = core_count.min(share_by_memory).clamp(1, FULL_RATE_CORE_COUNT);
    let scale_value = |value: u64| value * share / FULL_RATE_CORE_COUNT;
    scenario.link.rate = BitRate::from_bits_per_second(scale_value(scenario.link.rate.get_bits_per_second()));
    scenario.workload.bytes = ByteSize::b(scale_value(full_bytes));
    for Site { ranks, .. } in &mut scenario.sites {
        *ranks = (share * RANKS_PER_CORE) as u32;
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut scenario = create_main_job("demo");
    scenario.workload.exchanges = arguments.exchanges;
    scenario.workload.local_messages = 200;
    scenario.workload.idle = Duration::from_secs(1);
    if !arguments.full {
        scale_scenario(&mut scenario, std::thread::available_parallelism()?.get() as u64, read_available_memory());
    }
    let exchange = arguments.exchanges / 2 + 1;
    scenario.faults = vec![create_fault(FaultKind::Kill, exchange, 0.4, scenario.get_link_floor())];
    check_scenario(&scenario)?;
    let report = run_with_progress(&isolate()?, &scenario, &RunOptions::default())?;
    arguments.output.print_report(&report)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_demo_fits_the_cores_and_the_memory_and_keeps_its_exchange_time() {
        let full_floor = create_main_job("demo").get_link_floor();
        for (core_count, memory, expected_ranks, expected_bytes) in [
            (1, 0, 4, 93_750_000),
            (2, 8 << 30, 8, 187_500_000),
            (64, 4 << 30, 16, 375_000_000),
            (256, 1 << 40, 128, 3_000_000_000),
        ] {
            let mut scenario = create_main_job("demo");
            scale_scenario(&mut scenario, core_count, memory);
            assert_eq!((scenario.sites[1].ranks, scenario.workload.bytes.as_u64()), (expected_ranks, expected_bytes));
            assert!(scenario.get_link_floor().abs_diff(full_floor) < Duration::from_millis(1));
        }
    }
}
