//! A long message that nobody receives fails the run. Any other is a warning.

use crate::fixture::{Fixture, Mpi, SITES};
use crate::outcome::{LONG_TIMEOUT, create_fixture, get_exit_statuses};

const LONG_LENGTH: &str = "65537";
/// Rank 0 itself, the other rank of its site, and a rank of the other site.
const DESTINATIONS: [&str; 3] = ["0", "1", "3"];

#[track_caller]
fn expect_lost_message(fixture: &Fixture, arguments @ [_, destination, length]: [&str; 3]) {
    let outcome = fixture.run_program(LONG_TIMEOUT, &arguments);
    let description = format!("the message of {length} bytes with tag 5 from rank 0 to rank {destination} ");
    for site in SITES {
        let is_reason = |line: &str| line.contains(&format!("farlink: site {site:?}: ")) && line.contains(&description);
        assert!(outcome.output.lines().any(is_reason), "{arguments:?}: {}", outcome.output);
        assert_ne!(outcome.get_exit_status(site), 0, "{arguments:?}: {}", outcome.output);
    }
    assert_eq!(outcome.count_lines(" passed"), 0, "{arguments:?}: {}", outcome.output);
}

/// Checks that the run succeeds, and that both the warning and `status` count `message_count` unreceived messages.
#[track_caller]
fn expect_warning(mode: &str, destinations: &[&str], length: &str, message_count: usize) {
    let mut fixture = create_fixture([Mpi::OpenMpi, Mpi::Mpich], "unreceived.c");
    fixture.prologue = concat!(
        r#""$0" "$@" || exit; [ "$FARLINK_RANK" = 1 ] || env -u LD_PRELOAD '"#,
        env!("CARGO_BIN_EXE_farlink"),
        "' status --site $FARLINK_SITE --json > $FARLINK_SITE.json; exit 0"
    );
    for destination in destinations {
        let outcome = fixture.expect_success("", &[mode, destination, length]);
        let warning = format!("warning: rank {destination} did not receive {message_count} messages");
        assert_eq!((outcome.count_lines(&warning), get_exit_statuses(&outcome)), (1, [0, 0]), "{}", outcome.output);
        let site = SITES[destination.parse::<usize>().unwrap() / 2];
        let text = std::fs::read(fixture.directory.path().join(format!("{site}.json"))).unwrap();
        let status: serde_json::Value = serde_json::from_slice(&text).unwrap();
        let totals = status["totals"].as_array().unwrap().iter().find(|totals| totals["site"] == site).unwrap();
        assert_eq!(totals["unreceived_messages"], message_count, "{status}");
    }
}

#[test]
fn long_unreceived_message_fails_both_sites_and_is_named() {
    let fixture = create_fixture([Mpi::OpenMpi, Mpi::Mpich], "unreceived.c");
    for destination in DESTINATIONS {
        expect_lost_message(&fixture, ["standard", destination, LONG_LENGTH]);
    }
}

#[test]
fn long_message_to_a_finalizing_rank_fails_both_sites() {
    let fixture = create_fixture([Mpi::Mpich, Mpi::OpenMpi], "unreceived.c");
    for destination in &DESTINATIONS[1..] {
        expect_lost_message(&fixture, ["late", destination, "8000000"]);
    }
}

#[test]
fn long_unreceived_message_fails_sites_that_ignore_the_error() {
    expect_lost_message(&create_fixture([Mpi::OpenMpi, Mpi::Mpich], "unreceived.c"), ["ignored-error", "3", "8000000"]);
}

#[test]
fn cancellation_of_another_send_hides_no_lost_message() {
    let fixture = create_fixture([Mpi::OpenMpi, Mpi::Mpich], "unreceived.c");
    for destination in &DESTINATIONS[1..] {
        expect_lost_message(&fixture, ["other-cancelled", destination, LONG_LENGTH]);
    }
}

#[test]
fn unreceived_message_of_64_kib_is_a_warning_that_status_counts() {
    expect_warning("standard", &DESTINATIONS, "65536", 1);
}

#[test]
fn unreceived_buffered_messages_are_a_warning() {
    expect_warning("buffered", &DESTINATIONS[1..], LONG_LENGTH, 2);
    expect_warning("buffered", &DESTINATIONS[1..], "8000000", 2);
}

#[test]
fn send_that_is_cancelled_after_its_destination_has_finalized_is_a_warning() {
    expect_warning("cancelled", &DESTINATIONS[1..], LONG_LENGTH, 1);
    expect_warning("cancelled", &DESTINATIONS[1..], "8000000", 1);
}

#[test]
fn burst_of_sends_that_are_cancelled_at_once_is_a_warning() {
    expect_warning("cancelled-burst", &DESTINATIONS[2..], LONG_LENGTH, 400);
}
