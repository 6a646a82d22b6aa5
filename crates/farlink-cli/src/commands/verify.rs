//! `farlink verify`: checks a run of `farlink rank` on separate machines.

use std::path::PathBuf;
use std::process::ExitCode;

use farlink_scenario::Scenario;

use crate::report::OutputArguments;

const EXAMPLES: &str = "\
Example:
  farlink verify run.toml run --faults faults.toml --html report.html

The list of faults has a scenario's [[fault]] tables, with `at` as a Unix time:
  [[fault]]
  action = \"kill\"
  gateway = \"ocean-1\"
  at = \"1800000000.25s\"";

/// Check the histories that `farlink rank` recorded against the promises
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The scenario file that the ranks ran
    scenario: PathBuf,
    /// The directory with every rank's history, and optionally each relay's --statistics-file as RELAY.jsonl
    directory: PathBuf,
    /// The faults that occurred during the run
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let scenario = Scenario::load(&arguments.scenario)?;
    let report = farlink_testbed::verify_run(&scenario, &arguments.directory, arguments.faults.as_deref())?;
    arguments.output.print_report(&report)
}
