//! Derives from the faults when two ranks may, and when they must, be unable to communicate.
//!
//! A *possible* outage includes everything that can stop progress, and joins outages whose gap is too short for a
//! reconnection. It justifies errors. A *certain* outage includes only what stops every byte. It requires errors.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::intervals::{Intervals, NEVER};
use super::operations::Records;
use crate::fault::{Fault, LinkEffect, Target, compute_available_rate};
use crate::history::{FaultRecord, History, Operation};
use crate::scenario::Scenario;

/// Errors are due this long after `failure_timeout`.
pub const ERROR_SLACK: Duration = Duration::from_secs(3);
/// Two outages count as one if at most this time plus [`RECONNECTION_ROUND_TRIPS`] separates them.
const RECONNECTION_TIME: Duration = Duration::from_millis(500);
/// TCP, TLS, a greeting and a full-size probe each take a round trip, and each may follow a queue.
const RECONNECTION_ROUND_TRIPS: u32 = 6;
/// A path that loses or corrupts more than this fraction may make no progress.
const MAX_TOLERATED_PROBABILITY: f64 = 0.2;
/// The least rate, in bits per second, on which a link can show progress: one jumbo frame then takes over a second.
const MIN_RATE: u64 = 64_000;
/// The link must also carry this many bits before an error is due: the handshakes of a reconnection, and a probe.
const MIN_BIT_COUNT: f64 = 4e6;

/// The effect of a fault on the path between two relays.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Blockage {
    None,
    Possible,
    Certain,
}

/// The faults of one rank. Ranks with equal values are interchangeable.
#[derive(Clone, PartialEq)]
pub struct RankFaults {
    pub site: usize,
    pub pauses: Intervals,
    /// When the rank died for good, or its join failed.
    pub death: Option<Duration>,
    /// When its process was first killed, even if another process then joined as this rank.
    pub first_kill: Option<Duration>,
    /// The outages of any ranks and links before this rank joined. Any of them can delay its join.
    join_outages: Intervals,
}

/// The outages of a pair of ranks.
pub struct PairOutages {
    pub possible: Intervals,
    /// The earliest time at which an error between the two is justified.
    pub first_justified_error: Duration,
}

/// The outages of every pair of ranks.
pub struct Outages {
    failure_timeout: Duration,
    max_gap: Duration,
    /// The possible and the certain outages, by the indexes of two sites.
    links: Vec<Vec<(Intervals, Intervals)>>,
    /// The distinct values of [`RankFaults`], each with one rank that has it.
    classes: Vec<(RankFaults, u32)>,
    rank_classes: Vec<usize>,
    class_ranks: Vec<Vec<u32>>,
    pair_cache: RefCell<FxHashMap<(usize, usize), Rc<PairOutages>>>,
}

impl Outages {
    pub fn new(scenario: &Scenario, history: &History, records: &Records) -> Self {
        let added_delay = history.faults.iter().map(|record| match record.fault {
            Fault::Link { effect: LinkEffect::Delay(delay) | LinkEffect::Jitter(delay), .. } => delay,
            _ => Duration::ZERO,
        });
        let link = &scenario.link;
        let round_trip = scenario.list_links().map(|link| link.round_trip).max().unwrap_or_default()
            + 2 * (link.jitter + added_delay.max().unwrap_or_default());
        let max_gap = RECONNECTION_TIME + RECONNECTION_ROUND_TRIPS * round_trip + history.time_tolerance;
        let sites = 0..scenario.sites.len();
        let derive_link = |pair| {
            let derive = |level, gap| derive_link_outages(scenario, history, pair, level, gap);
            (derive(Blockage::Possible, max_gap), derive(Blockage::Certain, Duration::ZERO))
        };
        let links: Vec<Vec<_>> =
            sites.clone().map(|first| sites.clone().map(|second| derive_link((first, second))).collect()).collect();

        let rank_outages = history.faults.iter().filter_map(|record| match &record.fault {
            Fault::Kill(target) | Fault::Pause(target) if target.get_relay().is_none() => Some(get_interval(record)),
            _ => None,
        });
        let link_outages = links.iter().flatten().flat_map(|(possible, _)| possible.iter_ranges());
        let all_outages = Intervals::merge_ranges(link_outages.chain(rank_outages), max_gap);

        let mut classes: Vec<(RankFaults, u32)> = Vec::new();
        let mut rank_classes = Vec::new();
        let site_ranks = scenario.list_site_ranks();
        for (rank, site) in (0..).zip(scenario.list_rank_sites()) {
            let faults = derive_rank_faults(history, records, rank, (site, site_ranks[site].start), &all_outages);
            rank_classes.push(classes.iter().position(|(known, _)| *known == faults).unwrap_or_else(|| {
                classes.push((faults, rank));
                classes.len() - 1
            }));
        }
        let mut class_ranks = vec![Vec::new(); classes.len()];
        (0..).zip(&rank_classes).for_each(|(rank, class)| class_ranks[*class].push(rank));
        let failure_timeout = scenario.failure_timeout;
        Self { failure_timeout, max_gap, links, classes, rank_classes, class_ranks, pair_cache: RefCell::default() }
    }

    pub fn get_rank_faults(&self, rank: u32) -> &RankFaults {
        &self.classes[self.rank_classes[rank as usize]].0
    }

    pub fn get_site(&self, rank: u32) -> usize {
        self.get_rank_faults(rank).site
    }

    /// Returns the time that communication may take to resume after an outage.
    pub fn get_recovery_time(&self) -> Duration {
        self.max_gap
    }

    /// Returns one rank for each combination of site and faults.
    pub fn iter_representatives(&self) -> impl Iterator<Item = u32> + '_ {
        self.classes.iter().map(|(_, rank)| *rank)
    }

    pub fn get_pair(&self, rank: u32, peer: u32) -> Rc<PairOutages> {
        let key = (self.rank_classes[rank as usize], self.rank_classes[peer as usize]);
        let derive_pair = || {
            let ranks = [rank, peer].map(|rank| self.get_rank_faults(rank));
            let pauses =
                ranks.iter().flat_map(|faults| faults.pauses.iter_ranges().chain(faults.join_outages.iter_ranges()));
            let kill = ranks.iter().flat_map(|faults| [faults.first_kill, faults.death]).flatten().min();
            let link = self.links[ranks[0].site][ranks[1].site].0.iter_ranges();
            let possible =
                Intervals::merge_ranges(link.chain(pauses).chain(kill.map(|time| time..NEVER)), self.max_gap);
            let expiry = possible.find_expiry(self.failure_timeout);
            Rc::new(PairOutages { first_justified_error: expiry.unwrap_or(NEVER).min(kill.unwrap_or(NEVER)), possible })
        };
        self.pair_cache.borrow_mut().entry(key).or_insert_with(derive_pair).clone()
    }

    /// Iterates over the ranks from which a certain outage may separate `rank`.
    pub fn iter_separable_ranks(&self, rank: u32, join_time: Duration) -> impl Iterator<Item = u32> + '_ {
        let is_separable =
            move |class: &usize| self.find_required_failure(rank, join_time, self.classes[*class].1).is_some();
        (0..self.classes.len()).filter(is_separable).flat_map(|class| self.class_ranks[class].iter().copied())
    }

    /// Returns the first certain outage that `rank`, which joined at `join_time`, must report about `peer`: from its
    /// beginning to the deadline for the error. A paused rank gets [`ERROR_SLACK`] after it resumes.
    pub fn find_required_failure(&self, rank: u32, join_time: Duration, peer: u32) -> Option<Range<Duration>> {
        let (observer, peer) = (self.get_rank_faults(rank), self.get_rank_faults(peer));
        let link = self.links[observer.site][peer.site].1.iter_ranges();
        let outages = link.chain(peer.pauses.iter_ranges()).chain(peer.death.map(|time| time..NEVER));
        let find_deadline = |outage: Range<Duration>| {
            let deadline =
                observer.pauses.find_gap_end(outage.start.max(join_time) + self.failure_timeout, ERROR_SLACK);
            (deadline < outage.end).then_some(outage.start..deadline)
        };
        outages.filter_map(find_deadline).min_by_key(|failure| failure.end)
    }
}

fn get_interval(record: &FaultRecord) -> Range<Duration> {
    record.begin..record.end.unwrap_or(NEVER)
}

fn derive_rank_faults(
    history: &History,
    records: &Records,
    rank: u32,
    (site, first_rank): (usize, u32),
    all_outages: &Intervals,
) -> RankFaults {
    let pauses = history
        .faults
        .iter()
        .filter(|record| matches!(&record.fault, Fault::Pause(target) if target.get_ranks().contains(&rank)));
    let kills = history
        .faults
        .iter()
        .filter(|record| matches!(&record.fault, Fault::Kill(target) if target.get_ranks().contains(&rank)));
    let joins = records.get_rank(rank).iter().filter(|record| *record.operation == Operation::Join);
    let last_join = joins.clone().next_back();
    // A restarted process that joined in place of the killed one makes the rank live again.
    let was_replaced = |kill: &FaultRecord| {
        joins.clone().any(|join| join.has_succeeded() && kill.end.is_some_and(|restart| restart <= join.begin))
    };
    let failed_join = last_join.filter(|join| join.get_cause().is_some()).map(|join| join.get_end());
    // Only a site's first rank has the table of its site. If it dies in the join, the site's other ranks cannot join.
    let is_first_rank_kill = |record: &&FaultRecord| matches!(&record.fault, Fault::Kill(target) if target.get_ranks().contains(&first_rank));
    let broken_join =
        history.faults.iter().find(is_first_rank_kill).filter(|_| !last_join.is_some_and(|join| join.has_succeeded()));
    let obstacles = Intervals::merge_ranges(
        all_outages.iter_ranges().chain(broken_join.map(|kill| kill.begin..NEVER)),
        Duration::ZERO,
    );
    let join_end = last_join.map_or(NEVER, |join| join.get_end());
    RankFaults {
        site,
        join_outages: obstacles.intersect_with(&Intervals::merge_ranges([Duration::ZERO..join_end], Duration::ZERO)),
        pauses: Intervals::merge_ranges(pauses.map(get_interval), Duration::ZERO),
        death: kills.clone().filter(|kill| !was_replaced(kill)).map(|kill| kill.begin).chain(failed_join).min(),
        first_kill: kills.map(|kill| kill.begin).min(),
    }
}

/// Returns the times at which every path between a relay of each site has a blockage of at least `level`.
fn derive_link_outages(
    scenario: &Scenario,
    history: &History,
    sites: (usize, usize),
    level: Blockage,
    max_gap: Duration,
) -> Intervals {
    if sites.0 == sites.1 {
        return Intervals::default();
    }
    let relay_sites = scenario.list_relay_sites();
    let list_relays =
        |site: usize| (0..relay_sites.len()).filter(|relay| relay_sites[*relay] == site).collect::<Vec<_>>();
    let mut outages = Intervals::merge_ranges([Duration::ZERO..NEVER], Duration::ZERO);
    for first in list_relays(sites.0) {
        for second in list_relays(sites.1) {
            let blocking = history.faults.iter().filter_map(|record| {
                let is_instant = matches!(record.fault, Fault::Link { effect: LinkEffect::ForgetConnections, .. });
                let interval = if is_instant { record.begin..record.begin } else { get_interval(record) };
                (classify_fault(&record.fault, scenario, &relay_sites, [first, second]) >= level).then_some(interval)
            });
            let slow_spans = (level == Blockage::Possible)
                .then(|| list_slow_times(scenario, history, &relay_sites, [first, second]));
            outages = outages
                .intersect_with(&Intervals::merge_ranges(blocking.chain(slow_spans.into_iter().flatten()), max_gap));
            if level == Blockage::Certain {
                for time in list_buffered_transfers(history, [first, second]) {
                    let around = [Duration::ZERO..time, time + Duration::from_nanos(1)..NEVER];
                    outages = outages.intersect_with(&Intervals::merge_ranges(around, Duration::ZERO));
                }
            }
        }
    }
    outages
}

/// Returns when one relay of a path resumes while the process of the other is paused. That one's kernel still accepts
/// bytes, so they cross the link although the two relays never run together.
fn list_buffered_transfers(history: &History, path: [usize; 2]) -> Vec<Duration> {
    let is_process_paused = |relay: usize, time: &Duration| {
        let is_covering = |record: &FaultRecord| {
            record.fault == Fault::Pause(Target::Relay(relay)) && get_interval(record).contains(time)
        };
        history.faults.iter().any(is_covering)
    };
    let find_transfer = |record: &FaultRecord| {
        let Fault::Pause(target) = &record.fault else { return None };
        let index = path.iter().position(|relay| target.get_relay() == Some(*relay))?;
        record.end.filter(|end| is_process_paused(path[1 - index], end))
    };
    history.faults.iter().filter_map(find_transfer).collect()
}

/// Returns when faults leave either direction of a path less than the least rate that the guarantees state.
fn list_slow_times(
    scenario: &Scenario,
    history: &History,
    relay_sites: &[usize],
    path: [usize; 2],
) -> Vec<Range<Duration>> {
    let min_rate = MIN_RATE.max((MIN_BIT_COUNT / (scenario.failure_timeout + ERROR_SLACK).as_secs_f64()) as u64);
    let link_rate = scenario.find_link(relay_sites[path[0]], relay_sites[path[1]]).rate.get_bits_per_second();
    let mut slow_spans = Vec::new();
    for [source, destination] in [path, [path[1], path[0]]] {
        // Each fault with its rate limit and its competing rate.
        let describe_limit = |record: &FaultRecord| {
            let Fault::Link { scope, effect } = record.fault else { return None };
            let rates = match effect {
                LinkEffect::Slow(rate) => (rate.get_bits_per_second(), 0),
                LinkEffect::CompetingTraffic(rate) => (u64::MAX, rate.get_bits_per_second()),
                _ => return None,
            };
            scope.contains_path(relay_sites, source, destination).then(|| (get_interval(record), rates))
        };
        let limits: Vec<_> = history.faults.iter().filter_map(describe_limit).collect();
        let mut times: Vec<_> = limits.iter().flat_map(|(interval, ..)| [interval.start, interval.end]).collect();
        times.sort();
        slow_spans.extend(times.windows(2).map(|span| span[0]..span[1]).filter(|span| {
            let active = || limits.iter().filter(|(interval, ..)| interval.contains(&span.start));
            let rate = active().map(|(_, rates)| rates.0).fold(link_rate, u64::min);
            compute_available_rate(rate, active().map(|(_, rates)| rates.1).sum()) < min_rate
        }));
    }
    slow_spans
}

fn classify_fault(fault: &Fault, scenario: &Scenario, relay_sites: &[usize], path: [usize; 2]) -> Blockage {
    match fault {
        Fault::Kill(target) | Fault::Pause(target) if target.get_relay().is_some_and(|relay| path.contains(&relay)) => {
            Blockage::Certain
        }
        // The relay exits at some time after the signal.
        Fault::Terminate { relay } if path.contains(relay) => Blockage::Possible,
        Fault::Corrupt { relay, probability } if path.contains(relay) && *probability > MAX_TOLERATED_PROBABILITY => {
            Blockage::Possible
        }
        Fault::Link { scope, effect }
            if scope.contains_path(relay_sites, path[0], path[1])
                || scope.contains_path(relay_sites, path[1], path[0]) =>
        {
            match *effect {
                LinkEffect::Cut => Blockage::Certain,
                LinkEffect::ForgetConnections => Blockage::Possible,
                LinkEffect::Loss(probability) if probability > MAX_TOLERATED_PROBABILITY => Blockage::Possible,
                LinkEffect::DropLargePackets(size) if size < scenario.link.mtu => Blockage::Possible,
                _ => Blockage::None,
            }
        }
        _ => Blockage::None,
    }
}
