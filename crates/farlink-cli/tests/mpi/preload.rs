//! A program on which the preloaded library has no effect must fail, and not run within its site.

use crate::fixture::{Fixture, Mpi, SITES};

const GUARD_ADVICE: &str = "names farlink_preload_has_no_effect or MPIR_CVAR_DEBUG_HOLD, `farlink exec --help` lists";

/// Returns the number of ranks that passed `MPI_Init`.
#[track_caller]
fn expect_refusal(fixture: &Fixture, expected_advice: &str) -> usize {
    let outcome = fixture.run_program("", &[]);
    assert!(!outcome.report.check.has_passed(), "{}", outcome.output);
    for (site, rank) in SITES.iter().zip([0, 2]) {
        let prefix = format!("rank {rank} of site {site} ended");
        let is_explained = |line: &str| line.contains(&prefix) && line.contains(expected_advice);
        assert!(outcome.output.lines().any(is_explained), "{}", outcome.output);
        assert_ne!(outcome.get_exit_status(site), 0, "{}", outcome.output);
    }
    if expected_advice == GUARD_ADVICE {
        // The native MPI must print the text that the advice refers to.
        let symptoms = ["Component: farlink_preload_has_no_effect", "variable (MPIR_CVAR_DEBUG_HOLD)"];
        assert!(symptoms.iter().any(|symptom| outcome.output.contains(symptom)), "{}", outcome.output);
    }
    outcome.count_lines("initialized with")
}

/// Debian has no static Open MPI.
#[test]
fn statically_linked_mpi_fails_in_its_initialization() {
    let flags = ["-l:libmpich.a", "-lucp", "-lucs", "-lhwloc", "-lm", "-Wl,--as-needed"];
    assert_eq!(expect_refusal(&Fixture::new([Mpi::Mpich; 2], "initialization.c", &flags), GUARD_ADVICE), 0);
}

#[test]
fn program_without_the_preload_fails_in_its_initialization() {
    let mut fixture = Fixture::new([Mpi::OpenMpi, Mpi::Mpich], "initialization.c", &[]);
    fixture.prologue = "unset LD_PRELOAD";
    assert_eq!(expect_refusal(&fixture, GUARD_ADVICE), 0);
}

#[test]
fn program_without_the_guard_fails_at_its_exit() {
    let mut fixture = Fixture::new([Mpi::OpenMpi, Mpi::Mpich], "initialization.c", &[]);
    fixture.prologue = "unset LD_PRELOAD OMPI_MCA_hook MPIR_CVAR_DEBUG_HOLD";
    assert_eq!(expect_refusal(&fixture, "links its MPI statically"), 4);
}

#[test]
fn tool_interface_may_start_before_the_initialization() {
    let outcome = Fixture::new([Mpi::OpenMpi, Mpi::Mpich], "initialization.c", &[]).run_program("", &["tools"]);
    assert!(outcome.report.check.has_passed(), "{}", outcome.output);
    assert_eq!(outcome.count_lines("initialized with 4 ranks"), 4, "{}", outcome.output);
}
