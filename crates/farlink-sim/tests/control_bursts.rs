//! Control messages of drawn sizes and in drawn bursts, beside bulk data.

mod seeds;

use std::time::Duration;

use self::seeds::{run_seeds, simulate_text};

fn create_scenario(shape: &str, controls: &str, faults: &str) -> String {
    format!(
        r#"link = {{ rate = "1 Gbps" }}
        fault = [{faults}]
        workload = {{ exchanges = 2, bytes = "300 MB", pairs = 8, shape = "{shape}", {controls} }}
        site = [{{ name = "a", ranks = 4, start_delay = "4s" }}, {{ name = "b", ranks = 4, start_delay = "4s" }}]"#
    )
}

/// An exchange takes 2.4 s.
fn expect_max_latency(controls: &str, limit: Duration) {
    for shape in ["small-fields", "surface-fields"] {
        run_seeds(2, |seed| {
            let report = simulate_text(seed, &create_scenario(shape, controls, ""));
            let latency = report.measurements.control_latencies.iter().map(|sample| sample.latency).max().unwrap();
            assert!(latency < limit, "seed {seed} of {shape} has a control latency of {latency:?}");
        });
    }
}

#[test]
fn control_messages_of_up_to_8_kib_do_not_wait_for_fields() {
    expect_max_latency(r#"control_messages = 400, max_control_bytes = "8 KiB""#, Duration::from_millis(250));
}

#[test]
fn bursts_of_control_messages_do_not_wait_for_fields() {
    let controls = r#"control_messages = 8000, control_bytes = 8, max_control_bytes = 512, max_control_burst = 3000"#;
    expect_max_latency(controls, Duration::from_millis(500));
}

#[test]
fn bursts_of_control_messages_keep_every_promise_through_faults() {
    let controls =
        r#"control_messages = 3000, control_bytes = 8, max_control_bytes = "100 KiB", max_control_burst = 300"#;
    let faults = r#"{ action = "restart", relay = "any", at = "100ms", random_delay = "1s", repeat = 3, period = "1500ms" },
        { action = "cut", exchange = 1, at = "0s", random_delay = "1s", duration = "2s" }"#;
    run_seeds(3, |seed| _ = simulate_text(seed, &create_scenario("small-fields", controls, faults)));
}
