//! Payload stalls that a gap separates do not add up.

mod seeds;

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
        max_packet_size = 1400
        at = "1s"
        duration = "599s 990ms"
        repeat = 3
        period = "600s 600ms""#;
    run_seeds(6, |seed| _ = simulate_text(seed, text));
}
