//! A node whose processes all run late must not multiply its connections.

mod seeds;

use farlink_scenario::{Promise, Scenario};
use farlink_sim::{Serialization, simulate_with_serialization};

use self::seeds::{run_seeds, simulate_text};

/// The ranks of a node run for 0.1 s in every 3 s. Their first pauses still cost connections, and the others must not.
#[test]
fn ranks_of_a_slow_node_stop_replacing_their_connections() {
    for attachment in ["shared", "subset"] {
        run_seeds(2, |seed| {
            let count_lost_connections = |pause_count: u32| {
                let format_pause = |(index, rank): (u32, u32)| {
                    format!(r#"{{ action = "pause", rank = {rank}, at = "{}s", duration = "2900ms" }},"#, 3 * index)
                };
                let pauses = (1..=pause_count).flat_map(|index| (16..32).map(move |rank| (index, rank)));
                let faults: String = pauses.map(format_pause).collect();
                let text = format!(
                    r#"failure_timeout = "10m"
                    attachment = {attachment:?}
                    site = [{{ name = "ocean", ranks = 32, ranks_per_node = 16, relays = 8 }}, {{ name = "atmosphere", ranks = 4 }}]
                    link = {{ rate = "100 Mbps" }}
                    workload = {{ exchanges = 20, bytes = "2 MB", pairs = 32, control_messages = 0, idle = "1s" }}
                    fault = [{faults}]"#
                );
                simulate_text(seed, &text).measurements.counters["rank.lost_connections"]
            };
            let [short_count, long_count] = [4, 12].map(count_lost_connections);
            assert!(2 * long_count <= 3 * short_count, "{attachment}, seed {seed}: {short_count} and {long_count}");
        });
    }
}

/// Pauses `relay` four times for 1.3 s, and then the rank with the forwarder for `duration`. Returns the bypasses.
fn count_bypasses_after_late_answers(seed: u64, relay: &str, duration: &str) -> u64 {
    let format_pause =
        |second| format!(r#"{{ action = "pause", relay = {relay:?}, at = "{second}s", duration = "1300ms" }},"#);
    let relay_pauses = [2, 6, 10, 14].map(format_pause).concat();
    // Any rank of the node may run the forwarder, so each seed pauses both in separate runs.
    let count_bypasses = |rank: u32| {
        let text = format!(
            r#"failure_timeout = "10m"
            attachment = "shared"
            site = [{{ name = "ocean", ranks = 4, ranks_per_node = 2 }}, {{ name = "atmosphere", ranks = 2 }}]
            link = {{ rate = "100 Mbps" }}
            workload = {{ exchanges = 25, bytes = "100 kB", pairs = 4, control_messages = 0, idle = "1s" }}
            fault = [{relay_pauses} {{ action = "pause", rank = {rank}, at = "19s", duration = {duration:?} }}]"#
        );
        simulate_text(seed, &text).measurements.counters["rank.bypassed_forwarders"]
    };
    count_bypasses(2) + count_bypasses(3)
}

#[test]
fn one_late_relay_does_not_delay_the_bypass_of_a_paused_forwarder() {
    run_seeds(4, |seed| assert!(count_bypasses_after_late_answers(seed, "ocean-1", "3s") > 0, "seed {seed}"));
}

#[test]
fn paused_forwarder_is_bypassed_after_one_overload_allowance() {
    run_seeds(4, |seed| assert!(count_bypasses_after_late_answers(seed, "ocean", "11s") > 0, "seed {seed}"));
}

/// The gap lies between two of TCP's retransmissions, so only a new connection can use it.
#[test]
fn rank_with_late_timers_finds_the_gap_between_two_cuts() {
    let format_pause = |second| format!(r#"{{ action = "pause", rank = 1, at = "{second}s", duration = "1300ms" }},"#);
    let pauses = [1, 5, 9].map(format_pause).concat();
    for attachment in ["direct", "shared"] {
        let text = format!(
            r#"failure_timeout = "10m"
            attachment = {attachment:?}
            site = [{{ name = "ocean", ranks = 2 }}, {{ name = "atmosphere", ranks = 2 }}]
            link = {{ rate = "200 Mbps" }}
            workload = {{ exchanges = 30, bytes = "10 kB", pairs = 4, control_messages = 4, idle = "1s" }}
            fault = [
                {pauses}
                {{ action = "cut_lan", node = 1, at = "14s", duration = "4500ms" }},
                {{ action = "cut_lan", node = 1, at = "20s", duration = "599900ms" }},
            ]"#
        );
        run_seeds(2, |seed| assert_eq!(simulate_text(seed, &text).measurements.exchanges.len(), 30));
    }
}

/// The receivers run for 0.1 s in every 3 s, so each frame arrives, and its acknowledgment is late.
#[test]
fn resends_to_slow_ranks_stop() {
    run_seeds(2, |seed| {
        let count_resent_bytes = |pause_count: u32| {
            let format_pause = |rank| {
                format!(
                    r#"{{ action = "pause", rank = {rank}, at = "3s", duration = "2900ms", repeat = {pause_count}, period = "3s" }},"#
                )
            };
            let faults = [2, 3].map(format_pause).concat();
            let text = format!(
                r#"failure_timeout = "10m"
                site = [{{ name = "ocean", ranks = 2 }}, {{ name = "atmosphere", ranks = 2 }}]
                link = {{ rate = "100 Mbps" }}
                workload = {{ exchanges = 30, bytes = "2 MB", pairs = 4, control_messages = 0, idle = "300ms" }}
                fault = [{faults}]"#
            );
            simulate_text(seed, &text).measurements.counters["rank.resent_bytes"]
        };
        let [short_count, long_count] = [6, 20].map(count_resent_bytes);
        assert!(2 * long_count <= 3 * short_count, "seed {seed}: {short_count} and {long_count}");
    });
}

/// Correct: the ranks return to their forwarder between its two pauses, and so bypass it again.
#[test]
fn known_issue_ranks_never_return_to_a_forwarder_that_they_have_bypassed() {
    let count_bypasses = |rank: u32, pause_count: u32| {
        let text = format!(
            r#"failure_timeout = "10m"
            attachment = "shared"
            site = [{{ name = "ocean", ranks = 4, ranks_per_node = 2 }}, {{ name = "atmosphere", ranks = 2 }}]
            link = {{ rate = "100 Mbps" }}
            workload = {{ exchanges = 100, bytes = "10 kB", pairs = 4, control_messages = 0, idle = "1s" }}
            fault = [{{ action = "pause", rank = {rank}, at = "3s", duration = "3s", repeat = {pause_count}, period = "90s" }}]"#
        );
        simulate_text(1, &text).measurements.counters["rank.bypassed_forwarders"]
    };
    // Either rank of the node may run the forwarder.
    let [single_count, repeated_count] = [1, 2].map(|count| count_bypasses(2, count) + count_bypasses(3, count));
    assert!(single_count > 0 && repeated_count == single_count, "{single_count} and {repeated_count}");
}

/// Only the first relay works for 4.5 s, and some ranks would dial it only after 9.2 s. About half of the seeds have the error.
///
/// Correct: the job survives, because the site lacks a working relay for less than `failure_timeout`.
#[test]
fn known_issue_search_for_a_working_relay_counts_as_part_of_the_next_outage() {
    let format_pause = |relay| match relay {
        2.. => format!(r#"{{ action = "pause", relay = "ocean-{relay}", at = "2s" }},"#),
        _ => format!(r#"{{ action = "pause", relay = "ocean-{relay}", at = "6500ms", duration = "599900ms" }},"#),
    };
    let faults: String = (1..=16).map(format_pause).collect();
    let text = format!(
        r#"failure_timeout = "10m"
        attachment = "subset"
        expect = "either"
        site = [{{ name = "ocean", ranks = 16, relays = 16 }}, {{ name = "atmosphere", ranks = 1, relays = 1 }}]
        link = {{ rate = "10 Mbps" }}
        workload = {{ exchanges = 15, bytes = "10 kB", pairs = 2, control_messages = 0, idle = "1s" }}
        fault = [{faults}]"#
    );
    let has_early_failure = |seed| {
        let scenario = Scenario { seed, ..Scenario::parse(&text).unwrap() };
        let report = simulate_with_serialization(&scenario, Serialization::CorruptedFrames).unwrap();
        let results = report.check.promise_results.iter().filter(|result| result.promise == Promise::NoSpuriousErrors);
        results.flat_map(|result| &result.violations).any(|violation| violation.message.contains("no relay"))
    };
    assert!((1..=30).any(has_early_failure));
}
