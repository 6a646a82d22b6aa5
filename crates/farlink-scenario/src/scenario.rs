//! The contents of a scenario file.

use std::net::SocketAddr;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use bytesize::ByteSize;
use farlink_config::{Address, BitRate, Job, RunName};
use serde::{Deserialize, Serialize};

use crate::fault_entry::FaultEntry;
use crate::neighbor::Neighbor;
use crate::pair_link::PairLink;
use crate::workload::{Plan, Workload, WorkloadError};

/// The version of the scenario format that this build reads and writes.
pub const FORMAT_VERSION: u32 = 1;

/// The bytes of a packet, on the link, that are not TCP payload: Ethernet framing and the IP and TCP headers.
pub const PACKET_OVERHEAD_BYTES: u32 = 38 + TCP_IP_HEADER_BYTES;
/// The IPv4 and TCP headers, with timestamps.
const TCP_IP_HEADER_BYTES: u32 = 52;

/// A topology, a link, a workload, faults and the expected outcome.
///
/// World ranks, nodes and relays are numbered from 0 in site order. Call [`Scenario::validate`] on a value that was
/// built in code; [`Scenario::parse`] calls it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// The format version, [`FORMAT_VERSION`].
    pub version: u32,
    /// The name in reports, and the job's name.
    pub name: String,
    /// What the scenario tests.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub description: String,
    /// Seeds the workload, the random fault times and targets, and the link.
    pub seed: u64,
    /// The outcome that the run must have, in addition to keeping every promise.
    pub expect: ExpectedOutcome,
    /// The job's `failure_timeout`.
    #[serde(with = "humantime_serde")]
    pub failure_timeout: Duration,
    /// The job's `join_timeout`.
    #[serde(with = "humantime_serde")]
    pub join_timeout: Duration,
    /// The job's `deadlock_timeout`.
    #[serde(with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    pub deadlock_timeout: Option<Duration>,
    /// The job's `relay_memory` in bytes.
    #[serde(with = "farlink_config::optional_size")]
    pub relay_memory: Option<u64>,
    /// The job's `send_buffer` in bytes.
    #[serde(with = "farlink_config::optional_size")]
    pub send_buffer: Option<u64>,
    /// The job's `receive_buffer` in bytes.
    #[serde(with = "farlink_config::size")]
    pub receive_buffer: u64,
    /// The job's `compression`.
    pub compression: bool,
    /// The job's `compression_history`.
    #[serde(serialize_with = "serialize_optional_size")]
    pub compression_history: Option<ByteSize>,
    /// The job's `unsupported_calls`, for an MPI program.
    pub unsupported_calls: farlink_config::UnsupportedCalls,
    /// The job's `bulk_transport`.
    pub bulk_transport: farlink_config::BulkTransport,
    /// Whether the simulator's TCP restarts slow start after an idle period, as Reno and CUBIC do on Linux by default.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub slow_start_after_idle: bool,
    /// The job's `attachment`.
    pub attachment: Option<farlink_config::Attachment>,
    /// Replaces [`Job::max_status_range_count`], so that a small job runs what only a large one would.
    pub max_status_range_count: Option<usize>,
    /// The sites, in world rank order.
    #[serde(rename = "site")]
    pub sites: Vec<Site>,
    /// The wide-area link between each pair of sites.
    pub link: Link,
    /// The pairs of sites whose link differs from `link`.
    #[serde(rename = "pair_link", skip_serializing_if = "Vec::is_empty")]
    pub pair_links: Vec<PairLink>,
    /// The coupled exchange.
    pub workload: Workload,
    /// Random operations that replace `workload`. Only the simulator runs them.
    pub operations: Option<OperationMix>,
    /// The name of the run. The relays' job then has other rank counts. Only the simulator uses it.
    pub run: Option<RunName>,
    /// Further runs on the same relays. Only the simulator runs them.
    #[serde(rename = "neighbor", skip_serializing_if = "Vec::is_empty")]
    pub neighbors: Vec<Neighbor>,
    /// The faults as written; [`crate::FaultSchedule`] resolves them.
    #[serde(rename = "fault", skip_serializing_if = "Vec::is_empty")]
    pub faults: Vec<FaultEntry>,
}

/// One cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    /// The site's name. Its relays are `NAME-1`, `NAME-2` and so on.
    pub name: String,
    /// The rank count.
    pub ranks: u32,
    /// The relay count; each relay has its own gateway.
    #[serde(default = "get_default_relay_count")]
    pub relays: usize,
    /// How many consecutive ranks share a node, for faults that target a node.
    #[serde(default = "get_default_ranks_per_node")]
    pub ranks_per_node: u32,
    /// The byte order of the ranks.
    #[serde(default)]
    pub byte_order: Endianness,
    /// The byte order of the relays.
    #[serde(default)]
    pub relay_byte_order: Endianness,
    /// Delays the start of the site's ranks.
    #[serde(default, with = "humantime_serde", skip_serializing_if = "Duration::is_zero")]
    pub start_delay: Duration,
}

/// The byte order of a process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Endianness {
    /// Least significant byte first.
    #[default]
    Little,
    /// Most significant byte first.
    Big,
}

/// The link's conditions while no fault is active. Each applies to each direction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Link {
    /// The rate, packet headers included.
    pub rate: BitRate,
    /// The propagation delay of both directions together.
    #[serde(with = "humantime_serde")]
    pub round_trip: Duration,
    /// The capacity of the bottleneck queue, as a time at `rate`.
    #[serde(with = "humantime_serde")]
    pub queue: Duration,
    /// Whether that queue keeps its bytes while a fault lowers the rate, as a router's buffer does. Otherwise it keeps its time.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub fixed_queue_size: bool,
    /// The largest packet in bytes.
    pub mtu: u32,
    /// The probability that a packet is lost.
    pub loss: f64,
    /// The largest random addition to a packet's delay.
    #[serde(with = "humantime_serde")]
    pub jitter: Duration,
    /// The `max_rate` of the job file. Without it, the relays only have their own estimate.
    pub max_rate: Option<BitRate>,
}

/// Parameters of a seeded random program. The probabilities apply to each message.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OperationMix {
    /// The message count.
    pub messages: u32,
    /// Sends are spread over this time.
    #[serde(with = "humantime_serde")]
    pub duration: Duration,
    /// The largest message in bytes. Lengths are log-uniform.
    #[serde(with = "farlink_config::size")]
    pub max_length: u64,
    /// How many directed rank pairs carry the messages.
    pub pairs: u32,
    /// How many tags are used.
    pub tags: u32,
    /// How many communicators are used.
    pub communicators: u32,
    /// The probability that a message is sent at the same time, and between the same ranks, as the previous one.
    pub burst: f64,
    /// The probability that the receive has a wildcard source or tag.
    pub wildcard: f64,
    /// The probability that a probe precedes the receive.
    pub probe: f64,
    /// The probability that the send is synchronous.
    pub synchronous: f64,
    /// The probability that the send is unbuffered.
    pub unbuffered: f64,
    /// The probability that the receive is posted after the send, by up to `duration`.
    pub late_receive: f64,
    /// Whether every message is a compressible field, mostly with the length of the previous one on its tag.
    pub fields: bool,
    /// The number of collective calls on all ranks, spread over `duration`.
    pub collectives: u32,
    /// A random rank calls `revoke` at this time.
    #[serde(with = "humantime_serde")]
    pub revoke_at: Option<Duration>,
    /// Whether the first and the last rank each have one more receive, from the other, which no message matches.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub deadlock: bool,
}

/// The outcome that a scenario requires.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExpectedOutcome {
    /// No operation fails.
    #[default]
    Survives,
    /// At least one operation fails.
    Fails,
    /// Whatever the promises allow for the faults.
    Either,
}

impl Scenario {
    /// Returns the rank count of all sites.
    pub fn get_world_size(&self) -> u32 {
        self.sites.iter().map(|site| site.ranks).sum()
    }

    /// Returns the shortest possible exchange, which is that of the slowest link.
    pub fn get_link_floor(&self) -> Duration {
        let floors = self.list_links().map(|link| link.compute_floor(self.workload.bytes.as_u64()));
        floors.max().unwrap_or_default()
    }

    /// Creates the messages of `workload`.
    pub fn create_plan(&self) -> Result<Plan, WorkloadError> {
        Plan::new(&self.workload, &self.list_site_ranks(), self.seed, self.get_link_floor())
    }

    /// Returns the job file's contents. `find_addresses` gives the LAN and the WAN address of a relay index.
    pub fn create_job(&self, secret_file: &Path, find_addresses: impl Fn(usize) -> (Address, Address)) -> Job {
        let mut job = Job::new(&self.name, secret_file);
        (job.failure_timeout, job.join_timeout) = (self.failure_timeout, self.join_timeout);
        (job.relay_memory, job.send_buffer) = (self.relay_memory, self.send_buffer);
        job.deadlock_timeout = self.deadlock_timeout;
        job.receive_buffer = self.receive_buffer;
        job.run_name = self.run.clone();
        job.compression = self.compression;
        job.compression_history = self.compression_history.map(|size| size.as_u64());
        job.unsupported_calls = self.unsupported_calls;
        job.bulk_transport = self.bulk_transport;
        job.attachment = self.attachment;
        job.max_status_range_count = self.max_status_range_count.unwrap_or(job.max_status_range_count);
        let mut relay_names = self.list_relay_names().into_iter().enumerate();
        for (index, site) in self.sites.iter().enumerate() {
            job.add_site(&site.name, site.ranks);
            for (relay, name) in relay_names.by_ref().take(site.relays) {
                let (lan_address, wan_address) = find_addresses(relay);
                job.add_relay(name, lan_address, wan_address);
            }
            let max_rate = self.link.max_rate;
            job.links.extend((0..index).map(|other| farlink_config::Link { sites: [other, index], max_rate }));
        }
        job
    }

    /// Like [`Scenario::create_job`], for a job that opens no socket and reads no secret.
    pub fn create_offline_job(&self) -> Job {
        let create_address = |port| SocketAddr::from(([192, 0, 2, 1], port)).into();
        self.create_job(Path::new(""), |relay| {
            (create_address(7400 + relay as u16), create_address(7500 + relay as u16))
        })
    }

    /// Returns the world ranks of each site.
    pub fn list_site_ranks(&self) -> Vec<Range<u32>> {
        let mut end = 0;
        let advance = |site: &Site| {
            end += site.ranks;
            end - site.ranks..end
        };
        self.sites.iter().map(advance).collect()
    }

    /// Returns the site index of each world rank.
    pub fn list_rank_sites(&self) -> Vec<usize> {
        self.sites.iter().enumerate().flat_map(|(index, site)| (0..site.ranks).map(move |_| index)).collect()
    }

    /// Returns the site index of each relay.
    pub fn list_relay_sites(&self) -> Vec<usize> {
        self.sites.iter().enumerate().flat_map(|(index, site)| (0..site.relays).map(move |_| index)).collect()
    }

    /// Returns the name of each relay.
    pub fn list_relay_names(&self) -> Vec<String> {
        let names =
            self.sites.iter().flat_map(|site| (1..=site.relays).map(|number| format!("{}-{number}", site.name)));
        names.collect()
    }

    /// Returns the world ranks of each node.
    pub fn list_node_ranks(&self) -> Vec<Range<u32>> {
        let split = |(site, ranks): (&Site, Range<u32>)| {
            let size = site.ranks_per_node;
            let end = ranks.end;
            ranks.step_by(size as usize).map(move |first| first..end.min(first.saturating_add(size)))
        };
        self.sites.iter().zip(self.list_site_ranks()).flat_map(split).collect()
    }
}

impl Link {
    /// Returns the capacity of the bottleneck queue, as a time at the present rate of `bits_per_second`.
    pub fn compute_queue_duration(&self, bits_per_second: u64) -> Duration {
        match self.fixed_queue_size {
            true => self.queue.mul_f64(self.rate.get_bits_per_second() as f64 / bits_per_second as f64),
            false => self.queue,
        }
    }

    /// Returns the shortest time for `byte_count` bytes: with packet headers at the link rate, plus the one-way delay.
    pub fn compute_floor(&self, byte_count: u64) -> Duration {
        let packet_count = byte_count.div_ceil(self.get_segment_size().into());
        let bytes = byte_count as f64 + packet_count as f64 * f64::from(PACKET_OVERHEAD_BYTES);
        let seconds = 8.0 * bytes / self.rate.get_bits_per_second() as f64;
        Duration::from_secs_f64(seconds.min(u32::MAX.into())) + self.round_trip / 2
    }

    /// Returns the TCP payload of a full packet, in bytes.
    pub fn get_segment_size(&self) -> u32 {
        self.mtu - TCP_IP_HEADER_BYTES
    }
}

impl Site {
    /// Creates a little-endian site with one rank on each node.
    pub fn new(name: &str, rank_count: u32, relay_count: usize) -> Self {
        Self {
            name: name.to_owned(),
            ranks: rank_count,
            relays: relay_count,
            ranks_per_node: get_default_ranks_per_node(),
            byte_order: Endianness::Little,
            relay_byte_order: Endianness::Little,
            start_delay: Duration::ZERO,
        }
    }
}

fn get_default_relay_count() -> usize {
    2
}

fn get_default_ranks_per_node() -> u32 {
    1
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            version: FORMAT_VERSION,
            name: "scenario".to_owned(),
            description: String::new(),
            seed: 1,
            expect: ExpectedOutcome::default(),
            failure_timeout: Duration::from_secs(10),
            join_timeout: Duration::from_secs(120),
            deadlock_timeout: None,
            relay_memory: None,
            send_buffer: None,
            receive_buffer: 128 << 20,
            compression: true,
            compression_history: None,
            unsupported_calls: farlink_config::UnsupportedCalls::default(),
            bulk_transport: farlink_config::BulkTransport::default(),
            slow_start_after_idle: false,
            attachment: None,
            max_status_range_count: None,
            sites: vec![Site::new("ocean", 4, 2), Site::new("atmosphere", 4, 2)],
            link: Link::default(),
            pair_links: Vec::new(),
            workload: Workload::default(),
            operations: None,
            run: None,
            neighbors: Vec::new(),
            faults: Vec::new(),
        }
    }
}

impl Default for Link {
    fn default() -> Self {
        Self {
            rate: BitRate::from_bits_per_second(10_000_000_000),
            round_trip: Duration::from_millis(45),
            queue: Duration::from_millis(45),
            fixed_queue_size: false,
            mtu: 9000,
            loss: 0.0,
            jitter: Duration::ZERO,
            max_rate: None,
        }
    }
}

impl Default for OperationMix {
    fn default() -> Self {
        Self {
            messages: 100,
            duration: Duration::from_secs(2),
            max_length: 256 << 10,
            pairs: 8,
            tags: 2,
            communicators: 1,
            burst: 0.0,
            wildcard: 0.0,
            probe: 0.0,
            synchronous: 0.0,
            unbuffered: 0.0,
            late_receive: 0.0,
            fields: false,
            collectives: 0,
            revoke_at: None,
            deadlock: false,
        }
    }
}

/// Writes the exact byte count, which `ByteSize` itself would round.
fn serialize_optional_size<S: serde::Serializer>(size: &Option<ByteSize>, serializer: S) -> Result<S::Ok, S::Error> {
    size.map(|size| size.as_u64()).serialize(serializer)
}
