//! Scenario families: one pattern of faults each, in which the seed varies the job, the times and the kinds.
//!
//! A pattern that generated seeds reach once in a million runs is every run of its family, so a change to the protocol
//! is evaluated by a rate instead of by single seeds.

mod black_holes;
mod builder;
mod cases;
mod deadlocks;
mod ensembles;
mod fast_links;
mod large_jobs;
mod overlaps;
mod transports;

use std::time::Duration;

use farlink_scenario::Scenario;

use self::black_holes::*;
use self::builder::Builder;
use self::cases::*;
use self::deadlocks::*;
use self::ensembles::*;
use self::fast_links::*;
use self::large_jobs::*;
use self::overlaps::*;
use self::transports::*;

/// A named pattern of faults.
pub struct Family {
    /// The name in `farlink sim --family`.
    pub name: &'static str,
    /// The faults. `T` is `failure_timeout`.
    pub description: &'static str,
    add_faults: fn(&mut Builder),
}

impl Family {
    /// Returns the family with this `name`.
    pub fn find_by_name(name: &str) -> Option<&'static Self> {
        FAMILIES.iter().find(|family| family.name == name)
    }

    /// Returns the scenario of `seed`. Fault durations follow `failure_timeout`, which is short if it is `None`.
    pub fn create_scenario(&self, seed: u64, failure_timeout: Option<Duration>) -> Scenario {
        let mut builder = Builder::new(seed, failure_timeout);
        (self.add_faults)(&mut builder);
        Scenario { name: format!("{}-{seed}", self.name), seed: seed & i64::MAX as u64, ..builder.scenario }
    }
}

const fn define_family(name: &'static str, description: &'static str, add_faults: fn(&mut Builder)) -> Family {
    Family { name, description, add_faults }
}

/// Every family.
pub static FAMILIES: &[Family] = &[
    define_family("outage-64kbps", "One outage of almost T at 64 kbps", |builder| add_one_outage(builder, 64, MARGIN)),
    define_family("outage-64kbps-shorter", "The same, 6 s shorter than T", |builder| add_one_outage(builder, 64, 6000)),
    define_family("outage-200kbps", "One outage of almost T at 200 kbps", |builder| {
        add_one_outage(builder, 200, MARGIN)
    }),
    define_family(
        "outage-slow-path",
        "One while a direction or gateway has 200 kbps to 2 Mbps",
        add_outage_on_slow_path,
    ),
    define_family("outage-after-flapping", "One soon after a flapping link", add_outage_after_flapping),
    define_family("outage-after-forgetting", "One soon after forgotten connections", add_outage_after_forgetting),
    define_family("two-outages", "Two outages or stalls of almost T, with the shortest gap", |builder| {
        add_two_outages(builder, NO_IMPAIRMENT)
    }),
    define_family("two-outages-64kbps", "The same at 64 kbps", |builder| {
        add_two_outages(builder, &format_slowdown(64))
    }),
    define_family("two-outages-200kbps", "The same at 200 kbps", |builder| {
        add_two_outages(builder, &format_slowdown(200))
    }),
    define_family("two-outages-1mbps", "The same at 1 Mbps", |builder| {
        add_two_outages(builder, &format_slowdown(1000))
    }),
    define_family("two-outages-2mbps", "The same at 2 Mbps", |builder| {
        add_two_outages(builder, &format_slowdown(2000))
    }),
    define_family("two-outages-loss", "The same with 20% loss", |builder| {
        add_two_outages(builder, r#"action = "loss", probability = 0.2"#)
    }),
    define_family("two-outages-impaired", "The same under each of seven impairments", add_two_impaired_outages),
    define_family("two-corruptions-2mbps", "Two periods of total corruption at 2 Mbps", |builder| {
        add_indexed_pair(builder, &format_slowdown(2000), &[CORRUPTION], 0)
    }),
    define_family("two-corruptions-10-percent", "The same with 10% corruption instead of a slow link", |builder| {
        add_indexed_pair(builder, SOME_CORRUPTION, &[CORRUPTION], 0)
    }),
    define_family("three-outages", "Three outages or stalls with the shortest gaps", add_three_outages),
    define_family("repeated-forgetting", "A firewall forgets every connection ten times", add_repeated_forgetting),
    define_family("repeated-restarts", "A site's only relay restarts about once a second", add_repeated_restarts),
    define_family("four-sites-2mbps", "Four sites, with every gateway at 2 Mbps", add_slow_gateways_of_four_sites),
    define_family("slowdown-64kbps", "A permanent drop to 64 kbps", |builder| add_permanent_slowdown(builder, 64)),
    define_family("slowdown-200kbps", "A permanent drop to 200 kbps", |builder| add_permanent_slowdown(builder, 200)),
    define_family("slowdown-from-10gbps", "The same from 10 Gbps, with megabytes in flight", add_slowdown_of_fast_link),
    define_family("long-queue-64kbps", "64 kbps behind a queue of 2 s", |builder| {
        add_slowdown_with_long_queue(builder, 64, 60_000)
    }),
    define_family("long-queue-1mbps", "1 Mbps behind a queue of 2 s", |builder| {
        add_slowdown_with_long_queue(builder, 1000, 3000)
    }),
    define_family("stall-corruption", "The relays of a site corrupt every frame, for good", add_permanent_corruption),
    define_family("stall-large-packets", "Even small segments are dropped, for good", add_dropped_large_packets),
    define_family(
        "stall-during-pause",
        "The same in one direction, from when every relay pauses",
        add_dropped_large_packets_during_pause,
    ),
    define_family("stall-beside-outage", "A stall and an outage of almost T, without a gap", add_outage_beside_stall),
    define_family("stall-twice", "Two stalls of almost 2 T, with the shortest gap", add_two_long_stalls),
    define_family("black-hole", "A link or a LAN passes only small segments, for good", add_lasting_black_hole),
    define_family("black-hole-repeated", "Three such faults that begin and end", add_repeated_black_holes),
    define_family("black-hole-impaired", "One beside an impairment and an outage of almost T", add_impaired_black_hole),
    define_family(
        "transport-change-outage",
        "Loss and firewalls change the transport, beside an outage of almost T",
        add_outage_beside_transport_changes,
    ),
    define_family(
        "transport-change-faults",
        "The same with the faults of a generated seed",
        add_faults_beside_transport_changes,
    ),
    define_family("stopped-clock", "A machine is suspended with its clock, before an outage", add_stopped_clock),
    define_family("repeated-pauses", "A process stops repeatedly, also while the link is down", add_repeated_pauses),
    define_family("repeated-carrier-loss", "A machine loses its carrier once a second", add_repeated_carrier_loss),
    define_family("two-lan-outages", "A machine is off its LAN twice for almost T", add_two_lan_outages),
    define_family("lan-overlap", "Two outages of the link or a LAN overlap, and outlast T", add_overlapping_outages),
    define_family("lan-gap", "Two of almost T, or of a node, with the shortest gap", add_separate_outages),
    define_family(
        "death-before-suspension",
        "A node fails just before its gateways' clocks stop",
        add_death_before_suspension,
    ),
    define_family(
        "half-connected-gateway",
        "A gateway loses one network, before an outage",
        add_half_connected_gateway,
    ),
    define_family("scattered-silent-ranks", "Many separate ranks stop, and then a relay", add_scattered_silent_ranks),
    define_family("many-pairs", "Hundreds of ranks and thousands of pairs, without a fault", |builder| {
        add_no_fault(builder, create_many_pairs)
    }),
    define_family("many-pairs-outage", "The same with one outage of almost T", |builder| {
        add_survivable_outage(builder, create_many_pairs)
    }),
    define_family("many-pairs-faults", "The same with the faults of a generated seed", |builder| {
        add_generated_faults(builder, create_many_pairs)
    }),
    define_family("flood", "Tens of thousands of small messages in a second, without a fault", |builder| {
        add_no_fault(builder, create_flood)
    }),
    define_family("flood-outage", "The same with one outage of almost T", |builder| {
        add_survivable_outage(builder, create_flood)
    }),
    define_family("flood-faults", "The same with the faults of a generated seed", |builder| {
        add_generated_faults(builder, create_flood)
    }),
    define_family(
        "ensemble",
        "Other runs on the relays flood the link, and are killed, paused or revoked",
        add_failing_neighbors,
    ),
    define_family("ensemble-outage", "The same with one outage of almost T", add_outage_beside_neighbors),
    define_family(
        "ensemble-restarts",
        "The same while all relays of both sites restart",
        add_restarts_beside_neighbors,
    ),
    define_family("ensemble-faults", "The same with the faults of a generated seed", add_faults_beside_neighbors),
    define_family("100gbps", "Surface fields through four relays a site at 100 Gbps", add_no_fault_at_100_gbps),
    define_family("100gbps-rare-loss", "The same with a loss of 1e-5", |builder| add_loss_at_100_gbps(builder, 1e-5)),
    define_family("100gbps-loss", "The same with a loss of 1e-3", |builder| add_loss_at_100_gbps(builder, 1e-3)),
    define_family("100gbps-kill", "The same while a relay is killed", |builder| {
        add_relay_fault_at_100_gbps(builder, "kill", "relay")
    }),
    define_family("100gbps-gateway-loss", "The same while a gateway loses its power", |builder| {
        add_relay_fault_at_100_gbps(builder, "kill", "gateway")
    }),
    define_family("100gbps-drain", "The same while a relay drains", |builder| {
        add_relay_fault_at_100_gbps(builder, "drain", "relay")
    }),
    define_family("deadlock", "A deadlock under deadlock_timeout, beside an outage or a lost relay", add_deadlock),
    define_family("long-wait", "No deadlock, but a fault or a computation of almost T", add_long_wait),
    define_family("long-wait-faults", "No deadlock, but generated faults", add_faults_without_deadlock),
    define_family("seed-447738", "A slow direction, competing traffic and a cut gateway", |builder| {
        load_file(builder, include_str!("../../scenarios/seed-447738.toml"))
    }),
    define_family("seed-575928", "Paused relays, forgotten connections and then a power loss", |builder| {
        load_file(builder, include_str!("../../scenarios/seed-575928.toml"))
    }),
    define_family("seed-769984", "A flapping link and then a cut, among four sites", |builder| {
        load_file(builder, include_str!("../../scenarios/seed-769984.toml"))
    }),
];
