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
fn expect_site_end(outcome: &Outcome, site: &str, reason: &str) {
    let is_reason = |line: &str| line.contains(&format!("farlink: site {site:?}: ")) && line.contains(reason);
    assert!(outcome.output.lines().any(is_reason), "{}", outcome.output);
    assert_ne!(outcome.get_exit_status(site), 0, "{}", outcome.output);
}

test_libraries!(freed_receives_get_their_messages, |mpi| {
    create_fixture([mpi; 2]).expect_success("", &["freed"]);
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

/// The site should end. Only the native abort makes this launcher end the paused rank, and it fails once MPICH's finalize
/// has freed `MPI_COMM_WORLD`. The grace period gives the survivor the time to get that far.
#[test]
fn known_issue_rank_that_pauses_in_finalize_outlives_its_site_under_mpich_without_cleanup() {
    let mut fixture = create_fixture([Mpi::Mpich; 2]);
    (fixture.launcher_options, fixture.timeout) = ("-disable-auto-cleanup", "35s");
    fixture.prologue = ABORT_SIGNAL_PROLOGUE;
    let outcome = fixture.run_program(LOST_RANK, &["pause"]);
    assert_ne!(outcome.count_lines("Invalid communicator"), 0, "{}", outcome.output);
    assert_eq!(outcome.count_lines("ocean exited with"), 0, "{}", outcome.output);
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

#[test]
fn slow_native_finalize_is_no_failure() {
    let outcome = create_fixture([Mpi::OpenMpi; 2]).expect_success(SHORT_TIMEOUT, &["native", "slow"]);
    assert!(SITES.iter().all(|site| outcome.get_exit_status(site) == 0), "{}", outcome.output);
}

#[test]
fn site_ends_when_it_waits_for_a_rank_that_has_finalized_after_a_verdict() {
    let outcome = create_fixture([Mpi::OpenMpi, Mpi::Mpich]).run_program(CUT, &["verdict", "wait"]);
    expect_site_end(&outcome, "ocean", "deadlock after a failure: rank 0 has called MPI_Finalize");
    expect_site_end(&outcome, "atmosphere", "deadlock after a failure: rank 2 has called MPI_Finalize");
}

#[test]
fn rank_that_computes_after_a_verdict_outlives_the_finalize_of_another() {
    let fixture = create_fixture([Mpi::OpenMpi, Mpi::Mpich]);
    let outcome = fixture.run_program(CUT, &["verdict", "compute"]);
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

#[test]
fn wait_for_a_healthy_third_site_is_no_deadlock() {
    let fixture = Fixture::new([Mpi::Mpich; 2], "third_site.c", &[]);
    let scenario = "expect = 'fails'\nfailure_timeout = '3s'
        site = [{ name = 'ocean', ranks = 2 }, { name = 'atmosphere', ranks = 1 }, { name = 'ice', ranks = 1 }]";
    std::fs::write(fixture.directory.path().join("three.toml"), scenario).unwrap();
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_farlink"));
    command.args(["run", "three.toml", "--timeout", "1m", "--launcher", "mpirun.mpich -np {ranks}", "--", "./ocean"]);
    let output = command.current_dir(&fixture.directory).output().unwrap();
    assert!(fixture.directory.path().join("checkpoint-1").exists(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn checkpoint_on_a_second_thread_is_no_deadlock() {
    expect_checkpoints("threads");
}

#[test]
fn checkpoint_on_a_second_thread_of_a_finalized_rank_is_no_deadlock() {
    expect_checkpoints("finalized-threads");
}

#[test]
fn parked_thread_that_has_made_a_call_does_not_hide_a_deadlock() {
    let (outcome, _) = run_work_variant("parked-threads");
    SITES.iter().for_each(|site| expect_site_end(&outcome, site, "deadlock after a failure"));
}

/// The handler never runs, so both sites should end as deadlocked. The waiting ranks end by their own alarms, 5 s after that.
#[test]
fn known_issue_site_with_a_custom_error_handler_waits_for_a_rank_that_has_finalized() {
    expect_checkpoints("unused-handler");
}

/// The query callback of a generalized request works inside `MPI_Wait`. Both checkpoints should be written.
#[test]
fn known_issue_long_work_inside_a_wait_is_taken_for_a_deadlock() {
    let (outcome, checkpoint_count) = run_work_variant("query");
    SITES.iter().for_each(|site| expect_site_end(&outcome, site, "deadlock after a failure"));
    assert_eq!(checkpoint_count, 0, "{}", outcome.output);
}

/// Farlink does not intercept `MPI_Win_fence`. The rank that waits there ends by its own alarm, 6 s after its site should have.
#[test]
fn known_issue_site_waits_in_a_window_collective_for_a_rank_that_has_finalized_after_a_verdict() {
    let fixture = create_fixture([Mpi::Mpich; 2]);
    let outcome = fixture.run_program(CUT, &["verdict", "window"]);
    let has_waited = ["checkpoint-1", "checkpoint-3"].iter().all(|name| fixture.directory.path().join(name).exists());
    assert!(has_waited && outcome.count_lines("deadlock") == 0, "{}", outcome.output);
}
