//! Delays the declared failures of a rank that is itself cut off from most of its site. It performs no I/O.
//!
//! Both sides of a cut time each other out, and a notice excludes its ranks from the whole site. If the cut heals just
//! then, the notices of the smaller side must not precede those of the larger one. So when a timeout expires, a rank probes
//! a sample of its site, the *quorum peers*. While a majority of the site answers, that delays nothing.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// The most quorum peers of one check.
const QUORUM_PEER_COUNT: usize = 16;
/// The time after an expiry at which a rank without a quorum declares its failure. The larger side's declared failures are then at
/// least 150 ms old for a host of up to 85 ranks: they take a probe interval, three expansions and the slack.
const MINORITY_SLACK: Duration = Duration::from_millis(2200);
/// The time after the quorum's answer in which other ranks may still be reconnecting: ARP repeats a request after 1 s.
const RECOVERY_DURATION: Duration = Duration::from_millis(1200);

/// The test of a rank's contact with its site, for the timeouts that expire from `start_time` to `end_time`.
pub(crate) struct QuorumCheck {
    pub start_time: Instant,
    /// No declared failure of those timeouts is made before this.
    pub end_time: Instant,
    /// The quorum peers that have not answered.
    pub silent_ranks: BTreeSet<u32>,
    /// The length of `silent_ranks` that leaves half of the sample, which includes this rank. Absent once it was reached.
    max_silent_count: Option<usize>,
}

impl QuorumCheck {
    /// Selects the quorum peers among `live_ranks`, which ascend from this rank's successor around the site.
    ///
    /// The stride has no common divisor with the site's size, so the sample is even under a cyclic placement too.
    pub(crate) fn new(start_time: Instant, live_ranks: &[u32]) -> Self {
        let size = live_ranks.len() + 1;
        let is_coprime = |stride: &usize| {
            (2..=*stride).all(|divisor| !stride.is_multiple_of(divisor) || !size.is_multiple_of(divisor))
        };
        let stride = (size.div_ceil(QUORUM_PEER_COUNT + 1)..).find(is_coprime).expect("size + 1 is coprime with size");
        let indexes = (1..size.min(QUORUM_PEER_COUNT + 1)).map(|step| step * stride % size - 1);
        let silent_ranks = BTreeSet::from_iter(indexes.map(|index| live_ranks[index]));
        let max_silent_count = Some(silent_ranks.len().div_ceil(2));
        Self { start_time, end_time: start_time + MINORITY_SLACK, silent_ranks, max_silent_count }
    }

    /// Returns whether half of the sample, which includes this rank, has answered.
    pub(crate) fn has_quorum(&self) -> bool {
        self.max_silent_count.is_none_or(|count| self.silent_ranks.len() <= count)
    }

    /// Moves `end_time` if the quorum has answered since the last call.
    pub(crate) fn update_end_time(&mut self, now: Instant) {
        if now < self.end_time && self.max_silent_count.take_if(|count| self.silent_ranks.len() <= *count).is_some() {
            self.end_time = now + RECOVERY_DURATION;
        }
    }

    /// Extends the check by the part of a stall of this rank that follows its start, like the timeouts that it covers.
    pub(crate) fn exclude_stall(&mut self, stall: &std::ops::Range<Instant>) {
        let duration = stall.end.saturating_duration_since(stall.start.max(self.start_time));
        (self.start_time, self.end_time) = (self.start_time + duration, self.end_time + duration);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_of_one_host_are_a_minority_and_the_other_hosts_a_majority_under_both_placements() {
        for (host_count, host_size) in (3..20).flat_map(|count| [1, 2, 3, 16, 48, 128].map(|size| (count, size))) {
            let live_ranks = Vec::from_iter(1..host_count * host_size);
            for (divisor, host) in [1, host_size].into_iter().flat_map(|divisor| [(divisor, 0), (divisor, 1)]) {
                let mut check = QuorumCheck::new(Instant::now(), &live_ranks);
                // Rank 0 is on host 0, and `host` is cut off.
                check.silent_ranks.retain(|rank| (rank / divisor % host_count == host) != (host == 0));
                check.update_end_time(check.start_time);
                assert_eq!(check.max_silent_count.is_none(), host != 0, "{host_count} hosts of {host_size}, {divisor}");
            }
        }
    }
}
