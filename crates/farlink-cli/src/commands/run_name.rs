//! The `--run` option, which selects one of several runs on a job's relays.

use std::path::Path;

use farlink_config::{ConfigError, Job, RUN_VARIABLE, RunName};

#[derive(clap::Args)]
pub struct RunArgument {
    /// One of several runs that share the relays; its job file may have other rank counts than theirs
    #[arg(long = "run", value_name = "NAME", env = RUN_VARIABLE)]
    run_name: Option<RunName>,
}

impl RunArgument {
    /// Loads the job file at `path` for the selected run.
    pub fn load_job(&self, path: &Path) -> Result<Job, ConfigError> {
        Ok(Job { run_name: self.run_name.clone(), ..Job::load(path)? })
    }
}
