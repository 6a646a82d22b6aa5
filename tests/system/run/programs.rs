//! A user's program instead of the built-in workload. Shell commands stand in for it.

use std::fs;
use std::process::Command;

use farlink_scenario::{Promise, Report};
use tempfile::TempDir;

use crate::{FARLINK, create_run_command, expect_report};

use crate::imitated_run::JOIN;

/// Returns a directory that holds a scenario, which has 4 + 4 ranks by default, and the command that runs it there.
fn create_fixture(scenario_text: &str) -> (TempDir, Command) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("scenario.toml");
    fs::write(&path, scenario_text).unwrap();
    let mut command = create_run_command(&[], &path);
    command.current_dir(&directory);
    (directory, command)
}

#[track_caller]
fn run_program(scenario_text: &str, arguments: &[&str], expected_code: i32) -> Report {
    let (_directory, mut command) = create_fixture(scenario_text);
    expect_report(command.args(arguments), expected_code)
}

#[track_caller]
fn assert_violation(report: &Report, expected_promise: Promise, expected_text: &str) {
    let (promise, violation) = report.check.find_first_violation().unwrap();
    assert!(promise == expected_promise && violation.message.contains(expected_text), "{promise:?}: {violation:?}");
}

#[test]
fn each_rank_runs_in_the_directory_of_its_site() {
    let (directory, mut command) = create_fixture("version = 1");
    let sites = ["ocean", "atmosphere"];
    sites.iter().for_each(|site| fs::create_dir(directory.path().join(site)).unwrap());
    expect_report(
        command.args([
            "--directory",
            "{site}",
            "--",
            "sh",
            "-c",
            &format!("{JOIN}; echo {{ranks}} $FARLINK_SITE | tee $FARLINK_RANK"),
        ]),
        0,
    );
    for (site, rank) in sites.iter().flat_map(|site| (0..4).map(move |rank| (site, rank))) {
        assert_eq!(fs::read_to_string(directory.path().join(format!("{site}/{rank}"))).unwrap(), format!("4 {site}\n"));
    }
}

#[test]
fn launcher_runs_once_for_each_site() {
    let (directory, mut command) = create_fixture("version = 1");
    let launcher = r#"sh -c 'for rank in $(seq 0 $(({ranks} - 1))); do FARLINK_RANK=$rank "$@"; done' launcher"#;
    expect_report(
        command.args(["--launcher", launcher, "--", "sh", "-c", &format!("{JOIN}; echo $FARLINK_RANK >> {{site}}")]),
        0,
    );
    for site in ["ocean", "atmosphere"] {
        assert_eq!(fs::read_to_string(directory.path().join(site)).unwrap(), "0\n1\n2\n3\n");
    }
}

#[test]
fn exit_statuses_are_compared_with_the_expected_outcome() {
    let failing_program = ["--", "sh", "-c", &format!("{JOIN}; [ {{site}}$FARLINK_RANK != atmosphere1 ] || exit 3")];
    let report = run_program("version = 1", &failing_program, 1);
    assert_violation(&report, Promise::ExpectedOutcome, "rank 5 ended with exit status: 3");
    run_program("expect = 'fails'", &failing_program, 0);
    let report = run_program("expect = 'fails'", &["--", "sh", "-c", JOIN], 1);
    assert_violation(&report, Promise::ExpectedOutcome, "no process failed");
}

#[test]
fn own_failure_of_a_program_is_not_called_a_violation() {
    let (directory, _) = create_fixture("version = 1");
    let mut command = Command::new(FARLINK);
    command.current_dir(&directory).args(["run", "scenario.toml", "--", "sh", "-c", &format!("{JOIN}; exit 3")]);
    let output = command.output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(
        text.trim_end().ends_with("ended with exit status: 3") && !text.to_lowercase().contains("violated"),
        "{text}"
    );
}

#[test]
fn summary_of_a_program_has_saved_bytes_and_no_link_floor() {
    let (_directory, mut command) = create_fixture("version = 1");
    let output = command.args(["--", "sh", "-c", &format!("{JOIN}; sleep 1")]).output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["summary"]["link_floor_seconds"].is_null(), "{}", report["summary"]);
    assert_eq!(report["summary"]["saved_bytes"], 0);
}

#[test]
fn rank_kill_spares_its_supervisor() {
    let (_directory, mut command) =
        create_fixture("[[fault]]\naction = 'kill'\nrank = 6\nfrom_launch = true\nat = '2s'");
    let report = expect_report(
        command.args([
            "--",
            "sh",
            "-c",
            &format!("{JOIN}; [ {{site}}$FARLINK_RANK != atmosphere2 ] || exec sleep 600"),
        ]),
        1,
    );
    assert_violation(&report, Promise::ExpectedOutcome, "rank 6 ended with exit status: 137");
}

#[test]
fn rank_that_starts_after_its_kill_is_killed() {
    let (directory, mut command) =
        create_fixture("[[fault]]\naction = 'kill'\nrank = 6\nfrom_launch = true\nat = '0s'");
    let launcher = r#"sleep 1; farlink=$1; shift 2; exec "$farlink" exec -n 4 "$@""#;
    std::fs::write(directory.path().join("launcher.sh"), launcher).unwrap();
    let script = format!("{JOIN}; [ {{site}}$FARLINK_RANK != atmosphere2 ] || exec sleep 600");
    let report = expect_report(command.args(["--launcher", "sh launcher.sh", "--", "sh", "-c", &script]), 1);
    assert_violation(&report, Promise::ExpectedOutcome, "exit status: 137");
}

#[test]
fn timeout_ends_a_program_that_hangs() {
    let (directory, _) = create_fixture("version = 1");
    let mut command = Command::new(FARLINK);
    command.current_dir(&directory).args(["run", "scenario.toml", "--json", "--timeout", "1s", "--", "sleep", "600"]);
    assert_violation(&expect_report(&mut command, 1), Promise::ErrorsNeverHangs, "still running");
}

#[test]
fn unsupported_scenarios_are_refused() {
    let cases = [
        ("[operations]", "farlink sim"),
        (
            "[[site]]\nname = 'a'\nranks = 1\nbyte_order = 'big'\n[[site]]\nname = 'b'\nranks = 1",
            "--big-endian-command",
        ),
    ];
    for (text, expected_error) in cases {
        let (_directory, mut command) = create_fixture(text);
        let output = command.output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && error.contains(expected_error), "{}: {error}", output.status);
    }
}

#[test]
fn failure_before_the_first_fault_is_not_the_expected_one() {
    let report =
        run_program("expect = 'fails'\n[[fault]]\naction = 'cut'\nat = '1s'", &["--", "sh", "-c", "exit 3"], 1);
    assert_violation(&report, Promise::ExpectedOutcome, "before the first one");
}

#[test]
fn job_that_never_joins_passes_no_scenario_with_faults() {
    let fault = "[[fault]]\naction = 'cut'\nat = '1s'";
    for (expected, arguments) in [("either", &["--", "false"][..]), ("survives", &["--launcher", "true", "--", "true"])]
    {
        let report = run_program(&format!("expect = '{expected}'\n{fault}"), arguments, 1);
        assert_violation(&report, Promise::ExpectedOutcome, "no relay saw the job join");
    }
}

#[test]
fn program_that_cannot_start_never_passes() {
    assert_violation(
        &run_program("expect = 'fails'", &["--", "./missing"], 1),
        Promise::ExpectedOutcome,
        "did not start",
    );
}

#[test]
fn every_process_of_a_paused_node_resumes() {
    let scenario = "site = [{ name = 'a', ranks = 2, ranks_per_node = 2 }, { name = 'b', ranks = 1 }]
        fault = [{ action = 'pause', node = 0, from_launch = true, at = '1s', duration = '300ms' }]";
    let (directory, _) = create_fixture(scenario);
    let mut command = Command::new(FARLINK);
    command.current_dir(&directory).args(["run", "scenario.toml", "--json", "--timeout", "20s", "--"]);
    expect_report(command.args(["sh", "-c", &format!("{JOIN}; sleep 3")]), 0);
}

/// The exchange takes 36 s, which is more than the link's own rate would allow for.
#[test]
fn exchange_that_max_rate_slows_is_no_hang() {
    let scenario = "failure_timeout = '1s'
        link = { rate = '10 Gbps', max_rate = '10 Mbps' }
        workload = { exchanges = 1, bytes = '45 MB', control_messages = 0 }";
    run_program(scenario, &[], 0);
}

/// Each blocked request to end a drain would add 0.5 s to every step of the schedule, so the cuts would take over 10 s.
#[test]
fn drain_that_ends_during_a_lan_cut_does_not_prolong_the_cut() {
    let scenario = "site = [{ name = 'a', ranks = 2, relays = 3 }, { name = 'b', ranks = 2, relays = 3 }]
        link = { rate = '50 Mbps' }
        workload = { exchanges = 6, bytes = '4 MB' }
        fault = [
            { action = 'cut_lan', gateway = 'all', at = '1s', duration = '1s' },
            { action = 'drain', relay = 'all', at = '500ms', duration = '700ms' },
        ]";
    let report = run_program(scenario, &[], 0);
    assert_eq!(report.faults.len(), 12);
    for fault in &report.faults {
        assert!((fault.end.unwrap() - fault.begin).as_secs() < 5, "{fault:?}");
    }
}
