//! Prediction, one block of words at a time. `SIZE` is the word size in bytes; words are widened to `u64`.

use super::bit_stream::{BitReader, BitWriter};
use super::{DecodeError, MAX_REFERENCE_COUNT};

/// The count of words that share a predictor.
pub const BLOCK_LENGTH: usize = 512;
/// The distance between the words that choose a block's predictor. It is prime, so it rarely matches a grid's period.
const SAMPLE_STRIDE: usize = 61;
/// The shift of a block whose residuals are all zero. It has no bit lengths.
const EXACT_SHIFT: u8 = 64;

/// The whole words of each reference, newest first.
pub type References<'a> = [&'a [u8]; MAX_REFERENCE_COUNT];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Predictor {
    /// The previous word of the block.
    Neighbor,
    /// Zero, for small integers.
    Zero,
    /// Extrapolation in time from one, two or three references.
    Constant,
    Linear,
    Quadratic,
}

/// In the order of their symbols. Each after `Zero` needs one more reference.
const PREDICTORS: [Predictor; 5] =
    [Predictor::Neighbor, Predictor::Zero, Predictor::Constant, Predictor::Linear, Predictor::Quadratic];

/// Evaluates `$body` with `$name` as a constant, so that each predictor gets its own vectorized loop.
macro_rules! specialize_predictor {
    ($predictor:expr, $name:ident => $body:expr) => {
        specialize_predictor!($predictor, $name => $body, Neighbor Zero Constant Linear Quadratic)
    };
    ($predictor:expr, $name:ident => $body:expr, $($variant:ident)*) => {
        match $predictor {
            $(Predictor::$variant => {
                const $name: Predictor = Predictor::$variant;
                $body
            })*
        }
    };
}

/// The words of the references at one block.
struct History<'a, const SIZE: usize> {
    /// A reference that does not cover the block is replaced with zeros, and its predictors are unavailable.
    references: [&'a [[u8; SIZE]]; MAX_REFERENCE_COUNT],
    predictors: &'static [Predictor],
}

impl<'a, const SIZE: usize> History<'a, SIZE> {
    #[inline(always)]
    fn new(references: References<'a>, start: usize, length: usize) -> Self {
        let references = references.map(|reference| reference.as_chunks().0.get(start..start + length));
        let reference_count = references.iter().take_while(|reference| reference.is_some()).count();
        let zeros = &const { &[[0; SIZE]; BLOCK_LENGTH] }[..length];
        Self {
            references: references.map(|reference| &reference.unwrap_or(zeros)[..length]),
            predictors: &PREDICTORS[..2 + reference_count],
        }
    }

    #[inline(always)]
    fn predict_word(&self, predictor: Predictor, index: usize, previous_word: u64) -> u64 {
        let get_reference = |age: usize| load_word(self.references[age][index]);
        match predictor {
            Predictor::Neighbor => previous_word,
            Predictor::Zero => 0,
            Predictor::Constant => get_reference(0),
            Predictor::Linear => get_reference(0).wrapping_mul(2).wrapping_sub(get_reference(1)),
            Predictor::Quadratic => {
                get_reference(0).wrapping_sub(get_reference(1)).wrapping_mul(3).wrapping_add(get_reference(2))
            }
        }
    }

    /// Returns the difference between a word and its prediction, sign-extended from `SIZE` bytes.
    #[inline(always)]
    fn compute_residual(&self, predictor: Predictor, index: usize, previous_word: u64, word: u64) -> i64 {
        let unused_bit_count = 64 - 8 * SIZE;
        (word.wrapping_sub(self.predict_word(predictor, index, previous_word)) as i64) << unused_bit_count
            >> unused_bit_count
    }

    /// Returns the best predictor for every `stride`th word after the first, and the bit count of those residuals.
    #[inline(always)]
    fn choose_predictor(&self, words: &[[u8; SIZE]], stride: usize) -> (Predictor, u32) {
        let mut bit_counts = [0; PREDICTORS.len()];
        let mut set_bits = [0; PREDICTORS.len()];
        let mut nonzero_counts = [0; PREDICTORS.len()];
        for index in (1..words.len()).step_by(stride) {
            for predictor in PREDICTORS {
                let residual =
                    self.compute_residual(predictor, index, load_word(words[index - 1]), load_word(words[index]));
                bit_counts[predictor as usize] += (encode_zigzag(residual) | 1).ilog2();
                set_bits[predictor as usize] |= residual;
                nonzero_counts[predictor as usize] += u32::from(residual != 0);
            }
        }
        let costs = self.predictors.iter().map(|&predictor| {
            let shifted_bit_count = nonzero_counts[predictor as usize] * set_bits[predictor as usize].trailing_zeros();
            (predictor, bit_counts[predictor as usize].saturating_sub(shifted_bit_count))
        });
        // In a tie the samples are in a constant region, and the other words are better predicted from history.
        costs.rev().min_by_key(|(_, bit_count)| *bit_count).expect("two predictors need no reference")
    }
}

#[inline(always)]
fn load_word<const SIZE: usize>(bytes: [u8; SIZE]) -> u64 {
    let mut word = [0; 8];
    word[..SIZE].copy_from_slice(&bytes);
    u64::from_le_bytes(word)
}

#[inline(always)]
fn encode_zigzag(value: i64) -> u64 {
    (value << 1 ^ value >> 63) as u64
}

#[inline(always)]
fn decode_zigzag(value: u64) -> u64 {
    value >> 1 ^ (value & 1).wrapping_neg()
}

pub fn compute_max_symbol_count(word_count: usize) -> usize {
    word_count + 2 * word_count.div_ceil(BLOCK_LENGTH)
}

/// Returns the stream bits that the words of `data` after the first need. `data` is at most one block.
pub fn count_residual_bits<const SIZE: usize>(data: &[u8], references: References) -> u32 {
    let words = data.as_chunks::<SIZE>().0;
    History::new(references, 0, words.len()).choose_predictor(words, 1).1
}

#[inline(always)]
pub fn encode_blocks<const SIZE: usize>(
    data: &[u8],
    references: References,
    symbols: &mut Vec<u8>,
    writer: &mut BitWriter,
) {
    let mut buffer = [0; BLOCK_LENGTH];
    for (block_index, words) in data.as_chunks::<SIZE>().0.chunks(BLOCK_LENGTH).enumerate() {
        let history = History::new(references, block_index * BLOCK_LENGTH, words.len());
        let (predictor, _) = history.choose_predictor(words, SAMPLE_STRIDE);
        let residuals = &mut buffer[..words.len()];
        let (mut previous_word, mut set_bits) = (0, 0);
        specialize_predictor!(predictor, PREDICTOR => for index in 0..words.len() {
            let word = load_word(words[index]);
            residuals[index] = history.compute_residual(PREDICTOR, index, previous_word, word) as u64;
            set_bits |= residuals[index];
            previous_word = word;
        });
        // Single-precision values that were widened to f64, for example, have 29 trailing zeros.
        let shift = set_bits.trailing_zeros() as u8;
        symbols.extend([predictor as u8, shift]);
        if shift != EXACT_SHIFT {
            residuals.iter_mut().for_each(|residual| *residual = encode_zigzag(*residual as i64 >> shift));
            let start = symbols.len();
            symbols.resize(start + words.len(), 0);
            writer.write_values(residuals, &mut symbols[start..]);
        }
    }
}

#[inline(always)]
pub fn decode_blocks<const SIZE: usize>(
    data: &mut [u8],
    references: References,
    mut symbols: &[u8],
    reader: &mut BitReader,
) -> Result<(), DecodeError> {
    let mut buffer = [0; BLOCK_LENGTH];
    for (block_index, words) in data.as_chunks_mut::<SIZE>().0.chunks_mut(BLOCK_LENGTH).enumerate() {
        let history = History::<SIZE>::new(references, block_index * BLOCK_LENGTH, words.len());
        let Some(&[predictor, shift @ ..=EXACT_SHIFT]) = symbols.split_off(..2) else { return Err(DecodeError) };
        let predictor = history.predictors.get(usize::from(predictor)).ok_or(DecodeError)?;
        let residuals = &mut buffer[..words.len()];
        if shift == EXACT_SHIFT {
            residuals.fill(0);
        } else {
            reader.read_values(symbols.split_off(..words.len()).ok_or(DecodeError)?, residuals)?;
        }
        let mut word = 0;
        specialize_predictor!(predictor, PREDICTOR => for index in 0..words.len() {
            let residual = decode_zigzag(residuals[index]).wrapping_shl(shift.into());
            word = history.predict_word(PREDICTOR, index, word).wrapping_add(residual);
            words[index].copy_from_slice(&word.to_le_bytes()[..SIZE]);
        });
    }
    if symbols.is_empty() { Ok(()) } else { Err(DecodeError) }
}
