//! What a driver reports about the transport below one connection.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The answer to [`Action::SampleTransport`](crate::Action::SampleTransport). It describes the sending direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransportSample {
    /// The packets sent since the connection started, retransmissions included.
    pub sent_packet_count: u64,
    /// The lost packets among those.
    pub lost_packet_count: u64,
    /// Absent for QUIC, which has no congestion window here.
    pub tcp: Option<TcpSample>,
}

/// The limits of a TCP connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TcpSample {
    /// The bytes that the other end's kernel has acknowledged since the connection started.
    pub acknowledged_bytes: u64,
    /// The congestion window in bytes.
    pub congestion_window: u64,
    /// Whether the handshake has negotiated window scaling. Without it, at most 64 KiB are in flight.
    pub has_window_scaling: bool,
    /// Whether the socket holds bytes that a window or TCP's pacing has not let leave.
    pub has_unsent_bytes: bool,
    /// The total time for which the send buffer has limited the bytes in flight.
    pub buffer_wait: Duration,
    /// The bytes per second that the newest acknowledgments have confirmed over a round trip, or 0 if that is unknown.
    pub delivery_rate: u64,
    /// The kind of the connection's algorithm.
    pub congestion_control: CongestionControl,
}

/// How TCP's congestion control reacts to packet loss and to idle periods.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CongestionControl {
    /// BBR, whose window survives both.
    Bbr,
    /// Reno, CUBIC or a similar algorithm, whose window shrinks with each loss.
    LossBased,
    /// The same with `net.ipv4.tcp_slow_start_after_idle`, so that each idle period resets the window too.
    LossBasedWithIdleRestart,
}
