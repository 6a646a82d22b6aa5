//! Frames over a Unix socket, between a rank and its node's forwarder. Both belong to one user, so there is no TLS.
//!
//! A long payload is sealed all the same, so that the forwarder passes it on like a relay, without a copy or a cipher.

use std::io::{self, ErrorKind, Read, Write};

use bytes::Buf;
use farlink_proto::{Frame, FrameDecoder, Lane, MAX_PAYLOAD_LENGTH, Network};
use mio::event::Event;
use mio::net::UnixStream;
use mio::{Interest, Registry, Token};

use crate::ConnectionError;
use crate::connection::Transport;
use crate::sealed::{SectionSocket, encode_plain_records};
use crate::stream::{Input, Scratch};

pub(crate) struct UnixTransport {
    socket: SectionSocket<UnixStream>,
    is_bulk: bool,
    decoder: FrameDecoder,
    unsent: bytes::Bytes,
    is_readable: bool,
    is_writable: bool,
}

impl UnixTransport {
    /// Fails if the other end belongs to another user: anyone can bind or dial an abstract address.
    pub fn new(socket: UnixStream) -> Result<Self, ConnectionError> {
        let user = rustix::net::sockopt::socket_peercred(&socket).map_err(io::Error::from)?.uid;
        if user != rustix::process::geteuid() {
            return Err(ConnectionError::Protocol(format!("the forwarder's socket is used by user {}", user.as_raw())));
        }
        let (decoder, unsent, is_readable, is_writable) = Default::default();
        let mut socket = SectionSocket::new(socket);
        (socket.is_authenticated, socket.strips_headers) = (true, true);
        Ok(Self { socket, is_bulk: false, decoder, unsent, is_readable, is_writable })
    }

    fn flush_bytes(&mut self) -> io::Result<()> {
        while self.is_writable && !self.unsent.is_empty() {
            match self.socket.write(&self.unsent) {
                Ok(size) => self.unsent.advance(size),
                Err(error) => match error.kind() {
                    ErrorKind::Interrupted => {}
                    ErrorKind::WouldBlock => self.is_writable = false,
                    // The peer's last frames may still be unread, so the end of input closes the connection.
                    ErrorKind::BrokenPipe | ErrorKind::ConnectionReset => {
                        (self.is_writable, self.is_readable) = (false, true)
                    }
                    _ => return Err(error),
                },
            }
        }
        if self.unsent.is_empty() {
            // An empty slice still holds its allocation.
            self.unsent = bytes::Bytes::new();
        }
        Ok(())
    }
}

impl Transport for UnixTransport {
    fn register_sources(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut *self.socket.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    fn deregister_sources(&mut self, registry: &Registry) {
        let _ = registry.deregister(&mut *self.socket.socket);
    }

    fn record_event(&mut self, event: &Event) {
        self.is_readable |= event.is_readable() || event.is_read_closed() || event.is_error();
        self.is_writable |= event.is_writable();
    }

    fn tune_for_lane(&mut self, _network: Network, lane: Lane) {
        self.is_bulk = lane == Lane::Bulk;
        if self.is_bulk {
            // With the default of 208 KiB, both threads would wake three times for a frame. The kernel caps the size.
            let _ = rustix::net::sockopt::set_socket_send_buffer_size(&*self.socket.socket, MAX_PAYLOAD_LENGTH);
        }
    }

    fn keep_ciphertext(&mut self) {
        self.socket.keeps_ciphertext = true;
    }

    fn is_authenticated(&self) -> bool {
        true
    }

    fn get_segment_size(&self) -> Option<u32> {
        None
    }

    fn can_transfer(&self) -> bool {
        self.is_readable || (self.is_writable && !self.unsent.is_empty())
    }

    fn can_write(&self) -> bool {
        self.is_writable && self.unsent.is_empty()
    }

    fn has_unsent_records(&self) -> bool {
        !self.unsent.is_empty()
    }

    fn transfer_records(&mut self, scratch: &mut Scratch, input: &mut Input) -> Result<(), ConnectionError> {
        if self.is_readable {
            match self.socket.read(&mut scratch.input) {
                Ok(0) => return Err(ConnectionError::Closed),
                Ok(size) => {
                    let first_index = input.frames.len();
                    let result = input.decode_bytes(&mut self.decoder, &scratch.input[..size]);
                    self.socket.attach_sections(input, first_index).and(result)?;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_readable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(self.flush_bytes()?)
    }

    fn write_frames(&mut self, _scratch: &mut Scratch, frames: &[Frame]) -> Result<(), ConnectionError> {
        assert!(self.unsent.is_empty(), "a section would split a record");
        let mut plaintext = Vec::new();
        for mut frame in frames.iter().cloned() {
            if self.is_bulk || frame.is_sealed {
                self.socket.queue_section(&mut frame);
            }
            [&frame.encode_header()[..], &frame.metadata, &frame.payload]
                .iter()
                .for_each(|section| plaintext.extend_from_slice(section));
        }
        self.unsent = encode_plain_records(&plaintext).into();
        Ok(self.flush_bytes()?)
    }
}

#[cfg(test)]
mod tests {
    use farlink_config::Job;
    use farlink_proto::{OperatorRequest, encode_operator_request};

    use super::*;

    /// Returns `frames` as they arrive at a forwarder or a rank.
    fn transfer_frames(frames: &[Frame], is_forwarder: bool) -> Vec<Frame> {
        let [mut sender, mut receiver] =
            <[_; 2]>::from(UnixStream::pair().unwrap()).map(|socket| UnixTransport::new(socket).unwrap());
        sender.tune_for_lane(Network::Lan, Lane::Bulk);
        receiver.socket.keeps_ciphertext = is_forwarder;
        let (mut scratch, mut input) = (Scratch::default(), Input::default());
        for (index, frame) in frames.iter().enumerate() {
            sender.write_frames(&mut scratch, std::slice::from_ref(frame)).unwrap();
            while input.frames.len() <= index {
                (sender.is_writable, receiver.is_readable) = (true, true);
                sender.flush_bytes().unwrap();
                receiver.transfer_records(&mut scratch, &mut input).unwrap();
            }
        }
        assert_eq!(input.byte_count, input.frames.iter().map(Frame::get_length).sum::<usize>());
        input.frames
    }

    #[test]
    fn forwarder_passes_long_payloads_on_without_opening_them() {
        let expected = [MAX_PAYLOAD_LENGTH, 0, 20_000, 70_001, 100].map(|length| {
            let mut frame = encode_operator_request(&Job::new("test", "unused"), 0, OperatorRequest::GetStatus);
            frame.payload = (0..length).map(|index| (index % 251) as u8).collect();
            frame.metadata = vec![7; 1 + 1000 * (length % 128)].into();
            frame
        });
        let frames = transfer_frames(&expected, true);
        assert_eq!(
            Vec::from_iter(frames.iter().map(|frame| frame.ciphertext.is_some())),
            [true, false, false, true, false]
        );
        assert!(transfer_frames(&frames, false) == expected);
    }
}
