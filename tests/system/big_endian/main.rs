//! s390x ranks and relays under QEMU against x86-64 ones, across relay kills. `.ci/big-endian` builds the programs,
//! puts them in `FARLINK_PROGRAM_DIRECTORY` and runs these tests.

use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use farlink_scenario::{Promise, Report};
use tempfile::NamedTempFile;

/// The sites are named after their ranks' byte order, which selects the program that each runs. One relay of each
/// architecture dies in mid-transfer.
fn create_scenario(big_site_relay_order: &str, compression: bool) -> String {
    let little_site_relay_order = if big_site_relay_order == "big" { "little" } else { "big" };
    format!(
        r#"
        failure_timeout = "1m"
        compression = {compression}
        link = {{ rate = "40 Mbps", round_trip = "45ms" }}
        workload = {{ exchanges = 4, bytes = "4 MB", pairs = 4, control_messages = 100 }}
        site = [
            {{ name = "big", ranks = 3, byte_order = "big", relay_byte_order = "{big_site_relay_order}" }},
            {{ name = "little", ranks = 3, relay_byte_order = "{little_site_relay_order}" }},
        ]
        fault = [
            {{ action = "kill", relay = "big-1", exchange = 2, progress = 0.4 }},
            {{ action = "kill", relay = "little-2", exchange = 3, progress = 0.4 }},
        ]
        "#
    )
}

/// Returns the report and the program's output, after checking that every promise held and every fault happened.
fn run_scenario(scenario: &str, arguments: &[&str]) -> (Report, String) {
    let directory =
        PathBuf::from(env::var_os("FARLINK_PROGRAM_DIRECTORY").expect("run these tests with .ci/big-endian"));
    let scenario_file = NamedTempFile::new().unwrap();
    fs::write(&scenario_file, scenario).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_farlink"));
    command.current_dir(&directory).args(["run", "--json", "--timeout", "5m"]).arg(scenario_file.path());
    let output =
        command.arg("--big-endian-command").arg(directory.join("farlink-big")).args(arguments).output().unwrap();
    let log = String::from_utf8_lossy(&output.stderr).into_owned();
    let report: Report = serde_json::from_slice(&output.stdout).unwrap_or_else(|error| panic!("{error}\n{log}"));
    assert!(output.status.success(), "{:#?}\n{log}", report.check);
    assert_eq!(report.faults.len(), report.scenario.faults.len(), "{:?}", report.pending_faults);
    (report, log)
}

fn run_program(scenario: &str, arguments: &[&str]) -> (Report, String) {
    let (report, log) = run_scenario(scenario, arguments);
    let counts = ["verified big-endian", "verified little-endian"].map(|line| log.matches(line).count());
    assert_eq!(counts, [3, 3], "{log}");
    (report, log)
}

#[track_caller]
fn assert_relays_converted(report: &Report) {
    assert!(report.measurements.counters["relay_converted_bytes"] > 1_000_000, "{:#?}", report.measurements.counters);
}

/// Adds up the ranks' `NAME=VALUE` words.
fn sum_counter(log: &str, name: &str) -> u64 {
    let values = log.split_whitespace().filter_map(|word| word.strip_prefix(name)?.strip_prefix('='));
    values.map(|value| value.parse::<u64>().unwrap()).sum()
}

#[test]
fn the_exchange_keeps_every_promise() {
    let (report, _) = run_scenario(&create_scenario("big", true), &[]);
    assert_relays_converted(&report);
    let promise_result = report
        .check
        .promise_results
        .iter()
        .find(|promise_result| promise_result.promise == Promise::BitExactValues)
        .unwrap();
    assert!(promise_result.checked_count > 100, "{promise_result:?}");
    assert!(report.faults.iter().all(|fault| fault.hit_traffic == Some(true)), "{:#?}", report.faults);
}

#[test]
fn rust_values_are_exact_with_compression() {
    let (report, log) = run_program(&create_scenario("big", true), &["--", "./rust-{site}"]);
    assert_relays_converted(&report);
    assert!(sum_counter(&log, "resent_bytes") > 0 && sum_counter(&log, "saved_bytes") > 0, "{log}");
    for byte_order in ["big", "little"] {
        let lines: Vec<_> =
            log.lines().filter(|line| line.contains(&format!("verified {byte_order}-endian"))).collect();
        assert!(sum_counter(&lines.join(" "), "predicted_bytes") > 1_000_000, "{log}");
    }
}

#[test]
fn rust_values_are_exact_through_relays_of_the_other_byte_order() {
    let (report, log) = run_program(&create_scenario("little", false), &["--", "./rust-{site}"]);
    assert_relays_converted(&report);
    assert!(sum_counter(&log, "resent_bytes") > 0 && sum_counter(&log, "saved_bytes") == 0, "{log}");
}

/// Big-endian MPI ranks convert their own values, so relays convert nothing here.
#[test]
fn mpi_values_are_exact() {
    run_program(&create_scenario("big", true), &["--launcher", "mpiexec.mpich -n {ranks}", "--", "./values-{site}"]);
}

#[test]
fn mpi_test_programs_pass_with_one_big_endian_site() {
    let scenario = r#"
        failure_timeout = "1m"
        unsupported_calls = "return"
        link = { rate = "1 Gbps", round_trip = "2ms" }
        site = [{ name = "big", ranks = 2, byte_order = "big" }, { name = "little", ranks = 2 }]
    "#;
    for name in ["point_to_point", "datatypes", "communicators", "collectives", "topologies"] {
        let (_, log) =
            run_scenario(scenario, &["--launcher", "mpiexec.mpich -n {ranks}", "--", &format!("./{name}-{{site}}")]);
        assert_eq!(log.matches(" passed").count(), 4, "{name}: {log}");
        assert!(name != "datatypes" || log.matches("refused long doubles").count() == 4, "{log}");
    }
}
