//! `farlink run` with real relays, ranks and links. The tests need root, or user namespaces and a usable
//! `/dev/net/tun`.

mod cleanup;
#[path = "../common/imitated_run.rs"]
mod imitated_run;
mod known_issues_memory;
mod privileges;
mod programs;
mod scenarios;
mod wall_clock;

use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use farlink_scenario::{Promise, Report};

const FARLINK: &str = env!("CARGO_BIN_EXE_farlink");

fn get_scenario_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn get_scenario_path(name: &str) -> PathBuf {
    get_scenario_directory().join(format!("{name}.toml"))
}

/// Returns `farlink run --json SCENARIO`, started through the words of `wrapper`.
fn create_run_command(wrapper: &[&str], scenario_path: &Path) -> Command {
    let words = [wrapper, &[FARLINK, "run", "--json", "--timeout", "3m"]].concat();
    let mut command = Command::new(words[0]);
    command.args(&words[1..]).arg(scenario_path);
    command
}

/// Runs `command`, and returns its report after checking the exit code.
#[track_caller]
fn expect_report(command: &mut Command, expected_code: i32) -> Report {
    let Output { status, stdout, stderr } = command.output().unwrap();
    let stderr = String::from_utf8_lossy(&stderr);
    let report: Report = serde_json::from_slice(&stdout).unwrap_or_else(|error| panic!("{status}: {error}\n{stderr}"));
    let violations: Vec<_> =
        report.check.promise_results.iter().flat_map(|promise_result| &promise_result.violations).collect();
    assert_eq!(status.code(), Some(expected_code), "{}: {violations:#?}\n{stderr}", report.scenario.name);
    report
}

fn get_checked_count(report: &Report, promise: Promise) -> u64 {
    report.check.promise_results.iter().find(|promise_result| promise_result.promise == promise).unwrap().checked_count
}
