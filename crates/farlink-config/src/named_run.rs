//! Runs that share one set of relays. Each has a name and its own rank counts.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::job::hash_text;
use crate::job_file::check_name;
use crate::{ConfigError, Job};

/// The variable that has the run name of a rank or a command.
pub const RUN_VARIABLE: &str = "FARLINK_RUN";

/// Selects one of the runs on a job's relays. It has the syntax of a site's name, and at most
/// [`MAX_LENGTH`](Self::MAX_LENGTH) bytes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct RunName(String);

impl RunName {
    /// The most bytes of a name, so that it fits into each label of `farlink launch`.
    pub const MAX_LENGTH: usize = 50;

    /// Parses the environment `variable`, if it is set.
    pub fn read_variable(variable: &str) -> Result<Option<Self>, ConfigError> {
        let name = crate::parse_variable::<String>(variable)?.map(Self::try_from).transpose();
        name.map_err(|error| ConfigError::new(format!("{variable}: {error}")))
    }

    /// Returns the name.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for RunName {
    type Error = ConfigError;

    fn try_from(name: String) -> Result<Self, ConfigError> {
        if name.len() > Self::MAX_LENGTH {
            let (length, limit) = (name.len(), Self::MAX_LENGTH);
            return Err(ConfigError::new(format!(
                "invalid name {name:?}: it has {length} bytes, and the limit is {limit}"
            )));
        }
        check_name(&name).map(|()| Self(name)).map_err(ConfigError::new)
    }
}

impl FromStr for RunName {
    type Err = ConfigError;

    fn from_str(name: &str) -> Result<Self, ConfigError> {
        name.to_owned().try_into()
    }
}

impl fmt::Display for RunName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// The settings in which the job of a named run differs from that of its relays.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NamedRun {
    /// The value of `--run`.
    pub name: RunName,
    /// Indexed like [`Job::sites`].
    pub rank_counts: Vec<u32>,
}

impl NamedRun {
    /// Returns a hash of the name and the rank counts.
    pub fn compute_digest(&self) -> u64 {
        hash_text(&format!("{} {:?}", self.name, self.rank_counts))
    }
}

impl Job {
    /// Returns the name and the rank counts, if this job has a `run_name`.
    pub fn get_named_run(&self) -> Option<NamedRun> {
        Some(NamedRun { name: self.run_name.clone()?, rank_counts: self.list_rank_counts() })
    }

    /// Returns the rank count of each site.
    pub fn list_rank_counts(&self) -> Vec<u32> {
        self.sites.iter().map(|site| site.ranks.len() as u32).collect()
    }

    /// Returns this job with `run_name` and `rank_counts`, unless no job file of these sites can have those counts.
    pub fn derive_run_job(&self, run_name: Option<&RunName>, rank_counts: &[u32]) -> Option<Self> {
        let world_size: u64 = rank_counts.iter().copied().map(u64::from).sum();
        if rank_counts.len() != self.sites.len() || rank_counts.contains(&0) || world_size > Self::MAX_WORLD_SIZE.into()
        {
            return None;
        }
        let (mut job, mut first_rank) = (Self { run_name: run_name.cloned(), ..self.clone() }, 0);
        for (site, rank_count) in job.sites.iter_mut().zip(rank_counts) {
            site.ranks = first_rank..first_rank + rank_count;
            first_rank += rank_count;
        }
        Some(job)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_job(rank_counts: [u32; 2], run_name: Option<&str>) -> Job {
        let mut job = Job { run_name: run_name.map(|name| name.parse().unwrap()), ..Job::new("test", "unused") };
        ["ocean", "atmosphere"].into_iter().zip(rank_counts).for_each(|(site, count)| job.add_site(site, count));
        job
    }

    #[test]
    fn relay_derives_the_job_of_a_named_run_from_valid_rank_counts() {
        let (relay_job, job) = (create_job([2, 2], None), create_job([5, 3], Some("member-1")));
        let run = job.get_named_run().unwrap();
        assert_eq!(relay_job.derive_run_job(Some(&run.name), &run.rank_counts).unwrap(), job);
        assert_ne!(job.compute_digest(), create_job([5, 3], Some("member-2")).compute_digest());
        for rank_counts in [vec![5], vec![5, 3, 1], vec![5, 0], vec![u32::MAX, 2], vec![Job::MAX_WORLD_SIZE, 1]] {
            assert_eq!(relay_job.derive_run_job(Some(&run.name), &rank_counts), None);
        }
    }

    #[test]
    fn run_name_is_safe_in_paths_and_metrics() {
        for name in ["", "../a", "a b", "a\"", "-a", &"a".repeat(51), &"é".repeat(26)] {
            assert!(name.parse::<RunName>().unwrap_err().message.contains("invalid name"), "{name:?}");
        }
    }
}
