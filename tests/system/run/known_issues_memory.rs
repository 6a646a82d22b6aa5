//! Relays with a small `relay_memory`.

use std::fs;

use tempfile::TempDir;

use crate::{create_run_command, expect_report};

const SCENARIO: &str = "relay_memory = '16 MiB'
link = { rate = '1 Gbps', round_trip = '45ms' }
workload = { exchanges = 2, bytes = '100 MB', pairs = 16 }";

#[test]
fn relay_stays_within_a_small_relay_memory() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("scenario.toml");
    for relay_memory in ["32 MiB", "40 MiB"] {
        fs::write(&path, SCENARIO.replace("16 MiB", relay_memory)).unwrap();
        expect_report(&mut create_run_command(&[], &path), 0);
    }
}
