//! Derives a run's faults, settings and expected outcome from a seed.

use std::ops::Range;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::client::MESSAGE_INTERVAL;

pub const SITE_NAMES: [&str; 3] = ["ocean", "atmosphere", "ice"];
/// The count is coprime to the 12 combinations of client, `attachment` and `bulk_transport`, so 12 times as many
/// consecutive seeds run each fault with each combination.
pub const FAULT_NAMES: [&str; 23] = [
    "relay-kill",
    "permanent-cut",
    "gateway-kill",
    "rank-kill",
    "relay-pause",
    "node-kill",
    "corruption",
    "long-one-way-cut",
    "drain",
    "short-cut",
    "long-rank-pause",
    "all-relays-restart",
    "slow-link",
    "all-relays-dead",
    "short-rank-pause",
    "cut-near-timeout",
    "lossy-link",
    "short-one-way-cut",
    "three-sites-one-cut",
    "flapping-link",
    "mixture",
    "slowest-link",
    "mixture-then-long-cut",
];
/// Fault times count from the moment at which the link has carried this many seconds of its rate since the join. That
/// is more than the relays' warm-up, so the clients are sending by then, however slow the machine is.
const LEAD_TIME: f64 = 3.0;
/// The `fault_name` whose faults begin at the launch, and repeat with `JOIN_FAULT_PERIOD`.
pub const JOIN_FAULT_NAME: &str = "join-mixture";
/// In seconds. The last site enters the join at least this long after the first.
pub const JOIN_FAULT_PERIOD: f64 = 3.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Client {
    Rust,
    Mpi,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Expectation {
    Survival,
    RanksKilled(Range<u32>),
    /// The rank is paused for longer than the timeout, and then resumes.
    RankExcluded(u32),
    /// Sites 0 and 1 lose each other.
    SitesSeparated,
    SurvivalOrSitesSeparated,
}

#[derive(Clone, Debug)]
pub struct Case {
    pub seed: u64,
    pub fault_name: &'static str,
    pub client: Client,
    pub attachment: &'static str,
    pub bulk_transport: &'static str,
    pub site_count: u32,
    pub site_size: u32,
    /// `failure_timeout`, in seconds.
    pub timeout: f64,
    pub relay_memory: u64,
    /// Both `send_buffer` and `receive_buffer`.
    pub rank_buffer: u64,
    pub expectation: Expectation,
    /// Whether the link is fast enough, and most messages long enough, for sealed payloads.
    pub is_bulk: bool,
    round_trip_milliseconds: u32,
    mtu: u32,
    faults: String,
    /// How long the clients send, in seconds.
    duration: f64,
}

impl Case {
    pub fn from_seed(seed: u64) -> Self {
        let client = [Client::Rust, Client::Mpi][seed as usize % 2];
        let attachment = ["direct", "shared", "subset"][seed as usize % 3];
        let bulk_transport = ["tcp", "udp"][seed as usize / 2 % 2];
        Self::new(seed, FAULT_NAMES[seed as usize % FAULT_NAMES.len()], client, attachment, bulk_transport)
    }

    pub fn new(
        seed: u64,
        fault_name: &'static str,
        client: Client,
        attachment: &'static str,
        bulk_transport: &'static str,
    ) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut case = Self {
            seed,
            fault_name,
            client,
            attachment,
            bulk_transport,
            site_count: 2,
            site_size: if seed.is_multiple_of(5) { 3 } else { 2 },
            timeout: 3.0,
            relay_memory: *[64 << 20, 256 << 20].choose(&mut random).unwrap(),
            rank_buffer: *[1 << 20, 64 << 20].choose(&mut random).unwrap(),
            expectation: Expectation::Survival,
            is_bulk: false,
            round_trip_milliseconds: *[4, 45, 45, 80].choose(&mut random).unwrap(),
            mtu: *[1500, 9000].choose(&mut random).unwrap(),
            faults: String::new(),
            duration: 0.0,
        };
        case.add_faults(&mut random);
        case
    }

    /// A payload is sealed from 32 KiB, and a chunk lasts 2 ms, so each relay needs more than 131 Mbps.
    pub fn enable_bulk_traffic(self) -> Self {
        Self { is_bulk: true, site_size: 3, ..self }
    }

    /// `subset` differs from `direct` only with more than two relays.
    fn get_relay_count(&self) -> u32 {
        if self.attachment == "subset" { 3 } else { 2 }
    }

    pub fn get_message_count(&self) -> u32 {
        (self.duration / MESSAGE_INTERVAL.as_secs_f64()) as u32
    }

    /// `keys` are the fault's further lines, separated by semicolons.
    fn add_fault(&mut self, action: &str, keys: &str, time: f64, duration: Option<f64>) {
        self.faults +=
            &format!("[[fault]]\naction = '{action}'\nexchange = 2\nat = '{time:.3}s'\n{}\n", keys.replace("; ", "\n"));
        self.faults.extend(duration.map(|duration| format!("duration = '{duration:.3}s'\n")));
        self.duration = self.duration.max(time + duration.unwrap_or(0.0).min(self.timeout) + LEAD_TIME + 1.0);
    }

    /// Adds the last fault, after which the clients send until well after the errors.
    fn add_failure(&mut self, action: &str, keys: &str, time: f64, duration: Option<f64>, expectation: Expectation) {
        self.add_fault(action, keys, time, duration);
        self.duration = LEAD_TIME + time + self.timeout + 4.0;
        self.expectation = expectation;
    }

    /// Adds a fault that first begins `time` after the launch, and repeats for longer than any run lasts.
    fn add_join_fault(&mut self, action: &str, keys: &str, time: f64, duration: Option<f64>) {
        self.faults += &format!(
            "[[fault]]\naction = '{action}'\nfrom_launch = true\nat = '{time:.3}s'\nrepeat = 40\n\
             period = '{JOIN_FAULT_PERIOD}s'\n{}\n",
            keys.replace("; ", "\n")
        );
        self.faults.extend(duration.map(|duration| format!("duration = '{duration:.3}s'\n")));
    }

    fn add_faults(&mut self, random: &mut ChaCha8Rng) {
        let (time, timeout) = (random.random_range(0.0..0.5), self.timeout);
        let [site, other_site] = if random.random() { ["ocean", "atmosphere"] } else { ["atmosphere", "ocean"] };
        let index = random.random_range(1..=self.get_relay_count());
        let (name, other_name) = (format!("'{site}-{index}'"), format!("'{other_site}-{}'", index % 2 + 1));
        let (relay, other_relay) = (&format!("relay = {name}"), &format!("relay = {other_name}"));
        let (gateway, other_gateway) = (&format!("gateway = {name}"), &format!("gateway = {other_name}"));
        let direction = &format!("from = '{site}'; to = '{other_site}'");
        let rank = random.random_range(0..2 * self.site_size);
        let rank_key = &format!("rank = {rank}");
        let (brief, short) = (Some(random.random_range(0.05..1.0)), Some(timeout - random.random_range(0.1..0.5)));
        let long = Some(timeout + random.random_range(3.2..4.0));
        match self.fault_name {
            "relay-kill" => {
                self.add_fault("kill", relay, time, brief);
                self.add_fault("kill", other_relay, time + 1.0, None);
            }
            "gateway-kill" => {
                self.add_fault("kill", gateway, time, brief);
                self.add_fault("kill", other_gateway, time + 1.0, None);
            }
            "relay-pause" => {
                self.add_fault("pause", relay, time, short);
                self.add_fault("pause", other_gateway, time + 0.5, brief);
            }
            "corruption" => self.add_fault("corrupt", &format!("{relay}; probability = 0.15"), time, long),
            "drain" => {
                self.add_fault(
                    "sensor",
                    &format!("{relay}; rise_time = '100ms'; power_loss_after = '2s'"),
                    time,
                    short,
                );
                self.add_fault(["drain", "terminate"].choose(random).unwrap(), other_relay, time + 0.5, short);
            }
            "short-cut" => self.add_fault("cut", "", time, short),
            "short-one-way-cut" => self.add_fault("cut", direction, time, short),
            "all-relays-restart" => self.add_fault("kill", "relay = 'all'", time, Some(short.unwrap() - 0.5)),
            "short-rank-pause" if self.client == Client::Mpi => self.add_fault("pause", rank_key, time, short),
            "short-rank-pause" => self.add_fault("pause", &format!("node = {rank}"), time, short),
            "slow-link" => self.add_fault("slow", "rate = '1 Mbps'", time, Some(timeout + 7.0)),
            // Just above both documented limits: 64 kbps, and 500 kB in `failure_timeout` + 3 s.
            "slowest-link" => {
                let (rate, timeout) = *[(700, 3.0), (320, 10.0), (130, 30.0)].choose(random).unwrap();
                self.add_fault("slow", &format!("rate = '{rate} kbps'"), time, Some(timeout + 10.0));
                self.timeout = timeout;
            }
            "lossy-link" => {
                self.add_fault("loss", &format!("probability = {}", random.random_range(0.01..0.1)), time, long);
                self.add_fault("jitter", "delay = '20ms'", time, long);
                self.add_fault("kill", relay, time + 0.2, brief);
            }
            "flapping-link" => {
                for index in 0..3 {
                    self.add_fault("cut", ["", direction, ""][index], time + 3.5 * index as f64, Some(1.5));
                }
            }
            "mixture" | "mixture-then-long-cut" => {
                self.add_fault("corrupt", &format!("{other_relay}; probability = 0.05"), time, Some(2.0));
                self.add_fault("kill", relay, time + 0.1, brief);
                self.add_fault("pause", other_gateway, time + 0.5, brief);
                self.add_fault("forget_connections", "", time + 1.2, None);
                self.add_fault("cut", "", time + 1.5, Some(0.8));
                if self.fault_name != "mixture" {
                    self.add_failure("cut", "", time + 5.0, long, Expectation::SitesSeparated);
                }
            }
            JOIN_FAULT_NAME => {
                let faults = [
                    ("kill", "relay = 'all'"),
                    ("kill", other_gateway),
                    ("pause", relay),
                    // The first rank of the site that waits.
                    ("pause", "rank = 0"),
                    ("cut", direction),
                ];
                for (action, keys) in faults {
                    self.add_join_fault(action, keys, random.random_range(0.1..1.0), Some(0.4));
                }
                self.add_join_fault("forget_connections", "", random.random_range(0.1..1.0), None);
                self.duration = 2.0;
            }
            "permanent-cut" => self.add_failure("cut", "", time, None, Expectation::SitesSeparated),
            "long-one-way-cut" => self.add_failure("cut", direction, time, long, Expectation::SitesSeparated),
            "all-relays-dead" => {
                self.add_failure("kill", &format!("gateway = '{site}'"), time, None, Expectation::SitesSeparated);
            }
            "three-sites-one-cut" => {
                (self.site_count, self.site_size) = (3, 2);
                self.add_failure("cut", "sites = ['ocean', 'atmosphere']", time, None, Expectation::SitesSeparated);
            }
            "cut-near-timeout" => {
                let duration = Some(timeout + random.random_range(1.0..2.8));
                self.add_failure("cut", "", time, duration, Expectation::SurvivalOrSitesSeparated);
            }
            // The testbed has no node faults under a launcher.
            "node-kill" if self.client == Client::Rust => {
                let keys = format!("node = {rank}");
                self.add_failure("kill", &keys, time, None, Expectation::RanksKilled(rank..rank + 1));
            }
            "rank-kill" | "node-kill" => {
                self.add_failure("kill", rank_key, time, None, Expectation::RanksKilled(rank..rank + 1));
            }
            "long-rank-pause" => self.add_failure("pause", rank_key, time, long, Expectation::RankExcluded(rank)),
            name => panic!("unknown fault_name {name:?}"),
        }
    }

    /// The link is slower than the clients, so it stays full, and compression is in use.
    pub fn format_scenario(&self) -> String {
        let Self { seed, attachment, bulk_transport, timeout, relay_memory, rank_buffer, site_size, mtu, .. } = self;
        let rate = if self.is_bulk { 80_000_000 } else { 14_000_000 } * site_size * site_size;
        let mut text = format!(
            "seed = {seed}\nexpect = 'either'\nfailure_timeout = '{timeout}s'\nattachment = '{attachment}'\n\
             bulk_transport = '{bulk_transport}'\ncompression = true\nrelay_memory = {relay_memory}\n\
             send_buffer = {rank_buffer}\nreceive_buffer = {rank_buffer}\n\
             [link]\nrate = '{rate} bps'\nround_trip = '{}ms'\nmtu = {mtu}\n\
             [workload]\nbytes = {}\npairs = 2\ncontrol_messages = 0\n",
            self.round_trip_milliseconds,
            (f64::from(rate / 8) * LEAD_TIME) as u64,
        );
        for name in &SITE_NAMES[..self.site_count as usize] {
            text += &format!("[[site]]\nname = '{name}'\nranks = {site_size}\nrelays = {}\n", self.get_relay_count());
        }
        text + &self.faults
    }
}
