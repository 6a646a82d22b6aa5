//! One QUIC connection, which carries frames on one stream in each direction, and their long payloads beside it.

use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use farlink_proto::{Frame, TransportSample};
use mio::event::Event;
use mio::net::UdpSocket;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use quinn_proto::{Connection, ConnectionHandle, DatagramEvent, Dir, Endpoint, ReadError, StreamId, WriteError};
use quinn_udp::{Transmit, UdpSocketState};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use zerocopy::FromBytes;

use super::inbound::Inbound;
use super::outbound::Outbound;
use super::record::{DatagramHeader, DatagramToken};
use crate::ConnectionError;
use crate::connection::Transport;
use crate::stream::{Input, Scratch};

/// One call reads until it has this many bytes, and then acknowledges them together.
const READ_SIZE: usize = 256 << 10;
/// A handshake fails beyond this many datagrams, which exceeds the retransmissions of 10 s several times.
const MAX_HANDSHAKE_DATAGRAM_COUNT: usize = 64;
/// Segmentation offload takes at most one IP packet's worth.
const MAX_BATCH_SIZE: usize = 65_000;
/// A full socket is polled, because a UDP socket would report that it is writable after every datagram.
const RETRY_INTERVAL: Duration = Duration::from_micros(200);
/// The first two bits of a QUIC packet with a short header, which a section's datagram imitates for firewalls.
const SHORT_HEADER_MASK: u8 = 0xc0;
const SHORT_HEADER_BITS: u8 = 0x40;

pub(crate) struct QuicTransport {
    socket: UdpSocket,
    socket_state: UdpSocketState,
    /// It has the socket's token, so QUIC's timers need no support from the event loop.
    timer: OwnedFd,
    timer_deadline: Option<Instant>,
    endpoint: Endpoint,
    handle: ConnectionHandle,
    connection: Connection,
    /// Present once the peer is authenticated.
    send_stream: Option<StreamId>,
    receive_stream: Option<StreamId>,
    /// Present with `send_stream`.
    token: Option<DatagramToken>,
    inbound: Inbound,
    outbound: Outbound,
    /// A batch of datagrams that the socket has not accepted yet, and their size.
    blocked_batch: Option<(Vec<u8>, Option<usize>)>,
    has_event: bool,
    /// The datagrams that have been passed to QUIC.
    packet_count: usize,
}

impl QuicTransport {
    pub(super) fn new(
        socket: socket2::Socket,
        endpoint: Endpoint,
        handle: ConnectionHandle,
        connection: Connection,
    ) -> io::Result<Self> {
        Ok(Self {
            socket_state: UdpSocketState::new((&socket).into())?,
            socket: UdpSocket::from_std(socket.into()),
            timer: rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?,
            timer_deadline: None,
            endpoint,
            handle,
            connection,
            send_stream: None,
            receive_stream: None,
            token: None,
            inbound: Inbound::default(),
            outbound: Outbound::default(),
            blocked_batch: None,
            has_event: true,
            packet_count: 0,
        })
    }

    /// Returns whether the socket may hold more.
    fn read_datagrams(&mut self, scratch: &mut Scratch) -> io::Result<bool> {
        let mut remaining_size = READ_SIZE;
        while remaining_size > 0 {
            let metadata = match super::receive_datagrams(&self.socket, &self.socket_state, &mut scratch.input) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                result => result?,
            };
            remaining_size = remaining_size.saturating_sub(metadata.len.max(super::MIN_DATAGRAM_SIZE.into()));
            // An empty datagram counts too.
            self.packet_count += usize::from(metadata.len == 0);
            for datagram in scratch.input[..metadata.len].chunks(metadata.stride.max(1)) {
                if let Ok((header, bytes)) = DatagramHeader::ref_from_prefix(datagram)
                    && Some(header.token) == self.token
                {
                    self.inbound.handle_datagram(header, bytes);
                    continue;
                }
                self.packet_count += 1;
                let (now, packet) = (Instant::now(), BytesMut::from(datagram));
                let event = self.endpoint.handle(now, metadata.addr, None, None, packet, &mut scratch.datagrams);
                if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
                    self.connection.handle_event(event);
                }
            }
        }
        Ok(true)
    }

    fn read_stream(&mut self, input: &mut Input) -> Result<(), ConnectionError> {
        self.receive_stream = self.receive_stream.or_else(|| self.connection.streams().accept(Dir::Uni));
        let Some(stream_id) = self.receive_stream else { return Ok(()) };
        let mut stream = self.connection.recv_stream(stream_id);
        let mut chunks = stream.read(true).map_err(|_| ConnectionError::Closed)?;
        loop {
            let bytes = match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => chunk.bytes,
                Err(ReadError::Blocked) => return Ok(()),
                Ok(None) | Err(ReadError::Reset(_)) => return Err(ConnectionError::Closed),
            };
            self.inbound.handle_stream_bytes(&bytes, &mut self.outbound, input)?;
        }
    }

    fn handle_events(&mut self) -> Result<(), ConnectionError> {
        while let Some(event) = self.connection.poll_endpoint_events() {
            if let Some(answer) = self.endpoint.handle_event(self.handle, event) {
                self.connection.handle_event(answer);
            }
        }
        while let Some(event) = self.connection.poll() {
            match event {
                quinn_proto::Event::Connected => {
                    socket2::SockRef::from(&self.socket).set_recv_buffer_size(super::SOCKET_BUFFER_SIZE)?;
                    let mut token = DatagramToken::default();
                    let session = self.connection.crypto_session();
                    session.export_keying_material(&mut token, b"farlink sections", &[]).expect("the token is short");
                    token[0] = token[0] & !SHORT_HEADER_MASK | SHORT_HEADER_BITS;
                    (self.token, self.send_stream) = (Some(token), self.connection.streams().open(Dir::Uni));
                }
                quinn_proto::Event::ConnectionLost { reason } => return Err(reason.into()),
                _ => {}
            }
        }
        Ok(())
    }

    /// Hands the stream's bytes to QUIC, which keeps references to them until they are acknowledged.
    fn write_stream(&mut self) -> Result<(), ConnectionError> {
        let chunks = &mut self.outbound.stream_chunks;
        let Some(stream_id) = self.send_stream.filter(|_| !chunks.is_empty()) else { return Ok(()) };
        match self.connection.send_stream(stream_id).write_chunks(chunks) {
            Ok(_) | Err(WriteError::Blocked) => chunks.retain(|chunk| !chunk.is_empty()),
            Err(WriteError::Stopped(_) | WriteError::ClosedStream) => return Err(ConnectionError::Closed),
        }
        Ok(())
    }

    /// Returns the most datagrams in one batch.
    fn compute_batch_limit(&self) -> usize {
        (MAX_BATCH_SIZE / usize::from(self.connection.current_mtu())).min(self.socket_state.max_gso_segments())
    }

    /// Sends until no section has an unsent datagram or the socket would block.
    fn write_sections(&mut self, buffer: &mut Vec<u8>) -> io::Result<()> {
        while let Some(token) = self.token.filter(|_| self.blocked_batch.is_none()) {
            let size = self.connection.current_mtu().into();
            buffer.clear();
            self.outbound.poll_datagrams(token, size, self.compute_batch_limit(), buffer);
            if buffer.is_empty() {
                break;
            }
            self.send_batch(buffer, (buffer.len() > size).then_some(size))?;
        }
        Ok(())
    }

    /// Sends until QUIC has nothing more or the socket would block.
    fn write_packets(&mut self, buffer: &mut Vec<u8>) -> io::Result<()> {
        while self.blocked_batch.is_none() {
            buffer.clear();
            let max_count = self.compute_batch_limit();
            let Some(transmit) = self.connection.poll_transmit(Instant::now(), max_count, buffer) else { break };
            self.send_batch(&buffer[..transmit.size], transmit.segment_size)?;
            if self.outbound.poll_copy(transmit.size) && self.blocked_batch.is_none() {
                self.send_batch(&buffer[..transmit.size], transmit.segment_size)?;
            }
        }
        Ok(())
    }

    fn send_batch(&mut self, contents: &[u8], segment_size: Option<usize>) -> io::Result<()> {
        let transmit =
            Transmit { destination: self.connection.remote_address(), ecn: None, contents, segment_size, src_ip: None };
        match self.socket_state.try_send((&self.socket).into(), &transmit) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.blocked_batch = Some((contents.to_vec(), segment_size))
            }
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => return Err(error),
            // Any other failure, such as an oversized probe or a missing route, is packet loss.
            _ => {}
        }
        Ok(())
    }

    /// Transmits, and arms the timer unless it already expires early enough.
    fn flush_output(&mut self, scratch: &mut Scratch) -> Result<(), ConnectionError> {
        if let Some((batch, segment_size)) = self.blocked_batch.take() {
            self.send_batch(&batch, segment_size)?;
        }
        self.write_sections(&mut scratch.datagrams)?;
        self.write_stream()?;
        self.write_packets(&mut scratch.datagrams)?;
        let retry_time = self.blocked_batch.as_ref().map(|_| Instant::now() + RETRY_INTERVAL);
        let deadline = [self.connection.poll_timeout(), retry_time].into_iter().flatten().min();
        if let Some(deadline) = deadline.filter(|deadline| self.timer_deadline.is_none_or(|armed| *deadline < armed)) {
            self.arm_timer(deadline)?;
        }
        Ok(())
    }

    pub(super) fn arm_timer(&mut self, deadline: Instant) -> io::Result<()> {
        self.timer_deadline = Some(deadline);
        // A zero value would disarm the timer. Arming resets the expiration count, so the timer is never read.
        let delay = deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let setting =
            Itimerspec { it_value: delay.try_into().map_err(io::Error::other)?, it_interval: Timespec::default() };
        rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
        Ok(())
    }
}

impl Transport for QuicTransport {
    fn register_sources(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE)?;
        registry.register(&mut SourceFd(&self.timer.as_raw_fd()), token, Interest::READABLE)
    }

    fn deregister_sources(&mut self, registry: &Registry) {
        let _ = registry.deregister(&mut self.socket);
        let _ = registry.deregister(&mut SourceFd(&self.timer.as_raw_fd()));
    }

    fn record_event(&mut self, _: &Event) {
        self.has_event = true;
    }

    fn release_output(&mut self, length: u64) {
        self.outbound.release_frames(length);
    }

    fn keep_ciphertext(&mut self) {
        self.inbound.keeps_ciphertext = true;
    }

    fn is_authenticated(&self) -> bool {
        self.send_stream.is_some()
    }

    fn get_segment_size(&self) -> Option<u32> {
        Some(u32::from(self.connection.current_mtu()) - size_of::<DatagramHeader>() as u32)
    }

    fn sample_transport(&self) -> Option<TransportSample> {
        let path = self.connection.stats().path;
        Some(TransportSample {
            sent_packet_count: path.sent_packets + self.outbound.sent_datagram_count,
            lost_packet_count: path.lost_packets + self.outbound.lost_datagram_count,
            tcp: None,
        })
    }

    fn can_transfer(&self) -> bool {
        self.has_event
    }

    fn can_write(&self) -> bool {
        !self.has_unsent_records()
    }

    fn has_unsent_records(&self) -> bool {
        !self.outbound.is_empty() || self.blocked_batch.is_some()
    }

    fn transfer_records(&mut self, scratch: &mut Scratch, input: &mut Input) -> Result<(), ConnectionError> {
        if !self.has_event {
            return Ok(());
        }
        let result = self.read_datagrams(scratch);
        self.read_stream(input)?;
        self.has_event = result?;
        let now = Instant::now();
        if self.timer_deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.connection.handle_timeout(now);
        }
        self.handle_events()?;
        if !self.is_authenticated() && self.packet_count > MAX_HANDSHAKE_DATAGRAM_COUNT {
            let message = format!("QUIC handshake exceeds {MAX_HANDSHAKE_DATAGRAM_COUNT} datagrams");
            return Err(ConnectionError::Protocol(message));
        }
        self.flush_output(scratch)
    }

    fn write_frames(&mut self, scratch: &mut Scratch, frames: &[Frame]) -> Result<(), ConnectionError> {
        frames.iter().for_each(|frame| self.outbound.queue_frame(frame.clone()));
        self.flush_output(scratch)
    }
}

impl Drop for QuicTransport {
    /// Tells the peer, once. If that packet is lost, the peer's engine learns of the close from heartbeats.
    fn drop(&mut self) {
        self.connection.close(Instant::now(), 0_u32.into(), Bytes::new());
        let _ = self.write_packets(&mut Vec::new());
    }
}
