//! The parameters of a join, and its errors.

use std::net::IpAddr;
use std::sync::Arc;
use std::{env, io};

use farlink_codec::compute_crc;
use farlink_config::{ConfigError, Job, RUN_VARIABLE, RankEnvironment, RunLabel, RunName, Secret};
use farlink_proto::{JoinError, RankLaunch, Time};

/// The parameters of [`Endpoint::join`](crate::Endpoint::join).
#[derive(Clone, Debug)]
pub struct JoinOptions {
    /// The job. The default of its `run_name` is `FARLINK_RUN`, which `farlink exec --run` sets.
    pub job: Arc<Job>,
    /// The job's secret.
    pub secret: Secret,
    /// World rank.
    pub rank: u32,
    /// An id that only the site's ranks of one launch share. A run never has two for one site. A site with several
    /// ranks needs one: nothing else tells its ranks from those that an earlier launch has left waiting.
    pub submission: Option<u64>,
    /// The label of the run: ranks join only if their labels are equal. The default is `FARLINK_LABEL`, which
    /// `farlink exec --label` sets, or else no label.
    pub label: Option<RunLabel>,
    /// The random id of the `farlink exec` that reports this process's exit, if there is one.
    pub supervisor: Option<u64>,
    /// The network interface on which other hosts of the site reach this rank. The default is every interface, because
    /// names differ between machines, and the first that answers is used. Set it to keep traffic off a slow management
    /// network. See `journal/operational-defaults.md`.
    pub local_interface: Option<String>,
    /// The addresses at which other hosts of the site reach this rank, instead of those of `local_interface`.
    pub local_addresses: Option<Vec<IpAddr>>,
    /// Ranks with the same host name use shared memory. The default identifies the kernel and the network namespace.
    pub host_name: Option<String>,
}

impl JoinOptions {
    /// Returns the default options for world rank `rank`. At a site with several ranks, also set `submission`.
    pub fn new(job: Arc<Job>, secret: Secret, rank: u32) -> Self {
        Self {
            job,
            secret,
            rank,
            submission: None,
            label: None,
            supervisor: None,
            local_interface: None,
            local_addresses: None,
            host_name: None,
        }
    }

    /// Reads the [`RankEnvironment`], the files that it names, and the optional `FARLINK_LOCAL_INTERFACE`. It also
    /// tells `farlink exec` that the program is a rank.
    pub fn from_environment() -> Result<Self, StartError> {
        farlink_config::preload::register_rank()?;
        let environment = RankEnvironment::read_variables()?;
        let job = environment.load_job()?;
        let (secret, rank) = (Secret::load(&job.secret_file)?, environment.find_world_rank(&job)?);
        Ok(Self {
            submission: environment.submission.map(|text| compute_crc(text.as_bytes()).into()),
            label: RunLabel::read_variable()?,
            supervisor: environment.supervisor,
            local_interface: env::var_os("FARLINK_LOCAL_INTERFACE").map(|name| name.to_string_lossy().into_owned()),
            ..Self::new(Arc::new(job), secret, rank)
        })
    }

    /// Gives a job without a `run_name` that of the environment.
    pub fn apply_run_variable(mut self) -> Result<Self, ConfigError> {
        if self.job.run_name.is_none()
            && let Some(name) = RunName::read_variable(RUN_VARIABLE)?
        {
            Arc::make_mut(&mut self.job).run_name = Some(name);
        }
        Ok(self)
    }

    /// Returns the label and the start time of this rank. Call it before the join marker is removed.
    pub fn find_launch(&self) -> Result<RankLaunch, ConfigError> {
        let label = if self.label.is_some() { self.label.clone() } else { RunLabel::read_variable()? };
        Ok(RankLaunch { label, start_time: farlink_config::preload::find_launch_time().map(Time) })
    }

    /// Returns the id of the submission, or an error if the site has several ranks and no id.
    pub fn require_submission(&self) -> Result<u64, ConfigError> {
        let site = &self.job.sites[self.job.find_site_of_rank(self.rank)];
        self.submission.or((site.ranks.len() == 1).then(rand::random)).ok_or_else(|| {
            ConfigError::new(format!(
                "site {:?} has {} ranks, and nothing shows which processes belong to this launch; set \
                 FARLINK_SUBMISSION (or JoinOptions::submission) to one value for all of them, and to a new one for \
                 each launch, such as the output of `date +%s%N`",
                site.name,
                site.ranks.len()
            ))
        })
    }
}

/// The reason why an endpoint did not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The environment, the job file, the secret file or the options are invalid.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The join was refused or timed out.
    #[error(transparent)]
    Join(#[from] JoinError),
    /// The operating system refused a socket or a thread.
    #[error("cannot start the rank's endpoint: {0}")]
    Io(io::Error),
}

impl From<io::Error> for StartError {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}
