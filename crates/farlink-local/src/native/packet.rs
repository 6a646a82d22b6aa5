//! Consecutive records of one rank pair, as one message of the native channel.

use std::io;
use std::sync::Arc;

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::stream::MAX_RECORD_LENGTH;

const HEADER_SIZE: usize = size_of::<Header>();
const PREFIX_SIZE: usize = size_of::<u32>();
/// The size of the front end's receive buffers.
pub const MAX_PACKET_SIZE: usize = HEADER_SIZE + PREFIX_SIZE + MAX_RECORD_LENGTH;
/// A packet takes no record that extends it beyond this size. Libraries send larger messages only once the receiver has answered.
const MAX_BATCH_SIZE: usize = 4000;
const MAX_SPARE_COUNT: usize = 64;

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Header {
    source: U32,
    /// The bytes of the records and their length prefixes.
    length: U32,
    first_index: U64,
    /// The source has processed the destination's records below this index.
    acknowledged_end: U64,
    /// The number of the destination's packets that the source has received.
    received_count: U32,
}

/// A packet's bytes. The pair keeps them until the peer acknowledges them, and the front end until its send completes.
#[derive(Clone)]
pub struct Packet {
    /// It never shrinks, so that a reuse need not initialize it.
    buffer: Arc<Vec<u8>>,
    size: usize,
}

impl Packet {
    /// Returns the bytes to send.
    #[inline]
    pub fn get_bytes(&self) -> &[u8] {
        &self.buffer[..self.size]
    }

    #[inline]
    pub(crate) fn has_room(&self, record_length: usize) -> bool {
        self.size + PREFIX_SIZE + record_length <= MAX_BATCH_SIZE
    }

    /// Returns the bytes of a new record of `length` bytes.
    #[inline]
    pub(crate) fn append_record(&mut self, length: usize) -> &mut [u8] {
        let start = self.size;
        self.size += PREFIX_SIZE + length;
        let (prefix, record) = self.get_bytes_mut()[start..].split_at_mut(PREFIX_SIZE);
        prefix.copy_from_slice(&(length as u32).to_le_bytes());
        record
    }

    #[inline]
    pub(crate) fn write_header(&mut self, source: u32, first_index: u64, acknowledged_end: u64, received_count: u32) {
        let header = Header {
            source: source.into(),
            length: ((self.size - HEADER_SIZE) as u32).into(),
            first_index: first_index.into(),
            acknowledged_end: acknowledged_end.into(),
            received_count: received_count.into(),
        };
        self.get_bytes_mut()[..HEADER_SIZE].copy_from_slice(header.as_bytes());
    }

    pub(crate) fn iter_records(&self) -> impl Iterator<Item = &[u8]> {
        iter_records(&self.get_bytes()[HEADER_SIZE..])
    }

    #[inline]
    fn get_bytes_mut(&mut self) -> &mut [u8] {
        let buffer = Arc::get_mut(&mut self.buffer).expect("the front end has not taken the packet");
        if buffer.len() < self.size {
            buffer.resize(self.size, 0);
        }
        &mut buffer[..self.size]
    }
}

/// The buffers of delivered packets. The native library may have registered their memory.
#[derive(Default)]
pub(crate) struct PacketPool {
    /// Those of up to `MAX_BATCH_SIZE` bytes, and the others. So a short packet never retains a long buffer.
    spare_buffers: [Vec<Arc<Vec<u8>>>; 2],
}

impl PacketPool {
    /// Returns an empty packet for a first record of `record_length` bytes.
    #[inline]
    pub(crate) fn allocate_packet(&mut self, record_length: usize) -> Packet {
        let is_long = HEADER_SIZE + PREFIX_SIZE + record_length > MAX_BATCH_SIZE;
        Packet { buffer: self.spare_buffers[usize::from(is_long)].pop().unwrap_or_default(), size: HEADER_SIZE }
    }

    #[inline]
    pub(crate) fn release_packet(&mut self, Packet { buffer, size }: Packet) {
        let spares = &mut self.spare_buffers[usize::from(size > MAX_BATCH_SIZE)];
        if Arc::strong_count(&buffer) == 1 && spares.len() < MAX_SPARE_COUNT {
            spares.push(buffer);
        }
    }
}

/// A packet that has arrived.
pub(crate) struct DecodedPacket<'a> {
    pub source: u32,
    pub first_index: u64,
    pub acknowledged_end: u64,
    pub received_count: u32,
    /// For `iter_records`.
    pub records: &'a [u8],
}

#[inline]
pub(crate) fn decode_packet(bytes: &[u8]) -> io::Result<DecodedPacket<'_>> {
    let (header, rest) = Header::ref_from_prefix(bytes).map_err(|_| io::Error::other("packet has no header"))?;
    let records = rest.get(..header.length.get() as usize).ok_or_else(|| io::Error::other("packet is truncated"))?;
    let (source, first_index) = (header.source.get(), header.first_index.get());
    Ok(DecodedPacket {
        source,
        first_index,
        acknowledged_end: header.acknowledged_end.get(),
        received_count: header.received_count.get(),
        records,
    })
}

#[inline]
pub(crate) fn iter_records(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (prefix, rest) = bytes.split_first_chunk()?;
        let record;
        (record, bytes) = rest.split_at_checked(u32::from_le_bytes(*prefix) as usize)?;
        Some(record)
    })
}
