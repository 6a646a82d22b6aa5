//! Expected failures: each test passes only while its defect shows, and its comment states the correct behavior.

use std::process::Command;

use crate::fixture::{Fixture, Mpi, Outcome, get_source_path, run_tool};

/// Calls `MPI_Init` in a constructor, with `services` as the `hosts` line of `nsswitch.conf`. Only the module `literal` has
/// the relays' names.
fn run_with_name_services(services: &str, scenario_head: &str) -> Outcome {
    let mut fixture = Fixture::new([Mpi::Mpich; 2], "module_constructor.c", &["-DLOADER", "-Wl,--no-as-needed"]);
    for (source, output) in [
        ("module_constructor.c", "module.so"),
        ("name_service.c", "libnss_offline.so.2"),
        ("name_service.c", "libnss_literal.so.2"),
    ] {
        let mut compiler = Command::new(Mpi::Mpich.get_tool("mpicc"));
        compiler.args([&format!("-DHOST_SERVICES={services:?}"), "-shared", "-fPIC", "-o", output]);
        run_tool(compiler.arg(get_source_path(source)).current_dir(&fixture.directory));
    }
    fixture.prologue = r#"copy=$FARLINK_CONFIG.$FARLINK_SITE.$PMI_RANK.toml
        sed 's/lan_address = "/&host-/' "$FARLINK_CONFIG" > "$copy"
        export FARLINK_CONFIG=$copy LD_LIBRARY_PATH=$PWD"#;
    fixture.run_program(scenario_head, &[])
}

/// Both jobs should join. In the second, the lookup thread waits for the dynamic linker's lock to load the last module.
#[test]
fn known_issue_constructor_cannot_join_through_a_fallback_name_service_module() {
    let outcome = run_with_name_services("files offline literal", "");
    assert_eq!(outcome.count_lines(" passed"), 4, "{}", outcome.output);
    let outcome = run_with_name_services("files offline [NOTFOUND=return] literal", "join_timeout = '5s'");
    assert!(outcome.output.contains("join_timeout (5s) expired: no relay of site"), "{}", outcome.output);
}

// Both orders should pass.
test_libraries!(known_issue_constructors_in_different_orders_deadlock, [open_mpi_5], |mpi| {
    let fixture = Fixture::new([mpi; 2], "duplication_order.c", &[]);
    fixture.expect_success("", &[]);
    let outcome = fixture.run_program("", &["other-order"]);
    assert!(outcome.output.contains("MPI_Wtime() < deadline"), "{}", outcome.output);
});

// A flush should stay pending while a copy is charged to the attached buffer.
test_libraries!(known_issue_buffered_send_blocks_after_a_complete_flush, [mpich_5], |mpi| {
    let outcome = Fixture::new([mpi; 2], "buffer_flush.c", &[]).expect_success("", &[]);
    assert!(outcome.output.contains("MPI_Bsend is blocked after a flush"), "{}", outcome.output);
});

/// Without position independence, a static variable and a mapped one are at opposite ends of the address space.
#[test]
fn known_issue_user_reduction_over_the_whole_address_space_ends_the_job() {
    let fixture = Fixture::new([Mpi::Mpich; 2], "sparse_reduction.c", &["-DSTATIC_FIRST", "-no-pie"]);
    let outcome = fixture.run_program("", &[]);
    assert!(outcome.output.contains("farlink: cannot allocate"), "{}", outcome.output);
}

/// The copies should stay within `send_buffer` and the attached buffer, or the sends should fail with `MPI_ERR_BUFFER`.
#[test]
fn known_issue_freed_buffered_sends_are_copied_beyond_the_budgets() {
    let budgets = "send_buffer = '1 MiB'\nreceive_buffer = '1 MiB'";
    let outcome = Fixture::new([Mpi::Mpich; 2], "freed_send_copies.c", &[]).expect_success(budgets, &[]);
    assert!(outcome.output.contains("the copies exceed the budgets"), "{}", outcome.output);
}

/// The request should be null under both libraries. A wait for the stale handle never returns.
#[test]
fn known_issue_failed_wait_leaves_a_stale_request_in_fortran() {
    for (mpi, expected_count) in [(Mpi::Mpich, 0), (Mpi::OpenMpi, 1)] {
        let outcome = Fixture::new([mpi; 2], "failed_waitall.F90", &["-DSINGLE_WAIT"]).expect_success("", &[]);
        assert_eq!(outcome.count_lines("MPI_Wait leaves a stale request"), expected_count, "{}", outcome.output);
    }
}

/// The program should pass under both libraries.
#[test]
fn known_issue_first_use_of_a_datatype_in_its_delete_callback_aborts() {
    let create_fixture = |mpi| Fixture::new([mpi; 2], "datatype_reuse.c", &["-DFIRST_USE_IN_CALLBACK"]);
    create_fixture(Mpi::Mpich).expect_success("", &[]);
    let outcome = create_fixture(Mpi::OpenMpi).run_program("", &[]);
    assert!(
        outcome.output.contains("an MPI call failed: MPI_ERR_INTERN") && outcome.count_lines(" passed") == 0,
        "{}",
        outcome.output
    );
}
