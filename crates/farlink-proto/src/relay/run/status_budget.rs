//! Bounds the parts of statuses that grow with the number of late ranks. See `journal/bug-statuses-of-late-ranks.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Time;
use crate::relay::context::Context;
use crate::summary::MIN_EXACT_FRAME_COUNT;
use crate::wire::hop::RANK_HEARTBEAT_INTERVAL;

/// In bytes per second, for the ranks of one run from all relays of their site: the frames of exact heard times, and the
/// pushes of long statuses.
const HEARD_TIME_RATE: f64 = 12e6;
const LONG_PUSH_RATE: f64 = 6e6;
/// Routes change whenever any rank reconnects, and more ranks are heard whenever one was late. Such pushes are this far apart
/// for each connection of a rank, so that a busy site does not become busier. The answers to heartbeats are current anyway.
const PUSH_SPACING: Duration = Duration::from_micros(50);
/// A status without fragmented sets is shorter.
const LONG_STATUS_LENGTH: usize = 1 << 10;
/// Long pushes may use the budget of this much time at once.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// The fractional parts of its multiples are evenly spread.
const GOLDEN_RATIO: f64 = 1.618_033_988_75;

#[derive(Default)]
pub(super) struct StatusBudget {
    /// By rank, the time of its last status.
    status_times: BTreeMap<u32, Time>,
    /// When the long pushes so far fit their rate.
    push_end_time: Time,
}

impl StatusBudget {
    /// Returns whether the exact times follow a status to `rank`, which is one of `rank_count`. `frame_length` is absent if the
    /// status has them.
    pub fn poll_heard_times(
        &mut self,
        now: Time,
        context: &Context,
        (rank, rank_count): (u32, usize),
        frame_length: Option<usize>,
    ) -> bool {
        let previous_time = self.status_times.insert(rank, now).unwrap_or(now - RANK_HEARTBEAT_INTERVAL);
        let Some(length) = frame_length else { return false };
        let min_interval =
            (length * rank_count * context.job.sites[context.site].relays.len()) as f64 / HEARD_TIME_RATE;
        // The boundaries of the longest interval are boundaries of every other, so a changing length skips no rank.
        let max_interval = (context.job.failure_timeout / MIN_EXACT_FRAME_COUNT).as_secs_f64();
        let interval = max_interval / (max_interval / min_interval).log2().floor().max(0.0).exp2();
        // The ranks take turns.
        let offset = (f64::from(rank + context.relay as u32) * GOLDEN_RATIO).fract() * max_interval;
        let count_intervals = |time: Time| (((time - context.start_time).as_secs_f64() + offset) / interval) as u64;
        count_intervals(previous_time) < count_intervals(now)
    }

    /// Returns whether to push a status of `length` bytes. Otherwise the rank gets it with the answer to its next heartbeat.
    pub fn admit_push(&mut self, now: Time, context: &Context, length: usize) -> bool {
        if length < LONG_STATUS_LENGTH {
            return true;
        }
        let has_room = self.push_end_time - now < BURST_DURATION;
        if has_room {
            let site_length = length * context.job.sites[context.site].relays.len();
            self.push_end_time =
                self.push_end_time.max(now) + Duration::from_secs_f64(site_length as f64 / LONG_PUSH_RATE);
        }
        has_room
    }
}

/// Returns the time between two pushes of one kind to `rank_count` ranks. It is longer if they get them from many relays.
pub(super) fn compute_push_spacing(context: &Context, rank_count: usize) -> Duration {
    let relays_per_rank = context.job.count_relays_per_rank(context.site).max(2);
    PUSH_SPACING * (rank_count * relays_per_rank) as u32
}
