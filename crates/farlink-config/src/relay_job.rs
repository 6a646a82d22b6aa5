//! The further checks of a job file on a gateway. Ranks and operators need not pass them.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::error::read_text_with_metadata;
use crate::trusted_path::is_writable_by_others;
use crate::{ConfigError, Job, SensorSource, format_size};

/// A relay exceeds a smaller `relay_memory`, because its process alone takes over 20 MiB under traffic.
const MIN_RELAY_MEMORY: u64 = 32 << 20;

impl Job {
    /// Like [`Job::load`], for a process that runs the relay `relay_name` or reads its sensors.
    pub fn load_for_relay(path: &Path, relay_name: &str) -> Result<Self, ConfigError> {
        let (text, metadata) = read_text_with_metadata(path)?;
        let job = Self::parse(&text, path.parent().unwrap_or(path)).map_err(|error| error.with_path(path))?;
        job.require_relay(relay_name)?;
        let reject_file = |cause: String| Err(ConfigError::new(cause).with_path(path));
        let mut sensors = job.sensors.iter().filter(|sensor| sensor.applies_to_relay(relay_name));
        if let Some(sensor) = sensors.find(|sensor| matches!(sensor.source, SensorSource::Command(_)))
            && is_writable_by_others(path, &metadata)
        {
            let (name, owner, mode) = (&sensor.name, metadata.uid(), metadata.mode() & 0o777);
            return reject_file(format!(
                "other users can write the job file (owner {owner}, mode {mode:04o}), and so replace the command of \
                 sensor {name:?}; use a copy of your own, and run chmod go-w on it"
            ));
        }
        job.check_relay_memory().map_err(|error| error.with_path(path))?;
        Ok(job)
    }

    /// Returns an error if every relay refuses this `relay_memory`.
    pub fn check_relay_memory(&self) -> Result<(), ConfigError> {
        let Some(size) = self.relay_memory.filter(|size| *size < MIN_RELAY_MEMORY) else { return Ok(()) };
        let [size, minimum] = [size, MIN_RELAY_MEMORY].map(format_size);
        Err(ConfigError::new(format!("relay_memory = {size} is below the {minimum} that a relay needs; raise it")))
    }
}
