//! The part of compression that runs outside the engine.

use bytes::Bytes;
use farlink_codec::compression::{ChunkFormat, Encoder, estimate_size_fraction};
use farlink_codec::{ByteOrder, Layout, compute_canonical_crc};

use super::block::{StepParts, Steps};
use super::step_pool::StepPool;
use crate::rank::send::outbound::Source;
use crate::wire::routed::{Position, Reference};

/// One chunk to encode. It owns all that it reads, so it runs on any thread, without the engine.
///
/// The calls are [`RankEngine::take_encoding_job`](crate::RankEngine::take_encoding_job),
/// [`read_chunk`](Self::read_chunk), [`RankEngine::select_reference`](crate::RankEngine::select_reference),
/// [`encode_chunk`](Self::encode_chunk) and [`RankEngine::finish_encoding_job`](crate::RankEngine::finish_encoding_job).
pub struct EncodingJob {
    pub(super) peer: u32,
    pub(super) position: Position,
    pub(super) length: usize,
    pub(super) layout: Layout,
    pub(super) byte_order: ByteOrder,
    pub(super) pool: StepPool,
    /// Present until `values` is read.
    pub(super) source: Option<Source>,
    pub(super) values: Bytes,
    pub(super) crc: u32,
    /// The estimated size without history, as a fraction of `length`.
    pub(super) spatial_fraction: f32,
    pub(super) reference: Option<Reference>,
    pub(super) reference_parts: StepParts,
    pub(super) may_add_step: bool,
    /// The steps that have predicted the chunk. Present once it is encoded.
    pub(super) earlier_steps: Option<Steps>,
    /// The encoded form, or a copy of `values` if that is no shorter.
    pub(super) output: Vec<u8>,
}

impl EncodingJob {
    pub(super) fn get_format(&self) -> ChunkFormat<'_> {
        ChunkFormat { layout: &self.layout, offset: self.position.offset, byte_order: self.byte_order }
    }

    /// Copies, checksums and samples the chunk. Until then, its send cannot complete. A further call has no effect.
    pub fn read_chunk(&mut self) {
        let Some(source) = self.source.take() else { return };
        let mut values = self.pool.allocate_step(self.length);
        source.read_range(self.position.offset, values.as_mut());
        self.values = Bytes::from_owner(values);
        self.crc = compute_canonical_crc(&self.layout, self.position.offset, &self.values, self.byte_order);
        self.spatial_fraction = estimate_size_fraction(self.get_format(), &self.values, &[]);
    }

    /// Compresses the chunk, which takes about 0.1 ms.
    pub fn encode_chunk(&mut self, encoder: &mut Encoder) {
        self.read_chunk();
        let steps = std::mem::take(&mut self.reference_parts).join_steps(&self.pool, self.length);
        let references: Vec<_> = steps.iter().map(|step| &step[..]).collect();
        let mut output = std::mem::take(&mut self.output);
        output.clear();
        if !encoder.encode_chunk(self.get_format(), &self.values, &references, &mut output) {
            output.extend_from_slice(&self.values);
        }
        (self.output, self.earlier_steps) = (output, Some(steps));
    }

    pub(crate) fn get_peer(&self) -> u32 {
        self.peer
    }

    pub(crate) fn get_sequence(&self) -> u64 {
        self.position.sequence
    }
}
