//! Rate control in virtual time, where exchange times depend on nothing but the seed.

mod seeds;

use rayon::prelude::*;

use self::seeds::{run_seeds, simulate_text};

/// Returns each exchange's time divided by the floor, for exchanges of 2.4 s at `megabits_per_second` that start
/// `start_delay` after the relays.
fn simulate_exchanges(
    seed: u64,
    (megabits_per_second, start_delay): (u64, &str),
    relay_count: usize,
    link: &str,
    faults: &str,
) -> Vec<f64> {
    let create_site =
        |name| format!(r#"{{ name = "{name}", ranks = 8, relays = {relay_count}, start_delay = "{start_delay}" }}"#);
    let text = format!(
        r#"site = [{}, {}]
        link = {{ rate = "{megabits_per_second} Mbps", {link} }}
        workload = {{ exchanges = 3, bytes = "{} MB", pairs = 20, control_messages = 100 }}
        fault = [{faults}]"#,
        create_site("a"),
        create_site("b"),
        megabits_per_second * 3 / 10
    );
    simulate_text(seed, &text)
        .measurements
        .exchanges
        .iter()
        .map(|exchange| exchange.duration.unwrap().div_duration_f64(exchange.floor))
        .collect()
}

/// The same for a link of 400 Mbps whose relays have had time for their warm-up.
fn compute_floor_ratios(seed: u64, relay_count: usize, link: &str, faults: &str) -> Vec<f64> {
    simulate_exchanges(seed, (400, "4s"), relay_count, link, faults)
}

#[test]
fn jitter_does_not_lower_the_rate() {
    run_seeds(4, |seed| {
        let ratios = compute_floor_ratios(seed, 2, r#"jitter = "5ms""#, "");
        assert!(ratios.iter().all(|ratio| *ratio < 1.08), "seed {seed}: {ratios:?}");
    });
}

/// Such jitter delays the probes, so the link can start in the slow state.
#[test]
fn jitter_of_half_the_round_trip_costs_little_after_the_first_exchange() {
    run_seeds(4, |seed| {
        let ratios = compute_floor_ratios(seed, 2, r#"jitter = "20ms""#, "");
        assert!(ratios[2] < 1.25, "seed {seed}: {ratios:?}");
    });
}

#[test]
fn first_exchange_of_relays_that_have_just_started_is_not_slow() {
    run_seeds(2, |seed| {
        let ratios = simulate_exchanges(seed, (1000, "0s"), 2, "mtu = 9000", "");
        assert!(ratios[0] < 1.15, "seed {seed}: {ratios:?}");
    });
}

/// Returns the number of TCP's retransmission timeouts in a first exchange behind a queue of one round trip.
fn count_startup_timeouts(seed: u64) -> u64 {
    let text = r#"site = [{ name = "a", ranks = 4 }, { name = "b", ranks = 4 }]
        link = { rate = "400 Mbps", round_trip = "45ms", queue = "45ms" }
        workload = { exchanges = 1, bytes = "40 MB", pairs = 12, control_messages = 200 }"#;
    simulate_text(seed, text).measurements.counters["network.retransmission_timeouts"]
}

/// An overflow drops heartbeats too, and a silence of the peer makes the ranks resend.
#[test]
fn startup_does_not_overflow_a_queue_of_one_round_trip() {
    run_seeds(32, |seed| assert_eq!(count_startup_timeouts(seed), 0, "seed {seed}"));
}

/// Correct: no seed has a retransmission timeout. About one in 80 has some.
#[test]
fn known_issue_startup_overflows_a_queue_of_one_round_trip_in_some_runs() {
    assert!((1..2000).into_par_iter().any(|seed| count_startup_timeouts(seed) > 0));
}

#[test]
fn short_queue_costs_little_after_the_first_exchange() {
    run_seeds(4, |seed| {
        let ratios = simulate_exchanges(seed, (500, "4s"), 2, r#"queue = "5ms""#, "");
        assert!(ratios[1] + ratios[2] < 2.0 * 1.12, "seed {seed}: {ratios:?}");
    });
}

#[test]
fn slow_gateway_costs_only_its_share() {
    run_seeds(24, |seed| {
        let fault = r#"{ action = "slow", gateway = "a-1", rate = "40 Mbps", from_launch = true }"#;
        let ratios = compute_floor_ratios(seed, 2, "mtu = 9000", fault);
        assert!(ratios[1..].iter().all(|ratio| *ratio < 1.1), "seed {seed}: {ratios:?}");
    });
}

/// The relays run for 70% of the time, as under a shared processor quota.
#[test]
fn relays_that_are_descheduled_together_keep_their_rate() {
    run_seeds(4, |seed| {
        let fault =
            r#"{ action = "pause", relay = "all", at = "0s", duration = "30ms", repeat = 150, period = "100ms" }"#;
        let ratios = compute_floor_ratios(seed, 2, "mtu = 9000", fault);
        assert!(ratios.iter().all(|ratio| 0.7 * ratio < 1.1), "seed {seed}: {ratios:?}");
    });
}

#[test]
fn link_stays_full_while_a_relay_leaves_and_returns() {
    run_seeds(4, |seed| {
        for action in ["kill", "drain"] {
            let fault =
                format!(r#"{{ action = "{action}", relay = "a-1", exchange = 2, progress = 0.2, duration = "1s" }}"#);
            let ratios = compute_floor_ratios(seed, 2, "mtu = 9000", &fault);
            assert!(ratios.iter().all(|ratio| *ratio < 1.1), "{action}, seed {seed}: {ratios:?}");
        }
    });
}

#[test]
fn link_resumes_at_its_former_rate_after_a_cut() {
    run_seeds(3, |seed| {
        let fault = r#"{ action = "cut", exchange = 2, progress = 0.4, duration = "1s" }"#;
        let ratios = simulate_exchanges(seed, (1000, "4s"), 2, r#"mtu = 1500"#, fault);
        assert!(ratios[1] < 1.6, "seed {seed}: {ratios:?}");
    });
}

#[test]
fn rate_returns_after_a_link_has_been_a_thousand_times_slower() {
    run_seeds(4, |seed| {
        let fault = r#"{ action = "slow", rate = "400 kbps", exchange = 1, progress = 0.2, duration = "20s" }"#;
        let ratios = compute_floor_ratios(seed, 2, "mtu = 9000", fault);
        assert!(ratios[0] < 20.0 && ratios[2] < 1.1, "seed {seed}: {ratios:?}");
    });
}

#[test]
fn rate_returns_within_seconds_after_outages_that_resemble_a_collapse() {
    run_seeds(4, |seed| {
        let fault = r#"{ action = "forget_connections", exchange = 2, progress = 0.4, repeat = 3, period = "300ms" }"#;
        let ratios = compute_floor_ratios(seed, 2, "mtu = 1500", fault);
        assert!(ratios[1] < 4.0 && ratios[2] < 1.15, "seed {seed}: {ratios:?}");
    });
}

#[test]
fn rate_returns_within_seconds_after_a_short_slow_period() {
    run_seeds(4, |seed| {
        let fault = r#"{ action = "slow", rate = "2 Mbps", exchange = 2, progress = 0.4, duration = "5s" }"#;
        let ratios = compute_floor_ratios(seed, 2, "mtu = 1500", fault);
        assert!(ratios[1] < 4.5 && ratios[2] < 1.15, "seed {seed}: {ratios:?}");
    });
}

/// Correct: ratios below 1.2. They are 2.1 to 3.2.
#[test]
fn known_issue_queue_of_a_millisecond_slows_the_exchanges() {
    let ratios = compute_floor_ratios(2, 2, r#"queue = "1ms""#, "");
    assert!(ratios.iter().sum::<f64>() > 3.0 * 1.5, "{ratios:?}");
}

/// Correct: ratios below 1.5. They are 4 to 13.
#[test]
fn known_issue_loss_of_a_tenth_of_the_packets_slows_the_exchanges() {
    let ratios = compute_floor_ratios(2, 2, "loss = 0.1, mtu = 1500", "");
    assert!(ratios.iter().sum::<f64>() > 3.0 * 2.0, "{ratios:?}");
}

/// Correct: ratios of about 2, for half of the link. They are 10.7.
#[test]
fn known_issue_traffic_that_fills_the_queue_leaves_a_small_share() {
    let fault = r#"{ action = "competing_traffic", rate = "600 Mbps", from_launch = true }"#;
    let ratios = compute_floor_ratios(2, 2, "mtu = 9000", fault);
    assert!(ratios.iter().sum::<f64>() > 3.0 * 4.0, "{ratios:?}");
}

/// Correct: a ratio below 1.5. It is about 5.
#[test]
fn known_issue_payload_gets_a_fraction_of_a_link_of_500_kbps() {
    let text = r#"compression = false
        site = [{ name = "a", ranks = 2 }, { name = "b", ranks = 2 }]
        link = { rate = "500 kbps", mtu = 1500 }
        workload = { exchanges = 2, bytes = "600 kB", pairs = 2, control_messages = 0 }"#;
    let exchange = &simulate_text(2, text).measurements.exchanges[1];
    assert!(exchange.duration.unwrap() > 3 * exchange.floor, "{exchange:?}");
}
