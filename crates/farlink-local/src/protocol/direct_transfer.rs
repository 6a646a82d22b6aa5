//! The part of the protocol that ends the direct transfers of the [native channel](crate::native).
//!
//! A library may report success for a receive whose sender has died. So a receive also needs the sender's confirmation, which
//! follows the native send, or else a request after the native receive.
//!
//! A transfer that never completes fails its pair. TCP cannot take over, because the library keeps the buffers. The library
//! may need calls of both ranks, so only the time in which both poll counts: a rank asks its peer each second, and counts
//! the answers. A late answer shows a cut, after which the count restarts. So it does while the library
//! [delivers other traffic](super::library_traffic), which may precede the transfer.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Protocol;
use super::library_traffic::PairTraffic;
use crate::inbox::MessageKey;
use crate::native::DirectTransfer;
use crate::record::{ChannelControl, Control, Notice};

/// The ticks of the fallback timer between two queries, which last at least a second.
const TICKS_PER_QUERY: u64 = 500;
/// The least rate of all direct transfers of one rank, in bytes per second.
const MIN_RATE: u64 = 1 << 20;
/// Added to `failure_timeout`, for the library's retransmission timer after a cut that delays no answer.
const TIMEOUT_MARGIN: Duration = Duration::from_secs(3);
/// The longest retransmission timer of Linux's TCP.
const MAX_BACKOFF_SECONDS: u64 = 120;
/// A query is answered at this tick after its arrival. The first tick of a timer observes no polls.
const ANSWER_TICK_COUNT: u8 = 2;

struct Transfer {
    length: u64,
    /// Whether the native receive has completed.
    has_arrived: bool,
    is_confirmed: bool,
}

#[derive(Default)]
pub(super) struct PairTransfers {
    /// By their sequence number, and whether they are received.
    pending: FxHashMap<(u64, bool), Transfer>,
    /// The native receives that have completed since the last tick. It requests the confirmations that are still missing.
    unconfirmed_sequences: Vec<u64>,
    /// The ticks since a transfer has last completed, and their number at the last cut.
    tick_count: u64,
    cut_tick_count: u64,
    /// Whether this rank was polling at its query, until that is answered.
    unanswered_query: Option<bool>,
    /// The ticks since the front end has last polled, or started a transfer.
    absent_tick_count: u64,
    /// The answers at which both ranks have polled, since a transfer has last completed or a cut.
    answer_count: u64,
    traffic: PairTraffic,
    /// The ticks until the peer's query is answered, or 0.
    remaining_tick_count: u8,
}

impl PairTransfers {
    pub(super) fn needs_ticks(&self) -> bool {
        !self.pending.is_empty() || self.remaining_tick_count > 0
    }

    fn remove_transfer(&mut self, sequence: u64, is_receive: bool) -> Option<Transfer> {
        (self.tick_count, self.cut_tick_count, self.answer_count) = (0, 0, 0);
        self.traffic = PairTraffic::default();
        self.pending.remove(&(sequence, is_receive))
    }
}

impl Protocol {
    pub(super) fn record_transfer_start(&mut self, transfer: &DirectTransfer, is_receive: bool) {
        let (rank, sequence) = transfer.key;
        let transfer = Transfer { length: transfer.length as u64, has_arrived: false, is_confirmed: false };
        let transfers = &mut self.get_native_pair(rank).transfers;
        transfers.pending.insert((sequence, is_receive), transfer);
        transfers.absent_tick_count = 0;
        self.watch_native_pair(rank);
    }

    pub(super) fn handle_native_send(&mut self, transfer: &DirectTransfer) {
        let (rank, sequence) = transfer.key;
        if self.find_transfers(rank).and_then(|transfers| transfers.remove_transfer(sequence, false)).is_some() {
            let outbox = &mut self.schedule_peer(rank).outbox;
            outbox.complete_direct_send(sequence);
            outbox.push_control(Control::DirectConfirmation { sequence });
        }
    }

    /// A `length` of 0 means that fragments replace the payload. Any other wrong one leads to the timeout.
    pub(super) fn handle_native_receive(&mut self, transfer: &DirectTransfer, length: usize) {
        let (rank, sequence) = transfer.key;
        let Some(transfers) = self.find_transfers(rank) else { return };
        if length == 0 {
            transfers.remove_transfer(sequence, true);
        } else if length == transfer.length {
            transfers.unconfirmed_sequences.push(sequence);
            self.update_direct_receive(transfer.key, |transfer| transfer.has_arrived = true);
        }
    }

    pub(super) fn handle_confirmation(&mut self, key: MessageKey) {
        self.update_direct_receive(key, |transfer| transfer.is_confirmed = true);
    }

    fn update_direct_receive(&mut self, key @ (rank, sequence): MessageKey, update: impl FnOnce(&mut Transfer)) {
        let Some(transfers) = self.find_transfers(rank) else { return };
        let Some(transfer) = transfers.pending.get_mut(&(sequence, true)) else { return };
        update(transfer);
        if transfer.has_arrived && transfer.is_confirmed {
            transfers.remove_transfer(sequence, true);
            self.inbox.complete_direct_receive(key);
        }
    }

    /// Returns `None` if `rank` has failed.
    fn find_transfers(&mut self, rank: u32) -> Option<&mut PairTransfers> {
        Some(&mut self.peers.get_mut(&rank)?.native_pair.as_mut()?.transfers)
    }

    /// Returns whether an operation waits for a direct transfer. A receive that has got fragments instead does not.
    pub(crate) fn awaits_direct_transfer(&self) -> bool {
        self.peers.keys().any(|rank| self.iter_awaited_lengths(*rank).next().is_some())
    }

    /// Returns a filter for the direct receives that have had the time to complete during native calls. Only a poll shows that.
    pub(super) fn create_unobserved_filter(&self) -> impl Fn(MessageKey) -> bool {
        let min_tick_count = (1 + self.count_awaited_bytes() / MIN_RATE) * TICKS_PER_QUERY;
        move |(rank, sequence)| {
            self.peers.get(&rank).and_then(|peer| peer.native_pair.as_ref()).is_some_and(|pair| {
                pair.transfers.absent_tick_count >= min_tick_count
                    && pair.transfers.pending.contains_key(&(sequence, true))
            })
        }
    }

    /// Returns whether the next `run_transfer_tick` for `rank` may send a query or an answer.
    pub(super) fn is_query_or_answer_due(&self, rank: u32) -> bool {
        self.peers.get(&rank).and_then(|peer| peer.native_pair.as_ref()).is_some_and(|pair| {
            pair.transfers.remaining_tick_count == 1 || (pair.transfers.tick_count + 1).is_multiple_of(TICKS_PER_QUERY)
        })
    }

    pub(super) fn run_transfer_tick(&mut self, rank: u32, is_polling: bool) {
        for sequence in std::mem::take(&mut self.get_native_pair(rank).transfers.unconfirmed_sequences) {
            if self.get_native_pair(rank).transfers.pending.contains_key(&(sequence, true)) {
                self.push_channel_control(rank, ChannelControl::RequestConfirmation { sequence });
            }
        }
        let timer = &mut self.get_native_pair(rank).transfers;
        timer.absent_tick_count = if is_polling { 0 } else { timer.absent_tick_count + 1 };
        let is_answer_due = timer.remaining_tick_count == 1;
        timer.remaining_tick_count = timer.remaining_tick_count.saturating_sub(1);
        timer.tick_count += u64::from(!timer.pending.is_empty());
        if !timer.pending.is_empty() && timer.tick_count.is_multiple_of(TICKS_PER_QUERY) {
            if timer.unanswered_query.is_some() {
                (timer.cut_tick_count, timer.answer_count) = (timer.tick_count, 0);
            } else {
                timer.unanswered_query = Some(is_polling);
                self.push_channel_control(rank, ChannelControl::TransferQuery);
            }
        }
        if is_answer_due {
            let (byte_count, library_byte_count) = (self.count_awaited_bytes(), self.channel.traffic_sample.byte_count);
            self.push_channel_control(
                rank,
                ChannelControl::TransferAnswer { is_polling, byte_count, library_byte_count },
            );
        }
    }

    pub(super) fn handle_transfer_query(&mut self, source: u32) {
        self.get_native_pair(source).transfers.remaining_tick_count = ANSWER_TICK_COUNT;
        self.watch_native_pair(source);
    }

    /// The peer's own transfers have `byte_count` bytes, and may delay those with this rank.
    pub(super) fn handle_transfer_answer(
        &mut self,
        source: u32,
        is_polling: bool,
        byte_count: u64,
        library_byte_count: Option<u64>,
    ) {
        let transfer_time = Duration::from_secs(self.count_awaited_bytes().saturating_add(byte_count) / MIN_RATE);
        let timeout = self.direct_transfer_timeout.saturating_add(TIMEOUT_MARGIN + transfer_time);
        let library_byte_counts = [self.channel.traffic_sample.byte_count, library_byte_count];
        let is_awaited = self.iter_awaited_lengths(source).next().is_some();
        let timer = &mut self.get_native_pair(source).transfers;
        let have_both_polled = timer.unanswered_query.take() == Some(true) && is_polling;
        let is_behind_traffic = have_both_polled && timer.traffic.record_answer(library_byte_counts);
        timer.answer_count =
            if is_awaited && !is_behind_traffic { timer.answer_count + u64::from(have_both_polled) } else { 0 };
        // The library's timer has doubled since the stall began, also across gaps between cuts. A tick can be late.
        let backoff_seconds = (2 * timer.cut_tick_count / TICKS_PER_QUERY).min(MAX_BACKOFF_SECONDS);
        if Duration::from_secs(timer.answer_count.saturating_sub(backoff_seconds)) > timeout {
            self.add_notice(Notice { ranks: source..source + 1, observer: Some(self.rank) });
        }
    }

    fn count_awaited_bytes(&self) -> u64 {
        self.peers.keys().flat_map(|rank| self.iter_awaited_lengths(*rank)).sum()
    }

    fn iter_awaited_lengths(&self, rank: u32) -> impl Iterator<Item = u64> {
        let transfers = self.peers.get(&rank).into_iter().flat_map(|peer| &peer.native_pair);
        transfers.flat_map(|pair| &pair.transfers.pending).filter_map(move |(&(sequence, is_receive), transfer)| {
            (!is_receive || self.inbox.find_receive_memory((rank, sequence)).is_some()).then_some(transfer.length)
        })
    }
}
