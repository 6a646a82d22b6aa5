//! Derives a scenario from a seed.
//!
//! This is swarm testing: each seed enables a random subset of the features and fault kinds, which reaches states that
//! a uniform mix rarely does. Most links are slow and payloads small, so that transfers span faults at little
//! cost.

use std::time::Duration;

use bytesize::ByteSize;
use farlink_config::{Attachment, BitRate};
use farlink_scenario::{
    Action, Endianness, ExpectedOutcome, FaultEntry, Link, OperationMix, Scenario, Site, compute_min_rate,
};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::{Random, RandomStream, create_random};

const SITE_NAMES: [&str; 4] = ["ocean", "atmosphere", "land", "ice"];
/// Repeated entries are more likely.
const ACTIONS: [Action; 23] = [
    Action::Kill,
    Action::Kill,
    Action::Restart,
    Action::Pause,
    Action::Pause,
    Action::Pause,
    Action::Suspend,
    Action::CutLan,
    Action::CarrierLoss,
    Action::Cut,
    Action::Cut,
    Action::Cut,
    Action::Slow,
    Action::Delay,
    Action::Jitter,
    Action::Loss,
    Action::CompetingTraffic,
    Action::DropLargePackets,
    Action::ForgetConnections,
    Action::Corrupt,
    Action::Sensor,
    Action::Drain,
    Action::Terminate,
];

/// Returns the scenario of `seed`: a topology, a link, random operations and faults.
pub fn generate_scenario(seed: u64) -> Scenario {
    generate_scenario_with_timeout(seed, None)
}

/// Like [`generate_scenario`], with the durations of the faults drawn around `failure_timeout`, if it is given.
pub fn generate_scenario_with_timeout(seed: u64, failure_timeout: Option<Duration>) -> Scenario {
    let mut generator = Generator { random: create_random(seed, RandomStream::Faults) };
    let mut scenario = generate_job(seed);
    let drawn_timeout = generator.draw_timeout();
    scenario.failure_timeout = failure_timeout.unwrap_or(drawn_timeout);
    let operations = scenario.operations.as_mut().expect("a generated job has operations");
    // Some programs still send after an outage of the whole timeout. The faults begin early in any case.
    let span = operations.duration;
    if generator.draw_bool(0.2) {
        operations.duration += generator.draw_time(scenario.failure_timeout);
    }
    if generator.draw_bool(0.5) {
        scenario.join_timeout += scenario.failure_timeout;
    }
    scenario.faults = generator.generate_faults(&scenario, span);
    scenario
}

/// Returns the faults that `seed` generates for `scenario`. Most of them begin within `span` of the join.
pub(crate) fn generate_faults(seed: u64, scenario: &Scenario, span: Duration) -> Vec<FaultEntry> {
    Generator { random: create_random(seed, RandomStream::Faults) }.generate_faults(scenario, span)
}

/// Returns a topology, a link and random operations that last a few seconds.
pub fn generate_job(seed: u64) -> Scenario {
    let mut generator = Generator { random: create_random(seed, RandomStream::Scenario) };
    let site_count = generator.choose(&[2, 2, 2, 2, 2, 3, 3, 4]);
    let mut scenario = Scenario {
        name: format!("seed-{seed}"),
        // TOML integers are signed.
        seed: seed & i64::MAX as u64,
        expect: ExpectedOutcome::Either,
        join_timeout: Duration::from_secs(15),
        relay_memory: generator.choose(&[Some(4 << 20), Some(16 << 20), None]),
        send_buffer: generator.choose(&[Some(64 << 10), Some(1 << 20), None]),
        receive_buffer: generator.choose(&[64 << 10, 1 << 20, 128 << 20]),
        sites: SITE_NAMES[..site_count].iter().map(|name| generator.generate_site(name, site_count)).collect(),
        link: generator.generate_link(),
        ..Scenario::default()
    };
    let attachment = generator.choose(&[None, None, Some(Attachment::Shared), Some(Attachment::Subset)]);
    let site = &mut scenario.sites[0];
    match attachment {
        Some(Attachment::Shared) => {
            (site.ranks, site.ranks_per_node, site.relays) =
                (site.ranks + 2, generator.choose(&[2, 4]), generator.choose(&[1, 2, 2, 3]))
        }
        Some(Attachment::Subset) => (site.ranks, site.relays) = (site.ranks + 2, generator.choose(&[3, 4])),
        _ => {}
    }
    scenario.operations = Some(generator.generate_operations());
    scenario.compression = generator.draw_bool(0.9);
    scenario.compression_history = generator.choose(&[None, Some(ByteSize::kib(64)), Some(ByteSize::mib(1))]);
    scenario.attachment = attachment;
    scenario.max_status_range_count = generator.choose(&[None, None, Some(1)]);
    scenario
}

struct Generator {
    random: Random,
}

impl Generator {
    fn choose<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.random).expect("values is not empty")
    }

    fn draw_bool(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }

    fn draw_milliseconds(&mut self, minimum: u64, maximum: u64) -> Duration {
        Duration::from_millis(self.random.random_range(minimum..=maximum))
    }

    fn draw_time(&mut self, maximum: Duration) -> Duration {
        self.draw_milliseconds(0, maximum.as_millis() as u64)
    }

    /// The cost of a seed grows with its timeout, so the longest ones are rare.
    fn draw_timeout(&mut self) -> Duration {
        match self.random.random_range(0..100) {
            0..40 => self.draw_milliseconds(1000, 4000),
            40..48 => self.draw_milliseconds(4000, 30_000),
            48..90 => self.draw_milliseconds(30_000, 40_000),
            90..97 => self.draw_milliseconds(40_000, 120_000),
            97..99 => self.draw_milliseconds(120_000, 600_000),
            _ => Duration::from_secs(600),
        }
    }

    fn draw_probability(&mut self) -> f64 {
        self.choose(&[0.0, 0.0, 0.0, 0.1, 0.5, 1.0])
    }

    fn generate_site(&mut self, name: &str, site_count: usize) -> Site {
        let relay_count = if site_count == 2 { self.choose(&[1, 2, 2, 2, 3]) } else { self.choose(&[1, 1, 2]) };
        Site {
            ranks_per_node: self.choose(&[1, 2]),
            byte_order: self.choose(&[Endianness::Little, Endianness::Little, Endianness::Big]),
            start_delay: if self.draw_bool(0.1) { self.draw_milliseconds(0, 3000) } else { Duration::ZERO },
            ..Site::new(name, self.choose(&[1, 1, 2, 2, 3, 5]), relay_count)
        }
    }

    fn generate_link(&mut self) -> Link {
        // On a slow link, transfers last long enough to meet the faults. A fast one has many streams and large chunks.
        let rates: &[u64] = if self.draw_bool(0.3) { &[100, 100, 1000, 1000, 10_000] } else { &[10, 10, 20, 20, 50] };
        let rate = BitRate::from_bits_per_second(1_000_000 * self.choose(rates));
        Link {
            rate,
            round_trip: Duration::from_millis(self.choose(&[10, 45, 45, 45, 100])),
            queue: Duration::from_millis(self.choose(&[20, 45, 100])),
            fixed_queue_size: false,
            mtu: self.choose(&[1500, 9000, 9000]),
            loss: self.choose(&[0.0, 0.0, 0.0, 0.001]),
            jitter: Duration::from_millis(self.choose(&[0, 0, 0, 2])),
            max_rate: self.draw_bool(0.3).then_some(rate),
        }
    }

    fn generate_operations(&mut self) -> OperationMix {
        let (messages, max_length) = self.choose(&[
            (3, 4 << 20),
            (20, 2 << 20),
            (60, 512 << 10),
            (60, 512 << 10),
            (300, 64 << 10),
            (300, 1 << 10),
            (3000, 64),
        ]);
        let duration = match self.random.random_range(0..4) {
            0 => self.draw_milliseconds(0, 300),
            1 => self.draw_milliseconds(300, 2000),
            _ => self.draw_milliseconds(0, 8000),
        };
        OperationMix {
            messages,
            duration,
            max_length,
            pairs: self.choose(&[1, 2, 8, 30]),
            tags: self.choose(&[1, 2, 8]),
            communicators: self.choose(&[1, 1, 3]),
            burst: self.choose(&[0.0, 0.5, 0.9, 1.0]),
            wildcard: self.draw_probability(),
            probe: self.draw_probability(),
            synchronous: self.draw_probability(),
            unbuffered: self.draw_probability(),
            late_receive: self.draw_probability(),
            fields: u64::from(messages) * max_length < 20 << 20 && self.draw_bool(0.05),
            collectives: if self.draw_bool(0.1) { self.choose(&[1, 3, 10]) } else { 0 },
            deadlock: false,
            revoke_at: self.draw_bool(0.03).then(|| self.draw_time(duration)),
        }
    }

    fn generate_faults(&mut self, scenario: &Scenario, span: Duration) -> Vec<FaultEntry> {
        let actions: Vec<_> = (0..self.choose(&[1, 2, 4, 20])).map(|_| self.choose(&ACTIONS)).collect();
        // Half of the seeds have only faults that the job should survive, unless they add up.
        let may_be_fatal = self.draw_bool(0.5);
        let mut faults: Vec<FaultEntry> = Vec::new();
        for _ in 0..self.choose(&[0, 1, 1, 2, 2, 3, 4, 6, 8]) {
            let mut entry = FaultEntry { action: self.choose(&actions), ..FaultEntry::default() };
            entry.duration = self.draw_fault_duration(scenario.failure_timeout, may_be_fatal);
            self.choose_time(&mut entry, faults.last(), span, scenario.link.round_trip);
            self.choose_parameters(&mut entry, scenario, may_be_fatal);
            faults.push(entry);
        }
        faults
    }

    /// Draws a duration, often just below `failure_timeout`, within the 3 s after it, or just beyond those.
    fn draw_fault_duration(&mut self, timeout: Duration, may_be_fatal: bool) -> Option<Duration> {
        match self.random.random_range(0..if may_be_fatal { 8 } else { 4 }) {
            0 => Some(self.draw_milliseconds(1, 100)),
            1 => Some(self.draw_time(timeout.min(Duration::from_secs(3)))),
            2 => Some(self.draw_time(timeout)),
            3 => Some(timeout - self.draw_milliseconds(1, 20)),
            4 | 5 => Some(timeout + self.draw_milliseconds(0, 3000)),
            6 => Some(timeout + self.draw_milliseconds(3001, 3500)),
            _ => None,
        }
    }

    /// Puts the fault in the join, near the beginning or the end of the previous one, just late enough after it to be
    /// a separate outage, or anywhere in the workload.
    fn choose_time(
        &mut self,
        entry: &mut FaultEntry,
        previous: Option<&FaultEntry>,
        span: Duration,
        round_trip: Duration,
    ) {
        (entry.from_launch, entry.at) = match (self.random.random_range(0..10), previous) {
            (0, _) => (Some(true), Some(self.draw_milliseconds(0, 1000))),
            (1..=4, Some(previous)) => {
                let offset = previous.duration.filter(|_| self.draw_bool(0.5)).unwrap_or_default();
                let time = previous.at.unwrap_or_default() + offset + self.draw_milliseconds(0, 300);
                (previous.from_launch, Some(time.saturating_sub(Duration::from_millis(50))))
            }
            (5, Some(&FaultEntry { at: Some(at), duration: Some(duration), from_launch, .. })) => {
                (from_launch, Some(at + duration + 6 * round_trip + self.draw_milliseconds(501, 600)))
            }
            // The margin covers the finalize.
            _ => (None, Some(self.draw_time(span + Duration::from_millis(300)))),
        };
        // Swapping stalls a process again and again, and a bad cable flaps.
        let is_recurrent = matches!(entry.action, Action::Pause | Action::CarrierLoss);
        let (probability, max_count) = if is_recurrent { (0.4, 30) } else { (0.15, 8) };
        if let Some(duration) = entry.duration.filter(|duration| duration.as_secs() < 2 && self.draw_bool(probability))
        {
            entry.repeat = Some(self.random.random_range(2..max_count));
            entry.period = Some(duration + self.draw_milliseconds(20, 2000));
        }
    }

    fn choose_parameters(&mut self, entry: &mut FaultEntry, scenario: &Scenario, may_be_fatal: bool) {
        let link_rate = scenario.link.rate.get_bits_per_second();
        match entry.action {
            Action::Kill | Action::Restart | Action::Pause => {
                return self.choose_process(entry, scenario, may_be_fatal);
            }
            Action::Suspend | Action::CutLan | Action::CarrierLoss if self.draw_bool(0.5) => {
                entry.node = Some(self.random.random_range(0..scenario.list_node_ranks().len()))
            }
            Action::Suspend | Action::CutLan | Action::CarrierLoss => {
                entry.gateway = Some(self.choose_relays(scenario))
            }
            Action::Corrupt | Action::Sensor | Action::Drain | Action::Terminate => {
                entry.relay = Some(self.choose_relays(scenario))
            }
            _ => self.choose_scope(entry, scenario),
        }
        match entry.action {
            Action::Slow => {
                // The links to all other sites share the interface of a gateway.
                let link_count = if entry.gateway.is_some() { scenario.sites.len() as u64 - 1 } else { 1 };
                let min_rate = link_count * compute_min_rate(scenario.failure_timeout);
                let rate = self.choose(&[min_rate, 3 * min_rate, 1_000_000, 2_000_000, 5_000_000]);
                entry.rate = Some(BitRate::from_bits_per_second(rate.max(min_rate)))
            }
            Action::CompetingTraffic => {
                entry.rate = Some(BitRate::from_bits_per_second(link_rate * self.choose(&[3, 7]) / 10))
            }
            Action::Delay => entry.delay = Some(self.draw_milliseconds(1, 50)),
            Action::Jitter => entry.delay = Some(self.draw_milliseconds(1, 20)),
            Action::Loss => entry.probability = Some(self.choose(&[0.001, 0.01, 0.03])),
            Action::Corrupt => entry.probability = Some(self.choose(&[0.01, 0.1, 1.0])),
            Action::DropLargePackets => entry.max_packet_size = Some(1000),
            Action::ForgetConnections => entry.duration = None,
            Action::Sensor => {
                entry.rise_time = Some(self.draw_milliseconds(0, 200));
                entry.power_loss_after = self.draw_bool(0.5).then(|| self.draw_milliseconds(0, 500));
            }
            _ => {}
        }
    }

    fn choose_process(&mut self, entry: &mut FaultEntry, scenario: &Scenario, may_be_fatal: bool) {
        // A restart during the join is not fatal, and a later one is a kill.
        let may_target_rank = may_be_fatal
            || entry.action == Action::Pause
            || (entry.action == Action::Restart && entry.from_launch.is_some());
        match self.random.random_range(0..if may_target_rank { 5 } else { 3 }) {
            0 | 1 => entry.relay = Some(self.choose_relays(scenario)),
            2 => entry.gateway = Some(self.choose_relays(scenario)),
            3 => entry.rank = Some(self.random.random_range(0..scenario.get_world_size())),
            _ => entry.node = Some(self.random.random_range(0..scenario.list_node_ranks().len())),
        }
        if entry.rank.is_some() || entry.node.is_some() {
            match entry.action {
                Action::Kill => (entry.duration, entry.repeat, entry.period) = (None, None, None),
                Action::Restart => (entry.repeat, entry.period) = (None, None),
                _ => {}
            }
        } else if self.draw_bool(0.2) && scenario.sites.iter().all(|site| site.relays > 1) {
            entry.duration = entry.duration.filter(|_| entry.repeat.is_some());
        }
    }

    fn choose_relays(&mut self, scenario: &Scenario) -> String {
        let site = &scenario.sites[self.random.random_range(0..scenario.sites.len())];
        match self.random.random_range(0..8) {
            0 => "all".to_owned(),
            1 => site.name.clone(),
            _ => format!("{}-{}", site.name, self.random.random_range(1..=site.relays)),
        }
    }

    fn choose_scope(&mut self, entry: &mut FaultEntry, scenario: &Scenario) {
        let names: Vec<_> = scenario.sites.choose_multiple(&mut self.random, 2).map(|site| site.name.clone()).collect();
        match self.random.random_range(0..4) {
            0 => entry.sites = names.try_into().ok(),
            1 => (entry.from, entry.to) = (Some(names[0].clone()), Some(names[1].clone())),
            2 => entry.gateway = Some(self.choose_relays(scenario)),
            _ => {}
        }
    }
}
