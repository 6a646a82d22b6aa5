//! A program on which the preloaded library has no effect must fail, and not run within its site.

use crate::fixture::{Fixture, Mpi, SITES};

const GUARD_ADVICE: &str =
    "names farlink_preload_has_no_effect or MPIR_CVAR_REDUCE_SHORT_MSG_SIZE, `farlink exec --help` lists";
/// What the native libraries print, and the advice refers to.
const GUARD_SYMPTOMS: [&str; 2] =
    ["Component: farlink_preload_has_no_effect", "Invalid character f in MPIR_CVAR_REDUCE_SHORT_MSG_SIZE"];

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
        assert!(GUARD_SYMPTOMS.iter().any(|symptom| outcome.output.contains(symptom)), "{}", outcome.output);
    }
    outcome.count_lines("initialized with")
}

/// Debian has no static Open MPI.
#[test]
fn statically_linked_mpi_fails_in_its_initialization() {
    let flags = ["-l:libmpich.a", "-lucp", "-lucs", "-lhwloc", "-lm", "-Wl,--as-needed"];
    assert_eq!(expect_refusal(&Fixture::new([Mpi::Mpich; 2], "initialization.c", &flags), GUARD_ADVICE), 0);
}

// Open MPI 5's launcher sometimes hangs after any failed `MPI_Init`, also without Farlink. The next test covers that library.
test_libraries!(
    program_without_the_preload_fails_in_its_initialization,
    [open_mpi, mpich, mpich_5, mpich_5_abi, mvapich, intel, intel_abi],
    |mpi| {
        let mut fixture = Fixture::new([mpi; 2], "initialization.c", &[]);
        fixture.prologue = "unset LD_PRELOAD";
        assert_eq!(expect_refusal(&fixture, GUARD_ADVICE), 0);
    }
);

test_libraries!(single_rank_without_the_preload_fails_in_its_initialization, [open_mpi_5, intel], |mpi| {
    let fixture = Fixture::new([mpi; 2], "initialization.c", &[]);
    let scenario = "site = [{ name = 'ocean', ranks = 1 }, { name = 'atmosphere', ranks = 1 }]";
    std::fs::write(fixture.directory.path().join("single.toml"), scenario).unwrap();
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_farlink"));
    command.args(["run", "single.toml", "--timeout", "1m", "--", "env", "-u", "LD_PRELOAD", "./{site}"]);
    let output = command.current_dir(&fixture.directory).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(GUARD_SYMPTOMS.iter().any(|symptom| text.contains(symptom)), "{text}");
    assert!(!output.status.success() && !text.contains("initialized with"), "{text}");
});

#[test]
fn program_without_the_guard_fails_at_its_exit() {
    let mut fixture = Fixture::new([Mpi::OpenMpi, Mpi::Mpich], "initialization.c", &[]);
    fixture.prologue = "unset LD_PRELOAD OMPI_MCA_hook MPIR_CVAR_REDUCE_SHORT_MSG_SIZE";
    assert_eq!(expect_refusal(&fixture, "links its MPI statically"), 4);
}

/// The program should fail in `MPI_Init`, before it computes with the ranks of one site.
#[test]
fn known_issue_program_without_the_guard_runs_within_its_site() {
    let mut fixture = Fixture::new([Mpi::Mpich; 2], "initialization.c", &[]);
    fixture.prologue = "unset LD_PRELOAD OMPI_MCA_hook MPIR_CVAR_REDUCE_SHORT_MSG_SIZE";
    let output = fixture.run_program("", &[]).output;
    assert!(output.contains("initialized with 2 ranks"), "{output}");
}

#[test]
fn tool_interface_may_start_before_the_initialization() {
    let outcome = Fixture::new([Mpi::OpenMpi, Mpi::Mpich], "initialization.c", &[]).run_program("", &["tools"]);
    assert!(outcome.report.check.has_passed(), "{}", outcome.output);
    assert_eq!(outcome.count_lines("initialized with 4 ranks"), 4, "{}", outcome.output);
}
