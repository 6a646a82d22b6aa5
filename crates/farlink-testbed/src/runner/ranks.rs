//! The rank processes of all sites, and the faults on ranks and nodes.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::ops::Range;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::time::Duration;

use farlink_config::RankEnvironment;
use farlink_scenario::Fault;
use farlink_workload::Coordinator;
use nix::unistd::Pid;

use super::Program;
use super::deployment::Deployment;
use super::process::{Process, RunState, signal_processes};
use crate::Host;

/// The testbed launches each site once.
const SUBMISSION: &str = "testbed";

/// One child process: a rank, the `farlink exec` of a rank, or a site's launcher.
pub struct Launch {
    name: String,
    ranks: Range<u32>,
    process: Process,
}

pub struct Ranks<'a> {
    deployment: &'a Deployment<'a>,
    /// Present with the built-in workload.
    coordinator: Option<&'a Coordinator>,
    hosts: Vec<Host>,
    /// The state that was last applied to each world rank.
    states: Vec<RunState>,
    /// The killed or paused ranks that had no process yet.
    pending_signals: BTreeSet<u32>,
    node_states: HashMap<Host, RunState>,
    pending_sites: Vec<usize>,
    launches: Vec<Launch>,
    /// When and how processes failed. For the built-in workload, this omits what the scenario killed.
    failures: Vec<RankFailure>,
}

/// The exit of a rank or launcher with a status other than 0.
pub struct RankFailure {
    pub time: Duration,
    pub description: String,
    /// False for the statuses 126 and 127, with which `farlink exec` and shells report a program that cannot run.
    pub has_started: bool,
}

impl<'a> Ranks<'a> {
    pub fn new(deployment: &'a Deployment<'a>, coordinator: Option<&'a Coordinator>) -> Self {
        let hosts = deployment.list_rank_hosts();
        Self {
            deployment,
            coordinator,
            states: vec![RunState::Running; hosts.len()],
            pending_signals: BTreeSet::new(),
            hosts,
            node_states: HashMap::new(),
            pending_sites: (0..deployment.job.sites.len()).collect(),
            launches: Vec::new(),
            failures: Vec::new(),
        }
    }

    /// Starts the sites whose `start_delay` has passed.
    pub fn start_due_sites(&mut self, now: Duration) -> anyhow::Result<()> {
        let deployment = self.deployment;
        let is_due = |site: &mut usize| deployment.scenario.sites[*site].start_delay <= now;
        for site in self.pending_sites.extract_if(.., is_due).collect::<Vec<_>>() {
            let farlink_config::Site { name, ranks, .. } = &deployment.job.sites[site];
            if let Some(program) = deployment.options.program.as_ref().filter(|program| !program.launcher.is_empty()) {
                let mut command = self.create_program_command(program, site);
                command.env("FARLINK_SUBMISSION", SUBMISSION);
                let process = Process::start(&deployment.network, Host::Site(site), &mut command, None)?;
                self.launches.push(Launch { name: format!("site {name}"), ranks: ranks.clone(), process });
            } else {
                for rank in ranks.clone() {
                    self.start_rank(site, rank)?;
                }
            }
        }
        Ok(())
    }

    fn start_rank(&mut self, site: usize, rank: u32) -> anyhow::Result<()> {
        let (deployment, host) = (self.deployment, self.hosts[rank as usize]);
        if self.states[rank as usize] == RunState::Dead {
            return Ok(());
        }
        let (mut command, log_path) = match &deployment.options.program {
            Some(program) => (self.create_program_command(program, site), None),
            None => {
                let mut command = deployment.create_command(&[], deployment.scenario.sites[site].byte_order);
                command.arg("rank").envs(self.coordinator.map(Coordinator::get_environment));
                let log_path = deployment.redirect_output(&mut command, &format!("rank-{rank}"))?;
                (command, Some(log_path))
            }
        };
        command.envs(self.describe_rank(rank).to_variables());
        let process = Process::start(&deployment.network, host, &mut command, log_path)?;
        // A program's launch is its `farlink exec`, which the end of the pause would not resume. `poll_exits` pauses the rank.
        if self.states[rank as usize] == RunState::Paused && self.coordinator.is_some() {
            process.send_signal(RunState::Paused.get_signal());
        }
        self.launches.push(Launch { name: format!("rank {rank}"), ranks: rank..rank + 1, process });
        Ok(())
    }

    fn describe_rank(&self, rank: u32) -> RankEnvironment {
        let site = &self.deployment.job.sites[self.deployment.job.find_site_of_rank(rank)];
        let config = self.deployment.get_job_path();
        let submission = Some(SUBMISSION.to_owned());
        RankEnvironment { config, site: site.name.clone(), rank: rank - site.ranks.start, submission, supervisor: None }
    }

    fn create_program_command(&self, program: &Program, site_index: usize) -> Command {
        let (deployment, site) = (self.deployment, &self.deployment.scenario.sites[site_index]);
        let expand = |text: &String| text.replace("{site}", &site.name).replace("{ranks}", &site.ranks.to_string());
        let launcher: Vec<_> = program.launcher.iter().map(expand).collect();
        let mut command = deployment.create_command(&launcher, site.byte_order);
        command.args(["exec", "--site", &site.name, "--config"]).arg(deployment.get_job_path());
        command.arg("--").args(program.arguments.iter().map(expand));
        // Launchers name their session files by process id, which is not unique across PID namespaces.
        command.env("TMPDIR", deployment.get_directory());
        // Two of Open MPI's launchers that create the same session directory at once fail.
        command.env("OMPI_MCA_orte_tmpdir_base", deployment.get_directory().join(format!("mpi-{site_index}")));
        if program.redirects_output {
            command.stdout(std::io::stderr());
        }
        if let Some(directory) = &program.working_directory {
            command.current_dir(expand(directory));
        }
        command
    }

    /// Brings `ranks` and their node into the state that the active `faults` require. A dead rank stays dead.
    pub fn apply_faults<'f>(
        &mut self,
        ranks: Range<u32>,
        faults: impl Iterator<Item = &'f Fault> + Clone,
    ) -> anyhow::Result<()> {
        // A node's first rank changes its state, and the launches of its later ranks need the signal too.
        let earlier_node_states = self.node_states.clone();
        for rank in ranks {
            let (node_state, state) =
                RunState::derive_from_faults(faults.clone(), |target| target.get_ranks().contains(&rank));
            let host = self.hosts[rank as usize];
            let affects_node =
                node_state.max(earlier_node_states.get(&host).copied().unwrap_or_default()) != RunState::Running;
            self.node_states.entry(host).or_default().update_host(node_state, &self.deployment.network, host)?;
            let (rank_processes, others) = self.partition_processes(rank);
            if state != RunState::Running && rank_processes.is_empty() {
                self.pending_signals.insert(rank);
            }
            signal_processes(others.into_iter().filter(|_| affects_node), node_state.get_signal());
            signal_processes(rank_processes, state.get_signal());
            let applied_state = &mut self.states[rank as usize];
            if *applied_state != RunState::Dead {
                *applied_state = state;
                if let Some(coordinator) = self.coordinator {
                    coordinator.set_rank_awaited(rank, state == RunState::Running);
                }
            }
        }
        Ok(())
    }

    /// Returns the processes of `rank`, and the others of its launch. A fault of the rank alone spares its `farlink exec`,
    /// which then reports the exit.
    fn partition_processes(&self, rank: u32) -> (Vec<Pid>, Vec<Pid>) {
        let launch = self.launches.iter().find(|launch| launch.ranks.contains(&rank));
        let processes = launch.into_iter().flat_map(|launch| launch.process.list_tree());
        processes.partition(|process| self.coordinator.is_some() || self.is_supervised_rank(*process, rank))
    }

    /// Returns whether `farlink exec` started `process`, or an ancestor of it, as `rank`.
    fn is_supervised_rank(&self, process: Pid, rank: u32) -> bool {
        let environment = fs::read(format!("/proc/{process}/environ")).unwrap_or_default();
        let variables = || environment.split(|byte| *byte == 0);
        let rank_variable = format!("FARLINK_RANK={}", self.describe_rank(rank).rank);
        variables().any(|variable| variable == rank_variable.as_bytes())
            && variables().any(|variable| variable.starts_with(b"FARLINK_SUPERVISOR="))
    }

    /// Signals the ranks that have started after their fault, and reaps the processes that have ended.
    pub fn poll_exits(&mut self, now: Duration) -> anyhow::Result<()> {
        for rank in self.pending_signals.clone() {
            let (rank_processes, _) = self.partition_processes(rank);
            if !rank_processes.is_empty() {
                self.pending_signals.remove(&rank);
            }
            signal_processes(rank_processes, self.states[rank as usize].get_signal());
        }
        for mut launch in std::mem::take(&mut self.launches) {
            let Some(status) = launch.process.poll_exit()? else {
                self.launches.push(launch);
                continue;
            };
            let rank = launch.ranks.start;
            if let Some(coordinator) = self.coordinator.filter(|_| !status.success()) {
                coordinator.set_rank_awaited(rank, false);
            }
            let is_injected = self.states[rank as usize] == RunState::Dead && status.signal() == Some(libc::SIGKILL);
            if !(status.success() || (is_injected && self.coordinator.is_some())) {
                let description = launch.process.describe_exit(&launch.name, status);
                self.failures.push(RankFailure {
                    time: now,
                    description,
                    has_started: !matches!(status.code(), Some(126 | 127)),
                });
            }
        }
        Ok(())
    }

    /// Returns whether every process has started and ended, apart from paused ranks that no fault step may resume.
    pub fn have_ended(&self, may_resume_ranks: bool) -> bool {
        let is_paused = |rank: u32| self.states[rank as usize] == RunState::Paused;
        let is_stopped = |launch: &Launch| !may_resume_ranks && launch.ranks.clone().all(is_paused);
        self.pending_sites.is_empty() && self.launches.iter().all(is_stopped)
    }

    /// Returns the remaining processes, which are killed when dropped, and when and how others failed. Paused ranks of
    /// the built-in workload resume, so that they can hand over their history.
    pub fn release_processes(self) -> (Vec<Launch>, Vec<RankFailure>) {
        if let Some(coordinator) = self.coordinator {
            for launch in &self.launches {
                launch.process.send_signal(RunState::Running.get_signal());
                coordinator.set_rank_awaited(launch.ranks.start, true);
            }
        }
        (self.launches, self.failures)
    }
}
