//! The contacts that a rank knows, and the search for the others. It performs no I/O.
//!
//! In a large site, join gives a rank only the contacts at distances 1, 2, 4 and so on. To find another, the rank asks
//! the known rank that is nearest to the target for its own nearest contacts, which at least halves the distance. The
//! search needs no relay, and a rank that does not answer only makes it ask the next nearest. Only a search that takes
//! long also asks the target itself, through the relays: every rank that knows it may have failed.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

use farlink_config::Secret;
use farlink_proto::Contacts;
use rustc_hash::{FxHashMap, FxHashSet};
use socket2::SockAddr;

use super::contact::Contact;

/// The number of contacts in the answer to a query.
const ANSWER_CONTACT_COUNT: usize = 4;

/// The number of retries of a search for each question through the relays.
const RETRIES_PER_RELAY_QUERY: u32 = 4;

#[derive(Default)]
struct Search {
    asked_ranks: FxHashSet<u32>,
    retry_count: u32,
    is_queued: bool,
}

/// The identities of a site's processes.
pub(super) struct Directory {
    pub secret: Secret,
    pub rank: u32,
    pub site_ranks: Range<u32>,
    pub host_rank_count: usize,
    contacts: FxHashMap<u32, Contact>,
    /// The address at which each rank on another host has authenticated itself.
    confirmed_addresses: FxHashMap<u32, IpAddr>,
    searches: FxHashMap<u32, Search>,
    /// The searches that are due to ask another rank.
    search_queue: VecDeque<u32>,
    /// The ranks to ask through the relays, which the caller drains.
    pub relay_queries: Vec<u32>,
}

impl Directory {
    pub(super) fn new(secret: Secret, rank: u32, site_ranks: Range<u32>, contacts: &Contacts) -> io::Result<Self> {
        let decode_entry = |(rank, bytes): &(u32, Vec<u8>)| Ok((*rank, postcard::from_bytes(bytes)?));
        let entries = contacts.entries.iter().map(decode_entry).collect::<postcard::Result<_>>();
        let (host_rank_count, contacts) = (contacts.host_rank_count, entries.map_err(io::Error::other)?);
        let (confirmed_addresses, searches, search_queue, relay_queries) = Default::default();
        Ok(Self {
            secret,
            rank,
            site_ranks,
            host_rank_count,
            contacts,
            confirmed_addresses,
            searches,
            search_queue,
            relay_queries,
        })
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
        entries.truncate(ANSWER_CONTACT_COUNT);
        postcard::to_stdvec(&entries).expect("a contact is serializable")
    }

    pub(super) fn add_answer(&mut self, answer: &[u8]) {
        self.contacts.extend(postcard::from_bytes::<Vec<(u32, Contact)>>(answer).unwrap_or_default());
    }

    pub(super) fn add_encoded_contact(&mut self, rank: u32, bytes: &[u8]) {
        if let (true, Ok(contact)) = (self.is_searching(rank), postcard::from_bytes(bytes)) {
            self.contacts.entry(rank).or_insert(contact);
        }
    }

    /// Starts the search for `target`, or continues it after an answer.
    pub(super) fn queue_search(&mut self, target: u32) {
        if !std::mem::replace(&mut self.searches.entry(target).or_default().is_queued, true) {
            self.search_queue.push_back(target);
        }
    }

    /// Ends the searches that are not needed, and queues the others.
    pub(super) fn retry_searches(&mut self, is_needed: impl Fn(u32) -> bool) {
        self.searches.retain(|target, _| is_needed(*target));
        for (target, search) in self.searches.iter_mut().filter(|entry| !entry.1.is_queued) {
            (search.is_queued, search.retry_count) = (true, search.retry_count + 1);
            self.search_queue.push_back(*target);
            self.relay_queries.extend(search.retry_count.is_multiple_of(RETRIES_PER_RELAY_QUERY).then_some(*target));
        }
    }

    /// Returns the target of the search that has been due for the longest.
    pub(super) fn pop_search(&mut self) -> Option<u32> {
        loop {
            let target = self.search_queue.pop_front()?;
            if self.searches.get_mut(&target).is_some_and(|search| std::mem::take(&mut search.is_queued)) {
                return Some(target);
            }
        }
    }

    /// Returns the rank to ask next for the contact of `target`. After all have been asked, the search starts again.
    pub(super) fn select_queried_rank(&mut self, target: u32, silent_ranks: &FxHashSet<u32>) -> Option<u32> {
        let asked_ranks = &self.searches[&target].asked_ranks;
        let is_candidate =
            |rank: &u32| *rank != self.rank && !asked_ranks.contains(rank) && !silent_ranks.contains(rank);
        let candidates = self.contacts.keys().copied().filter(is_candidate);
        let queried_rank = candidates.min_by_key(|rank| (self.measure_distance(*rank, target), *rank));
        let asked_ranks = &mut self.searches.get_mut(&target)?.asked_ranks;
        match queried_rank {
            Some(rank) => _ = asked_ranks.insert(rank),
            None => asked_ranks.clear(),
        }
        queried_rank
    }

    pub(super) fn is_searching(&self, target: u32) -> bool {
        self.searches.contains_key(&target)
    }

    pub(super) fn has_searches(&self) -> bool {
        !self.searches.is_empty()
    }

    pub(super) fn end_search(&mut self, target: u32) {
        self.searches.remove(&target);
    }
}
