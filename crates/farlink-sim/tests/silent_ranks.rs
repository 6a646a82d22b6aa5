//! Every rank keeps the time at which each other rank was last heard, however scattered the silent ones are.

#[allow(dead_code)]
mod seeds;

use self::seeds::{run_seeds, simulate_text};

/// 32 scattered ranks stop. Then all but 8 of the 512 ranks stop, and every relay restarts.
#[test]
fn scattered_silent_ranks_fail_in_time_although_no_relay_and_almost_no_rank_remembers_them() {
    let stop_rank = |rank: u32| {
        let time = if rank % 8 == 7 && rank < 256 { "100ms" } else { "3s" };
        format!(r#"{{ action = "pause", rank = {rank}, at = "{time}" }},"#)
    };
    let faults: String = (0..512).filter(|rank| rank % 64 != 2).map(stop_rank).collect();
    run_seeds(2, |seed| {
        for attachment in ["direct", "shared"] {
            let text = format!(
                r#"failure_timeout = "4s"
                expect = "fails"
                attachment = {attachment:?}
                site = [{{ name = "ocean", ranks = 256, ranks_per_node = 1 }}, {{ name = "atmosphere", ranks = 256 }}]
                link = {{ rate = "100 Mbps" }}
                operations = {{ messages = 20000, pairs = 60000, duration = "9s", max_length = "100 B", synchronous = 1.0 }}
                fault = [{faults}{{ action = "restart", relay = "all", at = "3100ms" }}]"#
            );
            assert!(simulate_text(seed, &text).measurements.counters["failure.silent"] > 0);
        }
    });
}
