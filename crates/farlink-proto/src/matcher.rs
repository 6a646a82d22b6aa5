//! Matching of messages with receives, by MPI's non-overtaking rule.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

/// The identity and size of a message, as its receiver sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope {
    /// World rank of the sender.
    pub source: u32,
    /// Id of the communicator.
    pub context: u64,
    /// The sender's tag.
    pub tag: u32,
    /// Packed size in bytes.
    pub length: u64,
}

/// Selects messages. `None` is a wildcard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pattern {
    /// World rank of the sender.
    pub source: Option<u32>,
    /// Id of the communicator.
    pub context: u64,
    /// The sender's tag.
    pub tag: Option<u32>,
}

impl Pattern {
    /// Returns whether a receive with this pattern matches the message.
    #[inline]
    pub fn selects_envelope(&self, envelope: &Envelope) -> bool {
        self.context == envelope.context
            && self.source.is_none_or(|source| source == envelope.source)
            && self.tag.is_none_or(|tag| tag == envelope.tag)
    }
}

/// Only a queue of more slots uses its indexes.
const MAX_SCAN_LENGTH: usize = 32;
/// A queue keeps room for this many slots after a burst.
const MAX_IDLE_CAPACITY: usize = 4096;
/// A pattern names its source or not, and its tag or not.
const PATTERN_KIND_COUNT: usize = 4;
const NO_POSITION: usize = usize::MAX;

/// The key of a queue's entry, or a query.
trait Key {
    /// Returns the pattern of the kind with this index that the key is, or that selects the key.
    fn get_pattern(&self, kind: usize) -> Option<Pattern>;
}

impl Key for Pattern {
    fn get_pattern(&self, kind: usize) -> Option<Pattern> {
        (kind == usize::from(self.source.is_some()) + 2 * usize::from(self.tag.is_some())).then_some(*self)
    }
}

impl Key for Envelope {
    fn get_pattern(&self, kind: usize) -> Option<Pattern> {
        let (source, tag) = ((kind & 1 != 0).then_some(self.source), (kind & 2 != 0).then_some(self.tag));
        Some(Pattern { source, context: self.context, tag })
    }
}

/// For each pattern of one kind, a linked list of the positions of its entries. Only a query of that kind extends the index,
/// or unlinks the entries that were removed.
#[derive(Debug, Default)]
struct Index {
    /// The first and the last position of each list.
    lists: FxHashMap<Pattern, (usize, usize)>,
    /// For each position from `start_position`, the next one of its list.
    next_positions: Vec<usize>,
    start_position: usize,
}

impl Index {
    /// Appends the next position, whose entry has `pattern` in this index.
    fn push_position(&mut self, pattern: Option<Pattern>) {
        let position = self.start_position + self.next_positions.len();
        self.next_positions.push(NO_POSITION);
        let Some(pattern) = pattern else { return };
        let (first, last) = self.lists.entry(pattern).or_insert((NO_POSITION, position));
        if *first == NO_POSITION {
            *first = position;
        } else {
            self.next_positions[*last - self.start_position] = position;
        }
        *last = position;
    }

    fn find_position(&mut self, pattern: &Pattern, is_occupied: impl Fn(usize) -> bool) -> Option<usize> {
        let (first, _) = self.lists.get_mut(pattern)?;
        while *first != NO_POSITION && !is_occupied(*first) {
            *first = self.next_positions[*first - self.start_position];
        }
        Some(*first).filter(|position| *position != NO_POSITION)
    }
}

/// Entries in ascending order of their ids. Those that match in that order are never indexed.
#[derive(Debug)]
struct Queue<K, V> {
    /// A removed entry leaves its id, except in the first slot. At most half of the slots are empty.
    slots: VecDeque<(u64, Option<(K, V)>)>,
    empty_count: usize,
    /// The position of the first slot. Positions are valid until the indexes are cleared.
    first_position: usize,
    /// The offset in `slots` of the last entry that was found, which is usually the next to be removed.
    found_offset: usize,
    indexes: Option<Box<[Index; PATTERN_KIND_COUNT]>>,
}

impl<K, V> Default for Queue<K, V> {
    fn default() -> Self {
        Self { slots: VecDeque::new(), empty_count: 0, first_position: 0, found_offset: 0, indexes: None }
    }
}

impl<K: Key, V> Queue<K, V> {
    #[inline]
    fn insert_entry(&mut self, id: u64, key: K, value: V) {
        if self.slots.back().is_none_or(|(last_id, _)| *last_id < id) {
            self.slots.push_back((id, Some((key, value))));
        } else {
            self.clear_indexes();
            self.slots.insert(self.slots.partition_point(|(other_id, _)| *other_id < id), (id, Some((key, value))));
        }
    }

    #[inline]
    fn clear_indexes(&mut self) {
        (self.indexes, self.first_position) = (None, 0);
    }

    #[inline]
    fn find_offset(&self, id: u64) -> Option<usize> {
        // Ids are often consecutive.
        let offset = id.checked_sub(self.slots.front()?.0)?.min(self.slots.len() as u64 - 1) as usize;
        let has_id = |offset: &usize| self.slots.get(*offset).is_some_and(|slot| slot.0 == id);
        [self.found_offset, offset]
            .into_iter()
            .find(has_id)
            .or_else(|| self.slots.binary_search_by_key(&id, |slot| slot.0).ok())
    }

    /// Returns the earliest entry whose key satisfies `is_match`. Those keys share a pattern with `query`.
    #[inline]
    fn find_entry(&mut self, query: &impl Key, is_match: impl Fn(&K) -> bool) -> Option<(u64, &K, &V)> {
        let is_short = self.slots.len() <= MAX_SCAN_LENGTH;
        let mut slots = self.slots.iter().take(if is_short { MAX_SCAN_LENGTH } else { 1 });
        self.found_offset = match slots.position(|(_, entry)| entry.as_ref().is_some_and(|(key, _)| is_match(key))) {
            Some(offset) => offset,
            None if is_short => return None,
            None => self.search_indexes(query)?,
        };
        let (id, entry) = &self.slots[self.found_offset];
        entry.as_ref().map(|(key, value)| (*id, key, value))
    }

    /// Returns the offset of the earliest entry that shares a pattern with `query`.
    fn search_indexes(&mut self, query: &impl Key) -> Option<usize> {
        let (slots, first_position) = (&self.slots, self.first_position);
        let is_occupied = |position: usize| position >= first_position && slots[position - first_position].1.is_some();
        let positions = self.indexes.get_or_insert_default().iter_mut().enumerate().filter_map(|(kind, index)| {
            let pattern = query.get_pattern(kind)?;
            if index.start_position + index.next_positions.len() < first_position {
                *index = Index { start_position: first_position, ..Index::default() };
            }
            for (_, entry) in slots.range(index.start_position + index.next_positions.len() - first_position..) {
                index.push_position(entry.as_ref().and_then(|(key, _)| key.get_pattern(kind)));
            }
            index.find_position(&pattern, is_occupied)
        });
        positions.min().map(|position| position - first_position)
    }

    #[inline]
    fn remove_entry(&mut self, id: u64) -> Option<V> {
        let offset = self.find_offset(id)?;
        let (_, value) = self.slots[offset].1.take()?;
        self.empty_count += 1;
        while self.slots.pop_front_if(|(_, entry)| entry.is_none()).is_some() {
            (self.empty_count, self.first_position) = (self.empty_count - 1, self.first_position + 1);
        }
        if 2 * self.empty_count > self.slots.len() {
            self.slots.retain(|(_, entry)| entry.is_some());
            self.empty_count = 0;
            self.clear_indexes();
        } else if self.first_position > 2 * self.slots.len() + MAX_SCAN_LENGTH {
            // Most of their memory is that of removed entries.
            self.clear_indexes();
        }
        if self.slots.capacity() > MAX_IDLE_CAPACITY.max(8 * self.slots.len()) {
            self.slots.shrink_to(2 * self.slots.len());
        }
        Some(value)
    }

    fn iter_entries(&self) -> impl Iterator<Item = (u64, &K, &V)> {
        self.slots.iter().filter_map(|(id, entry)| entry.as_ref().map(|(key, value)| (*id, key, value)))
    }
}

/// Posted receives of type `R` and unmatched messages of type `M`. Every operation takes at most amortized logarithmic time.
///
/// The caller assigns ids, in ascending order of posting and of arrival. The lowest id matches first.
#[derive(Debug)]
pub struct Matcher<R, M> {
    receives: Queue<Pattern, R>,
    messages: Queue<Envelope, M>,
}

impl<R, M> Default for Matcher<R, M> {
    fn default() -> Self {
        Self { receives: Queue::default(), messages: Queue::default() }
    }
}

impl<R, M> Matcher<R, M> {
    /// Adds a receive that no stored message matches.
    #[inline]
    pub fn insert_receive(&mut self, id: u64, pattern: Pattern, receive: R) {
        self.receives.insert_entry(id, pattern, receive);
    }

    /// Returns the earliest receive that selects `envelope`.
    #[inline]
    pub fn find_receive(&mut self, envelope: &Envelope) -> Option<(u64, &R)> {
        let entry = self.receives.find_entry(envelope, |pattern| pattern.selects_envelope(envelope));
        entry.map(|(id, _, receive)| (id, receive))
    }

    /// Returns whether a receive with exactly `pattern` is posted.
    pub fn has_receive_with_pattern(&mut self, pattern: &Pattern) -> bool {
        self.receives.find_entry(pattern, |other| other == pattern).is_some()
    }

    /// Removes a receive.
    #[inline]
    pub fn remove_receive(&mut self, id: u64) -> Option<R> {
        self.receives.remove_entry(id)
    }

    /// Returns the receive `id`.
    pub fn get_receive(&self, id: u64) -> Option<&R> {
        self.receives.slots[self.receives.find_offset(id)?].1.as_ref().map(|(_, receive)| receive)
    }

    /// Returns the receive that was posted `distance` after the one that was last found, which it often follows in matching.
    #[inline]
    pub fn peek_receive(&self, distance: usize) -> Option<&R> {
        self.receives.slots.get(self.receives.found_offset + distance)?.1.as_ref().map(|(_, receive)| receive)
    }

    /// Returns whether any receive is posted.
    #[inline]
    pub fn has_receives(&self) -> bool {
        !self.receives.slots.is_empty()
    }

    /// Iterates over the receives in posting order.
    pub fn iter_receives(&self) -> impl Iterator<Item = (u64, &Pattern, &R)> {
        self.receives.iter_entries()
    }

    /// Adds a message that no posted receive matches.
    pub fn insert_message(&mut self, id: u64, envelope: Envelope, message: M) {
        self.messages.insert_entry(id, envelope, message);
    }

    /// Returns the earliest message that `pattern` selects.
    #[inline]
    pub fn find_message(&mut self, pattern: &Pattern) -> Option<(u64, Envelope, &M)> {
        let entry = self.messages.find_entry(pattern, |envelope| pattern.selects_envelope(envelope));
        entry.map(|(id, envelope, message)| (id, *envelope, message))
    }

    /// Removes a message.
    pub fn remove_message(&mut self, id: u64) -> Option<M> {
        self.messages.remove_entry(id)
    }

    /// Iterates over the messages in arrival order.
    pub fn iter_messages(&self) -> impl Iterator<Item = (u64, &Envelope, &M)> {
        self.messages.iter_entries()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use proptest::{collection, option};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]
        #[test]
        fn index_agrees_with_a_linear_search(
            operations in collection::vec((any::<bool>(), option::of(0..3u32), 0..2u64, option::of(0..3u32)), 0..400),
            phase_length in 1..150u64,
        ) {
            let mut matcher = Matcher::<(), ()>::default();
            for (id, (is_receive, source, context, tag)) in (0..).zip(operations) {
                // Phases of one kind fill its queue beyond `MAX_SCAN_LENGTH`.
                if if phase_length < 50 { is_receive } else { (id / phase_length) % 2 == 0 } {
                    let pattern = Pattern { source, context, tag };
                    let expected = matcher.iter_messages().find(|entry| pattern.selects_envelope(entry.1)).map(|entry| entry.0);
                    prop_assert_eq!(matcher.find_message(&pattern).map(|entry| entry.0), expected);
                    match expected {
                        Some(message_id) => prop_assert!(matcher.remove_message(message_id).is_some()),
                        None => matcher.insert_receive(id, pattern, ()),
                    }
                } else {
                    let envelope = Envelope { source: source.unwrap_or(0), context, tag: tag.unwrap_or(0), length: 0 };
                    let expected = matcher.iter_receives().find(|entry| entry.1.selects_envelope(&envelope)).map(|entry| entry.0);
                    prop_assert_eq!(matcher.find_receive(&envelope).map(|entry| entry.0), expected);
                    match expected {
                        Some(receive_id) => prop_assert!(matcher.remove_receive(receive_id).is_some()),
                        None => matcher.insert_message(id, envelope, ()),
                    }
                }
            }
        }
    }
}
