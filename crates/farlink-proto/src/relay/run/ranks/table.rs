//! A map from the ranks of one site, with lookups in constant time: a relay makes several for each frame.

use std::ops::{Index, Range};

pub(super) struct RankTable<T> {
    first_rank: u32,
    slots: Vec<Option<Box<T>>>,
    length: usize,
}

impl<T> RankTable<T> {
    pub fn new(ranks: Range<u32>) -> Self {
        Self { first_rank: ranks.start, slots: ranks.map(|_| None).collect(), length: 0 }
    }

    pub fn len(&self) -> usize {
        self.length
    }

    pub fn get(&self, rank: &u32) -> Option<&T> {
        self.slots.get(rank.wrapping_sub(self.first_rank) as usize)?.as_deref()
    }

    pub fn get_mut(&mut self, rank: &u32) -> Option<&mut T> {
        self.slots.get_mut(rank.wrapping_sub(self.first_rank) as usize)?.as_deref_mut()
    }

    /// `rank` belongs to the site.
    pub fn insert(&mut self, rank: u32, value: T) {
        self.length += usize::from(self.slots[(rank - self.first_rank) as usize].replace(Box::new(value)).is_none());
    }

    pub fn remove(&mut self, rank: u32) -> Option<T> {
        self.slots[(rank - self.first_rank) as usize].take().inspect(|_| self.length -= 1).map(|value| *value)
    }

    /// Iterates in rank order.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &T)> {
        (self.first_rank..).zip(&self.slots).filter_map(|(rank, slot)| Some((rank, slot.as_deref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u32, &mut T)> {
        (self.first_rank..).zip(&mut self.slots).filter_map(|(rank, slot)| Some((rank, slot.as_deref_mut()?)))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.iter_mut().map(|(_, value)| value)
    }
}

impl<T> Index<&u32> for RankTable<T> {
    type Output = T;

    fn index(&self, rank: &u32) -> &T {
        self.get(rank).expect("the rank has an entry")
    }
}
