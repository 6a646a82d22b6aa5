//! The sender's side of envelope credit: which messages may be sent, and which wait.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use crate::wire::INITIAL_SEQUENCE;
use crate::wire::routed::Selector;

/// Beyond this many, the demands without a message are forgotten. The receiver repeats those that still apply.
const MAX_DEMAND_COUNT: usize = 1024;
/// Beyond this many, the selectors of admitted messages are forgotten, except those of the last demand's window.
const MAX_ADMITTED_SELECTOR_COUNT: usize = 8192;

/// Numbers the messages to one peer and admits them in order.
///
/// A message beyond the credit is admitted only if the receiver demands it or a later one. The receiver's memory
/// therefore exceeds its limit only for a program that would otherwise deadlock.
pub struct SendCredit {
    /// The credit at the start, and beyond each demanded message.
    guaranteed_count: u64,
    /// Messages from this sequence number on wait.
    credit: u64,
    next_sequence: u64,
    /// The context and the tag of each waiting message, in order.
    waiting: VecDeque<(u64, u32)>,
    /// Each waiting message below `indexed_end` under both selectors that match it. Only a demand extends it.
    waiting_index: BTreeSet<(Selector, u64)>,
    indexed_end: u64,
    /// Demands that no waiting message has matched yet.
    demands: BTreeSet<Selector>,
    /// The credit that the last served demand has given.
    demanded_end: u64,
    /// For each selector, the last message that matches it and that a demand has admitted.
    last_admitted: BTreeMap<Selector, u64>,
}

fn list_selectors((context, tag): (u64, u32)) -> [Selector; 2] {
    [Some(tag), None].map(|tag| Selector { context, tag })
}

impl SendCredit {
    /// Creates the state toward a peer to which nothing has been sent.
    pub fn new(guaranteed_count: u64) -> Self {
        Self {
            guaranteed_count,
            credit: INITIAL_SEQUENCE + guaranteed_count,
            next_sequence: INITIAL_SEQUENCE,
            waiting: VecDeque::new(),
            waiting_index: BTreeSet::new(),
            indexed_end: 0,
            demands: BTreeSet::new(),
            demanded_end: 0,
            last_admitted: BTreeMap::new(),
        }
    }

    /// Returns the sequence number of the next message.
    #[inline]
    pub fn get_next_sequence(&self) -> u64 {
        self.next_sequence
    }

    /// Returns the first sequence number that is not admitted.
    pub(crate) fn get_credit(&self) -> u64 {
        self.credit
    }

    /// Returns whether the envelope of the message `sequence` may be sent.
    #[inline]
    pub fn is_admitted(&self, sequence: u64) -> bool {
        sequence < self.credit
    }

    /// Numbers a message with this context and tag. Returns the messages that are now admitted.
    pub fn add_message(&mut self, channel: (u64, u32)) -> Range<u64> {
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        if sequence < self.credit {
            self.record_admission(sequence, channel);
            return sequence..self.next_sequence;
        }
        self.waiting.push_back(channel);
        let demand = list_selectors(channel).into_iter().find(|selector| self.demands.remove(selector));
        demand.map_or(0..0, |_| self.serve_demand(sequence))
    }

    /// Handles a demand that the receiver made when it had the envelopes below `received_end`. Returns the messages
    /// that are now admitted.
    pub fn handle_demand(&mut self, selector: Selector, received_end: u64) -> Range<u64> {
        // A matching message is in flight. If it is not enough, the receiver repeats the demand.
        if self.last_admitted.get(&selector).is_some_and(|sequence| *sequence >= received_end) {
            return 0..0;
        }
        for sequence in self.indexed_end.max(self.credit)..self.next_sequence {
            let channel = self.waiting[(sequence - self.credit) as usize];
            self.waiting_index.extend(list_selectors(channel).map(|selector| (selector, sequence)));
        }
        self.indexed_end = self.next_sequence;
        if let Some(&(_, sequence)) = self.waiting_index.range((selector, 0)..=(selector, u64::MAX)).next() {
            return self.serve_demand(sequence);
        }
        if self.demands.len() >= MAX_DEMAND_COUNT {
            self.demands.clear();
        }
        self.demands.insert(selector);
        0..0
    }

    /// Like [`handle_demand`](Self::handle_demand), for a sender that adds no further message. If none matches, all are
    /// admitted: the receive waits for the sender to close, which follows its last envelope.
    pub fn handle_demand_in_finalize(&mut self, selector: Selector, received_end: u64) -> Range<u64> {
        let admitted = self.handle_demand(selector, received_end);
        let is_unmatched = admitted.is_empty() && self.demands.contains(&selector);
        if is_unmatched { self.raise_credit(self.next_sequence) } else { admitted }
    }

    fn serve_demand(&mut self, sequence: u64) -> Range<u64> {
        self.demanded_end = sequence + 1 + self.guaranteed_count;
        self.raise_credit(self.demanded_end)
    }

    #[inline]
    fn record_admission(&mut self, sequence: u64, channel: (u64, u32)) {
        if sequence < self.demanded_end {
            if self.last_admitted.len() >= MAX_ADMITTED_SELECTOR_COUNT {
                self.last_admitted.retain(|_, admitted| *admitted + self.guaranteed_count >= sequence);
            }
            self.last_admitted.extend(list_selectors(channel).map(|selector| (selector, sequence)));
        }
    }

    /// Returns the messages that are now admitted.
    pub fn raise_credit(&mut self, credit: u64) -> Range<u64> {
        let admitted = self.credit..credit.min(self.next_sequence);
        for sequence in admitted.clone() {
            let channel = self.waiting.pop_front().expect("each message beyond the credit waits");
            self.record_admission(sequence, channel);
            for selector in list_selectors(channel).into_iter().filter(|_| sequence < self.indexed_end) {
                self.waiting_index.remove(&(selector, sequence));
            }
        }
        self.credit = self.credit.max(credit);
        debug_assert_eq!(self.waiting.len() as u64, self.next_sequence.saturating_sub(self.credit));
        admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: u64 = INITIAL_SEQUENCE;

    #[test]
    fn demand_admits_its_first_match_with_the_guaranteed_credit_and_a_repetition_admits_nothing() {
        let mut credit = SendCredit::new(4);
        (0..100).for_each(|index| _ = credit.add_message((0, u32::from(index % 20 == 19))));
        let selector = Selector { context: 0, tag: Some(1) };
        assert_eq!(credit.handle_demand(selector, FIRST + 4), FIRST + 4..FIRST + 24);
        assert!(credit.handle_demand(selector, FIRST + 19).is_empty());
        assert_eq!(credit.handle_demand(selector, FIRST + 20), FIRST + 24..FIRST + 44);
    }

    #[test]
    fn demand_admits_nothing_until_a_message_matches_it() {
        let mut credit = SendCredit::new(4);
        (0..10).for_each(|_| _ = credit.add_message((0, 0)));
        assert!(credit.handle_demand(Selector { context: 1, tag: None }, FIRST + 4).is_empty());
        assert!(credit.add_message((0, 0)).is_empty());
        assert_eq!(credit.add_message((1, 9)), FIRST + 4..FIRST + 12);
    }
}
