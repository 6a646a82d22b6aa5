//! The messages that a finalizing rank discards, and whether one of them fails the run. See `journal/lost-messages.md`.

use std::collections::{BTreeMap, BTreeSet};

use farlink_codec::Layout;

use crate::{Envelope, SendMode, SendRequest};

/// The longest message that may stay unreceived in a successful run. A native MPI library completes the send of such a
/// message without its receive, and blocks in that of a longer one.
pub const MAX_UNRECEIVED_LENGTH: u64 = 64 << 10;

/// The context of the empty messages that announce cancellations. No communicator has it.
const CANCELLATION_CONTEXT: u64 = u64::MAX - 2;

/// Returns the send that permits `destination` to leave the sender's message with the number `sequence` unreceived.
///
/// As a message, it arrives before its sender is closed. Its tag is the low half of `sequence`. A receiver that is not
/// finalizing consumes it on arrival.
pub fn create_cancellation(destination: u32, sequence: u64) -> SendRequest {
    let (context, tag, buffer) = (CANCELLATION_CONTEXT, sequence as u32, Box::new(Vec::new()));
    SendRequest { destination, context, tag, layout: Layout::BYTES, mode: SendMode::Standard, buffer }
}

/// If the message with `envelope` and the number `sequence` is a cancellation, returns the number of the cancelled message.
#[inline]
pub fn find_cancelled_sequence(sequence: u64, envelope: &Envelope) -> Option<u64> {
    let distance = (sequence as u32).wrapping_sub(envelope.tag);
    (envelope.context == CANCELLATION_CONTEXT).then(|| sequence.wrapping_sub(distance.into()))
}

/// The messages of one path that no receive has matched. A key is a source and the low half of a sequence number.
#[derive(Clone, Debug, Default)]
pub struct UnreceivedMessages {
    count: u64,
    /// The messages above `MAX_UNRECEIVED_LENGTH` that are not buffered.
    long_messages: BTreeMap<(u32, u32), Envelope>,
    cancellations: BTreeSet<(u32, u32)>,
}

impl UnreceivedMessages {
    /// Adds the message with the number `sequence`. Messages and their cancellations may come in any order.
    pub fn add_message(&mut self, sequence: u64, envelope: &Envelope, is_buffered: bool) {
        if envelope.context == CANCELLATION_CONTEXT {
            self.cancellations.insert((envelope.source, envelope.tag));
            return;
        }
        self.count += 1;
        if envelope.length > MAX_UNRECEIVED_LENGTH && !is_buffered {
            self.long_messages.insert((envelope.source, sequence as u32), *envelope);
        }
    }

    /// Returns the number of the program's messages.
    pub fn get_count(&self) -> u64 {
        self.count
    }

    /// Returns a message that fails the run. The result is final only once every source is closed.
    pub fn find_lost_message(&self) -> Option<Envelope> {
        self.long_messages.iter().find(|(key, _)| !self.cancellations.contains(key)).map(|(_, envelope)| *envelope)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_message_that_is_neither_buffered_nor_cancelled_is_lost() {
        let create_envelope = |source, length| Envelope { source, context: 0, tag: 7, length };
        let add_cancellation = |messages: &mut UnreceivedMessages, source, sequence| {
            let SendRequest { context, tag, .. } = create_cancellation(0, sequence);
            messages.add_message(0, &Envelope { source, context, tag, length: 0 }, false);
        };
        let (mut messages, long_length) = (UnreceivedMessages::default(), MAX_UNRECEIVED_LENGTH + 1);
        messages.add_message(1, &create_envelope(2, MAX_UNRECEIVED_LENGTH), false);
        messages.add_message(2, &create_envelope(2, long_length), true);
        add_cancellation(&mut messages, 2, 1 << 32 | 3);
        messages.add_message(1 << 32 | 3, &create_envelope(2, long_length), false);
        assert_eq!((messages.get_count(), messages.find_lost_message()), (3, None));

        messages.add_message(3, &create_envelope(4, long_length), false);
        add_cancellation(&mut messages, 4, 2);
        assert_eq!(messages.find_lost_message(), Some(create_envelope(4, long_length)));
        add_cancellation(&mut messages, 4, 3);
        assert_eq!((messages.get_count(), messages.find_lost_message()), (4, None));
    }
}
