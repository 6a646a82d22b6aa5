//! Tells a long queue from a cut.
//!
//! If a link slows, what was in flight waits in its router's buffer, and probes wait behind that. Heartbeats are spread
//! over the buffer. So when echoes stop, both ends keep the sockets of their control connections. While the buffer drains,
//! one end keeps reading heartbeats, and the other keeps getting TCP's acknowledgments of them.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::rank::membership::failure_detector::MAX_HEALTHY_AGE;
use crate::relay::context::Context;
use crate::{Action, ConnectionId, Time};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
struct SocketProgress {
    acknowledged_bytes: Option<u64>,
    /// When the socket first made progress.
    first_time: Option<Time>,
}

#[derive(Default)]
pub(super) struct QueueMonitor {
    sockets: BTreeMap<ConnectionId, SocketProgress>,
    /// Since when `sockets` have been retained.
    start_time: Time,
    next_sample_time: Time,
    drain_time: Option<Time>,
}

impl QueueMonitor {
    /// Returns when the link was last seen to deliver from a long queue.
    pub fn get_drain_time(&self) -> Option<Time> {
        self.drain_time
    }

    /// Retains the sockets of `ids`, unless others are retained.
    pub fn retain_sockets(&mut self, now: Time, context: &mut Context, ids: impl Iterator<Item = ConnectionId>) {
        if self.sockets.is_empty() {
            (self.sockets, self.start_time) = (ids.map(|id| (id, SocketProgress::default())).collect(), now);
            self.sockets.keys().for_each(|id| context.table.retain_socket(*id));
        }
    }

    /// Releases the sockets once the link's `heard_time` shows that the queue has passed, and samples them until then.
    pub fn run_timers(&mut self, now: Time, context: &mut Context, heard_time: Time) {
        if heard_time >= self.start_time {
            std::mem::take(&mut self.sockets).into_keys().for_each(|id| context.table.release_socket(id));
        } else if now >= self.next_sample_time {
            self.next_sample_time = now + SAMPLE_INTERVAL;
            for id in self.sockets.keys() {
                if context.table.get_connection(*id).is_none() {
                    context.table.push_action(Action::SampleTransport(*id));
                }
            }
        }
    }

    /// Records input or an acknowledgment on the socket `id`, whose connection is closed.
    ///
    /// A pause of this process, or one retransmission that passes between two cuts, delivers all that it can at once. So
    /// only progress that goes on counts.
    pub fn record_progress(&mut self, now: Time, id: ConnectionId) {
        if self.sockets.get_mut(&id).is_some_and(|socket| now - *socket.first_time.get_or_insert(now) > MAX_HEALTHY_AGE)
        {
            self.drain_time = Some(now);
        }
    }

    pub fn record_acknowledged_bytes(&mut self, now: Time, id: ConnectionId, byte_count: u64) {
        let previous_count = self.sockets.get_mut(&id).and_then(|socket| socket.acknowledged_bytes.replace(byte_count));
        if previous_count.is_some_and(|count| count < byte_count) {
            self.record_progress(now, id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Correct: a link without a queue has no drain time, so retransmissions between its cuts postpone no error.
    #[test]
    fn known_issue_second_retransmission_between_cuts_counts_as_a_draining_queue() {
        let id = ConnectionId(1);
        let mut monitor = QueueMonitor { sockets: [(id, SocketProgress::default())].into(), ..Default::default() };
        let [first_time, second_time] = [1, 4].map(|seconds| Time(0) + Duration::from_secs(seconds));
        monitor.record_progress(first_time, id);
        assert_eq!(monitor.get_drain_time(), None);
        monitor.record_progress(second_time, id);
        assert_eq!(monitor.get_drain_time(), Some(second_time));
    }
}
