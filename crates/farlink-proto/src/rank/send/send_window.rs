//! Limits what is in flight to one peer.

use std::time::Duration;

use crate::rank::send::resend_timeout::TIMEOUT_MARGIN;
use crate::{Lane, Time};

/// The length of the only control frame in flight while a lane searches for a path. It is copied to every relay.
const SEARCHING_CONTROL_LENGTH: u64 = 1 << 10;
const MIN_WINDOW: u64 = 64 << 10;
/// A notice of a long queue leaves at least this window, and applies for that long. The receiver of the next exchange may
/// be faster, and the pair may have been one of many.
const MIN_QUEUE_WINDOW: u64 = 2 << 20;
const QUEUE_WINDOW_LIFETIME: Duration = Duration::from_millis(500);
const CONTROL_WINDOW: u64 = 256 << 10;
const MIN_CONTROL_FRAME_LIMIT: u32 = 2;

/// What one lane has in flight.
#[derive(Clone, Copy, Default)]
pub(crate) struct LaneLoad {
    pub bytes: u64,
    pub frame_count: u32,
}

pub(crate) struct SendWindow {
    /// Limits the bulk bytes in flight, after a relay has dropped a frame for a slow receiver. Until then only grants do.
    bulk_window: u64,
    last_reduction_time: Time,
    /// The same after a relay has reported a long queue, and the time of the last such notice.
    queue_window: u64,
    queue_notice_time: Time,
    min_control_delay: Duration,
    /// Limits the control frames in flight while acknowledgments are late. Envelopes then share frames, which cost far more
    /// than the envelopes, so a flood of small messages cannot queue seconds of frames ahead of the heartbeats.
    control_frame_limit: u32,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self {
            bulk_window: u64::MAX,
            queue_window: u64::MAX,
            queue_notice_time: Time(0),
            last_reduction_time: Time(0),
            min_control_delay: Duration::MAX,
            control_frame_limit: u32::MAX,
        }
    }
}

impl SendWindow {
    /// Returns the bytes that may be transmitted on `lane` now. One that searches for a path has one frame at a time.
    pub fn get_allowance(&self, lane: Lane, load: LaneLoad, is_searching: bool) -> u64 {
        match lane {
            _ if is_searching && load.bytes > 0 => 0,
            Lane::Control if is_searching => SEARCHING_CONTROL_LENGTH,
            Lane::Bulk if is_searching => MIN_WINDOW,
            Lane::Control if load.frame_count >= self.control_frame_limit => 0,
            Lane::Control => CONTROL_WINDOW.saturating_sub(load.bytes),
            Lane::Bulk => self.bulk_window.min(self.queue_window).saturating_sub(load.bytes),
        }
    }

    /// Handles the acknowledgment of a frame of `length` bytes, which took `delay`.
    pub fn record_acknowledgment(&mut self, now: Time, lane: Lane, length: u64, delay: Duration) {
        if lane == Lane::Control {
            self.min_control_delay = self.min_control_delay.min(delay);
            let is_late = delay > 2 * self.min_control_delay + TIMEOUT_MARGIN;
            self.control_frame_limit =
                if is_late { MIN_CONTROL_FRAME_LIMIT } else { self.control_frame_limit.saturating_add(1) };
        }
        self.bulk_window = self.bulk_window.saturating_add(length / 2);
        let has_expired = now - self.queue_notice_time > QUEUE_WINDOW_LIFETIME;
        self.queue_window = if has_expired { u64::MAX } else { self.queue_window.saturating_add(length / 2) };
    }

    /// Handles the notice that a frame of `length` bytes waits in a long queue, while `bulk_bytes` are in flight. With its
    /// acknowledgment, the window shrinks by half of `length`. It therefore settles where the queue begins to be long,
    /// which is at the receiver's rate times the round trip.
    pub fn record_long_queue(&mut self, now: Time, length: u64, bulk_bytes: u64) {
        self.queue_window = self.queue_window.min(bulk_bytes).saturating_sub(length).max(MIN_QUEUE_WINDOW);
        self.queue_notice_time = now;
    }

    /// Handles the drop of a frame at a slow receiver. Frames that were in flight together halve the window once.
    pub fn record_overflow(&mut self, now: Time, send_time: Time, bulk_bytes: u64) {
        if send_time >= self.last_reduction_time {
            self.bulk_window = (self.bulk_window.min(bulk_bytes) / 2).max(MIN_WINDOW);
            self.last_reduction_time = now;
        }
    }

    pub fn is_minimal(&self) -> bool {
        self.bulk_window == MIN_WINDOW
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notices_of_a_long_queue_shrink_the_window_until_they_expire() {
        let (mut window, start_time) = (SendWindow::default(), Time(1));
        let get_window = |window: &SendWindow| window.get_allowance(Lane::Bulk, LaneLoad::default(), false);
        assert!(get_window(&window) > 1 << 40);
        for _ in 0..10 {
            window.record_long_queue(start_time, 1 << 20, 50 << 20);
            window.record_acknowledgment(start_time, Lane::Bulk, 1 << 20, Duration::ZERO);
        }
        assert_eq!(get_window(&window), 45 << 20);
        window.record_long_queue(start_time, 1 << 20, 1 << 20);
        assert_eq!(get_window(&window), MIN_QUEUE_WINDOW);
        window.record_acknowledgment(start_time + 2 * QUEUE_WINDOW_LIFETIME, Lane::Bulk, 1, Duration::ZERO);
        assert!(get_window(&window) > 1 << 40);
    }

    #[test]
    fn overflows_of_one_round_trip_halve_the_window_once() {
        let mut window = SendWindow::default();
        [Time(1), Time(2)].into_iter().for_each(|send_time| window.record_overflow(Time(9), send_time, 8 << 20));
        assert_eq!(window.get_allowance(Lane::Bulk, LaneLoad { bytes: 1 << 20, frame_count: 2 }, false), 3 << 20);
    }
}
