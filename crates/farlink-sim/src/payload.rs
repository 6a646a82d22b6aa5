//! Message contents that are computed on demand, so that a message of any size takes no memory.
//!
//! The byte-order conversion here is separate from the product's, so that two equal errors cannot cancel.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use farlink_codec::Layout;
use farlink_proto::{Envelope, ReceiveBuffer, SendBuffer};
use farlink_scenario::Endianness;

/// The primitive widths of each element type.
const ELEMENT_TYPES: [&[usize]; 10] = [&[8], &[8], &[1, 4, 8], &[1], &[8], &[4], &[2], &[8], &[16], &[8, 2, 2, 1, 16]];
/// The element types whose values are like a model's field: predictable from their neighbors, and better from an
/// earlier message.
const FIELD_TYPE_INDEXES: [usize; 3] = [1, 4, 7];

/// How a program assigns element types to tags.
#[derive(Clone, Copy)]
pub enum Typing {
    /// Incompressible 8-byte values.
    Float64,
    /// Each tag has the next type, starting at this index.
    ByTag(u64),
    /// Compressible 8-byte values.
    Fields,
}

/// An index into [`ELEMENT_TYPES`].
#[derive(Clone, Copy)]
pub struct ElementType(usize);

impl Typing {
    pub fn get_element_type(self, tag: u32) -> ElementType {
        match self {
            Self::Float64 => ElementType(0),
            Self::Fields => ElementType(FIELD_TYPE_INDEXES[0]),
            Self::ByTag(first) => ElementType((first.wrapping_add(tag.into()) % ELEMENT_TYPES.len() as u64) as usize),
        }
    }
}

impl ElementType {
    pub fn get_size(self) -> u64 {
        ELEMENT_TYPES[self.0].iter().sum::<usize>() as u64
    }

    pub fn create_layout(self) -> Layout {
        Layout::sequence(ELEMENT_TYPES[self.0].iter().map(|width| Layout::primitive(*width)))
            .expect("the layout is small")
    }

    /// Reverses each primitive of `bytes`, which start at `offset` of a message.
    fn reverse_primitives(self, offset: u64, mut bytes: &mut [u8]) {
        let mut skipped_length = (offset % self.get_size()) as usize;
        if let (&[8], 0, (words, [])) = (ELEMENT_TYPES[self.0], skipped_length, bytes.as_chunks_mut::<8>()) {
            return words.iter_mut().for_each(|word| *word = u64::from_le_bytes(*word).to_be_bytes());
        }
        for width in ELEMENT_TYPES[self.0].iter().copied().cycle() {
            if bytes.is_empty() {
                break;
            }
            assert!(
                skipped_length >= width || (skipped_length == 0 && bytes.len() >= width),
                "the range at offset {offset} splits a primitive"
            );
            if skipped_length > 0 {
                skipped_length -= width;
            } else {
                let (primitive, remainder) = bytes.split_at_mut(width);
                primitive.reverse();
                bytes = remainder;
            }
        }
    }
}

/// The contents of one message.
pub struct Payload {
    pub seed: u64,
    pub length: u64,
    pub element_type: ElementType,
    pub byte_order: Endianness,
}

impl Payload {
    /// Returns the little-endian bytes from offset `8 * index`.
    fn compute_word(&self, index: u64) -> [u8; 8] {
        if FIELD_TYPE_INDEXES.contains(&self.element_type.0) {
            (280f64.to_bits() + (index << 32) + (scramble_bits(index) >> 32) + (self.seed >> 40)).to_le_bytes()
        } else {
            scramble_bits(self.seed.wrapping_add(index)).to_le_bytes()
        }
    }

    /// Returns what [`DigestBuffer::get_digest`] returns after the message has arrived intact.
    pub fn compute_digest(&self) -> u64 {
        let mut digest = Digest::default();
        (0..self.length / 8).for_each(|index| digest.add_word(index, self.compute_word(index), 8));
        digest.add_partial_word(self.length / 8 * 8, &self.compute_word(self.length / 8)[..self.length as usize % 8]);
        digest.get_value()
    }
}

impl SendBuffer for Payload {
    fn get_length(&self) -> u64 {
        self.length
    }

    fn read_range(&self, start: u64, destination: &mut [u8]) {
        assert!(start + destination.len() as u64 <= self.length, "the read at offset {start} exceeds the message");
        let (head, aligned) = destination.split_at_mut(count_unaligned_bytes(start, destination.len()));
        let (words, tail) = aligned.as_chunks_mut();
        head.copy_from_slice(&self.compute_word(start / 8)[start as usize % 8..][..head.len()]);
        tail.copy_from_slice(&self.compute_word(start.div_ceil(8) + words.len() as u64)[..tail.len()]);
        words.iter_mut().zip(start.div_ceil(8)..).for_each(|(word, index)| *word = self.compute_word(index));
        if self.byte_order == Endianness::Big {
            self.element_type.reverse_primitives(start, destination);
        }
    }
}

/// A receive buffer that keeps only a digest. A missing, repeated, misplaced or changed byte changes it.
pub struct DigestBuffer {
    typing: Typing,
    byte_order: Endianness,
    element_type: Option<ElementType>,
    /// Counts the bytes written to all buffers, which tells a slow transfer from a hang.
    written_bytes: Arc<AtomicU64>,
    digest: Digest,
}

impl DigestBuffer {
    pub fn new(typing: Typing, byte_order: Endianness, written_bytes: Arc<AtomicU64>) -> Self {
        Self { typing, byte_order, written_bytes, element_type: None, digest: Digest::default() }
    }

    pub fn get_digest(&self) -> u64 {
        self.digest.get_value()
    }
}

impl ReceiveBuffer for DigestBuffer {
    fn get_capacity(&self) -> u64 {
        u64::MAX
    }

    fn begin_message(&mut self, envelope: &Envelope) {
        self.element_type = Some(self.typing.get_element_type(envelope.tag));
    }

    fn write_range(&mut self, start: u64, source: &[u8]) {
        let element_type = self.element_type.expect("begin_message precedes write_range");
        self.written_bytes.fetch_add(source.len() as u64, Relaxed);
        let mut bytes = Cow::from(source);
        if self.byte_order == Endianness::Big {
            element_type.reverse_primitives(start, bytes.to_mut());
        }
        let (head, aligned) = bytes.split_at(count_unaligned_bytes(start, bytes.len()));
        let (words, tail) = aligned.as_chunks();
        self.digest.add_partial_word(start, head);
        words.iter().zip(start.div_ceil(8)..).for_each(|(word, index)| self.digest.add_word(index, *word, 8));
        self.digest.add_partial_word(start + (bytes.len() - tail.len()) as u64, tail);
    }
}

/// The byte count plus the sum of each little-endian word times a pseudorandom weight of its index. It is linear, so
/// it does not depend on how the message is cut into ranges, or on their order.
#[derive(Default)]
struct Digest(u128);

impl Digest {
    fn add_word(&mut self, index: u64, word: [u8; 8], byte_count: usize) {
        let product = u128::from(u64::from_le_bytes(word)) * u128::from(scramble_bits(index) | 1);
        self.0 = self.0.wrapping_add(product + byte_count as u128);
    }

    fn add_partial_word(&mut self, offset: u64, bytes: &[u8]) {
        let mut word = [0; 8];
        word[offset as usize % 8..][..bytes.len()].copy_from_slice(bytes);
        self.add_word(offset / 8, word, bytes.len());
    }

    fn get_value(&self) -> u64 {
        (self.0 >> 64) as u64 ^ self.0 as u64
    }
}

/// Returns how many of the `length` bytes from offset `start` precede the first multiple of 8.
fn count_unaligned_bytes(start: u64, length: usize) -> usize {
    length.min((start.next_multiple_of(8) - start) as usize)
}

/// SplitMix64.
pub fn scramble_bits(value: u64) -> u64 {
    let value = value.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Copies the given ranges of a big-endian struct message, without conversion, and returns whether it is intact.
    fn is_intact_after_copy(receiver_order: Endianness, ranges: &[(u64, usize)]) -> bool {
        let typing = Typing::ByTag(2);
        let payload =
            Payload { seed: 7, length: 39, element_type: typing.get_element_type(0), byte_order: Endianness::Big };
        let mut buffer = DigestBuffer::new(typing, receiver_order, Arc::default());
        buffer.begin_message(&Envelope { source: 0, context: 0, tag: 0, length: payload.length });
        for (offset, length) in ranges {
            let mut bytes = vec![0; *length];
            payload.read_range(*offset, &mut bytes);
            buffer.write_range(*offset, &bytes);
        }
        buffer.get_digest() == payload.compute_digest()
    }

    #[test]
    fn digest_accepts_any_order_and_rejects_missing_repeated_or_unconverted_ranges() {
        assert!(is_intact_after_copy(Endianness::Big, &[(14, 25), (0, 5), (5, 9)]));
        assert!(!is_intact_after_copy(Endianness::Big, &[(14, 25), (0, 5)]));
        assert!(!is_intact_after_copy(Endianness::Big, &[(0, 39), (13, 1)]));
        assert!(!is_intact_after_copy(Endianness::Little, &[(0, 39)]));
    }
}
