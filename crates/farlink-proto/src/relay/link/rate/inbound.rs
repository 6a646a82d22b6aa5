//! Notices when the inbound traffic leaves capacity to the outbound direction.
//!
//! The directions of a link are independent, but a gateway's processors serve both. A capacity that was measured beside
//! inbound traffic is then too low after its end, and the usual steps need seconds to find that (journal/long-tail.md).

use std::time::Duration;

/// The inbound traffic has fallen at this fraction of its highest rate since the last fall.
const FALLEN_FRACTION: f64 = 0.5;
/// A fall by less than this fraction of the outbound rate leaves too little.
const MIN_FREED_FRACTION: f64 = 0.1;
/// A capacity above this fraction of the site's peak rate has not been lowered by inbound traffic.
const MAX_SHARED_FRACTION: f64 = 0.8;
/// Each probe lowers that peak by this factor, so the probes end on a link that stays slower.
const PEAK_DECAY: f64 = 0.95;

/// The outbound direction in one round with a backlog.
#[derive(Clone, Copy)]
pub(super) struct OutboundRound {
    /// The delivery rate of this relay.
    pub own_rate: f64,
    /// The link's capacity, and the least delivery rate of the site in the last rounds.
    pub capacity: f64,
    pub sustained_rate: f64,
}

#[derive(Default)]
pub(super) struct InboundMeter {
    byte_count: Option<u64>,
    peak_inbound_rate: f64,
    /// The highest `OutboundRound::sustained_rate`.
    peak_site_rate: f64,
}

impl InboundMeter {
    /// Handles a round of `duration`, after which the relay has delivered `byte_count` bytes to its ranks in all. Returns
    /// whether the outbound direction should probe for more capacity.
    pub fn finish_round(&mut self, duration: Duration, byte_count: u64, outbound: Option<OutboundRound>) -> bool {
        let new_bytes = byte_count - self.byte_count.replace(byte_count).unwrap_or(byte_count);
        let inbound_rate = new_bytes as f64 / duration.as_secs_f64();
        let previous_peak_rate = self.peak_inbound_rate;
        let has_fallen = inbound_rate < FALLEN_FRACTION * previous_peak_rate;
        self.peak_inbound_rate = if has_fallen { inbound_rate } else { previous_peak_rate.max(inbound_rate) };
        let Some(OutboundRound { own_rate, capacity, sustained_rate }) = outbound else { return false };
        self.peak_site_rate = self.peak_site_rate.max(sustained_rate);
        let needs_probe = has_fallen
            && previous_peak_rate - inbound_rate > MIN_FREED_FRACTION * own_rate
            && capacity < MAX_SHARED_FRACTION * self.peak_site_rate;
        if needs_probe {
            self.peak_site_rate *= PEAK_DECAY;
        }
        needs_probe
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Counts the probes of 20 exchanges whose inbound traffic ends first, on a link that has once delivered 1,000 bytes a second.
    fn count_probes(capacity: f64, inbound_rate: u64) -> usize {
        let (mut meter, mut byte_count) = (InboundMeter::default(), 0);
        let create_round = |rate| Some(OutboundRound { own_rate: rate, capacity: rate, sustained_rate: rate });
        meter.finish_round(Duration::from_secs(1), 0, create_round(1000.0));
        let needs_probe = |rate: &u64| {
            byte_count += rate;
            meter.finish_round(Duration::from_secs(1), byte_count, create_round(capacity))
        };
        [inbound_rate, inbound_rate, 0, 0].repeat(20).into_iter().filter(needs_probe).count()
    }

    #[test]
    fn end_of_inbound_traffic_starts_probes_only_below_a_recent_peak() {
        assert_eq!([count_probes(500.0, 500), count_probes(900.0, 500), count_probes(500.0, 40)], [10, 0, 0]);
    }
}
