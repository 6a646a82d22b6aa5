//! Families with a coupled exchange of surface fields at 100 Gbps, through four relays a site with default settings.
//!
//! The exchange has a fifth of a kilometer-scale model's bytes, because the simulator computes every byte. A seed
//! still takes about 15 s.

use super::builder::Builder;
use super::cases::{NO_IMPAIRMENT, load_file};

const SCENARIO: &str = r#"
    compression = false
    site = [
        { name = "ocean", ranks = 24, relays = 4, ranks_per_node = 4, start_delay = "3s" },
        { name = "atmosphere", ranks = 24, relays = 4, ranks_per_node = 4, start_delay = "3s" },
    ]
    link = { rate = "100 Gbps" }
    workload = { exchanges = 1, bytes = "6 GB", return_bytes = "2.6 GB", shape = "surface-fields", control_messages = 400 }
"#;

/// Odd seeds have `shared` attachment.
fn create_job(builder: &mut Builder) {
    let attachment = ["direct", "shared"][builder.seed as usize % 2];
    load_file(builder, &format!("attachment = \"{attachment}\"{SCENARIO}"));
}

pub fn add_no_fault_at_100_gbps(builder: &mut Builder) {
    create_job(builder);
    builder.add_open_fault(NO_IMPAIRMENT, 0);
}

pub fn add_loss_at_100_gbps(builder: &mut Builder, probability: f64) {
    add_no_fault_at_100_gbps(builder);
    builder.scenario.link.loss = probability;
}

/// Applies `action` to a relay or a gateway, as `target_key` says, within the first 200 ms of the exchange. Seeds 0 and 1
/// take one of the site that sends more, the next two one of the other site, and so on.
pub fn add_relay_fault_at_100_gbps(builder: &mut Builder, action: &str, target_key: &str) {
    create_job(builder);
    let site = ["ocean", "atmosphere"][builder.seed as usize / 2 % 2];
    let (number, start) = (builder.draw_integer(1..=4), builder.draw_integer(50..200));
    builder.add_open_fault(&format!(r#"action = "{action}", {target_key} = "{site}-{number}", exchange = 1"#), start);
}
