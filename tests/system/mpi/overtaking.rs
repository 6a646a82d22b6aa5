//! Programs whose short messages overtake a backlog.

use crate::fixture::{Fixture, Mpi};

#[test]
fn probes_and_cancellations_see_thousands_of_overtaken_messages() {
    Fixture::new([Mpi::OpenMpi, Mpi::Mpich], "overtaking.c", &["-DFIELD_COUNT=3000"]).expect_success("", &[]);
}

fn run_local_traffic_in_outage(implementation: Mpi) {
    let scenario = "failure_timeout = '2m'\nreceive_buffer = '1 MiB'\n\
                    fault = [{ action = 'cut', at = '6s', duration = '15s' }]";
    Fixture::new([implementation; 2], "local_traffic_in_outage.c", &[]).expect_success(scenario, &[]);
}

#[test]
fn local_traffic_continues_in_an_outage_behind_a_backlog_under_open_mpi() {
    run_local_traffic_in_outage(Mpi::OpenMpi);
}

#[test]
fn local_traffic_continues_in_an_outage_behind_a_backlog_under_mpich() {
    run_local_traffic_in_outage(Mpi::Mpich);
}

#[test]
fn wildcards_take_local_messages_in_an_outage_that_cuts_off_a_payload() {
    let scenario = "failure_timeout = '2m'\nsend_buffer = '8 MiB'\ncompression = false\n\
                    fault = [{ action = 'cut', at = '6s', duration = '10s' }]";
    let mut fixture = Fixture::new([Mpi::OpenMpi, Mpi::Mpich], "wildcard_in_outage.c", &[]);
    fixture.link_rate = "100 Mbps";
    fixture.expect_success(scenario, &[]);
}

#[test]
fn probes_and_cancellations_see_a_message_that_a_native_one_has_overtaken() {
    for mpi in [Mpi::OpenMpi, Mpi::Mpich] {
        let outcome = Fixture::new([mpi; 2], "order_across_paths.c", &[]).expect_success("", &[]);
        assert_eq!(outcome.count_lines("missed messages: 0"), 1, "{}", outcome.output);
    }
}

#[test]
fn probe_of_another_thread_does_not_hide_a_message_that_a_native_one_has_overtaken() {
    let fixture = Fixture::new([Mpi::OpenMpi; 2], "order_across_paths.c", &["-DHAS_PROBING_THREAD=1"]);
    let outcome = fixture.expect_success("", &[]);
    assert_eq!(outcome.count_lines("missed messages: 0"), 1, "{}", outcome.output);
}

/// Correct: the probe finds the message, which waits at its sender behind the envelope limit.
#[test]
fn known_issue_probe_misses_a_message_in_transit_that_a_native_one_has_overtaken() {
    let fixture = Fixture::new([Mpi::OpenMpi; 2], "order_across_paths.c", &["-DBACKLOG_COUNT=5000"]);
    let outcome = fixture.expect_success("receive_buffer = '1 MiB'", &[]);
    assert_eq!(outcome.count_lines("missed messages: 1"), 1, "{}", outcome.output);
}
