//! Reading, validating and writing scenario files.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use bytesize::ByteSize;
use farlink_config::{ConfigError, Job, parse_toml, read_text};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use toml::de::{DeTable, DeValue};

use crate::fault_entry::FaultEntry;
use crate::scenario::{FORMAT_VERSION, Link, OperationMix, Scenario, Site};
use crate::workload::{WorkloadError, validate_workload};

const MAX_SITE_COUNT: usize = 16;
const MAX_MESSAGE_COUNT: u32 = 10_000_000;
/// The limit of every time in a scenario, which keeps sums of times far from overflow.
const MAX_TIME: Duration = Duration::from_secs(366 * 24 * 3600);

/// An invalid value, with the table keys and array indexes that lead to it.
#[derive(Debug)]
pub(crate) struct KeyError {
    path: Vec<String>,
    message: String,
}

impl KeyError {
    pub(crate) fn new(key: &str, message: impl AsRef<str>) -> Self {
        Self { path: vec![key.to_owned()], message: format!("`{key}` {}", message.as_ref()) }
    }

    fn prepend_key(mut self, key: impl ToString) -> Self {
        self.path.insert(0, key.to_string());
        self
    }

    /// Returns the span in `text` of the value, or of its nearest enclosing table if the key is absent.
    fn find_span(&self, text: &str) -> Option<Range<usize>> {
        let root = DeValue::Table(DeTable::parse(text).ok()?.into_inner());
        let (mut value, mut span) = (&root, None);
        for key in &self.path {
            let child = key.parse::<usize>().map_or_else(|_| value.get(key.as_str()), |index| value.get(index));
            let Some(child) = child else { break };
            (value, span) = (child.get_ref(), Some(child.span()));
        }
        span
    }
}

impl Scenario {
    /// Reads and validates a scenario file.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = read_text(path)?;
        // Every key has a default, so a truncated file would otherwise pass as a scenario without faults.
        if text.trim().is_empty() {
            return Err(
                ConfigError::new("the file is empty; for the default scenario, write `version = 1`").with_path(path)
            );
        }
        let mut scenario = Self::parse(&text).map_err(|error| error.with_path(path))?;
        // Each entry begins with a path, which is relative to the scenario file.
        for entry in &mut scenario.workload.fields {
            *entry = path.with_file_name("").join(&entry).display().to_string();
        }
        Ok(scenario)
    }

    /// Parses and validates the text of a scenario file.
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let convert_key_error = |error: KeyError| match error.find_span(text) {
            Some(span) => ConfigError::from_span(text, span, error.message),
            None => ConfigError::new(error.message),
        };

        // The version comes first, because a later version may have keys that this one rejects.
        #[derive(serde::Deserialize)]
        struct Header {
            version: Option<u32>,
        }
        let header: Header = parse_toml(text)?;
        check_version(header.version.unwrap_or(FORMAT_VERSION)).map_err(convert_key_error)?;
        let scenario: Self = parse_toml(text)?;
        scenario.validate_keys().map_err(convert_key_error)?;
        Ok(scenario)
    }

    /// Checks every value and name.
    pub fn validate(&self) -> Result<(), ConfigError> {
        self.validate_keys().map_err(|error| ConfigError::new(error.message))
    }

    /// Returns text that [`Scenario::parse`] reads as an equal scenario.
    pub fn to_toml(&self) -> Result<String, ConfigError> {
        toml::to_string(self).map_err(ConfigError::new)
    }

    fn validate_keys(&self) -> Result<(), KeyError> {
        check_version(self.version)?;
        check_range("failure_timeout", self.failure_timeout, Duration::from_millis(1), MAX_TIME)?;
        check_range("join_timeout", self.join_timeout, Duration::from_millis(1), MAX_TIME)?;
        if let Some(timeout) = self.deadlock_timeout {
            check_range("deadlock_timeout", timeout, farlink_config::Job::MIN_DEADLOCK_TIMEOUT, MAX_TIME)?;
        }
        let sizes = [
            ("relay_memory", self.relay_memory.map(ByteSize)),
            ("send_buffer", self.send_buffer.map(ByteSize)),
            ("receive_buffer", Some(ByteSize(self.receive_buffer))),
            ("compression_history", self.compression_history),
        ];
        for (key, size) in sizes {
            size.map_or(Ok(()), |size| check_range(key, size, ByteSize::kib(1), ByteSize::tib(1)))?;
        }
        if !(2..=MAX_SITE_COUNT).contains(&self.sites.len()) {
            let message = format!("has {} tables; expected 2 to {MAX_SITE_COUNT}", self.sites.len());
            return Err(KeyError::new("site", message));
        }
        for (index, site) in self.sites.iter().enumerate() {
            validate_site(site, &self.sites[..index]).map_err(|error| error.prepend_key(index).prepend_key("site"))?;
        }
        let relay_count = self.list_relay_sites().len();
        if self.get_world_size() > Job::MAX_WORLD_SIZE || relay_count > Job::MAX_RELAY_COUNT {
            let limits = format!("the limits are {} and {}", Job::MAX_WORLD_SIZE, Job::MAX_RELAY_COUNT);
            let message = format!("tables have {} ranks and {relay_count} relays; {limits}", self.get_world_size());
            return Err(KeyError::new("site", message));
        }
        validate_link(&self.link).map_err(|error| error.prepend_key("link"))?;
        for (index, pair) in self.pair_links.iter().enumerate() {
            let result = pair.validate_sites(self, index).and_then(|()| validate_link(&pair.apply_to(&self.link)));
            result.map_err(|error| error.prepend_key(index).prepend_key("pair_link"))?;
        }
        for (index, neighbor) in self.neighbors.iter().enumerate() {
            validate_neighbor(neighbor, self.sites.len())
                .map_err(|error| error.prepend_key(index).prepend_key("neighbor"))?;
        }
        if let Some(operations) = &self.operations {
            validate_operations(operations).map_err(|error| error.prepend_key("operations"))?;
        } else {
            validate_workload(&self.workload, self.sites.len() as u64).map_err(|error| {
                let key = if let WorkloadError::InvalidSetting { name, .. } = error { name } else { "bytes" };
                KeyError { path: vec!["workload".to_owned(), key.to_owned()], message: error.to_string() }
            })?;
        }
        for (index, entry) in self.faults.iter().enumerate() {
            self.validate_fault(entry).map_err(|error| error.prepend_key(index).prepend_key("fault"))?;
        }
        Ok(())
    }

    fn validate_fault(&self, entry: &FaultEntry) -> Result<(), KeyError> {
        let times = [
            ("at", entry.at),
            ("delay", entry.delay),
            ("duration", entry.duration),
            ("period", entry.period),
            ("power_loss_after", entry.power_loss_after),
            ("random_delay", entry.random_delay),
            ("rise_time", entry.rise_time),
        ];
        for (key, time) in times {
            check_time(key, time.unwrap_or_default())?;
        }
        entry.resolve_faults(self, &mut ChaCha8Rng::seed_from_u64(0))?;
        entry.validate_times(self)
    }
}

fn validate_site(site: &Site, earlier_sites: &[Site]) -> Result<(), KeyError> {
    let is_name_character = |character: char| character.is_ascii_alphanumeric() || "_-".contains(character);
    if ["", "any", "all"].contains(&site.name.as_str()) || !site.name.chars().all(is_name_character) {
        let message =
            format!("is {:?}; expected letters, digits, `_` and `-`, other than \"any\" and \"all\"", site.name);
        return Err(KeyError::new("name", message));
    }
    if earlier_sites.iter().any(|earlier| earlier.name == site.name) {
        return Err(KeyError::new("name", format!("is {:?}, the name of an earlier site", site.name)));
    }
    check_range("ranks", site.ranks, 1, Job::MAX_WORLD_SIZE)?;
    check_range("relays", site.relays, 1, Job::MAX_RELAY_COUNT)?;
    check_range("ranks_per_node", site.ranks_per_node, 1, Job::MAX_WORLD_SIZE)?;
    check_time("start_delay", site.start_delay)
}

fn validate_link(link: &Link) -> Result<(), KeyError> {
    check_range("mtu", link.mtu, 576, 65_535)?;
    check_range("round_trip", link.round_trip, Duration::ZERO, Duration::from_secs(10))?;
    check_range("queue", link.queue, Duration::from_micros(100), Duration::from_secs(10))?;
    check_range("jitter", link.jitter, Duration::ZERO, Duration::from_secs(10))?;
    check_probability("loss", link.loss)
}

fn validate_neighbor(neighbor: &crate::Neighbor, site_count: usize) -> Result<(), KeyError> {
    if neighbor.ranks.len() != site_count {
        return Err(KeyError::new("ranks", format!("has {} values; expected {site_count}", neighbor.ranks.len())));
    }
    neighbor.ranks.iter().try_for_each(|rank_count| check_range("ranks", *rank_count, 1, 1000))?;
    check_time("start", neighbor.start)?;
    check_range("messages", neighbor.messages, 1, MAX_MESSAGE_COUNT)?;
    check_range("window", neighbor.window, 1, 10_000)?;
    check_range("length", neighbor.length, 0, 1 << 30)?;
    neighbor.length.is_multiple_of(8).then_some(()).ok_or_else(|| KeyError::new("length", "is no multiple of 8 bytes"))
}

fn validate_operations(mix: &OperationMix) -> Result<(), KeyError> {
    check_range("messages", mix.messages, 0, MAX_MESSAGE_COUNT)?;
    check_range("collectives", mix.collectives, 0, 10_000)?;
    check_range("max_length", mix.max_length, 0, 1 << 30)?;
    check_time("duration", mix.duration)?;
    check_time("revoke_at", mix.revoke_at.unwrap_or_default())?;
    for (key, count) in [("pairs", mix.pairs), ("tags", mix.tags), ("communicators", mix.communicators)] {
        check_range(key, count, 1, MAX_MESSAGE_COUNT)?;
    }
    let probabilities = [
        ("burst", mix.burst),
        ("wildcard", mix.wildcard),
        ("probe", mix.probe),
        ("synchronous", mix.synchronous),
        ("unbuffered", mix.unbuffered),
        ("late_receive", mix.late_receive),
    ];
    probabilities.into_iter().try_for_each(|(key, probability)| check_probability(key, probability))
}

fn check_version(version: u32) -> Result<(), KeyError> {
    if version == FORMAT_VERSION {
        return Ok(());
    }
    Err(KeyError::new("version", format!("is {version}, but this build reads format version {FORMAT_VERSION}")))
}

fn check_time(key: &str, time: Duration) -> Result<(), KeyError> {
    check_range(key, time, Duration::ZERO, MAX_TIME)
}

pub(crate) fn check_probability(key: &str, probability: f64) -> Result<(), KeyError> {
    check_range(key, probability, 0.0, 1.0)
}

fn check_range<T: PartialOrd + std::fmt::Debug>(key: &str, value: T, minimum: T, maximum: T) -> Result<(), KeyError> {
    if minimum <= value && value <= maximum {
        return Ok(());
    }
    Err(KeyError::new(key, format!("is {value:?}; expected {minimum:?} to {maximum:?}")))
}
