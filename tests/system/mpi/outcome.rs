//! A rank that has not finalized successfully fails the launch of its site, after the checkpoints of the other ranks.

use crate::fixture::{Fixture, Mpi, Outcome, SITES};

pub const LONG_TIMEOUT: &str = "expect = 'fails'\nfailure_timeout = '10m'";

pub fn create_fixture(implementations: [Mpi; 2], source: &str) -> Fixture {
    let mut fixture = Fixture::new(implementations, source, &[]);
    fixture.timeout = "1m";
    fixture
}

pub fn get_exit_statuses(outcome: &Outcome) -> [i32; 2] {
    SITES.map(|site| outcome.get_exit_status(site))
}

/// Checks that both launches have failed, and that ranks 1 and 3 have first written their checkpoints.
#[track_caller]
fn expect_failure_after_checkpoints(fixture: &Fixture, mode: &str) -> Outcome {
    let outcome = fixture.run_program(LONG_TIMEOUT, &[mode]);
    assert!(!get_exit_statuses(&outcome).contains(&0), "{}", outcome.output);
    for name in ["checkpoint-1", "checkpoint-3"] {
        assert!(fixture.directory.path().join(name).exists(), "{name} is missing: {}", outcome.output);
    }
    outcome
}

test_libraries!(exit_without_finalize_and_ignored_error_fail_their_launches_after_the_checkpoints, |mpi| {
    let outcome = expect_failure_after_checkpoints(&create_fixture([mpi; 2], "unfinalized.c"), "exit");
    for rank in ["rank 0 of site ocean", "rank 2 of site atmosphere"] {
        let line = format!("{rank} ended with status 0, but did not finalize its run successfully");
        assert_eq!(outcome.count_lines(&line), 1, "{}", outcome.output);
    }
});

#[test]
fn crash_behind_a_script_fails_both_launches() {
    let mut fixture = create_fixture([Mpi::OpenMpi, Mpi::Mpich], "unfinalized.c");
    fixture.prologue = r#""$0" "$@"; echo copied; exit"#;
    let outcome = expect_failure_after_checkpoints(&fixture, "crash");
    assert_eq!(outcome.count_lines("copied"), 4, "{}", outcome.output);
}

test_libraries!(later_nonzero_status_of_a_program_is_that_of_its_launch, [open_mpi, mpich], |mpi| {
    let outcome = expect_failure_after_checkpoints(&create_fixture([mpi; 2], "unfinalized.c"), "own-status");
    // After an exit without finalize, Hydra kills every other process, and may report that signal, as it does natively.
    // It may also replace a status by its placeholder, the wait status 1, which it prints as a signal. An exit with 1 is none.
    let has_placeholder = outcome.count_lines("EXIT STRING: Hangup (signal 1)") == 1;
    let is_from_hydra = |statuses| mpi == Mpi::Mpich && (statuses == [9, 6] || (statuses == [1, 6] && has_placeholder));
    let is_expected = |statuses| statuses == [6, 6] || is_from_hydra(statuses);
    assert!(is_expected(get_exit_statuses(&outcome)), "{}", outcome.output);
});

/// Open MPI's launcher ends the other ranks at a nonzero exit, also after their finalize.
#[test]
fn wait_for_the_other_ranks_ends_after_the_failure_timeout() {
    let fixture = create_fixture([Mpi::OpenMpi; 2], "unfinalized.c");
    let outcome = fixture.run_program("expect = 'fails'\nfailure_timeout = '3s'", &["endless-checkpoint"]);
    assert_eq!(outcome.get_exit_status("atmosphere"), 1, "{}", outcome.output);
}

/// The launch should fail as soon as its other rank has ended. Nothing reports the exit of a rank that has finalized.
#[test]
fn known_issue_death_at_the_end_of_finalize_behind_a_script_delays_its_launcher() {
    let mut fixture = Fixture::new([Mpi::Mpich; 2], "late_death.c", &["-rdynamic"]);
    fixture.prologue = r#""$0" "$@"; touch "$FARLINK_SITE.ended"; exit"#;
    let outcome = fixture.run_program("failure_timeout = '5s'", &[]);
    assert_eq!(get_exit_statuses(&outcome), [1, 0], "{}", outcome.output);
    assert_eq!(outcome.count_lines("has finalized"), 3, "{}", outcome.output);
    let [end_time, exit_time] = ["ocean.ended", "ocean.exited"]
        .map(|name| fixture.directory.path().join(name).metadata().unwrap().modified().unwrap());
    let delay = exit_time.duration_since(end_time).unwrap();
    assert!(delay.as_secs() >= 5, "the launcher exited {delay:?} after its last rank");
}
