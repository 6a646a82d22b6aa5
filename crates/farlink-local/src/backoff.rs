//! Holds the expansion of a monitor's probes while silence is likely due to overload. It performs no I/O.
//!
//! Each further probe needs a handshake, which delays other answers. So the expansion waits while no backup observer
//! answers either, and for the *backoff*, which grows with each expansion that a late answer ends. The timeouts that start
//! after such a wait are backdated by it, so a lost host fails at the same time as without it.

use std::time::Duration;

/// The backoff after one false alarm. The deadlines of the backup observers have room for it.
const INITIAL_BACKOFF: Duration = Duration::from_millis(200);
const BACKOFF_FACTOR: u32 = 4;
/// Each timely answer removes this part of the backoff, so an idle site halves it in 11 s.
const DECAY_DIVISOR: u32 = 64;
/// An expansion waits for at most this part of `failure_timeout`.
const MAX_DELAY_DIVISOR: u32 = 4;

/// The wait of the current expansion, which lasts from one answer to the next.
pub(crate) struct ExpansionBackoff {
    max_delay: Duration,
    backoff: Duration,
    delay: Duration,
}

impl ExpansionBackoff {
    pub(crate) fn new(failure_timeout: Duration) -> Self {
        Self { max_delay: failure_timeout / MAX_DELAY_DIVISOR, backoff: Duration::ZERO, delay: Duration::ZERO }
    }

    /// Returns the time for which the current expansion has waited.
    pub(crate) fn get_delay(&self) -> Duration {
        self.delay
    }

    /// Returns whether the current expansion has waited, or the next one will.
    pub(crate) fn is_active(&self) -> bool {
        !(self.delay.is_zero() && self.backoff.is_zero())
    }

    /// Returns whether the next round of probes must wait. If the site `is_silent`, no backup observer has answered.
    pub(crate) fn must_wait(&self, is_silent: bool) -> bool {
        self.delay < if is_silent { self.max_delay } else { self.backoff }
    }

    /// While the site `is_silent`, the backoff grows too, so that the first of its late answers starts no further probes.
    pub(crate) fn add_delay(&mut self, duration: Duration, is_silent: bool) {
        self.delay += duration;
        if is_silent {
            self.backoff = self.backoff.max(self.delay * BACKOFF_FACTOR).min(self.max_delay);
        }
    }

    /// Ends the expansion. If it `has_expanded`, the answer was later than the backoff.
    pub(crate) fn record_answer(&mut self, has_expanded: bool) {
        if has_expanded {
            self.backoff = (self.backoff * BACKOFF_FACTOR).max(INITIAL_BACKOFF).min(self.max_delay);
        } else if self.delay.is_zero() {
            let backoff = self.backoff - self.backoff / DECAY_DIVISOR;
            self.backoff = if backoff < INITIAL_BACKOFF / 2 { Duration::ZERO } else { backoff };
        }
        self.reset_delay();
    }

    pub(crate) fn reset_delay(&mut self) {
        self.delay = Duration::ZERO;
    }
}
