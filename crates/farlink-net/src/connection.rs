//! One non-blocking connection, over TCP or QUIC.

use std::io;
use std::net::SocketAddr;

use farlink_config::Address;
use farlink_proto::{Frame, Lane, Network, TransportSample};
use mio::event::Event;
use mio::{Registry, Token};

use crate::ConnectionError;
use crate::stream::{Input, Scratch};

/// An authenticated, ordered and reliable stream of frames, with its readiness.
pub(crate) trait Transport: Send {
    /// Subscribes to edge-triggered events.
    fn register_sources(&mut self, registry: &Registry, token: Token) -> io::Result<()>;

    fn deregister_sources(&mut self, registry: &Registry);

    /// Changes the subscription to the events that the transport now waits for. Only its owner calls this.
    fn update_interest(&mut self, _registry: &Registry, _token: Token) -> io::Result<()> {
        Ok(())
    }

    fn record_event(&mut self, event: &Event);

    fn tune_for_lane(&mut self, _network: Network, _lane: Lane) {}

    /// Discards the transport's own estimate of the rate, if it has one.
    fn restart_congestion_control(&mut self) {}

    /// Carries out `Action::ReleaseOutput`.
    fn release_output(&mut self, _length: u64) {}

    /// Leaves the payload of arriving frames encrypted, if the transport can.
    fn keep_ciphertext(&mut self) {}

    fn is_authenticated(&self) -> bool;

    /// Whether it carries a liveness probe. Its frames are then authentic, but may be replayed.
    fn is_probe(&self) -> bool {
        false
    }

    /// Returns the stream bytes in one full packet.
    fn get_segment_size(&self) -> Option<u32>;

    /// Whether `transfer_records` can make progress without another event.
    fn can_transfer(&self) -> bool;

    /// Whether a part of a frame may arrive without an event.
    fn is_deferring_input(&self) -> bool {
        false
    }

    /// Makes `transfer_records` read such a part.
    fn request_read(&mut self) {}

    /// Whether `write_frames` would start to transmit at once.
    fn can_write(&self) -> bool;

    /// Whether closing now would lose frames that were written.
    fn has_unsent_records(&self) -> bool;

    /// Reads a bounded amount into `input`, then writes records that were kept.
    fn transfer_records(&mut self, scratch: &mut Scratch, input: &mut Input) -> Result<(), ConnectionError>;

    fn write_frames(&mut self, scratch: &mut Scratch, frames: &[Frame]) -> Result<(), ConnectionError>;

    /// Writes kept records until there are none or the socket is full, without reading. It may leave them to
    /// `transfer_records`.
    fn flush_records(&mut self, _scratch: &mut Scratch) -> Result<(), ConnectionError> {
        Ok(())
    }

    /// Makes the close discard unsent bytes, where it would not by itself.
    fn reset_on_close(&mut self) {}

    /// Returns the statistics of the sending direction.
    fn sample_transport(&self) -> Option<TransportSample> {
        crate::tcp_info::sample_stream(self.get_tcp_stream()?)
    }

    fn get_tcp_stream(&self) -> Option<&mio::net::TcpStream> {
        None
    }
}

pub(crate) struct Connection {
    pub transport: Box<dyn Transport>,
    pub network: Network,
    /// Unknown for an accepted connection until the engine classifies it.
    pub lane: Option<Lane>,
    /// The name and the address being dialed, until the peer has authenticated.
    pub dial: Option<(Address, SocketAddr)>,
    /// Whether the engine knows that the dial has sent its first TLS message.
    pub has_started_handshake: bool,
    /// Whether `Engine::poll_frame` may return a frame.
    pub may_have_frame: bool,
    /// Whether the connection is in its worker's ready queue.
    pub is_queued: bool,
    /// The failure of a write by another thread than the owner, which then closes the connection.
    pub error: Option<ConnectionError>,
}

impl Connection {
    pub fn new(transport: Box<dyn Transport>, network: Network) -> Self {
        Self {
            transport,
            network,
            lane: None,
            dial: None,
            has_started_handshake: false,
            may_have_frame: true,
            is_queued: false,
            error: None,
        }
    }

    pub fn set_lane(&mut self, lane: Lane) {
        self.lane = Some(lane);
        self.transport.tune_for_lane(self.network, lane);
    }

    /// Whether the connection can make progress without another event.
    pub fn is_ready(&self) -> bool {
        self.transport.can_transfer() || self.can_send_frame() || self.error.is_some()
    }

    pub fn can_send_frame(&self) -> bool {
        self.may_have_frame && self.error.is_none() && self.transport.is_authenticated() && self.transport.can_write()
    }

    pub fn write_frames(&mut self, scratch: &mut Scratch, mut frames: Vec<Frame>) -> Result<(), ConnectionError> {
        if frames.is_empty() {
            return Ok(());
        }
        frames.iter_mut().for_each(Frame::convert_payload);
        self.transport.write_frames(scratch, &frames)
    }

    pub fn has_pending_output(&self) -> bool {
        self.transport.is_authenticated() && (self.may_have_frame || self.transport.has_unsent_records())
    }
}
