//! An edited scenario file is refused, or gives a job, a plan and a fault schedule.

use std::fs;
use std::panic::catch_unwind;
use std::time::Duration;

use farlink_scenario::{FaultSchedule, Scenario};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const BOUNDARY_VALUES: &str = r#"
    0, 1, -1, 3, 64, 65536, 4294967295, 9223372036854775807, 0.0, 1.0, 1e-300, 1e300, nan, inf, true, [], {},
    "", "é", "any", "0s", "1ns", "30days", "500000000000y", "0 bps", "1 bps",
    "1e30 Gbps", "0 B", "1 B", "15 EiB", "100%""#;

fn edit_lines(generator: &mut ChaCha8Rng, text: &str, all_lines: &[&str]) -> String {
    let values: Vec<_> = BOUNDARY_VALUES.split(',').map(str::trim).collect();
    let mut lines: Vec<_> = text.lines().map(String::from).collect();
    for _ in 0..generator.random_range(1..4) {
        let index = generator.random_range(0..lines.len());
        if generator.random_bool(0.4) {
            lines.insert(index, all_lines.choose(generator).unwrap().to_string());
        }
        match (lines[index].split_once('='), generator.random_range(0..8)) {
            (_, 0) => lines[index].clear(),
            (Some((key, _)), 2..) => lines[index] = format!("{key}= {}", values.choose(generator).unwrap()),
            _ => {}
        }
    }
    lines.join("\n")
}

/// Returns whether `text` is accepted.
fn check_text(text: &str) -> bool {
    let Ok(scenario) = Scenario::parse(text) else { return false };
    assert_eq!(Scenario::parse(&scenario.to_toml().unwrap()).unwrap(), scenario);
    assert!(scenario.create_offline_job().get_base_send_buffer() <= 1 << 40);
    scenario.get_link_floor();
    // An impossible workload may be refused here, but not with a panic.
    let _ = scenario.create_plan();
    let mut schedule = FaultSchedule::new(&scenario);
    schedule.handle_join(Duration::from_secs(1));
    schedule.handle_exchange_start(0, Duration::from_secs(2));
    for _ in 0..100 {
        let Some(deadline) = schedule.get_next_deadline() else { break };
        assert!(schedule.poll_step(deadline).is_some());
    }
    true
}

#[test]
fn edited_scenario_is_refused_or_usable() {
    let entries = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap();
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file()).collect();
    paths.sort();
    // The normalized form has every key.
    let texts: Vec<_> = paths.iter().map(|path| Scenario::load(path).unwrap().to_toml().unwrap()).collect();
    let all_lines: Vec<_> = texts.iter().flat_map(|text| text.lines()).collect();
    let mut accepted_count = 0;
    for seed in 0..30_000 {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let original = texts.choose(&mut generator).unwrap();
        let text = edit_lines(&mut generator, original, &all_lines);
        let result = catch_unwind(|| check_text(&text));
        accepted_count += u32::from(result.unwrap_or_else(|_| panic!("seed {seed}:\n{text}")));
    }
    assert!(accepted_count > 1_000, "only {accepted_count} edited files were accepted");
}
