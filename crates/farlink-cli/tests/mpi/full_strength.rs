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
