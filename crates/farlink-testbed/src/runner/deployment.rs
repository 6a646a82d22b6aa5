//! What a run sets up before any process starts: the network, the secret and the job files.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;
use std::{env, io};

use anyhow::Context;
use farlink_config::{BulkTransport, Job, Secret};
use farlink_net::OperatorClient;
use farlink_proto::{Network as RelaySide, OperatorRequest, RelayStatus};
use farlink_scenario::{Endianness, Scenario};
use tempfile::TempDir;

use super::{RunOptions, sensors};
use crate::{Backend, Host, Network, NetworkOptions, Sandbox};

/// Every gateway has an address of its own, under both backends, so the ports can be fixed.
const LAN_PORT: u16 = 7400;
const WAN_PORT: u16 = 7401;
const OPERATOR_TIMEOUT: Duration = Duration::from_millis(500);

pub struct Deployment<'a> {
    pub scenario: &'a Scenario,
    pub options: &'a RunOptions,
    pub network: Arc<Network>,
    /// The job as ranks see it.
    pub job: Job,
    /// The scenario's node index of each [`Host::Node`]. Only nodes that a fault targets get a host.
    nodes: Vec<usize>,
    secret: Secret,
    executable: PathBuf,
    directory: TempDir,
}

impl<'a> Deployment<'a> {
    pub fn new(sandbox: &Sandbox, scenario: &'a Scenario, options: &'a RunOptions) -> anyhow::Result<Self> {
        let mut nodes: Vec<_> = scenario.faults.iter().filter_map(|entry| entry.node).collect();
        nodes.sort_unstable();
        nodes.dedup();
        let (node_ranks, rank_sites) = (scenario.list_node_ranks(), scenario.list_rank_sites());
        let network = Network::start(&NetworkOptions {
            node_sites: nodes.iter().map(|&node| rank_sites[node_ranks[node].start as usize]).collect(),
            ..options.create_network_options(scenario)
        })
        .context("cannot start the emulated network")?;
        let is_supported =
            scenario.bulk_transport != BulkTransport::Udp || !matches!(network.get_backend(), Backend::Proxy { .. });
        anyhow::ensure!(is_supported, "the proxy forwards only TCP, so bulk_transport = \"udp\" needs the emulator");

        if let Some(path) = &options.log_directory {
            fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))?;
        }
        let directory = tempfile::Builder::new().prefix("run-").tempdir_in(sandbox.get_directory())?;
        let (secret, secret_file) = (Secret::generate(), directory.path().join("job.secret"));
        secret.save(&secret_file)?;
        let mut job = scenario.create_job(&secret_file, |relay| {
            let lan_address = SocketAddr::from((network.get_lan_address(Host::Gateway(relay)), LAN_PORT));
            (lan_address.into(), get_wan_address(&network, relay).into())
        });
        job.check_relay_memory()?;
        job.sensors = sensors::create_sensors(scenario, directory.path())?;
        let executable = options.executable.as_ref().map_or_else(env::current_exe, std::path::absolute)?;
        let deployment = Self { scenario, options, network: network.into(), job, nodes, secret, executable, directory };
        deployment.write_job_files()?;
        Ok(deployment)
    }

    /// Each relay gets its own copy, because under the proxy it dials its peers through addresses of its own.
    fn write_job_files(&self) -> io::Result<()> {
        fs::write(self.get_job_path(), format_job_file(&self.job))?;
        for (index, relay) in self.job.relays.iter().enumerate() {
            let mut job = self.job.clone();
            for (peer_index, peer) in job.relays.iter_mut().enumerate().filter(|(_, peer)| peer.site != relay.site) {
                let address = get_wan_address(&self.network, peer_index);
                peer.wan_address =
                    self.network.create_route(Host::Gateway(index), Host::Gateway(peer_index), address)?.into();
            }
            fs::write(self.get_relay_path(index, "toml"), format_job_file(&job))?;
        }
        Ok(())
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_job_path(&self) -> PathBuf {
        self.get_directory().join("job.toml")
    }

    pub fn get_relay_path(&self, relay: usize, extension: &str) -> PathBuf {
        self.get_directory().join(format!("relay-{relay}.{extension}"))
    }

    /// Returns the host of each world rank.
    pub fn list_rank_hosts(&self) -> Vec<Host> {
        let mut hosts: Vec<_> = self.scenario.list_rank_sites().into_iter().map(Host::Site).collect();
        let node_ranks = self.scenario.list_node_ranks();
        for (index, &node) in self.nodes.iter().enumerate() {
            hosts[node_ranks[node].start as usize..node_ranks[node].end as usize].fill(Host::Node(index));
        }
        hosts
    }

    /// Returns a command that runs `farlink` with the given byte order, after the words of `launcher`.
    pub fn create_command(&self, launcher: &[String], byte_order: Endianness) -> Command {
        let mut words: Vec<_> = launcher.iter().map(PathBuf::from).collect();
        match byte_order {
            Endianness::Little => words.push(self.executable.clone()),
            Endianness::Big => words.extend(self.options.big_endian_command.iter().map(PathBuf::from)),
        }
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).stdin(Stdio::null());
        command
    }

    /// Sends the output of `command` to the log called `name`, and returns the log's path.
    pub fn redirect_output(&self, command: &mut Command, name: &str) -> io::Result<PathBuf> {
        let path = self.options.log_directory.as_deref().unwrap_or(self.get_directory()).join(format!("{name}.log"));
        let file = File::options().create(true).append(true).open(&path)?;
        command.stdout(file.try_clone()?).stderr(file);
        Ok(path)
    }

    /// Sends `request` to a relay from its site's LAN, and returns the answer if there is one.
    pub fn send_operator_request(&self, relay: usize, request: OperatorRequest) -> Option<RelayStatus> {
        let client = OperatorClient::new(&self.job, &self.secret, OPERATOR_TIMEOUT);
        let send_request = || client.send_request(relay, RelaySide::Lan, request).map_err(io::Error::other);
        // On the gateway itself, no network fault blocks the request, which would delay every other fault.
        self.network.run_on_host(Host::Gateway(relay), send_request).ok()
    }
}

/// Omits the default of `bulk_transport`, a value that the earlier releases of `RunOptions::executable` refuse.
fn format_job_file(job: &Job) -> String {
    job.to_toml().replace("bulk_transport = \"auto\"\n", "")
}

fn get_wan_address(network: &Network, relay: usize) -> SocketAddr {
    (network.get_wan_address(Host::Gateway(relay)), WAN_PORT).into()
}
