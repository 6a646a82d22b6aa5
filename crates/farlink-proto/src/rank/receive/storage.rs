//! The part of `receive_buffer` that the payloads of one peer take, and the deferred payloads that wait for room.

use std::collections::{BTreeMap, BTreeSet};

use crate::rank::receive::receive_budget::Path;
use crate::rank::resources::PairResources;
use crate::rank::send::inline_budget::ALWAYS_INLINE_LENGTH;

/// Payloads that are read ahead take at most one part in this many of `receive_buffer`, which is half of its reserve.
const READ_AHEAD_DIVISOR: u64 = 16;
/// A peer reads ahead up to this multiple of the read-ahead room that is still free, which leaves room for a further peer.
const READ_AHEAD_FREE_FACTOR: u64 = 4;

/// The part of `receive_buffer` in which a payload is stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Area {
    /// Any payload may use it, so payloads that the program does not receive can fill it.
    Common,
    /// Only for a payload that follows a deferred one that the program has received.
    ReadAhead,
}

#[derive(Default)]
pub(crate) struct Storage {
    stored_bytes: u64,
    /// The part of `stored_bytes` in [`Area::ReadAhead`].
    read_ahead_bytes: u64,
    /// The length of each deferred message that is stored once it fits, by sequence number.
    deferred: BTreeMap<u64, u64>,
    /// The same messages, as `(length, sequence)`.
    deferred_by_length: BTreeSet<(u64, u64)>,
}

impl Storage {
    /// Charges a payload of `length` bytes to `area`, and returns whether it fits. A very short one is part of its envelope.
    pub fn try_charge_payload(&mut self, resources: &mut PairResources, area: Area, length: u64) -> bool {
        if length <= ALWAYS_INLINE_LENGTH {
            return true;
        }
        let budget = &resources.budgets.receive_budget;
        let free_bytes = resources.receive_budget / READ_AHEAD_DIVISOR - budget.get_read_ahead_bytes();
        let charge = match area {
            Area::Common => budget.create_wide_area_charge(length),
            Area::ReadAhead if length <= free_bytes && self.read_ahead_bytes < READ_AHEAD_FREE_FACTOR * free_bytes => {
                budget.create_charge(length, 0)
            }
            Area::ReadAhead => return false,
        };
        let is_added = budget.try_add_payload(charge);
        if is_added {
            self.update_counts(resources, area, |count| count + length);
        }
        is_added
    }

    pub fn release_payload(&mut self, resources: &mut PairResources, area: Area, length: u64) {
        if length > ALWAYS_INLINE_LENGTH {
            self.update_counts(resources, area, |count| count - length);
            resources.budgets.receive_budget.release_payload(length);
        }
    }

    fn update_counts(&mut self, resources: &mut PairResources, area: Area, update: impl Fn(u64) -> u64) {
        self.stored_bytes = update(self.stored_bytes);
        resources.statistics.buffered_receive_bytes = update(resources.statistics.buffered_receive_bytes);
        let budget = &resources.budgets.receive_budget;
        budget.set_wide_area_bytes(resources.statistics.buffered_receive_bytes);
        if area == Area::ReadAhead {
            self.read_ahead_bytes = update(self.read_ahead_bytes);
            budget.set_read_ahead_bytes(update(budget.get_read_ahead_bytes()));
        }
    }

    pub fn add_deferred(&mut self, resources: &PairResources, sequence: u64, length: u64) {
        self.deferred.insert(sequence, length);
        self.deferred_by_length.insert((length, sequence));
        resources.budgets.receive_budget.add_deferred_bytes(Path::WideArea, length);
    }

    /// Removes the message with `sequence`, if it is deferred.
    pub fn remove_deferred(&mut self, resources: &PairResources, sequence: u64) {
        if let Some(length) = self.deferred.remove(&sequence) {
            self.deferred_by_length.remove(&(length, sequence));
            resources.budgets.receive_budget.remove_deferred_bytes(Path::WideArea, length);
        }
    }

    /// Returns whether the message with `sequence` is stored once it fits.
    pub fn is_deferred(&self, sequence: u64) -> bool {
        self.deferred.contains_key(&sequence)
    }

    /// Returns the sequence number and the length of the first deferred message from `start_sequence`.
    pub fn find_deferred(&self, start_sequence: u64) -> Option<(u64, u64)> {
        self.deferred.range(start_sequence..).next().map(|(sequence, length)| (*sequence, *length))
    }

    /// Returns the sequence number and the length of the shortest deferred message.
    pub fn find_shortest_deferred(&self) -> Option<(u64, u64)> {
        self.deferred_by_length.first().map(|&(length, sequence)| (sequence, length))
    }

    /// Returns the bytes that the peer would have stored with its oldest deferred message, if it has one.
    pub fn compute_next_stored_bytes(&self) -> Option<u64> {
        self.deferred.first_key_value().map(|(_, length)| self.stored_bytes + length)
    }
}
