//! Families in which the bulk streams change between TCP and QUIC. Times are in milliseconds.

use std::time::Duration;

use farlink_config::BitRate;

use super::builder::Builder;
use super::cases::{MARGIN, OUTAGES};
use crate::generate::generate_faults;

/// The keys of the faults that make a link prefer QUIC, or take QUIC away.
const TRANSPORT_FAULTS: [&str; 8] = [
    r#"action = "loss", probability = 0.01"#,
    r#"action = "loss", probability = 0.003, from = "ocean", to = "atmosphere""#,
    r#"action = "drop_udp""#,
    r#"action = "drop_udp""#,
    r#"action = "drop_udp", from = "atmosphere", to = "ocean""#,
    r#"action = "drop_udp", gateway = "ocean-1""#,
    r#"action = "remove_window_scaling""#,
    r#"action = "police_flows", rate = "5 Mbps""#,
];
const DURATION: u64 = 8000;

/// The link is fast enough for QUIC, and carries enough messages to measure its loss.
fn add_transport_changes(builder: &mut Builder) {
    builder.scenario.link.rate =
        builder.scenario.link.rate.max("50 Mbps".parse::<BitRate>().expect("the rate is valid"));
    builder.scenario.slow_start_after_idle = builder.draw_integer(0..4) > 0;
    builder.set_duration(DURATION);
    for _ in 0..4 {
        let (keys, start) = (builder.choose_value(&TRANSPORT_FAULTS), builder.draw_integer(0..DURATION));
        let duration = builder.draw_integer(1..DURATION);
        builder.add_fault(keys, start, duration);
    }
}

pub fn add_outage_beside_transport_changes(builder: &mut Builder) {
    let timeout = builder.select_timeout(2500..8000);
    add_transport_changes(builder);
    let (outage, start) = (builder.choose_value(OUTAGES), builder.draw_integer(0..DURATION));
    builder.add_fault(outage, start, timeout - MARGIN);
}

pub fn add_faults_beside_transport_changes(builder: &mut Builder) {
    builder.select_timeout(2500..8000);
    add_transport_changes(builder);
    let faults = generate_faults(builder.seed, &builder.scenario, Duration::from_millis(DURATION));
    builder.scenario.faults.extend(faults);
}
