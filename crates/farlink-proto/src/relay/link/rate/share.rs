//! One relay's part of its site's rate.
//!
//! The serving relays have equal parts, and those that use theirs divide what the others leave. That one rule covers a
//! slow gateway, a relay that has stalled, and one that returns with cold connections.

use super::Feedback;

/// Below this many bytes per second for each relay, the delivery rates are too coarse to compare.
const MIN_COMPARABLE_RATE: f64 = 1e6;
/// A relay uses its part if it delivers this fraction of it.
const MIN_USED_FRACTION: f64 = 0.75;
/// A sibling that leaves some of its part keeps this multiple of its delivery rate.
const SIBLING_GAIN: f64 = 1.1;
/// On a link that its siblings fill, a relay exceeds its delivery rate by at most this gain, from that fraction of its part.
const ENTRY_GAIN: f64 = 1.3;
const ENTRY_FRACTION: f64 = 0.1;
/// A relay that leaves some of a part below `MAX_SMALL_SHARE` may still get this multiple of its delivery rate from what its
/// siblings leave. Its grants follow its rate, so ranks that answer late use only a fraction of any part (journal/long-tail.md).
const MAX_IDLE_LINK_GAIN: f64 = 5.0;
const MAX_SMALL_SHARE: f64 = 0.25;

/// Returns this relay's fraction of the rate of a link of `capacity`.
pub(super) fn compute_share(feedback: &Feedback, capacity: f64) -> f64 {
    let (own_rate, equal_share) = (feedback.own_rate, 1.0 / feedback.count_serving_relays() as f64);
    let used_rate = MIN_USED_FRACTION * equal_share * capacity;
    let compute_used_share = || {
        let reserved_rate: f64 = feedback.sibling_rates.iter().map(|rate| own_rate.min(SIBLING_GAIN * rate)).sum();
        own_rate / (own_rate + reserved_rate)
    };
    if equal_share * capacity < MIN_COMPARABLE_RATE {
        equal_share
    } else if own_rate > used_rate {
        compute_used_share()
    } else if feedback.site_rate - own_rate > capacity - used_rate {
        (ENTRY_GAIN * own_rate / capacity).max(ENTRY_FRACTION * equal_share)
    } else if equal_share < MAX_SMALL_SHARE && MAX_IDLE_LINK_GAIN * own_rate > equal_share * capacity {
        compute_used_share().min(MAX_IDLE_LINK_GAIN * own_rate / capacity)
    } else {
        equal_share
    }
}
