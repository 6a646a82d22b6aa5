//! Sampling, which rejects incompressible data before the encoder reads it.

use super::{ChunkFormat, MAX_REFERENCE_COUNT, MIN_CHUNK_SIZE, WordFormat, block};
use crate::ByteOrder;

const SAMPLE_COUNT: u64 = 16;
/// The bytes of one sample.
const SAMPLE_SIZE: usize = 48;
/// The typical entropy of a bit length, in bits.
const SYMBOL_COST: u32 = 3;
/// 2^32 divided by the golden ratio. Its multiples spread evenly and match no period of the data.
const POSITION_STEP: u64 = 0x9e37_79b9;

/// Returns the best word format for `data`, and its estimated encoded size as a fraction of its size.
pub fn choose_word_format(format: ChunkFormat, data: &[u8], references: &[&[u8]]) -> (WordFormat, f32) {
    let candidates: &[(usize, usize)] = match format.layout.get_uniform_width() {
        Some(2) => &[(2, 0)],
        Some(4) => &[(4, 0)],
        Some(8 | 16) => &[(8, 0)],
        // Packed buffers and structs mostly hold 4-byte and 8-byte values.
        _ => &[(8, 0), (8, 4), (4, 0)],
    };
    let estimates = candidates.iter().map(|&(word_size, prefix_size)| {
        let word_format = WordFormat { word_size, prefix_size };
        (word_format, estimate_size_fraction(format, word_format, data, references))
    });
    estimates.min_by(|left, right| left.1.total_cmp(&right.1)).expect("there is a candidate")
}

fn estimate_size_fraction(format: ChunkFormat, word_format: WordFormat, data: &[u8], references: &[&[u8]]) -> f32 {
    if data.len() < MIN_CHUNK_SIZE {
        return 1.0;
    }
    let count_residual_bits = match word_format.word_size {
        2 => block::count_residual_bits::<2>,
        4 => block::count_residual_bits::<4>,
        _ => block::count_residual_bits::<8>,
    };
    let residual_count = (SAMPLE_SIZE / word_format.word_size - 1) as u32;
    let position_count = ((data.len() - word_format.prefix_size - SAMPLE_SIZE) / 16 + 1) as u128;
    let mut bit_count = 0;
    for sample_index in 1..=SAMPLE_COUNT {
        let fraction = u128::from((sample_index * POSITION_STEP) as u32);
        let start = word_format.prefix_size + 16 * ((position_count * fraction) >> 32) as usize;
        let copy_sample = |source: &[u8]| {
            let mut sample = *source.get(start..)?.first_chunk::<SAMPLE_SIZE>()?;
            if format.byte_order == ByteOrder::Big {
                format.layout.swap_bytes(format.offset.wrapping_add(start as u64), &mut sample);
            }
            Some(sample)
        };
        let sample = copy_sample(data).expect("start leaves room for a sample");
        let history: [_; MAX_REFERENCE_COUNT] = std::array::from_fn(|age| copy_sample(references.get(age)?));
        let history = history.each_ref().map(|sample| sample.as_ref().map_or(&[][..], |sample| sample));
        let residual_bit_count = count_residual_bits(&sample, history);
        bit_count += residual_bit_count + residual_bit_count.min(SYMBOL_COST * residual_count);
    }
    bit_count as f32 / (SAMPLE_COUNT as u32 * residual_count * 8 * word_format.word_size as u32) as f32
}
