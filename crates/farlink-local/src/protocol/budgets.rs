//! The part of the protocol that applies the rank's budgets: envelope credit, demands, and copies of blocking sends.

use std::time::{Duration, Instant};

use farlink_proto::{Pattern, Selector};

use super::{Phase, Protocol};
use crate::outbox::{CopyProgress, PartialCopy};
use crate::record::Control;
use farlink_runtime_core::Request;

/// A blocking send is copied after this time without progress. It exceeds `STORE_DELAY`, so that a message is not
/// copied at both ranks.
const COPY_DELAY: Duration = Duration::from_millis(5);
/// While a peer has no envelope credit, demands are repeated at this interval, because a sender keeps only a limited
/// number of them. Each receive and each demand lengthens the interval by `INTERVAL_PER_DEMAND`.
const DEMAND_INTERVAL: Duration = Duration::from_millis(10);
const INTERVAL_PER_DEMAND: Duration = Duration::from_micros(5);
/// The most blocking sends that each post and each pass examine. `MPI_Bsend` returns before its send completes, so one
/// thread can leave millions of them.
const MAX_RECENT_SEND_COUNT: usize = 64;
/// The most older blocking sends that are examined in each `COPY_DELAY`.
const COPY_BATCH_SEND_COUNT: usize = 1024;

/// A send for which a thread waits, and which a copy within `send_buffer` may complete.
pub(super) struct BlockingSend {
    destination: u32,
    sequence: u64,
    request: Request,
    /// Absent until `run_copy_timers` has seen the send.
    deadline: Option<Instant>,
    copy: PartialCopy,
}

impl Protocol {
    /// Returns whether a timer of this module must be started.
    #[inline]
    pub(crate) fn has_new_budget_timer(&self) -> bool {
        (self.demand_deadline.is_none() && !self.blocked_peers.is_empty())
            || (self.copy_batch_deadline.is_none() && !self.older_blocking_sends.is_empty())
            || self.blocking_sends.iter().any(|send| send.deadline.is_none() && !send.request.is_complete())
    }

    /// Returns whether a blocking send is incomplete, and is not in a direct transfer.
    pub(super) fn has_blocking_send(&self) -> bool {
        let is_lent = |send: &BlockingSend| {
            self.peers.get(&send.destination).is_some_and(|peer| peer.outbox.is_lent(send.sequence))
        };
        self.blocking_sends.iter().any(|send| !send.request.is_complete() && !is_lent(send))
    }

    /// Runs the timers that are due, and returns the time at which the next one is.
    pub(super) fn run_budget_timers(&mut self, now: Instant) -> Option<Instant> {
        self.run_demand_timer(now);
        self.run_copy_timers(now);
        let copy_deadlines = self.blocking_sends.iter().filter_map(|send| send.deadline);
        copy_deadlines.chain(self.copy_batch_deadline).chain(self.demand_deadline).min()
    }

    /// Arranges the copy of the blocking send that was last posted to `destination`.
    pub(super) fn add_blocking_send(&mut self, destination: u32, request: Request) {
        let outbox = &mut self.peers.get_mut(&destination).expect("the send is posted").outbox;
        let (sequence, mut copy) = (outbox.get_next_sequence() - 1, PartialCopy::for_blocking_send());
        // Otherwise each of many small sends to a receiver that takes none would wait for `COPY_DELAY`.
        if !outbox.follows_waiting_copy(sequence)
            || outbox.advance_copy(sequence, &mut copy, &self.budgets) != CopyProgress::Complete
        {
            self.blocking_sends.retain(|send| !send.request.is_complete());
            if self.blocking_sends.len() == MAX_RECENT_SEND_COUNT {
                self.older_blocking_sends.push_back(self.blocking_sends.remove(0));
            }
            self.blocking_sends.push(BlockingSend { destination, sequence, request, deadline: None, copy });
        }
    }

    fn run_copy_timers(&mut self, now: Instant) {
        let mut sends = std::mem::take(&mut self.blocking_sends);
        sends.retain_mut(|send| self.run_copy_timer(send, now) != CopyProgress::Complete);
        self.blocking_sends = sends;
        if self.copy_batch_deadline.is_none_or(|deadline| now >= deadline) {
            self.copy_batch_deadline = self.run_copy_batch(now);
        }
    }

    /// Runs the timers of the next batch of `older_blocking_sends`, and returns when the following batch is due.
    fn run_copy_batch(&mut self, now: Instant) -> Option<Instant> {
        for _ in 0..self.older_blocking_sends.len().min(COPY_BATCH_SEND_COUNT) {
            let mut send = self.older_blocking_sends.pop_front()?;
            match self.run_copy_timer(&mut send, now) {
                CopyProgress::Postponed => self.older_blocking_sends.push_back(send),
                CopyProgress::Partial => {
                    self.older_blocking_sends.push_front(send);
                    return Some(now);
                }
                CopyProgress::Complete => {}
            }
        }
        (!self.older_blocking_sends.is_empty()).then(|| now + COPY_DELAY)
    }

    fn run_copy_timer(&mut self, send: &mut BlockingSend, now: Instant) -> CopyProgress {
        let Some(peer) = self.peers.get_mut(&send.destination).filter(|_| !send.request.is_complete()) else {
            return CopyProgress::Complete;
        };
        if now < *send.deadline.get_or_insert(now + COPY_DELAY) {
            return CopyProgress::Postponed;
        }
        // A completed send of a rank to itself arrives without the progress thread, so it needs its connection.
        let progress = if peer.has_connected || send.destination != self.rank {
            peer.outbox.advance_copy(send.sequence, &mut send.copy, &self.budgets)
        } else {
            CopyProgress::Postponed
        };
        send.deadline = Some(if progress == CopyProgress::Partial { now } else { now + COPY_DELAY });
        self.needs_notification |= progress == CopyProgress::Complete;
        progress
    }

    /// Gives `rank` the envelope credit that it is due.
    #[inline]
    pub(super) fn extend_envelope_credit(&mut self, rank: u32) {
        // The messages of a rank to itself are in its memory in any case, and it never waits for credit.
        let Some(peer) = self.peers.get_mut(&rank).filter(|_| rank != self.rank) else { return };
        // A round trip is short, so a window of the guaranteed credit suffices, and an idle peer reserves nothing.
        let (received_end, max_window) = (peer.next_incoming_sequence, self.budgets.get_guaranteed_credit());
        if let Some(sequence_end) = peer.envelope_credit.extend_credit(&self.budgets, received_end, max_window) {
            peer.outbox.push_control(Control::EnvelopeCredit { sequence_end });
            peer.enter_backlog(rank, &mut self.backlog);
        }
        if peer.envelope_credit.is_exhausted(received_end) {
            self.blocked_peers.insert(rank);
        } else if !self.blocked_peers.is_empty() {
            self.blocked_peers.remove(&rank);
        }
    }

    /// Demands the messages of `pattern` from the peers without credit, where they may wait behind unreceived ones.
    #[inline]
    pub(super) fn demand_messages(&mut self, pattern: &Pattern) {
        if !self.blocked_peers.is_empty() {
            let ranks = pattern.source.map_or(0..=u32::MAX, |source| source..=source);
            for rank in Vec::from_iter(self.blocked_peers.range(ranks).copied()) {
                self.queue_demand(rank, pattern);
            }
        }
    }

    /// Like `demand_messages`, but once in each interval for a probe that is repeated.
    #[inline]
    pub(super) fn demand_probed_messages(&mut self, pattern: &Pattern) {
        if !self.blocked_peers.is_empty() && self.probed_patterns.insert(*pattern) {
            self.demand_messages(pattern);
        }
    }

    pub(super) fn handle_demand(&mut self, source: u32, selector: Selector, received_end: u64) {
        let is_running = matches!(self.phase, Phase::Running);
        let credit = &mut self.schedule_peer(source).outbox.envelope_credit;
        if is_running {
            credit.handle_demand(selector, received_end);
        } else {
            credit.handle_demand_in_finalize(selector, received_end);
        }
    }

    fn queue_demand(&mut self, rank: u32, &Pattern { context, tag, .. }: &Pattern) {
        let peer = self.schedule_peer(rank);
        let (selector, received_end) = (Selector { context, tag }, peer.next_incoming_sequence);
        peer.outbox.push_control(Control::Demand { selector, received_end });
    }

    /// Gives the peers without credit what has become free, and repeats the demands.
    fn run_demand_timer(&mut self, now: Instant) {
        if self.blocked_peers.is_empty() {
            self.demand_deadline = None;
            self.probed_patterns.clear();
            return;
        }
        if now < *self.demand_deadline.get_or_insert(now + DEMAND_INTERVAL) {
            return;
        }
        // A blocking probe repeats its call, and thereby its demand.
        self.needs_notification |= !std::mem::take(&mut self.probed_patterns).is_empty();
        self.blocked_peers.clone().into_iter().for_each(|rank| self.extend_envelope_credit(rank));
        // A peer that has not read the last demands gets no further ones.
        let mut ranks = self.blocked_peers.clone();
        ranks.retain(|rank| !self.peers[rank].outbox.has_controls());
        let mut patterns = Vec::from_iter(self.inbox.iter_receives().map(|(pattern, _)| *pattern));
        let mut step_count = u32::try_from(patterns.len()).unwrap_or(u32::MAX);
        patterns.sort_unstable();
        patterns.dedup();
        for pattern in &patterns {
            for rank in ranks.range(pattern.source.map_or(0..=u32::MAX, |source| source..=source)) {
                self.queue_demand(*rank, pattern);
                step_count = step_count.saturating_add(1);
            }
        }
        self.demand_deadline = Some(now + DEMAND_INTERVAL + INTERVAL_PER_DEMAND * step_count);
    }
}
