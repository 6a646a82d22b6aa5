//! Which streams to a peer may take a frame, and what the samples of their transport say.

use std::time::Duration;

use crate::relay::link::transport::{MAX_UNSCALED_WINDOW, PacketCounts};
use crate::{CongestionControl, Time, TransportSample};

/// Linux's initial congestion window at an MTU of 1,500, until a stream's first sample.
const INITIAL_WINDOW: u64 = 14_480;
/// The same at an MTU of 9,000. A stream may have grown before its first sample.
const MAX_INITIAL_WINDOW: u64 = 89_480;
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
    /// The same, but the first `stream_count` TCP streams take twice their window, which makes that window grow. If all
    /// did, the frames that wait in them would look like an overload.
    GrowWindows {
        stream_count: usize,
    },
}

impl StreamPolicy {
    /// Returns whether TCP stream `index` with `unconfirmed_bytes` may take a frame of `length` bytes.
    pub(super) fn admits_tcp_frame(self, index: usize, window: u64, unconfirmed_bytes: u64, length: u64) -> bool {
        match self {
            Self::Tcp => true,
            Self::Udp => false,
            Self::GrowWindows { stream_count } if index < stream_count => unconfirmed_bytes < 2 * window,
            Self::GrowWindows { .. } | Self::WithinWindows => unconfirmed_bytes + length <= window,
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
    initial_window: u64,
    /// Whether TCP itself held bytes back at the last sample. Bytes that wait for either relay's processors do not count.
    pub is_blocked: bool,
}

impl Default for StreamSamples {
    fn default() -> Self {
        Self {
            last_sample: None,
            is_outdated: true,
            window: INITIAL_WINDOW,
            initial_window: INITIAL_WINDOW,
            is_blocked: false,
        }
    }
}

impl StreamSamples {
    /// Returns the packets since the previous sample.
    pub fn add_sample(&mut self, sample: TransportSample) -> PacketCounts {
        if let Some(tcp) = sample.tcp {
            let old_tcp = self.last_sample.and_then(|sample| sample.tcp);
            self.is_blocked = tcp.has_unsent_bytes || old_tcp.is_some_and(|old| tcp.buffer_wait > old.buffer_wait);
            self.window =
                tcp.congestion_window.min(if tcp.has_window_scaling { u64::MAX } else { MAX_UNSCALED_WINDOW });
        }
        if self.last_sample.is_none() {
            self.initial_window = self.window.min(MAX_INITIAL_WINDOW);
        }
        let count_packets = |old: TransportSample| PacketCounts {
            sent: sample.sent_packet_count.saturating_sub(old.sent_packet_count),
            lost: sample.lost_packet_count.saturating_sub(old.lost_packet_count),
        };
        self.last_sample.replace(sample).map(count_packets).unwrap_or_default()
    }

    fn has_idle_restart(&self) -> bool {
        let tcp = self.last_sample.and_then(|sample| sample.tcp);
        tcp.is_some_and(|tcp| tcp.congestion_control == CongestionControl::LossBasedWithIdleRestart)
    }

    /// Orders the TCP streams for a frame of `length` bytes. Where idle streams lose their windows, an empty stream may be
    /// the slowest, so the load is the part of the window that the frame would fill, in millionths.
    pub fn compute_load(&self, unconfirmed_bytes: u64, length: u64) -> u64 {
        match self.has_idle_restart() {
            true => (unconfirmed_bytes + length) * 1_000_000 / self.window.max(1),
            false => unconfirmed_bytes,
        }
    }

    /// Anticipates the slow start of a stream that has been idle since `idle_start`. No sample shows it before the next write.
    pub fn record_idle_period(&mut self, now: Time, idle_start: Time) {
        if self.has_idle_restart() && now - idle_start > IDLE_RESTART_TIMEOUT {
            self.window = self.window.min(self.initial_window);
        }
    }
}
