//! The part of the protocol that ends the direct transfers of the [native channel](crate::native).
//!
//! A library may report success for a receive whose sender has died. So a receive also needs the sender's confirmation, which
//! follows the native send, or else a request after the native receive.
//!
//! A transfer that never completes fails its pair. TCP cannot take over, because the library keeps the buffers. The library
//! shows no partial progress, and may need calls of both ranks, so a rank asks its peer each second. A tick is *served* if this
//! rank has polled, which alone shows a completion, and if the peer has polled or [waited](NativeLoad::is_waiting). The
//! timeout starts once the served ticks suffice for all that may precede the transfer, and counts each second with one.
//! A late answer shows a cut, after which both counts restart.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Protocol;
use crate::inbox::MessageKey;
use crate::native::{DirectTransfer, NativeLoad};
use crate::record::{ChannelControl, Control, Notice};

/// The ticks of the fallback timer between two queries, which last at least a second.
const TICKS_PER_QUERY: u64 = 500;
/// The least rate of all native transfers of one rank, in bytes per `TICKS_PER_QUERY` served ticks.
const MIN_RATE: u64 = 1 << 20;
/// Served ticks for short native messages, and for the library's retransmission timer after a cut that delays no answer.
const MARGIN_TICK_COUNT: u64 = 3 * TICKS_PER_QUERY;
/// The longest retransmission timer of Linux's TCP.
const MAX_BACKOFF_SECONDS: u64 = 120;
/// The ticks for which a rank measures its service after a query, so that it can answer the next one.
const MEASURED_TICK_COUNT: u64 = 2 * TICKS_PER_QUERY;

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
    /// The ticks with a poll since this rank's last query.
    polled_tick_count: u64,
    /// The `polled_tick_count` before that query, until it is answered.
    unanswered_query: Option<u64>,
    /// The ticks since the front end has last polled, or started a transfer.
    absent_tick_count: u64,
    stall: Stall,
    /// The ticks with a poll or a wait since this rank's last answer.
    active_tick_count: u64,
    /// The rest of `MEASURED_TICK_COUNT`.
    remaining_tick_count: u64,
}

/// The time since a transfer has last completed, or since a cut.
#[derive(Default)]
struct Stall {
    served_tick_count: u64,
    /// The part of the timeout that has passed.
    timeout_seconds: u64,
}

impl PairTransfers {
    pub(super) fn needs_ticks(&self) -> bool {
        !self.pending.is_empty() || self.remaining_tick_count > 0
    }

    fn remove_transfer(&mut self, sequence: u64, is_receive: bool) -> Option<Transfer> {
        (self.tick_count, self.cut_tick_count, self.stall) = (0, 0, Stall::default());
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

    pub(super) fn run_transfer_tick(&mut self, rank: u32, is_polling: bool, has_polled: bool) {
        for sequence in std::mem::take(&mut self.get_native_pair(rank).transfers.unconfirmed_sequences) {
            if self.get_native_pair(rank).transfers.pending.contains_key(&(sequence, true)) {
                self.push_channel_control(rank, ChannelControl::RequestConfirmation { sequence });
            }
        }
        // The peer still waits for its native receive while the fragments that replace it are queued.
        let is_waiting = self.channel.load.is_waiting && !self.get_peer(rank).outbox.has_queued_fragments();
        let timer = &mut self.get_native_pair(rank).transfers;
        timer.absent_tick_count = if is_polling { 0 } else { timer.absent_tick_count + 1 };
        timer.polled_tick_count += u64::from(has_polled);
        timer.active_tick_count += u64::from(has_polled || is_waiting);
        timer.remaining_tick_count = timer.remaining_tick_count.saturating_sub(1);
        timer.tick_count += u64::from(!timer.pending.is_empty());
        if !timer.pending.is_empty() && timer.tick_count.is_multiple_of(TICKS_PER_QUERY) {
            let polled_tick_count = std::mem::take(&mut timer.polled_tick_count);
            if timer.unanswered_query.is_some() {
                (timer.cut_tick_count, timer.stall) = (timer.tick_count, Stall::default());
            } else {
                timer.unanswered_query = Some(polled_tick_count);
                self.push_channel_control(rank, ChannelControl::TransferQuery);
            }
        }
    }

    pub(super) fn handle_transfer_query(&mut self, source: u32) {
        let byte_count = self.count_preceding_bytes();
        let timer = &mut self.get_native_pair(source).transfers;
        timer.remaining_tick_count = MEASURED_TICK_COUNT;
        let active_tick_count = std::mem::take(&mut timer.active_tick_count);
        self.push_channel_control(source, ChannelControl::TransferAnswer { active_tick_count, byte_count });
        self.watch_native_pair(source);
    }

    /// The peer's own transfers have `byte_count` bytes, and may delay those with this rank.
    pub(super) fn handle_transfer_answer(&mut self, source: u32, active_tick_count: u64, byte_count: u64) {
        let byte_count = self.count_preceding_bytes().saturating_add(byte_count);
        let required_tick_count = MARGIN_TICK_COUNT + byte_count / (MIN_RATE / TICKS_PER_QUERY);
        let (timeout, is_awaited) = (self.get_failure_timeout(), self.iter_awaited_lengths(source).next().is_some());
        let timer = &mut self.get_native_pair(source).transfers;
        let served_tick_count = timer.unanswered_query.take().unwrap_or(0).min(active_tick_count).min(TICKS_PER_QUERY);
        let stall = &mut timer.stall;
        stall.served_tick_count = if is_awaited { stall.served_tick_count + served_tick_count } else { 0 };
        let is_overdue = stall.served_tick_count > required_tick_count;
        stall.timeout_seconds = if is_overdue { stall.timeout_seconds + u64::from(served_tick_count > 0) } else { 0 };
        // The library's timer has doubled since the stall began, also across gaps between cuts. A tick can be late.
        let backoff_seconds = (2 * timer.cut_tick_count / TICKS_PER_QUERY).min(MAX_BACKOFF_SECONDS);
        if Duration::from_secs(stall.timeout_seconds.saturating_sub(backoff_seconds)) > timeout {
            self.exclude_rank(source);
        }
    }

    pub(crate) fn set_native_load(&mut self, load: NativeLoad) {
        self.channel.load = load;
    }

    pub(crate) fn exclude_own_rank(&mut self) {
        self.exclude_rank(self.rank);
    }

    fn exclude_rank(&mut self, rank: u32) {
        self.add_notice(Notice { ranks: rank..rank + 1, observer: Some(self.rank) });
    }

    /// Returns the bytes of this rank that the library may move before those of any one direct transfer.
    fn count_preceding_bytes(&self) -> u64 {
        self.count_awaited_bytes().saturating_add(self.channel.load.byte_count)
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
