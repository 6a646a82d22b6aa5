//! The chunks of a received frame, on their way from its payload to the receive buffers.

use std::ops::{Deref, Range};

use bytes::Bytes;
use farlink_codec::compression::{ChunkFormat, Decoder};
use farlink_codec::{ByteOrder, compute_canonical_crc};

use crate::defect::Defect;
use crate::rank::compression::{StepParts, StepPool, Steps, UNDECODABLE};
use crate::rank::receive::sink::Sink;
use crate::rank::resources::PairResources;
use crate::wire::frame::OriginalSeal;
use crate::wire::pool::PooledBuffer;
use crate::wire::routed::{Route, Segment};
use crate::{Frame, WireError};

/// One segment of the frame.
pub(crate) struct ArrivedSegment {
    pub segment: Segment,
    /// Its part of the frame's payload. It becomes empty if there is nothing to verify.
    pub range: Range<usize>,
    /// The steps that predict its chunk. `None` if there is nothing to verify: no chunk, or a late duplicate.
    pub reference: Option<Result<StepParts, WireError>>,
    /// Whether the message had a receive when the frame arrived.
    pub is_matched: bool,
    /// Present if tasks may write to that receive. The verified values are then written to it.
    pub sink: Option<Sink>,
    /// The verified values, unless they are `range` of the payload. Without a receive, they keep at most an eighth more memory
    /// alive than their length.
    pub own_values: Option<Bytes>,
    pub earlier_steps: Steps,
}

/// The verified values of a chunk. Most are only read, and need no reference count.
pub(crate) enum Values<'a> {
    Owned(Bytes),
    InPayload(&'a Bytes, Range<usize>),
}

impl Values<'_> {
    pub fn into_bytes(self) -> Bytes {
        match self {
            Self::Owned(bytes) => bytes,
            Self::InPayload(payload, range) => payload.slice(range),
        }
    }
}

impl Deref for Values<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Owned(bytes) => bytes,
            Self::InPayload(payload, range) => &payload[range.clone()],
        }
    }
}

pub(crate) struct Arrival {
    pub frame: Frame,
    pub route: Route,
    /// After verification: those that precede the first damaged one.
    pub segments: Vec<ArrivedSegment>,
    /// Present after verification.
    pub result: Option<Result<(), WireError>>,
    byte_order: ByteOrder,
    /// Whether the sender's own seal has authenticated the payload.
    is_original: bool,
    /// Present if a chunk is compressed or retained.
    pub codec: Option<(Decoder, StepPool)>,
}

impl Arrival {
    pub fn new(
        resources: &mut PairResources,
        (frame, original_seal): (Frame, Option<OriginalSeal>),
        route: Route,
        segments: Vec<ArrivedSegment>,
    ) -> Self {
        let mut chunks = segments.iter().filter_map(|arrived| arrived.segment.chunk.as_ref());
        let codec = chunks
            .any(|chunk| chunk.encoded_length.is_some() || chunk.reference.is_some() || chunk.retained_step_count > 0)
            .then(|| (resources.decoders.pop().unwrap_or_default(), resources.step_pool.clone()));
        let is_original = frame.has_original_payload(original_seal, resources.byte_order);
        Self { frame, route, segments, result: None, byte_order: resources.byte_order, is_original, codec }
    }

    pub fn get_decoded_length(&self) -> u64 {
        self.segments.iter().flat_map(|arrived| &arrived.segment.chunk).map(|chunk| u64::from(chunk.length)).sum()
    }

    /// Decodes, verifies and writes each chunk while it is in the cache.
    pub fn verify_chunks(&mut self) {
        if self.result.is_some() {
            return;
        }
        self.result = Some(Ok(()));
        for (index, arrived) in self.segments.iter_mut().enumerate() {
            if let Err(error) =
                arrived.verify_chunk((&self.frame.payload, self.is_original), self.byte_order, self.codec.as_mut())
            {
                self.result = Some(Err(error));
                return self.segments.truncate(index);
            }
        }
    }
}

impl ArrivedSegment {
    fn verify_chunk(
        &mut self,
        (payload, is_original): (&Bytes, bool),
        byte_order: ByteOrder,
        codec: Option<&mut (Decoder, StepPool)>,
    ) -> Result<(), WireError> {
        let Some((chunk, reference)) = self.segment.chunk.as_ref().zip(self.reference.take()) else {
            self.range = 0..0;
            return Ok(());
        };
        let format = ChunkFormat { layout: &self.segment.class.layout, offset: chunk.offset, byte_order };
        let (received, length) = (&payload[self.range.clone()], chunk.length as usize);
        let mut own_values = None;
        if let Some((decoder, pool)) = codec {
            self.earlier_steps = reference?.join_steps(pool, length);
            if chunk.encoded_length.is_some() {
                let references: Vec<_> = self.earlier_steps.iter().map(|step| &step[..]).collect();
                let mut output = pool.allocate_step(length);
                decoder.decode_chunk(format, received, &references, output.as_mut()).map_err(|_| UNDECODABLE)?;
                own_values = Some(Bytes::from_owner(output));
            } else if chunk.retained_step_count > 0 {
                own_values = Some(pool.concatenate_parts([received], length));
            }
            self.earlier_steps.truncate(usize::from(chunk.retained_step_count).saturating_sub(1));
        }
        let values = own_values.as_deref().unwrap_or(received);
        if (!is_original || chunk.encoded_length.is_some())
            && chunk.crc != compute_canonical_crc(format.layout, format.offset, values, byte_order)
            && !(Defect::SkipChecksum.is_active() || Defect::ConvertTwice.is_active())
        {
            return Err(WireError("a chunk fails its CRC"));
        }
        self.sink.iter().for_each(|sink| sink.write_range(chunk.offset, values));
        let needs_copy = || !self.is_matched && length + length / 8 < PooledBuffer::compute_capacity(payload.len());
        self.own_values = own_values.or_else(|| needs_copy().then(|| Bytes::copy_from_slice(received)));
        Ok(())
    }
}
