//! What must not grow with the square of the rank count, and what must not spread between sites or ranks.

mod seeds;

use std::time::Duration;

use farlink_scenario::Report;
use rayon::prelude::*;

use self::seeds::{run_seeds, simulate_text};

/// Simulates two sites of `rank_count` ranks, 64 to a node, with further top-level `settings`.
fn simulate_sites(seed: u64, rank_count: u32, settings: &str) -> Report {
    simulate_text(
        seed,
        &format!(
            r#"failure_timeout = "2s"
        site = [
            {{ name = "ocean", ranks = {rank_count}, ranks_per_node = 64 }},
            {{ name = "atmosphere", ranks = {rank_count}, ranks_per_node = 64 }},
        ]
        link = {{ rate = "100 Mbps" }}
        workload = {{ exchanges = 1, bytes = "2 MB", pairs = {rank_count}, control_messages = 20 }}
        {settings}"#
        ),
    )
}

fn get_counter(report: &Report, name: &str) -> u64 {
    report.measurements.counters[name]
}

#[test]
fn join_and_heartbeat_bytes_of_a_rank_do_not_grow_with_the_site() {
    run_seeds(2, |seed| {
        for attachment in ["direct", "shared"] {
            let reports = [256, 2048].map(|count| simulate_sites(seed, count, &format!("attachment = {attachment:?}")));
            for name in ["traffic.lan_control_bytes", "traffic.lan_heartbeat_bytes"] {
                let [small, large] = reports
                    .each_ref()
                    .map(|report| get_counter(report, name) / u64::from(report.scenario.get_world_size()));
                assert!(large < 2 * small, "{name} with {attachment} grows from {small} to {large} for each rank");
            }
        }
    });
}

#[test]
fn exits_of_many_ranks_share_failures() {
    run_seeds(2, |seed| {
        let faults = (1..1024).step_by(2).map(|rank| format!(r#"{{ action = "kill", rank = {rank}, at = "10ms" }}"#));
        let report = simulate_sites(
            seed,
            1024,
            &format!("expect = \"fails\"\nfault = [{}]", faults.collect::<Vec<_>>().join(",")),
        );
        let surviving_count = 2048 - 512;
        assert!(get_counter(&report, "failure.many_failed") >= surviving_count);
        assert!(get_counter(&report, "failure.exited") < 130 * surviving_count);
    });
}

#[test]
fn scattered_silent_ranks_fail_in_time_although_statuses_are_summaries() {
    run_seeds(2, |seed| {
        let faults = (3..256).step_by(5).map(|rank| format!(r#"{{ action = "pause", rank = {rank}, at = "10ms" }}"#));
        let report = simulate_sites(
            seed,
            256,
            &format!("expect = \"fails\"\nfault = [{}]", faults.collect::<Vec<_>>().join(",")),
        );
        assert!(get_counter(&report, "failure.silent") > 0);
    });
}

#[test]
fn scattered_silent_ranks_fail_although_every_monitor_rank_was_paused() {
    run_seeds(2, |seed| {
        let ranks = (2..128).step_by(4).map(|rank| format!(r#"{{ action = "pause", rank = {rank}, at = "100ms" }}"#));
        let nodes =
            (0..2).map(|node| format!(r#"{{ action = "pause", node = {node}, at = "10ms", duration = "1200ms" }}"#));
        let faults = ranks.chain(nodes).collect::<Vec<_>>().join(",");
        let report = simulate_sites(seed, 128, &format!("expect = \"fails\"\nfault = [{faults}]"));
        assert!(get_counter(&report, "failure.silent") > 0);
    });
}

/// Stops 32 scattered ranks of a site, and 3 s later the monitor ranks of both sites and the ranks of `stops_later`.
/// Most pairs first communicate after that, so no subscription has timed their peers.
fn simulate_two_failures(seed: u64, attachment: &str, stops_later: fn(u32) -> bool, further_fault: &str) {
    let is_monitor_rank = |rank: u32| rank % 8 == (rank / 8 + 1) % 8;
    let stop_rank = |rank: u32| {
        let time = (rank % 8 == 7 && rank < 256)
            .then_some("100ms")
            .or((is_monitor_rank(rank) || stops_later(rank)).then_some("3s"))?;
        Some(format!(r#"{{ action = "pause", rank = {rank}, at = "{time}" }},"#))
    };
    let faults: String = (0..512).filter_map(stop_rank).collect();
    let report = simulate_text(
        seed,
        &format!(
            r#"failure_timeout = "4s"
        expect = "fails"
        attachment = {attachment:?}
        site = [{{ name = "ocean", ranks = 256, relays = 3 }}, {{ name = "atmosphere", ranks = 256 }}]
        link = {{ rate = "100 Mbps" }}
        operations = {{ messages = 600, pairs = 2000, duration = "7s", max_length = "100 B", synchronous = 1.0 }}
        fault = [{faults}{further_fault}]"#
        ),
    );
    assert!(get_counter(&report, "failure.silent") > 0);
}

#[test]
fn scattered_silent_ranks_fail_in_time_although_all_monitor_ranks_stop_later() {
    run_seeds(2, |seed| {
        for attachment in ["direct", "subset"] {
            simulate_two_failures(seed, attachment, |rank| rank % 8 != 0, "");
        }
    });
}

#[test]
fn scattered_silent_ranks_fail_in_time_although_relays_restart_and_monitor_ranks_stop() {
    run_seeds(2, |seed| {
        for attachment in ["direct", "subset"] {
            simulate_two_failures(
                seed,
                attachment,
                |_| false,
                r#"{ action = "restart", relay = "all", at = "2500ms" }"#,
            );
        }
    });
}

#[test]
fn failure_of_the_rank_that_runs_the_forwarder_fails_no_other_pair() {
    run_seeds(4, |seed| {
        // Rank 0 is the leader, which needs no forwarder, and ranks 2 to 63 start late, so rank 1 runs it.
        let delay_rank =
            |rank| format!(r#"{{ action = "pause", rank = {rank}, from_launch = true, duration = "100ms" }},"#);
        let delays: String = (2..64).map(delay_rank).collect();
        let simulate_fault = |action: &str| {
            let fault =
                format!(r#"fault = [{delays}{{ action = {action:?}, rank = 1, exchange = 1, progress = 0.3 }}]"#);
            simulate_sites(seed, 64, &format!("attachment = \"shared\"\nexpect = \"fails\"\n{fault}"))
        };
        let after_kill = simulate_fault("kill");
        assert!(get_counter(&after_kill, "forwarder.starts") > 2);
        // Each of 62 other ranks has two relays.
        assert!(get_counter(&after_kill, "rank.lost_connections") >= 124);
        assert!(get_counter(&simulate_fault("pause"), "rank.bypassed_forwarders") >= 124);
    });
}

/// Simulates a site that is large enough for its timeouts to allow for busy relays.
fn simulate_large_site(seed: u64, faults: &str) -> Report {
    simulate_text(
        seed,
        &format!(
            r#"failure_timeout = "8s"
        site = [{{ name = "ocean", ranks = 4100, ranks_per_node = 128 }}, {{ name = "atmosphere", ranks = 8 }}]
        link = {{ rate = "100 Mbps" }}
        workload = {{ exchanges = 1, bytes = "4 MB", pairs = 400, control_messages = 20 }}
        fault = [{faults}]"#
        ),
    )
}

#[test]
fn ranks_of_a_large_site_keep_their_connections_to_late_relays() {
    run_seeds(2, |seed| {
        let report = simulate_large_site(
            seed,
            r#"{ action = "pause", relay = "ocean", exchange = 1, progress = 0.3, duration = "2s" }"#,
        );
        assert!(report.measurements.exchanges[0].duration.unwrap().as_secs() >= 2, "the pause missed the exchange");
        // The leader has no forwarder. Whether it replaces its two connections depends on the phase of its heartbeats.
        let lost_count = get_counter(&report, "rank.lost_connections");
        assert!(lost_count <= 2, "seed {seed} lost {lost_count} connections");
    });
}

#[test]
fn large_site_survives_paused_gateways_for_nearly_the_timeout() {
    run_seeds(2, |seed| {
        simulate_large_site(
            seed,
            r#"{ action = "pause", gateway = "ocean", exchange = 1, progress = 0.3, duration = "7900ms" }"#,
        );
    });
}

#[test]
fn batched_frames_of_a_large_site_survive_the_loss_of_a_relay() {
    let text = r#"failure_timeout = "8s"
        site = [{ name = "ocean", ranks = 4100, ranks_per_node = 128 }, { name = "atmosphere", ranks = 8 }]
        link = { rate = "400 Mbps" }
        workload = { exchanges = 1, bytes = "12 MB", pairs = 4000, messages_per_pair = 1, control_messages = 20 }
        fault = [{ action = "kill", relay = "ocean-1", exchange = 1, progress = 0.5 }]"#;
    run_seeds(2, |seed| assert!(get_counter(&simulate_text(seed, text), "rank.lost_connections") >= 4100));
}

#[test]
fn heartbeats_between_many_relays_take_under_a_thousandth_of_the_link() {
    run_seeds(2, |seed| {
        let count_bytes = |seconds: u64| {
            let report = simulate_text(
                seed,
                &format!(
                    r#"attachment = "subset"
            site = [{{ name = "ocean", ranks = 64, relays = 8 }}, {{ name = "atmosphere", ranks = 64, relays = 8 }}]
            link = {{ rate = "10 Gbps" }}
            workload = {{ exchanges = 2, bytes = "1 MB", idle = "{seconds}s" }}"#
                ),
            );
            (get_counter(&report, "traffic.wan_heartbeat_bytes") as f64, report.duration.as_secs_f64())
        };
        let [short, long] = [4, 6].map(count_bytes);
        let share = (long.0 - short.0) / (long.1 - short.1) / 2.0 / 1.25e9;
        assert!((0.0001..0.001).contains(&share), "{share}");
    });
}

/// One exchange between ocean and land takes 0.6 to 1 s even without a cut, so the test compares sums over seeds.
#[test]
fn cut_of_one_pair_of_sites_does_not_delay_the_others() {
    let text = include_str!("../../../scenarios/three-sites.toml");
    let [with_cut, without_cut] = [text, text.split("[[fault]]").next().unwrap()]
        .map(|text| (1..=8).into_par_iter().map(|seed| simulate_text(seed, text)).collect::<Vec<_>>());
    assert_eq!(with_cut[0].pair_exchanges.len(), 6);
    for (index, pair) in with_cut[0].pair_exchanges.iter().enumerate() {
        let [total, reference] = [&with_cut, &without_cut]
            .map(|reports| reports.iter().map(|report| report.pair_exchanges[index].durations[1]).sum::<Duration>());
        let is_cut = !pair.sites.contains(&"land".to_owned());
        assert_eq!(total > reference.mul_f64(1.15), is_cut, "{:?}: {total:?} against {reference:?}", pair.sites);
    }
}

/// The pair has 2 of the 16 sending relays. With 1/16 of each inbound window, its exchange took over 3 times its floor.
#[test]
fn one_pair_is_not_limited_by_the_windows_of_idle_relays() {
    let text = r#"attachment = "shared"
        compression = false
        site = [
            { name = "ocean", ranks = 64, relays = 16, ranks_per_node = 16, start_delay = "8s" },
            { name = "atmosphere", ranks = 64, relays = 2, ranks_per_node = 16, start_delay = "8s" },
        ]
        workload = { exchanges = 1, bytes = "400 MB", return_bytes = 0, pairs = 1, control_messages = 0 }"#;
    run_seeds(2, |seed| {
        let report = simulate_text(seed, text);
        let exchange = &report.measurements.exchanges[0];
        assert!(exchange.duration.unwrap() < 2 * exchange.floor, "seed {seed}: {exchange:?}");
        assert_eq!(get_counter(&report, "rank.resent_bytes"), 0, "seed {seed}");
    });
}
