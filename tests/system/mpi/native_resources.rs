//! Farlink's own requests and communicators in the native library, beside the program's.

use crate::fixture::{Fixture, Mpi};

fn run_case(mpi: Mpi, case: &str) {
    Fixture::new([mpi; 2], "native_resources.c", &[]).expect_success("", &[case]);
}

test_libraries!(waitall_and_testall_advance_a_collective_write, [mpich, mpich_5, mvapich, intel], |mpi| run_case(
    mpi,
    "file_request"
));
test_libraries!(first_user_operation_passes_a_pending_duplication, [open_mpi, mpich, open_mpi_5], |mpi| {
    run_case(mpi, "first_user_operation")
});
test_libraries!(completed_requests_return_to_the_library, |mpi| run_case(mpi, "request_phases"));
test_libraries!(completed_sends_take_no_request_of_the_library, |mpi| run_case(mpi, "completed_sends"));
test_libraries!(waitall_keeps_the_status_of_a_native_request, |mpi| run_case(mpi, "early_native_request"));

test_libraries!(testall_may_be_repeated_on_a_completed_file_request, [mpich, mpich_5, mvapich, intel], |mpi| {
    Fixture::new([mpi; 2], "repeated_file_test.c", &[]).expect_success("", &[]);
});

// It takes under a second, and minutes if each poll scans the array.
test_libraries!(waitall_does_not_scan_its_native_requests_at_each_poll, [mpich_5], |mpi| {
    let mut fixture = Fixture::new([mpi; 2], "many_native_requests.c", &[]);
    fixture.timeout = "1m";
    fixture.expect_success("", &[]);
});

test_libraries!(queries_of_a_spanning_group_share_one_object, |mpi| {
    Fixture::new([mpi; 2], "repeated_group.c", &[]).expect_success("", &[]);
});

/// Compression samples each message up to its last part.
#[test]
fn freed_standard_sends_are_not_copied_before_their_transmission() {
    let settings = "send_buffer = '1 MiB'\nreceive_buffer = '1 MiB'\ncompression_history = '16 MiB'";
    let fixture = Fixture::new([Mpi::Mpich; 2], "freed_send_copies.c", &["-DPOST_SEND=MPI_Isend"]);
    let outcome = fixture.expect_success(settings, &[]);
    assert!(!outcome.output.contains("the copies exceed the budgets"), "{}", outcome.output);
}

/// The copy should stay within `send_buffer`, whether or not the request is freed.
#[test]
fn known_issue_freed_send_keeps_a_copy_of_its_transmitted_part() {
    let settings = "send_buffer = '1 MiB'\nreceive_buffer = '1 MiB'\ncompression_history = '16 MiB'";
    let fixture = Fixture::new([Mpi::Mpich; 2], "freed_long_send.c", &[]);
    for (mode, has_copy) in [("wait", false), ("free", true)] {
        let outcome = fixture.expect_success(settings, &[mode]);
        assert_eq!(outcome.output.contains("the copy exceeds send_buffer"), has_copy, "{mode}: {}", outcome.output);
    }
}
