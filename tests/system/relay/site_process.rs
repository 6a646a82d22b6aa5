//! Sites whose ranks are real processes under `farlink exec`.

use std::fs;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};

use farlink_config::Job;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use crate::fixture::{Deployment, FARLINK};
use crate::ranks::Rank;

/// A rank that joins, and then runs until it is ended.
pub const RANK_COMMAND: &str = r#""$FARLINK" rank --scenario run.toml --history-directory "$(mktemp -d)""#;

/// Returns `farlink` with `arguments`, which runs in the directory of `deployment`.
pub fn create_command(deployment: &Deployment, arguments: &[&str]) -> Command {
    let mut command = Command::new(FARLINK);
    command.args(arguments).current_dir(&deployment.directory);
    command.env("FARLINK", FARLINK).env("TMPDIR", deployment.directory.path());
    command
}

/// Returns `farlink exec` for all ranks of `site`, and writes `job` and the scenario of `RANK_COMMAND`.
pub fn create_exec_command(deployment: &Deployment, job: &Job, site: usize, program: &[&str]) -> Command {
    let [ocean_count, atmosphere_count] = [0, 1].map(|site| job.sites[site].ranks.len());
    let scenario = format!(
        "failure_timeout = '{:?}'
         site = [{{ name = 'ocean', ranks = {ocean_count}, relays = 1 }},
                 {{ name = 'atmosphere', ranks = {atmosphere_count}, relays = 1 }}]
         workload = {{ exchanges = 10000, bytes = '10 kB', pairs = 1, control_messages = 1, local_messages = 0 }}",
        job.failure_timeout
    );
    for (name, text) in [("run.toml", scenario), ("job.toml", job.to_toml())] {
        // The ranks of another site may be reading the file.
        let path = deployment.directory.path().join(name);
        fs::write(path.with_extension("new"), text)
            .and_then(|()| fs::rename(path.with_extension("new"), path))
            .unwrap();
    }
    let (name, rank_count) = (&job.sites[site].name, job.sites[site].ranks.len().to_string());
    create_command(
        deployment,
        &[&["exec", "--config", "job.toml", "--site", name, "-n", &rank_count], program].concat(),
    )
}

/// A `farlink exec` that leads a process group. Dropping it kills the group and the signal observers, as a batch system does.
pub struct SiteProcess(pub Child);

impl SiteProcess {
    pub fn start(deployment: &Deployment, site: usize, script: &str) -> Self {
        let mut command = create_exec_command(deployment, &deployment.job, site, &["sh", "-c", script]);
        Self(command.process_group(0).spawn().unwrap())
    }
}

impl Drop for SiteProcess {
    fn drop(&mut self) {
        if matches!(self.0.try_wait(), Ok(None)) {
            let is_signal_observer =
                |pid: &Pid| fs::read(format!("/proc/{pid}/comm")).is_ok_and(|name| name == b"signal_observer\n");
            for signal_observer in list_children(&self.0).into_iter().filter(is_signal_observer) {
                let _ = kill_process(signal_observer, Signal::KILL);
            }
        }
        let _ = kill_process_group(Pid::from_child(&self.0), Signal::KILL);
        let _ = self.0.wait();
    }
}

/// Joins a job of two ranks: `script` as the ocean's, and an engine in this process as the atmosphere's.
pub fn join_with_script(deployment: &Deployment, script: &str) -> (SiteProcess, Rank) {
    let sites = (SiteProcess::start(deployment, 0, script), Rank::start(deployment, 1));
    sites.1.wait_for_join();
    deployment.wait_for_report("HEALTHY: running, 2 of 2 ranks");
    sites
}

pub fn read_pid(deployment: &Deployment) -> Option<Pid> {
    Pid::from_raw(fs::read_to_string(deployment.directory.path().join("pid")).ok()?.trim().parse().ok()?)
}

pub fn is_running(pid: Pid) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|text| !text.contains(") Z"))
}

pub fn list_children(parent: &Child) -> Vec<Pid> {
    let text = fs::read_to_string(format!("/proc/{0}/task/{0}/children", parent.id())).unwrap();
    text.split_whitespace().map(|pid| Pid::from_raw(pid.parse().unwrap()).unwrap()).collect()
}
