//! Tells a [direct transfer](super::direct_transfer) that waits behind the program's native traffic from one that is lost.
//!
//! MPI does not show what a library has queued, but the kernel shows what its TCP sockets deliver. A library without TCP
//! sockets, or with a stalled one, gets only the timeout. See `journal/bug-direct-transfer-behind-native-message.md`.

use std::time::{Duration, Instant};

/// A sample reads every descriptor of the process, so the pairs share it.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The least bytes between two answers that count as traffic. Heartbeats, as a launcher's, have fewer.
const MIN_BYTE_COUNT: u64 = 64 << 10;
/// Traffic postpones the timeout for this many answers, which take an hour. It can also be unrelated, and endless.
const MAX_ANSWER_COUNT: u64 = 3600;

/// The last result of `count_library_bytes`.
#[derive(Default)]
pub(super) struct TrafficSample {
    pub byte_count: Option<u64>,
    time: Option<Instant>,
}

impl TrafficSample {
    pub(super) fn update_sample(&mut self, now: Instant, count_library_bytes: impl FnOnce() -> Option<u64>) {
        if self.time.is_none_or(|time| now >= time + MIN_SAMPLE_INTERVAL) {
            *self = Self { byte_count: count_library_bytes(), time: Some(now) };
        }
    }
}

/// Covers the time since a transfer of the pair has last completed.
#[derive(Default)]
pub(super) struct PairTraffic {
    /// The sum of both ranks' samples at the last answer.
    byte_count: Option<u64>,
    answer_count: u64,
}

impl PairTraffic {
    /// Takes both ranks' samples at an answer for which both have polled. Returns whether the timeout restarts.
    pub(super) fn record_answer(&mut self, [own_count, peer_count]: [Option<u64>; 2]) -> bool {
        let byte_count = own_count.zip(peer_count).map(|(own_count, peer_count)| own_count.saturating_add(peer_count));
        let last_count = std::mem::replace(&mut self.byte_count, byte_count);
        self.answer_count += 1;
        self.answer_count <= MAX_ANSWER_COUNT
            && byte_count.zip(last_count).is_some_and(|(count, last)| count.saturating_sub(last) >= MIN_BYTE_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of restarts in two hours, in which the samples of each second are `get_samples(second)`.
    fn count_restarts(get_samples: fn(u64) -> [Option<u64>; 2]) -> usize {
        let mut traffic = PairTraffic::default();
        (0..7200).filter(|second| traffic.record_answer(get_samples(*second))).count()
    }

    #[test]
    fn traffic_of_either_rank_restarts_the_timeout_for_an_hour() {
        assert_eq!(count_restarts(|second| [Some(second << 20), Some(0)]), 3599);
        assert_eq!(count_restarts(|second| [Some(0), Some(second << 20)]), 3599);
    }

    #[test]
    fn heartbeats_and_traffic_beside_a_stalled_socket_do_not_restart_the_timeout() {
        assert_eq!(count_restarts(|second| [Some(second * 1000); 2]), 0);
        assert_eq!(count_restarts(|second| [Some(second << 20), None]), 0);
        assert_eq!(count_restarts(|second| [None, Some(second << 20)]), 0);
    }
}
