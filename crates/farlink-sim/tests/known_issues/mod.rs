//! Open bugs that the simulator shows. Each test passes only while its bug shows.
//!
//! A test searches so many seeds that it does not depend on one trace. Its comment has the measured share of seeds.

use farlink_scenario::{Promise, Report, Scenario};
use farlink_sim::{Serialization, simulate_with_serialization};

use crate::seeds::{run_seeds, simulate_text};

const SEED_COUNT: u64 = 400;

fn simulate_seed(seed: u64, text: &str) -> Report {
    let scenario = Scenario { seed, ..Scenario::parse(text).unwrap() };
    simulate_with_serialization(&scenario, Serialization::CorruptedFrames).unwrap()
}

/// Requires a seed under which `text` violates `promise` with a message that has every one of `symptoms`. No earlier
/// seed may violate another promise.
#[track_caller]
fn expect_violation(text: &str, promise: Promise, symptoms: &[&str]) {
    expect_violation_within(SEED_COUNT, text, promise, symptoms);
}

#[track_caller]
fn expect_violation_within(seed_count: u64, text: &str, promise: Promise, symptoms: &[&str]) {
    let has_symptoms = |seed| {
        let report = simulate_seed(seed, text);
        let mut violated =
            report.check.promise_results.iter().filter(|promise_result| promise_result.violation_count > 0);
        violated
            .clone()
            .for_each(|promise_result| assert_eq!(promise_result.promise, promise, "seed {seed}: {promise_result:?}"));
        let is_expected = |message: &str| symptoms.iter().all(|symptom| message.contains(symptom));
        violated.any(|failure| failure.violations.iter().any(|violation| is_expected(&violation.message)))
    };
    assert!((0..seed_count).any(has_symptoms), "no seed violates {promise:?} with {symptoms:?}");
}

/// Correct: a cut shorter than `failure_timeout` only delays. One seed in three has the error.
#[test]
fn known_issue_cut_of_almost_the_timeout_ends_a_job_at_64_kbps() {
    let text = r#"failure_timeout = "60s"
        expect = "either"
        site = [{ name = "ocean", ranks = 1, relays = 3 }, { name = "atmosphere", ranks = 1, relays = 1 }]
        link = { rate = "10 Mbps", round_trip = "250ms", mtu = 9000 }
        operations = { messages = 100, duration = "70s", max_length = "512 KiB" }
        fault = [
            { action = "slow", rate = "64 kbps", at = "1s", duration = "80s" },
            { action = "cut", at = "1s", random_delay = "3s", duration = "59s 990ms" },
        ]"#;
    expect_violation(text, Promise::NoSpuriousErrors, &["the link between", "made no progress"]);
}

/// Correct: stalls shorter than `failure_timeout` only delay, given 0.5 s and six round trips between them. Most
/// seeds have the error.
#[test]
fn known_issue_separate_stalls_add_up_at_64_kbps() {
    let text = r#"failure_timeout = "60s"
        expect = "either"
        site = [{ name = "ocean", ranks = 1, relays = 4 }, { name = "atmosphere", ranks = 1, relays = 4 }]
        link = { rate = "10 Mbps", round_trip = "10ms", mtu = 9000 }
        operations = { messages = 30, duration = "250s", max_length = "64 KiB" }

        [[fault]]
        action = "slow"
        rate = "64 kbps"

        [[fault]]
        action = "drop_large_packets"
        max_packet_size = 1000
        at = "5s"
        duration = "59s 990ms"
        repeat = 4
        period = "60s 570ms""#;
    expect_violation(text, Promise::NoSpuriousErrors, &["was unreachable from"]);
}

/// 100 senders take turns, and the outages can take five frames of one of them in a row.
///
/// Correct: separate outages shorter than `failure_timeout` only delay. Most seeds have the error.
#[test]
fn known_issue_repeated_outages_end_a_pair_that_waits_in_turn_for_a_slow_link() {
    let text = r#"failure_timeout = "3s"
        expect = "either"
        site = [{ name = "ocean", ranks = 1, relays = 1 }, { name = "atmosphere", ranks = 100, relays = 1 }]
        link = { rate = "1 Mbps", round_trip = "10ms" }
        workload = { exchanges = 1, shape = "equal", pairs = 100, messages_per_pair = 1, bytes = 1000000, control_messages = 0 }
        fault = [{ action = "cut_lan", gateway = "ocean", at = "1s", duration = "950ms", repeat = 40, period = "1520ms" }]"#;
    expect_violation(text, Promise::NoSpuriousErrors, &["was unreachable from"]);
}

const DROP_TO_64_KBPS: &str = r#"failure_timeout = "2500ms"
    expect = "either"
    site = [{ name = "ocean", ranks = 1, relays = 3 }, { name = "atmosphere", ranks = 5, relays = 1 }]
    link = { rate = "10 Mbps" }
    operations = { messages = 300, duration = "150ms", max_length = "1 KiB", pairs = 2, burst = 0.9 }
    fault = [{ action = "slow", rate = "64 kbps", at = "120ms" }]"#;

/// Correct: finalize ends within `failure_timeout` + 3 s of the last other operation. One seed in 200 has it later.
#[test]
fn known_issue_drop_to_64_kbps_delays_finalize() {
    let symptoms = ["finalize", "expected it to complete by"];
    expect_violation_within(8 * SEED_COUNT, DROP_TO_64_KBPS, Promise::ErrorsNeverHangs, &symptoms);
}

/// Correct: finalize ends within `failure_timeout` + 3 s after the fault. One seed in nine is a fraction of a second later.
#[test]
fn known_issue_carrier_loss_of_almost_a_short_timeout_delays_finalize() {
    let text = r#"failure_timeout = "1s 81ms"
        join_timeout = "15s"
        compression = false
        expect = "either"
        site = [
            { name = "ocean", ranks = 5, relays = 1, ranks_per_node = 4 },
            { name = "atmosphere", ranks = 1, relays = 1, start_delay = "1s 883ms" },
        ]
        link = { rate = "20 Mbps", round_trip = "100ms", queue = "20ms" }
        operations = { messages = 3, duration = "277ms", max_length = "256 KiB", pairs = 1, tags = 1, communicators = 1, burst = 0.0, wildcard = 0.0, probe = 0.0, synchronous = 0.0, unbuffered = 0.0, late_receive = 0.0, fields = false, collectives = 0 }
        fault = [{ action = "carrier_loss", node = 0, at = "561ms", duration = "1s 78ms" }]"#;
    expect_violation_within(100, text, Promise::ErrorsNeverHangs, &["finalize", "expected it to complete by"]);
}

/// Correct: each suspension is shorter than `failure_timeout`, and only delays. One seed in 100 has the error.
#[test]
fn known_issue_suspensions_with_the_shortest_gaps_add_up_with_relay_subsets() {
    let text = r#"failure_timeout = "1s 522ms"
        join_timeout = "16s 522ms"
        relay_memory = "16 MiB"
        compression = false
        attachment = "subset"
        max_status_range_count = 1
        expect = "either"
        site = [{ name = "ocean", ranks = 5, relays = 3, ranks_per_node = 1 }, { name = "atmosphere", ranks = 1, relays = 1 }]
        link = { rate = "100 Mbps", round_trip = "10ms", queue = "20ms", mtu = 1500, max_rate = "100 Mbps" }
        operations = { messages = 20, duration = "3s 137ms", max_length = "2 MiB", pairs = 8, tags = 8, communicators = 1, burst = 0.0, wildcard = 0.0, probe = 0.0, synchronous = 0.0, unbuffered = 0.0, late_receive = 0.0, fields = false, collectives = 0 }
        fault = [{ action = "suspend", node = 1, at = "85ms", duration = "1s 28ms", repeat = 4, period = "1s 600ms" }]"#;
    expect_violation_within(1000, text, Promise::NoSpuriousErrors, &["no relay heard rank 1"]);
}

/// The simulator reports a hang once no new byte was sent and no operation has ended for 2 `failure_timeout` + 20 s.
#[test]
fn every_operation_completes_after_a_drop_to_64_kbps() {
    run_seeds(100, |seed| {
        let promise_results = format!("{:?}", simulate_seed(seed, DROP_TO_64_KBPS).check.promise_results);
        assert!(!promise_results.contains("never completed"), "seed {seed}: {promise_results}");
    });
}

/// The link passes packets for 0.2 s between its cuts, while one site's gateway is off its LAN.
///
/// Correct: the three faults are one outage, which is an error by 14 s. Nine seeds in ten have it 5 s later.
#[test]
fn known_issue_return_of_the_link_within_a_lan_outage_restarts_the_timeout() {
    let text = r#"failure_timeout = "10s"
        expect = "either"
        site = [{ name = "ocean", ranks = 1, relays = 1 }, { name = "atmosphere", ranks = 1, relays = 1 }]
        link = { rate = "1 Gbps", mtu = 1500 }
        operations = { messages = 20, duration = "2s", max_length = "64 KiB" }
        fault = [
            { action = "cut", at = "1s", duration = "9s" },
            { action = "cut_lan", gateway = "atmosphere", at = "9900ms", duration = "1200ms" },
            { action = "cut", from = "ocean", to = "atmosphere", at = "10200ms", duration = "9s" },
        ]"#;
    expect_violation(text, Promise::ErrorsNeverHangs, &["failed at 19.", "expected it to complete by 14."]);
}

/// From 1 s, one gateway has only its LAN and the other only the link. Both return during a cut of the link.
///
/// Correct: the three faults are one outage, which is an error by 14.3 s. Each of 40 seeds has a later one.
#[test]
fn known_issue_return_of_a_gateway_without_a_lan_restarts_the_timeout_at_a_later_cut() {
    let text = r#"failure_timeout = "10s"
        expect = "either"
        site = [{ name = "ocean", ranks = 1, relays = 2 }, { name = "atmosphere", ranks = 1, relays = 1 }]
        link = { rate = "100 Mbps" }
        operations = { messages = 20, duration = "5s", max_length = "0 B", synchronous = 0.5 }
        fault = [
            { action = "cut", gateway = "ocean-1", at = "1s", duration = "9990ms" },
            { action = "carrier_loss", gateway = "ocean-2", at = "300ms", duration = "12s" },
            { action = "cut", at = "7s" },
        ]"#;
    expect_violation(text, Promise::ErrorsNeverHangs, &["failed at 19.", "expected it to complete by 14."]);
}

/// Correct: the faults are one outage, which is an error by 33.85 s. Two seeds in three have it about 0.7 s later.
#[test]
fn known_issue_overlapping_outages_of_both_lans_give_a_late_error() {
    let text = r#"failure_timeout = "30s"
        expect = "either"
        site = [{ name = "ocean", ranks = 1, relays = 1 }, { name = "atmosphere", ranks = 2, relays = 1 }]
        link = { rate = "100 Mbps", round_trip = "100ms" }
        operations = { messages = 4, duration = "6s", max_length = "0 B", synchronous = 0.5 }
        fault = [
            { action = "cut_lan", gateway = "atmosphere", from_launch = true, at = "850ms", duration = "1450ms" },
            { action = "cut_lan", gateway = "ocean", at = "1400ms" },
            { action = "cut_lan", gateway = "atmosphere", at = "2200ms" },
        ]"#;
    expect_violation(text, Promise::ErrorsNeverHangs, &["reached no relay", "expected it to complete by 33.850 s"]);
}

/// Correct: an error by 13.4 s. Five seeds in six have it at 29.4 s.
#[test]
fn known_issue_one_way_cut_beside_a_slowed_direction_gives_a_late_error() {
    let text = r#"failure_timeout = "10s"
        expect = "either"
        site = [{ name = "ocean", ranks = 5, relays = 3 }, { name = "atmosphere", ranks = 2, relays = 3 }]
        link = { rate = "100 Mbps", queue = "20ms" }
        operations = { messages = 3, duration = "107ms", max_length = "0 B", pairs = 1, synchronous = 1.0 }
        fault = [
            { action = "slow", from = "atmosphere", to = "ocean", rate = "1 Mbps", at = "89ms" },
            { action = "cut", from = "ocean", to = "atmosphere", at = "97ms" },
        ]"#;
    expect_violation(text, Promise::ErrorsNeverHangs, &["made no progress", "expected it to complete by 13."]);
}

/// For two minutes, each relay runs for 0.1 s in every second.
///
/// Correct: the transfer advances whenever they run, also if they never do at the same time.
#[test]
fn known_issue_transfer_stalls_while_starved_relays_run_in_turn() {
    let measure_exchange = |second_start: &str| {
        let pause = r#"action = "pause", duration = "900ms", repeat = 120, period = "1s""#;
        let text = format!(
            r#"failure_timeout = "10m"
            compression = false
            site = [{{ name = "ocean", ranks = 1, relays = 1 }}, {{ name = "atmosphere", ranks = 1, relays = 1 }}]
            link = {{ rate = "10 Gbps", round_trip = "1ms" }}
            workload = {{ exchanges = 2, bytes = "30 MB", pairs = 1, control_messages = 0, idle = "5s" }}
            fault = [{{ {pause}, relay = "ocean", at = "1500ms" }}, {{ {pause}, relay = "atmosphere", at = "{second_start}" }}]"#
        );
        simulate_text(1, &text).measurements.exchanges[1].duration.unwrap().as_secs_f64()
    };
    let [simultaneous_seconds, alternating_seconds] = ["1500ms", "2s"].map(measure_exchange);
    assert!(simultaneous_seconds < 10.0, "{simultaneous_seconds}");
    assert!(alternating_seconds > 60.0, "{alternating_seconds}");
}

/// Correct: each loss only delays. Here ARP resolves just before the next one. One seed in two has an error.
#[test]
fn known_issue_carrier_losses_at_the_interval_of_arp_requests_add_up() {
    let text = r#"failure_timeout = "3s"
        expect = "either"
        site = [{ name = "ocean", ranks = 4, ranks_per_node = 4 }, { name = "atmosphere", ranks = 2, relays = 1 }]
        link = { rate = "10 Mbps", max_rate = "10 Mbps" }
        operations = { messages = 200, duration = "20s", max_length = "1 KiB" }
        fault = [{ action = "carrier_loss", node = 0, at = "1117ms", duration = "26ms", repeat = 20, period = "1002ms" }]"#;
    expect_violation(text, Promise::NoSpuriousErrors, &["for longer than failure_timeout"]);
}

/// Ranks reconnect up to 0.25 s into each gap of 561 ms, and every probe of the remainder can lose a packet.
///
/// Correct: outages 0.5 s and six round trips apart only delay, at up to 20% loss. One seed in nine has the error.
#[test]
fn known_issue_outages_add_up_if_loss_drops_every_probe_of_their_gap() {
    let text = r#"failure_timeout = "3s"
        expect = "either"
        attachment = "shared"
        site = [{ name = "ocean", ranks = 1, relays = 1 }, { name = "atmosphere", ranks = 4, ranks_per_node = 1, relays = 1 }]
        link = { rate = "20 Mbps", round_trip = "10ms" }
        operations = { messages = 20, duration = "70s", max_length = "64 B" }
        fault = [
            { action = "loss", probability = 0.2, at = "1s", duration = "72s" },
            { action = "kill", gateway = "atmosphere", at = "1s", duration = "2990ms", repeat = 20, period = "3551ms" },
        ]"#;
    expect_violation(text, Promise::NoSpuriousErrors, &["no relay heard", "for longer than failure_timeout"]);
}

/// Correct: slow gateways only delay. About one seed in three has the error.
#[test]
fn known_issue_slow_gateways_with_short_queues_end_a_job_of_four_sites() {
    let text = r#"failure_timeout = "1s"
        expect = "either"
        site = [
            { name = "ocean", ranks = 1, relays = 4 },
            { name = "atmosphere", ranks = 1, relays = 1 },
            { name = "land", ranks = 1, relays = 1 },
            { name = "ice", ranks = 1, relays = 1 },
        ]
        link = { rate = "20 Mbps", round_trip = "250ms", queue = "1ms", mtu = 9000 }
        operations = { messages = 60, duration = "8s", max_length = "512 KiB" }
        fault = [{ action = "slow", gateway = "all", rate = "1.2 Mbps", at = "2s", duration = "8s" }]"#;
    expect_violation(text, Promise::NoSpuriousErrors, &["the link between", "made no progress"]);
}

/// Correct: the messages arrive, or the link counts as cut. About one seed in two has neither outcome.
#[test]
fn known_issue_competing_traffic_on_a_slow_link_gives_neither_progress_nor_an_error() {
    let text = r#"failure_timeout = "38s 713ms"
        expect = "either"
        compression = false
        bulk_transport = "tcp"
        site = [{ name = "ocean", ranks = 1, relays = 1 }, { name = "atmosphere", ranks = 1, relays = 1 }]
        link = { rate = "100 Mbps", queue = "100ms", mtu = 1500 }
        operations = { messages = 2, duration = "1664ms", max_length = "128 KiB", pairs = 2, tags = 1 }
        fault = [
            { action = "slow", rate = "95.893 kbps", at = "562ms" },
            { action = "competing_traffic", rate = "70 Mbps", at = "886ms" },
        ]"#;
    expect_violation(text, Promise::ErrorsNeverHangs, &["receive from", "never completed"]);
}

/// The rate probes of the first seconds cause resends too, so only those from the stop on count.
///
/// Correct: a relay that gets SIGTERM drains and returns without a resend. Two seeds in ten have some.
#[test]
fn known_issue_drain_causes_resends_with_relay_subsets() {
    let text = r#"failure_timeout = "10s"
        attachment = "subset"
        site = [{ name = "ocean", ranks = 3, relays = 3 }, { name = "atmosphere", ranks = 3, relays = 3 }]
        link = { rate = "50 Mbps", round_trip = "45ms" }
        workload = { exchanges = 400, shape = "equal", pairs = 3, messages_per_pair = 1, bytes = 120000, control_messages = 0, delay = "0s" }"#;
    let stop = r#"fault = [{ action = "terminate", relay = "ocean-2", at = "7s", duration = "4s" }]"#;
    let has_late_resends = |seed, text: &str| {
        let report = simulate_text(seed, text);
        let mut samples = report.measurements.resends.iter().skip_while(|sample| sample.time.as_secs() < 7);
        let earlier_bytes = samples.next().expect("the job runs for over 7 s").resent_bytes;
        samples.any(|sample| sample.resent_bytes > earlier_bytes)
    };
    let has_symptom = |seed| has_late_resends(seed, &format!("{text}\n{stop}")) && !has_late_resends(seed, text);
    assert!((2..SEED_COUNT).any(has_symptom), "no seed has resends that only the stop causes");
}

/// Heartbeats are 5 ms apart, so the buffer has one in 1.25 MB, which now take 14 s.
///
/// Correct: a link that carries 500 kB in `failure_timeout` + 3 s only delays.
#[test]
fn known_issue_queue_whose_heartbeats_are_a_timeout_apart_counts_as_a_cut() {
    let text = r#"failure_timeout = "3s"
        expect = "either"
        compression = false
        site = [{ name = "ocean", ranks = 1, relays = 2 }, { name = "atmosphere", ranks = 1, relays = 2 }]
        link = { rate = "2 Gbps", mtu = 1500, fixed_queue_size = true }
        workload = { exchanges = 2, bytes = "600 MB", pairs = 1, control_messages = 20 }
        fault = [{ action = "slow", rate = "700 kbps", exchange = 1, at = "1500ms", duration = "60s" }]"#;
    expect_violation_within(8, text, Promise::NoSpuriousErrors, &["the link between", "made no progress"]);
}

/// Returns a scenario whose link drops from 50 Mbps to 350 kbps and keeps its buffer of 1.25 MB, which then holds 29 s.
fn create_long_queue_scenario(other_fault: &str) -> String {
    format!(
        r#"failure_timeout = "10s"
        expect = "either"
        compression = false
        site = [{{ name = "ocean", ranks = 1, relays = 1 }}, {{ name = "atmosphere", ranks = 1, relays = 1 }}]
        link = {{ rate = "50 Mbps", queue = "200ms", mtu = 1500, fixed_queue_size = true }}
        workload = {{ exchanges = 2, bytes = "30 MB", pairs = 1, control_messages = 20 }}
        fault = [{{ action = "slow", rate = "350 kbps", exchange = 1, at = "3s", duration = "40s" }}, {other_fault}]"#
    )
}

/// Requires a seed under which `other_fault` makes a long queue count as a cut, and the queue alone only delays.
#[track_caller]
fn expect_false_cut_in_long_queue(other_fault: &str) {
    let has_false_cut = |seed| {
        let report = simulate_seed(seed, &create_long_queue_scenario(other_fault));
        let symptoms = ["the link between", "made no progress", "no fault justifies"];
        let mut violations = report.check.promise_results.iter().flat_map(|promise_result| &promise_result.violations);
        violations.any(|violation| symptoms.iter().all(|symptom| violation.message.contains(symptom)))
            && simulate_seed(seed, &create_long_queue_scenario("")).check.has_passed()
    };
    assert!((0..SEED_COUNT).any(has_false_cut), "no seed has a false cut with {other_fault}");
}

/// Correct: the restart and the slow link only delay.
#[test]
fn known_issue_long_queue_counts_as_a_cut_after_a_relay_restart() {
    expect_false_cut_in_long_queue(
        r#"{ action = "kill", relay = "ocean", exchange = 1, at = "4s", duration = "100ms" }"#,
    );
}

/// Correct: a link that carries 500 kB in `failure_timeout` + 3 s only delays, at up to 20% loss.
#[test]
fn known_issue_long_queue_counts_as_a_cut_with_packet_loss() {
    expect_false_cut_in_long_queue(r#"{ action = "loss", probability = 0.02 }"#);
}

/// From 2 s, each direction is open for 0.6 s in turn, and never both.
///
/// Correct: the cuts are one outage, which is an error by 10.4 s. Nearly every seed has it later, or not at all.
#[test]
fn known_issue_alternating_one_way_cuts_give_a_late_error() {
    let cut = r#"action = "cut", duration = "700ms", repeat = 30, period = "1300ms""#;
    let text = format!(
        r#"failure_timeout = "5s"
        expect = "either"
        site = [{{ name = "ocean", ranks = 1, relays = 2 }}, {{ name = "atmosphere", ranks = 1, relays = 2 }}]
        link = {{ rate = "10 Mbps", round_trip = "45ms", mtu = 1500 }}
        operations = {{ messages = 100, duration = "10s", max_length = "100 kB" }}
        fault = [
            {{ {cut}, from = "ocean", to = "atmosphere", at = "2s" }},
            {{ {cut}, from = "atmosphere", to = "ocean", at = "2650ms" }},
        ]"#
    );
    expect_violation(&text, Promise::ErrorsNeverHangs, &["failed at", "expected it to complete by 10."]);
}

/// The stream of 9.3 Mbps never waits for the pacer, so the estimate of the link stays at 200 Mbps.
///
/// Correct: hardly any resends, as on a link that is slow from the start. One seed in three resends over 5 MB.
#[test]
fn known_issue_light_stream_keeps_overflowing_the_short_queue_of_a_slowed_link() {
    let count_resent_bytes = |seed, initial_rate| {
        let text = format!(
            r#"compression = false
            site = [{{ name = "a", ranks = 1 }}, {{ name = "b", ranks = 1 }}]
            link = {{ rate = "{initial_rate}", mtu = 9000 }}
            operations = {{ messages = 6700, pairs = 1, duration = "40s", max_length = "9 KiB", fields = true, tags = 1, communicators = 2 }}
            fault = [{{ action = "slow", rate = "15 Mbps", at = "8s" }}]"#
        );
        simulate_seed(seed, &text).measurements.counters["rank.resent_bytes"]
    };
    let has_symptom =
        |seed| count_resent_bytes(seed, "200 Mbps") > 5_000_000 && count_resent_bytes(seed, "16 Mbps") < 500_000;
    assert!((1..40).any(has_symptom), "no seed has resends that only the slowdown causes");
}

/// Correct: the black hole is found while the job is idle, so it does not delay the exchange.
#[test]
fn known_issue_black_hole_on_an_idle_path_delays_the_next_exchange() {
    let text = r#"site = [{ name = "ocean", ranks = 2 }, { name = "atmosphere", ranks = 2 }]
        link.rate = "100 Mbps"
        workload = { exchanges = 2, bytes = "1 MB", pairs = 4, control_messages = 0, idle = "30s" }"#;
    let fault = r#"fault = [{ action = "lan_mtu", node = 0, max_packet_size = 1500, at = "10s" }]"#;
    let measure_exchange = |text: &str| simulate_text(2, text).measurements.exchanges[1].duration.unwrap().as_millis();
    assert!(measure_exchange(text) < 500);
    assert!(measure_exchange(&format!("{text}\n{fault}")) > 1500);
}
