//! Matching of messages with receives, by MPI's non-overtaking rule.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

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

impl Envelope {
    /// Returns the four patterns that select this message.
    fn list_patterns(&self) -> [Pattern; 4] {
        let (source, tag) = (Some(self.source), Some(self.tag));
        [(source, tag), (source, None), (None, tag), (None, None)].map(|(source, tag)| Pattern {
            source,
            context: self.context,
            tag,
        })
    }
}

/// The most entries of a queue that are searched linearly.
const RECENT_LENGTH: usize = 32;

/// The key of a queue's entry.
trait Key {
    /// Returns the patterns under which the entry is indexed.
    fn iter_patterns(&self) -> impl Iterator<Item = Pattern>;
}

impl Key for Pattern {
    fn iter_patterns(&self) -> impl Iterator<Item = Pattern> {
        std::iter::once(*self)
    }
}

impl Key for Envelope {
    fn iter_patterns(&self) -> impl Iterator<Item = Pattern> {
        self.list_patterns().into_iter()
    }
}

/// Entries in ascending order of their ids. Most leave soon, so only those beyond the newest few are indexed.
#[derive(Debug)]
struct Queue<K, V> {
    indexed: BTreeMap<u64, (K, V)>,
    index: BTreeSet<(Pattern, u64)>,
    /// These have higher ids than all indexed entries.
    recent: VecDeque<(u64, K, V)>,
    /// Above every id so far.
    id_limit: u64,
}

impl<K, V> Default for Queue<K, V> {
    fn default() -> Self {
        Self { indexed: BTreeMap::new(), index: BTreeSet::new(), recent: VecDeque::new(), id_limit: 0 }
    }
}

impl<K: Key, V> Queue<K, V> {
    #[inline]
    fn insert_entry(&mut self, id: u64, key: K, value: V) {
        let is_newest = id >= self.id_limit;
        self.id_limit = self.id_limit.max(id.saturating_add(1));
        self.recent.push_back((id, key, value));
        while self.recent.len() > if is_newest { RECENT_LENGTH } else { 0 } {
            let (id, key, value) = self.recent.pop_front().expect("the queue is not empty");
            self.index.extend(key.iter_patterns().map(|pattern| (pattern, id)));
            self.indexed.insert(id, (key, value));
        }
    }

    /// Returns the earliest entry whose key satisfies `is_match`. Those keys are indexed under the patterns of `query`.
    #[inline]
    fn find_entry(&self, query: &impl Key, is_match: impl Fn(&K) -> bool) -> Option<(u64, &K, &V)> {
        if let Some((first_id, (first_key, _))) = self.indexed.first_key_value() {
            let find_id = |pattern| self.index.range((pattern, 0)..=(pattern, u64::MAX)).next().map(|(_, id)| *id);
            // The first entry usually matches.
            let id =
                if is_match(first_key) { Some(*first_id) } else { query.iter_patterns().filter_map(find_id).min() };
            if let Some(id) = id {
                let (key, value) = &self.indexed[&id];
                return Some((id, key, value));
            }
        }
        self.recent.iter().find(|entry| is_match(&entry.1)).map(|(id, key, value)| (*id, key, value))
    }

    #[inline]
    fn remove_entry(&mut self, id: u64) -> Option<V> {
        if self.recent.front().is_some_and(|entry| entry.0 == id) {
            return self.recent.pop_front().map(|entry| entry.2);
        }
        if let Ok(index) = self.recent.binary_search_by_key(&id, |entry| entry.0) {
            return self.recent.remove(index).map(|entry| entry.2);
        }
        let (key, value) = self.indexed.remove(&id)?;
        key.iter_patterns().for_each(|pattern| _ = self.index.remove(&(pattern, id)));
        Some(value)
    }

    fn iter_entries(&self) -> impl Iterator<Item = (u64, &K, &V)> {
        let indexed = self.indexed.iter().map(|(id, (key, value))| (*id, key, value));
        indexed.chain(self.recent.iter().map(|(id, key, value)| (*id, key, value)))
    }
}

/// Posted receives of type `R` and unmatched messages of type `M`. Every operation takes logarithmic time.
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
    pub fn find_receive(&self, envelope: &Envelope) -> Option<(u64, &R)> {
        let entry = self.receives.find_entry(envelope, |pattern| pattern.selects_envelope(envelope));
        entry.map(|(id, _, receive)| (id, receive))
    }

    /// Removes a receive.
    #[inline]
    pub fn remove_receive(&mut self, id: u64) -> Option<R> {
        self.receives.remove_entry(id)
    }

    /// Returns the receive `id`.
    pub fn get_receive(&self, id: u64) -> Option<&R> {
        let recent = self.receives.recent.iter().find(|entry| entry.0 == id).map(|entry| &entry.2);
        recent.or_else(|| self.receives.indexed.get(&id).map(|entry| &entry.1))
    }

    /// Returns whether any receive is posted.
    #[inline]
    pub fn has_receives(&self) -> bool {
        !(self.receives.recent.is_empty() && self.receives.indexed.is_empty())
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
    pub fn find_message(&self, pattern: &Pattern) -> Option<(u64, Envelope, &M)> {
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
                // Phases of one kind fill its queue beyond `RECENT_LENGTH`.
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
