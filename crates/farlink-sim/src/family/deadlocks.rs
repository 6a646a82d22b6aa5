//! Families for the search for deadlocks. A wrong report fails the run, and a missing one is a hang. Times are in
//! milliseconds.

use std::time::Duration;

use super::builder::Builder;
use super::cases::{INTERRUPTIONS, MARGIN};
use crate::generate::generate_faults;

const DEADLOCK_TIMEOUT: u64 = 10_000;

/// Faults that keep every rank waiting, beside those of `INTERRUPTIONS`.
const OTHER_DELAYS: [&str; 6] = [
    r#"action = "slow", rate = "64 kbps""#,
    r#"action = "pause", node = 0"#,
    r#"action = "suspend", node = 0"#,
    r#"action = "cut_lan", node = 0"#,
    r#"action = "cut_lan", gateway = "atmosphere""#,
    r#"action = "suspend", gateway = "ocean""#,
];

/// Sets `deadlock_timeout` and a `failure_timeout` well above it, which it returns.
fn prepare_job(builder: &mut Builder) -> u64 {
    builder.scenario.deadlock_timeout = Some(Duration::from_millis(DEADLOCK_TIMEOUT));
    let operations = builder.get_operations();
    // The messages of a collective within a site do not pass the engines, which could then not know that one is in flight.
    (operations.messages, operations.collectives) = (operations.messages.min(40), 0);
    builder.select_timeout(2 * DEADLOCK_TIMEOUT..3 * DEADLOCK_TIMEOUT)
}

fn select_delay(builder: &Builder) -> &'static str {
    let kinds = [&INTERRUPTIONS[..], &OTHER_DELAYS].concat();
    kinds[builder.seed as usize % kinds.len()]
}

/// A correct program waits for almost `failure_timeout`. In half of the seeds, ranks also compute for that long.
pub fn add_long_wait(builder: &mut Builder) {
    let (timeout, start) = (prepare_job(builder), builder.draw_integer(0..2000));
    builder.add_fault(select_delay(builder), start, timeout - MARGIN);
    builder.set_duration(start + 200);
    if builder.choose_value(&[false, true]) {
        builder.get_operations().messages = 3;
        builder.set_duration(3 * timeout);
    }
}

/// Two ranks end with receives from each other that nothing matches. The fault may come before or during the deadlock.
pub fn add_deadlock(builder: &mut Builder) {
    let timeout = prepare_job(builder);
    builder.get_operations().deadlock = true;
    builder.set_duration(1000);
    let start = builder.draw_integer(0..DEADLOCK_TIMEOUT);
    if builder.choose_value(&[false, true]) {
        let duration = builder.draw_integer(1..=timeout - MARGIN);
        builder.add_fault(select_delay(builder), start, duration);
    } else {
        builder.add_open_fault(r#"action = "kill", relay = "ocean-2""#, start);
    }
}

/// A correct program under generated faults.
pub fn add_faults_without_deadlock(builder: &mut Builder) {
    prepare_job(builder);
    builder.set_duration(2000);
    let create_faults =
        |_| generate_faults(builder.draw_integer(0..u64::MAX), &builder.scenario, Duration::from_secs(2));
    builder.scenario.faults =
        (0..).map(create_faults).find(|faults| !faults.is_empty()).expect("the search is unbounded");
}
