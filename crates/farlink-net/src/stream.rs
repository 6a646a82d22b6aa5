//! Frames over TLS over one socket. An idle stream holds no buffer.

use std::io::{self, ErrorKind, Read, Write};
use std::mem::take;

use bytes::{Buf, Bytes};
use farlink_proto::{Frame, FrameDecoder, PooledBuffer};

use crate::record::{PlaintextSink, RECORD_SIZE, RecordBuffer};
use crate::tls::TlsSession;
use crate::{ConnectionError, Credentials};

/// The most plaintext in one write, and the size of one read. A copy of this size stays within the L2 cache, and a
/// control frame on the same thread waits for no more than that.
const WRITE_SIZE: usize = 256 << 10;
const READ_SIZE: usize = WRITE_SIZE + 2 * RECORD_SIZE;

/// The buffers that all streams of one thread share.
pub(crate) struct Scratch {
    pub input: Box<[u8]>,
    /// One batch of QUIC datagrams.
    pub datagrams: Vec<u8>,
    /// Short pieces of plaintext, collected into common records.
    plaintext: Vec<u8>,
    output: RecordBuffer,
}

impl Scratch {
    /// For a thread that only writes. Nothing is allocated before it does.
    pub fn create_without_input() -> Self {
        Self { input: Box::default(), datagrams: Vec::new(), plaintext: Vec::new(), output: RecordBuffer::default() }
    }
}

impl Default for Scratch {
    fn default() -> Self {
        Self { input: vec![0; READ_SIZE].into(), ..Self::create_without_input() }
    }
}

/// The result of one read.
#[derive(Default)]
pub(crate) struct Input {
    pub byte_count: usize,
    pub frames: Vec<Frame>,
    /// The argument of `Engine::handle_held_input`, if it has changed.
    pub held_length: Option<usize>,
}

impl Input {
    /// Counts `bytes`, and adds the frames that they complete.
    pub fn decode_bytes(&mut self, decoder: &mut FrameDecoder, bytes: &[u8]) -> Result<(), ConnectionError> {
        self.byte_count += bytes.len();
        decoder.decode_frames(bytes, &mut self.frames).map_err(|error| ConnectionError::Protocol(error.to_string()))
    }
}

/// Lets TLS decrypt a payload into the buffer that its frame keeps.
struct FrameSink<'a> {
    decoder: &'a mut FrameDecoder,
    input: &'a mut Input,
}

impl PlaintextSink for FrameSink<'_> {
    fn get_destination(&mut self) -> &mut [u8] {
        self.decoder.get_missing_payload()
    }

    fn commit_bytes(&mut self, size: usize) {
        self.input.byte_count += size;
        self.decoder.advance_payload(size);
    }

    fn copy_bytes(&mut self, plaintext: &[u8]) -> Result<(), ConnectionError> {
        self.input.decode_bytes(self.decoder, plaintext)
    }
}

pub(crate) struct FrameStream<S> {
    pub socket: S,
    session: TlsSession,
    decoder: FrameDecoder,
    /// Records that the socket has not accepted yet.
    unsent: Bytes,
    /// The rest of a long payload, which follows those records and is not encrypted yet.
    remainder: Bytes,
}

impl<S: Read + Write> FrameStream<S> {
    /// Starts the dialing side. The socket may still be connecting: nothing is written before `flush_records`.
    pub fn start_client(socket: S, credentials: &Credentials) -> Result<Self, ConnectionError> {
        let mut output = RecordBuffer::default();
        let session = TlsSession::start_client(credentials, &mut output)?;
        Ok(Self {
            socket,
            session,
            decoder: FrameDecoder::default(),
            unsent: output.get_records().to_vec().into(),
            remainder: Bytes::new(),
        })
    }

    pub fn start_server(socket: S, credentials: &Credentials) -> Result<Self, ConnectionError> {
        let session = TlsSession::start_server(credentials)?;
        Ok(Self { socket, session, decoder: FrameDecoder::default(), unsent: Bytes::new(), remainder: Bytes::new() })
    }

    pub fn is_authenticated(&self) -> bool {
        self.session.is_authenticated()
    }

    pub fn has_unsent_records(&self) -> bool {
        !self.unsent.is_empty() || !self.remainder.is_empty()
    }

    /// Returns a lower bound of the bytes that the socket must yield before the current frame is complete.
    pub fn count_missing_bytes(&mut self) -> usize {
        self.decoder.get_missing_payload().len().saturating_sub(self.session.get_retained_size())
    }

    /// Reads once, adds to `input`, and returns whether the socket may hold more. After an error, `input` still
    /// holds the frames that preceded it.
    pub fn read_frames(&mut self, scratch: &mut Scratch, input: &mut Input) -> Result<bool, ConnectionError> {
        scratch.output.clear();
        let mut sink = FrameSink { decoder: &mut self.decoder, input };
        let result = self.session.read_records(&mut self.socket, &mut scratch.input, &mut scratch.output, &mut sink);
        let write_result = self.write_records(scratch.output.get_records());
        match result {
            Err(ConnectionError::Io(error)) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            Err(ConnectionError::Io(error)) if error.kind() == ErrorKind::Interrupted => Ok(true),
            Ok(is_full) => write_result.map(|()| is_full).map_err(Into::into),
            Err(error) => Err(error),
        }
    }

    /// Encrypts `frames` and writes them with one system call. What the socket does not accept is kept, and so is most
    /// of a long payload at the end.
    pub fn write_frames(&mut self, scratch: &mut Scratch, frames: &[Frame]) -> Result<(), ConnectionError> {
        let Scratch { plaintext, output, .. } = scratch;
        plaintext.clear();
        output.clear();
        for frame in frames {
            plaintext.extend_from_slice(&frame.encode_header());
            for section in [&frame.metadata, &frame.payload] {
                self.encrypt_remainder(usize::MAX, output)?;
                if section.len() < RECORD_SIZE {
                    plaintext.extend_from_slice(section);
                } else {
                    self.session.encrypt_plaintext(plaintext, output)?;
                    plaintext.clear();
                    self.remainder = section.clone();
                }
            }
        }
        self.encrypt_remainder(WRITE_SIZE, output)?;
        self.session.encrypt_plaintext(plaintext, output)?;
        Ok(self.write_records(output.get_records())?)
    }

    fn encrypt_remainder(&mut self, limit: usize, output: &mut RecordBuffer) -> Result<(), ConnectionError> {
        if self.remainder.is_empty() {
            return Ok(());
        }
        // Splitting at the end would keep the whole buffer alive.
        let part =
            if self.remainder.len() > limit { self.remainder.split_to(limit) } else { take(&mut self.remainder) };
        self.session.encrypt_plaintext(&part, output)
    }

    /// Writes kept records, and then the next part of a kept payload.
    pub fn flush_records(&mut self, scratch: &mut Scratch) -> Result<(), ConnectionError> {
        let written_size = write_until_blocked(&mut self.socket, &self.unsent)?;
        self.unsent.advance(written_size);
        if self.unsent.is_empty() {
            self.unsent = Bytes::new();
            scratch.output.clear();
            self.encrypt_remainder(WRITE_SIZE, &mut scratch.output)?;
            self.write_records(scratch.output.get_records())?;
        }
        Ok(())
    }

    /// Returns whether the socket has refused records.
    pub fn is_blocked(&self) -> bool {
        !self.unsent.is_empty()
    }

    fn write_records(&mut self, records: &[u8]) -> io::Result<()> {
        let written_size = if self.unsent.is_empty() { write_until_blocked(&mut self.socket, records)? } else { 0 };
        if written_size < records.len() {
            self.unsent = PooledBuffer::concatenate_slices(&[&self.unsent, &records[written_size..]]).into_bytes();
        }
        Ok(())
    }
}

/// Uses `write`, because `write_vectored` lacks `MSG_NOSIGNAL` and a rank may not ignore `SIGPIPE`.
pub(crate) fn write_until_blocked(socket: &mut impl Write, bytes: &[u8]) -> io::Result<usize> {
    let mut offset = 0;
    while offset < bytes.len() {
        match socket.write(&bytes[offset..]) {
            Ok(size) => offset += size,
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(offset)
}
