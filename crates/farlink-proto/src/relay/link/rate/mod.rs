//! Rate control: the rate at which a relay sends toward one site.
//!
//! Each state of a link that sends has a controller behind [`RateControl`]: [`FastController`] fills the link, and
//! [`SlowController`] leaves most of a very slow one to the liveness probes.
//!
//! Rates are in bytes per second. A *round* is the time from a change of the rate until feedback shows it.

mod bottleneck;
mod competition;
mod fast;
mod inbound;
mod share;
#[cfg(test)]
mod shared_link_tests;
mod slow;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub(super) use self::fast::FastController;
pub(super) use self::slow::{MIN_SLOW_CHUNK_LENGTH, SLOW_CAPACITY, SlowController};
use crate::Time;

/// The least rate and capacity of a fast link, which keeps every quotient finite.
const MIN_RATE: f64 = 2e3;

/// A controller of this relay's rate. It reads no clock, and `now` must not decrease between calls.
pub(super) trait RateControl {
    /// Handles the measurements after a heartbeat. `max_rate` and the window permit this relay at most `rate_limit`.
    fn handle_feedback(&mut self, now: Time, feedback: &Feedback, rate_limit: f64);

    /// Handles a frame of `length` bytes that took at most `duration` longer to cross the link than a short frame.
    /// Returns whether another frame should measure the link at once.
    fn handle_transit(&mut self, now: Time, length: u64, duration: Duration) -> bool;

    /// Returns this relay's pacing rate.
    fn get_rate(&self) -> f64;

    /// Returns the capacity for all relays of this site, or during a startup the rate that the link is known to carry.
    fn estimate_capacity(&self) -> f64;

    /// Returns whether this direction is too slow for the fast state.
    fn is_rate_low(&self) -> bool;
}

/// What the other site's relays have measured.
#[derive(Clone, Default)]
pub(super) struct Feedback {
    /// The queueing delay of this relay's heartbeats, and the least one of any sending relay of this site.
    pub queue_delay: Duration,
    pub link_queue_delay: Duration,
    /// The queueing delay of the feedback itself.
    pub return_queue_delay: Duration,
    pub round_duration: Duration,
    pub has_long_round_trip: bool,
    /// The period over which the delivery rates are averaged.
    pub window: Duration,
    /// The delivery rates of this relay, of all relays of this site, and of each other one that serves.
    pub own_rate: f64,
    pub site_rate: f64,
    pub sibling_rates: Vec<f64>,
    /// The bytes that have not arrived at live peers, beyond a few chunks.
    pub unconfirmed_bytes: u64,
    /// The bulk bytes that this relay has delivered to its ranks since its start.
    pub inbound_bytes: u64,
    /// The highest capacity estimate of the other relays of this site, or 0.
    pub sibling_capacity: f64,
    /// Whether all peers have just been silent. Retransmitted heartbeats then show the outage as a queue and a low rate.
    pub is_after_outage: bool,
}

impl Feedback {
    pub fn count_serving_relays(&self) -> usize {
        1 + self.sibling_rates.len()
    }
}
