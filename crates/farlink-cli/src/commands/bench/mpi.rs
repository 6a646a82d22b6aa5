//! Runs the benchmark's MPI program under Farlink or as one plain Open MPI job.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use farlink_config::ConfigError;
use farlink_scenario::workload::Plan;
use farlink_scenario::{Measurements, Report, Scenario};
use farlink_testbed::{Backend, Host, Network, Program, RunOptions, Sandbox, WAN_SUBNET};
use nix::sched::{CloneFlags, unshare};
use nix::sys::stat::Mode;
use nix::unistd::{mkfifo, sethostname};

use super::comparison::{Measurement, start_direct_network};
use super::emulator_cost::measure_emulator_cost;
use super::program::ProgramArguments;
use super::program_result::ProgramResult;
use super::save_plan;
use crate::report::{Summary, run_with_progress};

/// Two jobs share this machine with each other and with the emulator, so no rank is bound to a core.
const PLACEMENT_OPTIONS: [&str; 4] = ["--allow-run-as-root", "--oversubscribe", "--bind-to", "none"];
/// Ranks that poll in the few blocking calls must let the others run.
const YIELD_OPTION: [&str; 3] = ["--mca", "mpi_yield_when_idle", "1"];
/// Open MPI's `MPI_Finalize` waits 2 s for `mpirun`, which on a busy machine then reports a rank that has finalized as
/// "exiting improperly", also without Farlink. The exit statuses and the result file still show a real failure.
const FINALIZE_OPTION: [&str; 3] = ["--mca", "orte_allowed_exit_without_sync", "1"];

/// Stands in for `ssh`: it passes the command of Open MPI's daemon to the shell that waits at the second site.
const LAUNCH_AGENT: &str = "#!/bin/sh\nshift\nprintf '%s\\n' \"$*\" > \"$FARLINK_DAEMON_FIFO\"\n";

/// A run counts as hung after this many link floors for each exchange. Plain Open MPI needs 18 for a single pair.
const TIMEOUT_FLOOR_MULTIPLE: u32 = 50;
const TIMEOUT_MARGIN: Duration = Duration::from_secs(120);

pub struct MpiProgram<'a> {
    sandbox: &'a Sandbox,
    scenario: &'a Scenario,
    plan: &'a Plan,
    options: &'a RunOptions,
    arguments: &'a ProgramArguments,
    is_open_mpi: bool,
}

impl<'a> MpiProgram<'a> {
    /// Compiles the program with `mpicc`, and writes its plan file.
    pub fn compile_program(
        sandbox: &'a Sandbox,
        scenario: &'a Scenario,
        plan: &'a Plan,
        options: &'a RunOptions,
        arguments: &'a ProgramArguments,
    ) -> anyhow::Result<Self> {
        arguments.compile_program(sandbox.get_directory())?;
        let version = Command::new(arguments.get_launcher()).arg("--version").output()?.stdout;
        let is_open_mpi = ["Open MPI", "OpenRTE"].iter().any(|name| String::from_utf8_lossy(&version).contains(name));
        eprintln!("The MPI program runs as: exchange {}", arguments.list_options(plan).join(" "));
        let program = Self { sandbox, scenario, plan, options, arguments, is_open_mpi };
        save_plan(plan, scenario, &program.get_path("plan.txt"))?;
        Ok(program)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.sandbox.get_directory().join(name)
    }

    fn list_arguments(&self) -> Vec<String> {
        let [executable, plan, result] =
            ["exchange", "plan.txt", "result.json"].map(|name| self.get_path(name).display().to_string());
        [vec![executable], self.arguments.list_options(self.plan), vec![plan, result]].concat()
    }

    /// Returns the launcher and its options. MPICH's needs none.
    fn list_launcher_words(&self) -> Vec<String> {
        let options = [&PLACEMENT_OPTIONS[..], &YIELD_OPTION, &FINALIZE_OPTION].concat();
        let mut words = vec![self.arguments.get_launcher().display().to_string()];
        words.extend(options.into_iter().filter(|_| self.is_open_mpi).map(String::from));
        words
    }

    fn compute_timeout(&self) -> Duration {
        let workload = &self.scenario.workload;
        let exchange_timeout = self.scenario.get_link_floor() * TIMEOUT_FLOOR_MULTIPLE + workload.idle + workload.delay;
        // At worst all ranks compute on one core.
        let computation_time = self.arguments.compute.unwrap_or_default() * self.scenario.get_world_size();
        (exchange_timeout + computation_time + self.scenario.failure_timeout)
            .saturating_mul(workload.exchanges)
            .saturating_add(TIMEOUT_MARGIN)
    }

    /// Reads and removes the result file, so that a later run cannot report it again.
    fn take_result(&self) -> anyhow::Result<ProgramResult> {
        let path = self.get_path("result.json");
        let result = serde_json::from_slice(&fs::read(&path).context("the program wrote no result")?)?;
        fs::remove_file(path)?;
        Ok(result)
    }

    /// Runs `mpirun -np N farlink exec ... -- exchange` at each site.
    pub fn run_under_farlink(&self) -> anyhow::Result<Report> {
        let launcher = [self.list_launcher_words(), vec!["-np".into(), "{ranks}".into()]].concat();
        let counter_path = self.get_path("exchange-counter");
        fs::write(&counter_path, "")?;
        let mut arguments = self.list_arguments();
        arguments.insert(1, format!("--exchange-counter={}", counter_path.display()));
        if let Some(rank_count) = self.arguments.ranks_per_node {
            let script = format!(r#"FARLINK_NODE=$((FARLINK_RANK / {rank_count})) exec "$@""#);
            arguments.splice(..0, ["sh".into(), "-c".into(), script, "sh".into()]);
        }
        let exchange_counter = Some(counter_path);
        let program = Program { arguments, launcher, redirects_output: true, exchange_counter, ..Program::default() };
        let options =
            RunOptions { program: Some(program), timeout: Some(self.compute_timeout()), ..self.options.clone() };
        measure_emulator_cost(|| {
            let mut report = run_with_progress(self.sandbox, self.scenario, &options)?;
            match self.take_result() {
                Ok(result) => result.complete_report(&mut report, self.plan),
                Err(error) if report.check.has_passed() => return Err(error),
                // The report says why there is no result.
                Err(_) => {}
            }
            Ok(report)
        })
    }

    /// Runs one Open MPI job that has both sites as hosts, with `link_count` TCP connections for each rank pair.
    pub fn measure_open_mpi(&self, link_count: u32) -> anyhow::Result<Measurement> {
        ensure!(self.is_open_mpi, ConfigError::new("the mode open-mpi needs Open MPI's mpirun and mpicc"));
        let network = start_direct_network(self.scenario, self.options)?;
        if let Backend::Proxy { reason } = network.get_backend() {
            return Err(ConfigError::new(format!("direct connections need the packet emulator, but {reason}")).into());
        }
        let directory = tempfile::tempdir_in(self.sandbox.get_directory())?;
        let (agent_path, fifo_path) = (directory.path().join("agent"), directory.path().join("daemon"));
        fs::write(&agent_path, LAUNCH_AGENT)?;
        fs::set_permissions(&agent_path, fs::Permissions::from_mode(0o700))?;
        mkfifo(&fifo_path, Mode::S_IRUSR | Mode::S_IWUSR)?;

        let describe_host =
            |site: usize| format!("{}:{}", network.get_wan_address(Host::Site(site)), self.scenario.sites[site].ranks);
        let launcher = self.list_launcher_words();
        let mut mpirun = Command::new(&launcher[0]);
        mpirun.args(&launcher[1..]).env("FARLINK_DAEMON_FIFO", &fifo_path);
        mpirun.args(["--host", &[0, 1].map(describe_host).join(",")]);
        mpirun.args(["--timeout", &self.compute_timeout().as_secs().min(i32::MAX as u64).to_string()]);
        mpirun.args(["--mca", "plm_rsh_agent"]).arg(&agent_path);
        for (name, value) in [
            ("pml", "ob1"),
            ("btl", "self,vader,tcp"),
            ("btl_tcp_links", &link_count.to_string()),
            ("btl_tcp_if_include", WAN_SUBNET),
            ("oob_tcp_if_include", WAN_SUBNET),
        ] {
            mpirun.args(["--mca", name, value]);
        }
        mpirun.args(["-np", &self.scenario.get_world_size().to_string()]).args(self.list_arguments());

        let mut daemon_shell = self.spawn_at_site(&network, 1, Command::new("sh").arg(&fifo_path))?;
        let status = self.spawn_at_site(&network, 0, &mut mpirun)?.wait()?;
        daemon_shell.kill()?;
        daemon_shell.wait()?;
        ensure!(status.success(), "mpirun failed ({status})");
        let (result, floor) = (self.take_result()?, self.scenario.get_link_floor());
        let mut measurements = Measurements::default();
        result.add_measurements(&mut measurements, self.plan, floor);
        let verified_message_count = Some(result.verified_message_count);
        let summary = Summary { verified_message_count, ..Summary::from_measurements(floor, &measurements) };
        Ok(Measurement::from_network(&network, self.scenario, summary)?)
    }

    /// Starts `command` under the site's name as host name, from which Open MPI derives its shared-memory file names.
    fn spawn_at_site(&self, network: &Network, site: usize, command: &mut Command) -> std::io::Result<Child> {
        command.env("TMPDIR", self.sandbox.get_directory()).stdin(Stdio::null()).stdout(std::io::stderr());
        network.run_on_host(Host::Site(site), || {
            unshare(CloneFlags::CLONE_NEWUTS)?;
            sethostname(&self.scenario.sites[site].name)?;
            network.restrict_thread(Host::Site(site))?;
            command.spawn()
        })
    }
}
