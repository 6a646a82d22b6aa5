//! Limits the wake-ups of a bulk worker under load, as a network card moderates its interrupts.
//!
//! A frame raises about three events: its first packet, its last one, and its turn to be written. A wake-up for each
//! costs both the waking and the woken thread more than the frame's system calls (journal/forwarding-cost.md).

use std::time::{Duration, Instant};

use crate::sealed::MIN_SEALED_LENGTH;

/// A loaded worker wakes at most once in this time, which bounds the delay that it adds to a frame.
const WAKE_INTERVAL: Duration = Duration::from_millis(1);
/// A wake-up that has transferred this much has repaid its cost, and a sleep could let a connection's window run out.
const LARGE_BATCH_SIZE: usize = 2 << 20;
/// A worker is loaded while it has transferred `LOAD_SIZE` bytes within this or the previous `LOAD_WINDOW`. So a lone
/// message of a few megabytes is never delayed.
const LOAD_SIZE: usize = 4 << 20;
const LOAD_WINDOW: Duration = Duration::from_millis(20);

pub(crate) struct WakeModeration {
    window_start: Instant,
    transferred_size: usize,
    was_loaded: bool,
    /// When the worker last resumed after it had been idle.
    wake_time: Instant,
    /// The bytes since `wake_time`.
    batch_size: usize,
}

impl WakeModeration {
    pub fn new(now: Instant) -> Self {
        Self { window_start: now, transferred_size: 0, was_loaded: false, wake_time: now, batch_size: 0 }
    }

    /// Only TCP's buffers grow with the rate. A Unix or UDP socket holds too little for a sleep, so its use ends the load.
    pub fn record_transfer(&mut self, size: usize, is_tcp: bool) {
        self.batch_size += size;
        if is_tcp {
            self.transferred_size += size;
        } else if size >= MIN_SEALED_LENGTH {
            (self.transferred_size, self.was_loaded) = (0, false);
        }
    }

    pub fn record_wake_up(&mut self, now: Instant) {
        (self.wake_time, self.batch_size) = (now, 0);
    }

    /// Returns how long a worker that has become idle should sleep before it waits for events.
    pub fn compute_sleep_duration(&mut self, now: Instant) -> Option<Duration> {
        let window_duration = now - self.window_start;
        if window_duration >= LOAD_WINDOW {
            self.was_loaded =
                std::mem::take(&mut self.transferred_size) >= LOAD_SIZE && window_duration < 2 * LOAD_WINDOW;
            self.window_start = now;
        }
        let is_loaded = self.was_loaded || self.transferred_size >= LOAD_SIZE;
        (self.wake_time + WAKE_INTERVAL)
            .checked_duration_since(now)
            .filter(|_| is_loaded && self.batch_size < LARGE_BATCH_SIZE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_loaded_worker(now: Instant) -> WakeModeration {
        let mut moderation = WakeModeration::new(now);
        moderation.record_transfer(LOAD_SIZE - 1, true);
        moderation.record_wake_up(now);
        assert_eq!(moderation.compute_sleep_duration(now), None);
        moderation.record_transfer(1, true);
        moderation
    }

    #[test]
    fn loaded_worker_sleeps_only_for_the_rest_of_the_interval_after_a_small_batch() {
        let now = Instant::now();
        let mut moderation = create_loaded_worker(now);
        assert_eq!(moderation.compute_sleep_duration(now + WAKE_INTERVAL / 4), Some(3 * WAKE_INTERVAL / 4));
        assert_eq!(moderation.compute_sleep_duration(now + 2 * WAKE_INTERVAL), None);
        moderation.record_transfer(LARGE_BATCH_SIZE, true);
        assert_eq!(moderation.compute_sleep_duration(now + WAKE_INTERVAL / 4), None);
    }

    #[test]
    fn load_ends_with_a_quiet_window_or_a_long_frame_on_another_transport() {
        let now = Instant::now();
        let sleeps_at = |moderation: &mut WakeModeration, time| {
            moderation.record_wake_up(time);
            moderation.compute_sleep_duration(time).is_some()
        };
        let mut moderation = create_loaded_worker(now);
        assert_eq!([1, 2].map(|count| sleeps_at(&mut moderation, now + count * LOAD_WINDOW)), [true, false]);
        assert!(!sleeps_at(&mut create_loaded_worker(now), now + 2 * LOAD_WINDOW));
        let mut moderation = create_loaded_worker(now);
        moderation.record_transfer(MIN_SEALED_LENGTH, false);
        assert!(!sleeps_at(&mut moderation, now));
    }
}
