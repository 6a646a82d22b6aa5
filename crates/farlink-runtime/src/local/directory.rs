//! The contacts that a rank knows, and the search for the others. It performs no I/O.
//!
//! In a large site, join gives a rank only the contacts at distances 1, 2, 4 and so on. To find another, the rank asks
//! the known rank that is nearest to the target for its own nearest contacts, which at least halves the distance. The
//! search needs no relay, and a rank that does not answer only makes it ask the next nearest.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

use farlink_config::Secret;
use farlink_proto::Contacts;
use rustc_hash::{FxHashMap, FxHashSet};
use socket2::SockAddr;

use super::contact::Contact;

/// The number of contacts in the answer to a query.
const ANSWER_LENGTH: usize = 4;

/// The identities of a site's processes.
pub(super) struct Directory {
    pub secret: Secret,
    pub rank: u32,
    pub site_ranks: Range<u32>,
    pub host_rank_count: usize,
    contacts: FxHashMap<u32, Contact>,
    /// The address at which each rank on another host has authenticated itself.
    confirmed_addresses: FxHashMap<u32, IpAddr>,
    /// For each rank whose contact is being searched, the ranks that were asked.
    searches: FxHashMap<u32, FxHashSet<u32>>,
}

impl Directory {
    pub(super) fn new(secret: Secret, rank: u32, site_ranks: Range<u32>, contacts: &Contacts) -> io::Result<Self> {
        let decode_entry = |(rank, bytes): &(u32, Vec<u8>)| Ok((*rank, postcard::from_bytes(bytes)?));
        let entries = contacts.entries.iter().map(decode_entry).collect::<postcard::Result<_>>();
        let (host_rank_count, contacts) = (contacts.host_rank_count, entries.map_err(io::Error::other)?);
        let (confirmed_addresses, searches) = Default::default();
        Ok(Self { secret, rank, site_ranks, host_rank_count, contacts, confirmed_addresses, searches })
    }

    /// Returns the capacity of each shared-memory ring on this host. Those that one rank can read take about 16 MiB.
    pub(super) fn get_ring_capacity(&self) -> usize {
        ((16 << 20) / self.host_rank_count.next_power_of_two()).clamp(16 << 10, 512 << 10)
    }

    pub(super) fn find_contact(&self, rank: u32) -> Option<&Contact> {
        self.contacts.get(&rank)
    }

    pub(super) fn get_own_contact(&self) -> &Contact {
        &self.contacts[&self.rank]
    }

    /// Returns only the confirmed address if there is one, so that a refusal there proves the exit of `rank` at once.
    pub(super) fn list_addresses(&self, rank: u32) -> Vec<SockAddr> {
        let contact = &self.contacts[&rank];
        match self.confirmed_addresses.get(&rank) {
            Some(address) => vec![SocketAddr::new(*address, contact.port).into()],
            None => contact.list_addresses(self.get_own_contact()),
        }
    }

    /// Records a completed handshake with `rank` at `address`. A dialer has sent its `contact`.
    pub(super) fn record_connection(&mut self, rank: u32, contact: Option<Contact>, address: Option<IpAddr>) {
        if let Some(contact) = contact {
            self.contacts.entry(rank).or_insert(contact);
        }
        if let Some(address) = address.filter(|address| self.contacts[&rank].addresses.contains(address)) {
            self.confirmed_addresses.insert(rank, address);
        }
    }

    fn measure_distance(&self, rank: u32, target: u32) -> u32 {
        rank.abs_diff(target).min((self.site_ranks.len() as u32).saturating_sub(rank.abs_diff(target)))
    }

    /// Returns the known contacts that are nearest to `target`.
    pub(super) fn encode_answer(&self, target: u32) -> Vec<u8> {
        let mut entries: Vec<_> = self.contacts.iter().collect();
        entries.sort_unstable_by_key(|(rank, _)| self.measure_distance(**rank, target));
        entries.truncate(ANSWER_LENGTH);
        postcard::to_stdvec(&entries).expect("a contact is serializable")
    }

    pub(super) fn add_answer(&mut self, answer: &[u8]) {
        self.contacts.extend(postcard::from_bytes::<Vec<(u32, Contact)>>(answer).unwrap_or_default());
    }

    /// Returns the rank to ask next for the contact of `target`. After all have been asked, the search starts again.
    pub(super) fn select_informant(&mut self, target: u32) -> Option<u32> {
        let mut asked = self.searches.remove(&target).unwrap_or_default();
        let candidates = self.contacts.keys().copied().filter(|rank| *rank != self.rank && !asked.contains(rank));
        let informant = candidates.min_by_key(|rank| (self.measure_distance(*rank, target), *rank));
        match informant {
            Some(rank) => _ = asked.insert(rank),
            None => asked.clear(),
        }
        self.searches.insert(target, asked);
        informant
    }

    pub(super) fn is_searching(&self, target: u32) -> bool {
        self.searches.contains_key(&target)
    }

    /// Ends the searches for which `is_needed` does not hold, and returns the targets of the others.
    pub(super) fn retain_searches(&mut self, is_needed: impl Fn(u32) -> bool) -> Vec<u32> {
        self.searches.retain(|target, _| is_needed(*target));
        self.searches.keys().copied().collect()
    }

    pub(super) fn end_search(&mut self, target: u32) {
        self.searches.remove(&target);
    }
}
