//! When a send completes by a copy of its data, before its acknowledgment.

use std::collections::VecDeque;

use super::source::{CopyTask, Source};
use super::{MAX_COPYING_BACKLOG, Message, Outbound};
use crate::rank::api::SendMode;
use crate::rank::pair_table::PairTable;
use crate::rank::resources::{PairResources, SMALL_MESSAGE_LENGTH};
use crate::rank::task::{MIN_TASK_LENGTH, Work};

/// After the last chunk is transmitted, an unacknowledged remainder up to this length is copied, which completes
/// the send half a round trip before the acknowledgment could.
pub(super) const COPIED_TAIL_LENGTH: u64 = 16 << 20;

/// At the end of a long transfer, a rank's copies take at most this many bytes. Beyond the idle buffers of the pool, their
/// page faults take longer than the acknowledgments.
const MAX_FINAL_COPY_BYTES: u64 = 12 << 20;

/// The transmitted messages whose copies wait for the end of the pair's backlog. In a long transfer their
/// acknowledgments come first, which saves a pass over every byte.
#[derive(Default)]
pub(super) struct PostponedCopies {
    /// Sequence numbers and lengths, in the order of transmission.
    messages: VecDeque<(u64, u64)>,
    total_length: u64,
    /// Whether the backlog has outlasted an acknowledgment. The link then limits the pair, and only the copies of the last
    /// half round trip complete anything sooner than its receiver does.
    is_transfer_long: bool,
}

impl Message {
    /// Completes the send by copying the unacknowledged data, if it is at most `limit` and fits the budget.
    pub(super) fn try_buffer(&mut self, resources: &mut PairResources, limit: u64) {
        if self.charge.is_some() || self.mode == SendMode::Synchronous {
            return;
        }
        let range = self.unacknowledged.get_ranges().first().map_or(self.length, |range| range.start)..self.length;
        let retained = self
            .pipeline
            .as_ref()
            .and_then(|pipeline| pipeline.collect_pieces(self.unacknowledged.get_ranges().iter()));
        let length = if retained.is_some() { 0 } else { range.end - range.start };
        let (budgets, is_blocking) = (&resources.budgets, self.mode == SendMode::Blocking);
        // Deferred fields can fill the rest of the budget for as long as the receiver leaves them.
        let may_use_reserve = is_blocking || (length <= SMALL_MESSAGE_LENGTH && self.is_inline);
        let is_in_flight = is_blocking && !self.is_inline && self.transmitted_end == self.length;
        self.charge = (is_in_flight.then(|| budgets.try_charge_copy_in_flight(length)).flatten())
            .or_else(|| (length <= limit).then(|| budgets.try_charge_copy(length, may_use_reserve)).flatten());
        if self.charge.is_none() {
            if is_blocking {
                resources.uncopied_sends.insert(self.id);
                resources.failed_copy_bytes = budgets.get_base_copied_bytes();
            }
            return;
        }
        if let Some(pieces) = retained {
            self.replace_source(resources, Source::Pieces(pieces.into()));
        } else if length < MIN_TASK_LENGTH {
            self.replace_source(resources, self.source.copy_range(&self.class.layout, range));
        } else {
            let (source, layout) = (self.source.clone(), self.class.layout.clone());
            let copy = CopyTask { id: self.id, source, layout, range, pieces: Vec::new() };
            resources.tasks.push_back(Work::Copy(copy).into());
        }
    }
}

impl Outbound {
    /// Handles the transmission of the last chunk of the message `sequence`.
    pub(super) fn record_last_chunk(&mut self, resources: &mut PairResources, sequence: u64) {
        let message = self.messages.get_mut(&sequence).expect("a transmitted message is outstanding");
        let (is_backlogged, postponed) = (self.backlog > MAX_COPYING_BACKLOG, &mut self.postponed_copies);
        match (message.mode, &mut message.charge) {
            (SendMode::Blocking, Some(charge)) if !message.is_inline => charge.try_move_in_flight(),
            (SendMode::Synchronous, _) | (_, Some(_)) => {}
            _ if is_backlogged && message.length <= SMALL_MESSAGE_LENGTH => {}
            (SendMode::Standard, None) if is_backlogged || postponed.is_transfer_long => {
                let length = message.length.min(COPIED_TAIL_LENGTH);
                postponed.messages.push_back((sequence, length));
                postponed.total_length += length;
                if postponed.is_transfer_long && 2 * self.backlog <= postponed.total_length {
                    let limit = MAX_FINAL_COPY_BYTES.saturating_sub(resources.budgets.get_copied_bytes());
                    message.try_buffer(resources, limit);
                }
            }
            _ => message.try_buffer(resources, COPIED_TAIL_LENGTH),
        }
    }

    /// Starts the postponed copies that exceed twice the backlog, so that they are spread over its last half round trip.
    pub(super) fn start_postponed_copies(&mut self, resources: &mut PairResources) {
        let PostponedCopies { messages, total_length, is_transfer_long } = &mut self.postponed_copies;
        while let Some(&(sequence, length)) = messages.front() {
            match self.messages.get_mut(&sequence) {
                Some(_) if *is_transfer_long => break,
                Some(_) if *total_length <= 2 * self.backlog.saturating_sub(MAX_COPYING_BACKLOG) => break,
                Some(message) => message.try_buffer(resources, COPIED_TAIL_LENGTH),
                None => *is_transfer_long = true,
            }
            messages.pop_front();
            *total_length -= length;
        }
        if self.backlog == 0 {
            self.postponed_copies = PostponedCopies::default();
        }
    }

    /// Repeats the attempt to copy the blocking send `sequence`, unless its receiver has begun to acknowledge the payload.
    pub fn retry_copy(&mut self, resources: &mut PairResources, sequence: u64) {
        self.update_message(resources, sequence, |message, resources| {
            if message.unacknowledged.get_ranges().first().is_none_or(|range| range.start == 0) {
                message.try_buffer(resources, u64::MAX);
            }
        });
    }
}

impl PairTable {
    /// Copies the first waiting blocking sends once `send_buffer` has room, so that their callers need not wait for a round trip.
    pub fn resume_copies(&mut self) {
        while !self.resources.uncopied_sends.is_empty()
            && self.resources.budgets.has_room_for_copies(self.resources.failed_copy_bytes)
            && let Some((peer, sequence)) = self.resources.uncopied_sends.pop_first()
        {
            self.update_pair(peer, |pair, resources| pair.outbound.retry_copy(resources, sequence));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use farlink_config::Job;

    use crate::MessageBudgets;
    use crate::rank::identity::Identity;
    use crate::wire::hop::LinkReport;

    /// Returns the MiB that a blocking sender can have in flight on a link of `gigabits_per_second` and 45 ms.
    fn measure_window(send_buffer: Option<u64>, gigabits_per_second: u64) -> u64 {
        let budgets = MessageBudgets::for_site(&Job { send_buffer, ..Job::clone(&Identity::for_test(0).job) }, 0);
        let (capacity, base_round_trip_time) = (gigabits_per_second * 125_000_000, Duration::from_millis(45));
        budgets.follow_link(&LinkReport { capacity, base_round_trip_time, ..LinkReport::default() });
        let mut charges = Vec::new();
        while let Some(mut charge) = budgets.try_charge_copy((1 << 20) - 512, true) {
            charge.try_move_in_flight();
            charges.push(charge);
        }
        let byte_count = budgets.get_copied_bytes();
        drop(charges);
        assert_eq!(budgets.get_copied_bytes(), 0);
        byte_count >> 20
    }

    #[test]
    fn default_send_buffer_follows_the_link_and_a_given_one_is_a_bound() {
        assert_eq!([1, 10, 25, 400].map(|rate| measure_window(None, rate)), [64, 64, 204, 1024]);
        assert_eq!([8, 64].map(|size| measure_window(Some(size << 20), 100)), [8, 64]);
    }
}
