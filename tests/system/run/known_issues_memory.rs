//! Relays with a small `relay_memory`. The test named `known_issue_` passes only while its defect shows.

use std::fs;

use farlink_scenario::Promise;
use tempfile::TempDir;

use crate::{create_run_command, expect_report};

const SCENARIO: &str = "relay_memory = '16 MiB'
link = { rate = '1 Gbps', round_trip = '45ms' }
workload = { exchanges = 2, bytes = '100 MB', pairs = 16 }";

#[test]
fn relay_stays_within_a_small_relay_memory() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("scenario.toml");
    for relay_memory in ["24 MiB", "32 MiB"] {
        fs::write(&path, SCENARIO.replace("16 MiB", relay_memory)).unwrap();
        expect_report(&mut create_run_command(&[], &path), 0);
    }
}

/// A relay should stay within every `relay_memory` that the job file accepts.
#[test]
fn known_issue_relay_exceeds_the_least_relay_memory() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("scenario.toml");
    fs::write(&path, SCENARIO).unwrap();
    let report = expect_report(&mut create_run_command(&[], &path), 1);
    for promise_result in &report.check.promise_results {
        assert_eq!(
            promise_result.violation_count > 0,
            promise_result.promise == Promise::BoundedMemory,
            "{promise_result:?}"
        );
        assert!(
            promise_result.violations.iter().all(|violation| violation.message.starts_with("relay ")),
            "{promise_result:?}"
        );
    }
}
