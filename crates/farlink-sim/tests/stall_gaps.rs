//! A payload stall is timed from its start, and stalls that a gap separates do not add up.

mod seeds;

use farlink_scenario::Scenario;
use farlink_sim::simulate_scenario;
use rayon::prelude::*;

use self::seeds::{run_seeds, simulate_text};

/// The messages are short, so only the full-size probes can show a gap.
#[test]
fn full_size_probes_find_the_shortest_gap_at_the_default_timeout() {
    let text = r#"failure_timeout = "10m"
        site = [{ name = "ocean", ranks = 1, relays = 1 }, { name = "atmosphere", ranks = 1, relays = 1 }]
        link = { rate = "100 Mbps", round_trip = "10ms" }
        operations = { messages = 4, duration = "30m", max_length = "64 B" }

        [[fault]]
        action = "drop_large_packets"
        max_packet_size = 1000
        at = "1s"
        duration = "599s 990ms"
        repeat = 3
        period = "600s 600ms""#;
    run_seeds(6, |seed| _ = simulate_text(seed, text));
}

#[test]
fn single_stall_of_almost_twice_the_timeout_only_delays() {
    let text = r#"failure_timeout = "20s"
        expect = "survives"
        site = [{ name = "ocean", ranks = 2, relays = 2 }, { name = "atmosphere", ranks = 2, relays = 2 }]
        link = { rate = "100 Mbps", round_trip = "45ms" }
        operations = { messages = 40, duration = "4s", max_length = "200 kB" }
        fault = [{ action = "drop_large_packets", max_packet_size = 1000, at = "1s", duration = "39s 990ms" }]"#;
    run_seeds(20, |seed| _ = simulate_text(seed, text));
}

/// Returns a scenario with `T` = 60 s whose stall begins at any time between two full-size probes.
fn create_stall_scenario(expected: &str, max_length: &str, stall_keys: &str, other_faults: &str) -> String {
    format!(
        r#"failure_timeout = "60s"
        expect = "{expected}"
        site = [{{ name = "ocean", ranks = 2, relays = 2 }}, {{ name = "atmosphere", ranks = 2, relays = 1 }}]
        link = {{ rate = "100 Mbps" }}
        operations = {{ messages = 300, duration = "180s", max_length = "{max_length}" }}
        fault = [
            {{ action = "drop_large_packets", max_packet_size = 1000, at = "10s", random_delay = "20s", {stall_keys} }},
            {other_faults}
        ]"#
    )
}

/// With messages of 64 B, only a probe shows the stall.
#[test]
fn stall_is_not_timed_from_the_last_probe() {
    for max_length in ["64 KiB", "64 B"] {
        let text = create_stall_scenario("survives", max_length, r#"duration = "119s 990ms""#, "");
        run_seeds(16, |seed| _ = simulate_text(seed, &text));
    }
}

/// The checker requires the error within 2 `T` + 10 s of when a message begins to wait. Up to 4 KiB, it needs no stream.
#[test]
fn lasting_stall_between_two_probes_is_an_error_in_time() {
    let restart = r#"{ action = "kill", relay = "all", at = "70s", duration = "1s" }"#;
    for (max_length, other_faults) in [("64 KiB", ""), ("4 KiB", ""), ("64 KiB", restart)] {
        let text = create_stall_scenario("fails", max_length, r#"from = "ocean", to = "atmosphere""#, other_faults);
        run_seeds(8, |seed| _ = simulate_text(seed, &text));
    }
}

#[test]
fn stall_of_almost_twice_the_timeout_only_delays_with_a_relay_restart() {
    let restart = r#"{ action = "kill", relay = "atmosphere", at = "70s", duration = "1s" }"#;
    let text = create_stall_scenario("survives", "64 KiB", r#"duration = "119s""#, restart);
    run_seeds(24, |seed| _ = simulate_text(seed, &text));
}

#[test]
fn stall_of_almost_twice_the_timeout_only_delays_after_a_cut() {
    let cut = r#"{ action = "cut", at = "5s", duration = "2s" }"#;
    let text = create_stall_scenario("survives", "64 KiB", r#"duration = "119s 990ms""#, cut);
    run_seeds(48, |seed| _ = simulate_text(seed, &text));
}

/// Returns a scenario with `T` = 10 s and 30 pairs, whose two stalls of almost 2 `T` are `gap_seconds` apart.
fn create_two_stalls(gap_seconds: u64) -> String {
    let second_start = 21 + gap_seconds;
    format!(
        r#"failure_timeout = "10s"
        site = [{{ name = "ocean", ranks = 8, relays = 4 }}, {{ name = "atmosphere", ranks = 8, relays = 3 }}]
        link = {{ rate = "10 Mbps", round_trip = "45ms" }}
        operations = {{ messages = 60, duration = "2s", max_length = "2 MB", pairs = 30 }}
        expect = "survives"
        fault = [
            {{ action = "drop_large_packets", max_packet_size = 1000, at = "1s", duration = "19s 990ms" }},
            {{ action = "corrupt", relay = "ocean", probability = 1.0, at = "{second_start}s", duration = "19s 990ms" }},
        ]"#
    )
}

#[test]
fn stalls_of_many_pairs_do_not_add_up_across_a_gap_of_three_seconds() {
    run_seeds(24, |seed| _ = simulate_text(seed, &create_two_stalls(3)));
}

/// Only some of the 60 pairs get an acknowledgment in the gap of 1 s. The others must not add the stalls, which last 32 s together.
#[test]
fn end_of_a_link_stall_restarts_the_watchdogs_of_pairs_without_a_turn_in_the_gap() {
    let text = r#"failure_timeout = "10s"
        expect = "survives"
        site = [{ name = "ocean", ranks = 8, relays = 2 }, { name = "atmosphere", ranks = 8, relays = 2 }]
        link = { rate = "10 Mbps", round_trip = "45ms" }
        operations = { messages = 120, duration = "2s", max_length = "2 MB", pairs = 60 }
        fault = [
            { action = "drop_large_packets", max_packet_size = 1000, at = "1s", duration = "19s 990ms" },
            { action = "corrupt", relay = "ocean", probability = 1.0, at = "22s", duration = "12s" },
        ]"#;
    run_seeds(16, |seed| _ = simulate_text(seed, text));
}

/// Requires a seed under which the scenario `text` has a pair's error, and its first violation contains `symptom`.
fn expect_early_error(text: &str, symptom: &str) {
    let scenario = Scenario::parse(text).unwrap();
    let has_early_error = |seed| {
        let report = simulate_scenario(&Scenario { seed, ..scenario.clone() }).unwrap();
        let violation = format!("{:?}", report.check.find_first_violation());
        violation.contains("was unreachable from") && violation.contains(symptom)
    };
    assert!((0..400).into_par_iter().any(has_early_error));
}

/// Bounds the known issue below, which would also pass if every seed failed.
#[test]
fn at_most_one_seed_in_eight_fails_across_a_gap_of_one_second() {
    const SEED_COUNT: u64 = 96;
    let scenario = Scenario::parse(&create_two_stalls(1)).unwrap();
    let has_failed =
        |seed: &u64| !simulate_scenario(&Scenario { seed: *seed, ..scenario.clone() }).unwrap().check.has_passed();
    let failed_seeds: Vec<u64> = (0..SEED_COUNT).into_par_iter().filter(has_failed).collect();
    assert!(failed_seeds.len() as u64 <= SEED_COUNT / 8, "{failed_seeds:?}");
}

/// Correct: both stalls only delay. About one seed in 16 has the error.
#[test]
fn known_issue_stalls_of_many_pairs_add_up_across_a_gap_of_one_second() {
    expect_early_error(&create_two_stalls(1), "no fault justifies");
}

/// Node 1 is cut off for the whole gap of 6 s.
const CUT_DURING_GAP_SCENARIO: &str = r#"failure_timeout = "10s"
    expect = "survives"
    site = [{ name = "ocean", ranks = 4, ranks_per_node = 1, relays = 2 }, { name = "atmosphere", ranks = 4, relays = 2 }]
    link = { rate = "10 Mbps", round_trip = "45ms" }
    operations = { messages = 400, duration = "28s", max_length = "200 kB", pairs = 16 }
    fault = [
        { action = "drop_large_packets", max_packet_size = 1000, at = "1s", duration = "19s 990ms", repeat = 2, period = "26s" },
        { action = "cut_lan", node = 1, at = "20s", duration = "6s 900ms" },
    ]"#;

/// In one seed of 30, the gap's last full-size probe follows the last acknowledgment of node 1.
#[test]
fn stalls_do_not_add_up_for_a_rank_that_is_cut_off_during_their_gap() {
    run_seeds(90, |seed| _ = simulate_text(seed, CUT_DURING_GAP_SCENARIO));
}

/// Correct: both stalls only delay. About one seed in 600 has the error, so a change of the timing requires a new search.
#[test]
fn known_issue_stalls_rarely_add_up_for_a_rank_that_is_cut_off_during_their_gap() {
    let scenario = Scenario { seed: 544, ..Scenario::parse(CUT_DURING_GAP_SCENARIO).unwrap() };
    let violation = format!("{:?}", simulate_scenario(&scenario).unwrap().check.find_first_violation());
    assert!(
        violation.contains("expected the job to survive") && violation.contains("was unreachable from"),
        "{violation}"
    );
}

/// The reports on these runs make a probe's messages longer than the packets that pass.
#[test]
fn payload_stall_beside_many_named_runs_only_delays() {
    let format_run =
        |index| format!("{{ name = 'run-{index}', ranks = [1, 1], messages = 300, length = '8 KiB', window = 1 }},");
    for max_packet_size in [1000, 576] {
        let text = format!(
            r#"failure_timeout = "10s"
            expect = "survives"
            site = [{{ name = "ocean", ranks = 1 }}, {{ name = "atmosphere", ranks = 1 }}]
            link = {{ rate = "50 Mbps" }}
            operations = {{ messages = 100, duration = "25s", max_length = "4 KiB" }}
            fault = [{{ action = "drop_large_packets", max_packet_size = {max_packet_size}, at = "4s", duration = "17s" }}]
            neighbor = [{}]"#,
            String::from_iter((0..28).map(format_run))
        );
        run_seeds(4, |seed| _ = simulate_text(seed, &text));
    }
}

/// The kernel of a paused relay completes the handshake of a full-size probe, which then gets no answer.
#[test]
fn short_cuts_beside_paused_relays_do_not_add_up_to_a_payload_stall() {
    for relay_count in [2, 4] {
        let format_pauses = |index| {
            ["ocean", "atmosphere"]
                .map(|site| format!("{{ action = 'pause', relay = '{site}-{index}', at = '1s', duration = '100s' }},"))
        };
        let text = format!(
            r#"failure_timeout = "3s"
            expect = "survives"
            site = [
                {{ name = "ocean", ranks = 1, relays = {relay_count} }},
                {{ name = "atmosphere", ranks = 1, relays = {relay_count} }},
            ]
            link = {{ rate = "50 Mbps" }}
            operations = {{ messages = 10, duration = "95s", max_length = "64 B" }}
            fault = [{} {{ action = "cut", at = "5s", duration = "2s", repeat = 30, period = "2.9s" }}]"#,
            String::from_iter((1..relay_count).flat_map(format_pauses))
        );
        run_seeds(40, |seed| _ = simulate_text(seed, &text));
    }
}
