//! A heap profiler's `malloc` can wait for the lock of `dl_iterate_phdr`, so Farlink should not allocate under it.

use crate::fixture::{Fixture, Mpi, SITES};
use crate::libraries::compile_source;

const SOURCE: &str = "allocations_under_lock.c";
const SYMPTOM: &str = "the start allocates under the lock";

fn run_loaded_model() -> String {
    let fixture = Fixture::new([Mpi::Mpich; 2], SOURCE, &[]);
    for site in SITES {
        compile_source(&fixture, "gcc", SOURCE, &["-DLOADER", "-rdynamic", "-o", site]);
    }
    compile_source(&fixture, &Mpi::Mpich.get_tool("mpicc"), SOURCE, &["-DMODEL", "-shared", "-fPIC", "-omodel.so"]);
    fixture.expect_success("", &[]).output
}

#[test]
fn start_of_a_linked_program_does_not_allocate_under_the_lock() {
    let outcome = Fixture::new([Mpi::Mpich; 2], SOURCE, &["-rdynamic"]).expect_success("", &[]);
    assert!(!outcome.output.contains(SYMPTOM), "{}", outcome.output);
}

/// The program itself checks the first calls of two functions.
#[test]
fn loaded_model_does_not_allocate_under_the_lock() {
    let output = run_loaded_model();
    assert!(!output.contains(SYMPTOM), "{output}");
}
