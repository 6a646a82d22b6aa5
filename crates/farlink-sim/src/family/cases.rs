//! The fault patterns of the families. Times are in milliseconds.

use std::time::Duration;

use farlink_config::BitRate;
use farlink_scenario::Scenario;

use super::builder::Builder;
use crate::generate::generate_job;

pub const CORRUPTION: &str = r#"action = "corrupt", relay = "ocean", probability = 1.0"#;
/// It also drops the small segments to which a path falls back.
pub const LARGE_PACKETS: &str = r#"action = "drop_large_packets", max_packet_size = 1000"#;
const OUTBOUND: &str = r#"from = "ocean", to = "atmosphere""#;
const INBOUND: &str = r#"from = "atmosphere", to = "ocean""#;

/// The keys of the faults that stop all payload: seven outages, and then two payload stalls.
pub const INTERRUPTIONS: [&str; 9] = [
    r#"action = "cut""#,
    r#"action = "cut", from = "ocean", to = "atmosphere""#,
    r#"action = "cut", from = "atmosphere", to = "ocean""#,
    r#"action = "kill", relay = "ocean""#,
    r#"action = "kill", gateway = "atmosphere""#,
    r#"action = "pause", relay = "atmosphere""#,
    r#"action = "pause", gateway = "ocean""#,
    LARGE_PACKETS,
    CORRUPTION,
];
pub const OUTAGES: &[&str] = INTERRUPTIONS.split_at(7).0;

pub const NO_IMPAIRMENT: &str = r#"action = "loss", probability = 0.0"#;
pub const SOME_CORRUPTION: &str = r#"action = "corrupt", relay = "atmosphere", probability = 0.1"#;
/// The keys of faults that leave some path usable.
pub const IMPAIRMENTS: [&str; 7] = [
    NO_IMPAIRMENT,
    r#"action = "slow", rate = "1 Mbps""#,
    r#"action = "slow", rate = "2 Mbps""#,
    r#"action = "loss", probability = 0.03"#,
    SOME_CORRUPTION,
    r#"action = "corrupt", relay = "atmosphere-2", probability = 1.0"#,
    r#"action = "drop_large_packets", gateway = "atmosphere-2", max_packet_size = 1000"#,
];

/// A fault that the job must survive ends this long before `failure_timeout`.
pub const MARGIN: u64 = 10;

pub fn format_slowdown(kilobits_per_second: u64) -> String {
    format!(r#"action = "slow", rate = "{kilobits_per_second} kbps""#)
}

fn select_by_index<'a>(values: &[&'a str], index: u64) -> &'a str {
    values[index as usize % values.len()]
}

fn select_short_timeout(builder: &mut Builder) -> u64 {
    let max_timeout = builder.choose_value(&[4000, 4000, 4000, 4000, 12_000]);
    builder.select_timeout(2500..max_timeout)
}

/// One outage on a slowed link. It ends `margin` before the timeout, and lasts at least half of it.
pub fn add_one_outage(builder: &mut Builder, kilobits_per_second: u64, margin: u64) {
    let timeout = builder.select_timeout(2500..4000);
    let (start, duration) = (builder.draw_integer(1000..6000), timeout - margin.min(timeout / 2));
    let slow_start = builder.draw_integer(0..start);
    builder.add_fault(&format_slowdown(kilobits_per_second), slow_start, start + duration + 10_000 - slow_start);
    builder.add_fault(select_by_index(OUTAGES, builder.seed), start, duration);
    builder.set_duration(start + duration);
}

/// Two of `kinds` with the shortest gap, during `impairment`. Consecutive values of `index` go through every pair.
pub fn add_indexed_pair(builder: &mut Builder, impairment: &str, kinds: &[&str], index: u64) {
    let duration = select_short_timeout(builder) - MARGIN;
    let first_start = builder.draw_integer(0..3000);
    let second_start = first_start + duration + builder.compute_min_gap();
    let (impairment_start, end) = (builder.draw_integer(0..first_start + duration), second_start + duration);
    builder.add_fault(impairment, impairment_start, end + 3000 - impairment_start);
    builder.add_fault(select_by_index(kinds, index), first_start, duration);
    builder.add_fault(select_by_index(kinds, index / kinds.len() as u64), second_start, duration);
    builder.set_duration(end);
}

pub fn add_two_outages(builder: &mut Builder, impairment: &str) {
    add_indexed_pair(builder, impairment, &INTERRUPTIONS, builder.seed);
}

pub fn add_two_impaired_outages(builder: &mut Builder) {
    let index = builder.seed / IMPAIRMENTS.len() as u64;
    add_indexed_pair(builder, select_by_index(&IMPAIRMENTS, builder.seed), &INTERRUPTIONS, index);
}

/// Three interruptions of random kinds and durations, also with large packets dropped in one direction only.
pub fn add_three_outages(builder: &mut Builder) {
    let one_way = format!("{LARGE_PACKETS}, {OUTBOUND}");
    let kinds = [&INTERRUPTIONS[..], &[&one_way, &one_way]].concat();
    let (timeout, mut time) = (builder.select_timeout(1500..5000), builder.draw_integer(0..2000));
    for _ in 0..3 {
        let (keys, duration) = (builder.choose_value(&kinds), builder.draw_integer(0..2 * timeout));
        let duration = duration.min(timeout - MARGIN);
        builder.add_fault(keys, time, duration);
        time += duration + builder.compute_min_gap();
    }
    let impairment_start = builder.draw_integer(0..timeout);
    builder.add_fault(select_by_index(&IMPAIRMENTS, builder.seed), impairment_start, time);
    builder.set_duration(time);
}

/// Adds `count` repetitions of a fault, and returns when the last one begins.
fn add_repetitions(builder: &mut Builder, keys: &str, count: u64, period: u64) -> u64 {
    let start = builder.draw_integer(0..2000);
    builder.add_open_fault(&format!(r#"{keys}, repeat = {count}, period = "{period}ms""#), start);
    start + (count - 1) * period
}

/// Adds an outage that begins just late enough after `previous_end` to count separately.
fn add_following_outage(builder: &mut Builder, previous_end: u64) {
    let duration = select_short_timeout(builder) - MARGIN;
    let start = previous_end + builder.compute_min_gap() + builder.draw_integer(0..500);
    builder.add_fault(select_by_index(OUTAGES, builder.seed), start, duration);
    builder.set_duration(start + duration);
}

pub fn add_outage_after_flapping(builder: &mut Builder) {
    let (duration, count) = (builder.draw_integer(50..300), builder.draw_integer(2..8));
    let period = duration + builder.draw_integer(20..130);
    let last_start = add_repetitions(builder, &format!(r#"action = "cut", duration = "{duration}ms""#), count, period);
    add_following_outage(builder, last_start + duration);
}

pub fn add_outage_after_forgetting(builder: &mut Builder) {
    let (count, period) = (builder.draw_integer(1..4), builder.draw_integer(100..1000));
    let end = add_repetitions(builder, r#"action = "forget_connections""#, count, period);
    add_following_outage(builder, end);
}

pub fn add_outage_on_slow_path(builder: &mut Builder) {
    let scope = builder.choose_value(&[OUTBOUND, INBOUND, r#"gateway = "ocean-1""#, r#"gateway = "atmosphere""#]);
    let slowdown = format_slowdown(builder.choose_value(&[200, 500, 1000, 2000]));
    let start = builder.draw_integer(0..2000);
    add_following_outage(builder, start);
    let duration = builder.get_operations().duration.as_millis() as u64 + 3000;
    builder.add_fault(&format!("{slowdown}, {scope}"), start, duration);
}

/// A firewall forgets every connection ten times, at intervals just above the shortest gap.
pub fn add_repeated_forgetting(builder: &mut Builder) {
    builder.select_timeout(1000..2000);
    let period = builder.compute_min_gap() + builder.draw_integer(0..300);
    let last_start = add_repetitions(builder, r#"action = "forget_connections""#, 10, period);
    builder.set_duration(last_start + period);
}

/// The only relay of a site restarts again and again, for longer than a stall may last.
pub fn add_repeated_restarts(builder: &mut Builder) {
    let (timeout, site_index) = (builder.select_timeout(3000..6000), builder.draw_integer(0..2) as usize);
    let (target, duration) = (builder.choose_value(&["relay", "gateway"]), builder.draw_integer(1..500));
    let period = duration + builder.compute_min_gap() + builder.draw_integer(0..300);
    let site = &mut builder.scenario.sites[site_index];
    site.relays = 1;
    let keys = format!(r#"action = "kill", {target} = "{}", duration = "{duration}ms""#, site.name);
    let last_start = add_repetitions(builder, &keys, ((2 * timeout + 15_000) / period).min(10_000), period);
    builder.set_duration(last_start);
}

pub fn add_slow_gateways_of_four_sites(builder: &mut Builder) {
    let is_suitable = |job: &Scenario| job.sites.len() == 4 && job.link.rate.get_bits_per_second() <= 100_000_000;
    let mut jobs = (0..).map(|index| generate_job(builder.seed.wrapping_mul(1000).wrapping_add(index)));
    builder.scenario = jobs.find(is_suitable).expect("the sequence is infinite");
    (builder.scenario.link.mtu, builder.scenario.link.queue) = (9000, Duration::from_millis(20));
    builder.get_operations().revoke_at = None;
    let (duration, start) = ((2 * builder.select_timeout(1000..=1000)).max(8000), builder.draw_integer(0..1000));
    builder.add_fault(r#"action = "slow", gateway = "all", rate = "2 Mbps""#, start, duration);
    builder.set_duration(duration);
}

/// Odd seeds limit the fault with `keys` to one direction.
fn alternate_direction(builder: &Builder, keys: &str) -> String {
    if builder.seed.is_multiple_of(2) { keys.to_owned() } else { format!("{keys}, {INBOUND}") }
}

pub fn add_permanent_slowdown(builder: &mut Builder, kilobits_per_second: u64) {
    builder.select_timeout(1000..4000);
    let operations = builder.get_operations();
    operations.max_length = operations.max_length.min(512 << 10);
    let duration = operations.duration.as_millis() as u64;
    let start = builder.draw_integer(0..=duration);
    builder.add_open_fault(&alternate_direction(builder, &format_slowdown(kilobits_per_second)), start);
}

pub fn add_slowdown_of_fast_link(builder: &mut Builder) {
    let link = &mut builder.scenario.link;
    (link.rate, link.max_rate) = (BitRate::from_bits_per_second(10_000_000_000), None);
    let operations = builder.get_operations();
    (operations.messages, operations.max_length, operations.fields) = (60, 512 << 10, false);
    add_permanent_slowdown(builder, 200);
}

/// The link is slow for three timeouts, behind a queue of 2 s.
pub fn add_slowdown_with_long_queue(builder: &mut Builder, kilobits_per_second: u64, default_timeout: u64) {
    builder.scenario.link.queue = Duration::from_secs(2);
    let timeout = builder.select_timeout(default_timeout..=default_timeout);
    let operations = builder.get_operations();
    (operations.messages, operations.max_length, operations.fields) = (60, 512 << 10, false);
    let start = builder.draw_integer(0..2000);
    builder.add_fault(&format_slowdown(kilobits_per_second), start, 3 * timeout + 10_000);
    builder.set_duration(3000);
}

/// The fault with `keys` begins during the operations and never ends. Returns its start.
fn add_permanent_stall(builder: &mut Builder, keys: &str) -> u64 {
    builder.select_timeout(1000..4000);
    let start = builder.draw_integer(0..2000);
    builder.add_open_fault(keys, start);
    builder.set_duration(3000);
    start
}

pub fn add_permanent_corruption(builder: &mut Builder) {
    let start = add_permanent_stall(builder, CORRUPTION);
    let (outage_start, duration) = (builder.draw_integer(0..start + 2000), builder.draw_integer(1..900));
    builder.add_fault(select_by_index(OUTAGES, builder.seed), outage_start, duration);
}

pub fn add_dropped_large_packets(builder: &mut Builder) {
    add_permanent_stall(builder, &alternate_direction(builder, LARGE_PACKETS));
}

pub fn add_dropped_large_packets_during_pause(builder: &mut Builder) {
    let start = add_permanent_stall(builder, &format!("{LARGE_PACKETS}, {OUTBOUND}"));
    let timeout = builder.scenario.failure_timeout.as_millis() as u64;
    let (offset, duration) = (builder.draw_integer(0..60), builder.draw_integer(1..timeout));
    builder.add_fault(r#"action = "pause", relay = "all""#, (start + offset).saturating_sub(30), duration);
}

/// More separate ranges of ranks are silent than a status lists. Then a relay fails, and other ranks stop.
pub fn add_scattered_silent_ranks(builder: &mut Builder) {
    const RANK_COUNT: u64 = 9;
    builder.scenario.max_status_range_count = Some(1);
    let site = &mut builder.scenario.sites[0];
    (site.ranks, site.relays) = (RANK_COUNT as u32, site.relays.max(2));
    let timeout = builder.select_timeout(2500..8000);
    let (start, relay_delay) = (builder.draw_integer(0..2000), builder.draw_integer(0..timeout));
    for rank in 0..RANK_COUNT {
        // The even ranks stop first. Half of the others follow near the relay's failure.
        let delay = if rank % 2 == 0 { 0 } else { relay_delay.saturating_sub(500) } + builder.draw_integer(0..1000);
        if rank % 2 == 0 || builder.choose_value(&[false, true]) {
            builder.add_open_fault(&format!(r#"action = "pause", rank = {rank}"#), start + delay);
        }
    }
    builder.add_open_fault(r#"action = "kill", gateway = "ocean-1""#, start + relay_delay);
    builder.set_duration(start + timeout);
}

/// Replaces the job with the scenario file `text`.
pub fn load_file(builder: &mut Builder, text: &str) {
    builder.scenario = Scenario::parse(text).expect("the scenario file is valid");
    let timeout = builder.scenario.failure_timeout.as_millis() as u64;
    builder.select_timeout(timeout..=timeout);
}

/// A machine is suspended for less than the timeout, and an outage follows.
pub fn add_stopped_clock(builder: &mut Builder) {
    let machines = [r#"gateway = "ocean-1""#, r#"gateway = "ocean""#, r#"gateway = "atmosphere""#, "node = 0"];
    let keys = format!(r#"action = "suspend", {}"#, builder.choose_value(&machines));
    let timeout = select_short_timeout(builder);
    let (start, duration) = (builder.draw_integer(0..2000), builder.draw_integer(1..2 * timeout).min(timeout - MARGIN));
    builder.add_fault(&keys, start, duration);
    let outage_start = start + duration + builder.compute_min_gap() + builder.draw_integer(0..2000);
    let outage_duration = builder.choose_value(&[timeout - MARGIN, timeout + 3001]);
    builder.add_fault(select_by_index(OUTAGES, builder.seed), outage_start, outage_duration);
    builder.set_duration(outage_start + outage_duration);
}

/// A node, or every gateway of a site, loses its carrier about once a second, for longer than the timeout.
pub fn add_repeated_carrier_loss(builder: &mut Builder) {
    builder.scenario.link.round_trip = Duration::from_millis(10);
    let machine = builder.choose_value(&["node = 0", "node = 0", r#"gateway = "atmosphere""#]);
    let (timeout, duration) = (builder.select_timeout(3000..=3000), builder.draw_integer(50..400));
    let period = 1000 + builder.choose_value(&[0, 0, 10, 100, 300]);
    let keys = format!(r#"action = "carrier_loss", {machine}, duration = "{duration}ms""#);
    let last_start = add_repetitions(builder, &keys, (timeout / period + 17).min(10_000), period);
    builder.set_duration(last_start);
}

/// Two losses of the LAN of almost the timeout, with the shortest gap.
pub fn add_two_lan_outages(builder: &mut Builder) {
    let kinds = [
        r#"action = "cut_lan", node = 0"#,
        r#"action = "cut_lan", gateway = "atmosphere""#,
        r#"action = "carrier_loss", node = 0"#,
        r#"action = "carrier_loss", gateway = "atmosphere""#,
    ];
    add_indexed_pair(builder, NO_IMPAIRMENT, &kinds, builder.seed);
}

/// One gateway of one or both sites loses one of its two networks for good, and an outage follows.
pub fn add_half_connected_gateway(builder: &mut Builder) {
    let start = builder.draw_integer(0..2000);
    let site_count = builder.draw_integer(1..=2) as usize;
    for site_index in 0..site_count {
        let (action, number) = (builder.choose_value(&["cut", "cut_lan", "carrier_loss"]), builder.draw_integer(1..=2));
        let site = &mut builder.scenario.sites[site_index];
        site.relays = site.relays.max(2);
        let keys = format!(r#"action = "{action}", gateway = "{}-{number}""#, site.name);
        builder.add_open_fault(&keys, start);
    }
    add_following_outage(builder, start);
}

/// A rank, or the relays of a site, stop repeatedly. In odd seeds the link also fails for good.
pub fn add_repeated_pauses(builder: &mut Builder) {
    let timeout = builder.select_timeout(1500..4000);
    let process = builder.choose_value(&["rank = 0", "node = 0", r#"relay = "ocean""#]);
    let duration = builder.draw_integer(100..timeout.min(2000) - MARGIN);
    let period = duration + builder.compute_min_gap() + builder.draw_integer(0..1500);
    let keys = format!(r#"action = "pause", {process}, duration = "{duration}ms""#);
    let last_start = add_repetitions(builder, &keys, ((timeout + 20_000) / period).min(10_000), period);
    if !builder.seed.is_multiple_of(2) {
        let (keys, start) = (
            builder.choose_value(&[OUTAGES[0], OUTAGES[3], r#"action = "kill", relay = "all""#]),
            builder.draw_integer(0..3000),
        );
        builder.add_open_fault(keys, start);
    }
    builder.set_duration(last_start);
}

/// Two stalls of almost twice the timeout with the shortest gap. Odd seeds add an outage within the first.
pub fn add_two_long_stalls(builder: &mut Builder) {
    let (timeout, start) = (select_short_timeout(builder), builder.draw_integer(0..6000));
    let (one_way, duration) = (format!("{LARGE_PACKETS}, {INBOUND}"), 2 * timeout - MARGIN);
    let second_start = start + duration + builder.compute_min_gap();
    for time in [start, second_start] {
        let keys = builder.choose_value(&[LARGE_PACKETS, CORRUPTION, &one_way]);
        builder.add_fault(keys, time, duration);
    }
    if !builder.seed.is_multiple_of(2) {
        let (offset, outage_duration) = (builder.draw_integer(0..timeout), builder.draw_integer(1..timeout - MARGIN));
        builder.add_fault(select_by_index(OUTAGES, builder.seed / 2), start + offset, outage_duration);
    }
    builder.set_duration(second_start + duration);
}

/// An outage and a stall follow each other without a gap, and each ends just before the timeout.
pub fn add_outage_beside_stall(builder: &mut Builder) {
    let timeout = select_short_timeout(builder);
    let stall = (builder.choose_value(&[LARGE_PACKETS, CORRUPTION]), timeout.saturating_sub(builder.compute_min_gap()));
    let mut faults = [(select_by_index(OUTAGES, builder.seed), timeout - MARGIN), stall];
    faults.rotate_left(builder.choose_value(&[0, 1]));
    let mut time = builder.draw_integer(0..3000);
    for (keys, duration) in faults {
        builder.add_fault(keys, time, duration);
        time += duration;
    }
    builder.set_duration(time);
}
