//! Length-prefixed records over a non-blocking TCP socket, with one fixed buffer for each direction.

use std::io::{self, ErrorKind, Read};

use socket2::Socket;

/// The largest record length on a TCP connection.
pub(super) const MAX_RECORD_LENGTH: usize = 64 * 1024 + 64;
const PREFIX_SIZE: usize = 4;
const BUFFER_SIZE: usize = 4 * (PREFIX_SIZE + MAX_RECORD_LENGTH);

/// A byte queue that restarts at offset 0 whenever it is empty, so small messages touch only its first pages.
struct Buffer {
    bytes: Box<[u8]>,
    start: usize,
    end: usize,
}

impl Buffer {
    fn new() -> Self {
        Self { bytes: vec![0; BUFFER_SIZE].into(), start: 0, end: 0 }
    }

    fn get_content(&self) -> &[u8] {
        &self.bytes[self.start..self.end]
    }

    fn consume_bytes(&mut self, length: usize) {
        self.start += length;
        if self.start == self.end {
            (self.start, self.end) = (0, 0);
        }
    }
}

/// The buffers of one TCP connection.
pub(super) struct RecordStream {
    input: Buffer,
    output: Buffer,
    is_readable: bool,
    is_writable: bool,
}

impl RecordStream {
    pub(super) fn new() -> Self {
        Self { input: Buffer::new(), output: Buffer::new(), is_readable: true, is_writable: true }
    }

    /// Records a readiness event. Each direction then uses the socket until it would block.
    pub(super) fn set_ready(&mut self) {
        (self.is_readable, self.is_writable) = (true, true);
    }

    /// Returns false if `read_record` would find nothing.
    pub(super) fn has_input(&self) -> bool {
        self.is_readable
    }

    /// Returns whether written records have not reached the socket yet.
    pub(super) fn has_output(&self) -> bool {
        self.output.end > 0
    }

    /// Appends a record that `fill` writes. Returns false, without calling `fill`, if the buffer is full.
    pub(super) fn write_record(&mut self, length: usize, fill: impl FnOnce(&mut [u8])) -> bool {
        let Some(bytes) = self.output.bytes[self.output.end..].get_mut(..PREFIX_SIZE + length) else { return false };
        bytes[..PREFIX_SIZE].copy_from_slice(&(length as u32).to_le_bytes());
        fill(&mut bytes[PREFIX_SIZE..]);
        self.output.end += PREFIX_SIZE + length;
        true
    }

    /// Writes buffered records until the socket would block.
    pub(super) fn flush_output(&mut self, socket: &Socket) -> io::Result<()> {
        while self.is_writable && self.has_output() {
            match socket.send_with_flags(self.output.get_content(), libc::MSG_NOSIGNAL) {
                Ok(length) => self.output.consume_bytes(length),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Passes the next record, if it has arrived, to `read`. The end of the stream is an error.
    pub(super) fn read_record<R>(
        &mut self,
        mut socket: &Socket,
        read: impl FnOnce(&[u8]) -> R,
    ) -> io::Result<Option<R>> {
        while self.is_readable {
            if let Some((prefix, rest)) = self.input.get_content().split_first_chunk() {
                let length = u32::from_le_bytes(*prefix) as usize;
                if length > MAX_RECORD_LENGTH {
                    return Err(io::Error::other(format!("record length {length} exceeds {MAX_RECORD_LENGTH}")));
                }
                if let Some(record) = rest.get(..length) {
                    let result = read(record);
                    self.input.consume_bytes(PREFIX_SIZE + length);
                    return Ok(Some(result));
                }
            }
            let input = &mut self.input;
            if input.start + PREFIX_SIZE + MAX_RECORD_LENGTH > BUFFER_SIZE {
                input.bytes.copy_within(input.start..input.end, 0);
                (input.start, input.end) = (0, input.end - input.start);
            }
            match socket.read(&mut input.bytes[input.end..]) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(length) => input.end += length,
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_readable = false,
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}
