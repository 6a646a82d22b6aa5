//! The benchmark's fault schedules: at most one fault in an exchange, while it transfers data.

use std::time::Duration;

use clap::ValueEnum;
use farlink_scenario::{Action, FaultEntry, Scenario};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The fraction of its exchange at which a listed fault begins.
const LISTED_FAULT_PROGRESS: f64 = 0.4;
/// Progress is counted on the link, and compressed fields reach only part of their uncompressed size.
const COMPRESSED_PROGRESS_SCALE: f64 = 0.4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    /// Kill a relay, then restart it
    Kill,
    /// Stop a relay, then resume it
    Pause,
    /// Remove a gateway without a reset, then restart it
    GatewayLoss,
    /// Raise a sensor alarm that drains a relay, then clear it
    Drain,
    /// Cut the link, then heal it
    Cut,
}

/// Creates a fault at the fraction `progress` of `exchange`, counted from 1. The scenario's seed chooses its relay.
pub fn create_fault(kind: FaultKind, exchange: u32, progress: f64, duration: Duration) -> FaultEntry {
    let entry = FaultEntry {
        exchange: Some(exchange),
        progress: Some(progress),
        duration: Some(duration),
        ..FaultEntry::default()
    };
    let any = Some("any".to_owned());
    match kind {
        FaultKind::Kill => FaultEntry { action: Action::Kill, relay: any, ..entry },
        FaultKind::Pause => FaultEntry { action: Action::Pause, relay: any, ..entry },
        FaultKind::GatewayLoss => FaultEntry { action: Action::Kill, gateway: any, ..entry },
        FaultKind::Drain => FaultEntry { action: Action::Sensor, relay: any, ..entry },
        FaultKind::Cut => FaultEntry { action: Action::Cut, ..entry },
    }
}

/// Spreads the `listed` faults, and then `mixed_count` seeded ones, evenly over the exchanges. Mixed faults have every
/// kind equally often, in a random order, and begin at 10% to 90% of their exchange.
pub fn schedule_faults(
    scenario: &Scenario,
    listed: &[FaultKind],
    mixed_count: u32,
    duration: Duration,
) -> Vec<FaultEntry> {
    let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
    let mut mixed: Vec<_> = FaultKind::value_variants().iter().cycle().take(mixed_count as usize).collect();
    mixed.shuffle(&mut rng);
    let mut faults: Vec<_> = listed.iter().map(|kind| (kind, LISTED_FAULT_PROGRESS)).collect();
    faults.extend(mixed.into_iter().map(|kind| (kind, f64::from(rng.random_range(10..=90_u32)) / 100.0)));

    let scale = if scenario.workload.fields.is_empty() { 1.0 } else { COMPRESSED_PROGRESS_SCALE };
    let (exchange_count, fault_count) = (u64::from(scenario.workload.exchanges), faults.len() as u64);
    let create_entry = |(index, (&kind, progress)): (u64, (&FaultKind, f64))| {
        let exchange_index = (2 * index + 1) * exchange_count / (2 * fault_count);
        create_fault(kind, exchange_index as u32 + 1, progress * scale, duration)
    };
    (0..).zip(faults).map(create_entry).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mixed_faults_are_valid_repeatable_and_in_separate_exchanges() {
        let mut scenario = Scenario::default();
        for (seed, exchange_count) in [(1, 10), (2, 13), (3, 100)] {
            (scenario.seed, scenario.workload.exchanges) = (seed, exchange_count);
            let faults = schedule_faults(&scenario, &[], 10, Duration::from_secs(1));
            assert_eq!(faults, schedule_faults(&scenario, &[], 10, Duration::from_secs(1)));
            assert_ne!(faults, scenario.faults);
            assert!(faults.is_sorted_by(|earlier, later| earlier.exchange < later.exchange));
            assert_eq!(faults.iter().filter(|entry| entry.action == Action::Cut).count(), 2);
            scenario.faults = faults;
            scenario.validate().unwrap();
        }
    }
}
