//! The division of `Job::relay_memory`.

use farlink_config::{BulkTransport, Job};

/// In bytes. The remainder covers the process, partial frames and idle buffers.
pub(crate) struct Budget {
    /// For each other site: grants and queued frames. Frames of expired grants may add a quarter.
    grants: u64,
    /// For each other site and direction: unconfirmed bytes on the streams, which occupy socket buffers.
    wide_area_window: u64,
    /// The part of `grants` that moves to `wide_area_window` on a link with a long round trip.
    transferable: u64,
    /// Frames that this site's ranks have not read. Beyond this, frames are dropped.
    pub delivery: u64,
    /// Those frames and the windows that this relay advertises, together. The windows shrink as the frames grow.
    inbound: u64,
    /// The memory of routed control frames on all connections, beyond which each has only a few.
    pub control: u64,
    /// For each other site: the memory of routed control frames that wait for the rate limit.
    pub control_lane: u64,
    link_count: u64,
}

impl Budget {
    pub fn new(job: &Job) -> Self {
        let (unit, link_count) = (job.relay_memory / 32, (job.sites.len() as u64 - 1).max(1));
        // QUIC keeps its packets on the heap, with bookkeeping for each, where TCP's are freed at once.
        let (window_unit_count, transferable_unit_count) =
            if job.bulk_transport == BulkTransport::Udp { (8, 0) } else { (10, 2) };
        Self {
            grants: 4 * unit / link_count,
            wide_area_window: window_unit_count * unit / link_count,
            transferable: transferable_unit_count * unit / link_count,
            delivery: 11 * unit,
            inbound: 14 * unit,
            control: unit,
            control_lane: unit / link_count,
            link_count,
        }
    }

    pub fn compute_grant_limit(&self, has_long_round_trip: bool) -> u64 {
        self.grants - u64::from(has_long_round_trip) * self.transferable
    }

    pub fn compute_window(&self, has_long_round_trip: bool) -> u64 {
        self.wide_area_window + u64::from(has_long_round_trip) * self.transferable
    }

    /// Returns the memory that routed control frames may use on one connection, while they use `charged_memory` on all.
    /// It is as much as remains free, so a connection that is not read leaves room for the others.
    pub fn compute_control_limit(&self, charged_memory: u64) -> u64 {
        self.control.saturating_sub(charged_memory)
    }

    /// Returns what each other site may have on its way here, while the ranks have not read `delivery_bytes`.
    pub fn compute_inbound_limit(&self, delivery_bytes: u64) -> u64 {
        self.inbound.saturating_sub(delivery_bytes) / self.link_count
    }
}
