//! `farlink bench`.

mod arguments;
mod cases;
mod comparison;
mod emulator_cost;
mod environment;
pub(super) mod faults;
mod mpi;
mod program;
mod program_result;

use std::fs::File;
use std::io::BufWriter;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use farlink_config::ConfigError;
use farlink_scenario::workload::Plan;
use farlink_scenario::{Event, LatencySample, Scenario, Site};
use farlink_testbed::isolate_process;
use sysinfo::System;

pub use self::arguments::Arguments;
use self::mpi::MpiProgram;
use crate::report::run_with_progress;

const MAIN_JOB_RANK_COUNT: u32 = 480;
/// As in a deployment, the relays measure the link before the ranks start. Here they share the ranks' processors.
const RANK_START_DELAY: Duration = Duration::from_secs(4);
/// An estimate of the memory of a rank process, without its message buffers.
const BYTES_PER_RANK: u64 = 2 << 20;
/// Compression keeps up to this many earlier steps of each buffer.
const RETAINED_STEP_COUNT: u64 = 3;
/// Each message leaves four events in the history, and a latency sample.
const HISTORY_BYTES_PER_MESSAGE: u64 = (4 * size_of::<Event>() + size_of::<LatencySample>()) as u64;

/// Returns the coupled exchange at full size on the reference link, without faults.
pub(super) fn create_main_job(name: &str) -> Scenario {
    Scenario {
        name: name.to_owned(),
        sites: ["ocean", "atmosphere"]
            .map(|name| Site { start_delay: RANK_START_DELAY, ..Site::new(name, MAIN_JOB_RANK_COUNT, 2) })
            .into(),
        failure_timeout: Duration::from_secs(30),
        ..Scenario::default()
    }
}

/// Returns the memory that new processes can use, within the limit of this process's control group.
pub(super) fn read_available_memory() -> u64 {
    let mut system = System::new();
    system.refresh_memory();
    system.available_memory().min(system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory))
}

/// Refuses a scenario that is invalid or that cannot fit into this machine's memory. Each buffer is `buffer_factor` times as
/// large as its message.
pub(super) fn check_scenario(scenario: &Scenario, buffer_factor: u64) -> Result<Plan, ConfigError> {
    scenario.validate()?;
    let plan = scenario.create_plan().map_err(ConfigError::new)?;
    let buffer_bytes: u64 = plan.get_messages().iter().map(|message| 2 * message.length).sum();
    let is_compressed = scenario.compression && !scenario.workload.fields.is_empty();
    let buffer_bytes = buffer_bytes * (buffer_factor + if is_compressed { RETAINED_STEP_COUNT } else { 0 });
    let history_bytes =
        plan.get_messages().len() as u64 * u64::from(scenario.workload.exchanges) * HISTORY_BYTES_PER_MESSAGE;
    let required_memory = buffer_bytes + history_bytes + u64::from(scenario.get_world_size()) * BYTES_PER_RANK;
    let available_memory = read_available_memory();
    if required_memory > available_memory {
        let [required, available] = [required_memory, available_memory].map(|bytes| ByteSize::b(bytes).display().si());
        return Err(ConfigError::new(format!(
            "the ranks, their buffers and the history need {required} of memory, but {available} is available; \
             use fewer bytes, ranks or exchanges"
        )));
    }
    Ok(plan)
}

fn save_plan(plan: &Plan, scenario: &Scenario, path: &Path) -> anyhow::Result<()> {
    File::create(path)
        .and_then(|file| plan.write_text(scenario, &mut BufWriter::new(file)))
        .with_context(|| format!("cannot write {}", path.display()))
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let arguments = match &arguments.case {
        Some(name) => cases::expand_case(name, std::env::args_os()),
        None => arguments,
    };
    let scenario = arguments.create_scenario()?;
    if let Some(path) = &arguments.save_plan {
        save_plan(&scenario.create_plan().map_err(ConfigError::new)?, &scenario, path)?;
        return Ok(ExitCode::SUCCESS);
    }
    let plan = check_scenario(&scenario, arguments.program.get_buffer_factor())?;
    let sandbox = isolate_process()?;
    if arguments.lacks_mpi() {
        eprintln!("mpicc or mpirun is not on PATH, so the exchange runs on the Rust API");
    }
    let options = arguments.create_run_options(&scenario)?;
    if !arguments.has_full_report() {
        return comparison::compare_modes(&sandbox, &arguments, &scenario, &plan, &options);
    }
    let report = if arguments.has_mpi_mode() {
        MpiProgram::compile_program(&sandbox, &scenario, &plan, &options, &arguments.program)?.run_under_farlink()?
    } else {
        run_with_progress(&sandbox, &scenario, &options)?
    };
    arguments.output.print_report(&report)
}
