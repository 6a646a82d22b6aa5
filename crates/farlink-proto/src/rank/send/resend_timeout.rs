//! How long a frame to one peer waits for its acknowledgment.

use std::time::Duration;

use crate::wire::routed::PROBING_FAILURE_COUNT;

/// The part of the timeout that covers scheduling delays in ranks and relays.
pub(crate) const TIMEOUT_MARGIN: Duration = Duration::from_millis(120);
/// Added to the timeout while nothing suggests a loss. Relays report the usual causes of one, so a missing acknowledgment is
/// then far more likely to be late.
pub(crate) const UNDISTURBED_MARGIN: Duration = Duration::from_millis(800);
/// Grants and statuses show how slow the link is now. So earlier delays count only up to this multiple of a frame's
/// expected delay, plus `UNDISTURBED_MARGIN`.
const MAX_DELAY_FACTOR: u32 = 4;

#[derive(Default)]
pub(crate) struct ResendTimeout {
    /// A decaying maximum of the time to an acknowledgment.
    peak_delay: Duration,
}

impl ResendTimeout {
    pub fn record_delay(&mut self, delay: Duration) {
        self.peak_delay = delay.max(self.peak_delay * 7 / 8);
    }

    /// Returns the timeout that applies once a loss is plausible, after `failure_count` timeouts without an acknowledgment.
    pub fn compute_timeout(&self, expected_delay: Duration, failure_count: u32, has_backoff: bool) -> Duration {
        let delay = if failure_count >= PROBING_FAILURE_COUNT {
            // A longer interval would miss the gap between two outages. A late acknowledgment still counts.
            expected_delay
        } else {
            self.peak_delay.clamp(expected_delay, MAX_DELAY_FACTOR * expected_delay + UNDISTURBED_MARGIN)
        };
        delay * 3 / 2 + TIMEOUT_MARGIN * (1 + u32::from(has_backoff))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_of_a_slow_period_does_not_postpone_a_resend_on_a_fast_link() {
        let timeout = ResendTimeout { peak_delay: Duration::from_secs(12) };
        let compute_timeout = |milliseconds| timeout.compute_timeout(Duration::from_millis(milliseconds), 0, false);
        assert!(compute_timeout(100) < Duration::from_secs(2));
        assert!(compute_timeout(5000) > Duration::from_secs(18));
    }
}
