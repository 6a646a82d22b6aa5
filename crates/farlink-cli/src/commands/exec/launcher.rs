//! Which ranks this process starts, according to `-n` or the launcher's environment variables.

use std::ops::Range;
use std::time::Duration;

use farlink_config::{ConfigError, Site};

use super::submission::find_submission;

/// Each launcher's variables for the rank and, if it has one, the rank count. MPI launchers precede Slurm, whose
/// variables they inherit inside an allocation. A batch script has `SLURM_PROCID`, but only `srun` sets the step's count.
const LAUNCHER_VARIABLES: [(&str, Option<&str>); 6] = [
    ("FARLINK_RANK", None),
    ("OMPI_COMM_WORLD_RANK", Some("OMPI_COMM_WORLD_SIZE")),
    ("PMI_RANK", Some("PMI_SIZE")),
    ("PALS_RANKID", None),
    ("SLURM_PROCID", Some("SLURM_STEP_NUM_TASKS")),
    ("PMIX_RANK", None),
];

/// The time that Intel MPI's `mpiexec` gets to answer its proxy's report of an abort.
const HYDRA_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// After a kill by Intel MPI's Hydra, keeps the proxy running, which waits for the end of this process's output. If
/// `mpiexec` answers a proxy that has exited, it gets SIGPIPE, and that replaces the code of an abort.
pub fn delay_proxy_exit() {
    if std::env::var_os("I_MPI_HYDRA_UUID").is_some() {
        std::thread::sleep(HYDRA_ANSWER_TIMEOUT);
    }
}

pub struct Launch {
    /// Indexes within the site.
    pub ranks: Range<u32>,
    /// Whether a launcher started this process, and so ends it when another rank fails.
    pub has_launcher: bool,
    /// See `RankEnvironment::submission`.
    pub submission: Option<String>,
}

pub fn plan_launch(site: &Site, requested_count: Option<u32>) -> Result<Launch, ConfigError> {
    let site_count = site.ranks.len() as u32;
    let check_count = |source: &str, count: u32| {
        let cause = format!("{source} is {count}, but site {:?} has ranks = {site_count} in the job file", site.name);
        if count == site_count { Ok(()) } else { Err(ConfigError::new(cause)) }
    };
    let create_submission = || Some(format!("{:016x}", rand::random::<u64>()));
    if let Some(count) = requested_count {
        check_count("-n", count)?;
        return Ok(Launch { ranks: 0..count, has_launcher: false, submission: create_submission() });
    }
    for (rank_variable, count_variable) in LAUNCHER_VARIABLES {
        let Some(rank) = farlink_config::parse_variable::<u32>(rank_variable)? else { continue };
        if let Some(count_variable) = count_variable {
            let Some(count) = farlink_config::parse_variable(count_variable)? else { continue };
            check_count(&format!("the launcher's rank count ({count_variable})"), count)?;
        }
        if rank >= site_count {
            let cause = format!("{rank_variable} is {rank}, but site {:?} has ranks = {site_count}", site.name);
            return Err(ConfigError::new(cause));
        }
        let submission = if site_count == 1 { create_submission() } else { find_submission(rank_variable) };
        return Ok(Launch { ranks: rank..rank + 1, has_launcher: rank_variable != "FARLINK_RANK", submission });
    }
    if site_count == 1 {
        return Ok(Launch { ranks: 0..1, has_launcher: false, submission: create_submission() });
    }
    // That mode also has no `PMI_FD`, on which a rank asks the launcher to end its site.
    if std::env::var_os("PMI_PORT").is_some() {
        return Err(ConfigError::new("PMI_PORT is set, but PMI_RANK is not: run mpiexec without -pmi-port".to_owned()));
    }
    Err(ConfigError::new(format!(
        "site {:?} has {site_count} ranks: run this command under mpirun or srun, or pass -n {site_count}",
        site.name
    )))
}
