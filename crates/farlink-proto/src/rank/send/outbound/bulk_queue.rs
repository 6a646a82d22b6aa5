//! The order in which the messages to one peer get the bulk lane.

use std::collections::BTreeSet;

use crate::rank::resources::SMALL_MESSAGE_LENGTH;

/// The sequence numbers of the messages with a backlog.
///
/// Small messages pass large ones. Once they have done so with `SMALL_MESSAGE_LENGTH` bytes, both kinds get equal
/// parts of the lane, so that a stream of small messages cannot starve a large one.
#[derive(Default)]
pub(super) struct BulkQueue {
    small: BTreeSet<u64>,
    large: BTreeSet<u64>,
    /// The bytes of small messages that have passed an earlier large one, less those of large messages since.
    overtaking_length: u64,
}

impl BulkQueue {
    pub fn add_message(&mut self, sequence: u64, message_length: u64) {
        if message_length > SMALL_MESSAGE_LENGTH { &mut self.large } else { &mut self.small }.insert(sequence);
    }

    pub fn remove_message(&mut self, sequence: u64) {
        if !self.small.remove(&sequence) && self.large.remove(&sequence) && self.large.is_empty() {
            self.overtaking_length = 0;
        }
    }

    /// Iterates over the messages in the order in which they are transmitted now.
    pub fn iter_messages(&self) -> impl Iterator<Item = &u64> {
        match self.overtaking_length > SMALL_MESSAGE_LENGTH {
            true => self.large.iter().chain(&self.small),
            false => self.small.iter().chain(&self.large),
        }
    }

    pub fn get_next_message(&self) -> Option<u64> {
        self.iter_messages().next().copied()
    }

    /// Records the transmission of `chunk_length` bytes of a message.
    pub fn record_chunk(&mut self, sequence: u64, message_length: u64, chunk_length: u64) {
        if message_length > SMALL_MESSAGE_LENGTH {
            self.overtaking_length = self.overtaking_length.saturating_sub(chunk_length);
        } else if self.large.first().is_some_and(|first| *first < sequence) {
            self.overtaking_length += chunk_length;
        }
    }
}
