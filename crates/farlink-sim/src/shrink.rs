//! Reduces a failing scenario to a small one that violates the same promise.

use std::time::Duration;

use farlink_scenario::{Endianness, OperationMix, Promise, Scenario};
use rayon::prelude::*;

use crate::simulate_scenario;

/// The most reductions that are applied one after another.
const MAX_STEP_COUNT: usize = 200;

/// Returns a scenario that violates `promise` as `scenario` does, and that no single further reduction keeps failing.
/// The result does not depend on the thread count.
pub fn shrink_scenario(scenario: &Scenario, promise: Promise) -> Scenario {
    let is_failing = |candidate: &Scenario| {
        simulate_scenario(candidate)
            .is_ok_and(|report| report.check.find_first_violation().is_some_and(|(violated, _)| violated == promise))
    };
    let mut smallest = scenario.clone();
    for _ in 0..MAX_STEP_COUNT {
        match list_reductions(&smallest).into_par_iter().find_first(is_failing) {
            Some(candidate) => smallest = candidate,
            None => break,
        }
    }
    smallest
}

/// Returns the scenarios that are simpler by one change, with the largest changes first. Some are invalid.
fn list_reductions(scenario: &Scenario) -> Vec<Scenario> {
    let mut candidates = Vec::new();
    let mut add_reduction = |change: &dyn Fn(&mut Scenario)| {
        let mut candidate = scenario.clone();
        change(&mut candidate);
        candidates.extend((candidate != *scenario).then_some(candidate));
    };
    for index in 0..scenario.faults.len() {
        add_reduction(&|candidate| drop(candidate.faults.remove(index)));
    }
    for index in 0..scenario.sites.len() {
        add_reduction(&|candidate| drop(candidate.sites.remove(index)));
        add_reduction(&|candidate| candidate.sites[index].ranks -= candidate.sites[index].ranks / 2);
        add_reduction(&|candidate| candidate.sites[index].relays -= 1);
        add_reduction(&|candidate| candidate.sites[index].byte_order = Endianness::Little);
        add_reduction(&|candidate| candidate.sites[index].start_delay = Duration::ZERO);
    }
    let defaults = Scenario::default();
    add_reduction(&|candidate| (candidate.link.loss, candidate.link.jitter) = (0.0, Duration::ZERO));
    add_reduction(&|candidate| (candidate.compression, candidate.compression_history) = (false, None));
    add_reduction(&|candidate| candidate.link.max_rate = None);
    add_reduction(&|candidate| candidate.attachment = None);
    add_reduction(&|candidate| candidate.max_status_range_count = None);
    add_reduction(&|candidate| candidate.relay_memory = defaults.relay_memory);
    add_reduction(&|candidate| candidate.send_buffer = defaults.send_buffer);
    add_reduction(&|candidate| candidate.receive_buffer = defaults.receive_buffer);
    for index in 0..scenario.faults.len() {
        add_reduction(&|candidate| (candidate.faults[index].repeat, candidate.faults[index].period) = (None, None));
        add_reduction(&|candidate| candidate.faults[index].power_loss_after = None);
    }
    if scenario.operations.is_none() {
        add_reduction(&|candidate| candidate.workload.exchanges -= candidate.workload.exchanges / 2);
        add_reduction(&|candidate| candidate.workload.bytes.0 /= 2);
        add_reduction(&|candidate| candidate.workload.pairs -= candidate.workload.pairs / 2);
        add_reduction(&|candidate| candidate.workload.control_messages /= 2);
    }
    let operation_reductions: [fn(&mut OperationMix); 14] = [
        |mix| mix.messages /= 8,
        |mix| mix.messages /= 2,
        |mix| mix.max_length /= 16,
        |mix| mix.pairs = 1,
        |mix| mix.tags = 1,
        |mix| mix.communicators = 1,
        |mix| mix.burst = 0.0,
        |mix| mix.wildcard = 0.0,
        |mix| mix.probe = 0.0,
        |mix| mix.synchronous = 0.0,
        |mix| mix.unbuffered = 0.0,
        |mix| mix.late_receive = 0.0,
        |mix| mix.collectives /= 2,
        |mix| mix.revoke_at = None,
    ];
    for change in operation_reductions {
        add_reduction(&|candidate| candidate.operations.iter_mut().for_each(change));
    }
    candidates
}
