//! One non-blocking connection and its readiness.

use std::net::SocketAddr;

use farlink_config::Address;
use farlink_proto::{Frame, Lane, Network};
use mio::event::Event;
use mio::net::TcpStream;

use crate::stream::{FrameStream, Input, Scratch};
use crate::{ConnectionError, socket};

pub(crate) struct Connection {
    pub stream: FrameStream<TcpStream>,
    pub network: Network,
    /// Unknown for an accepted connection until the engine classifies it.
    pub lane: Option<Lane>,
    /// The name and the address being dialed, until the peer has authenticated.
    pub dial: Option<(Address, SocketAddr)>,
    /// Whether `Engine::poll_frame` may return a frame.
    pub may_have_frame: bool,
    /// Whether the connection is in its worker's ready queue.
    pub is_queued: bool,
    is_readable: bool,
    is_writable: bool,
    /// Whether the end of the stream is pending. It raises no further event, so a short read must not stop reading.
    is_ending: bool,
}

impl Connection {
    pub fn new(stream: FrameStream<TcpStream>, network: Network) -> Self {
        Self {
            stream,
            network,
            lane: None,
            dial: None,
            may_have_frame: true,
            is_queued: false,
            is_readable: false,
            is_writable: false,
            is_ending: false,
        }
    }

    pub fn set_lane(&mut self, lane: Lane) {
        self.lane = Some(lane);
        socket::tune_for_lane(&self.stream.socket, self.network, lane);
    }

    pub fn record_event(&mut self, event: &Event) {
        self.is_ending |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_ending;
        self.is_writable |= event.is_writable();
    }

    /// Whether the connection can make progress without another event.
    pub fn is_ready(&self) -> bool {
        self.is_readable || (self.is_writable && self.stream.has_unsent_records()) || self.can_send_frame()
    }

    pub fn can_send_frame(&self) -> bool {
        self.may_have_frame && self.is_writable && self.stream.is_authenticated() && !self.stream.has_unsent_records()
    }

    pub fn has_pending_output(&self) -> bool {
        self.stream.is_authenticated() && (self.may_have_frame || self.stream.has_unsent_records())
    }

    /// Reads once if the socket is readable, then writes records that were kept.
    pub fn transfer_records(&mut self, scratch: &mut Scratch, input: &mut Input) -> Result<(), ConnectionError> {
        if self.is_readable {
            // On Linux, a short read from a stream socket shows that it is empty (epoll(7)).
            self.is_readable = self.stream.read_frames(scratch, input)? || self.is_ending;
        }
        if self.is_writable && self.stream.has_unsent_records() {
            let result = self.stream.flush_records();
            self.finish_write(result.map_err(Into::into))?;
        }
        Ok(())
    }

    pub fn write_frames(&mut self, scratch: &mut Scratch, frames: &[Frame]) -> Result<(), ConnectionError> {
        let result = self.stream.write_frames(scratch, frames);
        self.finish_write(result)
    }

    fn finish_write(&mut self, result: Result<(), ConnectionError>) -> Result<(), ConnectionError> {
        use std::io::ErrorKind::{BrokenPipe, ConnectionReset};
        match result {
            // The peer's last frames may still be unread, so the end of input closes the connection.
            Err(ConnectionError::Io(error)) if matches!(error.kind(), BrokenPipe | ConnectionReset) => {
                (self.is_writable, self.is_readable, self.is_ending) = (false, true, true);
                Ok(())
            }
            result => {
                // A complete write does not show that a bulk socket is below its limit of unsent bytes.
                self.is_writable = !self.stream.has_unsent_records()
                    && (self.lane != Some(Lane::Bulk) || socket::is_writable(&self.stream.socket));
                result
            }
        }
    }
}
