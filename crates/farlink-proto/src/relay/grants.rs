//! Decides which rank may send next toward one site.

use std::collections::{BTreeMap, BTreeSet};

/// Alternates between rotation, which bounds every rank's wait, and the largest backlog, which lets all ranks finish
/// together: otherwise the last ranks would each have to fill the link alone.
#[derive(Default)]
pub(super) struct GrantScheduler {
    /// The backlog that no grant covers yet, by rank. Ranks without any are absent.
    demands: BTreeMap<u32, u64>,
    by_size: BTreeSet<(u64, u32)>,
    cursor: u32,
    prefers_largest: bool,
    /// The bytes of grants that are neither finished nor expired.
    pub granted_bytes: u64,
}

impl GrantScheduler {
    pub fn set_demand(&mut self, rank: u32, demand: u64) {
        if let Some(previous) = self.demands.remove(&rank) {
            self.by_size.remove(&(previous, rank));
        }
        if demand > 0 {
            self.demands.insert(rank, demand);
            self.by_size.insert((demand, rank));
        }
    }

    pub fn has_demand(&self) -> bool {
        !self.demands.is_empty()
    }

    pub fn sum_demands(&self) -> u64 {
        self.demands.values().fold(0, |sum, demand| sum.saturating_add(*demand))
    }

    /// Returns the rank that gets the next grant of `length` bytes.
    pub fn select_rank(&mut self, length: u64) -> Option<u32> {
        let (demand, rank) = if self.prefers_largest {
            *self.by_size.last()?
        } else {
            let (rank, demand) = self.demands.range(self.cursor..).next().or(self.demands.first_key_value())?;
            self.cursor = rank + 1;
            (*demand, *rank)
        };
        self.prefers_largest = !self.prefers_largest;
        self.set_demand(rank, demand.saturating_sub(length));
        self.granted_bytes += length;
        Some(rank)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn largest_backlog_gets_half_of_the_grants_and_no_rank_starves() {
        let mut scheduler = GrantScheduler::default();
        for (rank, demand) in [(0, 2), (1, 100), (2, 1)] {
            scheduler.set_demand(rank, demand);
        }
        let order: Vec<_> = (0..8).filter_map(|_| scheduler.select_rank(1)).collect();
        assert_eq!(order, [0, 1, 1, 1, 2, 1, 0, 1]);
        assert_eq!((scheduler.sum_demands(), scheduler.granted_bytes), (95, 8));
    }
}
