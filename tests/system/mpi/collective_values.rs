//! What collectives leave in the program's buffers after a failure, or after an erroneous call.

use crate::fixture::{Fixture, Mpi};

#[test]
fn failed_collective_in_place_keeps_its_operand() {
    let changed_calls: Vec<_> = ["allreduce", "reduce", "alltoall"]
        .into_iter()
        .filter_map(|function| {
            let fixture = Fixture::new([Mpi::OpenMpi; 2], "failed_in_place.c", &[]);
            let outcome = fixture.run_program("expect = 'fails'", &[function]);
            let has_checkpoint = |rank| fixture.directory.path().join(format!("checkpoint-{rank}")).exists();
            let is_kept = has_checkpoint(0) && has_checkpoint(1) && !outcome.output.contains(": failed: ");
            (!is_kept).then(|| format!("{function}: {}", outcome.output))
        })
        .collect();
    assert!(changed_calls.is_empty(), "{}", changed_calls.join("\n"));
}

#[test]
fn long_collectives_give_their_results_if_errors_return() {
    Fixture::new([Mpi::OpenMpi; 2], "long_collectives.c", &[]).expect_success("", &["errors-return"]);
}

/// The root should get `MPI_ERR_TRUNCATE`.
#[test]
fn known_issue_mismatched_empty_block_succeeds() {
    let outcome = Fixture::new([Mpi::OpenMpi; 2], "unchecked_arguments.c", &[]).expect_success("", &["empty-block"]);
    assert!(outcome.output.contains("the mismatch is not reported"), "{}", outcome.output);
}

// The second site should read `.false.`, or the call should be refused.
test_libraries!(known_issue_logical_between_two_unknown_compilers_is_misread, [intel], |mpi| {
    let fixture = Fixture::new([mpi; 2], "unchecked_arguments.c", &["-Wl,--no-as-needed", "-lmpifort"]);
    let outcome = fixture.expect_success("", &["logical"]);
    assert!(outcome.output.contains("the value is misread"), "{}", outcome.output);
});
