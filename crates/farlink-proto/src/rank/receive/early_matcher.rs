//! The unmatched early messages of all peers, and the conditions under which a receive or a probe may have one.
//!
//! An early message matches only the receive that it would match after all its predecessors. Otherwise it is held until
//! those arrive, and the sender is asked for them.

use std::collections::{BTreeMap, VecDeque};

use crate::defect::Defect;
use crate::rank::api::RankEvent;
use crate::wire::routed::{Notice, Overtaking, Selector};
use crate::{Envelope, Matcher, Pattern};

/// A source and a sequence number.
type MessageKey = (u32, u64);
/// Holds each message's sequence number and header, and no receives.
type Messages = Matcher<(), (u64, Box<Overtaking>)>;

/// An early message that a receive or a probe has shown to the program.
struct Observation {
    sequence: u64,
    overtaking: Overtaking,
    /// For each selector of an inquiry, the envelopes that must arrive: those below this sequence number. It is `None` once
    /// they have.
    awaited_ends: BTreeMap<Selector, Option<u64>>,
}

#[derive(Default)]
pub(crate) struct EarlyMatcher {
    messages: Messages,
    ids: BTreeMap<MessageKey, u64>,
    /// By source, the last observed message, until it is promoted.
    observed: BTreeMap<u32, Observation>,
    /// The inquiries that wait for their pairs, with their destinations.
    inquiries: Vec<(u32, Notice)>,
    /// The messages whose predecessors are needed.
    requests: Vec<MessageKey>,
}

fn may_select_predecessor(pattern: &Pattern, overtaking: &Overtaking) -> bool {
    pattern.tag.is_none() && overtaking.overlaps_pattern(pattern) && !Defect::OvertakeAtWildcard.is_active()
}

fn find_first_sequence(messages: &mut Messages, pattern: &Pattern, source: u32) -> Option<u64> {
    messages.find_message(&Pattern { source: Some(source), ..*pattern }).map(|(.., (sequence, _))| *sequence)
}

impl EarlyMatcher {
    pub fn insert_message(&mut self, id: u64, envelope: Envelope, sequence: u64, overtaking: Box<Overtaking>) {
        self.messages.insert_message(id, envelope, (sequence, overtaking));
        self.ids.insert((envelope.source, sequence), id);
    }

    pub fn inspect_queues(&self, queues: &mut crate::waits::MessageQueues) {
        queues.add_matcher(&self.messages);
    }

    /// Returns whether the message was present.
    #[inline]
    pub fn remove_message(&mut self, source: u32, sequence: u64) -> bool {
        self.ids.remove(&(source, sequence)).and_then(|id| self.messages.remove_message(id)).is_some()
    }

    pub fn remove_sources(&mut self, is_selected: impl Fn(u32) -> bool) {
        for (_, id) in self.ids.extract_if(.., |(source, _), _| is_selected(*source)) {
            self.messages.remove_message(id);
        }
        self.observed.retain(|source, _| !is_selected(*source));
    }

    /// Returns whether an early message that has just arrived may match the first receive that selects it, which has `pattern`.
    /// `has_predecessor` is whether that receive selects an unmatched message of the same source that is not early.
    pub fn check_new_message(
        &mut self,
        pattern: &Pattern,
        key: MessageKey,
        overtaking: &Overtaking,
        has_predecessor: bool,
    ) -> bool {
        let is_held = has_predecessor
            || may_select_predecessor(pattern, overtaking)
            || find_first_sequence(&mut self.messages, pattern, key.0).is_some();
        self.requests.extend(is_held.then_some(key));
        !is_held
    }

    /// Returns the id, the envelope and the sequence number of the early message that a new receive with `pattern` may match.
    /// `has_predecessor` is whether a posted receive or an unmatched message has precedence over an envelope.
    #[inline]
    pub fn probe_message(
        &mut self,
        pattern: &Pattern,
        has_predecessor: impl FnOnce(&Envelope) -> bool,
        events: &mut VecDeque<RankEvent>,
    ) -> Option<(u64, Envelope, u64)> {
        let (id, envelope, (sequence, overtaking)) = self.messages.find_message(pattern)?;
        let key = (envelope.source, *sequence);
        if may_select_predecessor(pattern, overtaking) || has_predecessor(&envelope) {
            self.requests.push(key);
            return None;
        }
        let overtaking = overtaking.clone();
        self.record_observation(key, &overtaking, events);
        Some((id, envelope, key.1))
    }

    /// Records that the program sees an early message. A probe that has found nothing must then be repeated.
    pub fn record_observation(
        &mut self,
        (source, sequence): MessageKey,
        overtaking: &Overtaking,
        events: &mut VecDeque<RankEvent>,
    ) {
        if self.observed.get(&source).is_none_or(|observation| observation.sequence < sequence) {
            let (overtaking, awaited_ends) = (overtaking.clone(), BTreeMap::new());
            self.observed.insert(source, Observation { sequence, overtaking, awaited_ends });
            events.push_back(RankEvent::ProbeChanged);
        }
    }

    /// Records that the envelopes of `source` below `received_end` have been passed to matching.
    pub fn record_arrivals(&mut self, source: u32, received_end: u64, events: &mut VecDeque<RankEvent>) {
        let Some(observation) = self.observed.get_mut(&source) else { return };
        let arrived = observation.awaited_ends.values_mut().filter_map(|end| end.take_if(|end| *end <= received_end));
        let mut has_changed = arrived.count() > 0;
        if observation.sequence < received_end {
            has_changed = self.observed.remove(&source).is_some();
        }
        events.extend(has_changed.then_some(RankEvent::ProbeChanged));
    }

    /// Records a [`Notice::InquiryAnswer`] about the message `key`. It takes effect in the next `record_arrivals`.
    pub fn record_answer(&mut self, (source, sequence): MessageKey, selector: Selector, selected_end: u64) {
        if let Some(observation) = self.observed.get_mut(&source).filter(|observation| observation.sequence == sequence)
            && let Some(Some(end)) = observation.awaited_ends.get_mut(&selector)
        {
            *end = selected_end.min(*end);
        }
    }

    /// Returns whether `pattern` may select a message that precedes an observed one and cannot match yet, and requests it.
    pub fn request_observed_gaps(&mut self, pattern: &Pattern) -> bool {
        let (selector, mut has_gap) = (Selector::from_pattern(pattern), false);
        let sources = pattern.source.map_or(0..=u32::MAX, |source| source..=source);
        for (&source, observation) in self.observed.range_mut(sources) {
            let end = observation.sequence;
            if find_first_sequence(&mut self.messages, pattern, source).is_some_and(|sequence| sequence < end) {
                self.requests.push((source, end));
                has_gap = true;
            } else if observation.overtaking.overlaps_pattern(pattern) {
                let awaited_end = observation.awaited_ends.entry(selector).or_insert_with(|| {
                    self.inquiries.push((source, Notice::Inquiry { selector, end }));
                    Some(u64::MAX)
                });
                has_gap |= awaited_end.is_some();
            }
        }
        has_gap
    }

    /// Returns a source, and a [`Notice::Inquiry`] for it.
    #[inline]
    pub fn poll_inquiry(&mut self) -> Option<(u32, Notice)> {
        self.inquiries.pop()
    }

    /// Returns a source, and the sequence number below which its envelopes are needed.
    #[inline]
    pub fn poll_request(&mut self) -> Option<MessageKey> {
        self.requests.pop()
    }
}
