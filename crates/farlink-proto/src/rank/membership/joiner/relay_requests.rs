//! The further relays that senders have asked this rank to use, because their payload does not reach it.

use std::time::Duration;

use crate::Time;

/// The time for which a request holds. Its success ends the requests, while later exchanges still need the relays.
const REQUEST_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct RelayRequests {
    relay_count: u32,
    end_time: Time,
}

impl RelayRequests {
    pub fn record_request(&mut self, now: Time, relay_count: u32) {
        if relay_count >= self.count_added_relays(now) {
            *self = Self { relay_count, end_time: now + REQUEST_LIFETIME };
        }
    }

    pub fn count_added_relays(&self, now: Time) -> u32 {
        if now < self.end_time { self.relay_count } else { 0 }
    }
}
