//! Cases that are too long for every run, or that time a deadline and so need an idle machine. Run them with
//! `--run-ignored only`.

use std::time::Duration;

use crate::failures::{LONG_TIMEOUT, create_fixture, expect_exit_without_finalize};
use crate::fixture::{Fixture, Mpi};
use crate::run_flood;

#[test]
#[ignore = "moves 39 GB and needs 13 GB of memory"]
fn messages_cross_the_32_bit_boundaries() {
    let mut fixture = Fixture::new([Mpi::OpenMpi, Mpi::Mpich], "large.c", &[]);
    (fixture.link_rate, fixture.timeout) = ("10 Gbps", "20m");
    fixture.expect_success("", &[]);
}

#[test]
#[ignore = "takes minutes"]
fn five_million_messages_stay_within_the_budgets() {
    run_flood("5000000", "20m");
}

#[test]
#[ignore = "takes minutes"]
fn exit_without_finalize_fails_in_each_of_200_runs() {
    std::thread::scope(|scope| {
        // MPICH's launcher reports 1 if it sees a rank's connection close before the rank's exit, also without Farlink.
        let cases = [([Mpi::OpenMpi, Mpi::Mpich], &[3][..]), ([Mpi::Mpich, Mpi::OpenMpi], &[1, 3])];
        for (implementations, statuses) in cases.repeat(2) {
            scope.spawn(move || {
                let fixture = Fixture::new(implementations, "failures.c", &[]);
                (0..50).for_each(|_| expect_exit_without_finalize(&fixture, statuses));
            });
        }
    });
}

#[test]
#[ignore = "needs an idle machine"]
fn abort_ends_the_other_site_within_two_seconds() {
    let fixture = create_fixture();
    for code in ["7", "0"] {
        let outcome = fixture.run_program(LONG_TIMEOUT, &["abort", code]);
        let get_time = |name| fixture.directory.path().join(name).metadata().unwrap().modified().unwrap();
        let delay = get_time("atmosphere.exited").duration_since(get_time("checkpoint-1")).unwrap();
        println!("code {code}: {delay:?}");
        assert!(delay < Duration::from_secs(2), "{delay:?}: {}", outcome.output);
    }
}
