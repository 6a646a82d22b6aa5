//! Programs that reach a limit or a defect of the native library, or that use Farlink's objects from several threads.

use crate::SMALL_BUDGETS;
use crate::fixture::{Fixture, Mpi, SITES};
use crate::libraries::compile_source;

fn run_case(mpi: Mpi, source: &str, case: &str) {
    Fixture::new([mpi; 2], source, &[]).expect_success("", &[case]);
}

test_libraries!(freed_device_receive_precedes_a_later_one_of_another_thread, [open_mpi, mpich], |mpi| {
    run_case(mpi, "mixed_requests.c", "freed_receive")
});
test_libraries!(
    mixed_array_reports_a_native_truncation,
    [open_mpi, mpich, open_mpi_5, mpich_5, mvapich, intel],
    |mpi| run_case(mpi, "mixed_requests.c", "truncation")
);
test_libraries!(pending_sends_may_outnumber_the_native_requests, [mpich, mpich_5], |mpi| {
    Fixture::new([mpi; 2], "mixed_requests.c", &[]).expect_success(SMALL_BUDGETS, &["many_sends"]);
});
// MPICH has destroyed `MPI_COMM_SELF` by then.
test_libraries!(delete_callback_of_the_world_may_have_many_requests, [mpich, mpich_5], |mpi| {
    run_case(mpi, "world_callback.c", "requests")
});
test_libraries!(delete_callback_of_the_world_may_get_an_error_without_a_communicator, [mpich, mpich_5], |mpi| {
    run_case(mpi, "world_callback.c", "error")
});
test_libraries!(thread_may_cancel_a_wait_for_a_finalized_rank, [open_mpi, mpich, open_mpi_5, mpich_5], |mpi| {
    run_case(mpi, "mixed_requests.c", "cancelled_wait")
});
test_libraries!(wait_for_a_finalized_rank_fails_although_a_signal_is_blocked, [open_mpi, mpich], |mpi| {
    run_case(mpi, "mixed_requests.c", "blocked_signal")
});
test_libraries!(empty_member_has_its_native_effect, [open_mpi, open_mpi_5, mpich_5], |mpi| {
    Fixture::new([mpi; 2], "empty_members.c", &[]).expect_success("", &[]);
});
test_libraries!(native_error_in_a_constructor_returns, [mpich], |mpi| {
    run_case(mpi, "native_creation.c", "exhausted_contexts")
});
test_libraries!(native_error_at_one_site_fails_the_constructor_at_both, [mpich], |mpi| {
    run_case(mpi, "native_creation.c", "one_exhausted_site")
});
test_libraries!(user_operation_may_assign_whole_records, [open_mpi, mpich], |mpi| {
    Fixture::new([mpi; 2], "partial_records.c", &[]).expect_success("", &[]);
});
test_libraries!(concurrent_splits_get_distinct_native_tags, [open_mpi, mpich], |mpi| {
    run_case(mpi, "native_creation.c", "concurrent_splits")
});
test_libraries!(pending_receive_of_a_freed_communicator_returns_its_error, [open_mpi, mpich, mpich_5], |mpi| {
    run_case(mpi, "mixed_requests.c", "freed_communicator")
});
test_libraries!(non_blocking_duplication_may_pass_a_blocking_collective, [open_mpi, mpich], |mpi| {
    run_case(mpi, "call_order.c", "duplication")
});
test_libraries!(non_blocking_duplication_may_pass_a_blocking_one, [open_mpi, mpich], |mpi| {
    run_case(mpi, "call_order.c", "two_duplications")
});
test_libraries!(blocking_constructor_may_follow_a_pending_duplication, [open_mpi, mpich], |mpi| {
    run_case(mpi, "pending_duplication.c", "")
});
test_libraries!(creation_of_a_persistent_collective_may_pass_a_blocking_one, [mpich, mpich_5], |mpi| {
    run_case(mpi, "call_order.c", "persistent")
});
// Debian's MPICH cannot spawn.
test_libraries!(spanning_group_may_meet_one_with_a_spawned_member, [open_mpi, mpich_5], |mpi| {
    run_case(mpi, "spawned_member.c", "groups")
});
test_libraries!(site_local_intercommunicator_may_have_a_spawned_member, [open_mpi, mpich_5], |mpi| {
    run_case(mpi, "spawned_member.c", "site")
});
test_libraries!(spanning_intercommunicator_with_a_spawned_member_is_refused, [open_mpi, mpich_5], |mpi| {
    let outcome = Fixture::new([mpi; 2], "spawned_member.c", &[]).run_program("expect = 'fails'", &["sites"]);
    assert!(outcome.output.contains("MPI_Intercomm_create failed: not supported across sites"), "{}", outcome.output);
    assert_ne!(outcome.get_exit_status("ocean"), 0, "{}", outcome.output);
});

#[test]
fn reduction_that_one_library_rejects_fails_at_both_sites() {
    let mut fixture = Fixture::new([Mpi::OpenMpi, Mpi::Mpich], "rejected_operation.c", &[]);
    fixture.timeout = "1m";
    fixture.expect_success("", &[]);
}

/// Both sites load `./libvendor.so`, with one version. The builds differ in one constant, and so only in their build id.
#[test]
fn reduction_that_one_build_of_a_library_rejects_fails_at_both_sites() {
    let mut fixture = Fixture::new([Mpi::Mpich; 2], "rejected_operation.c", &[]);
    let compiler = Mpi::Mpich.get_tool("mpicc");
    for (site, byte_type) in SITES.into_iter().zip(["-DBYTE_TYPE=MPI_UNSIGNED_CHAR", "-DBYTE_TYPE=MPI_BYTE"]) {
        std::fs::create_dir(fixture.directory.path().join(format!("{site}.d"))).unwrap();
        let [library, program] = ["libvendor.so", site].map(|name| format!("{site}.d/{name}"));
        let flags =
            [byte_type, "-shared", "-fPIC", "-Wl,--no-as-needed,--build-id,-soname,libvendor.so", "-o", &library];
        compile_source(&fixture, &compiler, "vendor_library.c", &flags);
        compile_source(&fixture, &compiler, "rejected_operation.c", &["-Wl,--no-as-needed", &library, "-o", &program]);
    }
    (fixture.timeout, fixture.prologue) = ("1m", "cd \"$0.d\"; export LD_LIBRARY_PATH=.");
    fixture.expect_success("", &[]);
}

#[test]
fn deeply_nested_datatype_needs_no_deep_stack() {
    let mut fixture = Fixture::new([Mpi::OpenMpi; 2], "nested_datatype.c", &[]);
    // A quarter of the usual stack needs a quarter of the datatype's levels, which are slow to create.
    fixture.prologue = "ulimit -c 0; ulimit -s 2048";
    fixture.expect_success("", &[]);
}

/// The duplication should fail at every rank, as it does natively.
#[test]
fn known_issue_non_blocking_duplication_fails_at_only_one_site() {
    let outcome = Fixture::new([Mpi::Mpich; 2], "failed_idup.c", &[]).run_program("expect = 'fails'", &[]);
    assert_eq!(outcome.get_exit_status("ocean"), 7, "{}", outcome.output);
    let lines = ["the duplication fails", "the duplication succeeds", "the allgather is correct"];
    assert!(lines.iter().all(|line| outcome.output.contains(line)), "{}", outcome.output);
}
