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
            format!("rank 1 of site \"ocean\" aborted the job with code {code}"),
        ];
        expect_failure(&outcome, [&reasons[0], &reasons[1]]);
        assert_eq!(outcome.get_exit_status("ocean"), expected_status);
        let get_time = |name| fixture.directory.path().join(name).metadata().unwrap().modified().unwrap();
        let delay = get_time("atmosphere.exited").duration_since(get_time("checkpoint-1")).unwrap();
        assert!(delay < Duration::from_secs(2), "{delay:?}: {}", outcome.output);
    }
}

// Hydra reports the signal with which it ends the remaining ranks, unless one of them has asked for an abort.
test_libraries!(other_site_exits_with_the_abort_code, |mpi| {
    let fixture = Fixture::new([mpi; 2], "failures.c", &[]);
    for state in ["receive", "native", "native", "native"] {
        let outcome = fixture.run_program(LONG_TIMEOUT, &["abort", "7", state]);
        assert_eq!(SITES.map(|site| outcome.get_exit_status(site)), [7, 7], "{}", outcome.output);
    }
});

/// Returns the sites' exit statuses after an abort with 7, during which their launchers are stopped for `delay_ms`.
fn abort_with_stalled_launchers(mpi: Mpi, delay_ms: &str) -> ([i32; 2], String) {
    let outcome = Fixture::new([mpi; 2], "stalled_launcher.c", &[]).run_program(LONG_TIMEOUT, &[delay_ms]);
    (SITES.map(|site| outcome.get_exit_status(site)), outcome.output)
}

test_libraries!(short_stall_of_the_launcher_keeps_the_abort_code, [intel], |mpi| {
    let (statuses, output) = abort_with_stalled_launchers(mpi, "300");
    assert_eq!(statuses, [7, 7], "{output}");
});

// The statuses should be 7. A native run has the same defect.
test_libraries!(known_issue_long_stall_of_the_launcher_replaces_the_abort_code, [intel], |mpi| {
    let (statuses, output) = abort_with_stalled_launchers(mpi, "6000");
    assert_eq!(statuses, [128 + libc::SIGPIPE; 2], "{output}");
});

test_libraries!(site_that_ignores_errors_exits_with_the_abort_code, |mpi| {
    let fixture = Fixture::new([mpi; 2], "returned_abort.c", &[]);
    for arguments in [&["finalize"][..], &[]] {
        let outcome = fixture.run_program(LONG_TIMEOUT, arguments);
        assert_eq!(SITES.map(|site| outcome.get_exit_status(site)), [7, 7], "{arguments:?}: {}", outcome.output);
    }
});

test_libraries!(exchange_does_not_wait_for_its_send_after_a_failure, [open_mpi, mpich], |mpi| {
    for function in ["separate", "replace", "interior"] {
        let fixture = Fixture::new([mpi; 2], "exchange_after_failure.c", &[]);
        let outcome = fixture.run_program(&format!("{LONG_TIMEOUT}\n{}", crate::SMALL_BUDGETS), &[function]);
        assert!(count_checkpoints(&fixture) == 2 && !outcome.output.contains(": failed: "), "{}", outcome.output);
    }
});

#[test]
fn known_issue_exchanges_after_a_failure_are_copied_beyond_the_budgets() {
    let fixture = Fixture::new([Mpi::OpenMpi; 2], "sends_after_failure.c", &[]);
    let outcome = fixture.run_program(&format!("{LONG_TIMEOUT}\n{}", crate::SMALL_BUDGETS), &["copies"]);
    let has_symptom = outcome.output.contains("the copies exceed the budgets");
    assert!(has_symptom && !outcome.output.contains(": failed: "), "{}", outcome.output);
    assert_eq!(count_checkpoints(&fixture), 2, "{}", outcome.output);
}

#[test]
fn exchange_among_survivors_keeps_its_flow_control() {
    let fixture = Fixture::new([Mpi::Mpich; 2], "exchange_among_survivors.c", &[]);
    let sites =
        "site = [{ name = 'ocean', ranks = 2 }, { name = 'atmosphere', ranks = 1 }, { name = 'ice', ranks = 1 }]";
    let scenario = format!("{LONG_TIMEOUT}\n{}\n{sites}", crate::SMALL_BUDGETS);
    std::fs::write(fixture.directory.path().join("scenario.toml"), scenario).unwrap();
    let launcher = format!("{} -np {{ranks}}", Mpi::Mpich.get_launcher());
    let output = std::process::Command::new(env!("CARGO_BIN_EXE_farlink"))
        .args(["run", "scenario.toml", "--timeout", "1m", "--launcher", &launcher, "--", "./ocean"])
        .current_dir(&fixture.directory)
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(text.contains("the exchange has waited"), "{text}");
}

#[track_caller]
fn expect_checkpoints_after_failure(mpi: Mpi, mode: &str) {
    let fixture = Fixture::new([mpi; 2], "calls_after_failure.c", &[]);
    let outcome = fixture.run_program(LONG_TIMEOUT, &[mode]);
    assert!(count_checkpoints(&fixture) == 2 && !outcome.output.contains(": failed: "), "{mode}: {}", outcome.output);
}

test_libraries!(communicators_of_a_failed_duplication_may_be_freed, [open_mpi, mpich, open_mpi_5], |mpi| {
    expect_checkpoints_after_failure(mpi, "free-parent");
    expect_checkpoints_after_failure(mpi, "free-duplicate");
});

test_libraries!(
    duplication_that_only_one_rank_starts_before_a_failure_permits_a_checkpoint,
    [open_mpi, mpich],
    |mpi| {
        expect_checkpoints_after_failure(mpi, "early-duplication");
    }
);

test_libraries!(parent_of_a_failed_duplication_runs_its_delete_callback, [open_mpi, open_mpi_5], |mpi| {
    expect_checkpoints_after_failure(mpi, "free-later");
});

test_libraries!(failed_disconnect_ends_every_freed_send, [open_mpi, mpich], |mpi| {
    let fixture = Fixture::new([mpi; 2], "calls_after_failure.c", &[]);
    let outcome = fixture.run_program(&format!("{LONG_TIMEOUT}\n{}", crate::SMALL_BUDGETS), &["reuse"]);
    assert!(count_checkpoints(&fixture) == 2 && !outcome.output.contains(": failed: "), "{}", outcome.output);
});

#[test]
fn omitted_blocking_duplication_permits_a_checkpoint() {
    expect_checkpoints_after_failure(Mpi::OpenMpi, "omitted-blocking");
}

/// Both ranks should write their checkpoints, as they do after a blocking duplication.
#[test]
fn known_issue_failed_non_blocking_duplication_blocks_a_site_local_constructor() {
    for mode in ["omitted-non-blocking", "several-non-blocking"] {
        let fixture = Fixture::new([Mpi::OpenMpi; 2], "calls_after_failure.c", &[]);
        let output = fixture.run_program(LONG_TIMEOUT, &[mode, "alarm"]).output;
        assert!(count_checkpoints(&fixture) == 0 && output.contains("MPI_Comm_dup blocks"), "{output}");
    }
}

/// A collective callback hangs there, because the other members need not make that call.
#[test]
fn known_issue_unrelated_free_runs_the_delete_callback_of_a_deferred_parent() {
    let fixture = Fixture::new([Mpi::OpenMpi; 2], "calls_after_failure.c", &[]);
    let outcome = fixture.run_program(LONG_TIMEOUT, &["free-unrelated"]);
    assert!(outcome.output.contains("an unrelated free runs the delete callback"), "{}", outcome.output);
}

test_libraries!(result_of_a_failed_duplication_may_be_disconnected, [open_mpi, mpich, open_mpi_5], |mpi| {
    expect_checkpoints_after_failure(mpi, "disconnect-duplicate");
    expect_checkpoints_after_failure(mpi, "disconnect-later");
});

#[test]
fn exit_within_the_grace_period_of_an_abort_flushes_streams() {
    let mut fixture = Fixture::new([Mpi::OpenMpi, Mpi::Mpich], "returned_abort.c", &[]);
    fixture.prologue = ABORT_SIGNAL_PROLOGUE;
    let outcome = fixture.run_program(LONG_TIMEOUT, &["finalize"]);
    assert_eq!(SITES.map(|site| outcome.get_exit_status(site)), [7, 7], "{}", outcome.output);
    assert_eq!(std::fs::read(fixture.directory.path().join("buffered-checkpoint")).unwrap(), b"state");
}

test_libraries!(rank_whose_collective_fails_before_the_failure_leaves_the_abort_code, [open_mpi, mpich], |mpi| {
    let outcome = Fixture::new([mpi; 2], "late_abort_failure.c", &["-rdynamic"]).run_program(LONG_TIMEOUT, &[]);
    assert_eq!(SITES.map(|site| outcome.get_exit_status(site)), [7, 7], "{}", outcome.output);
});

#[test]
fn exit_before_a_late_failure_leaves_the_abort_code() {
    let mut fixture = Fixture::new([Mpi::OpenMpi; 2], "exit_without_failure.c", &["-rdynamic"]);
    fixture.prologue = ABORT_SIGNAL_PROLOGUE;
    let outcome = fixture.run_program(LONG_TIMEOUT, &[]);
    assert_eq!(SITES.map(|site| outcome.get_exit_status(site)), [7, 7], "{}", outcome.output);
}

#[test]
fn exit_after_an_abort_flushes_streams_while_a_thread_reads_one() {
    let mut fixture = Fixture::new([Mpi::OpenMpi, Mpi::Mpich], "abort_with_reader.c", &["-rdynamic"]);
    fixture.prologue = ABORT_SIGNAL_PROLOGUE;
    let outcome = fixture.run_program(LONG_TIMEOUT, &[]);
    assert_eq!(SITES.map(|site| outcome.get_exit_status(site)), [7, 7], "{}", outcome.output);
    assert_eq!(std::fs::read(fixture.directory.path().join("buffered-checkpoint")).unwrap(), b"state");
}

#[test]
fn fatal_native_error_ends_both_sites() {
    expect_failure(
        &create_fixture().run_program(LONG_TIMEOUT, &["native-error"]),
        ["MPI_ERR_RANK", "rank 1 of site \"ocean\" aborted"],
    );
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

// Hydra sends SIGKILL to the process group of each other rank.
test_libraries!(
    ranks_that_the_launcher_kills_after_a_crash_fail_at_once,
    [open_mpi, mpich, mpich_5, mvapich, intel],
    |mpi| {
        let mut fixture = Fixture::new([mpi; 2], "crash_of_another_rank.c", &[]);
        fixture.timeout = "1m";
        let outcome = fixture.run_program(LONG_TIMEOUT, &[]);
        assert_eq!(count_checkpoints(&fixture), 2, "{}", outcome.output);
        let first_failure = "site \"ocean\": rank 2 of site \"atmosphere\" ended without finalizing (exit status: 3)";
        assert_eq!(outcome.count_lines(first_failure), 1, "{}", outcome.output);
        assert_ne!(outcome.get_exit_status("atmosphere"), 0, "{}", outcome.output);
    }
);

#[test]
fn finalize_reports_a_rank_that_dies_meanwhile() {
    let outcome = create_fixture().run_program(LONG_TIMEOUT, &["finalize"]);
    assert_eq!(
        outcome.count_lines("site \"ocean\": rank 3 of site \"atmosphere\" ended without finalizing"),
        1,
        "{}",
        outcome.output
    );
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
    let mut fixture = create_fixture();
    // An abort also gives a launch the status 1, so the script prints the status of each program.
    fixture.prologue = r#""$0" "$@"; echo "program status: $?"; exit"#;
    let outcome = fixture.run_program(CUT, &["survive"]);
    assert_eq!(outcome.count_lines("program status: 0"), 4, "{}", outcome.output);
    assert_eq!(count_checkpoints(&fixture), 4, "{}", outcome.output);
    assert!(SITES.iter().all(|site| outcome.get_exit_status(site) == 1), "{}", outcome.output);
}

pub const ABORT_SIGNAL_PROLOGUE: &str = r#"job=$PWD/job-$$.toml
    { echo 'abort_signal = "SIGUSR1"'; echo 'abort_grace_period = "6s"'; grep -v ^abort_ "$FARLINK_CONFIG"; } > "$job"
    export FARLINK_CONFIG="$job""#;

#[test]
fn abort_signal_triggers_a_checkpoint_before_the_abort() {
    let mut fixture = create_fixture();
    fixture.prologue = ABORT_SIGNAL_PROLOGUE;
    let outcome = fixture.run_program(CUT, &["signal"]);
    expect_failure(&outcome, ["failure_timeout"; 2]);
    assert_eq!(count_checkpoints(&fixture), 4, "{}", outcome.output);
}

/// The launcher keeps the other ranks running when one exits, as `srun` does by default.
fn create_recovery_fixture(source: &str) -> Fixture {
    let mut fixture = Fixture::new([Mpi::OpenMpi; 2], source, &["-rdynamic"]);
    (fixture.launcher_options, fixture.timeout) = ("--enable-recovery", "1m");
    fixture
}

/// Runs the mode `lose`, and checks that the ocean explains its end and that the atmosphere's finalize returns an error.
#[track_caller]
fn expect_lost_site(fixture: &Fixture, scenario_head: &str, arguments: [&str; 2], reason: &str) -> Outcome {
    let outcome = fixture.run_program(scenario_head, &["lose", arguments[0], arguments[1]]);
    let is_reason = |line: &str| line.contains("farlink: site \"ocean\": ") && line.contains(reason);
    assert!(outcome.output.lines().any(is_reason), "{}", outcome.output);
    outcome.get_exit_status("ocean");
    // With recovery, the launcher's status does not reflect its ranks'.
    let expected_status = i32::from(fixture.launcher_options != "--enable-recovery");
    assert_eq!(outcome.get_exit_status("atmosphere"), expected_status, "{}", outcome.output);
    assert_ne!(outcome.count_lines("of site atmosphere ended with status 0"), 0, "{}", outcome.output);
    for name in ["checkpoint-2", "checkpoint-3"] {
        assert!(fixture.directory.path().join(name).exists(), "{name} is missing: {}", outcome.output);
    }
    outcome
}

fn measure_time_since_fault(fixture: &Fixture, file_name: &str) -> Duration {
    let get_time = |name| fixture.directory.path().join(name).metadata().unwrap().modified().unwrap();
    get_time(file_name).duration_since(get_time("fault")).unwrap()
}

#[test]
fn site_ends_without_its_launcher_when_a_rank_dies() {
    let fixture = create_recovery_fixture("failures.c");
    for state in ["receive", "barrier"] {
        expect_lost_site(&fixture, LONG_TIMEOUT, ["kill", state], "ended without finalizing");
        assert_eq!(count_checkpoints(&fixture), 2);
    }
}

#[test]
fn survivor_that_handles_errors_has_time_for_its_checkpoint() {
    let fixture = create_recovery_fixture("failures.c");
    expect_lost_site(&fixture, LONG_TIMEOUT, ["kill", "checkpoint"], "ended without finalizing");
    assert_eq!(count_checkpoints(&fixture), 3);
}

#[test]
fn site_that_handles_errors_ends_after_the_timeout() {
    let fixture = create_recovery_fixture("failures.c");
    let scenario_head = "expect = 'fails'\nfailure_timeout = '6s'";
    expect_lost_site(&fixture, scenario_head, ["kill", "return"], "ended without finalizing");
    // The other site's finalize waits for the declared failure of the rank that is in the native library.
    let delay = measure_time_since_fault(&fixture, "checkpoint-2");
    assert!(delay >= Duration::from_secs(6), "{delay:?}");
}

/// The local path has finished by then, and the other rank waits in the native `MPI_Finalize`.
#[test]
fn site_ends_when_a_rank_pauses_in_finalize() {
    let mut fixture = create_fixture();
    fixture.timeout = "1m";
    let outcome =
        expect_lost_site(&fixture, "expect = 'fails'\nfailure_timeout = '3s'", ["pause", "finalize"], "rank 1");
    assert_ne!(outcome.get_exit_status("ocean"), 0, "{}", outcome.output);
}

#[test]
fn site_that_has_lost_a_rank_lives_for_the_grace_period() {
    let mut fixture = create_recovery_fixture("failures.c");
    fixture.prologue = ABORT_SIGNAL_PROLOGUE;
    expect_lost_site(&fixture, LONG_TIMEOUT, ["kill", "signal"], "ended without finalizing");
    assert!(measure_time_since_fault(&fixture, "ocean.exited") >= Duration::from_secs(6));
    assert_eq!(count_checkpoints(&fixture), 3);
}

/// Gives an ocean rank a host of its own on the site's bridge, and isolates its port once the file `fault` exists.
/// Isolated ports reach the gateways, but not each other. Bash selects the descriptor, because any fixed one can be `PMI_FD`.
const HOST_SCRIPT: &str = r#"case "$*" in *./ocean*) ;; *) exec "$@" ;; esac
    port=host$PMI_RANK
    address=$(ip -4 -o address show lan | sed -E 's/.* inet ([0-9]+[.][0-9]+).*/\1/').200.$((PMI_RANK + 1))/16
    (until [ -e fault ]; do sleep 0.02; done; bridge link set dev $port isolated on) >&- 2>&- &
    exec {namespace}</proc/self/ns/net
    exec unshare --net sh -ec "ip link add lan type veth peer name $port netns /proc/self/fd/$namespace
        nsenter --net=/proc/self/fd/$namespace ip link set $port master lan up
        ip address add $address dev lan; ip link set lan up; ip link set lo up; exec \"\$@\"" sh "$@""#;

/// Each rank of the atmosphere runs `farlink status` after its program.
const STATUS_PROLOGUE: &str = concat!(
    r#"if [ "$0" = ./atmosphere ]; then "$0" "$@"; status=$?; env -u LD_PRELOAD '"#,
    env!("CARGO_BIN_EXE_farlink"),
    "' status; exit $status; fi"
);

#[test]
fn cut_between_two_hosts_ends_their_site_and_fails_the_other_in_time() {
    for state in ["receive", "barrier"] {
        let mut fixture = Fixture::new([Mpi::Mpich; 2], "failures.c", &[]);
        std::fs::write(fixture.directory.path().join("host.sh"), HOST_SCRIPT).unwrap();
        (fixture.wrapper, fixture.timeout, fixture.prologue) = ("bash host.sh", "1m", STATUS_PROLOGUE);
        let reason = "was unreachable from rank";
        let outcome = expect_lost_site(&fixture, "expect = 'fails'\nfailure_timeout = '3s'", ["cut", state], reason);
        assert_ne!(outcome.get_exit_status("ocean"), 0, "{}", outcome.output);
        let is_reason = |line: &str| line.contains("farlink: site \"atmosphere\": ") && line.contains(reason);
        assert!(outcome.output.lines().any(is_reason), "{}", outcome.output);
        let is_status = |line: &&str| line.contains("FAILED: ") && line.contains(reason);
        assert_eq!(outcome.output.lines().filter(is_status).count(), 2, "{}", outcome.output);
        if state == "receive" {
            let delay = measure_time_since_fault(&fixture, "error");
            assert!((Duration::from_secs(3)..Duration::from_secs(6)).contains(&delay), "{delay:?}");
        }
    }
}

#[track_caller]
fn expect_survivors(constructors: &[&str], time: &str) {
    let fixture = create_recovery_fixture("constructors.c");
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

/// Returns 1 if rank 2 was stranded in the native creation, and 0 if it got an error. Every other survivor gets one.
#[track_caller]
fn count_stranded_ranks(fixture: &Fixture, constructor: &str, time: &str) -> usize {
    let outcome = fixture.run_program(LONG_TIMEOUT, &[constructor, time]);
    let stranded_count = outcome.count_lines("rank 2: cannot return from the creation");
    let report_count =
        outcome.count_lines("site \"atmosphere\": rank 3 of site \"atmosphere\" ended without finalizing");
    assert!(stranded_count <= 1 && report_count == 1, "{}", outcome.output);
    assert_eq!(count_checkpoints(fixture), 3 - stranded_count, "{constructor}: {}", outcome.output);
    stranded_count
}

#[test]
fn death_inside_the_native_creation_ends_only_its_site() {
    let fixture = create_recovery_fixture("constructors.c");
    for constructor in ["dup", "split", "intercommunicator"] {
        assert_eq!(count_stranded_ranks(&fixture, constructor, "native"), 1, "{constructor}");
    }
}

/// The death races with the peer's exit from the site's vote, so the peer either gets an error or is stranded.
#[test]
fn death_during_the_vote_on_a_creation_ends_only_its_site() {
    let fixture = create_recovery_fixture("constructors.c");
    for constructor in ["dup", "split", "intercommunicator"] {
        count_stranded_ranks(&fixture, constructor, "vote");
    }
}

#[test]
fn group_creation_fails_although_its_first_member_never_enters() {
    let mut fixture = Fixture::new([Mpi::OpenMpi, Mpi::Mpich], "group_after_failure.c", &[]);
    fixture.timeout = "60s";
    let outcome = fixture.run_program(&format!("expect = 'fails'\n{CUT}"), &[]);
    assert_eq!(count_checkpoints(&fixture), 4, "{}", outcome.output);
}
