//! Messages between the hosts of a site. The native library's shared memory, or its network transport on one machine, stands
//! for the interconnect.

use crate::RETURNED_REFUSALS;
use crate::failures::ABORT_SIGNAL_PROLOGUE;
use crate::fixture::{Fixture, Mpi, Outcome, SITES};
use crate::site_messages::{OFI_OPTIONS, UCX_OPTIONS};

/// Makes each rank a host, without a namespace.
const CHANNEL_PROLOGUE: &str = "export FARLINK_NATIVE_CHANNEL=all FARLINK_LOCAL_STATISTICS=1";
const OWN_HOST_WRAPPER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/site_paths/own_host.sh");
const TCP_OPTIONS: &str = "--mca pml ob1 --mca btl self,tcp --mca btl_tcp_if_include lo";
const UCX_TCP_OPTIONS: &str =
    "--mca pml ucx --mca pml_ucx_tls any --mca pml_ucx_devices any -x UCX_TLS=self,tcp -x UCX_NET_DEVICES=lo";
/// `MPIR_CVAR_NOLOCAL` makes MPICH use its network module within a host.
const HYDRA_UCX_TCP_OPTIONS: &str = "-genv MPIR_CVAR_NOLOCAL 1 -genv UCX_TLS self,tcp -genv UCX_NET_DEVICES lo";
/// Also natively, UCX's TCP makes the finalize of MPICH 4.0 hang, and the initialization of MVAPICH fail.
const HYDRA_UCX_OPTIONS: &str = "-genv MPIR_CVAR_NOLOCAL 1 -genv UCX_TLS self,posix";
const HYDRA_OFI_OPTIONS: &str =
    "-genv MPIR_CVAR_NOLOCAL 1 -genv MPIR_CVAR_CH4_NETMOD ofi -genv FI_PROVIDER tcp -genv FI_TCP_IFACE lo";
const INTEL_OFI_OPTIONS: &str = "-genv I_MPI_FABRICS ofi -genv FI_PROVIDER tcp -genv FI_TCP_IFACE lo";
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

fn create_channel_fixture(mpi: Mpi, launcher_options: &'static str, source: &str) -> Fixture {
    let mut fixture = Fixture::new([mpi; 2], source, &[]);
    (fixture.prologue, fixture.launcher_options) = (CHANNEL_PROLOGUE, launcher_options);
    fixture
}

fn check_progress(mpi: Mpi, launcher_options: &'static str) {
    let outcome = create_channel_fixture(mpi, launcher_options, "native_channel.c").expect_success("", &["progress"]);
    expect_channel_use(&outcome);
    assert_eq!(outcome.count_lines("from buffer to buffer"), 4, "{}", outcome.output);
}

test_libraries!(messages_complete_whatever_the_peer_does, |mpi| check_progress(mpi, ""));

/// Defines a module of tests, each of which calls a function with a library and the launcher options of a network transport.
macro_rules! test_network_transports {
    ($name:ident, $function:expr) => {
        mod $name {
            use super::*;

            const RUN_TEST: fn(Mpi, &'static str) = $function;
            test_network_transports!(@ under_open_mpi_with_tcp, OpenMpi, TCP_OPTIONS);
            test_network_transports!(@ under_open_mpi_with_ofi, OpenMpi, OFI_OPTIONS);
            test_network_transports!(@ under_open_mpi_with_ucx, OpenMpi, UCX_TCP_OPTIONS);
            test_network_transports!(@ under_mpich_with_ucx, Mpich, HYDRA_UCX_OPTIONS);
            test_network_transports!(@ extra under_extra_open_mpi_5_with_tcp, OpenMpi5, TCP_OPTIONS);
            test_network_transports!(@ extra under_extra_mpich_5_with_ucx, Mpich5, HYDRA_UCX_TCP_OPTIONS);
            test_network_transports!(@ extra under_extra_mpich_5_with_ofi, Mpich5, HYDRA_OFI_OPTIONS);
            test_network_transports!(@ extra under_extra_mvapich_with_ucx, Mvapich, HYDRA_UCX_OPTIONS);
            test_network_transports!(@ extra under_extra_intel_with_ofi, Intel, INTEL_OFI_OPTIONS);
        }
    };
    (@ extra $test:ident, $variant:ident, $options:expr) => {
        test_network_transports!(@ $test, $variant, $options, #[ignore = "needs tests/mpi_libraries/install"]);
    };
    (@ $test:ident, $variant:ident, $options:expr $(, #[$attribute:meta])?) => {
        #[test]
        $(#[$attribute])?
        fn $test() {
            RUN_TEST(Mpi::$variant, $options);
        }
    };
}

test_network_transports!(messages_complete_on_a_network, check_progress);

test_network_transports!(first_message_of_a_pair_needs_no_call_of_its_sender, |mpi, launcher_options| {
    let mut fixture = create_channel_fixture(mpi, launcher_options, "first_messages.c");
    fixture.rank_counts = [6, 2];
    fixture.expect_success("", &[]);
});

test_network_transports!(random_traffic_arrives_in_order, |mpi, launcher_options| {
    let fixture = create_channel_fixture(mpi, launcher_options, "random_traffic.c");
    let outcome = fixture.expect_success("", &["1", "100"]);
    assert!(list_byte_counts(&outcome).iter().all(|[_, native, _]| *native > 0), "{}", outcome.output);
});

#[test]
fn random_traffic_arrives_in_order_within_small_budgets() {
    for (seed, prologue) in [("2", ""), ("3", CHANNEL_PROLOGUE)] {
        let mut fixture = Fixture::new([Mpi::OpenMpi, Mpi::Mpich], "random_traffic.c", &[]);
        fixture.prologue = prologue;
        fixture.expect_success("send_buffer = '1 MiB'\nreceive_buffer = '1 MiB'", &[seed, "100"]);
    }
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
fn receive_from_a_dead_sender_fails() {
    let mut fixture = Fixture::new([Mpi::OpenMpi; 2], "native_channel.c", &[]);
    (fixture.prologue, fixture.launcher_options) = (CHANNEL_PROLOGUE, "--enable-recovery");
    let outcome = fixture.run_program("expect = 'fails'\nfailure_timeout = '20s'", &["kill"]);
    assert!(fixture.directory.path().join("checkpoint-0").exists(), "{}", outcome.output);
}

#[test]
fn library_gets_no_buffer_that_an_error_would_return() {
    let outcome = create_channel_fixture(Mpi::OpenMpi, "", "native_channel.c").expect_success("", &["returned_errors"]);
    expect_channel_use(&outcome);
    assert_eq!(outcome.count_lines("from buffer to buffer"), 0, "{}", outcome.output);
}

/// Returns the outcome, and whether rank 0 has found its buffer unchanged after its receive had returned. With `late_kill`,
/// a script delays the report of the death.
fn interrupt_transfer(mpi: Mpi, launcher_options: &'static str, fault: &str, handler: &str) -> (Outcome, bool) {
    let script = if fault == "late_kill" { "\"$0\" \"$@\"; status=$?; sleep 1; exit $status" } else { "" };
    let mut fixture = create_channel_fixture(mpi, launcher_options, "native_channel.c");
    fixture.prologue = format!("{ABORT_SIGNAL_PROLOGUE}\n{CHANNEL_PROLOGUE}\n{script}").leak();
    let outcome = fixture.run_program("expect = 'fails'\nfailure_timeout = '5s'", &["interrupt", fault, handler]);
    assert!(fixture.directory.path().join("interrupted").exists(), "{}", outcome.output);
    (outcome, fixture.directory.path().join("checkpoint-0").exists())
}

#[test]
fn sender_that_resumes_after_its_exclusion_cannot_write_a_returned_buffer() {
    let (outcome, is_buffer_unchanged) = interrupt_transfer(Mpi::OpenMpi, TCP_OPTIONS, "pause", "early_handler");
    assert!(is_buffer_unchanged, "{}", outcome.output);
}

/// A direct receive ends the job. On a busy machine fragments may replace it, and it then returns its message or an error.
#[test]
fn late_error_handler_returns_no_buffer_that_the_library_still_writes() {
    for (mpi, launcher_options, fault) in
        [(Mpi::OpenMpi, TCP_OPTIONS, "pause"), (Mpi::Mpich, "-genv UCX_TLS self,posix -disable-auto-cleanup", "kill")]
    {
        let (outcome, is_buffer_unchanged) = interrupt_transfer(mpi, launcher_options, fault, "late_handler");
        assert_eq!(outcome.count_lines("the receive has returned") > 0, is_buffer_unchanged, "{}", outcome.output);
        assert_eq!(outcome.count_lines("failed: bytes[index]"), 0, "{}", outcome.output);
    }
}

// This library completes a receive with success if its read of the sender's memory has failed.
test_libraries!(direct_receive_from_a_dead_sender_gives_no_wrong_data, [mpich_5], |mpi| {
    let options = "-genv MPIR_CVAR_NOLOCAL 1 -genv UCX_TLS self,posix,cma -disable-auto-cleanup";
    let (outcome, _) = interrupt_transfer(mpi, options, "late_kill", "late_handler");
    assert_eq!(outcome.count_lines("failed: bytes[index]"), 0, "{}", outcome.output);
});

fn create_dropping_fixture() -> Fixture {
    let options = format!("{TCP_OPTIONS} --mca btl_tcp_port_min_v4 20000 --mca btl_tcp_port_range_v4 99");
    create_channel_fixture(Mpi::OpenMpi, options.leak(), "native_channel.c")
}

#[test]
fn library_that_delivers_nothing_only_delays_messages_and_finalize() {
    create_dropping_fixture().expect_success("", &["drop", "0", "1"]);
}

#[track_caller]
fn expect_unreachable_rank(arguments: &[&str]) {
    let outcome = create_dropping_fixture().run_program("expect = 'fails'\nfailure_timeout = '5s'", arguments);
    assert!(outcome.count_lines("was unreachable from rank") > 0, "{}", outcome.output);
    assert!(SITES.iter().all(|site| outcome.get_exit_status(site) != 0), "{}", outcome.output);
}

#[test]
fn direct_transfer_that_the_library_never_completes_fails_the_job() {
    expect_unreachable_rank(&["lose", "blocking"]);
}

#[test]
fn other_traffic_does_not_hide_a_stalled_socket_of_the_library() {
    expect_unreachable_rank(&["lose", "other_traffic"]);
}

/// Checks that the job has neither failed nor finished after six times its `failure_timeout`.
#[track_caller]
fn expect_hang(arguments: &[&str]) {
    let mut fixture = create_dropping_fixture();
    fixture.timeout = "30s";
    let outcome = fixture.run_program("failure_timeout = '5s'", arguments);
    let ends = ["was unreachable from rank", " passed", ": failed: ", "ended without finalizing (exit"];
    assert!(ends.iter().all(|end| outcome.count_lines(end) == 0) && outcome.exit_code != Some(0), "{}", outcome.output);
}

/// The job should fail.
#[test]
fn known_issue_lost_direct_transfer_hangs_the_job_while_its_sender_waits_natively() {
    expect_hang(&["lose", "native_wait"]);
}

/// The job should fail.
#[test]
fn known_issue_lost_direct_transfer_hangs_the_job_while_its_receiver_polls_rarely() {
    expect_hang(&["lose", "rare_polls"]);
}

/// The job should fail.
#[test]
fn known_issue_native_call_of_the_channel_that_never_returns_hangs_the_job() {
    expect_hang(&["block"]);
}

#[test]
fn direct_transfer_waits_behind_a_slow_native_message() {
    create_dropping_fixture().expect_success("failure_timeout = '5s'", &["slow_native_message"]);
}

#[test]
fn channel_is_off_for_concurrent_calls_only_under_the_cm_layer() {
    for (options, has_channel) in [(OFI_OPTIONS, false), (TCP_OPTIONS, true)] {
        let outcome =
            create_channel_fixture(Mpi::OpenMpi, options, "native_channel.c").expect_success("", &["multiple"]);
        let counts = list_byte_counts(&outcome);
        assert!(counts.iter().all(|[_, native, _]| (*native > 0) == has_channel), "{}", outcome.output);
    }
}
