//! The subcommands. Each module has `Arguments`, whose doc comment is its help text, and `run_command`.
//!
//! An error exits with status 2 if a `ConfigError` is among its causes, and otherwise with status 1.

mod allocation;
mod attempt_lock;
mod bench;
mod completions;
mod demo;
mod exec;
mod init;
mod launch;
mod operator;
mod rank;
mod relay;
mod run;
mod run_name;
#[allow(unsafe_code)]
mod signals;
mod sim;
mod verify;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Arguments),
    Init(init::Arguments),
    Relay(relay::Arguments),
    Check(operator::check::Arguments),
    Status(operator::status::Arguments),
    Drain(operator::drain::Arguments),
    Exec(exec::Arguments),
    Launch(launch::Arguments),
    Signal(operator::signal::Arguments),
    Sim(sim::Arguments),
    Run(run::Arguments),
    Bench(Box<bench::Arguments>),
    Rank(rank::Arguments),
    Verify(verify::Arguments),
    Completions(completions::Arguments),
    DescribeLibrary(operator::program::identification::Arguments),
}

impl Command {
    pub fn run_command(self) -> anyhow::Result<ExitCode> {
        // `exec` resets it later, because its ranks inherit the launcher's action.
        if !matches!(self, Self::Exec(_)) {
            signals::reset_child_signal()?;
        }
        match self {
            Self::Demo(arguments) => demo::run_command(arguments),
            Self::Init(arguments) => init::run_command(arguments),
            Self::Relay(arguments) => relay::run_command(arguments),
            Self::Check(arguments) => operator::check::run_command(arguments),
            Self::Status(arguments) => operator::status::run_command(arguments),
            Self::Drain(arguments) => operator::drain::run_command(arguments),
            Self::Exec(arguments) => exec::run_command(arguments),
            Self::Launch(arguments) => launch::run_command(arguments),
            Self::Signal(arguments) => operator::signal::run_command(arguments),
            Self::Sim(arguments) => sim::run_command(arguments),
            Self::Run(arguments) => run::run_command(arguments),
            Self::Bench(arguments) => bench::run_command(*arguments),
            Self::Verify(arguments) => verify::run_command(arguments),
            Self::Rank(arguments) => rank::run_command(arguments),
            Self::Completions(arguments) => completions::run_command(arguments),
            Self::DescribeLibrary(arguments) => operator::program::identification::run_command(arguments),
        }
    }
}
