//! A rank whose forked child outlives it.

use crate::fixture::{Fixture, Mpi};

/// The launcher keeps the other ranks running, and `failure_timeout` is longer than the test.
#[test]
fn site_knows_of_a_death_although_a_forked_child_of_the_rank_lives() {
    let mut fixture = Fixture::new([Mpi::OpenMpi; 2], "forked_child.c", &[]);
    (fixture.launcher_options, fixture.timeout) = ("--enable-recovery", "1m");
    let outcome = fixture.run_program("expect = 'fails'\nfailure_timeout = '10m'", &[]);
    assert_eq!(outcome.count_lines("the death is known while the child lives"), 1, "{}", outcome.output);
}

/// The receive should fail at once, as after `fork`.
#[test]
fn known_issue_child_without_fork_handlers_hides_the_death_of_its_rank() {
    let mut fixture = Fixture::new([Mpi::OpenMpi; 2], "forked_child.c", &["-DWITHOUT_FORK_HANDLERS"]);
    (fixture.launcher_options, fixture.timeout) = ("--enable-recovery", "1m");
    let outcome = fixture.run_program("expect = 'fails'\nfailure_timeout = '15s'", &[]);
    let parse_seconds = |line: &str| line.split_once("the receive failed after ")?.1.strip_suffix(" s")?.parse().ok();
    let wait_seconds: Option<u32> = outcome.output.lines().find_map(parse_seconds);
    assert!(wait_seconds.is_some_and(|seconds| seconds >= 10), "{}", outcome.output);
}
