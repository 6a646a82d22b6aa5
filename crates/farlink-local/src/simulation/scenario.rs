//! Generates a site, its messages and its faults from a seed. Times are in milliseconds.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::native::NativeScenario;

/// The promised bound on an error after `failure_timeout`.
pub(super) const ERROR_MARGIN: u64 = 3000;
/// The end of a permanent fault.
const NEVER: u64 = u64::MAX;
/// The least time between two outages that do not count as one.
const MIN_GAP: u64 = 600;
/// The longest time for which ARP prolongs a cut.
const ARP_DELAY: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Family {
    /// No fault. Ranks finalize and exit while others still send.
    FinalizeRace,
    /// Pauses, stopped clocks, cuts and resets, in outages of up to `failure_timeout`.
    Transient,
    /// Ranks or hosts die, or pause for too long, at one time.
    Loss,
    /// A second loss, before the first has timed out.
    SuccessiveLosses,
    /// A loss, while other ranks stall again and again.
    RepeatedStalls,
    /// Two hosts reach all others, but not each other.
    PairCut,
    /// An outage that ends between `failure_timeout` and its margin, and may have either outcome.
    NearTimeout,
    /// All but a few ranks die, in a site whose ranks get only some contacts from the relays.
    MassDeath,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Effect {
    Kill { rank: usize },
    Pause { rank: usize, stops_clock: bool },
    Cut { hosts: [usize; 2] },
    Reset { hosts: [usize; 2] },
}

#[derive(Clone, Debug)]
pub(super) struct Message {
    pub source: usize,
    pub destination: usize,
    pub tag: u32,
    pub length: usize,
    pub is_synchronous: bool,
    pub has_wildcard_receive: bool,
    pub send_time: u64,
    pub receive_time: u64,
}

impl Message {
    pub(super) fn get_channel(&self) -> (usize, usize, u32) {
        (self.source, self.destination, self.tag)
    }
}

#[derive(Debug, Default)]
pub(super) struct Scenario {
    pub seed: u64,
    pub failure_timeout: u64,
    /// The host of each rank.
    pub hosts: Vec<usize>,
    pub has_partial_contacts: bool,
    pub faults: Vec<(Effect, Range<u64>)>,
    /// Those of one channel are sent, and their receives are posted, in this order.
    pub messages: Vec<Message>,
    /// A rank finalizes at this time, or else when its receives have completed.
    pub finalize_times: Vec<u64>,
    /// The ranks that the site may exclude, each with the earliest time of that.
    pub exclusion_times: BTreeMap<usize, u64>,
    /// The ranks that the site must exclude, each with the time of its loss.
    pub loss_times: BTreeMap<usize, u64>,
    /// A permanent cut between two hosts, and its start.
    pub pair_cut: Option<([usize; 2], u64)>,
    /// The time by which stalls of the live ranks may delay an error.
    pub stall_allowance: u64,
    /// Present if the site has a native channel.
    pub native: Option<NativeScenario>,
}

impl Scenario {
    pub(super) fn generate(family: Family, seed: u64) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let timeouts =
            [1000, 3000, random.random_range(1000..30_000), 60_000, random.random_range(30_000..600_000), 600_000];
        let timeout = *timeouts.choose(random).unwrap();
        let rank_count: usize =
            if family == Family::MassDeath { random.random_range(20..40) } else { random.random_range(2..13) };
        let (host_count, is_cyclic) = (random.random_range(2..=rank_count.min(5)), random.random_bool(0.3));
        let get_host = |rank| if is_cyclic { rank % host_count } else { rank * host_count / rank_count };
        let mut scenario = Self {
            seed,
            failure_timeout: timeout,
            hosts: (0..rank_count).map(get_host).collect(),
            has_partial_contacts: family == Family::MassDeath || random.random(),
            ..Self::default()
        };
        let start = random.random_range(1000..3000);
        let end = scenario.add_faults(family, start, random);
        scenario.add_messages(start, end, random);
        scenario
    }

    /// Returns the time by which the faults have had their effects.
    fn add_faults(&mut self, family: Family, start: u64, random: &mut ChaCha8Rng) -> u64 {
        let (timeout, mut ranks) = (self.failure_timeout, Vec::from_iter(0..self.hosts.len()));
        ranks.shuffle(random);
        match family {
            Family::FinalizeRace => return start,
            Family::Transient => {
                return (0..random.random_range(1..4)).fold(start, |time, _| {
                    let duration = *[timeout, random.random_range(0..=timeout), random.random_range(0..1000)]
                        .choose(random)
                        .unwrap();
                    let ends = (0..random.random_range(1..4)).map(|_| {
                        let offset = if random.random() { 0 } else { random.random_range(0..=duration) };
                        self.add_outage(time + offset..time + duration, random)
                    });
                    ends.max().unwrap() + MIN_GAP + random.random_range(0..2) * random.random_range(0..3000)
                });
            }
            Family::Loss => (0..random.random_range(1..3)).for_each(|_| self.add_loss(start, random)),
            Family::SuccessiveLosses => {
                let second_start = start + random.random_range(0..=timeout);
                [start, second_start].into_iter().for_each(|time| self.add_loss(time, random));
                return second_start + timeout + ERROR_MARGIN;
            }
            Family::RepeatedStalls => {
                let (stall, gap) = (random.random_range(200..=timeout.min(2500)), random.random_range(MIN_GAP..2000));
                self.stall_allowance = (ERROR_MARGIN / gap + 2) * stall;
                self.add_loss(start, random);
                // A stall that overlaps the loss is the start of that outage.
                self.exclusion_times.values_mut().for_each(|time| *time = time.saturating_sub(stall + MIN_GAP));
                ranks.truncate(random.random_range(1..=ranks.len()));
                for time in (1000..start + 2 * timeout + 20_000).step_by((stall + gap) as usize) {
                    self.faults.extend(
                        ranks.iter().map(|&rank| (Effect::Pause { rank, stops_clock: false }, time..time + stall)),
                    );
                }
            }
            Family::PairCut => {
                let hosts = self.choose_host_pair(random);
                self.faults.push((Effect::Cut { hosts }, start..NEVER));
                self.pair_cut = Some((hosts, start));
                ranks.retain(|rank| hosts.contains(&self.hosts[*rank]));
                self.exclusion_times.extend(ranks.iter().map(|rank| (*rank, start + timeout)));
            }
            Family::NearTimeout => {
                self.add_outage(start..start + timeout + random.random_range(0..ERROR_MARGIN), random);
                // Neither side of a cut can tell which one is isolated.
                self.exclusion_times.extend(ranks.iter().map(|rank| (*rank, start + timeout)));
            }
            Family::MassDeath => ranks[random.random_range(2..5)..].iter().for_each(|rank| self.add_kill(*rank, start)),
        }
        start + timeout + ERROR_MARGIN
    }

    /// Adds a fault that lasts for `times`, and returns its end, which ARP may delay.
    fn add_outage(&mut self, times: Range<u64>, random: &mut ChaCha8Rng) -> u64 {
        let (rank, hosts) = (random.random_range(0..self.hosts.len()), self.choose_host_pair(random));
        let cut_times =
            times.start..times.end + *[0, random.random_range(0..ARP_DELAY), ARP_DELAY].choose(random).unwrap();
        match random.random_range(0..5) {
            0 => self.faults.push((Effect::Pause { rank, stops_clock: false }, times)),
            1 => self.faults.push((Effect::Reset { hosts }, times)),
            2 => self.faults.push((Effect::Cut { hosts }, cut_times.clone())),
            3 => self.isolate_host(hosts[0], cut_times.clone()),
            _ => {
                self.isolate_host(hosts[0], cut_times.clone());
                self.pause_host(hosts[0], random.random(), times);
            }
        }
        cut_times.end
    }

    fn add_loss(&mut self, start: u64, random: &mut ChaCha8Rng) {
        let rank = random.random_range(0..self.hosts.len());
        let long_pause = start + self.failure_timeout + random.random_range(ERROR_MARGIN..20_000);
        // Stalls postpone a declared failure, so a rank that resumes might escape it.
        let end = if random.random() || self.stall_allowance > 0 { NEVER } else { long_pause };
        let ranks = match random.random_range(0..3) {
            0 => return self.add_kill(rank, start),
            1 => {
                self.faults.push((Effect::Pause { rank, stops_clock: false }, start..end));
                vec![rank]
            }
            _ => {
                self.isolate_host(self.hosts[rank], start..end);
                self.pause_host(self.hosts[rank], random.random(), start..end)
            }
        };
        ranks.into_iter().for_each(|rank| self.record_loss(rank, start, start + self.failure_timeout));
    }

    fn add_kill(&mut self, rank: usize, time: u64) {
        self.faults.push((Effect::Kill { rank }, time..NEVER));
        self.record_loss(rank, time, time);
    }

    fn record_loss(&mut self, rank: usize, time: u64, exclusion_time: u64) {
        self.loss_times.entry(rank).or_insert(time);
        let earliest_time = self.exclusion_times.entry(rank).or_insert(NEVER);
        *earliest_time = exclusion_time.min(*earliest_time);
    }

    fn isolate_host(&mut self, host: usize, times: Range<u64>) {
        let others = (0..self.count_hosts()).filter(|other| *other != host);
        self.faults.extend(others.map(|other| (Effect::Cut { hosts: [host, other] }, times.clone())));
    }

    /// Returns the ranks of `host`.
    fn pause_host(&mut self, host: usize, stops_clock: bool, times: Range<u64>) -> Vec<usize> {
        let ranks = Vec::from_iter((0..self.hosts.len()).filter(|rank| self.hosts[*rank] == host));
        self.faults.extend(ranks.iter().map(|&rank| (Effect::Pause { rank, stops_clock }, times.clone())));
        ranks
    }

    pub(super) fn count_hosts(&self) -> usize {
        self.hosts.iter().max().unwrap() + 1
    }

    fn choose_host_pair(&self, random: &mut ChaCha8Rng) -> [usize; 2] {
        choose_pair(&Vec::from_iter(0..self.count_hosts()), random)
    }

    /// Most operations are near the start or the end of the faults.
    fn add_messages(&mut self, start: u64, end: u64, random: &mut ChaCha8Rng) {
        let draw_time = |random: &mut ChaCha8Rng| match random.random_range(0..4) {
            0 => random.random_range(0..end),
            1 => start + random.random_range(0..20) - 10,
            2 => random.random_range(0..start + 2000),
            _ => random.random_range(end.saturating_sub(2 * ERROR_MARGIN)..end + 1000),
        };
        let ranks = Vec::from_iter(0..self.hosts.len());
        let survivors = Vec::from_iter(ranks.iter().copied().filter(|rank| !self.loss_times.contains_key(rank)));
        for _ in 0..random.random_range(1..16) {
            let candidates = if survivors.len() > 1 && random.random() { &survivors } else { &ranks };
            let ([source, destination], has_wildcard_receive) =
                (choose_pair(candidates, random), random.random_bool(0.15));
            // Only one source uses the tag of a wildcard receive, so each receive has one correct message.
            let tag = if has_wildcard_receive { 2 + source as u32 } else { random.random_range(0..2) };
            for _ in 0..random.random_range(1..6) {
                let (max_length, is_synchronous) = (1 << random.random_range(1..19), random.random_bool(0.2));
                let (length, send_time, receive_time) =
                    (random.random_range(0..max_length), draw_time(random), draw_time(random));
                self.messages.push(Message {
                    source,
                    destination,
                    tag,
                    length,
                    is_synchronous,
                    has_wildcard_receive,
                    send_time,
                    receive_time,
                });
            }
        }
        self.messages.sort_by_key(|message| (message.get_channel(), message.send_time));
        for channel in self.messages.chunk_by_mut(|first, second| first.get_channel() == second.get_channel()) {
            let mut times = Vec::from_iter(channel.iter().map(|message| message.receive_time));
            times.sort_unstable();
            channel.iter_mut().zip(times).for_each(|(message, time)| message.receive_time = time);
        }
        self.finalize_times = ranks.iter().map(|_| draw_time(random)).collect();
    }
}

fn choose_pair(items: &[usize], random: &mut ChaCha8Rng) -> [usize; 2] {
    items.choose_multiple_array(random).unwrap()
}
