//! Families in which the checked run shares its relays with others. Times are in milliseconds.

use std::time::Duration;

use farlink_config::BitRate;
use farlink_scenario::{Neighbor, NeighborFault};

use super::builder::Builder;
use super::cases::{MARGIN, NO_IMPAIRMENT, OUTAGES};
use crate::generate::generate_faults;

/// The time over which the checked run sends, and in which its neighbors start.
const DURATION: u64 = 3000;
/// A neighbor's bytes take up to this long on the link.
const TRANSFER_DURATION: u64 = 1500;
const MAX_MESSAGE_COUNT: u64 = 4000;
const FAULTS: [Option<NeighborFault>; 4] =
    [None, Some(NeighborFault::Kill), Some(NeighborFault::Pause), Some(NeighborFault::Revoke)];

/// Adds one to four neighbors, which flood either lane and may fail. Returns `failure_timeout`.
fn add_neighbors(builder: &mut Builder) -> u64 {
    let rate = 1_000_000 * builder.choose_value(&[5, 20, 100]);
    let link = &mut builder.scenario.link;
    link.rate = BitRate::from_bits_per_second(rate);
    link.max_rate = link.max_rate.and(Some(link.rate));
    builder.scenario.run = builder.choose_value(&[None, Some("checked")]).map(parse_name);
    for index in 0..builder.draw_integer(1..=4) {
        let ranks = [(); 2].map(|()| builder.choose_value(&[1, 2, 5, 12]));
        let (length, window) = builder.choose_value(&[(8, 256), (1 << 10, 64), (32 << 10, 8), (256 << 10, 2)]);
        let message_count = (rate / 8000 * TRANSFER_DURATION / length).min(MAX_MESSAGE_COUNT);
        let neighbor = Neighbor {
            name: parse_name(&format!("member-{index}")),
            ranks: ranks.into(),
            start: Duration::from_millis(builder.draw_integer(0..DURATION)),
            messages: (message_count as u32 / ranks[0].max(ranks[1])).max(2),
            length,
            window,
            fault: builder.choose_value(&FAULTS),
        };
        builder.scenario.neighbors.push(neighbor);
    }
    builder.set_duration(DURATION);
    builder.select_timeout(2000..6000)
}

fn parse_name(name: &str) -> farlink_config::RunName {
    name.parse().expect("the name is valid")
}

pub fn add_failing_neighbors(builder: &mut Builder) {
    add_neighbors(builder);
    builder.add_open_fault(NO_IMPAIRMENT, 0);
}

/// Consecutive seeds go through the kinds of outage.
pub fn add_outage_beside_neighbors(builder: &mut Builder) {
    let (timeout, start) = (add_neighbors(builder), builder.draw_integer(0..DURATION));
    builder.add_fault(OUTAGES[builder.seed as usize % OUTAGES.len()], start, timeout - MARGIN);
}

pub fn add_restarts_beside_neighbors(builder: &mut Builder) {
    add_neighbors(builder);
    let start = builder.draw_integer(0..DURATION);
    for site in ["ocean", "atmosphere"] {
        let start = start + builder.draw_integer(0..500);
        builder.add_fault(&format!(r#"action = "kill", relay = "{site}""#), start, 500);
    }
}

pub fn add_faults_beside_neighbors(builder: &mut Builder) {
    add_neighbors(builder);
    let create_faults =
        |_| generate_faults(builder.draw_integer(0..u64::MAX), &builder.scenario, Duration::from_millis(DURATION));
    let faults = (0..).map(create_faults).find(|faults| !faults.is_empty());
    builder.scenario.faults = faults.expect("the search is unbounded");
}
