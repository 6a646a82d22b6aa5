//! A rank that has not finalized successfully fails the launch of its site, after the checkpoints of the other ranks.

use crate::fixture::{Fixture, Mpi, Outcome, SITES};

pub const LONG_TIMEOUT: &str = "expect = 'fails'\nfailure_timeout = '10m'";
const SHORT_TIMEOUT: &str = "expect = 'fails'\nfailure_timeout = '3s'";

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

/// Hydra's status 9 would hide a kill of the program, so a script records the program's own status.
#[test]
fn program_with_a_later_nonzero_status_is_not_killed_under_mpich() {
    let mut fixture = create_fixture([Mpi::Mpich; 2], "unfinalized.c");
    fixture.prologue = r#""$0" "$@"; status=$?; echo $status > "status-$FARLINK_SITE-$PMI_RANK"; exit $status"#;
    let outcome = expect_failure_after_checkpoints(&fixture, "own-status");
    for site in SITES {
        let status = std::fs::read_to_string(fixture.directory.path().join(format!("status-{site}-1")));
        assert_eq!(status.ok().as_deref(), Some("6\n"), "{site}: {}", outcome.output);
    }
}

/// Open MPI's launcher ends the other ranks at a nonzero exit, also after their finalize.
#[test]
fn wait_for_the_other_ranks_ends_after_the_checkpoint_timeout() {
    let mut fixture = create_fixture([Mpi::OpenMpi; 2], "unfinalized.c");
    // The arguments are `farlink exec --site SITE --config FILE` and the program.
    let script =
        r#"{ echo 'checkpoint_timeout = "9s"'; cat "$6"; } > job-$$.toml; exec "${@:1:5}" job-$$.toml "${@:7}""#;
    std::fs::write(fixture.directory.path().join("timeout.sh"), script).unwrap();
    fixture.wrapper = "bash timeout.sh";
    let start_time = std::time::Instant::now();
    let outcome = fixture.run_program(SHORT_TIMEOUT, &["endless-checkpoint"]);
    // Without a finalize, the wait would take failure_timeout + 3 s, which is 6 s.
    assert_eq!(outcome.count_lines("have ended, or after 9s"), 1, "{}", outcome.output);
    assert!(start_time.elapsed().as_secs() >= 9, "{}", outcome.output);
    assert_eq!(outcome.get_exit_status("atmosphere"), 1, "{}", outcome.output);
}

#[test]
fn checkpoint_outlasts_the_failure_timeout_after_another_rank_has_finalized_and_exited() {
    let fixture = create_fixture([Mpi::OpenMpi; 2], "unfinalized.c");
    let outcome = fixture.run_program(SHORT_TIMEOUT, &["long-checkpoint"]);
    assert!(fixture.directory.path().join("checkpoint-3").exists(), "{}", outcome.output);
    assert_eq!(outcome.get_exit_status("atmosphere"), 1, "{}", outcome.output);
}

/// The last rank crashes after a restart, which repeats because the time of its finalize varies.
#[test]
fn wait_for_a_crashed_rank_ends_after_a_restart_of_the_relay() {
    let mut fixture = create_fixture([Mpi::Mpich; 2], "unfinalized.c");
    fixture.site_keys = "relays = 1";
    let restart = "[[fault]]\naction = 'restart'\nrelay = 'atmosphere-1'\nat = '3s'\nperiod = '4s'\nrepeat = 10";
    let outcome = fixture.run_program(&format!("{SHORT_TIMEOUT}\n{restart}"), &["crashed-checkpoint"]);
    assert_ne!(outcome.get_exit_status("atmosphere"), 0, "{}", outcome.output);
}

#[test]
fn exit_without_finalize_after_an_error_waits_only_for_the_failure_timeout() {
    let output = create_fixture([Mpi::OpenMpi; 2], "unfinalized.c").run_program(SHORT_TIMEOUT, &["no-finalize"]).output;
    let is_notice =
        |line: &str| line.contains("of site atmosphere ended with status 0") && line.ends_with("or after 6s");
    assert!(output.lines().any(is_notice), "{output}");
}

// Hydra loses a status only if it reaps the process late, so one run may not show that.
test_libraries!(failed_launch_has_a_nonzero_status_after_a_signal_for_hydra, [mpich, mpich_5], |mpi| {
    let fixture = create_fixture([mpi; 2], "signaled_launcher.c");
    for mode in ["default", "default", "exit", "exit", "finalize", "finalize"] {
        let outcome = fixture.run_program(LONG_TIMEOUT, &[mode]);
        let statuses = get_exit_statuses(&outcome);
        assert!(statuses[0] != 0 && (statuses[1] == 0) == (mode == "finalize"), "{mode}: {}", outcome.output);
    }
});

/// Runs `signaled_launcher.c` behind `script`. Each site has one rank, so no other status can replace a lost one.
fn run_signaled_wrapper(script: &str, mode: &str) -> Outcome {
    let mut fixture = create_fixture([Mpi::Mpich; 2], "signaled_launcher.c");
    std::fs::write(fixture.directory.path().join("wrapper.sh"), format!("trap : TERM\n{script}")).unwrap();
    (fixture.wrapper, fixture.rank_counts) = ("bash wrapper.sh", [1, 1]);
    fixture.run_program(LONG_TIMEOUT, &[mode])
}

#[test]
fn failed_launch_with_redirected_output_has_a_nonzero_status_after_a_signal_for_hydra() {
    let scripts = [r#"exec "$@" > $$.log 2>&1"#, r#"set -o pipefail; "$@" 2>&1 | (trap '' TERM; tee $$.log)"#];
    for script in scripts.repeat(3) {
        let outcome = run_signaled_wrapper(script, "exit");
        assert_eq!(outcome.get_exit_status("ocean"), 3, "{script}: {}", outcome.output);
    }
}

#[test]
fn launch_whose_exec_is_killed_has_a_nonzero_status_after_a_signal_for_hydra() {
    for _ in 0..3 {
        let outcome = run_signaled_wrapper(r#"exec "$@""#, "kill");
        assert_ne!(outcome.get_exit_status("ocean"), 0, "{}", outcome.output);
    }
}

/// The launch should exit with 3. The wrapper closes its pipes early, so that the proxy always loses the race.
#[test]
fn known_issue_slow_wrapper_loses_its_status_after_a_signal_for_hydra() {
    let script = r#""$@"; code=$?; sleep 4
        for number in {1..99}; do [ $number = $PMI_FD ] || eval "exec $number>&-"; done
        sleep 2; exit $code"#;
    let outcome = run_signaled_wrapper(script, "exit");
    assert!(outcome.get_exit_status("ocean") == 0 && outcome.get_exit_status("atmosphere") != 0, "{}", outcome.output);
}

/// Both launches should fail. This launcher ignores the statuses of its ranks, and their aborts.
#[test]
fn known_issue_launcher_with_recovery_exits_with_zero_after_an_abort() {
    let mut fixture = create_fixture([Mpi::OpenMpi; 2], "failures.c");
    fixture.launcher_options = "--enable-recovery";
    let outcome = fixture.run_program(LONG_TIMEOUT, &["abort", "7", "receive"]);
    assert_eq!(outcome.count_lines("MPI_Abort was called with code 7"), 1, "{}", outcome.output);
    assert_eq!(get_exit_statuses(&outcome), [0, 0], "{}", outcome.output);
}

/// Both launches should have the same outcome.
#[test]
fn known_issue_death_in_the_native_finalize_fails_only_its_site() {
    let outcome = create_fixture([Mpi::OpenMpi; 2], "finalize.c").run_program(LONG_TIMEOUT, &["native", "late-kill"]);
    assert!(matches!(get_exit_statuses(&outcome), [1..=255, 0]), "{}", outcome.output);
}

/// The launch should fail as soon as its other rank has ended. Nothing reports the exit of a rank that has finalized.
#[test]
fn known_issue_death_at_the_end_of_finalize_behind_a_script_delays_its_launcher() {
    let mut fixture = Fixture::new([Mpi::Mpich; 2], "late_death.c", &["-rdynamic"]);
    fixture.prologue = r#""$0" "$@"; touch "$FARLINK_SITE.ended"; exit"#;
    let outcome = fixture.run_program("failure_timeout = '5s'", &[]);
    assert_eq!(get_exit_statuses(&outcome), [1, 0], "{}", outcome.output);
    assert_eq!(outcome.count_lines("has finalized"), 3, "{}", outcome.output);
    let delay = measure_launcher_delay(&fixture);
    assert!(delay.as_secs() >= 5, "the launcher exited {delay:?} after its last rank");
}

/// The launch should fail as soon as its ranks have ended. Only a relay can tell one `exec` of the others.
#[test]
fn known_issue_failed_launch_without_relays_outlasts_its_ranks() {
    let mut fixture = create_fixture([Mpi::Mpich; 2], "failures.c");
    fixture.prologue = r#""$0" "$@"; touch "$FARLINK_SITE.ended"; exit"#;
    fixture.site_keys = "relays = 1";
    let scenario_head = "failure_timeout = '3s'\n[[fault]]\naction = 'kill'\nrelay = 'ocean-1'\nat = '5s'";
    let outcome = fixture.run_program(scenario_head, &["survive"]);
    assert_eq!(outcome.get_exit_status("ocean"), 1, "{}", outcome.output);
    let delay = measure_launcher_delay(&fixture);
    assert!(delay.as_secs() >= 5, "the launcher exited {delay:?} after its last rank");
}

/// Returns the time from the file `ocean.ended` to the exit of that site's launcher.
fn measure_launcher_delay(fixture: &Fixture) -> std::time::Duration {
    let [end_time, exit_time] = ["ocean.ended", "ocean.exited"]
        .map(|name| fixture.directory.path().join(name).metadata().unwrap().modified().unwrap());
    exit_time.duration_since(end_time).unwrap()
}
