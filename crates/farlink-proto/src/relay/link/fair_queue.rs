//! A queue that serves runs in turn, so that the flood of one neither delays nor displaces the frames of another.

use std::collections::VecDeque;

use crate::connection::pop_and_shrink;
use crate::wire::routed::RunKey;

/// The entries of one run, each with its cost.
struct Flow<T> {
    key: RunKey,
    entries: VecDeque<(T, u64)>,
    queued_cost: u64,
    served_cost: u64,
}

/// Only a sole flow may be empty. It is kept, so that a single run allocates nothing for each burst.
pub(super) struct FairQueue<T>(Vec<Flow<T>>);

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.0.first().is_none_or(|flow| flow.entries.is_empty())
    }

    pub fn push_entry(&mut self, key: RunKey, entry: T, cost: u64) {
        let index = self.0.iter().position(|flow| flow.key == key || flow.entries.is_empty()).unwrap_or_else(|| {
            let served_cost = self.0.iter().map(|flow| flow.served_cost).min().unwrap_or(0);
            self.0.push(Flow { key, entries: VecDeque::new(), queued_cost: 0, served_cost });
            self.0.len() - 1
        });
        let flow = &mut self.0[index];
        (flow.key, flow.queued_cost) = (key, flow.queued_cost + cost);
        flow.entries.push_back((entry, cost));
    }

    /// Removes the first entry of the run that has been served least.
    pub fn pop_entry(&mut self) -> Option<T> {
        let index = (0..self.0.len()).min_by_key(|index| self.0[*index].served_cost)?;
        let (entry, cost) = pop_and_shrink(&mut self.0[index].entries)?;
        self.0[index].served_cost += cost;
        self.release_cost(index, cost);
        Some(entry)
    }

    /// Removes the last entry of the longest queue, if that is longer than the queue of `key`.
    pub fn evict_entry(&mut self, key: RunKey) -> Option<T> {
        let own_cost = self.0.iter().find(|flow| flow.key == key).map_or(0, |flow| flow.queued_cost);
        let longer = (0..self.0.len()).filter(|index| self.0[*index].queued_cost > own_cost);
        let index = longer.max_by_key(|index| self.0[*index].queued_cost)?;
        let (entry, cost) = self.0[index].entries.pop_back()?;
        self.release_cost(index, cost);
        Some(entry)
    }

    fn release_cost(&mut self, index: usize, cost: u64) {
        self.0[index].queued_cost -= cost;
        if self.0[index].entries.is_empty() && self.0.len() > 1 {
            self.0.swap_remove(index);
        }
    }

    #[cfg(test)]
    pub fn sum_capacities(&self) -> usize {
        self.0.iter().map(|flow| flow.entries.capacity()).sum()
    }
}

#[cfg(test)]
mod tests {
    use farlink_config::NamedRun;

    use super::*;

    #[test]
    fn runs_get_equal_costs_and_the_longest_queue_is_evicted() {
        let other_key = RunKey::new(Some(&NamedRun { name: "other".parse().unwrap(), rank_counts: vec![1, 1] }));
        let mut queue = FairQueue::default();
        (0..8).for_each(|number| queue.push_entry(RunKey::UNNAMED, number, 10));
        assert_eq!([queue.pop_entry(), queue.evict_entry(RunKey::UNNAMED)], [Some(0), None]);
        (100..102).for_each(|number| queue.push_entry(other_key, number, 20));
        assert_eq!([queue.evict_entry(other_key), queue.evict_entry(RunKey::UNNAMED)], [Some(7), None]);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop_entry())), [1, 100, 2, 3, 101, 4, 5, 6]);
        assert!(queue.is_empty());
    }
}
