//! The batch job of this process: when it ends, and how many nodes it has.

use std::env;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use farlink_config::parse_duration;

/// Parses the value of `--deadline`.
pub fn parse_deadline(text: &str) -> anyhow::Result<SystemTime> {
    let time = match text.strip_prefix('@') {
        Some(seconds) => convert_unix_time(seconds),
        None => {
            humantime::parse_rfc3339(text).ok().or_else(|| SystemTime::now().checked_add(parse_duration(text).ok()?))
        }
    };
    time.context("expected a duration such as 8h, a UTC time such as 2027-01-31T18:00:00Z, or @ and seconds since 1970")
}

fn convert_unix_time(seconds: &str) -> Option<SystemTime> {
    UNIX_EPOCH.checked_add(Duration::from_secs(seconds.parse().ok()?))
}

/// Returns the time until `deadline`, or without it, until the end of this process's Slurm job.
pub fn find_time_left(deadline: Option<SystemTime>) -> Option<Duration> {
    // Slurm has set the variable since release 23.02.
    let find_job_end =
        || env::var("SLURM_JOB_END_TIME").map_or_else(|_| query_job_end(), |text| convert_unix_time(&text));
    deadline.or_else(find_job_end).map(compute_time_left)
}

pub fn compute_time_left(time: SystemTime) -> Duration {
    time.duration_since(SystemTime::now()).unwrap_or_default()
}

/// Returns the present end of this process's Slurm job, which `scontrol update` can change. The end of a job that is
/// completing is no deadline: it may be the time of `scancel`.
pub fn query_job_end() -> Option<SystemTime> {
    convert_unix_time(&query_job("%e", &["--states=RUNNING,SUSPENDED"])?)
}

/// Returns the node count of this process's Slurm job. With `--no-kill`, Slurm removes a failed node from the job.
pub fn count_nodes() -> Option<u32> {
    query_job("%D", &[])?.parse().ok()
}

/// Returns the `field` of `squeue --format` for this process's Slurm job, if there is one that the options `filters` select.
fn query_job(field: &str, filters: &[&str]) -> Option<String> {
    let job_id = env::var("SLURM_JOB_ID").ok()?;
    let run_query = || {
        let mut command = Command::new("squeue");
        command.args(["--noheader", &format!("--jobs={job_id}"), &format!("--format=%A {field}")]).args(filters);
        // Slurm applies the user's default filters, such as SQUEUE_PARTITION, also to --jobs.
        for (name, _) in env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"SQUEUE_")) {
            command.env_remove(name);
        }
        let output = command.env("SLURM_TIME_FORMAT", "%s").stdin(Stdio::null()).output()?;
        ensure!(output.status.success(), "{:?}", String::from_utf8_lossy(&output.stderr).trim());
        // The id of an array's last job selects all of its jobs.
        let text = String::from_utf8(output.stdout)?;
        let value = text.lines().find_map(|line| line.strip_prefix(&job_id)?.strip_prefix(' '));
        value.map(str::to_owned).context("the job is not listed")
    };
    static HAS_FAILED: AtomicBool = AtomicBool::new(false);
    let result = run_query();
    if let (false, Err(error)) = (HAS_FAILED.swap(result.is_err(), Ordering::Relaxed), &result) {
        tracing::warn!("squeue cannot describe Slurm job {job_id:?}: {error}");
    }
    result.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deadline_is_a_duration_or_a_time_with_its_zone() {
        let expected = UNIX_EPOCH + Duration::from_secs(1_801_418_400);
        assert_eq!(["@1801418400", "2027-01-31T18:00:00Z"].map(|text| parse_deadline(text).unwrap()), [expected; 2]);
        let time_left = find_time_left(parse_deadline("8h").ok()).unwrap();
        assert!((Duration::from_hours(7)..=Duration::from_hours(8)).contains(&time_left));
        assert_eq!(find_time_left(Some(UNIX_EPOCH)), Some(Duration::ZERO));
        for text in ["60", "2027-01-31T18:00:00", "@-1", "@18446744073709551615", ""] {
            assert!(parse_deadline(text).is_err(), "{text}");
        }
    }
}
