//! Families with far more ranks, pairs or messages than a generated job has. Times are in milliseconds.

use std::time::Duration;

use farlink_config::BitRate;

use super::builder::Builder;
use super::cases::{MARGIN, NO_IMPAIRMENT, OUTAGES};
use crate::generate::generate_faults;

/// Replaces the size of the generated job, and returns the time over which it sends.
type JobCreator = fn(&mut Builder) -> u64;

/// Sets a link of 100 Mbps to 10 Gbps, and raises the budgets to the least that a job file accepts.
fn set_link_and_budgets(builder: &mut Builder) {
    let rate = BitRate::from_bits_per_second(1_000_000 * builder.choose_value(&[100, 1000, 10_000]));
    let scenario = &mut builder.scenario;
    (scenario.link.rate, scenario.link.max_rate) = (rate, scenario.link.max_rate.and(Some(rate)));
    scenario.relay_memory = scenario.relay_memory.map(|size| size.max(16 << 20));
    scenario.send_buffer = scenario.send_buffer.map(|size| size.max(1 << 20));
    scenario.receive_buffer = scenario.receive_buffer.max(1 << 20);
}

/// Gives each site 100 to 300 ranks, which send a few messages on each of 2,000 to 6,000 pairs.
pub fn create_many_pairs(builder: &mut Builder) -> u64 {
    set_link_and_budgets(builder);
    for index in 0..builder.scenario.sites.len() {
        let (rank_count, ranks_per_node) = (builder.draw_integer(100..=300), builder.choose_value(&[1, 4, 32]));
        let site = &mut builder.scenario.sites[index];
        (site.ranks, site.ranks_per_node) = (rank_count as u32, ranks_per_node);
    }
    let pair_count = builder.draw_integer(2000..=6000) as u32;
    let (max_length, burst) = (builder.choose_value(&[64, 8 << 10, 64 << 10]), builder.choose_value(&[0.0, 0.5]));
    let operations = builder.get_operations();
    (operations.pairs, operations.messages) = (pair_count, 3 * pair_count);
    (operations.max_length, operations.burst) = (max_length, burst);
    builder.draw_integer(1..2000)
}

/// Gives each site 1 to 64 ranks, which send 20,000 to 60,000 messages of at most 1 KiB within a second.
pub fn create_flood(builder: &mut Builder) -> u64 {
    set_link_and_budgets(builder);
    for index in 0..builder.scenario.sites.len() {
        builder.scenario.sites[index].ranks = builder.choose_value(&[1, 4, 16, 64]);
    }
    let (message_count, pair_count) = (builder.draw_integer(20_000..=60_000), builder.choose_value(&[2, 64, 2000]));
    let max_length = builder.choose_value(&[8, 128, 1 << 10]);
    let operations = builder.get_operations();
    (operations.pairs, operations.messages, operations.max_length) = (pair_count, message_count as u32, max_length);
    builder.draw_integer(1..1000)
}

/// Returns `failure_timeout`, and the time over which the job sends.
fn prepare_job(builder: &mut Builder, create_job: JobCreator) -> (u64, u64) {
    let duration = create_job(builder);
    builder.set_duration(duration);
    (builder.select_timeout(2000..6000), duration)
}

pub fn add_no_fault(builder: &mut Builder, create_job: JobCreator) {
    prepare_job(builder, create_job);
    builder.add_open_fault(NO_IMPAIRMENT, 0);
}

/// Consecutive seeds go through the kinds of outage.
pub fn add_survivable_outage(builder: &mut Builder, create_job: JobCreator) {
    let (timeout, duration) = prepare_job(builder, create_job);
    let start = builder.draw_integer(0..duration);
    builder.add_fault(OUTAGES[builder.seed as usize % OUTAGES.len()], start, timeout - MARGIN);
}

pub fn add_generated_faults(builder: &mut Builder, create_job: JobCreator) {
    let (_, duration) = prepare_job(builder, create_job);
    let create_faults = |_| {
        let seed = builder.draw_integer(0..u64::MAX);
        generate_faults(seed, &builder.scenario, Duration::from_millis(duration))
    };
    let faults = (0..).map(create_faults).find(|faults| !faults.is_empty());
    builder.scenario.faults = faults.expect("the search is unbounded");
}
