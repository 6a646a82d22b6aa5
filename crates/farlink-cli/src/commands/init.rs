//! `farlink init`.

use std::fs;
use std::net::Ipv6Addr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use farlink_config::{Address, BitRate, ConfigError, Job, Link, Secret};

const EXAMPLES: &str = "\
Examples:
  farlink init                          Two sites of 2 ranks, with all relays on this machine
  farlink init --site ocean:480:gw1.example.org,gw2.example.org \\
               --site atmosphere:480:gw1.example.net,gw2.example.net --max-rate 10Gbps";

const HEADER: &str = "\
# Copy this file and the secret file (mode 0600) to every site.
# A site's ranks dial lan_address; other sites' relays dial wan_address.
# Behind NAT, add the address to bind: wan_listen = \"0.0.0.0:7401\".

";

const FIRST_PORT: usize = 7400;

/// Write a job file and its secret
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The job file to create; the secret file is created beside it
    #[arg(long, value_name = "FILE", default_value = "job.toml")]
    config: PathBuf,
    /// The job's name
    #[arg(long, default_value = "coupled-run")]
    name: String,
    /// A site, its rank count and its gateway hosts (default: two relays on this machine); repeat for each site
    #[arg(long = "site", value_name = "NAME:RANKS[:HOST,...]", value_parser = parse_site)]
    #[arg(default_values = ["ocean:2", "atmosphere:2"])]
    sites: Vec<SiteArgument>,
    /// The cap on the rate between each pair of sites, such as 10Gbps
    #[arg(long, value_name = "RATE")]
    max_rate: Option<BitRate>,
}

#[derive(Clone)]
struct SiteArgument {
    name: String,
    rank_count: u32,
    hosts: Vec<String>,
}

fn parse_site(text: &str) -> anyhow::Result<SiteArgument> {
    let (name, rest) = text.split_once(':').context("expected NAME:RANKS, as in ocean:480")?;
    let (rank_count, hosts) = rest.split_once(':').unwrap_or((rest, "127.0.0.1,127.0.0.1"));
    Ok(SiteArgument {
        name: name.to_owned(),
        rank_count: rank_count.parse().with_context(|| format!("the rank count {rank_count:?} is not a number"))?,
        hosts: hosts.split(',').map(|host| format_host(host.trim())).collect(),
    })
}

/// Adds the brackets that an IPv6 address needs before a port.
fn format_host(host: &str) -> String {
    host.parse::<Ipv6Addr>().map_or_else(|_| host.to_owned(), |address| format!("[{address}]"))
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let job_path = &arguments.config;
    let secret_path = job_path.with_extension("secret");
    let secret_name = secret_path.file_name().filter(|_| secret_path != *job_path);
    let secret_name = secret_name.ok_or_else(|| ConfigError::new("--config must name a file such as job.toml"))?;
    let text = HEADER.to_owned() + &build_job(&arguments, secret_name.into())?.to_toml();
    Job::parse(&text, "").map_err(|error| ConfigError::new(error.message))?;
    if let Some(path) = [job_path, &secret_path].into_iter().find(|path| path.exists()) {
        return Err(ConfigError::new("the file exists; remove it or pass another --config").with_path(path).into());
    }
    Secret::generate().save(&secret_path)?;
    fs::write(job_path, text).map_err(|error| ConfigError::new(error).with_path(job_path))?;
    println!("Wrote {} and {}.", job_path.display(), secret_path.display());
    println!("Next: review the addresses, copy both files to every site, and run `farlink relay` on each gateway.");
    Ok(ExitCode::SUCCESS)
}

fn build_job(arguments: &Arguments, secret_file: PathBuf) -> Result<Job, ConfigError> {
    let mut job = Job::new(&arguments.name, secret_file);
    let mut used_hosts = Vec::new();
    for (site_index, site) in arguments.sites.iter().enumerate() {
        job.add_site(&site.name, site.rank_count);
        for (relay_index, host) in site.hosts.iter().enumerate() {
            // Relays that share a host take consecutive pairs of ports.
            let port = FIRST_PORT + 2 * used_hosts.iter().filter(|used| **used == host).count();
            used_hosts.push(host);
            let parse_address = |port| format!("{host}:{port}").parse::<Address>().map_err(ConfigError::new);
            job.add_relay(format!("{}-{}", site.name, relay_index + 1), parse_address(port)?, parse_address(port + 1)?);
        }
        if let max_rate @ Some(_) = arguments.max_rate {
            job.links.extend((0..site_index).map(|other_index| Link { sites: [other_index, site_index], max_rate }));
        }
    }
    Ok(job)
}
