//! The TCP transport and its readiness.

use std::io;

use farlink_proto::{Frame, Lane, Network};
use mio::event::Event;
use mio::{Interest, Registry, Token};

use crate::connection::Transport;
use crate::sealed::SectionSocket;
use crate::stream::{FrameStream, Input, Scratch};
use crate::{ConnectionError, offload, socket};

/// A shorter rest of a frame arrives in one or two packets, so a low-water mark would save nothing.
const MIN_LOW_WATER_MARK: usize = 16 << 10;

pub(crate) struct TcpTransport {
    stream: FrameStream<SectionSocket>,
    is_bulk: bool,
    is_wide_area: bool,
    is_readable: bool,
    is_writable: bool,
    /// Whether the end of the stream is pending. It raises no further event, so a short read must not stop reading.
    is_ending: bool,
    /// The bytes that the socket must hold to raise an event.
    low_water_mark: usize,
}

impl TcpTransport {
    pub fn new(stream: FrameStream<SectionSocket>) -> Self {
        Self {
            stream,
            is_bulk: false,
            is_wide_area: false,
            is_readable: false,
            is_writable: false,
            is_ending: false,
            low_water_mark: 1,
        }
    }

    /// Makes the rest of a long frame cause one wake-up, instead of one for every few packets.
    fn update_low_water_mark(&mut self) {
        let missing_size = self.stream.count_missing_bytes() + self.stream.socket.count_missing_bytes();
        let size = if self.is_bulk && missing_size >= MIN_LOW_WATER_MARK { missing_size } else { 1 };
        if std::mem::replace(&mut self.low_water_mark, size) != size {
            socket::set_low_water_mark(&self.stream.socket.socket, size);
        }
    }

    /// Reads once, and returns whether the socket may hold more.
    fn read_frames(&mut self, scratch: &mut Scratch, input: &mut Input) -> Result<bool, ConnectionError> {
        self.stream.socket.is_authenticated = self.stream.is_authenticated();
        let first_index = input.frames.len();
        let result = self.stream.read_frames(scratch, input);
        let socket = &mut self.stream.socket;
        socket.attach_sections(input, first_index)?;
        Ok(result? || socket.has_more_input())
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
                self.is_writable = !self.stream.is_blocked()
                    && (!self.is_bulk
                        || self.stream.has_unsent_records()
                        || socket::is_writable(&self.stream.socket.socket));
                result
            }
        }
    }
}

impl Transport for TcpTransport {
    fn register_sources(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut *self.stream.socket.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    fn deregister_sources(&mut self, registry: &Registry) {
        let _ = registry.deregister(&mut *self.stream.socket.socket);
    }

    fn record_event(&mut self, event: &Event) {
        self.is_ending |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_ending;
        self.is_writable |= event.is_writable();
    }

    fn tune_for_lane(&mut self, network: Network, lane: Lane) {
        (self.is_bulk, self.is_wide_area) = (lane == Lane::Bulk, network == Network::Wan);
        socket::tune_for_lane(&self.stream.socket.socket, network, lane);
    }

    fn restart_congestion_control(&mut self) {
        socket::restart_congestion_control(&self.stream.socket.socket);
    }

    fn keep_ciphertext(&mut self) {
        self.stream.socket.keeps_ciphertext = true;
    }

    fn is_authenticated(&self) -> bool {
        self.stream.is_authenticated()
    }

    fn get_segment_size(&self) -> Option<u32> {
        socket::get_segment_size(&self.stream.socket.socket)
    }

    fn can_transfer(&self) -> bool {
        self.is_readable || (self.is_writable && self.stream.has_unsent_records())
    }

    fn is_deferring_input(&self) -> bool {
        self.low_water_mark > 1
    }

    fn request_read(&mut self) {
        self.is_readable = true;
    }

    fn can_write(&self) -> bool {
        self.is_writable && !self.stream.has_unsent_records()
    }

    fn has_unsent_records(&self) -> bool {
        self.stream.has_unsent_records()
    }

    fn transfer_records(&mut self, scratch: &mut Scratch, input: &mut Input) -> Result<(), ConnectionError> {
        if self.is_readable {
            // On Linux, a short read from a stream socket shows that it is empty (epoll(7)).
            self.is_readable = self.read_frames(scratch, input)? || self.is_ending;
            if !self.is_readable {
                self.update_low_water_mark();
            }
        }
        if self.is_writable && self.stream.has_unsent_records() {
            let result = self.stream.flush_records(scratch);
            self.finish_write(result)?;
        }
        Ok(())
    }

    fn write_frames(&mut self, scratch: &mut Scratch, frames: &[Frame]) -> Result<(), ConnectionError> {
        assert!(!self.stream.has_unsent_records(), "a section would split a record");
        if self.is_bulk && self.is_wide_area {
            self.stream.socket.copies_output = offload::has_large_packets(&self.stream.socket.socket);
        }
        let mut frames = frames.to_vec();
        // Control frames are sent in several copies, and a ciphertext can be sent only once.
        frames
            .iter_mut()
            .filter(|frame| self.is_bulk || frame.is_sealed)
            .for_each(|frame| self.stream.socket.queue_section(frame));
        let result = self.stream.write_frames(scratch, &frames);
        self.finish_write(result)
    }

    fn flush_records(&mut self, scratch: &mut Scratch) -> Result<(), ConnectionError> {
        while self.is_writable && self.stream.has_unsent_records() {
            let result = self.stream.flush_records(scratch);
            self.finish_write(result)?;
        }
        Ok(())
    }

    fn get_tcp_stream(&self) -> Option<&mio::net::TcpStream> {
        Some(&self.stream.socket.socket)
    }

    fn reset_on_close(&mut self) {
        socket::reset_on_close(&self.stream.socket.socket);
    }
}
