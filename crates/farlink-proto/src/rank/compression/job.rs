//! The part of compression that runs outside the engine.

use farlink_codec::compression::{ChunkFormat, Encoder};
use farlink_codec::{ByteOrder, Layout, compute_canonical_crc};

use super::block::{Block, Steps};
use crate::wire::routed::{Position, Reference};

/// The earlier steps that predict a chunk.
pub(super) enum EarlierSteps {
    Consumed(Block),
    Copied(Steps),
}

/// One chunk to encode. It owns all that it reads, so it runs on any thread, without the engine.
///
/// Get it from [`RankEngine::take_encoding_job`](crate::RankEngine::take_encoding_job), call
/// [`encode_chunk`](Self::encode_chunk), and pass it to
/// [`RankEngine::finish_encoding_job`](crate::RankEngine::finish_encoding_job).
pub struct EncodingJob {
    pub(super) peer: u32,
    pub(super) position: Position,
    pub(super) layout: Layout,
    pub(super) byte_order: ByteOrder,
    pub(super) values: Vec<u8>,
    pub(super) reference: Option<Reference>,
    pub(super) earlier: EarlierSteps,
    pub(super) is_noise: bool,
    pub(super) may_add_step: bool,
    /// Present once the job has run.
    pub(super) crc: Option<u32>,
    /// The encoded form, or a copy of `values` if that is no shorter.
    pub(super) output: Vec<u8>,
}

impl EncodingJob {
    /// Checksums and compresses the chunk, which takes about 0.1 ms.
    pub fn encode_chunk(&mut self, encoder: &mut Encoder) {
        let format = ChunkFormat { layout: &self.layout, offset: self.position.offset, byte_order: self.byte_order };
        self.crc = Some(compute_canonical_crc(format.layout, format.offset, &self.values, format.byte_order));
        let steps = match &self.earlier {
            EarlierSteps::Consumed(block) => block.get_steps(),
            EarlierSteps::Copied(steps) => steps,
        };
        let references: Vec<_> = steps.iter().map(Vec::as_slice).collect();
        self.output.clear();
        if !encoder.encode_chunk(format, &self.values, &references, &mut self.output) {
            self.output.extend_from_slice(&self.values);
        }
    }

    pub(crate) fn get_sequence(&self) -> u64 {
        self.position.sequence
    }
}
