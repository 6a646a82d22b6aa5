//! Messages that stay unmatched although a posted receive selects them. See `journal/bug-wildcard-waits-for-payload.md`.
//!
//! A receive from any source does not match a message before its payload is available, so a site-local message can take
//! that receive during an outage. MPI's order then holds the later messages and receives that depend on the outcome: a
//! message matches only the first receive that selects it, and only if that receive selects no earlier one of its source.

use std::collections::{BTreeMap, BTreeSet};

use super::{FoundMessage, Match, Matching, accept_message};
use crate::rank::api::{OperationId, RankEvent};
use crate::rank::pair_table::PairTable;
use crate::wire::routed::Segment;
use crate::{Envelope, Pattern};

/// The context, the tag and the source of a pattern.
type PatternKey = (u64, Option<u32>, Option<u32>);

fn create_key(&Pattern { source, context, tag }: &Pattern) -> PatternKey {
    (context, tag, source)
}

fn create_pattern(&(context, tag, source): &PatternKey) -> Pattern {
    Pattern { source, context, tag }
}

#[derive(Default)]
pub(super) struct HeldMessages {
    /// Includes the pattern of each posted receive that selects an unmatched message.
    patterns: BTreeSet<PatternKey>,
    /// The patterns whose first message of some source may have become able to match.
    candidates: BTreeSet<Pattern>,
    /// The sources that have ever had an unmatched message.
    sources: BTreeSet<u32>,
    /// The source at which the next search for an available message begins, so that each source has its turn.
    next_source: u32,
    /// The source and the id of the message that the last wildcard probe has found. Programs expect their next wildcard
    /// receive to get it.
    probed_message: Option<(u32, u64)>,
    /// By the id of an unmatched message, the id of the newest message when it first had no room.
    room_waits: BTreeMap<u64, u64>,
    /// The source at which the next search for a payload that occupies room begins. It avoids a quadratic search.
    occupying_source: u32,
    /// Whether a probe waits for a payload.
    has_waiting_probe: bool,
}

impl HeldMessages {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.patterns.is_empty()
    }

    #[inline]
    pub fn add_source(&mut self, source: u32) {
        self.sources.insert(source);
    }

    #[inline]
    pub fn record_message_removal(&mut self, id: u64) {
        self.room_waits.remove(&id);
    }

    fn add_pattern(&mut self, pattern: &Pattern) {
        self.patterns.insert(create_key(pattern));
    }

    /// Makes candidates of the first message of a channel, and of the first message of its context.
    fn add_candidates(&mut self, source: u32, context: u64, tag: u32) {
        self.candidates.extend([None, Some(tag)].map(|tag| Pattern { source: Some(source), context, tag }));
    }

    /// Records a new receive that selects a held message. It may be the receive of a successor of a source's first message.
    pub fn add_receive(&mut self, pattern: &Pattern) {
        let follows_any_tag = self.patterns.contains(&(pattern.context, None, None));
        if follows_any_tag || (pattern.tag.is_none() && !self.is_empty()) {
            self.candidates.insert(Pattern { tag: None, ..*pattern });
        }
        self.add_pattern(pattern);
    }

    /// Records that a receive with the pattern `removed` no longer precedes the receives of other patterns.
    #[inline]
    pub fn record_receive_removal(&mut self, removed: &Pattern) {
        if self.is_empty() {
            return;
        }
        let Pattern { source, context, tag } = *removed;
        for (first_tag, last_tag) in [(None, None), (tag.or(Some(0)), tag.or(Some(u32::MAX)))] {
            let patterns = self.patterns.range((context, first_tag, None)..=(context, last_tag, Some(u32::MAX)));
            let overlaps = |other: &Pattern| other != removed && source.zip(other.source).is_none_or(|(a, b)| a == b);
            self.candidates.extend(patterns.map(create_pattern).filter(overlaps));
        }
    }
}

impl Matching {
    /// Returns whether a receive with `pattern`, which names no source, may match `message`. It may request a deferred payload.
    fn is_payload_available(&mut self, pairs: &mut PairTable, pattern: &Pattern, message: FoundMessage) -> bool {
        let (_, Envelope { source, .. }, sequence) = message;
        let Some(pair) = pairs.get_pair(source) else { return false };
        let is_available = pair.inbound.has_payload(sequence).or_else(|| {
            pairs.update_pair(source, |pair, resources| pair.inbound.fetch_deferred_payload(resources, sequence))?
        });
        is_available.unwrap_or_else(|| !self.awaits_room(pairs, pattern, message))
    }

    /// Returns whether a receive with `pattern` leaves a message without room for a stored one, whose match makes room. That
    /// one must come over the same link, and must have arrived before this wait began, so that a stream cannot prolong it.
    fn awaits_room(&mut self, pairs: &PairTable, pattern: &Pattern, (id, envelope, _): FoundMessage) -> bool {
        let last_id = *self.held.room_waits.entry(id).or_insert(self.next_message_id);
        let site = pairs.get_pair(envelope.source).map(|pair| pair.site);
        let start = self.held.occupying_source;
        let mut sources = pairs.iter_pairs_from(start).filter(|(_, pair)| Some(pair.site) == site);
        let occupying = sources.find(|(source, pair)| {
            self.find_first_message(pattern, *source)
                .is_some_and(|(id, _, sequence)| id <= last_id && pair.inbound.has_payload(sequence).is_some())
        });
        occupying.inspect(|(source, _)| self.held.occupying_source = *source).is_some()
    }

    /// Returns whether a complete message of another tag waits for the match of `message`, and has a receive besides
    /// `receive_id`, which would take `message`.
    fn blocks_successor(&mut self, pairs: &PairTable, receive_id: u64, (_, envelope, sequence): FoundMessage) -> bool {
        let Some(pair) = pairs.get_pair(envelope.source) else { return false };
        let mut checked_tag = envelope.tag;
        let patterns =
            [None, Some(envelope.source)].map(|source| Pattern { source, context: envelope.context, tag: None });
        patterns.iter().any(|pattern| self.matcher.has_receive_with_pattern(pattern))
            && self.matcher.iter_receives().nth(1).is_some()
            && pair.inbound.iter_complete_successors(sequence).any(|successor| {
                successor.context == envelope.context
                    && successor.tag != envelope.tag
                    && std::mem::replace(&mut checked_tag, successor.tag) != successor.tag
                    && self.matcher.find_receive(successor).is_some_and(|(_, request)| request.pattern.tag.is_none())
                    && self
                        .matcher
                        .iter_receives()
                        .any(|(id, _, request)| id != receive_id && request.pattern.selects_envelope(successor))
            })
    }

    /// Returns whether a posted receive or a probe may wait for a payload.
    #[inline]
    pub fn awaits_payloads(&self) -> bool {
        !self.held.is_empty() || self.held.has_waiting_probe
    }

    /// Returns whether `pattern` selects a message that is unmatched and not early.
    pub fn selects_message(&mut self, pattern: &Pattern) -> bool {
        self.matcher.find_message(pattern).is_some()
    }

    /// Returns whether a probe with `pattern`, which names no source, would find only messages without their payloads.
    /// [`RankEvent::ProbeChanged`] precedes each change of the result.
    pub fn lacks_payloads(&mut self, pairs: &mut PairTable, pattern: &Pattern) -> bool {
        let message = self.find_available_message(pairs, pattern);
        message.inspect(|message| self.record_probe(pattern, message));
        let is_waiting = message.is_none() && self.selects_message(pattern);
        self.held.has_waiting_probe |= is_waiting;
        is_waiting
    }

    pub(super) fn record_probe(&mut self, pattern: &Pattern, (id, envelope, _): &FoundMessage) {
        if pattern.source.is_none() {
            self.held.probed_message = Some((envelope.source, *id));
        }
    }

    /// Records that a new message stays unmatched although a posted receive selects it.
    pub(super) fn hold_message(&mut self, &Envelope { source, context, tag, .. }: &Envelope) {
        for (source, tag) in [(None, None), (None, Some(tag)), (Some(source), None), (Some(source), Some(tag))] {
            let pattern = Pattern { source, context, tag };
            if self.matcher.has_receive_with_pattern(&pattern) {
                self.held.add_pattern(&pattern);
            }
        }
        self.held.add_candidates(source, context, tag);
    }

    /// Records that the payload of `segment` is about to be stored or deferred.
    pub fn record_segment(&mut self, source: u32, segment: &Segment) {
        self.held.add_candidates(source, segment.class.context, segment.tag);
    }

    /// Makes the next calls of [`poll_held_match`](Self::poll_held_match) examine every held message.
    pub fn retry_held_messages(&mut self) {
        self.held.candidates.extend(self.held.patterns.iter().map(create_pattern));
    }

    /// Makes a probe that waits for a payload repeat its call.
    pub fn wake_probe(&mut self, pairs: &mut PairTable) {
        if std::mem::take(&mut self.held.has_waiting_probe) {
            pairs.resources.events.push_back(RankEvent::ProbeChanged);
        }
    }

    /// Returns the next match of a held message.
    #[inline]
    pub fn poll_held_match(&mut self, pairs: &mut PairTable) -> Option<Match> {
        while let Some(pattern) = self.held.candidates.pop_first() {
            let can_match = |matching: &mut Self, message: FoundMessage| {
                let Some((receive_id, request)) = matching.matcher.find_receive(&message.1) else { return false };
                let pattern = request.pattern;
                matching.find_first_message(&pattern, message.1.source) == Some(message)
                    && (pattern.source.is_some()
                        || matching.blocks_successor(pairs, receive_id, message)
                        || matching.is_payload_available(pairs, &pattern, message))
            };
            if let Some(message) = self.search_sources(&pattern, can_match) {
                self.held.candidates.insert(pattern);
                if let Some(found) = self.match_held_message(pairs, message) {
                    return Some(found);
                }
            } else if !self.selects_message(&pattern) || !self.matcher.has_receive_with_pattern(&pattern) {
                self.held.patterns.remove(&create_key(&pattern));
            }
        }
        None
    }

    /// If the first message that `pattern` selects is held, decides it or a predecessor without regard to payloads.
    /// Returns the match, or `Some(None)` if its receive has failed.
    pub fn force_match(&mut self, pairs: &mut PairTable, pattern: &Pattern) -> Option<Option<Match>> {
        if self.held.is_empty() {
            return None;
        }
        let mut message = self.find_message(pattern)?;
        loop {
            let pattern = self.matcher.find_receive(&message.1)?.1.pattern;
            let first = self.find_first_message(&pattern, message.1.source).expect("the receive selects `message`");
            if std::mem::replace(&mut message, first) == first {
                return Some(self.match_held_message(pairs, message));
            }
        }
    }

    /// Gives `message` to the first receive that selects it. If that receive fails, the message remains.
    fn match_held_message(&mut self, pairs: &mut PairTable, (id, envelope, sequence): FoundMessage) -> Option<Match> {
        let Envelope { source, context, tag, .. } = envelope;
        self.held.add_candidates(source, context, tag);
        let operation = OperationId(self.matcher.find_receive(&envelope).expect("the message is held").0);
        let request = self.remove_receive(operation).expect("the receive is posted");
        let pattern = request.pattern;
        let buffer = accept_message((operation, request), envelope, &mut pairs.resources.events);
        if buffer.is_some() {
            self.remove_message(id, source, sequence);
        }
        if !self.selects_message(&pattern) || !self.matcher.has_receive_with_pattern(&pattern) {
            self.held.patterns.remove(&create_key(&pattern));
        } else if pairs.has_deferred_messages() {
            // A message of another source may have waited for this one's room.
            self.held.candidates.insert(pattern);
        }
        self.wake_probe(pairs);
        Some(Match { source, sequence, operation, buffer: buffer? })
    }

    /// Returns the message that a new receive with `pattern` matches at once.
    #[inline]
    pub(super) fn find_available_message(&mut self, pairs: &mut PairTable, pattern: &Pattern) -> Option<FoundMessage> {
        let is_held = |matching: &mut Self, message: FoundMessage| {
            !matching.held.is_empty() && matching.matcher.find_receive(&message.1).is_some()
        };
        let message = if pattern.source.is_some() {
            self.find_message(pattern).filter(|message| !is_held(self, *message))
        } else if !self.held.is_empty() && self.matcher.has_receive_with_pattern(pattern) {
            None
        } else {
            let probed = self.held.probed_message.and_then(|(source, id)| {
                self.find_first_message(pattern, source).filter(|message| message.0 == id && !is_held(self, *message))
            });
            probed.or_else(|| {
                self.search_sources(pattern, |matching, message| {
                    !is_held(matching, message) && matching.is_payload_available(pairs, pattern, message)
                })
            })
        };
        message.or_else(|| {
            let has_predecessor = |envelope: &Envelope| {
                self.matcher.find_receive(envelope).is_some()
                    || self.matcher.find_message(&Pattern { source: Some(envelope.source), ..*pattern }).is_some()
            };
            self.early.probe_message(pattern, has_predecessor, &mut pairs.resources.events)
        })
    }

    /// Of each source's first message that `pattern` selects, returns one that `is_accepted`: the oldest, or else by turns.
    #[inline]
    fn search_sources(
        &mut self,
        pattern: &Pattern,
        mut is_accepted: impl FnMut(&mut Self, FoundMessage) -> bool,
    ) -> Option<FoundMessage> {
        let oldest = self.find_message(pattern)?;
        if is_accepted(self, oldest) {
            return Some(oldest);
        } else if pattern.source.is_some() {
            return None;
        }
        let (sources, start) = (std::mem::take(&mut self.held.sources), self.held.next_source);
        let message = sources.range(start..).chain(sources.range(..start)).find_map(|source| {
            self.find_first_message(pattern, *source)
                .filter(|message| *message != oldest && is_accepted(self, *message))
        });
        self.held.sources = sources;
        message.inspect(|(_, envelope, _)| self.held.next_source = envelope.source + 1)
    }

    #[inline]
    pub(super) fn find_message(&mut self, pattern: &Pattern) -> Option<FoundMessage> {
        self.matcher.find_message(pattern).map(|(id, envelope, sequence)| (id, envelope, *sequence))
    }

    pub(super) fn find_first_message(&mut self, pattern: &Pattern, source: u32) -> Option<FoundMessage> {
        self.find_message(&Pattern { source: Some(source), ..*pattern })
    }
}
