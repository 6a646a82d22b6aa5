//! The subcommands. Each module has `Arguments`, whose doc comment is its help text, and `run_command`.
//!
//! An error exits with status 2 if a `ConfigError` is among its causes, and otherwise with status 1.

mod completions;
mod exec;
mod init;
mod relay;
mod sim;
mod run;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    Init(init::Arguments),
    Relay(relay::Arguments),
    Exec(exec::Arguments),
    Sim(sim::Arguments),
    Run(run::Arguments),
    Completions(completions::Arguments),
}

impl Command {
    pub fn run_command(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Init(arguments) => init::run_command(arguments),
            Self::Relay(arguments) => relay::run_command(arguments),
            Self::Exec(arguments) => exec::run_command(arguments),
            Self::Sim(arguments) => sim::run_command(arguments),
            Self::Run(arguments) => run::run_command(arguments),
            Self::Completions(arguments) => completions::run_command(arguments),
        }
    }
}
