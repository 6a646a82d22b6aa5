//! The timeout of one silent rank. It performs no I/O.

use std::time::{Duration, Instant};

/// The longest time by which congestion postpones a declared failure.
pub(crate) const MAX_POSTPONEMENT: Duration = Duration::from_secs(30);

pub(crate) struct Timeout {
    /// The start of the monitor's `FAILURE_SLACK`.
    pub expiry: Instant,
    /// The part of `expiry` that is due to congestion.
    pub postponement: Duration,
    /// The last TCP acknowledgment from the rank, and the last one that opened a connection.
    pub acknowledgment_time: Option<Instant>,
    pub accept_time: Option<Instant>,
}

impl Timeout {
    pub(crate) fn new(expiry: Instant) -> Self {
        Self { expiry, postponement: Duration::ZERO, acknowledgment_time: None, accept_time: None }
    }

    /// Raises the expiry without `postponement` to `expiry`.
    pub(crate) fn restart_timeout(&mut self, expiry: Instant) {
        self.expiry = self.expiry.max(expiry);
        self.postponement = self.postponement.min(self.expiry - expiry);
    }

    /// Moves the expiry toward `expiry`, until `postponement` is `MAX_POSTPONEMENT`.
    pub(crate) fn postpone_expiry(&mut self, expiry: Instant) {
        let delay = expiry.saturating_duration_since(self.expiry).min(MAX_POSTPONEMENT - self.postponement);
        (self.expiry, self.postponement) = (self.expiry + delay, self.postponement + delay);
    }
}
