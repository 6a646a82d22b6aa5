//! A path that drops large packets continues with small segments, and no other fault leaves a path with those.

mod seeds;

use std::time::Duration;

use farlink_sim::{Family, Serialization, run_campaign};

use self::seeds::{run_seeds, simulate_text};

/// Returns a scenario whose messages continue for 30 s. `settings` are top-level keys.
fn create_scenario(settings: &str, faults: &str) -> String {
    format!(
        r#"failure_timeout = "10m"
        expect = "survives"
        {settings}
        site = [{{ name = "ocean", ranks = 4, ranks_per_node = 2, relays = 2 }}, {{ name = "atmosphere", ranks = 2, relays = 2 }}]
        link = {{ rate = "1 Gbps", round_trip = "45ms" }}
        operations = {{ messages = 600, duration = "30s", max_length = "300 kB" }}
        fault = [{faults}]"#
    )
}

const BLACK_HOLES: [&str; 4] = [
    r#"action = "drop_large_packets", max_packet_size = 1500"#,
    r#"action = "drop_large_packets", max_packet_size = 1280, from = "atmosphere", to = "ocean""#,
    r#"action = "lan_mtu", max_packet_size = 1500, node = 1"#,
    r#"action = "lan_mtu", max_packet_size = 1500, gateway = "ocean""#,
];

#[test]
fn every_black_hole_only_delays_at_the_shortest_timeouts() {
    for name in ["black-hole", "black-hole-repeated", "black-hole-impaired"] {
        let create_scenario = |seed| Family::find_by_name(name).unwrap().create_scenario(seed, None);
        let campaign = run_campaign(0..64, Serialization::CorruptedFrames, create_scenario, |_| {}).unwrap();
        assert_eq!((campaign.failures, campaign.error_seed_count), (Vec::new(), 0), "{name}");
    }
}

#[test]
fn job_is_on_schedule_again_seconds_after_a_black_hole_at_the_default_timeout() {
    for (keys, attachment) in BLACK_HOLES.iter().flat_map(|keys| ["direct", "shared"].map(|name| (keys, name))) {
        let text = create_scenario(&format!(r#"attachment = "{attachment}""#), &format!(r#"{{ {keys}, at = "20s" }}"#));
        run_seeds(4, |seed| {
            let report = simulate_text(seed, &text);
            assert!(report.duration < Duration::from_secs(35), "{:?}: seed {seed} of {text}", report.duration);
            assert!(report.measurements.counters["network.small_segment_connections"] > 0, "seed {seed} of {text}");
        });
    }
}

#[test]
fn path_returns_to_full_size_segments_after_its_repair() {
    for keys in BLACK_HOLES {
        let text = create_scenario("", &format!(r#"{{ {keys}, at = "1s", duration = "15s" }}"#));
        run_seeds(4, |seed| {
            let counters = simulate_text(seed, &text).measurements.counters;
            assert!(counters["network.small_segment_connections"] > 0, "seed {seed} of {text}");
            assert!(
                counters["network.last_small_segment_milliseconds"] < 26_000,
                "{counters:?}: seed {seed} of {text}"
            );
        });
    }
}

#[test]
fn other_faults_give_no_connection_small_segments() {
    for keys in [
        r#"action = "cut", duration = "700ms""#,
        r#"action = "cut", from = "ocean", to = "atmosphere", duration = "2s""#,
        r#"action = "cut_lan", node = 1, duration = "2s""#,
        r#"action = "pause", relay = "ocean", duration = "2s""#,
        r#"action = "pause", node = 0, duration = "2s""#,
        r#"action = "forget_connections""#,
        r#"action = "slow", rate = "1 Mbps", duration = "2s""#,
        r#"action = "loss", probability = 0.05, duration = "2s""#,
        r#"action = "competing_traffic", rate = "990 Mbps", duration = "2s""#,
        r#"action = "drop_large_packets", max_packet_size = 1000, duration = "2s""#,
    ] {
        let text = create_scenario("", &format!(r#"{{ {keys}, at = "1s", repeat = 8, period = "3100ms" }}"#));
        run_seeds(4, |seed| {
            let counters = simulate_text(seed, &text).measurements.counters;
            assert_eq!(counters["network.small_segment_connections"], 0, "seed {seed} of {text}");
        });
    }
}

/// Without the fallback, the ranks would keep returning to the sibling, whose heartbeats pass.
#[test]
fn sibling_behind_a_black_hole_carries_the_traffic_of_a_drained_relay() {
    for action in ["drop_large_packets", "lan_mtu"] {
        let faults = format!(
            r#"{{ action = "drain", relay = "ocean-1", at = "1s" }},
            {{ action = "{action}", gateway = "ocean-2", max_packet_size = 1500, at = "1s" }}"#
        );
        let text = create_scenario("", &faults);
        run_seeds(4, |seed| {
            let report = simulate_text(seed, &text);
            assert!(report.duration < Duration::from_secs(32), "{:?}: seed {seed} of {text}", report.duration);
            assert!(report.measurements.counters["network.small_segment_connections"] > 0, "seed {seed} of {text}");
        });
    }
}

/// A small test whose echo waits for the paused relay predicts up to 32 s for the full-size echo.
#[test]
fn pause_of_the_relays_during_a_small_test_does_not_postpone_the_fallback() {
    let text = r#"failure_timeout = "3s"
        send_buffer = "64 KiB"
        receive_buffer = "1 MiB"
        bulk_transport = "tcp"
        expect = "survives"
        site = [{ name = "ocean", ranks = 1, relays = 2 }, { name = "atmosphere", ranks = 1, relays = 3 }]
        link = { rate = "20 Mbps", max_rate = "20 Mbps", round_trip = "10ms", mtu = 9000 }
        operations = { messages = 3000, duration = "10s", max_length = "64 B", burst = 1.0, probe = 0.5, synchronous = 0.5, unbuffered = 0.5, late_receive = 0.5, tags = 1, communicators = 1, wildcard = 0.0 }
        fault = [
            { action = "lan_mtu", gateway = "all", max_packet_size = 1280, at = "1374ms" },
            { action = "pause", relay = "atmosphere", at = "2417ms", duration = "2990ms" },
        ]"#;
    run_seeds(60, |seed| _ = simulate_text(seed, text));
}

/// Cuts the link for almost `timeout_seconds` at `cut_milliseconds`, after the gateways' LANs have begun to drop large packets.
fn simulate_cut_after_black_hole(seed: u64, timeout_seconds: u64, cut_milliseconds: u64) {
    let text = format!(
        r#"failure_timeout = "{timeout_seconds}s"
        attachment = "shared"
        expect = "survives"
        site = [
            {{ name = "ocean", ranks = 8, ranks_per_node = 4, relays = 2 }},
            {{ name = "atmosphere", ranks = 8, ranks_per_node = 4, relays = 2 }},
        ]
        link = {{ rate = "1 Gbps", round_trip = "45ms" }}
        operations = {{ messages = 2000, duration = "8s", max_length = "8 kB" }}
        fault = [
            {{ action = "lan_mtu", gateway = "all", max_packet_size = 1280, at = "1s" }},
            {{ action = "cut", at = "{cut_milliseconds}ms", duration = "{}ms" }},
        ]"#,
        1000 * timeout_seconds - 100
    );
    simulate_text(seed, &text);
}

/// The other site learns no newer heard time during the cut, so the black hole must not silence the ranks for seconds.
#[test]
fn black_hole_behind_a_forwarder_does_not_add_to_a_following_cut() {
    for cut_milliseconds in (1500..=5000).step_by(250) {
        run_seeds(2, |seed| simulate_cut_after_black_hole(seed, 10, cut_milliseconds));
    }
}

/// With this timeout, the trunk is replaced after 250 ms of silence, but each pushed status restarts that silence.
#[test]
fn black_hole_behind_a_forwarder_does_not_add_to_a_cut_with_a_short_timeout() {
    run_seeds(16, |seed| simulate_cut_after_black_hole(seed, 5, 3500));
}
