//! The encoded contacts of a site's ranks, in the order in which this rank learned them. It performs no I/O.
//!
//! In a large site, the relays give a rank only the contacts at distances 1, 2, 4 and so on. The ranks then exchange their
//! logs along their subscriptions, and a join returns once the log is complete. So any two ranks can connect afterwards,
//! whichever others have failed.

use std::io;
use std::ops::Range;

/// An entry starts with its rank, and one byte for the length of its contact.
const ENTRY_HEADER_SIZE: usize = 5;

pub(crate) struct ContactLog {
    site_ranks: Range<u32>,
    bytes: Vec<u8>,
    /// The offset of each rank's contact in `bytes`, or 0 if it is unknown.
    offsets: Vec<u32>,
    missing_count: usize,
}

impl ContactLog {
    pub(crate) fn new(site_ranks: Range<u32>) -> Self {
        Self { bytes: Vec::new(), offsets: vec![0; site_ranks.len()], missing_count: site_ranks.len(), site_ranks }
    }

    /// Appends the contact of `rank`, unless it is known. Returns whether it did.
    pub(crate) fn add_contact(&mut self, rank: u32, contact: &[u8]) -> io::Result<bool> {
        let (true, Ok(length)) = (self.site_ranks.contains(&rank), u8::try_from(contact.len())) else {
            return Err(io::Error::other(format!(
                "the contact of rank {rank}, of {} bytes, is invalid",
                contact.len()
            )));
        };
        let offset = &mut self.offsets[(rank - self.site_ranks.start) as usize];
        let is_new = *offset == 0;
        if is_new {
            *offset = (self.bytes.len() + ENTRY_HEADER_SIZE) as u32;
            self.bytes.extend(rank.to_le_bytes().iter().chain([&length]).chain(contact));
            self.missing_count -= 1;
        }
        Ok(is_new)
    }

    /// Adds a result of another log's `get_entries`. Returns whether any contact is new.
    pub(crate) fn add_entries(&mut self, mut entries: &[u8]) -> io::Result<bool> {
        let mut has_changed = false;
        while !entries.is_empty() {
            let (rank, contact, rest) = split_entry(entries).ok_or(io::ErrorKind::InvalidData)?;
            has_changed |= self.add_contact(rank, contact)?;
            entries = rest;
        }
        Ok(has_changed)
    }

    /// Returns the whole entries from `offset` that fit `max_length`.
    pub(crate) fn get_entries(&self, offset: usize, max_length: usize) -> &[u8] {
        let window = &self.bytes[offset..self.bytes.len().min(offset + max_length)];
        let mut rest = window;
        while let Some((_, _, following)) = split_entry(rest) {
            rest = following;
        }
        &window[..window.len() - rest.len()]
    }

    pub(crate) fn get_length(&self) -> usize {
        self.bytes.len()
    }

    pub(crate) fn find_contact(&self, rank: u32) -> Option<&[u8]> {
        let offset = self.offsets[(rank - self.site_ranks.start) as usize] as usize;
        Some(split_entry(&self.bytes[offset.checked_sub(ENTRY_HEADER_SIZE)?..])?.1)
    }

    /// Returns the `Contact::host_id` of `rank`.
    pub(crate) fn find_host_id(&self, rank: u32) -> Option<&[u8; 8]> {
        self.find_contact(rank)?.first_chunk()
    }

    /// Returns whether every rank has a contact or has failed.
    pub(crate) fn is_complete(&self, has_failed: impl Fn(u32) -> bool) -> bool {
        self.missing_count == 0
            || self.site_ranks.clone().zip(&self.offsets).all(|(rank, offset)| *offset != 0 || has_failed(rank))
    }
}

/// Returns the rank and the contact of the first entry, and the bytes after it.
fn split_entry(bytes: &[u8]) -> Option<(u32, &[u8], &[u8])> {
    let ([rank @ .., length], rest) = bytes.split_first_chunk::<ENTRY_HEADER_SIZE>()?;
    let (contact, rest) = rest.split_at_checked(usize::from(*length))?;
    Some((u32::from_le_bytes(*rank), contact, rest))
}
