//! The budgets that the wide-area path and the local path of a rank share, and the receiver's side of envelope credit.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use farlink_config::Job;

use super::api::{Error, OUTSTANDING_SEND_LIMIT};
use super::receive::inbound::{MIN_GUARANTEED_CREDIT, get_envelope_limit, get_guaranteed_credit};
use super::receive::receive_budget::ReceiveBudget;
use super::resources::fits_budget;
use crate::defect::Defect;
use crate::wire::INITIAL_SEQUENCE;
use crate::wire::hop::LinkReport;
use crate::wire::pool::PooledBuffer;

/// The charge against the send budget for the state of one message.
const MESSAGE_OVERHEAD: u64 = 512;
/// The size of a block of a [`CopyReservation`].
const RESERVATION_SIZE: u64 = 64 << 10;
/// A blocking send that has not fitted `send_buffer` is copied once one part in this many is free.
const RESUMPTION_DIVISOR: u64 = 16;
/// The memory of an unmatched message without its payload: its entries in the tables and indexes of matching and storage.
const ENVELOPE_MEMORY: u64 = 320;
/// Unmatched envelopes and payloads together exceed `receive_buffer` by at most one part in this many.
const EXCESS_MEMORY_DIVISOR: u64 = 6;
/// A peer's window is at most this multiple of the envelopes that it has sent, so one that sends few reserves few.
const WINDOW_GROWTH_FACTOR: u64 = 64;
/// Unused credit beyond the guaranteed credit is at most one part in this many of the envelope limit. It cannot be revoked,
/// so idle peers would otherwise keep the limit from those that send.
const UNUSED_CREDIT_DIVISOR: u64 = 4;

/// The use of `send_buffer`, `receive_buffer`, the envelope limit and [`OUTSTANDING_SEND_LIMIT`] by all peers of one rank.
pub struct MessageBudgets {
    /// The use of `receive_buffer`.
    pub receive_budget: ReceiveBudget,
    send_buffer: u64,
    copied_bytes: AtomicU64,
    /// The copies of transmitted blocking sends that do not count in `copied_bytes`, their current limit, and its maximum.
    in_flight_bytes: AtomicU64,
    in_flight_limit: AtomicU64,
    max_in_flight_limit: u64,
    envelope_limit: u64,
    guaranteed_credit: u64,
    /// The sum of [`ReceiveCredit::charge`].
    charged_envelope_count: AtomicU64,
    /// The sum of [`ReceiveCredit::unused_count`].
    unused_credit_count: AtomicU64,
    /// The number of [`OutstandingSend`] values, and that of the wide-area path's sends, which only its engine writes.
    outstanding_send_count: AtomicUsize,
    wide_area_send_count: AtomicUsize,
}

impl MessageBudgets {
    /// Creates the unused budgets of a rank of `job`.
    pub fn new(job: &Job) -> Arc<Self> {
        Arc::new(Self::create_fixed_budgets(job))
    }

    /// Like `new`, for a rank of `site` whose `send_buffer` may follow its links.
    pub(crate) fn for_site(job: &Job, site: usize) -> Arc<Self> {
        let max_in_flight_limit = job.get_max_send_buffer(site) - job.get_base_send_buffer();
        Arc::new(Self { max_in_flight_limit, ..Self::create_fixed_budgets(job) })
    }

    fn create_fixed_budgets(job: &Job) -> Self {
        let capacity = if Defect::IgnoreReceiveBudget.is_active() { u64::MAX } else { job.receive_buffer };
        Self {
            receive_budget: ReceiveBudget::new(capacity),
            send_buffer: job.get_base_send_buffer(),
            copied_bytes: AtomicU64::new(0),
            in_flight_bytes: AtomicU64::new(0),
            in_flight_limit: AtomicU64::new(0),
            max_in_flight_limit: 0,
            envelope_limit: get_envelope_limit(job.receive_buffer),
            guaranteed_credit: get_guaranteed_credit(job.receive_buffer),
            charged_envelope_count: AtomicU64::new(0),
            unused_credit_count: AtomicU64::new(0),
            outstanding_send_count: AtomicUsize::new(0),
            wide_area_send_count: AtomicUsize::new(0),
        }
    }

    /// Returns the number of unmatched envelopes that any peer may always have.
    pub fn get_guaranteed_credit(&self) -> u64 {
        self.guaranteed_credit
    }

    /// Returns the most unmatched envelopes that fit beside the stored payloads.
    #[inline]
    fn compute_envelope_limit(&self) -> u64 {
        let (capacity, used_bytes) = (self.receive_budget.get_capacity(), self.receive_budget.get_used_bytes());
        let free_bytes = capacity.saturating_sub(used_bytes).saturating_add(capacity / EXCESS_MEMORY_DIVISOR);
        self.envelope_limit.min(free_bytes / ENVELOPE_MEMORY)
    }

    /// Fails if the rank has as many outstanding sends as it may.
    #[inline]
    pub fn check_send_limit(&self) -> Result<(), Error> {
        if self.has_room_for_sends(1) { Ok(()) } else { Err(Error::TooManySends { limit: OUTSTANDING_SEND_LIMIT }) }
    }

    /// Returns whether the rank may have `count` more outstanding sends.
    #[inline]
    pub fn has_room_for_sends(&self, count: usize) -> bool {
        self.outstanding_send_count.load(Ordering::Relaxed) + self.wide_area_send_count.load(Ordering::Relaxed) + count
            <= OUTSTANDING_SEND_LIMIT
    }

    pub(crate) fn set_wide_area_send_count(&self, count: usize) {
        self.wide_area_send_count.store(count, Ordering::Relaxed);
    }

    /// Counts a send as outstanding.
    #[inline]
    pub fn add_send(self: &Arc<Self>) -> OutstandingSend {
        self.outstanding_send_count.fetch_add(1, Ordering::Relaxed);
        OutstandingSend(self.clone())
    }

    pub(crate) fn get_copied_bytes(&self) -> u64 {
        self.copied_bytes.load(Ordering::Relaxed) + self.in_flight_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn get_base_copied_bytes(&self) -> u64 {
        self.copied_bytes.load(Ordering::Relaxed)
    }

    /// Returns whether enough of `send_buffer` has been freed, since `failed_bytes` of it were in use, for a series of copies.
    pub(crate) fn has_room_for_copies(&self, failed_bytes: u64) -> bool {
        self.get_base_copied_bytes() < failed_bytes.min(self.send_buffer - self.send_buffer / RESUMPTION_DIVISOR)
    }

    /// Lets transmitted copies exceed the base `send_buffer` as far as `link` holds more than that.
    pub(crate) fn follow_link(&self, link: &LinkReport) {
        let link_bytes = (link.capacity as f64 * link.base_round_trip_time.as_secs_f64()) as u64;
        let limit = link_bytes.saturating_sub(self.send_buffer).saturating_mul(2).min(self.max_in_flight_limit);
        self.in_flight_limit.store(limit, Ordering::Relaxed);
        if limit > 0 {
            // The next exchange would otherwise take a page fault for every 4 KiB of its copies.
            PooledBuffer::reserve_idle_bytes(self.get_copied_bytes());
        }
    }

    /// Only the wide-area path adds to `in_flight_bytes`, under its engine's lock.
    fn try_add_in_flight_bytes(&self, byte_count: u64) -> bool {
        let limit = self.in_flight_limit.load(Ordering::Relaxed);
        // A longer copy would take about as long as the wait for its acknowledgment.
        let is_added = byte_count <= limit / 4 && self.in_flight_bytes.load(Ordering::Relaxed) + byte_count <= limit;
        if is_added {
            self.in_flight_bytes.fetch_add(byte_count, Ordering::Relaxed);
        }
        is_added
    }

    /// Charges a copy of `length` transmitted bytes to the limit from [`follow_link`](Self::follow_link), if it fits.
    pub(crate) fn try_charge_copy_in_flight(self: &Arc<Self>, length: u64) -> Option<CopyCharge> {
        let byte_count = length.saturating_add(MESSAGE_OVERHEAD);
        self.try_add_in_flight_bytes(byte_count).then(|| CopyCharge {
            budgets: self.clone(),
            byte_count,
            is_in_flight: true,
        })
    }

    /// Returns whether a copy of `length` bytes fits `send_buffer` once no other copy uses that.
    pub fn can_ever_copy(&self, length: u64) -> bool {
        length <= self.send_buffer
    }

    /// Charges a copy of `length` bytes to `send_buffer`, if it fits.
    pub fn try_charge_copy(self: &Arc<Self>, length: u64, may_use_reserve: bool) -> Option<CopyCharge> {
        self.try_charge_bytes(self.compute_charge(length), may_use_reserve)
    }

    #[inline]
    fn compute_charge(&self, length: u64) -> u64 {
        // A message of exactly `send_buffer` bytes fits too.
        length.saturating_add(MESSAGE_OVERHEAD).min(self.send_buffer).max(length)
    }

    /// Returns the charge that a [`CopyReservation`] has given up for a copy of `length` bytes.
    pub(crate) fn adopt_charge(self: &Arc<Self>, length: u64) -> CopyCharge {
        CopyCharge { budgets: self.clone(), byte_count: self.compute_charge(length), is_in_flight: false }
    }

    fn try_charge_bytes(self: &Arc<Self>, byte_count: u64, may_use_reserve: bool) -> Option<CopyCharge> {
        let add_charge =
            |used| fits_budget(self.send_buffer, used, byte_count, may_use_reserve).then(|| used + byte_count);
        self.copied_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_charge).ok()?;
        Some(CopyCharge { budgets: self.clone(), byte_count, is_in_flight: false })
    }
}

/// Counts one send against [`OUTSTANDING_SEND_LIMIT`], until this value is dropped.
pub struct OutstandingSend(Arc<MessageBudgets>);

impl Drop for OutstandingSend {
    #[inline]
    fn drop(&mut self) {
        self.0.outstanding_send_count.fetch_sub(1, Ordering::Relaxed);
    }
}

/// The part of `send_buffer` that one copy uses, until this value is dropped.
pub struct CopyCharge {
    budgets: Arc<MessageBudgets>,
    byte_count: u64,
    is_in_flight: bool,
}

impl CopyCharge {
    /// Frees the copy's part of the base `send_buffer`, if it fits the limit from [`MessageBudgets::follow_link`].
    pub(crate) fn try_move_in_flight(&mut self) {
        if !self.is_in_flight && self.budgets.try_add_in_flight_bytes(self.byte_count) {
            self.is_in_flight = true;
            self.budgets.copied_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
        }
    }
}

impl Drop for CopyCharge {
    fn drop(&mut self) {
        let sum = if self.is_in_flight { &self.budgets.in_flight_bytes } else { &self.budgets.copied_bytes };
        sum.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

/// Charges a series of copies to `send_buffer` in blocks. For each copy, the cache line of the sum would move between the
/// posting thread and the thread that handles the acknowledgments.
#[derive(Default)]
pub struct CopyReservation {
    block: Option<CopyCharge>,
}

impl CopyReservation {
    /// Like [`MessageBudgets::try_charge_copy`]. After `true`, the charge belongs to a send that the caller must pass to
    /// [`RankEngine::post_charged_send`](crate::RankEngine::post_charged_send).
    #[inline]
    pub fn try_charge_copy(&mut self, budgets: &Arc<MessageBudgets>, length: u64, may_use_reserve: bool) -> bool {
        let byte_count = budgets.compute_charge(length);
        if self.block.as_ref().is_none_or(|block| block.byte_count < byte_count) {
            self.block = None;
            self.block = (budgets.try_charge_bytes(RESERVATION_SIZE.max(byte_count), false))
                .or_else(|| budgets.try_charge_bytes(byte_count, may_use_reserve));
        }
        self.block.as_mut().map(|block| block.byte_count -= byte_count).is_some()
    }
}

/// The envelope credit that a rank has granted to one peer. Counts begin at the peer's first message.
#[derive(Default)]
pub struct ReceiveCredit {
    granted_count: u64,
    /// Whether `granted_count` has been sent. Until then the peer derives its credit from its own copy of the job file.
    is_announced: bool,
    /// The number of messages that were matched or rejected.
    consumed_count: u64,
    /// The unmatched envelopes and the unused credit, beyond the guaranteed credit.
    charge: u64,
    /// The unused credit beyond the guaranteed credit.
    unused_count: u64,
}

impl ReceiveCredit {
    /// Counts a message that was matched or rejected.
    #[inline]
    pub fn record_consumption(&mut self) {
        self.consumed_count += 1;
    }

    /// Returns whether a peer whose envelopes below `received_end` have arrived has used all its credit. It is valid
    /// after [`extend_credit`](Self::extend_credit).
    #[inline]
    pub fn is_exhausted(&self, received_end: u64) -> bool {
        received_end - INITIAL_SEQUENCE >= self.granted_count
    }

    /// Raises the credit to at most `max_window` envelopes beyond `received_end`, and at least to the guaranteed credit.
    /// Returns the new credit as a sequence number, if it has risen enough to be sent, or if the peer may need the first.
    #[inline]
    pub fn extend_credit(&mut self, budgets: &MessageBudgets, received_end: u64, max_window: u64) -> Option<u64> {
        let (guaranteed_count, received_count) = (budgets.guaranteed_credit, received_end - INITIAL_SEQUENCE);
        self.granted_count = self.granted_count.max(guaranteed_count);
        let other_count = budgets.charged_envelope_count.load(Ordering::Relaxed) - self.charge;
        let free_count =
            budgets.compute_envelope_limit().saturating_sub(other_count + received_count - self.consumed_count);
        // Unused credit cannot be revoked, so each grant leaves half of the free envelopes to the other peers.
        let window = free_count.div_ceil(2).min(max_window).min(received_count.saturating_mul(WINDOW_GROWTH_FACTOR));
        let other_unused_count = budgets.unused_credit_count.load(Ordering::Relaxed) - self.unused_count;
        let spare_count = (budgets.envelope_limit / UNUSED_CREDIT_DIVISOR).saturating_sub(other_unused_count);
        let window = window.min(guaranteed_count + spare_count * 3 / 4);
        let granted_count = (received_count + window).max(self.consumed_count + guaranteed_count);
        let step = if self.is_exhausted(received_end) { 1 } else { (window / 8).max(guaranteed_count / 4) };
        let is_due = granted_count >= self.granted_count + step
            || (!self.is_announced && received_count >= MIN_GUARANTEED_CREDIT);
        if is_due {
            (self.granted_count, self.is_announced) = (granted_count, true);
        }
        let end = self.granted_count.max(received_count);
        let count_excess = |start: u64| end.saturating_sub(start + guaranteed_count);
        self.set_charges(budgets, count_excess(self.consumed_count), count_excess(received_count));
        is_due.then_some(INITIAL_SEQUENCE + granted_count)
    }

    /// Returns the credit and the envelopes of a failed peer to `budgets`.
    pub fn release_credit(&mut self, budgets: &MessageBudgets) {
        self.set_charges(budgets, 0, 0);
    }

    #[inline]
    fn set_charges(&mut self, budgets: &MessageBudgets, charge: u64, unused_count: u64) {
        for (sum, part, value) in [
            (&budgets.charged_envelope_count, &mut self.charge, charge),
            (&budgets.unused_credit_count, &mut self.unused_count, unused_count),
        ] {
            if value != *part {
                sum.fetch_add(value.wrapping_sub(std::mem::replace(part, value)), Ordering::Relaxed);
            }
        }
    }
}
