//! When a link without payload is filled with padding, to measure it.

use std::time::Duration;

use super::estimate::LinkEstimate;
use crate::Time;

/// After its first connection to a site, a relay fills idle time with padding until it knows the capacity, or for this
/// many rounds. That also opens the streams' congestion windows before the first exchange.
const MAX_WARM_UP_ROUND_COUNT: u32 = 50;
/// The capacity is known sooner than this, but the streams that it calls for are dialed and filled later. Payload
/// fills them too, so this applies only before any.
const MIN_WARM_UP_ROUND_COUNT: u32 = 35;
/// The longest padding that an operator can request.
const MAX_REQUESTED_DURATION: Duration = Duration::from_secs(10);
/// An idle slow link is measured by one frame at this interval, and at once after a frame that was much faster.
const SLOW_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct PaddingSchedule {
    warm_up_start: Option<Time>,
    is_warmed_up: bool,
    /// The end of an operator's measurement.
    request_end: Time,
    /// Whether the siblings have the whole rate, so that an operator's measurement must omit this relay.
    is_suspended: bool,
    slow_frame_time: Time,
    has_carried_payload: bool,
}

impl PaddingSchedule {
    pub fn needs_padding(&self, now: Time, estimate: &LinkEstimate) -> bool {
        (now < self.request_end && !self.is_suspended)
            || if estimate.is_slow() { now >= self.slow_frame_time } else { self.is_warming_up() }
    }

    pub fn has_carried_payload(&self) -> bool {
        self.has_carried_payload
    }

    fn is_warming_up(&self) -> bool {
        !self.is_warmed_up && self.warm_up_start.is_some()
    }

    pub fn request_padding(&mut self, now: Time, estimate: &mut LinkEstimate, duration: Duration) {
        self.request_end = now + duration.min(MAX_REQUESTED_DURATION);
        estimate.get_controller_mut().repeat_probing();
    }

    pub fn set_suspended(&mut self, is_suspended: bool) {
        self.is_suspended = is_suspended;
    }

    pub fn request_slow_frame(&mut self, now: Time) {
        self.slow_frame_time = now;
    }

    /// Measures the link again from the next confirmed bytes on, unless that is under way.
    pub fn repeat_warm_up(&mut self, estimate: &mut LinkEstimate) {
        if !self.is_warming_up() {
            (self.warm_up_start, self.is_warmed_up) = (None, false);
            estimate.get_controller_mut().repeat_convergence();
        }
    }

    /// Starts an unfinished warm-up again at the next confirmed bytes. It would otherwise expire during an outage.
    pub fn suspend_warm_up(&mut self) {
        self.warm_up_start = None;
    }

    /// Leaves the measurement to payload. On a link that has been overloaded, padding would displace control frames.
    pub fn end_warm_up(&mut self) {
        self.is_warmed_up = true;
    }

    pub fn record_progress(&mut self, now: Time) {
        self.warm_up_start.get_or_insert(now);
    }

    pub fn record_frame(&mut self, now: Time, estimate: &mut LinkEstimate, is_payload: bool) {
        self.slow_frame_time = if is_payload { self.slow_frame_time } else { now + SLOW_INTERVAL };
        if is_payload {
            self.request_end = now;
            if !std::mem::replace(&mut self.has_carried_payload, true) {
                estimate.get_controller_mut().repeat_probing();
            }
        }
    }

    pub fn update_warm_up(&mut self, now: Time, estimate: &mut LinkEstimate) {
        let is_complete = estimate.get_controller().has_converged();
        let min_round_count = if self.has_carried_payload { 0 } else { MIN_WARM_UP_ROUND_COUNT };
        let round_count = if is_complete { min_round_count } else { MAX_WARM_UP_ROUND_COUNT };
        let is_due = |start| now - start > round_count * estimate.get_round_duration();
        if self.warm_up_start.is_some_and(is_due) && !estimate.get_controller().is_measuring() {
            self.is_warmed_up = true;
        }
    }
}
