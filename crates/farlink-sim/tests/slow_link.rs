//! A link that suddenly becomes hundreds of times slower is no failure.

use farlink_scenario::Scenario;
use farlink_sim::simulate_scenario;

#[test]
fn job_survives_the_slowest_links_that_the_guarantees_cover() {
    let short_queues = [("1 Mbps", 3, "45ms"), ("310 kbps", 10, "45ms"), ("64 kbps", 60, "45ms")];
    let long_queues =
        [("130 kbps", 30, "500ms"), ("130 kbps", 60, "2s"), ("320 kbps", 10, "2s"), ("64 kbps", 60, "2s")];
    for (rate, timeout_seconds, queue) in short_queues.into_iter().chain(long_queues) {
        for (seed, mtu) in [(1, 1500), (2, 9000)] {
            let text = format!(
                r#"failure_timeout = "{timeout_seconds}s"
                seed = {seed}
                link = {{ rate = "100 Mbps", mtu = {mtu}, queue = "{queue}" }}
                workload = {{ exchanges = 2, bytes = "6 MB", pairs = 12, control_messages = 200 }}
                fault = [{{ action = "slow", rate = "{rate}", exchange = 1, progress = 0.4, duration = "{}s" }}]"#,
                3 * timeout_seconds + 10
            );
            let report = simulate_scenario(&Scenario::parse(&text).unwrap()).unwrap();
            assert_eq!(report.check.find_first_violation(), None, "{text}");
        }
    }
}
