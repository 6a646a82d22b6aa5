//! Bounds the time for which a blocked call may be moving data, which the native library does not tell from a wait.
//!
//! The bound follows from the largest transfer that this rank has ever started on a site-local communicator. It applies
//! to each later call, because requests are not tracked, and the peers in a collective can outlast this rank's call.
//! `build.rs` selects the arguments. Only a committed datatype is passed to the native library, so no call gets a new error.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::collective_log::find_known_group_id;
use crate::abi::{Comm, Datatype, native};
use crate::objects::communicator::{inspect_communicator, may_span_sites};
use crate::state::handle_table::HandleTable;

/// The least rate of one rank's native transfers, in bytes per second.
const MIN_RATE: u64 = 4 << 20;
const MAX_TRANSFER_TIME: Duration = Duration::from_secs(3600);
/// Shorter transfers are ignored.
const MIN_BYTE_COUNT: u64 = 64 << 10;
/// The assumed size of a predefined datatype.
const PREDEFINED_SIZE: u64 = 8;
/// The assumed size of a transfer whose counts are in an array.
const UNKNOWN_BYTE_COUNT: u64 = 256 << 20;
const BUCKET_BITS: u32 = 10;

static TYPE_SIZES: HandleTable<Datatype, u64> = HandleTable::new();
/// By the hash of a handle, an upper bound of `TYPE_SIZES`, so that a short transfer takes no lock.
static MAX_TYPE_SIZES: [AtomicU64; 1 << BUCKET_BITS] = [const { AtomicU64::new(0) }; 1 << BUCKET_BITS];
/// The total of the requests since the last wait for any.
static REQUEST_BYTE_COUNT: AtomicU64 = AtomicU64::new(0);
static MAX_BYTE_COUNT: AtomicU64 = AtomicU64::new(0);

#[inline(always)]
fn get_bucket(datatype: Datatype) -> &'static AtomicU64 {
    &MAX_TYPE_SIZES[((datatype.0 as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - BUCKET_BITS)) as usize]
}

/// `datatype` must have been committed.
pub fn insert_datatype(datatype: Datatype) {
    let size = native::get_type_size(datatype).map_or(0, |size| size.max(0) as u64);
    TYPE_SIZES.insert(datatype, size);
    get_bucket(datatype).fetch_max(size, Relaxed);
}

pub fn remove_datatype(datatype: Datatype) {
    TYPE_SIZES.remove(datatype);
}

/// A call that starts a transfer.
#[derive(Clone, Copy)]
pub struct Transfer {
    /// The receive of a claimed message has none.
    pub comm: Option<usize>,
    /// Whether it may continue after the call.
    pub is_request: bool,
}

impl Transfer {
    #[inline(always)]
    pub fn record_message(self, count: i64, datatype: usize) {
        let datatype = Datatype::from_word(datatype);
        let count = count.max(0) as u64;
        if count.saturating_mul(get_bucket(datatype).load(Relaxed).max(PREDEFINED_SIZE)) >= MIN_BYTE_COUNT {
            self.record_elements(count, datatype);
        }
    }

    /// Serves a collective with one block for each member. A group that no blocking collective has used counts as one block.
    pub fn record_blocks(self, count: i64, datatype: usize) {
        let group = self.comm.and_then(|comm| find_known_group_id(Comm::from_word(comm)));
        self.record_message(count.saturating_mul(group.map_or(1, |group| group.member_count.into())), datatype);
    }

    pub fn record_unknown_size(self) {
        self.record_bytes(UNKNOWN_BYTE_COUNT, false);
    }

    #[inline(never)]
    fn record_elements(self, count: u64, datatype: Datatype) {
        let byte_count = count.saturating_mul(TYPE_SIZES.find_value(datatype).unwrap_or(PREDEFINED_SIZE));
        self.record_bytes(byte_count.min(MIN_RATE * MAX_TRANSFER_TIME.as_secs()), self.is_request);
    }

    fn record_bytes(self, byte_count: u64, is_cumulative: bool) {
        // The engines know their own transfers.
        let spans_sites = |comm| may_span_sites(comm) && inspect_communicator(comm, |_| ()).is_some();
        if !self.comm.map(Comm::from_word).is_some_and(spans_sites) {
            let earlier_count = if is_cumulative { REQUEST_BYTE_COUNT.fetch_add(byte_count, Relaxed) } else { 0 };
            MAX_BYTE_COUNT.fetch_max(earlier_count.saturating_add(byte_count), Relaxed);
        }
    }
}

#[inline(always)]
pub fn record_request_wait() {
    if REQUEST_BYTE_COUNT.load(Relaxed) != 0 {
        REQUEST_BYTE_COUNT.store(0, Relaxed);
    }
}

pub(super) fn get_max_transfer_time() -> Duration {
    Duration::from_secs(MAX_BYTE_COUNT.load(Relaxed) / MIN_RATE).min(MAX_TRANSFER_TIME)
}
