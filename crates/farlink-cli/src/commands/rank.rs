//! `farlink rank`, which the testbed starts.

use std::process::ExitCode;

/// Run one rank of the built-in workload
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Arguments {}

pub fn run_command(_: Arguments) -> anyhow::Result<ExitCode> {
    farlink_workload::run_rank()?;
    Ok(ExitCode::SUCCESS)
}
