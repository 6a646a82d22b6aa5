//! The TOML form of a job, and its validation.

mod layout;
mod sensor;

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use toml::Spanned;

use crate::{Address, BitRate, BulkTransport, ConfigError, Job, Link, format_duration, format_size, parse_toml};

const MAX_NAME_LENGTH: usize = 63;
const TIMEOUT_RANGE: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_hours(30 * 24);
const RELAY_MEMORY_RANGE: RangeInclusive<u64> = 16 << 20..=1 << 40;
const RANK_BUFFER_RANGE: RangeInclusive<u64> = 1 << 20..=1 << 40;
const RANK_SIGNALS: [(&str, i32); 6] = [
    ("SIGUSR1", libc::SIGUSR1),
    ("SIGUSR2", libc::SIGUSR2),
    ("SIGTERM", libc::SIGTERM),
    ("SIGINT", libc::SIGINT),
    ("SIGHUP", libc::SIGHUP),
    ("SIGXCPU", libc::SIGXCPU),
];

/// Returns whether a program may take the signal `number` for a request to end early.
pub fn is_stop_signal(number: i32) -> bool {
    RANK_SIGNALS.iter().any(|(_, known)| *known == number)
}

/// Returns the number of a signal that ranks may get, from its name in either case, with or without `SIG`.
pub fn parse_signal(name: &str) -> Result<i32, ConfigError> {
    let name = name.to_ascii_uppercase();
    let signal = RANK_SIGNALS.iter().find(|(known, _)| *known == name || known["SIG".len()..] == name);
    signal.map(|(_, number)| *number).ok_or_else(|| {
        ConfigError::new(format!(
            "unknown signal {name:?}; expected {}",
            RANK_SIGNALS.map(|(known, _)| known).join(", ")
        ))
    })
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct JobTable {
    name: Spanned<String>,
    secret_file: Spanned<String>,
    failure_timeout: Option<Spanned<Timeout>>,
    rank_timeout: Option<Spanned<Timeout>>,
    deadlock_timeout: Option<Spanned<Timeout>>,
    join_timeout: Option<Spanned<Timeout>>,
    relay_memory: Option<Spanned<Size>>,
    send_buffer: Option<Spanned<Size>>,
    receive_buffer: Option<Spanned<Size>>,
    compression: Option<bool>,
    compression_history: Option<Spanned<Size>>,
    bulk_transport: Option<BulkTransport>,
    attachment: Option<crate::Attachment>,
    abort_signal: Option<Spanned<String>>,
    abort_grace_period: Option<Spanned<Timeout>>,
    checkpoint_timeout: Option<Spanned<Timeout>>,
    unsupported_calls: Option<crate::UnsupportedCalls>,
    site: Vec<SiteTable>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    link: Vec<LinkTable>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    sensor: Vec<sensor::SensorTable>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SiteTable {
    name: Spanned<String>,
    ranks: Spanned<i64>,
    #[serde(default)]
    relay: Vec<RelayTable>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RelayTable {
    name: Spanned<String>,
    lan_address: Spanned<Address>,
    wan_address: Spanned<Address>,
    lan_listen: Option<Address>,
    wan_listen: Option<Address>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LinkTable {
    sites: Spanned<Vec<String>>,
    max_rate: Option<BitRate>,
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Timeout(#[serde(with = "crate::duration")] Duration);

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Size(#[serde(with = "crate::size")] u64);

/// Names appear in paths, metrics and logs, so their characters are restricted.
pub(crate) fn check_name(name: &str) -> Result<(), String> {
    let is_valid = name.chars().count() <= MAX_NAME_LENGTH
        && name.starts_with(char::is_alphanumeric)
        && name.chars().all(|character| character.is_alphanumeric() || "-_.".contains(character));
    is_valid.then_some(()).ok_or_else(|| {
        format!(
            "invalid name {name:?}: expected 1 to {MAX_NAME_LENGTH} letters, digits, '-', '_' or '.', starting with a \
             letter or digit"
        )
    })
}

pub(crate) fn parse_job(text: &str, directory: &Path) -> Result<Job, ConfigError> {
    let table: JobTable = parse_toml(text).map_err(|error| layout::explain_error(text, error))?;
    let validator = Validator { text };
    if table.secret_file.get_ref().is_empty() {
        return validator.reject_value(&table.secret_file, "secret_file is empty");
    }
    if table.secret_file.get_ref().starts_with(['~', '$']) {
        let cause =
            "~ and variables are not expanded in secret_file; write an absolute path, or one relative to the job file";
        return validator.reject_value(&table.secret_file, cause);
    }
    let mut job = Job::new(validator.check_name(&table.name)?, directory.join(table.secret_file.get_ref()));
    for (key, value, setting) in [
        ("failure_timeout", &table.failure_timeout, &mut job.failure_timeout),
        ("join_timeout", &table.join_timeout, &mut job.join_timeout),
        ("checkpoint_timeout", &table.checkpoint_timeout, &mut job.checkpoint_timeout),
        ("abort_grace_period", &table.abort_grace_period, &mut job.abort_grace_period),
    ] {
        if let Some(value) = value {
            *setting = validator.check_range(key, value, value.get_ref().0, TIMEOUT_RANGE, format_duration)?;
        }
    }
    if let Some(value) = &table.rank_timeout {
        let (key, range) = ("rank_timeout (at most failure_timeout)", *TIMEOUT_RANGE.start()..=job.failure_timeout);
        job.rank_timeout = Some(validator.check_range(key, value, value.get_ref().0, range, format_duration)?);
    }
    if let Some(value) = &table.deadlock_timeout {
        let (key, range) = ("deadlock_timeout", Job::MIN_DEADLOCK_TIMEOUT..=*TIMEOUT_RANGE.end());
        job.deadlock_timeout = Some(validator.check_range(key, value, value.get_ref().0, range, format_duration)?);
    }
    if let Some(value) = &table.receive_buffer {
        job.receive_buffer =
            validator.check_range("receive_buffer", value, value.get_ref().0, RANK_BUFFER_RANGE, format_size)?;
    }
    job.compression = table.compression.unwrap_or(job.compression);
    for (key, value, range, setting) in [
        ("relay_memory", &table.relay_memory, RELAY_MEMORY_RANGE, &mut job.relay_memory),
        ("send_buffer", &table.send_buffer, RANK_BUFFER_RANGE, &mut job.send_buffer),
        ("compression_history", &table.compression_history, RANK_BUFFER_RANGE, &mut job.compression_history),
    ] {
        if let Some(value) = value {
            *setting = Some(validator.check_range(key, value, value.get_ref().0, range, format_size)?);
        }
    }
    job.bulk_transport = table.bulk_transport.unwrap_or(job.bulk_transport);
    job.attachment = table.attachment;
    job.unsupported_calls = table.unsupported_calls.unwrap_or(job.unsupported_calls);
    job.abort_signal = table.abort_signal.as_ref().map(|name| validator.find_signal(name)).transpose()?;
    if let (None, Some(period)) = (job.abort_signal, &table.abort_grace_period) {
        return validator.reject_value(period, "abort_grace_period has no effect without abort_signal");
    }
    if table.site.is_empty() {
        return Err(ConfigError::new("the job has no [[site]]"));
    }
    table.site.iter().try_for_each(|site| validator.add_site(&mut job, site))?;
    table.link.iter().try_for_each(|link| validator.add_link(&mut job, link))?;
    table.sensor.iter().try_for_each(|sensor| validator.add_sensor(&mut job, sensor, directory))?;
    Ok(job)
}

struct Validator<'a> {
    text: &'a str,
}

impl Validator<'_> {
    fn reject_value<S, T>(&self, location: &Spanned<S>, cause: impl Display) -> Result<T, ConfigError> {
        Err(ConfigError::from_span(self.text, location.span(), cause))
    }

    fn check_range<S, T: Copy + Ord>(
        &self,
        key: &str,
        location: &Spanned<S>,
        value: T,
        range: RangeInclusive<T>,
        format_value: fn(T) -> String,
    ) -> Result<T, ConfigError> {
        if range.contains(&value) {
            return Ok(value);
        }
        let [value, minimum, maximum] = [value, *range.start(), *range.end()].map(format_value);
        self.reject_value(location, format!("{key} = {value} is out of range {minimum} to {maximum}"))
    }

    fn check_name<'a>(&self, location: &'a Spanned<String>) -> Result<&'a str, ConfigError> {
        let name = location.get_ref();
        check_name(name).map(|()| name.as_str()).or_else(|message| self.reject_value(location, message))
    }

    fn find_signal(&self, location: &Spanned<String>) -> Result<i32, ConfigError> {
        parse_signal(location.get_ref()).or_else(|error| self.reject_value(location, error.message))
    }

    fn add_site(&self, job: &mut Job, site: &SiteTable) -> Result<(), ConfigError> {
        let name = self.check_name(&site.name)?;
        if job.find_site(name).is_some() {
            return self.reject_value(&site.name, format!("duplicate site name {name:?}"));
        }
        if site.relay.is_empty() {
            return self.reject_value(&site.name, format!("site {name:?} has no [[site.relay]]"));
        }
        let range = 1..=i64::from(Job::MAX_WORLD_SIZE);
        let rank_count =
            self.check_range("ranks", &site.ranks, *site.ranks.get_ref(), range, |count| count.to_string())?;
        job.add_site(name, rank_count as u32);
        if job.get_world_size() > Job::MAX_WORLD_SIZE {
            return self.reject_value(&site.ranks, format!("the job has more than {} ranks", Job::MAX_WORLD_SIZE));
        }
        site.relay.iter().try_for_each(|relay| self.add_relay(job, relay))
    }

    fn add_relay(&self, job: &mut Job, table: &RelayTable) -> Result<(), ConfigError> {
        let name = self.check_name(&table.name)?;
        if job.find_relay(name).is_some() {
            return self.reject_value(&table.name, format!("duplicate relay name {name:?}"));
        }
        if job.relays.len() == Job::MAX_RELAY_COUNT {
            return self.reject_value(&table.name, format!("the job has more than {} relays", Job::MAX_RELAY_COUNT));
        }
        for (side, location) in [("lan", &table.lan_address), ("wan", &table.wan_address)] {
            let address = location.get_ref();
            if address.get_port() == 0 || matches!(address, Address::Ip(address) if address.ip().is_unspecified()) {
                let cause = format!("{side}_address {address} cannot be dialed; a wildcard belongs in {side}_listen");
                return self.reject_value(location, cause);
            }
            // Different sites may use the same private addresses.
            let mut site_relays = job.relays.iter().filter(|relay| relay.site + 1 == job.sites.len());
            if let Some(other) = site_relays.find(|relay| [&relay.lan_address, &relay.wan_address].contains(&address)) {
                return self.reject_value(
                    location,
                    format!("{side}_address {address} is already used by relay {:?}", other.name),
                );
            }
        }
        let relay = job.add_relay(name, table.lan_address.get_ref().clone(), table.wan_address.get_ref().clone());
        relay.lan_listen.clone_from(&table.lan_listen);
        relay.wan_listen.clone_from(&table.wan_listen);
        let address = relay.get_wan_listen_address();
        if address == relay.get_lan_listen_address() {
            let cause = format!(
                "relay {name:?} would listen twice on {address}; lan_address and wan_address need different ports"
            );
            return self.reject_value(&table.wan_address, cause);
        }
        Ok(())
    }

    fn add_link(&self, job: &mut Job, link: &LinkTable) -> Result<(), ConfigError> {
        let find_site = |name: &str| job.require_site(name).or_else(|error| self.reject_value(&link.sites, error));
        let mut sites = match &link.sites.get_ref()[..] {
            [first, second] if first != second => [find_site(first)?, find_site(second)?],
            names => return self.reject_value(&link.sites, format!("sites = {names:?} must name two different sites")),
        };
        sites.sort_unstable();
        if job.links.iter().any(|other| other.sites == sites) {
            return self.reject_value(&link.sites, format!("duplicate link between sites {:?}", link.sites.get_ref()));
        }
        job.links.push(Link { sites, max_rate: link.max_rate });
        Ok(())
    }
}

pub(crate) fn format_job(job: &Job) -> String {
    fn add_span<T>(value: T) -> Spanned<T> {
        Spanned::new(0..0, value)
    }
    let sites = job.sites.iter().map(|site| {
        let relays = job.relays[site.relays.clone()].iter().cloned().map(|relay| RelayTable {
            name: add_span(relay.name),
            lan_address: add_span(relay.lan_address),
            wan_address: add_span(relay.wan_address),
            lan_listen: relay.lan_listen,
            wan_listen: relay.wan_listen,
        });
        SiteTable {
            name: add_span(site.name.clone()),
            ranks: add_span(site.ranks.len() as i64),
            relay: relays.collect(),
        }
    });
    let links = job.links.iter().map(|link| LinkTable {
        sites: add_span(link.sites.iter().map(|site| job.sites[*site].name.clone()).collect()),
        max_rate: link.max_rate,
    });
    let abort_signal = RANK_SIGNALS.iter().find(|(_, number)| job.abort_signal == Some(*number));
    let table = JobTable {
        name: add_span(job.name.clone()),
        secret_file: add_span(job.secret_file.to_string_lossy().into_owned()),
        failure_timeout: Some(add_span(Timeout(job.failure_timeout))),
        rank_timeout: job.rank_timeout.map(|timeout| add_span(Timeout(timeout))),
        deadlock_timeout: job.deadlock_timeout.map(|timeout| add_span(Timeout(timeout))),
        join_timeout: Some(add_span(Timeout(job.join_timeout))),
        relay_memory: job.relay_memory.map(|size| add_span(Size(size))),
        send_buffer: job.send_buffer.map(|size| add_span(Size(size))),
        receive_buffer: Some(add_span(Size(job.receive_buffer))),
        compression: Some(job.compression),
        compression_history: job.compression_history.map(|size| add_span(Size(size))),
        bulk_transport: Some(job.bulk_transport),
        attachment: job.attachment,
        abort_signal: abort_signal.map(|(name, _)| add_span((*name).to_owned())),
        abort_grace_period: abort_signal.map(|_| add_span(Timeout(job.abort_grace_period))),
        checkpoint_timeout: (job.checkpoint_timeout != crate::job::DEFAULT_CHECKPOINT_TIMEOUT)
            .then(|| add_span(Timeout(job.checkpoint_timeout))),
        unsupported_calls: Some(job.unsupported_calls).filter(|policy| *policy != Default::default()),
        site: sites.collect(),
        link: links.collect(),
        sensor: job.sensors.iter().map(Into::into).collect(),
    };
    toml::to_string(&table).expect("every field has a TOML form")
}
