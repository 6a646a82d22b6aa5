//! A link that suddenly becomes hundreds of times slower is no failure.

mod seeds;

use std::time::Duration;

use rayon::prelude::*;

use self::seeds::{run_seeds, simulate_text};

#[test]
fn job_survives_the_slowest_links_that_the_guarantees_cover() {
    let short_queues = [("1 Mbps", 3, "45ms"), ("310 kbps", 10, "45ms"), ("64 kbps", 60, "45ms")];
    let long_queues =
        [("130 kbps", 30, "500ms"), ("130 kbps", 60, "2s"), ("320 kbps", 10, "2s"), ("64 kbps", 60, "2s")];
    for (rate, timeout_seconds, queue) in short_queues.into_iter().chain(long_queues) {
        run_seeds(6, |seed| {
            let mtu = [9000, 1500][seed as usize % 2];
            let text = format!(
                r#"failure_timeout = "{timeout_seconds}s"
                link = {{ rate = "100 Mbps", mtu = {mtu}, queue = "{queue}" }}
                workload = {{ exchanges = 2, bytes = "6 MB", pairs = 12, control_messages = 200 }}
                fault = [{{ action = "slow", rate = "{rate}", exchange = 1, progress = 0.4, duration = "{}s" }}]"#,
                3 * timeout_seconds + 10
            );
            simulate_text(seed, &text);
        });
    }
}

/// The link is slow until 16 s. In the slow state, the remaining payload would take about an hour.
#[test]
fn link_that_recovers_with_jitter_or_a_longer_path_leaves_the_slow_state() {
    for (jitter, delay) in [("100ms", "1ms"), ("40ms", "100ms")] {
        let text = format!(
            r#"failure_timeout = "60s"
            site = [{{ name = "ocean", ranks = 2 }}, {{ name = "atmosphere", ranks = 2 }}]
            link = {{ rate = "100 Mbps", round_trip = "45ms", mtu = 1500 }}
            workload = {{ exchanges = 2, bytes = "10 MB", pairs = 4, control_messages = 20 }}
            fault = [
                {{ action = "slow", rate = "64 kbps", exchange = 1, progress = 0.4, duration = "15s" }},
                {{ action = "jitter", delay = "{jitter}", exchange = 1, progress = 0.4 }},
                {{ action = "delay", delay = "{delay}", exchange = 1, progress = 0.4 }},
            ]"#
        );
        run_seeds(12, |seed| {
            let duration = simulate_text(seed, &text).duration;
            assert!(duration < Duration::from_secs(150), "the job took {duration:?}: seed {seed} of {text}");
        });
    }
}

/// The payload takes the link for less than 2 s, but its acknowledgments overflow the relays' queues.
#[test]
fn small_messages_between_all_pairs_arrive_at_1_mbps() {
    let text = r#"failure_timeout = "3s"
        site = [
            { name = "ocean", ranks = 32, relays = 3, ranks_per_node = 16 },
            { name = "atmosphere", ranks = 32, relays = 3, ranks_per_node = 16 },
        ]
        link = { rate = "1 Mbps", round_trip = "45ms", mtu = 1500 }

        [workload]
        exchanges = 1
        shape = "equal"
        pairs = 1024
        messages_per_pair = 1
        bytes = 204800
        control_messages = 0
        local_messages = 0"#;
    run_seeds(6, |seed| _ = simulate_text(seed, text));
}

#[test]
fn idle_ranks_do_not_slow_the_small_messages_of_one_pair_on_a_slow_link() {
    let measure_median_duration = |rank_count: u32| {
        let text = format!(
            r#"site = [{{ name = "ocean", ranks = {rank_count} }}, {{ name = "atmosphere", ranks = {rank_count} }}]
            link = {{ rate = "1500 kbps", round_trip = "150ms", mtu = 1500 }}

            [workload]
            exchanges = 4
            shape = "equal"
            pairs = 1
            messages_per_pair = 500
            bytes = 32000
            control_messages = 0
            local_messages = 0"#
        );
        let measure_duration = |seed| simulate_text(seed, &text).measurements.exchanges[3].duration.unwrap();
        let mut durations: Vec<_> = (2..33).into_par_iter().map(measure_duration).collect();
        durations.sort();
        durations[durations.len() / 2]
    };
    let [alone_duration, shared_duration] = [1, 16].map(measure_median_duration);
    assert!(shared_duration < alone_duration * 3 / 2, "{shared_duration:?} against {alone_duration:?}");
    // The ratio alone would accept a slowdown of both.
    assert!(alone_duration < Duration::from_millis(2100), "{alone_duration:?}");
    assert!(shared_duration < Duration::from_millis(3080), "{shared_duration:?} against {alone_duration:?}");
}

/// Returns a scenario whose link drops from 400 to 1 Mbps in an exchange, and keeps its buffer of 2.25 MB, which then holds 18 s.
fn create_long_queue_scenario(expected: &str, scope_keys: &str, other_faults: &str) -> String {
    format!(
        r#"failure_timeout = "10s"
        expect = "{expected}"
        compression = false
        site = [{{ name = "ocean", ranks = 1, relays = 2 }}, {{ name = "atmosphere", ranks = 1, relays = 2 }}]
        link = {{ rate = "400 Mbps", mtu = 1500, fixed_queue_size = true }}
        workload = {{ exchanges = 2, bytes = "150 MB", pairs = 1, control_messages = 20 }}
        fault = [
            {{ action = "slow", rate = "1 Mbps", exchange = 1, at = "2s", duration = "60s" {scope_keys} }},
            {other_faults}
        ]"#
    )
}

#[test]
fn job_survives_a_queue_that_outlasts_the_timeout() {
    for scope_keys in ["", r#", from = "ocean", to = "atmosphere""#] {
        run_seeds(4, |seed| _ = simulate_text(seed, &create_long_queue_scenario("survives", scope_keys, "")));
    }
}

/// The queue has just drained when the link is cut.
#[test]
fn cut_after_a_long_queue_is_an_error_in_time() {
    let cut = r#"{ action = "cut", exchange = 1, at = "30s" },"#;
    run_seeds(4, |seed| _ = simulate_text(seed, &create_long_queue_scenario("fails", "", cut)));
}
