//! The number of bulk streams to each peer, from the link's rate, round trip and packet loss.

use std::time::Duration;

use super::SiteLink;
use crate::Time;
use crate::relay::RelayEngine;
use crate::relay::peer::{MAX_STREAM_COUNT, MIN_STREAM_COUNT, Peer};

/// One stream keeps this much in flight, with the kernel's default limit of 4 MiB on its send buffer.
const STREAM_WINDOW: f64 = 2e6;
/// A lost packet stalls its stream, so there is also one for each `STREAM_RATE` in bytes per second, up to this count.
/// Slower streams would cost a wake-up for every few packets.
const LOSS_STREAM_COUNT: f64 = 16.0;
const STREAM_RATE: f64 = 1.5e7;
/// There are too few streams if this fraction accepts no frame while the queue is shorter than that.
const MIN_BLOCKED_FRACTION: f64 = 0.7;
const MAX_SHORTAGE_DELAY: Duration = Duration::from_millis(3);
/// A link that has just slowed blocks its streams too, and the feedback shows that only a round later.
const SHORTAGE_ROUND_COUNT: u32 = 2;
/// A younger stream may be blocked by its first slow start.
const SLOW_START_DURATION: Duration = Duration::from_millis(1500);

impl SiteLink {
    /// Returns the number of streams to each peer. Any one pair of relays can carry the whole link, in case the others
    /// fail. The count only falls on a link that is too slow for their handshakes.
    pub fn get_stream_count(&self) -> usize {
        self.stream_count.max(MIN_STREAM_COUNT)
    }

    pub(super) fn update_stream_count(&mut self) {
        // Either figure can spike after a fault, but not both.
        let capacity = self.controller.estimate_capacity().min(1.25 * self.delivery_rate);
        let needed = capacity * self.base_round_trip_time.as_secs_f64() / STREAM_WINDOW;
        let needed = needed.max((capacity / STREAM_RATE).min(LOSS_STREAM_COUNT));
        self.raise_stream_count((needed as usize).next_multiple_of(4));
    }

    fn raise_stream_count(&mut self, count: usize) {
        self.stream_count = self.stream_count.max(count.min(MAX_STREAM_COUNT));
    }
}

impl RelayEngine {
    /// Doubles the stream count if TCP's congestion windows limit a fast link. Reno and CUBIC shrink them after each
    /// random loss and each idle period, and the rate of all streams is proportional to their count.
    pub(super) fn detect_stream_shortage(&mut self, now: Time, site: usize) {
        let live_peers = || self.get_site_peers(site).iter().filter(|peer| peer.is_live());
        let streams = || live_peers().flat_map(|peer| &peer.streams);
        let blocked_streams = streams().filter(|(id, stream)| {
            now - stream.start_time > SLOW_START_DURATION
                && self.table.get_connection(**id).is_some_and(|connection| !connection.is_idle)
        });
        let link = &self.links[site];
        let round_duration = link.get_round_duration();
        // Heartbeats that a slowed link has delayed still report the earlier delivery rate and an empty queue.
        let is_current = |peer: &Peer| peer.compute_echo_delay(now).is_some_and(|delay| delay < round_duration);
        let has_shortage = link.delivery_rate > STREAM_RATE
            && live_peers().all(is_current)
            && link.queue_delay < MAX_SHORTAGE_DELAY
            && blocked_streams.count() as f64 > MIN_BLOCKED_FRACTION * streams().count() as f64;
        // Streams that are still being dialed cause no further doubling.
        let open_count = self.get_site_peers(site).iter().map(|peer| peer.streams.len()).max().unwrap_or(0);
        let link = &mut self.links[site];
        link.stream_shortage_start = has_shortage.then(|| link.stream_shortage_start.unwrap_or(now));
        if link.stream_shortage_start.take_if(|start| now - *start > SHORTAGE_ROUND_COUNT * round_duration).is_some() {
            link.has_small_windows = true;
            link.raise_stream_count(2 * open_count);
        }
    }
}
