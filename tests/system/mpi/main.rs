//! MPI programs across two sites of two ranks. The tests need Open MPI and MPICH with their Fortran compilers, under
//! Debian's names. Those under further libraries are ignored by default: see `test_libraries`.

#[macro_use]
mod fixture;

mod checkpoint_timeout;
mod collective_values;
mod deadlock_timeout;
mod exports;
mod failures;
mod finalize;
mod forked_child;
mod full_strength;
mod heap_profilers;
mod known_issues;
mod libraries;
mod load_hook;
mod native_channel;
mod native_limits;
mod native_resources;
mod open_mpi_builds;
mod outcome;
mod oversubscription;
mod overtaking;
mod preload;
mod process;
mod program_cache;
mod requests;
mod site_messages;
mod type_formats;
mod unreceived;

use farlink_scenario::Promise;
use fixture::{Fixture, Mpi};

const SMALL_BUDGETS: &str = "send_buffer = '4 MiB'\nreceive_buffer = '4 MiB'";

const RETURNED_REFUSALS: &str = "unsupported_calls = 'return'";

fn expect_success(mpi: Mpi, source: &str, flags: &[&str]) {
    Fixture::new([mpi; 2], source, flags).expect_success("", &[]);
}

test_libraries!(point_to_point, |mpi| expect_success(mpi, "point_to_point.c", &[]));
test_libraries!(datatypes, |mpi| expect_success(mpi, "datatypes.c", &[]));
test_libraries!(communicators, |mpi| {
    Fixture::new([mpi; 2], "communicators.c", &[]).expect_success(RETURNED_REFUSALS, &[]);
});
test_libraries!(collectives, |mpi| expect_success(mpi, "collectives.c", &[]));
test_libraries!(long_collectives, |mpi| expect_success(mpi, "long_collectives.c", &[]));
test_libraries!(topologies, |mpi| expect_success(mpi, "topologies.c", &[]));
test_libraries!(subgrid_without_dimensions, |mpi| expect_success(mpi, "empty_subgrid.c", &[]));
test_libraries!(threads, |mpi| expect_success(mpi, "threads.c", &[]));
// Open MPI 5 and the standard ABI have no C++ bindings.
test_libraries!(cpp, [open_mpi, mpich, mpich_5, mvapich, intel], |mpi| expect_success(mpi, "bindings.cpp", &[]));
test_libraries!(fortran_include, fortran, |mpi| expect_success(mpi, "bindings.F90", &[]));
test_libraries!(fortran_module, fortran, |mpi| expect_success(mpi, "bindings.F90", &["-DUSE_MPI"]));
test_libraries!(fortran_2008, [open_mpi, mpich, open_mpi_5, mpich_5, mvapich], |mpi| {
    expect_success(mpi, "bindings.F90", &["-DUSE_F08"])
});

#[test]
fn run_applies_its_faults_although_the_first_gateway_has_no_lan() {
    let faults = "fault = [
        { action = 'cut_lan', gateway = 'ocean-1', from_launch = true, at = '0s' },
        { action = 'drain', relay = 'atmosphere-1', at = '0s', duration = '100ms' },
    ]";
    let mut fixture = Fixture::new([Mpi::OpenMpi; 2], "topologies.c", &[]);
    fixture.prologue = "\"$0\"; status=$?; sleep 2; exit $status";
    assert_eq!(fixture.expect_success(faults, &[]).report.pending_faults, Vec::<String>::new());
}

#[test]
fn sites_may_use_different_implementations() {
    for source in ["point_to_point.c", "communicators.c", "collectives.c", "topologies.c", "bindings.F90"] {
        Fixture::new([Mpi::OpenMpi, Mpi::Mpich], source, &[]).expect_success(RETURNED_REFUSALS, &[]);
    }
}

#[test]
fn operations_advance_while_open_mpi_blocks() {
    Fixture::new([Mpi::OpenMpi; 2], "progress.c", &[]).expect_success(SMALL_BUDGETS, &[]);
}

#[test]
fn operations_advance_while_mpich_blocks() {
    Fixture::new([Mpi::Mpich; 2], "progress.c", &[]).expect_success(SMALL_BUDGETS, &[]);
}

/// Without its launcher's variables, MPICH has no `MPI_APPNUM` of its own.
#[test]
fn single_ranks_without_a_launcher_have_application_numbers() {
    let fixture = Fixture::new([Mpi::Mpich; 2], "initialization.c", &[]);
    let scenario = "site = [{ name = 'ocean', ranks = 1 }, { name = 'atmosphere', ranks = 1 }]";
    std::fs::write(fixture.directory.path().join("single.toml"), scenario).unwrap();
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_farlink"));
    let output = fixture::run_tool(command.current_dir(&fixture.directory).args([
        "run",
        "single.toml",
        "--timeout",
        "3m",
        "--",
        "./{site}",
    ]));
    assert!(["as program 0", "as program 1"].iter().all(|text| output.contains(text)), "{output}");
}

/// The program checks the ranks' memory, and the report the relays'.
fn run_flood(message_count: &str, timeout: &'static str) {
    let mut fixture = Fixture::new([Mpi::OpenMpi; 2], "flood.c", &[]);
    fixture.timeout = timeout;
    let promise_results = fixture.expect_success(SMALL_BUDGETS, &[message_count]).report.check.promise_results;
    assert!(
        promise_results
            .iter()
            .any(|promise_result| promise_result.promise == Promise::BoundedMemory && promise_result.checked_count > 0)
    );
}

#[test]
fn fast_sender_stays_within_the_budgets() {
    run_flood("150000", "3m");
}

#[test]
fn probes_and_cancellations_see_the_messages_that_a_received_one_has_overtaken() {
    let mut fixture = Fixture::new([Mpi::OpenMpi, Mpi::Mpich], "overtaking.c", &[]);
    fixture.link_rate = "100 Mbps";
    fixture.expect_success("failure_timeout = '2m'", &[]);
}

const ENDURANCE_PROGRAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/endurance/exchange.c");

#[test]
fn endurance_exchange_passes_under_mpich() {
    Fixture::new([Mpi::Mpich; 2], ENDURANCE_PROGRAM, &[]).expect_success("", &["20", "20000"]);
}

/// The pause is permanent, so the job never ends.
#[test]
fn pause_before_the_start_of_a_launcher_is_applied() {
    let mut fixture = Fixture::new([Mpi::Mpich; 2], "topologies.c", &[]);
    // The runner finds the process within a poll interval, in which the job must not finish.
    (fixture.site_keys, fixture.prologue, fixture.timeout) = ("start_delay = '2s'", "sleep 2", "15s");
    let outcome = fixture.run_program("fault = [{ action = 'pause', rank = 3, from_launch = true, at = '0s' }]", &[]);
    assert_eq!((outcome.exit_code, outcome.report.faults.len()), (Some(1), 1), "{}", outcome.output);
    assert!(!outcome.output.contains("rank 3 passed"), "{}", outcome.output);
}

#[test]
fn pause_before_the_start_of_a_program_without_a_launcher_ends() {
    let directory = tempfile::TempDir::new().unwrap();
    let scenario = "site = [{ name = 'ocean', ranks = 1 }, { name = 'atmosphere', ranks = 1, start_delay = '1s' }]
        fault = [{ action = 'pause', rank = 1, from_launch = true, at = '0s', duration = '3s' }]";
    std::fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_farlink"));
    command.args(["run", "scenario.toml", "--timeout", "30s", "--", "sleep", "2"]).current_dir(&directory);
    let log = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(log.contains("rank 1 of site atmosphere ended (exit status: 0)"), "{log}");
}

/// Both runs fail, because the cut waits for a join that never occurs.
#[test]
fn program_that_never_joins_fails_also_after_a_fault_from_the_launch() {
    let mut fixture = Fixture::new([Mpi::Mpich; 2], "topologies.c", &[]);
    fixture.prologue = "exit 1";
    let delay = "{ action = 'delay', delay = '5ms', from_launch = true, at = '0s' },";
    for first_fault in ["", delay] {
        let scenario = format!("expect = 'fails'\nfault = [{first_fault} {{ action = 'cut', at = '1s' }}]");
        let outcome = fixture.run_program(&scenario, &[]);
        assert_eq!(outcome.exit_code, Some(1), "{scenario}: {}", outcome.output);
    }
}
