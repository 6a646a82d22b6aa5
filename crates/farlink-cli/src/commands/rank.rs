//! `farlink rank`. Without options, it is a rank that the testbed's coordinator directs.

use std::path::PathBuf;
use std::process::ExitCode;

use farlink_scenario::Scenario;
use farlink_workload::Error;

const EXAMPLES: &str = "\
Example:
  srun farlink exec --config job.toml --site ocean -- farlink rank --scenario run.toml --history-directory run

Collect the files of all sites in one directory, and check them with `farlink verify`.";

/// Run one rank of a scenario's workload under `farlink exec`, and record its history
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The scenario file; its faults are not injected
    #[arg(long, value_name = "FILE", requires = "history_directory")]
    scenario: Option<PathBuf>,
    /// Create the rank's history file in this directory
    #[arg(long, value_name = "DIRECTORY", requires = "scenario")]
    history_directory: Option<PathBuf>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let result = match arguments.scenario.zip(arguments.history_directory) {
        Some((path, directory)) => farlink_workload::run_standalone_rank(&Scenario::load(&path)?, &directory),
        None => farlink_workload::run_rank(),
    };
    match result {
        // `Error` is transparent, which would hide this cause from the choice of the exit status.
        Err(Error::Config(error)) => Err(error.into()),
        result => Ok(result.map(|()| ExitCode::SUCCESS)?),
    }
}
