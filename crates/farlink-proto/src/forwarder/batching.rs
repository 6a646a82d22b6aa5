//! Lets the short frames of a busy relay share the writes to a trunk.
//!
//! A relay of a large site gets a frame for each of thousands of rank pairs, and an acknowledgment for each. A write, a packet
//! and its acknowledgment for every one of them cost far more than their bytes.

use std::collections::VecDeque;
use std::time::Duration;

use crate::wire::routed::{JOIN_RUN_ID, Route};
use crate::{ConnectionId, Frame, Lane, Time};

/// Frames that reach this total length are written at once.
pub(super) const BATCH_LENGTH: usize = 48 << 10;
/// A relay makes one write of delayable frames in this time on each lane, after a burst of that many.
const WRITE_SPACING: Duration = Duration::from_micros(500);
const BURST_WRITE_COUNT: u32 = 16;
/// Writes that are due within this time share one run of the timer.
const TIMER_RESOLUTION: Duration = Duration::from_millis(2);

/// Returns whether `frame` is payload of the bulk lane, or an acknowledgment. Control messages, statuses, grants, and the frames
/// of a pair that has had a timeout never wait.
pub(super) fn is_delayable(frame: &Frame) -> bool {
    frame.is_routed
        && frame.decode_message().is_ok_and(|route: Route| {
            (route.lane == Lane::Bulk || route.transmission.is_none())
                && route.failure_count == 0
                && route.run_id != JOIN_RUN_ID
        })
}

/// The order and the times of the delayed writes on one lane.
#[derive(Default)]
pub(super) struct WriteSchedule {
    next_time: Time,
    queue: VecDeque<(Time, ConnectionId)>,
}

impl WriteSchedule {
    /// Returns whether `trunk` must wait for [`poll_trunk`](Self::poll_trunk), which is for at most `max_delay`.
    pub fn delay_write(&mut self, now: Time, trunk: ConnectionId, max_delay: Duration) -> bool {
        let time = self.next_time.clamp(now - BURST_WRITE_COUNT * WRITE_SPACING, now + max_delay);
        self.next_time = time + WRITE_SPACING;
        self.queue.extend((time > now).then_some((time, trunk)));
        time > now
    }

    pub fn poll_trunk(&mut self, now: Time) -> Option<ConnectionId> {
        self.queue.pop_front_if(|(time, _)| *time <= now).map(|(_, trunk)| trunk)
    }

    pub fn get_timeout(&self) -> Option<Time> {
        self.queue.front().map(|(time, _)| *time + TIMER_RESOLUTION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_writes_beyond_a_burst_wait_and_none_exceeds_the_max_delay() {
        let (mut schedule, now, max_delay) = (WriteSchedule::default(), Time(1_000_000_000), Duration::from_millis(40));
        let delayed_count = (0..500).filter(|id| schedule.delay_write(now, ConnectionId(*id), max_delay)).count();
        assert_eq!(delayed_count, 500 - 1 - BURST_WRITE_COUNT as usize);
        let mut count_due = |delay| std::iter::from_fn(|| schedule.poll_trunk(now + delay)).count();
        assert_eq!([count_due(10 * WRITE_SPACING), count_due(max_delay)], [10, delayed_count - 10]);
        assert!(!schedule.delay_write(now + 2 * max_delay, ConnectionId(0), max_delay));
    }
}
