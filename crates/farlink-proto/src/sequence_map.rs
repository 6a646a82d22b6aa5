//! An ordered map for keys that are mostly consecutive, such as sequence numbers and operation ids.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Bound, Index, RangeBounds};

/// The ring may have this many vacant slots, and one more for each entry.
const FREE_VACANCY_COUNT: usize = 64;
/// An empty ring keeps up to this capacity.
const MAX_IDLE_CAPACITY: usize = 8;

/// Has the semantics of a `BTreeMap<u64, V>`. The newest entries are in a ring that is indexed by key, so an access takes
/// constant time and no allocation. Only entries that stay long after their neighbors move to a tree.
#[derive(Debug)]
pub struct SequenceMap<V> {
    /// The entries below `ring_start`.
    tree: BTreeMap<u64, V>,
    /// The first slot is occupied.
    ring: VecDeque<Option<V>>,
    ring_start: u64,
    ring_entry_count: usize,
}

impl<V> Default for SequenceMap<V> {
    fn default() -> Self {
        Self { tree: BTreeMap::new(), ring: VecDeque::new(), ring_start: 0, ring_entry_count: 0 }
    }
}

impl<V> SequenceMap<V> {
    /// Returns the number of entries.
    pub fn len(&self) -> usize {
        self.tree.len() + self.ring_entry_count
    }

    /// Returns whether the map has no entry.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the ring's index for `key`, which may be beyond its end, or `None` if `key` belongs to the tree.
    #[inline]
    fn find_index(&self, key: u64) -> Option<usize> {
        key.checked_sub(self.ring_start).map(|index| index.try_into().unwrap_or(usize::MAX))
    }

    /// Returns the value of `key`.
    #[inline]
    pub fn get(&self, key: &u64) -> Option<&V> {
        match self.find_index(*key) {
            Some(index) => self.ring.get(index)?.as_ref(),
            None => self.tree.get(key),
        }
    }

    /// Returns the value of `key`.
    #[inline]
    pub fn get_mut(&mut self, key: &u64) -> Option<&mut V> {
        match self.find_index(*key) {
            Some(index) => self.ring.get_mut(index)?.as_mut(),
            None => self.tree.get_mut(key),
        }
    }

    /// Returns whether `key` has a value.
    #[inline]
    pub fn contains_key(&self, key: &u64) -> bool {
        self.get(key).is_some()
    }

    /// Sets the value of `key`, and returns the previous one.
    #[inline]
    pub fn insert(&mut self, key: u64, value: V) -> Option<V> {
        if key < self.ring_start && !self.try_extend_ring_start(key) {
            return self.tree.insert(key, value);
        }
        let index = self.find_index(key).expect("key is not below ring_start");
        if let Some(slot) = self.ring.get_mut(index) {
            self.ring_entry_count += usize::from(slot.is_none());
            return slot.replace(value);
        }
        while !self.ring.is_empty() && key - self.ring_start > self.compute_max_ring_length() as u64 {
            self.move_first_to_tree();
        }
        if self.ring.is_empty() {
            // Most pairs of a large job never have a second message.
            self.ring.reserve_exact(1);
            self.ring_start = key;
        }
        if self.ring.len() == self.ring.capacity() {
            self.grow_ring();
        }
        self.ring.resize_with((key - self.ring_start) as usize, || None);
        self.ring.push_back(Some(value));
        self.ring_entry_count += 1;
        None
    }

    /// Removes `key`, and returns its value.
    #[inline]
    pub fn remove(&mut self, key: &u64) -> Option<V> {
        let Some(index) = self.find_index(*key) else { return self.tree.remove(key) };
        let value = self.ring.get_mut(index)?.take()?;
        self.ring_entry_count -= 1;
        self.trim_ring();
        while self.ring.len() > 2 * self.compute_max_ring_length() {
            self.move_first_to_tree();
        }
        Some(value)
    }

    /// Makes `key` the ring's first, unless it is far below or precedes a key of the tree. Frames arrive out of order.
    #[cold]
    fn try_extend_ring_start(&mut self, key: u64) -> bool {
        let gap = if self.ring.is_empty() { 0 } else { self.ring_start - key };
        let may_extend = gap.saturating_add(self.ring.len() as u64) <= 2 * self.compute_max_ring_length() as u64
            && self.tree.last_key_value().is_none_or(|(last_key, _)| *last_key < key);
        if may_extend {
            (0..gap).for_each(|_| self.ring.push_front(None));
            self.ring_start = key;
        }
        may_extend
    }

    /// The page faults of a long ring would cost as much as the rest of its insertions.
    #[cold]
    fn grow_ring(&mut self) {
        let mut slots = Vec::from(std::mem::take(&mut self.ring));
        slots.reserve(1);
        self.ring = farlink_codec::request_huge_pages(slots).into();
    }

    fn compute_max_ring_length(&self) -> usize {
        2 * self.ring_entry_count + FREE_VACANCY_COUNT
    }

    #[cold]
    fn move_first_to_tree(&mut self) {
        self.tree.insert(self.ring_start, self.ring[0].take().expect("the first slot is occupied"));
        self.ring_entry_count -= 1;
        self.trim_ring();
    }

    /// Removes the vacant slots at the start, and releases the memory of a burst that has ended.
    #[inline]
    fn trim_ring(&mut self) {
        while self.ring.front().is_some_and(Option::is_none) {
            self.ring.pop_front();
            self.ring_start = self.ring_start.saturating_add(1);
        }
        if self.ring.capacity() > MAX_IDLE_CAPACITY.max(8 * self.ring.len()) {
            self.ring.shrink_to(2 * self.ring.len());
        }
    }

    /// Returns the entry with the lowest key.
    #[inline]
    pub fn first_key_value(&self) -> Option<(u64, &V)> {
        let tree_entry = self.tree.first_key_value().map(|(key, value)| (*key, value));
        tree_entry.or_else(|| Some((self.ring_start, self.ring.front()?.as_ref()?)))
    }

    /// Iterates in ascending order over the entries whose keys are in `keys`.
    pub fn range(&self, keys: impl RangeBounds<u64>) -> impl Iterator<Item = (u64, &V)> {
        let start = match keys.start_bound() {
            Bound::Included(key) => *key,
            Bound::Excluded(key) => key.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let start_index = self.find_index(start).unwrap_or(0).min(self.ring.len());
        let slots = self.ring.range(start_index..).enumerate();
        let slots = slots.map(move |(offset, slot)| (self.ring_start + (start_index + offset) as u64, slot.as_ref()));
        let entries = self.tree.range(start..).map(|(key, value)| (*key, Some(value))).chain(slots);
        entries.take_while(move |(key, _)| keys.contains(key)).filter_map(|(key, slot)| Some((key, slot?)))
    }

    /// Iterates over the entries in ascending order of their keys.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &V)> {
        self.range(..)
    }

    /// Iterates over the values in ascending order of their keys.
    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.tree.values().chain(self.ring.iter().flatten())
    }
}

impl<V> Index<&u64> for SequenceMap<V> {
    type Output = V;

    #[inline]
    fn index(&self, key: &u64) -> &V {
        self.get(key).expect("key has a value")
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]
        #[test]
        fn map_agrees_with_a_tree(
            updates in prop::collection::vec((any::<bool>(), 0..100u64), 0..600),
            spread in 1..100u64,
            first_key in prop::sample::select(vec![0, 1 << 32, u64::MAX - 300]),
        ) {
            let (mut actual, mut expected) = (SequenceMap::default(), BTreeMap::new());
            for (step, (is_insertion, offset)) in (0..).zip(updates) {
                let key = first_key.saturating_add(step / 2 + offset % spread * (1 + spread / 25));
                if is_insertion {
                    prop_assert_eq!(actual.insert(key, step), expected.insert(key, step));
                } else {
                    let key = expected.range(key.saturating_sub(offset)..).next().map_or(key, |(key, _)| *key);
                    prop_assert_eq!(actual.remove(&key), expected.remove(&key));
                }
                let keys = key.saturating_sub(offset)..key;
                prop_assert_eq!((actual.len(), actual.get(&keys.start)), (expected.len(), expected.get(&keys.start)));
                prop_assert_eq!(actual.first_key_value(), expected.first_key_value().map(|(key, value)| (*key, value)));
                prop_assert!(actual.range(keys.clone()).eq(expected.range(keys).map(|(key, value)| (*key, value))));
                prop_assert!(actual.values().eq(expected.values()));
            }
        }
    }

    #[test]
    fn runs_that_arrive_out_of_order_share_the_ring() {
        let mut map = SequenceMap::default();
        [1, 0, 3, 2].into_iter().flat_map(|run| run * 500..(run + 1) * 500).for_each(|key| _ = map.insert(key, ()));
        assert_eq!((map.tree.len(), map.ring.len()), (0, 2000));
    }

    #[test]
    fn entry_that_stays_does_not_keep_the_slots_of_later_ones() {
        let mut map = SequenceMap::default();
        (0..100_000).for_each(|key| _ = map.insert(key, ()));
        (1..100_000).for_each(|key| _ = map.remove(&key));
        assert!(map.ring.capacity() <= MAX_IDLE_CAPACITY);
        for key in 100_000..200_000 {
            map.insert(key, ());
            map.remove(&(key - 10));
        }
        assert_eq!((map.tree.len(), map.ring.len()), (1, 10));
    }
}
