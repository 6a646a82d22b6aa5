//! Decides which small payloads pass a pair's backlog on the bulk lane: those whose channel has no part in it.
//!
//! See `journal/bug-control-message-behind-fields.md` for the alternatives.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use super::SEGMENT_OVERHEAD;
use crate::rank::resources::SMALL_MESSAGE_LENGTH;
use crate::wire::routed::Channel;

const MIN_PRUNE_LENGTH: usize = 128;
/// A channel is interleaved with the backlog if its sequence numbers are at most this far apart.
const MAX_INTERLEAVING_DISTANCE: u64 = 256;

/// The order among the payloads that pass a backlog. A *burst* is what one channel has queued in a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// In the first `SMALL_MESSAGE_LENGTH` bytes of a burst: the logarithm of its length so far.
    ShortBurst(u8),
    /// Beyond them: the number of a group of interleaved bursts. The newest is first, because earlier ones are its backlog.
    LongBurst(Reverse<u32>),
}

#[derive(Clone, Copy, Default)]
struct Burst {
    length: u64,
    /// The bytes of its last messages, of which each has followed a message without a priority.
    interleaved_length: u64,
}

struct LastMessage {
    sequence: u64,
    /// Present if the message has a priority.
    burst: Option<Burst>,
}

#[derive(Default)]
pub(super) struct Prioritizer {
    /// One whose payload is no longer queued may be absent.
    last_messages: FxHashMap<Channel, LastMessage>,
    /// The length of `last_messages` at which those are removed.
    prune_length: usize,
    /// The sequence number and the channel of the last message without a priority.
    last_sequence: u64,
    last_channel: Channel,
    /// Present while the tags of the backlog are one arithmetic progression. Fields with a tag each are then one stream.
    tag_stride: Option<u32>,
    /// The number of the newest group of long bursts, and the sequence number of its last message.
    group: u32,
    last_group_sequence: u64,
}

impl Prioritizer {
    /// Records the message `sequence` of `channel`, and returns its priority if it has one. `is_queued` returns whether the
    /// payload of an earlier message waits for the bulk lane.
    pub fn add_message(
        &mut self,
        (sequence, channel): (u64, Channel),
        length: u64,
        has_backlog: bool,
        is_queued: impl Fn(u64) -> bool,
    ) -> Option<Priority> {
        let tag_stride = (channel.0 == self.last_channel.0).then(|| channel.1.wrapping_sub(self.last_channel.1));
        let continues_stream = !has_backlog || (tag_stride.is_some() && tag_stride == self.tag_stride);
        let last = self.last_messages.entry(channel).or_insert(LastMessage { sequence, burst: None });
        let (previous_sequence, charge) = (last.sequence, length + SEGMENT_OVERHEAD);
        let is_interleaved =
            self.last_sequence > previous_sequence && sequence - previous_sequence <= MAX_INTERLEAVING_DISTANCE;
        let burst = (!continues_stream && length <= SMALL_MESSAGE_LENGTH)
            .then(|| if is_queued(previous_sequence) { last.burst } else { Some(Burst::default()) })
            .flatten()
            // A channel that keeps alternating with the backlog has fields too, which stay in their order.
            .filter(|burst| burst.interleaved_length <= SMALL_MESSAGE_LENGTH)
            .map(|burst| Burst {
                length: burst.length + charge,
                interleaved_length: if is_interleaved { burst.interleaved_length + charge } else { 0 },
            });
        *last = LastMessage { sequence, burst };
        if self.last_messages.len() > self.prune_length {
            self.last_messages.retain(|_, last| last.sequence == sequence || is_queued(last.sequence));
            self.prune_length = (2 * self.last_messages.len()).max(MIN_PRUNE_LENGTH);
            self.last_messages.shrink_to(self.prune_length);
        }
        let Some(burst) = burst else {
            (self.last_sequence, self.last_channel) = (sequence, channel);
            self.tag_stride = tag_stride.filter(|_| continues_stream);
            return None;
        };
        if burst.length <= SMALL_MESSAGE_LENGTH + SEGMENT_OVERHEAD {
            return Some(Priority::ShortBurst(burst.length.ilog2() as u8));
        }
        self.group = self.group.wrapping_add(u32::from(self.last_group_sequence < previous_sequence));
        self.last_group_sequence = sequence;
        Some(Priority::LongBurst(Reverse(self.group)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the priorities of 1,000 fields with these tags, and then of 100 messages that alternate between two further
    /// tags. Only the first `inline_count` are transmitted.
    fn list_priorities(select_tag: fn(u32) -> u32, inline_count: u64) -> Vec<Option<Priority>> {
        let mut prioritizer = Prioritizer::default();
        let tags = (0..1000).map(select_tag).chain([5000, 5001].repeat(50));
        let add_message = |(sequence, tag)| {
            let is_queued = |earlier| (inline_count..sequence).contains(&earlier);
            prioritizer.add_message((sequence, (1, tag)), 3000, sequence >= 16, is_queued)
        };
        (0..).zip(tags).map(add_message).collect()
    }

    #[test]
    fn only_a_channel_outside_the_backlog_has_a_priority() {
        for select_tag in [|_| 7, |index| index % 3, |index| index % 200 * 10, |index| 4000 - index] {
            let priorities = list_priorities(select_tag, 0);
            assert_eq!(priorities[..1000], [None; 1000]);
            assert!(priorities[1000..].iter().all(Option::is_some) && priorities[1000..].is_sorted());
        }
    }

    #[test]
    fn channel_whose_first_field_is_inline_returns_to_the_order_of_the_fields() {
        assert_eq!(list_priorities(|index| index % 20, 8)[500..1000], [None; 500]);
    }

    #[test]
    fn long_burst_precedes_the_earlier_long_bursts() {
        let priorities = list_priorities(|index| index / 100, 0);
        let preceding = priorities[..1000].iter().flatten().filter(|priority| Some(**priority) <= priorities[1099]);
        assert_eq!(preceding.count(), 9 * 21, "the short bursts");
    }
}
