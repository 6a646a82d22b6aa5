//! Sites whose libraries or compilers give a predefined datatype different formats.

use crate::RETURNED_REFUSALS;
use crate::fixture::{Fixture, Mpi, SITES};
use crate::libraries::compile_source;

#[track_caller]
fn expect_abort(fixture: &Fixture, cause: &str) {
    let outcome = fixture.run_program("", &[]);
    assert!(outcome.output.contains(cause), "{}", outcome.output);
    assert!(SITES.iter().all(|site| outcome.get_exit_status(site) != 0), "{}", outcome.output);
}

test_libraries!(differing_types_are_refused_only_across_sites, [open_mpi_5, mpich_5, mpich_5_abi, intel], |mpi| {
    Fixture::new([mpi, Mpi::OpenMpiSymbolic], "type_formats.c", &[]).expect_success(RETURNED_REFUSALS, &[]);
});

test_libraries!(default_integers_of_different_sizes_end_the_job, [open_mpi_symbolic], |mpi| {
    expect_abort(&Fixture::new([Mpi::Mpich, mpi], "default_integers.F90", &[]), "MPI_INTEGER has ");
});

/// Builds the second site's program with the ILP64 bindings of Intel MPI.
fn create_ilp64_fixture(first: Mpi, intel: Mpi) -> Fixture {
    let fixture = Fixture::new([first, intel], "default_integers.F90", &[]);
    let flags = ["-fdefault-integer-8", "-ilp64", "-o", SITES[1]];
    compile_source(&fixture, &intel.get_tool("mpifort"), "default_integers.F90", &flags);
    fixture
}

test_libraries!(ilp64_bindings_have_integers_of_8_bytes, [intel], |mpi| {
    expect_abort(
        &create_ilp64_fixture(mpi, mpi),
        "MPI_INTEGER has 4 bytes at site \"ocean\", but 8 at site \"atmosphere\"",
    );
    create_ilp64_fixture(Mpi::OpenMpiSymbolic, mpi).expect_success("", &[]);
});

// The C program stands for one of Intel Fortran, which has the gfortran runtime through a library.
test_libraries!(ambiguous_true_value_is_refused_until_it_is_declared, [intel], |mpi| {
    let mut fixture = Fixture::new([Mpi::Mpich, mpi], "declared_logicals.c", &[]);
    for (site, mpi, bindings) in [(SITES[0], Mpi::Mpich, "-lmpichfort"), (SITES[1], mpi, "-lmpifort")] {
        let flags = ["-Wl,--no-as-needed", bindings, "-lgfortran", "-o", site];
        compile_source(&fixture, &mpi.get_tool("mpicc"), "declared_logicals.c", &flags);
    }
    expect_abort(
        &fixture,
        "the value of .true. in MPI_LOGICAL is unknown at site \"atmosphere\"; set FARLINK_FORTRAN_TRUE",
    );
    fixture.prologue = "[ $FARLINK_SITE = ocean ] || export FARLINK_FORTRAN_TRUE=-1";
    fixture.expect_success("", &[]);
});

#[test]
fn invalid_declaration_of_the_true_value_fails_the_initialization() {
    let mut fixture = Fixture::new([Mpi::Mpich; 2], "declared_logicals.c", &[]);
    fixture.prologue = "export FARLINK_FORTRAN_TRUE=yes";
    expect_abort(&fixture, "FARLINK_FORTRAN_TRUE is \"yes\"; expected 1 or -1");
}

test_libraries!(message_that_ends_inside_a_value_is_an_error, [open_mpi, mpich], |mpi| {
    Fixture::new([mpi; 2], "partial_values.c", &[]).expect_success("", &[]);
});
