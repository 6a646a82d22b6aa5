//! The addresses of a site's ranks on the local path, and the part of them that join gives to each rank.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// The length of the prefix of a contact that identifies its host.
const HOST_ID_LENGTH: usize = 8;

/// What one rank knows about its site after join.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contacts {
    /// World ranks, each with its contact bytes. The rank itself is among them.
    pub entries: Vec<(u32, Vec<u8>)>,
    /// The number of the site's ranks on this rank's host.
    pub host_rank_count: usize,
}

/// The contacts of all ranks of a site. Only the site's first rank holds it.
pub struct ContactTable {
    first_rank: u32,
    contacts: Vec<Vec<u8>>,
    host_rank_counts: FxHashMap<Option<[u8; HOST_ID_LENGTH]>, usize>,
}

impl ContactTable {
    /// Each rank of a site up to this size gets every contact.
    pub const MAX_COMPLETE_LENGTH: usize = 128;

    /// `contacts` is in rank order. The first 8 bytes of each identify its host.
    pub fn new(first_rank: u32, contacts: Vec<Vec<u8>>) -> Self {
        let mut host_rank_counts = FxHashMap::default();
        contacts.iter().for_each(|contact| *host_rank_counts.entry(contact.first_chunk().copied()).or_default() += 1);
        Self { first_rank, contacts, host_rank_counts }
    }

    /// Returns the part for `rank`. If the table is longer than `max_complete_length`, that is the ranks at distances
    /// 0, 1, 2, 4 and so on in both directions around the site, through which the local path finds any other.
    pub fn select_contacts(&self, rank: u32, max_complete_length: usize) -> Contacts {
        let (length, own_index) = (self.contacts.len(), (rank - self.first_rank) as usize);
        let mut indexes: Vec<_> = if length <= max_complete_length {
            (0..length).collect()
        } else {
            let distances = (0..=length.ilog2()).map(|exponent| 1 << exponent).chain([0]);
            distances
                .flat_map(|distance| [distance, length - distance])
                .map(|step| (own_index + step) % length)
                .collect()
        };
        indexes.sort_unstable();
        indexes.dedup();
        let create_entry = |index: usize| (self.first_rank + index as u32, self.contacts[index].clone());
        Contacts {
            entries: indexes.into_iter().map(create_entry).collect(),
            host_rank_count: self.host_rank_counts[&self.contacts[own_index].first_chunk().copied()],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rank_of_a_large_site_gets_a_logarithmic_number_of_contacts() {
        let table = ContactTable::new(100, (0..61_440u64).map(|index| (index / 128).to_le_bytes().into()).collect());
        let contacts = table.select_contacts(100, ContactTable::MAX_COMPLETE_LENGTH);
        assert_eq!((contacts.entries.len(), contacts.host_rank_count), (33, 128));
        assert!([100, 101, 61_539].iter().all(|rank| contacts.entries.iter().any(|entry| entry.0 == *rank)));
    }
}
