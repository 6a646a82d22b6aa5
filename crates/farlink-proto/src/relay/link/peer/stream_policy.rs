//! Which streams to a peer may take a frame, and what the samples of their transport say.

use std::time::Duration;

use crate::relay::link::transport::{MAX_UNSCALED_WINDOW, PacketCounts};
use crate::{CongestionControl, Time, TransportSample};

/// Linux's initial congestion window at an MTU of 1,500.
const INITIAL_WINDOW: u64 = 14_480;
/// Linux restarts slow start at least 200 ms after the last acknowledgment. Windows are updated within the difference.
const IDLE_RESTART_TIMEOUT: Duration = Duration::from_millis(140);

/// The protocols for the next frames. A peer that has streams of only one protocol uses those under any policy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::relay::link) enum StreamPolicy {
    #[default]
    Tcp,
    Udp,
    /// TCP takes a frame that its congestion window admits at once, and QUIC any other.
    WithinWindows,
    /// TCP takes twice its congestion window, which makes that window grow, and QUIC the remainder.
    GrowWindows,
}

impl StreamPolicy {
    /// Returns whether a TCP stream with `unconfirmed_bytes` may take a frame of `length` bytes.
    pub(super) fn admits_tcp_frame(self, window: u64, unconfirmed_bytes: u64, length: u64) -> bool {
        match self {
            Self::Tcp => true,
            Self::Udp => false,
            Self::WithinWindows => unconfirmed_bytes + length <= window,
            Self::GrowWindows => unconfirmed_bytes < 2 * window,
        }
    }
}

/// The samples of one stream.
pub(super) struct StreamSamples {
    last_sample: Option<TransportSample>,
    /// Whether the stream has had unconfirmed bytes since the last request.
    pub is_outdated: bool,
    /// The bytes that a TCP stream can have in flight.
    pub window: u64,
}

impl Default for StreamSamples {
    fn default() -> Self {
        Self { last_sample: None, is_outdated: true, window: INITIAL_WINDOW }
    }
}

impl StreamSamples {
    /// Returns the packets since the previous sample.
    pub fn add_sample(&mut self, sample: TransportSample) -> PacketCounts {
        if let Some(tcp) = sample.tcp {
            self.window =
                tcp.congestion_window.min(if tcp.has_window_scaling { u64::MAX } else { MAX_UNSCALED_WINDOW });
        }
        let count_packets = |old: TransportSample| PacketCounts {
            sent: sample.sent_packet_count.saturating_sub(old.sent_packet_count),
            lost: sample.lost_packet_count.saturating_sub(old.lost_packet_count),
        };
        self.last_sample.replace(sample).map(count_packets).unwrap_or_default()
    }

    /// Anticipates the slow start of a stream that has been idle since `idle_start`. No sample shows it before the next write.
    pub fn record_idle_period(&mut self, now: Time, idle_start: Time) {
        let congestion_control = self.last_sample.and_then(|sample| sample.tcp).map(|tcp| tcp.congestion_control);
        if congestion_control == Some(CongestionControl::LossBasedWithIdleRestart)
            && now - idle_start > IDLE_RESTART_TIMEOUT
        {
            self.window = self.window.min(INITIAL_WINDOW);
        }
    }
}
