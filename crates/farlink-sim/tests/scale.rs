//! What must not grow with the square of the rank count, and what must not spread between sites or ranks.

use farlink_scenario::{Report, Scenario};
use farlink_sim::simulate_scenario;

fn simulate_text(text: &str) -> Report {
    let report = simulate_scenario(&Scenario::parse(text).unwrap()).unwrap();
    assert_eq!(report.check.find_first_violation(), None, "{text}");
    report
}

/// Simulates two sites of `rank_count` ranks, 64 to a node, with further top-level `settings`.
fn simulate_sites(rank_count: u32, settings: &str) -> Report {
    simulate_text(&format!(
        r#"failure_timeout = "2s"
        site = [
            {{ name = "ocean", ranks = {rank_count}, ranks_per_node = 64 }},
            {{ name = "atmosphere", ranks = {rank_count}, ranks_per_node = 64 }},
        ]
        link = {{ rate = "100 Mbps" }}
        workload = {{ exchanges = 1, bytes = "2 MB", pairs = {}, control_messages = 20 }}
        {settings}"#,
        rank_count.max(16)
    ))
}

fn get_counter(report: &Report, name: &str) -> u64 {
    report.measurements.counters[name]
}

#[test]
fn join_and_heartbeat_bytes_of_a_rank_do_not_grow_with_the_site() {
    for attachment in ["direct", "shared"] {
        let reports = [160, 800].map(|count| simulate_sites(count, &format!("attachment = {attachment:?}")));
        for name in ["traffic.lan_control_bytes", "traffic.lan_heartbeat_bytes"] {
            let [small, large] = reports
                .each_ref()
                .map(|report| get_counter(report, name) / u64::from(report.scenario.get_world_size()));
            assert!(large < 2 * small, "{name} with {attachment} grows from {small} to {large} for each rank");
        }
    }
}

#[test]
fn exits_of_many_ranks_share_verdicts() {
    let faults = (1..256).map(|rank| format!(r#"{{ action = "kill", rank = {rank}, at = "10ms" }}"#));
    let report =
        simulate_sites(256, &format!("expect = \"fails\"\nfault = [{}]", faults.collect::<Vec<_>>().join(",")));
    let surviving_count = 257;
    assert!(get_counter(&report, "verdict.many_failed") >= surviving_count);
    assert!(get_counter(&report, "verdict.exited") < 100 * surviving_count);
}

#[test]
fn scattered_silent_ranks_fail_in_time_although_statuses_are_summaries() {
    let faults = (3..128).step_by(5).map(|rank| format!(r#"{{ action = "pause", rank = {rank}, at = "10ms" }}"#));
    let report =
        simulate_sites(128, &format!("expect = \"fails\"\nfault = [{}]", faults.collect::<Vec<_>>().join(",")));
    assert!(get_counter(&report, "verdict.silent") > 0);
}

#[test]
fn scattered_silent_ranks_fail_although_every_auditor_was_paused() {
    let ranks = (2..128).step_by(4).map(|rank| format!(r#"{{ action = "pause", rank = {rank}, at = "100ms" }}"#));
    let nodes =
        (0..2).map(|node| format!(r#"{{ action = "pause", node = {node}, at = "10ms", duration = "1200ms" }}"#));
    let faults = ranks.chain(nodes).collect::<Vec<_>>().join(",");
    let report = simulate_sites(128, &format!("expect = \"fails\"\nfault = [{faults}]"));
    assert!(get_counter(&report, "verdict.silent") > 0);
}

#[test]
fn failure_of_the_rank_that_runs_the_forwarder_fails_no_other_pair() {
    // Rank 0 is the leader, which needs no forwarder. Any of the others may be the first to dial it.
    let find_maximum = |action: &str, counter: &str| {
        let simulate_fault = |rank| {
            let fault = format!(r#"fault = [{{ action = {action:?}, rank = {rank}, exchange = 1, progress = 0.3 }}]"#);
            get_counter(&simulate_sites(4, &format!("attachment = \"shared\"\nexpect = \"fails\"\n{fault}")), counter)
        };
        (1..4).map(simulate_fault).max()
    };
    // Two other ranks, with two relays each.
    assert!(find_maximum("kill", "rank.lost_connections") >= Some(4));
    assert!(find_maximum("pause", "rank.bypassed_forwarders") >= Some(4));
}

#[test]
fn cut_of_one_pair_of_sites_does_not_delay_the_others() {
    let text = include_str!("../../../scenarios/three-sites.toml");
    let [with_cut, without_cut] = [text, text.split("[[fault]]").next().unwrap()].map(simulate_text);
    assert_eq!(with_cut.pair_exchanges.len(), 6);
    for (pair, reference) in with_cut.pair_exchanges.iter().zip(&without_cut.pair_exchanges) {
        let is_cut = !pair.sites.contains(&"land".to_owned());
        assert_eq!(pair.durations[1] > reference.durations[1].mul_f64(1.15), is_cut, "{pair:?} against {reference:?}");
    }
}
