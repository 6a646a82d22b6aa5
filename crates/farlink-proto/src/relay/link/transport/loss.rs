//! Separates random packet loss from the bursts of an overflowing queue.

use std::collections::VecDeque;

/// The filter keeps this many sampling periods, and needs half of them for a result.
const PERIOD_COUNT: usize = 16;
/// A period with fewer packets has only keepalives.
const MIN_PACKET_COUNT: u64 = 20;
/// Random loss spares a period that expects this many losses about once in 400 times.
const MIN_GAP_LOSS_COUNT: f64 = 6.0;

/// An overflow adds at least this fraction to the loss of a period, and loses at least that many packets.
const MIN_EXCESS_LOSS: f64 = 0.02;
const MIN_EXCESS_LOSS_COUNT: u64 = 8;
/// The fraction beside a queue. TCP's windows keep the loss of a shallow one low, and it would otherwise last and look random.
const MIN_QUEUE_EXCESS_LOSS: f64 = 0.002;

/// The packets of one sampling period.
#[derive(Clone, Copy, Default)]
pub(in crate::relay::link) struct PacketCounts {
    pub sent: u64,
    pub lost: u64,
}

impl PacketCounts {
    pub fn add_counts(self, other: Self) -> Self {
        Self { sent: self.sent + other.sent, lost: self.lost + other.lost }
    }

    fn compute_loss(self) -> f64 {
        (self.lost as f64 / self.sent.max(1) as f64).min(1.0)
    }
}

#[derive(Default)]
pub(super) struct LossFilter {
    periods: VecDeque<PacketCounts>,
    random_loss: f64,
}

impl LossFilter {
    /// Returns whether `counts` has enough packets to count.
    pub fn add_period(&mut self, counts: PacketCounts) -> bool {
        if counts.sent < MIN_PACKET_COUNT {
            return false;
        }
        self.periods.push_front(counts);
        self.periods.truncate(PERIOD_COUNT);
        if self.periods.len() >= PERIOD_COUNT / 2 {
            let mut periods = Vec::from(self.periods.clone());
            periods.sort_by(|first, second| first.compute_loss().total_cmp(&second.compute_loss()));
            periods.truncate(periods.len() * 5 / 8);
            let loss = compute_mean_loss(periods);
            self.random_loss = if self.has_gaps(loss) { 0.0 } else { loss };
        }
        true
    }

    /// Returns whether the packets to every busy peer have far more losses than the random loss explains. The loss
    /// toward only some peers is their failure.
    pub fn is_overflow(&self, peer_counts: &[PacketCounts], has_queue: bool) -> bool {
        let max_loss = 2.0 * self.random_loss + if has_queue { MIN_QUEUE_EXCESS_LOSS } else { MIN_EXCESS_LOSS };
        let mut busy_peers = peer_counts.iter().filter(|counts| counts.sent >= MIN_PACKET_COUNT);
        busy_peers.clone().map(|counts| counts.lost).sum::<u64>() >= MIN_EXCESS_LOSS_COUNT
            && busy_peers.all(|counts| counts.compute_loss() > max_loss)
    }

    /// Returns whether the loss pauses, as that of a shallow queue does and a random `loss` would not.
    fn has_gaps(&self, loss: f64) -> bool {
        let mut periods = self.periods.iter().rev().skip_while(|period| period.lost == 0);
        periods.any(|period| period.lost == 0 && period.sent as f64 * loss > MIN_GAP_LOSS_COUNT)
    }

    /// Returns the loss without the worst three periods in eight. Random loss affects every period, and a burst a few.
    pub fn get_random_loss(&self) -> f64 {
        self.random_loss
    }

    pub fn compute_mean_loss(&self) -> f64 {
        compute_mean_loss(self.periods.iter().copied())
    }
}

fn compute_mean_loss(periods: impl IntoIterator<Item = PacketCounts>) -> f64 {
    periods.into_iter().fold(PacketCounts::default(), PacketCounts::add_counts).compute_loss()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bursts_are_no_random_loss() {
        for (losses, expected_loss) in
            [([10, 10, 10, 10], 0.001), ([0, 0, 0, 4000], 0.0), ([0, 400, 400, 400], 0.0), ([10, 10, 10, 4000], 0.001)]
        {
            let mut filter = LossFilter::default();
            for lost in losses.repeat(5) {
                filter.add_period(PacketCounts { sent: 10_000, lost });
            }
            assert_eq!(filter.get_random_loss(), expected_loss, "{losses:?}");
        }
    }
}
