//! Requests, wildcards and statuses.

use crate::SMALL_BUDGETS;
use crate::fixture::{Fixture, Mpi, Outcome};

/// Loses the receiver's acknowledgments, while its messages still arrive.
const ONE_WAY_CUTS: &str = "fault = [{ action = 'cut', from = 'atmosphere', to = 'ocean', at = '0.5s', \
                            duration = '1s', repeat = 3, period = '1.5s' }]";

fn create_fixture(mpi: Mpi, source: &str) -> Fixture {
    let mut fixture = Fixture::new([mpi; 2], source, &[]);
    fixture.timeout = "1m";
    fixture
}

fn run_wildcard_case(mpi: Mpi, case: &str) {
    create_fixture(mpi, "wildcards.c").expect_success("", &[case]);
}

fn run_request_case(mpi: Mpi, scenario_head: &str, case: &str) -> Outcome {
    create_fixture(mpi, "requests.c").expect_success(scenario_head, &[case])
}

test_libraries!(threads_receive_every_wildcard_message_in_order, |mpi| run_wildcard_case(mpi, "threads"));
test_libraries!(wildcards_keep_order_with_named_receives_and_probes, |mpi| run_wildcard_case(mpi, "order"));
test_libraries!(wildcards_are_fair_between_sites, |mpi| run_wildcard_case(mpi, "fairness"));

// Intel MPI fails natively in concurrent calls of `MPI_Intercomm_create`.
test_libraries!(threads_create_local_intercommunicators, [open_mpi, mpich, open_mpi_5, mpich_5], |mpi| {
    create_fixture(mpi, "threads.c").expect_success("", &["intercommunicators"]);
});

#[test]
fn intercommunicator_free_leaves_the_communicators_of_other_threads() {
    let fixture = Fixture::new([Mpi::OpenMpi; 2], "intercommunicator_free.c", &["-rdynamic"]);
    fixture.expect_success("", &["concurrent_creations"]);
}

test_libraries!(receive_completes_on_a_freed_local_intercommunicator, [open_mpi, open_mpi_5], |mpi| {
    create_fixture(mpi, "intercommunicator_free.c").expect_success("", &["pending_receive"]);
});

test_libraries!(disconnect_waits_for_freed_requests, |mpi| drop(run_request_case(mpi, "", "disconnect")));
test_libraries!(statuses_follow_the_standard, |mpi| drop(run_request_case(mpi, "", "statuses")));
test_libraries!(send_to_self_completes_its_receive, |mpi| drop(run_request_case(mpi, "", "sends_to_self")));
test_libraries!(null_source_has_its_status, |mpi| drop(run_request_case(mpi, "", "null_source")));
test_libraries!(waits_complete_persistent_collectives_beside_a_wildcard, [mpich, mpich_5, intel], |mpi| {
    run_request_case(mpi, "", "persistent_collective");
});
test_libraries!(empty_message_needs_no_datatype, [mpich, mpich_5], |mpi| {
    run_request_case(mpi, "", "null_datatype");
});
test_libraries!(queries_leave_requests_active, [mpich_5, mpich_5_abi, mvapich, intel, intel_abi], |mpi| {
    run_request_case(mpi, "", "queries");
});
test_libraries!(buffered_sends_have_bounded_copies, |mpi| drop(run_request_case(mpi, SMALL_BUDGETS, "buffered_sends")));

#[test]
fn resend_does_not_read_the_buffer_of_a_freed_request() {
    run_request_case(Mpi::OpenMpi, ONE_WAY_CUTS, "freed_sends");
}

test_libraries!(inaccessible_buffer_ends_the_job_with_its_cause, [open_mpi, mpich], |mpi| {
    let fixture = create_fixture(mpi, "requests.c");
    for call in ["MPI_Send", "MPI_Recv", "MPI_Allreduce"] {
        let outcome = fixture.run_program("", &[call]);
        let is_explained = |line: &str| line.contains(call) && line.contains("GPU memory is not supported");
        assert!(outcome.output.lines().any(is_explained), "{}", outcome.output);
        assert!(outcome.get_exit_status("ocean") != 0 && outcome.count_lines("SIGSEGV") == 0, "{}", outcome.output);
    }
});

fn run_slow_copy(call: &str) {
    let scenario_head = format!("failure_timeout = '3s'\n{SMALL_BUDGETS}");
    create_fixture(Mpi::OpenMpi, "slow_copy.c").expect_success(&scenario_head, &[call]);
}

#[test]
fn rank_stays_reachable_during_the_copy_of_a_buffered_send() {
    run_slow_copy("MPI_Bsend");
}

#[test]
fn rank_stays_reachable_during_the_copy_of_a_freed_send() {
    run_slow_copy("MPI_Request_free");
}

test_libraries!(freed_buffered_send_keeps_its_data_after_a_detach, [open_mpi, mpich], |mpi| {
    let budgets = "send_buffer = '1 MiB'\nreceive_buffer = '1 MiB'";
    Fixture::new([mpi; 2], "freed_buffered_send.c", &[]).expect_success(budgets, &[]);
});

test_libraries!(failed_waitall_returns_its_requests_and_statuses_in_fortran, fortran, |mpi| {
    Fixture::new([mpi; 2], "failed_waitall.F90", &[]).expect_success("", &[]);
});
