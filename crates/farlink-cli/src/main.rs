//! The `farlink` executable. Each subcommand is a module of [`commands`].

mod commands;
mod report;

use std::io::{self, IsTerminal};
use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use farlink_config::ConfigError;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::prelude::*;

const EXAMPLES: &str = "\
Examples:
  farlink demo                                   Run a two-site job on this machine, with a relay kill
  farlink init                                   Write job.toml and job.secret
  farlink relay --config job.toml --name ocean-1
  mpirun -np 480 farlink exec --config job.toml --site ocean -- ./ocean_model

Exit status: 0 on success, 1 on a failed job or violated promise, 2 on bad usage or a bad file.";

/// Run one parallel job across clusters joined by a wide-area link
#[derive(Parser)]
#[command(name = "farlink", version, after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    /// Format of the log on standard error; FARLINK_LOG sets its level
    #[arg(long, global = true, env = "FARLINK_LOG_FORMAT", default_value = "text", value_name = "FORMAT")]
    #[arg(help_heading = "Logging")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

/// Starts no thread before the subcommand, which may fork into new namespaces.
fn main() -> ExitCode {
    let cli = Cli::parse();
    start_logging(cli.log_format);
    cli.command.run_command().unwrap_or_else(|error| {
        eprintln!("farlink: {error:#}");
        let is_bad_input = error.chain().any(|cause| cause.is::<ConfigError>());
        ExitCode::from(if is_bad_input { 2 } else { 1 })
    })
}

fn start_logging(format: LogFormat) {
    let filter = EnvFilter::builder()
        .with_env_var("FARLINK_LOG")
        .with_default_directive(LevelFilter::INFO.into())
        .from_env_lossy();
    let subscriber = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr).with_target(false);
    let rate_limiter = farlink_relay::LogRateLimiter::default();
    match format {
        LogFormat::Text => subscriber.with_ansi(io::stderr().is_terminal()).finish().with(rate_limiter).init(),
        LogFormat::Json => subscriber.json().flatten_event(true).finish().with(rate_limiter).init(),
    }
}
