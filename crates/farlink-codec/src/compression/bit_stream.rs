//! Integers of any bit length, packed without their leading one into little-endian 64-bit words.

use super::DecodeError;
use super::block::BLOCK_LENGTH;

/// What a bit length implies about an integer.
#[derive(Clone, Copy)]
struct LengthClass {
    leading_one: u64,
    stored_bit_mask: u64,
    stored_bit_count: usize,
}

/// Indexed by any byte, so that a lookup needs no bounds check. Entries past 64 are those of length 0.
const LENGTH_CLASSES: [LengthClass; 256] = {
    let mut table = [LengthClass { leading_one: 0, stored_bit_mask: 0, stored_bit_count: 0 }; 256];
    let mut count = 0;
    while count < 64 {
        table[count + 1] =
            LengthClass { leading_one: 1 << count, stored_bit_mask: (1 << count) - 1, stored_bit_count: count };
        count += 1;
    }
    table
};

pub struct BitWriter<'a> {
    output: &'a mut Vec<u8>,
    partial_word: u64,
    /// The count of bits in `partial_word`.
    partial_bit_count: usize,
    words: [[u8; 8]; BLOCK_LENGTH],
}

impl<'a> BitWriter<'a> {
    pub fn new(output: &'a mut Vec<u8>) -> Self {
        Self { output, partial_word: 0, partial_bit_count: 0, words: [[0; 8]; BLOCK_LENGTH] }
    }

    /// Writes up to a block of `values`, and stores their bit lengths in `lengths`.
    pub fn write_values(&mut self, values: &[u64], lengths: &mut [u8]) {
        let (mut word, mut position) = (self.partial_word, self.partial_bit_count);
        // The lengths are unpredictable, so the loop has no branch: it stores the current word after every value.
        for (value, length) in values.iter().zip(lengths) {
            let bit_count = (value | 1).ilog2() as usize;
            *length = bit_count as u8 + u8::from(*value != 0);
            let bits = value & !(1 << bit_count);
            let shift = position % 64;
            word |= bits << shift;
            self.words[position / 64 % BLOCK_LENGTH] = word.to_le_bytes();
            word = std::hint::select_unpredictable(
                shift + bit_count >= 64,
                bits.wrapping_shr(shift.wrapping_neg() as u32),
                word,
            );
            position += bit_count;
        }
        self.output.extend_from_slice(self.words[..position / 64].as_flattened());
        (self.partial_word, self.partial_bit_count) = (word, position % 64);
    }

    /// Writes the partial word, even if it is empty.
    pub fn finish_stream(self) {
        self.output.extend(self.partial_word.to_le_bytes());
    }
}

pub struct BitReader<'a> {
    words: &'a [[u8; 8]],
    position: usize,
}

impl<'a> BitReader<'a> {
    /// `input` extends at least one word beyond the stream.
    pub fn new(input: &'a [u8]) -> Self {
        Self { words: input.as_chunks().0, position: 0 }
    }

    /// Reads one value for each of `lengths`.
    pub fn read_values(&mut self, lengths: &[u8], values: &mut [u64]) -> Result<(), DecodeError> {
        let (words, mut position) = (self.words, self.position);
        for (value, length) in values.iter_mut().zip(lengths) {
            let Some(&[low, high]) = words.get(position / 64..position / 64 + 2) else { return Err(DecodeError) };
            let window = u128::from(u64::from_le_bytes(high)) << 64 | u128::from(u64::from_le_bytes(low));
            let class = &LENGTH_CLASSES[usize::from(*length)];
            *value = (window >> (position % 64)) as u64 & class.stored_bit_mask | class.leading_one;
            position += class.stored_bit_count;
        }
        self.position = position;
        Ok(())
    }

    /// Returns the size of a finished stream that holds the values read so far.
    pub fn get_stream_size(&self) -> usize {
        (self.position / 64 + 1) * 8
    }
}
