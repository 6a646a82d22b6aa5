//! The environment variables through which a rank finds its job.

use std::env;
use std::ffi::OsString;
use std::path::PathBuf;
use std::str::FromStr;

use crate::{ConfigError, Job};

/// What a launcher tells a rank.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RankEnvironment {
    /// `FARLINK_CONFIG`: the job file.
    pub config: PathBuf,
    /// `FARLINK_SITE`: the name of the rank's site.
    pub site: String,
    /// `FARLINK_RANK`: the rank's index within its site.
    pub rank: u32,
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
        variables.extend(self.supervisor.map(|id| ("FARLINK_SUPERVISOR", id.to_string().into())));
        variables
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
