//! MPI programs across two sites of two ranks. The tests need Open MPI and MPICH with their Fortran compilers, under
//! Debian's names.

mod exports;
mod failures;
mod fixture;

use fixture::{Fixture, Mpi};

/// Checks that every rank of a self-checking program passes.
#[track_caller]
fn expect_success(implementations: [Mpi; 2], source: &str, flags: &[&str]) {
    let outcome = Fixture::new(implementations, source, flags).run_program("", &[]);
    assert!(outcome.report.check.has_passed(), "{}", outcome.output);
    assert_eq!(outcome.count_lines(" passed"), 4, "{}", outcome.output);
}

macro_rules! test_program {
    ($($name:ident: $source:literal $(with $flag:literal)?,)*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn passes_under_open_mpi() {
                expect_success([Mpi::OpenMpi; 2], $source, &[$($flag)?]);
            }

            #[test]
            fn passes_under_mpich() {
                expect_success([Mpi::Mpich; 2], $source, &[$($flag)?]);
            }
        }
    )*};
}

test_program! {
    point_to_point: "point_to_point.c",
    datatypes: "datatypes.c",
    communicators: "communicators.c",
    collectives: "collectives.c",
    topologies: "topologies.c",
    threads: "threads.c",
    fortran_include: "bindings.F90",
    fortran_module: "bindings.F90" with "-DUSE_MPI",
    fortran_2008: "bindings.F90" with "-DUSE_F08",
}

#[test]
fn sites_may_use_different_implementations() {
    for source in ["point_to_point.c", "communicators.c", "collectives.c", "topologies.c", "bindings.F90"] {
        expect_success([Mpi::OpenMpi, Mpi::Mpich], source, &[]);
    }
}

#[test]
fn fast_sender_stays_within_the_budgets() {
    let budgets = "send_buffer = '4 MiB'\nreceive_buffer = '4 MiB'";
    let outcome = Fixture::new([Mpi::OpenMpi; 2], "flood.c", &[]).run_program(budgets, &[]);
    assert!(outcome.report.check.has_passed() && outcome.count_lines(" passed") == 4, "{}", outcome.output);
}

#[test]
#[ignore = "moves 39 GB and needs 9 GB of memory"]
fn messages_cross_the_32_bit_boundaries() {
    let mut fixture = Fixture::new([Mpi::OpenMpi, Mpi::Mpich], "large.c", &[]);
    fixture.link_rate = "10 Gbps";
    let outcome = fixture.run_program("", &[]);
    assert!(outcome.report.check.has_passed() && outcome.count_lines(" passed") == 4, "{}", outcome.output);
}
