//! `farlink init`.

use std::fs;
use std::io::{self, Write};
use std::net::{IpAddr, Ipv6Addr};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use farlink_config::{Address, BitRate, ConfigError, Job, Link, Secret};

const EXAMPLES: &str = "\
Examples:
  farlink init                          Two sites of 2 ranks, with all relays on this machine
  farlink init --site ocean:480:gw1.example.org,gw2.example.org \\
               --site atmosphere:480:gw1.example.net,gw2.example.net --max-rate 10Gbps
  farlink init --site ocean:480:10.0.0.1/gw1.example.org:443 --site atmosphere:480:gw1.example.net:21400

A GATEWAY is HOST[:PORT], or LAN_HOST[:PORT]/WAN_HOST[:PORT] if ranks and other sites reach it under different names.
The port for ranks is 7400 by default, and that for other sites is the next one.";

const HEADER: &str = "\
# Copy this file and the secret file (mode 0600) to every site.
# A site's ranks dial lan_address; other sites' relays dial wan_address.
# Behind NAT, add the address to bind: wan_listen = \"0.0.0.0:7401\".

";

const FIRST_PORT: u32 = 7400;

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
    /// A site, its rank count and its gateways (default: two relays on this machine); repeat for each site
    #[arg(long = "site", value_name = "NAME:RANKS[:GATEWAY,...]", value_parser = parse_site)]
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
    gateways: Vec<Gateway>,
}

/// A host, and its port if one was given.
type Endpoint = (String, Option<u16>);

#[derive(Clone)]
struct Gateway {
    lan: Endpoint,
    wan: Endpoint,
}

fn parse_site(text: &str) -> anyhow::Result<SiteArgument> {
    let (name, rest) = text.split_once(':').context("expected NAME:RANKS, as in ocean:480")?;
    let (rank_count, gateways) = rest.split_once(':').unwrap_or((rest, "127.0.0.1,127.0.0.1"));
    Ok(SiteArgument {
        name: name.to_owned(),
        rank_count: rank_count.parse().with_context(|| format!("the rank count {rank_count:?} is not a number"))?,
        gateways: gateways.split(',').map(parse_gateway).collect::<Result<_, _>>()?,
    })
}

fn parse_gateway(text: &str) -> anyhow::Result<Gateway> {
    let (lan_text, wan_text) = text.split_once('/').unzip();
    let lan = parse_endpoint(lan_text.unwrap_or(text))?;
    Ok(Gateway { wan: wan_text.map(parse_endpoint).transpose()?.unwrap_or((lan.0.clone(), None)), lan })
}

fn parse_endpoint(text: &str) -> anyhow::Result<Endpoint> {
    let text = text.trim();
    if let Ok(address) = text.parse::<Ipv6Addr>() {
        return Ok((format!("[{address}]"), None));
    }
    let Some((host, port)) = text.rsplit_once(':').filter(|_| !text.ends_with(']')) else {
        return Ok((text.to_owned(), None));
    };
    let port = port.parse().with_context(|| format!("the port of {text:?} is not a number up to 65535"))?;
    Ok((host.to_owned(), Some(port)))
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let job_path = &arguments.config;
    let secret_path = job_path.with_extension("secret");
    let secret_name = secret_path.file_name().and_then(|name| name.to_str()).filter(|_| secret_path != *job_path);
    let secret_name =
        secret_name.ok_or_else(|| ConfigError::new("--config must name a file such as job.toml, in UTF-8"))?;
    let text = HEADER.to_owned() + &build_job(&arguments, secret_name.into())?.to_toml();
    Job::parse(&text, "").map_err(|error| ConfigError::new(error.message))?;
    if let Some(path) = [job_path, &secret_path].into_iter().find(|path| path.exists()) {
        return Err(ConfigError::new("the file exists; remove it or pass another --config").with_path(path).into());
    }
    Secret::generate().save(&secret_path)?;
    fs::write(job_path, text).map_err(|error| ConfigError::new(error).with_path(job_path))?;
    writeln!(io::stdout(), "Wrote {} and {}.", job_path.display(), secret_path.display())?;
    writeln!(
        io::stdout(),
        "Next: review the addresses, copy both files to every site, and run `farlink relay` on each gateway."
    )?;
    Ok(ExitCode::SUCCESS)
}

/// An endpoint without a port gets the first unused one from `first_port`, so that relays can share a host.
fn assign_address((host, port): &Endpoint, first_port: u32, used: &mut Vec<String>) -> Result<Address, ConfigError> {
    let format_address = |port: u32| format!("{host}:{port}");
    let mut unused = (first_port..).map(format_address).filter(|address| !used.contains(address));
    let address = port.map(|port| format_address(port.into())).or_else(|| unused.next()).unwrap_or_default();
    used.push_mut(address).parse().map_err(ConfigError::new)
}

/// Returns whether the LAN host of `gateway` means another machine at every site other than `site`.
fn has_private_lan_host(arguments: &Arguments, site: &SiteArgument, gateway: &Gateway) -> bool {
    let hosts @ [lan_host, wan_host] = [&gateway.lan.0, &gateway.wan.0];
    let mut others = arguments.sites.iter().filter(|other| other.name != site.name).flat_map(|other| &other.gateways);
    lan_host != wan_host
        && match lan_host.trim_matches(['[', ']']).parse() {
            Ok(IpAddr::V4(address)) => address.is_private(),
            Ok(IpAddr::V6(address)) => address.is_unique_local(),
            Err(_) => lan_host != "localhost" && !others.any(|other| hosts.contains(&&other.wan.0)),
        }
}

fn build_job(arguments: &Arguments, secret_file: PathBuf) -> Result<Job, ConfigError> {
    let mut job = Job::new(&arguments.name, secret_file);
    let mut used_addresses = Vec::new();
    for (site_index, site) in arguments.sites.iter().enumerate() {
        job.add_site(&site.name, site.rank_count);
        let mut private_addresses = Vec::new();
        for (relay_index, gateway @ Gateway { lan, wan }) in site.gateways.iter().enumerate() {
            let lan_address = assign_address(lan, FIRST_PORT, &mut used_addresses)?;
            let wan_address = assign_address(wan, u32::from(lan_address.get_port()) + 1, &mut used_addresses)?;
            if has_private_lan_host(arguments, site, gateway) {
                private_addresses.push(lan_address.to_string());
            }
            job.add_relay(format!("{}-{}", site.name, relay_index + 1), lan_address, wan_address);
        }
        // In another site's private network, the same address is another host.
        used_addresses.retain(|address| !private_addresses.contains(address));
        if let max_rate @ Some(_) = arguments.max_rate {
            job.links.extend((0..site_index).map(|other_index| Link { sites: [other_index, site_index], max_rate }));
        }
    }
    Ok(job)
}
