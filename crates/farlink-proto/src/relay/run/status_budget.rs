//! Bounds the parts of statuses that grow with the number of late ranks. See `journal/bug-statuses-of-late-ranks.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Time;
use crate::relay::context::Context;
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
/// Whatever it costs, a rank gets exact times this often in a `failure_timeout`. They tell the silent ranks from the others
/// that share their lower bound.
const MIN_FRAME_COUNT: u32 = 4;
/// The fractional parts of its multiples are evenly spread.
const GOLDEN_RATIO: f64 = 1.618_033_988_75;

#[derive(Default)]
pub(super) struct StatusBudget {
    /// How many frames of exact times each rank has been due since the start, and when that was computed.
    round_count: f64,
    update_time: Time,
    /// By rank, the round of its last status.
    rounds: BTreeMap<u32, u64>,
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
        let relay_count = context.job.sites[context.site].relays.len();
        // A longer time had no ranks, and its budget must not be spent at once.
        let elapsed = (now - std::mem::replace(&mut self.update_time, now)).min(RANK_HEARTBEAT_INTERVAL);
        if let Some(length) = frame_length {
            let interval = (length * rank_count * relay_count) as f64 / HEARD_TIME_RATE;
            let max_interval = (context.job.failure_timeout / MIN_FRAME_COUNT).as_secs_f64();
            self.round_count += elapsed.as_secs_f64() / interval.min(max_interval);
        }
        // The ranks take turns, and so do the relays of one rank.
        let phase = (f64::from(rank) * GOLDEN_RATIO + context.get_own_index() as f64 / relay_count as f64).fract();
        let round = (self.round_count + phase) as u64;
        self.rounds.insert(rank, round).unwrap_or(0) < round && frame_length.is_some()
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
    let relay_count = context.job.sites[context.site].relays.len();
    let relays_per_rank = if context.job.has_relay_subsets(context.site) { 2 } else { relay_count.max(2) };
    PUSH_SPACING * (rank_count * relays_per_rank) as u32
}
