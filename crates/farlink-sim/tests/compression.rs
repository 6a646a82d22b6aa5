//! The generated scenarios, with model fields as their messages.

use bytesize::ByteSize;
use farlink_scenario::Scenario;
use farlink_sim::{Serialization, generate_scenario, run_campaign};

/// Each must be nonzero in some seed.
const COUNTERS: [&str; 7] = [
    "rank.corrupt_frames",
    "rank.deferred_messages",
    "rank.duplicate_bytes",
    "rank.evicted_blocks",
    "rank.lost_connections",
    "rank.resent_bytes",
    "relay.converted_bytes",
];

fn generate_field_scenario(seed: u64) -> Scenario {
    let mut scenario = generate_scenario(seed);
    scenario.compression = true;
    scenario.compression_history = [None, Some(ByteSize::kib(256)), Some(ByteSize::mib(1))][seed as usize % 3];
    let mix = scenario.operations.as_mut().expect("a generated scenario has operations");
    (mix.fields, mix.messages, mix.max_length, mix.pairs) = (true, 40, 100_000, mix.pairs.min(2));
    mix.burst = mix.burst.min(0.5);
    scenario
}

/// `FARLINK_FIELD_SEED_COUNT` selects a longer campaign.
#[test]
fn predicted_fields_keep_every_promise_under_every_fault() {
    let seed_count = std::env::var("FARLINK_FIELD_SEED_COUNT").map_or(300, |text| text.parse().unwrap());
    let campaign = run_campaign(0..seed_count, Serialization::EveryFrame, generate_field_scenario, |_| {}).unwrap();
    assert_eq!(campaign.failures, Vec::new());
    assert!(campaign.coverage["rank.predicted_bytes"] > seed_count / 2, "{:#?}", campaign.coverage);
    for name in COUNTERS {
        assert!(campaign.coverage.get(name).is_some_and(|seed_count| *seed_count > 0), "no seed reached {name}");
    }
}
