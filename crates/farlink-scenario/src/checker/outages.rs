//! Derives from the faults when two ranks may, and when they must, be unable to communicate.
//!
//! A *possible* outage includes everything that can stop progress, and joins outages whose gap is too short for a
//! reconnection. It justifies errors. A *certain* outage includes only what stops every byte. It requires errors.
//! A stall of the payload is timed apart from the outages next to it.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::carrier::list_resolution_delays;
use super::intervals::{Intervals, NEVER};
use super::links::{LinkOutages, get_interval};
use super::operations::Records;
use crate::fault::{Fault, LinkEffect, Target};
use crate::history::{FaultRecord, History, Operation};
use crate::scenario::Scenario;

/// Errors are due this long after `failure_timeout`.
pub const ERROR_SLACK: Duration = Duration::from_secs(3);
/// Two outages count as one if at most this time plus [`RECONNECTION_ROUND_TRIPS`] separates them.
const RECONNECTION_TIME: Duration = Duration::from_millis(500);
/// TCP, TLS, a greeting and a full-size probe each take a round trip, and each may follow a queue.
const RECONNECTION_ROUND_TRIPS: u32 = 6;

/// The faults of one rank. Ranks with equal values are interchangeable.
#[derive(Clone, PartialEq)]
pub struct RankFaults {
    pub site: usize,
    pub pauses: Intervals,
    /// The pauses in which its monotonic clock stood still.
    pub clock_stops: Intervals,
    /// When its node was off the LAN.
    pub disconnections: Intervals,
    /// When its node may have waited for ARP after one of those.
    resolution_delays: Vec<Range<Duration>>,
    /// When the rank died for good, or its join failed.
    pub death: Option<Duration>,
    /// When its process was first killed, even if another process then joined as this rank.
    pub first_kill: Option<Duration>,
    /// The outages of any ranks and links before this rank joined. Any of them can delay its join.
    join_outages: Intervals,
}

impl RankFaults {
    /// Returns when the rank must have reacted to a `timeout` that began at `start`. It gets [`ERROR_SLACK`] of running
    /// time, which begins again when it first resumes from a pause. It cannot measure the time of a stopped clock.
    pub fn find_deadline(&self, start: Duration, timeout: Duration) -> Duration {
        self.pauses.find_run_end(self.clock_stops.add_time_outside(start, timeout), ERROR_SLACK)
    }

    /// Returns whether no fault targets the rank or its node.
    pub fn is_unaffected(&self) -> bool {
        self.death.is_none() && [&self.pauses, &self.disconnections] == [&Intervals::default(); 2]
    }
}

/// The outages of a pair of ranks.
pub struct PairOutages {
    /// Outages and stalls together.
    pub possible: Intervals,
    pub possible_outages: Intervals,
    /// The earliest time at which an error between the two is justified.
    pub first_justified_error: Duration,
}

/// The outages of every pair of ranks.
pub struct Outages {
    failure_timeout: Duration,
    max_gap: Duration,
    /// By the indexes of the source and the destination site.
    links: Vec<Vec<LinkOutages>>,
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
        let derive_link = |pair| LinkOutages::new(scenario, history, pair, max_gap);
        let links: Vec<Vec<_>> =
            sites.clone().map(|first| sites.clone().map(|second| derive_link([first, second])).collect()).collect();

        let rank_outages = history.faults.iter().filter_map(|record| match &record.fault {
            Fault::Kill(target) | Fault::Pause(target) | Fault::Lan { target, .. } if target.get_relay().is_none() => {
                Some(get_interval(record))
            }
            _ => None,
        });
        let link_outages = links.iter().flatten().flat_map(|link| link.possible_interruptions.iter_ranges());
        let all_outages = Intervals::merge_ranges(
            link_outages
                .chain(rank_outages)
                .chain(list_resolution_delays(history, |target| target.get_relay().is_none())),
            max_gap,
        );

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
        let derive_pair = || Rc::new(self.derive_pair([rank, peer].map(|rank| self.get_rank_faults(rank))));
        self.pair_cache.borrow_mut().entry(key).or_insert_with(derive_pair).clone()
    }

    fn derive_pair(&self, ranks: [&RankFaults; 2]) -> PairOutages {
        let link = &self.links[ranks[0].site][ranks[1].site];
        let stops =
            || ranks.iter().flat_map(|faults| faults.pauses.iter_ranges().chain(faults.disconnections.iter_ranges()));
        let kill = ranks.iter().flat_map(|faults| [faults.first_kill, faults.death]).flatten().min();
        let add_rank_outages = |link_outages: &Intervals| {
            let joins = ranks.iter().flat_map(|faults| faults.join_outages.iter_ranges());
            let delays = ranks.iter().flat_map(|faults| faults.resolution_delays.clone());
            let rank_outages = stops().chain(joins).chain(delays).chain(kill.map(|time| time..NEVER));
            Intervals::merge_ranges(link_outages.iter_ranges().chain(rank_outages), self.max_gap)
        };
        let (possible, possible_outages) =
            (add_rank_outages(&link.possible_interruptions), add_rank_outages(&link.possible_outages));

        // A stall lasts as long as the interruption, less the outages that alone explain it. The start of each of
        // those may go unnoticed. It justifies an error after twice `failure_timeout`.
        let stops = Intervals::merge_ranges(stops(), Duration::ZERO).subtract_set(&link.possible_interruptions);
        let outages = link.certain_outages.subtract_set(&link.stall_faults).unite_with(&stops);
        let noticed = outages.iter_ranges().map(|outage| outage.start + self.max_gap..outage.end);
        let noticed = Intervals::merge_ranges(noticed.filter(|outage| !outage.is_empty()), Duration::ZERO);
        let stall_expiry = possible.iter_ranges().find_map(|interruption| {
            Some(noticed.add_time_outside(interruption.start, 2 * self.failure_timeout))
                .filter(|time| *time < interruption.end)
        });
        let expiries = [possible_outages.find_expiry(self.failure_timeout), stall_expiry, kill];
        PairOutages {
            first_justified_error: expiries.into_iter().flatten().min().unwrap_or(NEVER),
            possible,
            possible_outages,
        }
    }

    /// Returns when `rank` may first have been without its relays for `failure_timeout` since `start`. Only its own faults
    /// and those of its site's links count. The latter include the loss of the site's relays.
    pub fn find_isolation_expiry(&self, rank: u32, start: Duration) -> Option<Duration> {
        let faults = self.get_rank_faults(rank);
        let links = self.links[faults.site].iter().map(|link| &link.possible_interruptions);
        let ranges = links.chain([&faults.pauses, &faults.disconnections]).flat_map(Intervals::iter_ranges);
        Intervals::merge_ranges(ranges.chain(faults.resolution_delays.clone()), self.max_gap)
            .intersect_with(&Intervals::merge_ranges([start..NEVER], Duration::ZERO))
            .find_expiry(self.failure_timeout)
    }

    /// Returns the interruptions of the direction from the site of `source` to that of `destination`.
    pub fn get_link(&self, source: u32, destination: u32) -> &LinkOutages {
        &self.links[self.get_site(source)][self.get_site(destination)]
    }

    /// Returns whether at `time` the payload between some two sites may be stalled, without an outage.
    pub fn has_possible_stall(&self, time: Duration) -> bool {
        let is_stalled = |link: &LinkOutages| {
            link.possible_interruptions.contains_time(time) && !link.possible_outages.contains_time(time)
        };
        self.links.iter().flatten().any(is_stalled)
    }

    /// Iterates over the ranks from which a certain outage may separate `rank`.
    pub fn iter_separable_ranks(&self, rank: u32, join_time: Duration) -> impl Iterator<Item = u32> + '_ {
        let is_separable =
            move |class: &usize| self.find_required_failure(rank, join_time, self.classes[*class].1).is_some();
        (0..self.classes.len()).filter(is_separable).flat_map(|class| self.class_ranks[class].iter().copied())
    }

    /// Returns the first certain outage that `rank`, which joined at `join_time`, must report about `peer`: from its
    /// beginning to the deadline for the error.
    pub fn find_required_failure(&self, rank: u32, join_time: Duration, peer: u32) -> Option<Range<Duration>> {
        let (observer, peer) = (self.get_rank_faults(rank), self.get_rank_faults(peer));
        let link = self.links[observer.site][peer.site].certain_outages.iter_ranges();
        let disconnections = [observer, peer].into_iter().filter(|_| observer.site != peer.site);
        let outages = link
            .chain(disconnections.flat_map(|faults| faults.disconnections.iter_ranges()))
            .chain(peer.pauses.iter_ranges())
            .chain(peer.death.map(|time| time..NEVER));
        let find_deadline = |outage: Range<Duration>| {
            let deadline = observer.find_deadline(outage.start.max(join_time), self.failure_timeout);
            (deadline < outage.end).then_some(outage.start..deadline)
        };
        outages.filter_map(find_deadline).min_by_key(|failure| failure.end)
    }
}

fn derive_rank_faults(
    history: &History,
    records: &Records,
    rank: u32,
    (site, first_rank): (usize, u32),
    all_outages: &Intervals,
) -> RankFaults {
    let merge_faults = |find_target: fn(&Fault) -> Option<&Target>| {
        let is_relevant =
            |record: &&FaultRecord| find_target(&record.fault).is_some_and(|target| target.get_ranks().contains(&rank));
        Intervals::merge_ranges(history.faults.iter().filter(is_relevant).map(get_interval), Duration::ZERO)
    };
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
    let join_blockers = Intervals::merge_ranges(
        all_outages.iter_ranges().chain(broken_join.map(|kill| kill.begin..NEVER)),
        Duration::ZERO,
    );
    let join_end = last_join.map_or(NEVER, |join| join.get_end());
    RankFaults {
        site,
        join_outages: join_blockers
            .intersect_with(&Intervals::merge_ranges([Duration::ZERO..join_end], Duration::ZERO)),
        pauses: merge_faults(|fault| if let Fault::Pause(target) = fault { Some(target) } else { None }),
        clock_stops: merge_faults(|fault| if let Fault::StopClock(target) = fault { Some(target) } else { None }),
        disconnections: merge_faults(|fault| if let Fault::Lan { target, .. } = fault { Some(target) } else { None }),
        resolution_delays: list_resolution_delays(history, |target| target.get_ranks().contains(&rank)),
        death: kills.clone().filter(|kill| !was_replaced(kill)).map(|kill| kill.begin).chain(failed_join).min(),
        first_kill: kills.map(|kill| kill.begin).min(),
    }
}
