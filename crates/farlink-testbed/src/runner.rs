//! Replays a scenario on real processes.
//!
//! [`event_loop`] asks the scenario's schedule which faults are active. [`gateway`], [`ranks`] and [`links`] each
//! compare that set with their current state and apply the difference, so overlapping faults need no special cases.

mod deployment;
mod event_loop;
mod gateway;
mod links;
mod process;
mod ranks;
pub(crate) mod report;
mod sensors;

use std::path::PathBuf;
use std::time::Duration;

use farlink_config::ConfigError;
use farlink_scenario::{Action, Endianness, Report, Scenario};
use farlink_workload::WorkloadEvent;

use self::deployment::Deployment;
pub use self::links::create_network_options;
use crate::network::run_on_thread;
use crate::{Backend, NetworkOptions, Restrictions, Sandbox};

/// How [`run_scenario`] runs a scenario.
#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    /// The user's program, instead of the scenario's workload.
    pub program: Option<Program>,
    /// The `farlink` that runs the relays and ranks, if not the running executable.
    pub executable: Option<PathBuf>,
    /// Uses the proxy even where the emulator is permitted.
    pub force_proxy: bool,
    /// Uses the delay line instead of the packet emulator. Link faults must then target sites, not gateways, and must
    /// not be `forget_connections`.
    pub uses_delay_line: bool,
    /// What the relays and ranks may not do.
    pub restrictions: Restrictions,
    /// The hosts' default TCP congestion control, if not this machine's.
    pub congestion_control: Option<String>,
    /// The command that runs a big-endian `farlink`, for the scenario's big-endian ranks and relays.
    pub big_endian_command: Vec<String>,
    /// Receives the processes' logs and the history. Without it they are discarded.
    pub log_directory: Option<PathBuf>,
    /// Ends the run as a hang after this time. The built-in workload has a limit of its own as well.
    pub timeout: Option<Duration>,
}

impl RunOptions {
    /// Returns the network of `scenario`, with the backend and the hosts' settings of these options.
    pub fn create_network_options(&self, scenario: &Scenario) -> NetworkOptions {
        NetworkOptions {
            congestion_control: self.congestion_control.clone(),
            force_proxy: self.force_proxy,
            uses_delay_line: self.uses_delay_line,
            restrictions: self.restrictions,
            ..create_network_options(scenario)
        }
    }
}

/// A user's program. In every field, `{site}` stands for the site's name and `{ranks}` for its rank count.
#[derive(Clone, Debug, Default)]
pub struct Program {
    /// The executable and its arguments.
    pub arguments: Vec<String>,
    /// A command such as `mpirun -np {ranks}`, which is started once for each site with `farlink exec` and `arguments`
    /// appended. If it is empty, the testbed starts each rank itself.
    pub launcher: Vec<String>,
    /// The working directory, if not the current one.
    pub working_directory: Option<String>,
    /// Sends the program's standard output to standard error, which leaves standard output to a JSON report.
    pub redirects_output: bool,
    /// A file to which the program appends one byte as each exchange starts. Without it, each exchange's worth of bytes
    /// on the link counts as one exchange, although the relays' own traffic adds to them.
    pub exchange_counter: Option<PathBuf>,
}

/// A report from a running scenario.
#[derive(Clone, Debug)]
pub enum Progress {
    /// The network is up, and the processes are about to start.
    Started(Backend),
    /// The workload took a step. A user's program has only `Joined`, and only if the scenario has faults.
    Workload(WorkloadEvent),
    /// The fault with this label began.
    FaultBegan(String),
    /// The fault with this label ended.
    FaultEnded(String),
    /// The link has carried this fraction of the current exchange's bytes. Sent 40 times a second.
    Transferred(f64),
}

/// Starts every relay, rank and link of `scenario`, injects its faults, and checks the history against the promises.
///
/// # Errors
///
/// A [`ConfigError`] if real processes cannot run the scenario with these options; another error if the testbed itself
/// fails. A violated promise is part of the report.
pub fn run_scenario(
    sandbox: &Sandbox,
    scenario: &Scenario,
    options: &RunOptions,
    report_progress: &mut (dyn FnMut(Progress) + Send),
) -> anyhow::Result<Report> {
    scenario.validate()?;
    check_support(scenario, options).map_err(ConfigError::new)?;
    let deployment = Deployment::new(sandbox, scenario, options)?;
    report_progress(Progress::Started(deployment.network.get_backend()));
    let observations = run_on_thread(|| event_loop::run_job(&deployment, report_progress))?;
    report::create_report(&deployment, observations)
}

fn check_support(scenario: &Scenario, options: &RunOptions) -> Result<(), &'static str> {
    let is_big_endian =
        scenario.sites.iter().any(|site| [site.byte_order, site.relay_byte_order].contains(&Endianness::Big));
    let has_node_faults = scenario.faults.iter().any(|entry| entry.node.is_some());
    let restarts_ranks = scenario
        .faults
        .iter()
        .any(|entry| entry.action == Action::Restart && (entry.rank.is_some() || entry.node.is_some()));
    match &options.program {
        _ if restarts_ranks => Err("only `farlink sim` restarts a rank or node; use the action `kill`"),
        _ if scenario.faults.iter().any(|entry| entry.action == Action::Suspend) => {
            Err("only `farlink sim` stops a clock; use the action `pause`")
        }
        _ if scenario.operations.is_some() => Err("only `farlink sim` runs a scenario with an [operations] table"),
        _ if scenario.run.is_some() || !scenario.neighbors.is_empty() => {
            Err("only `farlink sim` runs a scenario with `run` or a [[neighbor]] table")
        }
        _ if is_big_endian && options.big_endian_command.is_empty() => {
            Err("the scenario has big-endian processes, which need --big-endian-command")
        }
        Some(program) if has_node_faults && !program.launcher.is_empty() => {
            Err("a launcher runs all ranks of a site on one node; with --launcher, use `rank` instead of `node`")
        }
        _ => Ok(()),
    }
}
