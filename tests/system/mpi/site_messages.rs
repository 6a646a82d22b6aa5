//! Messages within a site on a communicator that spans sites, also under Open MPI's other transports.

use crate::fixture::{Fixture, Mpi};
use crate::{RETURNED_REFUSALS, SMALL_BUDGETS};

/// Open MPI fails to start if it cannot use the selected transport.
pub const OFI_OPTIONS: &str =
    "--mca pml cm --mca mtl ofi --mca mtl_ofi_provider_include 'tcp;ofi_rxm' -x FI_TCP_IFACE=lo";
pub const UCX_OPTIONS: &str = "--mca pml ucx --mca pml_ucx_tls any --mca pml_ucx_devices any -x UCX_TLS=self,sm";

fn run_program(mpi: Mpi, launcher_options: &'static str, source: &str, arguments: &[&str]) {
    let mut fixture = Fixture::new([mpi; 2], source, &[]);
    (fixture.launcher_options, fixture.timeout) = (launcher_options, "1m");
    fixture.expect_success(RETURNED_REFUSALS, arguments);
}

fn run_case(mpi: Mpi, case: &str) {
    run_program(mpi, "", "site_messages.c", &[case]);
}

test_libraries!(user_operation_runs_on_the_thread_of_the_program, |mpi| run_case(mpi, "user_operation"));
test_libraries!(truncation_uses_the_handler_of_its_communicator, |mpi| run_case(mpi, "truncation"));
test_libraries!(callbacks_may_call_mpi, |mpi| run_case(mpi, "calls_in_callbacks"));
test_libraries!(delete_callback_may_release_a_wildcard, |mpi| run_case(mpi, "delete_callback"));
test_libraries!(delete_callback_sees_every_site, |mpi| run_case(mpi, "late_delete_callback"));
test_libraries!(device_buffers_work_within_a_site, |mpi| run_case(mpi, "device_buffers"));
test_libraries!(persistent_receive_forgets_a_failed_one, [open_mpi, mpich], |mpi| run_case(mpi, "reused_handle"));
test_libraries!(session_may_precede_initialization, [mpich, mpich_5], |mpi| {
    run_program(mpi, "", "early_session.c", &[]);
});
test_libraries!(freed_device_receive_precedes_a_later_one, [open_mpi, mpich], |mpi| run_case(
    mpi,
    "freed_device_receive"
));

#[track_caller]
fn expect_lines(scenario_head: &str, case: &str, lines: &[&str]) {
    let outcome = Fixture::new([Mpi::OpenMpi; 2], "site_messages.c", &[]).expect_success(scenario_head, &[case]);
    assert!(lines.iter().all(|line| outcome.count_lines(line) == 1), "{}", outcome.output);
}

#[test]
fn one_sender_may_fill_more_than_half_of_receive_buffer() {
    expect_lines("", "unreceived_messages", &["150000 sends are buffered"]);
}

#[test]
fn small_sends_within_a_site_use_send_buffer_once_receive_buffer_is_full() {
    expect_lines(SMALL_BUDGETS, "full_receive_buffer", &["4000 sends are buffered", "9000 sends are buffered"]);
}

#[test]
fn unmatched_envelopes_within_a_site_are_limited() {
    let outcome = Fixture::new([Mpi::OpenMpi; 2], "local_envelopes.c", &[]).expect_success(SMALL_BUDGETS, &[]);
    assert_eq!(outcome.count_lines("the receiver stays within its budget"), 1, "{}", outcome.output);
}

macro_rules! test_transports {
    ($($name:ident: $source:literal $($argument:literal)?;)*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn under_open_mpi_with_ofi() {
                run_program(Mpi::OpenMpi, OFI_OPTIONS, $source, &[$($argument)?]);
            }

            #[test]
            fn under_open_mpi_with_ucx() {
                run_program(Mpi::OpenMpi, UCX_OPTIONS, $source, &[$($argument)?]);
            }
        }
    )*};
}

test_transports! {
    wildcard_fills_a_strided_buffer: "site_messages.c" "strided_receives";
    blocking_send_reaches_a_wildcard: "site_messages.c" "blocking_sends";
    synchronous_send_to_a_wildcard_completes: "site_messages.c" "synchronous_send";
    device_buffers_use_the_transport: "site_messages.c" "device_buffers";
    wildcards_keep_order: "wildcards.c" "order";
    point_to_point: "point_to_point.c";
    datatypes: "datatypes.c";
    communicators: "communicators.c";
    collectives: "collectives.c";
}
