//! A validated job: its sites, relays and links.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use sha2::{Digest, Sha256};

use crate::{Address, BitRate, ConfigError, RunName, Sensor, job_file, read_text};

pub(crate) const DEFAULT_CHECKPOINT_TIMEOUT: Duration = Duration::from_hours(1);

/// The contents of a job file. Sites and relays are identified by their index, in file order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Job {
    /// The job's name.
    pub name: String,
    /// The name of the run, if it shares the relays with others. No job file sets it: `--run` does.
    pub run_name: Option<RunName>,
    /// The secret file, resolved against the job file's directory.
    pub secret_file: PathBuf,
    /// How long a cut or a silent rank is tolerated.
    pub failure_timeout: Duration,
    /// How long a rank that its own site cannot reach is tolerated, if that is less than `failure_timeout`.
    pub rank_timeout: Option<Duration>,
    /// The duration of a deadlock at which the relays fail the run, which frees its allocation. Off by default, because
    /// the failure is permanent, and a program may be waiting for a signal. Set it for an unattended job. See
    /// `journal/waits.md`.
    pub deadlock_timeout: Option<Duration>,
    /// How long a rank waits for all other ranks to start.
    pub join_timeout: Duration,
    /// The bytes that one relay may use for queues and socket buffers. Without a value, a relay uses
    /// [`Job::BASE_RELAY_MEMORY`], or what its links need beyond that, up to [`Job::MAX_DEFAULT_RELAY_MEMORY`].
    pub relay_memory: Option<u64>,
    /// The bytes of unacknowledged messages that one rank may copy so that their sends complete at once. Without a value,
    /// [`Job::BASE_SEND_BUFFER`], and for blocking sends in flight on a faster link up to [`Job::get_max_send_buffer`].
    pub send_buffer: Option<u64>,
    /// The most that a rank copies without a `send_buffer`. No job file sets it: a rank lowers it to fit its node.
    pub max_default_send_buffer: u64,
    /// The bytes of unmatched messages that one rank may store.
    pub receive_buffer: u64,
    /// Whether ranks compress large wide-area messages.
    pub compression: bool,
    /// The bytes of earlier messages that one rank may keep for compression. See [`Job::get_compression_history`].
    pub compression_history: Option<u64>,
    /// The protocol of the bulk connections between relays.
    pub bulk_transport: BulkTransport,
    /// How ranks connect to their site's relays. See [`Job::get_attachment`].
    pub attachment: Option<Attachment>,
    /// The most ranges of one site in a rank set that a relay reports to every rank. Only the simulator changes it.
    pub max_status_range_count: usize,
    /// The number of a signal that an MPI rank raises before a fatal wide-area error, to trigger a checkpoint.
    /// Off by default, because the signal ends a program that has no handler. Set it for a model whose handler writes
    /// a checkpoint. See `journal/operational-defaults.md`.
    pub abort_signal: Option<i32>,
    /// The time between `abort_signal` and the abort.
    pub abort_grace_period: Duration,
    /// How long an MPI site may continue after a failure, once one of its ranks has finalized or failed a constructor.
    pub checkpoint_timeout: Duration,
    /// What an MPI call does that Farlink cannot serve across sites.
    pub unsupported_calls: UnsupportedCalls,
    /// The sites, in world rank order.
    pub sites: Vec<Site>,
    /// The relays of all sites, in site order.
    pub relays: Vec<Relay>,
    /// The settings of pairs of sites.
    pub links: Vec<Link>,
    /// The sensors whose alarms drain relays, so that a gateway's failure causes no resend. There are none by default,
    /// because chip names and safe thresholds differ between machines. Add one that predicts a gateway's shutdown.
    /// See `journal/operational-defaults.md`.
    pub sensors: Vec<Sensor>,
}

/// The protocol of the bulk connections between relays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum BulkTransport {
    /// TCP, and QUIC on the UDP port of `wan_address` wherever that port is open and TCP is limited: by packet loss, by a
    /// firewall, or by its slow start after an idle period. See `journal/bulk-transport.md`.
    #[default]
    Auto,
    /// Only the kernel's TCP, with TLS. Relays bind no UDP port. Set it where a site's policy forbids UDP.
    Tcp,
    /// QUIC on any link that is not slow. It costs more relay CPU, and a blocked UDP port is an error. Set it to measure
    /// QUIC, or to be told when the port is closed.
    Udp,
}

/// What an MPI call does that Farlink cannot serve across sites.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum UnsupportedCalls {
    /// It ends the job under any error handler.
    #[default]
    Abort,
    /// It invokes the error handler, so that the program can use another method. Off by default, because a library
    /// that ignores the code continues with wrong data. Set it for a program that checks the code of each such call.
    /// See `journal/native-libraries.md`.
    Return,
}

/// How the ranks of a site connect to its relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Attachment {
    /// Each rank connects to each relay.
    Direct,
    /// Like `Subset`, and the ranks of a node share the connections of a forwarder, which runs in one of them.
    Shared,
    /// Each rank connects to two or three relays, and to others while those are impaired. It saves the forwarder's extra
    /// hop. It is never the default, because a relay's handshakes and reads then grow with its ranks, not with their nodes.
    /// Use it for a large site with few ranks on each node. See `journal/attachment.md`.
    Subset,
}

/// One cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Site {
    /// The site's name.
    pub name: String,
    /// The site's world ranks.
    pub ranks: Range<u32>,
    /// The site's indexes into [`Job::relays`].
    pub relays: Range<usize>,
}

/// One relay process on a gateway node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Relay {
    /// The relay's name, unique in the job.
    pub name: String,
    /// The index of its site.
    pub site: usize,
    /// The address that its site's ranks dial.
    pub lan_address: Address,
    /// The address that other sites' relays dial.
    pub wan_address: Address,
    /// The address to bind instead of `lan_address`.
    pub lan_listen: Option<Address>,
    /// The address to bind instead of `wan_address`, for example behind NAT.
    pub wan_listen: Option<Address>,
}

impl Relay {
    /// Returns the address to bind for ranks.
    pub fn get_lan_listen_address(&self) -> &Address {
        self.lan_listen.as_ref().unwrap_or(&self.lan_address)
    }

    /// Returns the address to bind for other sites' relays.
    pub fn get_wan_listen_address(&self) -> &Address {
        self.wan_listen.as_ref().unwrap_or(&self.wan_address)
    }
}

/// The settings of the link between two sites.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Link {
    /// The two site indexes.
    pub sites: [usize; 2],
    /// The cap on the rate in each direction, packet headers included, which leaves the rest to other users. Unset by
    /// default, because relays measure the link. Set it where a job may use only an agreed share. See
    /// `journal/operational-defaults.md`.
    pub max_rate: Option<BitRate>,
}

impl Job {
    /// The `send_buffer` of a rank without that setting, on links of up to 10 Gbps and 45 ms.
    pub const BASE_SEND_BUFFER: u64 = 64 << 20;
    /// The most that a rank copies without a `send_buffer`.
    pub const MAX_DEFAULT_SEND_BUFFER: u64 = 1 << 30;
    /// The memory of a relay without a `relay_memory`, on links of up to 10 Gbps and 45 ms.
    pub const BASE_RELAY_MEMORY: u64 = 256 << 20;
    /// The most memory of a relay without a `relay_memory`. A relay's machine can lower this limit.
    pub const MAX_DEFAULT_RELAY_MEMORY: u64 = 4 << 30;
    /// The least `deadlock_timeout`: twice the outage that a passive rank overlooks.
    pub const MIN_DEADLOCK_TIMEOUT: Duration = Duration::from_secs(10);
    /// The most ranks in one job.
    pub const MAX_WORLD_SIZE: u32 = 1 << 20;
    /// The most relays in one job.
    pub const MAX_RELAY_COUNT: usize = 64;

    /// The most ranks of a site whose default attachment is [`Attachment::Direct`].
    pub const MAX_DIRECT_RANK_COUNT: usize = 4096;

    /// The most pairs of a rank and a relay in such a site. See `journal/target-size.md`.
    const MAX_DIRECT_PAIR_COUNT: usize = 8192;

    /// The least relays of a site whose subsets have three. See `journal/long-tail.md`.
    const MIN_RELAY_COUNT_FOR_TRIPLES: usize = 8;

    /// Returns how long the ranks of a site wait for one of them that they cannot reach.
    pub fn get_rank_timeout(&self) -> Duration {
        self.rank_timeout.unwrap_or(self.failure_timeout)
    }

    /// Returns how the ranks of `site` connect to its relays.
    pub fn get_attachment(&self, site: usize) -> Attachment {
        let Site { ranks, relays, .. } = &self.sites[site];
        let is_large =
            ranks.len() > Self::MAX_DIRECT_RANK_COUNT || ranks.len() * relays.len() > Self::MAX_DIRECT_PAIR_COUNT;
        self.attachment.unwrap_or(if is_large { Attachment::Shared } else { Attachment::Direct })
    }

    /// Returns whether each rank of `site` uses a few of its relays, and others only while those are impaired.
    pub fn has_relay_subsets(&self, site: usize) -> bool {
        self.get_attachment(site) != Attachment::Direct && self.sites[site].relays.len() > 2
    }

    /// Returns the number of relays that a rank of `site` uses while none is impaired.
    ///
    /// With three, relays of unequal speed and load finish an exchange together. A subset has that many unless a relay would
    /// then serve more ranks than that of a site with [`Attachment::Direct`].
    pub fn count_relays_per_rank(&self, site: usize) -> usize {
        let Site { ranks, relays, .. } = &self.sites[site];
        let has_triples = relays.len() >= Self::MIN_RELAY_COUNT_FOR_TRIPLES
            && 3 * ranks.len() <= Self::MAX_DIRECT_RANK_COUNT * relays.len();
        if self.has_relay_subsets(site) { 2 + usize::from(has_triples) } else { relays.len() }
    }

    /// Returns the most ranks and forwarders of `site` that connect to one of its relays.
    pub fn count_relay_clients(&self, site: usize) -> usize {
        let Site { ranks, relays, .. } = &self.sites[site];
        // The job file has no node count. This allows for 4,096 forwarders and ranks that bypass theirs.
        match self.get_attachment(site) {
            Attachment::Shared => ranks.len().min(Self::MAX_DIRECT_RANK_COUNT),
            Attachment::Direct => ranks.len(),
            Attachment::Subset => ranks.len() + relays.len(),
        }
    }

    /// Returns the bytes of earlier messages that one rank of `site` may keep, half for each direction.
    ///
    /// By default the site's ranks share 128 GiB, since a larger job divides the same boundary among more ranks.
    pub fn get_compression_history(&self, site: usize) -> u64 {
        let share = (128 << 30) / self.sites[site].ranks.len().max(1) as u64;
        self.compression_history.unwrap_or(share.clamp(8 << 20, 1 << 30))
    }

    /// Returns the memory that a relay may use on any link.
    pub fn get_base_relay_memory(&self) -> u64 {
        self.relay_memory.unwrap_or(Self::BASE_RELAY_MEMORY)
    }

    /// Returns the bytes that a rank may copy on any link.
    pub fn get_base_send_buffer(&self) -> u64 {
        self.send_buffer.unwrap_or(Self::BASE_SEND_BUFFER)
    }

    /// Returns the most that a rank of `site` may copy on a fast link. It is at least the base `send_buffer`.
    pub fn get_max_send_buffer(&self, _site: usize) -> u64 {
        self.send_buffer.unwrap_or(self.max_default_send_buffer)
    }

    /// Creates a job with default settings and no sites.
    pub fn new(name: impl Into<String>, secret_file: impl Into<PathBuf>) -> Self {
        Self {
            name: name.into(),
            run_name: None,
            secret_file: secret_file.into(),
            failure_timeout: Duration::from_mins(10),
            rank_timeout: None,
            deadlock_timeout: None,
            join_timeout: Duration::from_hours(12),
            relay_memory: None,
            send_buffer: None,
            max_default_send_buffer: Self::MAX_DEFAULT_SEND_BUFFER,
            receive_buffer: 128 << 20,
            compression: true,
            compression_history: None,
            bulk_transport: BulkTransport::default(),
            attachment: None,
            max_status_range_count: 16,
            abort_signal: None,
            abort_grace_period: Duration::from_mins(1),
            checkpoint_timeout: DEFAULT_CHECKPOINT_TIMEOUT,
            unsupported_calls: UnsupportedCalls::default(),
            sites: Vec::new(),
            relays: Vec::new(),
            links: Vec::new(),
            sensors: Vec::new(),
        }
    }

    /// Appends a site with no relays. Only [`Job::parse`] validates a job.
    pub fn add_site(&mut self, name: impl Into<String>, rank_count: u32) {
        let first_rank = self.get_world_size();
        let ranks = first_rank..first_rank.saturating_add(rank_count);
        self.sites.push(Site { name: name.into(), ranks, relays: self.relays.len()..self.relays.len() });
    }

    /// Appends a relay to the last site, and panics if there is no site.
    pub fn add_relay(&mut self, name: impl Into<String>, lan_address: Address, wan_address: Address) -> &mut Relay {
        self.sites.last_mut().expect("add_site precedes add_relay").relays.end += 1;
        let site = self.sites.len() - 1;
        self.relays.push_mut(Relay {
            name: name.into(),
            site,
            lan_address,
            wan_address,
            lan_listen: None,
            wan_listen: None,
        })
    }

    /// Reads and validates a job file. It does not read the secret file.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = path.as_ref();
        Self::parse(&read_text(path)?, path.parent().unwrap_or(path)).map_err(|error| error.with_path(path))
    }

    /// Parses and validates a job file's `text`. A relative `secret_file` is resolved against `directory`.
    pub fn parse(text: &str, directory: impl AsRef<Path>) -> Result<Self, ConfigError> {
        job_file::parse_job(text, directory.as_ref())
    }

    /// Returns the normalized job file, with every constant default written out.
    pub fn to_toml(&self) -> String {
        job_file::format_job(self)
    }

    /// Returns the count of ranks at all sites.
    pub fn get_world_size(&self) -> u32 {
        self.sites.last().map_or(0, |site| site.ranks.end)
    }

    /// Returns the index of the site of a world rank, or `sites.len()` if `rank` is out of range.
    pub fn find_site_of_rank(&self, rank: u32) -> usize {
        self.sites.partition_point(|site| site.ranks.end <= rank)
    }

    /// Returns the index of the site called `name`.
    pub fn find_site(&self, name: &str) -> Option<usize> {
        self.sites.iter().position(|site| site.name == name)
    }

    /// Returns the index of the relay called `name`.
    pub fn find_relay(&self, name: &str) -> Option<usize> {
        self.relays.iter().position(|relay| relay.name == name)
    }

    /// Like [`Job::find_site`], with an error that lists the job's sites.
    pub fn require_site(&self, name: &str) -> Result<usize, ConfigError> {
        self.find_site(name).ok_or_else(|| report_unknown("site", name, self.sites.iter().map(|site| &*site.name)))
    }

    /// Like [`Job::find_relay`], with an error that lists the job's relays.
    pub fn require_relay(&self, name: &str) -> Result<usize, ConfigError> {
        self.find_relay(name).ok_or_else(|| report_unknown("relay", name, self.relays.iter().map(|relay| &*relay.name)))
    }

    /// Returns the rate cap between two sites, given in either order.
    pub fn get_max_rate(&self, site: usize, other_site: usize) -> Option<BitRate> {
        self.links.iter().find(|link| link.sites == [site, other_site] || link.sites == [other_site, site])?.max_rate
    }

    /// Returns the keys on which all processes must agree, each with its value. Addresses and paths may differ between
    /// copies of the file.
    pub fn list_shared_settings(&self) -> Vec<(String, String)> {
        let attachment = self.attachment.map_or("unset".to_owned(), |attachment| format!("{attachment:?}"));
        let mut settings = vec![
            ("name".to_owned(), format!("{:?}", self.name)),
            ("failure_timeout".to_owned(), crate::format_duration(self.failure_timeout)),
            ("bulk_transport".to_owned(), format!("{:?}", self.bulk_transport).to_lowercase()),
            ("attachment".to_owned(), attachment.to_lowercase()),
            ("the site names".to_owned(), format!("{:?}", Vec::from_iter(self.sites.iter().map(|site| &site.name)))),
        ];
        for site in &self.sites {
            let relay_names = Vec::from_iter(self.relays[site.relays.clone()].iter().map(|relay| &relay.name));
            settings.push((format!("ranks of site {}", site.name), site.ranks.len().to_string()));
            settings.push((format!("the relay names of site {}", site.name), format!("{relay_names:?}")));
        }
        settings.extend(self.run_name.as_ref().map(|name| ("the run name".to_owned(), name.to_string())));
        settings
    }

    /// Returns a hash of [`Job::list_shared_settings`].
    pub fn compute_digest(&self) -> u64 {
        hash_text(&format!("{:?}", self.list_shared_settings()))
    }
}

pub(crate) fn hash_text(text: &str) -> u64 {
    Sha256::digest(text)[..8].iter().fold(0, |digest, byte| digest << 8 | u64::from(*byte))
}

fn report_unknown<'a>(kind: &str, name: &str, known_names: impl Iterator<Item = &'a str>) -> ConfigError {
    ConfigError::new(format!("unknown {kind} {name:?}; the job has {}", known_names.collect::<Vec<_>>().join(", ")))
}
