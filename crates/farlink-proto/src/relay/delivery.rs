//! The state of a relay's LAN, over the ranks of all runs.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::wire::hop::DeliveryState;

/// A relay that holds payload for its ranks, and hears none of them for this long, asks its peers to avoid it.
const ISOLATION_TIMEOUT: Duration = Duration::from_millis(150);
/// Operators see slow receivers for this long after a long queue, which spans the regrowth of the sources' windows.
const SLOW_RANK_DURATION: Duration = Duration::from_millis(500);

/// The source relay and the length of each unconfirmed bulk frame of one rank, oldest first.
#[derive(Default)]
pub(crate) struct FrameSources(VecDeque<(usize, u64)>);

#[derive(Default)]
pub(crate) struct Delivery {
    /// The unconfirmed bytes of all ranks' bulk connections.
    bytes: u64,
    /// Their parts, by the relay that sent them.
    source_bytes: Vec<u64>,
    /// `SLOW_RANK_DURATION` after the last frame that found a long or a full queue.
    slow_ranks_end: Time,
    /// When any rank last sent a message, or `bytes` last rose from zero.
    input_time: Time,
    /// Whether the ranks of several runs are attached.
    pub is_shared: bool,
    /// By site and lane, when any rank last got an acknowledgment.
    pub acknowledgment_times: Vec<[Option<Time>; 2]>,
}

impl Delivery {
    pub fn new(site_count: usize, relay_count: usize) -> Self {
        Self {
            source_bytes: vec![0; relay_count],
            acknowledgment_times: vec![[None; 2]; site_count],
            ..Self::default()
        }
    }

    pub fn get_bytes(&self) -> u64 {
        self.bytes
    }

    /// Returns the part of `get_bytes` that the relay `source` has sent.
    pub fn get_source_bytes(&self, source: usize) -> u64 {
        self.source_bytes[source]
    }

    /// Returns the bytes that count against the budget for a rank that holds `rank_bytes`, of the `run_bytes` of its run.
    /// A rank may hold as much as remains free, and so may a run beside others, so slow receivers leave room.
    pub fn weigh_bytes(&self, rank_bytes: u64, run_bytes: u64) -> u64 {
        self.bytes + rank_bytes + if self.is_shared { run_bytes } else { 0 }
    }

    /// Adds a frame from the relay `source` to the `frames` of its rank.
    pub fn add_frame(&mut self, now: Time, frames: &mut FrameSources, source: usize, length: u64) {
        self.input_time = if self.bytes == 0 { now } else { self.input_time };
        self.bytes += length;
        self.source_bytes[source] += length;
        frames.0.push_back((source, length));
    }

    /// Removes the oldest of a rank's `frames`, whose lengths add up to `byte_count`.
    pub fn release_bytes(&mut self, frames: &mut FrameSources, mut byte_count: u64) {
        self.bytes -= byte_count;
        while let Some((source, length)) = frames.0.pop_front_if(|(_, length)| *length <= byte_count) {
            self.source_bytes[source] -= length;
            byte_count -= length;
        }
    }

    pub fn record_input(&mut self, now: Time) {
        self.input_time = now;
    }

    pub fn record_long_queue(&mut self, now: Time) {
        self.slow_ranks_end = now + SLOW_RANK_DURATION;
    }

    /// Discounts a pause of this process, in which silence means nothing.
    pub fn discount_pause(&mut self, now: Time, duration: Duration) {
        self.input_time = now.min(self.input_time + duration);
    }

    pub fn get_state(&self, now: Time) -> DeliveryState {
        if self.bytes > 0 && now - self.input_time > ISOLATION_TIMEOUT {
            DeliveryState::Isolated
        } else if now < self.slow_ranks_end {
            DeliveryState::Slow
        } else {
            DeliveryState::Prompt
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unconfirmed_bytes_count_for_the_relay_that_sent_them() {
        let (mut delivery, [mut first, mut second]) = (Delivery::new(2, 2), <[FrameSources; 2]>::default());
        [(0, 10), (1, 20), (0, 30)]
            .into_iter()
            .for_each(|(source, length)| delivery.add_frame(Time(0), &mut first, source, length));
        delivery.add_frame(Time(0), &mut second, 1, 5);
        delivery.release_bytes(&mut first, 30);
        assert_eq!([0, 1].map(|source| delivery.get_source_bytes(source)), [30, 5]);
        assert_eq!(delivery.get_bytes(), 35);
    }
}
