//! The identities and addresses of the ranks that this rank connects to. It performs no I/O.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

use farlink_config::Secret;
use farlink_proto::Contacts;
use rustc_hash::FxHashMap;
use socket2::SockAddr;

use super::contact::Contact;
use super::contact_log::ContactLog;

/// The identities of a site's processes.
pub(crate) struct Directory {
    pub secret: Secret,
    pub rank: u32,
    pub site_ranks: Range<u32>,
    pub host_rank_count: usize,
    contacts: FxHashMap<u32, Contact>,
    /// The address at which each rank on another host has authenticated itself.
    confirmed_addresses: FxHashMap<u32, IpAddr>,
}

impl Directory {
    pub(crate) fn new(secret: Secret, rank: u32, site_ranks: Range<u32>, contacts: &Contacts) -> io::Result<Self> {
        let decode_entry = |(rank, bytes): &(u32, Vec<u8>)| Ok((*rank, postcard::from_bytes(bytes)?));
        let entries = contacts.entries.iter().map(decode_entry).collect::<postcard::Result<_>>();
        let (host_rank_count, contacts) = (contacts.host_rank_count, entries.map_err(io::Error::other)?);
        Ok(Self { secret, rank, site_ranks, host_rank_count, contacts, confirmed_addresses: FxHashMap::default() })
    }

    /// Returns the capacity of each shared-memory ring on this host. Those that one rank can read take about 16 MiB.
    pub(crate) fn get_ring_capacity(&self) -> usize {
        ((16 << 20) / self.host_rank_count.next_power_of_two()).clamp(super::segment::MIN_RING_CAPACITY, 512 << 10)
    }

    pub(crate) fn find_contact(&self, rank: u32) -> Option<&Contact> {
        self.contacts.get(&rank)
    }

    pub(crate) fn get_own_contact(&self) -> &Contact {
        &self.contacts[&self.rank]
    }

    /// Returns the address at which `rank` last authenticated itself. A refusal there counts for all of its addresses.
    pub(crate) fn find_confirmed_address(&self, rank: u32) -> Option<SockAddr> {
        Some(SocketAddr::new(*self.confirmed_addresses.get(&rank)?, self.contacts[&rank].port).into())
    }

    /// Returns the confirmed address of `rank` first. The others are for a failure of that network.
    pub(crate) fn list_addresses(&self, rank: u32) -> Vec<SockAddr> {
        let confirmed = self.find_confirmed_address(rank);
        let mut addresses = self.contacts[&rank].list_addresses(self.get_own_contact());
        addresses.retain(|address| Some(address) != confirmed.as_ref());
        confirmed.into_iter().chain(addresses).collect()
    }

    /// Returns the addresses of `rank` in cyclic order, with the confirmed one last.
    pub(crate) fn list_rotated_addresses(&self, rank: u32) -> Vec<SockAddr> {
        let confirmed = self.find_confirmed_address(rank);
        let mut addresses = self.contacts[&rank].list_addresses(self.get_own_contact());
        match addresses.iter().position(|address| Some(address) == confirmed.as_ref()) {
            Some(index) => addresses.rotate_left(index + 1),
            None => addresses.extend(confirmed),
        }
        addresses
    }

    /// Records a completed handshake with `rank` at `address`. A dialer has sent its `contact`.
    pub(crate) fn record_connection(&mut self, rank: u32, contact: Option<Contact>, address: Option<IpAddr>) {
        if let Some(contact) = contact {
            self.contacts.entry(rank).or_insert(contact);
        }
        if let Some(address) = address.filter(|address| self.contacts[&rank].addresses.contains(address)) {
            self.confirmed_addresses.insert(rank, address);
        }
    }

    /// Decodes the contact of `rank` from `log`, unless it is known. Returns whether it is known now.
    pub(crate) fn load_contact(&mut self, rank: u32, log: &ContactLog) -> bool {
        if !self.contacts.contains_key(&rank) {
            self.contacts
                .extend(log.find_contact(rank).and_then(|bytes| Some((rank, postcard::from_bytes(bytes).ok()?))));
        }
        self.contacts.contains_key(&rank)
    }
}
