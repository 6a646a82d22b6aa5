//! Families whose outages overlap, or hide another failure. Times are in milliseconds.

use super::builder::Builder;
use super::cases::{MARGIN, NO_IMPAIRMENT, OUTAGES, add_indexed_pair};

const LAN_OUTAGES: [&str; 4] = [
    r#"action = "cut_lan", gateway = "ocean""#,
    r#"action = "cut_lan", gateway = "atmosphere""#,
    r#"action = "carrier_loss", gateway = "ocean""#,
    r#"action = "suspend", gateway = "atmosphere""#,
];

/// Keeps the messages short, which makes a seed cheap. The declared failures read no payload.
fn shorten_messages(builder: &mut Builder) {
    let operations = builder.get_operations();
    (operations.messages, operations.max_length) = (operations.messages.min(60), 1 << 10);
}

/// Neither of two outages is a failure, but the second begins before the first ends, often by only milliseconds.
pub fn add_overlapping_outages(builder: &mut Builder) {
    let timeout = builder.select_timeout(1500..4000);
    let kinds = [&LAN_OUTAGES[..], &LAN_OUTAGES, OUTAGES].concat();
    let [first, second] = [(); 2].map(|()| builder.choose_value(&kinds));
    let (start, duration) = (builder.draw_integer(0..2000), builder.draw_integer(100..timeout + 3000));
    let max_overlap = builder.choose_value(&[50, 1000, duration]).min(duration);
    let second_start = start + duration - builder.draw_integer(1..max_overlap);
    builder.add_fault(first, start, duration);
    builder.add_fault(second, second_start, start + timeout + 3500 - second_start);
    builder.set_duration(start + timeout + 3500);
    shorten_messages(builder);
}

/// Two outages of the link, of a site's LAN or of the first node, with the shortest gap.
pub fn add_separate_outages(builder: &mut Builder) {
    let node_outages = [r#"action = "pause", node = 0"#, r#"action = "cut_lan", node = 0"#];
    let kinds = [&LAN_OUTAGES[..2], &LAN_OUTAGES[3..], &node_outages, OUTAGES].concat();
    add_indexed_pair(builder, NO_IMPAIRMENT, &kinds, builder.seed);
    shorten_messages(builder);
}

/// A node fails just before the gateways of its site are suspended. Meanwhile the other site's relays may restart.
pub fn add_death_before_suspension(builder: &mut Builder) {
    let (timeout, start) = (builder.select_timeout(1500..4000), builder.draw_integer(0..2000));
    let (delay, duration) = (builder.draw_integer(0..750), builder.draw_integer(1..timeout + 2000));
    let gateway = builder.choose_value(&["ocean", "ocean-1"]);
    builder.add_open_fault(r#"action = "kill", node = 0"#, start);
    builder.add_fault(&format!(r#"action = "suspend", gateway = "{gateway}""#), start + delay, duration);
    if !builder.seed.is_multiple_of(2) {
        let restart_time = start + delay + builder.draw_integer(0..duration);
        builder.add_fault(r#"action = "kill", relay = "atmosphere""#, restart_time, MARGIN);
    }
    builder.set_duration(start + timeout + 3500);
    shorten_messages(builder);
}
