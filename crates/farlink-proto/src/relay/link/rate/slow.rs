//! The rate of a very slow link. It has one short frame in flight, whose transit time gives the capacity.

use std::time::Duration;

use super::{Feedback, RateControl};
use crate::Time;

/// The least rate of the guarantees, from which the estimate starts.
const INITIAL_CAPACITY: f64 = 8e3;
/// Probes, heartbeats and other users leave only a part of that.
const MIN_CAPACITY: f64 = 3e3;
/// A link becomes slow below the first of these capacities, and fast again from the second.
pub const SLOW_CAPACITY: f64 = 1e5;
const FAST_CAPACITY: f64 = 2e5;
/// One frame changes the estimate by at most these factors.
const MIN_GAIN: f64 = 0.5;
const MAX_GAIN: f64 = 4.0;
/// A frame that raises the estimate by this factor is followed by a longer one at once. Beside the queue of other users'
/// flows, each shows only a little more than the one before.
const MIN_REPEAT_GAIN: f64 = 1.5;
/// The factor by which each slower frame lowers `SlowController::peak_capacity`.
const PEAK_DECAY: f64 = 0.85;
/// A lower bound of the bytes that cross the link until the dialer has authenticated its peer.
const HANDSHAKE_LENGTH: f64 = 500.0;
/// The same for the bytes by which the request and the answer of a probe exceed its TCP handshake.
const PROBE_LENGTH: f64 = 150.0;
/// The part of the link that bulk frames may use, and again control frames. The remainder is for probes.
const UTILIZATION: f64 = 0.3;
/// A chunk takes this long, and has at least that length, so that no packet delays a probe much.
const CHUNK_DURATION: Duration = Duration::from_millis(40);
pub const MIN_SLOW_CHUNK_LENGTH: u64 = 1 << 10;

pub struct SlowController {
    capacity: f64,
    /// A decaying maximum of the capacity by the round trip of recent probes, or 0. `capacity` counts jitter and a longer
    /// path as transmission time, and this one can count a queue as part of the path. So it sets no rate, only the length
    /// of a chunk, whose transit tests it, and the end of the slow state.
    peak_capacity: f64,
    relay_count: usize,
}

impl SlowController {
    /// Starts from the estimate `capacity`, which `relay_count` relays share.
    pub fn new(capacity: f64, relay_count: usize) -> Self {
        Self { capacity: capacity.clamp(INITIAL_CAPACITY, FAST_CAPACITY), peak_capacity: 0.0, relay_count }
    }

    pub fn get_peak_capacity(&self) -> f64 {
        self.capacity.max(self.peak_capacity)
    }

    pub fn get_chunk_length(&self) -> u64 {
        ((self.get_peak_capacity() * CHUNK_DURATION.as_secs_f64()) as u64).max(MIN_SLOW_CHUNK_LENGTH)
    }

    /// Handles `length` bytes whose confirmation took `duration` longer than the recent probes. They can at most double
    /// the length of a chunk.
    pub fn handle_frame_round_trip(&mut self, length: u64, duration: Duration) {
        if length >= MIN_SLOW_CHUNK_LENGTH / 2 {
            let rate = length as f64 / duration.max(CHUNK_DURATION / 2).as_secs_f64();
            self.peak_capacity = rate.max(PEAK_DECAY * self.peak_capacity);
        }
    }

    /// Raises the estimate by a TLS handshake that took `duration` longer than a round trip. Frames could do so only on a
    /// stream, and the estimate spaces the dials.
    pub fn handle_handshake(&mut self, duration: Duration) {
        self.raise_capacity(HANDSHAKE_LENGTH, duration);
    }

    /// The same for a probe. Lost probes lower the estimate, and at its minimum frames and dials are seconds apart.
    pub fn handle_probe(&mut self, duration: Duration) {
        self.raise_capacity(PROBE_LENGTH, duration);
    }

    fn raise_capacity(&mut self, length: f64, duration: Duration) {
        let rate = (length / duration.as_secs_f64()).min(MAX_GAIN * self.capacity).min(SLOW_CAPACITY);
        self.capacity = self.capacity.max(rate);
    }

    /// Halves the estimate after a frame or the probes got no answer.
    pub fn handle_timeout(&mut self) {
        (self.capacity, self.peak_capacity) = ((self.capacity * MIN_GAIN).max(MIN_CAPACITY), 0.0);
    }
}

impl RateControl for SlowController {
    /// The heartbeats of a slow link are too rare to measure a queue or a delivery rate.
    fn handle_feedback(&mut self, _: Time, _: &Feedback, _: f64) {}

    fn handle_transit(&mut self, _: Time, length: u64, duration: Duration) -> bool {
        if length < MIN_SLOW_CHUNK_LENGTH / 2 {
            return false;
        }
        let gain = (length as f64 / duration.as_secs_f64() / self.capacity).clamp(MIN_GAIN, MAX_GAIN);
        self.capacity = (self.capacity * gain).clamp(MIN_CAPACITY, 2.0 * FAST_CAPACITY);
        gain >= MIN_REPEAT_GAIN && self.capacity < FAST_CAPACITY
    }

    fn get_rate(&self) -> f64 {
        UTILIZATION * self.capacity / self.relay_count as f64
    }

    fn estimate_capacity(&self) -> f64 {
        self.capacity
    }

    fn is_rate_low(&self) -> bool {
        self.get_peak_capacity() < FAST_CAPACITY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the controller of one of two relays after `frame_count` chunks on a link of `rate`.
    fn measure_link(rate: f64, frame_count: usize) -> SlowController {
        let mut controller = SlowController::new(0.0, 2);
        for _ in 0..frame_count {
            let length = controller.get_chunk_length();
            controller.handle_transit(Time(0), length, Duration::from_secs_f64(length as f64 / rate));
        }
        controller
    }

    #[test]
    fn three_frames_show_that_a_link_is_fast() {
        assert!(measure_link(1e9, 2).is_rate_low() && !measure_link(1e9, 3).is_rate_low());
    }

    #[test]
    fn quick_probes_raise_the_least_estimate_and_those_of_64_kbps_do_not_exceed_it() {
        for (delay_milliseconds, expected_capacity) in [(1, SLOW_CAPACITY), (25, 6e3)] {
            let mut controller = measure_link(MIN_CAPACITY, 20);
            (0..3).for_each(|_| controller.handle_probe(Duration::from_millis(delay_milliseconds)));
            assert_eq!(controller.estimate_capacity().round(), expected_capacity);
        }
    }

    #[test]
    fn slow_link_gets_short_chunks_and_less_than_its_rate() {
        for rate in [8e3, 25e3, 125e3] {
            let controller = measure_link(rate, 20);
            assert!(controller.is_rate_low() && (controller.estimate_capacity() / rate - 1.0).abs() < 0.01);
            assert!(controller.get_chunk_length() as f64 / rate < 0.15 && 4.0 * controller.get_rate() < rate);
        }
    }
}
