//! A node whose processes all run late must not multiply its connections.

mod seeds;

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
