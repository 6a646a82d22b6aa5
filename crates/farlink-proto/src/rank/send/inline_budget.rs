//! Decides which small payloads travel on the control lane, which is neither paced nor granted.

use std::time::Duration;

use crate::Time;
use crate::wire::hop::LinkReport;

/// A payload up to this length costs no more than its envelope and frame headers.
pub(crate) const ALWAYS_INLINE_LENGTH: u64 = 128;
const MAX_INLINE_LENGTH: u64 = 8 << 10;
/// Inline payloads of a site may use one part in this many of the link's capacity, before redundant copies.
pub(crate) const CAPACITY_DIVISOR: u64 = 20;
/// Few ranks of a large site send control messages. So until a relay reports a busy lane, that part is divided among only one
/// rank in this many, but at least among that many ranks.
const SENDER_DIVISOR: u64 = 16;
const MIN_SENDER_COUNT: u64 = 128;
/// That needs an equal part of this many bytes per second. Below it, one payload of each rank would already flood the link.
const MIN_EQUAL_RATE: u64 = 2 << 10;
/// A rank saves up what its rate permits in a second, up to this length.
const MAX_SAVED_LENGTH: u64 = 64 << 10;
const CHANNEL_BUCKET_COUNT: usize = 61;
/// A burst is what a rank posts within this time. Only its beginning is inline, up to that length at a site of up to
/// `MIN_SENDER_COUNT` ranks, and otherwise up to half of it and to a second of an equal part of the rate.
const BURST_DURATION: Duration = Duration::from_millis(1);
const MAX_BURST_LENGTH: u64 = 32 << 10;
/// Payloads up to this length have their own burst, so they are inline directly behind the fields of an exchange too.
pub(crate) const MAX_SHORT_LENGTH: u64 = 1 << 10;

/// Token buckets, each stored as the time at which it will be full.
///
/// A channel gets half of the rank's rate and savings, so a flood on one channel leaves room for the others.
pub(crate) struct InlineBudget {
    rank_bucket: Time,
    channel_buckets: [Time; CHANNEL_BUCKET_COUNT],
    /// For short payloads and for the others. They count the payloads of the bulk lane too: all ranks post the fields of an
    /// exchange at once, and the small ones among them would flood the control lane.
    burst_buckets: [Time; 2],
    burst_length: u64,
    /// Of the rank's site.
    rank_count: u64,
}

impl InlineBudget {
    pub fn new(rank_count: u64) -> Self {
        Self {
            rank_bucket: Time(0),
            channel_buckets: [Time(0); CHANNEL_BUCKET_COUNT],
            burst_buckets: [Time(0); 2],
            burst_length: MAX_BURST_LENGTH,
            rank_count,
        }
    }

    /// Counts a posted payload of either lane, after [`try_consume`](Self::try_consume). One that cannot be inline shows that
    /// its burst consists of fields, and empties the bucket.
    pub fn record_payload(&mut self, now: Time, length: u64) {
        if length > ALWAYS_INLINE_LENGTH {
            let charge = if length > MAX_INLINE_LENGTH { 2 * self.burst_length } else { length };
            let bucket = &mut self.burst_buckets[usize::from(length > MAX_SHORT_LENGTH)];
            let full_time = (*bucket).max(now) + BURST_DURATION * charge as u32 / self.burst_length as u32;
            *bucket = full_time.min(now + 2 * BURST_DURATION);
        }
    }

    /// Updates `burst_length`, and returns the rank's rate in bytes per second.
    fn follow_link(&mut self, link: LinkReport) -> u64 {
        let compute_rate = |sender_count: u64| (link.capacity / sender_count / CAPACITY_DIVISOR).max(1);
        let equal_rate = compute_rate(self.rank_count);
        if self.rank_count <= MIN_SENDER_COUNT {
            return equal_rate;
        }
        self.burst_length = equal_rate.min(MAX_BURST_LENGTH / 2);
        match link.is_control_lane_busy || equal_rate < MIN_EQUAL_RATE {
            true => equal_rate,
            false => compute_rate((self.rank_count / SENDER_DIVISOR).max(MIN_SENDER_COUNT)),
        }
    }

    /// Returns whether the payload is inline.
    pub fn try_consume(
        &mut self,
        now: Time,
        (context, tag): (u64, u32),
        length: u64,
        get_link_report: impl FnOnce() -> LinkReport,
    ) -> bool {
        if length <= ALWAYS_INLINE_LENGTH || length > MAX_INLINE_LENGTH {
            return length <= ALWAYS_INLINE_LENGTH;
        }
        if self.burst_buckets[usize::from(length > MAX_SHORT_LENGTH)] >= now + BURST_DURATION {
            return false;
        }
        let rate = self.follow_link(get_link_report());
        let convert_to_duration = |length: u64| Duration::from_secs_f64(length as f64 / rate as f64);
        let (cost, saved_duration) = (convert_to_duration(length), convert_to_duration(rate.min(MAX_SAVED_LENGTH)));
        let index = context.wrapping_mul(31).wrapping_add(tag.into()) % CHANNEL_BUCKET_COUNT as u64;
        let channel_bucket = &mut self.channel_buckets[index as usize];
        let charged = (self.rank_bucket.max(now) + cost, (*channel_bucket).max(now) + 2 * cost);
        let is_inline = charged.0.max(charged.1) <= now + saved_duration;
        if is_inline {
            (self.rank_bucket, *channel_bucket) = charged;
        }
        is_inline
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_report(capacity: u64) -> LinkReport {
        LinkReport { capacity, ..LinkReport::default() }
    }

    fn post_payload(budget: &mut InlineBudget, now: Time, tag: u32, length: u64) -> bool {
        let is_inline = budget.try_consume(now, (0, tag), length, || create_report(1 << 40));
        budget.record_payload(now, length);
        is_inline
    }

    #[test]
    fn flood_on_one_channel_leaves_another_channel_inline() {
        let (mut budget, get_report) = (InlineBudget::new(1), || create_report(320 << 10));
        let inline_count = (0..100).filter(|_| budget.try_consume(Time(0), (0, 1), 1024, get_report)).count();
        assert_eq!(inline_count, 8);
        assert!(budget.try_consume(Time(0), (0, 2), 1024, get_report));
        assert!(budget.try_consume(Time(0) + Duration::from_secs(1), (0, 1), 1024, get_report));
    }

    #[test]
    fn burst_does_not_grow_with_the_capacity() {
        for (length, tag_count, expected_counts) in [(2048, 1000, [16, 8]), (1000, 1000, [33, 17]), (1000, 1, [32, 17])]
        {
            let inline_counts = [4, 1024].map(|rank_count| {
                let mut budget = InlineBudget::new(rank_count);
                (0..1000).filter(|index| post_payload(&mut budget, Time(0), index % tag_count, length)).count()
            });
            assert_eq!(inline_counts, expected_counts, "length {length}, tag_count {tag_count}");
        }
    }

    #[test]
    fn only_a_short_or_a_later_payload_is_inline_behind_a_field() {
        let mut budget = InlineBudget::new(4);
        assert!(!post_payload(&mut budget, Time(0), 1, 1 << 40));
        assert_eq!([4096, 1024].map(|length| post_payload(&mut budget, Time(0), 2, length)), [false, true]);
        assert!(post_payload(&mut budget, Time(0) + 2 * BURST_DURATION, 2, 8192));
    }

    #[test]
    fn rank_of_a_large_site_has_more_than_an_equal_part_if_the_lane_has_room() {
        let compute_rates = |rank_count| {
            let create_link = |is_control_lane_busy| LinkReport { is_control_lane_busy, ..create_report(20 << 23) };
            [false, true].map(|is_busy| InlineBudget::new(rank_count).follow_link(create_link(is_busy)) >> 10)
        };
        assert_eq!([64, 512, 4096, 8192].map(compute_rates), [[128, 128], [64, 16], [32, 2], [1, 1]]);
    }
}
