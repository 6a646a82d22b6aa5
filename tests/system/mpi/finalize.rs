//! What `MPI_Finalize` waits for, and what ends that wait.

use crate::failures::ABORT_SIGNAL_PROLOGUE;
use crate::fixture::{Fixture, Mpi, Outcome, SITES};

const SHORT_TIMEOUT: &str = "failure_timeout = '3s'";
const LOST_RANK: &str = "expect = 'fails'\nfailure_timeout = '3s'";
const CUT: &str = "failure_timeout = '3s'\n[[fault]]\naction = 'cut'\nsites = ['ocean', 'atmosphere']\nat = '5s'";

fn create_fixture(implementations: [Mpi; 2]) -> Fixture {
    let mut fixture = Fixture::new(implementations, "finalize.c", &[]);
    fixture.timeout = "1m";
    fixture
}

#[track_caller]
pub fn expect_site_end(outcome: &Outcome, site: &str, reason: &str) {
    let is_reason = |line: &str| line.contains(&format!("farlink: site {site:?}: ")) && line.contains(reason);
    assert!(outcome.output.lines().any(is_reason), "{}", outcome.output);
    assert_ne!(outcome.get_exit_status(site), 0, "{}", outcome.output);
}

test_libraries!(freed_receives_get_their_messages, |mpi| {
    create_fixture([mpi; 2]).expect_success("", &["freed"]);
});

test_libraries!(wildcard_fails_once_no_other_thread_can_send, [open_mpi, mpich], |mpi| {
    Fixture::new([mpi; 2], "last_wildcard.c", &[]).expect_success("", &[]);
});

test_libraries!(wildcard_gets_own_messages_after_all_others_have_finalized, [open_mpi, mpich], |mpi| {
    let fixture = create_fixture([mpi; 2]);
    for variant in ["single", "threads"] {
        fixture.expect_success("", &["self", variant]);
    }
});

#[test]
fn send_beyond_the_limit_fails_in_the_posting_call() {
    let fixture = Fixture::new([Mpi::OpenMpi; 2], "finalize.c", &[]);
    let outcome =
        fixture.run_program("expect = 'fails'\nfailure_timeout = '10m'\nreceive_buffer = '4 MiB'", &["limit"]);
    assert_eq!(outcome.count_lines("MPI_Isend has refused the send"), 1, "{}", outcome.output);
}

test_libraries!(site_ends_when_a_settled_rank_pauses, [open_mpi, mpich], |mpi| {
    let outcome = create_fixture([mpi; 2]).run_program(LOST_RANK, &["pause"]);
    expect_site_end(&outcome, "ocean", "rank 1 of site \"ocean\"");
});

/// Only an abort makes this launcher end the paused rank. The grace period gives the survivor the time to get so far in
/// MPICH's finalize that `MPI_COMM_WORLD` is freed.
#[test]
fn site_ends_when_a_rank_pauses_in_finalize_under_mpich_without_cleanup() {
    let mut fixture = create_fixture([Mpi::Mpich; 2]);
    (fixture.launcher_options, fixture.timeout) = ("-disable-auto-cleanup", "35s");
    fixture.prologue = ABORT_SIGNAL_PROLOGUE;
    let outcome = fixture.run_program(LOST_RANK, &["pause"]);
    expect_site_end(&outcome, "ocean", "rank 1 of site \"ocean\"");
    assert_eq!(outcome.count_lines("Invalid communicator"), 0, "{}", outcome.output);
}

// Open MPI 5 does not run these callbacks.
test_libraries!(delete_callback_of_the_world_communicates_across_sites, [open_mpi, mpich], |mpi| {
    let outcome = create_fixture([mpi; 2]).expect_success("", &["callback"]);
    assert_eq!(outcome.count_lines("the callback has the sum 6"), 4, "{}", outcome.output);
});

#[test]
fn failing_delete_callback_of_the_world_runs_once() {
    let outcome = create_fixture([Mpi::OpenMpi; 2]).expect_success("", &["failing-callback"]);
    assert_eq!(outcome.count_lines("the callback fails"), 4, "{}", outcome.output);
}

test_libraries!(rank_finalizes_after_a_failing_delete_callback_of_comm_self, [open_mpi, open_mpi_5], |mpi| {
    let outcome = create_fixture([mpi; 2]).expect_success("", &["failing-self-callback"]);
    assert_eq!(outcome.count_lines("the callback fails"), 1, "{}", outcome.output);
});

/// Runs `incomplete_finalize.c`, whose messages are still on the link when their senders call `MPI_Finalize`.
#[track_caller]
fn expect_delivery(mpi: Mpi, cause: &str, rank_count: &str) -> Outcome {
    let mut fixture = Fixture::new([mpi; 2], "incomplete_finalize.c", &[]);
    (fixture.link_rate, fixture.timeout) = ("8 Mbps", "1m");
    let outcome = fixture.run_program("", &[cause, rank_count]);
    assert_eq!(outcome.count_lines("has its message"), 2, "{}", outcome.output);
    assert_eq!(outcome.get_exit_status("atmosphere"), 0, "{}", outcome.output);
    // The call checks that the site has ended.
    outcome.get_exit_status("ocean");
    outcome
}

test_libraries!(sends_arrive_after_a_failing_delete_callback_of_comm_self, |mpi| {
    expect_delivery(mpi, "self-callback", "2");
});

test_libraries!(
    sends_arrive_after_a_failing_delete_callback_of_comm_self_at_one_rank,
    [open_mpi, mpich, open_mpi_5, mpich_5, mpich_5_abi, mvapich],
    |mpi| drop(expect_delivery(mpi, "self-callback", "1"))
);

// Every rank should return from `MPI_Finalize`.
test_libraries!(known_issue_failing_delete_callback_at_one_rank_hangs_finalize, [intel], |mpi| {
    let mut fixture = Fixture::new([mpi; 2], "incomplete_finalize.c", &[]);
    fixture.timeout = "30s";
    let outcome = fixture.run_program("", &["self-callback", "1"]);
    let line_counts = ["has its message", " passed", "has an error"].map(|text| outcome.count_lines(text));
    assert_eq!(line_counts, [2, 0, 0], "{}", outcome.output);
});

test_libraries!(site_ends_after_a_failing_delete_callback_of_the_world_at_one_rank, |mpi| {
    expect_delivery(mpi, "world-callback", "1");
});

test_libraries!(sends_arrive_although_a_session_stays_open, [mpich, mpich_5, open_mpi_5, mvapich], |mpi| {
    expect_delivery(mpi, "open-session", "2");
});

test_libraries!(session_may_outlast_finalize, [mpich, mpich_5, open_mpi_5, mvapich], |mpi| {
    for rank_count in ["1", "2"] {
        let outcome = expect_delivery(mpi, "late-session", rank_count);
        assert!(outcome.exit_code == Some(0) && outcome.count_lines(" passed") == 4, "{}", outcome.output);
    }
});

#[track_caller]
fn expect_finalize_errors(mpi: Mpi, cause: &str) {
    let mut fixture = Fixture::new([mpi; 2], "incomplete_finalize.c", &[]);
    fixture.timeout = "1m";
    let outcome = fixture.run_program(LOST_RANK, &[cause, "2", "kill"]);
    assert_eq!(outcome.count_lines("has an error"), 2, "{}", outcome.output);
}

test_libraries!(finalize_returns_the_error_of_a_failure, |mpi| expect_finalize_errors(mpi, "none"));

test_libraries!(finalize_returns_the_error_of_a_failure_while_a_session_is_open, [mpich, mpich_5], |mpi| {
    expect_finalize_errors(mpi, "late-session");
});

#[test]
fn rank_may_skip_its_exit_handlers_after_a_late_session() {
    let fixture = Fixture::new([Mpi::Mpich; 2], "incomplete_finalize.c", &["-DIMMEDIATE_EXIT"]);
    let outcome = fixture.expect_success("", &["late-session", "1"]);
    let line_counts = ["rank 1 is delayed", "without finalizing"].map(|text| outcome.count_lines(text));
    assert_eq!(line_counts, [1, 0], "{}", outcome.output);
}

/// The launcher keeps the other ranks running when one exits, as `srun` does by default.
#[test]
fn site_ends_when_it_loses_a_rank_in_the_native_finalize() {
    let mut fixture = create_fixture([Mpi::OpenMpi; 2]);
    expect_site_end(&fixture.run_program(LOST_RANK, &["native", "pause"]), "ocean", "rank 1 of site \"ocean\"");
    fixture.launcher_options = "--enable-recovery";
    let outcome = fixture.run_program(LOST_RANK, &["native", "kill"]);
    assert_eq!(outcome.count_lines("rank 1 of site \"ocean\" ended without finalizing"), 1, "{}", outcome.output);
    assert_eq!(outcome.count_lines("rank 0 passed"), 0, "{}", outcome.output);
    // This launcher's status does not reflect its ranks'. The call checks that the site has ended.
    outcome.get_exit_status("ocean");
}

/// Each rank counts as a host. The survivor leaves its own native finalize before it can know of the death.
#[test]
fn site_ends_when_the_last_rank_of_a_host_dies_in_the_native_finalize() {
    let mut fixture = create_fixture([Mpi::OpenMpi; 2]);
    (fixture.prologue, fixture.launcher_options) = ("export FARLINK_NATIVE_CHANNEL=all", "--enable-recovery");
    // The run's timeout is shorter than `failure_timeout`.
    let outcome = fixture.run_program("expect = 'fails'\nfailure_timeout = '10m'", &["native", "kill"]);
    let line_counts = ["rank 0 passed", "rank 1 passed"].map(|text| outcome.count_lines(text));
    assert_eq!(line_counts, [0, 0], "{}", outcome.output);
    assert_eq!(outcome.count_lines("rank 1 of site \"ocean\" ended without finalizing"), 1, "{}", outcome.output);
    // This launcher's status does not reflect its ranks'. The call checks that the site has ended.
    outcome.get_exit_status("ocean");
}

#[test]
fn slow_native_finalize_is_no_failure() {
    let outcome = create_fixture([Mpi::OpenMpi; 2]).expect_success(SHORT_TIMEOUT, &["native", "slow"]);
    assert!(SITES.iter().all(|site| outcome.get_exit_status(site) == 0), "{}", outcome.output);
}

#[test]
fn site_ends_when_it_waits_for_a_rank_that_has_finalized_after_a_failure() {
    let outcome = create_fixture([Mpi::OpenMpi, Mpi::Mpich]).run_program(CUT, &["failure", "wait"]);
    expect_site_end(&outcome, "ocean", "deadlock after a failure: rank 0 has called MPI_Finalize");
    expect_site_end(&outcome, "atmosphere", "deadlock after a failure: rank 2 has called MPI_Finalize");
}

#[test]
fn rank_that_computes_after_a_failure_outlives_the_finalize_of_another() {
    let fixture = create_fixture([Mpi::OpenMpi, Mpi::Mpich]);
    let outcome = fixture.run_program(CUT, &["failure", "compute"]);
    let has_checkpoints =
        ["checkpoint-1", "checkpoint-3"].iter().all(|name| fixture.directory.path().join(name).exists());
    assert!(has_checkpoints && outcome.count_lines("deadlock") == 0, "{}", outcome.output);
}

/// Runs the program's mode "work" with `variant`, and returns the number of checkpoints.
fn run_work_variant(variant: &str) -> (Outcome, usize) {
    let fixture = create_fixture([Mpi::OpenMpi, Mpi::Mpich]);
    let outcome = fixture.run_program(CUT, &["work", variant]);
    let has_checkpoint = |rank: &u32| fixture.directory.path().join(format!("checkpoint-{rank}")).exists();
    (outcome, (0..4).filter(has_checkpoint).count())
}

#[track_caller]
fn expect_checkpoints(variant: &str) {
    let (outcome, checkpoint_count) = run_work_variant(variant);
    assert_eq!((checkpoint_count, outcome.count_lines("deadlock")), (2, 0), "{}", outcome.output);
}

#[test]
fn checkpoint_in_an_error_handler_is_no_deadlock() {
    expect_checkpoints("handler");
}

#[test]
fn checkpoint_after_a_jump_from_an_error_handler_is_no_deadlock() {
    expect_checkpoints("jump");
}

#[test]
fn checkpoint_in_a_delete_callback_is_no_deadlock() {
    expect_checkpoints("callback");
}

#[test]
fn checkpoint_in_a_signal_handler_is_no_deadlock() {
    expect_checkpoints("signal");
}

#[test]
fn checkpoint_in_a_one_shot_signal_handler_is_no_deadlock() {
    expect_checkpoints("one-shot-signal");
}

#[track_caller]
fn expect_message_from_a_third_site(arguments: &[&str]) {
    let fixture = Fixture::new([Mpi::Mpich; 2], "third_site.c", &[]);
    let scenario = "expect = 'fails'\nfailure_timeout = '3s'
        site = [{ name = 'ocean', ranks = 2 }, { name = 'atmosphere', ranks = 1 }, { name = 'ice', ranks = 1 }]
        link = { rate = '8 Mbps', round_trip = '4ms' }";
    std::fs::write(fixture.directory.path().join("three.toml"), scenario).unwrap();
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_farlink"));
    command.args(["run", "three.toml", "--timeout", "1m", "--launcher", "mpirun.mpich -np {ranks}", "--", "./ocean"]);
    let output = command.args(arguments).current_dir(&fixture.directory).output().unwrap();
    assert!(fixture.directory.path().join("checkpoint-1").exists(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn wait_for_a_healthy_third_site_is_no_deadlock() {
    expect_message_from_a_third_site(&[]);
}

#[test]
fn long_transfer_from_a_finalizing_rank_is_no_deadlock() {
    expect_message_from_a_third_site(&["transfer"]);
}

#[test]
fn checkpoint_on_a_second_thread_is_no_deadlock() {
    expect_checkpoints("threads");
}

#[test]
fn checkpoint_on_a_second_thread_of_a_finalized_rank_is_no_deadlock() {
    expect_checkpoints("finalized-threads");
}

#[track_caller]
fn expect_deadlocks(outcome: &Outcome) {
    SITES.iter().for_each(|site| expect_site_end(outcome, site, "deadlock after a failure"));
}

#[test]
fn parked_thread_that_has_made_a_call_does_not_hide_a_deadlock() {
    expect_deadlocks(&run_work_variant("parked-threads").0);
}

/// An OpenMP worker spins for a while before it parks.
#[test]
fn thread_that_parks_after_its_rank_has_finalized_does_not_hide_a_deadlock() {
    expect_deadlocks(&run_work_variant("late-parked-threads").0);
}

#[test]
fn custom_error_handler_does_not_hide_a_deadlock_in_a_collective() {
    expect_deadlocks(&run_work_variant("unused-handler").0);
}

#[test]
fn checkpoint_in_the_callback_of_a_generalized_request_is_no_deadlock() {
    expect_checkpoints("query");
}

#[test]
fn checkpoint_in_an_undeferred_signal_handler_is_no_deadlock() {
    expect_checkpoints("undeferred-signal");
}

#[test]
fn site_ends_when_a_window_collective_waits_for_a_rank_that_has_finalized_after_a_failure() {
    expect_deadlocks(&create_fixture([Mpi::OpenMpi, Mpi::Mpich]).run_program(CUT, &["failure", "window"]));
}

/// Runs `blocked_site.c` with `case`. Returns its standard error, and the number of checkpoints.
fn run_blocked_site(mpi: Mpi, case: &str) -> (String, usize) {
    let fixture = Fixture::new([mpi; 2], "blocked_site.c", &["-rdynamic"]);
    let scenario = "expect = 'fails'\nfailure_timeout = '3s'
        site = [{ name = 'ocean', ranks = 5 }, { name = 'atmosphere', ranks = 1 }]";
    std::fs::write(fixture.directory.path().join("scenario.toml"), scenario).unwrap();
    let launcher = format!("{} -np {{ranks}}", mpi.get_launcher());
    let output = std::process::Command::new(env!("CARGO_BIN_EXE_farlink"))
        .args(["run", "scenario.toml", "--timeout", "1m", "--launcher", &launcher, "--", "./ocean", case])
        .current_dir(&fixture.directory)
        .output()
        .unwrap();
    let has_checkpoint = |rank: &u32| fixture.directory.path().join(format!("checkpoint-{rank}")).exists();
    (String::from_utf8_lossy(&output.stderr).into_owned(), (0..5).filter(has_checkpoint).count())
}

test_libraries!(site_ends_when_its_ranks_wait_for_a_finalized_rank_through_each_other, |mpi| {
    let (output, checkpoint_count) = run_blocked_site(mpi, "chain");
    assert!(checkpoint_count == 0 && output.contains("deadlock after a failure: rank 2 has called"), "{output}");
});

test_libraries!(long_reduction_that_every_member_has_entered_is_no_deadlock, [open_mpi, mpich], |mpi| {
    let (output, checkpoint_count) = run_blocked_site(mpi, "reduction");
    assert!(checkpoint_count == 4 && !output.contains("deadlock"), "{output}");
});

#[test]
fn long_reduction_inside_a_wait_is_no_deadlock() {
    let (output, checkpoint_count) = run_blocked_site(Mpi::OpenMpi, "request");
    assert!(checkpoint_count == 4 && !output.contains("deadlock"), "{output}");
}

/// The message should arrive, and the site should write its checkpoints.
#[test]
fn known_issue_long_native_transfer_after_a_failure_is_taken_for_a_deadlock() {
    let (output, checkpoint_count) = run_blocked_site(Mpi::OpenMpi, "transfer");
    let symptoms = ["the transfer is in progress", "deadlock after a failure: rank 2 has called"];
    assert!(checkpoint_count == 0 && symptoms.iter().all(|symptom| output.contains(symptom)), "{output}");
}

// The libraries' broadcasts pass through rank 1 or rank 2.
test_libraries!(intercommunicator_creation_fails_although_a_member_omits_it_after_a_failure, |mpi| {
    for case in ["absent-1", "absent-2"] {
        let (output, checkpoint_count) = run_blocked_site(mpi, case);
        assert_eq!(checkpoint_count, 5, "{output}");
    }
});

test_libraries!(
    site_ends_when_the_leader_omits_an_intercommunicator_creation_after_a_failure,
    [open_mpi, mpich],
    |mpi| {
        let (output, checkpoint_count) = run_blocked_site(mpi, "absent-0");
        let reason = "deadlock after a failure: rank 1 waits for the local_leader of MPI_Intercomm_create";
        assert!(checkpoint_count == 0 && output.contains(reason), "{output}");
    }
);

test_libraries!(
    site_local_intercommunicator_creation_waits_for_a_late_leader_after_a_failure,
    [open_mpi, mpich],
    |mpi| {
        let (output, checkpoint_count) = run_blocked_site(mpi, "late-leader");
        assert!(checkpoint_count == 5 && !output.contains("deadlock"), "{output}");
    }
);

/// The call should succeed, as it does natively. MPICH runs the callback only in the last `MPI_Session_finalize`.
#[test]
fn known_issue_spanning_call_fails_in_a_delete_callback_that_a_session_defers() {
    let outcome = Fixture::new([Mpi::Mpich; 2], "session_callback.c", &[]).run_program("", &[]);
    assert_eq!(outcome.output.matches("the callback has failed").count(), 4, "{}", outcome.output);
}
