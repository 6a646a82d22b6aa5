//! The bound on the rate of the relay's log lines.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tracing::callsite::Identifier;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

/// Each log statement may write this many lines at once, and then one every `LINE_INTERVAL`.
const BURST_LINE_COUNT: u32 = 20;
const LINE_INTERVAL: Duration = Duration::from_secs(5);

/// The number of log lines that this process has dropped.
pub(crate) static SUPPRESSED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Bounds the rate of each log statement of the relay and the driver, except at the debug and trace levels.
#[derive(Debug, Default)]
pub struct LogRateLimiter {
    /// For each statement, the time at which its whole burst is available again.
    refill_times: Mutex<HashMap<Identifier, Instant>>,
}

impl<S: Subscriber> Layer<S> for LogRateLimiter {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let metadata = event.metadata();
        let is_limited = ["farlink_relay", "farlink_net"].iter().any(|name| metadata.target().starts_with(name));
        if !is_limited || *metadata.level() > Level::INFO {
            return true;
        }
        let now = Instant::now();
        let mut refill_times = self.refill_times.lock();
        let is_allowed = take_token(refill_times.entry(metadata.callsite()).or_insert(now), now);
        SUPPRESSED_LINE_COUNT.fetch_add((!is_allowed).into(), Ordering::Relaxed);
        is_allowed
    }
}

fn take_token(refill_time: &mut Instant, now: Instant) -> bool {
    let next_refill_time = now.max(*refill_time) + LINE_INTERVAL;
    let is_allowed = next_refill_time <= now + LINE_INTERVAL * BURST_LINE_COUNT;
    if is_allowed {
        *refill_time = next_refill_time;
    }
    is_allowed
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_is_limited_to_the_burst_and_the_steady_rate() {
        let start_time = Instant::now();
        let mut refill_time = start_time;
        let mut count_lines = |seconds: std::ops::Range<u64>| {
            let times =
                (seconds.start * 100..seconds.end * 100).map(|step| start_time + Duration::from_millis(10 * step));
            times.filter(|now| take_token(&mut refill_time, *now)).count()
        };
        assert_eq!(count_lines(0..1), 20);
        assert_eq!(count_lines(1..101), 20);
        assert_eq!(count_lines(1000..1001), 20);
    }
}
