//! Decides which rank may send next toward one site.

use std::collections::{BTreeMap, BTreeSet};

use super::slack::SlackMeter;
use crate::rank::SMALL_MESSAGE_LENGTH;

/// A backlog omits the headers of its frames.
const FRAME_ALLOWANCE: u64 = 2 << 10;
/// An urgent grant covers the longest small message.
const URGENT_GRANT_LENGTH: u64 = SMALL_MESSAGE_LENGTH + FRAME_ALLOWANCE;

/// Alternates between rotation, which bounds every rank's wait, and the largest backlog, which lets all ranks finish
/// together: otherwise the last ranks would each have to fill the link alone. Up to half of the bytes are short grants for
/// urgent payloads, which would otherwise wait for a whole rotation.
#[derive(Default)]
pub(super) struct GrantScheduler {
    /// The ranks with a backlog.
    demands: BTreeMap<u32, Demand>,
    /// The ranks with a backlog that no grant covers yet, by that backlog.
    by_size: BTreeSet<(u64, u32)>,
    cursor: u32,
    prefers_largest: bool,
    /// The ranks that wait for an urgent grant, and the start of their own rotation.
    urgent_ranks: BTreeSet<u32>,
    urgent_cursor: u32,
    /// The bytes of urgent grants, less those of other grants since.
    urgent_length: u64,
    /// The bytes of grants that are neither finished nor expired.
    pub granted_bytes: u64,
    /// The bytes of grants that have expired recently, and whose frames may yet arrive.
    pub expired_bytes: u64,
    pub slack: SlackMeter,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Demand {
    pub backlog: u64,
    /// The part that grants cover.
    pub granted: u64,
}

impl Demand {
    fn get_remainder(self) -> u64 {
        self.backlog.saturating_sub(self.granted)
    }
}

impl GrantScheduler {
    pub fn set_demand(&mut self, rank: u32, demand: Demand) {
        if let Some(previous) = self.demands.remove(&rank) {
            self.by_size.remove(&(previous.get_remainder(), rank));
        }
        if demand.backlog > 0 {
            self.demands.insert(rank, demand);
        }
        if demand.get_remainder() > 0 {
            self.by_size.insert((demand.get_remainder(), rank));
        }
    }

    pub fn add_urgent_request(&mut self, rank: u32) {
        self.urgent_ranks.insert(rank);
    }

    /// Removes the next urgent request. That of a rank that already holds a grant, or has no backlog left, is dropped.
    fn take_urgent_rank(&mut self) -> Option<u32> {
        loop {
            let rank = *self.urgent_ranks.range(self.urgent_cursor..).next().or(self.urgent_ranks.first())?;
            self.urgent_ranks.remove(&rank);
            self.urgent_cursor = rank + 1;
            if self.demands.get(&rank).is_some_and(|demand| demand.granted == 0) {
                return Some(rank);
            }
        }
    }

    fn add_grant(&mut self, rank: u32, length: u64) -> u64 {
        let demand = self.demands[&rank];
        let length = length.min(demand.get_remainder().saturating_add(FRAME_ALLOWANCE));
        self.set_demand(rank, Demand { granted: demand.granted + length, ..demand });
        self.granted_bytes += length;
        length
    }

    pub fn has_demand(&self) -> bool {
        !self.by_size.is_empty()
    }

    pub fn sum_demands(&self) -> u64 {
        self.demands.values().fold(0, |sum, demand| sum.saturating_add(demand.backlog))
    }

    /// Returns the rank that gets the next grant, and the length of that grant, which is at most `length`.
    ///
    /// A rank holds at most an equal part of `target`, or two grants, so one that is descheduled delays no other. The rank
    /// with the largest backlog may hold half of `target`: its rate is what it holds divided by its delay, so on a busy
    /// node it would otherwise keep most of its backlog until all others have finished (journal/long-tail.md).
    pub fn select_rank(&mut self, length: u64, target: u64) -> Option<(u32, u64)> {
        if self.urgent_length < length
            && let Some(rank) = self.take_urgent_rank()
        {
            let length = self.add_grant(rank, length.min(URGENT_GRANT_LENGTH));
            self.urgent_length += length;
            return Some((rank, length));
        }
        let limit = (target / self.demands.len().max(1) as u64).max(2 * length);
        let is_eligible = |demand: &Demand| demand.get_remainder() > 0 && demand.granted < limit;
        let rank = if self.prefers_largest {
            let mut ranks = self.by_size.iter().rev().map(|(_, rank)| *rank).peekable();
            let largest = ranks.next_if(|rank| self.demands[rank].granted + length <= target / 2);
            largest.or_else(|| ranks.find(|rank| is_eligible(&self.demands[rank])))?
        } else {
            let mut rotation = self.demands.range(self.cursor..).chain(self.demands.range(..self.cursor));
            let (rank, _) = rotation.find(|(_, demand)| is_eligible(demand))?;
            self.cursor = rank + 1;
            *rank
        };
        self.prefers_largest = !self.prefers_largest;
        self.urgent_ranks.remove(&rank);
        self.urgent_length = self.urgent_length.saturating_sub(length);
        Some((rank, self.add_grant(rank, length)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_grants(target: u64) -> Vec<u32> {
        let mut scheduler = GrantScheduler::default();
        for (rank, backlog) in [(0, 2), (1, 100), (2, 1)] {
            scheduler.set_demand(rank, Demand { backlog, granted: 0 });
        }
        (0..8).filter_map(|_| Some(scheduler.select_rank(1, target)?.0)).collect()
    }

    #[test]
    fn largest_backlog_gets_half_of_the_grants_and_no_rank_starves() {
        assert_eq!(list_grants(1000), [0, 1, 1, 1, 2, 1, 0, 1]);
    }

    #[test]
    fn urgent_ranks_pass_the_rotation_with_half_of_the_bytes() {
        let mut scheduler = GrantScheduler::default();
        (0..100).for_each(|rank| scheduler.set_demand(rank, Demand { backlog: 1 << 30, granted: 0 }));
        (50..60).for_each(|rank| scheduler.add_urgent_request(rank));
        let ranks = [(); 7].map(|()| scheduler.select_rank(2 * URGENT_GRANT_LENGTH, u64::MAX).unwrap().0);
        assert_eq!(ranks, [50, 51, 0, 52, 53, 99, 54]);
    }

    #[test]
    fn rank_that_finishes_no_grant_holds_only_its_part() {
        assert_eq!(list_grants(7), [0, 1, 1, 1, 2, 0]);
    }

    #[test]
    fn only_the_largest_backlog_holds_half_of_the_target() {
        for (target, expected_part) in [(30, 2), (100, 5)] {
            let mut scheduler = GrantScheduler::default();
            (0..20).for_each(|rank| scheduler.set_demand(rank, Demand { backlog: 100 << rank, granted: 0 }));
            while scheduler.select_rank(1, target).is_some() {}
            let granted = Vec::from_iter(scheduler.demands.values().map(|demand| demand.granted));
            assert_eq!((&granted[..19], granted[19]), (&[expected_part; 19][..], target / 2));
        }
    }
}
