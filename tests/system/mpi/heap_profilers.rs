//! A heap profiler's `malloc` can wait for the lock of `dl_iterate_phdr`, so Farlink should not allocate under it.

use crate::fixture::{Fixture, Mpi, SITES};
use crate::libraries::compile_source;

const SOURCE: &str = "allocations_under_lock.c";
const SYMPTOM: &str = "the start allocates under the lock";

fn run_loaded_model(arguments: &[&str]) -> String {
    let fixture = Fixture::new([Mpi::Mpich; 2], SOURCE, &[]);
    for site in SITES {
        compile_source(&fixture, "gcc", SOURCE, &["-DLOADER", "-rdynamic", "-o", site]);
    }
    compile_source(&fixture, &Mpi::Mpich.get_tool("mpicc"), SOURCE, &["-DMODEL", "-shared", "-fPIC", "-omodel.so"]);
    fixture.expect_success("", arguments).output
}

#[test]
fn start_of_a_linked_program_does_not_allocate_under_the_lock() {
    let outcome = Fixture::new([Mpi::Mpich; 2], SOURCE, &["-rdynamic"]).expect_success("", &[]);
    assert!(!outcome.output.contains(SYMPTOM), "{}", outcome.output);
}

/// The program itself checks the first calls of two functions.
#[test]
fn loaded_model_does_not_allocate_under_the_lock() {
    let output = run_loaded_model(&[]);
    assert!(!output.contains(SYMPTOM), "{output}");
}

#[test]
fn model_that_loads_beside_a_thread_does_not_allocate_under_the_lock() {
    let output = run_loaded_model(&["thread"]);
    assert!(!output.contains(SYMPTOM), "{output}");
}

#[test]
fn finalize_after_a_library_without_an_init_function_does_not_allocate_under_the_lock() {
    let fixture = Fixture::new([Mpi::Mpich; 2], SOURCE, &["-DLATE_LOAD", "-rdynamic"]);
    let flags = ["-DMODEL", "-shared", "-fPIC", "-nostartfiles", "-omodel.so"];
    compile_source(&fixture, &Mpi::Mpich.get_tool("mpicc"), SOURCE, &flags);
    let outcome = fixture.expect_success("", &[]);
    assert!(!outcome.output.contains("MPI_Finalize allocates under the lock"), "{}", outcome.output);
}

#[test]
fn query_of_the_initialization_does_not_allocate_under_the_lock() {
    let outcome = Fixture::new([Mpi::Mpich; 2], SOURCE, &["-rdynamic"]).expect_success("", &[]);
    assert!(!outcome.output.contains("MPI_Initialized allocates under the lock"), "{}", outcome.output);
}

/// The tool exits with status 3 if its `dl_iterate_phdr` is called within its `dlclose`.
#[test]
fn dlclose_does_not_reenter_a_preloaded_tool() {
    let mut fixture = Fixture::new([Mpi::Mpich; 2], SOURCE, &[]);
    compile_source(&fixture, "gcc", "close_wrapper.c", &["-DTOOL", "-shared", "-fPIC", "-otool.so"]);
    compile_source(&fixture, "gcc", "close_wrapper.c", &["-ocloser"]);
    fixture.prologue = r#"LD_PRELOAD=$PWD/tool.so ./closer; native=$?
        LD_PRELOAD=$PWD/tool.so:$LD_PRELOAD ./closer; first=$?
        LD_PRELOAD=$LD_PRELOAD:$PWD/tool.so ./closer; echo "native: $native, tool first: $first, tool last: $?""#;
    let outcome = fixture.expect_success("", &[]);
    assert!(outcome.output.contains("native: 0, tool first: 0, tool last: 0"), "{}", outcome.output);
}
