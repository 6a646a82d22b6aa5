//! The order in which the messages to one peer get the bulk lane.

use std::collections::BTreeSet;

use super::SEGMENT_OVERHEAD;
use super::priority::Priority;
use crate::SequenceMap;
use crate::rank::resources::SMALL_MESSAGE_LENGTH;

/// From this many small messages on, they are a backlog that the payloads of other channels pass.
const MIN_BACKLOG_COUNT: usize = 16;
/// Small messages without a priority are a burst up to this length, and bulk data beyond it.
const MAX_BURST_LENGTH: u64 = MIN_BACKLOG_COUNT as u64 * SMALL_MESSAGE_LENGTH;

/// The sequence numbers of the messages with a backlog.
///
/// Small messages pass large ones. Once they have done so with `SMALL_MESSAGE_LENGTH` bytes, both kinds get equal
/// parts of the lane, so that a stream of small messages cannot starve a large one. In the same way, small messages with a
/// [`Priority`] pass all others.
#[derive(Default)]
pub(super) struct BulkQueue {
    small: SequenceMap<Option<Priority>>,
    large: SequenceMap<Option<Priority>>,
    /// The sum of the lengths of the messages in `small`.
    small_length: u64,
    /// The messages of `small` that have a priority.
    prioritized: BTreeSet<(Priority, u64)>,
    /// The bytes that were transmitted for their priority, less those of other transmissions since.
    prioritized_length: u64,
    /// The bytes of small messages that have passed an earlier large one, less those of large messages since.
    overtaking_length: u64,
}

impl BulkQueue {
    pub fn add_message(&mut self, sequence: u64, message_length: u64, priority: Option<Priority>) {
        let queue = if message_length > SMALL_MESSAGE_LENGTH { &mut self.large } else { &mut self.small };
        queue.insert(sequence, priority);
        self.small_length += if message_length > SMALL_MESSAGE_LENGTH { 0 } else { message_length };
        self.prioritized.extend(priority.map(|priority| (priority, sequence)));
    }

    pub fn remove_message(&mut self, sequence: u64, message_length: u64) {
        if let Some(priority) = self.small.remove(&sequence) {
            self.small_length -= message_length;
            priority.inspect(|priority| _ = self.prioritized.remove(&(*priority, sequence)));
        } else if self.large.remove(&sequence).is_some() && self.large.is_empty() {
            self.overtaking_length = 0;
        }
    }

    pub fn has_backlog(&self) -> bool {
        self.small.len() >= MIN_BACKLOG_COUNT
    }

    /// Returns the next message and about the bytes of its burst, if it is small, and has a priority or few followers.
    pub fn estimate_next_burst(&self) -> Option<(u64, u64)> {
        match self.get_prioritized_message() {
            Some((Priority::ShortBurst(logarithm), sequence)) => Some((sequence, 1 << logarithm)),
            Some((Priority::LongBurst(_), sequence)) => Some((sequence, MAX_BURST_LENGTH)),
            None => {
                let length = self.small_length + self.small.len() as u64 * SEGMENT_OVERHEAD;
                let next =
                    (!self.small.is_empty() && length <= MAX_BURST_LENGTH).then(|| self.get_next_message())??;
                self.small.contains_key(&next).then_some((next, length))
            }
        }
    }

    fn is_priority_turn(&self) -> bool {
        !self.prioritized.is_empty() && self.prioritized_length <= SMALL_MESSAGE_LENGTH
    }

    /// Returns the next message if it is next because of its priority.
    pub fn get_prioritized_message(&self) -> Option<(Priority, u64)> {
        self.prioritized.first().copied().filter(|_| self.is_priority_turn())
    }

    fn list_queues(&self) -> [&SequenceMap<Option<Priority>>; 2] {
        if self.overtaking_length > SMALL_MESSAGE_LENGTH {
            [&self.large, &self.small]
        } else {
            [&self.small, &self.large]
        }
    }

    /// Iterates over the messages in the order in which they are transmitted now.
    pub fn iter_messages(&self) -> impl Iterator<Item = u64> {
        let is_priority_turn = self.is_priority_turn();
        let prioritized = self.prioritized.iter().take_while(move |_| is_priority_turn).map(|(_, sequence)| *sequence);
        let others = self.list_queues().into_iter().flat_map(SequenceMap::iter);
        let others = others.filter(move |(_, priority)| priority.is_none() || !is_priority_turn);
        prioritized.chain(others.map(|(sequence, _)| sequence))
    }

    pub fn get_next_message(&self) -> Option<u64> {
        let find_oldest = || Some(self.list_queues().into_iter().find_map(SequenceMap::first_key_value)?.0);
        self.get_prioritized_message().map(|(_, sequence)| sequence).or_else(find_oldest)
    }

    /// Records the transmission of `chunk_length` bytes of a message, which `is_prioritized` if it was next for that reason.
    pub fn record_chunk(&mut self, sequence: u64, message_length: u64, chunk_length: u64, is_prioritized: bool) {
        if is_prioritized {
            self.prioritized_length += chunk_length;
            return;
        }
        self.prioritized_length = self.prioritized_length.saturating_sub(chunk_length);
        if message_length > SMALL_MESSAGE_LENGTH {
            self.overtaking_length = self.overtaking_length.saturating_sub(chunk_length);
        } else if self.large.first_key_value().is_some_and(|(first, _)| first < sequence) {
            self.overtaking_length += chunk_length;
        }
    }
}
