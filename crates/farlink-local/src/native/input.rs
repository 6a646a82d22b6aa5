//! Merges one peer's numbered records from packets and from TCP, so that each is processed once and in order. It performs no I/O.

use std::collections::BTreeMap;
use std::io;

use super::output::WINDOW_SIZE;
use crate::outbox::compute_charge;

/// The charge of the records that get a packet of their own as an acknowledgment. Fewer wait for one in the other direction.
const ACKNOWLEDGMENT_INTERVAL: u64 = WINDOW_SIZE / 16;

#[derive(Default)]
pub(crate) struct NativeInput {
    next_index: u64,
    /// The index of the next record on TCP. It is absent while records without an index may still arrive.
    tcp_index: Option<u64>,
    /// The records of the packets that have arrived before earlier records, by their first index.
    early_packets: BTreeMap<u64, Vec<u8>>,
    unacknowledged_charge: u64,
}

impl NativeInput {
    #[inline]
    pub(crate) fn get_next_index(&self) -> u64 {
        self.next_index
    }

    #[inline]
    pub(crate) fn is_next_record(&self, index: u64) -> bool {
        self.tcp_index.is_some() && index == self.next_index
    }

    /// Returns the index for an acknowledgment.
    #[inline]
    pub(crate) fn acknowledge_records(&mut self) -> u64 {
        self.unacknowledged_charge = 0;
        self.next_index
    }

    #[inline]
    pub(crate) fn needs_acknowledgment(&self) -> bool {
        self.unacknowledged_charge >= ACKNOWLEDGMENT_INTERVAL
    }

    pub(crate) fn handle_seek(&mut self, index: u64) -> io::Result<()> {
        if index > self.next_index {
            return Err(io::Error::other(format!("seek to record {index} skips record {}", self.next_index)));
        }
        self.tcp_index = Some(index);
        Ok(())
    }

    /// Counts a record from TCP. Returns false if it is a duplicate.
    pub(crate) fn accept_tcp_record(&mut self) -> bool {
        let Some(index) = &mut self.tcp_index else { return true };
        *index += 1;
        let is_new = *index > self.next_index;
        self.next_index += u64::from(is_new);
        is_new
    }

    /// Returns whether a packet's `records` are due. Otherwise it keeps them for `take_due_packet`.
    #[inline]
    pub(crate) fn accept_packet(&mut self, first_index: u64, records: &[u8]) -> bool {
        let is_due = self.tcp_index.is_some() && first_index <= self.next_index;
        if !is_due {
            self.early_packets.insert(first_index, records.to_vec());
        }
        is_due
    }

    /// Counts the record `index` of a due packet. Returns false if it is a duplicate.
    #[inline]
    pub(crate) fn accept_packet_record(&mut self, index: u64, length: usize) -> bool {
        let is_new = index == self.next_index;
        if is_new {
            self.next_index += 1;
            self.unacknowledged_charge += compute_charge(length as u64);
        }
        is_new
    }

    #[inline]
    pub(crate) fn take_due_packet(&mut self) -> Option<(u64, Vec<u8>)> {
        let entry = self.early_packets.first_entry()?;
        (self.tcp_index.is_some() && *entry.key() <= self.next_index).then(|| entry.remove_entry())
    }
}
