//! The sender's side of overtaking: which short messages pass a pair's backlog, and which join the backlog on the bulk lane.
//!
//! See `rank::receive::early` for the receiver's side, and `journal/overtaking.md` for the alternatives.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use crate::rank::receive::early::get_overtaking_window;
use crate::wire::routed::{Channel, ChannelRange, Overtaking, Selector};

/// An envelope on the control lane takes up to this many unacknowledged predecessors along. More are a backlog.
pub(super) const MAX_PREDECESSOR_COUNT: u64 = 64;
/// From this many unacknowledged short messages on, further ones take the bulk lane. The control lane has no grants and
/// small congestion windows, so a flood there would delay the heartbeats and the messages of every other rank.
const MIN_FLOOD_COUNT: u64 = 1024;
/// Beyond either limit, [`Overtaking::channels`] also encloses channels without a message.
const MAX_LISTED_CHANNEL_COUNT: usize = 4096;
const MAX_RANGE_COUNT: usize = 32;
const MIN_PRUNE_LENGTH: usize = 128;

/// How far the envelopes toward a peer have got.
#[derive(Clone, Copy)]
pub(super) struct EnvelopeProgress {
    /// The peer has acknowledged every envelope below this sequence number.
    pub acknowledged_end: u64,
    /// Messages from this sequence number on wait for credit.
    pub credit: u64,
}

impl EnvelopeProgress {
    pub fn is_backlogged(self, sequence: u64) -> bool {
        sequence >= self.credit.min(self.acknowledged_end + MAX_PREDECESSOR_COUNT)
    }
}

pub(super) struct Overtaker {
    /// For each channel, the sequence number of its last message that did not overtake. An acknowledged one may be absent.
    last_sequences: BTreeMap<Channel, u64>,
    /// The length of `last_sequences` at which its acknowledged entries are removed.
    prune_length: usize,
    /// The channel of the last message that did not overtake.
    last_channel: Channel,
    /// The short messages that did not overtake, since the pair last had no backlog.
    short_message_count: u64,
    /// The channels of the last messages that have overtaken, of which the peer has not returned the credit.
    overtaking_channels: VecDeque<Channel>,
    next_index: u64,
    /// A message may overtake if its index is below this one.
    credit: u64,
    window: u64,
}

impl Overtaker {
    pub fn new(guaranteed_credit: u64) -> Self {
        let window = get_overtaking_window(guaranteed_credit);
        Self {
            last_sequences: BTreeMap::new(),
            prune_length: MIN_PRUNE_LENGTH,
            last_channel: (0, 0),
            short_message_count: 0,
            overtaking_channels: VecDeque::new(),
            next_index: 0,
            credit: window,
            window,
        }
    }

    pub fn raise_credit(&mut self, credit: u64) {
        self.credit = self.credit.max(credit);
        let used_count = (self.next_index + self.window).saturating_sub(self.credit) as usize;
        self.overtaking_channels.drain(..self.overtaking_channels.len().saturating_sub(used_count));
    }

    /// Records the message `sequence` of `channel`, and returns its header if it overtakes. Only one that `is_short` can.
    pub fn add_message(
        &mut self,
        (sequence, channel): (u64, Channel),
        is_short: bool,
        progress: EnvelopeProgress,
    ) -> Option<Box<Overtaking>> {
        if !progress.is_backlogged(sequence) {
            self.short_message_count = 0;
        } else if is_short && let Some(overtaking) = self.try_overtake(channel, progress) {
            return Some(overtaking);
        }
        self.last_channel = channel;
        self.last_sequences.insert(channel, sequence);
        if self.last_sequences.len() > self.prune_length {
            self.last_sequences.retain(|_, last_sequence| *last_sequence >= progress.acknowledged_end);
            self.prune_length = (2 * self.last_sequences.len()).max(MIN_PRUNE_LENGTH);
        }
        None
    }

    /// Returns a sequence number from which on `selector` matches only messages that overtake or are acknowledged.
    pub fn find_selected_end(&self, selector: Selector) -> u64 {
        self.last_sequences.range(selector.get_channels()).map(|(_, sequence)| sequence + 1).max().unwrap_or(0)
    }

    /// Counts a message of up to `ALWAYS_INLINE_LENGTH` that does not overtake. Longer ones are no part of a flood.
    pub fn count_short_message(&mut self) {
        self.short_message_count += 1;
    }

    /// Returns whether the short message `sequence`, which does not overtake, belongs to a flood.
    pub fn is_flooding(&self, sequence: u64, progress: EnvelopeProgress) -> bool {
        self.short_message_count.min(sequence - progress.acknowledged_end) >= MIN_FLOOD_COUNT
    }

    fn try_overtake(&mut self, channel: Channel, progress: EnvelopeProgress) -> Option<Box<Overtaking>> {
        // A stream with ascending tags, such as that of repeated collectives, leaves a quarter of the credit to other messages.
        let is_ascending = channel.0 == self.last_channel.0 && channel.1 > self.last_channel.1;
        let reserved_count = if is_ascending { self.window / 4 } else { 0 };
        if channel == self.last_channel || self.next_index + reserved_count >= self.credit {
            return None;
        }
        let predecessor = self.last_sequences.get(&channel).copied();
        if predecessor.is_some_and(|sequence| progress.is_backlogged(sequence)) {
            return None;
        }
        // Bursts leave half of it, so that the first message of a further channel overtakes too.
        if self.next_index + self.window / 2 >= self.credit && self.overtaking_channels.contains(&channel) {
            return None;
        }
        self.overtaking_channels.push_back(channel);
        let start = predecessor.map_or(0, |sequence| sequence + 1).max(progress.acknowledged_end);
        let channels = self.list_channels(start).unwrap_or_else(|| self.enclose_other_channels(channel));
        self.next_index += 1;
        Some(Box::new(Overtaking { index: self.next_index - 1, start, channels }))
    }

    /// Returns exactly the channels of the messages from the sequence number `start` on, unless they are too many.
    fn list_channels(&self, start: u64) -> Option<Vec<ChannelRange>> {
        if self.last_sequences.len() > MAX_LISTED_CHANNEL_COUNT {
            return None;
        }
        let mut ranges: Vec<ChannelRange> = Vec::new();
        for (&channel, _) in self.last_sequences.iter().filter(|(_, sequence)| **sequence >= start) {
            if let Some(range) = ranges.last_mut().filter(|range| range.last.0 == channel.0)
                && (range.first == range.last || channel.1 - range.last.1 == range.stride)
            {
                (range.stride, range.last) = (channel.1 - range.last.1, channel);
            } else if ranges.len() < MAX_RANGE_COUNT {
                ranges.push(ChannelRange { first: channel, last: channel, stride: 1 });
            } else {
                return None;
            }
        }
        Some(ranges)
    }

    /// Returns a range for the known channels of each context, on each side of `channel`. Too many contexts share one.
    fn enclose_other_channels(&self, channel: Channel) -> Vec<ChannelRange> {
        let mut ranges = Vec::new();
        for (mut start, end) in [(Unbounded, Excluded(channel)), (Excluded(channel), Unbounded)] {
            while let Some((&first, _)) = self.last_sequences.range((start, end)).next() {
                let (&side_last, _) = self.last_sequences.range((start, end)).next_back().expect("it has `first`");
                let max_last = if ranges.len() + 2 < MAX_RANGE_COUNT { (first.0, u32::MAX) } else { side_last };
                let mut channels = self.last_sequences.range(first..=max_last.min(side_last));
                let (&last, _) = channels.next_back().expect("it has `first`");
                ranges.push(ChannelRange { first, last, stride: 1 });
                start = Excluded(last);
            }
        }
        ranges
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROGRESS: EnvelopeProgress = EnvelopeProgress { acknowledged_end: 0, credit: 1024 };

    /// Returns the header of a short message of `channel` behind 5,000 messages with these tags in context 1.
    fn overtake_backlog(select_tag: fn(u32) -> u32, is_short: bool, channel: Channel) -> Option<Box<Overtaking>> {
        let mut overtaker = Overtaker::new(1024);
        for index in 0..5000 {
            overtaker.add_message((index.into(), (1, select_tag(index))), is_short, PROGRESS);
        }
        overtaker.add_message((5000, channel), true, PROGRESS)
    }

    #[test]
    fn few_channels_are_listed_exactly_and_many_are_enclosed() {
        let create_range = |first, last, stride| ChannelRange { first: (1, first), last: (1, last), stride };
        let overtaking = overtake_backlog(|index| [1, 2, 3, 7][index as usize % 4], false, (1, 5)).unwrap();
        assert_eq!(overtaking.channels, [create_range(1, 3, 1), create_range(7, 7, 1)]);
        let overtaking = overtake_backlog(|index| index % 2000 * 10, false, (1, 5)).unwrap();
        assert_eq!(overtaking.channels, [create_range(0, 19_990, 10)]);
        let overtaking = overtake_backlog(|index| 2 * index, false, (1, 5)).unwrap();
        assert_eq!(overtaking.channels, [create_range(0, 4, 1), create_range(6, 9998, 1)]);
    }

    #[test]
    fn enclosure_has_every_other_channel_of_many_contexts() {
        let (mut overtaker, own_channel) = (Overtaker::new(1024), (70, 3));
        let channels = Vec::from_iter((0..100).flat_map(|context| [2, 4, 9].map(|tag| (context, tag))));
        (0..).zip(&channels).for_each(|(index, channel)| _ = overtaker.add_message((index, *channel), false, PROGRESS));
        let overtaking = overtaker.add_message((300, own_channel), true, PROGRESS).unwrap();
        let overlaps_channel =
            |(context, tag)| overtaking.overlaps_pattern(&crate::Pattern { source: None, context, tag: Some(tag) });
        assert!(overtaking.channels.len() <= MAX_RANGE_COUNT && channels.into_iter().all(overlaps_channel));
        assert!(!overlaps_channel(own_channel) && !overlaps_channel((5, 10)));
    }

    #[test]
    fn message_does_not_overtake_the_backlog_of_its_channel() {
        assert_eq!(overtake_backlog(|index| index % 4, false, (1, 2)), None);
        assert_eq!(overtake_backlog(|index| u32::from(index > 9), false, (1, 0)).unwrap().start, 10);
    }

    #[test]
    fn flood_of_short_messages_leaves_credit_for_another_channel() {
        for select_tag in [|_| 3, |index| index, |index| index % 20 * 10] {
            assert!(overtake_backlog(select_tag, true, (2, 0)).is_some());
        }
    }
}
