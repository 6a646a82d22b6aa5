//! After a failure, `checkpoint_timeout` ends the waits that nothing else ends, and a blocked site ends sooner.

use crate::finalize::expect_site_end;
use crate::fixture::{Fixture, Mpi, Outcome};

const SHORT_DEADLINE_PROLOGUE: &str = r#"job=$PWD/job-$$.toml
    { echo 'checkpoint_timeout = "3s"'; cat "$FARLINK_CONFIG"; } > "$job"
    export FARLINK_CONFIG="$job""#;
const EXPIRY: &str = "and the site has not ended within checkpoint_timeout (3s) after a failure";

/// Runs a program whose second site dies. Returns also the number of checkpoints.
fn run_program(mpi: Mpi, source: &str, mode: &str, has_short_deadline: bool) -> (Outcome, usize) {
    let mut fixture = Fixture::new([mpi; 2], source, &[]);
    let (prologue, failure_timeout) = if has_short_deadline { (SHORT_DEADLINE_PROLOGUE, "10m") } else { ("", "5s") };
    (fixture.prologue, fixture.timeout) = (prologue, "1m");
    if mode == "open-rank" {
        // Rank 2 then outlives rank 3.
        fixture.launcher_options = "-disable-auto-cleanup";
    }
    let scenario_head = format!("expect = 'fails'\nfailure_timeout = '{failure_timeout}'\n{}", crate::SMALL_BUDGETS);
    let outcome = fixture.run_program(&scenario_head, &[mode]);
    assert!(!outcome.output.contains(": failed: "), "{}", outcome.output);
    let has_checkpoint = |rank: &u32| fixture.directory.path().join(format!("checkpoint-{rank}")).exists();
    (outcome, (0..2).filter(has_checkpoint).count())
}

#[track_caller]
fn expect_end_by_deadline(mpi: Mpi, source: &str, mode: &str, reason: &str) {
    expect_site_end(&run_program(mpi, source, mode, true).0, "ocean", reason);
}

#[test]
fn site_ends_although_a_rank_polls_for_one_that_has_finalized() {
    expect_end_by_deadline(Mpi::OpenMpi, "abandoned_site.c", "poll", &format!("0 has called MPI_Finalize, {EXPIRY}"));
}

#[test]
fn site_ends_although_a_waiting_rank_has_a_custom_error_handler() {
    let reason = format!("0 has called MPI_Finalize, {EXPIRY}");
    expect_end_by_deadline(Mpi::Mpich, "abandoned_site.c", "error-handler", &reason);
}

#[test]
fn site_ends_when_a_failed_duplication_blocks_a_site_local_constructor() {
    for mode in ["omitted-non-blocking", "several-non-blocking"] {
        let reason = format!("has failed to create a communicator, {EXPIRY}");
        expect_end_by_deadline(Mpi::OpenMpi, "calls_after_failure.c", mode, &reason);
    }
}

#[test]
fn site_continues_without_a_limit_until_a_rank_gives_up() {
    let (outcome, checkpoint_count) = run_program(Mpi::Mpich, "abandoned_site.c", "late-finalize", true);
    assert!(checkpoint_count == 1 && !outcome.output.contains("deadlock"), "{}", outcome.output);
}

#[test]
fn rank_that_starts_transfers_or_computes_between_its_polls_keeps_its_site() {
    for mode in ["polled-transfers", "work-between-polls"] {
        let (outcome, checkpoint_count) = run_program(Mpi::Mpich, "abandoned_site.c", mode, true);
        assert!(checkpoint_count == 1 && !outcome.output.contains("deadlock"), "{mode}: {}", outcome.output);
    }
}

test_libraries!(rank_that_accesses_a_file_or_a_window_between_its_polls_keeps_its_site, [open_mpi, mpich], |mpi| {
    for mode in ["polled-writes", "polled-puts"] {
        let (outcome, checkpoint_count) = run_program(mpi, "abandoned_site.c", mode, true);
        assert!(checkpoint_count == 2 && !outcome.output.contains("deadlock"), "{mode}: {}", outcome.output);
    }
});

test_libraries!(rank_that_polls_for_one_sided_requests_keeps_its_site, [open_mpi, mpich], |mpi| {
    let (outcome, checkpoint_count) = run_program(mpi, "abandoned_site.c", "polled-window-requests", true);
    assert!(checkpoint_count == 2 && !outcome.output.contains("deadlock"), "{}", outcome.output);
});

#[test]
fn polling_rank_has_checkpoint_timeout_after_another_rank_has_finalized() {
    let mut fixture = Fixture::new([Mpi::Mpich; 2], "abandoned_site.c", &[]);
    (fixture.prologue, fixture.timeout) = (SHORT_DEADLINE_PROLOGUE.replace("3s", "15s").leak(), "2m");
    let output = fixture.run_program("expect = 'fails'\nfailure_timeout = '5s'", &["late-finalize-poll"]).output;
    assert!(fixture.directory.path().join("checkpoint-1").exists() && !output.contains("deadlock"), "{output}");
}

#[test]
fn site_in_an_active_one_sided_call_ends_although_no_rank_gives_up() {
    expect_blocked_call(Mpi::OpenMpi, "abandoned_site.c", "native-window-wait", "MPI_Win_wait");
    expect_blocked_call(Mpi::OpenMpi, "abandoned_site.c", "native-window-test", "a polling loop");
}

#[test]
fn site_in_a_native_disconnect_or_detach_ends_although_no_rank_gives_up() {
    expect_blocked_call(Mpi::OpenMpi, "abandoned_site.c", "native-disconnect", "MPI_Comm_disconnect");
    expect_blocked_call(Mpi::OpenMpi, "abandoned_site.c", "native-detach", "MPI_Buffer_detach");
}

/// The site should end after `checkpoint_timeout`.
#[test]
fn known_issue_site_keeps_waiting_in_a_file_call_if_no_rank_gives_up() {
    let output = run_program(Mpi::OpenMpi, "abandoned_site.c", "file", true).0.output;
    assert!(output.contains("the wait has outlasted checkpoint_timeout") && !output.contains("deadlock"), "{output}");
}

/// Expects a deadlock in which no rank has given up, and rank 0 is in `function`.
#[track_caller]
fn expect_blocked_call(mpi: Mpi, source: &str, mode: &str, function: &str) {
    let (outcome, _) = run_program(mpi, source, mode, true);
    expect_site_end(&outcome, "ocean", "deadlock after a failure: each rank of the site");
    assert!(outcome.output.contains(&format!("such as rank 0 in {function}\n")), "{}", outcome.output);
}

test_libraries!(polling_site_ends_although_no_rank_gives_up, [open_mpi, mpich], |mpi| {
    expect_blocked_call(mpi, "abandoned_site.c", "mutual-poll", "a polling loop");
});

#[test]
fn blocked_site_with_custom_error_handlers_ends_although_no_rank_gives_up() {
    expect_blocked_call(Mpi::Mpich, "abandoned_site.c", "mutual-handler", "MPI_Recv");
}

#[test]
fn site_in_mismatched_collectives_ends_although_no_rank_gives_up() {
    expect_blocked_call(Mpi::Mpich, "abandoned_site.c", "mismatch", "MPI_Barrier");
}

/// A rank whose exit has no report looks the same until `failure_timeout`.
#[test]
fn blocked_site_ends_although_a_remote_rank_could_still_send() {
    expect_blocked_call(Mpi::Mpich, "abandoned_site.c", "open-rank", "MPI_Recv");
}

/// The call should fail, because a member has.
#[test]
fn known_issue_disconnect_waits_for_a_freed_request_after_a_failure() {
    expect_blocked_call(Mpi::Mpich, "calls_after_failure.c", "disconnect", "MPI_Comm_disconnect");
}

test_libraries!(disconnect_completes_a_freed_receive_from_a_late_sender_after_a_failure, [open_mpi, mpich], |mpi| {
    let (outcome, checkpoint_count) = run_program(mpi, "calls_after_failure.c", "late-sender", true);
    assert_eq!(checkpoint_count, 2, "{}", outcome.output);
});

/// The send should return, because its destination has made the matching call.
#[test]
fn known_issue_send_waits_for_a_receive_that_a_failed_exchange_has_cancelled() {
    expect_blocked_call(Mpi::OpenMpi, "sends_after_failure.c", "plain", "MPI_Send");
}

#[test]
fn exchange_does_not_wait_for_a_staged_send_after_a_failure() {
    let (outcome, checkpoint_count) = run_program(Mpi::OpenMpi, "sends_after_failure.c", "staged", true);
    assert_eq!(checkpoint_count, 2, "{}", outcome.output);
}

#[track_caller]
fn expect_end_before_deadline(mpi: Mpi, mode: &str) {
    let (outcome, _) = run_program(mpi, "abandoned_site.c", mode, false);
    expect_site_end(&outcome, "ocean", "deadlock after a failure: rank 0 has called MPI_Finalize");
}

#[test]
fn rank_whose_threads_all_wait_is_blocked() {
    expect_end_before_deadline(Mpi::OpenMpi, "threads");
}

#[test]
fn rank_with_a_masked_signal_and_an_unused_undeferred_handler_is_blocked() {
    expect_end_before_deadline(Mpi::Mpich, "unused-signals");
}

#[test]
fn checkpoint_in_a_signal_handler_without_a_wrapper_is_no_deadlock() {
    let (outcome, checkpoint_count) = run_program(Mpi::Mpich, "abandoned_site.c", "unwrapped-signal", false);
    assert!(checkpoint_count == 1 && !outcome.output.contains("deadlock"), "{}", outcome.output);
}
