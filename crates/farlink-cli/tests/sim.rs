//! `farlink sim`.

use std::process::{Command, Output};

use serde_json::Value;

fn run_sim(arguments: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_farlink")).arg("sim").args(arguments).output().unwrap()
}

fn read_json(arguments: &[&str]) -> Value {
    let output = run_sim(arguments);
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn trace_hash_depends_only_on_the_seed() {
    let read_hash = |seed| read_json(&["--seed", seed, "--json"])["trace_hash"].as_str().unwrap().to_owned();
    assert_eq!(read_hash("7"), read_hash("7"));
    assert_ne!(read_hash("7"), read_hash("8"));
}

#[test]
fn seed_range_excludes_its_end() {
    assert_eq!(read_json(&["--seeds", "3..8", "--json"])["seed_count"], 5);
    assert_eq!(run_sim(&["--seeds", "8..8"]).status.code(), Some(2));
}

#[test]
fn exit_status_separates_a_violation_from_a_bad_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("scenario.toml");
    let run_file = |text: &str| {
        std::fs::write(&path, text).unwrap();
        run_sim(&[path.to_str().unwrap()])
    };
    assert_eq!(
        run_file("expect = \"fails\"\n[link]\nrate = \"10 Mbps\"\n[operations]\nmessages = 1").status.code(),
        Some(1)
    );
    let output = run_file("\nexpect = \"succeeds\"");
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("scenario.toml: line 2"), "{output:?}");
}
