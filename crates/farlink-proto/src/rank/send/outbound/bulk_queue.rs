//! The order in which the messages to one peer get the bulk lane.

use crate::SequenceMap;
use crate::rank::resources::SMALL_MESSAGE_LENGTH;

/// The sequence numbers of the messages with a backlog.
///
/// Small messages pass large ones. Once they have done so with `SMALL_MESSAGE_LENGTH` bytes, both kinds get equal
/// parts of the lane, so that a stream of small messages cannot starve a large one.
#[derive(Default)]
pub(super) struct BulkQueue {
    small: SequenceMap<()>,
    large: SequenceMap<()>,
    /// The bytes of small messages that have passed an earlier large one, less those of large messages since.
    overtaking_length: u64,
}

impl BulkQueue {
    pub fn add_message(&mut self, sequence: u64, message_length: u64) {
        if message_length > SMALL_MESSAGE_LENGTH { &mut self.large } else { &mut self.small }.insert(sequence, ());
    }

    pub fn remove_message(&mut self, sequence: u64) {
        if self.small.remove(&sequence).is_none() && self.large.remove(&sequence).is_some() && self.large.is_empty() {
            self.overtaking_length = 0;
        }
    }

    fn list_queues(&self) -> [&SequenceMap<()>; 2] {
        if self.overtaking_length > SMALL_MESSAGE_LENGTH {
            [&self.large, &self.small]
        } else {
            [&self.small, &self.large]
        }
    }

    /// Iterates over the messages in the order in which they are transmitted now.
    pub fn iter_messages(&self) -> impl Iterator<Item = u64> {
        self.list_queues().into_iter().flat_map(SequenceMap::iter).map(|(sequence, ())| sequence)
    }

    pub fn get_next_message(&self) -> Option<u64> {
        self.list_queues().into_iter().find_map(SequenceMap::first_key_value).map(|(sequence, ())| sequence)
    }

    /// Records the transmission of `chunk_length` bytes of a message.
    pub fn record_chunk(&mut self, sequence: u64, message_length: u64, chunk_length: u64) {
        if message_length > SMALL_MESSAGE_LENGTH {
            self.overtaking_length = self.overtaking_length.saturating_sub(chunk_length);
        } else if self.large.first_key_value().is_some_and(|(first, ())| first < sequence) {
            self.overtaking_length += chunk_length;
        }
    }
}
