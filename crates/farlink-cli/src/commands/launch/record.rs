//! The file in which a site keeps its `History`, and the lock that admits one launch to that file.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use farlink_campaign::{History, Observations};
use farlink_config::ConfigError;
use rustix::io::{FdFlags, fcntl_setfd};
use serde::{Deserialize, Serialize};

/// The command of a killed launch ends within this time.
const LOCK_TIMEOUT: Duration = Duration::from_secs(15);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
struct Contents {
    site: String,
    history: History,
    checksum: u32,
    /// `History::observations` and its checksum. Release be13269d ignores this field, and saves the record without it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    observations: Option<(Observations, u32)>,
}

fn compute_checksum(site_name: &str, part: &impl Serialize) -> u32 {
    farlink_codec::compute_crc(&serde_json::to_vec(&(site_name, part)).expect("a history is valid JSON"))
}

/// Returns the path of the file that the ranks lock beside the record at `record_path`.
pub fn get_rank_lock_path(record_path: &Path) -> PathBuf {
    record_path.with_added_extension("ranks")
}

pub struct CampaignRecord {
    path: PathBuf,
    site_name: String,
    lock_file: File,
}

impl CampaignRecord {
    /// Locks the record at `path`, which need not exist. Child processes inherit the lock, so no launch lists checkpoints
    /// while the command of a killed launch may write one. Returns `None` if another process keeps the lock.
    pub fn lock_record(path: PathBuf, site_name: &str) -> anyhow::Result<Option<Self>> {
        let lock_path = path.with_added_extension("lock");
        let describe_error =
            |error| ConfigError::new(format!("{error}; choose another file with --record")).with_path(&lock_path);
        let lock_file = File::options().create(true).append(true).open(&lock_path).map_err(describe_error)?;
        // NFS maps `flock` to a lock of every byte, so the ranks need another file.
        File::options().create(true).append(true).open(get_rank_lock_path(&path)).map_err(describe_error)?;
        fcntl_setfd(&lock_file, FdFlags::empty())?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match lock_file.try_lock() {
                Ok(()) => return Ok(Some(Self { path, site_name: site_name.to_owned(), lock_file })),
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => thread::sleep(LOCK_POLL_INTERVAL),
                Err(TryLockError::WouldBlock) => return Ok(None),
                Err(TryLockError::Error(error)) => return Err(describe_error(error).into()),
            }
        }
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the saved history, or that of a new campaign if the file does not exist.
    pub fn load_history(&self) -> anyhow::Result<History> {
        let parse_file = || {
            let bytes = match fs::read(&self.path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(History::default()),
                result => result?,
            };
            let Contents { site, mut history, checksum, observations } = serde_json::from_slice(&bytes)?;
            ensure!(checksum == compute_checksum(&site, &history), "its checksum is wrong");
            if let Some((observations, checksum)) = observations {
                ensure!(checksum == compute_checksum(&site, &observations), "its checksum is wrong");
                history.observations = observations;
            }
            ensure!(site == self.site_name, "it belongs to site {site:?}");
            Ok(history)
        };
        parse_file().with_context(|| format!("cannot use the campaign record {:?}", self.path))
    }

    /// Returns whether the file has an attempt after `attempt_number`. An unusable file has none.
    pub fn has_attempt_after(&self, attempt_number: u64) -> bool {
        let last_attempt = self.load_history().ok().and_then(|history| history.get_last_attempt());
        last_attempt.is_some_and(|attempt| attempt.number > attempt_number)
    }

    /// Replaces the file atomically, and returns once the new one is durable.
    pub fn save_history(&self, history: History) -> anyhow::Result<()> {
        let checksum = compute_checksum(&self.site_name, &history);
        let observations =
            Some(history.observations.clone()).filter(|observations| *observations != Observations::default());
        let observations =
            observations.map(|observations| (observations, compute_checksum(&self.site_name, &history.observations)));
        let text =
            serde_json::to_string(&Contents { site: self.site_name.clone(), history, checksum, observations })? + "\n";
        let write_file = || {
            let new_path = self.path.with_added_extension("new");
            let mut file = File::create(&new_path)?;
            file.write_all(text.as_bytes())?;
            file.sync_all()?;
            fs::rename(new_path, &self.path)?;
            File::open(self.path.parent().expect("the path is absolute"))?.sync_all()
        };
        write_file().with_context(|| format!("cannot save the campaign record {:?}", self.path))
    }

    /// Releases the lock also for the background processes that a command has left.
    pub fn release_lock(&self) {
        let _ = self.lock_file.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_of_release_be13269d_is_loaded_and_saved_unchanged() {
        let text = include_str!("../../../../farlink-campaign/tests/campaigns/be13269d.campaign");
        let directory = tempfile::tempdir().unwrap();
        let record = CampaignRecord::lock_record(directory.path().join("record"), "ocean").unwrap().unwrap();
        fs::write(record.get_path(), text).unwrap();
        record.save_history(record.load_history().unwrap()).unwrap();
        assert_eq!(fs::read_to_string(record.get_path()).unwrap(), text);
    }

    #[test]
    fn observations_are_checked_and_leave_the_part_that_release_be13269d_reads_unchanged() {
        let earlier_text = include_str!("../../../../farlink-campaign/tests/campaigns/be13269d.campaign");
        let directory = tempfile::tempdir().unwrap();
        let record = CampaignRecord::lock_record(directory.path().join("record"), "ocean").unwrap().unwrap();
        fs::write(record.get_path(), earlier_text).unwrap();
        let mut history = record.load_history().unwrap();
        let observations = serde_json::to_string(&history.observations).unwrap();
        history.observations =
            serde_json::from_str(&observations.replace("\"is_sealed\":false", "\"is_sealed\":true")).unwrap();
        record.save_history(history.clone()).unwrap();
        assert_eq!(record.load_history().unwrap(), history);
        let text = fs::read_to_string(record.get_path()).unwrap();
        assert!(text.starts_with(earlier_text.strip_suffix("}\n").unwrap()), "{text}");
        fs::write(record.get_path(), text.replace("\"is_sealed\":true", "\"is_sealed\":false")).unwrap();
        assert!(record.load_history().is_err());
    }
}
