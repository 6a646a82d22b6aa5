//! Matching of messages with receives, by MPI's non-overtaking rule.

use std::collections::{BTreeMap, BTreeSet};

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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

/// Posted receives of type `R` and unmatched messages of type `M`. Every operation takes logarithmic time.
///
/// The caller assigns ids, in ascending order of posting and of arrival. The lowest id matches first.
#[derive(Debug)]
pub struct Matcher<R, M> {
    receives: BTreeMap<u64, (Pattern, R)>,
    receive_index: BTreeSet<(Pattern, u64)>,
    messages: BTreeMap<u64, (Envelope, M)>,
    message_index: BTreeSet<(Pattern, u64)>,
}

impl<R, M> Default for Matcher<R, M> {
    fn default() -> Self {
        Self {
            receives: BTreeMap::new(),
            receive_index: BTreeSet::new(),
            messages: BTreeMap::new(),
            message_index: BTreeSet::new(),
        }
    }
}

fn find_lowest_id(index: &BTreeSet<(Pattern, u64)>, pattern: Pattern) -> Option<u64> {
    index.range((pattern, 0)..=(pattern, u64::MAX)).next().map(|(_, id)| *id)
}

impl<R, M> Matcher<R, M> {
    /// Adds a receive that no stored message matches.
    pub fn insert_receive(&mut self, id: u64, pattern: Pattern, receive: R) {
        self.receive_index.insert((pattern, id));
        self.receives.insert(id, (pattern, receive));
    }

    /// Returns the earliest receive that selects `envelope`.
    #[inline]
    pub fn find_receive(&self, envelope: &Envelope) -> Option<(u64, &R)> {
        // With the receives in posting order, the first one usually matches.
        let (id, (pattern, receive)) = self.receives.first_key_value()?;
        if pattern.selects_envelope(envelope) {
            return Some((*id, receive));
        }
        let patterns = envelope.list_patterns().into_iter();
        let id = patterns.filter_map(|pattern| find_lowest_id(&self.receive_index, pattern)).min()?;
        Some((id, &self.receives[&id].1))
    }

    /// Removes a receive.
    pub fn remove_receive(&mut self, id: u64) -> Option<R> {
        let (pattern, receive) = self.receives.remove(&id)?;
        self.receive_index.remove(&(pattern, id));
        Some(receive)
    }

    /// Iterates over the receives in posting order.
    pub fn iter_receives(&self) -> impl Iterator<Item = (u64, &Pattern, &R)> {
        self.receives.iter().map(|(id, (pattern, receive))| (*id, pattern, receive))
    }

    /// Adds a message that no posted receive matches.
    pub fn insert_message(&mut self, id: u64, envelope: Envelope, message: M) {
        self.message_index.extend(envelope.list_patterns().map(|pattern| (pattern, id)));
        self.messages.insert(id, (envelope, message));
    }

    /// Returns the earliest message that `pattern` selects.
    #[inline]
    pub fn find_message(&self, pattern: &Pattern) -> Option<(u64, Envelope, &M)> {
        if self.messages.is_empty() {
            return None;
        }
        let id = find_lowest_id(&self.message_index, *pattern)?;
        let (envelope, message) = &self.messages[&id];
        Some((id, *envelope, message))
    }

    /// Removes a message.
    pub fn remove_message(&mut self, id: u64) -> Option<M> {
        let (envelope, message) = self.messages.remove(&id)?;
        for pattern in envelope.list_patterns() {
            self.message_index.remove(&(pattern, id));
        }
        Some(message)
    }

    /// Iterates over the messages in arrival order.
    pub fn iter_messages(&self) -> impl Iterator<Item = (u64, &Envelope, &M)> {
        self.messages.iter().map(|(id, (envelope, message))| (*id, envelope, message))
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
            operations in collection::vec((any::<bool>(), option::of(0..3u32), 0..2u64, option::of(0..3u32)), 0..80),
        ) {
            let mut matcher = Matcher::<(), ()>::default();
            for (id, (is_receive, source, context, tag)) in (0..).zip(operations) {
                if is_receive {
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
