//! The progress of one outstanding message through the encoder.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use farlink_codec::Layout;

use super::block::Block;
use super::search::SearchState;
use crate::rank::receive::sink::Piece;
use crate::wire::routed::{Chunk, MAX_COMPRESSION_RATIO, Position};

/// The size of the widest primitive.
const MAX_PRIMITIVE_SIZE: u64 = 16;

/// A chunk that waits for a grant.
pub(crate) struct EncodedChunk {
    pub header: Chunk,
    pub bytes: Vec<u8>,
}

impl EncodedChunk {
    /// Returns by how much less than its raw length the chunk fills a frame, which also has a limit after decoding.
    fn get_saved_capacity(&self) -> u64 {
        let length = u64::from(self.header.length);
        length - (self.bytes.len() as u64).max(length / MAX_COMPRESSION_RATIO)
    }
}

/// What the sender must settle when a chunk is confirmed, or when its message ends without that.
pub(super) struct Unconfirmed {
    pub block: Option<Block>,
    /// The block that the chunk consumed.
    pub source: Option<Position>,
}

#[derive(Default)]
pub(crate) struct Pipeline {
    /// Data below this offset is never given to the encoder again.
    pub(super) encoded_end: u64,
    /// Consecutive chunks that end at `encoded_end`.
    chunks: VecDeque<EncodedChunk>,
    saved_capacity: u64,
    /// By offset.
    pub(super) unconfirmed: BTreeMap<u64, Unconfirmed>,
    /// The blocks that chunks have copied from. The receiver needs them until the message is acknowledged.
    pub(super) pinned: Vec<Position>,
    pub(super) search: SearchState,
}

impl Pipeline {
    pub fn get_encoded_end(&self) -> u64 {
        self.encoded_end
    }

    /// Returns the offset below which data can only be transmitted raw.
    pub fn get_raw_end(&self) -> u64 {
        self.chunks.front().map_or(self.encoded_end, |chunk| chunk.header.offset)
    }

    /// Returns the frame capacity that the message fills before it needs the encoder.
    pub fn get_ready_length(&self, backlog: u64, message_length: u64) -> u64 {
        backlog.saturating_sub(message_length - self.encoded_end + self.saved_capacity)
    }

    pub fn peek_chunk(&self) -> Option<&EncodedChunk> {
        self.chunks.front()
    }

    pub(super) fn push_chunk(&mut self, chunk: EncodedChunk) {
        self.encoded_end = chunk.header.get_range().end;
        self.saved_capacity += chunk.get_saved_capacity();
        self.chunks.push_back(chunk);
    }

    pub fn pop_chunk(&mut self) -> Option<EncodedChunk> {
        self.chunks.pop_front().inspect(|chunk| self.saved_capacity -= chunk.get_saved_capacity())
    }

    /// Makes the data of the waiting chunks go raw.
    pub fn discard_chunks(&mut self) {
        (self.chunks, self.saved_capacity) = (VecDeque::new(), 0);
    }

    /// Records that data up to `end` was transmitted raw.
    pub fn skip_data(&mut self, end: u64) {
        self.encoded_end = self.encoded_end.max(end);
    }

    /// Returns the values from `offset` to the end of their chunk, if that is retained and not yet confirmed.
    fn find_values(&self, offset: u64) -> Option<Bytes> {
        let (start, chunk) = self.unconfirmed.range(..=offset).next_back()?;
        let (values, skipped_length) = (&chunk.block.as_ref()?.get_steps()[0], (offset - start) as usize);
        (skipped_length < values.len()).then(|| values.slice(skipped_length..))
    }

    /// Returns the retained values of the ascending `ranges`, if all are retained.
    pub fn collect_pieces<'a>(&self, ranges: impl Iterator<Item = &'a Range<u64>>) -> Option<Vec<Piece>> {
        let mut pieces = Vec::new();
        for range in ranges {
            let mut offset = range.start;
            while offset < range.end {
                let values = self.find_values(offset)?;
                let end = offset + values.len() as u64;
                pieces.push((std::mem::replace(&mut offset, end), values));
            }
        }
        Some(pieces)
    }

    /// Returns the end of the next chunk to encode: the next primitive boundary on the grid of `block_length`.
    pub fn find_chunk_end(&self, layout: &Layout, block_length: u64) -> u64 {
        layout.align_down((self.encoded_end + MAX_PRIMITIVE_SIZE).next_multiple_of(block_length))
    }
}
