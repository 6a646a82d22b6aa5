//! A frame whose content is decided, and whose payload is read and checksummed afterwards.

use farlink_codec::{ByteOrder, Layout, fill_with_crc};
use postcard::experimental::serialized_size;

use super::source::Source;
use super::{SEGMENT_OVERHEAD, SegmentRange};
use crate::rank::resources::PairResources;
use crate::wire::pool::PooledBuffer;
use crate::wire::routed::{Body, Route, Segment, Transfer, encode_routed_frame};
use crate::{Frame, HEADER_LENGTH};

/// The data of one chunk.
pub(super) enum ChunkData {
    Raw(Source),
    Encoded(Vec<u8>),
}

/// The messages' part of one frame.
#[derive(Default)]
pub(crate) struct Batch {
    pub segment_ranges: Vec<SegmentRange>,
    /// The CRCs of raw chunks are not computed yet.
    pub(super) segments: Vec<Segment>,
    /// One element for each segment with a chunk.
    pub(super) chunks: Vec<ChunkData>,
    /// The bytes that compression removed from the payload.
    pub(super) saved_length: u32,
    pub(super) payload_length: usize,
    /// The bytes of the layouts that `SEGMENT_OVERHEAD` does not cover. That of a struct can have several thousand.
    layout_length: usize,
}

impl Batch {
    /// Returns the charge against the frame's capacity.
    pub fn compute_length(&self) -> u64 {
        (self.payload_length + self.layout_length) as u64 + self.segments.len() as u64 * SEGMENT_OVERHEAD
    }

    pub(super) fn push_segment(&mut self, mut segment: Segment) {
        if segment.class.layout.get_uniform_width().is_none() {
            if segment.chunk.is_none() {
                // Only the conversion and the checksum of a chunk need the layout.
                segment.class.layout = Layout::BYTES;
            } else if self.segments.last().is_none_or(|previous| previous.class != segment.class) {
                self.layout_length += serialized_size(&segment.class.layout).expect("serialization is infallible");
            }
        }
        self.segments.push(segment);
    }
}

pub(crate) struct PlannedFrame {
    pub route: Route,
    transfer: Transfer,
    chunks: Vec<ChunkData>,
    payload_length: usize,
    batch_length: u64,
    byte_order: ByteOrder,
    frame: Option<Frame>,
}

impl PlannedFrame {
    pub fn new(route: Route, transfer: Transfer, batch: Batch, byte_order: ByteOrder) -> Self {
        let batch_length = batch.compute_length();
        let Batch { segments, chunks, saved_length, payload_length, .. } = batch;
        let (route, transfer) = (Route { saved_length, ..route }, Transfer { segments, ..transfer });
        Self { route, transfer, chunks, payload_length, batch_length, byte_order, frame: None }
    }

    /// Returns about the size of a bulk frame on the wire.
    pub fn estimate_length(&self) -> u64 {
        HEADER_LENGTH as u64 + self.batch_length + 2 * SEGMENT_OVERHEAD
    }

    pub fn fill_payload(&mut self) {
        if self.frame.is_some() {
            return;
        }
        let mut payload = PooledBuffer::allocate(self.payload_length);
        let mut unfilled = payload.as_mut();
        let segments = self.transfer.segments.iter_mut();
        let chunks = segments.filter_map(|segment| Some((&segment.class.layout, segment.chunk.as_mut()?)));
        for ((layout, chunk), data) in chunks.zip(&self.chunks) {
            let length = chunk.encoded_length.unwrap_or(chunk.length) as usize;
            let destination = unfilled.split_off_mut(..length).expect("payload_length is the sum of the chunks");
            match data {
                ChunkData::Encoded(bytes) => destination.copy_from_slice(bytes),
                ChunkData::Raw(source) => {
                    let read_range = |offset, part: &mut [u8]| source.read_range(offset, part);
                    chunk.crc = fill_with_crc(layout, chunk.offset, destination, self.byte_order, read_range);
                }
            }
        }
        let body = Body::Transfer(std::mem::take(&mut self.transfer));
        let frame = encode_routed_frame(self.route, &body, payload.into_bytes());
        self.frame = Some(Frame { byte_order: self.byte_order, ..frame });
    }

    /// Fills the payload unless a task has.
    pub fn into_frame(mut self, resources: &mut PairResources) -> Frame {
        self.fill_payload();
        for data in self.chunks {
            if let ChunkData::Encoded(bytes) = data {
                resources.encoder.recycle_output_buffer(bytes);
            }
        }
        self.frame.expect("the payload is filled")
    }
}
