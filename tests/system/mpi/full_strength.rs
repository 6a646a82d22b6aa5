//! Cases that are too long for every run. Run them with `--run-ignored only`.

use crate::failures::expect_exit_without_finalize;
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
        for implementations in [[Mpi::OpenMpi, Mpi::Mpich], [Mpi::Mpich, Mpi::OpenMpi]].repeat(2) {
            scope.spawn(move || {
                let mut fixture = Fixture::new(implementations, "failures.c", &[]);
                // The status of MPICH's launcher depends on the order of its events, also without Farlink.
                fixture.wrapper = r#"sh -c '"$@"; status=$?; touch "exec-$status"; exit $status' wrapper"#;
                for _ in 0..50 {
                    let output = expect_exit_without_finalize(&fixture).output;
                    let get_path = |status: i32| fixture.directory.path().join(format!("exec-{status}"));
                    assert!(std::fs::remove_file(get_path(3)).is_ok() && !get_path(0).exists(), "{output}");
                }
            });
        }
    });
}
