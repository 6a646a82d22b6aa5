//! Aborts, deaths and cuts. Without a cut, `failure_timeout` is longer than the test, so no test waits for it.

use std::time::Duration;

use crate::fixture::{Fixture, Mpi, Outcome, SITES};

const LONG_TIMEOUT: &str = "expect = 'fails'\nfailure_timeout = '10m'";
const CUT: &str = "failure_timeout = '3s'\n[[fault]]\naction = 'cut'\nsites = ['ocean', 'atmosphere']\nat = '5s'";

fn create_fixture() -> Fixture {
    Fixture::new([Mpi::OpenMpi, Mpi::Mpich], "failures.c", &[])
}

/// Checks that each site failed, and explained it in exactly one line, which contains its entry of `reasons`.
#[track_caller]
fn expect_failure(outcome: &Outcome, reasons: [&str; 2]) {
    for (site, reason) in SITES.iter().zip(reasons) {
        let lines: Vec<_> =
            outcome.output.lines().filter(|line| line.contains(&format!("farlink: site {site:?}: "))).collect();
        assert!(lines.len() == 1 && lines[0].contains(reason), "{}", outcome.output);
        assert_ne!(outcome.get_exit_status(site), 0, "{}", outcome.output);
    }
}

fn count_checkpoints(fixture: &Fixture) -> usize {
    (0..4)
        .filter(|rank| std::fs::remove_file(fixture.directory.path().join(format!("checkpoint-{rank}"))).is_ok())
        .count()
}

#[test]
fn abort_on_a_site_local_communicator_ends_both_sites_within_two_seconds() {
    let fixture = create_fixture();
    for (code, expected_status, state) in
        [("7", 7, "receive"), ("0", 1, "receive"), ("7", 7, "native"), ("0", 1, "native")]
    {
        let outcome = fixture.run_program(LONG_TIMEOUT, &["abort", code, state]);
        let reasons = [
            format!("rank 1: MPI_Abort was called with code {code}"),
            format!("rank 1 aborted the job with code {code}"),
        ];
        expect_failure(&outcome, [&reasons[0], &reasons[1]]);
        assert_eq!(outcome.get_exit_status("ocean"), expected_status);
        let get_time = |name| fixture.directory.path().join(name).metadata().unwrap().modified().unwrap();
        let delay = get_time("atmosphere.exited").duration_since(get_time("checkpoint-1")).unwrap();
        assert!(delay < Duration::from_secs(2), "{delay:?}: {}", outcome.output);
    }
}

#[test]
fn fatal_native_error_ends_both_sites() {
    expect_failure(&create_fixture().run_program(LONG_TIMEOUT, &["native-error"]), ["MPI_ERR_RANK", "rank 1 aborted"]);
}

/// The connection is refused under `MPI_ERRORS_RETURN`, and is still fatal: its other end would wait forever.
#[test]
fn unsupported_call_is_named() {
    let fixture = create_fixture();
    for (mode, function) in [("refusal", "MPI_Win_create"), ("connection", "MPI_Comm_connect")] {
        let outcome = fixture.run_program(LONG_TIMEOUT, &[mode]);
        let line = format!("{function} failed: not supported on a communicator that spans sites");
        assert_ne!(outcome.count_lines(&line), 0, "{}", outcome.output);
        assert!(SITES.iter().all(|site| outcome.get_exit_status(site) != 0));
    }
}

#[test]
fn exit_without_finalize_ends_the_other_site() {
    let outcome = expect_exit_without_finalize(&create_fixture());
    assert_eq!(outcome.get_exit_status("ocean"), 3, "{}", outcome.output);
}

pub fn expect_exit_without_finalize(fixture: &Fixture) -> Outcome {
    let outcome = fixture.run_program("failure_timeout = '10m'", &["exit"]);
    assert_eq!(outcome.exit_code, Some(1), "{}", outcome.output);
    let mut directories =
        std::fs::read_dir("/proc").unwrap().flat_map(|process| process?.path().join("cwd").read_link());
    assert!(!directories.any(|directory| directory == fixture.directory.path()), "a process remains");
    // An ocean rank prints the line for its site only if it learns of the other's exit before its own.
    let [ocean_count, atmosphere_count] = SITES.map(|site| outcome.count_lines(&format!("site {site:?}: rank ")));
    assert!(ocean_count <= 1 && atmosphere_count == 1, "{}", outcome.output);
    assert_eq!(outcome.count_lines("ended without finalizing"), ocean_count + atmosphere_count, "{}", outcome.output);
    assert_ne!(outcome.count_lines("ended without finalizing (exit status: 3)"), 0, "{}", outcome.output);
    assert!(SITES.iter().all(|site| outcome.get_exit_status(site) != 0), "{}", outcome.output);
    outcome
}

#[test]
fn finalize_reports_a_rank_that_dies_meanwhile() {
    let outcome = create_fixture().run_program(LONG_TIMEOUT, &["finalize"]);
    assert_eq!(outcome.count_lines("site \"ocean\": rank 3 ended without finalizing"), 1, "{}", outcome.output);
    assert!(SITES.iter().all(|site| outcome.get_exit_status(site) != 0));
}

#[test]
fn paused_rank_ends_a_site_that_waits_for_it_in_the_native_library() {
    let outcome = create_fixture().run_program("expect = 'fails'\nfailure_timeout = '3s'", &["pause"]);
    expect_failure(&outcome, ["rank 2"; 2]);
}

#[test]
fn cut_ends_both_sites_with_one_line_each() {
    expect_failure(&create_fixture().run_program(CUT, &["exchange"]), ["failure_timeout"; 2]);
}

#[test]
fn errors_return_lets_each_model_write_a_checkpoint() {
    let fixture = create_fixture();
    let outcome = fixture.run_program(CUT, &["survive"]);
    assert_eq!(count_checkpoints(&fixture), 4, "{}", outcome.output);
    assert!(SITES.iter().all(|site| outcome.get_exit_status(site) == 0), "{}", outcome.output);
}

#[test]
fn abort_signal_triggers_a_checkpoint_before_the_abort() {
    let mut fixture = create_fixture();
    fixture.prologue = r#"job=$PWD/job-$$.toml
        { echo 'abort_signal = "SIGUSR1"'; echo 'abort_grace_period = "6s"'; grep -v ^abort_ "$FARLINK_CONFIG"; } > "$job"
        export FARLINK_CONFIG="$job""#;
    let outcome = fixture.run_program(CUT, &["signal"]);
    expect_failure(&outcome, ["failure_timeout"; 2]);
    assert_eq!(count_checkpoints(&fixture), 4, "{}", outcome.output);
}

fn create_recovery_fixture() -> Fixture {
    let mut fixture = Fixture::new([Mpi::OpenMpi; 2], "constructors.c", &["-rdynamic"]);
    fixture.launcher_options = "--enable-recovery";
    fixture
}

#[track_caller]
fn expect_survivors(constructors: &[&str], time: &str) {
    let fixture = create_recovery_fixture();
    for constructor in constructors {
        let outcome = fixture.run_program(LONG_TIMEOUT, &[constructor, time]);
        assert_eq!(count_checkpoints(&fixture), 3, "{constructor}: {}", outcome.output);
    }
}

#[test]
fn survivors_return_from_a_constructor_that_a_dead_rank_never_entered() {
    expect_survivors(&["dup", "split", "intercommunicator", "leader"], "before");
}

#[test]
fn survivors_return_from_a_constructor_that_a_death_fails_at_only_some() {
    expect_survivors(&["dup", "split"], "after");
}

#[test]
fn death_inside_the_native_creation_ends_only_the_ranks_that_are_in_it() {
    let fixture = create_recovery_fixture();
    for constructor in ["dup", "split", "intercommunicator"] {
        let outcome = fixture.run_program(LONG_TIMEOUT, &[constructor, "native"]);
        assert_eq!(outcome.count_lines("rank 2: cannot return from the creation"), 1, "{}", outcome.output);
        assert_eq!(count_checkpoints(&fixture), 2, "{constructor}: {}", outcome.output);
    }
}
