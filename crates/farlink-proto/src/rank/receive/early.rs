//! The receiver's side of overtaking. A message is *early* from when it may match until all its predecessors have arrived.

use std::collections::BTreeMap;

use rangemap::RangeSet;

use crate::wire::routed::Overtaking;

const MAX_OVERTAKING_WINDOW: u64 = 256;

/// Returns the most unmatched early messages of one peer.
pub(crate) fn get_overtaking_window(guaranteed_credit: u64) -> u64 {
    guaranteed_credit.min(MAX_OVERTAKING_WINDOW)
}

/// The messages of one peer that overtake. They become early in their send order.
#[derive(Default)]
pub(super) struct EarlyMessages {
    /// By sequence number, those that wait for [`Overtaking::start`] or for a lower index.
    pending: BTreeMap<u64, Box<Overtaking>>,
    /// The sequence numbers of the early messages, matched or not.
    sequences: RangeSet<u64>,
    next_index: u64,
    unmatched_count: u64,
    /// The last credit that was sent.
    credit: u64,
}

impl EarlyMessages {
    pub fn add_message(&mut self, sequence: u64, overtaking: Box<Overtaking>) {
        self.pending.insert(sequence, overtaking);
    }

    pub fn contains_sequence(&self, sequence: u64) -> bool {
        self.sequences.contains(&sequence)
    }

    /// Returns the next message that becomes early, given that the envelopes below `received_end` have arrived.
    pub fn take_next_message(&mut self, received_end: u64) -> Option<(u64, Box<Overtaking>)> {
        let is_ready =
            |overtaking: &Overtaking| overtaking.index == self.next_index && overtaking.start <= received_end;
        let (sequence, overtaking) = self.pending.first_entry().filter(|entry| is_ready(entry.get()))?.remove_entry();
        self.sequences.insert(sequence..sequence.checked_add(1)?);
        self.next_index += 1;
        self.unmatched_count += 1;
        Some((sequence, overtaking))
    }

    /// Records that all predecessors of the message `sequence` have arrived, and returns whether it was early.
    #[inline]
    pub fn promote_message(&mut self, sequence: u64) -> bool {
        if let Some(entry) = self.pending.first_entry().filter(|entry| *entry.key() == sequence) {
            entry.remove();
            self.next_index += 1;
        }
        let is_early = self.sequences.first().is_some_and(|range| range.start == sequence);
        if is_early {
            self.sequences.remove(sequence..sequence + 1);
        }
        is_early
    }

    /// Counts an early message that has matched, or that is promoted and so uses the envelope credit.
    pub fn release_message(&mut self) {
        self.unmatched_count -= 1;
    }

    /// Returns the peer's new credit as an index, if it has risen enough to be sent.
    #[inline]
    pub fn extend_credit(&mut self, guaranteed_credit: u64) -> Option<u64> {
        let (window, released_count) =
            (get_overtaking_window(guaranteed_credit), self.next_index - self.unmatched_count);
        let credit = released_count + window;
        (released_count > 0 && credit >= self.credit + window.div_ceil(16)).then(|| {
            self.credit = credit;
            credit
        })
    }
}
