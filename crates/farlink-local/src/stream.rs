//! Length-prefixed records in a byte stream that outlives its TCP sockets.
//!
//! Each side keeps its output until the peer acknowledges it, and writes to its newest socket. On a new socket it sends
//! the end offsets of its input and its output. Once it has those of the peer, it sends the offset of the first byte that
//! the peer may lack, and then everything from there. It reads from all sockets, and skips the bytes that it already has.
//! So either side may dial or close a socket at any time, without agreement.

mod buffer_pool;
mod segment_limit;
mod stall;

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read};
use std::net::Shutdown;
use std::time::{Duration, Instant};

use farlink_proto::is_small_segment_size;
use socket2::Socket;

use self::buffer_pool::BufferPool;
pub(crate) use self::segment_limit::SegmentLimit;
pub(crate) use self::stall::{Directions, MIN_STALL_DURATION, StallTimer};
use super::socket::{PeerSocket, SocketStatus, estimate_outage_start, read_socket_status, set_keepalive};

/// The largest record length on a TCP connection.
pub(crate) const MAX_RECORD_LENGTH: usize = 64 * 1024 + 64;
const PREFIX_SIZE: usize = size_of::<u32>();
const OFFSET_SIZE: usize = size_of::<u64>();
/// The sizes of a socket's header up to the two end offsets, and with the start offset.
const END_OFFSETS_SIZE: usize = 2 * OFFSET_SIZE;
const HEADER_SIZE: usize = END_OFFSETS_SIZE + OFFSET_SIZE;
/// The prefix of an acknowledgment, which the received offset follows. It is part of the stream, like a record.
const ACKNOWLEDGMENT_PREFIX: u32 = u32::MAX;
const MAX_RECORD_SIZE: usize = PREFIX_SIZE + MAX_RECORD_LENGTH;
const INPUT_SIZE: usize = 4 * MAX_RECORD_SIZE;
/// The size from which a block of output takes no further record. Output is released in whole blocks.
const BLOCK_SIZE: usize = 4096;
/// The retained bytes above which no record is accepted. Acknowledgments are exempt, or two full sides would deadlock.
const WINDOW_SIZE: u64 = 1 << 20;
/// The number of received bytes that are acknowledged at once. Fewer wait for a record in the other direction, or for
/// `check_sockets`.
const ACKNOWLEDGMENT_INTERVAL: u64 = WINDOW_SIZE / 4;
/// The time for which a replaced socket has keepalives. They end it if the peer's close has been lost behind its payload.
const REPLACED_KEEPALIVE_DURATION: Duration = Duration::from_secs(4);
/// The most blocks in one system call.
const BLOCKS_PER_WRITE: usize = 16;

static SPARE_BLOCKS: BufferPool = BufferPool::new();
static SPARE_INPUTS: BufferPool = BufferPool::new();

/// The output that the peer has not acknowledged.
#[derive(Default)]
struct Output {
    blocks: VecDeque<Vec<u8>>,
    /// The stream offsets of the first block's start and the last block's end.
    start_offset: u64,
    end_offset: u64,
}

impl Output {
    /// Appends `prefix`, and returns the `length` bytes after it.
    fn append_record(&mut self, prefix: u32, length: usize) -> &mut [u8] {
        if self.blocks.back().is_none_or(|block| block.len() >= BLOCK_SIZE) {
            self.blocks.push_back(SPARE_BLOCKS.take_buffer());
        }
        self.end_offset += (PREFIX_SIZE + length) as u64;
        let block = self.blocks.back_mut().expect("a block has room");
        block.extend_from_slice(&prefix.to_le_bytes());
        let start = block.len();
        block.resize(start + length, 0);
        &mut block[start..]
    }

    /// Releases the blocks that end at or before `offset`.
    fn release_blocks(&mut self, offset: u64) {
        while let Some(mut block) = self.blocks.pop_front_if(|block| self.start_offset + block.len() as u64 <= offset) {
            self.start_offset += block.len() as u64;
            block.clear();
            SPARE_BLOCKS.add_buffer(block);
        }
    }

    /// Writes bytes from `offset` to `socket`, and returns their number.
    fn send_bytes(&self, offset: u64, socket: &Socket) -> io::Result<usize> {
        let mut skip_length = (offset - self.start_offset) as usize;
        let mut parts = self.blocks.iter().filter_map(|block| {
            let part = block.get(skip_length..).filter(|part| !part.is_empty());
            skip_length = skip_length.saturating_sub(block.len());
            part
        });
        let slices: [_; BLOCKS_PER_WRITE] = std::array::from_fn(|_| IoSlice::new(parts.next().unwrap_or_default()));
        let count = slices.partition_point(|slice| !slice.is_empty());
        socket.send_vectored_with_flags(&slices[..count], libc::MSG_NOSIGNAL)
    }
}

/// The bytes that have arrived but are not processed. They restart at index 0 whenever there are none, so small
/// messages touch only the first pages.
#[derive(Default)]
struct Input {
    bytes: Vec<u8>,
    start: usize,
    end: usize,
    /// The stream offset of `end`.
    end_offset: u64,
}

impl Input {
    fn get_content(&self) -> &[u8] {
        &self.bytes[self.start..self.end]
    }

    /// Returns the free part, which completes any record. The buffer grows only after a read has filled it.
    fn get_free_space(&mut self) -> &mut [u8] {
        if self.bytes.is_empty() {
            self.bytes = SPARE_INPUTS.take_buffer();
        }
        if self.end == self.bytes.len() {
            self.bytes.resize((4 * self.bytes.len()).clamp(INPUT_SIZE / 256, INPUT_SIZE), 0);
        }
        if self.start > 0 && (self.start == self.end || self.start + MAX_RECORD_SIZE > self.bytes.len()) {
            self.bytes.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        &mut self.bytes[self.end..]
    }

    /// Gives up the buffer if it has no content.
    fn release_buffer(&mut self) {
        if self.start == self.end && !self.bytes.is_empty() {
            (self.start, self.end) = (0, 0);
            SPARE_INPUTS.add_buffer(std::mem::take(&mut self.bytes));
        }
    }
}

/// One socket of a stream.
struct StreamSocket {
    socket: PeerSocket,
    /// The first bytes from the peer. The last of its three offsets is that of the bytes that follow.
    header: Vec<u8>,
    read_offset: u64,
    is_readable: bool,
    has_small_segments: bool,
    has_keepalive: bool,
    /// The time at which the next socket was added.
    replacement_time: Option<Instant>,
}

impl StreamSocket {
    fn get_header_offset(&self, index: usize) -> Option<u64> {
        self.header.as_chunks().0.get(index).copied().map(u64::from_le_bytes)
    }

    /// The socket's buffer has room, so only a failed socket refuses the header, and reading will report that.
    fn send_header(&self, offsets: &[u64]) {
        let bytes = Vec::from_iter(offsets.iter().flat_map(|offset| offset.to_le_bytes()));
        self.socket.send_with_flags(&bytes, libc::MSG_NOSIGNAL).ok();
    }

    fn has_end_offsets(&self) -> bool {
        self.header.len() >= END_OFFSETS_SIZE
    }

    /// Reads once, and appends the bytes that `input` lacks. The end of the socket's data is an error.
    fn read_bytes(&mut self, input: &mut Input) -> io::Result<()> {
        let read = |buffer: &mut [u8]| match (&*self.socket).read(buffer)? {
            0 => Err(io::Error::from(ErrorKind::UnexpectedEof)),
            length => Ok(length),
        };
        if self.header.len() < HEADER_SIZE {
            let mut bytes = [0; HEADER_SIZE];
            let length = read(&mut bytes[self.header.len()..])?;
            self.header.extend_from_slice(&bytes[self.header.len()..][..length]);
            self.read_offset = self.get_header_offset(2).unwrap_or(0);
            return Ok(());
        }
        let duplicate_length = input.end_offset.checked_sub(self.read_offset).ok_or(ErrorKind::InvalidData)? as usize;
        let space = input.get_free_space();
        let length = read(space)?;
        let new_length = length.saturating_sub(duplicate_length);
        if new_length < length {
            space.copy_within(length - new_length..length, 0);
        }
        self.read_offset += length as u64;
        input.end += new_length;
        input.end_offset += new_length as u64;
        Ok(())
    }
}

/// Both directions of the stream to one rank.
#[derive(Default)]
pub(crate) struct RecordStream {
    /// Oldest first. The last one carries the output.
    sockets: Vec<StreamSocket>,
    input: Input,
    /// The input offset in the last acknowledgment.
    acknowledged_offset: u64,
    has_input: bool,
    output: Output,
    /// The output offset in the peer's last acknowledgment or header.
    delivered_offset: u64,
    write_offset: u64,
    is_writable: bool,
    /// The end offsets of the input and the output at the last check, if the sockets then had nothing to deliver.
    checked_offsets: Option<[u64; 2]>,
    /// The time since which the sockets have been checked. An idle stream is not, so its silence shows no outage.
    check_start_time: Option<Instant>,
    /// The start of an outage that has closed all sockets, until the owner takes it.
    pub outage_start: Option<Instant>,
    pub stall_timer: StallTimer,
    pub segment_limit: SegmentLimit,
}

impl RecordStream {
    /// Continues the output on `socket`, which has completed its handshake.
    pub(crate) fn add_socket(&mut self, socket: PeerSocket) {
        let has_small_segments = is_small_segment_size(socket.tcp_mss().ok());
        self.segment_limit.record_socket(has_small_segments);
        let entry = StreamSocket {
            socket,
            header: Vec::new(),
            read_offset: 0,
            is_readable: true,
            has_small_segments,
            has_keepalive: true,
            replacement_time: None,
        };
        entry.send_header(&[self.input.end_offset, self.output.end_offset]);
        self.sockets.last_mut().into_iter().for_each(|entry| entry.replacement_time = Some(Instant::now()));
        self.sockets.push(entry);
        (self.checked_offsets, self.check_start_time) = (None, Some(Instant::now()));
        self.set_ready();
    }

    /// Handles the peer's end offsets on the socket at `index`, and starts the output if that is the newest.
    fn resume_output(&mut self, index: usize) {
        let entry = &self.sockets[index];
        let [peer_input_end, peer_output_end] = [0, 1].map(|index| entry.get_header_offset(index).unwrap_or(0));
        self.delivered_offset = self.delivered_offset.max(peer_input_end.min(self.output.end_offset));
        let missing_ranges = [self.delivered_offset..self.output.end_offset, self.input.end_offset..peer_output_end];
        let segment_size = entry.socket.tcp_mss().unwrap_or(u32::MAX);
        self.stall_timer.record_socket(Instant::now(), segment_size.into(), missing_ranges);
        if index + 1 == self.sockets.len() {
            self.write_offset = self.delivered_offset;
            entry.send_header(&[self.write_offset]);
            // Both sides have the socket of a size test now, and those that it replaces would never end.
            if !entry.has_small_segments {
                self.sockets.retain(|entry| !entry.has_small_segments);
            }
            self.is_writable = true;
            self.flush_output();
        }
    }

    /// Ends the output's socket if the kernel backs off, and passes the status of each socket to `report`.
    ///
    /// It also acknowledges the input. On a slow network, that is all the data that its sender gets for a long time.
    ///
    /// Unless the peer `is_awaited`, the sockets send no keepalives, and an idle stream needs no system call.
    pub(crate) fn check_sockets(&mut self, is_awaited: bool, mut report: impl FnMut(&SocketStatus)) {
        for entry in &mut self.sockets {
            entry.replacement_time.take_if(|time| time.elapsed() > REPLACED_KEEPALIVE_DURATION);
            let needs_keepalive = is_awaited || entry.replacement_time.is_some();
            if entry.has_keepalive != needs_keepalive && set_keepalive(&entry.socket, needs_keepalive).is_ok() {
                entry.has_keepalive = needs_keepalive;
            }
        }
        let offsets = [self.input.end_offset, self.output.end_offset];
        if !is_awaited && self.checked_offsets == Some(offsets) {
            // The last bytes may stay unacknowledged for good, in a block that has held a long record.
            if self.check_start_time.take().is_some() {
                self.output.blocks.iter_mut().for_each(Vec::shrink_to_fit);
            }
            return;
        }
        self.check_start_time.get_or_insert_with(Instant::now);
        self.checked_offsets = Some(offsets).filter(|_| self.write_offset == self.output.end_offset);
        for (index, entry) in self.sockets.iter().enumerate() {
            let Some(status) = read_socket_status(&entry.socket) else { continue };
            report(&status);
            self.checked_offsets.take_if(|_| status.has_unacknowledged_data);
            if status.is_backing_off && index + 1 == self.sockets.len() {
                entry.socket.shutdown(Shutdown::Both).ok();
            }
        }
        if self.input.end_offset - self.acknowledged_offset >= BLOCK_SIZE as u64 {
            self.append_acknowledgment();
            self.flush_output();
        }
    }

    /// Closes the sockets without an outage. The stream continues if either side adds another.
    pub(crate) fn close_sockets(&mut self) {
        self.sockets.clear();
    }

    #[cfg(test)]
    pub(crate) fn get_buffer_size(&self) -> usize {
        self.output.blocks.iter().map(Vec::capacity).sum::<usize>() + self.input.bytes.capacity()
    }

    pub(crate) fn has_socket(&self) -> bool {
        !self.sockets.is_empty()
    }

    pub(crate) fn iter_sockets(&self) -> impl Iterator<Item = &Socket> {
        self.sockets.iter().map(|entry| &*entry.socket)
    }

    /// Records a readiness event. Each direction then uses the sockets until they would block.
    pub(crate) fn set_ready(&mut self) {
        self.sockets.iter_mut().for_each(|entry| entry.is_readable = true);
        (self.has_input, self.is_writable) = (true, true);
    }

    /// Returns false if `read_record` would find nothing.
    pub(crate) fn has_input(&self) -> bool {
        self.has_input
    }

    /// Appends a record that `fill` writes. Returns false, without calling `fill`, if the window is full.
    pub(crate) fn write_record(&mut self, length: usize, fill: impl FnOnce(&mut [u8])) -> bool {
        let has_room = self.output.end_offset - self.output.start_offset < WINDOW_SIZE;
        if has_room {
            if self.input.end_offset - self.acknowledged_offset >= BLOCK_SIZE as u64 {
                self.append_acknowledgment();
            }
            fill(self.output.append_record(length as u32, length));
        }
        has_room
    }

    /// Writes buffered records until the socket would block. Reading reports a failed socket, after its last input.
    pub(crate) fn flush_output(&mut self) {
        let Some(entry) = self.sockets.last().filter(|entry| entry.has_end_offsets()) else { return };
        while self.is_writable && self.write_offset < self.output.end_offset {
            match self.output.send_bytes(self.write_offset, &entry.socket) {
                Ok(length) => self.write_offset += length as u64,
                Err(error) => {
                    self.is_writable = false;
                    if error.kind() != ErrorKind::WouldBlock {
                        // This produces a readiness event and the end of the input, whatever the error was.
                        entry.socket.shutdown(Shutdown::Both).ok();
                    }
                }
            }
        }
        self.release_output();
    }

    /// A new socket must get every byte after its header, also those that the peer turns out to have.
    fn release_output(&mut self) {
        self.output.release_blocks(self.delivered_offset.min(self.write_offset));
    }

    /// Passes the next record, if it has arrived, to `read`. Only an invalid record is an error.
    pub(crate) fn read_record<R>(&mut self, read: impl FnOnce(&[u8]) -> R) -> io::Result<Option<R>> {
        while self.has_input {
            match self.input.get_content().split_first_chunk().map(|(prefix, rest)| (u32::from_le_bytes(*prefix), rest))
            {
                Some((ACKNOWLEDGMENT_PREFIX, rest)) if rest.len() >= OFFSET_SIZE => {
                    let offset = u64::from_le_bytes(*rest.first_chunk().expect("the offset is complete"));
                    self.delivered_offset = self.delivered_offset.max(offset.min(self.output.end_offset));
                    self.release_output();
                    self.input.start += PREFIX_SIZE + OFFSET_SIZE;
                }
                Some((length, _)) if length != ACKNOWLEDGMENT_PREFIX && length as usize > MAX_RECORD_LENGTH => {
                    return Err(io::Error::other(format!("record length {length} exceeds {MAX_RECORD_LENGTH}")));
                }
                Some((length, rest)) if rest.len() >= length as usize => {
                    let result = read(&rest[..length as usize]);
                    self.input.start += PREFIX_SIZE + length as usize;
                    return Ok(Some(result));
                }
                _ => self.read_socket(),
            }
        }
        Ok(None)
    }

    fn append_acknowledgment(&mut self) {
        self.acknowledged_offset = self.input.end_offset;
        let record = self.output.append_record(ACKNOWLEDGMENT_PREFIX, OFFSET_SIZE);
        record.copy_from_slice(&self.acknowledged_offset.to_le_bytes());
    }

    /// Reads from the oldest readable socket, so the failure of the newest is seen after all input.
    fn read_socket(&mut self) {
        let Some(index) = self.sockets.iter().position(|entry| entry.is_readable) else {
            self.has_input = false;
            return self.input.release_buffer();
        };
        let had_end_offsets = self.sockets[index].has_end_offsets();
        match self.sockets[index].read_bytes(&mut self.input) {
            Ok(()) if !had_end_offsets && self.sockets[index].has_end_offsets() => self.resume_output(index),
            Ok(()) if self.input.end_offset - self.acknowledged_offset < ACKNOWLEDGMENT_INTERVAL => {}
            Ok(()) => {
                self.append_acknowledgment();
                self.flush_output();
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.sockets[index].is_readable = false,
            Err(_) if index + 1 < self.sockets.len() => drop(self.sockets.remove(index)),
            Err(_) => {
                let earliest_start = self.check_start_time.unwrap_or_else(Instant::now);
                self.outage_start.get_or_insert(earliest_start.max(estimate_outage_start(&self.sockets[index].socket)));
                self.sockets.clear();
            }
        }
    }
}
