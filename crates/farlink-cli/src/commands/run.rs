//! `farlink run`: replays a scenario on real processes.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use farlink_scenario::Scenario;
use farlink_testbed::{Program, RunOptions, isolate_process};

use crate::report::{OutputArguments, run_with_progress};

const EXAMPLES: &str = "\
Examples:
  farlink run scenarios/relay-kill.toml --html report.html
  farlink run cut.toml -- ./rust_program
  farlink run cut.toml --launcher 'mpirun -np {ranks}' --directory 'run/{site}' -- './{site}_model'

In --launcher, --directory and PROGRAM, {site} stands for the site's name and {ranks} for its rank count.";

/// Start every site, relay and link of a scenario on this machine, and replay its faults
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The scenario file
    scenario: PathBuf,
    /// Replace the scenario's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Start PROGRAM through this command once for each site, such as 'mpirun -np {ranks}'
    #[arg(long, value_name = "COMMAND", requires = "program", value_parser = split_command)]
    launcher: Option<Words>,
    /// The working directory of PROGRAM
    #[arg(long, requires = "program")]
    directory: Option<String>,
    /// Fail the run if it takes longer than this
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
    /// Keep the logs of relays and ranks, and the history, in this directory
    #[arg(long, value_name = "DIRECTORY")]
    log_directory: Option<PathBuf>,
    /// Use the TCP proxy even where the packet-level emulator is permitted
    #[arg(long)]
    proxy: bool,
    /// The TCP congestion control of the emulated hosts and the relays, such as reno
    #[arg(long, value_name = "NAME", conflicts_with = "proxy")]
    congestion_control: Option<String>,
    /// Run the scenario's big-endian ranks and relays with this command, such as 'qemu-s390x ./farlink-s390x'
    #[arg(long, value_name = "COMMAND", value_parser = split_command)]
    big_endian_command: Option<Words>,
    #[command(flatten)]
    output: OutputArguments,
    /// Your program and its arguments, instead of the scenario's workload
    #[arg(last = true, value_hint = clap::ValueHint::CommandWithArguments)]
    program: Vec<String>,
}

/// The alias keeps clap from reading the option as a list of values.
type Words = Vec<String>;

fn split_command(text: &str) -> Result<Words, &'static str> {
    shlex::split(text).filter(|words| !words.is_empty()).ok_or("expected a command with balanced quotes")
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut scenario = Scenario::load(&arguments.scenario)?;
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    let program = Program {
        arguments: arguments.program,
        launcher: arguments.launcher.unwrap_or_default(),
        working_directory: arguments.directory,
        redirects_output: arguments.output.json,
        exchange_counter: None,
    };
    let options = RunOptions {
        program: Some(program).filter(|program| !program.arguments.is_empty()),
        force_proxy: arguments.proxy,
        congestion_control: arguments.congestion_control,
        big_endian_command: arguments.big_endian_command.unwrap_or_default(),
        log_directory: arguments.log_directory,
        timeout: arguments.timeout,
        ..RunOptions::default()
    };
    let sandbox = isolate_process()?;
    let report = run_with_progress(&sandbox, &scenario, &options)?;
    arguments.output.print_report(&report)
}
