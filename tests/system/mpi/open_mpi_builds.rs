//! Builds of Open MPI in which Farlink must find the private structures by itself, or cannot find them.

use std::process::Command;

use crate::RETURNED_REFUSALS;
use crate::fixture::{Fixture, Mpi, SITES, run_tool};
use crate::libraries::compile_source;

/// Defines a test for each row, which runs a self-checking program under an Open MPI whose own calls cannot be interposed.
macro_rules! test_symbolic_build {
    ($($name:ident: $source:literal, $flags:expr, $arguments:expr;)*) => {$(
        test_libraries!($name, [open_mpi_symbolic], |mpi| {
            Fixture::new([mpi; 2], $source, &$flags).expect_success("", &$arguments);
        });
    )*};
}

test_symbolic_build! {
    receive_completes_on_a_freed_intercommunicator: "intercommunicator_free.c", [], ["pending_receive"];
    receive_completes_after_an_earlier_free: "intercommunicator_free.c", [], ["pending_receive_after_free"];
    free_leaves_the_communicators_of_other_threads: "intercommunicator_free.c", ["-rdynamic"], ["concurrent_creations"];
    threads_create_local_intercommunicators: "threads.c", [], ["intercommunicators"];
    threaded_leaders_leave_the_programs_messages: "leader_messages.c", [], ["threads"];
    concurrent_leaders_distinguish_duplicates: "concurrent_leaders.c", [], [];
    callback_of_the_world_has_many_requests: "world_callback.c", [], ["requests"];
    rank_finalizes_after_a_failing_callback_of_comm_self: "finalize.c", [], ["failing-self-callback"];
    fortran_vector_collectives: "vector_collectives.F90", ["-ffree-line-length-none", "-DEXTENSION"], [];
    fortran_module: "bindings.F90", ["-DUSE_MPI"], [];
}

test_libraries!(callbacks_of_the_world_communicate_and_run_once, [open_mpi_symbolic], |mpi| {
    let fixture = Fixture::new([mpi; 2], "finalize.c", &[]);
    for (case, line) in [("callback", "the callback has the sum 6"), ("failing-callback", "the callback fails")] {
        let outcome = fixture.expect_success("", &[case]);
        assert_eq!(outcome.count_lines(line), 4, "{}", outcome.output);
    }
});

/// Returns the output of `farlink check` for the first site's program.
fn check_program(fixture: &Fixture) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_farlink"));
    command.args(["check", "--program"]).arg(fixture.directory.path().join(SITES[0])).env_remove("FARLINK_CONFIG");
    // Concurrent tests must not share Open MPI's session directory.
    command.env("TMPDIR", fixture.directory.path());
    // The variables of a launcher must not make the check one of its ranks.
    run_tool(command.envs([("SLURM_JOBID", "1"), ("SLURM_STEP_ID", "0"), ("SLURM_NODELIST", "node")]))
}

test_libraries!(check_verifies_the_private_structures, [open_mpi, open_mpi_5, open_mpi_symbolic], |mpi| {
    let output = check_program(&Fixture::new([mpi; 2], "leader_messages.c", &[]));
    assert!(output.contains("the private structures of its Open MPI are verified"), "{output}");
});

#[test]
fn unknown_structures_refuse_only_the_dependent_calls() {
    let (fixture, compiler) =
        (Fixture::new([Mpi::OpenMpi; 2], "unknown_open_mpi.c", &[]), Mpi::OpenMpi.get_tool("mpicc"));
    let flags = ["-DLIBRARY", "-shared", "-fPIC", "-Wl,--no-as-needed,-Bsymbolic", "-olibvariant.so"];
    compile_source(&fixture, &compiler, "unknown_open_mpi.c", &flags);
    for site in SITES {
        let flags = ["-Wl,--no-as-needed,-rpath,$ORIGIN", "-L.", "-lvariant", "-o", site];
        compile_source(&fixture, &compiler, "unknown_open_mpi.c", &flags);
    }
    assert_eq!(fixture.expect_success(RETURNED_REFUSALS, &[]).exit_code, Some(0));
    let output = check_program(&fixture);
    let warning = output.lines().find(|line| line.starts_with("WARNING")).unwrap_or_default();
    let refused_calls = ["delete callback", "an intercommunicator within one site", "MPI_THREAD_MULTIPLE"];
    assert!(refused_calls.iter().all(|calls| warning.contains(calls)), "{output}");
}
