//! Messages between the hosts of a site. The native library's shared memory stands for the interconnect.

use crate::RETURNED_REFUSALS;
use crate::fixture::{Fixture, Mpi, Outcome};
use crate::site_messages::{OFI_OPTIONS, UCX_OPTIONS};

/// Makes each rank a host, without a namespace.
const CHANNEL_PROLOGUE: &str = "export FARLINK_NATIVE_CHANNEL=all FARLINK_LOCAL_STATISTICS=1";
const OWN_HOST_WRAPPER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/site_paths/own_host.sh");
/// The payload that each rank sends in the first exchanges of `native_channel.c`.
const HALO_BYTE_COUNT: u64 = 6 * (5 << 20);

/// Returns the bytes that each rank has sent by shared memory, by the native channel and by TCP.
#[track_caller]
fn list_byte_counts(outcome: &Outcome) -> Vec<[u64; 3]> {
    let lines = outcome.output.lines().filter_map(|line| Some(line.split_once("sent within its site: ")?.1));
    let parse_line =
        |line: &str| Vec::from_iter(line.split(' ').filter_map(|word| word.parse().ok())).try_into().unwrap();
    let counts: Vec<_> = lines.map(parse_line).collect();
    assert_eq!(counts.len(), 4, "{}", outcome.output);
    counts
}

/// A busy machine moves any share of the bytes to TCP, so the simulation checks that share.
#[track_caller]
fn expect_channel_use(outcome: &Outcome) {
    assert!(
        list_byte_counts(outcome).iter().all(|[shared, native, _]| *shared == 0 && *native > 0),
        "{}",
        outcome.output
    );
    // UCX reports the messages and requests that remain at the end.
    assert_eq!(outcome.count_lines("UCX  WARN"), 0, "{}", outcome.output);
}

fn check_progress(mpi: Mpi, launcher_options: &'static str) {
    let mut fixture = Fixture::new([mpi; 2], "native_channel.c", &[]);
    (fixture.prologue, fixture.launcher_options) = (CHANNEL_PROLOGUE, launcher_options);
    let outcome = fixture.expect_success("", &["progress"]);
    expect_channel_use(&outcome);
    assert!(outcome.count_lines("from buffer to buffer") > 0, "{}", outcome.output);
}

test_libraries!(messages_complete_whatever_the_peer_does, |mpi| check_progress(mpi, ""));

#[test]
fn messages_complete_under_open_mpi_with_ofi() {
    check_progress(Mpi::OpenMpi, OFI_OPTIONS);
}

#[test]
fn messages_complete_under_open_mpi_with_ucx() {
    check_progress(Mpi::OpenMpi, UCX_OPTIONS);
}

#[test]
fn channel_serves_threads_and_collectives() {
    for (source, arguments) in
        [("threads.c", &[][..]), ("long_collectives.c", &[]), ("site_messages.c", &["calls_in_callbacks"])]
    {
        let mut fixture = Fixture::new([Mpi::OpenMpi, Mpi::Mpich], source, &[]);
        fixture.prologue = CHANNEL_PROLOGUE;
        fixture.expect_success(RETURNED_REFUSALS, arguments);
    }
}

fn create_host_fixture(prologue: &'static str) -> Fixture {
    let mut fixture = Fixture::new([Mpi::Mpich; 2], "native_channel.c", &[]);
    (fixture.wrapper, fixture.prologue, fixture.timeout) = (OWN_HOST_WRAPPER, prologue, "2m");
    fixture.launcher_options = "-genv UCX_TLS self,sm -disable-auto-cleanup";
    fixture
}

#[test]
fn channel_is_the_default_between_hosts_and_a_cut_only_delays_it() {
    let fixture = create_host_fixture("export FARLINK_LOCAL_STATISTICS=1");
    expect_channel_use(&fixture.expect_success("failure_timeout = '1m'", &["cut"]));
}

#[test]
fn one_rank_turns_the_channel_off_for_its_site() {
    let fixture = create_host_fixture(
        "export FARLINK_LOCAL_STATISTICS=1; [ $PMI_RANK = 0 ] || export FARLINK_NATIVE_CHANNEL=off",
    );
    let outcome = fixture.expect_success("", &["halos"]);
    assert!(
        list_byte_counts(&outcome).iter().all(|[_, native, tcp]| *native == 0 && *tcp > HALO_BYTE_COUNT),
        "{}",
        outcome.output
    );
}

#[test]
fn invalid_setting_is_refused() {
    let outcome = create_host_fixture("export FARLINK_NATIVE_CHANNEL=no").run_program("", &["halos"]);
    assert!(
        outcome.exit_code == Some(1) && outcome.count_lines("FARLINK_NATIVE_CHANNEL is \"no\"") > 0,
        "{}",
        outcome.output
    );
}

#[test]
fn receive_from_a_dead_sender_fails_although_its_native_receive_is_pending() {
    let mut fixture = Fixture::new([Mpi::OpenMpi; 2], "native_channel.c", &[]);
    (fixture.prologue, fixture.launcher_options) = (CHANNEL_PROLOGUE, "--enable-recovery");
    let outcome = fixture.run_program("expect = 'fails'\nfailure_timeout = '20s'", &["kill"]);
    assert!(fixture.directory.path().join("checkpoint-0").exists(), "{}", outcome.output);
}
