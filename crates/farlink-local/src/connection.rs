//! An authenticated, ordered, two-way record channel to one rank: shared memory, or TCP.

use std::io::{self, ErrorKind, Read};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use socket2::Socket;

use super::handshake::Handshake;
use super::record::{HEADER_LENGTH, RecordWriter};
use super::ring::{Consumer, Producer, get_max_record_length};
use super::segment::SharedMemory;
use super::socket::{PeerSocket, SocketStatus};
use super::stream::{Directions, MAX_RECORD_LENGTH, RecordStream, SegmentLimit, StallTimer};

/// The payload of one shared-memory record. The receiver copies one out while the sender copies the next one in.
const SHARED_FRAGMENT_LENGTH: usize = 16 * 1024;

enum Transport {
    /// The Unix socket carries only wake-ups, and closes when the peer exits.
    Shared {
        socket: PeerSocket,
        producer: Producer<SharedMemory>,
        consumer: Consumer<SharedMemory>,
        fragment_length: usize,
        /// Whether a record was read since the last call of `take_shared_input`.
        has_read: bool,
    },
    Tcp(Box<RecordStream>),
}

pub(crate) struct Connection {
    pub peer: u32,
    transport: Transport,
    /// The first error. The owner then reads the remaining records and removes the connection.
    pub error: Option<io::Error>,
    pub written_byte_count: u64,
}

impl Connection {
    /// Takes over the socket of a completed handshake, and gives it `token` in `registry`, which has a Unix socket already.
    pub(crate) fn new(handshake: Handshake, registry: &Registry, token: Token) -> io::Result<Self> {
        let Handshake { socket, peer, segment, .. } = handshake;
        let Some((producer, consumer, ring_capacity)) = segment else {
            let mut connection =
                Self { peer, transport: Transport::Tcp(Box::default()), error: None, written_byte_count: 0 };
            connection.add_tcp_socket(socket, registry, token)?;
            return Ok(connection);
        };
        let fragment_length = SHARED_FRAGMENT_LENGTH.min(get_max_record_length(ring_capacity) - HEADER_LENGTH);
        registry.reregister(&mut SourceFd(&socket.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self {
            peer,
            transport: Transport::Shared { socket, producer, consumer, fragment_length, has_read: false },
            error: None,
            written_byte_count: 0,
        })
    }

    /// Continues a TCP connection on another socket.
    pub(crate) fn add_tcp_socket(&mut self, socket: PeerSocket, registry: &Registry, token: Token) -> io::Result<()> {
        let Transport::Tcp(stream) = &mut self.transport else { return Err(ErrorKind::InvalidInput.into()) };
        registry.register(&mut SourceFd(&socket.as_raw_fd()), token, Interest::READABLE | Interest::WRITABLE)?;
        stream.add_socket(socket);
        Ok(())
    }

    /// Has no effect on shared memory, where a closed socket means an exit.
    pub(crate) fn close_tcp_sockets(&mut self) {
        if let Transport::Tcp(stream) = &mut self.transport {
            stream.close_sockets();
        }
    }

    /// Returns false while a TCP connection waits for a new socket.
    #[inline]
    pub(crate) fn has_socket(&self) -> bool {
        !matches!(&self.transport, Transport::Tcp(stream) if !stream.has_socket())
    }

    /// Returns whether the progress thread must handle an error or an outage.
    #[inline]
    pub(crate) fn has_fault(&self) -> bool {
        self.error.is_some() || matches!(&self.transport, Transport::Tcp(stream) if stream.outage_start.is_some())
    }

    /// Returns the start of an outage that has closed the sockets since the last call.
    pub(crate) fn take_outage_start(&mut self) -> Option<Instant> {
        let Transport::Tcp(stream) = &mut self.transport else { return None };
        stream.outage_start.take()
    }

    /// See [`RecordStream::check_sockets`].
    pub(crate) fn check_tcp_sockets(&mut self, is_awaited: bool, report: impl FnMut(&SocketStatus)) {
        if let Transport::Tcp(stream) = &mut self.transport {
            stream.check_sockets(is_awaited, report);
        }
    }

    /// Returns whether a record was read from shared memory since the last call.
    pub(crate) fn take_shared_input(&mut self) -> bool {
        let Transport::Shared { has_read, .. } = &mut self.transport else { return false };
        std::mem::take(has_read)
    }

    pub(crate) fn get_stall_duration(&self, postponements: Directions<Duration>) -> Duration {
        let Transport::Tcp(stream) = &self.transport else { return Duration::ZERO };
        stream.stall_timer.get_duration(Instant::now(), postponements)
    }

    pub(crate) fn get_stall_timer(&mut self) -> Option<&mut StallTimer> {
        let Transport::Tcp(stream) = &mut self.transport else { return None };
        Some(&mut stream.stall_timer)
    }

    pub(crate) fn get_segment_limit(&mut self) -> Option<&mut SegmentLimit> {
        let Transport::Tcp(stream) = &mut self.transport else { return None };
        Some(&mut stream.segment_limit)
    }

    pub(crate) fn list_tcp_sockets(&self) -> Vec<&Socket> {
        let Transport::Tcp(stream) = &self.transport else { return Vec::new() };
        stream.iter_sockets().collect()
    }

    #[cfg(test)]
    pub(crate) fn get_stream_buffer_size(&self) -> usize {
        if let Transport::Tcp(stream) = &self.transport { stream.get_buffer_size() } else { 0 }
    }

    pub(crate) fn is_tcp(&self) -> bool {
        matches!(self.transport, Transport::Tcp(_))
    }

    /// Handles a readiness event of the socket.
    pub(crate) fn handle_event(&mut self) {
        match &mut self.transport {
            Transport::Tcp(stream) => {
                stream.set_ready();
                self.flush_output();
            }
            Transport::Shared { socket, .. } => loop {
                match (&**socket).read(&mut [0; 64]) {
                    Ok(0) => return self.set_error(ErrorKind::UnexpectedEof.into()),
                    Ok(_) => {}
                    Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                    Err(error) => return self.set_error(error),
                }
            },
        }
    }

    /// Returns false if `read_record` would find nothing.
    #[inline]
    pub(crate) fn has_input(&self) -> bool {
        match &self.transport {
            Transport::Shared { consumer, .. } => consumer.has_record(),
            Transport::Tcp(stream) => stream.has_input(),
        }
    }

    /// Passes the next record to `handle`. Returns false if there is none, or after an error.
    #[inline]
    pub(crate) fn read_record(&mut self, handle: impl FnOnce(&[u8]) -> io::Result<()>) -> bool {
        let result = match &mut self.transport {
            Transport::Shared { socket, consumer, has_read, .. } => {
                let result = consumer.read_record(handle);
                *has_read |= matches!(result, Ok(Some(_)));
                if consumer.take_producer_wakeup() {
                    wake_peer(socket);
                }
                result
            }
            Transport::Tcp(stream) => stream.read_record(handle),
        };
        match result.and_then(Option::transpose) {
            Ok(record) => record.is_some(),
            Err(error) => {
                self.set_error(error);
                false
            }
        }
    }

    /// Makes sure that the peer notices the written records.
    #[inline]
    pub(crate) fn flush_output(&mut self) {
        match &mut self.transport {
            Transport::Shared { socket, producer, .. } => {
                if producer.take_consumer_wakeup() {
                    wake_peer(socket);
                }
            }
            Transport::Tcp(stream) => stream.flush_output(),
        }
    }

    /// Requests a socket event for the next record. The caller must try to read again before it sleeps.
    pub(crate) fn request_input_wakeup(&mut self) {
        if let Transport::Shared { consumer, .. } = &mut self.transport {
            consumer.request_wakeup();
        }
    }

    /// Requests a socket event for free space. The caller must try to write again before it sleeps.
    pub(crate) fn request_output_wakeup(&mut self) {
        if let Transport::Shared { producer, .. } = &mut self.transport {
            producer.request_wakeup();
        }
    }

    fn set_error(&mut self, error: io::Error) {
        self.error.get_or_insert(error);
    }
}

impl RecordWriter for Connection {
    #[inline]
    fn get_fragment_length(&self) -> usize {
        match &self.transport {
            Transport::Shared { fragment_length, .. } => *fragment_length,
            Transport::Tcp(_) => MAX_RECORD_LENGTH - HEADER_LENGTH,
        }
    }

    #[inline]
    fn write_record(&mut self, length: usize, fill: impl FnOnce(&mut [u8])) -> bool {
        let is_written = match &mut self.transport {
            Transport::Shared { producer, .. } => producer.write_record(length, fill),
            Transport::Tcp(stream) => stream.write_record(length, fill),
        };
        self.written_byte_count += length as u64 * u64::from(is_written);
        is_written
    }
}

/// An error needs no handling: a full socket already holds a wake-up, and a closed one produces a readiness event.
#[cold]
fn wake_peer(socket: &Socket) {
    socket.send_with_flags(&[0], libc::MSG_NOSIGNAL).ok();
}
