//! The commands that query running relays, and the arguments that they share.

pub mod check;
pub mod drain;
mod host;
pub mod program;
pub mod signal;
pub mod status;
mod throughput;
mod totals;
mod wait_tables;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use farlink_config::{ConfigError, Secret};
use farlink_relay::health::Surveyor;

use super::relay::parse_interval;
use super::run_name::RunArgument;

// With a flattened field, clap leaves the group empty, and `check` would take these arguments for absent.
#[derive(clap::Args)]
#[group(args = ["config", "site", "request_timeout"], multiple = true)]
struct ConnectionArguments {
    /// The job file
    #[arg(long, value_name = "FILE", env = "FARLINK_CONFIG")]
    config: PathBuf,
    /// Ask only this site's relays, on their lan_address [default: every relay, on both addresses]
    #[arg(long, value_name = "SITE")]
    site: Option<String>,
    #[command(flatten)]
    run: RunArgument,
    /// The time that each address gets to answer
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = parse_interval)]
    request_timeout: Duration,
}

impl ConnectionArguments {
    fn create_surveyor(&self) -> Result<Surveyor, ConfigError> {
        let job = self.run.load_job(&self.config)?;
        let site = self.site.as_deref().map(|name| job.require_site(name)).transpose()?;
        Ok(Surveyor {
            secret: Secret::load(&job.secret_file)?,
            job: Arc::new(job),
            timeout: self.request_timeout,
            site,
        })
    }
}

/// Makes text from other processes safe for a terminal.
pub fn escape_controls(text: &str) -> String {
    let escape = |character: char| {
        if character.is_control() { character.escape_default().collect() } else { character.to_string() }
    };
    text.chars().map(escape).collect()
}

fn format_rate(bits_per_second: u64) -> String {
    match bits_per_second as f64 {
        rate @ 1e9.. => format!("{:.2} Gbps", rate / 1e9),
        rate => format!("{:.1} Mbps", rate / 1e6),
    }
}
