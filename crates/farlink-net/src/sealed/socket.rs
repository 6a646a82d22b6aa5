//! A socket that carries sections of ciphertext between the TLS records. TLS sees only its own records.
//!
//! A section has a header of the size of a record's, and precedes the record with its frame. Sections and their
//! frames alternate, so one that is inserted or removed ends the connection, and cannot displace the later ones.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::mem::replace;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use farlink_proto::{Frame, MAX_PAYLOAD_LENGTH, PooledBuffer};
use mio::net::TcpStream;
use rustix::net::{RecvFlags, SendFlags};

use super::pipe::Pipe;
use super::{KEY_LENGTH, SEAL_LENGTH, Storage, StoredCiphertext, TAG_LENGTH, detach_ciphertext, encode_length};
use crate::stream::Input;
use crate::{ConnectionError, UninheritedSocket};

/// The first byte of a section's header, which is no TLS content type. A big-endian length of four bytes follows.
const SECTION_TYPE: u8 = 0xf0;
const HEADER_LENGTH: usize = 5;
/// The size of a read where a section probably follows. What it gets of that section is copied.
const SHORT_READ_SIZE: usize = 512;
/// A ciphertext is copied from its pipe in parts of this length, which stay in an L2 cache of 512 KiB.
const COPIED_PART_LENGTH: usize = 128 << 10;

/// An arriving ciphertext, which lacks its last `missing_length` bytes.
struct Section {
    length: usize,
    missing_length: usize,
    storage: Storage,
}

impl Section {
    fn append_bytes(&mut self, bytes: &[u8]) {
        let offset = self.length - self.missing_length;
        match &mut self.storage {
            Storage::Memory(buffer) => buffer.as_mut()[offset..][..bytes.len()].copy_from_slice(bytes),
            Storage::Pipe(head, _) => head.extend_from_slice(bytes),
        }
        self.missing_length -= bytes.len();
    }

    fn read_socket(&mut self, socket: BorrowedFd) -> io::Result<usize> {
        let pipe = match &mut self.storage {
            Storage::Memory(buffer) => {
                return receive_bytes(socket, &mut buffer.as_mut()[self.length - self.missing_length..]);
            }
            Storage::Pipe(_, pipe) => pipe,
        };
        let result = pipe.splice_from_socket(socket, self.missing_length);
        match result.as_ref().map_err(io::Error::kind) {
            Err(ErrorKind::WouldBlock) if pipe.is_full() => {
                // The copy frees pages that are mostly empty, which the next socket would hold for a round trip.
                if !pipe.increase_size() {
                    self.move_to_memory();
                }
            }
            // A seccomp filter refuses `splice` with `EPERM` or `ENOSYS`.
            Err(ErrorKind::PermissionDenied | ErrorKind::Unsupported) => self.move_to_memory(),
            _ => return result,
        }
        self.read_socket(socket)
    }

    fn move_to_memory(&mut self) {
        let storage = replace(&mut self.storage, Storage::Memory(PooledBuffer::default()));
        self.storage = Storage::Memory(storage.into_buffer(self.length));
    }
}

fn receive_bytes(socket: impl AsFd, buffer: &mut [u8]) -> io::Result<usize> {
    Ok(rustix::net::recv(socket, buffer, RecvFlags::empty())?.0)
}

/// Wraps `plaintext` in records without encryption, for a socket that [`strips_headers`](SectionSocket::strips_headers).
pub(crate) fn encode_plain_records(plaintext: &[u8]) -> Vec<u8> {
    let mut records = Vec::new();
    for content in plaintext.chunks(u16::MAX.into()) {
        records.extend([0; HEADER_LENGTH - size_of::<u16>()].into_iter().chain((content.len() as u16).to_be_bytes()));
        records.extend_from_slice(content);
    }
    records
}

/// The bytes of a section that the socket has not accepted: `head`, `body`, and the content of `pipe`.
struct UnsentSection {
    head: Bytes,
    body: Bytes,
    pipe: Option<Pipe>,
}

impl UnsentSection {
    fn get_piped_length(&self) -> usize {
        self.pipe.as_ref().map_or(0, Pipe::get_length)
    }
}

pub(crate) struct SectionSocket<S: AsFd + AsRawFd = TcpStream> {
    pub socket: UninheritedSocket<S>,
    /// Whether a read returns only the content of the records.
    pub strips_headers: bool,
    /// Whether the peer may send sections. Until then they go to TLS, which refuses them.
    pub is_authenticated: bool,
    /// Whether frames keep their ciphertext, as in a relay. Otherwise they are opened.
    pub keeps_ciphertext: bool,
    /// Whether a ciphertext in a pipe is copied just before its write, instead of being spliced.
    pub copies_output: bool,
    /// Whether the last read may have left bytes in the socket.
    has_more_input: bool,
    /// The bytes from the start of a section on, until TLS has processed the records that were read with them.
    deferred: Vec<u8>,
    header: [u8; HEADER_LENGTH],
    header_length: usize,
    missing_record_length: usize,
    expects_section: bool,
    /// The section whose frame has not arrived.
    section: Option<Section>,
    uncounted_length: usize,
    unsent_section: Option<UnsentSection>,
}

impl<S: AsFd + AsRawFd> SectionSocket<S> {
    pub fn new(socket: S) -> Self {
        Self {
            socket: socket.into(),
            strips_headers: false,
            is_authenticated: false,
            keeps_ciphertext: false,
            copies_output: false,
            has_more_input: false,
            deferred: Vec::new(),
            header: [0; HEADER_LENGTH],
            header_length: 0,
            missing_record_length: 0,
            expects_section: false,
            section: None,
            uncounted_length: 0,
            unsent_section: None,
        }
    }

    pub fn has_more_input(&self) -> bool {
        self.has_more_input
    }

    /// Returns the bytes that the section lacks.
    pub fn count_missing_bytes(&self) -> usize {
        self.section.as_ref().map_or(0, |section| section.missing_length)
    }

    /// Returns the bytes of ciphertext since the last call, less those of the seal, which TLS counts in their place.
    pub fn take_byte_count(&mut self) -> usize {
        let reserved_length = if self.section.is_some() { SEAL_LENGTH } else { 0 };
        let byte_count = self.uncounted_length.saturating_sub(reserved_length);
        self.uncounted_length -= byte_count;
        byte_count
    }

    /// Completes the frames of `input` from `first_index` on, and counts the ciphertext that has arrived.
    pub fn attach_sections(&mut self, input: &mut Input, first_index: usize) -> Result<(), ConnectionError> {
        for index in first_index..input.frames.len() {
            self.attach_section(&mut input.frames[index]).inspect_err(|_| input.frames.truncate(index))?;
        }
        input.byte_count += self.take_byte_count();
        Ok(())
    }

    /// Gives a sealed `frame` its ciphertext, or its payload.
    pub fn attach_section(&mut self, frame: &mut Frame) -> Result<(), ConnectionError> {
        if !frame.is_sealed {
            return Ok(());
        }
        let section = self.section.take_if(|section| {
            section.missing_length == 0
                && frame.payload.get(KEY_LENGTH + TAG_LENGTH..) == Some(&encode_length(section.length))
        });
        let Section { length, storage, .. } =
            section.ok_or_else(|| ConnectionError::Protocol("a sealed frame has no section of its length".into()))?;
        self.uncounted_length -= SEAL_LENGTH;
        frame.ciphertext = Some(Arc::new(StoredCiphertext { length, storage: Some(storage).into() }));
        if !self.keeps_ciphertext {
            frame.open_payload();
        }
        Ok(())
    }

    /// Queues the ciphertext of `frame`, which then precedes the next write. That write must start a record.
    pub fn queue_section(&mut self, frame: &mut Frame) {
        let Some((length, storage)) = detach_ciphertext(frame) else { return };
        assert!(self.unsent_section.is_none(), "a write has two sections");
        let (head, body, pipe) = match storage {
            Storage::Pipe(head, pipe) => (head, Bytes::new(), Some(pipe)),
            Storage::Memory(buffer) => (Vec::new(), buffer.into_bytes(), None),
        };
        let head = [&[SECTION_TYPE][..], &encode_length(length), &head].concat().into();
        self.unsent_section = Some(UnsentSection { head, body, pipe });
    }

    fn start_section(&mut self) -> io::Result<()> {
        let length = u32::from_be_bytes(*self.header.last_chunk().expect("the header has a length")) as usize;
        if !(1..=MAX_PAYLOAD_LENGTH).contains(&length) || self.section.is_some() {
            let message = format!("a section of {length} bytes has an invalid length or follows another section");
            return Err(io::Error::new(ErrorKind::InvalidData, message));
        }
        let storage = match self.keeps_ciphertext.then(|| Pipe::acquire_pipe(length)).flatten() {
            Some(pipe) => Storage::Pipe(Vec::new(), pipe),
            None => Storage::Memory(PooledBuffer::allocate(length)),
        };
        self.expects_section = true;
        self.section = Some(Section { length, missing_length: length, storage });
        Ok(())
    }

    /// Moves the sections out of `bytes`, and returns the length of the records that remain at its start.
    fn extract_sections(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let (mut offset, mut kept_length) = (0, 0);
        while offset < bytes.len() {
            if let Some(section) = self.section.as_mut().filter(|section| section.missing_length > 0) {
                let length = section.missing_length.min(bytes.len() - offset);
                section.append_bytes(&bytes[offset..][..length]);
                self.uncounted_length += length;
                offset += length;
                continue;
            }
            let is_in_header = self.missing_record_length == 0;
            if kept_length > 0 && is_in_header && bytes[offset] == SECTION_TYPE {
                self.deferred.splice(..0, bytes[offset..].iter().copied());
                break;
            }
            let limit = if is_in_header { HEADER_LENGTH - self.header_length } else { self.missing_record_length };
            let range = offset..bytes.len().min(offset + limit);
            offset = range.end;
            if is_in_header {
                self.header[self.header_length..][..range.len()].copy_from_slice(&bytes[range.clone()]);
                self.header_length = (self.header_length + range.len()) % HEADER_LENGTH;
            } else {
                self.missing_record_length -= range.len();
            }
            let ends_header = is_in_header && self.header_length == 0;
            if self.header[0] != SECTION_TYPE || !self.is_authenticated {
                if kept_length != range.start {
                    bytes.copy_within(range.clone(), kept_length);
                }
                kept_length += if is_in_header && self.strips_headers { 0 } else { range.len() };
                if ends_header {
                    self.missing_record_length = u16::from_be_bytes([self.header[3], self.header[4]]).into();
                    self.expects_section &= self.missing_record_length < 8 * SHORT_READ_SIZE;
                }
            } else if ends_header {
                self.start_section()?;
            }
        }
        Ok(kept_length)
    }

    fn read_records(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let (size, has_more_input) = if self.deferred.is_empty() {
                if !self.fill_section()? {
                    return Ok(0);
                }
                let limit =
                    if self.expects_section { self.missing_record_length + SHORT_READ_SIZE } else { usize::MAX };
                let limit = limit.min(buffer.len());
                receive_bytes(&*self.socket, &mut buffer[..limit]).map(|size| (size, size == limit))?
            } else {
                let size = self.deferred.as_slice().read(buffer)?;
                self.deferred = self.deferred.split_off(size);
                (size, true)
            };
            let length = self.extract_sections(&mut buffer[..size])?;
            if length > 0 || size == 0 {
                self.has_more_input = has_more_input || !self.deferred.is_empty();
                return Ok(length);
            }
        }
    }

    /// Completes the section, and returns `false` if the stream ends first.
    fn fill_section(&mut self) -> io::Result<bool> {
        while let Some(section) = self.section.as_mut().filter(|section| section.missing_length > 0) {
            let size = section.read_socket(self.socket.as_fd())?;
            if size == 0 {
                return Ok(false);
            }
            section.missing_length -= size;
            self.uncounted_length += size;
        }
        Ok(true)
    }

    /// Writes the queued section, and then as much of `records` as the socket accepts. Unless the ciphertext is in a
    /// pipe, that takes one system call, so the header and the record share packets with the ciphertext.
    fn write_section(&mut self, records: &[u8]) -> io::Result<usize> {
        loop {
            let Some(section) = &mut self.unsent_section else {
                // Through the C library, whose `send` the tests of signal handlers intercept.
                return socket2::SockRef::from(&*self.socket).send_with_flags(records, libc::MSG_NOSIGNAL);
            };
            if let Some(pipe) = section.pipe.as_mut().filter(|pipe| section.body.is_empty() && pipe.get_length() > 0) {
                if self.copies_output {
                    let mut buffer = PooledBuffer::allocate(pipe.get_length().min(COPIED_PART_LENGTH));
                    pipe.read_content(buffer.as_mut());
                    section.body = buffer.into_bytes();
                } else if section.head.is_empty() {
                    pipe.splice_to_socket(&*self.socket)?;
                } else {
                    let flags = SendFlags::NOSIGNAL | SendFlags::MORE;
                    section.head.advance(rustix::net::send(&*self.socket, &section.head, flags)?);
                }
                continue;
            }
            let is_last_part = section.get_piped_length() == 0;
            let slices = [&section.head[..], &section.body, if is_last_part { records } else { &[] }].map(IoSlice::new);
            // Several parts share one offloaded packet.
            let flags = if is_last_part { SendFlags::NOSIGNAL } else { SendFlags::NOSIGNAL | SendFlags::MORE };
            let mut size = rustix::net::sendmsg(&*self.socket, &slices, &mut Default::default(), flags)?;
            for bytes in [&mut section.head, &mut section.body] {
                let length = size.min(bytes.len());
                bytes.advance(length);
                size -= length;
            }
            self.unsent_section.take_if(|section| is_last_part && section.head.is_empty() && section.body.is_empty());
            if size > 0 {
                return Ok(size);
            }
        }
    }
}

impl<S: AsFd + AsRawFd> Read for SectionSocket<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.has_more_input = false;
        self.read_records(buffer)
    }
}

impl<S: AsFd + AsRawFd> Write for SectionSocket<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_section(bytes).inspect_err(|error| {
            // After an error the caller discards its records too, and may write again while it reads to the end.
            if !matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) {
                self.unsent_section = None;
            }
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
