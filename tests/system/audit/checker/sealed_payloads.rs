//! The faults of a bulk case met sealed payloads, which the relays forwarded with `splice`.

use farlink_scenario::RelayTimeline;

use super::{Rule, Run, Violations};
use crate::cases::Expectation;

/// How long before a fault the relays must have used `splice`, in seconds.
const WINDOW_DURATION: f64 = 1.5;

fn count_spliced_bytes(relay: &RelayTimeline, from: f64, to: f64) -> u64 {
    let [first, last] = [from, to].map(|time| {
        let sample = relay.samples.iter().rfind(|sample| sample.time.as_secs_f64() <= time);
        sample.map_or(0, |sample| sample.spliced_bytes)
    });
    last - first
}

/// Requires `splice` at every relay just before the first fault, and at some relay after the last one has ended.
pub(super) fn check_spliced_bytes(run: &Run, violations: &mut Violations) {
    let (faults, relays) = (&run.report.faults, &run.report.measurements.relays);
    let begin = faults.iter().map(|fault| fault.begin.as_secs_f64()).fold(f64::INFINITY, f64::min);
    for relay in relays {
        let has_spliced = count_spliced_bytes(relay, begin - WINDOW_DURATION, begin) > 0;
        let describe = || format!("{} spliced nothing in the {WINDOW_DURATION} s before {begin}", relay.name);
        violations.check_rule(Rule::Coverage, has_spliced, describe);
    }
    if run.case.expectation == Expectation::Survival {
        let end = faults.iter().map(|fault| fault.end.unwrap_or(fault.begin).as_secs_f64()).fold(0.0, f64::max);
        let has_spliced = relays.iter().any(|relay| count_spliced_bytes(relay, end, f64::INFINITY) > 0);
        violations.check_rule(Rule::Coverage, has_spliced, || format!("no relay spliced anything after {end}"));
    }
}
