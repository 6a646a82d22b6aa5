//! The latency of small messages in virtual time.

mod seeds;

use std::time::Duration;

use self::seeds::{run_seeds, simulate_text};

/// Both bursts exceed the initial congestion window of a control connection many times.
#[test]
fn burst_on_an_idle_link_takes_one_crossing_despite_slow_start() {
    for burst in
        [r#"shape = "equal", pairs = 36, bytes = "144 KiB""#, r#"shape = "equal", pairs = 144, bytes = "144 KiB""#]
    {
        run_seeds(2, |seed| {
            let text = format!(
                r#"link = {{ rate = "10 Gbps", mtu = 1500 }}
                slow_start_after_idle = true
                workload = {{ exchanges = 3, idle = "2s", messages_per_pair = 1, control_messages = 0, {burst} }}
                site = [{{ name = "a", ranks = 12, start_delay = "4s" }}, {{ name = "b", ranks = 12, start_delay = "4s" }}]"#
            );
            let exchanges = simulate_text(seed, &text).measurements.exchanges;
            let durations = Vec::from_iter(exchanges.iter().skip(1).map(|exchange| exchange.duration.unwrap()));
            assert!(durations.iter().all(|duration| *duration < Duration::from_millis(28)), "{burst}: {durations:?}");
        });
    }
}

#[test]
fn small_message_does_not_wait_for_a_long_batch_interval_on_a_short_link() {
    run_seeds(8, |seed| {
        let text = r#"link = { rate = "1 Gbps", round_trip = "400us" }
        workload = { exchanges = 20, idle = "200ms", bytes = "1 kB", pairs = 2, control_messages = 8 }
        site = [
            { name = "a", ranks = 2, relays = 1, start_delay = "4s" },
            { name = "b", ranks = 2, relays = 1, start_delay = "4s" },
        ]"#;
        let report = simulate_text(seed, text);
        let mut latencies: Vec<_> = report.measurements.control_latencies.iter().map(|sample| sample.latency).collect();
        latencies.sort();
        // An interval of 750 µs between batches gives 1.4 ms.
        assert!(latencies[latencies.len() / 2] < Duration::from_micros(750), "{:?}", latencies[latencies.len() / 2]);
    });
}
