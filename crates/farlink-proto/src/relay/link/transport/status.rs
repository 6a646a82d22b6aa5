//! What an operator sees of a link's transport.

use serde::{Deserialize, Serialize};

use crate::CongestionControl;

/// The protocol of a relay's bulk data toward one site, and what the relay has measured to select it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransportStatus {
    /// Whether long transfers use QUIC.
    pub uses_udp: bool,
    /// The reason for `uses_udp`.
    pub reason: TransportReason,
    /// The lost packets in a million, in the last transfers without a queue.
    pub loss_per_million: u32,
    /// The algorithm of the TCP streams, once one has been sampled.
    pub congestion_control: Option<CongestionControl>,
    /// What limits a single stream, if anything does.
    pub stream_limit: Option<StreamLimit>,
    /// The number of streams of the selected protocol that the relay requests to each peer.
    pub streams_per_peer: usize,
    /// Whether the streams limit the link although `streams_per_peer` is at its maximum.
    pub is_short_of_streams: bool,
}

/// Why a link uses its protocol.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransportReason {
    /// The job file sets `bulk_transport`.
    Configured,
    /// Nothing limits TCP, which costs less processor time.
    #[default]
    TcpSuffices,
    /// The link is too slow for a protocol without a congestion window.
    SlowLink,
    /// TCP carries long transfers, and QUIC what TCP's slow start after an idle period would delay.
    SlowStart,
    /// QUIC avoids the `stream_limit` of TCP.
    TcpLimited,
    /// QUIC has delivered less than TCP, or its window permits only less.
    UdpSlower,
    /// TCP is being measured, because QUIC may deliver less.
    TcpTrial,
    /// QUIC is needed, and no stream connects.
    UdpBlocked,
}

/// The cause of a limit on each stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StreamLimit {
    /// Streams hold back bytes without any loss, as with a small socket buffer.
    Window,
    /// Random loss, or a policer.
    Loss,
    /// A firewall or a gateway has disabled TCP's window scaling.
    NoWindowScaling,
}
