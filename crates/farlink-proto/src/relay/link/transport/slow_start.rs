//! How QUIC covers the slow start that follows each idle period of a loss-based TCP stream.

use std::time::Duration;

use super::MIN_STREAM_COUNT;
use crate::Time;
use crate::relay::link::estimate::LinkEstimate;
use crate::relay::link::peer::StreamPolicy;

/// The slow start has ended once the congestion windows together cover this many round trips. They are unequal.
const FULL_WINDOW_GAIN: u64 = 2;
/// Until then, one stream grows for each of these many bytes in flight.
const GROWN_WINDOW: u64 = 500_000;
/// It has also ended after this many rounds with a long backlog, and for that many rounds after the backlog.
const MAX_ROUND_COUNT: u32 = 10;
const TAIL_ROUND_COUNT: u32 = 4;
/// A transfer without a long backlog grows the windows once it has run for this many rounds.
const LONG_TRANSFER_ROUND_COUNT: u32 = 40;
/// From this rate in bytes per second, or with timers that are this late, a relay has no processor time to spare.
const MAX_UDP_RATE: f64 = 7e8;
const MAX_SCHEDULING_DELAY: Duration = Duration::from_millis(1);

/// The present state of a link's traffic.
pub(super) struct Transfer {
    pub has_backlog: bool,
    pub has_long_backlog: bool,
    /// Whether padding measures the link.
    pub is_padded: bool,
    /// When the link was last idle.
    pub idle_time: Time,
    /// The sum of the windows of the TCP streams.
    pub tcp_window: u64,
    pub peer_count: usize,
    pub scheduling_delay: Duration,
}

#[derive(Default)]
pub(super) struct SlowStart {
    /// The first and the last time of the latest long backlog.
    backlog_start: Time,
    backlog_time: Time,
    /// Whether TCP alone carries the remainder of that backlog.
    has_ended: bool,
}

impl SlowStart {
    pub fn select_policy(&mut self, now: Time, estimate: &LinkEstimate, transfer: Transfer) -> StreamPolicy {
        let round_duration = estimate.get_round_duration();
        if now - self.backlog_time > TAIL_ROUND_COUNT * round_duration {
            (self.backlog_start, self.has_ended) = (now, false);
        }
        let is_udp_too_costly = estimate.get_rate() > MAX_UDP_RATE || transfer.scheduling_delay > MAX_SCHEDULING_DELAY;
        if transfer.has_long_backlog || (self.has_ended && transfer.has_backlog) {
            self.backlog_time = now;
            self.has_ended |= now - self.backlog_start > MAX_ROUND_COUNT * round_duration || is_udp_too_costly;
        }
        let bytes_in_flight = estimate.convert_to_bytes(estimate.get_measurement().round_trip_time);
        let is_sustained = now - transfer.idle_time.max(self.backlog_time) > LONG_TRANSFER_ROUND_COUNT * round_duration;
        let is_long = transfer.has_long_backlog || transfer.is_padded || is_sustained;
        if self.has_ended || (is_long && is_udp_too_costly) || transfer.tcp_window >= FULL_WINDOW_GAIN * bytes_in_flight
        {
            StreamPolicy::Tcp
        } else if is_long {
            let stream_count = bytes_in_flight.div_ceil(GROWN_WINDOW * transfer.peer_count.max(1) as u64);
            StreamPolicy::GrowWindows { stream_count: MIN_STREAM_COUNT.max(stream_count as usize) }
        } else {
            StreamPolicy::WithinWindows
        }
    }
}
