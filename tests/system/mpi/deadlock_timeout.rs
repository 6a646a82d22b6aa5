//! What `deadlock_timeout` takes for a deadlock. `tests/system/relay/waits.rs` tests the reports.

use crate::fixture::{Fixture, Mpi};

const SCENARIO_HEAD: &str = "deadlock_timeout = '10s'";
const TRANSFER_LINE: &str = "the transfer is in progress";

fn create_fixture() -> Fixture {
    Fixture::new([Mpi::OpenMpi; 2], "long_waits.c", &["-rdynamic"])
}

#[track_caller]
fn expect_complete_transfer(mode: &str) {
    let outcome = create_fixture().expect_success(SCENARIO_HEAD, &[mode]);
    assert_eq!(outcome.count_lines(TRANSFER_LINE), 1, "{}", outcome.output);
}

#[test]
fn long_native_message_is_no_deadlock() {
    expect_complete_transfer("message");
}

#[test]
fn many_native_requests_are_no_deadlock() {
    expect_complete_transfer("requests");
}

#[test]
fn long_native_non_blocking_collective_is_no_deadlock() {
    expect_complete_transfer("collective");
}

#[test]
fn long_native_barrier_on_a_duplicate_is_no_deadlock() {
    expect_complete_transfer("barrier");
}

#[test]
fn collectives_of_two_threads_in_different_orders_are_no_deadlock() {
    create_fixture().expect_success(SCENARIO_HEAD, &["threads"]);
}

#[test]
fn mismatched_site_local_collectives_are_a_deadlock() {
    let mut fixture = create_fixture();
    // The signal ends the ranks, which are blocked in the library.
    (fixture.prologue, fixture.timeout) = (crate::failures::ABORT_SIGNAL_PROLOGUE, "1m");
    for mode in ["other-function", "other-communicator"] {
        let output = fixture.run_program(&format!("expect = 'fails'\n{SCENARIO_HEAD}"), &[mode]).output;
        assert!(output.contains("deadlock: ") && !output.contains(": failed: "), "{mode}: {output}");
    }
}

#[test]
fn long_signal_handler_without_a_wrapper_is_no_deadlock() {
    create_fixture().expect_success(SCENARIO_HEAD, &["unwrapped-handler"]);
}

#[test]
fn long_copy_callback_is_no_deadlock() {
    create_fixture().expect_success(SCENARIO_HEAD, &["copy-callback"]);
}

#[test]
fn thread_that_waits_for_an_alarm_is_no_deadlock() {
    create_fixture().expect_success(SCENARIO_HEAD, &["alarm"]);
}

#[test]
fn direct_receive_that_completes_during_a_native_call_hides_no_deadlock() {
    let mut fixture = create_fixture();
    // The signal ends the ranks, which are blocked in the library.
    fixture.prologue = format!("{}\nexport FARLINK_NATIVE_CHANNEL=all", crate::failures::ABORT_SIGNAL_PROLOGUE).leak();
    let output = fixture.run_program(&format!("expect = 'fails'\n{SCENARIO_HEAD}"), &["pending-field"]).output;
    assert!(output.contains("deadlock: "), "{output}");
}

#[track_caller]
fn expect_failure(mode: &str, expected_line: &str, is_deadlock_expected: bool) {
    let scenario_head = format!("expect = 'fails'\n{SCENARIO_HEAD}\n{}", crate::SMALL_BUDGETS);
    let output = create_fixture().run_program(&scenario_head, &[mode]).output;
    assert!(output.contains(expected_line) && output.contains("deadlock: ") == is_deadlock_expected, "{output}");
}

/// The job should succeed.
#[test]
fn known_issue_stalled_native_transfer_is_taken_for_a_deadlock() {
    expect_failure("short-message", TRANSFER_LINE, true);
}

#[test]
fn known_issue_deadlock_with_a_polling_rank_is_not_reported() {
    expect_failure("poll", "the wait has outlasted deadlock_timeout", false);
}

#[test]
fn known_issue_deadlock_after_an_extra_collective_is_not_reported() {
    expect_failure("extra-collective", "the wait has outlasted deadlock_timeout", false);
}

#[test]
fn known_issue_deadlock_on_two_non_blocking_duplicates_is_not_reported() {
    expect_failure("other-non-blocking-duplicate", "the wait has outlasted deadlock_timeout", false);
}

#[test]
fn known_issue_deadlock_without_envelope_credit_is_not_reported() {
    expect_failure("envelopes", "the wait has outlasted deadlock_timeout", false);
}

#[test]
fn known_issue_deadlock_of_site_local_collectives_with_different_roots_is_not_reported() {
    expect_failure("other-root", "the wait has outlasted deadlock_timeout", false);
}

/// The calls should fail at once. Each site waits for a root at the other, so only `deadlock_timeout` ends them.
#[test]
fn known_issue_members_that_disagree_on_the_root_wait() {
    expect_failure("other-spanning-root", "MPI_Bcast", true);
}
