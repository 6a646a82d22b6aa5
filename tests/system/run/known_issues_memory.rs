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

#[test]
fn relay_memory_below_the_minimum_is_refused_before_the_start() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("scenario.toml");
    fs::write(&path, SCENARIO).unwrap();
    let output = create_run_command(&[], &path).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(stderr.contains("relay_memory = 16 MiB is below the 32 MiB"), "{stderr}");
    assert_eq!((output.status.code(), output.stdout.len()), (Some(2), 0), "{stderr}");
}
