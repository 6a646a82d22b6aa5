//! What a run has cost: each rank counts it, and its heartbeats carry it to the relays of its site.
//!
//! The counts are cumulative, so a restarted relay has all of them again after one heartbeat.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{RankStatistics, Time};

/// One fault shows several signs, such as a lost route and later a lost connection. Signs this close count once.
const DISRUPTION_GAP: Duration = Duration::from_secs(5);

/// The cross-site traffic of one rank or of one site, since the start of the run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunTotals {
    /// The time since the join. For a site, the maximum over its ranks.
    pub elapsed_milliseconds: u64,
    /// The time during which a send or a receive was incomplete. For a site, the mean over its ranks.
    pub waiting_milliseconds: u64,
    /// Messages that were posted.
    pub sent_messages: u64,
    /// Payload bytes transmitted for the first time, before compression.
    pub sent_bytes: u64,
    /// The part of `sent_bytes` that compression removed.
    pub saved_bytes: u64,
    /// Payload bytes transmitted again.
    pub resent_bytes: u64,
    /// Episodes of lost relays, connections or routes. For a site, the maximum over its ranks.
    pub disruption_count: u64,
    /// Messages that finalize discarded because no receive had matched them, site-local ones included.
    pub unreceived_messages: u64,
}

impl RunTotals {
    /// Combines the totals of a site's ranks. Returns `None` if there are none.
    pub fn combine_ranks<'a>(ranks: impl ExactSizeIterator<Item = &'a Self>) -> Option<Self> {
        let rank_count = ranks.len() as u64;
        let sum = ranks.copied().reduce(|sum, rank| Self {
            elapsed_milliseconds: sum.elapsed_milliseconds.max(rank.elapsed_milliseconds),
            waiting_milliseconds: sum.waiting_milliseconds.saturating_add(rank.waiting_milliseconds),
            sent_messages: sum.sent_messages.saturating_add(rank.sent_messages),
            sent_bytes: sum.sent_bytes.saturating_add(rank.sent_bytes),
            saved_bytes: sum.saved_bytes.saturating_add(rank.saved_bytes),
            resent_bytes: sum.resent_bytes.saturating_add(rank.resent_bytes),
            disruption_count: sum.disruption_count.max(rank.disruption_count),
            unreceived_messages: sum.unreceived_messages.saturating_add(rank.unreceived_messages),
        })?;
        Some(Self { waiting_milliseconds: sum.waiting_milliseconds / rank_count, ..sum })
    }
}

/// Measures the totals that [`RankStatistics`] lacks.
#[derive(Debug, Default)]
pub(crate) struct RunMeter {
    pub incomplete_operation_count: u64,
    pub unreceived_message_count: u64,
    join_time: Option<Time>,
    update_time: Time,
    waiting_time: Duration,
    disruption_time: Option<Time>,
    disruption_count: u64,
}

impl RunMeter {
    pub fn record_join(&mut self, now: Time) {
        self.join_time = Some(now);
    }

    /// Call it before `incomplete_operation_count` changes.
    pub fn advance_time(&mut self, now: Time) {
        if self.incomplete_operation_count > 0 {
            self.waiting_time += now - self.update_time;
        }
        self.update_time = now;
    }

    pub fn record_disruption(&mut self, now: Time) {
        let previous_time = self.disruption_time.replace(now);
        self.disruption_count += u64::from(previous_time.is_none_or(|time| now - time > DISRUPTION_GAP));
    }

    pub fn compute_totals(&mut self, now: Time, statistics: &RankStatistics) -> RunTotals {
        self.advance_time(now);
        RunTotals {
            elapsed_milliseconds: self.join_time.map_or(0, |time| (now - time).as_millis() as u64),
            waiting_milliseconds: self.waiting_time.as_millis() as u64,
            sent_messages: statistics.sent_messages,
            sent_bytes: statistics.sent_bytes,
            saved_bytes: statistics.saved_bytes,
            resent_bytes: statistics.resent_bytes,
            disruption_count: self.disruption_count,
            unreceived_messages: self.unreceived_message_count,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_operations_and_close_disruptions_count_once() {
        let convert_seconds = |seconds| Time::default() + Duration::from_secs(seconds);
        let mut meter = RunMeter::default();
        meter.record_join(convert_seconds(100));
        for (seconds, operation_count) in [(101, 1), (102, 2), (104, 0), (118, 1)] {
            meter.advance_time(convert_seconds(seconds));
            meter.incomplete_operation_count = operation_count;
        }
        [101, 103, 107, 119].into_iter().for_each(|seconds| meter.record_disruption(convert_seconds(seconds)));
        let statistics = RankStatistics { sent_bytes: 7, saved_bytes: 3, ..RankStatistics::default() };
        let rank = meter.compute_totals(convert_seconds(120), &statistics);
        assert_eq!((rank.elapsed_milliseconds, rank.waiting_milliseconds, rank.disruption_count), (20_000, 5_000, 2));

        let site = RunTotals::combine_ranks([rank, RunTotals { waiting_milliseconds: 1_000, ..rank }].iter());
        assert_eq!(site, Some(RunTotals { waiting_milliseconds: 3_000, sent_bytes: 14, saved_bytes: 6, ..rank }));
    }
}
