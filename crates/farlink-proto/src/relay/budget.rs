//! The size of a relay's memory, and its division.

use std::time::Duration;

use farlink_config::Job;

use crate::Time;

/// `Job::BASE_RELAY_MEMORY` suffices for this many bytes in flight, which is a little more than 10 Gbps hold in 45 ms.
const BASE_BYTES_IN_FLIGHT: u64 = 60_000_000;
/// Each further byte in flight adds this many to the memory, and so 2.5 to each window: heartbeats confirm a byte after
/// more than a round trip, and a lost packet holds back its stream for another.
const GROWTH_FACTOR: u64 = 8;
/// Each QUIC window leaves this much for the connections and the heap's fragmentation, which a small memory does not cover.
const UDP_OVERHEAD_BYTES: u64 = 4 << 20;
/// The memory shrinks with this time constant, so that a dip of the rate drops no frame that was already on its way.
const DECAY_TIME: Duration = Duration::from_secs(10);

/// In bytes. The remainder covers the process, partial frames and idle buffers.
#[derive(Default)]
pub(crate) struct Budget {
    /// The sum that the other fields divide, and its range.
    memory: u64,
    base_memory: u64,
    cap: u64,
    update_time: Time,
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
    /// Replaces `wide_area_window` in a direction that uses QUIC.
    udp_window: u64,
    link_count: u64,
}

impl Budget {
    pub fn new(job: &Job) -> Self {
        let mut budget = Self {
            base_memory: job.get_base_relay_memory(),
            cap: job.relay_memory.unwrap_or(Job::MAX_DEFAULT_RELAY_MEMORY),
            link_count: (job.sites.len() as u64 - 1).max(1),
            ..Self::default()
        };
        budget.divide_memory(budget.base_memory);
        budget
    }

    pub fn get_memory(&self) -> u64 {
        self.memory
    }

    pub fn set_cap(&mut self, cap: u64) {
        self.cap = cap;
        self.divide_memory(self.memory);
    }

    /// Sizes the memory for `bytes_in_flight` on each link.
    pub fn follow_links(&mut self, now: Time, bytes_in_flight: u64) {
        let excess = bytes_in_flight.saturating_mul(self.link_count).saturating_sub(BASE_BYTES_IN_FLIGHT);
        let required_memory = self.base_memory.saturating_add(excess.saturating_mul(GROWTH_FACTOR));
        let decay = (now - std::mem::replace(&mut self.update_time, now)).div_duration_f64(DECAY_TIME);
        self.divide_memory(required_memory.max((self.memory as f64 * (1.0 - decay)) as u64));
    }

    fn divide_memory(&mut self, memory: u64) {
        self.memory = memory.min(self.cap);
        let (unit, link_count) = (self.memory / 32, self.link_count);
        self.grants = 4 * unit / link_count;
        self.wide_area_window = 10 * unit / link_count;
        self.udp_window = (8 * unit).saturating_sub(UDP_OVERHEAD_BYTES).max(4 * unit) / link_count;
        self.transferable = 2 * unit / link_count;
        (self.delivery, self.inbound) = (11 * unit, 14 * unit);
        (self.control, self.control_lane) = (unit, unit / link_count);
    }

    pub fn compute_grant_limit(&self, has_long_round_trip: bool) -> u64 {
        self.grants - u64::from(has_long_round_trip) * self.transferable
    }

    pub fn compute_window(&self, has_long_round_trip: bool) -> u64 {
        self.wide_area_window + u64::from(has_long_round_trip) * self.transferable
    }

    pub fn get_udp_window(&self) -> u64 {
        self.udp_window
    }

    /// Returns the memory for the unread datagrams of one other site, beside `outbound_window` and `delivery_bytes`. The three
    /// share three quarters of the memory, which exceeds the greatest window and `delivery` together.
    pub fn compute_socket_limit(&self, outbound_window: u64, delivery_bytes: u64) -> u64 {
        ((self.memory * 3 / 4).saturating_sub(delivery_bytes) / self.link_count).saturating_sub(outbound_window)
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

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES_OF_10_GBPS: u64 = 56_250_000;

    fn create_budget(relay_memory: Option<u64>) -> Budget {
        let mut job = Job { relay_memory, ..Job::new("test", "unused") };
        ["ocean", "atmosphere"].into_iter().for_each(|name| job.add_site(name, 1));
        Budget::new(&job)
    }

    #[test]
    fn default_memory_follows_the_link_between_its_base_and_its_cap() {
        let mut budget = create_budget(None);
        budget.follow_links(Time(0), BYTES_OF_10_GBPS);
        assert_eq!(budget.get_memory(), Job::BASE_RELAY_MEMORY);
        budget.follow_links(Time(0), 4 * BYTES_OF_10_GBPS);
        assert!(budget.compute_window(false) > 2 * 4 * BYTES_OF_10_GBPS);
        budget.follow_links(Time(0), u64::MAX);
        assert_eq!(budget.get_memory(), Job::MAX_DEFAULT_RELAY_MEMORY);
        budget.follow_links(Time(0) + DECAY_TIME / 2, 0);
        assert_eq!(budget.get_memory(), Job::MAX_DEFAULT_RELAY_MEMORY / 2);
        budget.follow_links(Time(0) + 2 * DECAY_TIME, 0);
        assert_eq!(budget.get_memory(), Job::BASE_RELAY_MEMORY);
        budget.set_cap(64 << 20);
        budget.follow_links(Time(0) + 2 * DECAY_TIME, u64::MAX);
        assert_eq!(budget.get_memory(), 64 << 20);
    }

    #[test]
    fn given_memory_is_constant() {
        for relay_memory in [16 << 20, 1 << 30, 8 << 30] {
            let mut budget = create_budget(Some(relay_memory));
            for bytes_in_flight in [u64::MAX, 0] {
                budget.follow_links(budget.update_time + DECAY_TIME, bytes_in_flight);
                assert_eq!(budget.get_memory(), relay_memory);
            }
        }
    }
}
