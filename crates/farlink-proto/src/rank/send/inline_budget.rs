//! Decides which small payloads travel on the control lane, which is neither paced nor granted.

use std::time::Duration;

use crate::Time;

/// A payload up to this length costs no more than its envelope and frame headers.
pub(crate) const ALWAYS_INLINE_LENGTH: u64 = 128;
const MAX_INLINE_LENGTH: u64 = 8 << 10;
/// Inline payloads of a site may use one part in this many of the link's capacity, before redundant copies.
const CAPACITY_DIVISOR: u64 = 200;
/// A rank may have up to this rate in bytes per second, as long as that is at most one part in that many.
const USEFUL_RANK_RATE: u64 = 16 << 10;
const MIN_CAPACITY_DIVISOR: u64 = 20;
/// A rank's burst is what its rate permits in a second, up to this length. The control connections have small congestion
/// windows, so a longer burst of all ranks would delay every control frame by several round trips.
const MAX_BURST_LENGTH: u64 = 32 << 10;
const CHANNEL_BUCKET_COUNT: usize = 61;

/// Token buckets for a rank and for its channels, each stored as the time at which it will be full.
///
/// A channel gets half of the rank's rate and burst, so a flood on one channel leaves room for the others.
pub(crate) struct InlineBudget {
    rank_bucket: Time,
    channel_buckets: [Time; CHANNEL_BUCKET_COUNT],
}

impl Default for InlineBudget {
    fn default() -> Self {
        Self { rank_bucket: Time(0), channel_buckets: [Time(0); CHANNEL_BUCKET_COUNT] }
    }
}

impl InlineBudget {
    /// Returns whether the payload is inline. A rank's capacity is that of the link, divided by the site's ranks.
    pub fn try_consume(
        &mut self,
        now: Time,
        (context, tag): (u64, u32),
        length: u64,
        compute_rank_capacity: impl FnOnce() -> u64,
    ) -> bool {
        if length <= ALWAYS_INLINE_LENGTH || length > MAX_INLINE_LENGTH {
            return length <= ALWAYS_INLINE_LENGTH;
        }
        let rank_capacity = compute_rank_capacity();
        let rate =
            (rank_capacity / CAPACITY_DIVISOR).max(USEFUL_RANK_RATE.min(rank_capacity / MIN_CAPACITY_DIVISOR)).max(1);
        let convert_to_duration = |length: u64| Duration::from_secs_f64(length as f64 / rate as f64);
        let (cost, burst_duration) = (convert_to_duration(length), convert_to_duration(rate.min(MAX_BURST_LENGTH)));
        let index = context.wrapping_mul(31).wrapping_add(tag.into()) % CHANNEL_BUCKET_COUNT as u64;
        let channel_bucket = &mut self.channel_buckets[index as usize];
        let charged = (self.rank_bucket.max(now) + cost, (*channel_bucket).max(now) + 2 * cost);
        let is_inline = charged.0.max(charged.1) <= now + burst_duration;
        if is_inline {
            (self.rank_bucket, *channel_bucket) = charged;
        }
        is_inline
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_on_one_channel_leaves_another_channel_inline() {
        let mut budget = InlineBudget::default();
        let inline_count = (0..100).filter(|_| budget.try_consume(Time(0), (0, 1), 1024, || 1 << 20)).count();
        assert_eq!(inline_count, 8);
        assert!(budget.try_consume(Time(0), (0, 2), 1024, || 1 << 20));
        assert!(budget.try_consume(Time(0) + Duration::from_secs(1), (0, 1), 1024, || 1 << 20));
    }

    #[test]
    fn burst_does_not_grow_with_the_capacity() {
        let mut budget = InlineBudget::default();
        let inline_count = (0..1000).filter(|_| budget.try_consume(Time(0), (0, 1), 1000, || 1 << 30)).count();
        assert_eq!(inline_count, 16);
    }
}
