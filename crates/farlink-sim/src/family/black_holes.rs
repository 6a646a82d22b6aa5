//! Families in which a path drops large packets, and passes small segments. Times are in milliseconds.

use super::builder::Builder;
use super::cases::{IMPAIRMENTS, MARGIN, OUTAGES};

/// The keys of the faults, without their `max_packet_size`.
const BLACK_HOLES: [&str; 8] = [
    r#"action = "drop_large_packets""#,
    r#"action = "drop_large_packets", from = "ocean", to = "atmosphere""#,
    r#"action = "drop_large_packets", from = "atmosphere", to = "ocean""#,
    r#"action = "drop_large_packets", gateway = "ocean-1""#,
    r#"action = "lan_mtu", node = 0"#,
    r#"action = "lan_mtu", gateway = "ocean""#,
    r#"action = "lan_mtu", gateway = "atmosphere-1""#,
    r#"action = "lan_mtu", gateway = "all""#,
];

fn format_black_hole(builder: &mut Builder, index: u64) -> String {
    let keys = BLACK_HOLES[index as usize % BLACK_HOLES.len()];
    format!("{keys}, max_packet_size = {}", builder.choose_value(&[1280, 1400, 1492]))
}

/// In one seed of four, the fault precedes every connection.
pub fn add_lasting_black_hole(builder: &mut Builder) {
    builder.select_timeout(1000..4000);
    let keys = format_black_hole(builder, builder.seed);
    match builder.draw_integer(0..4) {
        0 => builder.add_open_fault(&format!("{keys}, from_launch = true"), 0),
        _ => {
            let start = builder.draw_integer(0..2000);
            builder.add_open_fault(&keys, start);
        }
    }
    builder.set_duration(5000);
}

pub fn add_repeated_black_holes(builder: &mut Builder) {
    builder.select_timeout(1000..4000);
    let mut time = 0;
    for _ in 0..3 {
        let (index, gap) = (builder.draw_integer(0..BLACK_HOLES.len() as u64), builder.draw_integer(0..10_000));
        let (keys, duration) = (format_black_hole(builder, index), builder.draw_integer(1..15_000));
        builder.add_fault(&keys, time + gap, duration);
        time += gap + duration;
    }
    builder.set_duration(time + 10_000);
}

pub fn add_impaired_black_hole(builder: &mut Builder) {
    let timeout = builder.select_timeout(2500..8000);
    let [start, impairment_start, outage_start] = [3000, 3000, 8000].map(|end| builder.draw_integer(0..end));
    let (keys, end) = (format_black_hole(builder, builder.seed), outage_start + timeout + 5000);
    let (impairment, outage) = (builder.choose_value(&IMPAIRMENTS), builder.choose_value(OUTAGES));
    builder.add_open_fault(&keys, start);
    builder.add_fault(impairment, impairment_start, end);
    builder.add_fault(outage, outage_start, timeout - MARGIN);
    builder.set_duration(end);
}
