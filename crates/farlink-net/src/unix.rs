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
    /// Whether the end of the stream is pending. It raises no further event, so a short read must not stop reading.
    is_ending: bool,
    /// Whether the socket is registered for writability. Unlike TCP, a Unix socket raises that event whenever its peer has
    /// read something, so a permanent registration would wake the owner after each write.
    has_write_interest: bool,
}

impl UnixTransport {
    /// Fails if the other end belongs to another user: anyone can bind or dial an abstract address.
    pub fn new(socket: UnixStream) -> Result<Self, ConnectionError> {
        let user = rustix::net::sockopt::socket_peercred(&socket).map_err(io::Error::from)?.uid;
        if user != rustix::process::geteuid() {
            return Err(ConnectionError::Protocol(format!("the forwarder's socket is used by user {}", user.as_raw())));
        }
        let (decoder, unsent, is_readable, is_writable, is_ending, has_write_interest) = Default::default();
        let mut socket = SectionSocket::new(socket);
        (socket.is_authenticated, socket.strips_headers) = (true, true);
        Ok(Self { socket, is_bulk: false, decoder, unsent, is_readable, is_writable, is_ending, has_write_interest })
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
                        (self.is_writable, self.is_readable, self.is_ending) = (false, true, true)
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
        self.has_write_interest = true;
        registry.register(&mut *self.socket.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// A socket that has become writable since the last write raises its event at the registration.
    fn update_interest(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        if self.has_write_interest != self.is_writable {
            return Ok(());
        }
        self.has_write_interest = !self.is_writable;
        let interest = if self.is_writable { Interest::READABLE } else { Interest::READABLE | Interest::WRITABLE };
        registry.reregister(&mut *self.socket.socket, token, interest)
    }

    fn deregister_sources(&mut self, registry: &Registry) {
        let _ = registry.deregister(&mut *self.socket.socket);
    }

    fn record_event(&mut self, event: &Event) {
        self.is_ending |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_ending;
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
        // A thread that has borrowed the connection and filled the socket must wake the owner for `update_interest`.
        self.is_readable || if self.is_writable { !self.unsent.is_empty() } else { !self.has_write_interest }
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
                    // On Linux, a short read from a stream socket shows that it is empty (epoll(7)).
                    self.is_readable = self.socket.has_more_input() || self.is_ending;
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
    use std::time::Duration;

    use farlink_config::Job;
    use farlink_proto::{OperatorRequest, encode_operator_request};
    use mio::{Events, Poll};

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
    fn peers_read_wakes_only_a_sender_that_has_filled_its_socket() {
        let (socket, mut peer) = UnixStream::pair().unwrap();
        let (mut sender, mut poll) = (UnixTransport::new(socket).unwrap(), Poll::new().unwrap());
        sender.register_sources(poll.registry(), Token(0)).unwrap();
        let mut count_events = |sender: &mut UnixTransport| {
            let mut events = Events::with_capacity(4);
            poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
            events.iter().for_each(|event| sender.record_event(event));
            sender.update_interest(poll.registry(), Token(0)).unwrap();
            events.iter().count()
        };
        let mut drain_peer = || while peer.read(&mut [0; 1 << 16]).is_ok() {};
        let frames = [encode_operator_request(&Job::new("test", "unused"), 0, OperatorRequest::GetStatus)];
        let mut scratch = Scratch::default();
        assert_eq!(count_events(&mut sender), 1);
        // The peer reads after the owner's `update_interest`, and then before it.
        for is_read_early in [false, true] {
            sender.write_frames(&mut scratch, &frames).unwrap();
            drain_peer();
            assert_eq!(count_events(&mut sender), 0);

            while sender.can_write() {
                sender.write_frames(&mut scratch, &frames).unwrap();
            }
            assert!(sender.can_transfer());
            is_read_early.then(&mut drain_peer);
            assert_eq!(count_events(&mut sender), 0);
            assert!(!sender.can_transfer());
            drain_peer();
            assert_eq!(count_events(&mut sender), 1);
            sender.transfer_records(&mut scratch, &mut Input::default()).unwrap();
            assert!(sender.can_write());
        }
    }

    #[test]
    fn short_read_is_the_last_one_unless_the_peer_has_closed() {
        for is_closed in [false, true] {
            let [mut sender, mut receiver] =
                <[_; 2]>::from(UnixStream::pair().unwrap()).map(|socket| UnixTransport::new(socket).unwrap());
            let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(4));
            receiver.register_sources(poll.registry(), Token(0)).unwrap();
            let frames = [encode_operator_request(&Job::new("test", "unused"), 0, OperatorRequest::GetStatus)];
            let (mut scratch, mut input) = (Scratch::default(), Input::default());
            sender.is_writable = true;
            (0..2).for_each(|_| sender.write_frames(&mut scratch, &frames).unwrap());
            let _open_sender = (!is_closed).then_some(sender);
            poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
            events.iter().for_each(|event| receiver.record_event(event));

            receiver.transfer_records(&mut scratch, &mut input).unwrap();
            assert_eq!((input.frames.len(), receiver.can_transfer()), (2, is_closed));
            let result = receiver.transfer_records(&mut scratch, &mut input);
            assert_eq!(matches!(result, Err(ConnectionError::Closed)), is_closed);
        }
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
