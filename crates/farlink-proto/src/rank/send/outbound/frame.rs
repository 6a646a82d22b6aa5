//! A frame whose content is decided, and whose payload is read and checksummed afterwards.

use farlink_codec::compression::ChunkFormat;
use farlink_codec::{ByteOrder, Layout, fill_with_crc, visit_with_crc};
use postcard::experimental::serialized_size;

use super::source::Source;
use super::{SEGMENT_OVERHEAD, SegmentRange};
use crate::rank::resources::PairResources;
use crate::rank::task::Work;
use crate::wire::frame::{OriginalSeal, get_seal_id};
use crate::wire::pool::PooledBuffer;
use crate::wire::routed::{Body, Route, Segment, Transfer, encode_routed_frame};
use crate::{Frame, HEADER_LENGTH, PayloadCipher, Task};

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
    /// The bytes of the layouts and overtaken channels that `SEGMENT_OVERHEAD` does not cover. A struct's layout can have several thousand.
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
        if let Some(overtaking) = &segment.class.overtaking {
            self.layout_length += overtaking.channels.len().saturating_sub(1) * SEGMENT_OVERHEAD as usize;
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
        self.fill_frame(None);
    }

    /// With a `cipher`, the frame is sealed, and contiguous data is encrypted without a copy.
    fn fill_frame(&mut self, mut cipher: Option<Box<dyn PayloadCipher>>) {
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
            match (data, &mut cipher) {
                (ChunkData::Encoded(bytes), None) => destination.copy_from_slice(bytes),
                (ChunkData::Encoded(bytes), Some(cipher)) => cipher.encrypt_part(Some(bytes), destination),
                (ChunkData::Raw(source), cipher) => {
                    let format = ChunkFormat { layout, offset: chunk.offset, byte_order: self.byte_order };
                    chunk.crc = read_chunk(source, format, destination, cipher);
                }
            }
        }
        let (payload, ciphertext) = match cipher {
            Some(cipher) => {
                let (seal, ciphertext) = cipher.finish_payload(payload);
                self.transfer.original_seal = OriginalSeal::describe_seal(get_seal_id(&seal), self.byte_order);
                (seal, Some(ciphertext))
            }
            None => (payload.into_bytes(), None),
        };
        let frame = encode_routed_frame(self.route, &Body::Transfer(std::mem::take(&mut self.transfer)), payload);
        self.frame = Some(Frame { byte_order: self.byte_order, is_sealed: ciphertext.is_some(), ciphertext, ..frame });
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

/// Fills `destination` with a chunk of `source`, which `cipher` encrypts, and returns the CRC of its values.
fn read_chunk(
    source: &Source,
    ChunkFormat { layout, offset, byte_order }: ChunkFormat,
    destination: &mut [u8],
    cipher: &mut Option<Box<dyn PayloadCipher>>,
) -> u32 {
    if let Some(cipher) = cipher {
        let (range, mut crc) = (offset..offset + destination.len() as u64, 0);
        let mut encrypt_values = |values: &[u8]| {
            // The CRC loads the values into the cache, which the cipher alone does more slowly than both together.
            let mut unfilled = &mut *destination;
            crc = visit_with_crc(layout, offset, values, byte_order, |part| {
                cipher.encrypt_part(Some(part), unfilled.split_off_mut(..part.len()).expect("the lengths are equal"));
            });
        };
        if source.visit_range(range, &mut encrypt_values) {
            return crc;
        }
    }
    let crc = fill_with_crc(layout, offset, destination, byte_order, |offset, part| source.read_range(offset, part));
    cipher.iter_mut().for_each(|cipher| cipher.encrypt_part(None, destination));
    crc
}

impl Task {
    /// If the task fills a frame, does that now, with the cipher that `create_cipher` returns for the length of its payload.
    pub fn seal_payload(&mut self, create_cipher: fn(usize) -> Option<Box<dyn PayloadCipher>>) {
        if let Work::Fill(_, frame) = &mut *self.0 {
            frame.fill_frame(create_cipher(frame.payload_length));
        }
    }
}
