//! The `--run` option, which selects one of several runs on a job's relays.

use std::path::Path;
use std::process::Command;

use farlink_config::{ConfigError, Job, RUN_VARIABLE, RunName};

/// A copy of `FARLINK_RUN` from `farlink launch`. Open MPI's `mpirun` exports only this prefix to other nodes by default.
const FORWARDED_RUN_VARIABLE: &str = "OMPI_FARLINK_RUN";

#[derive(clap::Args)]
pub struct RunArgument {
    /// One of several runs that share the relays; its job file may have other rank counts than theirs
    #[arg(long = "run", value_name = "NAME", env = RUN_VARIABLE)]
    run_name: Option<RunName>,
}

impl RunArgument {
    /// Loads the job file at `path` for the selected run. Within a `farlink launch`, the default is that launch's run.
    pub fn load_job(&self, path: &Path) -> Result<Job, ConfigError> {
        let run_name = self.run_name.clone().map_or_else(find_launch_run, |name| Ok(Some(name)))?;
        Ok(Job { run_name, ..Job::load(path)? })
    }
}

/// Returns the run name of the `farlink launch` that has started this process.
pub fn find_launch_run() -> Result<Option<RunName>, ConfigError> {
    RunName::read_variable(FORWARDED_RUN_VARIABLE)
}

/// Passes the run name of `job` to the `command` of a `farlink launch`.
pub fn export_launch_run(command: &mut Command, job: &Job) {
    let variables =
        job.run_name.iter().flat_map(|name| [RUN_VARIABLE, FORWARDED_RUN_VARIABLE].map(|key| (key, name.as_str())));
    command.envs(variables);
}
