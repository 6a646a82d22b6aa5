//! The search for deadlocks: it finds each one, and no fault or computation looks like one.

#[allow(dead_code)]
mod seeds;

use std::time::Duration;

use farlink_sim::{Family, Serialization, run_campaign, simulate_scenario};

use self::seeds::{run_seeds, simulate_text};

/// The seeds go through fifteen kinds of delay.
#[test]
fn long_wait_is_no_deadlock() {
    let create_scenario = |seed| Family::find_by_name("long-wait").unwrap().create_scenario(seed, None);
    let campaign = run_campaign(0..90, Serialization::CorruptedFrames, create_scenario, |_| {}).unwrap();
    assert_eq!((campaign.failures, campaign.error_seed_count), (Vec::new(), 0));
}

#[test]
fn deadlock_is_found_despite_a_fault() {
    run_seeds(60, |seed| {
        let report = simulate_scenario(&Family::find_by_name("deadlock").unwrap().create_scenario(seed, None)).unwrap();
        assert_eq!(report.check.find_first_violation(), None, "seed {seed}");
        assert!(report.measurements.counters["failure.deadlock"] > 0, "seed {seed}");
    });
}

/// With subsets, no relay has the reports of all ranks of its site.
#[test]
fn deadlock_fails_the_run_within_seconds_of_its_timeout_with_every_attachment() {
    for attachment in ["direct", "subset", "shared"] {
        let text = format!(
            r#"deadlock_timeout = "30s"
            failure_timeout = "1m"
            expect = "fails"
            attachment = {attachment:?}
            site = [{{ name = "ocean", ranks = 32, relays = 4 }}, {{ name = "atmosphere", ranks = 16, relays = 3 }}]
            link = {{ rate = "100 Mbps" }}
            operations = {{ messages = 100, pairs = 50, duration = "500ms", max_length = "1 KiB", deadlock = true }}
            fault = [{{ action = "restart", relay = "all", at = "28s" }}]"#
        );
        run_seeds(2, |seed| {
            let duration = simulate_text(seed, &text).duration;
            assert!((Duration::from_secs(30)..Duration::from_secs(40)).contains(&duration), "{duration:?}: {text}");
        });
    }
}
