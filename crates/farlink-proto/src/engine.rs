//! The boundary between an engine, which makes every decision, and a driver, which performs I/O.

use serde::{Deserialize, Serialize};

use farlink_config::RunName;

use crate::{Frame, Task, Time, TransportSample};

/// Identifies a connection of one engine. The engine assigns it and never reuses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// One of the two addresses of a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Network {
    /// `lan_address`, for the site's ranks.
    Lan,
    /// `wan_address`, for other sites' relays.
    Wan,
}

/// The traffic class of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Small frames. The driver serves these connections first.
    Control,
    /// Payload chunks.
    Bulk,
}

/// The reason why a connection or a connection attempt ended.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum CloseReason {
    /// The TLS handshake showed that the peer has another secret.
    #[error("authentication failed: the two sides have different secrets")]
    Authentication,
    /// Any other failure, including an orderly close by the peer.
    #[error("{0}")]
    Transport(String),
    /// The dial did not start, or the connection ended, because the interface has no carrier. Any packet would block the neighbor's ARP entry
    /// for a second, so the engine closes its other connections to that relay, which the kernel would retransmit on.
    #[error("the network interface has no carrier")]
    NoCarrier,
}

/// A request from an engine to its driver.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Dial a relay and authenticate, then call `handle_connected` or `handle_closed`. The engine times it out.
    Connect {
        /// The id of the new connection.
        connection: ConnectionId,
        /// Index into `Job::relays`.
        relay: usize,
        /// The address to dial.
        network: Network,
        /// The traffic class.
        lane: Lane,
        /// Whether to dial with QUIC instead of TCP.
        uses_udp: bool,
        /// Whether to limit TCP's segments to [`SMALL_SEGMENT_SIZE`](crate::SMALL_SEGMENT_SIZE). A
        /// [`SegmentLimiter`](crate::SegmentLimiter) sets it.
        has_small_segments: bool,
    },
    /// Like `Connect`, to the [`ForwarderEngine`](crate::ForwarderEngine) of this node. If none runs, start one.
    ConnectForwarder {
        /// The id of the new connection.
        connection: ConnectionId,
        /// Index into `Job::relays`.
        relay: usize,
        /// The traffic class.
        lane: Lane,
    },
    /// Like `Connect`, for one liveness probe or one test of a segment size. The connection is established with
    /// TCP's handshake, and the driver seals each frame with the job's secret.
    ConnectProbe {
        /// The id of the new connection.
        connection: ConnectionId,
        /// Index into `Job::relays`.
        relay: usize,
        /// The address to dial.
        network: Network,
        /// The `TCP_MAXSEG` of both directions, if it is to be less than the path's.
        max_segment_size: Option<u32>,
    },
    /// Traffic through a connection to the LAN address of `relay` may have stalled. A
    /// [`SegmentLimiter`](crate::SegmentLimiter) tests the path, and a driver ignores this.
    SuspectPath {
        /// Index into `Job::relays`.
        relay: usize,
    },
    /// The link to `relay` has gone down, or is up again. While it is down, a lost connection is no reason for a
    /// [`SegmentLimiter`](crate::SegmentLimiter) to test the path. A driver ignores this.
    ReportOutage {
        /// Index into `Job::relays`.
        relay: usize,
        /// Whether the outage has begun or ended.
        is_down: bool,
    },
    /// The lane of an accepted connection is now known.
    Classify {
        /// The accepted connection.
        connection: ConnectionId,
        /// Its traffic class.
        lane: Lane,
    },
    /// `poll_frame` has a frame for a connection on which it last returned `None`.
    Wake(ConnectionId),
    /// Restart the congestion control of a wide-area connection, keeping its window. A driver may ignore this.
    ///
    /// The relay paces the link itself. Left alone, BBR stalls every connection for 200 ms every 10 s to measure the
    /// round trip, and settles on a rate for each that is too low to take over from a failed relay.
    RestartCongestionControl(ConnectionId),
    /// Call `handle_transport_sample` for an established wide-area connection. A driver may ignore this.
    SampleTransport(ConnectionId),
    /// Free what a QUIC connection keeps for the repair of its first frames, of this total length. The peer has read them.
    ReleaseOutput(ConnectionId, u64),
    /// Reset the connection or abandon the attempt, discarding unsent bytes. No `handle_closed` is expected.
    Close(ConnectionId),
}

/// A protocol state machine without sockets, threads, clocks or global randomness.
///
/// `now` must never decrease. After any call with `&mut self`, including the engine's inherent methods, the driver
/// drains [`poll_action`](Self::poll_action) and reads [`poll_timeout`](Self::poll_timeout) again. Calls that name a
/// closed connection are ignored, so a multi-threaded driver need not order them with [`Action::Close`].
pub trait Engine {
    /// Whether the engine takes frames whose payload is still a [`Ciphertext`](crate::Ciphertext). Its process
    /// must ignore `SIGPIPE`, as a Rust program does by default.
    fn accepts_ciphertext() -> bool
    where
        Self: Sized,
    {
        false
    }

    /// Reports that an attempt has sent the first message of its TLS handshake: after TCP's handshake, or with QUIC at once.
    fn handle_handshake_started(&mut self, now: Time, connection: ConnectionId);

    /// Reports that a dialed connection is authenticated. `segment_size` is the TCP maximum segment size, if known.
    fn handle_connected(&mut self, now: Time, connection: ConnectionId, segment_size: Option<u32>);

    /// Reports that an inbound connection is authenticated. An engine without listeners closes it.
    fn handle_accepted(&mut self, now: Time, network: Network, segment_size: Option<u32>) -> ConnectionId;

    /// Reports an inbound probe connection whose first frame is authentic, though it may be a replay. With `None`,
    /// the driver closes it.
    fn handle_probe_accepted(&mut self, _now: Time, _segment_size: Option<u32>) -> Option<ConnectionId> {
        None
    }

    /// A client at `address` on the LAN claims to be a `farlink exec` with another secret. Nothing authenticates that claim.
    fn handle_secret_notice(&mut self, _now: Time, _address: std::net::IpAddr, _run_name: Option<&RunName>) {}

    /// Answers [`Action::SampleTransport`].
    fn handle_transport_sample(&mut self, _now: Time, _connection: ConnectionId, _sample: TransportSample) {}

    /// Reports that `held_length` bytes have arrived on a wide-area connection, and wait there for the repair of a lost packet.
    fn handle_held_input(&mut self, _connection: ConnectionId, _held_length: usize) {}

    /// Reports that `byte_count` more plaintext bytes were read, and passes the frames that they completed.
    ///
    /// Call it also when no frame is complete: on a slow link, partial frames are the evidence of progress.
    fn handle_input(&mut self, now: Time, connection: ConnectionId, byte_count: usize, frames: Vec<Frame>);

    /// Reports that a connection or a connection attempt ended.
    fn handle_closed(&mut self, now: Time, connection: ConnectionId, reason: CloseReason);

    /// Runs the timers that are due. An early call is harmless.
    fn handle_timeout(&mut self, now: Time);

    /// Returns the next frame to write.
    ///
    /// Call it only while the connection is established and writable, starting as soon as it is established. The
    /// call tells the engine that this connection can send now. After `None`, wait for [`Action::Wake`]. Small frames
    /// may be collected into one write, but never fetch a frame while 64 KiB of earlier ones are unwritten.
    /// Call [`Frame::convert_payload`] on it, which needs no access to the engine.
    fn poll_frame(&mut self, now: Time, connection: ConnectionId) -> Option<Frame>;

    /// Returns work on message bytes that can run without the engine, so that other callers need not wait for it.
    /// [`poll_action`](Self::poll_action) runs the tasks that the driver has not taken before.
    fn poll_task(&mut self) -> Option<Task> {
        None
    }

    /// Accepts a task from [`poll_task`](Self::poll_task). Every task must return, because operations wait for it.
    fn finish_task(&mut self, _task: Task) {}

    /// Returns the next request to the driver.
    fn poll_action(&mut self) -> Option<Action>;

    /// Returns the time at which [`handle_timeout`](Self::handle_timeout) is due. It takes constant time.
    fn poll_timeout(&self) -> Option<Time>;
}

/// Implements the optional events of [`Engine`], which only a relay handles, for a wrapper, by passing them to the engine in its `$field`.
#[macro_export]
macro_rules! forward_listener_events {
    ($field:ident) => {
        fn handle_secret_notice(
            &mut self,
            now: $crate::Time,
            address: std::net::IpAddr,
            run_name: Option<&farlink_config::RunName>,
        ) {
            self.$field.handle_secret_notice(now, address, run_name);
        }

        fn handle_transport_sample(
            &mut self,
            now: $crate::Time,
            connection: $crate::ConnectionId,
            sample: $crate::TransportSample,
        ) {
            self.$field.handle_transport_sample(now, connection, sample);
        }

        fn handle_held_input(&mut self, connection: $crate::ConnectionId, held_length: usize) {
            self.$field.handle_held_input(connection, held_length);
        }

        fn handle_probe_accepted(&mut self, now: $crate::Time, size: Option<u32>) -> Option<$crate::ConnectionId> {
            self.$field.handle_probe_accepted(now, size)
        }
    };
}
