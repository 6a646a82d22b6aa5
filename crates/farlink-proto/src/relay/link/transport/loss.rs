//! Separates random packet loss from the bursts of an overflowing queue.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// The filter keeps this many sampling periods, and needs half of them for a result.
const PERIOD_COUNT: usize = 16;
/// A period with fewer packets has only keepalives.
const MIN_PACKET_COUNT: u64 = 20;
/// Random loss spares periods that expect this many losses about once in 400 times.
const MIN_GAP_LOSS_COUNT: f64 = 6.0;

/// An overflow adds at least this fraction to the loss of a period, and loses at least that many packets.
const MIN_EXCESS_LOSS: f64 = 0.02;
const MIN_EXCESS_LOSS_COUNT: u64 = 8;
/// The fraction beside a queue. TCP's windows keep the loss of a shallow one low, and it would otherwise last and look random.
const MIN_QUEUE_EXCESS_LOSS: f64 = 0.002;

/// QUIC's loss is heavy if it exceeds this fraction in that many periods with traffic. An overflow ends sooner.
const MIN_HEAVY_LOSS: f64 = 0.2;
const HEAVY_PERIOD_COUNT: u32 = 4;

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

/// Finds a lasting and heavy loss of QUIC's packets, as behind a firewall that limits UDP.
#[derive(Default)]
pub(super) struct UdpLoss {
    counts: PacketCounts,
    heavy_period_count: u32,
}

impl UdpLoss {
    pub fn add_packets(&mut self, counts: PacketCounts) {
        self.counts = self.counts.add_counts(counts);
    }

    /// Returns the loss of this period, if it completes a series with a heavy one. A total loss stalls the streams instead.
    pub fn finish_period(&mut self) -> Option<f64> {
        let counts = std::mem::take(&mut self.counts);
        if counts.sent < MIN_PACKET_COUNT || counts.lost >= counts.sent {
            return None;
        }
        let loss = counts.compute_loss();
        self.heavy_period_count = if loss > MIN_HEAVY_LOSS { self.heavy_period_count + 1 } else { 0 };
        (self.heavy_period_count > 0 && self.heavy_period_count.is_multiple_of(HEAVY_PERIOD_COUNT)).then_some(loss)
    }
}

#[derive(Default)]
pub(super) struct LossFilter {
    periods: VecDeque<PacketCounts>,
    random_loss: f64,
    /// The end and the sent packets of each period whose losses may still be reported.
    sent_counts: VecDeque<(Time, u64)>,
}

impl LossFilter {
    /// Returns whether `counts` has enough packets to count.
    pub fn add_period(&mut self, counts: PacketCounts) -> bool {
        if counts.sent < MIN_PACKET_COUNT {
            return false;
        }
        self.periods.push_front(counts);
        self.periods.truncate(PERIOD_COUNT);
        self.random_loss = if self.has_gaps() { 0.0 } else { compute_trimmed_loss(self.periods.iter().copied()) };
        true
    }

    /// Returns whether the packets to every busy peer have far more losses than the random loss explains. The loss
    /// toward only some peers is their failure.
    ///
    /// A loss is reported up to `report_delay` after its packet has left, so at the end of a transfer a period has the losses
    /// of far more packets than its own.
    pub fn detect_overflow(
        &mut self,
        now: Time,
        peer_counts: &[PacketCounts],
        report_delay: Duration,
        has_queue: bool,
    ) -> bool {
        let sent_count: u64 = peer_counts.iter().map(|counts| counts.sent).sum();
        self.sent_counts.retain(|(time, _)| now - *time <= report_delay);
        self.sent_counts.push_back((now, sent_count));
        let peak_count = self.sent_counts.iter().map(|(_, count)| *count).fold(1, u64::max);
        let max_loss = 2.0 * self.random_loss + if has_queue { MIN_QUEUE_EXCESS_LOSS } else { MIN_EXCESS_LOSS };
        let mut busy_peers = peer_counts.iter().filter(|counts| counts.sent >= MIN_PACKET_COUNT);
        busy_peers.clone().map(|counts| counts.lost).sum::<u64>() >= MIN_EXCESS_LOSS_COUNT
            && busy_peers.all(|counts| counts.compute_loss() * sent_count as f64 / peak_count as f64 > max_loss)
    }

    /// Returns whether the loss pauses, as that of a shallow queue does and a random one would not.
    fn has_gaps(&self) -> bool {
        let periods = Vec::from_iter(self.periods.iter().rev().copied().skip_while(|period| period.lost == 0));
        let loss = compute_trimmed_loss(periods.iter().copied().filter(|period| period.lost > 0));
        let mut gaps = periods.split(|period| period.lost > 0);
        gaps.any(|gap| gap.iter().map(|period| period.sent).sum::<u64>() as f64 * loss > MIN_GAP_LOSS_COUNT)
    }

    /// Returns the loss without the worst three periods in eight. Random loss affects every period, and a burst a few.
    pub fn get_random_loss(&self) -> f64 {
        if self.periods.len() >= PERIOD_COUNT / 2 { self.random_loss } else { 0.0 }
    }

    /// Returns the losses of the kept periods. Unlike `get_random_loss`, it includes those that are too rare for every period.
    pub fn sum_lost_packets(&self) -> u64 {
        self.periods.iter().map(|period| period.lost).sum()
    }

    pub fn compute_mean_loss(&self) -> f64 {
        compute_mean_loss(self.periods.iter().copied())
    }
}

/// Returns the mean loss without the worst three `periods` in eight.
fn compute_trimmed_loss(periods: impl Iterator<Item = PacketCounts>) -> f64 {
    let mut periods = Vec::from_iter(periods);
    periods.sort_by(|first, second| first.compute_loss().total_cmp(&second.compute_loss()));
    periods.truncate(periods.len() - periods.len() * 3 / 8);
    compute_mean_loss(periods)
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

    #[test]
    fn late_reports_of_random_loss_at_the_end_of_a_transfer_are_no_overflow() {
        for (sent, lost, expected) in [(100, 100, false), (10_000, 1000, true)] {
            let (mut filter, period) = (LossFilter::default(), Duration::from_millis(100));
            let mut add_period = |index: u32, counts| {
                let is_overflow = filter.detect_overflow(Time(0) + index * period, &[counts], 2 * period, false);
                filter.add_period(counts);
                is_overflow
            };
            assert!(!(0..10).any(|index| add_period(index, PacketCounts { sent: 10_000, lost: 100 })));
            assert_eq!(add_period(10, PacketCounts { sent, lost }), expected);
        }
    }
}
