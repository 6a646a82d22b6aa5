//! The environment variables through which a rank finds its job.

use std::env;
use std::ffi::OsString;
use std::path::PathBuf;
use std::str::FromStr;

use crate::limits::measure_available_memory;
use crate::node_share::apply_node_cap;
use crate::{ConfigError, Job};

/// Each buffer gets at most this part of the memory that a limit leaves. The program has yet to allocate its own.
const BUFFER_DIVISOR: u64 = 32;
/// The least size that a job file accepts.
const MIN_BUFFER_SIZE: u64 = 1 << 20;

/// What a launcher tells a rank.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RankEnvironment {
    /// `FARLINK_CONFIG`: the job file.
    pub config: PathBuf,
    /// `FARLINK_SITE`: the name of the rank's site.
    pub site: String,
    /// `FARLINK_RANK`: the rank's index within its site.
    pub rank: u32,
    /// `FARLINK_SUBMISSION`: text that only the site's ranks of one launch share. See `docs/commands.md`.
    pub submission: Option<String>,
    /// `FARLINK_SUPERVISOR`: the random id of the `farlink exec` that reports the rank's exit, if there is one.
    pub supervisor: Option<u64>,
}

impl RankEnvironment {
    /// Reads the variables of this process.
    pub fn read_variables() -> Result<Self, ConfigError> {
        let report_missing =
            |name: &str| ConfigError::new(format!("{name} is not set; start the program with `farlink exec`"));
        Ok(Self {
            config: env::var_os("FARLINK_CONFIG").ok_or_else(|| report_missing("FARLINK_CONFIG"))?.into(),
            site: parse_variable("FARLINK_SITE")?.ok_or_else(|| report_missing("FARLINK_SITE"))?,
            rank: parse_variable("FARLINK_RANK")?.ok_or_else(|| report_missing("FARLINK_RANK"))?,
            submission: parse_variable("FARLINK_SUBMISSION")?.filter(|text: &String| !text.is_empty()),
            supervisor: parse_variable("FARLINK_SUPERVISOR")?,
        })
    }

    /// Returns the variables, for `Command::envs`.
    pub fn to_variables(&self) -> Vec<(&'static str, OsString)> {
        let mut variables = vec![
            ("FARLINK_CONFIG", self.config.clone().into()),
            ("FARLINK_SITE", self.site.clone().into()),
            ("FARLINK_RANK", self.rank.to_string().into()),
        ];
        variables.extend(self.submission.clone().map(|text| ("FARLINK_SUBMISSION", text.into())));
        variables.extend(self.supervisor.map(|id| ("FARLINK_SUPERVISOR", id.to_string().into())));
        variables
    }

    /// Loads the job file, and reduces the rank's buffers to fit its node and the memory limits of this process.
    pub fn load_job(&self) -> Result<Job, ConfigError> {
        let mut job = Job::load(&self.config)?;
        let site = job.find_site_of_rank(self.find_world_rank(&job)?);
        apply_node_cap(&mut job, site);
        if let Some(available_size) = measure_available_memory() {
            let size_limit = (available_size / BUFFER_DIVISOR).max(MIN_BUFFER_SIZE);
            job.compression_history = Some(job.get_compression_history(site).min(size_limit));
            if size_limit < job.get_max_send_buffer(site) {
                job.send_buffer = Some(job.get_base_send_buffer().min(size_limit));
            }
            job.receive_buffer = job.receive_buffer.min(size_limit);
        }
        Ok(job)
    }

    /// Returns the world rank, or an error if `job` has no such site or the site has no such rank.
    pub fn find_world_rank(&self, job: &Job) -> Result<u32, ConfigError> {
        let ranks = &job.sites[job.require_site(&self.site).map_err(|error| error.with_path(&self.config))?].ranks;
        ranks.clone().nth(self.rank as usize).ok_or_else(|| {
            let cause = format!("rank {} is out of range: site {:?} has ranks = {}", self.rank, self.site, ranks.len());
            ConfigError::new(cause).with_path(&self.config)
        })
    }
}

/// Parses the environment variable `name`, if it is set.
pub fn parse_variable<T: FromStr>(name: &str) -> Result<Option<T>, ConfigError> {
    let Some(value) = env::var_os(name) else { return Ok(None) };
    let parsed = value.to_str().and_then(|text| text.parse().ok());
    parsed.map(Some).ok_or_else(|| ConfigError::new(format!("{name} has the invalid value {value:?}")))
}
