//! `farlink exec`: starts ranks with the MPI library preloaded, and reports their exits to the relays.

mod launcher;
mod library;
#[allow(unsafe_code)]
mod supervisor;

use std::ffi::OsString;
use std::os::unix::process::ExitStatusExt;
use std::path::{self, PathBuf};
use std::process::{Command, ExitCode, ExitStatus, Stdio};
use std::{env, io};

use farlink_config::{Job, RankEnvironment, Secret};

use self::supervisor::Supervisor;

const EXAMPLES: &str = "\
Examples:
  mpirun -np 480 farlink exec --config job.toml --site ocean -- ./ocean_model
  srun farlink exec --config job.toml --site atmosphere -- ./atmosphere_model --restart
  farlink exec --config job.toml --site ocean -n 4 -- ./rust_program

Exit status: that of the program, or 128 plus the number of the signal that ended it; with -n, of the first to fail.";

/// Run one rank under mpirun or srun, or start all ranks of a site on this machine
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The job file
    #[arg(long, value_name = "FILE", env = "FARLINK_CONFIG")]
    config: PathBuf,
    /// The site that the ranks belong to
    #[arg(long, env = "FARLINK_SITE")]
    site: String,
    /// Start the site's N ranks without a launcher; an MPI program with several ranks needs its MPI's launcher
    #[arg(short = 'n', long = "ranks", value_name = "N")]
    rank_count: Option<u32>,
    /// The program and its arguments
    #[arg(required = true, trailing_var_arg = true, value_hint = clap::ValueHint::CommandWithArguments)]
    program: Vec<OsString>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    // The path is absolute because the program may change its directory before it joins.
    let config = path::absolute(&arguments.config)?;
    let job = Job::load(&config)?;
    let _secret = Secret::load(&job.secret_file)?;
    let site = job.require_site(&arguments.site).map_err(|error| error.with_path(&config))?;
    let launch = launcher::plan_launch(&job.sites[site], arguments.rank_count)?;
    let mut preload = library::extract_library()?.into_os_string();
    // Libraries that the user preloads come first, so that a profiler's PMPI_ calls reach Farlink.
    if let Some(existing) = env::var_os("LD_PRELOAD").filter(|existing| !existing.is_empty()) {
        preload = [existing, preload].join(":".as_ref());
    }

    let supervisor_id = rand::random();
    let mut supervisor = Supervisor::new(!launch.has_launcher)?;
    for rank in launch.ranks.clone() {
        let environment = RankEnvironment {
            config: config.clone(),
            site: arguments.site.clone(),
            rank,
            supervisor: Some(supervisor_id),
        };
        let world_rank = environment.find_world_rank(&job)?;
        let mut command = Command::new(&arguments.program[0]);
        command.args(&arguments.program[1..]).envs(environment.to_variables()).env("LD_PRELOAD", &preload);
        if rank != launch.ranks.start {
            command.stdin(Stdio::null());
        }
        if let Err(error) = supervisor.spawn_rank(world_rank, &mut command) {
            eprintln!("farlink: cannot run {:?}: {error}", arguments.program[0]);
            return Ok(ExitCode::from(if error.kind() == io::ErrorKind::NotFound { 127 } else { 126 }));
        }
    }

    let mut exit_code = 0;
    while let Some((world_rank, status)) = supervisor.wait_for_exit()? {
        if status.signal().is_some() {
            eprintln!("farlink: rank {world_rank} of site {} ended with {status}", arguments.site);
        }
        if exit_code == 0 {
            exit_code = convert_exit_status(status);
        }
    }
    Ok(ExitCode::from(exit_code))
}

/// Returns the status that a shell would report.
fn convert_exit_status(status: ExitStatus) -> u8 {
    status.code().or(status.signal().map(|signal| 128 + signal)).unwrap_or(1) as u8
}
