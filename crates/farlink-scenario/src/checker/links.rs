//! Derives from the faults what passes between the relays of two sites.
//!
//! In an *outage* no packet passes. In a *stall* small packets pass, and payload does not.

use std::ops::Range;
use std::time::Duration;

use farlink_config::BulkTransport;

use super::carrier::list_resolution_delays;
use super::intervals::{Intervals, NEVER};
use super::outages::ERROR_SLACK;
use crate::fault::{Fault, LinkEffect, SMALL_SEGMENT_PACKET_BYTES, Target, compute_available_rate};
use crate::history::{FaultRecord, History};
use crate::scenario::Scenario;

/// A path that loses or corrupts more than this fraction may make no progress.
const MAX_TOLERATED_PROBABILITY: f64 = 0.2;
/// The least rate, in bits per second, on which a link can show progress: one jumbo frame then takes over a second.
const MIN_RATE: u64 = 64_000;
/// The link must also carry this many bits before an error is due: the handshakes of a reconnection, and a probe.
const MIN_BIT_COUNT: f64 = 4e6;

/// Every IPv4 host must accept packets of this many bytes. A path that drops them may pass nothing useful.
const SMALL_PACKET_BYTES: u32 = 576;

/// The effect of a fault on the path from one relay to another.
#[derive(Clone, Copy, PartialEq)]
enum Effect {
    None,
    PossibleStall,
    CertainStall,
    PossibleOutage,
    CertainOutage,
}

/// The times at which every path from one site to another is interrupted. Only `certain_interruptions` depends on the
/// direction.
#[derive(Default)]
pub struct LinkOutages {
    pub possible_outages: Intervals,
    pub certain_outages: Intervals,
    /// Outages and stalls together.
    pub possible_interruptions: Intervals,
    pub certain_interruptions: Intervals,
    /// When a fault that stalls payload is active on some path, even during an outage.
    pub stall_faults: Intervals,
}

impl LinkOutages {
    /// Possible interruptions that are at most `max_gap` apart count as one.
    pub fn new(scenario: &Scenario, history: &History, sites: [usize; 2], max_gap: Duration) -> Self {
        if sites[0] == sites[1] {
            return Self::default();
        }
        let relay_sites = scenario.list_relay_sites();
        let [sources, destinations] =
            sites.map(|site| (0..relay_sites.len()).filter(|relay| relay_sites[*relay] == site).collect::<Vec<_>>());
        let paths = sources.iter().flat_map(|source| destinations.iter().map(|destination| [*source, *destination]));
        let derive_path = |path| Self::derive_path(scenario, history, &relay_sites, path, max_gap);
        let intersect = |first: Self, second: Self| Self {
            possible_outages: first.possible_outages.intersect_with(&second.possible_outages),
            certain_outages: first.certain_outages.intersect_with(&second.certain_outages),
            possible_interruptions: first.possible_interruptions.intersect_with(&second.possible_interruptions),
            certain_interruptions: first.certain_interruptions.intersect_with(&second.certain_interruptions),
            stall_faults: first.stall_faults.unite_with(&second.stall_faults),
        };
        paths.map(derive_path).reduce(intersect).expect("each site has a relay")
    }

    fn derive_path(
        scenario: &Scenario,
        history: &History,
        relay_sites: &[usize],
        path: [usize; 2],
        max_gap: Duration,
    ) -> Self {
        let classify = |record| (classify_fault(record, scenario, relay_sites, path), get_interval(record));
        let is_on_path = |target: &Target| target.get_relay().is_some_and(|relay| path.contains(&relay));
        let delays = list_slow_times(scenario, history, relay_sites, path)
            .into_iter()
            .chain(list_resolution_delays(history, is_on_path));
        let effects: Vec<_> =
            history.faults.iter().map(classify).chain(delays.map(|time| (Effect::PossibleOutage, time))).collect();
        let merge_effects = |selected: &[Effect], max_gap| {
            let selection = effects.iter().filter(|(effect, _)| selected.contains(effect));
            Intervals::merge_ranges(selection.map(|(_, interval)| interval.clone()), max_gap)
        };
        let transfers = list_buffered_transfers(history, path).into_iter();
        let transfers =
            Intervals::merge_ranges(transfers.map(|time| time..time + Duration::from_nanos(1)), Duration::ZERO);
        Self {
            possible_outages: merge_effects(&[Effect::PossibleOutage, Effect::CertainOutage], max_gap),
            certain_outages: merge_effects(&[Effect::CertainOutage], Duration::ZERO).subtract_set(&transfers),
            possible_interruptions: merge_effects(
                &[Effect::PossibleStall, Effect::CertainStall, Effect::PossibleOutage, Effect::CertainOutage],
                max_gap,
            ),
            certain_interruptions: merge_effects(&[Effect::CertainStall, Effect::CertainOutage], Duration::ZERO),
            stall_faults: merge_effects(&[Effect::PossibleStall, Effect::CertainStall], Duration::ZERO),
        }
    }
}

/// Returns the least rate, in bits per second, of a link that must not count as a cut.
pub fn compute_min_rate(failure_timeout: Duration) -> u64 {
    MIN_RATE.max((MIN_BIT_COUNT / (failure_timeout + ERROR_SLACK).as_secs_f64()) as u64)
}

/// Returns when `record` is in effect.
pub fn get_interval(record: &FaultRecord) -> Range<Duration> {
    let is_instant = matches!(record.fault, Fault::Link { effect: LinkEffect::ForgetConnections, .. });
    record.begin..if is_instant { record.begin } else { record.end.unwrap_or(NEVER) }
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
    let min_rate = compute_min_rate(scenario.failure_timeout);
    let link_rate = scenario.find_link(relay_sites[path[0]], relay_sites[path[1]]).rate.get_bits_per_second();
    let mut slow_spans = Vec::new();
    for [source, destination] in [path, [path[1], path[0]]] {
        // Each fault with its rate limit and its competing rate.
        let describe_limit = |record: &FaultRecord| {
            let Fault::Link { scope, effect } = record.fault else { return None };
            let rates = match effect {
                LinkEffect::Slow(rate) | LinkEffect::PoliceFlows(rate) => (rate.get_bits_per_second(), 0),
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

fn classify_fault(record: &FaultRecord, scenario: &Scenario, relay_sites: &[usize], path: [usize; 2]) -> Effect {
    match &record.fault {
        Fault::Kill(target) | Fault::Pause(target) | Fault::Lan { target, .. }
            if target.get_relay().is_some_and(|relay| path.contains(&relay)) =>
        {
            Effect::CertainOutage
        }
        // The relay exits at some time after the signal.
        Fault::Terminate { relay } if path.contains(relay) => Effect::PossibleOutage,
        Fault::Corrupt { relay, probability } if path.contains(relay) && *probability > MAX_TOLERATED_PROBABILITY => {
            if *probability == 1.0 {
                Effect::CertainStall
            } else {
                Effect::PossibleStall
            }
        }
        Fault::Link { scope, effect } => {
            let is_forward = scope.contains_path(relay_sites, path[0], path[1]);
            match *effect {
                _ if !is_forward && !scope.contains_path(relay_sites, path[1], path[0]) => Effect::None,
                LinkEffect::Cut => Effect::CertainOutage,
                LinkEffect::ForgetConnections => Effect::PossibleOutage,
                LinkEffect::UdpLoss(probability) if probability <= MAX_TOLERATED_PROBABILITY => Effect::None,
                LinkEffect::DropUdp | LinkEffect::UdpLoss(_) if scenario.bulk_transport == BulkTransport::Udp => {
                    Effect::PossibleStall
                }
                LinkEffect::Loss(probability) if probability > MAX_TOLERATED_PROBABILITY => Effect::PossibleOutage,
                LinkEffect::DropLargePackets(size) if size < SMALL_PACKET_BYTES => Effect::PossibleOutage,
                LinkEffect::DropLargePackets(size) if size < SMALL_SEGMENT_PACKET_BYTES.min(scenario.link.mtu) => {
                    if is_forward {
                        Effect::CertainStall
                    } else {
                        Effect::PossibleStall
                    }
                }
                _ => Effect::None,
            }
        }
        _ => Effect::None,
    }
}
